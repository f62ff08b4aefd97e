//! The fence that begins a term, and the members, steps and epoch numbers that go with it.

use std::sync::Arc;

use super::{Recovery, resume};
use crate::commit::{CommitRecord, Quorums, RecordId, Witnesses, store_name};
use crate::coordinator::Context;
use crate::coordinator::durability::epoch_limit;
use crate::coordinator::durability::replication::lone_disk;
use crate::coordinator::durability::store::scan::Listing;
use crate::coordinator::shared::start::Start;
use crate::coordinator::shared::stopping;
use crate::lineage::{Ballot, Fence, Lineage};
use crate::membership::HostMembers;
use crate::message::Inventory;
use crate::reserve::Reserve;
use crate::{AttemptId, Epoch, Step};

/// After an accepted loss or a damaged record, epoch numbers go on in a later block of this size.
const EPOCHS_IN_A_BLOCK: u64 = 10_000_000_000_000;
/// After an accepted loss they skip this many more for each term of which no record is left.
const EPOCHS_FOR_A_TERM: u64 = EPOCHS_IN_A_BLOCK / 1_000;
/// Millions of records may be unreadable, and a block for each would use up the numbers. Beyond this many blocks, only
/// [`random_skip`] keeps two leaders apart.
const MOST_BLOCKS_FOR_DAMAGE: u64 = 100;

impl Recovery {
    /// Whether the host's history is that of `commit` up to `step`.
    pub(super) fn is_on_history(
        &self,
        cx: &Context,
        answer: &Inventory,
        commit: &CommitRecord,
        step: Option<Step>,
    ) -> bool {
        // A host doesn't send a record that the ledger has, or has gone beyond in the same term.
        let sent = self.sightings.of(commit.job).find(|sighting| Some(sighting.record.id) == answer.newest);
        let theirs = sent.map_or(&cx.job.commit, |sighting| &sighting.record);
        answer.job == Some(commit.job) && commit.lineage.shared_with(&theirs.lineage).includes(step)
    }

    /// The lineage of a later term that has kept every step of `commit` and of the ledger, and has agreed more. The fence
    /// must continue it in order to keep those. Its own records were outranked, as by the closing record of a store.
    fn successors_lineage(&self, cx: &Context, commit: &CommitRecord) -> Option<&Lineage> {
        let (ours, agreed) = (commit.lineage.current(), cx.job.agreed.max(commit.step));
        let newest = self.states.values().rfind(|state| state.job == Some(commit.job))?;
        let theirs = &newest.commit.lineage;
        let is_successor = theirs.fences().any(|fence| *fence == ours) && newest.agreed > agreed;
        (is_successor && theirs.shared_with(&commit.lineage).includes(Some(agreed))).then_some(theirs)
    }

