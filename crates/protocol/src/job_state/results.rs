//! What the job knows of its steps' results: their hashes, and who may be believed about the last one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::JobState;
use crate::audit::Audit;
use crate::electorate::Electorate;
use crate::{Epoch, HostId, Step, WorkerId};

/// Hashes of the last agreed step's result that differ, while no replay can show which is right.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contest {
    /// The members' reports right after `apply`.
    pub reports: Audit,
    /// Hashes of the whole state that were taken later.
    pub later: Audit,
    /// Of workers that have replayed the step.
    pub replays: BTreeSet<u64>,
}

impl Contest {
    pub fn hash_count(&self) -> usize {
        self.reports.len() + self.later.len() + self.replays.len()
    }

    /// The hashes of these hosts' workers, if they still differ. Replays name no host, and those that run repeat theirs.
    pub fn among(&self, is_kept: impl Fn(HostId) -> bool) -> Option<Self> {
        let (reports, later) = (self.reports.of_hosts(&is_kept), self.later.of_hosts(&is_kept));
        let mut whole = later.clone();
        whole.merge(reports.of_whole_states());
        let differ = reports.is_contradictory() || whole.is_contradictory();
        differ.then_some(Self { reports, later, replays: BTreeSet::new() })
    }
}

/// A worker's hash of the whole state, after it has replayed the last agreed step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replay {
    pub worker: WorkerId,
    pub hash: u64,
}

/// Whether workers have disagreed about the result of the last agreed step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Dispute {
    #[default]
    None,
    Open,
    /// The remaining veterans are known to be right.
    Settled,
    /// No two hashes have differed, but only one member has hashed the result. It counts as open until that member leaves.
    Unconfirmed,
}

impl Dispute {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Open | Self::Unconfirmed)
    }
}

impl JobState {
    /// See [`Electorate::is_veteran`].
    pub fn veteran_count(&self) -> usize {
        Electorate::of(self).veteran_count()
    }

    /// Whether joiners may copy the last agreed step's result from the members' memory. A lone member's drift shows only in a
    /// replay, so its state is copied only if there is no log. A snapshot would then be a copy of it as well.
    pub fn may_copy_from_members(&self) -> bool {
        self.veteran_count() >= if self.commit.is_unlogged || self.has_unlogged_steps() { 1 } else { 2 }
    }

    /// Whether the job waits to keep its newest step, which is committed with the hash of its result. That hash proves a copy
    /// of any member's state, as it will prove the snapshot.
    pub fn stands_at_kept_step(&self) -> bool {
        let commit = &self.commit;
        commit.step == self.agreed
            && commit.kept.lacks(self.agreed)
            && commit.hash_after(self.agreed, self.last_agreed).is_some()
            && self.can_step()
    }

    /// Whether a worker that has computed the last agreed step must load the state again. Its result is disputed, and
    /// neither a saved hash nor a comparison of veterans can say who was right, so only a replay is believed.
    pub fn must_replay(&self) -> bool {
        let is_undecided = match self.dispute {
            Dispute::None => false,
            Dispute::Open | Dispute::Unconfirmed => self.veteran_count() < 2,
            Dispute::Settled => self.veteran_count() == 0,
        };
        is_undecided && self.hash_after(self.agreed).is_none()
    }

    /// How often this worker has been told to repeat its replay of the last agreed step.
    pub fn repeats_of(&self, worker: WorkerId) -> usize {
        self.dropped_replays.iter().filter(|replay| replay.worker == worker).count()
    }

    /// Whether spares are to hash the result of the last agreed step, since no other member ever can.
    pub fn is_checked_by_spares(&self) -> bool {
        let is_alone = self.limits.max_workers == 1 && self.veteran_count() == 1;
        is_alone && self.dispute == Dispute::None && self.hash_after(self.agreed).is_none()
    }

    /// Whether the last agreed step had more than one member. If its epoch is forgotten, it may have had.
    pub fn had_several_members(&self) -> bool {
        let Some(step) = self.step(self.agreed) else { return false };
        !self.had_one_member(step.epoch) && self.standing.lone_step != Some(self.last_agreed)
    }

    /// Whether the history or the commit record says that of this epoch.
    pub fn had_one_member(&self, epoch: Epoch) -> bool {
        let note = self.history.iter().rfind(|note| note.epoch == epoch);
        note.map_or(self.commit.lone_epoch == Some(epoch), |note| note.members <= 1)
    }

    /// Whether workers that replay the last agreed step are to hash its result, since one of its members at most is left.
    /// That member, one that is admitted again, or the first worker to replay the step would otherwise have to load the state again.
    pub fn wants_second_opinion(&self) -> bool {
        self.veteran_count() <= 1
            && self.dispute == Dispute::None
            && self.hash_after(self.agreed).is_none()
            && !self.has_changed_state()
            && self.had_several_members()
    }

    /// The members' hash of the whole state after `step`, if the next step, the snapshot or a commit record has it.
    pub fn hash_after(&self, step: Step) -> Option<u64> {
        let attempt = if step == self.agreed { Some(self.last_agreed) } else { self.step(step).map(|it| it.attempt) };
        let saved = self.commit.result_hash.filter(|saved| Some(saved.attempt) == attempt);
        let proved = self.commit.snapshot.as_ref().filter(|it| it.step == step).map(|it| it.state_hash);
        let saved = saved.or_else(|| self.inherited_hash().filter(|_| step == self.agreed));
        self.step(step.next()).map(|next| next.state_hash).or(proved).or(saved.map(|saved| saved.hash))
    }
}
