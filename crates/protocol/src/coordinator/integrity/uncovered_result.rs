//! A result of which some block has no hash from before the loops got it. See journal/audit-off-the-path.md.
//!
//! Where the [audit is deferred](JobState::defers_audit), a member goes on as soon as it has hashed its own share. If all hashers
//! of a block are lost first, the loops may have changed that block unseen. So no step and no snapshot rests on the
//! members' later hashes until one worker has replayed the step.
//!
//! | what happens first | what follows |
//! | --- | --- |
//! | the missing reports arrive, or a replay has the members' hash | the job goes on |
//! | a replay has another hash | it counts as a change by the loops, as it would against the reports |
//! | the saved data can't be read | the members are believed, since they have the only state |

use super::healing::refuse_changes;
use super::unconfirmed_result::{TrialRead, is_beyond_rebuilding};
use crate::coordinator::Context;
use crate::coordinator::shared::moving::FailedDownloads;
use crate::job_state::{Body, JobState};
use crate::membership::Proposal;
use crate::message::ToHost;
use crate::removal::RemovalCause;
use crate::{HostId, WorkerId};

/// What is about to rest on the members' hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Step,
    Snapshot,
}

/// The wait for a replay of the newest step.
#[derive(Clone, Debug)]
pub struct UncoveredResult {
    /// Of the state that the members have now.
    pub hash: u64,
    /// Those of them that computed the step.
    workers: Vec<WorkerId>,
    purpose: Purpose,
    read: Option<TrialRead>,
}

impl UncoveredResult {
    pub fn new(hash: u64, workers: Vec<WorkerId>, purpose: Purpose) -> Self {
        Self { hash, workers, purpose, read: None }
    }

    pub fn replayer(&self) -> Option<WorkerId> {
        self.read.as_ref().map(|read| read.worker)
    }

    pub fn handle_trial_read_done(&mut self, host: HostId) {
        self.read.iter_mut().for_each(|read| read.has_succeeded |= read.worker.host == host);
    }

    /// Chooses the worker, has its host read the saved data, and then has it replay. Returns whether that is still possible.
    pub fn advance(&mut self, cx: &mut Context, downloads: &FailedDownloads) -> bool {
        if self.replayer().is_none_or(|worker| !can_replay(cx, worker)) {
            let worker = self.workers.iter().copied().find(|worker| can_replay(cx, *worker));
            self.read = worker.map(|worker| TrialRead::new(cx.now, worker));
        }
        let Some(read) = &mut self.read else { return !is_beyond_rebuilding(cx, downloads) };
        if read.is_request_due(cx) && read.has_succeeded && !cx.job.membership.contains(read.worker) {
            order_replay(cx, read.worker);
        }
        read.ask(cx);
        read.has_succeeded || !(read.has_stalled(cx, downloads) || is_beyond_rebuilding(cx, downloads))
    }

    /// The entry that frees the chosen worker for its replay.
    pub fn due_removal(&self, job: &JobState) -> Option<Body> {
        let read = self.read.as_ref().filter(|read| read.has_succeeded)?;
        remove(job, &[read.worker])
    }

    /// Whether the ledger must first have the reason for the error that [`Self::convict`] sends.
    pub fn must_record_change(&self, job: &JobState) -> bool {
        self.purpose == Purpose::Step && !job.has_changed_state()
    }

    /// A replay has contradicted the members. A change after the last step trains nothing, so it is only undone.
    pub fn convict(mut self, cx: &mut Context) -> Option<Body> {
        if self.purpose == Purpose::Snapshot {
            self.workers.iter().for_each(|worker| order_replay(cx, *worker));
            return remove(&cx.job, &self.workers);
        }
        self.workers.retain(|worker| cx.job.membership.contains(*worker));
        (!self.workers.is_empty()).then(|| Body::Propose(refuse_changes(cx, &self.workers)))
    }

    /// What the job waits for.
    pub fn describe(&self, cx: &Context) -> String {
        let whom = self.replayer().map_or("a worker".into(), |it| format!("a worker on {}", cx.fleet.name(it.host)));
        format!("{whom} to replay step {}, since all who were to hash one part of its result were lost", cx.job.agreed)
    }
}

fn can_replay(cx: &Context, WorkerId { host, serial }: WorkerId) -> bool {
    let Some(peer) = cx.fleet.get(host).filter(|_| cx.fleet.is_heard(cx.now, host)) else { return false };
    let is_silent = peer.beat.silent.iter().any(|(silent, _)| *silent == serial);
    !is_silent && peer.roster.as_ref().is_some_and(|it| it.alive.contains(&serial) && !it.stalled.contains(&serial))
}

fn order_replay(cx: &mut Context, worker: WorkerId) {
    cx.send(worker.host, ToHost::Replay { serial: worker.serial, attempt: cx.job.last_agreed });
}

fn remove(job: &JobState, workers: &[WorkerId]) -> Option<Body> {
    let mut proposal = Proposal { changes: job.epoch(), ..Proposal::default() };
    for &worker in workers.iter().filter(|worker| job.membership.contains(**worker)) {
        proposal.because(format!("{} replays a step whose hashers were lost", job.membership.whereabouts(worker)));
        proposal.remove(worker, RemovalCause::Tie);
    }
    (!proposal.is_empty()).then_some(Body::Propose(proposal))
}
