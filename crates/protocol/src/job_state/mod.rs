//! The ledger's entries, and the record that they add up to.
//!
//! Coordinators and agents fold the same entries into the same record. The open attempt, its members and their
//! samples are a pure function of it, so no message opens or voids an attempt: an entry does.

mod apply;
mod dealing;
mod entry;
mod farewell_hashes;
mod left_alone;
mod overtaken;
mod results;
mod trial;
mod unlogged;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::apply::BrokenChain;
pub use self::entry::{Body, Cause, Entry, Item};
pub use self::results::{Contest, Dispute, Replay};
pub use self::trial::Standing;
use crate::commit::{CommitRecord, ResultHash};
use crate::cursor::{Cursor, Pace, SampleAssignment};
use crate::format::Format;
use crate::lineage::Ballot;
use crate::loss::{Forecast, ReplayLimit};
use crate::membership::{HostInfo, Limits, Membership};
use crate::non_finite::{NonFiniteHistory, UndoRule};
use crate::piece::ObjectName;
use crate::reserve::Reserve;
use crate::rollout::Rollout;
use crate::saved::{AgreedStep, Extent, Finishes};
use crate::shares::Cost;
use crate::stops::StopCount;
use crate::{AttemptId, Epoch, HostId, JobId, Step, Term, WorkerId};

/// Removed hosts whose last verdict is kept: twice the largest fleet. Any older one is told that it is unknown.
const FAREWELLS: usize = 2048;

/// For each job, the step of the newest piece on any disk that has lost its commit record. Pieces that name no job are
/// under `None`, and may be of any.
pub type LaterPieces = BTreeMap<Option<JobId>, Step>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochNote {
    pub epoch: Epoch,
    /// Its first step.
    pub step: Step,
    pub members: u32,
    pub reason: String,
}

/// What became of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Open,
    Agreed,
    Void,
    /// So long ago that nobody knows.
    Forgotten,
}

