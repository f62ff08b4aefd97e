//! Silent members: hosts that the leader no longer hears, and workers that their agents no longer hear.

use std::time::Duration;

use super::reputation::{Reputations, whole};
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::membership::failure_timeout::{FALSE_SUSPICION, FailureTimeout, Subject, longest_silence};
use crate::coordinator::membership::verdict::Verdict;
use crate::coordinator::shared::limits::{OWN_SILENCE, SELF_DOUBT};
use crate::coordinator::shared::members::Census;
use crate::coordinator::shared::overload::NARROW_FLEET;
use crate::membership::{Membership, Proposal};
use crate::message::{Cadence, Heartbeat};
use crate::removal::RemovalCause;
use crate::{HostId, Serial, Time, WorkerId};

/// A member's host that is heard again after this long gets more patience, since it has come halfway to its removal.
const LONG_SILENCE: Duration = ms(175);

/// In a wide fleet, every host has for so long the patience that one has earned. Starvation moves from machine to machine,
/// some machine is nearly always starved, and a false removal there costs hundreds of handshakes.
const SHARED_FOR: Duration = ms(30_000);

#[derive(Clone, Debug, Default)]
pub struct Silences {
    patience: FailureTimeout,
    /// What hosts of a wide fleet have earned, and when. Each is shorter and newer than the one before.
    shared_patience: Vec<(Time, Duration)>,
    most_silent_since: Option<Time>,
    last_heard: Option<Time>,
    /// When silences were last judged.
    last_look: Time,
}

impl Silences {
    pub fn handle_heard(&mut self, cx: &Context, reputations: &mut Reputations, host: HostId, silence: Duration) {
        self.last_heard = Some(cx.now);
        // The rest may have been spent in this leader's queue, which is emptied before each look.
        let seen = cx.job.membership.host(host).map(|_| silence.saturating_sub(cx.since(self.last_look)));
        self.patience.handle_heard(cx.now, whole(host), silence, seen.unwrap_or_default());
        // A wide fleet's rarer heartbeats, and an overload such as that of its first step, say nothing about this host.
        let longer_heartbeat = Cadence::of(cx.job.membership.hosts.len()).heartbeat - Cadence::of(1).heartbeat;
        let earned = match seen.map(|seen| seen.saturating_sub(longer_heartbeat + cx.fleet.slack() / 2)) {
            _ if silence >= OWN_SILENCE => None,
            Some(seen) if seen >= LONG_SILENCE => Some(3 * seen),
            _ => (silence >= FALSE_SUSPICION && reputations.get(whole(host)).is_some()).then_some(2 * silence),
        };
        if let Some(earned) = earned {
            let earned = earned.min(OWN_SILENCE);
            reputations.raise_patience(cx.now, host, earned);
            if cx.job.membership.hosts.len() > NARROW_FLEET {
                self.shared_patience.retain(|(_, earlier)| *earlier > earned);
                self.shared_patience.push((cx.now, earned));
            }
        }
    }

    /// Takes the silent workers of a host's last heartbeat, and of its new one.
    pub fn handle_beat(&mut self, now: Time, members: &Membership, host: HostId, before: &Heartbeat, beat: &Heartbeat) {
        for &(serial, silence) in &before.silent {
            if beat.silent.iter().all(|(still, _)| *still != serial) {
                let worker = WorkerId { host, serial };
                let as_member = if members.contains(worker) { silence } else { Duration::ZERO };
                self.patience.handle_heard(now, worker, silence, as_member);
            }
        }
    }

    /// These silences of the host's workers have ended between two heartbeats.
    pub fn handle_woken(&mut self, now: Time, host: HostId, silences: &[(Serial, Duration)]) {
        for &(serial, silence) in silences {
            self.patience.handle_heard(now, WorkerId { host, serial }, silence, Duration::ZERO);
        }
    }

    pub fn handle_removed(&mut self, now: Time, silent: &[WorkerId]) {
        silent.iter().for_each(|worker| self.patience.handle_removed(now, *worker));
    }

