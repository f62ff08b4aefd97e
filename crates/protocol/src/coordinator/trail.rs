//! How much of the job the store has, and how far it may fall behind when commits don't wait for it.
//!
//! A leader counts on a step's puts only if it committed the step itself, and every host of that attempt has since
//! said that its puts are done. Any other step is a hole, and the next snapshot heals it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::Context;
use super::fleet::Fleet;
use crate::clock::ms;
use crate::membership::Membership;
use crate::saved::Commit;
use crate::{HostId, Step, Time};

/// Commits wait while the store lacks this much. It bounds what the loss of every host can cost, and the results that
/// hosts hold in memory for their puts.
const MOST_STEPS: u64 = 128;
const MOST_BYTES: u64 = 256 << 20;
/// A step whose puts take this long has a host that can't reach the store, perhaps, and a snapshot can go round it.
const STUCK: Duration = ms(5_000);

#[derive(Clone, Debug)]
struct Pending {
    step: Step,
    hosts: Arc<Membership>,
    since: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Trail {
    /// Steps of this term that are in the store, or in a snapshot. The pending ones follow.
    confirmed: Range<Step>,
    pending: VecDeque<Pending>,
    /// A snapshot that the store took, and was later found without.
    pub vanished: Option<u64>,
}

impl Trail {
    pub fn after(committed: Step) -> Self {
        Self { confirmed: committed.next()..committed.next(), ..Self::default() }
    }

    pub fn expect(&mut self, now: Time, step: Step, hosts: Arc<Membership>) {
        self.pending.push_back(Pending { step, hosts, since: now });
    }

    /// Takes in the hosts' heartbeats, and the step of the newest snapshot.
    pub fn advance(&mut self, fleet: &Fleet, snapshot: Step) {
        while let Some(first) = self.pending.front()
            && (first.step <= snapshot || first.awaited(fleet).next().is_none())
        {
            self.confirmed.end = first.step.next();
            self.pending.pop_front();
        }
    }

    pub fn awaits(&self, fleet: &Fleet, host: HostId) -> bool {
        self.pending.iter().any(|pending| pending.hosts.crew(host).is_some() && !pending.is_put_by(fleet, host))
    }

    fn has(&self, commit: &Commit) -> bool {
        commit.stored || self.confirmed.contains(&commit.step)
    }
}

impl Pending {
    fn is_put_by(&self, fleet: &Fleet, host: HostId) -> bool {
        fleet.get(host).is_some_and(|peer| peer.beat.put_through >= self.step)
    }

    fn awaited(&self, fleet: &Fleet) -> impl Iterator<Item = HostId> {
        self.hosts.crews.iter().map(|crew| crew.host.id).filter(|host| !self.is_put_by(fleet, *host))
    }
}

/// The newest step that the store alone could rebuild.
pub fn stored_step(cx: &Context) -> Option<Step> {
    let snapshot = cx.record.snapshot.as_ref().filter(|snapshot| cx.config.store.is_some() && snapshot.stored)?;
    let first_lacking = cx.record.log_since_snapshot().filter(|commit| !cx.trail.has(commit)).last();
    let step = first_lacking.map_or(cx.record.committed, |commit| Step(commit.step.0 - 1));
    (cx.trail.vanished != Some(snapshot.id)).then_some(step)
}

/// Whether the store's snapshot says rightly if commits wait for the store. A leader without a ledger has only that
/// to tell it whether the store's last step is the job's.
fn is_marked(cx: &Context) -> bool {
    cx.record.snapshot.as_ref().is_some_and(|snapshot| snapshot.trailed == cx.config.store_trails)
}

/// Whether the store lacks something that only a snapshot will bring it.
pub fn has_hole(cx: &Context) -> bool {
    let Some(stored) = stored_step(cx).filter(|_| is_marked(cx)) else { return cx.config.store.is_some() };
    let is_gone = |host: HostId| {
        let is_out = cx.record.membership.crew(host).is_none();
        cx.fleet.get(host).is_none_or(|peer| is_out && cx.since(peer.heard) > ms(300))
    };
    let is_coming = |next: &Pending| {
        next.step == stored.next() && cx.since(next.since) < STUCK && !next.awaited(&cx.fleet).any(is_gone)
    };
    stored < cx.record.committed && !cx.trail.pending.iter().find(|next| next.step > stored).is_some_and(is_coming)
}

/// Whether the next commit must wait for a store that trails.
pub fn is_too_long(cx: &Context) -> bool {
    let is_too_old = |stored: Step| {
        let lacking = cx.record.log_since_snapshot().take_while(|commit| commit.step > stored);
        cx.record.committed.0 - stored.0 >= MOST_STEPS || lacking.map(|commit| commit.bytes()).sum::<u64>() > MOST_BYTES
    };
    cx.config.store_trails && (!is_marked(cx) || stored_step(cx).is_none_or(is_too_old))
}
