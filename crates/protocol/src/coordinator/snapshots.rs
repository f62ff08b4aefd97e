//! When to take a snapshot, who saves which slice, and how many copies of everything are left.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::fleet::Peer;
use super::placement::Ring;
use super::{Action, Context, trail};
use crate::clock::ms;
use crate::membership::HostInfo;
use crate::message::{Order, SavedSlices, ToHost};
use crate::record::Body;
use crate::saved::{Keepers, Manifest, Slice};
use crate::{HostId, JobId, Serial, Step, Time, WorkerId};

const SLICE_BYTES: std::ops::RangeInclusive<u64> = (512 << 10)..=(16 << 20);
/// Bounds a manifest, whatever size a worker gives for its state. Beyond 64 GiB, slices grow instead.
const MOST_SLICES: u64 = 4096;
/// A snapshot is due when the log is twice the state and this old, which keeps a learner's replay short...
const USUAL_AGE: Duration = ms(4_000);
/// ...and in any case at this age or this many steps, which bounds the record.
const GREATEST_AGE: Duration = ms(60_000);
const MOST_STEPS: usize = 512;
/// The most shards that a learner's lease keeps from being let go; it must start over beyond that.
const LEASED_SHARDS: usize = 4096;
/// The pause after a snapshot before one that repairs or replaces it.
const BREATHER: Duration = ms(200);

#[derive(Clone, Debug)]
struct Taking {
    manifest: Manifest,
    /// Hosts that have yet to answer, with their slices.
    writers: BTreeMap<HostId, Vec<(u32, bool)>>,
    hashes: BTreeMap<u32, u64>,
    deadline: Time,
    /// The store has the manifest, or there is no store.
    published: bool,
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

/// How well the committed steps are protected.
#[derive(Clone, Copy, Debug)]
pub struct Protection {
    /// The fewest reachable copies of any piece that is needed.
    pub copies: u32,
    /// As many as the members could keep.
    pub wanted: u32,
    /// The store has every such piece.
    pub stored: bool,
}

impl Protection {
    pub fn of(cx: &Context) -> Self {
        let record = &cx.record;
        let members = record.membership.crews.iter().filter_map(|crew| cx.fleet.get(crew.host.id));
        let wanted = cx.config.copies.min(members.clone().filter(|peer| peer.can_keep(cx.now)).count() as u32);
        let Some(snapshot) = &record.snapshot else { return Self { copies: 0, wanted, stored: false } };
        let reachable =
            members.chain(cx.fleet.awake(cx.now).map(|(peer, _)| peer)).filter(|peer| peer.goodbye.is_none());
        let reachable: FxHashSet<HostId> = reachable.map(|peer| peer.info().id).collect();
        let shards = record.log_since_snapshot().flat_map(|commit| &commit.rounds).flat_map(|round| &round.keepers);
        let left = |keepers: &Keepers| keepers.iter().filter(|host| reachable.contains(host)).count() as u32;
        Self {
            copies: snapshot.slices.iter().map(|slice| &slice.keepers).chain(shards).map(left).min().unwrap_or(0),
            wanted,
            stored: trail::stored_step(cx) == Some(record.committed),
        }
    }

    /// A step is committed only on top of what could be rebuilt. The first one also waits for the founder's
    /// snapshot to be copied.
    pub fn allows_commit(&self, cx: &Context) -> bool {
        self.stored || self.copies >= if cx.record.committed == Step(0) { self.wanted.max(1) } else { 1 }
    }
}

/// The members that a snapshot is taken from, by host: veterans on sound disks, or else the next best.
fn sources(cx: &Context) -> Vec<(HostInfo, Vec<Serial>)> {
    let record = &cx.record;
    let choose = |veterans_only: bool, even_shunned: bool| -> Vec<_> {
        let is_able = |peer: &Peer| peer.can_keep(cx.now) || (even_shunned && !peer.beat.disk_failing);
        let trusted = |worker: &WorkerId| !veterans_only || !record.newcomers.contains(worker);
        let able = record.membership.crews.iter().filter(|crew| cx.fleet.get(crew.host.id).is_some_and(is_able));
        able.map(|crew| (crew.host.clone(), Vec::from_iter(crew.workers().filter(trusted).map(|worker| worker.serial))))
            .filter(|(_, workers)| !workers.is_empty())
            .collect()
    };
    let choices = [(true, false), (false, false), (false, true)].into_iter();
    choices.map(|(veterans, shunned)| choose(veterans, shunned)).find(|hosts| !hosts.is_empty()).unwrap_or_default()
}

impl Snapshots {
    /// Whether any member's disk could take a snapshot.
    pub fn is_possible(cx: &Context) -> bool {
        !sources(cx).is_empty()
    }

