//! A sole survivor's replay of a step that nobody else has hashed, and the reloads that only look like one.

use instep_check::Promise::Progress;
use instep_check::history::{Applied, Record};

use crate::fake::Fake;

const SECOND_US: u64 = 1_000_000;

/// A job after step 2, whose last members were killed right after they had applied it.
fn survivors(members: usize, left: usize) -> Fake {
    let mut fake = Fake::new(members);
    (left..members).for_each(|_| _ = fake.kill(left));
    fake
}

fn wait(fake: &mut Fake, time_us: u64) -> &mut Fake {
    fake.now_us += time_us;
    fake
}

fn newest_applied(fake: &Fake) -> Applied {
    let applied = |(_, record): &(u64, Record)| match record {
        Record::Applied(applied) => Some(applied.clone()),
        _ => None,
    };
    fake.histories[0].records.iter().rev().find_map(applied).unwrap()
}

/// `w0` loads the state from before its newest step, and replays that step.
fn replay(fake: &mut Fake) -> &mut Fake {
    let applied = Applied { replayed: true, ..newest_applied(fake) };
    fake.write(0, Record::Restored { depth: applied.step - 1 });
    fake.write(0, Record::Applied(applied));
    fake
}

#[track_caller]
fn expect_violation(fake: &mut Fake) {
    replay(fake).steps(1).end().breaks(Progress, "w0 had to reload under no fault");
}

#[test]
fn a_sole_survivors_replay_is_counted_apart() {
    for members in [2, 3, 8] {
        let timeline = replay(wait(&mut survivors(members, 1), 2 * SECOND_US)).steps(1).end().passes().timeline;
        assert_eq!((timeline.replays, timeline.reloads.len()), (vec!["w0".to_owned()], 0));
    }
}

#[test]
fn a_replacement_that_comes_late_or_is_lost_too_could_not_have_spared_it() {
    let mut late = survivors(2, 1);
    replay(wait(&mut late, 2 * SECOND_US).join(1)).steps(1).end().passes();
    let mut lost = survivors(2, 1);
    replay(wait(lost.join(1).kill(1), 2 * SECOND_US)).steps(1).end().passes();
}

#[test]
fn nor_could_one_whose_program_was_still_starting() {
    let mut fake = survivors(2, 1);
    let started_us = fake.now_us;
    wait(&mut fake, 3 * SECOND_US).join(1).histories[2].birth.at_us = started_us;
    replay(&mut fake).steps(1).end().passes();
}

#[test]
fn it_must_wait_for_a_replacement_that_comes_soon() {
    for reload_after_us in [300_000, 5 * SECOND_US] {
        expect_violation(wait(wait(&mut survivors(2, 1), 200_000).join(1), reload_after_us));
    }
}

#[test]
fn it_must_wait_for_a_member_that_is_back_soon() {
    let mut fake = survivors(2, 1);
    fake.circumstances.faults.get_mut("w1").unwrap().of_host[0].end = fake.now_us + 200_000;
    expect_violation(wait(&mut fake, 2 * SECOND_US));
}

#[test]
fn it_may_not_replay_while_another_member_is_left() {
    for members in [3, 8] {
        expect_violation(wait(&mut survivors(members, 2), 2 * SECOND_US));
    }
}

#[test]
fn it_may_not_replay_a_result_that_a_lost_member_had_hashed() {
    let mut fake = survivors(3, 2);
    expect_violation(wait(wait(&mut fake, 600_000).kill(1), 2 * SECOND_US));
}

#[test]
fn it_may_not_replay_a_step_that_it_took_alone() {
    expect_violation(wait(survivors(2, 1).steps(1), 2 * SECOND_US));
}

#[test]
fn it_may_replay_only_once() {
    expect_violation(replay(wait(&mut survivors(2, 1), 2 * SECOND_US)));
}
