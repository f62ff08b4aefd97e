//! What the oracle reports: the promise that was broken, and the kind of harm.

use std::fmt;

/// What a check protects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// 1: one contribution from each member, and the same bits for all.
    Sums,
    /// 2: a reported step is saved, and no step or sample is applied twice or skipped.
    Saved,
    /// 3: a joiner has the survivors' state.
    Joiner,
    /// 4: a mismatch is an explicit error in bounded time.
    Blame,
    /// 5: nothing is mixed across epochs.
    Epochs,
    /// The job goes on once faults end.
    Progress,
    /// Nothing grows with the job's age.
    Bounded,
    /// A machine asked the impossible of its shell, or panicked.
    Contract,
}

impl Promise {
    /// The harm of breaking it, unless the check names another.
    pub fn usual_harm(self) -> Harm {
        match self {
            Self::Sums | Self::Joiner | Self::Epochs => Harm::WrongAnswer,
            Self::Saved => Harm::LostStep,
            Self::Blame => Harm::WrongError,
            Self::Progress => Harm::Hang,
            Self::Bounded => Harm::Unbounded,
            Self::Contract => Harm::BrokenContract,
        }
    }
}

/// What a failure would mean to a user, the gravest first. A sweep sorts its failures by this, and excuses none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    /// A reported step is not saved, or data that it needs is deleted or given up.
    LostStep,
    /// A wrong sum, state or sample, or a step that mixes epochs.
    WrongAnswer,
    /// A step is committed twice, or the job goes on in the face of another history.
    SecondHistory,
    /// An attempt is committed although a member was told that it was refused.
    RefusedAttemptCommitted,
    /// One epoch number has two memberships.
    ReusedEpoch,
    /// `flush` returns the wrong value.
    FalseFlush,
    /// A receipt is missing, repeated, or given to the wrong worker.
    WrongReceipt,
    /// A mismatch is not reported, or the wrong worker is blamed.
    WrongError,
    /// A machine panics, or asks the impossible of its shell.
    BrokenContract,
    /// The job stands still, or waits without naming a command that ends the wait.
    Hang,
    /// A healthy worker loses a step that it had applied.
    NeedlessReload,
    /// A record, a log or the number of messages passes its bound.
    Unbounded,
}

impl fmt::Display for Harm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::LostStep => "lost step",
            Self::WrongAnswer => "wrong answer",
            Self::SecondHistory => "second history",
            Self::RefusedAttemptCommitted => "refused attempt committed",
            Self::ReusedEpoch => "reused epoch",
            Self::FalseFlush => "false flush",
            Self::WrongReceipt => "wrong receipt",
            Self::WrongError => "wrong error",
            Self::BrokenContract => "broken contract",
            Self::Hang => "hang",
            Self::NeedlessReload => "needless reload",
            Self::Unbounded => "unbounded growth",
        })
    }
}

/// A check that has failed.
#[derive(Clone, Debug)]
pub struct Violation {
    /// What the check protects.
    pub promise: Promise,
    /// The kind of failure.
    pub harm: Harm,
    /// What happened, in a sentence.
    pub what: String,
}

pub fn broken(promise: Promise, what: String) -> Result<(), Violation> {
    Err(Violation { promise, harm: promise.usual_harm(), what })
}

pub fn broken_as(promise: Promise, harm: Harm, what: String) -> Result<(), Violation> {
    Err(Violation { promise, harm, what })
}

/// Returns a violation of a promise, written as `Saved` or as `Saved as FalseFlush`, unless the condition holds.
macro_rules! demand {
    ($holds:expr, $promise:ident as $harm:ident, $($text:tt)*) => {
        if !$holds {
            let (promise, harm) = ($crate::Promise::$promise, $crate::Harm::$harm);
            return Err($crate::Violation { promise, harm, what: format!($($text)*) });
        }
    };
    ($holds:expr, $promise:ident, $($text:tt)*) => {
        if !$holds {
            let promise = $crate::Promise::$promise;
            return Err($crate::Violation { promise, harm: promise.usual_harm(), what: format!($($text)*) });
        }
    };
}
pub(crate) use demand;
