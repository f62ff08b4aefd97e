//! Which workers a snapshot is copied from, and which ones hash the state to prove it.

use std::collections::BTreeMap;

use super::super::proof::Comparison;
use crate::audit::Duty;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::fleet::{Peer, StoreAccess};
use crate::membership::HostInfo;
use crate::message::Sink;
use crate::{Serial, Step, WorkerId};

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
}

impl Sources {
    /// The members if a host of theirs can save, or else workers that wait outside the membership.
    pub fn choose(cx: &Context, comparison: Comparison) -> Option<Self> {
        let copiers = members(cx);
        if copiers.is_empty() {
            return Self::of_waiting_workers(cx);
        }
        Some(Self { step: cx.record.agreed, copiers, hashers: duties_of_members(cx, comparison), comparison })
    }

    /// Initial states differ, so snapshot 0 is one worker's. Also returns the size of its state.
    pub fn of_founder(cx: &Context) -> Option<(Self, u64)> {
        let able = cx.fleet.awake(cx.now).filter(|(peer, _)| peer.can_write(cx.sink()));
        let founders = able.filter_map(|(peer, roster)| Some((peer, roster.founder?)));
        let (peer, (serial, bytes)) = founders.min_by_key(|(peer, _)| (peer.shunned_until, peer.connected))?;
        let sources = Self {
            step: cx.record.agreed,
            copiers: vec![(peer.info().clone(), vec![serial])],
            hashers: [(WorkerId { host: peer.info().id, serial }, Duty::Whole)].into(),
            comparison: Comparison::Whole,
        };
        Some((sources, bytes))
    }

    /// When the last members have left, the commit of their steps may wait for a snapshot that only they can save.
    /// And when a job is run again after its last step, nobody ever becomes a member.
    fn of_waiting_workers(cx: &Context) -> Option<Self> {
        let record = &cx.record;
        let able = || cx.fleet.awake(cx.now).filter(|(peer, _)| peer.can_write(cx.sink()));
        let is_wanted = |step: &Step| *step > record.commit.step || (*step == record.agreed && lacks_newest(cx));
        let steps = able().flat_map(|(_, roster)| &roster.flushing).map(|(_, step)| *step);
        let step = steps.filter(|step| *step <= record.agreed).filter(is_wanted).max()?;

        let mut sources = Self { step, copiers: Vec::new(), hashers: BTreeMap::new(), comparison: Comparison::Whole };
        if step == record.agreed {
            sources.hashers = duties_of_members(cx, Comparison::Whole);
        }
        for (peer, roster) in cx.fleet.awake(cx.now) {
            let waiting = roster.flushing.iter().filter(|(_, waits_at)| *waits_at == step);
            let serials = Vec::from_iter(waiting.map(|(serial, _)| *serial));
            let host = peer.info().id;
            sources.hashers.extend(serials.iter().map(|&serial| (WorkerId { host, serial }, Duty::Whole)));
            if !serials.is_empty() && peer.can_write(cx.sink()) {
                sources.copiers.push((peer.info().clone(), serials));
            }
        }
        Some(sources)
    }
}

/// Whether the job has a snapshot, but none of its newest step.
pub fn lacks_newest(cx: &Context) -> bool {
    cx.record.commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.step < cx.record.agreed)
}

fn duties_of_members(cx: &Context, comparison: Comparison) -> BTreeMap<WorkerId, Duty> {
    let duties = Duty::of_all(&cx.record).map(|duty| if comparison == Comparison::Whole { Duty::Whole } else { duty });
    cx.record.membership.workers().zip(duties).collect()
}

/// The members that a snapshot is copied from: veterans on hosts that can save, or else the next best.
pub fn members(cx: &Context) -> Copiers {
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

/// Whether a member's host is about to be able to write to the store, and would take a share of the work.
pub fn is_checking_stores(cx: &Context) -> bool {
    let is_checking = |peer: &Peer| match &peer.store {
        StoreAccess::Unchecked => cx.fleet.is_heard(cx.now, peer.info().id),
        StoreAccess::Checking { since, last_failure, .. } => last_failure.is_none() && cx.since(*since) < ms(2_000),
        StoreAccess::Verified | StoreAccess::Failed { .. } => false,
    };
    let mut members = cx.record.membership.crews.iter().filter_map(|crew| cx.fleet.get(crew.host.id));
    cx.sink() == Sink::Store && members.any(is_checking)
}
