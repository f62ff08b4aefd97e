//! The table in `passes.rs`, row by row.

use std::ops::Range;

use super::*;

fn open(attempt: u64, hand: Range<u64>) -> ToWorker<Key> {
    ToWorker::Open(AttemptStart { samples: hand.into(), ..start(attempt, 5) })
}

/// An additive worker with the samples 0 and 1, which has yet to notice that its hand has grown.
fn replaced() -> Script {
    let mut script = Script::computing();
    script.process.is_additive = true;
    script.hear([open(2, 0..3)]);
    script
}

/// The loop ends its pass, and gets these samples next.
fn next_pass(script: &mut Script) -> Samples {
    if script.worker.attempt().is_some() {
        script.refusal().unwrap();
    }
    assert_eq!(script.next_step(None), Ok(Next::Step));
    script.worker.attempt().unwrap().pass()
}

#[test]
fn a_finished_pass_is_kept_through_any_number_of_losses_and_the_receipt_has_the_whole_hand() {
    let mut script = replaced();
    assert_eq!(next_pass(&mut script), (2..3).into());
    assert_eq!(next_pass(script.hear([open(3, 0..3), open(4, 0..4), open(5, 0..6)])), (3..6).into());
    assert_eq!(script.hear([open(6, 0..6)]).commit(), Ok(Poll::Pending));
    assert_eq!(script.hear([committed(5), apply(6, 5, SOUND)]).commit(), Ok(Poll::Ready(Some(6))));
    assert_eq!(script.worker.take_receipt().unwrap().start.samples, (0..6).into());
}

#[test]
fn a_process_that_is_not_additive_keeps_nothing() {
    let mut script = replaced();
    script.process.is_additive = false;
    assert_eq!(next_pass(&mut script), (0..3).into());
}

#[test]
fn a_hand_that_lacks_a_kept_sample_or_has_no_other_is_computed_whole() {
    for hand in [1..5, 0..2] {
        assert_eq!(next_pass(replaced().hear([open(3, hand.clone())])), hand.into());
    }
}

#[test]
fn a_pass_that_is_tied_aborted_or_unfinished_is_dropped() {
    let deeds: [fn(&mut Script); 4] = [
        |script| _ = script.worker.tie(&mut script.process).unwrap(),
        |script| _ = script.wait(1).unwrap_err(),
        |script| _ = script.worker.abort(&mut script.process).unwrap(),
        |script| _ = script.worker.poll_abandon(&mut script.process).unwrap(),
    ];
    for deed in deeds {
        let mut script = replaced();
        deed(&mut script);
        assert_eq!(next_pass(&mut script), (0..3).into());
    }
}

#[test]
fn a_void_attempt_a_load_or_a_check_of_the_state_drops_the_sum() {
    let verify = ToWorker::Verify { request: 0, step: Step(4), hash: SOUND };
    for message in
        [ToWorker::Void { attempt: id(2), mismatch: None }, ToWorker::Forgotten(id(2)), load(4, true), verify]
    {
        assert_eq!(next_pass(replaced().hear([message, open(3, 0..4)])), (0..4).into());
    }
}

#[test]
fn a_rest_drops_the_sum() {
    let mut script = replaced();
    script.refusal().unwrap();
    script.worker.rest(&mut script.process, Rest::Aside).unwrap();
    assert_eq!(next_pass(&mut script), (0..3).into());
}
