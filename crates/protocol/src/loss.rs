//! What `--accept-data-loss` would give up, and the limits on that which are remembered between two commands.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::commit::CommitRecord;
use crate::{AttemptId, JobId, Step};

/// A reason to think that going on would cost more than the steps that are known to be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Doubt {
    /// Another history has committed steps too.
    TwoHistories,
    /// The store has a later record that can't be read, or its log shows that it has lost one.
    DamagedRecord,
    /// Hosts that may have gone on are away.
    AbsentHosts,
    /// The job would go on from a reserve that no hash can check, and whose worker may have drifted.
    UnverifiedState,
}

/// What going on would cost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loss {
    /// The newest step that is known to be committed. `None` if the job has no state yet.
    pub had: Option<Step>,
    /// The step that the job would go on after. `None` is the very beginning.
    pub kept: Option<Step>,
    /// Why there may be later steps than `had`, which would be given up too, or why the state after `kept` may be wrong.
    pub doubts: BTreeSet<Doubt>,
    /// The job gives up a store, and with it each [kept step](crate::kept) that has no copy elsewhere.
    #[serde(default)]
    pub risks_kept_steps: bool,
    /// The kept steps that may be lost: with that store, or because a store that is copied lacks them.
    #[serde(default)]
    pub kept_steps_at_risk: BTreeSet<Step>,
    /// The step of another history that the job would go on after, if no state of this one is left.
    #[serde(default)]
    pub kept_of_other: Option<Step>,
}

impl Loss {
    /// Whether no committed step can be lost.
    pub fn is_nothing(&self) -> bool {
        self.kept == self.had && self.doubts.is_empty()
    }

    /// A further line for its description, if kept steps are at risk.
    pub fn describe_kept_steps(&self) -> String {
        if self.kept_steps_at_risk.is_empty() {
            return String::new();
        }
        let steps = Vec::from_iter(self.kept_steps_at_risk.iter().map(ToString::to_string)).join(", ");
        format!(
            "\nEach of these kept steps would be lost unless the new place or the running hosts have all of it: {steps}."
        )
    }

    /// Whether an operator who has accepted the `printed` loss has accepted this one.
    ///
    /// | since it was printed | accepted |
    /// | --- | --- |
    /// | the job would go on from an earlier step, of either history | no |
    /// | later steps have come to light, and would be lost | no |
    /// | there is a new kind of doubt | no |
    /// | kept steps have come to be at risk | no |
    /// | nothing has changed, or more has been found | yes |
    pub fn is_within(&self, printed: &Self) -> bool {
        let loses_later_steps = self.had > printed.had && self.kept < self.had;
        let risks_more = (self.risks_kept_steps && !printed.risks_kept_steps)
            || !self.kept_steps_at_risk.is_subset(&printed.kept_steps_at_risk);
        let keeps_as_much = (self.kept, self.kept_of_other) >= (printed.kept, printed.kept_of_other);
        keeps_as_much && !loses_later_steps && !risks_more && self.doubts.is_subset(&printed.doubts)
    }
}

/// A loss that an operator has been shown.
///
/// The ledger keeps that of the last dry run, for a command from any machine. The operator's machine keeps it too, and
/// sends it as [`Decision::bound`](crate::message::Decision::bound), since the ledger may be lost in between.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Forecast {
    /// The job that it is about.
    pub job: JobId,
    /// What was printed.
    pub loss: Loss,
}

impl Forecast {
    /// That of a job which has its newest state, and would lose only these kept steps.
    pub fn of_kept_steps(committed: &CommitRecord, steps: &[Step]) -> Self {
        let (state, kept_steps_at_risk) = (committed.state(), steps.iter().copied().collect());
        Self { job: committed.job, loss: Loss { had: state, kept: state, kept_steps_at_risk, ..Loss::default() } }
    }

    /// Whether it is about this job, and doesn't name all of these kept steps.
    pub fn omits_any(&self, job: JobId, steps: &[Step]) -> bool {
        self.job == job && steps.iter().any(|step| !self.loss.kept_steps_at_risk.contains(step))
    }
}

/// How far a log can be replayed, when workers keep failing to reach its end with the saved hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplayLimit {
    /// The id of the snapshot that the replays began with.
    snapshot: Option<u64>,
    /// The attempt of the log's last step.
    last: AttemptId,
    /// The last step after which a replay had the saved hash, or else the snapshot's.
    pub step: Step,
}

impl ReplayLimit {
    /// A replay of this record was right up to `step`.
    pub fn new(record: &CommitRecord, step: Step) -> Self {
        Self { snapshot: record.snapshot.as_ref().map(|it| it.id), last: record.position().attempt, step }
    }

    /// Whether it keeps this record's last step out of reach. It says nothing of another snapshot or another log.
    pub fn applies_to(&self, record: &CommitRecord) -> bool {
        *self == Self::new(record, self.step) && self.step < record.step
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loss(had: u64, kept: Option<u64>, doubts: &[Doubt]) -> Loss {
        Loss { had: Some(Step(had)), kept: kept.map(Step), doubts: doubts.iter().copied().collect(), ..Loss::default() }
    }

    #[test]
    fn each_row_of_what_is_accepted() {
        let printed = loss(20, Some(10), &[Doubt::AbsentHosts]);
        let rows = [
            (loss(20, Some(9), &[]), false),
            (loss(20, None, &[]), false),
            (loss(9, Some(9), &[]), false),
            (loss(25, Some(10), &[]), false),
            (loss(20, Some(10), &[Doubt::TwoHistories]), false),
            (Loss { risks_kept_steps: true, ..printed.clone() }, false),
            (printed.clone(), true),
            (loss(20, Some(15), &[]), true),
            (loss(25, Some(25), &[]), true),
        ];
        for (now, is_accepted) in rows {
            assert_eq!(now.is_within(&printed), is_accepted, "{now:?}");
        }
    }

    #[test]
    fn the_steps_of_another_history_are_bound_too() {
        let other = |step| Loss { kept_of_other: Some(Step(step)), ..loss(20, Some(0), &[]) };
        assert_eq!([6, 7, 8].map(|step| other(step).is_within(&other(7))), [false, true, true]);
        assert!(loss(20, Some(1), &[]).is_within(&other(7)));
    }
}
