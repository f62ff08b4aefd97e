//! The run as the workers saw it, boiled down to what a report needs.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::chain::Agreed;
use crate::history::Record;
use crate::rules::contributions::Contributions;
use crate::rules::reloads::Reloads;
use crate::run::{Run, by};

#[derive(Clone, Debug, Default)]
pub struct Timeline {
    /// The steps that were committed in the end, in order.
    pub commits: Vec<Commit>,
    /// The labels of each epoch's members, as far as their histories are left.
    pub rosters: BTreeMap<u64, Vec<String>>,
    /// The label of each worker string.
    pub labels: BTreeMap<String, String>,
    /// When each label was first offered a step.
    pub admitted_us: BTreeMap<String, u64>,
    /// Who was wrong on purpose, and when.
    pub mistakes: Vec<(String, u64)>,
    /// Steps that a worker computed in vain. A pass that it has kept is none.
    pub refusals: usize,
    /// The labels of workers that reloaded under no fault, once for each time.
    pub reloads: Vec<String>,
    /// The same for sole survivors that replayed a step which nobody else could confirm. They are not among `reloads`.
    pub replays: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Commit {
    pub step: u64,
    pub epoch: u64,
    /// When the first worker began to apply it.
    pub at_us: u64,
    /// From then until the last member under no fault had its receipt.
    pub lag_us: Option<u64>,
    pub members: usize,
    pub samples: u64,
    /// How many tensors each member submitted.
    pub tensors: usize,
    /// Both are `None` if no worker took part in this step and in the one before.
    pub phases: Option<Phases>,
    pub straggler: Option<Straggler>,
}

/// The time from one `apply` to the next, in parts. Each worker measures them on its own clock, and only durations are
/// compared between workers, so clocks that disagree change nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Phases {
    /// The median time from the end of `apply` until the worker was offered the next step.
    pub delivery_ms: f64,
    /// The median time from that offer to the one that was to be committed: refused tries.
    /// Passes that were kept count as compute.
    pub restart_ms: f64,
    /// The median time in `apply`, and from that last offer until the worker had submitted everything.
    pub compute_ms: f64,
    /// How much longer the median worker then waited than the one that waited least, and so was the last to be ready.
    pub stragglers_ms: f64,
    /// That shortest wait: the last round, any resize, and under `commit` the saving.
    pub commit_ms: f64,
}

/// The worker that was the last to be ready in a step.
#[derive(Clone, Debug, PartialEq)]
pub struct Straggler {
    pub label: String,
    /// As [`Phases::stragglers_ms`].
    pub late_ms: f64,
}

impl Timeline {
    pub(crate) fn of(run: &Run, contributions: &[Contributions], Reloads { reloads, replays }: Reloads) -> Self {
        let committed = run.chain.all().zip(contributions).filter(|(agreed, _)| agreed.is_committed());
        let label = |worker: &String| run.history_of(worker).map(|history| run.label(history).to_owned());
        let rosters = run.rosters.iter().map(|(&epoch, roster)| (epoch, roster.iter().filter_map(label).collect()));
        let admitted_us = run.histories.iter().filter_map(|history| {
            let (at_us, _) = history.records.iter().find(|(_, record)| matches!(record, Record::Offer(_)))?;
            Some((history.birth.label.clone(), *at_us))
        });
        let labels = run.histories.iter().flat_map(|history| {
            history.records.iter().filter_map(|(_, record)| match record {
                Record::Joined { worker } => Some((worker.clone(), history.birth.label.clone())),
                _ => None,
            })
        });
        let records = || run.histories.iter().flat_map(|history| &history.records);
        let count = |is_one: fn(&Record) -> bool| records().filter(|(_, record)| is_one(record)).count();
        let wrongs = run.steps.values().flat_map(|step| &step.wrongs);
        Self {
            commits: committed.map(|(agreed, contributions)| Commit::of(run, agreed, contributions.samples)).collect(),
            rosters: rosters.collect(),
            labels: labels.collect(),
            admitted_us: admitted_us.collect(),
            mistakes: wrongs.map(|wrong| (run.label(wrong.by).to_owned(), wrong.at_us)).collect(),
            refusals: count(|record| matches!(record, Record::Refused))
                .saturating_sub(count(|record| matches!(record, Record::Offer(offer) if !offer.kept.is_empty()))),
            reloads,
            replays,
        }
    }
}

