//! The CPU and memory of the runtime's own processes. What its library costs inside a worker is not told apart.

use std::collections::HashMap;
use std::ops::Range;

use instep_workload::events::{Event, Record, Role};
use serde::Serialize;

use crate::figures::rounded;

/// A process whose last sample is older than this is taken to be gone. Agents are sampled every five seconds.
const FRESH_US: u64 = 6_000_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Usage {
    pub leader: Cost,
    pub standbys: Cost,
    pub etcd: Cost,
    pub agents: Cost,
    pub total: Cost,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Cost {
    /// Averaged over the run.
    pub cpu_cores: f64,
    /// Of all these processes together. Resident memory includes what an agent shares with its workers.
    pub peak_mib: f64,
    pub largest_process_mib: f64,
}

impl Usage {
    pub fn of(events: &[Record], window: &Range<u64>) -> Self {
        let cost = |role| Cost::of(events, window, role);
        Self {
            leader: cost(Some(Role::Leader)),
            standbys: cost(Some(Role::Standby)),
            etcd: cost(Some(Role::Etcd)),
            agents: cost(Some(Role::Agent)),
            total: cost(None),
        }
    }
}

impl Cost {
    fn of(events: &[Record], window: &Range<u64>, wanted: Option<Role>) -> Self {
        let mut last: HashMap<(&str, bool), (u64, u32, f64, u64)> = HashMap::new();
        let (mut used_s, mut peak, mut largest, mut summed_us) = (0.0, 0, 0, 0);
        let mut resident = |last: &HashMap<_, (u64, u32, f64, u64)>, now_us: u64| {
            let fresh = last.values().filter(|(then_us, ..)| then_us + FRESH_US > now_us);
            peak = peak.max(fresh.map(|(.., bytes)| bytes).sum::<u64>());
        };
        for Record { t_us, event } in events.iter().filter(|record| record.t_us <= window.end + FRESH_US) {
            let Event::Usage { role, name, pid, cpu_s, rss_bytes } = event else { continue };
            if *t_us > summed_us + FRESH_US / 6 {
                resident(&last, *t_us);
                summed_us = *t_us;
            }
            // A coordinator changes roles, so its samples are followed even while they don't count.
            let counts = wanted.is_none_or(|wanted| wanted == *role);
            let bytes = if counts { *rss_bytes } else { 0 };
            largest = largest.max(bytes);
            // A process that was started again takes the place of the one before.
            let before = last.insert((name, *role == Role::Etcd), (*t_us, *pid, *cpu_s, bytes));
            if let Some((then_us, _, then_s, _)) = before.filter(|(_, then_pid, ..)| counts && then_pid == pid) {
                let within_us = window.end.min(*t_us).saturating_sub(window.start.max(then_us));
                used_s += (cpu_s - then_s) * within_us as f64 / (t_us - then_us).max(1) as f64;
            }
        }
        resident(&last, summed_us);
        let mib = |bytes: u64| rounded(bytes as f64 / f64::from(1 << 20));
        let cpu_cores = rounded(used_s * 1e6 / (window.end - window.start).max(1) as f64);
        Self { cpu_cores, peak_mib: mib(peak), largest_process_mib: mib(largest) }
    }
}
