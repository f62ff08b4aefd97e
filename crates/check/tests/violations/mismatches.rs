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
    (0..members).for_each(|member| fake.write(member, Record::Mismatch(error.clone())));
    fake.offer_again().commit().end().clone()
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
