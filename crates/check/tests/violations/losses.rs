//! Histories that are empty, cut or lost.

use std::time::Instant;

use instep_check::Promise::{Evidence, Progress, Saved};
use instep_check::history::{History, Writer};

use crate::fake::Fake;

#[test]
fn no_histories_and_no_steps_are_no_pass() {
    let mut fake = Fake::new(4);
    fake.histories.iter_mut().for_each(|history| history.records.truncate(1));
    fake.end().breaks(Progress, "no step was committed");
    fake.histories.clear();
    fake.breaks(Evidence, "no histories");
}

#[test]
fn a_history_cut_anywhere_is_no_pass() {
    let mut whole = Fake::new(4);
    for length in 0..whole.steps(2).end().histories[1].records.len() {
        let mut cut = whole.clone();
        cut.histories[1].records.truncate(length);
        assert!(!cut.verdict().passed(), "{length}");
    }
}

#[test]
fn histories_that_all_stop_are_no_pass_even_with_no_account_of_the_run() {
    Fake::new(4).breaks(Evidence, "stop short");
}

#[test]
fn a_destroyed_machines_contributions_are_recomputed() {
    let mut fake = Fake::new(40);
    fake.offer().kill(8).kill(8).commit().steps(2).end().histories.drain(8..10);
    fake.breaks(Evidence, "id8 was a member");
    fake.circumstances.histories_lost = true;
    let verdict = fake.passes();
    assert_eq!((verdict.coverage.results, verdict.coverage.recomputed, verdict.unchecked.len()), (5, 4, 0));
}

#[test]
fn a_lost_history_does_not_hide_forgotten_samples() {
    let mut fake = Fake::new(8);
    fake.offer().kill(1).owed.clear();
    fake.commit().end().histories.remove(5);
    fake.circumstances.histories_lost = true;
    fake.breaks(Saved, "samples that nobody computed");
}

#[test]
fn a_result_that_a_lost_history_could_explain_is_called_unchecked() {
    let mut fake = Fake::new(8);
    let gradients = fake.offer().gradients();
    fake.commit_sum_of(gradients[1..].to_vec()).end().histories.remove(5);
    fake.circumstances.histories_lost = true;
    assert_eq!(fake.passes().unchecked, ["step 3: its result: not every contribution is on record"]);
}

#[test]
fn a_file_torn_at_any_byte_gives_a_prefix_of_its_records() {
    let folder = tempfile::tempdir().unwrap();
    let history = Fake::new(2).histories.remove(0);
    let (mut writer, path) = Writer::create(&folder.path().join("a.history"), &history.birth).unwrap();
    history.records.iter().for_each(|(_, record)| writer.write(Instant::now(), record).unwrap());
    assert_ne!(Writer::create(&path, &history.birth).unwrap().1, path, "an earlier history must not be overwritten");

    let bytes = std::fs::read(path).unwrap();
    let whole = History::parse(&bytes).unwrap().records;
    assert!(whole.iter().map(|(_, record)| record).eq(history.records.iter().map(|(_, record)| record)));
    for length in 0..bytes.len() {
        // A power loss can leave zeros where the rest was.
        for torn in [bytes[..length].to_vec(), [&bytes[..length], &[0; 64]].concat()] {
            assert!(History::parse(&torn).is_none_or(|torn| whole.starts_with(&torn.records)), "{length}");
        }
    }
}
