//! The figures that a run is scored by, as the workload format defines them.

use std::collections::HashMap;
use std::ops::Range;

use instep_check::{Commit, Phases, Timeline};
use instep_workload::Workload;
use instep_workload::events::{EpochChange, Event, Record, Status};
use serde::Serialize;

use crate::account::Account;
use crate::environment::{CpuSteal, SlowestHost, StoreUse};
use crate::figures::{Spread, millis, rounded};
use crate::network::{NetworkBytes, PerStep};
use crate::page::Series;
use crate::program::CalmPace;
use crate::removals;
use crate::stalls::{self, Stall};
use crate::usage::Usage;

#[derive(Clone, Debug, Serialize)]
pub struct Scores {
    /// `None` when there is no compute, and so no limit to what a fleet could do.
    pub goodput: Option<f64>,
    /// What a user's program is measured against.
    pub calm_pace: Option<CalmPace>,
    /// For such a program, see [`Yield::time_in_steps`].
    pub time_in_steps: Option<f64>,
    pub duration_s: f64,
    pub steps: usize,
    pub samples: u64,
    pub steps_per_s: f64,
    pub reports_per_s: f64,
    pub step_ms: Spread,
    /// The mean step, in the parts that workers can see.
    pub step_phases: Phases,
    /// From a step's first `apply` to the receipt of its last member under no fault.
    pub commit_lag_ms: Spread,
    /// The share of steps that followed the standing plan to their end, by the leader's account.
    pub plan_hit_rate: Option<f64>,
    /// The distinct epochs in which a step was committed.
    pub epochs: usize,
    pub healthy_removed: usize,
    /// The terms that began after the first sample of the leader's status.
    pub leader_changes: u64,
    pub per_step: Option<PerStep>,
    pub bytes: Option<NetworkBytes>,
    /// Times that a worker under no fault had an applied step taken out of its state.
    pub reloads: usize,
    /// Times that a sole survivor replayed a step whose result nobody else could confirm. They are not among `reloads`.
    pub replays: usize,
    /// Tries at a step that a worker computed in vain.
    pub refusals: usize,
    /// From the drill's launch.
    pub first_commit_s: Option<f64>,
    /// From when a joiner was due to when it was first offered a step.
    pub admit_s: Spread,
    /// Workers that never were, although under no fault and due before the last ten seconds.
    pub never_admitted: usize,
    /// From the start of the final resume until its worker was offered a step. `None` if there was none, or it failed.
    pub resume_s: Option<f64>,
    pub store: Option<StoreUse>,
    pub cpu_steal: Option<CpuSteal>,
    pub slowest_host: Option<SlowestHost>,
    pub leader_cpu_cores: f64,
    pub runtime: Usage,
    pub stall_ms: Spread,
    /// For each epoch that only admits: the step that admits and the joiners' first step, less two median steps.
    pub join_stall_ms: Spread,
    pub stalls_by_kind: Vec<stalls::Kind>,
    /// Every fault that was really applied, and every undoing.
    pub stalls: Vec<Stall>,
    pub healthy_removed_labels: Vec<String>,
    /// In the leader's own words.
    pub epoch_changes: Vec<EpochChange>,
    #[serde(skip)]
    pub series: Series,
}

/// What a fleet did, beside what it could have done.
pub struct Yield<'a> {
    pub workload: &'a Workload,
    pub account: &'a Account,
    pub timeline: &'a Timeline,
    /// Of a user's program.
    pub calm_pace: Option<CalmPace>,
}

