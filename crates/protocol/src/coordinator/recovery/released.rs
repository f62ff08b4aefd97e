//! A step that the last leader may have released before the ledger had it. See journal/early-release.md.
//!
//! | the hosts that have answered | the ledger's open attempt |
//! | --- | --- |
//! | one has seen it agreed | is adopted |
//! | none has, but all of the members' have voted for it | waits for hosts that may be dialling a coordinator that has just started |
//! | none has, and one has a worker with the committed state | is aborted, and absent workers that have applied it will reload |
//! | neither | stays [undecided](JobState::undecided_attempt), since such workers may have the job's only state |
//!
//! An old or empty ledger doesn't have that attempt. So all further steps of the last term [stay undecided](JobState::undecided_term), by the same table.

use std::sync::Arc;

use super::Recovery;
use super::checks::is_ledger_old;
use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::format::Format;
use crate::job_state::JobState;
use crate::lineage::Ballot;
use crate::saved::AgreedStep;
use crate::{AttemptId, Step};

impl Recovery {
    /// The state of a host that has seen the attempt agreed which an earlier term has left undecided.
    fn state_with_undecided_attempt<'a>(&'a self, cx: &'a Context, commit: &CommitRecord) -> Option<&'a JobState> {
        let known = self.known_state(cx, commit)?;
        let has_it = |state: &&JobState| {
            known.undecided_attempt == Some(state.last_agreed)
                || (known.undecided_term == Some(state.commit.ballot()) && state.agreed > known.agreed)
        };
        self.states.values().filter(has_it).max_by_key(|state| state.agreed)
    }

    /// Whether a member's host that is not back may have seen the open attempt agreed. That takes every host's vote.
    pub(super) fn may_be_released(&self, known: &JobState) -> bool {
        let hosts = || known.membership.hosts.iter().map(|members| members.host.id);
        known.may_release_early()
            && hosts().filter_map(|host| self.answers.get(&host)).all(|answer| answer.held.contains(&known.attempt))
            && hosts().any(|host| self.answers.keys().all(|answering| answering.disk != host.disk))
    }

    /// That host's steps after `steps`, if all of them can still be saved.
    pub(super) fn late_steps(
        &self,
        cx: &Context,
        commit: &CommitRecord,
        steps: &[Arc<AgreedStep>],
    ) -> Option<Vec<Arc<AgreedStep>>> {
        let state = self.state_with_undecided_attempt(cx, commit)?;
        let last = steps.last().map_or(commit.step, |last| last.step);
        let held = |step| state.step(Step(step)).filter(|step| !self.holders(step.attempt).is_empty()).cloned();
        (last.next().0..=state.agreed.0).map(held).collect()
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
        attempt.filter(|_| self.has_nobody_the_state(commit))
    }

    /// The earlier term whose further steps a new one must leave undecided.
    pub(super) fn undecided_term(
        &self,
        cx: &Context,
        known: Option<&JobState>,
        commit: &CommitRecord,
    ) -> Option<Ballot> {
        let may_have_more = commit.store.is_some()
            && commit.snapshot.is_some()
            && commit.format == Format::NEWEST
            && is_ledger_old(cx, commit);
        let term = known.and_then(|known| known.undecided_term).or(may_have_more.then(|| commit.ballot()));
        term.filter(|_| self.has_nobody_the_state(commit))
    }

    pub(super) fn has_nobody_the_state(&self, commit: &CommitRecord) -> bool {
        self.answers.values().all(|answer| answer.applied < Some(commit.step))
    }
}
