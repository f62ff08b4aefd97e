//! Who computes which share of an [evaluation](crate::evaluation).
//!
//! It is cut into one share for each member of the caller's version. A worker with nothing to do gets its own, or else another by this table.
//!
//! | the share | is dealt to it |
//! | --- | --- |
//! | is kept for a member that has not asked | if that one is lost, waits in the next step or is in another [`Camp`], or after [`ARRIVAL`] |
//! | the same, and that member is excused | the same, but after [`ARRIVAL`] only if it waits in another evaluation |
//! | is being computed | if that worker is lost or has withdrawn, or has taken far longer than the finished shares |
//!
//! The first result of a share counts. Shares are added in the order of their items, whoever has computed them.
//!
//! Only the results of one camp are added up, so no worker gets a number from a state that is neither its own nor confirmed.
//! A camp computes nothing, and gets the sums of another, if that one has the same version, and its hash is confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::integrity::result_hash::ResultHashes;
use crate::electorate::Electorate;
use crate::evaluation::{EvaluationId, EvaluationReply, EvaluationRequest, JobPosition, Sums};
use crate::message::ToHost;
use crate::rollout::Version;
use crate::{HostId, Serial, Time, WorkerId};

/// How long a share is kept for a member that is in its own code.
const ARRIVAL: Duration = ms(5_000);
/// A worker that has been silent for this long is taken for lost.
const SILENCE: Duration = ms(2_000);
/// A share is dealt again after this many times the slowest finished one's time, and at least this long.
const OVERDUE: (u32, Duration) = (10, ms(60_000));
/// The same while no share has finished. After twice as long, a share stops excusing the members.
const LONGEST_SHARE: Duration = ms(3_600_000);
const DEAL_EVERY: Duration = ms(50);
const REMIND_EVERY: Duration = ms(500);
/// Finished evaluations that are kept for workers that ask late. A worker that misses one computes it again.
const MOST_FINISHED: usize = 64;

#[derive(Clone, Debug)]
enum Progress {
    Free,
    KeptFor(WorkerId),
    Computing(WorkerId, Time),
    Done(Sums),
}

/// The workers that have made one call with the same state and version, and so with the same function. Usually that is everyone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Camp {
    id: EvaluationId,
    version: Version,
    state_hash: u64,
}

#[derive(Clone, Debug)]
struct Evaluation {
    began: Time,
    shares: Vec<(Range<u64>, Progress)>,
    slowest: Option<Duration>,
    /// Every worker that has asked, and has not withdrawn.
    workers: BTreeSet<WorkerId>,
    /// Those of them that have nothing to do.
    idle: BTreeSet<WorkerId>,
    /// The workers whose results have counted.
    authors: BTreeSet<WorkerId>,
}

#[derive(Clone, Debug)]
struct Finished {
    sums: Sums,
    /// Those that computed it. Once all have exited, the same id may come from another program.
    authors: BTreeSet<WorkerId>,
    /// Each host's newest worker when it finished. Those up to it run the same program in any case.
    attached: BTreeMap<HostId, Serial>,
    /// More than half of the voters had this state.
    had_majority: bool,
}

impl Finished {
    fn new(cx: &Context, sums: Sums, evaluation: Evaluation) -> Self {
        let newest = cx.fleet.iter().filter_map(|peer| Some((peer.info().id, *peer.roster.as_ref()?.alive.last()?)));
        let had_majority = evaluation.has_majority(cx);
        Self { sums, authors: evaluation.authors, attached: newest.collect(), had_majority }
    }

