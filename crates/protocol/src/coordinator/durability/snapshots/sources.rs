//! Which workers a snapshot is copied from, and which ones hash the state to prove it.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::super::MEMBER_SILENT;
use super::proof::Comparison;
use crate::audit::Duty;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, PieceMap, is_state_only_in_memory};
use crate::coordinator::durability::replication::lone_disk;
use crate::coordinator::shared::fleet::{Peer, StoreAccess};
use crate::cursor::Beginning;
use crate::electorate::Electorate;
use crate::membership::HostInfo;
use crate::message::{Rest, Sink, WholeCopyOrder};
use crate::reserve::AppliedStep;
use crate::{HostId, Serial, Step, WorkerId};

/// A host that is no member counts as lost after this much silence. A member is usually removed well before
/// [`MEMBER_SILENT`], but not while nobody could take its place. Those who could may be waiting for this snapshot.
const SILENT: Duration = ms(300);

/// Workers by host.
pub type Copiers = Vec<(HostInfo, Vec<Serial>)>;

/// The workers that take part in one snapshot.
pub struct Sources {
    pub step: Step,
    /// Their hosts can save.
    pub copiers: Copiers,
    /// Everyone who has the state, whether or not their hosts can save.
    pub hashers: BTreeMap<WorkerId, Duty>,
    pub comparison: Comparison,
    /// What a host knows of the step, if it is before the job's snapshot or the job has none.
    pub old_state: Option<AppliedStep>,
    pub whole_copy: Option<WholeCopyOrder>,
}

impl Sources {
    /// The members if a host of theirs can save, or else workers that wait outside the membership.
    pub fn choose(cx: &Context, comparison: Comparison) -> Option<Self> {
        let copiers = members(cx);
        if copiers.is_empty() {
            return Self::of_waiting_workers(cx);
        }
        let step = lone_disk::step_of_waiting_members(cx).unwrap_or(cx.job.agreed);
        Some(Self {
            step,
            copiers,
            hashers: hashers(cx, step, comparison),
            comparison,
            old_state: None,
            whole_copy: None,
        })
    }

    /// The hosts that have a whole copy of this overtaken step and can save, or else workers that have stopped at it.
    pub fn of_overtaken(cx: &Context, step: Step) -> Option<Self> {
        let able = cx.fleet.awake(cx.now).filter(|(peer, _)| peer.can_write(cx.sink()) && !is_gone(cx, peer.info().id));
        let mut copies = Vec::from_iter(able.filter_map(|(peer, roster)| Some((peer.info(), roster.whole_copy?))));
        copies.retain(|(_, copy)| copy.is_result_of(&cx.job, step));
        let Some(&(_, id)) = copies.first() else { return Self::of_newest_waiting(cx, |it| *it == step) };
        let holders = copies.into_iter().filter(|(_, copy)| *copy == id);
        Some(Self {
            step,
            copiers: holders.map(|(host, _)| (host.clone(), Vec::new())).collect(),
            // The next step has the hash of the result.
            hashers: BTreeMap::new(),
            comparison: Comparison::Shares,
            old_state: None,
            whole_copy: Some(WholeCopyOrder::Save(id)),
        })
    }

    /// How many slices the state is cut in, if that has been done.
    pub fn slice_count(&self) -> Option<u32> {
        match self.whole_copy? {
            WholeCopyOrder::Make => None,
            WholeCopyOrder::Save(id) => Some(id.count),
        }
    }

    /// Has newcomers copy beside the veterans, of which few may be left.
    pub fn add_newcomers(&mut self, cx: &Context) {
        if self.copiers == able_members(cx, true, false) {
            self.copiers = able_members(cx, false, false);
        }
    }

    /// Only these members, if a host of theirs can save.
    pub fn of_leavers(cx: &Context, leavers: &BTreeSet<WorkerId>) -> Option<Self> {
        let mut copiers = members(cx);
        for (host, serials) in &mut copiers {
            serials.retain(|&serial| leavers.contains(&WorkerId { host: host.id, serial }));
        }
        copiers.retain(|(_, serials)| !serials.is_empty());
        let hashers = leavers.iter().map(|worker| (*worker, Duty::Whole)).collect();
        let sources = Self {
            step: cx.job.agreed,
            copiers,
            hashers,
            comparison: Comparison::Whole,
            old_state: None,
            whole_copy: None,
        };
        (!sources.copiers.is_empty()).then_some(sources)
    }

