//! An overtaken step: one that is to be kept, and that later steps have followed before its snapshot was saved.
//! See journal/overtaking-a-kept-step.md.
//!
//! No worker has its state any more. So every member's host first makes a *whole copy* of that in its memory, and the later
//! steps exist only on such hosts. Whoever can save them can therefore save the kept step.
//!
//! | event | rule | decided in |
//! | --- | --- | --- |
//! | a step is to be kept | The hosts make whole copies if that is quicker than the snapshot, and if they have the memory. | `coordinator/durability/snapshots/overtaking.rs` |
//! | every member's host has one with the hash of the result | The next step may be agreed. | the same |
//! | the snapshot is given up, or the leader is lost | It is saved from those copies. No other snapshot is begun. | the same |
//! | a later step is in the log | It is committed only with that snapshot. | `coordinator/durability/next_record.rs` |
//! | a host has no whole copy | Its workers stop at the kept step, and are not admitted. It can't save later steps. | `host/persist/whole_copy.rs` |
//! | every host with a copy is lost | The later steps are given up, so the workers have the kept step's state again. | `coordinator/durability/log/stranded.rs` |

use super::JobState;
use crate::Step;

impl JobState {
    /// Whether [`Self::overtaken`] would give the newest step once another follows it. It knows only those of the recorded policy.
    pub fn may_overtake_newest(&self) -> bool {
        self.commit.kept.policy.wants(self.agreed) && self.commit.kept.lacks(self.agreed)
    }

    /// There is one at most.
    pub fn overtaken(&self) -> Option<Step> {
        let commit = &self.commit;
        let unsaved = commit.step.max(commit.snapshot.as_ref()?.step.next());
        commit.kept.policy.steps_from(unsaved).take_while(|step| *step < self.agreed).find(|it| commit.kept.lacks(*it))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::commit::CommitRecord;
    use crate::kept::{KeepPolicy, KeptSteps};
    use crate::saved::Manifest;

    #[test]
    fn it_is_a_wanted_step_before_the_newest_that_no_commit_has_passed() {
        let overtaken = |every, snapshot, committed, agreed| {
            let snapshot = Some(Arc::new(Manifest { step: Step(snapshot), ..Manifest::default() }));
            let kept = KeptSteps::new(KeepPolicy { every, last: 5 });
            let commit = Arc::new(CommitRecord { step: Step(committed), snapshot, kept, ..CommitRecord::default() });
            JobState { commit, agreed: Step(agreed), ..JobState::default() }.overtaken().map(|step| step.0)
        };
        assert_eq!(overtaken(10, 10, 10, 20), None);
        assert_eq!(overtaken(10, 10, 10, 21), Some(20));
        assert_eq!(overtaken(10, 10, 20, 29), Some(20));
        assert_eq!(overtaken(10, 20, 20, 29), None);
        // The policy is newer than that step's commit.
        assert_eq!(overtaken(10, 15, 21, 29), None);
        assert_eq!(overtaken(0, 10, 10, 21), None);
    }
}
