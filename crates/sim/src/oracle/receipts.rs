//! Promise 2 for steps that are applied before they are saved.
//!
//! The steps that workers apply form a tree, and each worker's state is one path from its root. A step counts as
//! committed, with all before it, as soon as any worker has it reported. From then on `saved` judges it.
//!
//! | a worker | reports as committed |
//! | --- | --- |
//! | gets a receipt | that step |
//! | reads `committed()` | that step of its own state |
//! | returns from `flush` with `true`, or finishes its loop | all that it has applied |
//! | applies a step in `commit`, or one for which no member called `advance` | that step |
//! | loads a snapshot | the snapshot's step |

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::commit::CommitRecord;
use instep_protocol::lineage::Ballot;
use instep_protocol::tensor::Signature;
use instep_protocol::{AttemptId, Epoch, Step, Time, WorkerId};
use rustc_hash::FxHashSet;

use super::records::Origin;
use super::{Application, Applied, Entrant, Harm, Oracle, Promise, Seen, Violation, broken_as, demand};
use crate::storage::Storage;
use crate::worker::{State, name};

/// How long an admitted learner waits for a saved hash before it may reload, as docs/promises.md says.
const NEWCOMER_WAITS_FOR_HASH: Duration = Duration::from_secs(10);

/// An attempt that some worker has applied.
pub struct Agreed {
    step: Step,
    epoch: Epoch,
    shards: u32,
    tensors: Vec<(Signature, Bytes)>,
    update: u64,
    /// The state that it leads to. `None` if no member was sound.
    after: Option<State>,
    pub first_applied: Time,
    /// Some member ended it with `advance`.
    is_advanced: bool,
    pub is_reported: bool,
}

/// A step of a worker's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub step: Step,
    pub attempt: AttemptId,
}

impl Position {
    /// The last step of a commit record, if it has one. The foreign job's old steps have no attempts.
    pub fn of(record: &CommitRecord) -> Option<Self> {
        let last = record.position();
        (last.step > Step(0) && last.attempt != AttemptId::default())
            .then_some(Self { step: last.step, attempt: last.attempt })
    }
}

/// How a host sent its worker a step to apply.
#[derive(Clone, Copy)]
pub struct Sending {
    pub attempt: AttemptId,
    /// The term that the host followed.
    pub term: Ballot,
    /// The worker was to compare its state with a saved hash.
    pub is_checked: bool,
    /// It was the newest agreed step, and no member had taken part in it.
    pub is_left_to_learners: bool,
}

/// What one worker has applied and been told.
#[derive(Default)]
pub struct WorkerHistory {
    /// The step of the state that it last loaded.
    pub loaded: Step,
    /// `None` before the first step.
    pub last: Option<Position>,
    /// It reached that by a replay, though it may have been a member of the step before it last loaded a snapshot.
    was_replayed: bool,
    /// The steps that its host has sent and it has yet to apply, with `None` for a snapshot between them.
    on_the_way: VecDeque<Option<Sending>>,
    /// How its last step was sent.
    sending: Option<Sending>,
    /// If its last load was of an initial state, the term that made that state the job's.
    founding_term: Option<Ballot>,
    /// Its last step at its last flush, and what it has applied or loaded since.
    flushed: Option<Position>,
    unflushed: Vec<Position>,
    /// The committed steps that it took part in and has no receipt for, and when each was first reported.
    owed: VecDeque<(Position, Time)>,
    receipts: FxHashSet<AttemptId>,
    /// The last value of `committed()` that was judged, and the state that went with it.
    judged: (Step, Option<Position>),
    has_left_loop: bool,
    /// The attempts whose tie has already excused a load.
    ties: FxHashSet<AttemptId>,
    /// And those whose unknown result has.
    unknown_results: FxHashSet<AttemptId>,
    /// Those of them for which a dispute has excused a load.
    disputed_results: FxHashSet<AttemptId>,
    /// The snapshots that it has hashed its state for since its last load, each with that state.
    pub hashed_for: Vec<(u64, Option<Position>)>,
}

