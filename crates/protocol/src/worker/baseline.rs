//! The hashes that a worker took of its state before the loop got it, by which it sees a change that the loop has made.

use super::Process;
use crate::Step;
use crate::audit::{Duty, Hashes};

/// Hashes of the state after one step. Each covers only the blocks of its duty.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Baseline {
    /// Taken right after `apply` if the worker took part in the step, and otherwise before it was offered the next.
    first: Option<(Duty, Hashes)>,
    /// The newest, if the duty has changed since.
    latest: Option<(Duty, Hashes)>,
}

impl Baseline {
    fn all(&self) -> impl Iterator<Item = (Duty, Hashes)> {
        self.latest.into_iter().chain(self.first)
    }

    pub fn of(&self, duty: Duty) -> Option<Hashes> {
        self.all().find(|(other, _)| *other == duty).map(|(_, hashes)| hashes)
    }

    pub fn newest(&self) -> Option<Hashes> {
        self.all().next().map(|(_, hashes)| hashes)
    }

    pub fn contains(&self, hashes: Hashes) -> bool {
        self.all().any(|(_, other)| other == hashes)
    }

    /// Hashes the state as it is now, and says in [`Hashes::is_changed`] whether any of the earlier hashes differ.
    pub fn compare<P: Process>(&self, process: &mut P, step: Step, duty: Duty) -> Result<Hashes, P::Error> {
        let mut hashes = process.audit(step, duty)?;
        let mut is_changed = false;
        // The same whole hash vouches for every share.
        if !(hashes.whole().is_some() && self.contains(hashes)) {
            for (earlier_duty, earlier) in self.all() {
                is_changed |=
                    earlier != if earlier_duty == duty { hashes } else { process.audit(step, earlier_duty)? };
            }
        }
        hashes.is_changed = is_changed;
        Ok(hashes)
    }

    /// Like [`Self::compare`], at a moment when the loop must have put the state back. The hashes are kept unless it hasn't.
    pub fn extend<P: Process>(&mut self, process: &mut P, step: Step, duty: Duty) -> Result<Hashes, P::Error> {
        let hashes = self.compare(process, step, duty)?;
        if self.first.is_none() {
            self.first = Some((duty, hashes));
        } else if !hashes.is_changed && self.of(duty).is_none() {
            self.latest = Some((duty, hashes));
        }
        Ok(hashes)
    }
}
