//! The ledger's entries, and the record that they add up to.
//!
//! Coordinators and agents fold the same entries into the same record. The open attempt, its members and their
//! samples are a pure function of it, so no message opens or voids an attempt: an entry does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::audit::Audit;
use crate::commit::{CommitRecord, CommitUpdate, ResultHash};
use crate::cursor::{Cursor, Pace, SampleAssignment};
use crate::format::Format;
use crate::loss::{Forecast, ReplayLimit};
use crate::membership::{HostInfo, Limits, Membership, Proposal};
use crate::mismatch::Mismatch;
use crate::non_finite::NonFiniteHistory;
use crate::piece::ObjectName;
use crate::reserve::Reserve;
use crate::saved::{AgreedStep, Extent, Finishes};
use crate::{AttemptId, Epoch, HostId, JobId, Step, Term, WorkerId};

/// The oldest of [`JobState::opened`] are forgotten beyond this many, which can only make a starting leader wait.
const MOST_OPENED: usize = 1_024;

/// Removed hosts whose last verdict is kept: twice the largest fleet. Any older one is told that it is unknown.
const FAREWELLS: usize = 2048;
/// A spare that is cut off stops being a listener well within this time. That takes 2.5 s if it can still be heard.
const SPARE_MISSED_WITHIN_MS: u64 = 4_000;
/// So that a few lost spares of a job with very short steps don't displace all other hashes.
const MOST_HASHES_FOR_A_SPARE: u64 = 128;
/// Evicted workers whose ids are kept: four times the largest job.
const EVICTIONS: usize = 2048;
/// Epochs whose reasons are kept for `instep status`.
const HISTORY: usize = 32;
/// Claims whose nonces are kept. A leader whose claim is older is fenced only once its records stand still. Coordinators
/// that keep restarting, or take turns while they wait for hosts, make many claims between two terms.
const CLAIMS: usize = 256;

/// What the ledger stores.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every item is an entry")]
pub enum Item {
    Entry(Entry),
    /// The whole record, which lets all before it go.
    Checkpoint(Box<JobState>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// The entry before, which chains them by hash.
    pub parent: AttemptId,
    pub body: Body,
    #[serde(default)]
    pub format: Format,
    /// Of the parent and the body, as their author encoded them.
    #[serde(default)]
    pub(crate) hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Body {
    /// A coordinator claims the office. Its term begins with the checkpoint that ends its recovery.
    Term {
        leader: String,
        nonce: u64,
        limits: Limits,
    },
    Propose(Proposal),
    /// With the joins and departures that waited for it, and the hosts that follow the next attempt to catch up.
    Agree {
        step: Arc<AgreedStep>,
        proposal: Option<Proposal>,
        listeners: Vec<HostInfo>,
        typical_ms: u32,
    },
    /// Voids the open attempt and runs the step again in the same epoch, unless the proposal removes culprits.
    Retry {
        cause: Cause,
        proposal: Option<Proposal>,
    },
    /// The next commit record. With a store it is already there; without one, its witnesses have yet to sync it.
    Commit(Box<CommitUpdate>),
    /// The members have reached the end of their loop, and the last snapshot is of the last step.
    Finish,
    /// A dry run has found what would be given up.
    Forecast(Forecast),
    /// Workers can't replay the log to its end; or with `None`, one has after all.
    ReplayLimit(Option<ReplayLimit>),
    /// A starting leader has seen further [`JobState::later_pieces`].
    LaterPieces(LaterPieces),
    /// A worker whose last loop had reached its end at the newest step has closed the job.
    Closed,
    /// The last members have left before the end of their loop, without a notice.
    Deserted,
    /// A host that is alone has saved a snapshot that can't be committed yet.
    Reserve(Reserve),
    /// A loop has changed the state after the newest step, or a worker has failed before the first. See [`JobState::has_changed_state`].
    StateChanged,
    /// The same for a mistake that every member makes. See [`JobState::is_program_wrong`].
    ProgramWrong,
    /// See [`JobState::failed_replay`].
    FailedReplay(HostId, ReplayLimit),
    /// The snapshot with this id is being taken, of a step that may still be given up. See [`JobState::opened`].
    SnapshotBegun(Step, u64),
    /// See [`JobState::contest`].
    Contest(Arc<Contest>),
    /// See [`JobState::damaged`].
    Damaged(BTreeSet<ObjectName>),
}

/// Hashes of the last agreed step's result that differ, while no replay can show which is right.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contest {
    /// The members' reports right after `apply`.
    pub reports: Audit,
    /// Hashes of the whole state that were taken later.
    pub later: Audit,
    /// Of workers that have replayed the step.
    pub replays: BTreeSet<u64>,
}

impl Contest {
    pub fn hash_count(&self) -> usize {
        self.reports.len() + self.later.len() + self.replays.len()
    }