impl WorkerHistory {
    /// The worker handles this step, or else a snapshot. It has passed over whatever was sent before that.
    fn take_sent(&mut self, attempt: Option<AttemptId>) -> Option<Sending> {
        std::iter::from_fn(|| self.on_the_way.pop_front()).find(|sent| sent.map(|it| it.attempt) == attempt)?
    }
}

impl Oracle {
    pub(super) fn history(&mut self, worker: WorkerId) -> &mut WorkerHistory {
        self.histories.entry(worker).or_default()
    }

    /// The last step in a worker's state.
    pub fn applied_by(&mut self, worker: WorkerId) -> Step {
        self.history(worker).last.map_or(Step(0), |last| last.step)
    }

    /// Whether the steps in a worker's state have consumed every sample.
    pub fn has_consumed_all(&mut self, worker: WorkerId) -> bool {
        let last = self.history(worker).last;
        last.is_some_and(|last| self.attempts[&last.attempt].after.is_exhausted(self.pace))
    }

    /// The steps that lead to this one, newest first.
    pub(super) fn path(&self, last: Option<Position>) -> impl Iterator<Item = Position> {
        std::iter::successors(last, |later| self.before(*later))
    }

    pub(super) fn before(&self, position: Position) -> Option<Position> {
        let step = Step(position.step.0 - 1);
        (step > Step(0)).then(|| Position { step, attempt: self.records.origin(position.attempt).parent })
    }

    pub(super) fn is_reported(&self, attempt: AttemptId) -> bool {
        self.agreed.get(&attempt).is_some_and(|agreed| agreed.is_reported)
    }

    /// The state that an attempt leads to, if any worker has applied it.
    pub(super) fn state_after(&self, attempt: AttemptId) -> Option<&State> {
        self.agreed.get(&attempt)?.after.as_ref()
    }

    /// The state that this worker would have without a drift.
    pub fn sound_state_of(&self, worker: WorkerId) -> Option<&State> {
        self.state_after(self.histories.get(&worker)?.last?.attempt)
    }

    /// An applied attempt, as an entry of the log.
    pub(super) fn as_applied(&self, attempt: AttemptId) -> Applied {
        let Agreed { step, epoch, shards, update, first_applied, .. } = self.agreed[&attempt];
        let members = self.attempts[&attempt].members.len();
        Applied { attempt, step, epoch, members, at: first_applied, shards, update }
    }

    /// A worker is about to compute or apply this step, so its state must end with the one before.
    pub(super) fn check_follows(&mut self, worker: WorkerId, next: Position) -> Result<(), Violation> {
        let last = self.history(worker).last;
        let (who, step) = (name(&worker), next.step);
        demand!(
            last == self.before(next),
            Saved as SecondHistory,
            "{who} puts step {step} on top of {last:?}, of another history"
        );
        Ok(())
    }

    /// The state before an attempt, if the step before it may be applied already and is not committed.
    pub(super) fn uncommitted_state_before(&self, attempt: AttemptId) -> Option<&State> {
        let before = self.agreed.get(&self.records.origin(attempt).parent)?;
        before.after.as_ref().filter(|_| before.is_advanced && !before.is_reported)
    }

    /// A host sends its worker a step to apply, or else a snapshot to load.
    pub fn is_sent(&mut self, worker: WorkerId, step: Option<Sending>) {
        self.history(worker).on_the_way.push_back(step);
    }

    /// Whether the worker's last step was the newest, and it followed no member that had the state.
    pub fn has_caught_up_alone(&self, worker: WorkerId) -> bool {
        self.histories.get(&worker).and_then(|history| history.sending).is_some_and(|it| it.is_left_to_learners)
    }

