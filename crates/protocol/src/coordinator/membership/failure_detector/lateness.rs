//! Late members: those that are heard, but keep the others waiting in a step.

use std::collections::BTreeMap;
use std::time::Duration;

use super::noticed::has_notice;
use super::reputation::{Reputation, Reputations};
use crate::audit::{Duty, time_to_hash};
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::membership::first_step::{Activity, FirstStep, OVERDUE, Stall, Straggler};
use crate::coordinator::membership::stragglers::{LEAST_LAG, Laggards, Runner, Stragglers};
use crate::coordinator::membership::verdict::Verdict;
use crate::coordinator::shared::lateness::lateness;
use crate::coordinator::shared::limits::{MOST_DOUBLINGS, RETURNING};
use crate::coordinator::shared::members;
use crate::coordinator::shared::members::Census;
use crate::cursor::Samples;
use crate::electorate::Electorate;
use crate::membership::{HostMembers, Proposal};
use crate::removal::RemovalCause;
use crate::shares::Cost;
use crate::{Step, Time, WorkerId, notice};

/// Whoever is dealt the samples of a late member gets this many more doublings of its limit, since they may be the cause.
const DOUBLINGS_FOR_SAMPLES: u32 = 2;
/// A joiner of an additive job gets this many, since its first share is dealt before its speed is known.
const DOUBLINGS_FOR_A_GUESS: u32 = 2;
/// The longest that the job waits for its last veteran to replay a disputed step.
const LONGEST_REPLAY: Duration = ms(300_000);
/// How long before its `timeout` a member without samples takes over, unless that is over a quarter of it.
const TIME_TO_TAKE_OVER: Duration = ms(5_000);

/// Samples that a member was late with, until a step has consumed them.
#[derive(Clone, Debug)]
struct SlowSamples {
    samples: Samples,
    doublings: u32,
}

/// The removals for lateness in one step. Work that belongs to a rank passes to its next holder, so each doubles the limit.
#[derive(Clone, Copy, Debug, Default)]
struct Removals {
    count: u32,
    has_hit_rank_0: bool,
    /// How long the rest have waited for a successor of rank 0 that was late too, with other samples.
    wait_for_successor: Duration,
}

#[derive(Clone, Debug, Default)]
pub struct LateMembers {
    removals: Removals,
    /// The longest work that has proved to belong to rank 0. It gets twice that time on top of its limit.
    work_of_rank_0: Duration,
    slow_samples: Vec<SlowSamples>,
    stragglers: Stragglers,
    first_step: FirstStep,
    /// The last agreed step, and since when the members could have been computing the next.
    step_began: (Step, Time),
    /// When the open attempt began.
    opened: Time,
    most_waiting_since: Option<Time>,
    /// Since when members without samples have waited, over all attempts at the step.
    idle_since: Option<Time>,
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
    pub fn end_step(&mut self, cx: &Context) {
        self.work_of_rank_0 = self.work_of_rank_0.max(std::mem::take(&mut self.removals).wait_for_successor);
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
        self.removals.count = (self.removals.count + u32::from(!late.is_empty())).min(MOST_DOUBLINGS);
        if late.iter().any(|worker| is_rank_0(cx, *worker)) {
            self.removals.has_hit_rank_0 = true;
            self.removals.wait_for_successor = Duration::ZERO;
        }
        let hands = cx.job.membership.workers().zip(&cx.job.assignment.by_rank);
        for (worker, hand) in hands.filter(|(worker, _)| late.contains(worker)) {
            let doublings = self.doublings_for_samples(cx, worker) + DOUBLINGS_FOR_SAMPLES;
            let doublings = doublings.min(MOST_DOUBLINGS);
            self.slow_samples.retain(|known| known.samples != *hand);
            self.slow_samples.push(SlowSamples { samples: hand.clone(), doublings });
            reputations.handle_removed_as_late(cx, worker);
        }
    }

