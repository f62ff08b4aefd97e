//! Scripts of messages and calls, each beside the effects that it must have.

mod advance;
mod ending;
mod passes;

use std::sync::Arc;
use std::task::Poll;

use super::*;
use crate::audit::{Duty, Hashes, SavedHash};
use crate::cursor::Cursor;
use crate::local::SnapshotTask;
use crate::message::Holdup;
use crate::mismatch::Mismatch;
use crate::mismatch::tests::judge;
use crate::tensor::{Key, Op};
use crate::{AttemptId, Epoch, HostId, Rank};

/// The hash of a sound state.
const SOUND: u64 = 7;
/// The duty of the scripted worker, while no member comes or goes.
const SHARE: Duty = Duty::Share { member: 0, members: 2, hashers: 2 };

/// A process that writes down what is done to it. A buffer is the key of the one tensor in it.
#[derive(Default)]
struct Recorder {
    is_borrowed: bool,
    is_additive: bool,
    effects: Vec<String>,
    results: Vec<Key>,
    notice: bool,
    unread: bool,
    /// Whether to write down all hashing, and not only unusual audits.
    shows_hashing: bool,
}

impl Process for Recorder {
    type Buffer = Key;
    type Error = Error;

    fn send(&mut self, message: ToAgent) -> Result<(), Error> {
        if matches!(message, ToAgent::Hashed { .. }) && !self.shows_hashing {
            return Ok(());
        }
        self.effects.push(match message {
            ToAgent::Hashed { attempt, .. } => format!("send result of #{}", attempt.index),
            ToAgent::Reached(step) => format!("send reached {step}"),
            ToAgent::Wait(attempt, key) => format!("send wait #{} for {}", attempt.index, key.0),
            ToAgent::Close { attempt, last: false, .. } => format!("send close #{}", attempt.index),
            ToAgent::Close { attempt, last: true, .. } => format!("send last close #{}", attempt.index),
            ToAgent::Abandon(attempt) => format!("send abandon #{}", attempt.index),
            ToAgent::Abort(attempt) => format!("send abort #{}", attempt.index),
            ToAgent::Drifted { passed } => format!("send drifted past {passed}"),
            ToAgent::Verified { passed: true, .. } => "send passed".into(),
            ToAgent::Verified { passed: false, .. } => "send not passed".into(),
            ToAgent::Rest(rest, _) => format!("send Rest({rest:?})"),
            other => format!("send {other:?}"),
        });
        Ok(())
    }

    fn has_unread_messages(&self) -> bool {
        self.unread
    }

    fn has_notice(&self) -> bool {
        self.notice
    }

    fn may_read_state(&mut self) -> bool {
        !self.is_borrowed
    }

    fn note_holdup(&mut self, _: Holdup) {}

    fn note_given_up(&mut self, step: Step) {
        self.effects.push(format!("warn of {step}"));
    }

    fn note_missed_end(&mut self, JobEnd { last, .. }: JobEnd, applied: Step) {
        self.effects.push(format!("warn that it has {applied} of {last}"));
    }

    fn note_drift(&mut self, step: Step) {
        self.effects.push(format!("drift after {step}"));
    }

    fn load(&mut self, snapshot: Snapshot<Key>) -> Result<(), Error> {
        self.effects.push(format!("load {}", snapshot.step));
        Ok(())
    }

    fn apply(&mut self, results: StepResults<Key>) -> Result<(), Error> {
        self.effects.push(format!("{} {}", if results.replayed { "replay" } else { "apply" }, results.step));
        Ok(())
    }

    fn hash_state(&mut self) -> Result<u64, Error> {
        if self.shows_hashing {
            self.effects.push("hash".into());
        }
        Ok(SOUND)
    }

    fn start_copy(&mut self, chore: SnapshotTask) -> Result<(), Error> {
        self.effects.push(format!("copy {}", chore.step));
        Ok(())
    }

