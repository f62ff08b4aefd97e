//! One attempt as the leader sees it: tensors become ready, are cut into rounds, the attempt is sealed, hosts vote.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Context;
use super::foresight::{Foresight, Hindsight};
use super::placement::Ring;
use super::uncut::Uncut;
use crate::audit::{Audit, Finding};
use crate::catalogue::Catalogue;
use crate::membership::Membership;
use crate::message::{Cadence, Progress, ToHost};
use crate::piece::SHARD_BYTES;
use crate::saved::{Commit, Extent, RoundPlan};
use crate::tensor::Key;
use crate::trace::{RoundTrace, Trace};
use crate::{HostId, Time, WorkerId};

/// A round that nobody waits for is not worth its messages below this size.
const SMALLEST_ROUND: u64 = 128 << 10;
/// Nor, until near the end, below one in this many of the last step's bytes.
const EARLY_ROUNDS: u64 = 5;

#[derive(Clone, Copy, Debug, Default)]
struct Seat {
    closed: bool,
    vote: Option<u64>,
}

/// The tensors that are expected and not yet ready everywhere.
#[derive(Clone, Debug)]
struct Forecast {
    outstanding: BTreeSet<Key>,
    bytes: u64,
    /// They are announced as the last round once they are this small.
    tail: u64,
    /// Once they are: all of that round's tensors.
    announced: Option<Vec<Key>>,
}

#[derive(Clone, Debug)]
pub struct Negotiation {
    seats: FxHashMap<HostId, Seat>,
    cadence: Cadence,
    ring: Ring,
    /// Hosts that keep nothing in this attempt.
    excused: Vec<HostId>,
    /// On how many hosts each tensor is ready, until it is ready on all.
    partial: FxHashMap<Key, usize>,
    uncut: Uncut,
    uncut_since: Time,
    wanted: FxHashSet<Key>,
    last_cut: Time,
    /// The bytes that are still to come, if this step is like the last.
    expected: u64,
    forecast: Option<Forecast>,
    pub hindsight: Hindsight,
    rounds: Vec<RoundPlan>,
    closed: usize,
    votes: usize,
    sealed: bool,
    pub audit: Audit,
    /// The audit's outcome, once every host has closed.
    pub finding: Option<Finding>,
    pub leaving: BTreeSet<WorkerId>,
    pub trace: Trace,
    pub membership: Arc<Membership>,
    pub samples: u64,
}

impl Negotiation {
    pub fn new(cx: &Context, catalogue: &Catalogue, foresight: &Foresight) -> Self {
        let forecast = foresight.forecast().and_then(|(keys, tail)| {
            Some(Forecast {
                outstanding: keys.iter().copied().collect(),
                bytes: sizes(catalogue, keys)?.0,
                tail,
                announced: None,
            })
        });
        let hosts = || cx.record.membership.crews.iter().map(|crew| &crew.host);
        let can_keep = |host: HostId| cx.fleet.get(host).is_none_or(|peer| peer.can_keep(cx.now));
        // With no sound disk at all, every host must try: the step waits rather than go unsaved.
        let none_can = !hosts().any(|host| can_keep(host.id));
        Self {
            seats: hosts().map(|host| (host.id, Seat::default())).collect(),
            cadence: Cadence::of(hosts().count()),
            ring: Ring::new(hosts().filter(|host| none_can || can_keep(host.id)), cx.record.attempt.hash),
            excused: hosts().map(|host| host.id).filter(|host| !none_can && !can_keep(*host)).collect(),
            partial: FxHashMap::default(),
            uncut: Uncut::default(),
            uncut_since: cx.now,
            wanted: FxHashSet::default(),
            last_cut: Time::ZERO,
            expected: cx.record.log.back().map_or(0, |commit| commit.bytes()),
            forecast,
            hindsight: Hindsight::default(),
            rounds: Vec::new(),
            closed: 0,
            votes: 0,
            sealed: false,
            audit: Audit::default(),
            finding: None,
            leaving: BTreeSet::new(),
            trace: Trace { epoch: cx.record.epoch(), opened: cx.now, ..Trace::default() },
            membership: cx.record.membership.clone(),
            samples: cx.record.deal.total(),
        }
    }