    /// How long a member may keep the others waiting, given the usual limit and the doublings that its own past has earned.
    fn allowed(&self, cx: &Context, worker: WorkerId, limit: Duration, doublings: u32) -> Duration {
        let is_share_a_guess = cx.job.newcomers.contains(&worker) && cx.job.could_get_less(worker);
        let doublings = doublings.max(if is_share_a_guess { DOUBLINGS_FOR_A_GUESS } else { 0 });
        // A worker that needs ever longer looks like one that needs a little more. A single long task, such as a compilation,
        // ends while it is out.
        let for_its_past = (limit * (1 << doublings)).min((lateness(cx) * RETURNING.0).max(RETURNING.1));
        let for_its_work = limit * (1 << self.doublings_for_samples(cx, worker).max(self.removals.count));
        let for_its_rank = if is_rank_0(cx, worker) { 2 * self.work_of_rank_0 } else { Duration::ZERO };
        for_its_past.max(for_its_work) + for_its_rank + hashing_time(cx, worker)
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
        let runner = |((worker, hand), cost): ((WorkerId, &Samples), Cost)| {
            let known = reputations.get(worker).is_some_and(Reputation::is_on_trial);
            Runner { worker, samples: hand.len(), cost, known }
        };
        let members: Vec<Runner> =
            job.membership.workers().zip(&job.assignment.by_rank).zip(job.costs_by_rank()).map(runner).collect();
        if job.is_additive() {
            // A smaller share is the remedy for these.
            members.iter().filter(|it| it.samples > job.pace.unit()).for_each(|it| self.stragglers.excuse(it.worker));
        }
        let most = self.most_waiting_since.unwrap_or(cx.now).saturating_sub(self.opened);
        let spare = members.len().saturating_sub(proposal.leave.len() + job.min_members());
        // Those who wait for a step's commit begin the next one after those who advance, however quick they are.
        let began_apart = job.step(job.agreed).is_some_and(|last| last.finishes.commit && last.finishes.advance);
        let may_go = |it: &Laggards| it.workers.len() <= spare && cx.config.patience.is_none() && !began_apart;
        let Some(Laggards { workers, verdict, absence }) =
            self.stragglers.judge(&members, most, job.pace).filter(may_go)
        else {
            return;
        };
        workers.iter().for_each(|worker| reputations.bar_straggler(cx, *worker, absence));
        let (count, first) = (workers.len(), job.membership.whereabouts(workers[0]));
        let what = format_args!("{count} cost more time than they were worth, among them {first}, and were at work");
        verdict.carry_out(proposal, workers, what);
    }

    /// A member in a `flush` or a `commit` looks as if it were computing, but its wait is the job's. Neither it nor those who wait for
    /// it are late for that time. A member that really computes meanwhile is, since the commit may need its removal.
    fn note_flushes(&mut self, cx: &Context) {
        let crews = &cx.job.membership.hosts;
        if crews.iter().all(|crew| flushing(cx, crew).next().is_none()) {
            return;
        }
        let held = waiting(cx).chain(crews.iter().flat_map(|crew| flushing(cx, crew)));
        self.held_by_flush.extend(held.map(|worker| (worker, cx.now)));
    }

    pub fn add_late(
        &mut self,
        cx: &Context,
        reputations: &mut Reputations,
        census: Census,
        proposal: &mut Proposal,
        blamed: &mut Vec<WorkerId>,
    ) {
        let electorate = Electorate::of(&cx.job);
        let idle = idle_voters(cx).count();
        let done = census.waiting_voters.saturating_sub(idle);
        let most_wait = done > 0 && 2 * done + idle >= electorate.voter_count();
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
        if 2 * waited >= limit {
            self.last_waiting.extend(waiting(cx).map(|worker| (worker, cx.now)));
        }
        if waited < limit || cx.job.typical_ms == 0 || electorate.veteran_count() == 0 || self.awaits_replay(cx) {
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
            if self.removals.has_hit_rank_0 && is_rank_0(cx, worker) && self.doublings_for_samples(cx, worker) == 0 {
                self.removals.wait_for_successor = waited;
            }
            if let Some(verdict) = Verdict::of(RemovalCause::Late, waited, self.allowed(cx, worker, limit, doublings))
                && !proposal.leave.contains(&worker)
            {
                late.push((worker, verdict));
            }
        }
        if late.is_empty() || !can_spare(cx, reputations, proposal, late.len(), waited) {
            return;
        }
        for (worker, verdict) in late {
            reputations.handle_late(cx, worker, verdict.waited);
            let whereabouts = cx.job.membership.whereabouts(worker);
            verdict.carry_out(proposal, [worker], format_args!("{whereabouts} kept the rest waiting"));
            blamed.push(worker);
        }
    }

