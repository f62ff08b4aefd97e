//! Scripts in which steps are applied before they are committed.

use super::*;

const APPLIED: Poll<bool> = Poll::Ready(true);
const REFUSED: Poll<bool> = Poll::Ready(false);

impl Script {
    /// A worker that knows step 4 to be committed, and has applied steps 5 and 6 in attempts 1 and 2.
    fn ahead() -> Self {
        let mut script = Self::computing();
        assert_eq!(script.hear([committed(4), apply(1, 5, SOUND)]).advance(), APPLIED);
        script.take_step(2, 6);
        script.process.effects.clear();
        script
    }

    fn take_step(&mut self, attempt: u64, step: u64) {
        assert_eq!(self.hear([ToWorker::Open(start(attempt, step))]).next_step(None), Ok(Next::Step));
        assert_eq!(self.advance(), Poll::Pending);
        assert_eq!(self.hear([apply(attempt, step, SOUND)]).advance(), APPLIED);
    }

    fn advance(&mut self) -> Poll<bool> {
        self.worker.poll_advance(&mut self.process).unwrap().map(|verdict| verdict.is_ok())
    }

    fn flush(&mut self) -> Poll<bool> {
        self.worker.poll_flush(&mut self.process).unwrap()
    }

    /// The attempts whose receipts are ready.
    fn receipts(&mut self) -> Vec<u64> {
        std::iter::from_fn(|| self.worker.take_receipt()).map(|receipt| receipt.start.attempt.index).collect()
    }
}

fn given_up(kept: u64) -> ToWorker<Key> {
    ToWorker::GivenUp(Some(Step(kept)))
}

fn end(ending: Ending) -> ToWorker<Key> {
    ToWorker::End(ending)
}

#[test]
fn receipts_follow_the_commits_in_order_and_once() {
    let mut script = Script::ahead();
    script.take_step(3, 7);
    assert_eq!((script.worker.applied(), script.worker.committed()), (Step(7), Step(4)));
    assert_eq!(script.receipts(), [0; 0]);
    assert_eq!(script.hear([committed(6)]).receipts(), [1, 2]);
    assert_eq!(script.hear([committed(6), committed(5)]).receipts(), [0; 0]);
    assert_eq!(script.worker.committed(), Step(6));
    assert_eq!(script.hear([committed(9)]).receipts(), [3]);
}

#[test]
fn a_receipt_waits_for_its_step_to_be_applied_and_a_replayed_step_has_none() {
    let mut script = Script::computing();
    assert_eq!(script.hear([committed(6), apply(1, 5, SOUND), apply(2, 6, SOUND)]).receipts(), [0; 0]);
    assert_eq!(script.commit(), Ok(Poll::Ready(Some(1))));
    assert_eq!(script.next_step(None), Ok(Next::Pending));
    assert_eq!((script.worker.applied(), script.receipts()), (Step(6), vec![1]));
}

#[test]
fn a_flush_asks_once_and_waits_for_the_last_applied_step() {
    let mut script = Script::ahead();
    assert_eq!([script.flush(), script.hear([committed(5)]).flush()], [Poll::Pending; 2]);
    assert_eq!(script.hear([apply(3, 7, SOUND), committed(6)]).flush(), Poll::Ready(true));
    script.expect(&["send Flush"]);
}

#[test]
fn a_flush_waits_for_replayed_steps_too_and_copies_the_state_for_a_snapshot_meanwhile() {
    let mut script = Script::default();
    assert_eq!(script.hear([committed(4), load(4, false), apply(1, 5, SOUND)]).next_step(None), Ok(Next::Pending));
    assert_eq!(script.hear([apply(2, 6, SOUND), chore(5)]).flush(), Poll::Pending);
    script.expect(&["load 4", "replay 5", "send reached 5", "send Flush", "copy 5"]);
    assert_eq!(script.hear([committed(5)]).flush(), Poll::Ready(true));
}

#[test]
fn a_flush_leaves_a_snapshot_for_later_while_the_state_is_borrowed() {
    let mut script = Script::ahead();
    script.process.is_borrowed = true;
    assert_eq!(script.hear([chore(6)]).flush(), Poll::Pending);
    assert_eq!(script.hear([committed(6)]).flush(), Poll::Ready(true));
    script.expect(&["send Flush"]);
    script.process.is_borrowed = false;
    assert_eq!(script.next_step(None), Ok(Next::Pending));
    assert_eq!(script.process.effects.first().map(String::as_str), Some("copy 6"));
}

