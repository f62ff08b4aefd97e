//! Reputations: what earlier removals are held against a worker or a host, and how long it waits before it may return.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::shared::lateness::lateness;
use crate::coordinator::shared::limits::{ABSENCE, ABSENCE_AFTER_LONG_WAITS};
use crate::{HostId, Time, WorkerId};

/// How long removals are held against anyone.
const MEMORY: Duration = ms(30_000);

/// What is held against a worker, or under serial 0 against a whole host.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reputation {
    pub strikes: u32,
    last: Time,
    /// The silence that a host is allowed, if that is more than the usual.
    pub patience: Duration,
    /// It was late although it had been a member for a while, so warming up is not its excuse.
    slow: bool,
    /// For how long it has taken part in steps since it was last removed.
    served: Duration,
    /// In how many.
    steps_served: u32,
    /// How often it was removed for a slow first step since it was found slow.
    slow_returns: u32,
    /// The longest that the others have waited in vain for a first step of its.
    longest_wait: Duration,
}

impl Reputation {
    /// Two removals are bad luck. After that, each doubles the wait, until its tries cost the others little of their time.
    fn barred_until(&self) -> Time {
        let Some(doublings) = self.strikes.checked_sub(3) else { return self.last };
        let (factor, most) = ABSENCE_AFTER_LONG_WAITS;
        let cap = (self.longest_wait * factor).clamp(ABSENCE.cap, most);
        self.last + ABSENCE.usual.saturating_mul(2u32.saturating_pow(doublings)).min(cap)
    }

    /// Keeps a slow worker out for about `absence`, and in any case for longer than the last time.
    fn bar(&mut self, now: Time, absence: Duration) {
        let nearest_doubling = (absence * 3 / 2).as_secs().max(2).ilog2();
        let strikes = (3 + nearest_doubling).max(self.strikes + 1);
        *self = Self { strikes, last: now, slow: true, served: Duration::ZERO, steps_served: 0, ..*self };
    }

    /// A first step may be slow for good reason, and would be as slow the next time. So each try gets twice as long, up to a cap.
    /// The strikes of a slow worker don't count here, since they also measure what its slowness has cost.
    pub fn first_step_doublings(&self) -> u32 {
        (if self.slow { 1 + self.slow_returns } else { self.strikes }).min(8)
    }

    /// Whether one lagging step is enough to remove it again. That is its first since its return, or its second if it
    /// has been removed for a first step before, since it may just need to warm up.
    pub fn is_on_trial(&self) -> bool {
        self.slow && self.strikes > 0 && self.steps_served == if self.slow_returns == 0 { 1 } else { 2 }
    }
}

/// The name under which a whole host has its reputation.
pub fn whole(host: HostId) -> WorkerId {
    WorkerId { host, serial: 0 }
}

#[derive(Clone, Debug, Default)]
pub struct Reputations(BTreeMap<WorkerId, Reputation>);

impl Reputations {
    pub fn get(&self, worker: WorkerId) -> Option<&Reputation> {
        self.0.get(&worker)
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, reputation| now < reputation.barred_until() + MEMORY);
    }

    pub fn raise_patience(&mut self, now: Time, host: HostId, patience: Duration) {
        let reputation = self.0.entry(whole(host)).or_default();
        reputation.patience = reputation.patience.max(patience);
        if reputation.strikes == 0 {
            reputation.last = now;
        }
    }

    /// A step is about to be agreed. A member that was late is forgiven once its work has made up for the others' wait.
    pub fn forgive_lateness(&mut self, cx: &Context) {
        let membership = &cx.job.membership;
        let cost = lateness(cx) * membership.len() as u32;
        self.0.retain(|worker, reputation| {
            if reputation.slow && membership.contains(*worker) {
                reputation.served += ms(cx.job.typical_ms.into());
                reputation.steps_served += 1;
            }
            reputation.served <= cost
        });
    }

    /// A member keeps the others waiting for too long.
    pub fn handle_late(&mut self, cx: &Context, worker: WorkerId, waited: Duration) {
        let reputation = self.0.entry(worker).or_insert(Reputation { last: cx.now, ..Reputation::default() });
        reputation.slow |= !cx.job.newcomers.contains(&worker);
        self.handle_long_wait(cx, worker, waited);
    }

    /// Only a wait that its reputation may have made longer is held against it.
    pub fn handle_long_wait(&mut self, cx: &Context, worker: WorkerId, waited: Duration) {
        if let Some(reputation) = self.0.get_mut(&worker).filter(|_| cx.job.newcomers.contains(&worker)) {
            reputation.longest_wait = reputation.longest_wait.max(waited);
        }
    }

    pub fn handle_removed_as_late(&mut self, cx: &Context, worker: WorkerId) {
        if let Some(reputation) = self.0.get_mut(&worker) {
            reputation.slow_returns += u32::from(reputation.slow && cx.job.newcomers.contains(&worker));
        }
    }

    pub fn bar_straggler(&mut self, cx: &Context, worker: WorkerId, absence: Duration) {
        let reputation = self.0.entry(worker).or_default();
        reputation.slow_returns += u32::from(cx.job.newcomers.contains(&worker));
        reputation.bar(cx.now, absence);
    }

    pub fn strike(&mut self, now: Time, worker: WorkerId) {
        let reputation = self.0.entry(worker).or_default();
        (reputation.strikes, reputation.last, reputation.served) = (reputation.strikes + 1, now, Duration::ZERO);
        reputation.steps_served = 0;
    }

    /// A worker that is likely to fail in the same way again waits even before its first return: 1 s, then 8 s, then 64 s.
    pub fn keep_out(&mut self, now: Time, worker: WorkerId) {
        (0..3).for_each(|_| self.strike(now, worker));
    }

    /// Ends a host's wait, since the members for which it was kept out have left.
    pub fn let_in(&mut self, host: HostId) {
        if let Some(reputation) = self.0.get_mut(&whole(host)) {
            reputation.strikes = 0;
        }
    }

    pub fn is_barred(&self, now: Time, worker: WorkerId) -> bool {
        let barred = |id| self.0.get(&id).is_some_and(|reputation| now < reputation.barred_until());
        barred(worker) || barred(whole(worker.host))
    }

    /// The learners that could be admitted now.
    pub fn ready_learners<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = WorkerId> + 'a {
        let candidates = cx.fleet.awake(cx.now).flat_map(|(peer, roster)| {
            roster.candidates.iter().map(|member| WorkerId { host: peer.info().id, serial: member.serial })
        });
        candidates.filter(|worker| !self.is_barred(cx.now, *worker))
    }
}
