//! Who computes which share of an [evaluation](crate::evaluation).
//!
//! It is cut into one share for each member. A worker with nothing to do gets its own, or else another by this table.
//!
//! | the share | is dealt to it |
//! | --- | --- |
//! | is kept for a member that has not asked | if that one is lost or waits in the next step, or after [`ARRIVAL`] |
//! | the same, and that member is excused | the same, but after [`ARRIVAL`] only if it waits in another evaluation |
//! | is being computed | if that worker is lost or has withdrawn, or has taken far longer than the finished shares |
//!
//! The first result of a share counts. Shares are added in the order of their items, whoever has computed them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::evaluation::{EvaluationId, EvaluationReply, EvaluationRequest, JobPosition, Share, Sums};
use crate::message::ToHost;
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

#[derive(Clone, Debug)]
struct Evaluation {
    ticket: u64,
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
}

impl Finished {
    fn new(cx: &Context, sums: Sums, authors: BTreeSet<WorkerId>) -> Self {
        let newest = cx.fleet.iter().filter_map(|peer| Some((peer.info().id, *peer.roster.as_ref()?.alive.last()?)));
        Self { sums, authors, attached: newest.collect() }
    }

    fn serves(&self, cx: &Context, worker: WorkerId) -> bool {
        Some(&worker.serial) <= self.attached.get(&worker.host) || self.authors.iter().any(|it| is_alive(cx, *it))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Evaluations {
    running: BTreeMap<EvaluationId, Evaluation>,
    finished: BTreeMap<EvaluationId, Finished>,
    last_dealt: Time,
    last_reminded: Time,
}

impl Evaluations {
    /// `None` says that the worker has left its evaluation, as after an exception.
    pub fn handle_request(&mut self, cx: &mut Context, worker: WorkerId, request: Option<EvaluationRequest>) {
        let Some(EvaluationRequest { id, done }) = request else {
            self.running.values_mut().for_each(|evaluation| evaluation.withdraw(worker));
            return self.running.retain(|_, evaluation| !evaluation.workers.is_empty());
        };
        if let Some(finished) = self.finished.get(&id).filter(|it| it.serves(cx, worker)) {
            return reply_with_sums(cx, worker, id, &finished.sums);
        }
        let evaluation = self.running.entry(id).or_insert_with(|| Evaluation::new(cx, id));
        evaluation.workers.insert(worker);
        evaluation.idle.insert(worker);
        if let Some((share, sums)) = done {
            evaluation.handle_done(cx, worker, &share, sums);
        }
        let Some(sums) = evaluation.total() else {
            // The next tick sees who waits in another evaluation.
            evaluation.deal_to(cx, id, worker, &BTreeSet::new());
            return;
        };
        let authors = std::mem::take(&mut evaluation.authors);
        for worker in &evaluation.workers {
            reply_with_sums(cx, *worker, id, &sums);
        }
        self.running.remove(&id);
        self.finished.insert(id, Finished::new(cx, sums, authors));
        if self.finished.len() > MOST_FINISHED {
            self.finished.pop_first();
        }
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        if self.running.is_empty() || cx.since(self.last_dealt) < DEAL_EVERY {
            return;
        }
        self.last_dealt = cx.now;
        let reminds = cx.since(self.last_reminded) >= REMIND_EVERY;
        if reminds {
            self.last_reminded = cx.now;
        }
        self.running.retain(|_, evaluation| evaluation.workers.iter().any(|worker| is_alive(cx, *worker)));
        let waiting = self.running.values().flat_map(|evaluation| &evaluation.idle).copied().collect();
        for (id, evaluation) in &mut self.running {
            let idle: Vec<_> = evaluation.idle.iter().copied().filter(|worker| !is_lost(cx, *worker)).collect();
            let mut has_shares = true;
            for worker in idle {
                has_shares = has_shares && evaluation.deal_to(cx, *id, worker, &waiting);
                if !has_shares && reminds {
                    reply(cx, worker, *id, EvaluationReply::Wait);
                }
            }
        }
    }

    /// Whether a member takes part in an evaluation that is going on. Nobody is late meanwhile.
    pub fn holds_members(&self, cx: &Context) -> bool {
        self.running.values().any(|evaluation| {
            let is_hung = |(_, it): &(_, Progress)| {
                matches!(it, Progress::Computing(_, since) if cx.since(*since) > 2 * LONGEST_SHARE)
            };
            !evaluation.shares.iter().any(is_hung) && evaluation.workers.iter().any(|it| cx.job.membership.contains(*it))
        })
    }
}

impl Evaluation {
    fn new(cx: &mut Context, id: EvaluationId) -> Self {
        // The members have another state than a worker that is behind.
        let members = cx.job.membership.workers().filter(|_| id.step >= cx.job.agreed);
        let mut owners: Vec<_> = members.zip(0..id.items).map(|(worker, _)| Progress::KeptFor(worker)).collect();
        if owners.is_empty() && id.items > 0 {
            owners.push(Progress::Free);
        }
        let count = owners.len() as u128;
        let bound = |index: u128| (u128::from(id.items) * index / count) as u64;
        let shares = (0..count).map(|index| bound(index)..bound(index + 1)).zip(owners).collect();
        let (workers, idle, authors) = Default::default();
        Self { ticket: cx.random(), began: cx.now, shares, slowest: None, workers, idle, authors }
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

    fn handle_done(&mut self, cx: &Context, worker: WorkerId, share: &Share, sums: Sums) {
        let found = self.shares.iter_mut().find(|(items, _)| *items == share.items);
        let Some((_, progress)) = found.filter(|_| share.ticket == self.ticket) else { return };
        if let Progress::Computing(_, since) = progress {
            self.slowest = self.slowest.max(Some(cx.since(*since)));
            *progress = Progress::Done(sums);
            self.authors.insert(worker);
        }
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
    /// `waiting` are the workers that are idle in any evaluation.
    fn deal_to(&mut self, cx: &mut Context, id: EvaluationId, worker: WorkerId, waiting: &BTreeSet<WorkerId>) -> bool {
        let is_own = |(_, it): &(_, Progress)| matches!(it, Progress::KeptFor(owner) | Progress::Computing(owner, _) if *owner == worker);
        let other = || self.shares.iter().position(|(_, progress)| self.may_deal(cx, progress, waiting));
        let Some(index) = self.shares.iter().position(is_own).or_else(other) else { return false };
        let (items, progress) = &mut self.shares[index];
        *progress = Progress::Computing(worker, cx.now);
        self.idle.remove(&worker);
        reply(cx, worker, id, EvaluationReply::Compute(Share { ticket: self.ticket, items: items.clone() }));
        true
    }

    fn may_deal(&self, cx: &Context, progress: &Progress, waiting: &BTreeSet<WorkerId>) -> bool {
        match *progress {
            Progress::Free => true,
            Progress::KeptFor(owner) => {
                let is_on_its_way = is_excused(cx, owner) && !waiting.contains(&owner);
                (cx.since(self.began) >= ARRIVAL && !is_on_its_way) || is_lost(cx, owner) || waits_in_step(cx, owner)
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