#[test]
fn a_flush_ends_and_keeps_the_state_if_nothing_can_prove_the_snapshot_that_it_waits_for() {
    let mut script = Script::ahead();
    assert_eq!(script.flush(), Poll::Pending);
    assert_eq!(script.hear([ToWorker::SnapshotFailed { is_unproved: true }]).flush(), Poll::Ready(false));
    assert_eq!(script.hear([committed(6)]).flush(), Poll::Ready(true));
    assert_eq!(script.receipts(), [1, 2]);
}

#[test]
fn a_flush_ends_if_its_commit_waits_for_a_snapshot_that_the_borrowed_state_prevents() {
    for (is_borrowed, expected) in [(true, Poll::Ready(false)), (false, Poll::Pending)] {
        let mut script = Script::ahead();
        script.process.is_borrowed = is_borrowed;
        assert_eq!(script.hear([chore(6)]).flush(), Poll::Pending);
        assert_eq!(script.hear([ToWorker::SnapshotFailed { is_unproved: false }]).flush(), expected);
        assert_eq!(script.hear([committed(6)]).flush(), Poll::Ready(true));
        assert_eq!(script.receipts(), [1, 2]);
    }
}

#[test]
fn a_worker_that_has_drifted_loads_the_state_again_before_its_last_step_is_committed() {
    let mut script = Script::ahead();
    assert_eq!(script.next_step(Some(6)), Ok(Next::Pending));
    script.hear([ToWorker::Drifted, load(4, true), apply(1, 5, SOUND), apply(2, 6, SOUND)]);
    assert_eq!(script.next_step(Some(6)), Ok(Next::Pending));
    script.process.effects.retain(|effect| !effect.starts_with("send"));
    script.expect(&["drift after 6", "load 4", "replay 5", "replay 6"]);
    assert_eq!(script.hear([committed(6)]).next_step(Some(6)), Ok(Next::Ended(Rest::Ended)));
}

#[test]
fn a_step_that_is_given_up_has_no_receipt_even_when_its_number_is_committed() {
    let mut script = Script::ahead();
    script.hear([given_up(5), committed(6), load(4, false), apply(1, 5, SOUND), apply(9, 6, SOUND)]);
    script.take_step(10, 7);
    assert_eq!(script.hear([committed(7)]).receipts(), [1, 10]);
    script.process.effects.retain(|effect| !effect.starts_with("send"));
    script.expect(&["warn of 6", "load 4", "replay 5", "replay 6", "begin #10", "apply 7"]);
}

#[test]
fn a_flush_reports_a_loss_once_after_the_steps_that_are_kept_are_committed() {
    let mut script = Script::ahead();
    assert_eq!([script.flush(), script.hear([given_up(5)]).flush()], [Poll::Pending; 2]);
    assert_eq!(script.hear([committed(5)]).flush(), Poll::Ready(false));
    assert_eq!(script.hear([load(5, false)]).next_step(None), Ok(Next::Pending));
    assert_eq!(script.flush(), Poll::Ready(true));
    script.expect(&["send Flush", "warn of 6", "send Flush", "load 5", "send reached 5"]);
}

#[test]
fn a_flush_reports_a_replayed_step_that_was_given_up_after_a_reload_had_replaced_it() {
    let mut script = Script::default();
    assert_eq!(script.hear([committed(4), load(4, false), apply(1, 5, SOUND)]).next_step(None), Ok(Next::Pending));
    assert_eq!(script.hear([load(4, true)]).next_step(None), Ok(Next::Pending));
    assert_eq!(script.hear([given_up(4)]).flush(), Poll::Ready(false));
    assert_eq!(script.flush(), Poll::Ready(true));
}

#[test]
fn no_flush_succeeds_while_the_state_has_a_step_that_is_given_up() {
    let mut script = Script::ahead();
    script.hear([given_up(4)]);
    assert_eq!([script.flush(), script.flush()], [Poll::Ready(false); 2]);
}

