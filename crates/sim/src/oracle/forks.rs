//! A job with two histories.
//!
//! Some forks are beyond any design to prevent, and `records` says which. An excuse covers the fork and nothing else.
//! The reported steps then form a tree, and the log that `saved` judges is the branch that was last in use.
//!
//! | after an excused fork | |
//! | --- | --- |
//! | a step's sums, states, samples and saving | are judged on its own branch |
//! | a further branch | needs an excuse against each branch that it contradicts |
//! | a host that knows a step to be committed | follows no leader that lacks it |
//! | a leader that hears of such a step | begins no term without it, so the job stops until an operator chooses |
//!
//! The last two hold in every run, forked or not.

use std::sync::Arc;

use instep_protocol::commit::CommitRecord;
use instep_protocol::{AttemptId, DiskId, JobId, Step};

use super::{Harm, Oracle, Position, Promise, Violation, broken_as, demand};

impl Oracle {
    /// Notes that the job has two histories, or that two jobs have met. The run's first excuse is the one that is counted.
    pub fn excuse(&mut self, why: &'static str) {
        self.fork = self.fork.or(Some(why));
    }

    /// Passes a violation on, unless it has an excuse of its own.
    pub(super) fn unless_forked(
        &mut self,
        judged: Result<(), Violation>,
        excuse: impl FnOnce(&Self) -> Option<&'static str>,
    ) -> Result<(), Violation> {
        let Err(violation) = judged else { return Ok(()) };
        let why = excuse(self).ok_or(violation)?;
        self.excuse(why);
        Ok(())
    }

    /// Whether the log has this step. Every log has the initial state, which is `None`.
    pub(super) fn is_in_log(&self, position: Option<Position>) -> bool {
        position.is_none_or(|it| self.log.get(it.step.0 as usize - 1).is_some_and(|step| step.attempt == it.attempt))
    }

    fn tip(&self) -> Option<Position> {
        self.log.last().map(|last| Position { step: last.step, attempt: last.attempt })
    }

    /// The step with this number among those that lead to `last`.
    pub(super) fn ancestor(&self, last: Option<Position>, step: Step) -> Option<Position> {
        self.path(last).find(|position| position.step <= step).filter(|position| position.step == step)
    }

    /// The newest reported step among those that lead to `last`.
    pub(super) fn last_reported(&self, last: Option<Position>) -> Option<Position> {
        self.path(last).find(|position| self.is_reported(position.attempt))
    }

    /// Makes the log the longest branch that has this step, if one of the others does.
    pub(super) fn turn_to(&mut self, position: Position) {
        let mut tips =
            self.other_tips.iter().copied().filter(|tip| self.ancestor(Some(*tip), position.step) == Some(position));
        if let Some(tip) = tips.next().filter(|_| !self.is_in_log(Some(position))) {
            self.switch_to(Some(tip));
        }
    }

    /// Whether the log has the steps of another job than this record's, or of the other side of an excused fork.
    pub fn is_on_another_history(&self, record: &CommitRecord) -> bool {
        self.tip().is_some_and(|tip| self.records.origin(tip.attempt).job != record.job)
            || (self.fork.is_some() && !self.is_in_log(self.last_reported(Position::of(record))))
    }

    /// An earlier job is adopted again at this fence, after a later one has had steps. If it has finished, no further
    /// step will show that it is the one in use.
    pub fn return_to_job(&mut self, fence: &CommitRecord) {
        if let Some(why) = self.records.excuse_for_any_fork().filter(|_| self.is_on_another_history(fence)) {
            self.excuse(why);
            self.switch_to(self.last_reported(Position::of(fence)));
        }
    }

    /// Makes the log this job's, after another job has had steps.
    pub fn turn_to_job(&mut self, job: JobId) {
        let is_ours = |tip: &Position| self.records.origin(tip.attempt).job == job;
        if !self.tip().is_some_and(|tip| is_ours(&tip)) {
            self.switch_to(self.other_tips.iter().rev().copied().find(is_ours));
        }
    }

    /// Makes the log end with `last`, which is reported. What it had beyond that stays as another branch.
    pub(super) fn switch_to(&mut self, last: Option<Position>) {
        let old = self.tip().filter(|old| self.ancestor(last, old.step) != Some(*old));
        self.other_tips.retain(|tip| Some(*tip) != last);
        self.other_tips.extend(old);
        let path: Vec<Position> = self.path(last).collect();
        self.log = path.iter().rev().map(|position| self.as_applied(position.attempt)).collect();
        let entrants = |attempt: AttemptId| self.attempts[&attempt].entrants.iter().flatten();
        let first = self.log.first().and_then(|first| entrants(first.attempt).find_map(|it| it.state.as_ref()));
        let later = self.log.iter().map_while(|applied| self.state_after(applied.attempt));
        self.states = first.into_iter().chain(later).cloned().collect();
        self.consumed = self.log.iter().flat_map(|it| entrants(it.attempt)).flat_map(|it| it.samples.iter()).collect();
    }

