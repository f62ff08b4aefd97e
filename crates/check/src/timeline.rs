//! The run as the workers saw it, boiled down to what a report needs.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::history::Record;
use crate::rules::cursor::Contributions;
use crate::run::{Run, Step, by};

#[derive(Clone, Debug, Default)]
pub struct Timeline {
    /// In the order of their steps.
    pub commits: Vec<Commit>,
    /// The labels of each epoch's members, as far as their histories are left.
    pub rosters: BTreeMap<u64, Vec<String>>,
    /// When each label was first offered a step.
    pub admitted_us: BTreeMap<String, u64>,
    /// Who was wrong on purpose, and when.
    pub mistakes: Vec<(String, u64)>,
    /// Steps that a worker computed in vain.
    pub refusals: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Commit {
    pub step: u64,
    pub epoch: u64,
    /// When the first worker began to apply it.
    pub at_us: u64,
    pub members: usize,
    pub samples: u64,
    /// How many tensors each member submitted.
    pub tensors: usize,
    pub phases: Option<Phases>,
}

/// The time from one commit to the next, in parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Phases {
    /// Until the median worker had heard of the last commit.
    pub delivery_ms: f64,
    /// From the median receipt to the median offer that was to be committed: refused tries, and times with no job.
    pub restart_ms: f64,
    /// The rest of the time until the median worker had submitted everything.
    pub compute_ms: f64,
    /// Until the last one had.
    pub stragglers_ms: f64,
    /// Until the first heard of this commit: the last round, saving, and any resize.
    pub commit_ms: f64,
}

impl Timeline {
    pub(crate) fn of(run: &Run, contributions: &[Contributions]) -> Self {
        let model = &run.job.model;
        let commits = run.committed().zip(contributions).map(|((step, commit), contributions)| Commit {
            step: contributions.step,
            epoch: commit.epoch,
            at_us: commit.at_us,
            members: run.rosters.get(&commit.epoch).map_or(step.receipts.len(), |roster| roster.len()),
            samples: contributions.samples,
            tensors: (0..model.tensors.len()).filter(|&tensor| !model.skips(commit.step, tensor)).count(),
            phases: run.steps.get(&commit.step.wrapping_sub(1)).and_then(|before| phases(before, step)),
        });
        let label = |worker: &String| run.history_of(worker).map(|history| run.label(history).to_owned());
        let rosters = run.rosters.iter().map(|(&epoch, roster)| (epoch, roster.iter().filter_map(label).collect()));
        let admitted_us = run.histories.iter().filter_map(|history| {
            let (at_us, _) = history.records.iter().find(|(_, record)| matches!(record, Record::Offer(_)))?;
            Some((history.birth.label.clone(), *at_us))
        });
        let records = run.histories.iter().flat_map(|history| &history.records);
        let wrongs = run.steps.values().flat_map(|step| &step.wrongs);
        Self {
            commits: commits.collect(),
            rosters: rosters.collect(),
            admitted_us: admitted_us.collect(),
            mistakes: wrongs.map(|wrong| (run.label(wrong.by).to_owned(), wrong.at_us)).collect(),
            refusals: records.filter(|(_, record)| matches!(record, Record::Refused)).count(),
        }
    }
}

fn phases(before: &Step, step: &Step) -> Option<Phases> {
    let sorted = |mut times: Vec<u64>| {
        times.sort_unstable();
        times
    };
    let heard = sorted(before.applied.iter().filter(|it| !it.replayed).map(|it| it.at_us).collect());
    let ready = sorted(step.receipts.iter().map(|it| it.at_us.saturating_sub(it.since_ready_us)).collect());
    let free = sorted(before.receipts.iter().map(|it| it.at_us).collect());
    let begun = sorted(step.receipts.iter().filter_map(|it| Some(by(&step.offers, it.by).last()?.at_us)).collect());
    let median = |times: &[u64]| times.get(times.len() / 2).copied();
    let (mut from_us, end_us) = (before.commit()?.at_us, step.commit()?.at_us);
    // Clocks on different machines disagree a little, so the marks are forced into order.
    let mut until = |mark_us: u64| {
        let spent_us = mark_us.min(end_us).saturating_sub(from_us);
        from_us += spent_us;
        spent_us as f64 / 1e3
    };
    let (delivery_ms, busy_ms) = (until(median(&heard)?), until(median(&ready)?));
    let restart_ms = busy_ms.min(median(&begun)?.saturating_sub(median(&free)?) as f64 / 1e3);
    Some(Phases {
        delivery_ms,
        restart_ms,
        compute_ms: busy_ms - restart_ms,
        stragglers_ms: until(*ready.last()?),
        commit_ms: until(end_us),
    })
}
