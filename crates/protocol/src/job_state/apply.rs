//! How each entry changes the job's state.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::{Body, Cause, Dispute, Entry, EpochNote, FAREWELLS, JobState};
use crate::membership::{Membership, Proposal};
use crate::saved::AgreedStep;
use crate::shares::Cost;
use crate::stops::StopCount;
use crate::{HostId, Step, WorkerId};

/// The oldest of [`JobState::opened`] are forgotten beyond this many, which can only make a starting leader wait.
const MOST_OPENED: usize = 1_024;
/// Evicted workers whose ids are kept: four times the largest job.
const EVICTIONS: usize = 2048;
/// Epochs whose reasons are kept for `instep status`.
const HISTORY: usize = 32;
/// Claims whose nonces are kept. A leader whose claim is older is fenced only once its records stand still. Coordinators
/// that keep restarting, or take turns while they wait for hosts, make many claims between two terms.
const CLAIMS: usize = 256;

/// An entry that doesn't follow the record's newest.
#[derive(Debug)]
pub struct BrokenChain;

impl JobState {
    pub fn apply(&mut self, entry: &Entry) -> Result<(), BrokenChain> {
        let stale = entry.body.proposal().is_some_and(|proposal| proposal.changes != self.epoch());
        let leaves_gap = matches!(&entry.body, Body::Commit(update) if update.leaves_gap(&self.commit));
        if entry.parent != self.head || leaves_gap || stale {
            return Err(BrokenChain);
        }
        self.head = entry.id();
        self.format = self.format.max(entry.format);
        match &entry.body {
            Body::Term { leader, nonce, limits, keeps_stop } => {
                self.term = self.term.next();
                self.leader.clone_from(leader);
                self.claims.push_back(*nonce);
                self.claims.drain(..self.claims.len().saturating_sub(CLAIMS));
                if std::mem::replace(&mut self.configured, *limits) != *limits {
                    self.limits = *limits;
                }
                (self.recovering, self.keeps_stop) = (true, *keeps_stop);
            }
            Body::Propose(proposal) => self.open(Some(proposal), None),
            Body::Retry { cause, proposal } => self.open(proposal.as_ref(), Some(cause.clone())),
            Body::Agree { step, proposal, listeners, typical_ms, costs, untested } => {
                self.keep_farewell_hashes(step, listeners);
                self.advance(step, untested);
                self.listeners.clone_from(listeners);
                self.typical_ms = *typical_ms;
                self.open_with(proposal.as_ref(), None, costs.as_deref());
            }
            Body::Commit(update) => {
                if let Some(new) = &update.snapshot {
                    self.keep_released_hashes(new.manifest.step);
                }
                let is_founding = self.commit.snapshot.is_none();
                self.commit = Arc::new(self.commit.updated(update));
                // The first snapshot may be of a checkpoint, with that one's step and cursor.
                if let Some(new) = update.snapshot.as_ref().filter(|_| is_founding) {
                    (self.agreed, self.cursor) = (new.manifest.step, new.manifest.cursor.clone());
                }
                self.pending.retain(|pending| pending.step > self.commit.step);
                self.opened.retain(|(step, _)| *step > self.commit.step);
                let saved = update.snapshot.as_ref().map(|new| new.manifest.step);
                self.reserve.take_if(|reserve| saved >= Some(reserve.snapshot.step));
            }
            Body::Reserve(reserve) => self.reserve = Some(reserve.clone()),
            Body::Finish => self.finished = true,
            Body::LaterPieces(pieces) => self.later_pieces.clone_from(pieces),
            Body::Closed => self.closed = true,
            Body::StateChanged => self.changed_after = Some(self.last_agreed),
            Body::ProgramWrong => {
                (self.changed_after, self.wrong_after) = (Some(self.last_agreed), Some(self.last_agreed))
            }
            Body::Deserted => self.deserted = true,
            Body::SnapshotBegun(step, id) => self.note_opened(*step, *id),
            Body::Damaged(objects) => self.damaged.clone_from(objects),
            Body::Resumed(stops) => self.stops = *stops,
            Body::Contest(contest) => self.contest = Some(contest.clone()),
            Body::Forecast(forecast) => self.forecast = Some(forecast.clone()),
            Body::ReplayLimit(limit) => self.replay_limit = *limit,
            Body::FailedReplay(host, limit) => self.failed_replay = Some((*host, *limit)),
        }
        Ok(())
    }

    fn advance(&mut self, step: &Arc<AgreedStep>, untested: &BTreeSet<WorkerId>) {
        self.reserve.take_if(|reserve| step.step <= reserve.snapshot.step);
        // A host may have saved it before any hash of its step was known.
        self.reserve.take_if(|it| step.step == it.snapshot.step.next() && step.state_hash != it.snapshot.state_hash);
        self.agreed = step.step;
        self.last_agreed = step.attempt;
        self.cursor = step.cursor.clone();
        // The members may also have found only now that the step before was not finite.
        let is_finite = step.non_finite == self.non_finite.then(false);
        self.non_finite = step.non_finite;
        self.pending.push_back(step.clone());
        (self.dispute, self.contest) = (Dispute::None, None);
        self.dropped_replays.clear();
        self.newcomers.clear();
        self.advance_trials(|worker| is_finite && !untested.contains(&worker));
        (self.undecided_attempt, self.undecided_term) = (None, None);
        self.assignment.by_rank.clear();
        (self.finished, self.closed, self.deserted) = (false, false, false);
        self.forecast.take_if(|forecast| !forecast.loss.is_nothing());
        self.replay_limit = None;
    }