    pub fn handle_progress(&mut self, cx: &mut Context, catalogue: &mut Catalogue, host: HostId, progress: Progress) {
        let hosts = self.seats.len();
        if progress.declined == Some(self.rounds.len().wrapping_sub(1) as u32) {
            self.withdraw(cx);
        }
        if self.seats.get(&host).is_none_or(|seat| seat.closed) {
            return;
        }
        let (mut unknown, complete) = (Vec::new(), self.hindsight.keys.len());
        if self.uncut.keys().is_empty() {
            self.uncut_since = cx.now;
        }
        for key in progress.ready {
            let count = self.partial.entry(key).or_default();
            if *count == 0 && catalogue.touch(key).is_none() {
                unknown.push(key);
            }
            *count += 1;
            if *count == hosts {
                self.complete(key, catalogue.get(key).map_or(0, |listing| listing.payload), progress.closed.is_some());
            }
        }
        if !unknown.is_empty() {
            cx.send(host, ToHost::Describe(unknown));
        }
        let news = self.hindsight.keys.len() > complete || !progress.wanted.is_empty() || progress.closed.is_some();
        self.hindsight.waited |= !progress.wanted.is_empty();
        self.wanted.extend(progress.wanted);
        if let Some(closing) = progress.closed {
            self.seats.insert(host, Seat { closed: true, vote: None });
            self.closed += 1;
            self.audit.merge(closing.audit);
            self.leaving.extend(closing.leaving.into_iter().map(|serial| WorkerId { host, serial }));
            self.trace.closed.push((host, cx.now));
            if self.closed == hosts {
                self.finding = Some(self.audit.judge(&cx.record));
            }
        }
        if news {
            self.advance(cx, catalogue);
        }
    }

    /// A tensor is ready on every host.
    fn complete(&mut self, key: Key, bytes: u64, in_last_report: bool) {
        self.partial.remove(&key);
        self.hindsight.keys.push(key);
        self.hindsight.tail += if in_last_report { bytes } else { 0 };
        let Some(forecast) = self.forecast.as_mut().filter(|forecast| forecast.outstanding.contains(&key)) else {
            return self.uncut.push(key);
        };
        forecast.outstanding.remove(&key);
        forecast.bytes -= bytes.min(forecast.bytes);
        if forecast.announced.is_none() {
            self.uncut.push(key);
        }
        if forecast.outstanding.is_empty() {
            self.forecast = None;
        }
    }

    /// Takes the foreseen round back. A host has declined it, so none can have finished any of it.
    fn withdraw(&mut self, cx: &mut Context) {
        let forecast = self.forecast.take_if(|forecast| forecast.announced.is_some());
        let (Some(Forecast { outstanding, announced: Some(keys), .. }), Some(plan)) =
            (forecast, self.rounds.last_mut())
        else {
            return;
        };
        *plan = RoundPlan::default();
        keys.into_iter().filter(|key| !outstanding.contains(key)).for_each(|key| self.uncut.push(key));
        self.trace.rounds.pop();
        cx.send_to_members(ToHost::Withdraw { attempt: cx.record.attempt, index: self.rounds.len() as u32 - 1 });
    }

    /// Cuts a round if one is due, and seals the attempt after the last.
    pub fn advance(&mut self, cx: &mut Context, catalogue: &Catalogue) {
        // Nothing follows a foreseen round until it is sure, and a signature may be on its way.
        let unsure = self.forecast.as_ref().is_some_and(|forecast| forecast.announced.is_some());
        let Some(payload) = self.uncut.payload(catalogue).filter(|_| !unsure) else { return };
        let last = self.state_hash().is_some() && self.partial.is_empty();
        let wanted = self.uncut.keys().iter().any(|key| self.wanted.contains(key));
        let is_near = |forecast: &Forecast| {
            (1..=forecast.tail).contains(&forecast.bytes) && self.closed == 0 && self.wanted.is_empty()
        };
        let foresee = self.forecast.as_ref().is_some_and(is_near);
        // Only the last round is waited for, and every round costs hosts x hosts messages. So the others are few, but
        // start early enough for a slow network to finish them, and shrink towards the end.
        let worth = (self.expected / 2).min(cx.record.log.back().map_or(0, |commit| commit.bytes()) / EARLY_ROUNDS);
        let ripe = payload >= SMALLEST_ROUND
            && (foresee || (payload >= worth && cx.since(self.last_cut) >= self.cadence.batching));
        if !self.uncut.keys().is_empty() && (last || wanted || ripe || payload >= SHARD_BYTES) {
            let keys = self.uncut.take();
            self.cut(cx, catalogue, keys, last);
        }
        if let Some(forecast) = self.forecast.as_mut().filter(|_| foresee) {
            let keys: Vec<Key> = self.uncut.take().into_iter().chain(forecast.outstanding.iter().copied()).collect();
            forecast.announced = Some(keys.clone());
            self.cut(cx, catalogue, keys, true);
        }
        if let Some(state_hash) = self.state_hash().filter(|_| last && !self.sealed) {
            (self.sealed, self.trace.sealed) = (true, cx.now);
            let storer = self.ring.place(1)[0];
            let excused = self.excused.clone();
            cx.send_to_members(ToHost::Seal { attempt: cx.record.attempt, excused, storer, state_hash });
        }
    }

