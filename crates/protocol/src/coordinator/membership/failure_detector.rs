//! Slow or dead: who is holding the job up, and when to go on without them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::failure_timeout::{FailureTimeout, PATIENCE, Subject};
use super::first_step::{Activity, FirstStep, OVERDUE, Stall};
use super::stragglers::{LEAST_LAG, Runner, Stragglers};
use crate::audit::{Duty, time_to_hash};
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::ending::finish;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::lateness::lateness;
use crate::coordinator::shared::lateness::wait_at_end;
use crate::coordinator::shared::members;
use crate::coordinator::shared::members::Census;
use crate::cursor::Samples;
use crate::membership::{HostMembers, Membership, Proposal};
use crate::message::{Heartbeat, Rest, Roster};
use crate::removal::RemovalCause;
use crate::{HostId, Step, Time, WorkerId, notice};

/// The longest silence of a healthy machine. A host that is removed for less gets more patience next time; waiting
/// out anything longer costs more than removing it again.
const HICCUP: Duration = ms(800);
/// A member's host that is heard again after this long gets more patience too, since it has come halfway to its removal.
const LONG_SILENCE: Duration = ms(175);
/// How long a new leader waits for members to connect.
const ARRIVAL: Duration = ms(500);
/// The extra wait of a leader that finds most of the fleet silent.
const SELF_DOUBT: Duration = ms(700);
/// Losses are proposed once no more have come for a moment: a longer one amid a wave of deaths, and never beyond the last.
const LULL: Duration = ms(5);
const LULL_IN_WAVE: Duration = ms(100);
const LONGEST_GATHERING: Duration = ms(400);
/// Whoever is dealt the samples of a late member gets this many more doublings of its limit, since they may be the cause.
const DOUBLINGS_FOR_SAMPLES: u32 = 2;
const MOST_DOUBLINGS_FOR_SAMPLES: u32 = 16;
/// The longest that the job waits for its last veteran to replay a disputed step.
const LONGEST_REPLAY: Duration = ms(300_000);
/// How long removals are held against anyone.
const MEMORY: Duration = ms(30_000);

/// What is held against a worker, or under serial 0 against a whole host.
#[derive(Clone, Copy, Debug, Default)]
struct Reputation {
    strikes: u32,
    last: Time,
    patience: Duration,
    /// It was late although it had been a member for a while, so warming up is not its excuse.
    slow: bool,
    /// For how long it has taken part in steps since it was last removed.
    served: Duration,
    /// In how many.
    steps_served: u32,
    /// How often it was removed for a slow first step since it was found slow.
    slow_returns: u32,
}

/// Samples that a member was late with, until a step has consumed them.
#[derive(Clone, Debug)]
struct SlowSamples {
    samples: Samples,
    doublings: u32,
}

impl Reputation {
    /// Two removals are bad luck. After that, each doubles the wait.
    fn barred_until(&self) -> Time {
        self.last + self.strikes.checked_sub(3).map_or(Duration::ZERO, |more| ms(1_000) * (1 << more.min(6)))
    }

    /// Keeps a slow worker out for about `absence`, and in any case for longer than the last time.
    fn bar(&mut self, now: Time, absence: Duration) {
        let nearest_doubling = (absence * 3 / 2).as_secs().max(2).ilog2();
        let strikes = (3 + nearest_doubling).max(self.strikes + 1);
        *self = Self { strikes, last: now, slow: true, served: Duration::ZERO, steps_served: 0, ..*self };
    }

    /// A first step may be slow for good reason, and would be as slow the next time. So each try gets twice as long.
    /// The strikes of a slow worker don't count here, since they also measure what its slowness has cost.
    fn first_step_doublings(&self) -> u32 {
        (if self.slow { 1 + self.slow_returns } else { self.strikes }).min(8)
    }

