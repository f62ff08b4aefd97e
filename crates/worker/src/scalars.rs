//! Picks the loop's scalars out of a step's results.

use instep_protocol::Step;
use instep_protocol::scalars::{LONGEST_NAME, MOST_SCALARS, Scalars};

use crate::{DType, Tensor};

/// Gradients, and what instep and its adapters submit for themselves.
const HIDDEN_PREFIXES: [&str; 3] = ["grad/", "instep::", "torch/"];

/// `None` if there are none. Of too many, those with the shortest names are kept, so that `loss` is among them.
pub(crate) fn pick(step: Step, tensors: &[Tensor]) -> Option<Scalars> {
    let is_shown = |name: &str| name.len() <= LONGEST_NAME && !HIDDEN_PREFIXES.iter().any(|it| name.starts_with(it));
    let scalars = tensors.iter().filter(|tensor| tensor.data.len() == tensor.dtype.size() && is_shown(tensor.name));
    let mut scalars = Vec::from_iter(scalars);
    scalars.sort_unstable_by_key(|tensor| (tensor.name.len(), tensor.name));
    scalars.truncate(MOST_SCALARS);
    let bits = Vec::from_iter(scalars.into_iter().filter_map(|it| Some((it.name.into(), value(it)?.to_bits()))));
    (!bits.is_empty()).then_some(Scalars { step, bits })
}

fn value(&Tensor { dtype, data, .. }: &Tensor) -> Option<f64> {
    Some(match dtype {
        DType::F16 => half::f16::from_ne_bytes(*data.first_chunk()?).into(),
        DType::Bf16 => half::bf16::from_ne_bytes(*data.first_chunk()?).into(),
        DType::F32 => f32::from_ne_bytes(*data.first_chunk()?).into(),
        DType::F64 => f64::from_ne_bytes(*data.first_chunk()?),
        DType::I32 => i32::from_ne_bytes(*data.first_chunk()?).into(),
        DType::I64 => i64::from_ne_bytes(*data.first_chunk()?) as f64,
    })
}
