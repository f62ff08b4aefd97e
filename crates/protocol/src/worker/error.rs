//! The errors that the worker's rules give to the user's calls.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::cursor::Samples;
use crate::mismatch::Mismatch;
use crate::{Rank, Step};

/// Why an attempt has no receipt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    /// The job has aborted it, as after a change of membership, a fault, or another member's `abort`.
    ByJob,
    /// This worker has called `abort`.
    ByUser,
    Mismatch(Box<Mismatch>),
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ByJob => f.write_str("the step was refused after a change of membership, a fault or an abort"),
            Self::ByUser => f.write_str("this worker aborted the step"),
            Self::Mismatch(mismatch) => write!(f, "the step was refused after a mismatch in {mismatch}"),
        }
    }
}

/// Why a call of the user's fails, apart from failures of the [`super::Process`] itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Error {
    /// The attempt was aborted, so the result that the user waits for will never exist.
    Refused(Refusal),
    /// The attempt was aborted for a mismatch that is raised on this worker.
    Mismatch(Box<Mismatch>),
    /// The worker had called `advance` or `commit` for this step, and nobody remembers whether the attempt was agreed.
    OutcomeUnknown(Step),
    /// The worker is due to leave, and this step can't be committed for now. That is no failure of the process.
    LeftWithoutVerdict(Step),
    /// The job can't use this worker, for the given reason.
    Incompatible(String),
    /// The job has given this worker up, since it computes wrongly.
    Faulty(String),
    /// The step's weight was set after a mean was submitted.
    LateWeight,
    /// The loop has changed the state since this step was applied, and not put it back.
    StateChanged { after: Step },
    /// The program has changed the state between two loops, of which the second had no step left.
    ChangedBetweenLoops { after: Step },
    /// The program has changed the state while the worker waited for this step, which is agreed.
    ChangedInTheWait { step: Step },
    /// The worker has given up this many attempts in a row, the last with these samples.
    KeptGivingUp { times: u32, samples: Samples },
    /// Whoever is dealt these samples gives its step up.
    FailingSamples(Samples),
    /// The call needs an attempt, and the worker is in none.
    NoAttempt,
    /// The tensor of this name came too late.
    SubmittedAfterCommit(String),
    /// The worker has called `advance` or `commit`, so the step may be committed whatever it does now.
    AbortedAfterCommit,
    /// A call of `advance` was interrupted, and `commit` can't take its place.
    CommitAfterAdvance,
    /// The root of a broadcast is not a member.
    NoSuchRoot { root: Rank, members: usize },
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Refused(refusal) => write!(f, "{refusal}; go on with the loop"),
            Self::Mismatch(mismatch) => mismatch.fmt(f),
            Self::OutcomeUnknown(step) => {
                write!(f, "this worker was away so long that the verdict on step {step} is unknown")
            }
            Self::LeftWithoutVerdict(step) => write!(
                f,
                "this worker was told to leave, and does so without the verdict on step {step}, which can't be saved now"
            ),
            Self::Incompatible(why) | Self::Faulty(why) => f.write_str(why),
            Self::LateWeight => f.write_str(
                "the step's weight was set after a submission, which may have been averaged already\nhint: set it \
                 before the first submission. With PyTorch, set it before `backward`, which submits gradients",
            ),
            Self::ChangedBetweenLoops { after } => write!(
                f,
                "the state was changed between two loops after step {after}, where the job would undo that\n\
                 hint: make the change in `apply` (with PyTorch, in `on_apply=`), or put the same bits back before the next loop"
            ),
            Self::ChangedInTheWait { step } => write!(
                f,
                "the state was changed outside `apply` while this worker waited for step {step}, where a replay would miss \
                 it\nhint: `on_commit`, signal handlers and other threads may only read the state. Have them set a flag \
                 that the loop submits, and make the change in `apply` (with PyTorch, in `on_apply=`). Then resume with \
                 `instep run --mended {step}`"
            ),
            Self::StateChanged { after } => write!(
                f,
                "the state was changed outside `apply` after step {after}, where a replay would miss it, so step {} is \
                 refused\nhint: make the change in `apply` (with PyTorch, in `on_apply=`). A loop that only borrows the \
                 state must put the same bits back before `advance` or `commit`. If the first worker to fail had \
                 another error, such as one for gradients that are not finite, mend that instead. Then resume with `instep run --mended {after}`",
                after.next()
            ),
            Self::KeptGivingUp { times, samples } => write!(
                f,
                "this worker has given its step up {times} times in a row, by `abort` or by going on without `advance` or \
                 `commit`. It had the samples {:?}\nhint: a step that is given up comes again with the same samples. To skip \
                 those, submit zeros",
                samples.ranges()
            ),
            Self::FailingSamples(samples) => write!(
                f,
                "every worker that is dealt the samples {:?} gives its step up or crashes, so the job can't consume \
                 them\nhint: samples that are given up come again. To skip one, submit zeros for it",
                samples.ranges()
            ),
            Self::NoAttempt => {
                f.write_str("no step is open: `advance` or `commit` has ended it, or the loop has moved on")
            }
            Self::SubmittedAfterCommit(name) => write!(f, "{name:?} was submitted after `advance` or `commit`"),
            Self::AbortedAfterCommit => {
                f.write_str("a step can't be aborted after `advance` or `commit`; call that again to learn the verdict")
            }
            Self::CommitAfterAdvance => {
                f.write_str("this step was ended with `advance`; call that again, and then `flush`")
            }
            Self::NoSuchRoot { root, members } => write!(f, "can't broadcast from rank {root} among {members} members"),
        }
    }
}
