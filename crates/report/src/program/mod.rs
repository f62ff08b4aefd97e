//! The judgement of a drill of a user's own program, from what the library has recorded in each worker.
//!
//! Nobody can work the program's gradients out, so less is checked than of stand-ins. [`Judged`] says what was.

mod record;
mod rules;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeMap;
use std::ops::Range;

use instep_check::{Commit, Promise, Timeline, Verdict};
use serde::Serialize;

use self::record::{Applied, Event, Receipt};
pub use self::record::{Follower, Line, Record};
use crate::account::Account;
use crate::figures::{Spread, millis, rounded};

/// What a report says only of a user's program.
#[derive(Clone, Debug, Serialize)]
pub struct Program {
    pub command: Vec<String>,
    /// From a worker's start until it called `join`.
    pub start_s: Spread,
    /// From then until its first step, for the workers that arrived during the schedule.
    pub catch_up_s: Spread,
    pub promises: Vec<Judged>,
}

/// How much of a promise could be judged.
#[derive(Clone, Debug, Serialize)]
pub struct Judged {
    pub promise: Promise,
    pub checked: Option<String>,
    pub unchecked: Option<String>,
}

/// The pace of the whole fleet before the schedule, against which goodput is measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct CalmPace {
    pub steps: usize,
    pub workers: usize,
    /// The median.
    pub step_ms: f64,
    pub samples_per_s: f64,
}

impl CalmPace {
    /// `commits` are those before the schedule.
    pub fn of(commits: &[Commit]) -> Option<Self> {
        let workers = commits.iter().map(|commit| commit.members).max()?;
        let calm = commits.array_windows().filter(|[before, it]| before.epoch == it.epoch && it.members == workers);
        let (gaps_ms, samples): (Vec<_>, Vec<_>) =
            calm.map(|[before, it]| (millis(&(before.at_us..it.at_us)), it.samples as f64)).unzip();
        let Spread { count: steps, p50: step_ms, .. } = Spread::of(gaps_ms);
        let samples_per_s = rounded(Spread::of(samples).p50 * 1e3 / step_ms);
        samples_per_s.is_normal().then_some(Self { steps, workers, step_ms, samples_per_s })
    }
}

/// One line of one worker's record.
struct Seen<'a, T> {
    record: &'a Record,
    index: usize,
    what: &'a T,
}

impl<T> Seen<'_, T> {
    fn at_us(&self) -> u64 {
        self.record.lines[self.index].t_us
    }
}

/// All that was recorded of one step. One that was given up and done again has been applied in several epochs.
#[derive(Default)]
struct Step<'a> {
    applied: Vec<Seen<'a, Applied>>,
    receipts: Vec<Seen<'a, Receipt>>,
}

type Steps<'a> = BTreeMap<u64, Step<'a>>;

pub(crate) fn judge(command: &[String], records: &[Record], account: &Account) -> (Verdict, Program) {
    let mut steps = Steps::new();
    for record in records {
        for (index, line) in record.lines.iter().enumerate() {
            match &line.event {
                Event::Applied(what) => steps.entry(what.step).or_default().applied.push(Seen { record, index, what }),
                Event::Receipt(what) => steps.entry(what.step).or_default().receipts.push(Seen { record, index, what }),
                _ => {}
            }
        }
    }
    let mut verdict = Verdict { timeline: timeline::of(records, &steps, account), ..Verdict::default() };
    verdict.coverage.histories = records.len();
    verdict.coverage.steps = verdict.timeline.commits.len();
    verdict.coverage.receipts = steps.values().map(|step| step.receipts.len()).sum();
    let promises = rules::check(records, &steps, account, &mut verdict);
    let (start_s, catch_up_s) = times_to_join(records, account, &verdict.timeline);
    (verdict, Program { command: command.to_vec(), start_s, catch_up_s, promises })
}

fn times_to_join(records: &[Record], account: &Account, timeline: &Timeline) -> (Spread, Spread) {
    let (mut start_s, mut catch_up_s) = (Vec::new(), Vec::new());
    let seconds = |time: Range<u64>| millis(&time) / 1e3;
    for record in records {
        let joined_us = record.first(|event| matches!(event, Event::Joined { .. }));
        let Some((worker, joined_us)) = account.workers.get(&record.label).zip(joined_us) else { continue };
        start_s.push(seconds(worker.due_us..joined_us));
        if account.started_us.is_some_and(|started_us| started_us <= worker.due_us) {
            catch_up_s.extend(timeline.admitted_us.get(&record.label).map(|&at_us| seconds(joined_us..at_us)));
        }
    }
    (Spread::of(start_s), Spread::of(catch_up_s))
}
