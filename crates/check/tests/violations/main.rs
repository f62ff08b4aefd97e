//! Synthetic histories: right ones pass, and each kind of violation is caught and named.

mod admission;
mod advance;
mod fake;
mod losses;
mod mismatches;
mod passes;
mod replays;
mod timeline;

use fake::Fake;
use instep_check::Promise::{OneEpoch, OneOfEach, Progress, SameState, Saved};
use instep_check::history::{self, Record, Waited};
use instep_check::recipe;
use instep_workload::Element;

#[test]
fn a_right_run_with_a_loss_and_a_join_passes_in_full() {
    let verdict = Fake::new(40).offer().kill(3).commit().steps(2).join(2).steps(2).end().passes();
    assert_eq!(verdict.unchecked, [""; 0]);
    assert_eq!((verdict.coverage.steps, verdict.coverage.results, verdict.coverage.admissions), (7, 7, 2));
    assert_eq!(
        verdict.timeline.commits.iter().map(|commit| commit.samples / 8).collect::<Vec<_>>(),
        [40, 40, 39, 39, 39, 41, 41]
    );
}

#[test]
fn one_contribution_in_2048_dropped_or_doubled_shows_in_every_type() {
    for dtype in [Element::F16, Element::Bf16, Element::F32, Element::F64, Element::I32, Element::I64] {
        let mut fake = Fake::of(2048, &[dtype]);
        let all = fake.offer().gradients();
        fake.clone().commit_sum_of([&all[..5], &all[6..]].concat()).end().breaks(OneOfEach, "w5 was dropped");
        fake.clone().commit_sum_of([&all[..], &all[9..10]].concat()).end().breaks(OneOfEach, "w9 counted twice");
    }
}

#[test]
fn a_contribution_from_the_old_epoch() {
    let mut fake = Fake::new(512);
    let old = fake.offer().gradients();
    fake.kill(100).commit_sum_of(old).end().breaks(OneEpoch, "w100 sent in an attempt that was void");
}

#[test]
fn a_contribution_from_the_step_before() {
    let mut fake = Fake::new(8);
    let stale = fake.offer().gradients()[2];
    let mut gradients = fake.commit().offer().gradients();
    gradients[2] = stale;
    fake.commit_sum_of(gradients).end().breaks(OneOfEach, "not the mean of its 8 members");
}

#[test]
fn one_member_gets_other_bits() {
    let flip = |record: &mut _| {
        if let Record::Applied(applied) = record {
            applied.result ^= 1;
            Some(())
        } else {
            None
        }
    };
    Fake::new(8).bend(5, flip).end().breaks(OneOfEach, "w5 got a result that differs");
}

#[test]
fn a_wrong_early_result_counts_although_its_step_is_refused() {
    let waited = |skipped: usize| {
        let mut fake = Fake::new(4);
        let sum = recipe::sum(fake.offer().gradients().into_iter().skip(skipped));
        let (roster, result) =
            (history::roster_hash(&fake.roster()), recipe::tensor_digest(&fake.job.model, 3, &sum, 4));
        fake.write(0, Record::Waited(Waited { step: 3, epoch: 1, roster, tensor: 3, result }));
        (0..3).for_each(|member| fake.write(member, Record::Refused));
        fake.kill(3).offer_again().commit().end().clone()
    };
    assert_eq!(waited(0).passes().coverage.early_results, 1);
    waited(1).breaks(OneOfEach, "`wait` gave a result");
}

#[test]
fn a_step_that_saw_one_epoch_is_carried_into_the_next() {
    let mut fake = Fake::new(4);
    let sum = recipe::sum(fake.offer().gradients());
    let (roster, result) = (history::roster_hash(&fake.roster()), recipe::tensor_digest(&fake.job.model, 0, &sum, 4));
    fake.write(0, Record::Waited(Waited { step: 3, epoch: 1, roster, tensor: 0, result }));
    fake.kill(3).commit().end().breaks(OneEpoch, "w0 saw epoch 1");
}