    fn serves(&self, cx: &Context, worker: WorkerId) -> bool {
        Some(&worker.serial) <= self.attached.get(&worker.host) || self.authors.iter().any(|it| is_alive(cx, *it))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Evaluations {
    running: BTreeMap<Camp, Evaluation>,
    finished: BTreeMap<Camp, Finished>,
    /// Workers that were dealt an overdue share, which its first holder has finished after all, and until when they may go on with it.
    overtaken: BTreeMap<WorkerId, Time>,
    last_dealt: Time,
    last_reminded: Time,
}

impl Evaluations {
    /// `None` says that the worker has left its evaluation, as after an exception.
    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        hashes: &mut ResultHashes,
        worker: WorkerId,
        request: Option<EvaluationRequest>,
    ) {
        self.overtaken.remove(&worker);
        let Some(EvaluationRequest { id, state_hash, done }) = request else { return self.withdraw(worker, None) };
        let Some(version) = cx.fleet.get(worker.host).map(|peer| peer.info().version) else { return };
        let camp = Camp { id, version, state_hash };
        self.withdraw(worker, Some(camp));
        let source = self.source(cx, hashes, camp, worker);
        if let Some(finished) = self.finished.get(&source).filter(|it| it.serves(cx, worker)) {
            reply_with_sums(cx, worker, id, &finished.sums);
            return self.withdraw(worker, None);
        }
        let evaluation = self.running.entry(camp).or_insert_with(|| Evaluation::new(cx, camp));
        evaluation.workers.insert(worker);
        evaluation.idle.insert(worker);
        if let Some((share, sums)) = done
            && let Some(holder) = evaluation.handle_done(cx, worker, &share, sums)
        {
            self.overtaken.insert(holder, cx.now + (2 * cx.since(evaluation.began)).max(OVERDUE.1));
        }
        if source != camp {
            return;
        }
        match evaluation.total() {
            Some(sums) => self.finish(cx, camp, sums),
            // The next tick sees where the others wait.
            None => _ = evaluation.deal_to(cx, id, worker, &Elsewhere::default()),
        }
    }

    fn withdraw(&mut self, worker: WorkerId, except: Option<Camp>) {
        self.running.iter_mut().filter(|(camp, _)| Some(**camp) != except).for_each(|(_, it)| it.withdraw(worker));
        self.running.retain(|_, evaluation| !evaluation.workers.is_empty());
    }

    fn finish(&mut self, cx: &mut Context, camp: Camp, sums: Sums) {
        let Some(evaluation) = self.running.remove(&camp) else { return };
        for worker in &evaluation.workers {
            reply_with_sums(cx, *worker, camp.id, &sums);
        }
        self.finished.insert(camp, Finished::new(cx, sums, evaluation));
        if self.finished.len() > MOST_FINISHED {
            self.finished.pop_first();
        }
    }

    /// The camp whose sums this worker of camp `own` is to get.
    fn source(&self, cx: &Context, hashes: &mut ResultHashes, own: Camp, worker: WorkerId) -> Camp {
        let rivals = Camp { state_hash: 0, ..own }..=Camp { state_hash: u64::MAX, ..own };
        let running = self.running.range(rivals.clone()).filter(|(camp, _)| **camp != own);
        let running = running.filter(|(_, it)| it.workers.iter().any(|worker| !is_lost(cx, *worker)));
        let finished = self.finished.range(rivals).filter(|(camp, it)| **camp != own && it.serves(cx, worker));
        let running = running.map(|(camp, it)| (*camp, it.has_majority(cx)));
        let others = Vec::from_iter(running.chain(finished.map(|(camp, it)| (*camp, it.had_majority))));
        if others.is_empty() {
            return own;
        }
        let known = if own.id.step == cx.job.agreed { hashes.known(cx) } else { cx.job.hash_after(own.id.step) };
        let is_confirmed =
            |(camp, has_majority): &&(Camp, bool)| known.map_or(*has_majority, |it| it == camp.state_hash);
        others.iter().find(is_confirmed).map_or(own, |(camp, _)| *camp)
    }

    pub fn handle_tick(&mut self, cx: &mut Context, hashes: &mut ResultHashes) {
        self.overtaken.retain(|_, until| cx.now < *until);
        if self.running.is_empty() || cx.since(self.last_dealt) < DEAL_EVERY {
            return;
        }
        self.last_dealt = cx.now;
        let reminds = cx.since(self.last_reminded) >= REMIND_EVERY;
        if reminds {
            self.last_reminded = cx.now;
        }
        self.running.retain(|_, evaluation| evaluation.workers.iter().any(|worker| is_alive(cx, *worker)));
        for camp in Vec::from_iter(self.running.keys().copied()) {
            self.tend(cx, hashes, camp, reminds);
        }
    }

    /// Gives the camp's idle workers shares, or the sums of another camp.
    fn tend(&mut self, cx: &mut Context, hashes: &mut ResultHashes, camp: Camp, reminds: bool) {
        let Some(evaluation) = self.running.get(&camp) else { return };
        let idle = Vec::from_iter(evaluation.idle.iter().copied().filter(|worker| !is_lost(cx, *worker)));
        let Some(&first) = idle.first() else { return };
        let source = self.source(cx, hashes, camp, first);
        let sums = match self.finished.get(&source).filter(|it| it.serves(cx, first)) {
            Some(finished) => Some(finished.sums.clone()),
            None => evaluation.total().filter(|_| source == camp),
        };
        if let Some(sums) = sums {
            return self.finish(cx, camp, sums);
        }
        let rivals = self.running.iter().filter(|(other, _)| other.id == camp.id && **other != camp);
        let elsewhere = Elsewhere {
            idle: self.running.values().flat_map(|evaluation| &evaluation.idle).copied().collect(),
            in_other_camps: rivals.flat_map(|(_, evaluation)| &evaluation.workers).copied().collect(),
        };
        let Some(evaluation) = self.running.get_mut(&camp) else { return };
        let mut has_shares = source == camp;
        for worker in idle {
            has_shares = has_shares && evaluation.deal_to(cx, camp.id, worker, &elsewhere);
            if !has_shares && reminds {
                reply(cx, worker, camp.id, EvaluationReply::Wait);
            }
        }
    }

    /// Whether one of these members takes part in an evaluation that is going on. Nobody is late meanwhile.
    pub fn holds_members(&self, cx: &Context, counts: impl Fn(WorkerId) -> bool) -> bool {
        let is_counted = |worker: &WorkerId| cx.job.membership.contains(*worker) && counts(*worker);
        let is_hung = |(_, it): &(_, Progress)| matches!(it, Progress::Computing(_, since) if cx.since(*since) > 2 * LONGEST_SHARE);
        let going_on = self.running.values().filter(|evaluation| !evaluation.shares.iter().any(is_hung));
        going_on.flat_map(|evaluation| &evaluation.workers).chain(self.overtaken.keys()).any(is_counted)
    }
}

/// Where the workers are for which shares may be kept.
#[derive(Default)]
struct Elsewhere {
    /// In any evaluation.
    idle: BTreeSet<WorkerId>,
    in_other_camps: BTreeSet<WorkerId>,
}

impl Evaluation {
    fn new(cx: &Context, Camp { id, version, .. }: Camp) -> Self {
        let crews = cx.job.membership.hosts.iter().filter(|crew| crew.host.version == version);
        // The members have another state than a worker that is behind.
        let members = crews.flat_map(|crew| crew.workers()).filter(|_| id.step >= cx.job.agreed);
        let mut owners: Vec<_> = members.zip(0..id.items).map(|(worker, _)| Progress::KeptFor(worker)).collect();
        if owners.is_empty() && id.items > 0 {
            owners.push(Progress::Free);
        }
        let count = owners.len() as u128;
        let bound = |index: u128| (u128::from(id.items) * index / count) as u64;
        let shares = (0..count).map(|index| bound(index)..bound(index + 1)).zip(owners).collect();
        let (workers, idle, authors) = Default::default();
        Self { began: cx.now, shares, slowest: None, workers, idle, authors }
    }

