//! Scripts in which a loop ends without reaching its end.

use super::*;
use crate::local::JobEnd;

fn missed_end(is_over: bool) -> ToWorker<Key> {
    ToWorker::MissedEnd(JobEnd { last: Step(9), is_over, is_deserted: false })
}

#[test]
fn a_worker_that_leaves_in_the_middle_of_its_loop_has_not_ended_it() {
    let mut script = Script::computing();
    assert_eq!(script.hear([committed(5), apply(1, 5, SOUND)]).commit(), Ok(Poll::Ready(Some(1))));
    script.worker.leave(&mut script.process).unwrap();
    script.expect(&["apply 5", "send Rest(Left)"]);
    assert_eq!(script.worker.ended(), None);
}

#[test]
fn a_loop_with_no_step_left_to_compute_stops_if_the_finished_jobs_state_cannot_be_had() {
    for (until, is_over) in [(Some(7), false), (Some(9), false), (Some(20), true), (None, true)] {
        let mut script = Script::default();
        script.hear([committed(4), load(4, false), missed_end(is_over)]);
        assert_eq!(script.next_step(until), Ok(Next::Ended(Rest::Left)));
        assert_eq!(script.worker.ended(), Some(Ending::Stopped));
        assert_eq!(script.worker.is_stopped_for_good(), is_over);
        script.expect(&["load 4", "warn that it has 4 of 9", "send reached 4", "send Rest(Left)"]);
    }
}

#[test]
fn a_loop_that_goes_further_than_the_finished_job_waits_for_its_state() {
    for until in [Some(10), None] {
        let mut script = Script::default();
        script.hear([missed_end(false)]);
        assert_eq!(script.worker.poll_join(&mut script.process), Ok(Poll::Ready(())));
        assert_eq!(script.next_step(Some(0)), Ok(Next::Ended(Rest::Left)));
        assert_eq!([script.next_step(until), script.next_step(until)], [Ok(Next::Pending), Ok(Next::Pending)]);
        script.expect(&["warn that it has 0 of 9", "send Rest(Left)", "send Resume"]);
        assert_eq!(script.hear([load(9, false), ToWorker::Open(start(1, 10))]).next_step(until), Ok(Next::Step));
    }
}

#[test]
fn a_flush_does_not_vouch_for_a_state_that_was_never_loaded() {
    for message in [missed_end(false), ToWorker::End(Ending::Preempted)] {
        let mut script = Script::default();
        script.hear([message]);
        assert_eq!(script.worker.poll_join(&mut script.process), Ok(Poll::Ready(())));
        assert_eq!(script.next_step(Some(9)), Ok(Next::Ended(Rest::Left)));
        assert_eq!(script.worker.poll_flush(&mut script.process), Ok(Poll::Ready(false)));
    }
}

#[test]
fn a_state_that_arrives_after_all_is_used() {
    let mut script = Script::default();
    assert_eq!(script.hear([missed_end(false), committed(8), load(8, false)]).next_step(Some(9)), Ok(Next::Pending));
    assert_eq!(script.hear([committed(9), apply(1, 9, SOUND)]).next_step(Some(9)), Ok(Next::Ended(Rest::Ended)));
    assert_eq!(script.worker.ended(), Some(Ending::Finished));
}

#[test]
fn a_loop_goes_on_if_the_state_at_its_end_lacks_the_saved_hash() {
    let cases: [(_, _, _, &[&str]); 3] = [
        (4, SOUND, Some(Ending::Finished), &["send passed"]),
        (5, !SOUND, Some(Ending::Finished), &[]),
        (4, !SOUND, None, &["send drifted past 3", "drift after 4", "send not passed"]),
    ];
    for (step, hash, ended, effects) in cases {
        let mut script = Script::default();
        assert_eq!(script.hear([committed(4), load(4, false)]).next_step(Some(4)), Ok(Next::Ended(Rest::Ended)));
        script.process.effects.clear();
        script.hear([ToWorker::Verify { request: 1, step: Step(step), hash }, ToWorker::Released]);
        assert_eq!(script.worker.poll_released(&mut script.process), Ok(Poll::Ready(())));
        assert_eq!(script.worker.ended(), ended);
        script.expect(effects);
    }
}

#[test]
fn a_learner_that_waits_for_its_commit_checks_its_state_before_it_copies_it() {
    for (hash, copies) in [(SOUND, true), (!SOUND, false)] {
        let mut script = Script::default();
        let unchecked = apply_with(1, 5, SavedHash::After(hash), false);
        script.hear([committed(4), load(4, false), unchecked, ToWorker::End(Ending::Preempted)]);
        assert_eq!(script.next_step(None), Ok(Next::Pending));
        assert!(script.hear([ToWorker::Verify { request: 1, step: Step(5), hash }, chore(5)]).next_step(None).is_ok());
        let effects = &script.process.effects;
        assert_eq!(effects.iter().any(|effect| effect.starts_with("copy")), copies, "{effects:?}");
    }
}

#[test]
fn a_request_to_check_the_state_ends_the_attempt_and_is_answered() {
    let mut script = Script::computing();
    assert_eq!(
        script.hear([ToWorker::Verify { request: 1, step: Step(4), hash: SOUND }]).refusal(),
        Ok(Refusal::ByJob)
    );
    assert_eq!(script.next_step(None), Ok(Next::Pending));
    script.expect(&["send passed"]);
}
