//! Kept steps: older snapshots that stay, so that a job can be exported or forked from them. See journal/kept-steps.md.
//!
//! They and their policy are part of every commit record, so a leader that was started without the flags deletes none.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Step;
use crate::job_state::JobState;
use crate::piece::Replicas;
use crate::saved::Manifest;

/// The most that `--keep-last` may be. Each kept step takes up to 12 KB of every commit record, at a state of 16 GB.
pub const MOST_KEPT: u32 = 500;
const DEFAULT_KEPT: u32 = 100;

/// Which steps are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeepPolicy {
    /// `--keep-every`. With 0, no further step is kept.
    pub every: u64,
    /// `--keep-last`.
    pub last: u32,
}

impl Default for KeepPolicy {
    fn default() -> Self {
        Self { every: 0, last: DEFAULT_KEPT }
    }
}

impl KeepPolicy {
    pub fn wants(self, step: Step) -> bool {
        self.last > 0 && step > Step(0) && step.0.is_multiple_of(self.every)
    }

    /// The steps that it wants, from this one on.
    pub fn steps_from(self, step: Step) -> impl Iterator<Item = Step> {
        let first = step.0.max(1).checked_next_multiple_of(self.every).filter(|_| self.last > 0);
        std::iter::successors(first, move |step| step.checked_add(self.every)).map(Step)
    }
}

/// Names the whole copies of a step's result that hosts have made for one snapshot. See [`JobState::overtaken`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WholeCopyId {
    pub step: Step,
    pub snapshot: u64,
    /// How many slices the state is cut in.
    pub count: u32,
    pub state_hash: u64,
}

impl WholeCopyId {
    /// A copy may also be of a state that the loop had borrowed, or of an attempt that was given up.
    pub fn is_result_of(&self, job: &JobState, step: Step) -> bool {
        self.step == step && job.hash_after(step) == Some(self.state_hash)
    }
}

/// The new replica hosts of one part of a kept snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeptPart {
    pub snapshot: u64,
    pub part: u32,
    pub replicas: Replicas,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeptSteps {
    pub policy: KeepPolicy,
    /// Oldest first, and one for each step.
    snapshots: Vec<Arc<Manifest>>,
    /// The steps that an operator has given up with a store, or that release 0.2.0 failed to keep, oldest first.
    #[serde(default)]
    missed: Vec<Step>,
    /// The job is leaving its store for none, so the hosts' copies are no longer a cache that they may trim.
    #[serde(default)]
    pub are_moving_to_disks: bool,
    /// The newest step that a lower `--keep-last` has dropped, other than that of the job's snapshot at the time. Whichever
    /// leader finds what is left of it, or of earlier steps, deletes that.
    #[serde(default)]
    pub newest_dropped: Option<Step>,
    /// The steps that `instep keep` has asked for, until they are kept.
    #[serde(default)]
    pub requested: BTreeSet<Step>,
}

