//! Steps that are applied when they are agreed, and get their receipts later or are given up.

use instep_check::Promise::{Mismatch, OneOfEach, Progress, SameState, Saved};
use instep_check::history::{Applied, Record, Wrong};
use instep_workload::How;

use crate::fake::Fake;

/// A job of four after step 2, and the same job once it has applied steps 3 and 4, which are not saved.
fn two_steps_ahead() -> (Fake, Fake) {
    let saved = Fake::advancing(4);
    let mut fake = saved.clone();
    fake.offer().agree().offer().agree();
    (saved, fake)
}

/// Destroys every host. One new worker goes on from where the store stood.
fn resume<'a>(fake: &'a mut Fake, store: &Fake) -> &'a mut Fake {
    fake.circumstances.destroyed_us = Some(fake.now_us);
    fake.circumstances.resumed_by = Some(format!("w{}", fake.histories.len()));
    while !fake.members.is_empty() {
        fake.kill(0);
    }
    fake.now_us += 1_000_000;
    let joiner = fake.histories.len();
    fake.give_up_steps_since(store).join(1).reload(joiner)
}

/// Puts a fault on this worker's host that leaves it alive, such as a cut.
fn cut_off(fake: &mut Fake, history: usize) {
    let now_us = fake.now_us;
    fake.circumstances.faults.entry(format!("w{history}")).or_default().of_host.push(now_us..now_us + 1);
}

fn last_applied(fake: &Fake, history: usize) -> Applied {
    let mut records = fake.histories[history].records.iter().rev();
    records.find_map(|(_, record)| if let Record::Applied(it) = record { Some(it.clone()) } else { None }).unwrap()
}

#[test]
fn receipts_may_trail_their_steps_across_a_resize() {
    let (_, mut fake) = two_steps_ahead();
    let verdict = fake.offer().kill(1).agree().offer().deliver_receipts().commit().end().passes();
    assert_eq!((verdict.coverage.steps, verdict.coverage.results, verdict.unchecked.len()), (6, 6, 0));
}

#[test]
fn a_step_counts_only_once_it_or_a_later_one_has_a_receipt() {
    let (_, mut fake) = two_steps_ahead();
    let pending = fake.clone().end().passes();
    assert_eq!((pending.timeline.commits.len(), pending.coverage.uncommitted_results), (2, 2));

    let agreed = fake.clone();
    assert_eq!(resume(&mut fake, &agreed).steps(1).end().passes().timeline.commits.len(), 5);
}

#[test]
fn steps_with_no_receipt_may_be_lost_with_every_host() {
    let (saved, mut fake) = two_steps_ahead();
    let verdict = resume(&mut fake, &saved).steps(1).end().passes();
    assert_eq!((verdict.coverage.steps, verdict.coverage.uncommitted_results, verdict.unchecked.len()), (3, 2, 0));
    assert_eq!(verdict.timeline.commits.iter().map(|commit| commit.members).collect::<Vec<_>>(), [4, 4, 1]);
}

#[test]
fn a_receipt_given_when_the_step_was_agreed_is_lost_in_the_final_resume() {
    let (saved, mut fake) = two_steps_ahead();
    let lost = resume(fake.deliver_receipts(), &saved).steps(1).end();
    lost.breaks(Saved, "committed twice: w0 got its receipt in epoch 1, and w4 applied it");
    lost.breaks(Saved, "lost: w0 got its receipt in epoch 1");
}

#[test]
fn under_commit_an_apply_binds_the_job_as_a_receipt_does() {
    let saved = Fake::new(4);
    resume(saved.clone().offer().agree(), &saved).steps(1).end().breaks(Saved, "committed twice: w0 applied it");
}

#[test]
fn a_store_that_cannot_be_resumed_from_is_no_pass() {
    let saved = Fake::advancing(4);
    let mut fake = saved.clone();
    resume(&mut fake, &saved).write(4, Record::Ended { error: Some("data lost".into()) });
    fake.breaks(Saved, "did not resume from its store alone: data lost");
}

#[test]
fn a_history_that_is_cut_is_no_pass_although_all_were_destroyed() {
    let mut fake = Fake::advancing(4);
    let length = fake.histories[1].records.len();
    let saved = fake.steps(1).clone();
    resume(&mut fake, &saved).steps(1).end().circumstances.stopped.clear();
    fake.passes();
    fake.histories[1].records.truncate(length);
    assert!(!fake.verdict().passed());
}

#[test]
fn a_step_that_a_survivor_holds_is_aborted() {
    let (saved, mut fake) = two_steps_ahead();
    fake.kill(3).give_up_steps_since(&saved).reload(0).reload(1).reload(2).steps(3).end();
    fake.breaks(Progress, "w1 had to reload under no fault, although the host of w0 held the step");
    assert_eq!(fake.verdict().timeline.reloads, ["w0", "w1", "w2"]);
}

#[test]
fn a_healthy_learner_may_reload_only_if_every_host_that_held_the_step_was_under_a_fault() {
    let run = |survivor_is_healthy: bool| {
        let (saved, mut fake) = two_steps_ahead();
        let replayed = Applied { replayed: true, ..last_applied(&fake, 0) };
        fake.join(1).write(4, Record::Restored { depth: 3 });
        fake.write(4, Record::Applied(replayed));
        // A fault of the worker alone leaves its host, which has the results, in good health.
        let now_us = fake.now_us;
        fake.circumstances.faults.entry("w0".into()).or_default().own.push(now_us..now_us + 1);
        if !survivor_is_healthy {
            cut_off(&mut fake, 0);
        }
        fake.kill(1).kill(1).kill(1).give_up_steps_since(&saved).reload(0).reload(4).steps(3).end().clone()
    };
    assert_eq!(run(false).passes().timeline.reloads, ["w4"]);
    run(true).breaks(Progress, "w4 had to reload under no fault, although the host of w0 held the step");
}