    /// A worker applies a step. `waited` says that it called `commit` for it.
    pub fn worker_applies(
        &mut self,
        now: Time,
        worker: WorkerId,
        application: &Application,
        waited: bool,
        storage: &Storage,
    ) -> Result<(), Violation> {
        let Application { attempt, step, epoch, update, .. } = *application;
        self.receives(attempt, application.tensors)?;
        let position = Position { step, attempt };
        self.check_follows(worker, position)?;
        let history = self.history(worker);
        (history.last, history.was_replayed) = (Some(position), application.replayed);
        history.unflushed.push(position);
        history.sending = history.take_sent(Some(attempt));
        if !self.agreed.contains_key(&attempt) {
            let agreed = self.judge_first_application(now, application)?;
            self.agreed.insert(attempt, agreed);
        }
        let agreed = &self.agreed[&attempt];
        demand!(
            (agreed.epoch, agreed.update) == (epoch, update),
            Saved as WrongAnswer,
            "step {step} is applied in two ways"
        );
        if agreed.is_reported {
            self.applies(now, application, storage)
        } else if waited || !agreed.is_advanced {
            self.report(now, Some(position), storage)
        } else {
            self.applied_unsaved += 1;
            Ok(())
        }
    }

    /// A step must be exact even if it is given up later.
    fn judge_first_application(&self, now: Time, application: &Application) -> Result<Agreed, Violation> {
        let Application { attempt, step, epoch, shards, tensors, update, .. } = *application;
        let seen = &self.attempts[&attempt];
        demand!(self.records.may_be_applied(attempt), Saved, "step {step} is applied, and no ledger has agreed it");
        demand!((step, epoch) == (seen.step, seen.epoch), Epochs, "step {step} is applied in epoch {epoch}");
        demand!(seen.entrants.iter().all(Option::is_some), Sums, "step {step} is applied without a member");
        let entrants = || seen.entrants.iter().flatten();
        let is_whole = entrants().flat_map(Entrant::passes).all(|pass| pass.tensors.len() == tensors.len());
        demand!(is_whole, Blame as WrongAnswer, "step {step} is applied although its members' tensors differ");

        let mut states = entrants().filter_map(|entrant| entrant.state.as_ref());
        let before = self.agreed.get(&self.records.origin(attempt).parent).filter(|_| step > Step(1));
        let mut state = before.and_then(|before| before.after.as_ref()).or(states.clone().next()).cloned();
        let are_alike = states.all(|held| Some(held) == state.as_ref());
        demand!(are_alike, Joiner, "the members of step {step} have different states");
        if let Some(state) = &mut state {
            state.apply(update);
        }
        Ok(Agreed {
            step,
            epoch,
            shards,
            tensors: tensors.to_vec(),
            update,
            after: state,
            first_applied: now,
            is_advanced: entrants().any(|entrant| entrant.advances),
            is_reported: false,
        })
    }

    /// A step and all before it are reported as committed.
    fn report(&mut self, now: Time, last: Option<Position>, storage: &Storage) -> Result<(), Violation> {
        let is_new = |position: &Position| !self.agreed[&position.attempt].is_reported;
        let new: Vec<Position> = self.path(last).take_while(is_new).collect();
        for position in new.into_iter().rev() {
            let attempt = position.attempt;
            let agreed = self.agreed.get_mut(&attempt).expect("a path has only applied steps");
            agreed.is_reported = true;
            let Agreed { step, epoch, shards, update, .. } = *agreed;
            let tensors = std::mem::take(&mut agreed.tensors);
            demand!(self.records.is_agreed(attempt), Saved, "step {step} is reported, and no ledger has agreed it");
            // `saved` passes over a step that an operator has given up since. It must have been committed before.
            demand!(self.records.is_recorded(attempt), Saved, "step {step} is reported, and no record commits it");
            self.applies(
                now,
                &Application { attempt, step, epoch, shards, tensors: &tensors, update, replayed: false },
                storage,
            )?;
            for member in self.attempts[&attempt].members.clone().iter() {
                self.history(*member).owed.push_back((position, now));
                if self.history(*member).has_left_loop {
                    self.check_nothing_owed(*member, "has left its loop")?;
                }
            }
        }
        Ok(())
    }

