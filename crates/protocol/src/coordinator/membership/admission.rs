//! Changes that can wait for a step boundary: joins, announced departures, and an operator's proposals.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::failure_detector::FailureDetector;
use super::first_step::ADMIT_AFTER;
use super::gathering::has_gathered;
use super::rollout::{self, has_version};
use super::vacancy::Vacancy;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::{Snapshots, kept};
use crate::coordinator::ending::finish;
use crate::coordinator::integrity::changed_state;
use crate::coordinator::shared::lateness::lateness;
use crate::coordinator::shared::limits::{MOST_SWAP_DOUBLINGS, SWAP_AFTER};
use crate::coordinator::shared::members;
use crate::cursor::Pace;
use crate::demand::{Change, Demand, NewLimits};
use crate::electorate::Electorate;
use crate::membership::{HostInfo, HostMembers, Limits, Proposal};
use crate::message::{Answer, Command, ToHost};
use crate::removal::RemovalCause;
use crate::rollout::Rollout;
use crate::stops::StopCount;
use crate::{Step, Time, WorkerId};

/// The least time between two epochs that only admit.
const JOIN_EVERY: Duration = ms(500);
/// How long an operator's proposal waits for a commit before it voids the attempt.
const OPERATOR_WAIT: Duration = ms(2_000);
/// How long no member's host may be able to save anything before a learner is admitted for that alone.
const WRITER_WAIT: Duration = ms(2_000);
/// The least that learners wait for the step after a kept one, before they are admitted without it.
const KEEPING_WAIT: Duration = ms(1_000);
/// A member's host passes a step on to a few listeners, or to as many as so many bytes allow. More would hold its own sums up.
const FEW_LISTENERS: u64 = 4;
const PASSED_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug, Default)]
pub struct Admission {
    limits: Option<NewLimits>,
    evict: BTreeSet<WorkerId>,
    stop: bool,
    resume: Option<StopCount>,
    require: Option<String>,
    /// When the oldest of those was asked for.
    asked: Option<Time>,
    last_join: Option<Time>,
    /// Since when members with notice have been held by the saving of this step, over all its attempts.
    detained: Option<(Step, Time)>,
    /// How many members have been swapped for spares since the last commit.
    swaps: u32,
    /// Since when no member's host has been able to write where steps are saved.
    unable_since: Option<Time>,
    vacancy: Vacancy,
}

impl Admission {
    pub fn handle_command(&mut self, cx: &mut Context, command: Command) -> Answer {
        let change = match command {
            Command::Resize { min_workers, max_workers } => Change::Resize(NewLimits { min_workers, max_workers }),
            Command::Evict(whom) => {
                let named = find(cx, &whom);
                if named.is_empty() {
                    return Answer::Refused(format!("no worker or host is called {whom:?}"));
                }
                if self.would_take_only_state(cx, &named) {
                    return Answer::Waiting("a store that has the job's state, since only these workers do".into());
                }
                Change::Evict(named)
            }
            Command::Stop => Change::Stop,
            Command::Resume if cx.job.stopped || self.stop => Demand::resume(&cx.job).change,
            Command::Resume => return Answer::Done("the job is not stopped".into()),
            Command::Require(_) if cx.config.embedded => {
                return Answer::Refused(
                    "a job on one machine has no other hosts\nhint: stop it, and run the new program".into(),
                );
            }
            Command::Require(version) => Change::Require(version),
            Command::Insist(demand) => return self.take(cx, demand),
            Command::Status
            | Command::Snapshot
            | Command::Hold(_)
            | Command::Timeline(_)
            | Command::ScalarLog(..)
            | Command::Decide(_)
            | Command::Keep(_)
            | Command::FinalSnapshot => {
                return Answer::Refused("not a proposal".into());
            }
        };
        self.take(cx, Demand { change, made: cx.job.epoch() })
    }

    /// Whether the store has lost committed steps or is lost itself, and no member would be left after this eviction.
    fn would_take_only_state(&self, cx: &Context, named: &BTreeSet<WorkerId>) -> bool {
        let is_lost = |url: &String| cx.store_health.has_faults() || cx.store_calls.is_lost(cx.now, url);
        let goes = |worker: WorkerId| named.contains(&worker) || self.evict.contains(&worker);
        cx.config.store.as_ref().is_some_and(is_lost) && members::has_state(cx) && cx.job.membership.workers().all(goes)
    }