#[test]
fn going_back_along_the_chain_is_a_reload_too() {
    let mut fake = Fake::advancing(4);
    let replayed = Applied { replayed: true, ..last_applied(&fake, 2) };
    fake.write(2, Record::Restored { depth: 1 });
    fake.write(2, Record::Applied(replayed));
    fake.steps(1).end().breaks(Progress, "w2 had to reload");
}

/// `w3` applied step 3 and was cut off. The others were lost, and new workers have committed another step 3.
fn left_behind() -> Fake {
    let saved = Fake::advancing(4);
    let mut fake = saved.clone();
    cut_off(fake.offer().agree(), 3);
    fake.kill(0).kill(0).kill(0).members.clear();
    let stale = std::mem::take(&mut fake.receipts_due);
    fake.give_up_steps_since(&saved).join(2).steps(1).receipts_due = stale;
    fake
}

fn readmit(fake: &mut Fake) -> &mut Fake {
    fake.members.push(3);
    fake.epoch += 1;
    fake.steps(1).end()
}

#[test]
fn a_worker_whose_step_was_given_up_reloads_and_gets_no_receipt() {
    let verdict = readmit(left_behind().reload(3)).passes();
    assert_eq!((verdict.coverage.uncommitted_results, verdict.timeline.reloads.len()), (1, 0));
}

#[test]
fn a_receipt_is_given_by_step_number() {
    // The runtime sees that a step 3 is committed, and hands over the receipt that it had kept for its own step 3.
    readmit(left_behind().deliver_receipts().reload(3)).breaks(Saved, "committed twice: w3 got its receipt in epoch 1");

    // Or it builds the receipt from the step 3 that was committed.
    let mut fake = left_behind();
    fake.receipts_due[0].1.epoch = fake.epoch;
    readmit(fake.deliver_receipts().reload(3)).breaks(Saved, "for what it had not computed and applied");
}

#[test]
fn a_worker_goes_on_from_a_step_that_was_given_up() {
    let mut fake = left_behind();
    fake.receipts_due.clear();
    readmit(&mut fake).breaks(SameState, "w3 applied it after step 3 of epoch 1 was given up, with no reload");
}

#[test]
fn a_gradient_from_a_state_that_was_given_up_is_carried() {
    let mut fake = left_behind();
    let state = last_applied(&fake, 3).state;
    let stale = |record: &mut _| {
        let Record::Offer(offer) = record else { return None };
        offer.state = state;
        Some(())
    };
    readmit(fake.reload(3)).bend(3, stale).breaks(SameState, "w3 began it in another state");
}

#[test]
fn a_step_that_is_given_up_must_still_be_exact_even_if_no_receipt_names_its_members() {
    for resized in [false, true] {
        let run = |skipped: usize| {
            let saved = Fake::advancing(5);
            let mut fake = saved.clone();
            if resized {
                fake.kill(4);
            }
            let gradients = fake.offer().gradients();
            resume(fake.agree_on_sum_of(gradients[skipped..].to_vec()), &saved).steps(1).end().clone()
        };
        assert_eq!(run(0).passes().coverage.uncommitted_results, 1);
        run(1).breaks(OneOfEach, "the contribution of w0 was dropped");
    }
}

#[test]
fn a_mistake_may_not_be_agreed_even_if_the_step_is_given_up() {
    let saved = Fake::advancing(4);
    let mut fake = saved.clone();
    let wrong = Wrong { step: 3, epoch: 1, rank: 2, how: How::Reshape, tensors: vec!["w".into()] };
    fake.offer().write(2, Record::Wrong(wrong));
    resume(fake.agree(), &saved)
        .steps(1)
        .end()
        .breaks(Mismatch, "w2 was wrong about w (reshape), and the step was agreed");
}

#[test]
fn receipts_come_once_each_and_in_order() {
    let (_, fake) = two_steps_ahead();
    let [mut swapped, mut twice, mut skipped, mut unflushed] = [(); 4].map(|()| fake.clone());
    swapped.receipts_due.swap(0, 4);
    swapped.deliver_receipts().end().breaks(Saved, "w0 got a receipt for it after its receipt for step 4");
    twice.receipts_due.push(fake.receipts_due[5].clone());
    twice.deliver_receipts().end().breaks(Saved, "w1 got a receipt for it after its receipt for step 4");
    skipped.receipts_due.remove(2);
    skipped.deliver_receipts().end().breaks(Saved, "w2 took part in it, and got no receipt");
    unflushed.receipts_due.pop();
    unflushed.deliver_receipts().end().breaks(Saved, "w3 took part in it, and got no receipt");
}

#[test]
fn steps_that_go_on_with_no_receipt_are_a_hang() {
    let mut fake = Fake::advancing(2);
    fake.steps(200);
    for _ in 0..100 {
        fake.offer().agree();
    }
    fake.deliver_receipts().end().breaks(Progress, "the job hung");
}