impl Yield<'_> {
    /// Those after the start, up to and including the end.
    pub fn commits(&self, time: &Range<u64>) -> &[Commit] {
        let commits = &self.timeline.commits;
        let up_to = |at_us| commits.partition_point(|commit| commit.at_us <= at_us);
        commits.get(up_to(time.start)..up_to(time.end)).unwrap_or_default()
    }

    pub fn able_s(&self, time: &Range<u64>) -> f64 {
        let known: f64 = self.account.workers.values().map(|worker| worker.able_s(time)).sum();
        if self.account.machines_missing == 0 {
            return known;
        }
        // A destroyed machine took its events with it. Its workers were able at least while they were members.
        let unknown = self.timeline.commits.windows(2).map(|pair| {
            let on_record = self.timeline.rosters.get(&pair[1].epoch).map_or(pair[1].members, Vec::len);
            let within = pair[0].at_us.max(time.start)..pair[1].at_us.min(time.end);
            pair[1].members.saturating_sub(on_record) as f64 * millis(&within) / 1e3
        });
        known + unknown.sum::<f64>()
    }

    /// The share of the able workers' time that they spent as members in steps, each counted as its epoch's median step.
    /// Unlike goodput, it doesn't rise when survivors get the cores of lost workers.
    pub fn time_in_steps(&self, time: &Range<u64>) -> Option<f64> {
        let commits = self.commits(time);
        let median_ms = |commits: &[Commit]| {
            let gaps =
                Spread::of(commits.array_windows().map(|[one, next]| millis(&(one.at_us..next.at_us))).collect());
            (gaps.count > 0).then_some(gaps.p50)
        };
        let overall_ms = median_ms(commits)?;
        let epochs = commits.chunk_by(|one, next| one.epoch == next.epoch);
        let busy_ms =
            epochs.map(|epoch| median_ms(epoch).unwrap_or(overall_ms) * (epoch.len() * epoch[0].members) as f64);
        let able_s = self.able_s(time);
        able_s.is_normal().then(|| rounded((busy_ms.sum::<f64>() / 1e3 / able_s).min(1.0)))
    }

    pub fn goodput(&self, time: &Range<u64>) -> Option<f64> {
        let ideal = match self.calm_pace {
            Some(calm) => self.able_s(time) * calm.samples_per_s / calm.workers as f64,
            None => self.able_s(time) * 1e3 / self.workload.step.compute_ms * self.workload.starting_share(),
        };
        let samples: u64 = self.commits(time).iter().map(|commit| commit.samples).sum();
        ideal.is_normal().then(|| rounded(samples as f64 / ideal))
    }
}

fn status_of(record: &Record) -> Option<&instep_workload::events::Status> {
    if let Event::Status(status) = &record.event { Some(status) } else { None }
}