    /// The hashes of these hosts' workers, if they still differ. Replays name no host, and those that run repeat theirs.
    pub fn among(&self, is_kept: impl Fn(HostId) -> bool) -> Option<Self> {
        let (reports, later) = (self.reports.of_hosts(&is_kept), self.later.of_hosts(&is_kept));
        let mut whole = later.clone();
        whole.merge(reports.of_whole_states());
        let differ = reports.is_contradictory() || whole.is_contradictory();
        differ.then_some(Self { reports, later, replays: BTreeSet::new() })
    }
}

/// A worker's hash of the whole state, after it has replayed the last agreed step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replay {
    pub worker: WorkerId,
    pub hash: u64,
}

/// For each job, the step of the newest piece on any disk that has lost its commit record. Pieces that name no job are
/// under `None`, and may be of any.
pub type LaterPieces = BTreeMap<Option<JobId>, Step>;

/// Why a step is run again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    Mismatch(Box<Mismatch>),
    /// Replicas disagree, so all must hash their whole state.
    Audit,
    Trouble(String),
    /// A member called `abort`, so no member's submissions are carried.
    Abort(String),
    /// Two workers have reported different hashes of the last step's result.
    Dispute,
    /// The members who were wrong in that dispute are removed, and the others have shown that they agree.
    Settlement,
    /// A link between two members failed, so every host dials its peers anew.
    BrokenLink(String),
    /// Only one of the last step's members has hashed its result, which is treated as disputed.
    Unconfirmed,
    /// Nothing confirms this replay, so its worker does it again. See [`JobState::dropped_replays`].
    LoneReplay(Replay),
}

/// Whether workers have disagreed about the result of the last agreed step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Dispute {
    #[default]
    None,
    Open,
    /// The remaining veterans are known to be right.
    Settled,
    /// No two hashes have differed, but only one member has hashed the result. It counts as open until that member leaves.
    Unconfirmed,
}

impl Dispute {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Open | Self::Unconfirmed)
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Mismatch(mismatch) => mismatch.fmt(f),
            Self::Audit => f.write_str("replicas disagree about the state"),
            Self::Dispute => f.write_str("workers disagree about the last step's result"),
            Self::Unconfirmed => {
                f.write_str("only one member has hashed the last step's result, so it replays that step")
            }
            Self::LoneReplay(_) => f.write_str("nothing confirms a lone replay of the last step, so it is repeated"),
            Self::Settlement => f.write_str("the members with a wrong result are removed"),
            Self::Trouble(why) | Self::Abort(why) | Self::BrokenLink(why) => f.write_str(why),
        }
    }
}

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

