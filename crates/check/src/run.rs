//! All histories of a run, arranged by step.

use std::collections::{BTreeMap, HashMap};
use std::ops::Deref;

use crate::chain::Chain;
use crate::history::{Applied, Birth, History, Job, Mismatch, Offer, Receipt, Record, Waited, Wrong};
use crate::{Circumstances, FaultTimes, Promise, Verdict};

/// A record, with the index of its history, its index there, and its time.
pub struct Seen<'a, T> {
    pub by: usize,
    pub index: usize,
    pub at_us: u64,
    pub record: &'a T,
}

impl<T> Clone for Seen<'_, T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Seen<'_, T> {}

impl<T> Deref for Seen<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.record
    }
}

/// Everything said about one step number. Each list is in the order of the histories, and then of their records.
#[derive(Default)]
pub struct Step<'a> {
    pub offers: Vec<Seen<'a, Offer>>,
    pub applied: Vec<Seen<'a, Applied>>,
    pub receipts: Vec<Seen<'a, Receipt>>,
    pub wrongs: Vec<Seen<'a, Wrong>>,
    pub waited: Vec<Seen<'a, Waited>>,
    /// Every mismatch that a worker was told of, and those of them that came as an error of its call.
    pub mismatches: Vec<Seen<'a, Mismatch>>,
    pub raised: Vec<Seen<'a, Mismatch>>,
    /// The others, which came as the reason for a refusal.
    pub not_raised: Vec<Seen<'a, Mismatch>>,
}

/// The part of one of a step's lists that comes from one history.
pub fn by<'s, 'a, T>(list: &'s [Seen<'a, T>], history: usize) -> &'s [Seen<'a, T>] {
    &list[list.partition_point(|seen| seen.by < history)..list.partition_point(|seen| seen.by <= history)]
}

pub struct Run<'a> {
    pub job: &'a Job,
    pub histories: &'a [History],
    pub circumstances: &'a Circumstances,
    pub steps: BTreeMap<u64, Step<'a>>,
    pub chain: Chain<'a>,
    pub rosters: BTreeMap<u64, &'a [String]>,
    workers: HashMap<&'a str, usize>,
}

impl<'a> Run<'a> {
    /// `None` if there is nothing that can be judged, which is a violation.
    pub fn index(histories: &'a [History], circumstances: &'a Circumstances, verdict: &mut Verdict) -> Option<Self> {
        verdict.coverage.histories = histories.len();
        let Some(Birth { job, .. }) = histories.first().map(|history| &history.birth) else {
            verdict.broke(Promise::Evidence, None, "there are no histories".into());
            return None;
        };
        if let Some(other) = histories.iter().find(|history| history.birth.job != *job) {
            let (one, other) = (&histories[0].birth.label, &other.birth.label);
            verdict.broke(Promise::Evidence, None, format!("{one} and {other} did not run the same workload"));
            return None;
        }
        let (steps, chain, rosters, workers) = Default::default();
        let mut run = Self { job, histories, circumstances, steps, chain, rosters, workers };
        for (by, history) in histories.iter().enumerate() {
            for (index, (at_us, record)) in history.records.iter().enumerate() {
                run.file(Seen { by, index, at_us: *at_us, record }, verdict);
            }
        }
        run.chain = Chain::of(&run.steps, job.finish);
        Some(run)
    }

    fn file(&mut self, Seen { by, index, at_us, record }: Seen<'a, Record>, verdict: &mut Verdict) {
        macro_rules! file {
            ($list:ident, $record:ident) => {
                self.steps.entry($record.step).or_default().$list.push(Seen { by, index, at_us, record: $record })
            };
        }
        match record {
            Record::Offer(offer) => file!(offers, offer),
            Record::Applied(applied) => file!(applied, applied),
            Record::Receipt(receipt) => file!(receipts, receipt),
            Record::Wrong(wrong) => file!(wrongs, wrong),
            Record::Waited(waited) => file!(waited, waited),
            Record::Mismatch(mismatch) => {
                file!(mismatches, mismatch);
                file!(raised, mismatch);
            }
            Record::RefusedForMismatch(mismatch) => {
                file!(mismatches, mismatch);
                file!(not_raised, mismatch);
            }
            Record::Joined { worker } => {
                if let Some(other) = self.workers.insert(worker, by) {
                    let (one, other) = (self.label(by), self.label(other));
                    verdict.broke(Promise::Evidence, None, format!("{one} and {other} were both called {worker}"));
                }
            }
            Record::Roster { epoch, members } => {
                if *self.rosters.entry(*epoch).or_insert(members) != members.as_slice() {
                    verdict.broke(Promise::OneEpoch, None, format!("epoch {epoch} had two lists of members"));
                }
            }
            Record::Refused | Record::Submitted | Record::Restored { .. } | Record::Ended { .. } | Record::Imported => {
            }
        }
    }

    pub fn label(&self, history: usize) -> &'a str {
        &self.histories[history].birth.label
    }

    pub fn history_of(&self, worker: &str) -> Option<usize> {
        self.workers.get(worker).copied()
    }

    /// `None` if nobody has said what was done to this worker.
    pub fn faults(&self, history: usize) -> Option<&'a FaultTimes> {
        self.circumstances.faults.get(self.label(history))
    }

    /// Whether this worker may have gone on in this step without a record of it being left.
    pub fn may_be_lost(&self, worker: &str, step: u64) -> bool {
        let Some(history) = self.history_of(worker) else { return self.circumstances.histories_lost };
        let got_past = |(_, record): &(u64, Record)| matches!(record, Record::Applied(applied) if applied.step >= step);
        self.circumstances.unsynced.contains(self.label(history))
            && !self.histories[history].records.iter().rev().any(got_past)
    }

    /// A time that is long by any measure of this job: for a step, for loading its state, or for an error to arrive.
    pub fn patience_us(&self) -> u64 {
        let bytes: usize = (0..self.job.model.tensors.len()).map(|tensor| self.job.model.bytes(tensor)).sum();
        let compute_us = self.job.compute_us as f64 * self.circumstances.slowdown.max(1.0);
        // Twenty seconds, ten steps, and a gradient's bytes at 25 MB/s.
        (20e6 + 10.0 * compute_us + bytes as f64 / 25.0) as u64
    }

    /// The time from one moment to another, less that in which no runtime could have moved.
    pub fn elapsed_us(&self, from_us: u64, to_us: u64) -> u64 {
        let overlaps = self.circumstances.halts.iter().map(|h| h.end.min(to_us).saturating_sub(h.start.max(from_us)));
        to_us.saturating_sub(from_us).saturating_sub(overlaps.sum())
    }
}
