//! One attempt as the leader sees it: tensors become ready, are cut into rounds, the attempt is sealed, hosts vote.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::fusion_queue::FusionQueue;
use super::non_finite::UnusualGradients;
use super::planner::Observation;
use crate::audit::{Audit, Finding};
use crate::catalogue::Catalogue;
use crate::coordinator::Context;
use crate::coordinator::integrity::newest_hash::AgreedHash;
use crate::coordinator::integrity::result_hash::ResultHashes;
use crate::membership::{HostMembers, Membership};
use crate::message::{Cadence, Gradients, Progress, ToHost};
use crate::non_finite::UndoRule;
use crate::piece::SHARD_BYTES;
use crate::plan::{Plan, PlannedRound};
use crate::saved::{AgreedStep, Extent, Finishes};
use crate::tensor::Key;
use crate::trace::{RoundTrace, Trace};
use crate::{HostId, Serial, Time, WorkerId};

/// A round that nobody waits for is not worth its messages below this size.
pub const SMALLEST_ROUND: u64 = 128 << 10;
/// Nor, until near the end, below one in this many of the last step's bytes.
pub const EARLY_ROUNDS: u64 = 5;

#[derive(Clone, Copy, Debug, Default)]
struct Seat {
    closed: bool,
    vote: Option<u64>,
    /// How many rounds of the plan it had started when it left that.
    left_plan: Option<u32>,
}

/// Where the attempt's rounds come from.
#[derive(Clone, Debug)]
enum Schedule {
    Planned(Arc<Plan>),
    /// The plan is cancelled, and so many hosts have yet to say how far they had got with it.
    Cancelled {
        plan: Arc<Plan>,
        awaited: usize,
    },
    Negotiated,
}

#[derive(Clone, Debug)]
pub struct Negotiation {
    seats: FxHashMap<HostId, Seat>,
    cadence: Cadence,
    /// On how many hosts each tensor is ready, until it is ready on all.
    partial: FxHashMap<Key, usize>,
    uncut: FusionQueue,
    uncut_since: Time,
    wanted: FxHashSet<Key>,
    last_cut: Time,
    /// The bytes of the last step, and those that are still to come if this one is like it.
    last_bytes: u64,
    expected: u64,
    schedule: Schedule,
    observation: Observation,
    rounds: Vec<Extent>,
    closed: usize,
    votes: usize,
    sealed: bool,
    finishes: Finishes,
    step: Option<Arc<AgreedStep>>,
    pub audit: Audit,
    /// The audit's outcome, once every host has closed.
    pub finding: Option<Finding>,
    pub leaving: BTreeSet<WorkerId>,
    pub gradients: UnusualGradients,
    /// A host has seen a result that may not be finite.
    has_non_finite: bool,
    trace: Trace,
    pub membership: Arc<Membership>,
    pub samples: u64,
    pub is_first_attempt: bool,
    work_times: FxHashMap<HostId, Vec<Duration>>,
}

impl Negotiation {
    /// `plan` has been sent to the hosts. `is_first_attempt`: no other has been made at this step.
    pub fn new(cx: &Context, plan: Option<Arc<Plan>>, is_first_attempt: bool) -> Self {
        let planned = || plan.iter().flat_map(|plan| &plan.rounds);
        let rounds = planned().map(|round| round.extent).collect();
        let trace = |round: &PlannedRound| RoundTrace {
            ready: cx.now,
            announced: cx.now,
            tensors: round.keys.len() as u32,
            bytes: round.extent.payload,
        };
        let traces = planned().map(trace).collect();
        let hosts = || cx.job.membership.hosts.iter().map(|crew| &crew.host);
        let last_bytes = cx.job.step_bytes().unwrap_or(0);
        Self {
            seats: hosts().map(|host| (host.id, Seat::default())).collect(),
            cadence: Cadence::of(hosts().count()),
            partial: FxHashMap::default(),
            uncut: FusionQueue::default(),
            uncut_since: cx.now,
            wanted: FxHashSet::default(),
            last_cut: Time::ZERO,
            last_bytes,
            expected: last_bytes,
            schedule: plan.map_or(Schedule::Negotiated, Schedule::Planned),
            observation: Observation { is_first_attempt, ..Observation::default() },
            rounds,
            closed: 0,
            votes: 0,
            has_non_finite: false,
            sealed: false,
            finishes: Finishes::default(),
            step: None,
            audit: Audit::default(),
            finding: None,
            leaving: BTreeSet::new(),
            gradients: UnusualGradients::new(),
            trace: Trace { epoch: cx.job.epoch(), opened: cx.now, rounds: traces, ..Trace::default() },
            membership: cx.job.membership.clone(),
            samples: cx.job.assignment.total(),
            is_first_attempt,
            work_times: FxHashMap::default(),
        }
    }

