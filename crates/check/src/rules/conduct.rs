//! Does each worker's own story hold together? Updates come once and in order, and a verdict is about the step that
//! the worker computed, and is true.

use crate::history::{Applied, History, Offer, Receipt, Record};
use crate::run::{Run, by};
use crate::samples::Samples;
use crate::{Promise, Verdict};

pub fn check(run: &Run, verdict: &mut Verdict) {
    for (index, history) in run.histories.iter().enumerate() {
        let mut story = Story { run, index, history, open: None, applied: None, epoch_seen: None, receipted: 0 };
        history.records.iter().for_each(|(_, record)| story.read(record, verdict));
    }
}

struct Story<'a> {
    run: &'a Run<'a>,
    index: usize,
    history: &'a History,
    /// The offer that has had no verdict yet.
    open: Option<&'a Offer>,
    applied: Option<&'a Applied>,
    /// The epoch that the worker has seen during that offer, which ties the step to it.
    epoch_seen: Option<u64>,
    /// The step of the last receipt.
    receipted: u64,
}

impl<'a> Story<'a> {
    fn read(&mut self, record: &'a Record, verdict: &mut Verdict) {
        let label = &self.history.birth.label;
        match record {
            Record::Offer(offer) => {
                if offer.step <= self.receipted {
                    let message = format!("{label} was offered it after its receipt for step {}", self.receipted);
                    verdict.broke(Promise::Saved, offer.step, message);
                }
                (self.open, self.epoch_seen) = (Some(offer), None);
            }
            Record::Applied(applied) => {
                if applied.depth != applied.step {
                    let message = format!("{label} applied it to a state of {} steps", applied.depth.saturating_sub(1));
                    verdict.broke(Promise::Saved, applied.step, message);
                }
                self.applied = Some(applied);
            }
            Record::Waited(waited) => self.epoch_seen = Some(waited.epoch),
            Record::Wrong(wrong) => self.epoch_seen = Some(wrong.epoch),
            Record::Receipt(receipt) => self.receipt(receipt, verdict),
            Record::Refused | Record::Mismatch(_) | Record::RefusedForMismatch(_) => self.refusal(verdict),
            Record::Joined { .. } | Record::Roster { .. } | Record::Ended { .. } => {}
        }
    }

    fn receipt(&mut self, receipt: &Receipt, verdict: &mut Verdict) {
        let (label, step) = (&self.history.birth.label, receipt.step);
        verdict.coverage.admissions += usize::from(self.receipted + 1 != step);
        self.receipted = step;
        match self.open.take() {
            Some(offer) if offer.step == step && Samples::of(&offer.samples) == Samples::of(&receipt.samples) => {}
            _ => verdict.broke(Promise::Saved, step, format!("{label} got a receipt for samples it had not computed")),
        }
        match self.applied {
            Some(applied) if (applied.step, applied.epoch) == (step, receipt.epoch) => {}
            _ => verdict.broke(Promise::Saved, step, format!("{label} got a receipt without the update to go with it")),
        }
        if let Some(seen) = self.epoch_seen.filter(|&seen| seen != receipt.epoch) {
            let message = format!("{label} saw epoch {seen} in it, and yet it was committed in {}", receipt.epoch);
            verdict.broke(Promise::OneEpoch, step, message);
        }
    }

    /// A worker that is told "not committed" about its last try at a step must not be in that step.
    fn refusal(&mut self, verdict: &mut Verdict) {
        let Some(offer) = self.open.take() else { return };
        let Some(step) = self.run.steps.get(&offer.step) else { return };
        let last_try = by(&step.offers, self.index).last().is_some_and(|last| std::ptr::eq(last.record, offer));
        let (true, Some(commit), Some(worker)) = (last_try, step.commit(), self.history.worker()) else { return };
        let member = self.run.rosters.get(&commit.epoch).is_some_and(|roster| roster.iter().any(|it| it == worker));
        if member && !self.run.may_be_lost(worker, offer.step) {
            let message = format!("{} was refused, and yet is a member of the commit", self.history.birth.label);
            verdict.broke(Promise::OneEpoch, offer.step, message);
        }
    }
}
