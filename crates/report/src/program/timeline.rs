//! The committed steps of a user's program, and where their time went.

use instep_check::{Commit, Phases, Straggler, Timeline};

use super::record::{Applied, Event, Record};
use super::{Seen, Step, Steps};
use crate::account::Account;
use crate::figures::{Spread, millis};

pub(super) fn of(records: &[Record], steps: &Steps, account: &Account) -> Timeline {
    let mut timeline = Timeline::default();
    // A receipt commits the steps before it too, each as it was applied last.
    let last = steps.iter().rfind(|(_, step)| !step.receipts.is_empty()).map_or(0, |(number, _)| *number);
    let mut consumed = None;
    for (&number, step) in steps.range(..=last) {
        let Some(epoch) = step.applied.iter().map(|seen| seen.what.epoch).max() else { continue };
        let applied = || step.applied.iter().filter(|seen| seen.what.epoch == epoch);
        let Some(first) = applied().min_by_key(|seen| seen.at_us()) else { continue };
        let members: Vec<_> = applied().filter(|seen| !seen.what.replayed).collect();
        let roster = timeline.rosters.entry(epoch).or_default();
        if roster.is_empty() {
            roster.extend(members.iter().map(|seen| seen.record.label.clone()));
        }
        // The samples of a step whose members were all lost before their receipts are counted with the next.
        let receipt = step.receipts.first().map(|seen| seen.what);
        let samples = receipt.and_then(|it| Some(it.consumed.saturating_sub(consumed.replace(it.consumed)?)));
        let (phases, straggler) = phases(&members).unzip();
        timeline.commits.push(Commit {
            step: number,
            epoch,
            at_us: first.at_us(),
            lag_us: lag_us(step, first.at_us(), account),
            members: receipt.map_or(members.len(), |receipt| receipt.members),
            samples: samples.unwrap_or(0),
            tensors: first.what.tensors,
            phases,
            straggler,
        });
    }
    records.iter().for_each(|record| add_worker(&mut timeline, record, account));
    timeline
}

fn lag_us(step: &Step, applied_us: u64, account: &Account) -> Option<u64> {
    let healthy =
        step.receipts.iter().filter(|seen| account.is_healthy(&seen.record.label, &(applied_us..seen.at_us())));
    healthy.map(|seen| seen.at_us().saturating_sub(applied_us)).max()
}

fn add_worker(timeline: &mut Timeline, record: &Record, account: &Account) {
    let (mut offered_us, mut is_in_step) = (None, false);
    for line in &record.lines {
        match &line.event {
            Event::Joined { worker } => drop(timeline.labels.insert(worker.clone(), record.label.clone())),
            Event::Offered => {
                timeline.admitted_us.entry(record.label.clone()).or_insert(line.t_us);
                timeline.refusals += usize::from(is_in_step);
                (offered_us, is_in_step) = (Some(line.t_us), true);
            }
            Event::Unconfirmed if offered_us.take().is_some() => timeline.replays.push(record.label.clone()),
            Event::Applied(applied) => is_in_step &= applied.replayed,
            Event::Loaded { .. }
                if offered_us.take().is_some_and(|at_us| account.is_healthy(&record.label, &(at_us..line.t_us))) =>
            {
                timeline.reloads.push(record.label.clone());
            }
            _ => {}
        }
    }
}

/// One member's time from its `apply` of the step before to its `apply` of this one, in milliseconds.
struct Times<'a> {
    label: &'a str,
    delivery: f64,
    restart: f64,
    compute: f64,
    waiting: f64,
}

impl<'a> Times<'a> {
    fn of(seen: &Seen<'a, Applied>) -> Option<Self> {
        let earlier = &seen.record.lines[..seen.index];
        let before = earlier.iter().rposition(|line| matches!(line.event, Event::Applied(_)))?;
        let Event::Applied(Applied { replayed: false, .. }) = earlier[before].event else { return None };
        let times_of = |is_wanted: fn(&Event) -> bool| {
            earlier[before..].iter().filter(move |line| is_wanted(&line.event)).map(|line| line.t_us)
        };
        let asked_us = times_of(|event| matches!(event, Event::Asked)).next()?;
        let offers = || times_of(|event| matches!(event, Event::Offered));
        let (first_offer_us, last_offer_us) = (offers().next()?, offers().next_back()?);
        let submitted_us = times_of(|event| matches!(event, Event::Submitted)).next_back()?;
        Some(Self {
            label: &seen.record.label,
            delivery: millis(&(asked_us..first_offer_us)),
            restart: millis(&(first_offer_us..last_offer_us)),
            compute: millis(&(earlier[before].t_us..asked_us)) + millis(&(last_offer_us..submitted_us)),
            waiting: millis(&(submitted_us..seen.at_us())),
        })
    }
}

fn phases(members: &[&Seen<Applied>]) -> Option<(Phases, Straggler)> {
    let all: Vec<_> = members.iter().filter_map(|seen| Times::of(seen)).collect();
    let last_ready = all.iter().min_by(|one, other| one.waiting.total_cmp(&other.waiting))?;
    let median = |part: fn(&Times) -> f64| Spread::of(all.iter().map(part).collect()).p50;
    let phases = Phases {
        delivery_ms: median(|times| times.delivery),
        restart_ms: median(|times| times.restart),
        compute_ms: median(|times| times.compute),
        stragglers_ms: (median(|times| times.waiting) - last_ready.waiting).max(0.0),
        commit_ms: last_ready.waiting,
    };
    Some((phases, Straggler { label: last_ready.label.to_owned(), late_ms: phases.stragglers_ms }))
}