impl KeptSteps {
    pub fn new(policy: KeepPolicy) -> Self {
        Self { policy, ..Self::default() }
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Manifest>> {
        self.snapshots.iter()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Arc<Manifest>> {
        self.snapshots.iter_mut()
    }

    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.iter().map(|snapshot| snapshot.id)
    }

    pub fn of_step(&self, step: Step) -> Option<&Arc<Manifest>> {
        self.iter().rfind(|snapshot| snapshot.step == step)
    }

    pub fn with_id(&self, id: u64) -> Option<&Arc<Manifest>> {
        self.iter().rfind(|snapshot| snapshot.id == id)
    }

    /// The replica hosts of every part.
    pub fn replicas(&self) -> impl Iterator<Item = &Replicas> {
        self.iter().flat_map(|snapshot| &snapshot.replicas)
    }

    pub fn missed(&self) -> &[Step] {
        &self.missed
    }

    /// Whether the policy or an operator wants this step, or it is kept already.
    pub fn wants(&self, step: Step) -> bool {
        self.policy.wants(step) || self.requested.contains(&step) || self.of_step(step).is_some()
    }

    /// Whether this step is wanted, and is neither kept nor missed.
    pub fn lacks(&self, step: Step) -> bool {
        self.wants(step) && self.of_step(step).is_none() && !self.missed.contains(&step)
    }

    pub fn miss(&mut self, step: Step) {
        self.snapshots.retain(|kept| kept.step != step);
        self.requested.remove(&step);
        if let Err(place) = self.missed.binary_search(&step) {
            self.missed.insert(place, step);
        }
    }

    /// Keeps the job's snapshot if its step is wanted, also in place of an earlier snapshot of that step.
    pub fn add(&mut self, snapshot: &Manifest) {
        if self.wants(snapshot.step) {
            self.insert(snapshot);
        }
    }

    /// Keeps this snapshot, whatever the policy is now.
    pub fn insert(&mut self, snapshot: &Manifest) {
        self.snapshots.retain(|kept| kept.step != snapshot.step);
        self.missed.retain(|step| *step != snapshot.step);
        self.requested.remove(&snapshot.step);
        let place = self.snapshots.partition_point(|kept| kept.step < snapshot.step);
        self.snapshots.insert(
            place,
            Arc::new(Manifest { farewell_hashes: Vec::new(), epoch_ends: Default::default(), ..snapshot.clone() }),
        );
    }

    /// A missed step is forgotten when it would have been deleted.
    pub fn drop_oldest(&mut self) {
        let mut steps = Vec::from_iter(self.iter().map(|kept| kept.step).chain(self.missed.iter().copied()));
        steps.sort_unstable();
        let newest_dropped = steps.into_iter().nth_back(self.policy.last as usize);
        self.missed.retain(|step| Some(*step) > newest_dropped);
        self.snapshots.drain(..self.snapshots.len().saturating_sub(self.policy.last as usize));
    }

    /// The job gives up its steps after `last`.
    pub fn truncate(&mut self, last: Option<Step>) {
        self.snapshots.retain(|kept| Some(kept.step) <= last);
        self.missed.retain(|step| Some(*step) <= last);
        self.newest_dropped.take_if(|step| Some(*step) >= last);
    }

    pub fn place(&mut self, placed: &KeptPart) {
        let snapshot = self.snapshots.iter_mut().find(|kept| kept.id == placed.snapshot);
        if let Some(replicas) = snapshot.and_then(|it| Arc::make_mut(it).replicas.get_mut(placed.part as usize)) {
            replicas.clone_from(&placed.replicas);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_multiples_are_kept_and_a_later_snapshot_of_one_takes_its_place() {
        let mut kept = KeptSteps::new(KeepPolicy { every: 4, last: 2 });
        for (id, step) in (0..).zip([0, 4, 6, 8, 12, 12, 13]) {
            kept.add(&Manifest { id, step: Step(step), ..Manifest::default() });
            kept.drop_oldest();
        }
        assert_eq!(Vec::from_iter(kept.iter().map(|it| (it.step.0, it.id))), [(8, 3), (12, 5)]);
        assert!(!KeepPolicy::default().wants(Step(4)));
    }

    #[test]
    fn a_missed_step_displaces_no_kept_one_and_is_listed_until_it_would_have_been_deleted() {
        let mut kept = KeptSteps::new(KeepPolicy { every: 1, last: 2 });
        let mut after = |step, is_saved| {
            if is_saved {
                kept.add(&Manifest { step: Step(step), ..Manifest::default() });
            } else {
                kept.miss(Step(step));
            }
            kept.drop_oldest();
            (Vec::from_iter(kept.iter().map(|it| it.step.0)), kept.missed().len())
        };
        let lists = [after(1, true), after(2, true), after(3, false), after(4, true), after(5, true)];
        assert_eq!(lists[2..], [(vec![1, 2], 1), (vec![2, 4], 1), (vec![4, 5], 0)]);
    }
}
