//! The failure detector: who is holding the job up, and when to go on without them.
//!
//! Its parts each find one kind of loss. This file gathers losses that come close together into one proposal.

mod ended_loops;
mod lateness;
mod noticed;
mod reputation;
mod silence;
pub mod unanswered_snapshot;

use std::time::Duration;

use self::ended_loops::{EndedLoops, add_resting};
use self::lateness::LateMembers;
pub use self::lateness::is_takeover;
use self::noticed::NoticedMembers;
use self::reputation::Reputations;
pub use self::reputation::whole;
use self::silence::Silences;
use super::first_step::Stall;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::members::Census;
use crate::membership::{Membership, Proposal};
use crate::message::Heartbeat;
use crate::removal::RemovalCause;
use crate::{HostId, Serial, Time, WorkerId};

/// How long a new leader waits for members to connect.
const ARRIVAL: Duration = ms(500);
/// Losses are proposed once no more have come for a moment: a longer one amid a wave of deaths, and never beyond the last.
const LULL: Duration = ms(5);
const LULL_IN_WAVE: Duration = ms(100);
const LONGEST_GATHERING: Duration = ms(400);

#[derive(Clone, Debug, Default)]
pub struct FailureDetector {
    took_office: Time,
    reputations: Reputations,
    silences: Silences,
    late: LateMembers,
    noticed: NoticedMembers,
    ended_loops: EndedLoops,
    /// When the first of the losses in hand was found, when the last was, and how many they are.
    gathering: Option<(Time, Time, usize)>,
    last_loss: Option<Time>,
}

impl FailureDetector {
    pub fn new(took_office: Time, now: Time) -> Self {
        Self { took_office, late: LateMembers::new(now), ..Self::default() }
    }

    pub fn handle_heard(&mut self, cx: &Context, host: HostId, silence: Duration) {
        self.silences.handle_heard(cx, &mut self.reputations, host, silence);
    }

    pub fn handle_beat(&mut self, now: Time, members: &Membership, host: HostId, before: &Heartbeat, beat: &Heartbeat) {
        self.silences.handle_beat(now, members, host, before, beat);
    }

    pub fn handle_woken(&mut self, now: Time, host: HostId, silences: &[(Serial, Duration)]) {
        self.silences.handle_woken(now, host, silences);
    }

    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.silences.is_cut_off(cx)
    }

    /// The next tick may then propose it.
    pub fn has_just_found_loss(&self, now: Time) -> bool {
        self.gathering.is_some_and(|(first, ..)| first == now)
    }

    pub fn next_attempt(&mut self, now: Time) {
        self.gathering = None;
        self.late.next_attempt(now);
        self.reputations.forget_old(now);
    }

    /// A step is about to be agreed.
    pub fn forgive_lateness(&mut self, cx: &Context) {
        self.reputations.forgive_lateness(cx);
        self.late.end_step(cx);
    }

    pub fn strike(&mut self, now: Time, worker: WorkerId) {
        self.reputations.strike(now, worker);
    }

    pub fn keep_out(&mut self, now: Time, worker: WorkerId) {
        self.reputations.keep_out(now, worker);
    }

    pub fn let_in(&mut self, host: HostId) {
        self.reputations.let_in(host);
    }

    pub fn is_barred(&self, now: Time, worker: WorkerId) -> bool {
        self.reputations.is_barred(now, worker)
    }

    pub fn ready_learners<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = WorkerId> + 'a {
        self.reputations.ready_learners(cx)
    }

    pub fn first_step_stall(&self, cx: &Context) -> Option<Stall> {
        self.late.first_step_stall(cx)
    }

    pub fn add_stragglers(&mut self, cx: &Context, proposal: &mut Proposal) {
        self.late.add_stragglers(cx, &mut self.reputations, proposal);
    }

    /// Members that are gone for certain.
    pub fn add_dead(&self, cx: &Context, proposal: &mut Proposal) {
        for crew in &cx.job.membership.hosts {
            match cx.fleet.get(crew.host.id) {
                None if cx.since(self.took_office) > ARRIVAL + cx.fleet.slack() => {
                    proposal.remove_all(crew.workers(), RemovalCause::HostLost);
                    proposal.because(format!("{} is gone", crew.host.name));
                }
                Some(Peer { roster: Some(roster), .. }) => {
                    for worker in crew.workers().filter(|worker| !roster.alive.contains(&worker.serial)) {
                        proposal.remove(worker, RemovalCause::Exited);
                        proposal.because(format!("{} has exited", cx.job.membership.whereabouts(worker)));
                    }
                }
                _ => {}
            }
        }
    }

    /// The members to remove now, if any.
    pub fn losses(&mut self, cx: &Context, census: Census) -> Option<Proposal> {
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        self.add_dead(cx, &mut proposal);
        let (any_dead, mut blamed) = (!proposal.leave.is_empty(), Vec::new());
        let is_any_suspected = self.silences.add_silent(cx, &self.reputations, census, &mut proposal, &mut blamed);
        let silent = blamed.len();
        if census.is_excused {
            self.late.restart_timers(cx);
            self.ended_loops = EndedLoops::default();
            self.noticed = NoticedMembers::default();
        }
        self.late.add_late(cx, &mut self.reputations, census, &mut proposal, &mut blamed);
        self.late.add_stuck(cx, &mut self.reputations, &mut proposal, &mut blamed);
        self.late.add_outlasting_idle(cx, &self.reputations, &mut proposal, &mut blamed);
        self.noticed.add_outstaying(cx, &self.late, &mut proposal);
        self.ended_loops.add_stuck_after_stop(cx, &self.late, census, &mut proposal);
        add_resting(cx, census, &mut proposal);

        let count = proposal.leave.len();
        if count == 0 {
            self.gathering = None;
            return None;
        }
        let (first, last, known) = self.gathering.get_or_insert((cx.now, cx.now, count));
        if count > std::mem::replace(known, count) {
            *last = cx.now;
        }
        let spread =
            proposal.leave.first().map(|worker| worker.host) != proposal.leave.last().map(|worker| worker.host);
        // A wave of silences announces itself, by hosts that are suspected.
        let wave = (any_dead || census.resting > 0)
            && (spread || self.last_loss.is_some_and(|at| cx.since(at) < LONGEST_GATHERING));
        let lull = cx.since(*last) >= if wave { LULL_IN_WAVE } else { LULL };
        if cx.since(*first) < LONGEST_GATHERING && (!lull || is_any_suspected) {
            return None;
        }
        self.last_loss = Some(cx.now);
        self.silences.handle_removed(cx.now, &blamed[..silent]);
        self.late.note_late(cx, &mut self.reputations, &blamed[silent..]);
        blamed.into_iter().for_each(|worker| self.strike(cx.now, worker));
        Some(proposal)
    }
}
