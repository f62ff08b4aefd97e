//! Does each worker's own story hold together? Updates follow one chain, receipts come once and in order, and a verdict
//! is about the step that the worker computed, and is true.

use std::collections::BTreeMap;

use instep_workload::Finish;

use crate::chain::StepId;
use crate::history::{Applied, History, Offer, Receipt, Record};
use crate::run::{Run, by};
use crate::samples::Samples;
use crate::{Promise, Verdict};

pub fn check(run: &Run, verdict: &mut Verdict) {
    for (index, history) in run.histories.iter().enumerate() {
        let unreceipted = BTreeMap::new();
        let mut story = Story { run, index, history, open: None, applied: None, unreceipted, receipted: 0 };
        history.records.iter().for_each(|(_, record)| story.read(record, verdict));
    }
}

/// One try at a step.
#[derive(Clone, Copy)]
struct Try<'a> {
    offer: &'a Offer,
    /// The epoch that the worker has seen during it, which ties the step to that epoch.
    epoch_seen: Option<u64>,
}

struct Story<'a> {
    run: &'a Run<'a>,
    index: usize,
    history: &'a History,
    /// The newest try, unless it was refused.
    open: Option<Try<'a>>,
    /// The newest update, unless the state has been restored since.
    applied: Option<&'a Applied>,
    /// The tries whose step the worker has applied, and has had no receipt for.
    unreceipted: BTreeMap<StepId, Try<'a>>,
    /// The step of the last receipt.
    receipted: u64,
}

impl<'a> Story<'a> {
    fn read(&mut self, record: &'a Record, verdict: &mut Verdict) {
        match record {
            Record::Offer(offer) => self.offer(offer, verdict),
            Record::Applied(applied) => self.apply(applied, verdict),
            Record::Restored { .. } => self.applied = None,
            Record::Waited(waited) => self.see(waited.epoch),
            Record::Wrong(wrong) => self.see(wrong.epoch),
            Record::Receipt(receipt) => self.receipt(receipt, verdict),
            Record::Refused | Record::Mismatch(_) | Record::RefusedForMismatch(_) => self.refusal(verdict),
            Record::Ended { error: None } => self.missed_receipts(u64::MAX, verdict),
            Record::Joined { .. } | Record::Roster { .. } | Record::Submitted | Record::Ended { .. } => {}
            Record::Imported => {}
        }
    }

    fn label(&self) -> &'a str {
        &self.history.birth.label
    }

    fn is_member(&self, epoch: u64) -> bool {
        let roster = self.run.rosters.get(&epoch);
        roster.zip(self.history.worker()).is_some_and(|(roster, worker)| roster.iter().any(|it| it == worker))
    }

    fn see(&mut self, epoch: u64) {
        if let Some(open) = &mut self.open {
            open.epoch_seen = Some(epoch);
        }
    }

    fn offer(&mut self, offer: &'a Offer, verdict: &mut Verdict) {
        let label = self.label();
        if offer.step <= self.receipted {
            let message = format!("{label} was offered it after its receipt for step {}", self.receipted);
            verdict.broke(Promise::Saved, offer.step, message);
        }
        self.open = Some(Try { offer, epoch_seen: None });
    }

    fn apply(&mut self, applied: &'a Applied, verdict: &mut Verdict) {
        let (label, id) = (self.label(), StepId::of(applied));
        if applied.depth != applied.step {
            let message = format!("{label} applied it to a state of {} steps", applied.depth.saturating_sub(1));
            verdict.broke(Promise::Saved, applied.step, message);
        } else if let (Some(last), Some(before)) = (self.applied, self.run.chain.before(id))
            && StepId::of(last) != before.id()
        {
            let StepId { step, epoch } = StepId::of(last);
            let message = format!("{label} applied it after step {step} of epoch {epoch} was given up, with no reload");
            verdict.broke(Promise::SameState, applied.step, message);
        }
        self.applied = Some(applied);
        let Some(open) = self.open.filter(|open| open.offer.step == applied.step) else { return };
        if let Some(seen) = open.epoch_seen.filter(|&seen| seen != applied.epoch && !applied.replayed) {
            self.mixed(id, seen, verdict);
        }
        // A survivor may replay a step for which it has had its receipt.
        if !(applied.replayed && applied.step == self.receipted) {
            self.unreceipted.entry(id).or_insert(open);
        }
    }

    fn mixed(&self, id: StepId, seen: u64, verdict: &mut Verdict) {
        let message = format!("{} saw epoch {seen} in it, and yet it was agreed in {}", self.label(), id.epoch);
        verdict.broke(Promise::OneEpoch, id.step, message);
    }

    fn receipt(&mut self, receipt: &Receipt, verdict: &mut Verdict) {
        let (label, step) = (self.label(), receipt.step);
        if step <= self.receipted {
            let message = format!("{label} got a receipt for it after its receipt for step {}", self.receipted);
            return verdict.broke(Promise::Saved, step, message);
        }
        verdict.coverage.admissions += usize::from(self.receipted + 1 != step);
        self.receipted = step;
        let id = StepId { step, epoch: receipt.epoch };
        match self.unreceipted.remove(&id) {
            Some(Try { offer, epoch_seen }) => {
                if offer.hand() != Samples::of(&receipt.samples) {
                    verdict.broke(
                        Promise::Saved,
                        step,
                        format!("{label} got a receipt for samples it had not computed"),
                    );
                }
                if let Some(seen) = epoch_seen.filter(|&seen| seen != receipt.epoch) {
                    self.mixed(id, seen, verdict);
                }
            }
            None => {
                let message =
                    format!("{label} got a receipt of epoch {} for what it had not computed and applied", id.epoch);
                verdict.broke(Promise::Saved, step, message);
            }
        }
        // `commit` hands over the update and the receipt together.
        if self.run.job.finish == Finish::Commit && self.applied.map(StepId::of) != Some(id) {
            verdict.broke(Promise::Saved, step, format!("{label} got a receipt without the update to go with it"));
        }
        self.missed_receipts(step, verdict);
    }

    /// By now the worker must have had the receipt of each committed step up to `step` that it took part in.
    fn missed_receipts(&mut self, step: u64, verdict: &mut Verdict) {
        let later = self.unreceipted.split_off(&StepId { step, epoch: u64::MAX });
        for id in std::mem::replace(&mut self.unreceipted, later).into_keys() {
            if self.run.chain.get(id).is_some_and(|agreed| agreed.is_committed()) && self.is_member(id.epoch) {
                verdict.broke(Promise::Saved, id.step, format!("{} took part in it, and got no receipt", self.label()));
            }
        }
    }

    /// A worker that is told "not committed" about its last try at a step must not be in that step.
    fn refusal(&mut self, verdict: &mut Verdict) {
        let Some(Try { offer, .. }) = self.open.take() else { return };
        self.unreceipted.retain(|_, it| !std::ptr::eq(it.offer, offer));
        let (Some(step), Some(worker)) = (self.run.steps.get(&offer.step), self.history.worker()) else { return };
        let last_try = by(&step.offers, self.index).last().is_some_and(|last| std::ptr::eq(last.record, offer));
        let member = || self.run.chain.numbered(offer.step).any(|it| it.is_committed() && self.is_member(it.epoch));
        if last_try && member() && !self.run.may_be_lost(worker, offer.step) {
            let message = format!("{} was refused, and yet is a member of the commit", self.label());
            verdict.broke(Promise::OneEpoch, offer.step, message);
        }
    }
}