/// All that has been agreed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobState {
    /// `None` until a leader has created or adopted a job.
    pub job: Option<JobId>,
    /// The format of its checkpoints, and of the commit records that follow.
    #[serde(default)]
    pub format: Format,
    /// The newest entry.
    pub head: AttemptId,
    pub term: Term,
    pub leader: String,
    /// The nonces of the last claims in this ledger, newest last.
    pub claims: VecDeque<u64>,
    /// The leader has claimed the office, and has yet to find out where the job stands.
    pub recovering: bool,
    /// Only earlier releases use it.
    #[serde(default)]
    pub keeps_stop: bool,
    /// The limits on the coordinators' command line, which replace an operator's only when they change.
    pub configured: Limits,
    pub limits: Limits,
    pub pace: Pace,

    pub membership: Arc<Membership>,
    /// The number of the next epoch. It skips ahead at the start of a term.
    pub next_epoch: Epoch,
    /// Members whose state has yet to be compared with the others'.
    pub newcomers: BTreeSet<WorkerId>,
    /// The workers that are [on trial](trial), and how many more finite steps each must take.
    #[serde(default)]
    pub trials: BTreeMap<WorkerId, u8>,
    #[serde(default)]
    pub standing: Standing,
    pub listeners: Vec<HostInfo>,
    pub history: VecDeque<EpochNote>,
    /// For each host that was removed, the last attempt that was agreed before.
    pub farewells: VecDeque<(HostId, AttemptId)>,
    /// Without a store, the members' hashes of the last two results before each such removal. A host that was cut off may
    /// offer one of those states as a [`Reserve`] long after the log has lost its hash. So may a spare that has stopped
    /// following, for which those of the last four seconds are kept. Any job may have an [inherited hash](Self::inherited_hash).
    pub farewell_hashes: VecDeque<ResultHash>,
    /// A spare has stopped following during the newest step. Its links may have that result, so that hash is kept too.
    pub has_lost_listener: bool,
    /// The workers that an operator has evicted, newest last. Their hosts may not have heard of it yet.
    pub evicted: VecDeque<WorkerId>,

    pub agreed: Step,
    pub last_agreed: AttemptId,
    pub cursor: Cursor,
    #[serde(default)]
    pub non_finite: NonFiniteHistory,
    /// How long steps take; zero until that is known.
    pub typical_ms: u32,
    /// What a sample costs each member, if the job [is additive](Self::is_additive). It is empty while shares are even.
    #[serde(default)]
    pub costs: BTreeMap<WorkerId, Cost>,
    /// The newest commit record in the ledger.
    pub commit: Arc<CommitRecord>,
    /// The agreed steps after it, in order.
    pub pending: VecDeque<Arc<AgreedStep>>,

    /// The attempt at the next step. It runs only if [`Self::can_step`].
    pub attempt: AttemptId,
    pub assignment: SampleAssignment,
    /// Why the attempt before this one was void, unless for a proposal or a new leader.
    pub cause: Option<Cause>,
    /// See [`Self::must_replay`].
    pub dispute: Dispute,
    /// It outlives the leader and the hosts that know of it, until a dispute takes its place, another step is agreed or an
    /// operator decides. Unlike a dispute, it makes no worker drop its state.
    pub contest: Option<Arc<Contest>>,
    /// The replays of the last agreed step whose workers were told to load the state again. Any that follows is another
    /// computation, so it is confirmed if it has one of these hashes.
    #[serde(default)]
    pub dropped_replays: Vec<Replay>,
    /// The agreed attempt whose result `instep recover` has accepted, even if only one worker has hashed it.
    #[serde(default)]
    pub accepted_result: Option<AttemptId>,
    pub stopped: bool,
    #[serde(default)]
    pub stops: StopCount,
    #[serde(default)]
    pub rollout: Option<Rollout>,
    /// The members have reached the end of their loop. Another loop, or another run, may take further steps.
    pub finished: bool,
    /// It has finished, and a worker has said by closing the job that no other loop follows.
    pub closed: bool,
    /// The last members have left in the middle of their loop by their own choice, as at an early stop, and no step has
    /// been able to run since.
    pub deserted: bool,
    /// The last agreed attempt after which a loop was found to have changed the state.
    pub changed_after: Option<AttemptId>,
    /// The last one after which that was a mistake that every member makes.
    pub wrong_after: Option<AttemptId>,

    /// The most that `--accept-data-loss` may give up. It holds until such a command is carried out or another step is
    /// agreed. One that found nothing lost is usually of a running job, and outlasts steps.
    pub forecast: Option<Forecast>,
    /// It outlives the workers that found it, for `instep recover` to go by.
    pub replay_limit: Option<ReplayLimit>,
    /// The last replay that ended in an error of `apply`, with its host. Alone it proves nothing.
    pub failed_replay: Option<(HostId, ReplayLimit)>,
    /// Signs of steps that this ledger lacks. They outlive the hosts and the leader that saw them, until a term begins.
    pub later_pieces: LaterPieces,
    /// The attempts and snapshots that this ledger has begun for steps that are not committed, oldest first, each as the
    /// step and the origin of its pieces. Those pieces are no such sign, even after a takeover has given the steps up.
    pub opened: VecDeque<(Step, u64)>,
    /// It is kept until a commit record names a new snapshot, or one of its steps is agreed anew.
    pub reserve: Option<Reserve>,
    /// Needed objects that the store lists with their full size, and can't give back. A new leader would find them only by
    /// reading everything, and would commit steps on top of them meanwhile.
    #[serde(default)]
    pub damaged: BTreeSet<ObjectName>,
    /// An earlier term's attempt at the next step, which absent workers may have applied. A host that has voted for it makes
    /// the leader start again, until another worker has the job's state. See `coordinator/recovery/released.rs`.
    #[serde(default)]
    pub undecided_attempt: Option<AttemptId>,
    /// The same for all further steps of this earlier term, whose last entries the ledger has lost.
    #[serde(default)]
    pub undecided_term: Option<Ballot>,
}

impl JobState {
    pub fn epoch(&self) -> Epoch {
        self.membership.epoch
    }

    /// No further step will run, whoever joins.
    pub fn is_over(&self) -> bool {
        self.stopped || self.cursor.is_exhausted(self.pace)
    }

    /// The job has finished without a store, so it is in order that no running host has its state.
    pub fn has_left_state_on_hosts(&self) -> bool {
        self.finished && self.commit.store.is_none()
    }

    /// The members have ended or left their loops, and their hosts may have exited since. That is also so between two
    /// loops: see [`Self::is_run_complete`].
    pub fn has_ended(&self) -> bool {
        self.finished || self.deserted
    }

    /// No further loop of this run follows.
    pub fn is_run_complete(&self) -> bool {
        self.closed || self.is_over()
    }

    /// Whether a loop has changed the state after the newest step, so that a worker which loads it would miss the change.
    pub fn has_changed_state(&self) -> bool {
        [self.changed_after, self.commit.changed_after].contains(&Some(self.last_agreed))
    }

    /// Whether that is a mistake which every member makes, so that not even one that has taken the newest step may go on.
    pub fn is_program_wrong(&self) -> bool {
        self.wrong_after == Some(self.last_agreed)
    }