    /// Whether one lagging step is enough to remove it again. That is its first since its return, or its second if it
    /// has been removed for a first step before, since it may just need to warm up.
    fn is_on_trial(&self) -> bool {
        self.slow && self.strikes > 0 && self.steps_served == if self.slow_returns == 0 { 1 } else { 2 }
    }
}

/// The name under which a whole host has its reputation.
pub fn whole(host: HostId) -> WorkerId {
    WorkerId { host, serial: 0 }
}

#[derive(Clone, Debug, Default)]
pub struct FailureDetector {
    took_office: Time,
    reputations: BTreeMap<WorkerId, Reputation>,
    slow_samples: Vec<SlowSamples>,
    patience: FailureTimeout,
    stragglers: Stragglers,
    first_step: FirstStep,
    /// The last agreed step, and since when the members could have been computing the next.
    step_began: (Step, Time),
    /// When the open attempt began.
    opened: Time,
    most_silent_since: Option<Time>,
    most_waiting_since: Option<Time>,
    /// When members last waited in a `flush`, or for a member that did, during the open attempt.
    held_by_flush: BTreeMap<WorkerId, Time>,
    /// When members were last seen waiting, once most have waited long in the open attempt.
    last_waiting: BTreeMap<WorkerId, Time>,
    /// Since when members have waited for others to end their loops.
    ended_since: Option<Time>,
    /// When the first of the losses in hand was found, when the last was, and how many they are.
    gathering: Option<(Time, Time, usize)>,
    last_loss: Option<Time>,
    last_heard: Option<Time>,
    /// When silences were last judged.
    last_look: Time,
}

impl FailureDetector {
    pub fn new(took_office: Time, now: Time) -> Self {
        Self { took_office, opened: now, step_began: (Step(0), now), ..Self::default() }
    }

