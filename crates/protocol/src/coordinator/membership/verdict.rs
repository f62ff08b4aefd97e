//! What every detector of lost time finds: that the job has waited for someone for longer than a limit.

use std::fmt::Display;
use std::time::Duration;

use crate::WorkerId;
use crate::coordinator::shared::limits::GAIN;
use crate::membership::Proposal;
use crate::removal::RemovalCause;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub cause: RemovalCause,
    pub waited: Duration,
    /// The limit as it was for this member, with all that had been added to it.
    pub limit: Duration,
}

impl Verdict {
    /// `None` while the wait is within the limit.
    pub fn of(cause: RemovalCause, waited: Duration, limit: Duration) -> Option<Self> {
        (waited >= limit).then_some(Self { cause, waited, limit })
    }

    /// The verdict on members that make a step take `step`. Without them it would take `without`, and get through `share` of
    /// its samples. `None` unless the job would then be [`GAIN`] times as quick.
    pub fn of_cost(cause: RemovalCause, step: Duration, without: Duration, share: f64) -> Option<Self> {
        let limit = Duration::try_from_secs_f64(without.as_secs_f64() * GAIN / share).ok()?;
        (step > limit).then_some(Self { cause, waited: step, limit })
    }

    /// Removes the workers. `what` says who did what, and the log and `status` go on with the wait and the limit.
    pub fn carry_out(self, proposal: &mut Proposal, workers: impl IntoIterator<Item = WorkerId>, what: impl Display) {
        proposal.remove_all(workers, self.cause);
        proposal.because(format!("{what} for {} ms (limit {} ms)", self.waited.as_millis(), self.limit.as_millis()));
    }
}
