//! How 0.2.0 and 594fb2cb guessed whether `apply` had spoilt the state. Their logs replay only by the same guesses.

use instep_protocol::non_finite::UndoRule;
use instep_protocol::tensor::GradientSign;
use rustc_hash::{FxHashMap, FxHashSet};

use super::count::{Count, SIGN, float_type, top};
use crate::{Array, FloatCounts, Image, Tensor};

/// An averaged gradient that is not finite.
#[derive(Clone, Copy)]
pub struct Flaw<'a> {
    count: Count,
    /// So many elements are sure to reach a state that is updated with the step. Clipping mends an infinity, and no NaN.
    lasting: usize,
    /// So many elements can move a weight.
    non_zero: usize,
    /// Its bytes, if it may be a mask or a logarithm instead: it has only minus infinity among finite numbers, and no
    /// gradient's name. Only what it does to the state can tell.
    mask: Option<&'a [u8]>,
}

impl<'a> Flaw<'a> {
    /// The one by which the state is judged.
    pub fn worst(gradients: &[&Tensor<'a>], sign: GradientSign) -> Option<Self> {
        let mut flaws = Vec::new();
        for tensor in gradients {
            let count = Count::of(tensor.dtype, tensor.data);
            if count.non_finite > 0 {
                let elements = tensor.data.chunks_exact(tensor.dtype.size());
                let non_zero = elements.filter(|element| top(element) & !SIGN != 0).count();
                let mask = count.may_be_mask(Some(sign)).then_some(tensor.data);
                flaws.push(Self { count, lasting: count.non_finite, non_zero, mask });
            }
        }
        let certain = flaws.iter().filter(|it| it.is_certain()).max_by_key(|it| (it.count.nans(), it.count));
        let worst = *certain.or_else(|| flaws.iter().min_by_key(|it| it.count))?;
        Some(if worst.count.nans() > 0 { Self { lasting: worst.count.nans(), ..worst } } else { worst })
    }

    /// The one that 0.2.0 judged by: the result with the most such elements, even if it is no gradient.
    pub fn worst_of_any(results: &[Tensor]) -> Option<Self> {
        let counts = results.iter().map(|tensor| Count::of(tensor.dtype, tensor.data));
        let count = counts.filter(|count| count.non_finite > 0).max()?;
        Some(Self { count, lasting: count.non_finite, non_zero: count.elements, mask: None })
    }

    pub fn is_certain(&self) -> bool {
        self.mask.is_none()
    }
}

/// A state, with the counts of the arrays that only its replica can read.
pub type State<'a> = (&'a Image<'a>, &'a [FloatCounts]);

pub fn is_undone(rule: UndoRule, before: State, after: State, mut worst: Flaw, gradients: &[&Tensor]) -> bool {
    let ((before, unusual_before), (after, unusual)) = (before, after);
    worst.mask = worst.mask.filter(|_| !has_begun_sums(before, after, gradients));
    let (earlier, now) = (counts(before, unusual_before, None), counts(after, unusual, worst.mask));
    let has_leaked = growth(&earlier, &now).any(|(_, added)| added > 0)
        && rule != UndoRule::ByMembers
        && worst.is_certain()
        && (is_spread(&earlier, &now, worst, is_divided(before, after, worst, gradients))
            || has_only_spoilt_numbers(before, after));
    has_leaked || is_spoilt(&earlier, &now, worst)
}

/// An array of zeros to which a gradient is added has that gradient's bytes, as a stored mask has. But a step with a mask
/// also has a gradient that is not stored so.
fn has_begun_sums(before: &Image, after: &Image, gradients: &[&Tensor]) -> bool {
    let zeros = before.arrays.iter().filter(|array| array.data.iter().all(|byte| *byte == 0));
    let zeros: FxHashSet<&str> = zeros.map(|array| array.name).collect();
    let is_summed = |data| after.arrays.iter().any(|array| array.data == data && zeros.contains(array.name));
    gradients.iter().all(|gradient| is_summed(gradient.data))
}

/// An `apply` that skips the update may still record a norm, or a loss in an array of them. So a single new element
/// counts only if a result may leave just one, and a scalar only if the model may be one.
fn is_spoilt(before: &Counts, after: &Counts, Flaw { count: worst, lasting, mask, .. }: Flaw) -> bool {
    let largest = after.values().map(|it| it.elements).max().unwrap_or(0);
    after.iter().any(|(name, now)| {
        let earlier = before.get(name).copied().unwrap_or_default();
        // A mask doesn't explain a NaN in an array of another size, such as a record of a metric.
        (mask.is_none() || now.infinite > earlier.infinite || now.elements == worst.elements)
            && now.elements >= worst.elements.min(largest).min(2)
            && now.non_finite >= earlier.non_finite + lasting.min(now.elements).clamp(1, 2)
    })
}

/// Whether all of a flat gradient's bad elements have reached the arrays among which `apply` divides it.
/// A single number is such a part, like a bias, only if the gradient `is_divided`. Otherwise it may be a recorded norm.
fn is_spread(before: &Counts, after: &Counts, flaw: Flaw, is_divided: bool) -> bool {
    let sizes = if is_divided { 1 } else { 2 }..flaw.count.elements;
    let parts = growth(before, after).filter(|(now, _)| sizes.contains(&now.elements));
    parts.map(|(_, added)| added).sum::<usize>() >= flaw.lasting
}