    /// Whether every host that this leader used to hear is gone. A standby may be better placed.
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        !cx.job.membership.is_empty()
            && self.last_heard.is_some_and(|heard| cx.since(heard) > SELF_DOUBT + cx.fleet.slack())
    }

    /// Returns whether another host is well on its way to being silent, and so worth a moment's wait.
    pub fn add_silent(
        &mut self,
        cx: &Context,
        reputations: &Reputations,
        census: Census,
        proposal: &mut Proposal,
        blamed: &mut Vec<WorkerId>,
    ) -> bool {
        self.last_look = cx.now;
        let needed = census.waiting > 0 || census.resting > 0 || census.is_broken || census.relief;
        let (usual, longest) = (self.patience.usual(cx), longest_silence(cx));
        let [(usual, judges_hosts), (for_workers, judges_workers)] = [Subject::Host, Subject::Worker].map(|subject| {
            let fast = self.patience.fast(cx, subject).filter(|fast| *fast < usual);
            (longest.min(fast.unwrap_or(usual) + cx.fleet.slack()), needed || fast.is_some())
        });
        let crews = &cx.job.membership.hosts;
        let peers = || crews.iter().filter_map(|crew| Some((crew, cx.fleet.get(crew.host.id)?)));
        let quiet = peers().filter(|(_, peer)| cx.since(peer.heard) > usual * 2 / 3).count();
        self.most_silent_since = match () {
            () if 2 * quiet <= crews.len() => None,
            // The leader has heard others for longer than it would doubt itself.
            () if quiet == crews.len() && census.has_waiting_successor => None,
            // Nobody can be waiting for anybody, and the doubt begins when the first is heard again.
            () if quiet == crews.len() && !census.relief => Some(cx.now),
            () => self.most_silent_since.or(Some(cx.now)),
        };
        let doubting = self.most_silent_since.is_some_and(|since| cx.since(since) < SELF_DOUBT);
        if doubting {
            return false;
        }

        self.shared_patience.retain(|(at, _)| cx.since(*at) < SHARED_FOR);
        let shared = self.shared_patience.first().map(|(_, patience)| *patience);
        let mut is_any_suspected = false;
        for (crew, peer) in peers() {
            let earned = reputations.get(whole(crew.host.id)).map(|reputation| reputation.patience).max(shared);
            let patience = usual.max(earned.unwrap_or_default() + cx.fleet.slack()).min(longest);
            let silence = cx.since(peer.heard);
            if judges_hosts && let Some(verdict) = Verdict::of(RemovalCause::Silent, silence, patience) {
                verdict.carry_out(proposal, crew.workers(), format_args!("{} was silent", crew.host.name));
                blamed.push(whole(crew.host.id));
                continue;
            }
            is_any_suspected |= judges_hosts && silence > usual * 2 / 3 && silence < usual;
            for &(serial, silence) in peer.beat.silent.iter().filter(|_| judges_workers) {
                let worker = WorkerId { host: crew.host.id, serial };
                is_any_suspected |= silence < for_workers;
                if let Some(verdict) = Verdict::of(RemovalCause::Silent, silence, for_workers)
                    && crew.workers().any(|member| member == worker)
                    && !proposal.leave.contains(&worker)
                {
                    let whereabouts = cx.job.membership.whereabouts(worker);
                    verdict.carry_out(proposal, [worker], format_args!("{whereabouts} was silent"));
                    blamed.push(worker);
                }
            }
        }
        is_any_suspected
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::coordinator::leader::Leader;
    use crate::coordinator::shared::start::Start;
    use crate::coordinator::{Config, Coordinator};
    use crate::membership::{HostInfo, HostMembers, Member};
    use crate::message::Roster;
    use crate::message::ToLeader;

    #[test]
    fn a_sleeper_that_is_admitted_between_two_heartbeats_is_not_removed_for_its_old_silence() {
        let (mut cx, host) = (Coordinator::new(Config::default()).cx, HostInfo::default());
        cx.connect(host.clone());
        let mut leader = Leader::new(&cx, &Start::default(), cx.now);
        let member = |serial| Member { serial, batch: 1, ..Member::default() };
        let beat = Heartbeat { silent: vec![(1, ms(30_000)), (2, ms(30_000))], ..Heartbeat::default() };
        let roster = Roster { alive: [1, 2].into(), candidates: vec![member(1)], ..Roster::default() };
        for message in [ToLeader::Heartbeat(Box::new(beat)), ToLeader::Roster(Box::new(roster))] {
            leader.handle_message(&mut cx, host.id, Duration::ZERO, message);
        }
        let crews = vec![HostMembers { host: host.clone(), members: vec![member(1), member(2)] }];
        cx.job.membership = Arc::new(Membership { hosts: crews.into(), ..Membership::default() });
        let (census, mut proposal) = (Census { waiting: 1, ..Census::default() }, Proposal::default());
        Silences::default().add_silent(&cx, &Reputations::default(), census, &mut proposal, &mut Vec::new());
        assert_eq!(Vec::from_iter(proposal.leave), [WorkerId { host: host.id, serial: 2 }]);
    }
}
