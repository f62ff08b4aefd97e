//! The sum of a worker's passes in an additive job. The rules for keeping it are in the protocol's `worker/passes.rs`.
//!
//! A first pass is submitted like any step. A later one is written to scratch room beyond it, and each tensor is blended
//! into the sum as it is published, by the arithmetic with which a host sums two workers. See journal/additive-passes.md.

use std::ops::Range;

use instep_protocol::local::ARENA_TENSORS;
use instep_protocol::tensor::Signature;
use instep_protocol::weight::Weight;
use instep_reduce::{Combination, Contributor};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::places::Places;
use crate::shm::{self, Arena, Mapping};
use crate::{DType, Error, Op, Rank, tell_user};

/// Refuses a tensor whose passes can't be added up.
pub(crate) fn check_is_additive(name: &str, dtype: DType, op: Op) -> Result<(), Error> {
    let (problem, hint) = match op.unrounded() {
        Op::Mean => (
            "is a mean over members, which would depend on how the samples were dealt",
            "submit it with op=\"sample_mean\" if it is a mean over this worker's samples, or else with op=\"sum\"",
        ),
        Op::SampleMean if dtype.is_integer() => {
            ("is a sample_mean of integers, which each pass would round down", "submit it as floats, or as a sum")
        }
        _ => return Ok(()),
    };
    Err(Error::Misuse(format!("{name:?} {problem}, so it can't be used with additive=True\nhint: {hint}")))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct KeptTensor {
    place: u64,
    /// Where the new sum goes. That is `place`, unless the program still refers to the buffer there.
    target: u64,
    /// This process has added the later pass to it.
    is_added: bool,
}

/// What the earlier passes have left in the arena, while a later pass is added to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeptSum {
    /// By encoded signature.
    tensors: FxHashMap<Vec<u8>, KeptTensor>,
    weight: Weight,
    /// The samples of all passes, with the later one.
    samples: u64,
    /// Scratch room begins here.
    end: u64,
}

impl KeptSum {
    /// Reads the first `queued` bytes of the arena's queue, which are of `kept` of the hand's `samples`. `None` if a
    /// tensor is there twice, or another pass would find no room. `leased` is what the program still refers to.
    pub fn read(arena: &Arena, queued: u64, kept: u64, samples: u64, mut leased: Vec<Range<u64>>) -> Option<Self> {
        let (mut queue, mut found) = (arena.own_queue(0..queued)?, Vec::new());
        while let Some((place, encoded, rest)) = shm::split_submission(queue) {
            found.push((encoded, place..place + postcard::from_bytes::<Signature<&str>>(encoded).ok()?.bytes()));
            queue = rest;
        }
        let first_end = found.iter().map(|(_, range)| range.end).fold(ARENA_TENSORS.start, u64::max);
        leased.sort_unstable_by_key(|range| range.start);
        let mut places = Places::around(leased.iter().cloned().chain(Some(ARENA_TENSORS.start..first_end)).collect());
        let (mut tensors, mut end) = (FxHashMap::default(), first_end);
        for (encoded, range) in found {
            let next_lease = leased.get(leased.partition_point(|lease| lease.end <= range.start));
            let is_leased = next_lease.is_some_and(|lease| lease.start < range.end);
            let target = if is_leased { places.take(range.end - range.start)? } else { range.clone() };
            end = end.max(target.end);
            let tensor = KeptTensor { place: range.start, target: target.start, is_added: false };
            if tensors.insert(encoded.to_vec(), tensor).is_some() {
                return None;
            }
        }
        places.take(first_end - ARENA_TENSORS.start)?;
        let weight = arena.weight().map_or(Some(kept.into()), Weight::new)?;
        Some(Self { tensors, weight, samples, end })
    }

    /// The part of the arena that the later pass must leave alone.
    pub fn room(&self) -> Range<u64> {
        ARENA_TENSORS.start..self.end
    }

    /// How many tensors each pass must have.
    pub fn count(&self) -> usize {
        self.tensors.len()
    }

    /// The worker's weight, if its later pass has this one.
    pub fn weight_with(&self, pass: Weight) -> Result<f64, Error> {
        let (total, most) = ((self.weight + pass).to_f64(), *Weight::RANGE.end());
        if total > most {
            return Err(Error::Misuse(format!("the weights of this worker's passes add up to over {most:e}")));
        }
        Ok(total)
    }

    /// Adds the later pass's tensor at `place`, and returns where the sum lies. `None` if no earlier pass has such a
    /// tensor, this pass has had it already, or the sum overflows its integer type.
    pub fn add(&mut self, memory: &Mapping, encoded: &[u8], place: u64, weight: Weight) -> Option<u64> {
        let kept = self.tensors.get_mut(encoded).filter(|kept| !kept.is_added)?;
        kept.is_added = true;
        let signature: Signature = postcard::from_bytes(encoded).ok()?;
        let contributors = [self.weight, weight].map(|weight| Contributor { rank: Rank(0), weight });
        let places = [kept.place, place];
        // SAFETY: the target is the sum's own room, which only this call uses.
        let fits =
            unsafe { combine(memory, &signature, contributors.into(), self.samples, |at| places[at], kept.target) };
        fits.then_some(kept.target)
    }
}

/// Says why a worker aborts an attempt by itself.
pub(crate) fn warn_of_other_tensors() {
    tell_user(
        "warning: this worker's passes over one step can't be added up, since their tensors differ or a sum overflows. \
         Every member computes the step again\nhint: with additive=True, submit the same tensors for any samples",
    );
}

/// Writes the result of the contributors' tensors, each at `place_of` its index, to `target`. Returns whether its type
/// can hold it.
///
/// # Safety
/// The mapping must be writable. Nobody else may use the tensor's room at `target`, which may be a contributor's own.
pub(crate) unsafe fn combine(
    memory: &Mapping,
    signature: &Signature,
    contributors: Vec<Contributor>,
    samples: u64,
    place_of: impl Fn(usize) -> u64 + Sync,
    target: u64,
) -> bool {
    let bytes = signature.bytes();
    let work = bytes as usize * contributors.len();
    let tensor = |contributor| memory.get(place_of(contributor), bytes).unwrap_or_default();
    // No partial of it is sent anywhere.
    let unrounded = Signature { op: signature.op.unrounded(), ..signature.clone() };
    let combination = Combination::new(unrounded, contributors, samples);
    let write = |offset: u64, piece: &[u8]| {
        // SAFETY: the caller's promise. The pieces don't overlap, and each is read before it is written.
        unsafe { memory.get_mut(target + offset, piece.len() as u64) }.copy_from_slice(piece);
    };
    let overflows = |range: Range<u64>| !combination.stream(range, tensor, write);
    !crate::parallel::combine(work, combination.ranges(), overflows, |one, other| one || other)
}
