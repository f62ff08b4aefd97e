//! When to take a snapshot, who saves which slice, and how many copies of everything are left.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::copies::Protection;
use super::placement::Ring;
use super::retention;
use crate::clock::ms;
use crate::commit::NewSnapshot;
use crate::coordinator::Context;
use crate::coordinator::fleet::{Peer, StoreAccess};
use crate::membership::HostInfo;
use crate::message::{Order, SavedSlices, Sink, ToHost};
use crate::piece::Replicas;
use crate::saved::{MOST_PARTS, Manifest};
use crate::{HostId, Serial, Step, Time, WorkerId};

const SLICE_BYTES: std::ops::RangeInclusive<u64> = (512 << 10)..=(16 << 20);
/// Bounds a manifest, whatever size a worker gives for its state. Beyond 64 GiB, slices grow instead.
const MOST_SLICES: u64 = 4096;
/// A snapshot is due when the log is twice the state and this old, which keeps a learner's replay short...
const USUAL_AGE: Duration = ms(4_000);
/// ...and in any case at this age, or when describing the log takes this many bytes of every commit record.
const GREATEST_AGE: Duration = ms(60_000);
const USUAL_LOG_DESCRIPTION: usize = 64 << 10;
/// The pause after a snapshot before one that repairs or replaces it.
const BREATHER: Duration = ms(200);
/// How many snapshots in a row may be given up for a disk that seems stuck.
const IMPATIENT_TRIES: u32 = 3;

/// The workers that a snapshot is taken from, by host.
type Sources = Vec<(HostInfo, Vec<Serial>)>;

#[derive(Clone, Debug)]
struct Taking {
    manifest: Manifest,
    /// Hosts that have yet to answer, with their slices.
    writers: BTreeMap<HostId, Vec<(u32, bool)>>,
    hashes: BTreeMap<u32, u64>,
    deadline: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Snapshots {
    taking: Option<Taking>,
    /// When the last one was saved or given up.
    ended: Time,
    /// In a row.
    pub failures: u32,
    pub last_failure: Option<String>,
    pub state_bytes: u64,
    /// Copies of a slice differed, so a replica has drifted.
    pub disputed: bool,
    /// What a learner could get from nobody, and when it last said so.
    pub missing: Option<(String, Time)>,
}

/// The members that a snapshot is taken from, by host: veterans on hosts that can save, or else the next best.
fn sources(cx: &Context) -> Sources {
    let record = &cx.record;
    let choose = |veterans_only: bool, even_shunned: bool| -> Vec<_> {
        let is_able = |peer: &Peer| peer.can_write(cx.sink()) && (even_shunned || cx.now >= peer.shunned_until);
        let trusted = |worker: &WorkerId| !veterans_only || !record.newcomers.contains(worker);
        let able = record.membership.crews.iter().filter(|crew| cx.fleet.get(crew.host.id).is_some_and(is_able));
        able.map(|crew| (crew.host.clone(), Vec::from_iter(crew.workers().filter(trusted).map(|worker| worker.serial))))
            .filter(|(_, workers)| !workers.is_empty())
            .collect()
    };
    let choices = [(true, false), (false, false), (false, true)].into_iter();
    choices.map(|(veterans, shunned)| choose(veterans, shunned)).find(|hosts| !hosts.is_empty()).unwrap_or_default()
}

/// The newest pending step whose commit workers outside the membership wait for, and those workers by host. When the
/// last members have left, the commit may be waiting for a snapshot that only they can save.
fn flushing_sources(cx: &Context) -> Option<(Step, Sources)> {
    let able = || cx.fleet.awake(cx.now).filter(|(peer, _)| peer.can_write(cx.sink()));
    let steps = able().flat_map(|(_, roster)| &roster.flushing).map(|(_, step)| *step);
    let newest = steps.filter(|step| *step > cx.record.commit.step && *step <= cx.record.agreed).max()?;
    let hosts = able().map(|(peer, roster)| {
        let workers = roster.flushing.iter().filter(|(_, step)| *step == newest).map(|(serial, _)| *serial);
        (peer.info().clone(), Vec::from_iter(workers))
    });
    Some((newest, hosts.filter(|(_, workers)| !workers.is_empty()).collect()))
}

/// Whether a member's host is about to be able to write to the store, and would take a share of the work.
fn is_checking_stores(cx: &Context) -> bool {
    let is_checking = |peer: &Peer| match &peer.store {
        StoreAccess::Unchecked => cx.fleet.is_heard(cx.now, peer.info().id),
        StoreAccess::Checking { since, last_failure, .. } => last_failure.is_none() && cx.since(*since) < ms(2_000),
        StoreAccess::Verified | StoreAccess::Failed { .. } => false,
    };
    let mut members = cx.record.membership.crews.iter().filter_map(|crew| cx.fleet.get(crew.host.id));
    cx.sink() == Sink::Store && members.any(is_checking)
}

impl Snapshots {
    /// Whether any member's host could save a snapshot, now or once its store is checked.
    pub fn is_possible(cx: &Context) -> bool {
        !sources(cx).is_empty() || is_checking_stores(cx)
    }