#[test]
fn a_receipt_that_only_one_worker_got_is_lost_in_a_crash() {
    let mut before = Fake::new(4);
    let mut after = before.clone();
    before.offer().commit();
    // Only the first worker heard of the commit. Then all died, and others began again from the step before.
    after.offer().histories[0] = before.histories[0].clone();
    after.now_us = before.now_us;
    after.kill(0).kill(0).kill(0).kill(0).join(4).steps(2).end().breaks(Saved, "committed twice");
}

#[test]
fn two_leaders_each_commit_the_same_step() {
    let mut left = Fake::new(4);
    let mut right = left.offer().clone();
    left.kill(3).kill(2).commit().end();
    right.kill(0).kill(0).epoch += 1;
    left.histories[2..].clone_from_slice(&right.commit().end().histories[2..]);
    left.breaks(Saved, "committed twice");
}

#[test]
fn a_worker_is_given_a_step_again_after_its_receipt() {
    let mut fake = Fake::new(4);
    let earlier = fake.clone();
    fake.steps(1);
    (fake.step, fake.state, fake.next) = (earlier.step, earlier.state, earlier.next);
    fake.steps(1).end().breaks(Saved, "after its receipt for step 3");
}

#[test]
fn a_step_is_skipped() {
    let mut fake = Fake::new(4);
    fake.step += 1;
    fake.steps(1).end().breaks(Saved, "nobody applied it");
}

#[test]
fn owed_samples_are_forgotten() {
    let mut fake = Fake::new(4);
    fake.offer().kill(1).owed.clear();
    fake.commit().steps(1).end().breaks(Saved, "samples that nobody computed, in [72..80]");
}

#[test]
fn owed_samples_are_never_handed_out() {
    let mut fake = Fake::new(4);
    let owed = std::mem::take(&mut fake.offer().kill(1).commit().owed);
    fake.offer().owed = owed;
    fake.commit().end().breaks(Saved, "while [72..80] were owed");
}

#[test]
fn samples_are_handed_out_twice() {
    let mut fake = Fake::new(4);
    fake.owed.push(8..16);
    fake.steps(1).end().breaks(Saved, "[8..16] were applied twice");
}

#[test]
fn a_member_of_a_commit_is_told_that_it_was_refused() {
    let mut fake = Fake::new(4);
    let records = fake.offer().histories[2].records.len();
    fake.commit().histories[2].records.truncate(records);
    fake.write(2, Record::Refused);
    fake.end().breaks(OneEpoch, "w2 was refused");
}

#[test]
fn a_joiner_is_one_step_behind() {
    let behind = |record: &mut _| {
        if let Record::Offer(offer) = record {
            offer.depth -= 1;
            Some(())
        } else {
            None
        }
    };
    Fake::new(4).join(1).steps(1).bend(4, behind).end().breaks(SameState, "w4 was offered it with 1 steps");
}

#[test]
fn a_joiner_has_other_bytes() {
    let other = |record: &mut _| {
        if let Record::Offer(offer) = record {
            offer.state ^= 1;
            Some(())
        } else {
            None
        }
    };
    Fake::new(4).join(1).steps(1).bend(4, other).end().breaks(SameState, "w4 began it in another state");
}

#[test]
fn one_epoch_has_two_memberships() {
    let mut fake = Fake::new(4);
    fake.kill(3).epoch -= 1;
    fake.steps(1).end().breaks(OneEpoch, "two lists of members");
}

#[test]
fn a_hang_is_excused_only_while_nothing_could_run() {
    let mut fake = Fake::new(4);
    let from_us = fake.now_us;
    fake.now_us += 60_000_000;
    fake.clone().end().breaks(Progress, "to the end");
    fake.steps(1).end().breaks(Progress, "hung");
    fake.circumstances.halts.push(from_us..from_us + 50_000_000);
    fake.passes();
}

#[test]
fn a_healthy_worker_fails() {
    let mut fake = Fake::new(4);
    fake.write(3, Record::Ended { error: Some("data lost".into()) });
    fake.kill(3).circumstances.stopped.clear();
    fake.steps(1).end().breaks(Progress, "w3 failed under no fault: data lost");
}