    fn refresh_state(&mut self) {
        if self.shows_hashing {
            self.effects.push("refresh".into());
        }
    }

    fn audit(&mut self, _: Step, duty: Duty) -> Result<Hashes, Error> {
        if duty != SHARE {
            self.effects.push(format!("audit {duty:?}"));
        } else if self.shows_hashing {
            self.effects.push("audit".into());
        }
        Ok(Hashes::of_one_block(1, SOUND))
    }

    fn prepare_later_pass(&mut self, _: &Samples, _: &Samples) -> bool {
        self.is_additive
    }

    fn begin_attempt(&mut self, attempt: &LocalAttempt<Key>) {
        self.effects.push(format!("begin #{}", attempt.start().attempt.index));
    }

    fn carry_attempt(&mut self, from: AttemptId, into: &LocalAttempt<Key>) {
        self.effects.push(format!("carry #{} into #{}", from.index, into.start().attempt.index));
        self.results.clear();
    }

    fn end_attempt(&mut self, _: &LocalAttempt<Key>) {
        self.results.clear();
    }

    fn keep_results(&mut self, _: AttemptId, round: Key) -> Result<(), Error> {
        self.results.push(round);
        Ok(())
    }

    fn has_result(&self, key: Key) -> bool {
        self.results.contains(&key)
    }
}

#[derive(Default)]
struct Script {
    worker: Worker<Key>,
    process: Recorder,
}

impl Script {
    /// A worker that has loaded step 4, and is computing step 5 in attempt 1.
    fn computing() -> Self {
        let mut script = Self::default();
        assert_eq!(script.hear([load(4, false), ToWorker::Open(start(1, 5))]).next_step(None), Ok(Next::Step));
        script.expect(&["load 4", "send reached 4", "begin #1"]);
        script
    }

    fn hear(&mut self, messages: impl IntoIterator<Item = ToWorker<Key>>) -> &mut Self {
        messages.into_iter().for_each(|message| self.worker.receive(message));
        self
    }

    fn next_step(&mut self, until: Option<u64>) -> Result<Next, Error> {
        loop {
            match self.worker.poll_next_step(&mut self.process, until.map(Step))? {
                Next::Progress => {}
                other => return Ok(other),
            }
        }
    }

    /// The attempt that the receipt is for.
    fn commit(&mut self) -> Result<Poll<Option<u64>>, Error> {
        let polled = self.worker.poll_commit(&mut self.process)?;
        Ok(polled.map(|receipt| receipt.ok().map(|receipt| receipt.start.attempt.index)))
    }

    /// Why `commit` gives no receipt.
    fn refusal(&mut self) -> Result<Refusal, Error> {
        match self.worker.poll_commit(&mut self.process)? {
            Poll::Ready(Err(refusal)) => Ok(refusal),
            other => panic!("the step is not refused: {other:?}"),
        }
    }

    fn wait(&mut self, key: u64) -> Result<Poll<()>, Error> {
        self.worker.poll_result(&mut self.process, Key(key.into()))
    }

    #[track_caller]
    fn expect(&mut self, effects: &[&str]) {
        assert_eq!(std::mem::take(&mut self.process.effects), effects);
    }
}

fn id(index: u64) -> AttemptId {
    AttemptId { index, hash: index }
}

fn start(attempt: u64, step: u64) -> AttemptStart {
    AttemptStart {
        attempt: id(attempt),
        step: Step(step),
        epoch: Epoch(1),
        rank: Rank(0),
        members: Some(Arc::new(vec![(HostId::default(), vec![1, 2])])),
        samples: std::iter::once(0..2).collect(),
        total_samples: 4,
        dealt: 0,
        after: Cursor::default(),
        duty: SHARE,
        result_duty: SHARE,
        has_veterans: false,
        seat: [0, 2, 2],
        short_seat: [0, 2, 2],
    }
}