    fn has_majority(&self, cx: &Context) -> bool {
        Electorate::of(&cx.job).is_majority(self.workers.iter().copied().filter(|it| cx.job.membership.contains(*it)))
    }

    fn withdraw(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
        self.idle.remove(&worker);
        for (_, progress) in &mut self.shares {
            if matches!(progress, Progress::Computing(holder, _) if *holder == worker) {
                *progress = Progress::Free;
            }
        }
    }

    /// The share may have been dealt by an earlier leader. Returns the other worker that is still computing it, if any.
    fn handle_done(&mut self, cx: &Context, worker: WorkerId, share: &Range<u64>, sums: Sums) -> Option<WorkerId> {
        let (_, progress) =
            self.shares.iter_mut().find(|(items, it)| items == share && !matches!(it, Progress::Done(_)))?;
        self.authors.insert(worker);
        let Progress::Computing(holder, since) = std::mem::replace(progress, Progress::Done(sums)) else { return None };
        self.slowest = self.slowest.max(Some(cx.since(since)));
        (holder != worker).then_some(holder)
    }

    fn total(&self) -> Option<Sums> {
        let done = self.shares.iter().map(|(_, it)| if let Progress::Done(sums) = it { Some(sums) } else { None });
        let mut total = Sums::new();
        for (name, number) in done.collect::<Option<Vec<_>>>()?.into_iter().flatten() {
            total.entry(name.clone()).and_modify(|sum| *sum = sum.plus(*number)).or_insert(*number);
        }
        Some(total)
    }

