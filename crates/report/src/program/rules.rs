//! What the records of a user's program can show of the five promises.

use std::collections::BTreeMap;

use instep_check::{Promise, Verdict, Violation};

use super::record::{Event, Record};
use super::{Judged, Steps};
use crate::account::Account;

/// One fault tends to show in every later step.
const KEPT_PER_PROMISE: usize = 25;

fn broke(verdict: &mut Verdict, promise: Promise, step: impl Into<Option<u64>>, message: String) {
    if verdict.violations.iter().filter(|violation| violation.promise == promise).count() < KEPT_PER_PROMISE {
        verdict.violations.push(Violation { promise, step: step.into(), message });
    } else {
        verdict.violations_left_out += 1;
    }
}

pub(super) fn check(records: &[Record], steps: &Steps, account: &Account, verdict: &mut Verdict) -> Vec<Judged> {
    let compared = same_results(steps, verdict);
    let with_receipts = one_epoch(steps, verdict);
    no_sample_twice(steps, verdict);
    let whole = no_sample_skipped(steps, verdict);
    records.iter().for_each(|record| steps_in_order(record, verdict));
    let resume = if resumed(records, account, verdict) { "; the job resumed from its store alone" } else { "" };
    if account.has_stood_still() {
        let message = "after the last fault, the job did not commit again, or did not take every healthy worker in";
        broke(verdict, Promise::Progress, None, message.into());
    }
    verdict.violations.sort_by_key(|violation| violation.step.unwrap_or(u64::MAX));

    let judged = |promise, count: usize, checked: String, unchecked: Option<&str>| Judged {
        promise,
        checked: (count > 0).then_some(checked),
        unchecked: unchecked.or((count == 0).then_some("no step was committed")).map(str::to_owned),
    };
    vec![
        judged(
            Promise::OneOfEach,
            compared,
            format!("all workers got the same bits in {compared} steps"),
            Some("that those are the exact sum, since only a stand-in's gradients can be worked out"),
        ),
        judged(
            Promise::Saved,
            with_receipts,
            format!(
                "no step or sample came twice in {with_receipts} steps, and none was skipped in the {whole} that have every receipt{resume}"
            ),
            None,
        ),
        judged(Promise::SameState, 0, String::new(), Some("only the job's own hashes compare the program's states")),
        judged(Promise::Mismatch, 0, String::new(), Some("the drill can't make a program submit a wrong tensor")),
        judged(
            Promise::OneEpoch,
            with_receipts,
            format!("each of {with_receipts} steps had one epoch and one set of members"),
            None,
        ),
    ]
}

/// Returns how many steps two or more workers have applied.
fn same_results(steps: &Steps, verdict: &mut Verdict) -> usize {
    let mut compared = 0;
    for (&number, step) in steps {
        let mut firsts = BTreeMap::new();
        for seen in &step.applied {
            let first = *firsts.entry(seen.what.epoch).or_insert(seen);
            if first.what.results != seen.what.results {
                let message = format!("{} and {} got different results", first.record.label, seen.record.label);
                broke(verdict, Promise::OneOfEach, number, message);
            }
        }
        compared += usize::from(step.applied.len() > firsts.len());
    }
    compared
}

/// Returns how many steps have a receipt.
fn one_epoch(steps: &Steps, verdict: &mut Verdict) -> usize {
    let mut with_receipts = 0;
    for (&number, step) in steps {
        let Some(first) = step.receipts.first() else { continue };
        with_receipts += 1;
        let (label, receipt) = (&first.record.label, first.what);
        if let Some(again) = step.applied.iter().find(|seen| seen.what.epoch > receipt.epoch) {
            let message = format!("{label} had its receipt, and {} applied it in a later epoch", again.record.label);
            broke(verdict, Promise::Saved, number, message);
        }
        let mut others = step.receipts.iter();
        if let Some(other) = others.find(|seen| (seen.what.epoch, seen.what.roster) != (receipt.epoch, receipt.roster))
        {
            let message = format!("the receipts of {label} and {} have other epochs or members", other.record.label);
            broke(verdict, Promise::OneEpoch, number, message);
        }
    }
    with_receipts
}

fn no_sample_twice(steps: &Steps, verdict: &mut Verdict) {
    let receipts = steps.values().flat_map(|step| &step.receipts);
    let mut ranges: Vec<_> = receipts.flat_map(|seen| seen.what.samples.iter().map(move |it| (it, seen))).collect();
    ranges.sort_by_key(|(range, _)| range.start);
    for [(before, one), (range, other)] in ranges.array_windows() {
        if range.start < before.end {
            let (sample, step) = (range.start, one.what.step);
            let message =
                format!("{} trained sample {sample}, as {} did in step {step}", other.record.label, one.record.label);
            broke(verdict, Promise::Saved, other.what.step, message);
        }
    }
}

/// Returns for how many steps that could be told. It takes every member's receipt, and one of the step before.
fn no_sample_skipped(steps: &Steps, verdict: &mut Verdict) -> usize {
    let mut whole = 0;
    for (&number, step) in steps {
        let before = number.checked_sub(1).and_then(|before| steps.get(&before)?.receipts.first());
        let first = step.receipts.first().filter(|seen| seen.what.members == step.receipts.len());
        let Some((before, first)) = before.zip(first) else { continue };
        whole += 1;
        let trained: u64 =
            step.receipts.iter().flat_map(|seen| &seen.what.samples).map(|it| it.end.saturating_sub(it.start)).sum();
        let consumed = first.what.consumed.saturating_sub(before.what.consumed);
        if trained != consumed {
            broke(
                verdict,
                Promise::Saved,
                number,
                format!("its members trained {trained} samples, and it consumed {consumed}"),
            );
        }
    }
    whole
}

fn steps_in_order(record: &Record, verdict: &mut Verdict) {
    let (label, mut state) = (&record.label, None);
    for line in &record.lines {
        match &line.event {
            Event::Joined { .. } => state = None,
            Event::Loaded { step } => state = Some(*step),
            Event::Applied(applied) => {
                if let Some(last) = state.replace(applied.step).filter(|last| last + 1 != applied.step) {
                    broke(verdict, Promise::Saved, applied.step, format!("{label} applied it after step {last}"));
                }
            }
            Event::Drifted { step } => {
                let message = format!(
                    "the state of {label} differed from the job's, and was loaded again. The program's update must give \
                     the same bits on every worker, and nothing else may change the state"
                );
                broke(verdict, Promise::Progress, *step, message);
            }
            _ => {}
        }
    }
}

/// What the resumed job has committed is judged like any other step, so here it is enough that it has.
fn resumed(records: &[Record], account: &Account, verdict: &mut Verdict) -> bool {
    let Some((label, _)) = account.resume.as_ref().filter(|_| !account.is_resume_interrupted) else { return false };
    let record = records.iter().find(|record| record.label == *label);
    if record.is_some_and(|record| record.lines.iter().any(super::Line::is_receipt)) {
        return true;
    }
    if account.finished.contains(label) {
        verdict.unchecked.push("the final resume committed nothing, since the program had no step left".into());
    } else {
        broke(verdict, Promise::Saved, None, "the job did not resume from its store alone".into());
    }
    false
}