/// An entry that doesn't follow the record's newest.
#[derive(Debug)]
pub struct BrokenChain;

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
    /// The limits on the coordinators' command line, which replace an operator's only when they change.
    pub configured: Limits,
    pub limits: Limits,
    pub pace: Pace,

    pub membership: Arc<Membership>,
    /// The number of the next epoch. It skips ahead at the start of a term.
    pub next_epoch: Epoch,
    /// Members whose state has yet to be compared with the others'.
    pub newcomers: BTreeSet<WorkerId>,
    pub listeners: Vec<HostInfo>,
    pub history: VecDeque<EpochNote>,
    /// For each host that was removed, the last attempt that was agreed before.
    pub farewells: VecDeque<(HostId, AttemptId)>,
    /// Without a store, the members' hashes of the last two results before each such removal. A host that was cut off may
    /// offer one of those states as a [`Reserve`] long after the log has lost its hash. So may a spare that has stopped
    /// following, for which those of the last four seconds are kept.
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
    pub stopped: bool,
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

    /// The members have ended or left their loops, and their hosts may have exited since.
    pub fn has_ended(&self) -> bool {
        self.finished || self.deserted
    }

    /// Whether a loop has changed the state after the newest step, so that a worker which loads it would miss the change.
    pub fn has_changed_state(&self) -> bool {
        [self.changed_after, self.commit.changed_after].contains(&Some(self.last_agreed))
    }

    /// Whether that is a mistake which every member makes, so that not even one that has taken the newest step may go on.
    pub fn is_program_wrong(&self) -> bool {
        self.wrong_after == Some(self.last_agreed)
    }

    /// Whether a worker has failed before step 1, so that a later one may bring a mended initial state. That is recorded
    /// like a change after step 0. See `host/workers/first_try.rs`.
    pub fn has_failed_first_try(&self) -> bool {
        self.is_at_its_beginning() && self.has_changed_state()
    }

    /// Whether no step has been agreed on top of the initial state.
    pub fn is_at_its_beginning(&self) -> bool {
        self.agreed == self.commit.began_at
    }

    /// How many members took part in the last agreed step.
    pub fn veteran_count(&self) -> usize {
        self.membership.len().saturating_sub(self.newcomers.len())
    }

    /// Whether joiners may copy the last agreed step's result from the members' memory. A lone member's drift shows only in a
    /// replay, so its state is copied only if there is no log. A snapshot would then be a copy of it as well.
    pub fn may_copy_from_members(&self) -> bool {
        self.veteran_count() >= if self.commit.is_unlogged { 1 } else { 2 }
    }

    /// Whether a worker that has computed the last agreed step must load the state again. Its result is disputed, and
    /// neither a saved hash nor a comparison of veterans can say who was right, so only a replay is believed.
    pub fn must_replay(&self) -> bool {
        let is_undecided = match self.dispute {
            Dispute::None => false,
            Dispute::Open | Dispute::Unconfirmed => self.veteran_count() < 2,
            Dispute::Settled => self.veteran_count() == 0,
        };
        is_undecided && self.hash_after(self.agreed).is_none()
    }

    /// How often this worker has been told to repeat its replay of the last agreed step.
    pub fn repeats_of(&self, worker: WorkerId) -> usize {
        self.dropped_replays.iter().filter(|replay| replay.worker == worker).count()
    }

    /// Whether spares are to hash the result of the last agreed step, since no other member ever can.
    pub fn is_checked_by_spares(&self) -> bool {
        let is_alone = self.limits.max_workers == 1 && self.veteran_count() == 1;
        is_alone && self.dispute == Dispute::None && self.hash_after(self.agreed).is_none()
    }

    /// Whether the last agreed step had more than one member. If its epoch is forgotten, it may have had.
    pub fn had_several_members(&self) -> bool {
        let Some(step) = self.step(self.agreed) else { return false };
        self.history.iter().rfind(|note| note.epoch == step.epoch).is_none_or(|note| note.members > 1)
    }

    /// Whether workers that replay the last agreed step are to hash its result, since one of its members at most is left.
    /// That member, one that is admitted again, or the first worker to replay the step would otherwise have to load the state again.
    pub fn wants_second_opinion(&self) -> bool {
        self.veteran_count() <= 1
            && self.dispute == Dispute::None
            && self.hash_after(self.agreed).is_none()
            && !self.has_changed_state()
            && self.had_several_members()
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

    /// The members' hash of the whole state after `step`, if the next step, the snapshot or a commit record has it.
    pub fn hash_after(&self, step: Step) -> Option<u64> {
        let attempt = if step == self.agreed { Some(self.last_agreed) } else { self.step(step).map(|it| it.attempt) };
        let saved = self.commit.result_hash.filter(|saved| Some(saved.attempt) == attempt);
        let proved = self.commit.snapshot.as_ref().filter(|it| it.step == step).map(|it| it.state_hash);
        self.step(step.next()).map(|next| next.state_hash).or(proved).or(saved.map(|saved| saved.hash))
    }

    /// As [`Self::hash_after`], for a state that `attempt` has led to, which may be from before the log.
    pub fn hash_of_result(&self, step: Step, attempt: AttemptId) -> Option<u64> {
        let is_ours = attempt == self.last_agreed || self.step(step).is_some_and(|it| it.attempt == attempt);
        let in_snapshot = self.commit.snapshot.iter().flat_map(|snapshot| &snapshot.farewell_hashes);
        let kept = || in_snapshot.chain(&self.farewell_hashes).rfind(|it| it.attempt == attempt).map(|it| it.hash);
        self.hash_after(step).filter(|_| is_ours).or_else(kept)
    }

    /// Whether this attempt is so old that [`Self::farewell_hashes`] may have had its hash, and has dropped it.
    pub fn has_dropped_hash_of(&self, attempt: AttemptId) -> bool {
        let is_full = self.farewell_hashes.len() >= FAREWELLS;
        is_full && self.farewell_hashes.front().is_some_and(|oldest| attempt.index < oldest.attempt.index)
    }

    /// The attempt after which a job with a store has ended without a snapshot, if `commit` has that step and doesn't say so.
    /// An export that has only the store would take an older snapshot for the result.
    pub fn unsaved_end(&self, commit: &CommitRecord) -> Option<AttemptId> {
        let has_ended = (self.has_ended() || self.is_over()) && commit.store.is_some() && commit.step == self.agreed;
        let lacks_snapshot = commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.step < commit.step);
        (has_ended && lacks_snapshot && commit.ended_after != Some(self.last_agreed)).then_some(self.last_agreed)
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
            non_finite: NonFiniteHistory::default(),
        }
    }

    pub fn entry(&self, body: Body) -> Entry {
        Entry::after(self, body)
    }

    pub fn apply(&mut self, entry: &Entry) -> Result<(), BrokenChain> {
        let stale = entry.body.proposal().is_some_and(|proposal| proposal.changes != self.epoch());
        let leaves_gap = matches!(&entry.body, Body::Commit(update) if update.leaves_gap(&self.commit));
        if entry.parent != self.head || leaves_gap || stale {
            return Err(BrokenChain);
        }
        self.head = entry.id();
        self.format = self.format.max(entry.format);
        match &entry.body {
            Body::Term { leader, nonce, limits } => {
                self.term = self.term.next();
                self.leader.clone_from(leader);
                self.claims.push_back(*nonce);
                self.claims.drain(..self.claims.len().saturating_sub(CLAIMS));
                if std::mem::replace(&mut self.configured, *limits) != *limits {
                    self.limits = *limits;
                }
                self.recovering = true;
            }
            Body::Propose(proposal) => self.open(Some(proposal), None),
            Body::Retry { cause, proposal } => self.open(proposal.as_ref(), Some(cause.clone())),
            Body::Agree { step, proposal, listeners, typical_ms } => {
                self.keep_farewell_hashes(step, listeners);
                self.advance(step);
                self.listeners.clone_from(listeners);
                self.typical_ms = *typical_ms;
                self.open(proposal.as_ref(), None);
            }
            Body::Commit(update) => {
                if let Some(new) = &update.snapshot {
                    self.keep_released_hashes(new.manifest.step);
                }
                let is_founding = self.commit.snapshot.is_none();
                self.commit = Arc::new(self.commit.updated(update));
                // The first snapshot may be of a checkpoint, with that one's step and cursor.
                if let Some(new) = update.snapshot.as_ref().filter(|_| is_founding) {
                    (self.agreed, self.cursor) = (new.manifest.step, new.manifest.cursor.clone());
                }
                self.pending.retain(|pending| pending.step > self.commit.step);
                self.opened.retain(|(step, _)| *step > self.commit.step);
                let saved = update.snapshot.as_ref().map(|new| new.manifest.step);
                self.reserve.take_if(|reserve| saved >= Some(reserve.snapshot.step));
            }
            Body::Reserve(reserve) => self.reserve = Some(reserve.clone()),
            Body::Finish => self.finished = true,
            Body::LaterPieces(pieces) => self.later_pieces.clone_from(pieces),
            Body::Closed => self.closed = true,
            Body::StateChanged => self.changed_after = Some(self.last_agreed),
            Body::ProgramWrong => {
                (self.changed_after, self.wrong_after) = (Some(self.last_agreed), Some(self.last_agreed))
            }
            Body::Deserted => self.deserted = true,
            Body::SnapshotBegun(step, id) => self.note_opened(*step, *id),
            Body::Damaged(objects) => self.damaged.clone_from(objects),
            Body::Contest(contest) => self.contest = Some(contest.clone()),
            Body::Forecast(forecast) => self.forecast = Some(forecast.clone()),
            Body::ReplayLimit(limit) => self.replay_limit = *limit,
            Body::FailedReplay(host, limit) => self.failed_replay = Some((*host, *limit)),
        }
        Ok(())
    }

    fn advance(&mut self, step: &Arc<AgreedStep>) {
        self.reserve.take_if(|reserve| step.step <= reserve.snapshot.step);
        // A host may have saved it before any hash of its step was known.
        self.reserve.take_if(|it| step.step == it.snapshot.step.next() && step.state_hash != it.snapshot.state_hash);
        self.agreed = step.step;
        self.last_agreed = step.attempt;
        self.cursor = step.cursor.clone();
        self.non_finite = step.non_finite;
        self.pending.push_back(step.clone());
        (self.dispute, self.contest) = (Dispute::None, None);
        self.dropped_replays.clear();
        self.newcomers.clear();
        self.undecided_attempt = None;
        self.assignment.by_rank.clear();
        (self.finished, self.closed, self.deserted) = (false, false, false);
        self.forecast.take_if(|forecast| !forecast.loss.is_nothing());
        self.replay_limit = None;
    }

    /// Opens the attempt that is named after the newest entry.
    pub(crate) fn open(&mut self, proposal: Option<&Proposal>, cause: Option<Cause>) {
        let hands = std::mem::take(&mut self.assignment.by_rank);
        let held: FxHashMap<WorkerId, _> = self.membership.workers().zip(&hands).collect();
        if let Some(proposal) = proposal {
            self.change(proposal);
        }
        let crews = self.membership.hosts.iter();
        let members = crews.flat_map(|crew| crew.members.iter().zip(crew.workers()));
        let members: Vec<_> = members.map(|(member, id)| (member.batch, held.get(&id).copied())).collect();
        self.assignment = SampleAssignment::new(&self.cursor, self.pace, &members);
        self.deserted &= !(self.can_step() && proposal.is_some_and(|proposal| !proposal.join.is_empty()));
        self.attempt = self.head;
        self.note_opened(self.agreed.next(), self.attempt.hash);
        match cause {
            Some(Cause::Dispute) => (self.dispute, self.contest) = (Dispute::Open, None),
            Some(Cause::Unconfirmed) => self.dispute = Dispute::Unconfirmed,
            Some(Cause::LoneReplay(replay)) => self.dropped_replays.push(replay),
            Some(Cause::Settlement) => (self.dispute, self.contest) = (Dispute::Settled, None),
            _ => {}
        }
        self.cause = cause;
    }

    fn note_opened(&mut self, step: Step, origin: u64) {
        self.opened.push_back((step, origin));
        self.opened.drain(..self.opened.len().saturating_sub(MOST_OPENED));
    }

    /// Whether an operator has evicted this worker, by itself or with its host.
    pub fn is_evicted(&self, worker: WorkerId) -> bool {
        self.evicted.contains(&worker) || self.evicted.contains(&WorkerId::all_on(worker.host))
    }

    pub(crate) fn note_evicted(&mut self, workers: impl Iterator<Item = WorkerId>) {
        for worker in workers {
            if !self.evicted.contains(&worker) {
                self.evicted.push_back(worker);
            }
        }
        self.evicted.drain(..self.evicted.len().saturating_sub(EVICTIONS));
    }

    /// How many of the newest results a host may have been left with, if `next` is agreed.
    fn steps_left_behind(&self, next: &AgreedStep, loses_listener: bool) -> u64 {
        // A new leader doesn't know who was listening. Each term has a range of indices of its own.
        let is_first_of_term = next.attempt.index >> 32 != self.last_agreed.index >> 32;
        // A removed member may or may not have applied its last step.
        let has_removed = self.has_just_removed_a_host();
        // A spare that is cut off may be admitted before it is missed. It is then removed before any step is agreed.
        let may_be_spare = has_removed && self.history.iter().rev().nth(1).is_some_and(|note| note.step == next.step);
        if is_first_of_term || loses_listener || may_be_spare {
            return self.steps_until_a_spare_is_missed();
        }
        if has_removed { 2 } else { u64::from(self.has_lost_listener) }
    }

    fn has_just_removed_a_host(&self) -> bool {
        self.farewells.back().is_some_and(|(_, last)| *last == self.last_agreed)
    }

    fn steps_until_a_spare_is_missed(&self) -> u64 {
        (2 + SPARE_MISSED_WITHIN_MS / u64::from(self.typical_ms.max(1))).min(MOST_HASHES_FOR_A_SPARE)
    }

    fn keep_farewell_hashes(&mut self, next: &AgreedStep, listeners: &[HostInfo]) {
        let staying: FxHashSet<HostId> = listeners.iter().map(|host| host.id).collect();
        let loses_listener = self.listeners.iter().any(|host| !staying.contains(&host.id));
        let count = if self.commit.store.is_none() { self.steps_left_behind(next, loses_listener) } else { 0 };
        self.has_lost_listener = loses_listener;
        let last = (count > 0 && self.agreed > Step(0))
            .then_some(ResultHash { attempt: self.last_agreed, hash: next.state_hash });
        self.keep_hashes(count, self.agreed, last);
    }

    /// A new snapshot releases the steps before it, and their hashes. A spare that has yet to be missed may need one of them.
    fn keep_released_hashes(&mut self, snapshot: Step) {
        let may_have_spare = !self.listeners.is_empty() || !self.newcomers.is_empty() || self.has_just_removed_a_host();
        if self.commit.store.is_none() && may_have_spare {
            self.keep_hashes(self.steps_until_a_spare_is_missed(), snapshot, None);
        }
    }

    /// Keeps the hashes of those of the `count` newest results that are older than step `before`, and then `last`.
    fn keep_hashes(&mut self, count: u64, before: Step, last: Option<ResultHash>) {
        let earlier = (self.agreed.next().0.saturating_sub(count)..before.0).map(Step).filter_map(|step| {
            let of_snapshot = self.commit.snapshot.as_ref().filter(|it| it.step == step).map(|it| it.attempt);
            let attempt = self.step(step).map(|it| it.attempt).or(of_snapshot)?;
            Some(ResultHash { attempt, hash: self.hash_after(step)? })
        });
        // A spare may be missed only after a member's removal has kept newer hashes than the one that it needs.
        for new in Vec::from_iter(earlier.chain(last)) {
            if let Err(position) = self.farewell_hashes.binary_search_by_key(&new.attempt.index, |it| it.attempt.index)
            {
                self.farewell_hashes.insert(position, new);
            }
        }
        self.farewell_hashes.drain(..self.farewell_hashes.len().saturating_sub(FAREWELLS));
    }

    fn change(&mut self, proposal: &Proposal) {
        let had_veteran = self.veteran_count() > 0;
        let next = Membership { epoch: self.next_epoch, ..self.membership.changed_by(proposal) };
        self.next_epoch = self.next_epoch.next();
        let staying: BTreeSet<HostId> = next.hosts.iter().map(|crew| crew.host.id).collect();
        self.farewells.retain(|(host, _)| !staying.contains(host));
        let removed = self.membership.hosts.iter().map(|crew| crew.host.id).filter(|host| !staying.contains(host));
        self.farewells.extend(removed.map(|host| (host, self.last_agreed)));
        self.farewells.drain(..self.farewells.len().saturating_sub(FAREWELLS));

        self.note_evicted(proposal.evict.iter().copied());
        self.newcomers.extend(proposal.join.iter().flat_map(|crew| crew.workers()));
        self.newcomers.retain(|worker| !proposal.leave.contains(worker));
        self.listeners.retain(|host| !staying.contains(&host.id));
        self.pace = proposal.pace.unwrap_or(self.pace);
        self.limits = proposal.limits.unwrap_or(self.limits);
        self.stopped |= proposal.stop;
        self.finished &= proposal.join.is_empty();
        self.undecided_attempt.take_if(|_| !proposal.join.is_empty());
        self.closed &= self.finished;

        let (step, reason) = (self.agreed.next(), proposal.reason.clone());
        self.history.push_back(EpochNote { epoch: next.epoch, step, members: next.len() as u32, reason });
        self.history.drain(..self.history.len().saturating_sub(HISTORY));
        self.membership = Arc::new(next);
        // Members that return would otherwise all drop their states, before any host of theirs has read the saved data.
        if self.dispute == Dispute::Unconfirmed && had_veteran && self.veteran_count() == 0 {
            self.dispute = Dispute::None;
        }
        // So would the last member of a dispute. The contest keeps it from being believed until its host has read that data.
        if self.dispute == Dispute::Open && self.contest.is_some() && self.veteran_count() < 2 {
            self.dispute = Dispute::None;
        }
    }
}

impl Entry {
    /// The record's head once this entry is applied.
    pub fn id(&self) -> AttemptId {
        AttemptId { index: self.parent.index.saturating_add(1), hash: self.hash }
    }
}

impl Body {
    pub fn proposal(&self) -> Option<&Proposal> {
        match self {
            Self::Propose(proposal) => Some(proposal),
            Self::Agree { proposal, .. } | Self::Retry { proposal, .. } => proposal.as_ref(),
            Self::LaterPieces(_) | Self::Reserve(_) | Self::FailedReplay(..) | Self::SnapshotBegun(..) => None,
            Self::Term { .. } | Self::Commit(_) | Self::Finish | Self::Forecast(_) | Self::ReplayLimit(_) => None,
            Self::Closed | Self::Deserted | Self::StateChanged | Self::ProgramWrong | Self::Contest(_) => None,
            Self::Damaged(_) => None,
        }
    }
}
