//! The hash of the newest step's result, as its members report it right after `apply`. The next step is judged by it,
//! and it is saved if that step is not about to save it. See journal/state-hash.md.
//!
//! | the reports | what follows |
//! | --- | --- |
//! | cover every block | the members are told, and let their loops have the state |
//! | agree, two on each block, and more than there are awake veterans that have yet to report | the hash is known |
//! | of two members differ | a dispute goes into the ledger, and then the hashes, in case those members are lost |
//! | the same, and no majority decides | see [`super::tie`] and [`JobState::must_replay`] |
//! | the same, with one veteran at most | a majority decides, or else they are a [`Contest`] until a trial read allows a dispute |
//! | of the only veteran, of a step with several members | see [`super::unconfirmed_result`] |
//! | of members that are gone, and a lone replay gives another | the same for the worker that replayed |
//! | are missing or disputed, and one worker has replayed the step | see [`super::lone_replay`] |
//! | of non-voters | they can second a voter's, and make a lone one replay if there is a log, but decide nothing |
//! | of the step's only member | it is known, unless there is a dispute |
//! | the same under `--max-workers 1`, while a spare follows | it waits a while for that spare's hash |
//! | of that member and of every spare differ | a dispute, if the saved data can rebuild the state |

mod belief;
mod flushes;
mod replaying;
mod sole_voter;

use std::collections::BTreeSet;
use std::time::Duration;

use self::flushes::Flushes;
use super::lone_replay::LoneReplay;
use super::returning_members::ReturningMembers;
use super::second_opinion;
use super::tie::TieRead;
use super::unconfirmed_result::TrialRead;
use crate::audit::{Audit, Coverage, Finding, SMALL_STATE_BYTES};
use crate::clock::ms;
use crate::commit::ResultHash;
use crate::coordinator::Context;
use crate::coordinator::durability::{Protection, ReportedHashes};
use crate::coordinator::shared::lateness::usual_lateness;
use crate::electorate::Electorate;
use crate::job_state::{Cause, Contest, Dispute, JobState, Replay};
use crate::message::ToHost;
use crate::{AttemptId, Time, WorkerId};

/// How long the hash waits for the next step, which would save it without a commit record of its own.
const SAVE_AFTER: Duration = ms(500);

/// The hashes that workers have reported of one agreed attempt's result.
#[derive(Clone, Debug, Default)]
pub struct ResultHashes {
    attempt: AttemptId,
    /// When the first arrived.
    since: Time,
    /// Of those who took part in the step, and may have gone since.
    audit: Audit,
    coverage: Coverage,
    /// The sum of the first reports that covered every block. The hosts are sent it, and repeat it to a new leader.
    first_sum: Option<u64>,
    /// Of workers that have replayed the step.
    replays: BTreeSet<u64>,
    /// Those of them that were reported to this leader, with their workers.
    reported_replays: BTreeSet<Replay>,
    lone_replay: LoneReplay,
    /// A lone replay that can't be repeated, so its hash has to do for a snapshot. It stays until that snapshot is given up.
    unchecked_replay: Option<Replay>,
    /// The attempt that was open when they were last added up, unless some have arrived since.
    added_in: Option<AttemptId>,
    /// It stays when members go, since a lone member's hash counts only while it is one.
    confirmed: Option<u64>,
    /// Two differ, and the ledger has yet to say so.
    is_dispute_due: bool,
    /// The hosts have been sent the confirmed hash.
    is_announced: bool,
    /// It runs while something waits for a second hash.
    trial_read: Option<TrialRead>,
    /// The worker whose host has last completed such a read.
    supplied_worker: Option<WorkerId>,
    /// That read has stalled, or has found that nobody has some piece. It goes on all the same.
    has_read_failed: bool,
    /// It begins with the trial read.
    second_opinion: Option<second_opinion::Wait>,
    tie_read: TieRead,
    /// The sole voter's hash of the whole state. Its report after `apply` may have been of a share only.
    sole_hash: Option<(WorkerId, u64)>,
    /// The same, if that worker has only replayed the step. It drops that state once there is a dispute.
    contradicted_replay: Option<u64>,
    /// The saved data can't rebuild the result, so one member's hash has to do for a snapshot.
    is_one_hash_enough: bool,
    /// An operator has let the job go on from such a state, so that hash is enough for a commit too.
    is_accepted: bool,
    /// A piece was out of reach when that was last found. It may come back, or has.
    has_lacked_piece: bool,
    /// Even then, it is compared with every other that arrives before it is saved.
    returning: ReturningMembers,
    /// Hashes of the whole state that those members, the next step or a snapshot have added, with one veteran at most.
    later: Audit,
    /// Those differ, no majority decides, and no worker may drop its state, since it may have the only right one.
    is_contested: bool,
    flushes: Flushes,
}