impl Commit {
    fn of(run: &Run, agreed: &Agreed, samples: u64) -> Self {
        let (model, at_us) = (&run.job.model, agreed.first.at_us);
        let healthy = agreed.receipts.iter().filter(|receipt| {
            let offered_us = by(&run.steps[&agreed.step].offers, receipt.by).last().map_or(at_us, |offer| offer.at_us);
            run.faults(receipt.by).is_none_or(|faults| !faults.hit_worker(&(offered_us..receipt.at_us)))
        });
        let times: Vec<_> =
            (0..run.histories.len()).filter_map(|history| WorkerTimes::of(run, agreed, history)).collect();
        let last_ready = times.iter().min_by_key(|times| times.waiting_us);
        let phases = last_ready.map(|last_ready| Phases::of(&times, last_ready));
        let straggler = last_ready.zip(phases).map(|(last_ready, phases)| Straggler {
            label: run.label(last_ready.history).to_owned(),
            late_ms: phases.stragglers_ms,
        });
        Self {
            step: agreed.step,
            epoch: agreed.epoch,
            at_us,
            lag_us: healthy.map(|receipt| receipt.at_us.saturating_sub(at_us)).max(),
            members: run.rosters.get(&agreed.epoch).map_or(agreed.receipts.len(), |roster| roster.len()),
            samples,
            tensors: (0..model.tensors.len()).filter(|&tensor| !model.skips(agreed.step, tensor)).count(),
            phases,
            straggler,
        }
    }
}

impl Phases {
    fn of(all: &[WorkerTimes], last_ready: &WorkerTimes) -> Self {
        let median_ms = |part: fn(&WorkerTimes) -> u64| {
            let mut values: Vec<u64> = all.iter().map(part).collect();
            *values.select_nth_unstable(all.len() / 2).1 as f64 / 1e3
        };
        let commit_ms = last_ready.waiting_us as f64 / 1e3;
        Self {
            delivery_ms: median_ms(|times| times.delivery_us),
            restart_ms: median_ms(|times| times.restart_us),
            compute_ms: median_ms(|times| times.compute_us),
            stragglers_ms: median_ms(|times| times.waiting_us) - commit_ms,
            commit_ms,
        }
    }
}

/// One member's time from its `apply` of the step before to its `apply` of this one.
struct WorkerTimes {
    history: usize,
    delivery_us: u64,
    restart_us: u64,
    compute_us: u64,
    waiting_us: u64,
}

impl WorkerTimes {
    fn of(run: &Run, agreed: &Agreed, history: usize) -> Option<Self> {
        let live = |agreed: &Agreed| by(&agreed.applied, history).first().filter(|it| !it.replayed).map(|it| it.index);
        let records = run.histories[history].records.get(live(run.chain.before(agreed.id())?)?..=live(agreed)?)?;
        let [(began_us, Record::Applied(before)), between @ .., (applied_us, _)] = records else { return None };
        let times_of =
            |wanted: fn(&Record) -> bool| between.iter().filter(move |(_, it)| wanted(it)).map(|(at, _)| *at);
        let offers = || times_of(|record| matches!(record, Record::Offer(_)));
        let first_passes = || times_of(|record| matches!(record, Record::Offer(offer) if offer.kept.is_empty()));
        let (first_offer_us, last_offer_us) = (offers().next()?, first_passes().next_back()?);
        let submitted_us = times_of(|record| matches!(record, Record::Submitted)).next_back()?;
        Some(Self {
            history,
            delivery_us: first_offer_us.saturating_sub(began_us + before.took_us),
            restart_us: last_offer_us.saturating_sub(first_offer_us),
            compute_us: before.took_us + submitted_us.saturating_sub(last_offer_us),
            waiting_us: applied_us.saturating_sub(submitted_us),
        })
    }
}
