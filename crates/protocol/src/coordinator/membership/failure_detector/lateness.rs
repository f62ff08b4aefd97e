//! Late members: those that are heard, but keep the others waiting in a step.

use std::collections::BTreeMap;
use std::time::Duration;

use super::reputation::{Reputation, Reputations};
use crate::audit::{Duty, time_to_hash};
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::membership::first_step::{Activity, FirstStep, OVERDUE, Stall};
use crate::coordinator::membership::stragglers::{LEAST_LAG, Runner, Stragglers};
use crate::coordinator::shared::lateness::lateness;
use crate::coordinator::shared::members;
use crate::coordinator::shared::members::Census;
use crate::cursor::Samples;
use crate::membership::{HostMembers, Proposal};
use crate::removal::RemovalCause;
use crate::{Step, Time, WorkerId, notice};

/// Whoever is dealt the samples of a late member gets this many more doublings of its limit, since they may be the cause.
const DOUBLINGS_FOR_SAMPLES: u32 = 2;
const MOST_DOUBLINGS_FOR_SAMPLES: u32 = 16;
/// The longest that the job waits for its last veteran to replay a disputed step.
const LONGEST_REPLAY: Duration = ms(300_000);

/// Samples that a member was late with, until a step has consumed them.
#[derive(Clone, Debug)]
struct SlowSamples {
    samples: Samples,
    doublings: u32,
}

#[derive(Clone, Debug, Default)]
pub struct LateMembers {
    slow_samples: Vec<SlowSamples>,
    stragglers: Stragglers,
    first_step: FirstStep,
    /// The last agreed step, and since when the members could have been computing the next.
    step_began: (Step, Time),
    /// When the open attempt began.
    opened: Time,
    most_waiting_since: Option<Time>,
    /// When members last waited in a `flush`, or for a member that did, during the open attempt.
    held_by_flush: BTreeMap<WorkerId, Time>,
    /// When members were last seen waiting, once most have waited long in the open attempt.
    last_waiting: BTreeMap<WorkerId, Time>,
}

impl LateMembers {
    pub fn new(now: Time) -> Self {
        Self { opened: now, step_began: (Step(0), now), ..Self::default() }
    }

    pub fn next_attempt(&mut self, now: Time) {
        (self.most_waiting_since, self.opened) = (None, now);
        self.held_by_flush.clear();
        self.last_waiting.clear();
        self.stragglers.next_attempt();
    }

    /// A step is about to be agreed.
    pub fn forget_consumed_samples(&mut self, cx: &Context) {
        let after = &cx.job.assignment.after;
        self.slow_samples.retain(|SlowSamples { samples, .. }| {
            samples.overlaps(&after.owed) || samples.ranges().last().is_some_and(|range| range.end > after.next)
        });
    }

    /// Time that has passed so far makes nobody late.
    pub fn restart_timers(&mut self, cx: &Context) {
        self.most_waiting_since = None;
        (self.step_began, self.first_step) = ((cx.job.agreed, cx.now), FirstStep::default());
    }

    /// Remembers what may have made these members late, so that the next try gets longer.
    pub fn note_late(&mut self, cx: &Context, reputations: &mut Reputations, late: &[WorkerId]) {
        let hands = cx.job.membership.workers().zip(&cx.job.assignment.by_rank);
        for (worker, hand) in hands.filter(|(worker, _)| late.contains(worker)) {
            let doublings = self.doublings_for_samples(cx, worker) + DOUBLINGS_FOR_SAMPLES;
            let doublings = doublings.min(MOST_DOUBLINGS_FOR_SAMPLES);
            self.slow_samples.retain(|known| known.samples != *hand);
            self.slow_samples.push(SlowSamples { samples: hand.clone(), doublings });
            reputations.handle_removed_as_late(cx, worker);
        }
    }

    fn doublings_for_samples(&self, cx: &Context, worker: WorkerId) -> u32 {
        if self.slow_samples.is_empty() {
            return 0;
        }
        let mut hands = cx.job.membership.workers().zip(&cx.job.assignment.by_rank);
        let Some((_, hand)) = hands.find(|(member, _)| *member == worker) else { return 0 };
        let held = self.slow_samples.iter().filter(|known| known.samples.overlaps(hand));
        held.map(|known| known.doublings).max().unwrap_or(0)
    }

    /// Members that the job is quicker without, asked once for each commit.
    pub fn add_stragglers(&mut self, cx: &Context, reputations: &mut Reputations, proposal: &mut Proposal) {
        let job = &cx.job;
        let runner = |(worker, hand): (WorkerId, &Samples)| {
            let known = reputations.get(worker).is_some_and(Reputation::is_on_trial);
            Runner { worker, samples: hand.len(), known }
        };
        let members: Vec<Runner> = job.membership.workers().zip(job.assignment.by_rank.iter()).map(runner).collect();
        let most = self.most_waiting_since.unwrap_or(cx.now).saturating_sub(self.opened);
        let spare = members.len().saturating_sub(proposal.leave.len() + job.min_members());
        // Those who wait for a step's commit begin the next one after those who advance, however quick they are.
        let began_apart = job.step(job.agreed).is_some_and(|last| last.finishes.commit && last.finishes.advance);
        let may_go =
            |(slow, _): &(Vec<WorkerId>, _)| slow.len() <= spare && cx.config.patience.is_none() && !began_apart;
        let Some((slow, absence)) = self.stragglers.judge(&members, most).filter(may_go) else { return };
        let first = job.membership.whereabouts(slow[0]);
        proposal.because(format!("{} cost more time than they were worth, among them {first}", slow.len()));
        for worker in slow {
            reputations.bar_straggler(cx, worker, absence);
            proposal.remove(worker, RemovalCause::Straggler);
        }
    }