impl Scores {
    pub fn of(workload: &Workload, account: &Account, events: &[Record], timeline: &Timeline) -> Self {
        let (first, last) = (timeline.commits.first(), timeline.commits.last());
        let start_us = account.started_us.max(first.map(|commit| commit.at_us)).or(account.launched_us).unwrap_or(0);
        // A program that has ended is noticed a moment later, and that time is no stall.
        let ended_us = account.ended_us.filter(|_| account.cut_short_by.is_none());
        let window = start_us..ended_us.or(last.map(|commit| commit.at_us)).unwrap_or(0).max(start_us);
        let calm = &timeline.commits[..timeline.commits.partition_point(|commit| commit.at_us <= start_us)];
        let calm_pace = account.command.as_ref().and_then(|_| CalmPace::of(calm));
        let run = Yield { workload, account, timeline, calm_pace };
        let commits = run.commits(&window);
        let per_s = |count: usize| rounded(count as f64 * 1e3 / millis(&window).max(1.0));

        let until_end = run.commits(&(0..window.end));
        let mut gaps: Vec<_> = until_end.windows(2).map(|pair| pair[0].at_us..pair[1].at_us).collect();
        let step_ms = Spread::of(gaps.iter().filter(|gap| gap.end > window.start).map(millis).collect());
        gaps.push(until_end.last().map_or(window.start, |commit| commit.at_us)..window.end);
        let stalls = stalls::each(account, &window, &gaps, step_ms.p50);

        let joiners = account.workers.iter().filter(|(_, worker)| window.contains(&worker.due_us));
        let admit_s =
            joiners.filter_map(|(label, it)| Some(millis(&(it.due_us..*timeline.admitted_us.get(label)?)) / 1e3));
        let never_admitted = account.workers.iter().filter(|(label, worker)| {
            let time = worker.due_us..window.end;
            millis(&time) > 10e3 && worker.healthy(&time) && !timeline.admitted_us.contains_key(*label)
        });
        let runtime = Usage::of(events, &window);
        let statuses = events.iter().filter_map(status_of);
        let reported = statuses.clone().flat_map(|status| &status.removals).filter(|it| it.at_us <= window.end);
        let healthy_removed_labels = removals::of_healthy_workers(account, timeline, until_end, reported);
        let terms = || statuses.clone().map(|status| status.term);
        let lags_ms = commits.iter().filter_map(|commit| Some(commit.lag_us? as f64 / 1e3));
        let resume = account.resume.as_ref().and_then(|(label, at_us)| Some(*at_us..*timeline.admitted_us.get(label)?));
        Self {
            goodput: run.goodput(&window).or((workload.step.compute_ms > 0.0).then_some(0.0)),
            calm_pace,
            time_in_steps: calm_pace.and_then(|_| run.time_in_steps(&window)),
            duration_s: rounded(millis(&window) / 1e3),
            steps: commits.len(),
            samples: commits.iter().map(|commit| commit.samples).sum(),
            steps_per_s: per_s(commits.len()),
            reports_per_s: per_s(commits.iter().map(|commit| commit.members * commit.tensors).sum()).round(),
            step_ms,
            step_phases: mean_phases(commits),
            commit_lag_ms: Spread::of(lags_ms.collect()),
            plan_hit_rate: plan_hit_rate(statuses.clone(), commits),
            epochs: until_end.chunk_by(|one, next| one.epoch == next.epoch).count(),
            healthy_removed: healthy_removed_labels.len(),
            leader_changes: terms().max().zip(terms().min()).map_or(0, |(last, first)| last - first),
            per_step: PerStep::of(events.iter().filter(|it| window.contains(&it.t_us)).filter_map(status_of)),
            bytes: NetworkBytes::of(events.iter().filter(|it| window.contains(&it.t_us)).filter_map(status_of)),
            reloads: timeline.reloads.len(),
            replays: timeline.replays.len(),
            refusals: timeline.refusals,
            first_commit_s: account.launched_us.zip(first).map(|(at_us, it)| rounded(millis(&(at_us..it.at_us)) / 1e3)),
            admit_s: Spread::of(admit_s.collect()),
            never_admitted: never_admitted.count(),
            resume_s: resume.map(|time| rounded(millis(&time) / 1e3)),
            store: StoreUse::of(events, millis(&window) / 1e3),
            cpu_steal: CpuSteal::of(events),
            slowest_host: SlowestHost::of(commits, account),
            leader_cpu_cores: runtime.leader.cpu_cores,
            runtime,
            stall_ms: Spread::of(stalls.iter().map(|stall| stall.stall_ms).collect()),
            join_stall_ms: Spread::of(stalls::of_joins(commits, &timeline.rosters, step_ms.p50)),
            stalls_by_kind: stalls::by_kind(&stalls),
            stalls,
            healthy_removed_labels,
            epoch_changes: statuses.flat_map(|status| status.epochs.iter().cloned()).collect(),
            series: Series::of(&run, &window),
        }
    }
}

/// Statuses hold a sample of the steps. If one was given up and done again, the later account counts.
fn plan_hit_rate<'a>(statuses: impl Iterator<Item = &'a Status>, commits: &[Commit]) -> Option<f64> {
    let planned: HashMap<u64, bool> =
        statuses.flat_map(|status| &status.steps).map(|it| (it.step, it.planned)).collect();
    let sampled: Vec<bool> = commits.iter().filter_map(|commit| planned.get(&commit.step).copied()).collect();
    let hits = sampled.iter().filter(|&&hit| hit).count();
    (!sampled.is_empty()).then(|| rounded(hits as f64 / sampled.len() as f64))
}

pub fn mean_phases(commits: &[Commit]) -> Phases {
    let all: Vec<_> = commits.iter().filter_map(|commit| commit.phases).collect();
    let mean = |part: fn(&Phases) -> f64| rounded(all.iter().map(part).sum::<f64>() / all.len().max(1) as f64);
    Phases {
        delivery_ms: mean(|phases| phases.delivery_ms),
        restart_ms: mean(|phases| phases.restart_ms),
        compute_ms: mean(|phases| phases.compute_ms),
        stragglers_ms: mean(|phases| phases.stragglers_ms),
        commit_ms: mean(|phases| phases.commit_ms),
    }
}
