//! `/metrics`. Only the series that begin with `instep_host_` name a host, so a fleet whose names change all day can drop them.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use instep_protocol::removal::RemovalCause;
use instep_protocol::status::{HostStatus, NetworkCounts, Status, StepTimes, WorkerState};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use super::ScalarHistory;
use crate::Figures;
use crate::figures::Parts;

type Label = [(&'static str, &'static str); 1];
type Named = [(&'static str, String); 1];

/// What accumulates over the steps that this process has led.
pub struct Totals {
    steps: Histogram,
    parts: Family<Label, Counter<f64, AtomicU64>>,
    /// By the name of a host that is connected.
    straggled_s: BTreeMap<String, f64>,
}

impl Default for Totals {
    fn default() -> Self {
        // From 1 ms to three minutes, two buckets to a doubling.
        Self {
            steps: Histogram::new(exponential_buckets(1e-3, 2f64.sqrt(), 36)),
            parts: Family::default(),
            straggled_s: BTreeMap::new(),
        }
    }
}

impl Totals {
    pub fn observe(&mut self, steps: &[StepTimes], status: &Status) {
        let earlier = std::mem::take(&mut self.straggled_s);
        let so_far = |host: &HostStatus| (host.name.clone(), earlier.get(&host.name).copied().unwrap_or(0.));
        self.straggled_s = status.hosts.iter().map(so_far).collect();
        for step in steps {
            self.steps.observe(Parts::of(step).total() / 1e3);
            for (part, ms) in Parts::of(step).named() {
                self.parts.get_or_create(&[("part", part)]).inc_by(ms / 1e3);
            }
            if let Some(seconds) = self.straggled_s.get_mut(&step.straggler) {
                *seconds += step.straggle_ms / 1e3;
            }
        }
    }
}

pub fn render(status: &Status, figures: Option<&Figures>, totals: &Totals, scalars: &ScalarHistory) -> String {
    let mut registry = Registry::with_prefix("instep");
    let mut gauge = |name: &str, help: &str, value: f64| registry.register(name, help, ConstGauge::new(value));
    gauge("leader", "1 on the leader, 0 on a standby", status.leading.into());
    gauge("recovering", "1 while a new leader finds out where the job stands", status.recovering.into());
    if !status.recovering {
        gauge("committed_step", "The newest committed step", status.committed.0 as f64);
        gauge("agreed_step", "The newest agreed step, which may not be saved yet", status.agreed.0 as f64);
    }
    gauge("generation", "Rises when an operator accepts a loss or changes the store", status.generation.0.into());
    gauge("epoch", "The current epoch", status.epoch.0 as f64);
    gauge("term", "The current leader's term", status.term.0 as f64);
    gauge("members", "Workers in the current epoch", status.members.len() as f64);
    gauge("min_workers", "No step runs with fewer members", status.min_workers.into());
    gauge("finished", "1 once the job has finished", status.finished.into());
    gauge("stopped", "1 once an operator has stopped the job before it finished", status.stopped.into());
    if let Some(step) = status.snapshot {
        gauge("snapshot_step", "The step of the newest snapshot", step.0 as f64);
    }
    if let Some(figures) = figures {
        gauge("goodput", "Estimated share of able workers' time spent computing the recent steps", figures.goodput);
    }
    // A standby would report zeros for these, and set off alarms.
    if status.leading {
        let failing = status.hosts.iter().filter(|host| host.disk_failing).count();
        gauge("since_commit_seconds", "Since the last commit", status.since_commit_ms as f64 / 1e3);
        gauge("commit_lag_seconds", "The age of the oldest step that is not saved", status.commit_lag_ms as f64 / 1e3);
        gauge("save_interval_seconds", "--save-every, or 0 with a log", status.save_interval_ms as f64 / 1e3);
        gauge(
            "commit_lag_steps",
            "Agreed steps that are not saved",
            status.agreed.0.saturating_sub(status.committed.0) as f64,
        );
        gauge("warnings", "Warnings that `instep status` shows", status.warnings.len() as f64);
        gauge("copies", "The fewest copies on reachable hosts of any piece that is needed", status.copies.into());
        gauge("data_lost", "1 while a committed step can't be rebuilt", status.data_lost.into());
        if status.store.is_some() {
            gauge("stored", "1 while the store alone could rebuild every committed step", status.stored.into());
        }
        gauge("failed_snapshots", "Snapshots given up since the last that was saved", status.failed_snapshots.into());
        gauge("hosts", "Hosts that are connected", status.hosts.len() as f64);
        gauge("failing_disks", "Hosts that can't write to their disks", failing as f64);
        if let Some(last) = &status.last_mismatch {
            gauge("last_mismatch_step", "The step of the newest mismatch", last.step.0 as f64);
        }
        registry.register("mismatches", "Mismatches that this leader has found", ConstCounter::new(status.mismatches));
        registry.register("workers", "Workers by what they are doing", workers(status));
        registry.register("scalar", "The newest value of each single number that the loop submits", latest(scalars));
        register_hosts(registry.sub_registry_with_prefix("host"), status, totals);
    }
    let NetworkCounts { sent_bytes, received_bytes, .. } = status.network;
    registry.register(
        "coordinator_sent_bytes",
        "To hosts, operators and other coordinators",
        ConstCounter::new(sent_bytes),
    );
    registry.register("coordinator_received_bytes", "From them", ConstCounter::new(received_bytes));
    let drifted = ConstCounter::new(removed(status, RemovalCause::Drift) + removed(status, RemovalCause::Tie));
    registry.register("drifted_workers", "Members that had to reload because the states differed", drifted);
    registry.register("removals", "Members that this coordinator has removed", removals(status));
    registry.register("samples", "Samples in committed steps", ConstCounter::new(status.samples));
    registry.register("step_seconds", "From one agreed step to the next", totals.steps.clone());
    registry.register("step_part_seconds", "Where the steps' time went", totals.parts.clone());
    let mut text = String::new();
    // Writing to a string can't fail.
    encode(&mut text, &registry).ok();
    text
}

/// Hosts that share a name are added up.
fn register_hosts(registry: &mut Registry, status: &Status, totals: &Totals) {
    let mut counter = |name: &str, help: &str, count: fn(&HostStatus) -> u64| {
        let family = Family::<Named, Counter>::default();
        // A new leader has zeros until a host's first heartbeat, which would pass for a restart.
        for host in status.hosts.iter().filter(|host| host.network.messages > 0) {
            family.get_or_create(&named("host", &host.name)).inc_by(count(host));
        }
        registry.register(name, help, family);
    };
    counter("sent_bytes", "To other hosts and the coordinators", |host| host.network.sent_bytes);
    counter("received_bytes", "From other hosts and the coordinators", |host| host.network.received_bytes);
    counter("store_written_bytes", "Of the log and snapshots", |host| host.storage.store_written_bytes);
    counter("store_read_bytes", "Of the log and snapshots", |host| host.storage.store_read_bytes);
    counter("disk_written_bytes", "Of the log and snapshots", |host| host.storage.disk_written_bytes);

    let mut gauge = |name: &str, help: &str, value: fn(&HostStatus) -> f64| {
        let family = Family::<Named, Gauge<f64, AtomicU64>>::default();
        for host in &status.hosts {
            family.get_or_create(&named("host", &host.name)).inc_by(value(host));
        }
        registry.register(name, help, family);
    };
    gauge("workers", "Its workers, whether members or not", |host| host.workers.len() as f64);
    gauge("silent_seconds", "Since the leader last heard it", |host| host.silent_ms as f64 / 1e3);
    gauge("disk_failing", "1 while it can't write to its disk", |host| host.disk_failing.into());

    let straggled = Family::<Named, Counter<f64, AtomicU64>>::default();
    for (host, seconds) in &totals.straggled_s {
        straggled.get_or_create(&named("host", host)).inc_by(*seconds);
    }
    registry.register(
        "straggler_seconds",
        "How long the first host has waited in steps in which this one was last",
        straggled,
    );
}

/// The encoder writes a label's value as it is.
fn named(label: &'static str, value: &str) -> Named {
    [(label, value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n"))]
}

fn removed(status: &Status, cause: RemovalCause) -> u64 {
    status.removals_by_cause.get(&cause).copied().unwrap_or(0)
}

/// Every cause has a series from the start, or `increase` would miss its first removal.
fn removals(status: &Status) -> Family<Label, Counter> {
    let family = Family::<Label, Counter>::default();
    for (cause, name) in RemovalCause::NAMES {
        family.get_or_create(&[("cause", name)]).inc_by(removed(status, cause));
    }
    family
}

fn latest(scalars: &ScalarHistory) -> Family<Named, Gauge<f64, AtomicU64>> {
    let family = Family::<_, Gauge<f64, AtomicU64>>::default();
    for (name, value) in scalars.latest() {
        family.get_or_create(&named("name", name)).set(value);
    }
    family
}

fn workers(status: &Status) -> Family<Label, Gauge> {
    let family = Family::<Label, Gauge>::default();
    for state in WorkerState::ALL {
        let workers = status.hosts.iter().flat_map(|host| &host.workers);
        let count = workers.filter(|(_, theirs)| *theirs == state).count();
        family.get_or_create(&[("state", state.name())]).set(count as i64);
    }
    family
}
