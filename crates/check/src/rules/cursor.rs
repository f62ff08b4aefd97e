//! Was every sample used exactly once? Each step's cursor must be the last one plus what the members really computed.
//!
//! Working that out also says who contributed what, which the next rule needs.

use crate::history::{Applied, Batch, Offer};
use crate::recipe;
use crate::run::{Run, Step, by};
use crate::samples::Samples;
use crate::{Promise, Verdict};

/// What went into one committed step.
pub struct Contributions {
    pub step: u64,
    /// Each member's gradient, by rank. `None` if they can't all be known.
    pub gradients: Option<Vec<u64>>,
    /// How many of them were recomputed from a guess at their samples.
    pub guessed: usize,
    pub samples: u64,
}

pub fn check(run: &Run, verdict: &mut Verdict) -> Vec<Contributions> {
    let mut cursor = Cursor { run, committed: Some(Samples::default()), step: 0, epoch: 0 };
    run.committed().map(|(step, commit)| cursor.advance(step, commit, verdict)).collect()
}

struct Cursor<'a> {
    run: &'a Run<'a>,
    /// Every sample up to `step`, if that is known.
    committed: Option<Samples>,
    step: u64,
    epoch: u64,
}

impl Cursor<'_> {
    fn advance(&mut self, step: &Step, commit: &Applied, verdict: &mut Verdict) -> Contributions {
        let number = commit.step;
        let before = self.committed.take().filter(|_| self.step + 1 == number);
        let resized = self.epoch != commit.epoch;
        let claimed = step.receipts.first().map(|receipt| Samples::committed(receipt.next, &receipt.owed));
        let fresh = claimed.as_ref().zip(before.as_ref()).map(|(claimed, before)| claimed.without(before));
        (self.step, self.epoch, self.committed) = (number, commit.epoch, claimed.clone());
        let samples = fresh.as_ref().map_or(0, Samples::len);
        let mut contributions = Contributions { step: number, gradients: None, guessed: 0, samples };

        let Some(&roster) = self.run.rosters.get(&commit.epoch) else {
            verdict.could_not_check(number, format!("no record is left of the members of epoch {}", commit.epoch));
            return contributions;
        };
        let Some(offers) = self.offers(step, number, roster, verdict) else { return contributions };
        let lost = offers.iter().filter(|offer| offer.is_none()).count();
        let ranges = || offers.iter().flatten().flat_map(|offer| offer.samples.iter().cloned());
        let computed = Samples::gather(ranges()).0;
        if lost == 0 {
            contributions.samples = computed.len();
            contributions.gradients = offers.iter().map(|offer| offer.map(|offer| offer.gradient)).collect();
        }
        let Some(before) = before else {
            verdict.could_not_check(number, "its samples: no record is left of the cursor before it");
            return contributions;
        };

        let (known, twice) = Samples::gather(ranges().chain(before.ranges().iter().cloned()));
        if !twice.is_empty() {
            verdict.broke(Promise::Saved, number, format!("samples {twice} were applied twice"));
        }
        let Some(claimed) = claimed else {
            self.committed = (lost == 0).then_some(known);
            return contributions;
        };
        let (forgotten, unclaimed) = (claimed.without(&known), known.without(&claimed));
        if !unclaimed.is_empty() {
            verdict.broke(Promise::Saved, number, format!("samples {unclaimed} were applied, but the cursor says not"));
        }
        let due = match self.run.job.batch {
            Batch::PerWorker(each) => each * roster.len() as u64,
            Batch::Global(total) => total,
        };
        if !forgotten.is_empty() && (lost == 0 || computed.len() + forgotten.len() > due) {
            let message = format!("the cursor passed samples that nobody computed, in {forgotten}");
            verdict.broke(Promise::Saved, number, message);
        } else if computed.len() + forgotten.len() != due {
            let message = format!("it had {} samples instead of {due}", computed.len() + forgotten.len());
            verdict.broke(Promise::Saved, number, message);
        } else if !resized {
            owed_first(number, &before, &claimed, verdict);
        }
        if lost > 0 {
            contributions.gradients = recompute(step, roster, &offers, forgotten, due);
            contributions.guessed = lost;
        }
        contributions
    }

    /// What each member computed, or `None` for one whose record is lost for a good reason. `None` altogether if a
    /// record is missing for no good reason.
    fn offers<'s>(
        &self,
        step: &Step<'s>,
        number: u64,
        roster: &[String],
        verdict: &mut Verdict,
    ) -> Option<Vec<Option<&'s Offer>>> {
        let offer = |worker: &String| {
            let history = self.run.history_of(worker);
            match history.and_then(|history| by(&step.offers, history).last()) {
                _ if self.run.may_be_lost(worker, number) => Some(None),
                Some(offer) => Some(Some(offer.record)),
                None => {
                    let name = history.map_or(worker.as_str(), |history| self.run.label(history));
                    let message = format!("{name} was a member, but its history is missing or lacks this step");
                    verdict.broke(Promise::Evidence, number, message);
                    None
                }
            }
        };
        roster.iter().map(offer).collect()
    }
}

/// Owed samples that could wait behind fresh ones might wait for ever. After a resize they may wait one step, since
/// survivors keep what they had.
fn owed_first(number: u64, before: &Samples, after: &Samples, verdict: &mut Verdict) {
    let end = |samples: &Samples| samples.ranges().last().map_or(0, |range| range.end);
    let still_owed = Samples::committed(end(before), after.ranges());
    if end(after) > end(before) && !still_owed.is_empty() {
        verdict.broke(Promise::Saved, number, format!("fresh samples were handed out while {still_owed} were owed"));
    }
}

/// Deals the samples that no record accounts for to the members whose records are lost, in rank order.
fn recompute(
    step: &Step,
    roster: &[String],
    offers: &[Option<&Offer>],
    mut left: Samples,
    due: u64,
) -> Option<Vec<u64>> {
    let state = step.offers.first()?.state;
    let members = roster.len() as u64;
    let gradient = |(rank, (worker, offer)): (u64, (&String, &Option<&Offer>))| match offer {
        Some(offer) => offer.gradient,
        None => recipe::gradient(worker, left.take(due / members + u64::from(rank < due % members)).ranges(), state),
    };
    Some((0..).zip(roster.iter().zip(offers)).map(gradient).collect())
}
