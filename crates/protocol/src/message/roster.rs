//! The roster: what the leader is told of a host's workers.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::JoinRequests;
use crate::cursor::{Beginning, Pace};
use crate::kept::WholeCopyId;
use crate::loss::ReplayLimit;
use crate::membership::Member;
use crate::reserve::{AppliedStep, Reserve};
use crate::{AttemptId, Epoch, Serial, Step};

/// Why a worker takes no part in steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Rest {
    /// It has other work, and will be back.
    Aside,
    /// Its loop has reached its last step, the last sample or an operator's `stop`. It may begin another.
    Ended,
    /// It leaves before the end of its loop. The job goes on with others, if there are any.
    Left,
}

/// A host's workers, sent whenever it changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// The last epoch that the host knows to have changed its crew. Older rosters may name members as candidates.
    pub epoch: Epoch,
    pub alive: BTreeSet<Serial>,
    pub resting: Vec<(Serial, Rest)>,
    /// A member has ended or left its loop, and has spent half of its `timeout` waiting for the others to end theirs.
    pub is_end_overdue: bool,
    /// The shortest `timeout` of the members that have left their loops early.
    pub timeout_of_leavers: Option<Duration>,
    /// The shortest `timeout` of any worker.
    pub shortest_timeout: Option<Duration>,
    /// While no attempt can run: members that have stayed in their own code since the last one was aborted.
    pub away: Vec<Serial>,
    /// Members that are to leave at the next boundary.
    pub going: Vec<Serial>,
    /// The host, or every one of its workers, has had a notice. Its disk may be about to go.
    pub has_notice: bool,
    /// Members that are behind, while the host keeps failing to fetch what they lack.
    pub stranded: Vec<Serial>,
    /// A worker must replay the newest step, and keeps its state until the host has read the saved data.
    pub has_state_in_doubt: bool,
    /// Workers with a replay of the newest step that no hash has checked. They keep it, since the saved data is out of reach.
    pub unchecked: Vec<Serial>,
    /// Workers that are no members, and have stopped applying what they are sent.
    pub stalled: Vec<Serial>,
    /// How far a worker got that has been given up, because each of its replays failed a saved hash.
    pub replay_limit: Option<ReplayLimit>,
    /// How far the last replay got that ended in an error of `apply`, even if no other has.
    pub failed_replay: Option<ReplayLimit>,
    /// How many replays of its workers have failed a saved hash, not counting each worker's first since it last took a step.
    pub repeated_failures: u32,
    /// Learners that have caught up.
    pub candidates: Vec<Member>,
    /// The job's last step, if the host knows that the job has finished or is deserted. Its candidates then have that step.
    pub finished_at: Option<Step>,
    pub pace: Pace,
    /// A worker that has taken steps with the job's [`Pace`] is aside, or is ready to be a member again.
    pub has_returning_member: bool,
    /// Workers that are starting or catching up.
    pub coming: u32,
    /// A learner is so nearly caught up that the host should be sent results as they are made.
    pub listening: bool,
    pub join_requests: JoinRequests,
    /// If the job has no state yet: a worker that could give it one, and the size of that state.
    pub founder: Option<(Serial, u64, Beginning)>,
    /// Workers that are no members and wait for the commit or the snapshot of their state, each with the last step in it.
    pub flushing: Vec<(Serial, Step)>,
    /// The newest of those steps that is before the job's snapshot.
    pub old_state: Option<AppliedStep>,
    /// Its whole copy of a step that is to be kept.
    pub whole_copy: Option<WholeCopyId>,
    /// One that the host has saved without a leader, until the ledger names it or a newer one.
    pub reserve: Option<Reserve>,
    /// A worker wants further steps of a finished job, whose state it can't fetch.
    pub is_resuming: bool,
    /// The attempt of the step at which a worker last reached the end of its last loop, and exited.
    pub finished_by: Option<AttemptId>,
    /// The same for a worker that then closed the job, and had had no notice.
    pub closed_by: Option<AttemptId>,
    /// A member has left its loop after this attempt without a notice, and has exited with no state to give.
    pub left_by: Option<AttemptId>,
    /// A worker that took part in this attempt has dropped out, with an error for changing the state after it.
    pub changed_state_after: Option<AttemptId>,
    /// The same, if the error was for a mistake that every member makes.
    pub wrong_program_after: Option<AttemptId>,
    /// Set while `JobState::has_changed_state` holds.
    pub exempt: Option<Exempt>,
    /// Set while `JobState::has_untrained_state` holds, unless the host is leaving or has no program.
    pub first_state: Option<FirstState>,
    /// While `JobState::wants_second_opinion` holds: the worker that is nearest to giving one, unless it has answered.
    pub second_opinion: Option<SecondOpinion>,
    /// Why the last worker failed that had not got beyond its first step, or was given up.
    pub refusal: Option<String>,
}

/// How far a worker is on its way to hashing the newest step's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SecondOpinion {
    /// It has been launched, and has not attached yet.
    Starting,
    /// It has no state of the job's yet.
    Loading,
    /// It has the state after this step.
    Reached(Step),
}

/// What a host has to do with the job's saved initial state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FirstState {
    /// Its workers may go on from it.
    Held,
    /// It has come later, and has yet to compare its program's own state.
    Unknown,
    Differs,
}

/// The workers that may take the next step although a loop has changed the state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Exempt {
    /// The agreed attempt after which the state was changed.
    pub after: AttemptId,
    pub workers: BTreeSet<Serial>,
    /// The newest step in a state here that lacks the change, since its worker has not taken that step. It could be saved.
    pub unchanged_state: Option<Step>,
}
