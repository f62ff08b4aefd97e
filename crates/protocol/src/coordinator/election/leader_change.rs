//! Handing the office to a standby, when what holds the job up may be this coordinator's own fault.
//!
//! A leader can't tell hosts or a store that are gone from ones that only it can't reach. So after a while it stops its
//! pulse, and a standby, if there is one, has a try. If the fault is everyone's, the turns get longer and longer.
//! A leader that lacks only hosts says so with its pulse instead, and keeps the office unless a standby hears a host.
//!
//! A leader that hears some hosts, but too few, stays. If the others are gone, a successor without a store would lack its
//! quorum, and need an operator where this leader needs only new hosts. Hosts are linked to every coordinator, so a
//! standby can see that they are only cut off from the leader, and then takes the office by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::durability::Protection;
use crate::coordinator::shared::quorum;
use crate::coordinator::shared::quorum::Heard;
use crate::coordinator::{Context, StoreRequest};
use crate::format::Format;
use crate::message::Reachable;
use crate::{DiskId, Step, Term, Time};

/// How long a hindered leader keeps the office. It doubles with each turn, up to about four minutes.
const FIRST_TURN: Duration = ms(4_000);
const MOST_DOUBLINGS: u32 = 6;
/// A standby claims the office only if the ledger stands still, so the leader appends nothing for this long.
const MAKE_WAY: Duration = ms(1_500);
/// A commit that is late for this long may be this coordinator's fault.
const SUSPICIOUS: Duration = ms(1_000);
/// A standby counts the hosts that it has heard within this time, which is three of its pings.
const REACHABLE: Duration = ms(1_500);

#[derive(Clone, Debug, Default)]
pub struct Handover {
    hindered_since: Option<Time>,
    /// Terms in a row that ended while this coordinator was hindered.
    turns: u32,
    /// The last committed step when it last was.
    hindered_at: Step,
    /// When this term's turn ended with the store out of reach.
    making_way_since: Option<Time>,
    /// The job's term and last committed step, and since when this standby has been better placed than the leader at those.
    better_placed: Option<((Term, Step), Time)>,
    /// The step at which this coordinator last took the office for that reason, and how often it has at that step.
    takeovers: (Step, u32),
}

impl Handover {
    pub fn is_making_way(&self, now: Time) -> bool {
        self.making_way_since.is_some_and(|since| now.saturating_sub(since) < MAKE_WAY)
    }

    pub fn handle_claim(&mut self, cx: &Context) {
        (self.making_way_since, self.better_placed) = (None, None);
        if self.hindered_since.take().is_some() {
            self.turns = (self.turns + 1).min(MOST_DOUBLINGS);
        }
        // Another leader has committed steps, so the fault is not everyone's.
        if cx.job.commit.step > self.hindered_at {
            self.turns = 0;
        }
    }

    /// Whether this standby is to take the office, since it has been better placed for a whole turn without a new step.
    pub fn poll_better_placed(&mut self, cx: &Context) -> bool {
        let step = cx.job.commit.step;
        let earlier = self.better_placed.filter(|(earlier, _)| *earlier == (cx.job.term, step));
        self.better_placed = is_better_placed(cx).then(|| earlier.unwrap_or(((cx.job.term, step), cx.now)));
        let takeovers = if self.takeovers.0 == step { self.takeovers.1 } else { 0 };
        let is_due = self.better_placed.is_some_and(|(_, since)| cx.since(since) >= FIRST_TURN * (1 << takeovers));
        if is_due {
            self.takeovers = (step, (takeovers + 1).min(MOST_DOUBLINGS));
        }
        is_due
    }
}

/// Whether the hosts that this standby hears could commit steps under it, and those that hear the leader can't.
///
/// A member that the standby doesn't hear counts for the leader, which would remove it if it were silent.
fn is_better_placed(cx: &Context) -> bool {
    let record = &cx.job;
    // The end of a loop is no reason to stay out, since another loop or another run may follow.
    if record.job.is_none() || record.recovering || record.is_over() {
        return false;
    }
    // The leader may be of the earlier release, and the job must not migrate while that one is alive.
    if record.format < Format::NEWEST {
        return false;
    }
    let recent = cx
        .fleet
        .iter()
        .filter(|peer| cx.since(peer.heard) < REACHABLE && peer.hello.job.is_none_or(|job| record.job == Some(job)));
    let hosts = BTreeMap::from_iter(recent.filter_map(|peer| Some((peer.info().id.disk, peer.reachable?))));
    let has_store = record.commit.store.is_some();
    // Without a store, one host alone commits nothing: see `lone_disk`.
    let least_hosts = if has_store { 1 } else { cx.config.copies.min(2) as usize };
    let suffice =
        |workers: Vec<usize>| workers.len() >= least_hosts && workers.iter().sum::<usize>() >= record.min_members();
    let ours = hosts.values().map(|host| host.workers as usize);
    let shared = hosts.values().filter(|host| host.hears_leader).map(|host| host.workers as usize);
    let unheard = record.membership.hosts.iter().filter(|crew| !hosts.contains_key(&crew.host.id.disk));
    let leaders = shared.chain(unheard.map(|crew| crew.members.len()));
    suffice(ours.collect()) && !suffice(leaders.collect()) && (has_store || has_quorum(cx, &hosts))
}

