//! Undoes an `apply` that has let gradients that are not finite into the state. See journal/non-finite.md.
//!
//! `apply` is called for such a step as for any other, since it may skip the update itself and lower a loss scale.
//! It is undone exactly if it adds a NaN or an infinity to an entry that the step doesn't name as a record.
//! That depends only on the state and the agreed step, so every worker and every replay does the same.

mod count;
mod released;

use instep_protocol::non_finite::{LossScale, UndoRule};
use instep_protocol::tensor::GradientSign;
use rustc_hash::FxHashMap;

use self::count::{Count, float_type};
use self::released::Flaw;
use crate::chores::Guarded;
use crate::{Error, FloatCounts, Image, Replica, Tensor};

/// A step has a tensor with this name, followed by the entry's, for each entry of the state that is only a record.
/// So a replay undoes the same steps as the members did, although the program may have named other records since.
const RECORD_PREFIX: &str = "instep::record ";

/// How a step's averaged gradients are not finite.
#[derive(Clone, Copy)]
pub(crate) enum Fault<'a> {
    /// `is_certain` unless they may be masks: they have only minus infinity among finite numbers, and no gradient's name.
    Present { is_certain: bool },
    /// In a step that a release before [`UndoRule::ByEntries`] has agreed.
    Released(UndoRule, Flaw<'a>),
}

impl<'a> Fault<'a> {
    /// `None` if the step needs no check. All of `gradients` have this `sign`.
    pub fn of(
        rule: UndoRule,
        results: &[Tensor<'a>],
        gradients: &[&Tensor<'a>],
        sign: Option<GradientSign>,
    ) -> Option<Self> {
        match rule {
            UndoRule::KnownFinite => None,
            UndoRule::ByMembers => Some(Self::Released(rule, Flaw::worst_of_any(results)?)),
            UndoRule::ByResults => Some(Self::Released(rule, Flaw::worst(gradients, sign?)?)),
            UndoRule::ByEntries => {
                let counts = gradients.iter().map(|it| Count::of(it.dtype, it.data)).filter(|it| it.non_finite > 0);
                let is_certain = counts.map(|count| !count.may_be_mask(sign)).max()?;
                Some(Self::Present { is_certain })
            }
        }
    }

    pub fn is_certain(self) -> bool {
        match self {
            Self::Present { is_certain } => is_certain,
            Self::Released(_, flaw) => flaw.is_certain(),
        }
    }

    fn counts<R: Replica>(self, state: &mut Guarded<R>) -> Result<Vec<FloatCounts>, Error> {
        state.flat()?;
        match self {
            Self::Present { .. } => state.get().non_finite_entries(),
            Self::Released(UndoRule::ByMembers, _) => Ok(Vec::new()),
            Self::Released(..) => state.get().unusual_floats(),
        }
        .map_err(Error::User)
    }
}

/// A copy of the state from before such an `apply`.
pub(crate) struct Savepoint<'a> {
    bytes: Vec<u8>,
    hash: u64,
    counts: Vec<FloatCounts>,
    fault: Fault<'a>,
}

/// What that `apply` has done to the state.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Effect {
    Nothing,
    Harmless,
    /// With the entries that were spoilt. The rules of earlier releases name none.
    Undone(Vec<String>),
}

impl Effect {
    pub fn loss_scale(&self) -> LossScale {
        match self {
            Self::Harmless => LossScale::Unknown,
            Self::Nothing | Self::Undone(_) => LossScale::NoExcuse,
        }
    }
}

impl<'a> Savepoint<'a> {
    pub fn of<R: Replica>(state: &mut Guarded<R>, fault: Fault<'a>) -> Result<Self, Error> {
        let counts = fault.counts(state)?;
        let flat = state.flat()?;
        let mut bytes = Vec::with_capacity(flat.bytes as usize);
        flat.read(0..flat.bytes, |part| bytes.extend_from_slice(part));
        Ok(Self { bytes, hash: flat.hash(0, 0..flat.bytes), counts, fault })
    }

