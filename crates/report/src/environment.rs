//! What a run's surroundings did to it: the store, the hypervisor, and the host that the others waited for.

use std::collections::BTreeMap;

use instep_check::Commit;
use instep_workload::events::{Event, Record, StoreTraffic};
use serde::Serialize;

use crate::account::Account;
use crate::figures::rounded;

/// What the job asked of the drill's own store between the start and the end.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StoreUse {
    pub puts_per_s: f64,
    /// Gets, listings and deletions too.
    pub requests_per_s: f64,
    pub bytes_put: u64,
    pub bytes_got: u64,
    /// The most that it held at any sample.
    pub bytes_held: u64,
}

impl StoreUse {
    /// `None` if there was no store, or an external one.
    pub fn of(events: &[Record], duration_s: f64) -> Option<Self> {
        let samples =
            events.iter().filter_map(|it| if let Event::Store(traffic) = it.event { Some(traffic) } else { None });
        let samples: Vec<StoreTraffic> = samples.collect();
        let total = |part: fn(&StoreTraffic) -> u64| samples.iter().map(part).sum::<u64>();
        let per_s = |count: u64| rounded(count as f64 / duration_s.max(1e-3));
        (!samples.is_empty()).then(|| Self {
            puts_per_s: per_s(total(|traffic| traffic.puts)),
            requests_per_s: per_s(total(|traffic| traffic.requests)),
            bytes_put: total(|traffic| traffic.bytes_put),
            bytes_got: total(|traffic| traffic.bytes_got),
            bytes_held: samples.iter().map(|traffic| traffic.bytes_held).max().unwrap_or(0),
        })
    }
}

/// The share of the cores' time in which a machine wanted to run and its hypervisor ran something else.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CpuSteal {
    /// Over the machines.
    pub mean: f64,
    pub worst: f64,
    pub worst_machine: u32,
}

impl CpuSteal {
    pub fn of(events: &[Record]) -> Option<Self> {
        let mut seconds: BTreeMap<u32, (f64, f64)> = BTreeMap::new();
        for record in events {
            if let Event::Cpu { machine, total_s, steal_s } = record.event
                && total_s > 0.0
            {
                let (stolen, total) = seconds.entry(machine).or_default();
                *stolen += steal_s;
                *total += total_s;
            }
        }
        let shares = || seconds.iter().map(|(&machine, (stolen, total))| (machine, stolen / total));
        let (worst_machine, worst) = shares().max_by(|one, other| one.1.total_cmp(&other.1))?;
        let mean = shares().map(|(_, share)| share).sum::<f64>() / seconds.len() as f64;
        Some(Self { mean: rounded(mean), worst: rounded(worst), worst_machine })
    }
}

/// The host for which the median worker waited longest over the whole run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SlowestHost {
    pub name: String,
    /// The share of steps in which one of its workers was the last to be ready.
    pub last_in: f64,
    /// By how much, on average over those steps.
    pub late_ms: f64,
}

impl SlowestHost {
    pub fn of(commits: &[Commit], account: &Account) -> Option<Self> {
        let mut late_ms: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
        for straggler in commits.iter().filter_map(|commit| commit.straggler.as_ref()) {
            if let Some(host) = account.workers.get(&straggler.label).and_then(|worker| worker.host.as_ref()) {
                late_ms.entry(host).or_default().push(straggler.late_ms);
            }
        }
        let total = |times: &[f64]| times.iter().sum::<f64>();
        let (name, times) = late_ms.into_iter().max_by(|one, other| total(&one.1).total_cmp(&total(&other.1)))?;
        Some(Self {
            name: name.to_owned(),
            last_in: rounded(times.len() as f64 / commits.len() as f64),
            late_ms: rounded(total(&times) / times.len() as f64),
        })
    }
}