    /// Initial states differ, so snapshot 0 is one worker's. Also returns the size of its state.
    pub fn of_founder(cx: &Context) -> Option<(Self, u64)> {
        let able = cx.fleet.awake(cx.now).filter(|(peer, _)| peer.can_write(cx.sink()));
        let founders = able.filter_map(|(peer, roster)| Some((peer, roster.founder.clone()?)));
        let (peer, (serial, bytes, beginning)) =
            founders.min_by_key(|(peer, _)| (peer.shunned_until, peer.connected))?;
        let Beginning { step, mut cursor } = beginning;
        // A fork gets here if it has lost every snapshot.
        if let Some(origin) = &cx.job.commit.origin {
            cursor.skip(&origin.skipped);
        }
        let sources = Self {
            step,
            copiers: vec![(peer.info().clone(), vec![serial])],
            hashers: [(WorkerId { host: peer.info().id, serial }, Duty::Whole)].into(),
            comparison: Comparison::Whole,
            old_state: Some(AppliedStep { step, attempt: cx.job.last_agreed, cursor, hash: None }),
            whole_copy: None,
        };
        Some((sources, bytes))
    }

    /// When the last members have left, the commit of their steps may wait for a snapshot that only they can save.
    /// And when a job is run again after its last step, nobody ever becomes a member.
    fn of_waiting_workers(cx: &Context) -> Option<Self> {
        let job = &cx.job;
        Self::of_newest_waiting(cx, |step| *step > job.commit.step || (*step == job.agreed && lacks_newest(cx)))
    }

    /// The workers whose state the saved data can't rebuild. Even one from before the newest step is better than none.
    pub fn of_last_copies(cx: &Context) -> Option<Self> {
        let commit = &cx.job.commit;
        let snapshot = commit.snapshot.as_ref().filter(|_| is_state_only_in_memory(cx))?;
        if commit.store.is_some() {
            return Self::of_newest_waiting(cx, |step| *step == cx.job.agreed);
        }
        let is_snapshot_lost = !PieceMap::of(cx, Counting::Writers).has_snapshot(snapshot);
        let reserved = lone_disk::step_of_reserve_here(cx);
        let is_wanted = |step: &Step| match step.cmp(&snapshot.step) {
            Ordering::Greater => true,
            Ordering::Equal => is_snapshot_lost,
            Ordering::Less => is_snapshot_lost && Some(*step) > reserved && old_state(cx, *step).is_some(),
        };
        Self::of_newest_waiting(cx, is_wanted)
    }

    fn of_newest_waiting(cx: &Context, is_wanted: impl Fn(&Step) -> bool) -> Option<Self> {
        let able = cx.fleet.awake(cx.now).filter(|(peer, _)| peer.can_write(cx.sink()));
        let steps = able.flat_map(|(_, roster)| &roster.flushing).map(|(_, step)| *step);
        let step = steps.filter(|step| *step <= cx.job.agreed).filter(is_wanted).max()?;

        let copiers = spares_to_ask(cx, step).filter(|(peer, _)| peer.can_write(cx.sink()));
        let copiers: Copiers = copiers.map(|(peer, serials)| (peer.info().clone(), serials)).collect();
        if copiers.is_empty() {
            return None;
        }
        let (comparison, old_state) = (Comparison::Whole, old_state(cx, step).cloned());
        Some(Self { step, copiers, hashers: hashers(cx, step, comparison), comparison, old_state, whole_copy: None })
    }
}

/// What the hosts remember of a step before the job's snapshot. The state may have drifted, so the members' hash must be known.
fn old_state(cx: &Context, step: Step) -> Option<&AppliedStep> {
    let offered = cx.fleet.awake(cx.now).filter_map(|(_, roster)| roster.old_state.as_ref());
    let has_hash = |it: &&AppliedStep| it.hash.is_some() || cx.job.hash_of_result(it.step, it.attempt).is_some();
    offered.filter(|it| it.step == step).find(has_hash)
}

/// The workers outside the membership that wait with the state after `step`, by host.
fn waiting_at(cx: &Context, step: Step) -> impl Iterator<Item = (&Peer, Vec<Serial>)> {
    let hosts = cx.fleet.awake(cx.now).map(move |(peer, roster)| {
        let waiting = roster.flushing.iter().filter(|(_, waits_at)| *waits_at == step);
        (peer, Vec::from_iter(waiting.map(|(serial, _)| *serial)))
    });
    hosts.filter(|(_, serials)| !serials.is_empty())
}

/// The same, without those that are paused, if the state can be checked without them: by members, by a saved hash, or by
/// two other workers. Nothing removes a paused spare, so every try at a snapshot would wait for it.
fn spares_to_ask(cx: &Context, step: Step) -> impl Iterator<Item = (&Peer, Vec<Serial>)> {
    let is_paused =
        |peer: &Peer, serial: &Serial| peer.beat.silent.iter().any(|(it, time)| it == serial && *time >= MEMBER_SILENT);
    let running = |(peer, serials): (&Peer, Vec<Serial>)| serials.iter().filter(|it| !is_paused(peer, it)).count();
    let is_checked = (step == cx.job.agreed && !cx.job.membership.is_empty())
        || cx.job.hash_after(step).is_some()
        || waiting_at(cx, step).map(running).sum::<usize>() >= 2;
    waiting_at(cx, step).filter_map(move |(peer, mut serials)| {
        serials.retain(|serial| !(is_checked && is_paused(peer, serial)));
        (!serials.is_empty()).then_some((peer, serials))
    })
}