impl ResultHashes {
    /// A new leader goes on from the hashes in the ledger, since the hosts that reported them may be gone.
    pub fn new(cx: &Context) -> Self {
        let (attempt, since) = (cx.job.last_agreed, cx.now);
        let is_accepted = cx.job.accepted_result == Some(attempt);
        let blank = if is_accepted { Self { attempt, since, is_accepted, ..Self::default() } } else { Self::default() };
        let Some(contest) = cx.job.contest.as_deref() else { return blank };
        let Contest { reports: audit, later, replays } = contest.clone();
        let mut hashes = Self { attempt, since, audit, later, replays, is_one_hash_enough: true, ..blank };
        hashes.add_up(cx);
        hashes
    }

    pub fn handle_hashed(
        &mut self,
        cx: &mut Context,
        attempt: AttemptId,
        audit: Audit,
        replays: BTreeSet<Replay>,
        sum: Option<u64>,
    ) {
        if attempt != cx.job.last_agreed {
            return;
        }
        self.follow(&cx.job);
        if self.audit.is_empty() {
            self.since = cx.now;
        }
        let audit = if cx.job.standing.lone_step == Some(attempt) { audit.of_voters(&cx.job) } else { audit };
        let was_complete = self.coverage.is_complete();
        self.coverage.add(&audit);
        self.audit.merge(audit);
        self.replays.extend(replays.iter().map(|replay| replay.hash));
        self.reported_replays.extend(replays);
        self.added_in = None;
        // The operator may have stopped a host in order to be rid of its part in that sum.
        self.first_sum = self.first_sum.or(sum.filter(|_| !self.is_accepted));
        if !was_complete
            && self.coverage.is_complete()
            && let Some(sum) = self.audit.sum()
        {
            self.first_sum = Some(sum);
            if self.audit.state_bytes() > SMALL_STATE_BYTES || !cx.job.has_many_hosts() {
                // Members that have left with this step wait for it too.
                cx.send_to_all(ToHost::ResultCovered { attempt, sum });
            }
        }
    }

    /// The members' reports, with the attempt whose result they are of.
    pub fn reports(&self) -> (AttemptId, Audit) {
        (self.attempt, self.audit.clone())
    }

    /// Takes the [reports](Self::reports) of this process's last term. An operator who has decided since
    /// may have stopped a host in order to be rid of its hash.
    pub fn inherit_reports(&mut self, cx: &mut Context, attempt: AttemptId, audit: Audit) {
        if !audit.is_empty() && cx.job.accepted_result != Some(attempt) {
            self.handle_hashed(cx, attempt, audit, BTreeSet::new(), None);
        }
    }

    /// Judges the hashes with which all members have ended the open attempt.
    pub fn judge(&mut self, cx: &Context, audit: &Audit) -> Finding {
        self.note_later_hashes(cx, audit);
        let (known, record) = (self.known(cx), &cx.job);
        let finding = audit.judge_against(record, known);
        let reported = known.or_else(|| self.unconfirmed(record)).filter(|_| record.dispute == Dispute::None);
        let unseen =
            reported.filter(|hash| finding != Finding::Agreed(*hash) && !matches!(finding, Finding::Changed(_)));
        let change = unseen.and_then(|hash| audit.find_unseen_change(record, hash));
        let possible = || known.map_or_else(|| self.possible(record), |known| [known].into());
        change.or_else(|| audit.find_change_beside_drift(record, possible)).unwrap_or(finding)
    }