    pub fn new(cx: &Context) -> Self {
        Self {
            state_bytes: cx.record.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes),
            ended: cx.now,
            ..Self::default()
        }
    }

    pub fn is_taking(&self) -> bool {
        self.taking.is_some()
    }

    pub fn involves(&self, host: HostId) -> bool {
        self.taking.as_ref().is_some_and(|taking| taking.writers.contains_key(&host))
    }

    pub fn needs_repair(&self, cx: &Context, protection: Protection) -> bool {
        // Another snapshot from the same few hosts would be no better than the last.
        (protection.copies < protection.wanted && (protection.copies as usize) < sources(cx).len())
            || trail::has_hole(cx)
            || self.missing.as_ref().is_some_and(|(_, at)| *at > self.ended + 10 * BREATHER)
    }

    /// Called at a commit, before it is announced, so that workers copy their slices while they compute.
    /// `protection` is as it was just before, if the commit changed no membership.
    pub fn consider(&mut self, cx: &mut Context, protection: Option<Protection>) {
        if self.is_taking() || cx.since(self.ended) < BREATHER {
            return;
        }
        let (steps, bytes) =
            cx.record.log_since_snapshot().fold((0, 0), |(n, bytes), commit| (n + 1, bytes + commit.bytes()));
        let age = cx.since(self.ended);
        // While a learner holds on to the log, a snapshot frees nothing, and takes the disks that it reads from.
        let is_worth =
            bytes >= 2 * self.state_bytes && cx.fleet.awake(cx.now).all(|(peer, _)| peer.beat.lease.is_none());
        let long = (age >= USUAL_AGE && is_worth) || age >= GREATEST_AGE || steps >= MOST_STEPS;
        if long || self.needs_repair(cx, protection.unwrap_or_else(|| Protection::of(cx))) {
            self.order_from_members(cx);
        }
    }

    /// Orders a snapshot of the newest step, unless one is being taken or has just failed.
    pub fn order_from_members(&mut self, cx: &mut Context) {
        if self.is_taking() || cx.since(self.ended) < BREATHER * self.failures.min(10) {
            return;
        }
        self.order(cx, sources(cx));
    }

    /// Initial states differ, so snapshot 0 is one worker's.
    pub fn found(&mut self, cx: &mut Context) {
        // Hosts that hold a job which an empty ledger has forgotten get the time to say so.
        let settled = cx.config.embedded || cx.fleet.iter().any(|peer| cx.since(peer.connected) >= ms(500));
        let present: usize = cx.fleet.awake(cx.now).map(|(_, roster)| roster.alive.len()).sum();
        let waiting = self.is_taking() || cx.since(self.ended) < BREATHER * self.failures.min(10);
        if waiting || !settled || present < cx.record.limits.min_workers as usize {
            return;
        }
        let able = cx.fleet.awake(cx.now).filter(|(peer, _)| peer.can_keep(cx.now));
        let founders = able.filter_map(|(peer, roster)| Some((peer, roster.founder?)));
        if let Some((peer, (serial, bytes))) = founders.min_by_key(|(peer, _)| peer.connected) {
            self.state_bytes = bytes;
            self.order(cx, vec![(peer.info().clone(), vec![serial])]);
        }
    }

