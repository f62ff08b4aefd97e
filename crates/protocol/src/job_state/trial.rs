//! Members on trial: those that have lately joined a fleet which runs several versions of the program.
//!
//! Workers of a wrong version drift alike, so their agreement proves nothing. The other veterans are *established*, and
//! while there are any, they say what a result is. See journal/rollouts.md.
//!
//! | where | the rule |
//! | --- | --- |
//! | who hashes what | The established members hash every block between them, and each member on trial hashes them all. |
//! | the hashes agree | They say nothing about the result until workers that are not on trial have hashed every block. |
//! | they differ | The established members outweigh all others. A single one only ties with a majority. |

use super::JobState;
use crate::WorkerId;
use crate::audit::veterans;
use crate::membership::Proposal;

/// A wrong program shows in its first steps, by a crash, a mismatch or a drift.
const TRIAL_STEPS: u8 = 10;

impl JobState {
    pub fn is_on_trial(&self, worker: WorkerId) -> bool {
        self.trials.contains_key(&worker)
    }

    /// The veterans that are not on trial.
    pub fn established(&self) -> impl Iterator<Item = WorkerId> + '_ {
        veterans(self).filter(|worker| !self.is_on_trial(*worker))
    }

    /// Whether some workers are on trial, and a member is left whose word counts for more.
    pub fn is_judged_by_established(&self) -> bool {
        !self.trials.is_empty() && self.established().next().is_some()
    }

    pub(super) fn begin_trials(&mut self, proposal: &Proposal) {
        let joiners = proposal.join.iter().filter(|_| proposal.begins_trial).flat_map(|crew| crew.workers());
        self.trials.extend(joiners.map(|worker| (worker, TRIAL_STEPS)));
    }

    /// Those that have left stay on trial until now, since their reports of the last result may still have come.
    pub(super) fn advance_trials(&mut self) {
        self.trials.retain(|worker, steps_left| {
            *steps_left = steps_left.saturating_sub(1);
            *steps_left > 0 && self.membership.contains(*worker)
        });
    }
}
