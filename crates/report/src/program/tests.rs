//! Records with one planted flaw each.

use instep_check::Promise;
use serde_json::{Value, json};

use super::{CalmPace, Record, judge};
use crate::account::Account;

/// Two workers take five steps of 100 ms and 8 samples. `spoil` may change each line of the second worker's third step.
fn records(spoil: impl Fn(&mut Value)) -> Vec<Record> {
    let record = |worker: u64| {
        let mut lines = Vec::new();
        for step in 1..=5u64 {
            let start = 8 * (step - 1) + 4 * worker;
            let samples = [json!({ "start": start, "end": start + 4 })];
            let applied = json!({ "event": "applied", "replayed": false, "tensors": 1, "results": step });
            let receipt =
                json!({ "event": "receipt", "members": 2, "roster": 7, "samples": samples, "consumed": 8 * step });
            for mut line in [applied, receipt] {
                (line["step"], line["epoch"], line["t_us"]) = (step.into(), 1.into(), (100_000 * step).into());
                if (worker, step) == (1, 3) {
                    spoil(&mut line);
                }
                lines.push(serde_json::from_value(line).unwrap());
            }
        }
        Record { label: format!("w{worker}"), lines }
    };
    vec![record(0), record(1)]
}

fn broken(event: &str, key: &str, value: Value) -> Vec<Promise> {
    let records = records(|line| {
        if line["event"] == event {
            line[key] = value.clone();
        }
    });
    let mut promises =
        Vec::from_iter(judge(&[], &records, &Account::default()).0.violations.iter().map(|it| it.promise));
    promises.dedup();
    promises
}

#[test]
fn a_sound_run_passes_and_has_its_pace() {
    let (verdict, _) = judge(&[], &records(|_| {}), &Account::default());
    assert_eq!(verdict.violations, []);
    let pace = CalmPace { steps: 4, workers: 2, step_ms: 100.0, samples_per_s: 80.0 };
    assert_eq!(CalmPace::of(&verdict.timeline.commits), Some(pace));
}

#[test]
fn each_flaw_breaks_its_promise() {
    assert_eq!(broken("applied", "results", 99.into()), [Promise::OneOfEach]);
    assert_eq!(broken("applied", "epoch", 2.into()), [Promise::Saved], "done again after its receipt");
    assert_eq!(broken("applied", "step", 9.into()), [Promise::Saved], "out of order");
    assert_eq!(broken("applied", "event", "drifted".into()), [Promise::Progress, Promise::Saved]);
    assert_eq!(broken("receipt", "samples", json!([{ "start": 0, "end": 4 }])), [Promise::Saved], "twice");
    assert_eq!(broken("receipt", "samples", json!([{ "start": 20, "end": 23 }])), [Promise::Saved], "skipped");
    assert_eq!(broken("receipt", "roster", 8.into()), [Promise::OneEpoch]);
}