#[test]
fn a_step_that_is_given_up_before_it_is_applied_is_only_refused() {
    for is_seen_first in [false, true] {
        let mut script = Script::computing();
        assert_eq!(script.advance(), Poll::Pending);
        script.hear([committed(4), apply(1, 5, SOUND)]);
        if is_seen_first {
            script.worker.update_attempt(&mut script.process).unwrap();
        }
        assert_eq!(script.hear([given_up(4)]).advance(), REFUSED);
        assert_eq!(script.flush(), Poll::Ready(true));
        script.expect(&["send close #1"]);
    }
}

#[test]
fn a_state_that_is_given_up_is_not_computed_on_or_copied() {
    let mut script = Script::ahead();
    script.hear([ToWorker::Open(start(3, 7)), chore(6), given_up(5), chore(6)]);
    assert_eq!(script.next_step(None), Ok(Next::Pending));
    script.expect(&[]);
}

#[test]
fn the_loop_ends_only_once_its_steps_are_committed_and_says_why() {
    let cases = [
        (Some(6), None, Ending::Finished),
        (None, Some(Ending::Finished), Ending::Finished),
        (None, Some(Ending::Stopped), Ending::Stopped),
        (None, Some(Ending::Preempted), Ending::Preempted),
    ];
    for (until, told, ending) in cases {
        let mut script = Script::ahead();
        assert_eq!(script.hear(told.map(end)).next_step(until), Ok(Next::Pending));
        assert_eq!(script.worker.ended(), None);
        script.expect(&["send Flush"]);
        assert_eq!(script.hear([committed(6)]).next_step(until), Ok(Next::Ended(ending.rest())));
        assert_eq!((script.worker.ended(), script.receipts()), (Some(ending), vec![1, 2]));
    }
}

#[test]
fn the_end_of_the_loop_offers_steps_again_that_are_given_up() {
    for (until, told) in [(Some(6), None), (None, Some(Ending::Finished))] {
        let mut script = Script::ahead();
        assert_eq!(script.hear(told.map(end)).next_step(until), Ok(Next::Pending));
        script.hear([given_up(4), load(4, false), ToWorker::Open(start(9, 5))]);
        assert_eq!(script.next_step(until), Ok(Next::Step));
        script.expect(&["send Flush", "warn of 6", "load 4", "send reached 4", "begin #9"]);
    }
}

#[test]
fn a_worker_with_notice_leaves_with_a_warning_if_its_steps_are_given_up() {
    let mut script = Script::ahead();
    assert_eq!(script.hear([end(Ending::Preempted)]).next_step(None), Ok(Next::Pending));
    assert_eq!(script.hear([given_up(4)]).next_step(None), Ok(Next::Ended(Rest::Left)));
    script.expect(&["send Flush", "warn of 6", "send Rest(Left)"]);
}

#[test]
fn commit_cannot_take_over_from_an_interrupted_advance() {
    let mut script = Script::computing();
    assert_eq!(script.advance(), Poll::Pending);
    assert_eq!(script.hear([apply(1, 5, SOUND)]).commit(), Err(Error::CommitAfterAdvance));
    assert_eq!(script.worker.poll_abandon(&mut script.process), Ok(Poll::Ready(())));
    script.expect(&["send close #1", "apply 5"]);
    assert_eq!(script.receipts(), [0; 0]);
}

/// The host asks a resting worker for a check while that worker, unknown to it, has ended the step that it was offered.
#[test]
fn a_request_to_check_the_state_does_not_refuse_a_step_that_may_still_be_agreed() {
    let mut script = Script::computing();
    assert_eq!(script.advance(), Poll::Pending);
    assert_eq!(script.hear([ToWorker::Verify { request: 1, step: Step(4), hash: SOUND }]).advance(), Poll::Pending);
    assert!(script.hear([apply(1, 5, SOUND)]).advance().is_ready());
    script.expect(&["send close #1", "send passed", "apply 5"]);
}

#[test]
fn a_step_that_was_ended_before_a_check_is_refused_if_the_check_fails_or_the_job_aborts_it() {
    let verify = |hash| ToWorker::Verify { request: 1, step: Step(4), hash };
    let void = ToWorker::Void { attempt: start(1, 5).attempt, mismatch: None };
    for messages in [vec![verify(!SOUND)], vec![verify(SOUND), void]] {
        let mut script = Script::computing();
        assert_eq!(script.advance(), Poll::Pending);
        for message in messages {
            script.hear([message]);
        }
        assert_eq!(script.advance(), REFUSED);
    }
}
