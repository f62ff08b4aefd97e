//! A lone replay: the result of a step with several members, as one worker has replayed it, when no hash of it is saved.
//! The same goes for any step if the worker has skipped the earlier steps' hashes, and [can't load the state again](crate::message::Roster::unchecked).
//!
//! A passing fault may have struck that replay, so no step and no snapshot rests on it until two computations agree.
//! See journal/bugs/l16-result-of-the-last-step.md.
//!
//! | what happens first | what follows |
//! | --- | --- |
//! | a member, another worker's replay or a result that was dropped has the same hash | the worker is believed |
//! | its host has read the saved data, and no other worker is awaited | the ledger takes the hash, and the worker replays again |
//! | the saved data can't be read | the worker's hash proves only a reserve, and the job waits for one of those or for `instep recover` |
//!
//! A worker whose results keep differing is given up by its host, like any that keeps drifting.

use super::second_opinion::Wait;
use super::unconfirmed_result::{TrialRead, is_beyond_rebuilding};
use crate::coordinator::Context;
use crate::coordinator::shared::moving::FailedDownloads;
use crate::job_state::{Dispute, JobState, Replay};
use crate::{AttemptId, HostId, WorkerId};

/// The check of the newest step's lone replay.
#[derive(Clone, Debug, Default)]
pub enum LoneReplay {
    #[default]
    None,
    InDoubt(Doubt),
}

#[derive(Clone, Debug)]
pub struct Doubt {
    pub replay: Replay,
    /// Another attempt may have other members, so the doubt ends with this one.
    attempt: AttemptId,
    read: TrialRead,
    /// That read has stalled, or a piece is known to be missing. It goes on all the same.
    has_read_failed: bool,
    /// Nobody is asked for a hash during a dispute.
    others: Option<Wait>,
}

impl LoneReplay {
    /// Whether this worker's replay needs a second computation with the same result.
    pub fn is_checked(cx: &Context, worker: WorkerId) -> bool {
        let job = &cx.job;
        let roster = cx.fleet.get(worker.host).and_then(|peer| peer.roster.as_ref());
        if roster.is_some_and(|roster| roster.unchecked.contains(&worker.serial)) {
            return true;
        }
        let does_replay_decide = job.dispute == Dispute::None || job.must_replay();
        // Loading the state again would drop a loop's change in silence.
        does_replay_decide && !job.has_changed_state() && job.had_several_members()
    }

    /// Something is about to rest on this replay alone.
    pub fn begin(&mut self, cx: &Context, replay: Replay) {
        if self.doubt(&cx.job).is_none_or(|doubt| doubt.replay != replay) {
            let read = TrialRead::new(cx.now, replay.worker);
            let others = cx.job.wants_second_opinion().then(|| Wait::new(cx.now, cx.now));
            *self = Self::InDoubt(Doubt { replay, attempt: cx.job.attempt, read, has_read_failed: false, others });
        }
    }

    pub fn doubt(&self, job: &JobState) -> Option<&Doubt> {
        match self {
            Self::InDoubt(doubt) if doubt.attempt == job.attempt => Some(doubt),
            _ => None,
        }
    }

    /// The replay that can't be repeated as things are.
    pub fn unrepeatable(&self, job: &JobState) -> Option<Replay> {
        self.doubt(job).filter(|doubt| doubt.has_read_failed && !doubt.read.has_succeeded).map(|doubt| doubt.replay)
    }

    pub fn handle_trial_read_done(&mut self, host: HostId) {
        if let Self::InDoubt(doubt) = self {
            doubt.read.has_succeeded |= doubt.replay.worker.host == host;
        }
    }

    pub fn handle_tick(&mut self, cx: &mut Context, downloads: &FailedDownloads) {
        let Self::InDoubt(doubt) = self else { return };
        // A host that has read the saved data for an earlier replay still has it.
        let is_lost = cx.job.dropped_replays.is_empty() && is_beyond_rebuilding(cx, downloads);
        if doubt.attempt != cx.job.attempt || !cx.fleet.is_heard(cx.now, doubt.replay.worker.host) {
            *self = Self::None;
            return;
        }
        let has_failed = !doubt.read.has_succeeded && (doubt.read.has_stalled(cx, downloads) || is_lost);
        if has_failed && !std::mem::replace(&mut doubt.has_read_failed, true) {
            cx.note(format!(
                "warning: only one worker has replayed step {}, and the saved data can't be read to check its result",
                cx.job.agreed
            ));
        }
        doubt.read.ask(cx);
        doubt.others.iter_mut().for_each(|wait| wait.handle_tick(cx));
    }
}

impl Doubt {
    /// The wait for another worker's hash, once the trial read has left nothing else to wait for.
    pub fn awaited_opinion(&self, cx: &Context) -> Option<&Wait> {
        self.others.as_ref().filter(|wait| self.read.has_succeeded && !wait.is_over(cx.now))
    }

    pub fn is_replay_due(&self, cx: &Context) -> bool {
        self.read.has_succeeded && self.awaited_opinion(cx).is_none()
    }
}