    /// Members whose first step takes far longer than the others took. See [`crate::coordinator::membership::first_step`].
    pub fn add_stuck(
        &mut self,
        cx: &Context,
        reputations: &mut Reputations,
        proposal: &mut Proposal,
        blamed: &mut Vec<WorkerId>,
    ) {
        let job = &cx.job;
        let pace_is_known = job.typical_ms > 0;
        // Members that wait for a commit look as if they were computing.
        let is_any_flushing = || job.membership.hosts.iter().any(|crew| flushing(cx, crew).next().is_some());
        let may_await_commit = cx.committed.step < job.agreed && (!job.is_unlogged(job.agreed) || is_any_flushing());
        if !job.can_step() || self.step_began.0 != job.agreed || may_await_commit {
            self.step_began = (job.agreed, cx.now);
        }
        let is_overdue = self.is_overdue(cx);
        if !job.can_step() || (pace_is_known && job.newcomers.is_empty() && !is_overdue) {
            self.first_step = FirstStep::default();
            return;
        }
        self.first_step.update(cx.now, job.agreed, activities(cx));

        let is_in_first_step = |worker| !pace_is_known || job.newcomers.contains(&worker);
        let mut stuck = Vec::new();
        for Straggler { worker, excess, grace } in self.first_step.stragglers() {
            let strikes = reputations.get(worker).map_or(0, |reputation| reputation.strikes);
            let limit = self.allowed(cx, worker, grace.max(lateness(cx)), strikes.min(8));
            if let Some(verdict) = Verdict::of(RemovalCause::Late, excess, limit)
                && (is_in_first_step(worker) || is_overdue)
                && !proposal.leave.contains(&worker)
            {
                stuck.push((worker, verdict));
            }
        }
        let Some(waited) = stuck.iter().map(|(_, verdict)| verdict.waited).max() else { return };
        if !can_spare(cx, reputations, proposal, stuck.len(), waited) {
            return;
        }
        for (worker, verdict) in stuck {
            reputations.handle_long_wait(cx, worker, verdict.waited);
            let whereabouts = job.membership.whereabouts(worker);
            let step = if is_in_first_step(worker) { "its first step" } else { "its step" };
            verdict.carry_out(proposal, [worker], format_args!("{whereabouts} was still in {step} after the others"));
            blamed.push(worker);
        }
    }

    /// Members that all keep those without samples waiting until those are about to reach their `timeout`.
    pub fn add_outlasting_idle(
        &mut self,
        cx: &Context,
        reputations: &Reputations,
        proposal: &mut Proposal,
        blamed: &mut Vec<WorkerId>,
    ) {
        let those = |wanted| activities(cx).filter(move |(_, activity)| *activity == wanted).map(|(worker, _)| worker);
        let timeouts = idle_voters(cx).filter_map(|it| cx.fleet.get(it.host)?.roster.as_ref()?.shortest_timeout);
        let Some(timeout) = timeouts.min() else {
            self.idle_since.take_if(|_| those(Activity::Unknown).next().is_none());
            return;
        };
        let since = *self.idle_since.get_or_insert(cx.now);
        let waited = cx.since(since.max(self.step_began.1));
        let limit = (timeout - TIME_TO_TAKE_OVER.min(timeout / 4)).max(lateness(cx));
        if waited < limit || those(Activity::Waiting).next().is_some() || self.awaits_replay(cx) {
            return;
        }
        let judge = |it| Some((it, Verdict::of(RemovalCause::Late, waited, self.allowed(cx, it, limit, 0))?));
        let late =
            Vec::from_iter(those(Activity::Computing).filter(|it| !proposal.leave.contains(it)).filter_map(judge));
        if !can_spare(cx, reputations, proposal, late.len(), waited) {
            return;
        }
        for (worker, verdict) in late {
            let whereabouts = cx.job.membership.whereabouts(worker);
            verdict.carry_out(proposal, [worker], format_args!("{whereabouts} kept members without samples waiting"));
            blamed.push(worker);
        }
    }