    pub fn handle_progress(
        &mut self,
        cx: &mut Context,
        catalogue: &mut Catalogue,
        results: &mut ResultHashes,
        host: HostId,
        progress: Progress,
    ) {
        let Some(seat) = self.seats.get(&host).copied() else { return };
        // A host that has closed has nothing more to say, unless it was following a plan that is now cancelled.
        let left_plan =
            progress.left_plan.filter(|_| seat.left_plan.is_none() && !self.is_negotiated() && !self.sealed);
        if seat.closed && left_plan.is_none() {
            return;
        }
        let complete = self.uncut.keys().len();
        self.count_ready(cx, catalogue, host, progress.ready);
        if let Some(started) = left_plan {
            self.handle_left_plan(cx, catalogue, host, started);
        }
        let has_news = self.uncut.keys().len() > complete || !progress.wanted.is_empty() || left_plan.is_some();
        let news = has_news || progress.closed.is_some();
        self.observation.waited |= !progress.wanted.is_empty();
        self.wanted.extend(progress.wanted);
        if let Some(closing) = progress.closed.filter(|_| !seat.closed) {
            self.seats.entry(host).or_default().closed = true;
            self.observation.profile = closing.profile.or(self.observation.profile.take());
            self.closed += 1;
            self.work_times.insert(host, closing.work_times);
            self.audit.merge(closing.audit);
            self.finishes.merge(closing.finishes);
            self.leaving.extend(closing.leaving.into_iter().map(|serial| WorkerId { host, serial }));
            self.trace.closed.push((host, cx.now));
            if self.closed == self.seats.len() {
                self.finding = Some(results.judge(cx, &self.audit));
            }
        }
        if news {
            self.advance(cx, catalogue);
        }
    }

    /// These tensors are ready on the host.
    fn count_ready(&mut self, cx: &mut Context, catalogue: &mut Catalogue, host: HostId, keys: Vec<Key>) {
        if self.uncut.keys().is_empty() {
            self.uncut_since = cx.now;
        }
        let mut unknown = Vec::new();
        for key in keys {
            let count = self.partial.entry(key).or_default();
            if *count == 0 && catalogue.touch(key).is_none() {
                unknown.push(key);
            }
            *count += 1;
            if *count == self.seats.len() {
                self.partial.remove(&key);
                self.uncut.push(key);
            }
        }
        if !unknown.is_empty() {
            cx.send(host, ToHost::Describe(unknown));
        }
    }

    /// Goes back to negotiation, unless every host has followed the plan to its end.
    pub fn cancel_plan(&mut self, cx: &mut Context) {
        if let (Schedule::Planned(plan), false) = (&self.schedule, self.sealed) {
            self.schedule = Schedule::Cancelled { plan: plan.clone(), awaited: self.seats.len() };
            cx.send_to_members(ToHost::CancelPlan(cx.job.attempt));
        }
    }

