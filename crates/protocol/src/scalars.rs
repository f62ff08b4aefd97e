//! The single numbers among a step's results, such as the loss, on their way from the workers to the coordinators' logs.
//!
//! Nothing is decided by them, and no step waits for them. Three copies of the recent ones cover each other's loss:
//!
//! | who keeps them | passes them on | which covers the loss of |
//! | --- | --- | --- |
//! | every worker | while it has the first or the last rank, and then all that it has not sent | those two |
//! | the hosts of those two | at once, and again to each leader that welcomes them | the leader, or a link |
//! | the leader | to its log, once their steps are committed | |
//!
//! A step that was given up is done again in a later epoch, so of two reports of one step the later epoch's counts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::job_state::EpochNote;
use crate::status::StepScalars;
use crate::{Epoch, Step, Time};

/// Each name is a series in Prometheus, and a chart on the page.
pub const MOST_SCALARS: usize = 32;
pub const LONGEST_NAME: usize = 128;
/// How many steps a worker keeps unsent, and a host for the next leader.
pub const KEPT_BY_WORKER: usize = 256;
pub const KEPT_BY_HOST: usize = 4096;
/// The leader's bound, for the steps between two snapshots under `--save-every`.
const KEPT_BY_LEADER: usize = 1 << 16;
/// How many steps a status has.
const RECENT: usize = 64;
/// How long a report waits for a missing one, from its arrival. A step may also have no scalars at all.
pub const GAP_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scalars {
    pub step: Step,
    pub epoch: Epoch,
    /// Each name, with the bits of its value as an `f64`.
    pub bits: Vec<(String, u64)>,
}

impl Scalars {
    /// Whether a later epoch has begun with this step, or with an earlier one.
    fn is_given_up(&self, history: &VecDeque<EpochNote>) -> bool {
        history.iter().rev().take_while(|note| note.epoch > self.epoch).any(|note| note.step <= self.step)
    }
}

impl From<&Scalars> for StepScalars {
    fn from(Scalars { step, epoch, bits }: &Scalars) -> Self {
        let values = bits.iter().map(|(name, bits)| (name.clone(), f64::from_bits(*bits))).collect();
        Self { step: *step, epoch: *epoch, values }
    }
}

/// The newest steps' scalars.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reports(BTreeMap<Step, Scalars>);

impl Reports {
    /// Keeps at most `most` steps. Returns whether the report was new.
    pub fn add(&mut self, scalars: &Scalars, most: usize) -> bool {
        if self.0.get(&scalars.step).is_some_and(|known| known.epoch > scalars.epoch || known == scalars) {
            return false;
        }
        self.0.insert(scalars.step, scalars.clone());
        if self.0.len() > most {
            self.0.pop_first();
        }
        true
    }

    /// Oldest first.
    pub fn into_vec(self) -> Vec<Scalars> {
        self.0.into_values().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The leader's reports, which it releases to its log in order.
#[derive(Clone, Debug, Default)]
pub struct Collector {
    waiting: Reports,
    /// The newest that were released.
    released: VecDeque<Scalars>,
    /// Since when a report of this step or a later one has waited, by ascending steps.
    arrivals: VecDeque<(Step, Time)>,
}

impl Collector {
    pub fn handle_reports(&mut self, reports: &[Scalars]) {
        for scalars in reports {
            if self.released.back().is_none_or(|last| scalars.step > last.step || scalars.epoch > last.epoch) {
                self.waiting.add(scalars, KEPT_BY_LEADER);
            }
        }
    }

    /// Those of the steps up to `committed` that are due, oldest first.
    pub fn release(
        &mut self,
        now: Time,
        committed: Step,
        history: &VecDeque<EpochNote>,
        wait: Duration,
    ) -> Vec<StepScalars> {
        let newest = self.waiting.0.last_key_value().map(|(step, _)| *step);
        if newest > self.arrivals.back().map(|(step, _)| *step) {
            self.arrivals.extend(newest.map(|step| (step, now)));
        }
        let mut due = Vec::new();
        while let Some(oldest) = self.waiting.0.first_entry().filter(|oldest| *oldest.key() <= committed) {
            if oldest.get().is_given_up(history) {
                oldest.remove();
                continue;
            }
            let is_next = self.released.back().is_some_and(|last| last.step.next() == *oldest.key());
            let arrival = self.arrivals.get(self.arrivals.partition_point(|(step, _)| step < oldest.key()));
            if !is_next && arrival.is_some_and(|(_, since)| now.saturating_sub(*since) < wait) {
                break;
            }
            due.push(oldest.get().into());
            self.released.push_back(oldest.remove());
            self.released.drain(..self.released.len().saturating_sub(RECENT));
        }
        let oldest = self.waiting.0.first_key_value().map(|(step, _)| *step);
        self.arrivals.drain(..self.arrivals.partition_point(|(step, _)| oldest.is_none_or(|oldest| *step < oldest)));
        due
    }

    /// Of the last steps, committed or not, oldest first.
    pub fn recent(&self, history: &VecDeque<EpochNote>) -> Vec<StepScalars> {
        let newest_first = self.released.iter().chain(self.waiting.0.values()).rev();
        let mut recent =
            Vec::from_iter(newest_first.filter(|it| !it.is_given_up(history)).take(RECENT).map(Into::into));
        recent.reverse();
        recent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reports(steps: &[(u64, u64)]) -> Vec<Scalars> {
        steps.iter().map(|&(step, epoch)| Scalars { step: Step(step), epoch: Epoch(epoch), bits: Vec::new() }).collect()
    }

    /// `epochs` has each epoch with its first step.
    fn release(collector: &mut Collector, second: u64, committed: u64, epochs: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let note =
            |&(epoch, step)| EpochNote { epoch: Epoch(epoch), step: Step(step), members: 1, reason: String::new() };
        let due =
            collector.release(Time::from_secs(second), Step(committed), &epochs.iter().map(note).collect(), GAP_WAIT);
        due.iter().map(|it| (it.step.0, it.epoch.0)).collect()
    }

    #[test]
    fn each_committed_step_is_released_once_and_in_order_and_a_gap_is_waited_for() {
        let mut collector = Collector::default();
        collector.handle_reports(&reports(&[(2, 1), (3, 1)]));
        assert_eq!(release(&mut collector, 0, 2, &[]), []);
        collector.handle_reports(&reports(&[(1, 1), (2, 1)]));
        assert_eq!(release(&mut collector, 2, 2, &[]), [(1, 1), (2, 1)]);
        collector.handle_reports(&reports(&[(2, 1), (5, 1)]));
        assert_eq!(release(&mut collector, 2, 5, &[]), [(3, 1)]);
        collector.handle_reports(&reports(&[(4, 1), (7, 1)]));
        assert_eq!(release(&mut collector, 3, 7, &[]), [(4, 1), (5, 1)]);
        assert_eq!(release(&mut collector, 5, 7, &[]), [(7, 1)]);
    }

    #[test]
    fn a_step_that_was_given_up_is_never_released() {
        let (mut collector, epochs) = (Collector::default(), [(1, 1), (2, 2)]);
        collector.handle_reports(&reports(&[(1, 1), (2, 1), (3, 1)]));
        assert_eq!(release(&mut collector, 0, 1, &epochs), []);
        assert_eq!(release(&mut collector, 2, 3, &epochs), [(1, 1)]);
        collector.handle_reports(&reports(&[(2, 2), (2, 1), (3, 1)]));
        assert_eq!(release(&mut collector, 9, 3, &epochs), [(2, 2)]);
    }
}