/// Whether the newest step's result is known only from replays, and further workers are about to have replayed it.
/// The first to get there would otherwise be believed by itself.
pub fn awaits_replays(cx: &Context) -> bool {
    let job = &cx.job;
    let is_vouched_for = job.hash_after(job.agreed).is_some() || job.veteran_count() > 0;
    !is_vouched_for && cx.fleet.awake(cx.now).any(|(_, roster)| roster.coming > 0 || !roster.candidates.is_empty())
}

/// Whether a snapshot expects nothing more from this host.
pub fn is_gone(cx: &Context, host: HostId) -> bool {
    let silence = cx.fleet.get(host).map(|peer| cx.since(peer.heard));
    match cx.job.membership.host(host) {
        Some(_) => silence.is_some_and(|silence| silence > MEMBER_SILENT),
        None => silence.is_none_or(|silence| silence > SILENT),
    }
}

/// Whether the job has a snapshot, but none of its newest step, or only one that its present place lacks.
///
/// One that the store has lost counts only without members. After their loops, their state may no longer be the job's.
pub fn lacks_newest(cx: &Context) -> bool {
    let (commit, newest) = (&cx.job.commit, cx.job.agreed);
    commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.step < newest)
        || (commit.may_store_lack_snapshot_of(newest) && cx.store_health.has_faults())
        || commit.has_left_store_after(newest)
        || (cx.store_health.has_faults() && !hears_a_member(cx))
}

/// Whether some member's host is heard. The members of a run that has ended may never have been removed.
pub fn hears_a_member(cx: &Context) -> bool {
    cx.job.membership.hosts.iter().any(|crew| cx.fleet.is_heard(cx.now, crew.host.id))
}

fn hashers(cx: &Context, step: Step, comparison: Comparison) -> BTreeMap<WorkerId, Duty> {
    let members = cx.job.membership.workers().filter(|_| step == cx.job.agreed);
    if comparison == Comparison::Shares {
        return members.zip(Duty::of_all(&cx.job)).collect();
    }
    let mut hashers = BTreeMap::from_iter(members.map(|worker| (worker, Duty::Whole)));
    for (peer, serials) in spares_to_ask(cx, step) {
        hashers.extend(serials.into_iter().map(|serial| (WorkerId { host: peer.info().id, serial }, Duty::Whole)));
    }
    hashers
}

/// The members that a snapshot is copied from: veterans on hosts that can save, or else the next best.
pub fn members(cx: &Context) -> Copiers {
    let choices = [(true, false), (false, false), (false, true)].into_iter();
    let mut choices = choices.map(|(veterans, shunned)| able_members(cx, veterans, shunned));
    choices.find(|hosts| !hosts.is_empty()).unwrap_or_default()
}

fn able_members(cx: &Context, veterans_only: bool, even_shunned: bool) -> Copiers {
    let job = &cx.job;
    let is_able = |peer: &Peer| {
        peer.can_write(cx.sink()) && !is_gone(cx, peer.info().id) && (even_shunned || cx.now >= peer.shunned_until)
    };
    let trusted =
        |worker: &WorkerId| (!veterans_only || Electorate::of(job).is_veteran(*worker)) && !is_spent(cx, *worker);
    let able = job.membership.hosts.iter().filter(|crew| cx.fleet.get(crew.host.id).is_some_and(is_able));
    able.map(|crew| (crew.host.clone(), Vec::from_iter(crew.workers().filter(trusted).map(|worker| worker.serial))))
        .filter(|(_, workers)| !workers.is_empty())
        .collect()
}

/// Whether this member must drop its state, and won't load another since it has left its loop.
fn is_spent(cx: &Context, worker: WorkerId) -> bool {
    let roster = || cx.fleet.get(worker.host).and_then(|peer| peer.roster.as_ref());
    cx.job.must_replay()
        && Electorate::of(&cx.job).is_veteran(worker)
        && roster().is_some_and(|it| it.resting.contains(&(worker.serial, Rest::Left)))
}

/// Whether a member's host is about to be able to write to the store, and would take a share of the work.
pub fn is_checking_stores(cx: &Context) -> bool {
    let is_checking = |peer: &Peer| match &peer.store {
        StoreAccess::Unchecked => cx.fleet.is_heard(cx.now, peer.info().id),
        StoreAccess::Checking { since, last_failure, .. } => last_failure.is_none() && cx.since(*since) < ms(2_000),
        StoreAccess::Verified | StoreAccess::Failed { .. } => false,
    };
    let mut members = cx.job.membership.hosts.iter().filter_map(|crew| cx.fleet.get(crew.host.id));
    cx.sink() == Sink::Store && members.any(is_checking)
}
