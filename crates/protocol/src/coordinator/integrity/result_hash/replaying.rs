//! The way to a replay of the newest step: the trial read, the wait for another worker, and when the replay is due.

use super::{ResultHashes, awaits_snapshot};
use crate::coordinator::Context;
use crate::coordinator::integrity::lone_replay::LoneReplay;
use crate::coordinator::integrity::second_opinion;
use crate::coordinator::integrity::tie::TieRead;
use crate::coordinator::integrity::unconfirmed_result::{
    TrialRead, has_left_with_its_disk, is_beyond_rebuilding, lacks_saved_data,
};
use crate::coordinator::shared::members;
use crate::coordinator::shared::moving::FailedDownloads;
use crate::electorate::Electorate;
use crate::job_state::{Cause, JobState, Replay};
use crate::{AttemptId, HostId, WorkerId};

impl ResultHashes {
    /// The lone replay that its worker is to do again now. This must follow [`Self::handle_tick`].
    pub fn replay_to_repeat(&self, cx: &Context) -> Option<Replay> {
        self.lone_replay.doubt(&cx.job).filter(|doubt| doubt.is_replay_due(cx)).map(|doubt| doubt.replay)
    }

    /// Whether these workers may drop their states. If not, a host of theirs begins to read the saved data.
    pub fn poll_tie(&mut self, cx: &Context, tied: &[(WorkerId, u64)]) -> bool {
        self.follow(&cx.job);
        self.tie_read.poll(cx, tied)
    }

    pub fn handle_trial_read_done(&mut self, host: HostId, attempt: AttemptId) {
        if attempt == self.attempt {
            self.tie_read.handle_done(host);
            self.lone_replay.handle_trial_read_done(host);
        }
        if let Some(read) = self.trial_read.as_mut().filter(|read| read.worker.host == host && attempt == self.attempt)
        {
            (read.has_succeeded, self.supplied_worker) = (true, Some(read.worker));
        }
    }

    /// The worker whose host is reading the saved data.
    pub fn awaited_reader(&self, job: &JobState) -> Option<WorkerId> {
        let survivor = self.trial_read.as_ref().filter(|_| self.needs_second_hash(job)).map(|read| read.worker);
        survivor.or(self.lone_replay.doubt(job).map(|doubt| doubt.replay.worker))
    }

    /// The wait for another worker's hash, once the trial read has left nothing else to wait for.
    pub fn awaited_opinion(&self, cx: &Context) -> Option<&second_opinion::Wait> {
        let wait =
            self.second_opinion.as_ref().filter(|wait| self.is_ready_to_replay(&cx.job) && !wait.is_over(cx.now));
        wait.or_else(|| self.lone_replay.doubt(&cx.job)?.awaited_opinion(cx))
    }

    fn is_ready_to_replay(&self, job: &JobState) -> bool {
        self.has_read_saved_data() && self.needs_second_hash(job)
    }

    pub(super) fn has_read_saved_data(&self) -> bool {
        self.trial_read.as_ref().is_some_and(|read| read.has_succeeded)
    }

    /// Whether the survivor's host has read all that a replay needs, whatever the store lacks. It keeps that. A worker that
    /// has left its loop, or may be about to, would drop its state and replay nothing.
    pub(super) fn can_replay_from_own_host(&self, cx: &Context) -> bool {
        cx.job.commit.store.is_some()
            && self.supplied_worker.is_some_and(|worker| members::is_staying_in_its_loop(cx, worker))
    }

