//! Undoes an `apply` that has let gradients that are not finite into the state. See journal/non-finite.md.
//!
//! `apply` is called for such a step as for any other, since it may skip the update itself and lower a loss scale.
//! Whether it is undone depends only on the state and the agreed step, so every worker and every replay does the same.

use instep_protocol::non_finite::LossScale;
use rustc_hash::FxHashMap;

use crate::chores::Guarded;
use crate::{DType, Error, Image, Replica, Tensor};

/// A copy of the state from before such an `apply`.
pub(crate) struct Savepoint {
    bytes: Vec<u8>,
    hash: u64,
}

/// What that `apply` has done to the state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    Nothing,
    Harmless,
    Undone,
}

impl Effect {
    pub fn loss_scale(self) -> LossScale {
        match self {
            Self::Harmless => LossScale::Unknown,
            Self::Nothing | Self::Undone => LossScale::NoExcuse,
        }
    }
}

impl Savepoint {
    pub fn of<R: Replica>(state: &mut Guarded<R>) -> Result<Self, Error> {
        let flat = state.flat()?;
        let mut bytes = Vec::with_capacity(flat.bytes as usize);
        flat.read(0..flat.bytes, |part| bytes.extend_from_slice(part));
        Ok(Self { bytes, hash: flat.hash(0, 0..flat.bytes) })
    }

    pub fn undo_if_spoilt<R: Replica>(self, state: &mut Guarded<R>, results: &[Tensor]) -> Result<Effect, Error> {
        if state.flat().map(|flat| flat.hash(0, 0..flat.bytes))? == self.hash {
            return Ok(Effect::Nothing);
        }
        let before = Image::parse(&self.bytes).expect("this process has just written it");
        if !is_spoilt(&before, &state.get().view(), results) {
            return Ok(Effect::Harmless);
        }
        state.restore(&before).map(|()| Effect::Undone)
    }
}

/// An `apply` that skips the update may still record a norm, or a loss in an array of them. So a single new element
/// counts only if a result has just one, and a scalar only if the model may be one.
fn is_spoilt(before: &Image, after: &Image, results: &[Tensor]) -> bool {
    let results = results.iter().map(|tensor| Count::of(tensor.dtype, tensor.data));
    let Some(worst) = results.filter(|it| it.non_finite > 0).max() else { return false };
    let (before, after) = (counts(before), counts(after));
    let largest = after.values().map(|it| it.elements).max().unwrap_or(0);
    after.iter().any(|(name, now)| {
        let earlier = before.get(name).map_or(0, |it| it.non_finite);
        now.elements >= worst.elements.min(largest).min(2)
            && now.non_finite >= earlier + worst.non_finite.min(now.elements).clamp(1, 2)
    })
}

/// For each array of floats, and under `None` for the scalars.
fn counts<'a>(state: &Image<'a>) -> FxHashMap<Option<&'a str>, Count> {
    let arrays = state.arrays.iter().filter_map(|array| {
        let dtype = match array.dtype {
            "F16" => DType::F16,
            "BF16" => DType::Bf16,
            "F32" | "C64" => DType::F32,
            "F64" | "C128" => DType::F64,
            _ => return None,
        };
        Some((Some(array.name), Count::of(dtype, array.data)))
    });
    // This is how the Python front writes a scalar that JSON has no number for.
    let scalars = Count { non_finite: state.meta.matches(r#"{"float":"#).count(), elements: 1 };
    arrays.chain([(None, scalars)]).collect()
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Count {
    non_finite: usize,
    elements: usize,
}

impl Count {
    fn of(dtype: DType, bytes: &[u8]) -> Self {
        // The exponent, within an element's top 16 bits.
        let exponent: u16 = match dtype {
            DType::F16 => 0x7c00,
            DType::Bf16 | DType::F32 => 0x7f80,
            DType::F64 => 0x7ff0,
            DType::I32 | DType::I64 => return Self { non_finite: 0, elements: 0 },
        };
        let size = dtype.size();
        let tops = bytes.chunks_exact(size).map(|element| u16::from_le_bytes([element[size - 2], element[size - 1]]));
        Self { elements: tops.len(), non_finite: tops.filter(|top| top & exponent == exponent).count() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Array, Shape};

    const NAN: f32 = f32::NAN;

    fn is_undone(gradient: &[f32], before: &[&[f32]], after: &[&[f32]]) -> bool {
        fn bytes(values: &[f32]) -> &'static [u8] {
            Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes())).leak()
        }
        let image = |arrays: &[&[f32]]| {
            let array = |(values, name)| Array { name, dtype: "F32", shape: Shape::new(), data: bytes(values) };
            Image { arrays: arrays.iter().copied().zip(["a", "b"]).map(array).collect(), ..Image::default() }
        };
        let result = Tensor { name: "w", dtype: DType::F32, shape: Shape::new(), data: bytes(gradient) };
        is_spoilt(&image(before), &image(after), &[result])
    }

    #[test]
    fn an_update_with_the_gradient_is_undone() {
        assert!(is_undone(&[NAN, NAN], &[&[1.0, 1.0]], &[&[NAN, NAN]]));
        assert!(is_undone(&[1.0, f32::INFINITY], &[&[1.0, 1.0]], &[&[0.0, f32::NEG_INFINITY]]));
        assert!(is_undone(&[NAN], &[&[1.0, 1.0], &[1.0]], &[&[0.0, 0.0], &[NAN]]));
        assert!(is_undone(&[NAN, NAN], &[&[1.0], &[1.0]], &[&[NAN], &[NAN]]));
        assert!(is_undone(&[NAN, NAN], &[&[1.0, 1.0]], &[&[1.0, 1.0], &[NAN, NAN]]));
    }

    #[test]
    fn a_recorded_norm_a_recorded_loss_and_an_old_mask_are_kept() {
        assert!(!is_undone(&[1.0, NAN], &[&[1.0, 1.0], &[1.0]], &[&[1.0, 1.0], &[NAN]]));
        assert!(!is_undone(&[NAN, NAN], &[&[1.0, 1.0], &[NAN, 0.0]], &[&[1.0, 1.0], &[NAN, NAN]]));
        assert!(!is_undone(&[NAN, NAN], &[&[NAN, NAN], &[2.0]], &[&[NAN, NAN], &[1.0]]));
    }
}