    fn cut(&mut self, cx: &mut Context, catalogue: &Catalogue, keys: Vec<Key>, last: bool) {
        let (payload, table) = sizes(catalogue, &keys).unwrap_or_default();
        // A put to a bucket takes longer the larger it is, whereas a file in a directory costs its syncs.
        let is_bucket = cx.config.store.as_ref().is_some_and(|url| url.starts_with("s3:"));
        let urgent = last && is_bucket && !cx.config.store_trails;
        let keepers = (0..Extent::shards_for(payload, urgent)).map(|_| self.ring.place(cx.config.copies)).collect();
        let plan = RoundPlan { payload, table, keepers };
        let (attempt, index) = (cx.record.attempt, self.rounds.len() as u32);
        self.rounds.push(plan.clone());
        let (ready, tensors) = (self.uncut_since, keys.len() as u32);
        self.trace.rounds.push(RoundTrace { ready, announced: cx.now, tensors, bytes: payload });
        (self.last_cut, self.expected) = (cx.now, self.expected.saturating_sub(plan.bytes()));
        cx.send_to_members(ToHost::Round { attempt, index, keys, plan });
    }

    pub fn handle_vote(&mut self, now: Time, host: HostId, digest: u64) {
        let Some(seat) = self.seats.get_mut(&host).filter(|seat| self.sealed && seat.vote.is_none()) else { return };
        seat.vote = Some(digest);
        self.votes += 1;
        self.trace.voted.push((host, now));
    }

    pub fn is_voted(&self) -> bool {
        self.votes == self.seats.len()
    }

    /// The commit, if every host has voted for the same results.
    pub fn commit(&self, cx: &Context) -> Option<Arc<Commit>> {
        let digest = self.seats.values().next()?.vote?;
        let unanimous = self.seats.values().all(|seat| seat.vote == Some(digest));
        let seal = cx.record.seal(self.rounds.clone(), self.state_hash()?, cx.waits_for_store());
        unanimous.then(|| Arc::new(Commit { digest: Some(digest), ..seal }))
    }

    /// The hash of the whole state before the step, once all members agree on it.
    fn state_hash(&self) -> Option<u64> {
        match self.finding {
            Some(Finding::Agreed(hash)) => Some(hash),
            _ => None,
        }
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed
    }

    pub fn has_rounds(&self) -> bool {
        !self.rounds.is_empty()
    }

    pub fn has_closed(&self, host: HostId) -> bool {
        self.seats.get(&host).is_some_and(|seat| seat.closed)
    }

    pub fn has_voted(&self, host: HostId) -> bool {
        self.seats.get(&host).is_some_and(|seat| seat.vote.is_some())
    }

    /// Every member has called `commit`, and not with the same tensors.
    pub fn is_contradictory(&self) -> bool {
        self.closed == self.seats.len() && !self.partial.is_empty()
    }

    /// A tensor that some hosts have ready and others don't.
    pub fn awaited_tensor(&self) -> Option<Key> {
        self.partial.keys().min_by_key(|key| (!self.wanted.contains(key), **key)).copied()
    }
}

/// The payload and the table of a round of these tensors, if all are in the catalogue.
fn sizes(catalogue: &Catalogue, keys: &[Key]) -> Option<(u64, u64)> {
    keys.iter().try_fold((0u64, 0), |(payload, table), key| {
        catalogue.get(*key).map(|listing| (payload.saturating_add(listing.payload), table + listing.table))
    })
}