    /// Whether the worker's state after `step` was compared with only one other, which had drifted, and neither a saved hash
    /// nor seniority said who was right. That excuses one load.
    fn take_tie(&mut self, worker: WorkerId, step: Step) -> bool {
        let is_tie = |(attempt, seen): &(&AttemptId, &Seen)| {
            let [Some(first), Some(second)] = &seen.entrants[..] else { return false };
            let (own, other) = if first.id == worker { (first, second) } else { (second, first) };
            let Origin { job, parent, .. } = self.records.origin(**attempt);
            let is_senior = |one: &WorkerId, another| {
                let before = self.attempts.get(&parent);
                before.is_some_and(|it| self.has_stayed(job, it, seen, one) && !it.members.contains(another))
            };
            let are_equals = !is_senior(&own.id, &other.id) && !is_senior(&other.id, &own.id);
            own.id == worker && other.state.is_none() && !own.is_hash_saved && are_equals
        };
        let at_step = self.attempts.iter().filter(|(_, seen)| seen.step == step.next());
        let ties: Vec<AttemptId> = at_step.filter(is_tie).map(|(attempt, _)| *attempt).collect();
        let used = &mut self.history(worker).ties;
        let before = used.len();
        used.extend(ties);
        used.len() > before
    }

    /// Whether nothing was left to compare the worker's state after this attempt with. That excuses one load.
    fn take_unknown_result(&mut self, now: Time, worker: WorkerId, attempt: AttemptId) -> bool {
        // One member's hash of a step that had several is no evidence against a newcomer.
        let admitted = self.records.admitted_without_hash_at(attempt, worker);
        let has_waited = admitted.is_some_and(|at| now >= at + NEWCOMER_WAITS_FOR_HASH);
        let is_unconfirmed = has_waited && self.attempts[&attempt].members.len() > 1;
        (self.records.has_unknown_result(attempt) || is_unconfirmed)
            && self.history(worker).unknown_results.insert(attempt)
    }

    /// A worker that loaded the state again because nothing could check it may then be contradicted by a lost member's hash.
    fn take_disputed_result(&mut self, now: Time, worker: WorkerId, attempt: AttemptId) -> bool {
        let has_reloaded = self.history(worker).unknown_results.contains(&attempt);
        (has_reloaded || self.take_unknown_result(now, worker, attempt))
            && self.history(worker).disputed_results.insert(attempt)
    }

    /// Whether this result was disputed, and some `apply` had indeed gone wrong by then. That excuses one load of a worker
    /// that has computed the step, and one of a spare if no such worker is a member any more.
    fn is_disputed(&self, had: Position) -> bool {
        self.records.has_undecided_result(had.attempt) && self.wrongly_applied.iter().any(|step| *step <= had.step)
    }

    /// Whether the step had several members, of whom fewer than two were left before a second had confirmed its result. That
    /// excuses one load of a worker that has computed the step.
    fn is_unconfirmed(&self, had: Position) -> bool {
        self.records.has_undecided_result(had.attempt)
            && self.records.has_unconfirmed_result(had.attempt)
            && self.attempts[&had.attempt].members.len() > 1
    }