fn load(step: u64, healing: bool) -> ToWorker<Key> {
    ToWorker::Load { step: Step(step), model: 0, image: Key(step.into()), healing, non_finite: Default::default() }
}

fn apply(attempt: u64, step: u64, before: u64) -> ToWorker<Key> {
    apply_with(attempt, step, SavedHash::Before(before), true)
}

fn apply_with(attempt: u64, step: u64, saved: SavedHash, hash_now: bool) -> ToWorker<Key> {
    let rounds = vec![Key(step.into())];
    ToWorker::Apply {
        attempt: id(attempt),
        step: Step(step),
        epoch: Epoch(1),
        format: crate::format::Format::NEWEST,
        non_finite: Default::default(),
        undo: Default::default(),
        saved,
        hash_now,
        reports: false,
        rounds,
    }
}

fn committed(step: u64) -> ToWorker<Key> {
    ToWorker::Committed(Step(step))
}

fn chore(step: u64) -> ToWorker<Key> {
    ToWorker::SnapshotTask(SnapshotTask {
        is_frozen: false,
        snapshot: 0,
        step: Step(step),
        count: 1,
        copy: vec![0],
        duty: None,
        hold: false,
    })
}

#[test]
fn a_step_is_applied_only_once_it_is_committed() {
    let mut script = Script::computing();
    assert_eq!([script.commit(), script.commit()], [Ok(Poll::Pending), Ok(Poll::Pending)]);
    script.expect(&["send close #1"]);
    assert_eq!(script.hear([apply(1, 5, SOUND)]).commit(), Ok(Poll::Ready(Some(1))));
    script.expect(&["apply 5"]);
}

#[test]
fn submissions_are_carried_into_the_next_attempt_which_is_closed_and_audited_anew() {
    let mut script = Script::computing();
    assert_eq!(script.commit(), Ok(Poll::Pending));
    let next = AttemptStart { duty: Duty::Whole, ..start(2, 5) };
    assert_eq!(script.hear([ToWorker::Open(next)]).commit(), Ok(Poll::Pending));
    assert_eq!(script.hear([apply(2, 5, SOUND)]).commit(), Ok(Poll::Ready(Some(2))));
    script.expect(&["send close #1", "carry #1 into #2", "audit Whole", "send close #2", "apply 5"]);
}

#[test]
fn a_state_that_the_loop_borrows_is_hashed_only_while_the_loop_stands_between_steps_or_ends_one() {
    let mut script = Script::computing();
    script.process.shows_hashing = true;
    let next = AttemptStart { duty: Duty::Whole, ..start(2, 5) };
    script.hear([ToWorker::Open(next)]);
    assert!(script.worker.prepare_submission(&mut script.process, "w", Op::Mean).is_ok());
    script.expect(&["carry #1 into #2"]);
    assert_eq!(script.commit(), Ok(Poll::Pending));
    script.expect(&["refresh", "audit Whole", "send close #2"]);
    let agreed = apply_with(2, 5, SavedHash::Before(SOUND), false);
    assert_eq!(script.hear([agreed]).commit(), Ok(Poll::Ready(Some(2))));
    assert_eq!(script.hear([ToWorker::Open(start(3, 6))]).next_step(None), Ok(Next::Step));
    script.expect(&["apply 5", "audit", "send result of #2", "begin #3"]);
}

#[test]
fn nothing_is_carried_once_the_user_has_seen_the_attempt_or_the_samples_change() {
    let other_samples = AttemptStart { samples: std::iter::once(2..4).collect(), ..start(2, 5) };
    let cases: [(fn(&mut Script), _); 4] = [
        (|script| assert!(script.worker.tie(&mut script.process).is_ok()), start(2, 5)),
        (|script| assert_eq!(script.wait(1), Ok(Poll::Pending)), start(2, 5)),
        (|it| assert!(it.worker.prepare_submission(&mut it.process, "w", Op::Broadcast(Rank(1))).is_ok()), start(2, 5)),
        (|_| {}, other_samples),
    ];
    for (call, next) in cases {
        let mut script = Script::computing();
        call(&mut script);
        script.process.effects.clear();
        assert_eq!(script.hear([ToWorker::Open(next)]).commit(), Ok(Poll::Ready(None)));
        assert_eq!(script.next_step(None), Ok(Next::Step));
        script.expect(&["begin #2"]);
    }
}