    fn take(&mut self, cx: &mut Context, demand: Demand) -> Answer {
        match &demand.change {
            Change::Resize(named) => {
                let limits = named.after(self.limits.unwrap_or_default());
                let Limits { min_workers, max_workers } = limits.applied_to(cx.job.limits);
                if min_workers == 0 || min_workers > max_workers {
                    return Answer::Refused(format!(
                        "no job can have at least {min_workers} and at most {max_workers} workers"
                    ));
                }
                self.limits = Some(limits);
            }
            Change::Evict(workers) => {
                for worker in workers {
                    cx.send(worker.host, ToHost::Evict(vec![worker.serial]));
                }
                self.evict.extend(workers);
            }
            // The term may end before the ledger acknowledges the entry, and the next one must keep the stop.
            Change::Stop => (self.stop, cx.was_asked_to_stop) = (true, true),
            Change::Require(version) => self.require = Some(version.clone()),
            // The command asks again.
            Change::Resume(_) if self.stop || (cx.job.stopped && !finish::have_loops_ended(cx)) => {
                return Answer::Pending(demand);
            }
            Change::Resume(stops) => self.resume = self.resume.max(Some(*stops)),
        }
        self.asked.get_or_insert(cx.now);
        Answer::Pending(demand)
    }

    /// The changes that ride on a commit. `proposal` has the departures so far.
    pub fn at_commit(
        &mut self,
        cx: &mut Context,
        detector: &FailureDetector,
        mut proposal: Proposal,
        ending: bool,
    ) -> Option<Proposal> {
        self.swaps = 0;
        let departures = proposal.leave.clone();
        self.add_operators(cx, &mut proposal);
        if !ending {
            rollout::add_replaced(cx, &mut proposal);
        }
        let cx = &*cx;
        let due = !proposal.is_empty() || self.last_join.is_none_or(|at| cx.since(at) >= JOIN_EVERY);
        if due && !ending {
            // A host that has not followed the attempt would keep everyone waiting while it fetched the step.
            let job = &cx.job;
            let follows = |host: &HostInfo| job.listeners.contains(host) || job.membership.host(host.id).is_some();
            // If the newest step is still to be kept, this one overtakes it.
            let may_overtake = |host: &HostInfo| !kept::is_owed(cx) || job.membership.host(host.id).is_some();
            let follows = |host: &HostInfo| follows(host) && may_overtake(host);
            self.add_successors(cx, detector, &mut proposal, follows);
            self.add_joins(cx, detector, &mut proposal, follows);
        }
        // Without a store, the last members leave as they do after a notice: they stay members, to save the last snapshot.
        // One that has heard of its eviction too late for this step takes one more.
        let is_emptied = proposal.join.is_empty() && cx.job.membership.workers().all(|it| proposal.leave.contains(&it));
        if is_emptied && cx.config.store.is_none() {
            proposal.leave.retain(|it| departures.contains(it) || (!ending && cx.job.is_evicted(*it)));
        }
        (!proposal.is_empty()).then_some(proposal)
    }

    /// The changes that can't wait for a commit, since none is coming. `is_data_lost` says that the learners which are
    /// still on their way need what nobody has. They then wait for a snapshot from those that are ready.
    pub fn between_commits(
        &mut self,
        cx: &Context,
        detector: &FailureDetector,
        is_data_lost: bool,
    ) -> Option<Proposal> {
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        // Not `--patience`: evicting is how an operator ends a wait that it allows.
        let patience = OPERATOR_WAIT.max(ms(cx.job.typical_ms.into()) * 3);
        if self.asked.is_some_and(|at| !cx.job.can_step() || cx.since(at) >= patience) {
            self.add_operators(cx, &mut proposal);
        }
        add_surplus(cx, &mut proposal);
        let may_begin = !cx.job.can_step() && has_gathered(cx, is_data_lost);
        self.vacancy.add_end(cx, may_begin, &mut proposal);
        if may_begin || Electorate::of(&cx.job).is_vacant() {
            self.add_joins(cx, detector, &mut proposal, |_| true);
        }
        if proposal.is_empty() {
            let proposal = self.replace_stranded(cx, detector).or_else(|| self.add_writer(cx, detector));
            return proposal.or_else(|| self.relieve_stall(cx, detector));
        }
        Some(proposal)
    }

