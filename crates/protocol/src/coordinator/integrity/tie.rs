//! The wait before tied workers load the state anew. One of them may have the job's only right state, so a host of
//! theirs first reads all that a replay needs. See journal/bugs/tied-members-drop-their-states.md.

use super::unconfirmed_result::TrialRead;
use crate::coordinator::Context;
use crate::coordinator::shared::names::some_of;
use crate::job_state::JobState;
use crate::{HostId, Step, WorkerId};

/// The trial read for a tie about the newest result.
#[derive(Clone, Debug, Default)]
pub struct TieRead(Option<TrialRead>);

impl TieRead {
    /// Whether these workers may drop their states. If not, this begins the trial read.
    pub fn poll(&mut self, cx: &Context, tied: &[(WorkerId, u64)]) -> bool {
        if !is_needed(&cx.job) {
            return true;
        }
        if self.0.is_none() {
            let reader = tied.iter().find(|(worker, _)| cx.fleet.is_heard(cx.now, worker.host));
            self.0 = reader.map(|(worker, _)| TrialRead::new(cx.now, *worker));
        }
        self.0.as_ref().is_some_and(|read| read.has_succeeded)
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        self.0.take_if(|read| !is_needed(&cx.job) || !cx.fleet.is_heard(cx.now, read.worker.host));
        self.0.iter_mut().for_each(|read| read.ask(cx));
    }

    pub fn handle_done(&mut self, host: HostId) {
        self.0.iter_mut().for_each(|read| read.has_succeeded |= read.worker.host == host);
    }

    /// What the job waits for while the read goes on.
    pub fn describe(&self, cx: &Context) -> Option<String> {
        let read = self.0.as_ref().filter(|read| !read.has_succeeded)?;
        Some(format!(
            "{} to read the saved data, since only a replay can show whose result of step {} is right. \
             If that data is lost, stop the host that you don't trust",
            cx.fleet.name(read.worker.host),
            cx.job.agreed
        ))
    }
}

/// What the job waits for while workers that must replay [keep their states](crate::message::Roster::has_state_in_doubt).
pub fn describe_doubts(cx: &Context) -> Option<String> {
    let hosts = cx.fleet.awake(cx.now).filter(|(_, roster)| roster.has_state_in_doubt);
    Some(format!(
        "{} to read the saved data, since only a replay can show whose result of step {} is right. \
         If that data is lost, stop the hosts that you don't trust, and run `instep recover`",
        some_of(hosts.map(|(peer, _)| &*peer.info().name))?,
        cx.job.agreed
    ))
}

/// Whether a step's result is at stake that no saved hash decides, and of which no replay is ordered yet.
/// No contest records a tie among replays, so their hosts are told at once, and remember it.
fn is_needed(job: &JobState) -> bool {
    job.agreed > Step(0) && job.hash_after(job.agreed).is_none() && !job.must_replay() && job.veteran_count() > 0
}