#[test]
fn a_wait_gets_only_results_of_its_own_attempt() {
    let mut script = Script::computing();
    assert_eq!(script.wait(9), Ok(Poll::Pending));
    assert_eq!(script.hear([ToWorker::Result { attempt: id(0), round: Key(9) }]).wait(9), Ok(Poll::Pending));
    assert_eq!(script.hear([ToWorker::Result { attempt: id(1), round: Key(9) }]).wait(9), Ok(Poll::Ready(())));
    assert_eq!(script.hear([ToWorker::Open(start(2, 5))]).wait(9), Err(Error::Refused(Refusal::ByJob)));
    script.expect(&["send wait #1 for 9"]);
}

#[test]
fn a_forgotten_attempt_is_an_error_only_if_it_may_have_been_committed() {
    assert_eq!(Script::computing().hear([ToWorker::Forgotten(id(1))]).commit(), Ok(Poll::Ready(None)));
    let mut script = Script::computing();
    assert_eq!(script.commit(), Ok(Poll::Pending));
    assert_eq!(script.hear([ToWorker::Forgotten(id(1))]).commit(), Err(Error::OutcomeUnknown(Step(5))));
}

#[test]
fn an_open_attempt_can_be_abandoned_but_a_closed_one_is_seen_through() {
    let mut script = Script::computing();
    assert_eq!(script.worker.poll_abandon(&mut script.process), Ok(Poll::Ready(())));
    script.expect(&["send abandon #1"]);

    let mut script = Script::computing();
    assert_eq!(script.commit(), Ok(Poll::Pending));
    assert_eq!(script.worker.poll_abandon(&mut script.process), Ok(Poll::Pending));
    let late = script.worker.prepare_submission(&mut script.process, "w", Op::Sum);
    assert_eq!(late, Err(Error::SubmittedAfterCommit("w".into())));
    script.hear([apply(1, 5, SOUND)]);
    assert_eq!(script.worker.poll_abandon(&mut script.process), Ok(Poll::Ready(())));
    script.expect(&["send close #1", "apply 5"]);
}

#[test]
fn a_worker_that_was_left_behind_replays_and_keeps_later_buffers_until_then() {
    let mut script = Script::computing();
    assert_eq!(script.hear([apply(2, 5, SOUND), apply(3, 6, SOUND)]).commit(), Ok(Poll::Ready(None)));
    assert_eq!(script.worker.oldest_buffer(), Some(&Key(5)));
    assert_eq!(script.next_step(None), Ok(Next::Pending));
    script.expect(&["replay 5", "send reached 5", "replay 6", "send reached 6"]);
    assert_eq!(script.worker.oldest_buffer(), None);
}

#[test]
fn an_offer_is_not_begun_while_newer_messages_are_unread() {
    let mut script = Script::default();
    script.process.unread = true;
    assert_eq!(script.hear([load(4, false), ToWorker::Open(start(1, 5))]).next_step(None), Ok(Next::Pending));
    script.process.unread = false;
    assert_eq!(script.hear([ToWorker::Open(start(2, 5))]).next_step(None), Ok(Next::Step));
    script.expect(&["load 4", "send reached 4", "begin #2"]);
}