    /// Makes the log end just before a step that is reported for the first time. If that takes a new branch, it needs
    /// an excuse.
    pub(super) fn branch_for(&mut self, new: Position) -> Result<(), Violation> {
        let (Position { step, attempt }, parent) = (new, self.before(new));
        if parent == self.tip() && self.other_tips.is_empty() {
            return Ok(());
        }
        let tips = || self.other_tips.iter().copied().chain(self.tip());
        let follows_a_branch =
            parent.is_none_or(|parent| tips().any(|tip| self.ancestor(Some(tip), parent.step) == Some(parent)));
        let rivals = tips().filter_map(|tip| self.ancestor(Some(tip), step));
        let rivals: Vec<Position> = rivals.filter(|rival| self.before(*rival) == parent).collect();
        if !follows_a_branch {
            let what = format!("step {step} is committed on top of steps that were given up");
            let judged = broken_as(Promise::Saved, Harm::SecondHistory, what);
            self.unless_forked(judged, |oracle| {
                let parent = parent.filter(|parent| oracle.is_overlooked(parent.attempt));
                oracle.excuse_for_missing_a_loss(attempt).or(parent.and(oracle.fork))
            })?;
        }
        for rival in rivals {
            let (one, other) = (rival.attempt.index, attempt.index);
            let what = format!("step {step} is committed by #{one} and again by #{other}");
            self.unless_forked(broken_as(Promise::Saved, Harm::SecondHistory, what), |oracle| {
                let excuse = oracle.records.excuse_for_steps(rival.attempt, attempt);
                let excuse = excuse.or_else(|| oracle.excuse_for_missing_a_loss(attempt));
                excuse.or_else(|| oracle.excuse_for_two_jobs(rival.attempt, attempt))
            })?;
        }
        if parent != self.tip() {
            self.switch_to(parent);
        }
        Ok(())
    }

    /// Steps of two jobs don't contradict each other, once the second job has been excused.
    fn excuse_for_two_jobs(&self, one: AttemptId, other: AttemptId) -> Option<&'static str> {
        let jobs = [one, other].map(|attempt| self.records.origin(attempt).job);
        self.fork.filter(|_| jobs[0] != jobs[1] && jobs.iter().any(|job| self.other_jobs.contains(job)))
    }

    /// Whether a leader has gone on without this committed step, with an excuse. Its hosts take it for given up.
    pub(super) fn is_overlooked(&self, attempt: AttemptId) -> bool {
        self.fork.is_some() && self.records.excuse_for_overlooking(attempt).is_some()
    }

    /// The step `committed` of a record's history, if a worker has had it reported, nobody has given it up, and the
    /// history of `other` lacks it.
    pub fn missed_step(&self, record: &CommitRecord, committed: Option<Step>, other: &CommitRecord) -> Option<Step> {
        let known = self.lacking(record, committed, other)?;
        let is_void = other.last_loss > record.id.generation || self.is_lost_to_operator(known.attempt, known.step);
        (!is_void).then_some(known.step)
    }

    /// The same, whether or not it is given up.
    fn lacking(&self, record: &CommitRecord, committed: Option<Step>, other: &CommitRecord) -> Option<Position> {
        if record.job != other.job || !self.records.has_begun(record.ballot()) || record.ballot() == other.ballot() {
            return None;
        }
        let known = self.last_reported(self.ancestor(Position::of(record), committed?))?;
        (self.ancestor(Position::of(other), known.step) != Some(known)).then_some(known)
    }

    /// Whether `record` has a step that `other` lacks.
    pub fn has_step_beyond(&self, record: &CommitRecord, other: &CommitRecord) -> bool {
        Position::of(record).is_some_and(|last| self.ancestor(Position::of(other), last.step) != Some(last))
    }

    /// A host that knew the step `committed` of `record` to be committed now follows the leader that has `offered`.
    pub fn host_follows(
        &self,
        record: &CommitRecord,
        committed: Option<Step>,
        offered: &CommitRecord,
    ) -> Result<(), Violation> {
        let missed = self.missed_step(record, committed, offered);
        demand!(
            missed.is_none(),
            Saved as SecondHistory,
            "a host follows a leader that lacks its committed step {}",
            missed.unwrap_or_default()
        );
        Ok(())
    }

    /// A leader that has heard of these records on a disk begins a term, and no operator has told it to give anything up.
    pub(super) fn leader_goes_on(
        &self,
        disk: DiskId,
        heard: &[Arc<CommitRecord>],
        fence: &CommitRecord,
    ) -> Result<(), Violation> {
        let missed = heard.iter().find_map(|record| {
            if self.has_overtaken_loss(disk, record, fence) {
                self.lacking(record, record.confirmed, fence).map(|known| known.step)
            } else {
                self.missed_step(record, record.confirmed, fence)
            }
        });
        demand!(
            missed.is_none(),
            Saved as SecondHistory,
            "a leader goes on without step {}, which a host has as committed",
            missed.unwrap_or_default()
        );
        Ok(())
    }
}