    /// A worker loads a snapshot. `was_sound` says that no fault had changed the state that this replaces.
    pub fn worker_loads(
        &mut self,
        now: Time,
        worker: WorkerId,
        step: Step,
        state: &State,
        was_sound: bool,
        storage: &Storage,
    ) -> Result<(), Violation> {
        let (had, was_replayed) = (self.history(worker).last, std::mem::take(&mut self.history(worker).was_replayed));
        let hashed_for = std::mem::take(&mut self.history(worker).hashed_for);
        let is_tied = hashed_for.iter().any(|(snapshot, at)| *at == had && self.is_snapshot_tied(*snapshot, worker));
        if let Some(had) = had.filter(|had| was_sound && !is_tied && had.step >= step) {
            // A replay is checked against the hash in the next step. Without that step it is done again.
            let took_part = !was_replayed && self.attempts[&had.attempt].members.contains(&worker);
            let sending = self.history(worker).sending.filter(|_| !took_part);
            let is_unchecked = sending.is_some_and(|Sending { term, is_checked, .. }| {
                self.records.has_new_term_after(had.step, term)
                    || (!is_checked && self.take_unknown_result(now, worker, had.attempt))
            });
            let members = self.attempts[&had.attempt].members.len();
            let has_cause = is_unchecked
                || (!took_part && self.records.take_lone_replay(had.attempt, worker, members))
                || self.records.is_dropped(had.attempt, had.step)
                || self.take_tie(worker, had.step)
                || (took_part && self.is_unconfirmed(had))
                // An unlogged step that only a replay could judge is given up, once every worker has dropped it.
                || (self.unlogged.contains(had.attempt) && self.records.has_undecided_result(had.attempt))
                || (self.is_disputed(had) && (took_part || self.take_disputed_result(now, worker, had.attempt)))
                // A member that has taken its last step alone replays for a host on which two replays have failed.
                || (took_part && members == 1 && self.objectors.pop_first().is_some());
            demand!(
                has_cause,
                Progress as NeedlessReload,
                "{} reloads, and its step {} is not given up",
                name(&worker),
                had.step
            );
        }
        let leads_to_it = |attempt: &AttemptId| {
            self.agreed.get(attempt).is_some_and(|agreed| agreed.step == step && agreed.after.as_ref() == Some(state))
        };
        let saved = self.manifests.iter().rev().map(|manifest| manifest.attempt).find(leads_to_it);
        // Only the agreement of the next step, or a kept step's recorded hash, makes a frozen state as good as a snapshot.
        let is_settled = |attempt: &AttemptId| {
            self.records.has_agreed_successor(*attempt) || self.records.hashed_kept_steps.contains(attempt)
        };
        let frozen = self.frozen.iter().rev().copied().find(leads_to_it).filter(is_settled);
        let attempt = saved.or(frozen);
        let is_known = attempt.is_some() || step == Step(0);
        demand!(is_known, Joiner, "{} loads a state that no record names for step {step}", name(&worker));
        let position = attempt.map(|attempt| Position { step, attempt });
        let founding_term =
            position.is_none().then(|| self.records.founding_term(state.hash(0..state.0.len() as u64))).flatten();
        let history = self.history(worker);
        (history.founding_term, history.loaded) = (founding_term, step);
        history.sending = history.take_sent(None);
        history.last = position;
        history.unflushed.extend(position);
        // Loading a frozen state is no claim that its step is committed, any more than a replay of that step is.
        // A record that is still being synced may name a snapshot of the same step.
        if frozen == attempt && frozen.is_some_and(|attempt| !self.records.is_recorded(attempt)) {
            return Ok(());
        }
        self.report(now, position, storage)?;
        // The state is that of its own history, as was just found.
        if self.fork.is_some() && !self.is_in_log(position) { Ok(()) } else { self.loads(worker, step, state) }
    }

    /// A worker is handed a receipt.
    pub fn gets_receipt(
        &mut self,
        now: Time,
        worker: WorkerId,
        position: Position,
        storage: &Storage,
    ) -> Result<(), Violation> {
        let (who, step) = (|| name(&worker), position.step);
        let is_applied = self.agreed.get(&position.attempt).is_some_and(|agreed| agreed.step == step);
        demand!(is_applied, Saved as WrongReceipt, "{} has a receipt for step {step}, which nobody has applied", who());
        let is_first = self.history(worker).receipts.insert(position.attempt);
        demand!(is_first, Saved as WrongReceipt, "{} has two receipts for step {step}", who());
        self.report(now, Some(position), storage)?;
        while let Some((next, _)) = self.history(worker).owed.pop_front() {
            if next == position {
                return Ok(());
            }
            let is_excused = self.may_be_given_up(next.attempt, next.step);
            demand!(
                is_excused,
                Saved as WrongReceipt,
                "{} has a receipt for step {step}, and none for step {}",
                who(),
                next.step
            );
        }
        broken_as(
            Promise::Saved,
            Harm::WrongReceipt,
            format!("{} has a receipt for step {step} that is not due to it", who()),
        )
    }