/// Whether `apply` has updated smaller arrays with at least half of the gradient. One that skips the update may still move
/// averages, but it leaves the weights, which have about the gradient's size, as they were.
fn is_divided(before: &Image, after: &Image, flaw: Flaw, gradients: &[&Tensor]) -> bool {
    let earlier: FxHashMap<&str, &[u8]> = before.arrays.iter().map(|array| (array.name, array.data)).collect();
    let sizes = sizes(gradients);
    let (mut changed, mut untouched) = (0, 0);
    for array in &after.arrays {
        let Some((dtype, &old)) = float_type(array).zip(earlier.get(array.name)) else { continue };
        let (old, new) = (old.chunks_exact(dtype.size()), array.data.chunks_exact(dtype.size()));
        let elements = new.len();
        if !(2..flaw.count.elements).contains(&elements) {
            continue;
        }
        let changes = old.zip(new).filter(|(old, new)| old != new).count();
        if changes == 0 {
            untouched += elements;
        } else if !sizes.contains(&elements) {
            changed += changes;
        }
    }
    2 * changed >= flaw.non_zero && 2 * untouched < flaw.count.elements
}

fn sizes(gradients: &[&Tensor]) -> FxHashSet<usize> {
    gradients.iter().map(|it| it.data.len() / it.dtype.size()).collect()
}

/// Whether all that `apply` did was to make single numbers not finite. A running norm can't be told from a record, but
/// undoing such a step drops no loss scale, nor anything else that is finite.
fn has_only_spoilt_numbers(before: &Image, after: &Image) -> bool {
    let is_spoilt_number = |array: &Array| {
        let count = float_type(array).map(|dtype| Count::of(dtype, array.data));
        count.is_some_and(|count| (count.elements, count.non_finite) == (1, 1))
    };
    // An item without a letter or digit is an empty list, which has gained a record.
    let is_spoilt_item = |old: &str, new: &str| old.contains(char::is_alphanumeric) && new.contains(NON_FINITE_SCALAR);
    let (old_items, new_items) = (before.meta.split(','), after.meta.split(','));
    before.arrays.len() == after.arrays.len()
        && before.arrays.iter().zip(&after.arrays).all(|(old, new)| old.data == new.data || is_spoilt_number(new))
        && old_items.clone().count() == new_items.clone().count()
        && old_items.zip(new_items).all(|(old, new)| old == new || is_spoilt_item(old, new))
}

/// Each later count, with how many more of its elements are not finite than before.
fn growth<'a>(before: &'a Counts, after: &'a Counts) -> impl Iterator<Item = (&'a Count, usize)> {
    after.iter().map(|(name, now)| {
        let earlier = before.get(name).map_or(0, |earlier| earlier.non_finite);
        (now, now.non_finite.saturating_sub(earlier))
    })
}

/// For each array of floats, and under `None` for the scalars.
type Counts<'a> = FxHashMap<Option<&'a str>, Count>;

/// Copies of the `mask` are left out.
fn counts<'a>(state: &Image<'a>, unusual: &'a [FloatCounts], mask: Option<&[u8]>) -> Counts<'a> {
    let unusual = unusual.iter().map(|&FloatCounts { ref name, elements, nans, infinite }| {
        (Some(name.as_str()), Count { non_finite: nans + infinite, elements, infinite, minus_infinite: 0 })
    });
    let arrays = state.arrays.iter().filter(|array| Some(array.data) != mask);
    let arrays = arrays.filter_map(|array| Some((Some(array.name), Count::of(float_type(array)?, array.data))));
    let scalars = Count { non_finite: state.meta.matches(NON_FINITE_SCALAR).count(), elements: 1, ..Count::default() };
    arrays.chain(unusual).chain([(None, scalars)]).collect()
}

/// How the Python front begins a scalar that JSON has no number for.
const NON_FINITE_SCALAR: &str = r#"{"float":"#;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DType, Shape};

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
        let worst = Flaw::worst(&[&result], GradientSign::SeveralElements).unwrap();
        is_spoilt(&counts(&image(before), &[], None), &counts(&image(after), &[], worst.mask), worst)
    }

    #[test]
    fn a_nan_that_outlasts_clipping_is_undone() {
        assert!(is_undone(&[f32::INFINITY, NAN, 1.0], &[&[1.0; 3]], &[&[0.0, NAN, 0.0]]));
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
    fn minus_infinity_is_judged_by_what_it_does_to_the_state() {
        let odd = &[1.0, f32::NEG_INFINITY];
        for weight in [f32::INFINITY, f32::NEG_INFINITY, NAN] {
            assert!(is_undone(odd, &[&[1.0, 1.0]], &[&[0.0, weight]]));
        }
        assert!(!is_undone(odd, &[&[1.0, 1.0]], &[odd]));
        assert!(!is_undone(odd, &[&[1.0, 1.0, 1.0]], &[&[1.0, 1.0, NAN]]));
    }

    #[test]
    fn a_recorded_norm_a_recorded_loss_and_an_old_mask_are_kept() {
        assert!(!is_undone(&[1.0, NAN], &[&[1.0, 1.0], &[1.0]], &[&[1.0, 1.0], &[NAN]]));
        assert!(!is_undone(&[NAN, NAN], &[&[1.0, 1.0], &[NAN, 0.0]], &[&[1.0, 1.0], &[NAN, NAN]]));
        assert!(!is_undone(&[NAN, NAN], &[&[NAN, NAN], &[2.0]], &[&[NAN, NAN], &[1.0]]));
    }
}