    /// Whether the first try has ended before step 1, so that a later worker may bring a mended initial state. That is recorded
    /// like a change after step 0. See `host/workers/first_try.rs`.
    pub fn has_failed_first_try(&self) -> bool {
        self.is_at_its_beginning() && self.has_changed_state()
    }

    /// Whether the job has only the initial state that a worker gave it. A fork's state is a result, and so is one that a loop
    /// without steps has left, or that an operator has gone back to.
    pub fn has_untrained_state(&self) -> bool {
        let commit = &self.commit;
        let is_result = (self.finished && !self.stopped) || commit.result_hash.is_some() || commit.origin.is_some();
        self.is_at_its_beginning() && commit.snapshot.is_some() && !is_result
    }

    /// Whether no step has been agreed on top of the initial state.
    pub fn is_at_its_beginning(&self) -> bool {
        self.agreed == self.commit.began_at
    }

    pub fn can_step(&self) -> bool {
        let members = self.assignment.by_rank.len();
        !self.is_over() && members >= self.min_members() && members <= self.cursor.most_members(self.pace)
    }

    /// The fewest members that the next step needs: `--min-workers`, unless fewer samples than that are left.
    pub fn min_members(&self) -> usize {
        (self.limits.min_workers.max(1) as usize).min(self.cursor.most_members(self.pace))
    }

    /// The most members that it may have: `--max-workers`, unless fewer samples than that are left.
    pub fn max_members(&self) -> usize {
        (self.limits.max_workers as usize).min(self.cursor.most_members(self.pace))
    }

    /// An agreed step that is pending or still in the log.
    pub fn step(&self, step: Step) -> Option<&Arc<AgreedStep>> {
        match step.0.checked_sub(self.commit.step.next().0) {
            Some(ahead) => self.pending.get(usize::try_from(ahead).ok()?),
            None => self.commit.logged(step),
        }
    }

    /// The size of the last step's results, if that is still known.
    pub fn step_bytes(&self) -> Option<u64> {
        self.step(self.agreed).map(|step| step.bytes())
    }

    /// The attempt after which a job with a store has ended without a snapshot, if `commit` has that step and doesn't say so.
    /// An export that has only the store would take an older snapshot for the result.
    pub fn unsaved_end(&self, commit: &CommitRecord) -> Option<AttemptId> {
        let has_ended = (self.has_ended() || self.is_over()) && commit.store.is_some();
        // The hosts that had the last agreed steps of a stopped job may be gone.
        let has_ended = has_ended && (commit.step == self.agreed || self.stopped);
        let lacks_snapshot = commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.step < commit.step);
        (has_ended && lacks_snapshot && !commit.is_of_an_end()).then(|| commit.position().attempt)
    }

    /// What became of an attempt at `step` in which `host` had members.
    pub fn verdict(&self, host: HostId, attempt: AttemptId, step: Step) -> Verdict {
        let decided = |agreed: AttemptId| if agreed == attempt { Verdict::Agreed } else { Verdict::Void };
        if attempt == self.attempt {
            Verdict::Open
        } else if step >= self.agreed {
            decided(self.last_agreed)
        } else if let Some(agreed) = self.step(step) {
            decided(agreed.attempt)
        } else if let Some(verdict) = self.commit.snapshot.as_ref().and_then(|it| it.epoch_ends.verdict(attempt, step))
        {
            verdict
        } else {
            // Nothing is agreed without the vote of every host, so a host's attempt is either the last one that was
            // agreed before its removal, or void.
            let farewell = self.farewells.iter().rfind(|(removed, _)| *removed == host);
            farewell.map_or(Verdict::Forgotten, |(_, last)| decided(*last))
        }
    }

    /// The step that the open attempt makes if it is agreed with these results.
    pub fn next_step(&self, rounds: Vec<Extent>, state_hash: u64, digest: u64, finishes: Finishes) -> AgreedStep {
        let cursor = self.assignment.after.clone();
        AgreedStep {
            step: self.agreed.next(),
            epoch: self.epoch(),
            attempt: self.attempt,
            cursor,
            rounds,
            state_hash,
            digest,
            finishes,
            format: Format::NEWEST,
            non_finite: self.non_finite.then(false),
            undo: UndoRule::ByEntries,
            is_unlogged: false,
        }
    }

    pub fn entry(&self, body: Body) -> Entry {
        Entry::after(self, body)
    }

    /// Whether an operator has evicted this worker, by itself or with its host.
    pub fn is_evicted(&self, worker: WorkerId) -> bool {
        self.evicted.contains(&worker) || self.evicted.contains(&WorkerId::all_on(worker.host))
    }
}