    /// A worker's `committed()` has this value.
    pub fn knows_committed(
        &mut self,
        now: Time,
        worker: WorkerId,
        step: Step,
        storage: &Storage,
    ) -> Result<(), Violation> {
        let history = self.history(worker);
        let last = history.last;
        if std::mem::replace(&mut history.judged, (step, last)) == (step, last) {
            return Ok(());
        }
        let is_recorded = step <= self.applied() || self.records.has_recorded(step);
        demand!(is_recorded, Saved, "{} takes step {step} for committed, and no record has it", name(&worker));
        let own = self.path(last).find(|position| position.step <= step);
        self.report(now, own, storage)
    }

    /// A worker's `flush` returns `is_whole`.
    pub fn flushes(&mut self, now: Time, worker: WorkerId, is_whole: bool, storage: &Storage) -> Result<(), Violation> {
        let history = self.history(worker);
        let applied = std::mem::take(&mut history.unflushed);
        let flushed = std::mem::replace(&mut history.flushed, history.last);
        let only_start = history.founding_term.filter(|_| applied.is_empty() && flushed.is_none());
        if is_whole {
            let judged = applied.into_iter().try_for_each(|position| self.report(now, Some(position), storage));
            // A flush that vouches for an unsaved step is a false flush, whichever check finds that.
            judged.map_err(
                |it| if it.harm == Harm::LostStep { Violation { harm: Harm::FalseFlush, ..it } } else { it },
            )?;
        } else {
            // An operator may give up steps that were flushed already.
            let mut own = applied.into_iter().chain(flushed);
            let has_cause = own.any(|position| self.records.is_dropped(position.attempt, position.step))
                || only_start.is_some_and(|term| self.records.has_started_over_since(term));
            demand!(
                has_cause,
                Saved as FalseFlush,
                "the flush of {} fails, and none of its steps is given up",
                name(&worker)
            );
        }
        self.check_nothing_owed(worker, "has flushed")
    }

    /// A worker's loop ends: because the job `is_finished`, or else because it has had its notice.
    pub fn ends_loop(
        &mut self,
        now: Time,
        worker: WorkerId,
        is_finished: bool,
        storage: &Storage,
    ) -> Result<(), Violation> {
        let history = self.history(worker);
        history.has_left_loop = true;
        let last = history.last;
        if is_finished {
            self.report(now, last, storage)?;
        }
        self.check_nothing_owed(worker, "ends its loop")
    }

    /// A worker begins another loop.
    pub fn begins_loop(&mut self, worker: WorkerId) {
        self.history(worker).has_left_loop = false;
    }

    fn check_nothing_owed(&self, worker: WorkerId, event: &str) -> Result<(), Violation> {
        match self.oldest_owed(worker) {
            Some((step, _)) => broken_as(
                Promise::Saved,
                Harm::WrongReceipt,
                format!("{} {event} with no receipt for step {step}", name(&worker)),
            ),
            None => Ok(()),
        }
    }

    /// The first committed step that a worker has yet to get its receipt for, and when that was first reported.
    pub fn oldest_owed(&self, worker: WorkerId) -> Option<(Step, Time)> {
        let mut owed = self.histories.get(&worker)?.owed.iter();
        let (position, since) = owed.find(|(position, _)| !self.may_be_given_up(position.attempt, position.step))?;
        Some((position.step, *since))
    }
}
