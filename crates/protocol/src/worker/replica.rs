//! The rules for the worker's copy of the state: loading it, replaying the log onto it, and when to distrust it.

use super::{AuditTask, Process, Snapshot, StepResults};
use crate::audit::{Duty, SavedHash};
use crate::local::{Chore, ToAgent};
use crate::{AttemptId, Step};

/// Where the state has come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Origin {
    /// It is the user's own initial state.
    #[default]
    Initial,
    /// It is a snapshot's.
    Loaded,
    /// Steps have been replayed onto a snapshot's.
    Replayed,
    /// It is the result of this attempt, in which the worker took part. `duty` is its share among that attempt's members.
    Committed { attempt: AttemptId, duty: Duty },
    /// It differs from the job's, and is useless until the next snapshot is loaded.
    Wrong,
    /// It has steps that the job has given up, and is as useless.
    GivenUp { is_reported: bool },
}

/// What is known about the worker's state. The bytes are the process's.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Replica {
    applied: Step,
    /// The furthest step that the state has had since the last flush. A reload may have taken it back since.
    unflushed: Step,
    origin: Origin,
    /// The duty of the last audit that was started of the present state.
    audited: Option<Duty>,
    /// The loop has had the present state, and has not given it back by asking for a step.
    may_be_borrowed: bool,
    /// Snapshot tasks for steps that have not been applied yet.
    chores: Vec<Chore>,
}

impl Replica {
    pub fn applied(&self) -> Step {
        self.applied
    }

    pub fn is_initial(&self) -> bool {
        self.origin == Origin::Initial
    }

    pub fn is_wrong(&self) -> bool {
        self.origin == Origin::Wrong || self.is_given_up()
    }

    pub fn is_given_up(&self) -> bool {
        matches!(self.origin, Origin::GivenUp { .. })
    }

    /// Whether `step` may be computed from this state, or applied to it.
    pub fn is_ready_for(&self, step: Step) -> bool {
        step == self.applied.next() && !self.is_wrong()
    }

    /// The job has given up the steps after `kept`. Returns whether this state has any of them, or has had one since
    /// the last flush. An initial state is no step, so a flush succeeds once that has been replaced.
    pub fn give_up_after(&mut self, kept: Option<Step>) -> bool {
        self.chores.clear();
        let has_some = !self.is_initial() && !self.is_wrong() && Some(self.applied) > kept;
        if has_some {
            self.origin = Origin::GivenUp { is_reported: false };
        }
        let last_kept = kept.unwrap_or_default();
        let had_some = self.unflushed > last_kept;
        self.unflushed = self.unflushed.min(last_kept);
        had_some || (has_some && self.applied > Step(0))
    }

    /// A flush has reported on every step so far.
    pub fn handle_flushed(&mut self) {
        self.unflushed = Step(0);
    }

    /// Tells the user, once, that the state has steps that are given up. A worker that leaves never loads another.
    pub fn report_given_up<P: Process>(&mut self, process: &mut P) {
        if let Origin::GivenUp { is_reported: false } = self.origin {
            self.origin = Origin::GivenUp { is_reported: true };
            process.note_given_up(self.applied);
        }
    }

    /// Replaces the state. `healing` says that the job has found the present one wrong.
    pub fn load<P: Process>(
        &mut self,
        process: &mut P,
        step: Step,
        model: u64,
        image: P::Buffer,
        healing: bool,
    ) -> Result<(), P::Error> {
        if healing {
            self.handle_drifted(process);
        }
        self.report_given_up(process);
        let first = self.is_initial();
        // A load that fails may leave the state half replaced.
        self.origin = Origin::Wrong;
        process.load(Snapshot { step, model, image, first })?;
        self.origin = Origin::Loaded;
        self.advance(process, step)
    }

    /// Applies a step that others computed, and compares the whole state with `saved` if that is given. Returns whether
    /// the state is still to be trusted.
    pub fn replay<P: Process>(
        &mut self,
        process: &mut P,
        results: StepResults<P::Buffer>,
        saved: Option<SavedHash>,
    ) -> Result<bool, P::Error> {
        let step = results.step;
        let is_sound = match saved {
            _ if !self.is_ready_for(step) => false,
            Some(SavedHash::Before(hash)) => process.hash_state()? == hash,
            Some(SavedHash::After(_)) | None => true,
        };
        if !is_sound {
            self.distrust(process);
            return Ok(false);
        }
        process.apply(results)?;
        self.origin = Origin::Replayed;
        (self.applied, self.unflushed) = (step, self.unflushed.max(step));
        if let Some(SavedHash::After(hash)) = saved
            && process.hash_state()? != hash
        {
            self.distrust(process);
            return Ok(false);
        }
        self.advance(process, step)?;
        Ok(true)
    }

    /// Applies a step that this worker took part in.
    pub fn commit<P: Process>(
        &mut self,
        process: &mut P,
        results: StepResults<P::Buffer>,
        duty: Duty,
    ) -> Result<(), P::Error> {
        let StepResults { attempt, step, .. } = results;
        assert!(self.is_ready_for(step), "step {step} can't be applied to {self:?}");
        process.apply(results)?;
        self.origin = Origin::Committed { attempt, duty };
        self.advance(process, step)
    }

