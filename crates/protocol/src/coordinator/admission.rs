//! Changes that can wait for a step boundary: joins, announced departures, and an operator's proposals.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Context;
use super::liveness::Liveness;
use crate::clock::ms;
use crate::demand::{Change, Demand};
use crate::membership::{Crew, HostInfo, Limits, Proposal};
use crate::message::{Answer, Command, ToHost};
use crate::{Step, Time, WorkerId};

/// The least time between two epochs that only admit.
const JOIN_EVERY: Duration = ms(500);
/// How long the first workers of an idle job wait for those that are still starting, so that all begin together.
const GATHERING: Duration = ms(3_000);
const GATHERING_EMBEDDED: Duration = ms(60_000);
/// How long an operator's proposal waits for a commit before it voids the attempt.
const OPERATOR_WAIT: Duration = ms(2_000);
/// How long members with notice wait for a step that is computed and can't be saved.
const NOTICE_WAIT: Duration = ms(3_000);

#[derive(Clone, Debug, Default)]
pub struct Admission {
    limits: Option<Limits>,
    evict: BTreeSet<WorkerId>,
    stop: bool,
    /// When the oldest of those was asked for.
    asked: Option<Time>,
    last_join: Option<Time>,
    /// Since when members with notice have been held by the saving of this step, over all its attempts.
    detained: Option<(Step, Time)>,
}

impl Admission {
    pub fn handle_command(&mut self, cx: &mut Context, command: Command) -> Answer {
        let change = match command {
            Command::Resize { min_workers, max_workers } => {
                let now = self.limits.unwrap_or(cx.record.limits);
                let (min_workers, max_workers) =
                    (min_workers.unwrap_or(now.min_workers), max_workers.unwrap_or(now.max_workers));
                Change::Resize(Limits { min_workers, max_workers })
            }
            Command::Evict(whom) => {
                let named = find(cx, &whom);
                if named.is_empty() {
                    return Answer::Refused(format!("no worker or host is called {whom:?}"));
                }
                Change::Evict(named)
            }
            Command::Stop => Change::Stop,
            Command::Insist(demand) => return self.take(cx, demand),
            Command::Status | Command::Snapshot | Command::Timeline(_) | Command::Decide(_) => {
                return Answer::Refused("not a proposal".into());
            }
        };
        self.take(cx, Demand { change, made: cx.record.epoch() })
    }

