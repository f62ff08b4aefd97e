//! Following a leader: the answer to a starting one, its welcome, and what each new record of the job sets off.

use std::sync::Arc;
use std::time::Duration;

use super::attempt::Attempt;
use super::persist::own_reserve::OwnReserve;
use super::persist::{kept_slices, whole_copy};
use super::workers::Worker;
use super::{Action, Exit, Host, Link};
use crate::AttemptId;
use crate::clock::ms;
use crate::commit::RecordId;
use crate::job_state::JobState;
use crate::lineage::Ballot;
use crate::message::{Inquiry, Inventory, LastStep, ToLeader};

/// A leader pings twice a second. After this much silence, the host may promise to follow one on another ledger.
pub const LEADER_SILENT: Duration = ms(1_500);

impl Host {
    /// The link has closed, or has been replaced by a new one.
    pub fn handle_unlinked(&mut self, link: Link) {
        self.cx.leader.take_if(|leader| *leader == link);
    }

    /// The machine at this link's address has refused a new connection. A busy coordinator's machine would have accepted it.
    pub fn handle_refused(&mut self, link: Link) {
        if self.cx.leader.is_none() && self.welcomed_on.take_if(|leader| *leader == link).is_some() {
            for &standby in self.standbys.iter().filter(|standby| **standby != link) {
                self.cx.out.push_back(Action::Send(standby, ToLeader::LeaderExited(self.cx.job.term)));
            }
        }
    }

    pub(super) fn has_live_leader(&self) -> bool {
        self.cx.leader.is_some() && self.cx.since(self.last_heard) < LEADER_SILENT
    }

    pub(super) fn handle_inquiry(&mut self, link: Link, inquiry: Inquiry) {
        // A leader that asks has stepped down.
        self.handle_unlinked(link);
        let has_live_leader = self.has_live_leader();
        let is_promised = self.witness.promise(&mut self.cx, &inquiry, has_live_leader);
        self.answer_inquiry(link, &inquiry);
        if self.witness.has_promised(inquiry.ballot) {
            self.cx.starting_leader = inquiry.job.map(|job| (link, job));
        }
        if is_promised {
            (self.cx.leader, self.inquiry) = (None, Some((link, inquiry)));
        }
    }

    /// The promise is synced, or could not be.
    pub fn handle_promise_saved(&mut self, ballot: Ballot, saved: bool) {
        self.witness.handle_promise_saved(&mut self.cx, ballot, saved);
        if let Some((link, inquiry)) = self.inquiry.take_if(|(_, inquiry)| inquiry.ballot == ballot) {
            self.answer_inquiry(link, &inquiry);
        }
    }

    fn answer_inquiry(&mut self, link: Link, inquiry: &Inquiry) {
        self.cx.has_answered_inquiry = true;
        let job = &self.cx.job;
        // A contest opens no attempt, so a restored ledger may have this one and still lack it.
        let is_same = job.attempt == inquiry.attempt && job.contest.is_none();
        let is_sought =
            inquiry.undecided_attempt == Some(job.last_agreed) || inquiry.undecided_term == Some(job.commit.ballot());
        let is_known = !is_sought && (is_same || job.attempt.index < inquiry.attempt.index);
        let inventory = Inventory {
            has_followed: job.job.is_some(),
            state: (job.job.is_some() && !is_known).then(|| Box::new(job.clone())),
            held: self.held_attempts().into_iter().chain(self.voted_attempt()).collect(),
            ages: self.ages.report(),
            applied: self.newest_applied(),
            has_absent_worker: self.has_absent_worker_with_unlogged_steps(),
            has_state_in_doubt: self.workers.values().any(Worker::is_in_doubt),
            has_unchecked_state: self.workers.values().any(|worker| worker.has_kept_unchecked_state(&self.cx)),
            has_workers: (self.starting > 0 && !self.is_attached_to)
                || self.workers.values().any(|worker| !worker.is_given_up()),
            is_resuming: self.workers.values().any(Worker::is_resuming),
            reserve: self.reserve_status(),
            archived_hashes: inquiry.sought_hashes.iter().map(|it| (*it, self.archive.hashes_of(*it))).collect(),
            descents: inquiry.sought_descents.iter().map(|it| (*it, self.archive.proves(*it))).collect(),
            old_reserve: self.old_reserve(inquiry),
            shared_reserve: self.cx.shared_reserve.as_ref().map(|shared| shared.kept.clone()),
            moved: self.cx.activity.moved(),
            disk_failing: self.cx.disk.is_failing(self.cx.now),
            budget: self.cx.budget,
            ..self.witness.inventory(&self.cx, inquiry)
        };
        self.cx.out.push_back(Action::Send(link, ToLeader::Inventory(Box::new(inventory))));
    }

    /// `instep recover` searches the disk. The pieces are of use to it only with the records that name them.
    pub(super) fn list_pieces(&mut self, link: Link, known: RecordId) {
        let records = Vec::from_iter(self.witness.records().filter(|record| record.id != known).cloned());
        if !records.is_empty() {
            self.cx.out.push_back(Action::Send(link, ToLeader::Records(records)));
        }
        self.cx.out.push_back(Action::ListPieces(link));
    }

