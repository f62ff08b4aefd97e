//! Finds the arrays of a state that share memory, such as tied weights, or a flat buffer and views into it.
//!
//! A write to one of them changes the others, so how they overlap is as much a part of the state as their values.
//! So are the strides of an array that is not in C order, since sums and products round differently in each order.
//! `python/instep/_state/restore.py` reads the description back.

use std::rc::Rc;

use numpy::{PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::prelude::*;
use smallvec::SmallVec;

/// Where an array's elements lie. The fields are those of `instep._arrays.tensors.Layout`.
#[derive(FromPyObject)]
pub struct Layout {
    /// Names the address space, unless that is host memory.
    #[pyo3(from_py_with = extract_device)]
    device: Option<Rc<str>>,
    /// Of the first element.
    address: i64,
    itemsize: i64,
    #[pyo3(from_py_with = extract_axes)]
    axes: SmallVec<[Axis; 4]>,
}

#[derive(Clone, Copy)]
struct Axis {
    extent: i64,
    /// In bytes. Zero if the extent is one, since libraries leave any number there.
    stride: i64,
}

fn extract_device(name: &Bound<'_, PyAny>) -> PyResult<Option<Rc<str>>> {
    let name: &str = name.extract()?;
    Ok((!name.is_empty()).then(|| name.into()))
}

fn extract_axes(axes: &Bound<'_, PyAny>) -> PyResult<SmallVec<[Axis; 4]>> {
    let pairs: Vec<(i64, i64)> = axes.extract()?;
    Ok(pairs.into_iter().map(|(extent, stride)| Axis { extent, stride }).collect())
}

impl Layout {
    pub fn of(array: &Bound<'_, PyUntypedArray>) -> Self {
        let axis = |(&extent, &stride): (&usize, &isize)| Axis {
            extent: extent as i64,
            stride: if extent > 1 { stride as i64 } else { 0 },
        };
        Self {
            device: None,
            address: crate::array::address(array) as i64,
            itemsize: array.dtype().itemsize() as i64,
            axes: array.shape().iter().zip(array.strides()).map(axis).collect(),
        }
    }

    pub fn of_tensor(tensor: &crate::tensor::Tensor, device: Option<Rc<str>>) -> Self {
        let itemsize = tensor.element.size as i64;
        let axis = |(&extent, &stride): (&u64, &i64)| Axis {
            extent: extent as i64,
            stride: if extent > 1 { stride * itemsize } else { 0 },
        };
        let axes = tensor.shape.iter().zip(&tensor.strides).map(axis).collect();
        Self { device, address: tensor.address as i64, itemsize, axes }
    }

    /// The address of the first element, if there is one and it is in host memory.
    pub fn host_address(&self) -> Option<usize> {
        (self.device.is_none() && !self.is_empty()).then_some(self.address as usize)
    }

    fn is_empty(&self) -> bool {
        self.itemsize == 0 || self.axes.iter().any(|axis| axis.extent == 0)
    }

    /// The lowest address of any element.
    pub fn start(&self) -> i64 {
        self.address + self.axes.iter().map(|axis| (axis.extent - 1) * axis.stride.min(0)).sum::<i64>()
    }

    /// The address just past the highest element.
    pub fn end(&self) -> i64 {
        let last = self.address + self.axes.iter().map(|axis| (axis.extent - 1) * axis.stride.max(0)).sum::<i64>();
        last + self.itemsize
    }

    /// Whether the elements lie end to end in C order.
    fn is_contiguous(&self) -> bool {
        let mut inner_bytes = self.itemsize;
        for axis in self.axes.iter().rev() {
            if axis.extent > 1 && axis.stride != inner_bytes {
                return false;
            }
            inner_bytes *= axis.extent;
        }
        true
    }
}

/// Describes how arrays lie in memory, given each one's index in the state. The text is empty if all are in C order and
/// none share memory.
///
/// Otherwise it is a JSON list of groups. A group lists `[index, offset, strides]` for each of its arrays, in bytes
/// from the group's lowest address. Arrays whose address ranges overlap lie in one allocation, so these numbers are the
/// same in every process. An array that shares nothing and is not in C order is a group of one.
pub fn describe(mut arrays: Vec<(usize, Layout)>) -> String {
    arrays.retain(|(_, layout)| !layout.is_empty());
    arrays.sort_by_cached_key(|(_, layout)| (layout.device.clone(), layout.start()));
    let mut groups = Vec::new();
    let mut rest = &arrays[..];
    while let Some((_, first)) = rest.first() {
        let mut end = first.end();
        let mut count = 1;
        while let Some((_, next)) =
            rest.get(count).filter(|(_, next)| next.device == first.device && next.start() < end)
        {
            end = end.max(next.end());
            count += 1;
        }
        if count > 1 || !first.is_contiguous() {
            let member = |(index, layout): &(usize, Layout)| {
                let strides: Vec<i64> = layout.axes.iter().map(|axis| axis.stride).collect();
                (*index, layout.address - first.start(), strides)
            };
            let mut group: Vec<_> = rest[..count].iter().map(member).collect();
            group.sort_unstable();
            groups.push(group);
        }
        rest = &rest[count..];
    }
    groups.sort_unstable();
    if groups.is_empty() { String::new() } else { serde_json::json!(groups).to_string() }
}