    /// The state is now that after `step`.
    fn advance<P: Process>(&mut self, process: &mut P, step: Step) -> Result<(), P::Error> {
        (self.applied, self.unflushed) = (step, self.unflushed.max(step));
        (self.audited, self.may_be_borrowed) = (None, false);
        self.start_due_chores(process, false)
    }

    /// Starts hashing the state for the next step, unless that has been started with the same duty.
    pub fn audit<P: Process>(&mut self, process: &mut P, duty: Duty) -> Result<(), P::Error> {
        if self.audited != Some(duty) {
            let result_of = if let Origin::Committed { attempt, .. } = self.origin { Some(attempt) } else { None };
            process.start_audit(AuditTask { step: self.applied.next(), duty, result_of })?;
            self.audited = Some(duty);
            // A loop that borrows the weights must not look like a drift, even undeclared where a snapshot's hash decides.
            if self.origin == Origin::Loaded || process.borrows_state() {
                process.finish_audit();
            }
        }
        Ok(())
    }

    /// Starts hashing the result of the worker's last step ahead of the next attempt, which usually asks for the same.
    pub fn audit_result<P: Process>(&mut self, process: &mut P) -> Result<(), P::Error> {
        match self.origin {
            Origin::Committed { duty, .. } if self.audited.is_none() => self.audit(process, duty),
            _ => Ok(()),
        }
    }

    /// Hashes a step's result before the loop gets it, where that costs next to nothing. If the loop then flushes or
    /// breaks, no other hash can prove a snapshot of that step. See journal/snapshot-proof.md.
    pub fn audit_result_if_free<P: Process>(&mut self, process: &mut P, duty: Duty) -> Result<(), P::Error> {
        if self.audited.is_some() {
            return Ok(());
        }
        if process.borrows_state() {
            // The loop would wait for the same hashes before its next step.
            self.audit_result(process)?;
        } else if process.is_quick_to_hash(duty)? {
            self.audit_result(process)?;
            process.finish_audit();
            // The next step hashes again, so that it finds a change that the loop makes in between.
            self.audited = None;
        }
        Ok(())
    }

    /// The loop flushes or leaves, so it may have the state borrowed; or it asks for a step, and has put it back.
    pub fn set_may_be_borrowed(&mut self, may_be_borrowed: bool) {
        self.may_be_borrowed = may_be_borrowed;
    }

    pub fn add_chore<P: Process>(&mut self, process: &mut P, chore: Chore, in_attempt: bool) -> Result<(), P::Error> {
        self.chores.push(chore);
        self.start_due_chores(process, in_attempt)
    }

    /// A task for a step that has passed is dropped. The host notices, and the snapshot is ordered again.
    fn start_due_chores<P: Process>(&mut self, process: &mut P, in_attempt: bool) -> Result<(), P::Error> {
        for chore in std::mem::take(&mut self.chores) {
            if chore.step > self.applied {
                self.chores.push(chore);
            } else if chore.step == self.applied && !self.is_wrong() {
                self.do_chore(process, chore, in_attempt)?;
            }
        }
        Ok(())
    }

    /// The state is hashed before the user's loop runs again, since that may borrow the weights and put them back.
    /// The next attempt uses the same hashes, and one that has begun has taken them already.
    fn do_chore<P: Process>(&mut self, process: &mut P, chore: Chore, in_attempt: bool) -> Result<(), P::Error> {
        let Chore { snapshot, duty, .. } = chore;
        let mut may_be_borrowed = false;
        if let Some(duty) = duty.filter(|_| !in_attempt) {
            // No next step will notice a change since the last hashing, so that is not relied on.
            self.audited.take_if(|_| duty == Duty::Whole);
            may_be_borrowed = self.may_be_borrowed && self.audited != Some(duty);
            if may_be_borrowed {
                // These hashes are neither reported as the step's result, nor used for the next step.
                process.start_audit(AuditTask { step: self.applied.next(), duty, result_of: None })?;
                self.audited = None;
            } else {
                self.audit(process, duty)?;
            }
        }
        if !chore.copy.is_empty() {
            process.start_copy(chore)?;
        }
        if duty.is_some() {
            let hashes = process.finish_audit();
            process.send(ToAgent::HashedForSnapshot { snapshot, hashes, may_be_borrowed })?;
        }
        Ok(())
    }

    /// Compares the state with the hash that is saved for `step`, and answers the host's `request`.
    pub fn verify<P: Process>(
        &mut self,
        process: &mut P,
        request: u32,
        step: Step,
        saved: u64,
    ) -> Result<(), P::Error> {
        let is_comparable = self.applied == step && !self.is_wrong();
        let passed = is_comparable && process.hash_state()? == saved;
        if is_comparable && !passed {
            process.send(ToAgent::Drifted { passed: Step(step.0.saturating_sub(1)) })?;
            self.distrust(process);
        }
        process.send(ToAgent::Verified { request, passed })
    }

    /// The job has found the state wrong.
    pub fn handle_drifted<P: Process>(&mut self, process: &mut P) {
        if !self.is_wrong() {
            self.distrust(process);
        }
    }

    /// The host counts these, and gives the worker up after a few.
    fn distrust<P: Process>(&mut self, process: &mut P) {
        self.origin = Origin::Wrong;
        process.note_drift(self.applied);
    }
}