    /// Admits learners while the next step has `waited` for the snapshot of a kept step, which may outlast every member.
    /// That step has been voted for, and runs again. So a wait that is no longer than a step is sat out.
    pub fn while_keeping(&mut self, cx: &Context, detector: &FailureDetector, waited: Duration) -> Option<Proposal> {
        let pause = KEEPING_WAIT.max(ms(cx.job.typical_ms.into()));
        if waited < pause || self.last_join.is_some_and(|at| cx.since(at) < JOIN_EVERY) {
            return None;
        }
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        self.add_joins(cx, detector, &mut proposal, |_| true);
        (!proposal.join.is_empty()).then_some(proposal)
    }

    /// A learner may be admitted a step or two behind, and then find those steps lost. It leaves if a learner can take its
    /// place, or if another member is not stranded. That one may be the only one that can save the state anew, and its
    /// snapshot would wait for every member. Without a store it leaves in any case, since only as a spare can it save the
    /// state that it has.
    fn replace_stranded(&mut self, cx: &Context, detector: &FailureDetector) -> Option<Proposal> {
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        for &worker in &cx.job.newcomers {
            let roster = cx.fleet.get(worker.host).and_then(|peer| peer.roster.as_ref());
            if roster.is_some_and(|roster| roster.stranded.contains(&worker.serial)) {
                proposal.leave.insert(worker);
                proposal.because(format!("{} can't get the last steps", cx.job.membership.whereabouts(worker)));
            }
        }
        if proposal.leave.is_empty() {
            return None;
        }
        self.add_joins(cx, detector, &mut proposal, |_| true);
        let is_sound = |worker: WorkerId| {
            let roster = cx.fleet.get(worker.host).and_then(|peer| peer.roster.as_ref());
            cx.fleet.is_heard(cx.now, worker.host) && roster.is_some_and(|it| !it.stranded.contains(&worker.serial))
        };
        let holds_up_repair = cx.job.membership.workers().any(is_sound);
        (cx.config.store.is_none() || holds_up_repair || !proposal.join.is_empty()).then_some(proposal)
    }

    /// Only a member's host has a step's results. If none of them can save those, or the snapshot that they wait for, a
    /// learner whose host can joins.
    fn add_writer(&mut self, cx: &Context, detector: &FailureDetector) -> Option<Proposal> {
        let membership = &cx.job.membership;
        let can_write = |host: &HostInfo| {
            cx.fleet.get(host.id).is_some_and(|peer| peer.can_write(cx.sink()) && !Snapshots::has_failed_on(cx, peer))
        };
        // Silent members are the failure detector's, and a learner may not apply a step that members wait for.
        let are_heard = membership.hosts.iter().all(|crew| cx.fleet.is_heard(cx.now, crew.host.id));
        let is_stuck = cx.job.can_step()
            && are_heard
            && cx.job.pending.back().is_none_or(|last| last.finishes.advance)
            && !membership.hosts.iter().any(|crew| can_write(&crew.host));
        self.unable_since = is_stuck.then(|| self.unable_since.unwrap_or(cx.now));
        if cx.since(self.unable_since?) < WRITER_WAIT {
            return None;
        }
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        proposal.because("no member's host can save a step");
        if membership.len() >= cx.job.max_members() {
            proposal.leave.extend(membership.workers().last());
        }
        self.add_joins(cx, detector, &mut proposal, can_write);
        (!proposal.join.is_empty()).then_some(proposal)
    }