    /// Returns whether there was a share for it. One that it has already is sent again, since a reply may be lost.
    fn deal_to(&mut self, cx: &mut Context, id: EvaluationId, worker: WorkerId, elsewhere: &Elsewhere) -> bool {
        let is_own = |(_, it): &(_, Progress)| matches!(it, Progress::KeptFor(owner) | Progress::Computing(owner, _) if *owner == worker);
        let other = || self.shares.iter().position(|(_, progress)| self.may_deal(cx, progress, elsewhere));
        let Some(index) = self.shares.iter().position(is_own).or_else(other) else { return false };
        let (items, progress) = &mut self.shares[index];
        if !matches!(progress, Progress::Computing(holder, _) if *holder == worker) {
            *progress = Progress::Computing(worker, cx.now);
        }
        self.idle.remove(&worker);
        reply(cx, worker, id, EvaluationReply::Compute(items.clone()));
        true
    }

    fn may_deal(&self, cx: &Context, progress: &Progress, elsewhere: &Elsewhere) -> bool {
        match *progress {
            Progress::Free => true,
            Progress::KeptFor(owner) => {
                let is_on_its_way = is_excused(cx, owner) && !elsewhere.idle.contains(&owner);
                (cx.since(self.began) >= ARRIVAL && !is_on_its_way)
                    || elsewhere.in_other_camps.contains(&owner)
                    || is_lost(cx, owner)
                    || waits_in_step(cx, owner)
            }
            Progress::Computing(holder, since) => {
                let limit = self.slowest.map_or(LONGEST_SHARE, |slowest| (slowest * OVERDUE.0).max(OVERDUE.1));
                cx.since(since) >= limit || is_lost(cx, holder)
            }
            Progress::Done(_) => false,
        }
    }
}

fn reply(cx: &mut Context, worker: WorkerId, id: EvaluationId, reply: EvaluationReply) {
    cx.send(worker.host, ToHost::Evaluation(worker.serial, id, reply));
}

fn reply_with_sums(cx: &mut Context, worker: WorkerId, id: EvaluationId, sums: &Sums) {
    let forked_at = cx.job.commit.origin.as_ref().map(|origin| origin.step);
    let position = JobPosition { job: cx.job.commit.job, agreed: cx.job.agreed, forked_at };
    reply(cx, worker, id, EvaluationReply::Finished(sums.clone(), position));
}

fn is_excused(cx: &Context, worker: WorkerId) -> bool {
    cx.fleet.get(worker.host).is_some_and(|peer| peer.beat.excused.contains(&worker.serial))
}

fn is_alive(cx: &Context, worker: WorkerId) -> bool {
    let Some(peer) = cx.fleet.get(worker.host) else { return false };
    peer.roster.as_ref().is_none_or(|roster| roster.alive.contains(&worker.serial))
}

fn is_lost(cx: &Context, worker: WorkerId) -> bool {
    let Some(peer) = cx.fleet.get(worker.host) else { return true };
    let limit = SILENCE.max(cx.config.patience.unwrap_or_default()) + cx.fleet.slack();
    let is_silent = peer.beat.silent.iter().any(|&(serial, silence)| serial == worker.serial && silence > limit);
    is_silent || cx.since(peer.heard) > limit || !is_alive(cx, worker)
}

fn waits_in_step(cx: &Context, worker: WorkerId) -> bool {
    let beat = cx.fleet.get(worker.host).map(|peer| &peer.beat);
    beat.is_some_and(|beat| beat.attempt == cx.job.attempt && !beat.busy.contains(&worker.serial))
}