    /// A member in a `flush` or a `commit` looks as if it were computing, but its wait is the job's. Neither it nor those who wait for
    /// it are late for that time. A member that really computes meanwhile is, since the commit may need its removal.
    fn note_flushes(&mut self, cx: &Context) {
        let crews = &cx.job.membership.hosts;
        if crews.iter().all(|crew| flushing(cx, crew).next().is_none()) {
            return;
        }
        for crew in crews {
            let waiting = activities(cx, crew).filter(|(_, activity)| *activity == Activity::Waiting);
            let held = waiting.map(|(worker, _)| worker).chain(flushing(cx, crew));
            self.held_by_flush.extend(held.map(|worker| (worker, cx.now)));
        }
    }

    pub fn add_late(
        &mut self,
        cx: &Context,
        reputations: &mut Reputations,
        census: Census,
        proposal: &mut Proposal,
        blamed: &mut Vec<WorkerId>,
    ) {
        let members = cx.job.assignment.by_rank.len();
        let most_wait = census.waiting > 0 && 2 * census.waiting >= members;
        self.most_waiting_since = most_wait.then(|| self.most_waiting_since.unwrap_or(cx.now));
        let Some(waited) = self.most_waiting_since.map(|since| cx.since(since)) else { return };
        if waited >= LEAST_LAG {
            self.note_flushes(cx);
        }
        for crew in cx.job.membership.hosts.iter().filter(|_| waited >= LEAST_LAG) {
            let said = cx.fleet.get(crew.host.id).map_or(self.opened, |peer| peer.beaten).saturating_sub(self.opened);
            let at_work = members::busy(cx, crew).filter(|worker| !self.held_by_flush.contains_key(worker));
            for worker in at_work {
                self.stragglers
                    .handle_at_work(worker, said.saturating_sub(hashing_time(cx, worker) + cx.fleet.slack()));
            }
        }
        let limit = lateness(cx);
        // A member that has waited for a late one may have more to compute afterwards, and is not to blame for that wait.
        for crew in cx.job.membership.hosts.iter().filter(|_| 2 * waited >= limit) {
            let waiting = activities(cx, crew).filter(|(_, activity)| *activity == Activity::Waiting);
            self.last_waiting.extend(waiting.map(|(worker, _)| (worker, cx.now)));
        }
        if waited < limit || cx.job.typical_ms == 0 || cx.job.newcomers.len() == members || self.awaits_replay(cx) {
            return;
        }
        let mut late = Vec::new();
        for worker in cx.job.membership.hosts.iter().flat_map(|crew| members::busy(cx, crew)) {
            let excused_until = self.held_by_flush.get(&worker).max(self.last_waiting.get(&worker));
            let waited = excused_until.map_or(waited, |at| waited.min(cx.since(*at)));
            if waited < limit {
                continue;
            }
            let reputation = reputations.get(worker).filter(|_| cx.job.newcomers.contains(&worker));
            let doublings = reputation.map_or(0, Reputation::first_step_doublings);
            let doublings = doublings.max(self.doublings_for_samples(cx, worker));
            let allowed = limit * (1 << doublings) + hashing_time(cx, worker);
            if waited >= allowed && !proposal.leave.contains(&worker) {
                late.push((worker, waited));
            }
        }
        if late.is_empty() || !can_spare(cx, reputations, proposal, late.len(), waited) {
            return;
        }
        for (worker, waited) in late {
            reputations.handle_late(cx, worker);
            let whereabouts = cx.job.membership.whereabouts(worker);
            proposal.because(format!("{whereabouts} kept the rest waiting for {} ms", waited.as_millis()));
            proposal.remove(worker, RemovalCause::Late);
            blamed.push(worker);
        }
    }