    /// Lets learners try a first step that no member finishes. See [`super::first_step`].
    fn relieve_stall(&mut self, cx: &Context, detector: &FailureDetector) -> Option<Proposal> {
        let stall = detector.first_step_stall(cx)?;
        let membership = &cx.job.membership;
        let is_full = membership.len() >= cx.job.max_members();
        let wait = if is_full { SWAP_AFTER } else { ADMIT_AFTER };
        let limit = wait.max(lateness(cx)) * (1 << self.swaps.min(MOST_SWAP_DOUBLINGS));
        if stall.lasted < limit {
            return None;
        }
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        let step = if cx.job.newcomers.len() == membership.len() { "its first step" } else { "the step" };
        proposal.because(format!(
            "no member finished {step} in {} s (limit {} s)",
            stall.lasted.as_secs(),
            limit.as_secs()
        ));
        if is_full {
            proposal.because(format!("{} made room", membership.whereabouts(stall.slowest)));
            proposal.remove(stall.slowest, RemovalCause::Late);
        }
        self.add_joins(cx, detector, &mut proposal, |_| true);
        if proposal.join.is_empty() {
            return None;
        }
        self.swaps += u32::from(is_full);
        Some(proposal)
    }

    /// Members with notice leave at a boundary, and with every disk full or the store away none is coming.
    /// `is_keeping` says that it waits only for the snapshot of a kept step, which is getting on.
    pub fn release(&mut self, cx: &Context, saving: bool, is_keeping: bool) -> Option<Proposal> {
        let job = &cx.job;
        let going = cx.fleet.iter().filter_map(|peer| Some((peer.info().id, peer.roster.as_ref()?)));
        let going = going.flat_map(|(host, roster)| roster.going.iter().map(move |&serial| WorkerId { host, serial }));
        let leave: BTreeSet<_> = going.filter(|worker| saving && job.membership.contains(*worker)).collect();
        if leave.is_empty() {
            return None;
        }
        self.detained.take_if(|(step, _)| *step != job.agreed);
        let (_, since) = *self.detained.get_or_insert((job.agreed, cx.now));
        let is_excused = is_keeping && cx.since(since) < crate::notice::LONGEST_HOLDUP;
        (cx.since(since) >= crate::notice::patience(job) && !is_excused).then(|| {
            let reason = format!("{} had notice, and left a step that can't be saved", leave.len());
            let mut proposal = Proposal { changes: job.epoch(), reason, ..Proposal::default() };
            proposal.remove_all(leave, RemovalCause::Left);
            proposal
        })
    }

    fn add_operators(&mut self, cx: &Context, proposal: &mut Proposal) {
        let membership = &cx.job.membership;
        self.asked = None;
        let mut evict = std::mem::take(&mut self.evict);
        // One may have joined since the host's name was looked up.
        let with_host: Vec<_> = membership.workers().filter(|it| evict.contains(&WorkerId::all_on(it.host))).collect();
        evict.extend(with_host);
        for worker in evict {
            if membership.contains(worker) {
                proposal.remove(worker, RemovalCause::Evicted);
            } else if cx.job.evicted.contains(&worker) {
                continue;
            }
            proposal.evict.insert(worker);
            let whom = if membership.contains(worker) {
                membership.whereabouts(worker)
            } else if worker.is_whole_host() {
                cx.fleet.name(worker.host).to_string()
            } else {
                format!("{}, worker {worker}", cx.fleet.name(worker.host))
            };
            proposal.because(format!("an operator evicted {whom}"));
        }
        if let Some(version) = self.require.take() {
            proposal.because(format!("an operator required version {version}"));
            let present = cx.job.rollout.clone().filter(|rollout| rollout.version == version);
            proposal.rollout = present.or(Some(Rollout { version, ..Rollout::default() }));
        }
        if let Some(stops) = self.resume.take().filter(|stops| *stops > cx.job.stops) {
            proposal.stops = Some(stops);
            proposal.remove_all(membership.workers().filter(|_| cx.job.stopped), RemovalCause::Left);
            proposal.because("an operator resumed the job");
        }
        if std::mem::take(&mut self.stop) {
            (proposal.stop, proposal.stops) = (true, Some(proposal.stops.unwrap_or(cx.job.stops).stopped()));
            proposal.because("an operator stopped the job");
        }
        // If the other limit has changed since and no longer fits, the operator's next question is refused.
        let limits = self.limits.take().map(|named| named.applied_to(cx.job.limits));
        proposal.limits = limits.filter(|limits| limits.min_workers <= limits.max_workers);
        if proposal.limits.is_some() {
            proposal.because("an operator changed the limits");
        }
        let most = proposal.limits.unwrap_or(cx.job.limits).max_workers as usize;
        if membership.len() > most {
            let mut staying = Vec::from_iter(membership.workers().filter(|worker| !proposal.leave.contains(worker)));
            staying.sort_by_key(|worker| !Electorate::of(&cx.job).has_vote(*worker));
            let surplus = staying.split_off(most.min(staying.len()));
            proposal.because(format!("{} became spares", surplus.len()));
            proposal.remove_all(surplus, RemovalCause::Surplus);
        }
    }

