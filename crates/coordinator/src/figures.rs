//! What the recent steps add up to. `instep status`, the page and the metrics all show these same figures.

use std::collections::BTreeMap;

use instep_protocol::status::{Status, StepTimes};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    /// How many steps they are taken from.
    pub steps: usize,
    pub steps_per_s: f64,
    pub samples_per_s: f64,
    /// An estimate: the share of able workers' time that went into computing committed steps. A step's compute is
    /// taken to be the median time of the fastest host, since nobody tells the leader what it would take alone.
    pub goodput: f64,
    /// The mean step, part by part.
    pub mean: Parts,
    /// The hosts that were last to be ready, the costliest first.
    pub stragglers: Vec<Straggler>,
}

/// In milliseconds, as in [`StepTimes`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Parts {
    pub compute: f64,
    pub stragglers: f64,
    pub exchange: f64,
    pub ledger: f64,
    pub void: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Straggler {
    pub host: String,
    /// In how many steps it was last.
    pub times: usize,
    /// How far behind the first host it was in those, on average.
    pub behind_ms: f64,
}

impl Parts {
    pub fn of(step: &StepTimes) -> Self {
        Self {
            compute: step.compute_ms,
            stragglers: step.straggle_ms,
            exchange: step.exchange_ms,
            ledger: step.ledger_ms,
            // Before the first step there was no job to be kept waiting.
            void: if step.step.0 == 1 { 0. } else { step.void_ms },
        }
    }

    pub fn named(&self) -> [(&'static str, f64); 5] {
        let Self { compute, stragglers, exchange, ledger, void } = *self;
        [("compute", compute), ("stragglers", stragglers), ("exchange", exchange), ("ledger", ledger), ("void", void)]
    }

    pub fn total(&self) -> f64 {
        self.named().iter().map(|(_, ms)| ms).sum()
    }
}

impl Figures {
    /// `None` until this leader has committed a step.
    pub fn of(status: &Status) -> Option<Self> {
        let (steps, newest) = (&status.steps, status.steps.last()?);
        let took = |step: &StepTimes| Parts::of(step).total();
        let sum = |of: &dyn Fn(&StepTimes) -> f64| steps.iter().map(of).sum::<f64>();
        let mean = |part: fn(Parts) -> f64| sum(&|step| part(Parts::of(step))) / steps.len() as f64;

        // A job that is stuck commits no step to show it, so the open one counts once it is overdue.
        let overdue = status.since_step_ms as f64 - median(steps.iter().map(took));
        let overdue = if status.finished || status.stopped { 0. } else { overdue.max(0.) };
        let seconds = (sum(&took) + overdue).max(1e-3) / 1e3;
        // The median, because a step whose gradients were carried into a new epoch shows no compute of its own.
        let compute = median(steps.iter().map(|step| step.compute_ms));
        let used = sum(&|step| f64::from(step.members) * compute);
        let offered = sum(&|step| f64::from(step.able) * took(step)) + f64::from(newest.able) * overdue;
        Some(Self {
            steps: steps.len(),
            steps_per_s: steps.len() as f64 / seconds,
            samples_per_s: sum(&|step| step.samples as f64) / seconds,
            goodput: (used / offered.max(1e-3)).min(1.),
            mean: Parts {
                compute: mean(|parts| parts.compute),
                stragglers: mean(|parts| parts.stragglers),
                exchange: mean(|parts| parts.exchange),
                ledger: mean(|parts| parts.ledger),
                void: mean(|parts| parts.void),
            },
            stragglers: stragglers(steps),
        })
    }
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.)
}

fn stragglers(steps: &[StepTimes]) -> Vec<Straggler> {
    let mut hosts: BTreeMap<&str, (usize, f64)> = BTreeMap::new();
    for step in steps.iter().filter(|step| step.straggle_ms > 0.) {
        let (times, total) = hosts.entry(&step.straggler).or_default();
        (*times, *total) = (*times + 1, *total + step.straggle_ms);
    }
    let mut hosts: Vec<_> = hosts.into_iter().collect();
    hosts.sort_by(|(_, (_, a)), (_, (_, b))| b.total_cmp(a));
    let straggler = |(host, (times, total)): (&str, (usize, f64))| Straggler {
        host: host.into(),
        times,
        behind_ms: total / times as f64,
    };
    hosts.into_iter().take(5).map(straggler).collect()
}

#[cfg(test)]
mod tests {
    use instep_protocol::Step;

    use super::*;

    /// Ten steps of 100 ms, of which 90 are compute.
    fn calm() -> Status {
        let step = |step| StepTimes {
            step: Step(step),
            samples: 80,
            members: 10,
            able: 10,
            compute_ms: 90.,
            exchange_ms: 10.,
            ..StepTimes::default()
        };
        Status { steps: (1..=10).map(step).collect(), ..Status::default() }
    }

    fn goodput(status: &Status) -> f64 {
        (Figures::of(status).unwrap().goodput * 1e3).round() / 1e3
    }

    #[test]
    fn a_calm_job_loses_only_its_exchange_and_not_the_wait_for_its_first_workers() {
        let mut status = calm();
        status.steps[0].void_ms = 60_000.;
        let figures = Figures::of(&status).unwrap();
        assert_eq!((goodput(&status), figures.steps_per_s, figures.samples_per_s), (0.9, 10., 800.));
    }

    #[test]
    fn learners_and_void_attempts_cost_goodput_but_carried_compute_still_counts() {
        let mut status = calm();
        status.steps.iter_mut().for_each(|step| step.able = 20);
        assert_eq!(goodput(&status), 0.45);

        let mut status = calm();
        (status.steps[5].void_ms, status.steps[5].compute_ms) = (590., 0.);
        assert_eq!(goodput(&status), 0.6);
    }

    #[test]
    fn a_stuck_job_sinks_but_a_finished_one_does_not() {
        assert_eq!(goodput(&Status { since_step_ms: 1_100, ..calm() }), 0.45);
        assert_eq!(goodput(&Status { since_step_ms: 1_100, finished: true, ..calm() }), 0.9);
    }

    #[test]
    fn stragglers_are_ranked_by_what_they_cost() {
        let mut status = calm();
        for (step, (host, ms)) in status.steps.iter_mut().zip([("often", 2.), ("often", 4.), ("once", 50.)]) {
            (step.straggler, step.straggle_ms) = (host.into(), ms);
        }
        let found = Figures::of(&status).unwrap().stragglers;
        let found: Vec<_> = found.iter().map(|one| (&*one.host, one.times, one.behind_ms)).collect();
        assert_eq!(found, [("once", 1, 50.), ("often", 2, 3.)]);
    }
}