    pub fn handle_heard(&mut self, cx: &Context, host: HostId, silence: Duration) {
        self.last_heard = Some(cx.now);
        // The rest may have been spent in this leader's queue, which is emptied before each look.
        let seen = cx.job.membership.host(host).map(|_| silence.saturating_sub(cx.since(self.last_look)));
        self.patience.handle_heard(cx.now, whole(host), silence, seen.unwrap_or_default());
        let earned = match seen {
            _ if silence >= HICCUP => None,
            Some(seen) if seen >= LONG_SILENCE => Some(3 * seen),
            _ => (silence >= PATIENCE && self.reputations.contains_key(&whole(host))).then_some(2 * silence),
        };
        if let Some(earned) = earned {
            let reputation = self.reputations.entry(whole(host)).or_default();
            reputation.patience = reputation.patience.max(earned).min(HICCUP);
            if reputation.strikes == 0 {
                reputation.last = cx.now;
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

    /// A candidate is awake, whatever the heartbeat before said. It may be a member again before the next one comes.
    pub fn handle_roster(&mut self, now: Time, host: HostId, beat: &mut Heartbeat, roster: &Roster) {
        let is_candidate = |serial| roster.candidates.iter().any(|member| member.serial == serial);
        for (serial, silence) in beat.silent.extract_if(.., |(serial, _)| is_candidate(*serial)) {
            self.patience.handle_heard(now, WorkerId { host, serial }, silence, Duration::ZERO);
        }
    }

    /// Whether every host that this leader used to hear is gone. A standby may be better placed.
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        !cx.job.membership.is_empty()
            && self.last_heard.is_some_and(|heard| cx.since(heard) > SELF_DOUBT + cx.fleet.slack())
    }

    pub fn next_attempt(&mut self, now: Time) {
        (self.most_waiting_since, self.gathering, self.opened) = (None, None, now);
        self.held_by_flush.clear();
        self.last_waiting.clear();
        self.stragglers.next_attempt();
        self.reputations.retain(|_, reputation| now < reputation.barred_until() + MEMORY);
    }

    /// A step is about to be agreed. A member that was late is forgiven once its work has made up for the others' wait.
    pub fn forgive_lateness(&mut self, cx: &Context) {
        let membership = &cx.job.membership;
        let cost = lateness(cx) * membership.len() as u32;
        self.reputations.retain(|worker, reputation| {
            if reputation.slow && membership.contains(*worker) {
                reputation.served += ms(cx.job.typical_ms.into());
                reputation.steps_served += 1;
            }
            reputation.served <= cost
        });
        let after = &cx.job.assignment.after;
        self.slow_samples.retain(|SlowSamples { samples, .. }| {
            samples.overlaps(&after.owed) || samples.ranges().last().is_some_and(|range| range.end > after.next)
        });
    }

    pub fn strike(&mut self, now: Time, worker: WorkerId) {
        let reputation = self.reputations.entry(worker).or_default();
        (reputation.strikes, reputation.last, reputation.served) = (reputation.strikes + 1, now, Duration::ZERO);
        reputation.steps_served = 0;
    }

    /// A worker that is likely to fail in the same way again waits even before its first return: 1 s, then 8 s, then 64 s.
    pub fn keep_out(&mut self, now: Time, worker: WorkerId) {
        (0..3).for_each(|_| self.strike(now, worker));
    }

    /// Ends a host's wait, since the members for which it was kept out have left.
    pub fn let_in(&mut self, host: HostId) {
        if let Some(reputation) = self.reputations.get_mut(&whole(host)) {
            reputation.strikes = 0;
        }
    }

    pub fn is_barred(&self, now: Time, worker: WorkerId) -> bool {
        let barred = |id| self.reputations.get(&id).is_some_and(|reputation| now < reputation.barred_until());
        barred(worker) || barred(whole(worker.host))
    }

    /// The time that a member may need beyond a typical step's, to hash its whole state before the step and at its end.
    fn hashing_time(cx: &Context, worker: WorkerId) -> Duration {
        let state_bytes = cx.job.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes);
        if Duty::is_whole(&cx.job, worker) { 2 * time_to_hash(state_bytes) } else { Duration::ZERO }
    }

    /// Whether the last veteran is loading the state again after a dispute. Whoever took its place would be believed
    /// without it, so it is given far longer than a step.
    fn awaits_replay(&self, cx: &Context) -> bool {
        cx.job.must_replay() && cx.job.veteran_count() == 1 && cx.since(self.step_began.1) < LONGEST_REPLAY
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
        let is_any_suspected = self.add_silent(cx, census, &mut proposal, &mut blamed);
        let silent = blamed.len();
        if census.is_excused {
            self.restart_timers(cx);
        }
        self.add_late(cx, census, &mut proposal, &mut blamed);
        self.add_stuck(cx, &mut proposal, &mut blamed);
        self.add_stuck_after_stop(cx, census, &mut proposal);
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
        blamed[..silent].iter().for_each(|worker| self.patience.handle_removed(cx.now, *worker));
        self.note_late(cx, &blamed[silent..]);
        blamed.into_iter().for_each(|worker| self.strike(cx.now, worker));
        Some(proposal)
    }

    /// Time that has passed so far makes nobody late.
    fn restart_timers(&mut self, cx: &Context) {
        (self.most_waiting_since, self.ended_since) = (None, None);
        (self.step_began, self.first_step) = ((cx.job.agreed, cx.now), FirstStep::default());
    }

    /// Remembers what may have made these members late, so that the next try gets longer.
    fn note_late(&mut self, cx: &Context, late: &[WorkerId]) {
        let hands = cx.job.membership.workers().zip(&cx.job.assignment.by_rank);
        for (worker, hand) in hands.filter(|(worker, _)| late.contains(worker)) {
            let doublings = self.doublings_for_samples(cx, worker) + DOUBLINGS_FOR_SAMPLES;
            let doublings = doublings.min(MOST_DOUBLINGS_FOR_SAMPLES);
            self.slow_samples.retain(|known| known.samples != *hand);
            self.slow_samples.push(SlowSamples { samples: hand.clone(), doublings });
            if let Some(reputation) = self.reputations.get_mut(&worker) {
                reputation.slow_returns += u32::from(reputation.slow && cx.job.newcomers.contains(&worker));
            }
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

    /// If the job can't go on without them, removing members gains nothing, and `status` would no longer name them. The
    /// exception is a member with a notice that has `waited` for them for long enough, since it leaves only once the attempt ends.
    fn can_spare(&self, cx: &Context, proposal: &Proposal, count: usize, waited: Duration) -> bool {
        let staying = cx.job.membership.len().saturating_sub(proposal.leave.len() + count);
        staying + self.ready_learners(cx).count() >= cx.job.min_members()
            || (waited >= notice::patience(&cx.job) && is_any_waiting_to_leave(cx))
    }

    /// Returns whether another host is well on its way to being silent, and so worth a moment's wait.
    fn add_silent(
        &mut self,
        cx: &Context,
        census: Census,
        proposal: &mut Proposal,
        blamed: &mut Vec<WorkerId>,
    ) -> bool {
        self.last_look = cx.now;
        let needed = census.waiting > 0 || census.resting > 0 || census.is_broken || census.relief;
        let usual = self.patience.usual(cx);
        let [(usual, judges_hosts), (for_workers, judges_workers)] = [Subject::Host, Subject::Worker].map(|subject| {
            let fast = self.patience.fast(cx, subject).filter(|fast| *fast < usual);
            (fast.unwrap_or(usual) + cx.fleet.slack(), needed || fast.is_some())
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

        let mut is_any_suspected = false;
        for (crew, peer) in peers() {
            let earned = self.reputations.get(&whole(crew.host.id)).map(|reputation| reputation.patience);
            let patience = usual.max(earned.unwrap_or_default() + cx.fleet.slack());
            let silence = cx.since(peer.heard);
            if judges_hosts && silence > patience {
                proposal.remove_all(crew.workers(), RemovalCause::Silent);
                proposal.because(format!("{} was silent for {} ms", crew.host.name, silence.as_millis()));
                blamed.push(whole(crew.host.id));
                continue;
            }
            is_any_suspected |= judges_hosts && silence > usual * 2 / 3 && silence <= usual;
            for &(serial, silence) in peer.beat.silent.iter().filter(|_| judges_workers) {
                let worker = WorkerId { host: crew.host.id, serial };
                is_any_suspected |= silence <= for_workers;
                if silence > for_workers
                    && crew.workers().any(|member| member == worker)
                    && proposal.remove(worker, RemovalCause::Silent)
                {
                    let whereabouts = cx.job.membership.whereabouts(worker);
                    proposal.because(format!("{whereabouts} was silent for {} ms", silence.as_millis()));
                    blamed.push(worker);
                }
            }
        }
        is_any_suspected
    }

    /// Members that the job is quicker without, asked once for each commit.
    pub fn add_stragglers(&mut self, cx: &Context, proposal: &mut Proposal) {
        let job = &cx.job;
        let runner = |(worker, hand): (WorkerId, &Samples)| {
            let known = self.reputations.get(&worker).is_some_and(Reputation::is_on_trial);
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
            let reputation = self.reputations.entry(worker).or_default();
            reputation.slow_returns += u32::from(job.newcomers.contains(&worker));
            reputation.bar(cx.now, absence);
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

    fn add_late(&mut self, cx: &Context, census: Census, proposal: &mut Proposal, blamed: &mut Vec<WorkerId>) {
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
                    .handle_at_work(worker, said.saturating_sub(Self::hashing_time(cx, worker) + cx.fleet.slack()));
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
            let reputation = self.reputations.get(&worker).filter(|_| cx.job.newcomers.contains(&worker));
            let doublings = reputation.map_or(0, Reputation::first_step_doublings);
            let doublings = doublings.max(self.doublings_for_samples(cx, worker));
            let allowed = limit * (1 << doublings) + Self::hashing_time(cx, worker);
            if waited >= allowed && !proposal.leave.contains(&worker) {
                late.push((worker, waited));
            }
        }
        if late.is_empty() || !self.can_spare(cx, proposal, late.len(), waited) {
            return;
        }
        for (worker, waited) in late {
            let reputation =
                self.reputations.entry(worker).or_insert(Reputation { last: cx.now, ..Reputation::default() });
            reputation.slow |= !cx.job.newcomers.contains(&worker);
            let whereabouts = cx.job.membership.whereabouts(worker);
            proposal.because(format!("{whereabouts} kept the rest waiting for {} ms", waited.as_millis()));
            proposal.remove(worker, RemovalCause::Late);
            blamed.push(worker);
        }
    }

    /// Members whose first step takes far longer than the others took. See [`super::first_step`].
    fn add_stuck(&mut self, cx: &Context, proposal: &mut Proposal, blamed: &mut Vec<WorkerId>) {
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
            let strikes = self.reputations.get(&straggler.worker).map_or(0, |reputation| reputation.strikes);
            let doublings = strikes.min(8).max(self.doublings_for_samples(cx, straggler.worker));
            let grace = straggler.grace.max(lateness(cx)) * (1 << doublings);
            let grace = grace + Self::hashing_time(cx, straggler.worker);
            let is_first_step = !pace_is_known || job.newcomers.contains(&straggler.worker);
            (is_first_step || is_overdue) && straggler.excess >= grace && !proposal.leave.contains(&straggler.worker)
        });
        let Some(waited) = stuck.iter().map(|straggler| straggler.excess).max() else { return };
        if !self.can_spare(cx, proposal, stuck.len(), waited) {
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

    /// Members that don't end their loops after a stop, or when others or a spare have ended theirs. No step is running
    /// that would find them late, and the last snapshot and the end of the job wait for every member.
    fn add_stuck_after_stop(&mut self, cx: &Context, census: Census, proposal: &mut Proposal) {
        let job = &cx.job;
        // After a finish, the others may have begun another loop.
        let do_members_wait = census.resting > 0 && (job.stopped || (!job.finished && is_ending(cx, census)));
        let do_spares_wait = census.has_ended_spare && !job.finished;
        // A loop ends only once its steps are committed.
        let do_others_wait = (do_members_wait || do_spares_wait) && cx.committed.step >= job.agreed;
        self.ended_since = do_others_wait.then(|| self.ended_since.unwrap_or(cx.now));
        let Some(waited) = self.ended_since.map(|since| cx.since(since)) else { return };
        let limit = wait_at_end(cx);
        if waited < limit || self.awaits_replay(cx) {
            return;
        }
        let end = if job.stopped { "the stop" } else { "the others had ended theirs" };
        for crew in &job.membership.hosts {
            for worker in crew.workers().filter(|worker| members::resting(cx, crew).all(|(other, _)| other != *worker))
            {
                if waited >= limit + Self::hashing_time(cx, worker) && proposal.remove(worker, RemovalCause::Late) {
                    let whereabouts = job.membership.whereabouts(worker);
                    proposal.because(format!("{whereabouts} was still in its loop {} s after {end}", waited.as_secs()));
                }
            }
        }
    }

    fn is_overdue(&self, cx: &Context) -> bool {
        let limit = (ms(cx.job.typical_ms.into()) * OVERDUE.0).max(OVERDUE.1).max(lateness(cx));
        self.step_began.0 == cx.job.agreed && cx.since(self.step_began.1) >= limit && !self.awaits_replay(cx)
    }

    /// The learners that could be admitted now.
    pub fn ready_learners<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = WorkerId> + 'a {
        let candidates = cx.fleet.awake(cx.now).flat_map(|(peer, roster)| {
            roster.candidates.iter().map(|member| WorkerId { host: peer.info().id, serial: member.serial })
        });
        candidates.filter(|worker| !self.is_barred(cx.now, *worker))
    }

    /// `Some` while no member has finished computing, and all are newcomers or the step is overdue.
    pub fn first_step_stall(&self, cx: &Context) -> Option<Stall> {
        let all_new = cx.job.newcomers.len() == cx.job.membership.len();
        self.first_step.stall(cx.job.agreed).filter(|_| all_new || self.is_overdue(cx))
    }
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

/// Whether the members that rest should end the job without the others, who may hang or may only be evaluating.
///
/// | those who rest | when |
/// | --- | --- |
/// | at least half | at once |
/// | the same, but they would desert the job, which can end the others' loops early | after half of a `timeout` |
/// | fewer, and one has reached the end of its loop | after half of a `timeout` |
/// | fewer, who have all left early | never, since the job seems to go on |
///
/// Those who have left early are usually let go before any of these waits is over: see [`crate::coordinator::ending::early_leavers`].
fn is_ending(cx: &Context, census: Census) -> bool {
    let membership = &cx.job.membership;
    let rests = || membership.hosts.iter().flat_map(|crew| members::resting(cx, crew)).map(|(_, rest)| rest);
    let is_overdue = cx.fleet.awake(cx.now).any(|(_, roster)| roster.is_end_overdue);
    if 2 * census.resting >= membership.len() {
        is_overdue || !finish::is_deserted_by(cx, rests())
    } else {
        is_overdue && rests().any(|rest| rest == Rest::Ended)
    }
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

/// Members whose loops have ended stay while the others may be ending too, for the last snapshot.
fn add_resting(cx: &Context, census: Census, proposal: &mut Proposal) {
    if census.resting == 0 {
        return;
    }
    // After a finish, members that start another loop get the time to do it together.
    let job = &cx.job;
    let below_minimum = !job.can_step() && !job.is_over() && census.resting < job.membership.len();
    let in_the_way = (census.waiting > 0 || below_minimum) && !job.finished;
    for (worker, rest) in cx.job.membership.hosts.iter().flat_map(|crew| members::resting(cx, crew)) {
        let cause = if rest == Rest::Aside { RemovalCause::Aside } else { RemovalCause::Left };
        if (rest == Rest::Aside || in_the_way) && proposal.remove(worker, cause) {
            let what = if rest == Rest::Aside { "stepped aside" } else { "left" };
            proposal.because(format!("{} {what}", cx.job.membership.whereabouts(worker)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::coordinator::leader::Leader;
    use crate::coordinator::shared::start::Start;
    use crate::coordinator::{Config, Coordinator};
    use crate::membership::{HostInfo, Member};
    use crate::message::{Hello, ToLeader};

    #[test]
    fn a_sleeper_that_is_admitted_between_two_heartbeats_is_not_removed_for_its_old_silence() {
        let (mut cx, host) = (Coordinator::new(Config::default()).cx, HostInfo::default());
        cx.fleet.connect(cx.now, Hello { host: host.clone(), job: None, has_unknown_data: false });
        let mut leader = Leader::new(&cx, &Start::default(), cx.now);
        let member = |serial| Member { serial, pid: 0, batch: 1 };
        let beat = Heartbeat { silent: vec![(1, ms(30_000)), (2, ms(30_000))], ..Heartbeat::default() };
        let roster = Roster { alive: [1, 2].into(), candidates: vec![member(1)], ..Roster::default() };
        for message in [ToLeader::Heartbeat(Box::new(beat)), ToLeader::Roster(Box::new(roster))] {
            leader.handle_message(&mut cx, host.id, Duration::ZERO, message);
        }
        let crews = vec![HostMembers { host: host.clone(), members: vec![member(1), member(2)] }];
        cx.job.membership = Arc::new(Membership { hosts: crews.into(), ..Membership::default() });
        let (census, mut proposal) = (Census { waiting: 1, ..Census::default() }, Proposal::default());
        FailureDetector::default().add_silent(&cx, census, &mut proposal, &mut Vec::new());
        assert_eq!(Vec::from_iter(proposal.leave), [WorkerId { host: host.id, serial: 2 }]);
    }
}
