//! Being wrong on purpose, in each of the ways that a `mismatch` can be.

use instep_check::digest::mix;
use instep_workload::{Element, How, TensorSpec};

pub struct Mistake {
    pub how: How,
    pub tensor: usize,
    /// What is submitted in that tensor's place.
    pub instead: Vec<TensorSpec>,
    /// The names by which the error may call it.
    pub names: Vec<String>,
}

impl Mistake {
    /// `None` if this step has too few tensors or members for anyone to be wrong in this way. The tensor follows from
    /// the step, so that workers who are wrong together are wrong about the same one.
    pub fn plan(how: How, step: u64, order: &mut [usize], specs: &[TensorSpec], members: usize) -> Option<Self> {
        if members < 2 && how != How::Twice {
            return None;
        }
        let mut tensor = *order.iter().min_by_key(|&&tensor| mix(mix(step) ^ tensor as u64))?;
        let mut names = Vec::new();
        if how == How::WaitOrder {
            let [.., waited, last] = order else { return None };
            std::mem::swap(waited, last);
            names.push(specs[*waited].name.clone());
            tensor = *last;
        }
        let right = specs[tensor].clone();
        let renamed = TensorSpec { name: format!("{}.stray", right.name), ..right.clone() };
        names.extend((how != How::Extra).then(|| right.name.clone()));
        names.extend(matches!(how, How::Name | How::Extra).then(|| renamed.name.clone()));
        let instead = match how {
            How::Shape => vec![TensorSpec { shape: vec![right.elements() + 1], ..right }],
            How::Reshape => vec![TensorSpec { shape: vec![right.elements(), 1], ..right }],
            How::Dtype => vec![TensorSpec { dtype: of_the_same_size(right.dtype), ..right }],
            How::Name => vec![renamed],
            How::Missing => vec![],
            How::Extra => vec![right, renamed],
            How::Twice => vec![right.clone(), right],
            How::WaitOrder => vec![right],
        };
        Some(Self { how, tensor, instead, names })
    }
}

/// Another type that no check of lengths could tell from this one.
fn of_the_same_size(dtype: Element) -> Element {
    match dtype {
        Element::F16 => Element::Bf16,
        Element::Bf16 => Element::F16,
        Element::F32 => Element::I32,
        Element::I32 => Element::F32,
        Element::F64 => Element::I64,
        Element::I64 => Element::F64,
    }
}
