//! What `--accept-data-loss` would give up, and the limits on that which are remembered between two commands.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::commit::CommitRecord;
use crate::{AttemptId, JobId, Step};

/// A reason to think that there are committed steps which the chosen commit record lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Doubt {
    /// Another history has committed steps too.
    TwoHistories,
    /// The store has a later record that can't be read, or its log shows that it has lost one.
    DamagedRecord,
    /// Hosts that may have gone on are away.
    AbsentHosts,
}

/// What going on would cost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loss {
    /// The newest step that is known to be committed. `None` if the job has no state yet.
    pub had: Option<Step>,
    /// The step that the job would go on after. `None` is the very beginning.
    pub kept: Option<Step>,
    /// Why there may be later steps than `had`, which would be given up too.
    pub doubts: BTreeSet<Doubt>,
}

impl Loss {
    /// Whether no committed step can be lost.
    pub fn is_nothing(&self) -> bool {
        self.kept == self.had && self.doubts.is_empty()
    }

    /// Whether an operator who has accepted the `printed` loss has accepted this one.
    ///
    /// | since it was printed | accepted |
    /// | --- | --- |
    /// | the job would go on from an earlier step | no |
    /// | later steps have come to light, and would be lost | no |
    /// | there is a new kind of doubt | no |
    /// | nothing has changed, or more has been found | yes |
    pub fn is_within(&self, printed: &Self) -> bool {
        let loses_later_steps = self.had > printed.had && self.kept < self.had;
        self.kept >= printed.kept && !loses_later_steps && self.doubts.is_subset(&printed.doubts)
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
        Loss { had: Some(Step(had)), kept: kept.map(Step), doubts: doubts.iter().copied().collect() }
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
            (printed.clone(), true),
            (loss(20, Some(15), &[]), true),
            (loss(25, Some(25), &[]), true),
        ];
        for (now, is_accepted) in rows {
            assert_eq!(now.is_within(&printed), is_accepted, "{now:?}");
        }
    }
}