    pub fn new(cx: &Context) -> Self {
        Self {
            state_bytes: cx.record.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes),
            ended: cx.now,
            ..Self::default()
        }
    }

    pub fn is_taking(&self) -> bool {
        self.taking.is_some()
    }

    /// The id in the names of the objects that are being written.
    pub fn taking_id(&self) -> Option<u64> {
        self.taking.as_ref().map(|taking| taking.manifest.id)
    }

    pub fn involves(&self, host: HostId) -> bool {
        self.taking.as_ref().is_some_and(|taking| taking.writers.contains_key(&host))
    }

    pub fn needs_repair(&self, cx: &Context, protection: Protection) -> bool {
        (cx.record.commit.store.is_none() && protection.lacks_copies)
            || !cx.store_health.damaged.is_empty()
            || protection.is_log_too_long()
            || retention::needs_snapshot(cx)
            || self.missing.as_ref().is_some_and(|(_, at)| *at > self.ended + 10 * BREATHER)
    }

    /// Called when a step is agreed, before it is announced, so that workers copy their slices while they compute.
    /// `protection` is as it was just before, if the entry changed no membership.
    pub fn consider(&mut self, cx: &mut Context, protection: Option<Protection>) {
        if self.is_taking() || cx.since(self.ended) < BREATHER {
            return;
        }
        let protection = protection.unwrap_or_else(|| Protection::of(cx));
        let logged = cx.record.commit.log_since_snapshot().map(|segment| segment.bytes());
        let bytes = logged.chain(cx.record.pending.iter().map(|step| step.bytes())).fold(0, u64::saturating_add);
        let age = cx.since(self.ended);
        let is_worth = bytes >= 2 * self.state_bytes;
        let long = (age >= USUAL_AGE && is_worth)
            || age >= GREATEST_AGE
            || protection.log_description >= USUAL_LOG_DESCRIPTION;
        if long || self.needs_repair(cx, protection) {
            self.order_from_members(cx);
        }
    }

    /// Orders a snapshot of the newest step, unless one is being taken or has just failed.
    pub fn order_from_members(&mut self, cx: &mut Context) {
        if self.is_taking() || cx.since(self.ended) < BREATHER * self.failures.min(10) || is_checking_stores(cx) {
            return;
        }
        let members = sources(cx);
        if !members.is_empty() {
            self.order(cx, members, cx.record.agreed);
        } else if let Some((step, flushing)) = flushing_sources(cx) {
            self.order(cx, flushing, step);
        }
    }

    /// No further step can be committed as things are. With a store that may only be because it isn't listed yet.
    pub fn order_repair(&mut self, cx: &mut Context, protection: Protection) {
        if cx.record.commit.store.is_none() || self.needs_repair(cx, protection) {
            self.order_from_members(cx);
        }
    }

    /// Initial states differ, so snapshot 0 is one worker's.
    pub fn found(&mut self, cx: &mut Context) {
        let present: usize = cx.fleet.awake(cx.now).map(|(_, roster)| roster.alive.len()).sum();
        let waiting = self.is_taking() || cx.since(self.ended) < BREATHER * self.failures.min(10);
        if waiting || present < cx.record.limits.min_workers as usize {
            return;
        }
        let able = cx.fleet.awake(cx.now).filter(|(peer, _)| peer.can_write(cx.sink()));
        let founders = able.filter_map(|(peer, roster)| Some((peer, roster.founder?)));
        if let Some((peer, (serial, bytes))) = founders.min_by_key(|(peer, _)| (peer.shunned_until, peer.connected)) {
            self.state_bytes = bytes;
            self.order(cx, vec![(peer.info().clone(), vec![serial])], cx.record.agreed);
        }
    }

    fn order(&mut self, cx: &mut Context, sources: Sources, step: Step) {
        if sources.is_empty() {
            return;
        }
        let id = cx.random();
        let mut ring = Ring::new(sources.iter().map(|(host, _)| host), id);
        let slice_bytes = (self.state_bytes / ring.len() as u64).clamp(*SLICE_BYTES.start(), *SLICE_BYTES.end());
        let count = self.state_bytes.div_ceil(slice_bytes).clamp(1, MOST_SLICES) as u32;
        // Two copies at least, since comparing them is what keeps a drifted replica out of a snapshot.
        let copies = cx.config.copies.max(2);
        let replicas: Vec<Replicas> = (0..count.min(MOST_PARTS)).map(|_| ring.place(copies)).collect();
        let required = cx.sink();
        let mut writers: BTreeMap<HostId, Vec<(u32, bool)>> = BTreeMap::new();
        for (index, hosts) in (0..count).zip(replicas.iter().cycle()) {
            for (copy, host) in hosts.iter().enumerate() {
                writers.entry(*host).or_default().push((index, required == Sink::Store && copy == 0));
            }
        }
        let owner = cx.record.commit.owner();
        let hash_twice = ring.len() == 1;
        for (host, from) in sources {
            if let Some(slices) = writers.get(&host.id).cloned() {
                let order = Order { owner, snapshot: id, step, count, slices, from, hash_twice, required };
                cx.send(host.id, ToHost::Order(order));
            }
        }
        let record = &cx.record;
        let (attempt, cursor) = match record.step(step).filter(|_| step < record.agreed) {
            Some(earlier) => (earlier.attempt, earlier.cursor.clone()),
            None => (record.last_agreed, record.cursor.clone()),
        };
        let pace = record.pace;
        let manifest = Manifest { owner, id, step, attempt, cursor, pace, replicas, ..Manifest::default() };
        // A step's wait, and 20 MB/s, doubled after each failure so that a slow disk gets there in the end.
        let allowed = ms(5_000) + ms(record.typical_ms.into()) * 2 + ms(self.state_bytes / 20_000);
        let deadline = cx.now + allowed * (1 << self.failures.min(4));
        self.taking = Some(Taking { manifest, writers, hashes: BTreeMap::new(), deadline });
    }

