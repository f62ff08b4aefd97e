//! Which hashes of results are kept for hosts that were left behind. See [`JobState::farewell_hashes`].

use rustc_hash::FxHashSet;

use super::{FAREWELLS, JobState};
use crate::commit::ResultHash;
use crate::membership::HostInfo;
use crate::saved::AgreedStep;
use crate::{AttemptId, HostId, Step};

/// A spare that is cut off stops being a listener well within this time. That takes 2.5 s if it can still be heard.
const SPARE_MISSED_WITHIN_MS: u64 = 4_000;
/// So that a few lost spares of a job with very short steps don't displace all other hashes.
const MOST_HASHES_FOR_A_SPARE: u64 = 128;

impl JobState {
    /// The members' hash of the newest result, if they had agreed on a further step, which was given up.
    pub fn inherited_hash(&self) -> Option<ResultHash> {
        let newest = self.farewell_hashes.iter().rfind(|it| it.attempt.index <= self.last_agreed.index);
        // Every initial state has the same attempt, so a later one would be judged by the hash of the first.
        newest.filter(|it| it.attempt == self.last_agreed && !self.is_at_its_beginning()).copied()
    }

    /// The steps after `last` are about to be given up, and the first of them may have the only hash of its result.
    pub(crate) fn inherit_hash(&mut self, last: Step) {
        if let Some((last, next)) = self.step(last).zip(self.step(last.next())) {
            self.keep_hashes(0, Step(0), Some(ResultHash { attempt: last.attempt, hash: next.state_hash }));
        }
    }

    /// As [`Self::hash_after`], for a state that `attempt` has led to, which may be from before the log.
    pub fn hash_of_result(&self, step: Step, attempt: AttemptId) -> Option<u64> {
        let is_ours = attempt == self.last_agreed || self.step(step).is_some_and(|it| it.attempt == attempt);
        let in_snapshot = self.commit.snapshot.iter().flat_map(|snapshot| &snapshot.farewell_hashes);
        let kept = || in_snapshot.chain(&self.farewell_hashes).rfind(|it| it.attempt == attempt).map(|it| it.hash);
        self.hash_after(step).filter(|_| is_ours).or_else(kept)
    }

    /// Whether this attempt is so old that [`Self::farewell_hashes`] may have had its hash, and has dropped it.
    pub fn has_dropped_hash_of(&self, attempt: AttemptId) -> bool {
        let is_full = self.farewell_hashes.len() >= FAREWELLS;
        is_full && self.farewell_hashes.front().is_some_and(|oldest| attempt.index < oldest.attempt.index)
    }

    /// How many of the newest results a host may have been left with, if `next` is agreed.
    fn steps_left_behind(&self, next: &AgreedStep, loses_listener: bool) -> u64 {
        // A new leader doesn't know who was listening. Each term has a range of indices of its own.
        let is_first_of_term = next.attempt.index >> 32 != self.last_agreed.index >> 32;
        // A removed member may or may not have applied its last step.
        let has_removed = self.has_just_removed_a_host();
        // A spare that is cut off may be admitted before it is missed. It is then removed before any step is agreed.
        let may_be_spare = has_removed && self.history.iter().rev().nth(1).is_some_and(|note| note.step == next.step);
        if is_first_of_term || loses_listener || may_be_spare {
            return self.steps_until_a_spare_is_missed();
        }
        if has_removed { 2 } else { u64::from(self.has_lost_listener) }
    }

    fn has_just_removed_a_host(&self) -> bool {
        self.farewells.back().is_some_and(|(_, last)| *last == self.last_agreed)
    }

    fn steps_until_a_spare_is_missed(&self) -> u64 {
        (2 + SPARE_MISSED_WITHIN_MS / u64::from(self.typical_ms.max(1))).min(MOST_HASHES_FOR_A_SPARE)
    }

    pub(super) fn keep_farewell_hashes(&mut self, next: &AgreedStep, listeners: &[HostInfo]) {
        let staying: FxHashSet<HostId> = listeners.iter().map(|host| host.id).collect();
        let loses_listener = self.listeners.iter().any(|host| !staying.contains(&host.id));
        let count = if self.commit.store.is_none() { self.steps_left_behind(next, loses_listener) } else { 0 };
        self.has_lost_listener = loses_listener;
        let last = (count > 0 && self.agreed > Step(0))
            .then_some(ResultHash { attempt: self.last_agreed, hash: next.state_hash });
        self.keep_hashes(count, self.agreed, last);
    }

    /// A new snapshot releases the steps before it, and their hashes. A spare that has yet to be missed may need one of them.
    pub(super) fn keep_released_hashes(&mut self, snapshot: Step) {
        let may_have_spare = !self.listeners.is_empty() || !self.newcomers.is_empty() || self.has_just_removed_a_host();
        if self.commit.store.is_none() && may_have_spare {
            self.keep_hashes(self.steps_until_a_spare_is_missed(), snapshot, None);
        }
    }

    /// Keeps the hashes of those of the `count` newest results that are older than step `before`, and then `last`.
    fn keep_hashes(&mut self, count: u64, before: Step, last: Option<ResultHash>) {
        let earlier = (self.agreed.next().0.saturating_sub(count)..before.0).map(Step).filter_map(|step| {
            let of_snapshot = self.commit.snapshot.as_ref().filter(|it| it.step == step).map(|it| it.attempt);
            let attempt = self.step(step).map(|it| it.attempt).or(of_snapshot)?;
            Some(ResultHash { attempt, hash: self.hash_after(step)? })
        });
        // A spare may be missed only after a member's removal has kept newer hashes than the one that it needs.
        for new in Vec::from_iter(earlier.chain(last)) {
            if let Err(position) = self.farewell_hashes.binary_search_by_key(&new.attempt.index, |it| it.attempt.index)
            {
                self.farewell_hashes.insert(position, new);
            }
        }
        self.farewell_hashes.drain(..self.farewell_hashes.len().saturating_sub(FAREWELLS));
    }
}