    /// Drives the trial read, and notes when no replay is possible.
    pub fn handle_tick(&mut self, cx: &mut Context, downloads: &FailedDownloads) {
        if self.lone_replay.doubt(&cx.job).map(|doubt| doubt.replay).is_some_and(|it| self.is_confirmed(cx, it)) {
            self.lone_replay = LoneReplay::None;
        }
        self.lone_replay.handle_tick(cx, downloads);
        self.unchecked_replay = self.unchecked_replay.or(self.lone_replay.unrepeatable(&cx.job));
        if self.is_unchecked(&cx.job) {
            self.returning.handle_tick(cx);
            self.has_lacked_piece |= awaits_snapshot(cx);
        }
        self.has_read_failed = self.awaits_operator(&cx.job)
            && (self.has_read_failed || self.unchecked_replay.is_some() || downloads.shows_loss(cx));
        if self.is_contested(&cx.job) || self.is_survivor_unaccepted(&cx.job) {
            self.tie_read = TieRead::default();
            return self.keep_reading(cx);
        }
        if self.is_wanted(&cx.job) {
            self.tie_read.handle_tick(cx);
        }
        let is_alone = self.trial_read.is_some() || (cx.job.veteran_count() == 1 && !self.audit.is_empty());
        if !is_alone || self.known(cx).is_some() || !self.needs_second_hash(&cx.job) {
            self.trial_read = None;
            return;
        }
        let reader = self.trial_read.as_ref().map(|read| read.worker);
        let survivor = reader.or_else(|| Electorate::of(&cx.job).veterans().next());
        let has_left = survivor.is_some_and(|worker| has_left_with_its_disk(cx, worker.host));
        // The read goes on if only the worker is lost, since its host may hold a snapshot of the only copy.
        self.trial_read.take_if(|read| !cx.fleet.is_heard(cx.now, read.worker.host));
        let has_stalled = self.trial_read.as_mut().is_some_and(|read| read.has_stalled(cx, downloads));
        // Hosts may still be reporting the downloads that failed before the disks came back.
        let is_lost = if self.has_lacked_piece { lacks_saved_data(cx) } else { is_beyond_rebuilding(cx, downloads) };
        if has_stalled || (!has_left && is_lost && !self.can_replay_from_own_host(cx)) {
            self.has_read_failed = has_stalled;
            self.supplied_worker.take_if(|_| has_stalled);
            (self.is_one_hash_enough, self.trial_read, self.added_in) = (true, None, None);
            self.has_lacked_piece = awaits_snapshot(cx);
            cx.note(format!(
                "warning: only one member has hashed the result of step {}, and the saved data can't be read to check it",
                cx.job.agreed
            ));
        }
        self.trial_read.iter_mut().for_each(|read| read.ask(cx));
        self.second_opinion.iter_mut().for_each(|wait| wait.handle_tick(cx));
    }

    /// The saved data may come back. The veteran's host keeps trying to read it, since that worker would replay the step.
    fn keep_reading(&mut self, cx: &mut Context) {
        let (record, is_heard) = (&cx.job, |worker: &WorkerId| cx.fleet.is_heard(cx.now, worker.host));
        let reader = Electorate::of(record)
            .veterans()
            .chain(self.audit.workers())
            .chain(record.membership.workers())
            .find(is_heard);
        if self.trial_read.as_ref().map(|read| read.worker) != reader {
            self.trial_read = reader.map(|worker| TrialRead::new(cx.now, worker));
        }
        self.trial_read.iter_mut().for_each(|read| read.ask(cx));
    }

    /// Whether the only worker that has hashed the result is to replay the step. This must follow [`Self::handle_tick`].
    pub fn is_replay_due(&self, cx: &Context) -> bool {
        if self.is_contested(&cx.job) {
            return self.has_read_saved_data();
        }
        // If the survivor has left, only a replacement would drop its state, just as the saved data goes.
        let is_here = self.trial_read.as_ref().is_some_and(|read| !has_left_with_its_disk(cx, read.worker.host));
        is_here && self.is_ready_to_replay(&cx.job) && self.awaited_opinion(cx).is_none()
    }

    /// A hash that differs makes it a dispute, which outlasts the member.
    pub fn cause_of_replay(&self) -> Cause {
        let is_contradicted = self.is_contested || !self.replays.is_empty() || self.audit.is_contradictory();
        if is_contradicted { Cause::Dispute } else { Cause::Unconfirmed }
    }
}