    pub fn handle_saved(&mut self, cx: &mut Context, host: HostId, snapshot: u64, saved: Option<SavedSlices>) {
        let Some(taking) = self.taking.as_mut().filter(|taking| taking.manifest.id == snapshot) else { return };
        let Some(slices) = taking.writers.remove(&host) else { return };
        let whole =
            |saved: &SavedSlices| slices.iter().all(|(index, _)| saved.hashes.iter().any(|(saved, _)| saved == index));
        let Some(saved) = saved.filter(whole) else {
            if let Some(peer) = cx.fleet.get_mut(host).filter(|_| cx.config.store.is_some()) {
                peer.store = StoreAccess::Unchecked;
            }
            return self.give_up(cx, format!("{} could not save its slices", cx.fleet.name(host)));
        };
        let mut agreed = taking.hashes.is_empty() || taking.manifest.bytes == saved.state_bytes;
        (taking.manifest.bytes, taking.manifest.model) = (saved.state_bytes, saved.model);
        for (index, hash) in saved.hashes.into_iter().filter(|(index, _)| slices.iter().any(|(it, _)| it == index)) {
            agreed &= *taking.hashes.entry(index).or_insert(hash) == hash;
        }
        if !agreed {
            self.disputed = true;
            return self.give_up(cx, "copies of a slice differ".into());
        }
        if taking.writers.is_empty() {
            taking.manifest.hashes = taking.hashes.values().copied().collect();
        }
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        let Some(taking) = &self.taking else { return };
        let is_lost = |host: &&HostId| match cx.fleet.get(**host) {
            Some(peer) => cx.since(peer.heard) > ms(300) && cx.record.membership.crew(**host).is_none(),
            None => true,
        };
        if let Some(host) = taking.writers.keys().find(is_lost) {
            self.give_up(cx, format!("{} was lost", cx.fleet.name(*host)));
        } else if cx.now > taking.deadline && !taking.writers.is_empty() {
            // Their slices go to others next time, if there are others.
            for host in taking.writers.keys().filter(|_| taking.writers.len() < cx.record.membership.crews.len()) {
                cx.fleet.get_mut(*host).into_iter().for_each(|peer| peer.shunned_until = cx.now + ms(10_000));
            }
            self.give_up(cx, "it missed its deadline".into());
        }
    }

    /// A writer's disk has not synced even a commit record, and the deadline of a large snapshot is minutes away. After
    /// a few failures only the deadline counts, so that disks which are merely busy get there in the end.
    pub fn handle_stuck_writer(&mut self, cx: &mut Context, host: HostId) {
        if self.failures < IMPATIENT_TRIES {
            self.give_up(cx, format!("the disk of {} is stuck", cx.fleet.name(host)));
        }
    }

    pub fn give_up(&mut self, cx: &mut Context, why: String) {
        if let Some(taking) = self.taking.take() {
            cx.note(format!("gave up the snapshot of step {}: {why}", taking.manifest.step));
            (self.ended, self.failures, self.last_failure) = (cx.now, self.failures + 1, Some(why));
        }
    }

    /// The snapshot that its writers have saved, and that no commit record names yet.
    pub fn saved(&self) -> Option<&Manifest> {
        self.taking.as_ref().filter(|taking| taking.writers.is_empty()).map(|taking| &taking.manifest)
    }

    /// Whether a snapshot is saved, and may be named by a record that commits the steps up to `step`.
    pub fn is_ready(&self, step: Step) -> bool {
        self.taking.as_ref().is_some_and(|taking| taking.writers.is_empty() && taking.manifest.step <= step)
    }

    pub fn ready(&self, cx: &Context, step: Step) -> Option<NewSnapshot> {
        let manifest = &self.taking.as_ref().filter(|_| self.is_ready(step))?.manifest;
        let keep_from = retention::keep_from(cx, manifest);
        Some(NewSnapshot { manifest: Arc::new(manifest.clone()), keep_from })
    }

    pub fn handle_recorded(&mut self, now: Time) {
        *self = Self { ended: now, state_bytes: self.state_bytes, ..Self::default() };
    }
}