/// Whether these hosts would let a new leader begin, by the ledger's newest record.
fn has_quorum(cx: &Context, hosts: &BTreeMap<DiskId, Reachable>) -> bool {
    let promised: BTreeSet<DiskId> = hosts.keys().copied().collect();
    let uninterrupted = hosts.iter().filter(|(_, host)| host.has_followed).map(|(disk, _)| *disk).collect();
    let heard = Heard { synced: promised.clone(), promised, uninterrupted, is_ledger_behind: false };
    let quorums = &cx.job.commit.quorums;
    quorums.sets().all(|set| quorum::shortfall(set, cx.config.copies, &heard) == 0)
}

/// What the holder of the office is doing.
#[derive(Clone, Copy, Debug)]
pub enum Office {
    Recovering {
        is_hindered: bool,
    },
    /// It waits for the store to stand still. A standby would have to begin that wait anew.
    AwaitingOtherLeader,
    Leading {
        last_agreed: Time,
    },
    /// It leads, and has stopped hearing any host.
    CutOff,
}

impl Handover {
    /// Whether this leader has been hindered for its whole turn.
    pub fn poll_turn_over(&mut self, cx: &Context, office: Office) -> bool {
        if matches!(office, Office::CutOff) {
            return true;
        }
        if !office.is_hindered(cx) {
            if matches!(office, Office::AwaitingOtherLeader) {
                self.hindered_since = None;
            }
            if matches!(office, Office::Leading { .. }) && cx.fleet.heard(cx.now).next().is_some() {
                *self = Handover { takeovers: self.takeovers, ..Handover::default() };
            }
            return false;
        }
        let since = *self.hindered_since.get_or_insert(cx.now);
        self.hindered_at = cx.job.commit.step;
        let turn = FIRST_TURN * (1 << self.turns);
        let is_over = cx.decisions.current().is_none() && cx.since(since) >= turn;
        // Workers that use `advance` go on without the store, and each of their steps is an entry.
        if is_over && cx.store_calls.trouble(cx.now).is_some() {
            self.making_way_since.get_or_insert(cx.now);
        }
        is_over
    }
}

impl Office {
    /// Whether a standby that hears no host either could do no better.
    pub fn lacks_only_hosts(self, cx: &Context) -> bool {
        let lacks_access = matches!(self, Self::Recovering { is_hindered: true });
        // A standby of the earlier release takes any pulse for a sound leader's, and may be the only one that hosts can reach.
        let may_have_earlier_standby = cx.job.job.is_some() && cx.job.format < Format::NEWEST;
        !lacks_access && !may_have_earlier_standby && cx.store_calls.trouble(cx.now).is_none()
    }

    fn is_hindered(self, cx: &Context) -> bool {
        let has_no_hosts = cx.fleet.iter().next().is_none();
        let has_store_trouble = cx.store_calls.trouble(cx.now).is_some();
        match self {
            Self::CutOff => true,
            Self::AwaitingOtherLeader => has_store_trouble,
            Self::Recovering { is_hindered } => has_no_hosts || has_store_trouble || is_hindered,
            Self::Leading { last_agreed } => {
                // Without a store, a successor would need a quorum, where this leader needs only one host.
                let needs_no_quorum = cx.config.store.is_some() || cx.job.commit.quorums.is_provisional();
                let is_storing = cx
                    .store_calls
                    .is_pending(|it| matches!(it, StoreRequest::CreateRecord { .. } | StoreRequest::FindObjects(_)));
                (has_no_hosts && needs_no_quorum)
                    || (has_store_trouble && (is_storing || are_commits_held(cx, last_agreed)))
            }
        }
    }
}

/// Commits also wait for listings and reads, as after a takeover or when the leader has been out of touch.
fn are_commits_held(cx: &Context, last_agreed: Time) -> bool {
    let is_due = cx.committed.step < cx.job.agreed || !Protection::of(cx).allows_commit(cx);
    let is_own_store = |url: &str| Some(url) == cx.config.store.as_deref();
    is_due && cx.since(last_agreed) > SUSPICIOUS && cx.store_calls.trouble_with(cx.now, is_own_store).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::HostInfo;

    #[test]
    fn each_new_leader_has_a_whole_turn_before_a_better_placed_standby_takes_over() {
        let (mut cx, mut handover, host) = (Context::default(), Handover::default(), HostInfo::default());
        (cx.job.job, cx.job.format) = (Some(Default::default()), Format::NEWEST);
        std::sync::Arc::make_mut(&mut cx.job.commit).store = Some("s3://bucket".into());
        let is_due = [(0, 1), (4_000, 2), (7_900, 2), (8_000, 2)].map(|(now, term)| {
            (cx.now, cx.job.term) = (ms(now), Term(term));
            cx.connect(host.clone());
            cx.fleet.get_mut(host.id).unwrap().take_reachable(Reachable {
                workers: 1,
                hears_leader: false,
                has_followed: true,
            });
            handover.poll_better_placed(&cx)
        });
        assert_eq!(is_due, [false, false, false, true]);
    }
}