    /// Once all hosts have left the plan, the rounds that some never started are withdrawn. The hosts discard
    /// what they have summed of those.
    fn handle_left_plan(&mut self, cx: &mut Context, catalogue: &mut Catalogue, host: HostId, started: u32) {
        self.cancel_plan(cx);
        let Schedule::Cancelled { plan, awaited } = &mut self.schedule else { return };
        self.seats.entry(host).or_default().left_plan = Some(started.min(plan.rounds.len() as u32));
        *awaited -= 1;
        if *awaited > 0 {
            return;
        }
        let plan = plan.clone();
        self.schedule = Schedule::Negotiated;
        let started = |host: HostId| self.seats.get(&host).and_then(|seat| seat.left_plan).unwrap_or(0) as usize;
        let hosts: Vec<(HostId, usize)> =
            self.membership.hosts.iter().map(|it| (it.host.id, started(it.host.id))).collect();
        let kept = hosts.iter().map(|(_, started)| *started).min().unwrap_or(0);
        for (host, started) in hosts {
            let keys = plan.rounds[kept..started].iter().flat_map(|round| &round.keys).copied().collect();
            self.count_ready(cx, catalogue, host, keys);
        }
        self.rounds[kept..].fill(Extent::default());
        self.trace.rounds.truncate(kept);
        self.expected = self.rounds.iter().map(Extent::bytes).fold(self.last_bytes, u64::saturating_sub);
        let rounds = kept as u32..plan.rounds.len() as u32;
        cx.send_to_members(ToHost::Withdraw { attempt: cx.job.attempt, rounds });
    }

    fn is_negotiated(&self) -> bool {
        matches!(self.schedule, Schedule::Negotiated)
    }

    /// Whether every round so far is one of the plan's.
    pub fn is_planned(&self) -> bool {
        matches!(self.schedule, Schedule::Planned(_))
    }

    /// Cuts a round if one is due, and seals the attempt after the last.
    pub fn advance(&mut self, cx: &mut Context, catalogue: &Catalogue) {
        // A signature may be on its way.
        let is_cancelling = matches!(self.schedule, Schedule::Cancelled { .. });
        let Some(payload) = self.uncut.payload(catalogue).filter(|_| !is_cancelling) else { return };
        let last = self.state_hash().is_some() && self.partial.is_empty();
        let wanted = self.uncut.keys().iter().any(|key| self.wanted.contains(key));
        // Only the last round is waited for, and every round costs hosts x hosts messages. So the others are few, but
        // start early enough for a slow network to finish them, and shrink towards the end.
        let worth = (self.expected / 2).min(self.last_bytes / EARLY_ROUNDS);
        let ripe = payload >= SMALLEST_ROUND.max(worth) && cx.since(self.last_cut) >= self.cadence.batching;
        if self.is_negotiated() && !self.uncut.keys().is_empty() && (last || wanted || ripe || payload >= SHARD_BYTES) {
            let keys = self.uncut.take();
            self.cut(cx, catalogue, keys);
        }
        if let Some(state_hash) = self.state_hash().filter(|_| last && !self.sealed) {
            (self.sealed, self.trace.sealed) = (true, cx.now);
            cx.send_to_members(ToHost::Prepare { attempt: cx.job.attempt, state_hash });
        }
    }

    fn cut(&mut self, cx: &mut Context, catalogue: &Catalogue, keys: Vec<Key>) {
        let (payload, table) = sizes(catalogue, &keys).unwrap_or_default();
        let extent = Extent::new(payload, table);
        let (attempt, index) = (cx.job.attempt, self.rounds.len() as u32);
        self.rounds.push(extent);
        let (ready, tensors) = (self.uncut_since, keys.len() as u32);
        self.trace.rounds.push(RoundTrace { ready, announced: cx.now, tensors, bytes: payload });
        (self.last_cut, self.expected) = (cx.now, self.expected.saturating_sub(extent.bytes()));
        cx.send_to_members(ToHost::Round { attempt, index, keys, extent });
    }

    pub fn handle_vote(
        &mut self,
        now: Time,
        host: HostId,
        digest: u64,
        gradients: Vec<(Serial, Gradients)>,
        has_non_finite: bool,
    ) {
        let Some(seat) = self.seats.get_mut(&host).filter(|seat| self.sealed && seat.vote.is_none()) else { return };
        seat.vote = Some(digest);
        self.votes += 1;
        self.has_non_finite |= has_non_finite;
        self.gradients.extend(gradients.into_iter().map(|(serial, found)| (WorkerId { host, serial }, found)));
        self.trace.voted.push((host, now));
    }

    pub fn is_voted(&self) -> bool {
        self.votes == self.seats.len()
    }

    /// The digest of each host's results, as far as they have voted.
    pub fn votes(&self) -> BTreeMap<HostId, u64> {
        self.seats.iter().filter_map(|(host, seat)| Some((*host, seat.vote?))).collect()
    }