    pub fn undo_if_spoilt<R: Replica>(
        self,
        state: &mut Guarded<R>,
        results: &[Tensor],
        gradients: &[&Tensor],
    ) -> Result<Effect, Error> {
        if state.flat().map(|flat| flat.hash(0, 0..flat.bytes))? == self.hash {
            return Ok(Effect::Nothing);
        }
        let counts = self.fault.counts(state)?;
        let before = Image::parse(&self.bytes).expect("this process has just written it");
        let spoilt = match self.fault {
            Fault::Present { .. } => {
                let records = Vec::from_iter(results.iter().filter_map(|it| it.name.strip_prefix(RECORD_PREFIX)));
                Some(spoilt_entries(&self.counts, &counts, &records)).filter(|entries| !entries.is_empty())
            }
            Fault::Released(rule, flaw) => {
                let after = state.get().view();
                released::is_undone(rule, (&before, &self.counts), (&after, &counts), flaw, gradients).then(Vec::new)
            }
        };
        let Some(entries) = spoilt else { return Ok(Effect::Harmless) };
        state.restore(&before)?;
        state.get_mut().note_undone().map_err(Error::User)?;
        Ok(Effect::Undone(entries))
    }
}

/// The entries that have gained a NaN or an infinity, and are neither one of the `records` nor inside one.
fn spoilt_entries(before: &[FloatCounts], after: &[FloatCounts], records: &[&str]) -> Vec<String> {
    let earlier = FxHashMap::from_iter(before.iter().map(|it| (&it.name, (it.nans, it.infinite))));
    let has_gained = |now: &&FloatCounts| {
        let (nans, infinite) = earlier.get(&now.name).copied().unwrap_or_default();
        now.nans > nans || now.infinite > infinite
    };
    let is_record = |name: &str| {
        records
            .iter()
            .filter_map(|record| name.strip_prefix(record))
            .any(|rest| rest.is_empty() || rest.starts_with('/'))
    };
    after.iter().filter(has_gained).filter(|it| !is_record(&it.name)).map(|it| it.name.clone()).collect()
}

/// The arrays of a state that have a NaN or an infinity.
pub(crate) fn non_finite_arrays(state: &Image) -> Vec<FloatCounts> {
    let counts = state.arrays.iter().filter_map(|array| Some((array.name, Count::of(float_type(array)?, array.data))));
    let named = |(name, count): (&str, Count)| FloatCounts {
        name: name.into(),
        elements: count.elements,
        nans: count.nans(),
        infinite: count.infinite,
    };
    counts.filter(|(_, count)| count.non_finite > 0).map(named).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spoilt(before: &[(&str, usize, usize)], after: &[(&str, usize, usize)], records: &[&str]) -> Vec<String> {
        let counts = |entries: &[(&str, usize, usize)]| {
            let counts =
                |&(name, nans, infinite): &(&str, _, _)| FloatCounts { name: name.into(), elements: 9, nans, infinite };
            Vec::from_iter(entries.iter().map(counts))
        };
        spoilt_entries(&counts(before), &counts(after), records)
    }

    #[test]
    fn one_more_nan_or_infinity_spoils_an_entry() {
        assert_eq!(spoilt(&[], &[("w", 1, 0), ("bias", 0, 1)], &[]), ["w", "bias"]);
        assert_eq!(spoilt(&[("mask", 0, 3)], &[("mask", 1, 2)], &[]), ["mask"]);
        assert!(spoilt(&[("mask", 0, 3), ("old", 2, 0)], &[("mask", 0, 3), ("old", 1, 0)], &[]).is_empty());
    }

    #[test]
    fn a_record_covers_what_is_inside_it_and_no_longer_name() {
        let after = [("norm", 1, 0), ("norms/7", 1, 0), ("normal", 1, 0)];
        assert_eq!(spoilt(&[], &after, &["norm", "norms"]), ["normal"]);
    }
}
