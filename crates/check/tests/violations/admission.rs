//! Workers that are kept waiting while the job goes on.

use instep_check::Promise::Progress;

use crate::fake::Fake;

/// Of the fake's steps, which take 0.3 s: a minute, and two.
const SHORT: usize = 200;
const LONG: usize = 400;

/// Two members, and `w2`, which is under no fault and stays outside for this many steps.
fn outsider(steps: usize) -> Fake {
    let mut fake = Fake::new(2);
    fake.join(1).members.pop();
    fake.circumstances.healthy.insert("w2".into(), std::iter::once(fake.now_us..u64::MAX).collect());
    fake.steps(steps);
    fake
}

fn admit(fake: &mut Fake) -> &mut Fake {
    fake.members.push(2);
    fake.epoch += 1;
    fake.steps(2)
}

#[test]
fn a_healthy_worker_that_is_never_admitted_is_no_pass() {
    outsider(SHORT).end().passes();
    outsider(LONG).end().breaks(Progress, "w2 was never admitted");
}

#[test]
fn nor_is_one_that_is_admitted_far_too_late() {
    admit(&mut outsider(SHORT)).steps(LONG).end().passes();
    admit(&mut outsider(LONG)).end().breaks(Progress, "w2 was left out");
}

#[test]
fn nor_is_one_that_is_never_taken_back() {
    let mut fake = outsider(1);
    admit(&mut fake).kill(2).steps(LONG).end().breaks(Progress, "w2 was left out");
}

#[test]
fn the_time_that_the_drill_waited_after_its_end_counts() {
    let mut fake = outsider(2);
    let ended_us = fake.now_us;
    let circumstances = &mut fake.steps(LONG).end().circumstances;
    circumstances.watched_us = circumstances.ended_us.replace(ended_us);
    fake.breaks(Progress, "w2 was never admitted");
}

#[test]
fn a_large_state_a_halt_and_a_fault_each_excuse_the_wait() {
    let mut late = outsider(LONG);
    let middle_us = late.end().now_us / 2;
    let [mut large, mut halted, mut hit] = [(); 3].map(|()| late.clone());
    large.circumstances.state_bytes = 3 << 30;
    halted.circumstances.halts.push(0..middle_us);
    hit.circumstances.healthy.insert("w2".into(), vec![0..middle_us, middle_us + 1..u64::MAX]);
    [large, halted, hit].iter().for_each(|fake| drop(fake.passes()));
}
