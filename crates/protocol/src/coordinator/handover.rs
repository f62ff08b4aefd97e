//! Handing the office to a standby, when what holds the job up may be this coordinator's own fault.
//!
//! A leader can't tell hosts or a store that are gone from ones that only it can't reach. So after a while it stops its
//! pulse, and a standby, if there is one, has a try. If the fault is everyone's, the turns get longer and longer.

use std::time::Duration;

use super::durability::Protection;
use super::leader::Leader;
use super::{Context, Coordinator, Role, StoreRequest};
use crate::Time;
use crate::clock::ms;

/// How long a hindered leader keeps the office. It doubles with each turn, up to about four minutes.
const FIRST_TURN: Duration = ms(4_000);
const MOST_DOUBLINGS: u32 = 6;
/// A standby claims the office only if the ledger stands still, so the leader appends nothing for this long.
const MAKE_WAY: Duration = ms(1_500);
/// A host that is silent, or a commit that is late, for this long may be this coordinator's fault.
const SUSPICIOUS: Duration = ms(1_000);

#[derive(Clone, Debug, Default)]
pub struct Handover {
    hindered_since: Option<Time>,
    /// Terms in a row that ended while this coordinator was hindered.
    turns: u32,
    /// When this term's turn ended with the store out of reach.
    making_way_since: Option<Time>,
    /// The job has had too few workers ever since some hosts fell silent.
    has_lost_hosts: bool,
}

impl Handover {
    pub fn is_making_way(&self, now: Time) -> bool {
        self.making_way_since.is_some_and(|since| now.saturating_sub(since) < MAKE_WAY)
    }

    pub fn handle_claim(&mut self) {
        (self.making_way_since, self.has_lost_hosts) = (None, false);
        if self.hindered_since.take().is_some() {
            self.turns = (self.turns + 1).min(MOST_DOUBLINGS);
        }
    }
}

impl Coordinator {
    /// Whether this leader has been hindered for its whole turn.
    pub(super) fn is_turn_over(&mut self) -> bool {
        let has_silent_host = self.cx.fleet.iter().any(|peer| self.cx.since(peer.heard) > SUSPICIOUS);
        self.handover.has_lost_hosts = (self.handover.has_lost_hosts || has_silent_host) && self.is_short_of_workers();
        if !self.is_hindered() {
            if matches!(self.role, Role::Leading(_)) && self.cx.fleet.heard(self.cx.now).next().is_some() {
                self.handover = Handover::default();
            }
            return false;
        }
        let since = *self.handover.hindered_since.get_or_insert(self.cx.now);
        let turn = FIRST_TURN * (1 << self.handover.turns);
        let is_over = self.cx.decisions.current().is_none() && self.cx.since(since) >= turn;
        // Workers that use `advance` go on without the store, and each of their steps is an entry.
        if is_over && self.cx.store_calls.trouble(self.cx.now).is_some() {
            self.handover.making_way_since.get_or_insert(self.cx.now);
        }
        is_over
    }

    /// Whether the hosts that are heard have too few workers for a step, learners included.
    fn is_short_of_workers(&self) -> bool {
        let Context { fleet, record, now, .. } = &self.cx;
        let present: usize = fleet.awake(*now).map(|(_, roster)| roster.alive.len()).sum();
        matches!(self.role, Role::Leading(_)) && !record.is_over() && present < record.min_members()
    }

    fn is_hindered(&self) -> bool {
        let cx = &self.cx;
        let has_no_hosts = cx.fleet.iter().next().is_none();
        let has_store_trouble = cx.store_calls.trouble(cx.now).is_some();
        match &self.role {
            Role::Recovering(recovery) => has_no_hosts || has_store_trouble || recovery.is_hindered(),
            Role::Leading(leader) => {
                // Without a store, a successor would need a quorum, where this leader needs only one host.
                let needs_no_quorum = cx.config.store.is_some() || cx.record.commit.quorums.is_provisional();
                let is_storing = cx
                    .store_calls
                    .is_pending(|it| matches!(it, StoreRequest::CreateRecord { .. } | StoreRequest::FindObjects(_)));
                let lacks_hosts = has_no_hosts || self.handover.has_lost_hosts;
                (lacks_hosts && needs_no_quorum) || (has_store_trouble && (is_storing || are_commits_held(cx, leader)))
            }
            Role::Standby(_) | Role::Claiming => false,
        }
    }
}

/// Commits also wait for listings and reads, as after a takeover or when the leader has been out of touch.
fn are_commits_held(cx: &Context, leader: &Leader) -> bool {
    let is_due = cx.committed.step < cx.record.agreed || !Protection::of(cx).allows_commit(cx);
    let is_own_store = |url: &str| Some(url) == cx.config.store.as_deref();
    is_due && cx.since(leader.last_commit) > SUSPICIOUS && cx.store_calls.trouble_with(cx.now, is_own_store).is_some()
}