    /// Makes the fence, and the state that goes with it.
    pub(super) fn start(
        &self,
        cx: &Context,
        mut commit: CommitRecord,
        store: Option<String>,
        listing: Option<&Listing>,
        is_new_generation: bool,
    ) -> Start {
        if !is_new_generation && let Some(lineage) = self.successors_lineage(cx, &commit) {
            commit.lineage = lineage.clone();
        }
        // A state that is ahead of a record which an operator has cut short doesn't continue it.
        let is_cut =
            self.sightings.of(commit.job).any(|it| it.record.id == commit.id && it.record.state() > commit.state());
        let known = self.known_state(cx, &commit).filter(|_| !is_cut);
        // A store that is given up takes the snapshot along. No step may be committed until the new one has another.
        // So may a second history in the same store, whose leader has deleted whatever it did not need itself.
        let was_shared = commit.store.is_some()
            && self.sightings.of(commit.job).any(|other| commit.lacks_steps_of(&other.record, other.committed));
        let keeps_store = !is_new_generation
            || (commit.store == store.as_deref().map(store_name)
                && listing.is_none_or(|it| it.highest.is_some())
                && !was_shared);
        let mut steps = if is_cut { Vec::new() } else { self.held_steps(cx, &commit) };
        if !keeps_store {
            // That snapshot must come from the workers, so the job goes on from the step that they have applied.
            resume::drop_unapplied(&mut steps);
        }
        let holders = steps.iter().map(|step| self.holders(step.attempt)).collect();

        let seen = || self.sightings.of(commit.job).map(|sighting| &*sighting.record).chain([&commit]);
        let next_epoch = seen().map(|record| record.epoch_limit).max().unwrap_or_default();
        let seen_stops = seen().map(|record| record.stops).max();
        let has_lost_records = is_new_generation && commit.id != RecordId::default();
        let damaged = listing.map_or(0, Listing::unread);
        let mut next_epoch = skip_epochs(next_epoch, has_lost_records, damaged);
        if has_lost_records || damaged > 0 {
            next_epoch = Epoch(next_epoch.0.saturating_add(random_skip(self.ballot)));
        }
        if has_lost_records {
            // Any term since the newest record may have accepted a loss too, in a store that we know nothing of.
            let newest_term = seen().map(|record| record.id.term.0).max().unwrap_or_default();
            let unseen_terms = self.ballot.term.0.saturating_sub(newest_term).saturating_sub(1);
            let skipped = unseen_terms.saturating_mul(EPOCHS_FOR_A_TERM).min(EPOCHS_IN_A_BLOCK / 2);
            next_epoch = Epoch(next_epoch.0.saturating_add(skipped));
        }
        let generation = seen().map(|record| record.id.generation).max().unwrap_or_default();
        // The store may have lost the record of an earlier loss, and have kept the log that followed it.
        let owners = self.scan.iter().flat_map(|scan| scan.committed_by_name.iter().flat_map(|it| it.keys()));
        let in_log = owners.filter(|owner| owner.job == commit.job).map(|owner| owner.generation);
        let generation = if is_new_generation { in_log.fold(generation, Ord::max).next() } else { generation };
        let listed = listing.and_then(|listing| listing.highest);
        let sequence = seen().map(|record| record.id.sequence).chain(listed).max().unwrap_or(0).saturating_add(1);
        let kept = steps.last().map(|last| last.step).or(commit.state());
        // The job may be going on from a worker's memory. Should that worker go before the next snapshot, only the reserve is left.
        let named = known.unwrap_or(&cx.job).reserve.clone().filter(|it| it.in_place_of(&commit).is_some());
        let is_given_up = |reserve: &Reserve| is_new_generation && Some(reserve.snapshot.step) > kept;
        let reserves = named.into_iter().chain(self.hosts_reserves(cx, &commit));
        let reserve = reserves.filter(|it| !is_given_up(it)).max_by_key(|it| it.snapshot.step);

        let present: Witnesses = self.answers.keys().map(|host| host.disk).collect();
        let remaining: Witnesses =
            commit.quorums.sets().flatten().copied().filter(|disk| present.contains(disk)).collect();
        commit.quorums = match &store {
            _ if is_new_generation && commit.id != RecordId::default() => Quorums::after([], present),
            Some(_) if commit.is_closing || commit.announces_store() => commit.quorums.clone(),
            Some(_) => Quorums::after([], commit.quorums.witnesses.clone()),
            None if remaining.is_empty() => commit.quorums.clone(),
            // The leader decides whether one witness is enough, and a fence with one would commit itself.
            None if remaining.len() == 1 && cx.config.copies > 1 && lone_disk::has_two_copies(&commit) => {
                commit.quorums.clone()
            }
            None => {
                Quorums { silent: commit.quorums.silent.clone(), ..Quorums::after(commit.quorums.all(), remaining) }
            }
        };
        if store.is_some() {
            commit.confirmed = commit.state();
        }
        if is_new_generation {
            commit.last_loss = generation;
        }
        let left = std::mem::replace(&mut commit.store, store.as_deref().map(store_name));
        commit.given_up_stores.extend(left.filter(|_| cx.decisions.gives_up_store()));
        commit.given_up_stores.retain(|name| Some(name) != commit.store.as_ref());
        commit.epoch_limit = epoch_limit(next_epoch);
        let fence = commit.fenced(generation, Fence { ballot: self.ballot, sequence, kept });

        let mut state = resume::resume(&cx.job, known, Arc::new(fence), steps);
        let unchanged = known.filter(|known| known.last_agreed == state.last_agreed && !is_new_generation);
        state.undecided_attempt = unchanged.and_then(|known| self.undecided_attempt(known, &commit));
        let keeps_known_steps = !is_new_generation && !is_cut && (known.is_none() || unchanged.is_some());
        state.undecided_term = self.undecided_term(cx, known, &commit).filter(|_| keeps_known_steps);
        // Attempts don't show which of these is the newest. The leader reads the objects again.
        state.damaged = self.states.values().chain([&cx.job]).flat_map(|it| &it.damaged).copied().collect();
        if let Some(mut reserve) = reserve {
            reserve.carry_into(generation);
            state.reserve = Some(reserve);
        }
        // Members whose hosts have been on a history that is given up no longer have the state.
        let has_strayed = |crew: &HostMembers| {
            self.answers
                .get(&crew.host.id)
                .is_some_and(|answer| !self.is_on_history(cx, answer, &commit, commit.state()))
        };
        let crews = &state.membership.hosts;
        if crews.iter().all(|crew| cx.fleet.get(crew.host.id).is_none())
            || (is_new_generation && crews.iter().any(has_strayed))
            // A snapshot needs every member, and those who wait for the commit of such a step could not give theirs.
            || state.pending.iter().any(|step| step.finishes.commit && state.commit.inherits_unchecked(step))
        {
            resume::disband(&mut state);
        }
        let states = self.states.values().chain([&cx.job]).filter(|it| it.job == Some(commit.job));
        let counts = states.map(|it| it.stops).chain(seen_stops).chain([state.stops]);
        state.stops = stopping::in_force(cx, counts.max().unwrap_or_default());
        if std::mem::replace(&mut state.stopped, state.stops.is_stopped()) && !state.stopped {
            // Their loops have ended.
            resume::disband(&mut state);
        }
        // Attempts are ordered by their indices, so each term has a range of its own.
        state.head = AttemptId { index: self.ballot.term.0 << 32, hash: self.ballot.nonce ^ self.ballot.term.0 };
        (state.term, state.next_epoch, state.recovering) = (self.ballot.term, next_epoch, false);
        // Their steps are known by now, or the store or an operator has said where the job stands.
        state.later_pieces.clear();
        state.open(None, None);
        Start { state, store, adopted: commit.id.sequence, listed, holders, outcome: None }
    }
}