#[test]
fn a_wrong_state_is_not_used_until_it_is_loaded_again() {
    let mut script = Script::default();
    script.hear([load(4, false), apply(1, 5, !SOUND), apply(1, 5, SOUND), chore(4), ToWorker::Open(start(2, 5))]);
    assert_eq!(script.next_step(None), Ok(Next::Pending));
    script.expect(&["load 4", "drift after 4", "send drifted past 4", "send reached 4"]);
    assert_eq!(script.hear([load(4, true), apply(1, 5, SOUND)]).next_step(None), Ok(Next::Pending));
    script.expect(&["load 4", "replay 5", "send reached 5"]);
}

#[test]
fn a_replay_hashes_the_whole_state_only_where_it_is_told_to_and_at_the_end_of_the_loop() {
    let mut script = Script::default();
    script.process.shows_hashing = true;
    let after = |step, hash_now| apply_with(step, step, SavedHash::After(SOUND), hash_now);
    script.hear([committed(8), load(4, false), after(5, false), after(6, true), apply(7, 7, SOUND), after(8, false)]);
    assert_eq!(script.next_step(Some(8)), Ok(Next::Ended(Rest::Ended)));
    script.process.effects.retain(|effect| !effect.starts_with("send"));
    script.expect(&[
        "load 4",
        "replay 5",
        "replay 6",
        "hash",
        "hash",
        "replay 7",
        "replay 8",
        "hash",
        "refresh",
        "audit Whole",
    ]);
}

#[test]
fn a_wrong_result_of_the_last_replayed_step_is_neither_copied_nor_computed_on_nor_handed_to_the_user() {
    let mut script = Script::default();
    let wrong = apply_with(1, 5, SavedHash::After(!SOUND), true);
    let end = ToWorker::End(Ending::Finished);
    script.hear([load(4, false), chore(5), wrong, ToWorker::Open(start(2, 6)), end]);
    assert_eq!(script.next_step(Some(5)), Ok(Next::Pending));
    script.expect(&["load 4", "replay 5", "drift after 5", "send drifted past 4", "send reached 5"]);
}

#[test]
fn a_result_is_hashed_once_before_the_receipt_and_once_as_the_next_step_ends() {
    for hash_now in [true, false] {
        let mut script = Script::computing();
        script.process.shows_hashing = true;
        script.hear([apply_with(1, 5, SavedHash::Before(SOUND), hash_now)]);
        assert_eq!(script.commit(), Ok(Poll::Ready(Some(1))));
        script.expect(&["apply 5", "audit", "send result of #1"]);
        assert_eq!(script.next_step(None), Ok(Next::Pending));
        script.expect(&[]);
        assert_eq!(script.hear([ToWorker::Open(start(2, 6))]).next_step(None), Ok(Next::Step));
        script.expect(&["begin #2"]);
        assert_eq!([script.commit(), script.commit()], [Ok(Poll::Pending), Ok(Poll::Pending)]);
        script.expect(&["refresh", "audit", "send close #2"]);
    }
}

#[test]
fn a_snapshot_task_starts_at_exactly_its_step() {
    let mut script = Script::default();
    script.hear([load(4, false), chore(3), chore(5), apply(1, 5, SOUND), apply(2, 6, SOUND)]);
    assert_eq!(script.next_step(None), Ok(Next::Pending));
    script.expect(&["load 4", "replay 5", "copy 5", "send reached 5", "replay 6", "send reached 6"]);
}

#[test]
fn a_notice_ends_the_loop_for_good_after_the_step_in_hand() {
    let mut script = Script::computing();
    script.process.notice = true;
    assert_eq!([script.commit(), script.commit()], [Ok(Poll::Pending), Ok(Poll::Pending)]);
    script.hear([committed(5), apply(1, 5, SOUND), ToWorker::Open(start(2, 6))]);
    assert_eq!(script.commit(), Ok(Poll::Ready(Some(1))));
    assert_eq!(script.next_step(None), Ok(Next::Ended(Rest::Left)));
    script.expect(&["send last close #1", "send Noticed", "apply 5", "send Rest(Left)"]);
    assert_eq!(script.next_step(None), Ok(Next::Ended(Rest::Left)));
}

