//! Was every sample used exactly once? Each step's cursor must be the last one plus what the members really computed.
//!
//! Working that out also says who contributed what, which the next rule needs.

use std::collections::BTreeMap;

use super::contributions::{self, Contributions, Offers};
use crate::chain::{Agreed, StepId};
use crate::history::{Batch, Offer};
use crate::recipe::{self, Term};
use crate::run::Run;
use crate::samples::Samples;
use crate::{Promise, Verdict};

/// Returns the contributions of every agreed step, in the chain's order.
pub fn check(run: &Run, verdict: &mut Verdict) -> Vec<Contributions> {
    let mut cursors = Cursors { run, used: BTreeMap::new() };
    run.chain.all().map(|agreed| cursors.advance(agreed, verdict)).collect()
}

struct Cursors<'a> {
    run: &'a Run<'a>,
    /// Every sample up to each agreed step, where that is known.
    used: BTreeMap<StepId, Samples>,
}

impl Cursors<'_> {
    fn advance(&mut self, agreed: &Agreed, verdict: &mut Verdict) -> Contributions {
        let (run, number) = (self.run, agreed.step);
        let last = run.chain.before(agreed.id());
        let before = match last {
            Some(last) => self.used.get(&last.id()).cloned(),
            None => (number == 1).then(Samples::default),
        };
        let claimed = agreed.receipts.first().map(|receipt| Samples::committed(receipt.next, &receipt.owed));
        self.used.extend(claimed.clone().map(|claimed| (agreed.id(), claimed)));
        let fresh = claimed.as_ref().zip(before.as_ref()).map(|(claimed, before)| claimed.without(before));
        let samples = fresh.as_ref().map_or(0, Samples::len);

        let Some(&roster) = run.rosters.get(&agreed.epoch) else {
            if agreed.is_committed() {
                verdict.could_not_check(number, format!("no record is left of the members of epoch {}", agreed.epoch));
            }
            return Contributions { samples, ..contributions::without_roster(run, agreed, verdict) };
        };
        let Some(Offers { by_rank: offers, is_guess }) = contributions::of_members(run, agreed, roster, verdict) else {
            return Contributions { samples, ..Contributions::default() };
        };
        let mut contributions = Contributions { samples, is_guess, ..Contributions::default() };
        let lost = offers.iter().filter(|offer| offer.is_none()).count();
        let ranges = || offers.iter().flatten().flat_map(|offer| offer.hand().ranges().to_vec());
        let computed = Samples::gather(ranges()).0;
        if lost == 0 {
            contributions.samples = computed.len();
            contributions.candidates.push(offers.iter().flatten().map(|it| it.contribution(&run.job.model)).collect());
        }
        let Some(before) = before.filter(|_| !is_guess) else {
            verdict.could_not_check(number, "its samples: the cursor before it, or who computed what, isn't on record");
            return contributions;
        };

        let (known, twice) = Samples::gather(ranges().chain(before.ranges().iter().cloned()));
        if !twice.is_empty() {
            verdict.broke(Promise::Saved, number, format!("samples {twice} were applied twice"));
        }
        let Some(claimed) = claimed.or_else(|| (lost == 0).then(|| known.clone())) else { return contributions };
        let (forgotten, unclaimed) = (claimed.without(&known), known.without(&claimed));
        if !unclaimed.is_empty() {
            verdict.broke(Promise::Saved, number, format!("samples {unclaimed} were applied, but the cursor says not"));
        }
        let due = match run.job.batch {
            Batch::PerWorker(each) => each * roster.len() as u64,
            Batch::Global(total) => total,
        };
        if !forgotten.is_empty() && (lost == 0 || computed.len() + forgotten.len() > due) {
            let message = format!("the cursor passed samples that nobody computed, in {forgotten}");
            verdict.broke(Promise::Saved, number, message);
        } else if computed.len() + forgotten.len() != due {
            let message = format!("it had {} samples instead of {due}", computed.len() + forgotten.len());
            verdict.broke(Promise::Saved, number, message);
        } else if last.is_some_and(|last| last.epoch == agreed.epoch) {
            owed_first(number, &before, &claimed, verdict);
        }
        if lost > 0 {
            let state = last.map(|last| last.state).or(run.steps[&number].offers.first().map(|offer| offer.state));
            contributions.candidates.extend(state.map(|state| recompute(run, state, roster, &offers, forgotten, due)));
            contributions.is_guess = true;
            contributions.recomputed = lost;
        }
        self.used.insert(agreed.id(), claimed);
        contributions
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
///
/// The shares of an additive job may be uneven, but its sum is the same whoever has which samples.
fn recompute(
    run: &Run,
    state: u64,
    roster: &[String],
    offers: &[Option<&Offer>],
    mut left: Samples,
    due: u64,
) -> Vec<Term> {
    let (model, members) = (&run.job.model, roster.len() as u64);
    let gradient = |(rank, (worker, offer)): (u64, (&String, &Option<&Offer>))| match offer {
        Some(offer) => offer.contribution(model),
        None if model.is_additive => Term::Samples { samples: left.take(u64::MAX).ranges().to_vec(), state },
        None => {
            recipe::gradient(worker, left.take(due / members + u64::from(rank < due % members)).ranges(), state).into()
        }
    };
    (0..).zip(roster.iter().zip(offers)).map(gradient).collect()
}
