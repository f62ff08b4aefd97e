//! Which agreed steps were committed, and which were given up.
//!
//! Giving steps up starts an epoch, and epochs only grow. So a step's number and its epoch name one agreed step, and its
//! predecessor is the one with the number before and the latest epoch that is not later. The chain that the job ended
//! on runs back from the agreed step with the latest epoch. The rules then check that the states bear all this out.

use std::collections::BTreeMap;
use std::ops::Deref;

use instep_workload::Finish;

use crate::history::{Applied, Receipt};
use crate::run::{Seen, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is on the chain, and the first report that it or a later step was saved came at this time.
    Committed { at_us: u64 },
    /// It is on the chain, after the last step that was reported as saved.
    Pending,
    /// The job went on from before it.
    Abandoned,
}

/// One step that some worker applied. It dereferences to the first such `apply`.
pub struct Agreed<'a> {
    pub first: Seen<'a, Applied>,
    /// Both lists are in the order of the histories, and then of their records.
    pub applied: Vec<Seen<'a, Applied>>,
    pub receipts: Vec<Seen<'a, Receipt>>,
    pub outcome: Outcome,
}

impl Deref for Agreed<'_> {
    type Target = Applied;

    fn deref(&self) -> &Applied {
        self.first.record
    }
}

impl Agreed<'_> {
    pub fn id(&self) -> StepId {
        StepId::of(self)
    }

    pub fn is_committed(&self) -> bool {
        matches!(self.outcome, Outcome::Committed { .. })
    }

    /// When a worker was first told that it is saved. `commit` says so by applying it.
    pub fn reported_us(&self, finish: Finish) -> Option<u64> {
        match finish {
            Finish::Commit => Some(self.first.at_us),
            Finish::Advance => self.receipts.iter().map(|receipt| receipt.at_us).min(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StepId {
    pub step: u64,
    pub epoch: u64,
}

impl StepId {
    pub fn of(applied: &Applied) -> Self {
        Self { step: applied.step, epoch: applied.epoch }
    }
}

/// Every agreed step of a run.
#[derive(Default)]
pub struct Chain<'a>(BTreeMap<StepId, Agreed<'a>>);

impl<'a> Chain<'a> {
    pub fn of(steps: &BTreeMap<u64, Step<'a>>, finish: Finish) -> Self {
        let mut all = BTreeMap::new();
        for &applied in steps.values().flat_map(|step| &step.applied) {
            let new = || Agreed { first: applied, applied: vec![], receipts: vec![], outcome: Outcome::Abandoned };
            let agreed = all.entry(StepId::of(&applied)).or_insert_with(new);
            agreed.applied.push(applied);
            if applied.at_us < agreed.first.at_us {
                agreed.first = applied;
            }
        }
        // A receipt for a step that nobody applied is reported with its worker's conduct.
        for &receipt in steps.values().flat_map(|step| &step.receipts) {
            if let Some(agreed) = all.get_mut(&StepId { step: receipt.step, epoch: receipt.epoch }) {
                agreed.receipts.push(receipt);
            }
        }

        let Some(mut latest) = all.keys().copied().max_by_key(|id| (id.epoch, id.step)) else { return Self(all) };
        let mut committed_us = None;
        for (id, agreed) in all.iter_mut().rev() {
            if id.step <= latest.step && id.epoch <= latest.epoch {
                committed_us = agreed.reported_us(finish).into_iter().chain(committed_us).min();
                agreed.outcome = committed_us.map_or(Outcome::Pending, |at_us| Outcome::Committed { at_us });
                let Some(step) = id.step.checked_sub(1) else { break };
                latest = StepId { step, epoch: id.epoch };
            }
        }
        Self(all)
    }

    /// By number, and then by epoch, so each comes after its predecessor.
    pub fn all(&self) -> impl Iterator<Item = &Agreed<'a>> {
        self.0.values()
    }

    pub fn committed(&self) -> impl Iterator<Item = &Agreed<'a>> {
        self.all().filter(|agreed| agreed.is_committed())
    }

    pub fn get(&self, id: StepId) -> Option<&Agreed<'a>> {
        self.0.get(&id)
    }

    /// The agreed steps with this number, in the order of their epochs.
    pub fn numbered(&self, step: u64) -> impl DoubleEndedIterator<Item = &Agreed<'a>> {
        self.0.range(StepId { step, epoch: 0 }..=StepId { step, epoch: u64::MAX }).map(|(_, agreed)| agreed)
    }

    /// The agreed step that a step with this number and epoch builds on.
    pub fn before(&self, id: StepId) -> Option<&Agreed<'a>> {
        self.numbered(id.step.checked_sub(1)?).rfind(|agreed| agreed.epoch <= id.epoch)
    }
}