    /// The members' whole hashes in the open attempt have shown which result is right.
    pub fn handle_settled(&mut self, job: &JobState, hash: u64) {
        self.follow(job);
        self.confirmed = Some(hash);
    }

    pub fn handle_hashed_later(&mut self, job: &JobState, attempt: AttemptId, audit: &Audit) {
        if attempt == job.last_agreed {
            self.follow(job);
            self.later.merge(audit.of_whole_states());
            self.added_in = None;
        }
    }

    fn note_later_hashes(&mut self, cx: &Context, audit: &Audit) {
        let job = &cx.job;
        if job.veteran_count() < 2 {
            self.follow(job);
            // The ledger doesn't know the versions of spares, so they would be taken for voters.
            let is_heard = |host| cx.fleet.get(host).is_none_or(|peer| Electorate::of(job).admits(peer.info().version));
            self.later.merge(audit.of_whole_states().of_workers(|it| job.is_on_trial(it) || is_heard(it.host)));
            self.added_in.take_if(|_| self.is_one_hash_enough);
        }
    }

    /// Each worker's earliest hash of the whole result.
    fn whole_hashes(&self) -> Audit {
        let mut all = self.later.clone();
        all.merge(self.audit.of_whole_states());
        all
    }

    fn follow(&mut self, job: &JobState) {
        if self.attempt != job.last_agreed {
            *self = Self { attempt: job.last_agreed, ..Self::default() };
        }
    }

    fn is_wanted(&self, job: &JobState) -> bool {
        self.attempt == job.last_agreed && job.hash_after(job.agreed).is_none()
    }

    /// This costs a look at every member, so it is not done for every report.
    fn add_up(&mut self, cx: &Context) {
        let job = &cx.job;
        if self.added_in.replace(job.attempt) == Some(job.attempt) {
            return;
        }
        // A dispute would make the last veteran drop its state. So a trial read comes first, since this
        // leader may not have found the damage for which an earlier one believed that worker.
        self.is_one_hash_enough |=
            job.veteran_count() < 2 && self.needs_second_hash(job) && self.audit.is_contradictory();
        self.is_contested = false;
        if self.is_unchecked(job) {
            let whole = self.whole_hashes();
            let is_replayed_otherwise = |hash| !self.replays.is_empty() && !self.replays.contains(&hash);
            if self.audit.is_contradictory()
                || whole.is_contradictory()
                || whole.sum().is_some_and(is_replayed_otherwise)
            {
                self.confirmed = whole.majority(job);
                (self.is_contested, self.is_dispute_due) = (self.confirmed.is_none(), false);
                return;
            }
        }
        self.is_dispute_due =
            job.dispute == Dispute::None && (self.audit.is_contradictory() || self.do_spares_object(cx));
        if self.is_dispute_due {
            self.confirmed = None;
        } else if let Some(hash) = self.replayed_alike(job) {
            self.confirmed.get_or_insert(hash);
        } else if job.veteran_count() < 2 && self.needs_second_hash(job) {
            self.confirmed = self.audit.confirmed_without(&[]).filter(|hash| self.audit.is_backed(job, *hash));
        } else if self.confirmed.is_none() {
            // One that was removed may have drifted. The next step would not ask it either.
            let awaited = awaited_reports(cx, &self.audit);
            let confirmed = |audit: &Audit| {
                audit.confirmed(job).filter(|_| awaited == 0 || audit.of_voters(job).outnumbers(awaited))
            };
            self.confirmed = confirmed(&self.audit).or_else(|| confirmed(&self.audit.of_veterans(job)));
            // Those may fall silent.
            self.added_in.take_if(|_| awaited > 0 && self.confirmed.is_none());
        }
    }

    /// A spare may have another program, so its word must not cost the job its only copy of the state.
    fn do_spares_object(&self, cx: &Context) -> bool {
        let is_contradicted = |own: u64| !self.replays.is_empty() && !self.replays.contains(&own);
        cx.job.is_checked_by_spares()
            && self.audit.sum().is_some_and(is_contradicted)
            && Protection::of(cx).allows_commit(cx)
    }