/// The first epoch that no record can have reserved, if those that can be read have reserved the ones below `next`.
///
/// What an operator gives up may include records that reserved further epochs. So may a damaged record, which need not
/// be the one that others have under its number. Any of the damaged ones may itself be a fence that skipped ahead.
fn skip_epochs(next: Epoch, has_lost_records: bool, damaged: u64) -> Epoch {
    if !has_lost_records && damaged == 0 {
        return next;
    }
    let blocks = next.0 / EPOCHS_IN_A_BLOCK + 1 + damaged.min(MOST_BLOCKS_FOR_DAMAGE);
    Epoch(blocks.saturating_mul(EPOCHS_IN_A_BLOCK))
}

/// Two leaders may skip from the same record, and see no trace of each other. Only their nonces differ, so each goes on
/// from one of nine million places in the range of its term.
fn random_skip(ballot: Ballot) -> u64 {
    const PLACES: u64 = 9_000_000;
    ballot.nonce % PLACES * 1_000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epochs_skip_past_a_fence_that_is_lost_below_a_damaged_record() {
        let skip = |highest, readable: Option<u64>| {
            let id = |sequence| RecordId { sequence, ..RecordId::default() };
            let record = readable.map(|it| Arc::new(CommitRecord { id: id(it), ..CommitRecord::default() }));
            skip_epochs(Epoch(200), false, Listing { highest: Some(highest), record, ..Listing::default() }.unread())
        };
        // The second record is a fence that was made while the first was damaged, and only the third is left of its term.
        assert!(skip(3, Some(1)) > epoch_limit(skip(1, None)));
        assert_eq!(skip(3, Some(3)), Epoch(200));
    }

    #[test]
    fn epochs_skip_past_whatever_a_damaged_fence_may_have_skipped_to() {
        let after_loss = skip_epochs(Epoch(200), true, 0);
        assert_eq!([skip_epochs(Epoch(200), false, 0), after_loss], [Epoch(200), Epoch(10_000_000_000_000)]);
        // Such a fence may have skipped further, for unseen terms and at random.
        let furthest = Epoch(after_loss.0 + EPOCHS_IN_A_BLOCK / 2 + EPOCHS_FOR_A_TERM);
        for has_lost_records in [false, true] {
            assert!(skip_epochs(Epoch(200), has_lost_records, 1) > epoch_limit(furthest));
        }
    }

    #[test]
    fn a_random_skip_stays_in_the_range_of_its_term() {
        for nonce in [0, 8_999_999, u64::MAX] {
            assert!(random_skip(Ballot { nonce, ..Ballot::default() }) < EPOCHS_FOR_A_TERM / 10 * 9);
        }
    }

    #[test]
    fn a_billion_damaged_records_leave_epochs_that_a_float_can_hold() {
        assert!(skip_epochs(Epoch(200), true, 1_000_000_000) < Epoch(1 << 53));
    }
}
