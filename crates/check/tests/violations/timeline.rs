//! The times that the checker hands to a report.

use std::time::Instant;

use instep_check::history::{Follower, Writer};

use crate::fake::Fake;

#[test]
fn phases_do_not_depend_on_how_the_machines_clocks_are_set() {
    let mut fake = Fake::new(5);
    let phases =
        |fake: &Fake| Vec::from_iter(fake.passes().timeline.commits.into_iter().map(|it| (it.phases, it.straggler)));
    let before = phases(fake.steps(3).end());
    assert!(before[1..].iter().all(|(phases, _)| phases.is_some_and(|it| (300.0..301.0).contains(&it.compute_ms))));
    for (history, offset_us) in [(1, 90_000), (2, 40_000), (4, 7_000)] {
        fake.histories[history].records.iter_mut().for_each(|(at_us, _)| *at_us += offset_us);
    }
    assert_eq!(phases(&fake), before);
}

#[test]
fn the_straggler_is_the_worker_that_waited_least() {
    let mut fake = Fake::new(5);
    fake.offer().agree();
    for history in [0, 1, 3, 4] {
        // Its last records are the end of its submissions, and its `apply`.
        fake.histories[history].records.iter_mut().nth_back(1).unwrap().0 -= 50_000;
    }
    let commit = fake.deliver_receipts().end().passes().timeline.commits.remove(2);
    assert_eq!(commit.straggler.map(|it| (it.label, it.late_ms.round())), Some(("w2".into(), 50.0)));
}

#[test]
fn commit_lag_ends_with_the_last_member_under_no_fault() {
    let mut fake = Fake::advancing(4);
    let late = fake.offer().agree().receipts_due.pop().unwrap();
    fake.now_us += 200_000;
    fake.deliver_receipts().receipts_due.push(late);
    let paused = fake.now_us..fake.now_us + 5_000_000;
    fake.now_us = paused.end;
    let lag_ms = |fake: &Fake| fake.passes().timeline.commits[2].lag_us.unwrap() / 1000;
    assert_eq!(lag_ms(fake.deliver_receipts().end()), 5200);
    fake.circumstances.faults.entry("w3".into()).or_default().own.push(paused);
    assert_eq!(lag_ms(&fake), 200);
}

#[test]
fn a_follower_gets_each_record_once_however_the_file_grows() {
    let folder = tempfile::tempdir().unwrap();
    let history = Fake::new(2).histories.remove(0);
    let (mut writer, path) = Writer::create(&folder.path().join("a.history"), &history.birth).unwrap();
    history.records.iter().for_each(|(_, record)| writer.write(Instant::now(), record).unwrap());
    let bytes = std::fs::read(&path).unwrap();

    let mut file = std::fs::File::create(&path).unwrap();
    let (mut follower, mut seen) = (Follower::open(&path).unwrap(), Vec::new());
    for byte in bytes {
        std::io::Write::write_all(&mut file, &[byte]).unwrap();
        seen.extend(follower.read_new().unwrap());
    }
    assert!(seen.iter().eq(history.records.iter().map(|(_, record)| record)));
}