    /// Workers of a required version join before any other, and in a full job take the places of members that lack it.
    fn add_successors(
        &mut self,
        cx: &Context,
        detector: &FailureDetector,
        proposal: &mut Proposal,
        follows: impl Fn(&HostInfo) -> bool,
    ) {
        let Some(Rollout { version, .. }) = &cx.job.rollout else { return };
        let is_new =
            |host: &HostInfo| follows(host) && cx.fleet.get(host.id).is_some_and(|it| has_version(it, version));
        self.add_joins(cx, detector, proposal, is_new);
        if !proposal.join.is_empty() {
            return;
        }
        let places = rollout::make_room(cx, proposal);
        let mut trial = proposal.clone();
        trial.leave.extend(&places);
        self.add_joins(cx, detector, &mut trial, is_new);
        let count = trial.join.iter().map(|crew| crew.members.len()).sum();
        if count > 0 {
            *proposal = Proposal { leave: std::mem::take(&mut proposal.leave), ..trial };
            proposal.remove_all(places.into_iter().take(count), RemovalCause::Surplus);
            proposal.because(format!("{count} of another version became spares"));
        }
    }

    fn add_joins(
        &mut self,
        cx: &Context,
        detector: &FailureDetector,
        proposal: &mut Proposal,
        follows: impl Fn(&HostInfo) -> bool,
    ) {
        let job = &cx.job;
        let joined = BTreeSet::from_iter(proposal.join.iter().map(|crew| crew.host.id));
        let joiners: usize = proposal.join.iter().map(|crew| crew.members.len()).sum();
        let mut count = job.membership.len() - proposal.leave.len() + joiners;
        let most = proposal.limits.unwrap_or(job.limits).max_workers as usize;
        let mut pace = proposal.pace.or(binding_pace(cx));
        if cx.migration.holdup(cx).is_some() {
            return;
        }
        let is_for_exempt_only = changed_state::is_blocking(cx);
        let electorate = Electorate::of(job);
        let admits_non_voters = electorate.voter_count() > 0 || proposal.ends_standing;
        for (peer, roster) in cx.fleet.awake(cx.now).filter(|(peer, _)| peer.applied.is_some()) {
            let over = job.stopped || proposal.stop || job.cursor.is_exhausted(roster.pace);
            let is_current = finish::may_join(job, roster) && follows(peer.info()) && !joined.contains(&peer.info().id);
            let is_current = is_current && kept::may_overtake(cx, peer.info().id);
            let is_current = is_current && (admits_non_voters || electorate.admits(peer.info().version));
            if over || pace.is_some_and(|pace| pace != roster.pace) || !is_current {
                continue;
            }
            let mut members = roster.candidates.clone();
            members.retain(|member| {
                let worker = WorkerId { host: peer.info().id, serial: member.serial };
                let is_evicted = job.is_evicted(worker)
                    || proposal.evict.contains(&worker)
                    || proposal.evict.contains(&WorkerId::all_on(worker.host));
                let is_kept_out = is_for_exempt_only && !changed_state::is_exempt(cx, worker);
                !is_evicted && !is_kept_out && !detector.is_barred(cx.now, worker) && !job.membership.contains(worker)
            });
            members.truncate(most.min(job.cursor.most_members(roster.pace)).saturating_sub(count));
            if !members.is_empty() {
                count += members.len();
                pace = Some(roster.pace);
                proposal.because(format!("{} joined from {}", members.len(), peer.info().name));
                proposal.join.push(HostMembers { host: peer.info().clone(), members });
                proposal.pace = pace;
                self.last_join = Some(cx.now);
            }
        }
    }
}

