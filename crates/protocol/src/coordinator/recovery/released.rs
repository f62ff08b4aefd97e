//! A step that the last leader may have released before the ledger had it. See journal/early-release.md.
//!
//! | the hosts that have answered | the ledger's open attempt |
//! | --- | --- |
//! | one has seen it agreed | is adopted |
//! | none has, and one has a worker with the committed state | is aborted, and absent workers that have applied it will reload |
//! | neither | stays [undecided](JobState::undecided_attempt), since such workers may have the job's only state |

use std::sync::Arc;

use super::Recovery;
use crate::AttemptId;
use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::job_state::JobState;
use crate::saved::AgreedStep;

impl Recovery {
    /// The state of a host that has seen the attempt agreed which an earlier term has left undecided.
    fn state_with_undecided_attempt<'a>(&'a self, cx: &'a Context, commit: &CommitRecord) -> Option<&'a JobState> {
        let attempt = self.known_state(cx, commit)?.undecided_attempt?;
        self.states.values().find(|state| state.last_agreed == attempt)
    }

    /// That step, if it follows `steps`.
    pub(super) fn late_step(
        &self,
        cx: &Context,
        commit: &CommitRecord,
        steps: &[Arc<AgreedStep>],
    ) -> Option<Arc<AgreedStep>> {
        let state = self.state_with_undecided_attempt(cx, commit)?;
        let next = steps.last().map_or(commit.step, |last| last.step).next();
        state.step(state.agreed).filter(|step| step.step == next && !self.holders(step.attempt).is_empty()).cloned()
    }

    /// The terms that left an attempt undecided have not given it up, so their fences keep it too once it is adopted.
    pub(super) fn with_late_step(&self, cx: &Context, mut commit: Arc<CommitRecord>) -> Arc<CommitRecord> {
        if let Some(state) = self.state_with_undecided_attempt(cx, &commit)
            && self.held_steps(cx, &commit).last().is_some_and(|last| last.attempt == state.last_agreed)
        {
            Arc::make_mut(&mut commit).lineage.keep_after(state.commit.ballot().term, state.agreed);
        }
        commit
    }

    /// The attempt that a term which goes on from `known` must leave undecided.
    pub(super) fn undecided_attempt(&self, known: &JobState, commit: &CommitRecord) -> Option<AttemptId> {
        let attempt = known.undecided_attempt.or(known.may_release_early().then_some(known.attempt));
        attempt.filter(|_| self.answers.values().all(|answer| answer.applied < Some(commit.step)))
    }
}
