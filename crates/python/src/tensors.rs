//! What the PyTorch adapter does to all of a model's tensors in every step, other than submitting their gradients.

use std::hash::{Hash, Hasher};
use std::num::NonZero;

use instep_worker::parallel::BYTES_PER_THREAD;
use numpy::{PyArray1, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use twox_hash::XxHash3_64;

use crate::array::{self, Element};
use crate::floats::{self, Transfer};
use crate::prefetch;
use crate::tensor::{Tensor, local_part};

fn listed<'py>(items: &Bound<'py, PyAny>) -> PyResult<Vec<Bound<'py, PyAny>>> {
    items.try_iter()?.collect()
}

/// The tensors' version counters.
#[pyfunction]
pub fn versions_of<'py>(tensors: &Bound<'py, PyAny>) -> PyResult<Vec<Bound<'py, PyAny>>> {
    prefetch::each(&listed(tensors)?).map(|tensor| tensor.getattr(pyo3::intern!(tensors.py(), "_version"))).collect()
}

/// A hash of their local parts' devices, addresses, types, shapes and strides. `None` unless [`Tensor`] knows them all.
#[pyfunction]
pub fn hash_of_layouts(tensors: &Bound<'_, PyAny>) -> PyResult<Option<u64>> {
    let mut words = Vec::new();
    for tensor in prefetch::each(&listed(tensors)?) {
        let Some(Tensor { device, address, element, shape, strides }) = Tensor::of(&local_part(tensor)) else {
            return Ok(None);
        };
        words.extend([address, std::ptr::from_ref(element).addr(), shape.len()].map(|word| word as u64));
        words.extend(device.map(|word| word as u64));
        words.extend(shape.into_iter().chain(strides.into_iter().map(|stride| stride as u64)));
    }
    let mut hasher = XxHash3_64::new();
    words.hash(&mut hasher);
    Ok(Some(hasher.finish()))
}

/// The elements of some vectors, end to end. `None` unless [`Tensor`] knows them all, and they are in host memory.
#[pyfunction]
pub fn elements_of<'py>(vectors: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyBytes>>> {
    let mut bytes = Vec::new();
    for vector in prefetch::each(&listed(vectors)?) {
        let Some(it) = Tensor::of(vector).filter(|it| it.is_on_host() && it.shape.len() == 1) else { return Ok(None) };
        match it.element.size {
            1 => gather::<1>(&it, &mut bytes),
            2 => gather::<2>(&it, &mut bytes),
            4 => gather::<4>(&it, &mut bytes),
            _ => gather::<8>(&it, &mut bytes),
        }
    }
    Ok(Some(PyBytes::new(vectors.py(), &bytes)))
}

fn gather<const N: usize>(vector: &Tensor, bytes: &mut Vec<u8>) {
    let (first, stride) = (vector.address as *const [u8; N], vector.strides[0] as usize);
    let start = bytes.len();
    bytes.resize(start + vector.len(), 0);
    for (index, element) in bytes[start..].as_chunks_mut().0.iter_mut().enumerate() {
        // SAFETY: the live tensor has just reported these elements, and no Python code has run since.
        *element = unsafe { *first.add(index * stride) };
    }
}

/// Every `stride`th element of each tensor, end to end. `None` unless all are plain floats of this shape in host memory.
#[pyfunction]
pub fn samples_of<'py>(
    tensors: &Bound<'py, PyAny>,
    shape: Vec<u64>,
    stride: NonZero<usize>,
) -> PyResult<Option<Bound<'py, PyArray1<f64>>>> {
    let mut samples = Vec::new();
    for value in tensors.try_iter()? {
        let value = value?;
        let Some(tensor) = Tensor::plain_on_host(&value).filter(|it| it.shape[..] == shape) else { return Ok(None) };
        let Some(dtype) = tensor.element.combinable.filter(|dtype| !dtype.is_integer()) else { return Ok(None) };
        // SAFETY: it is plain, and no Python code runs while it is read.
        let bytes = unsafe { tensor.bytes() };
        let positions = (0..bytes.len() / dtype.size()).step_by(stride.get());
        samples.extend(positions.map(|index| floats::element(dtype, bytes, index)));
    }
    Ok(Some(PyArray1::from_slice(tensors.py(), &samples)))
}

/// For each pair, whether its values differ. `None` unless both are plain, in host memory, and of one type and shape.
#[pyfunction]
pub fn compare_tensors(ones: Vec<Bound<'_, PyAny>>, others: Vec<Bound<'_, PyAny>>) -> Vec<Option<bool>> {
    let compare = |(one, other)| {
        let (one, other) = (Tensor::plain_on_host(one)?, Tensor::plain_on_host(other)?);
        let dtype = one.element.combinable.filter(|_| std::ptr::eq(one.element, other.element))?;
        // SAFETY: both are plain, and no Python code runs while they are read.
        (one.shape == other.shape).then(|| unsafe { floats::differ(dtype, one.bytes(), other.bytes()) })
    };
    ones.iter().zip(&others).map(compare).collect()
}

/// Copies each array into its tensor, which no other thread may use meanwhile.
///
/// Returns whether all that it has copied is finite, and the indices of the pairs that need a conversion instead.
#[pyfunction]
pub fn fill_tensors(
    py: Python<'_>,
    tensors: Vec<Bound<'_, PyAny>>,
    arrays: Vec<Bound<'_, PyUntypedArray>>,
) -> (bool, Vec<usize>) {
    let (mut transfers, mut left, mut bytes) = (Vec::new(), Vec::new(), 0);
    for (index, (tensor, array)) in tensors.iter().zip(&arrays).enumerate() {
        match transfer(tensor, array) {
            Some(transfer) => {
                bytes += transfer.source.len();
                transfers.push(transfer);
            }
            None => left.push(index),
        }
    }
    let copy = || floats::copy_all(transfers);
    (if bytes < BYTES_PER_THREAD { copy() } else { py.detach(copy) }, left)
}

fn transfer<'a>(tensor: &'a Bound<'_, PyAny>, array: &'a Bound<'_, PyUntypedArray>) -> Option<Transfer<'a>> {
    let (element, source) = (Element::described_by(&array.dtype())?, array::addresses(array));
    let tensor = Tensor::plain_on_host(tensor)?;
    if !(array.is_c_contiguous() && std::ptr::eq(element, tensor.element) && source.len() == tensor.len()) {
        return None;
    }
    Some(Transfer {
        dtype: element.combinable?,
        // SAFETY: the array is contiguous, and is borrowed for as long.
        source: unsafe { std::slice::from_raw_parts(source.start as *const u8, source.len()) },
        // SAFETY: so is the tensor, and only the caller uses it.
        target: unsafe { std::slice::from_raw_parts_mut(tensor.address as *mut u8, tensor.len()) },
    })
}