/// How a joiner must count samples. A later run may count them otherwise, but not while this one has members, or workers
/// that are only out for a while, as for an evaluation.
pub fn binding_pace(cx: &Context) -> Option<Pace> {
    let job = &cx.job;
    let is_any_returning = || cx.fleet.awake(cx.now).any(|(_, roster)| roster.has_returning_member);
    let is_running = !job.membership.is_empty() || (!job.has_ended() && !job.is_over() && is_any_returning());
    is_running.then_some(job.pace)
}

/// If fewer samples than members are left, the surplus members sit the last step out as spares. Those that stay are
/// spread over the hosts, since a host without a member has to fetch the step's results afterwards.
fn add_surplus(cx: &Context, proposal: &mut Proposal) {
    let job = &cx.job;
    let most = job.cursor.most_members(job.pace);
    if job.is_over() || job.membership.len() - proposal.leave.len() <= most {
        return;
    }
    let (mut members, electorate) = (Vec::new(), Electorate::of(job));
    for crew in &job.membership.hosts {
        let is_silent = !cx.fleet.is_heard(cx.now, crew.host.id);
        for (index, worker) in crew.workers().filter(|worker| !proposal.leave.contains(worker)).enumerate() {
            members.push(((is_silent, !electorate.has_vote(worker), !electorate.is_veteran(worker), index), worker));
        }
    }
    members.sort_by_key(|(precedence, _)| *precedence);
    proposal
        .because(format!("{} became spares, since the samples that are left suffice for {most}", members.len() - most));
    proposal.remove_all(members.into_iter().skip(most).map(|(_, worker)| worker), RemovalCause::Surplus);
}

/// The hosts that follow the next attempt without being members of it. If there are too many, the present ones stay.
pub fn listeners(cx: &Context) -> Vec<HostInfo> {
    let asking = cx.fleet.awake(cx.now).filter(|(_, roster)| roster.listening).map(|(peer, _)| peer.info());
    let mut hosts = Vec::from_iter(asking.filter(|host| cx.job.membership.host(host.id).is_none()));
    let each = (PASSED_BYTES / cx.job.step_bytes().unwrap_or(0).max(1)).max(FEW_LISTENERS) as usize;
    let most = each.saturating_mul(cx.job.membership.hosts.len());
    if hosts.len() > most {
        let present = BTreeSet::from_iter(cx.job.listeners.iter().map(|host| host.id));
        hosts.sort_by_key(|host| !present.contains(&host.id));
    }
    hosts.into_iter().take(most).cloned().collect()
}