    /// The step, if every host has voted for the same results.
    pub fn step(&mut self, cx: &Context) -> Option<Arc<AgreedStep>> {
        if self.step.is_none() {
            let state_hash = self.state_hash()?;
            let digest = self.seats.values().next()?.vote?;
            let unanimous = self.seats.values().all(|seat| seat.vote == Some(digest));
            let is_non_finite = self.gradients.values().any(|it| matches!(it, Gradients::NonFinite { .. }));
            let is_after_skip = self.gradients.values().any(|it| *it == Gradients::AfterSkip);
            let earlier = if is_after_skip { cx.job.non_finite.with_newest() } else { cx.job.non_finite };
            let non_finite = earlier.then(is_non_finite);
            let step = cx.job.next_step(self.rounds.clone(), state_hash, digest, self.finishes);
            let undo = if self.has_non_finite { UndoRule::ByEntries } else { UndoRule::KnownFinite };
            let is_unlogged = cx.save_interval().is_some() && !self.finishes.commit;
            self.step = unanimous.then(|| Arc::new(AgreedStep { non_finite, undo, is_unlogged, ..step }));
        }
        self.step.clone()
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

    /// Whether a round has begun. Under a plan the leader knows only whether some host `is_exchanging`.
    pub fn has_rounds(&self, is_exchanging: bool) -> bool {
        if self.is_planned() { self.closed > 0 || is_exchanging } else { !self.rounds.is_empty() }
    }

    pub fn has_closed(&self, host: HostId) -> bool {
        self.seats.get(&host).is_some_and(|seat| seat.closed)
    }

    /// Every member has called `commit`, and not with the same tensors.
    pub fn is_contradictory(&self) -> bool {
        self.closed == self.seats.len() && self.is_negotiated() && !self.partial.is_empty()
    }

    /// A tensor that some hosts have ready and others don't.
    pub fn awaited_tensor(&self) -> Option<Key> {
        self.partial.keys().min_by_key(|key| (!self.wanted.contains(key), **key)).copied()
    }

    pub fn agreed_hash(&self) -> Option<AgreedHash<'_>> {
        match self.finding {
            Some(Finding::Agreed(hash)) => Some(AgreedHash { hash, audit: &self.audit }),
            _ => None,
        }
    }

    /// Members that have returned since the attempt was judged may have outvoted its only veteran.
    pub fn judge_again(&mut self, cx: &Context, result_hashes: &mut ResultHashes) {
        if result_hashes.has_believed(&cx.job) && self.finding.is_some() {
            self.finding = Some(result_hashes.judge(cx, &self.audit));
        }
    }

    /// How long each member of an additive job has worked on the step, by rank. Zero if that is not known.
    pub fn work_times(&self) -> Vec<Duration> {
        let of_crew = |crew: &HostMembers| {
            let reported = self.work_times.get(&crew.host.id).into_iter().flatten().copied();
            reported.chain(std::iter::repeat(Duration::ZERO)).take(crew.members.len())
        };
        self.membership.hosts.iter().flat_map(of_crew).collect()
    }

    /// Whether its members may have done most of their work in an earlier attempt, so that its times say little.
    pub fn may_be_partial(&self) -> bool {
        !self.is_first_attempt && self.membership.is_additive()
    }

    /// The payload of the rounds so far.
    pub fn bytes(&self) -> u64 {
        self.rounds.iter().map(|round| round.payload).sum()
    }

    pub fn opened(&self) -> Time {
        self.trace.opened
    }

    pub fn take_leaving(&mut self) -> BTreeSet<WorkerId> {
        std::mem::take(&mut self.leaving)
    }

    pub fn take_observation(&mut self) -> Observation {
        std::mem::take(&mut self.observation)
    }

    pub fn take_trace(&mut self) -> Trace {
        std::mem::take(&mut self.trace)
    }
}

/// The payload and the table of a round of these tensors, if all are in the catalogue.
fn sizes(catalogue: &Catalogue, keys: &[Key]) -> Option<(u64, u64)> {
    keys.iter().try_fold((0u64, 0), |(payload, table), key| {
        catalogue.get(*key).map(|listing| (payload.saturating_add(listing.payload), table + listing.table))
    })
}