    /// Whether nothing may rest on the member's hash yet: no step, no snapshot and no commit record.
    pub fn awaits_spare(&self, cx: &Context) -> bool {
        let is_alone = self.is_wanted(&cx.job) && cx.job.is_checked_by_spares() && self.replays.is_empty();
        is_alone
            && cx.since(self.since) < usual_lateness(cx)
            && cx.fleet.awake(cx.now).any(|(_, roster)| !roster.candidates.is_empty())
    }

    /// Whether a dispute must go into the ledger before anything else does. `is_urgent`: the reports are looked at even
    /// if some are missing.
    pub fn is_dispute_due(&mut self, cx: &Context, is_urgent: bool) -> bool {
        if !self.is_wanted(&cx.job) {
            return false;
        }
        if is_urgent || self.audit.len() >= cx.job.veteran_count() {
            self.add_up(cx);
        }
        self.is_dispute_due
    }

    /// The hash that the state before the open attempt must have, if it is saved or enough members have reported it.
    pub fn known(&mut self, cx: &Context) -> Option<u64> {
        if !self.is_wanted(&cx.job) {
            return cx.job.hash_after(cx.job.agreed);
        }
        self.add_up(cx);
        self.confirmed
    }

    /// Sends the hash to the hosts, once no member with the state is left. A spare that nothing can check would drop its state,
    /// which may be the only copy, and no commit record may be possible that would save the hash.
    pub fn announce(&mut self, cx: &mut Context) {
        let is_due = !self.is_announced && self.is_wanted(&cx.job) && cx.job.dispute == Dispute::None;
        if let Some(hash) = self.confirmed.filter(|_| is_due) {
            self.is_announced = true;
            cx.send_to_all(ToHost::ResultHash(ResultHash { attempt: self.attempt, hash }));
        }
    }

    /// The hash to save, if that is due. `is_in_snapshot`: a snapshot of the newest step is being taken.
    pub fn decide(&self, cx: &Context, is_in_snapshot: bool) -> Option<ResultHash> {
        let job = &cx.job;
        let hash = self.confirmed.filter(|_| self.is_wanted(job) && !self.awaits_spare(cx))?;
        // Nothing could be committed after it anyway, and a member with another hash may yet return.
        if self.is_unchecked(job) && job.veteran_count() > 0 && awaits_snapshot(cx) && !self.is_seconded(job) {
            return None;
        }
        // A replay of the first step after a snapshot has no earlier result to test `apply` on.
        let follows_snapshot = job.commit.snapshot.as_ref().is_some_and(|it| it.step.next() == job.agreed);
        let is_awaited = job.dispute != Dispute::None || job.cause == Some(Cause::Audit) || job.veteran_count() == 0;
        let is_late = cx.since(self.since) >= SAVE_AFTER || !job.can_step();
        // The record that commits the step can still carry it.
        let is_uncommitted = job.commit.step < job.agreed;
        (is_uncommitted || follows_snapshot || is_in_snapshot || is_awaited || is_late)
            .then_some(ResultHash { attempt: self.attempt, hash })
    }
}

/// How many veterans are awake, and have no hash among these. The first to report may all be on one host with a stale program.
fn awaited_reports(cx: &Context, reports: &Audit) -> usize {
    let is_awake = |worker: &WorkerId| {
        let peer = cx.fleet.get(worker.host).filter(|_| cx.fleet.is_heard(cx.now, worker.host));
        peer.is_some_and(|peer| peer.beat.silent.iter().all(|(serial, _)| *serial != worker.serial))
    };
    Electorate::of(&cx.job).veterans().filter(|worker| reports.get(*worker).is_none()).filter(is_awake).count()
}

/// Whether the disks that are here lack a piece, so that only a new snapshot lets the job go on.
fn awaits_snapshot(cx: &Context) -> bool {
    cx.job.commit.store.is_none() && Protection::of(cx).copies == 0
}