/// The workers that an operator means by a worker string, or by a host's name, id or address.
fn find(cx: &Context, whom: &str) -> BTreeSet<WorkerId> {
    let mut hosts: BTreeMap<_, (&HostInfo, BTreeSet<WorkerId>)> = BTreeMap::new();
    for crew in &cx.job.membership.hosts {
        hosts.insert(crew.host.id, (&crew.host, crew.workers().collect()));
    }
    for peer in cx.fleet.iter() {
        let (host, alive) = (peer.info().id, peer.roster.iter().flat_map(|roster| &roster.alive));
        hosts
            .entry(host)
            .or_insert((peer.info(), BTreeSet::new()))
            .1
            .extend(alive.map(|&serial| WorkerId { host, serial }));
    }
    let named = hosts.into_values().flat_map(|(host, workers)| {
        let whole = host.name == whom || host.address == whom || host.id.to_string() == whom;
        let attached = workers.into_iter().filter(move |worker| whole || worker.to_string() == whom);
        attached.chain(whole.then_some(WorkerId::all_on(host.id)))
    });
    named.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Serial;
    use crate::coordinator::shared::members::Census;
    use crate::coordinator::{Config, Coordinator};
    use crate::job_state::{Body, JobState};
    use crate::membership::Member;
    use crate::message::{Heartbeat, Roster};

    /// Runs a host of workers that offer to join and then compute for ever, but for those in `healthy`.
    /// Returns the second at which each epoch began, with its members.
    fn epochs(limits: Limits, workers: Serial, healthy: &[Serial], seconds: u64) -> Vec<(u64, Vec<Serial>)> {
        epochs_after(JobState { limits, ..JobState::default() }, workers, healthy, seconds)
    }

    fn epochs_after(record: JobState, workers: Serial, healthy: &[Serial], seconds: u64) -> Vec<(u64, Vec<Serial>)> {
        let (mut cx, host) = (Coordinator::new(Config::default()).cx, HostInfo::default());
        cx.job = record;
        cx.connect(host.clone());
        let (mut admission, mut detector) = (Admission::default(), FailureDetector::default());
        let (mut epochs, mut admitted) = (Vec::new(), BTreeSet::new());
        for tick in 10..seconds * 10 {
            cx.now = ms(100 * tick);
            let members: Vec<Serial> = cx.job.membership.workers().map(|worker| worker.serial).collect();
            admitted.extend(members.iter().copied());
            let ready = (1..=workers).filter(|serial| !admitted.contains(serial));
            let candidates = ready.map(|serial| Member { serial, batch: 1, ..Member::default() }).collect();
            let busy = members.into_iter().filter(|serial| !healthy.contains(serial)).collect();
            let peer = cx.fleet.get_mut(host.id).unwrap();
            peer.take_roster(cx.now, Roster { alive: (1..=workers).collect(), candidates, ..Roster::default() });
            peer.beat = Heartbeat { attempt: cx.job.attempt, busy, ..Heartbeat::default() };
            peer.heard = cx.now;

            let losses = detector.losses(&cx, Census::default());
            if let Some(proposal) = losses.or_else(|| admission.between_commits(&cx, &detector, false)) {
                cx.job.apply(&cx.job.entry(Body::Propose(proposal))).unwrap();
                detector.next_attempt(cx.now);
                epochs.push((tick / 10, cx.job.membership.workers().map(|worker| worker.serial).collect()));
            }
        }
        epochs
    }

    #[test]
    fn a_full_job_swaps_spares_in_ever_more_rarely_while_nobody_finishes_a_first_step() {
        let found = epochs(Limits { min_workers: 1, max_workers: 1 }, 4, &[], 1_000);
        assert_eq!(found, [(1, vec![1]), (61, vec![2]), (181, vec![3]), (421, vec![4])]);
    }

    #[test]
    fn learners_take_over_from_a_sole_veteran_that_hangs() {
        let mut record = JobState { typical_ms: 300, ..JobState::default() };
        let crew = HostMembers {
            host: HostInfo::default(),
            members: vec![Member { serial: 1, batch: 1, ..Member::default() }],
        };
        record.open(Some(&Proposal { join: vec![crew], ..Proposal::default() }), None);
        record.newcomers.clear();
        assert_eq!(epochs_after(record, 3, &[2, 3], 50), [(35, vec![1, 2, 3]), (35, vec![2, 3])]);
    }

    #[test]
    fn a_resize_that_is_asked_for_again_leaves_the_other_limit_alone() {
        let (mut cx, mut admission) = (Coordinator::new(Config::default()).cx, Admission::default());
        cx.job.limits = Limits { min_workers: 1, max_workers: 50 };
        let mut carry_out = |command| {
            let answer = admission.handle_command(&mut cx, command);
            let proposal = admission.between_commits(&cx, &FailureDetector::default(), false).unwrap();
            cx.job.apply(&cx.job.entry(Body::Propose(proposal))).unwrap();
            answer
        };
        let first = carry_out(Command::Resize { min_workers: Some(2), max_workers: None });
        let Answer::Pending(first) = first else { panic!("the first command was answered with {first:?}") };
        carry_out(Command::Resize { min_workers: None, max_workers: Some(3) });
        carry_out(Command::Insist(first.clone()));
        assert_eq!(cx.job.limits, Limits { min_workers: 2, max_workers: 3 });
        assert!(first.is_met(&cx.job));
    }

    #[test]
    fn a_stuck_member_is_removed_only_if_the_job_can_go_on_without_it() {
        let limits = Limits { min_workers: 2, max_workers: 2 };
        assert_eq!(epochs(limits, 2, &[1], 600), [(1, vec![1, 2])]);
        assert_eq!(epochs(limits, 3, &[1, 3], 600), [(1, vec![1, 2]), (6, vec![1]), (6, vec![1, 3])]);
    }
}