    /// Members whose first step takes far longer than the others took. See [`crate::coordinator::membership::first_step`].
    pub fn add_stuck(
        &mut self,
        cx: &Context,
        reputations: &Reputations,
        proposal: &mut Proposal,
        blamed: &mut Vec<WorkerId>,
    ) {
        let job = &cx.job;
        let pace_is_known = job.typical_ms > 0;
        // Members that wait for a commit look as if they were computing.
        if !job.can_step() || self.step_began.0 != job.agreed || cx.committed.step < job.agreed {
            self.step_began = (job.agreed, cx.now);
        }
        let is_overdue = self.is_overdue(cx);
        if !job.can_step() || (pace_is_known && job.newcomers.is_empty() && !is_overdue) {
            self.first_step = FirstStep::default();
            return;
        }
        let members = job.membership.hosts.iter().flat_map(|crew| activities(cx, crew));
        self.first_step.update(cx.now, job.agreed, members);

        let mut stuck = self.first_step.stragglers();
        stuck.retain(|straggler| {
            let strikes = reputations.get(straggler.worker).map_or(0, |reputation| reputation.strikes);
            let doublings = strikes.min(8).max(self.doublings_for_samples(cx, straggler.worker));
            let grace = straggler.grace.max(lateness(cx)) * (1 << doublings);
            let grace = grace + hashing_time(cx, straggler.worker);
            let is_first_step = !pace_is_known || job.newcomers.contains(&straggler.worker);
            (is_first_step || is_overdue) && straggler.excess >= grace && !proposal.leave.contains(&straggler.worker)
        });
        let Some(waited) = stuck.iter().map(|straggler| straggler.excess).max() else { return };
        if !can_spare(cx, reputations, proposal, stuck.len(), waited) {
            return;
        }
        for straggler in stuck {
            let (whereabouts, excess) = (job.membership.whereabouts(straggler.worker), straggler.excess.as_millis());
            let is_first_step = !pace_is_known || job.newcomers.contains(&straggler.worker);
            let step = if is_first_step { "its first step" } else { "its step" };
            proposal.because(format!("{whereabouts} was still in {step} {excess} ms after the others"));
            proposal.remove(straggler.worker, RemovalCause::Late);
            blamed.push(straggler.worker);
        }
    }

    /// Whether the last veteran is loading the state again after a dispute. Whoever took its place would be believed
    /// without it, so it is given far longer than a step.
    pub fn awaits_replay(&self, cx: &Context) -> bool {
        cx.job.must_replay() && cx.job.veteran_count() == 1 && cx.since(self.step_began.1) < LONGEST_REPLAY
    }

    fn is_overdue(&self, cx: &Context) -> bool {
        let limit = (ms(cx.job.typical_ms.into()) * OVERDUE.0).max(OVERDUE.1).max(lateness(cx));
        self.step_began.0 == cx.job.agreed && cx.since(self.step_began.1) >= limit && !self.awaits_replay(cx)
    }

    /// `Some` while no member has finished computing, and all are newcomers or the step is overdue.
    pub fn first_step_stall(&self, cx: &Context) -> Option<Stall> {
        let all_new = cx.job.newcomers.len() == cx.job.membership.len();
        self.first_step.stall(cx.job.agreed).filter(|_| all_new || self.is_overdue(cx))
    }
}

/// The time that a member may need beyond a typical step's, to hash its whole state before the step and at its end.
pub fn hashing_time(cx: &Context, worker: WorkerId) -> Duration {
    let state_bytes = cx.job.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes);
    if Duty::is_whole(&cx.job, worker) { 2 * time_to_hash(state_bytes) } else { Duration::ZERO }
}

/// If the job can't go on without them, removing members gains nothing, and `status` would no longer name them. The
/// exception is a member with a notice that has `waited` for them for long enough, since it leaves only once the attempt ends.
fn can_spare(cx: &Context, reputations: &Reputations, proposal: &Proposal, count: usize, waited: Duration) -> bool {
    let staying = cx.job.membership.len().saturating_sub(proposal.leave.len() + count);
    staying + reputations.ready_learners(cx).count() >= cx.job.min_members()
        || (waited >= notice::patience(&cx.job) && is_any_waiting_to_leave(cx))
}

/// What each member of a crew was doing, by the last heartbeat.
fn activities<'a>(cx: &'a Context, crew: &'a HostMembers) -> impl Iterator<Item = (WorkerId, Activity)> + 'a {
    let beat = cx.fleet.get(crew.host.id).map(|peer| &peer.beat).filter(|beat| beat.attempt == cx.job.attempt);
    crew.workers().map(move |worker| match beat {
        Some(beat) if beat.busy.contains(&worker.serial) => (worker, Activity::Computing),
        Some(_) => (worker, Activity::Waiting),
        None => (worker, Activity::Unknown),
    })
}

/// Whether a member that has been told to leave waits for others in the open attempt.
fn is_any_waiting_to_leave(cx: &Context) -> bool {
    cx.job.membership.hosts.iter().any(|crew| {
        let Some(roster) = cx.fleet.get(crew.host.id).and_then(|peer| peer.roster.as_ref()) else { return false };
        activities(cx, crew).any(|(worker, it)| it == Activity::Waiting && roster.going.contains(&worker.serial))
    })
}

/// The members of a crew that waited in a `flush` or a `commit`, by the last heartbeat.
fn flushing<'a>(cx: &'a Context, crew: &'a HostMembers) -> impl Iterator<Item = WorkerId> + 'a {
    let beat = cx.fleet.get(crew.host.id).map(|peer| &peer.beat);
    crew.workers().filter(move |worker| beat.is_some_and(|beat| beat.flushing.contains(&worker.serial)))
}