    /// Whether the last veteran is loading the state again after a dispute. Whoever took its place would be believed
    /// without it, so it is given far longer than a step.
    pub fn awaits_replay(&self, cx: &Context) -> bool {
        cx.job.must_replay() && cx.job.veteran_count() == 1 && cx.since(self.step_began.1) < LONGEST_REPLAY
    }

    fn is_overdue(&self, cx: &Context) -> bool {
        let limit = overdue_after(cx);
        self.step_began.0 == cx.job.agreed && cx.since(self.step_began.1) >= limit && !self.awaits_replay(cx)
    }

    /// `Some` while no member has finished computing, and all are newcomers or the step is overdue.
    pub fn first_step_stall(&self, cx: &Context) -> Option<Stall> {
        let all_new = cx.job.newcomers.len() == cx.job.membership.len();
        self.first_step.stall(cx.job.agreed).filter(|_| all_new || self.is_overdue(cx))
    }
}

/// How long a step may last that no member finishes.
pub fn overdue_after(cx: &Context) -> Duration {
    (ms(cx.job.typical_ms.into()) * OVERDUE.0).max(OVERDUE.1).max(lateness(cx))
}

/// Whether members without samples take over from late ones, which starts every `timeout` again. That can't go on for
/// ever, since each removal in a step doubles the wait before the next.
pub fn is_takeover(cx: &Context, proposal: &Proposal) -> bool {
    let is_any_late = proposal.removal_causes().any(|cause| cause == RemovalCause::Late);
    is_any_late && idle_voters(cx).next().is_some() && activities(cx).all(|(_, activity)| activity != Activity::Waiting)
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

fn is_rank_0(cx: &Context, worker: WorkerId) -> bool {
    cx.job.membership.workers().next() == Some(worker)
}

/// What each member was doing, by the last heartbeats.
pub fn activities<'a>(cx: &'a Context) -> impl Iterator<Item = (WorkerId, Activity)> + 'a {
    let hands = &cx.job.assignment.by_rank;
    let has_samples = hands.iter().any(|hand| !hand.is_empty());
    let members = cx.job.membership.hosts.iter().flat_map(|crew| reported_activities(cx, crew));
    members.enumerate().map(move |(rank, (worker, activity))| match activity {
        Activity::Waiting if !Electorate::of(&cx.job).has_vote(worker) => (worker, Activity::Idle),
        Activity::Waiting if has_samples && hands.get(rank).is_some_and(Samples::is_empty) => (worker, Activity::Idle),
        _ => (worker, activity),
    })
}

/// The voters that wait, and have had no samples.
fn idle_voters<'a>(cx: &'a Context) -> impl Iterator<Item = WorkerId> + 'a {
    let idle = activities(cx).filter(|(_, activity)| *activity == Activity::Idle).map(|(worker, _)| worker);
    idle.filter(|worker| Electorate::of(&cx.job).has_vote(*worker))
}

/// The members that wait for others, with samples or without.
fn waiting<'a>(cx: &'a Context) -> impl Iterator<Item = WorkerId> + 'a {
    activities(cx)
        .filter(|(_, activity)| matches!(activity, Activity::Waiting | Activity::Idle))
        .map(|(worker, _)| worker)
}

fn reported_activities<'a>(cx: &'a Context, crew: &'a HostMembers) -> impl Iterator<Item = (WorkerId, Activity)> + 'a {
    let beat = cx.fleet.get(crew.host.id).map(|peer| &peer.beat).filter(|beat| beat.attempt == cx.job.attempt);
    crew.workers().map(move |worker| match beat {
        Some(beat) if beat.busy.contains(&worker.serial) => (worker, Activity::Computing),
        Some(_) => (worker, Activity::Waiting),
        None => (worker, Activity::Unknown),
    })
}

/// Whether a member that has been told to leave waits for others in the open attempt.
fn is_any_waiting_to_leave(cx: &Context) -> bool {
    waiting(cx).any(|worker| has_notice(cx, worker))
}

/// The members of a crew that waited in a `flush` or a `commit`, by the last heartbeat.
pub fn flushing<'a>(cx: &'a Context, crew: &'a HostMembers) -> impl Iterator<Item = WorkerId> + 'a {
    let beat = cx.fleet.get(crew.host.id).map(|peer| &peer.beat);
    crew.workers().filter(move |worker| beat.is_some_and(|beat| beat.flushing.contains(&worker.serial)))
}