    /// The open attempt, if this host has its results. The last leader may have agreed it without telling us.
    fn voted_attempt(&self) -> Option<AttemptId> {
        Some(self.attempt.as_ref()?.results()?.attempt)
    }

    /// Whether this host's answer would settle the record's [undecided attempt](JobState::undecided_attempt) or term. Following that
    /// leader would make its workers drop a step, or hear that it is refused although it may yet be adopted.
    fn can_decide_attempt(&self, record: &JobState) -> bool {
        let (job, voted) = (&self.cx.job, self.voted_attempt());
        let knows_attempt = record.undecided_attempt.is_some_and(|it| job.last_agreed == it || voted == Some(it));
        let knows_term =
            record.undecided_term == Some(job.commit.ballot()) && (job.agreed > record.agreed || voted.is_some());
        let has_state = self.workers.values().any(|worker| worker.applied() >= Some(record.commit.step));
        has_state && (knows_attempt || knows_term)
    }

    pub(super) fn handle_welcome(&mut self, link: Link, record: JobState, store: Option<String>) {
        if let Err(why) = self.witness.check_pieces_belong_to(record.commit.job) {
            return self.cx.out.push_back(Action::Exit(Exit::TurnedAway(why)));
        }
        if !self.witness.accepts(&record.commit) || self.can_decide_attempt(&record) {
            return self.cx.out.push_back(Action::Send(link, ToLeader::Ahead));
        }
        let is_new_leader = record.commit.ballot() != self.cx.job.commit.ballot();
        self.replace_record(record);
        (self.cx.leader, self.last_heard, self.cx.back_in_touch) = (Some(link), self.cx.now, self.cx.now);
        self.welcomed_on = Some(link);
        self.cx.has_answered_inquiry = false;
        self.cx.starting_leader = None;
        self.cx.reported_finish = None;
        self.result_hashes.handle_new_link();
        self.release_frozen_states();
        self.cx.out.push_back(Action::UseStore(store));
        self.witness.keep_older_state(&mut self.cx);
        self.witness.follow(&mut self.cx);
        (self.roster_sent, self.crew.1) = (None, self.cx.job.epoch());
        self.is_newly_welcomed = true;
        self.follow_record();
        self.send_heartbeat();
        self.evaluations.handle_welcome(&mut self.cx);
        if is_new_leader && !self.traces.is_empty() {
            self.cx.send(ToLeader::Traces(self.traces.clone()));
        }
        if !self.scalars.is_empty() {
            self.cx.send(ToLeader::Scalars(self.scalars.clone().into_vec()));
        }
    }

    /// A leader that can't begin its term says that the job has ended. Every step of such a job is committed, so its
    /// record settles what became of the attempts and the steps that a paused host's workers still wait for.
    pub(super) fn handle_finished(&mut self, record: JobState) {
        let (step, cursor) = (record.agreed, record.cursor.clone());
        self.cx.reported_finish = Some(LastStep { step, cursor, is_deserted: !record.finished });
        let is_behind = self.job() == record.job
            && self.cx.job.attempt.index < record.attempt.index
            && self.cx.job.agreed < record.agreed;
        // The ledger may be old, and an operator's stop may have been lifted since.
        let is_settled = record.commit.step == record.agreed && !record.stopped;
        if is_behind && is_settled && self.witness.is_continued_by(&record.commit) {
            self.cx.leader = None;
            self.replace_record(record);
            self.cx.committed = self.cx.job.commit.clone();
            self.follow_record();
        }
    }

    /// Takes a record that doesn't follow from ours by entries, and gives up the steps that it lacks.
    fn replace_record(&mut self, record: JobState) {
        self.attempt.iter_mut().for_each(Attempt::sever);
        let old = std::mem::replace(&mut self.cx.job, record);
        let shared = old.commit.lineage.shared_with(&self.cx.job.commit.lineage);
        self.give_up_steps(shared, &old);
        self.supply.keep_shared(shared);
        self.traces.keep_shared(shared);
        if let Some(saving) = self.saving.take_if(|saving| saving.is_orphaned(&self.cx)) {
            saving.end(&mut self.cx);
        }
        self.own_reserve = OwnReserve::None;
        if !shared.includes(self.cx.committed.state()) {
            self.cx.committed = Arc::default();
        }
    }

    pub(super) fn handle_committed(&mut self) {
        self.witness.handle_committed();
        let before = std::mem::replace(&mut self.cx.committed, self.cx.job.commit.clone());
        self.supply.handle_committed(&self.cx, &before);
        whole_copy::release_unneeded(&mut self.cx);
        self.ages.follow(&self.cx.job, self.cx.committed.state());
        self.trim();
        self.archive_hashes();
        self.tend_workers();
    }

    pub(super) fn follow_record(&mut self) {
        self.dismiss_after_missed_stop();
        self.ages.follow(&self.cx.job, self.cx.committed.state());
        self.follow_reserve();
        self.follow_shared_reserve();
        kept_slices::release_unneeded(&mut self.cx);
        whole_copy::release_unneeded(&mut self.cx);
        if self.cx.job.can_step() {
            self.cx.seen_running_at = Some(self.cx.job.agreed);
        }
        if self.begun != self.cx.job.attempt {
            self.next_attempt();
        }
        self.tend_workers();
    }
}
