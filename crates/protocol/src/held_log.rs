//! The part of the log that is held for a learner, and that commit records have no room to describe.
//!
//! The leader and the learner's host each remember it from earlier records: the one so as not to delete it, and the other to
//! fetch it. It is saved nowhere. A new leader knows only the learner's lease, so it spares all that earlier ones wrote
//! from that step on, and leaves it to the host to hold that part to the bound.
//! See journal/bugs/710-slow-download-starts-again.md.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::commit::CommitRecord;
use crate::saved::{AgreedStep, Segment};
use crate::{Step, encoded_len};

/// Holds keep at most this many times the state, or the largest step if that is larger. A learner that can catch up at
/// all downloads faster than the log grows, so it needs the log of one snapshot interval, and of its own loading.
pub const HELD_STATES: u64 = 6;
/// A small job's learners wait for round trips and for the user's setup, not for bytes.
const LEAST_HELD_BYTES: u64 = 512 << 20;
/// Every commit record describes the log that it keeps, in at most this many bytes.
pub const MOST_LOG_DESCRIPTION: usize = 256 << 10;
/// What a step counts as at least, since its description takes about so much memory.
const LEAST_STEP_BYTES: u64 = 512;

pub fn most_held_bytes(state_bytes: u64, commit: &CommitRecord) -> u64 {
    let steps = commit.log.iter().flat_map(|segment| &segment.steps).map(|step| step.bytes());
    steps.fold(state_bytes, u64::max).saturating_mul(HELD_STATES).max(LEAST_HELD_BYTES)
}

/// Consecutive segments, up to the committed record's own log.
#[derive(Clone, Debug, Default)]
pub struct HeldLog {
    segments: VecDeque<Arc<Segment>>,
    /// An earlier leader may have held the steps up to this one, and this process has no description of them.
    inherited: Step,
}

impl HeldLog {
    /// That of a leader whose term begins with this record.
    pub fn at_takeover(fence: &CommitRecord) -> Self {
        Self { segments: VecDeque::new(), inherited: fence.keep_from }
    }

    /// Whether this lease is from before the log that this leader has seen.
    pub fn is_inherited(&self, lease: Step) -> bool {
        lease < self.inherited
    }

    /// Whether the log from this lease on is held.
    pub fn serves(&self, lease: Step) -> bool {
        self.is_inherited(lease) || self.step(lease.next()).is_some()
    }

    /// Whether a hold may go on here once the next record has released steps of `commit`.
    pub fn may_take_over(&self, commit: &CommitRecord) -> bool {
        // A host may not have seen the last records before the release, so this begins well below the limit.
        let is_long = || commit.log.iter().map(encoded_len).sum::<usize>() > MOST_LOG_DESCRIPTION / 2;
        !self.segments.is_empty() || is_long()
    }

    /// The committed record has changed. This keeps the log after the first of the `leases` that is within the bounds.
    /// Returns the segments that are not kept.
    pub fn follow(
        &mut self,
        before: &CommitRecord,
        after: &CommitRecord,
        leases: impl IntoIterator<Item = Step>,
    ) -> VecDeque<Arc<Segment>> {
        let is_same_log = before.id.generation == after.id.generation && before.job == after.job;
        if is_same_log && before.keep_from == after.keep_from {
            return VecDeque::new();
        }
        let mut leases = leases.into_iter().filter(|lease| *lease < after.keep_from).peekable();
        let goes_on = leases.peek().is_some_and(|lease| self.is_inherited(*lease) || self.may_take_over(before));
        if !is_same_log || !goes_on || before.step < after.keep_from {
            return std::mem::take(self).segments;
        }
        let end = self.segments.back().map(|segment| segment.last);
        let is_released = |segment: &Segment| segment.steps.first().is_some_and(|first| first.step <= after.keep_from);
        self.segments.extend(before.log.iter().filter(|it| Some(it.last) > end && is_released(it)).cloned());
        match leases.find(|lease| self.serves(*lease) && self.is_affordable(*lease, after)) {
            Some(lease) => {
                self.inherited = if self.is_inherited(lease) { self.inherited } else { Step(0) };
                self.segments.drain(..self.segments.partition_point(|segment| segment.last <= lease)).collect()
            }
            None => std::mem::take(self).segments,
        }
    }

    /// The learner's own snapshot is held too, and so is the one before the newest.
    fn is_affordable(&self, lease: Step, commit: &CommitRecord) -> bool {
        let state_bytes = commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes);
        let log = self.segments.iter().filter(|segment| segment.last > lease).chain(&commit.log);
        let bytes = log.map(|segment| segment.bytes()).fold(state_bytes.saturating_mul(2), u64::saturating_add);
        let descriptions = commit.step.0.saturating_sub(lease.0).saturating_mul(LEAST_STEP_BYTES);
        bytes.max(descriptions) <= most_held_bytes(state_bytes, commit)
    }

    pub fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.segments.iter()
    }

    pub fn segment_of(&self, step: Step) -> Option<&Arc<Segment>> {
        self.segments
            .get(self.segments.partition_point(|segment| segment.last < step))
            .filter(|it| it.step(step).is_some())
    }

    pub fn step(&self, step: Step) -> Option<&Arc<AgreedStep>> {
        self.segment_of(step)?.step(step)
    }
}