    /// Opens the attempt that is named after the newest entry.
    pub(crate) fn open(&mut self, proposal: Option<&Proposal>, cause: Option<Cause>) {
        self.open_with(proposal, cause, None);
    }

    fn open_with(&mut self, proposal: Option<&Proposal>, cause: Option<Cause>, costs: Option<&[Cost]>) {
        let hands = std::mem::take(&mut self.assignment.by_rank);
        let held: FxHashMap<WorkerId, _> = self.membership.workers().zip(&hands).collect();
        if let Some(proposal) = proposal {
            self.change(proposal);
        }
        if let Some(costs) = costs {
            self.costs = self.membership.workers().zip(costs.iter().copied()).collect();
        }
        self.assignment = self.deal(&held);
        // Joiners that are too few for a step, such as a spare that has outlived the members, don't start the job again.
        if self.can_step() && proposal.is_some_and(|proposal| !proposal.join.is_empty()) {
            (self.finished, self.closed, self.deserted) = (false, false, false);
        }
        self.attempt = self.head;
        self.note_opened(self.agreed.next(), self.attempt.hash);
        if cause == Some(Cause::Dispute) {
            self.restart_trials();
        }
        match cause {
            Some(Cause::Dispute) => (self.dispute, self.contest) = (Dispute::Open, None),
            Some(Cause::Unconfirmed) => self.dispute = Dispute::Unconfirmed,
            Some(Cause::LoneReplay(replay)) => self.dropped_replays.push(replay),
            Some(Cause::Settlement) => (self.dispute, self.contest) = (Dispute::Settled, None),
            _ => {}
        }
        self.cause = cause;
    }

    fn note_opened(&mut self, step: Step, origin: u64) {
        self.opened.push_back((step, origin));
        self.opened.drain(..self.opened.len().saturating_sub(MOST_OPENED));
    }

    pub(crate) fn note_evicted(&mut self, workers: impl Iterator<Item = WorkerId>) {
        for worker in workers {
            if !self.evicted.contains(&worker) {
                self.evicted.push_back(worker);
            }
        }
        self.evicted.drain(..self.evicted.len().saturating_sub(EVICTIONS));
    }

    fn change(&mut self, proposal: &Proposal) {
        let had_veteran = self.veteran_count() > 0;
        let next = Membership { epoch: self.next_epoch, ..self.membership.changed_by(proposal) };
        self.next_epoch = self.next_epoch.next();
        let staying: BTreeSet<HostId> = next.hosts.iter().map(|crew| crew.host.id).collect();
        self.farewells.retain(|(host, _)| !staying.contains(host));
        let removed = self.membership.hosts.iter().map(|crew| crew.host.id).filter(|host| !staying.contains(host));
        self.farewells.extend(removed.map(|host| (host, self.last_agreed)));
        self.farewells.drain(..self.farewells.len().saturating_sub(FAREWELLS));

        self.note_evicted(proposal.evict.iter().copied());
        self.newcomers.extend(proposal.join.iter().flat_map(|crew| crew.workers()));
        self.newcomers.retain(|worker| !proposal.leave.contains(worker));
        self.listeners.retain(|host| !staying.contains(&host.id));
        self.pace = proposal.pace.unwrap_or(self.pace);
        self.limits = proposal.limits.unwrap_or(self.limits);
        self.stopped = proposal.stops.map_or(self.stopped || proposal.stop, StopCount::is_stopped);
        self.rollout = proposal.rollout.clone().or(self.rollout.take());
        self.stops = proposal.stops.unwrap_or(self.stops);
        if !proposal.join.is_empty() {
            (self.undecided_attempt, self.undecided_term) = (None, None);
        }

        let (step, reason) = (self.agreed.next(), proposal.reason.clone());
        self.history.push_back(EpochNote { epoch: next.epoch, step, members: next.len() as u32, reason });
        self.history.drain(..self.history.len().saturating_sub(HISTORY));
        self.costs.retain(|worker, _| next.contains(*worker));
        self.membership = Arc::new(next);
        self.begin_trials(proposal);
        // Members that return would otherwise all drop their states, before any host of theirs has read the saved data.
        if self.dispute == Dispute::Unconfirmed && had_veteran && self.veteran_count() == 0 {
            self.dispute = Dispute::None;
        }
        // So would the last member of a dispute. The contest keeps it from being believed until its host has read that data.
        if self.dispute == Dispute::Open && self.contest.is_some() && self.veteran_count() < 2 {
            self.dispute = Dispute::None;
        }
    }
}