    fn take(&mut self, cx: &mut Context, demand: Demand) -> Answer {
        match &demand.change {
            &Change::Resize(limits @ Limits { min_workers, max_workers }) => {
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
            Change::Stop => self.stop = true,
        }
        self.asked.get_or_insert(cx.now);
        Answer::Pending(demand)
    }

    /// The changes that ride on a commit. `proposal` has the departures so far.
    pub fn at_commit(
        &mut self,
        cx: &Context,
        liveness: &Liveness,
        mut proposal: Proposal,
        ending: bool,
    ) -> Option<Proposal> {
        self.add_operators(cx, &mut proposal);
        let due = !proposal.is_empty() || self.last_join.is_none_or(|at| cx.since(at) >= JOIN_EVERY);
        if due && !ending {
            // A host that has not followed the attempt would keep everyone waiting while it fetched the step.
            let record = &cx.record;
            let follows =
                |host: &HostInfo| record.listeners.contains(host) || record.membership.crew(host.id).is_some();
            self.add_joins(cx, liveness, &mut proposal, follows);
        }
        (!proposal.is_empty()).then_some(proposal)
    }

    /// The changes that can't wait for a commit, since none is coming.
    pub fn between_commits(&mut self, cx: &Context, liveness: &Liveness) -> Option<Proposal> {
        let mut proposal = Proposal { changes: cx.record.epoch(), ..Proposal::default() };
        // Not `--patience`: evicting is how an operator ends a wait that it allows.
        let patience = OPERATOR_WAIT.max(ms(cx.record.typical_ms.into()) * 3);
        if self.asked.is_some_and(|at| !cx.record.can_step() || cx.since(at) >= patience) {
            self.add_operators(cx, &mut proposal);
        }
        if !cx.record.can_step() && has_gathered(cx) {
            self.add_joins(cx, liveness, &mut proposal, |_| true);
        }
        (!proposal.is_empty()).then_some(proposal)
    }

    /// Members with notice leave at a boundary, and with every disk full or the store away none is coming.
    pub fn release(&mut self, cx: &Context, saving: bool) -> Option<Proposal> {
        let record = &cx.record;
        let going = cx.fleet.iter().filter_map(|peer| Some((peer.info().id, peer.roster.as_ref()?)));
        let going = going.flat_map(|(host, roster)| roster.going.iter().map(move |&serial| WorkerId { host, serial }));
        let leave: BTreeSet<_> = going.filter(|worker| saving && record.membership.contains(*worker)).collect();
        if leave.is_empty() {
            return None;
        }
        self.detained.take_if(|(step, _)| *step != record.agreed);
        let (_, since) = *self.detained.get_or_insert((record.agreed, cx.now));
        (cx.since(since) >= NOTICE_WAIT.max(ms(record.typical_ms.into()) * 3)).then(|| {
            let reason = format!("{} had notice, and left a step that can't be saved", leave.len());
            Proposal { changes: record.epoch(), leave, reason, ..Proposal::default() }
        })
    }

    fn add_operators(&mut self, cx: &Context, proposal: &mut Proposal) {
        let membership = &cx.record.membership;
        self.asked = None;
        for worker in std::mem::take(&mut self.evict).into_iter().filter(|worker| membership.contains(*worker)) {
            proposal.leave.insert(worker);
            proposal.because(format!("an operator evicted {}", membership.whereabouts(worker)));
        }
        if std::mem::take(&mut self.stop) {
            proposal.stop = true;
            proposal.because("an operator stopped the job");
        }
        proposal.limits = self.limits.take();
        if proposal.limits.is_some() {
            proposal.because("an operator changed the limits");
        }
        let most = proposal.limits.unwrap_or(cx.record.limits).max_workers as usize;
        if membership.len() > most {
            let surplus: Vec<_> =
                membership.workers().filter(|worker| !proposal.leave.contains(worker)).skip(most).collect();
            proposal.because(format!("{} became spares", surplus.len()));
            proposal.leave.extend(surplus);
        }
    }

    fn add_joins(
        &mut self,
        cx: &Context,
        liveness: &Liveness,
        proposal: &mut Proposal,
        follows: impl Fn(&HostInfo) -> bool,
    ) {
        let record = &cx.record;
        let staying = record.membership.len() - proposal.leave.len();
        let mut room = (proposal.limits.unwrap_or(record.limits).max_workers as usize).saturating_sub(staying);
        let mut pace = (!record.membership.is_empty()).then_some(record.pace);
        for (peer, roster) in cx.fleet.awake(cx.now).filter(|(peer, _)| peer.applied.is_some()) {
            let over = record.stopped || proposal.stop || record.cursor.is_exhausted(roster.pace);
            if over || pace.is_some_and(|pace| pace != roster.pace) || !follows(peer.info()) {
                continue;
            }
            let mut members = roster.candidates.clone();
            members.retain(|member| {
                let worker = WorkerId { host: peer.info().id, serial: member.serial };
                !liveness.is_barred(cx.now, worker) && !record.membership.contains(worker)
            });
            members.truncate(room);
            if !members.is_empty() {
                room -= members.len();
                pace = Some(roster.pace);
                proposal.because(format!("{} joined from {}", members.len(), peer.info().name));
                proposal.join.push(Crew { host: peer.info().clone(), members });
                proposal.pace = pace;
                self.last_join = Some(cx.now);
            }
        }
    }
}

/// The hosts that follow the next attempt without being members of it.
pub fn listeners(cx: &Context) -> Vec<HostInfo> {
    let asking = cx.fleet.awake(cx.now).filter(|(_, roster)| roster.listening).map(|(peer, _)| peer.info());
    asking.filter(|host| cx.record.membership.crew(host.id).is_none()).cloned().collect()
}

fn has_gathered(cx: &Context) -> bool {
    let Some(first) = cx.fleet.iter().filter_map(|peer| peer.applied).min() else { return false };
    let arriving = !cx.config.embedded && cx.fleet.iter().any(|peer| cx.since(peer.connected) < ms(200));
    let coming = arriving || cx.fleet.awake(cx.now).any(|(_, roster)| roster.coming > 0);
    !coming || cx.since(first) >= if cx.config.embedded { GATHERING_EMBEDDED } else { GATHERING }
}

/// The workers that an operator means by a worker string, or by a host's name, id or address.
fn find(cx: &Context, whom: &str) -> BTreeSet<WorkerId> {
    let mut hosts: BTreeMap<_, (&HostInfo, BTreeSet<WorkerId>)> = BTreeMap::new();
    for crew in &cx.record.membership.crews {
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
        workers.into_iter().filter(move |worker| whole || worker.to_string() == whom)
    });
    named.collect()
}
