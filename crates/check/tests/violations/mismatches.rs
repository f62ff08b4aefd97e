//! Promise 4.

use instep_check::Promise;
use instep_check::history::{Mismatch, Record, Wrong};
use instep_workload::How;

use crate::fake::Fake;

/// A job of four in which rank 2 has just reshaped a tensor.
fn provoked() -> Fake {
    let mut fake = Fake::new(4);
    fake.offer()
        .write(2, Record::Wrong(Wrong { step: 3, epoch: 1, rank: 2, how: How::Reshape, tensors: vec!["w".into()] }));
    fake
}

fn error() -> Mismatch {
    Mismatch { step: 3, epoch: 1, kind: "shape".into(), tensor: "w".into(), ranks: vec![2], tie: false }
}

fn told(mut fake: Fake, members: usize, error: Mismatch) -> Fake {
    tell(&mut fake, members, &error, &error.ranks).commit().end().clone()
}

/// Tells this many members of the error, raises it on some ranks, and offers the step again.
fn tell<'a>(fake: &'a mut Fake, members: usize, error: &Mismatch, raised_on: &[u32]) -> &'a mut Fake {
    for member in 0..members {
        let record = if raised_on.contains(&(member as u32)) { Record::Mismatch } else { Record::RefusedForMismatch };
        fake.write(member, record(error.clone()));
    }
    fake.offer_again()
}

#[test]
fn the_right_error_on_every_member_passes() {
    assert_eq!(told(provoked(), 4, error()).passes().coverage.mismatches, 1);
    told(provoked(), 4, Mismatch { ranks: vec![0, 2], tie: true, ..error() }).passes();
}

#[test]
fn a_reshape_is_let_through() {
    provoked().commit().end().breaks(Promise::Mismatch, "w2 was wrong about w (reshape), and the step was committed");
}

#[test]
fn the_error_names_the_wrong_things() {
    told(provoked(), 4, Mismatch { ranks: vec![1], ..error() }).breaks(Promise::Mismatch, "blames ranks [1]");
    told(provoked(), 4, Mismatch { ranks: vec![2, 3], ..error() }).breaks(Promise::Mismatch, "blames ranks [2, 3]");
    told(provoked(), 4, Mismatch { ranks: vec![], ..error() }).breaks(Promise::Mismatch, "blames ranks []");
    told(provoked(), 4, Mismatch { tensor: "v".into(), ..error() }).breaks(Promise::Mismatch, "about v");
    told(provoked(), 4, Mismatch { kind: "dtype".into(), ..error() }).breaks(Promise::Mismatch, "(dtype)");
}

#[test]
fn a_member_is_not_told() {
    told(provoked(), 3, error()).breaks(Promise::Mismatch, "w3 got no error");
}

#[test]
fn the_error_comes_late() {
    let mut fake = provoked();
    fake.now_us += 30_000_000;
    told(fake, 4, error()).breaks(Promise::Mismatch, "only after 30 s");
}

#[test]
fn nobody_provoked_the_error() {
    told(Fake::new(4).offer().clone(), 4, error()).breaks(Promise::Mismatch, "nobody was wrong");
}

#[test]
fn the_error_is_raised_on_a_member_that_it_does_not_name() {
    tell(&mut provoked(), 4, &error(), &[1, 2]).commit().end().breaks(Promise::Mismatch, "raised on w1, which");
}

#[test]
fn the_error_is_not_raised_on_the_culprit() {
    tell(&mut provoked(), 4, &error(), &[]).commit().end().breaks(Promise::Mismatch, "w2 was named");
}

#[test]
fn only_the_third_in_a_row_may_be_raised_on_all() {
    let mut fake = provoked();
    tell(&mut fake, 4, &error(), &[2]);
    tell(&mut fake.clone(), 4, &error(), &[0, 1, 2, 3]).commit().end().breaks(Promise::Mismatch, "raised on w0");
    tell(&mut fake, 4, &error(), &[2]);
    tell(&mut fake, 4, &error(), &[0, 1, 2, 3]).commit().end().passes();
}

#[test]
fn newcomers_are_named_even_if_they_are_the_majority() {
    let mut fake = Fake::new(1);
    fake.join(3).offer();
    for rank in 1..4 {
        let wrong = Wrong { step: 3, epoch: 2, rank, how: How::Reshape, tensors: vec!["w".into()] };
        fake.write(rank as usize, Record::Wrong(wrong));
    }
    told(fake.clone(), 4, Mismatch { epoch: 2, ranks: vec![1, 2, 3], ..error() }).passes();
    told(fake, 4, Mismatch { epoch: 2, ranks: vec![0], ..error() }).breaks(Promise::Mismatch, "blames ranks [0]");
}

/// The first worker leaves, so many other hosts take steps, and it returns. Then this rank reshapes a tensor.
fn provoked_after_a_return(hosts: usize, culprit: u32) -> (Fake, Mismatch) {
    let mut fake = Fake::new(1);
    fake.members.clear();
    fake.join(hosts).steps(1);
    fake.members.push(0);
    fake.epoch += 1;
    fake.reload(0).offer();
    let (step, epoch) = (fake.step + 1, fake.epoch);
    let wrong = Wrong { step, epoch, rank: culprit, how: How::Reshape, tensors: vec!["w".into()] };
    fake.write(fake.members[culprit as usize], Record::Wrong(wrong));
    (fake, Mismatch { step, epoch, ..error() })
}

/// Whether the checker objects to an error that names these ranks.
fn is_unfair((mut fake, error): (Fake, Mismatch), ranks: &[u32]) -> bool {
    for (rank, member) in (0..).zip(fake.members.clone()) {
        let record = if ranks.contains(&rank) { Record::Mismatch } else { Record::RefusedForMismatch };
        fake.write(member, record(Mismatch { ranks: ranks.to_vec(), ..error.clone() }));
    }
    let violations = fake.offer_again().commit().end().verdict().violations;
    violations.iter().any(|violation| violation.promise == Promise::Mismatch)
}

#[test]
fn a_worker_that_returns_outweighs_one_host_that_took_over_and_no_more() {
    assert!(!is_unfair(provoked_after_a_return(1, 1), &[0]), "nothing shows that the one who returns is wrong");
    assert!(!is_unfair(provoked_after_a_return(1, 0), &[0]));
    assert!(is_unfair(provoked_after_a_return(1, 0), &[1]), "the one who returns is right, and must not be named");
    assert!(is_unfair(provoked_after_a_return(2, 2), &[0, 1]), "two hosts outweigh it");
}