    fn order(&mut self, cx: &mut Context, sources: Vec<(HostInfo, Vec<Serial>)>) {
        if sources.is_empty() {
            return;
        }
        let (id, new_job) = (cx.random(), JobId(cx.random()));
        let mut ring = Ring::new(sources.iter().map(|(host, _)| host), id);
        let slice_bytes = (self.state_bytes / ring.len() as u64).clamp(*SLICE_BYTES.start(), *SLICE_BYTES.end());
        let count = self.state_bytes.div_ceil(slice_bytes).clamp(1, MOST_SLICES) as u32;
        // Two copies at least, since comparing them is what keeps a drifted replica out of a snapshot.
        let copies = cx.config.copies.max(2);
        let slices: Vec<_> = (0..count).map(|_| Slice { hash: 0, keepers: ring.place(copies) }).collect();
        let stored = cx.config.store.is_some();
        let mut writers: BTreeMap<HostId, Vec<(u32, bool)>> = BTreeMap::new();
        for (slice, index) in slices.iter().zip(0..) {
            for (copy, host) in slice.keepers.iter().enumerate() {
                writers.entry(*host).or_default().push((index, stored && copy == 0));
            }
        }
        let (step, witness) = (cx.record.committed, slices[0].keepers.len() == 1);
        for (host, from) in sources {
            if let Some(slices) = writers.get(&host.id).cloned() {
                cx.send(host.id, ToHost::Order(Order { snapshot: id, step, count, slices, from, witness }));
            }
        }
        let record = &cx.record;
        let manifest = Manifest {
            job: record.job.unwrap_or(new_job),
            id,
            index: record.head.index,
            step,
            epoch: record.epoch(),
            disks: record.membership.disks(),
            attempt: record.last_committed,
            cursor: record.cursor.clone(),
            pace: record.pace,
            slices,
            stored,
            trailed: cx.config.store_trails,
            ..Manifest::default()
        };
        // A step's wait, and 20 MB/s, doubled after each failure so that a slow disk gets there in the end.
        let allowed = ms(5_000) + ms(record.typical_ms.into()) * 2 + ms(self.state_bytes / 20_000);
        let deadline = cx.now + allowed * (1 << self.failures.min(4));
        self.taking = Some(Taking { manifest, writers, hashes: BTreeMap::new(), deadline, published: !stored });
    }

    pub fn handle_saved(&mut self, cx: &mut Context, host: HostId, snapshot: u64, saved: Option<SavedSlices>) {
        let Some(taking) = self.taking.as_mut().filter(|taking| taking.manifest.id == snapshot) else { return };
        let Some(slices) = taking.writers.remove(&host) else { return };
        let whole =
            |saved: &SavedSlices| slices.iter().all(|(index, _)| saved.hashes.iter().any(|(saved, _)| saved == index));
        let Some(saved) = saved.filter(whole) else {
            return self.give_up(cx, format!("{} could not save its slices", cx.fleet.name(host)));
        };
        let mut agreed = taking.hashes.is_empty() || taking.manifest.bytes == saved.state_bytes;
        (taking.manifest.bytes, taking.manifest.model) = (saved.state_bytes, saved.model);
        for (index, hash) in saved.hashes {
            agreed &= *taking.hashes.entry(index).or_insert(hash) == hash;
        }
        if !agreed {
            self.disputed = true;
            return self.give_up(cx, "copies of a slice differ".into());
        }
        if taking.writers.is_empty() {
            taking.manifest.slices.iter_mut().zip(taking.hashes.values()).for_each(|(slice, hash)| slice.hash = *hash);
            if !taking.published {
                cx.out.push_back(Action::StoreManifest(Arc::new(taking.manifest.clone())));
            }
        }
    }

    pub fn handle_stored(&mut self, snapshot: u64) {
        self.taking
            .iter_mut()
            .filter(|taking| taking.manifest.id == snapshot)
            .for_each(|taking| taking.published = true);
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

    pub fn give_up(&mut self, cx: &mut Context, why: String) {
        if let Some(taking) = self.taking.take() {
            cx.note(format!("gave up the snapshot of step {}: {why}", taking.manifest.step));
            (self.ended, self.failures, self.last_failure) = (cx.now, self.failures + 1, Some(why));
        }
    }

    /// The entry for a snapshot that is now saved.
    pub fn decide(&mut self, cx: &Context) -> Option<Body> {
        let manifest =
            self.taking.as_ref().filter(|taking| taking.writers.is_empty() && taking.published)?.manifest.clone();
        let mut shards = 0;
        let affordable = cx.record.log.iter().rev().take_while(|commit| {
            shards += 1 + commit.rounds.iter().map(|round| round.keepers.len()).sum::<usize>();
            shards <= LEASED_SHARDS
        });
        let oldest = affordable.last().map_or(manifest.step, |commit| Step(commit.step.0 - 1));
        let leases = cx.fleet.awake(cx.now).filter_map(|(peer, _)| peer.beat.lease).filter(|lease| *lease >= oldest);
        // One step of slack, for a learner whose lease is still on its way.
        let keep_from = leases.chain([Step(manifest.step.0.saturating_sub(1))]).min()?;
        Some(Body::Snapshot {
            keep_from: keep_from.max(cx.record.keep_from).min(manifest.step),
            manifest: Arc::new(manifest),
        })
    }

    pub fn handle_recorded(&mut self, now: Time) {
        *self = Self { ended: now, state_bytes: self.state_bytes, ..Self::default() };
    }
}