#[test]
fn a_loop_that_has_ended_helps_with_the_last_snapshot_and_may_start_again() {
    let mut script = Script::default();
    assert_eq!(script.hear([committed(4), load(4, false)]).next_step(Some(4)), Ok(Next::Ended(Rest::Ended)));
    script.hear([apply(1, 5, SOUND), chore(4), ToWorker::Released]);
    assert_eq!(script.worker.poll_released(&mut script.process), Ok(Poll::Ready(())));
    assert!(script.worker.has_ended());
    assert_eq!(script.next_step(None), Ok(Next::Pending));
    script.expect(&["load 4", "audit Whole", "send Rest(Ended)", "copy 4", "replay 5", "send reached 5"]);
    assert!(!script.worker.has_ended());
}

fn void(mismatch: &Mismatch) -> [ToWorker<Key>; 1] {
    [ToWorker::Void { attempt: id(1), mismatch: Some(Box::new(mismatch.clone())) }]
}

#[test]
fn a_mismatch_is_only_a_refusal_for_a_member_that_it_does_not_name() {
    let (mismatch, _) = judge("AAB");
    let refusal = Refusal::Mismatch(Box::new(mismatch.clone()));
    let mut script = Script::computing();
    assert_eq!(script.hear(void(&mismatch)).wait(9), Err(Error::Refused(refusal.clone())));
    assert_eq!(script.refusal(), Ok(refusal.clone()));

    let mut late = Script::default();
    assert_eq!(
        late.hear([load(4, false), ToWorker::Open(start(1, 5))]).hear(void(&mismatch)).next_step(None),
        Ok(Next::Step)
    );
    assert_eq!(late.refusal(), Ok(refusal));
}

#[test]
fn a_mismatch_is_raised_once_on_a_member_that_it_names_or_if_it_is_for_all() {
    let (mut for_all, _) = judge("AAB");
    for_all.raised_on_all = true;
    for mismatch in [judge("BAA").0, for_all] {
        let error = Error::Mismatch(Box::new(mismatch.clone()));
        assert_eq!(Script::computing().hear(void(&mismatch)).refusal(), Err(error.clone()));
        let mut script = Script::computing();
        assert_eq!(script.hear(void(&mismatch)).wait(9), Err(error));
        assert_eq!(script.refusal(), Ok(Refusal::Mismatch(Box::new(mismatch))));
    }
}

#[test]
fn an_aborted_step_is_never_closed_or_carried() {
    let mut script = Script::computing();
    for _ in 0..2 {
        assert_eq!(script.worker.abort(&mut script.process), Ok(Refusal::ByUser));
    }
    assert_eq!(script.hear([ToWorker::Open(start(2, 5))]).refusal(), Ok(Refusal::ByUser));
    assert_eq!(script.next_step(None), Ok(Next::Step));
    script.expect(&["send abort #1", "begin #2"]);
}

#[test]
fn a_step_that_may_be_committed_cannot_be_aborted() {
    let mut script = Script::computing();
    assert_eq!(script.commit(), Ok(Poll::Pending));
    assert_eq!(script.worker.abort(&mut script.process), Err(Error::AbortedAfterCommit));
    assert_eq!(script.hear([apply(1, 5, SOUND)]).commit(), Ok(Poll::Ready(Some(1))));
}

#[test]
fn commits_of_a_new_history_do_not_count_while_the_state_is_of_the_old_one() {
    let mut script = Script::default();
    script.hear([ToWorker::Committed(Step(4)), load(4, false)]).next_step(None).unwrap();
    script.hear([ToWorker::GivenUp(Some(Step(2))), ToWorker::Committed(Step(6)), load(6, false)]);
    assert_eq!((script.worker.applied(), script.worker.committed()), (Step(4), Step(2)));
    script.next_step(None).unwrap();
    assert_eq!((script.worker.applied(), script.worker.committed()), (Step(6), Step(6)));
}
