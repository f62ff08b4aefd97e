//! Is every result, to the bit, the mean of exactly one contribution from each member? That goes for steps that were
//! given up too.

use std::collections::BTreeSet;

use rayon::prelude::*;

use super::contributions::Contributions;
use crate::history::{Applied, Offer, roster_hash};
use crate::recipe::{self, Pattern, Term};
use crate::run::{Run, Step, by};
use crate::{Promise, Verdict};

/// Explaining a wrong result takes a prediction for each suspect, so only the first few are explained.
const EXPLAINED: usize = 3;

pub fn check(run: &Run, contributions: &[Contributions], verdict: &mut Verdict) {
    let steps: Vec<_> = run.chain.all().zip(contributions).collect();
    let right: Vec<_> = steps
        .par_iter()
        .map(|(agreed, Contributions { candidates, .. })| {
            candidates.iter().any(|all| gives(run, agreed, &recipe::sum(all.iter().cloned()), all.len()))
        })
        .collect();
    let mut wrong = 0;
    for ((agreed, contributions), right) in steps.into_iter().zip(right) {
        let step = &run.steps[&agreed.step];
        match &contributions.candidates[..] {
            _ if right && agreed.is_committed() => {
                verdict.coverage.results += 1;
                verdict.coverage.recomputed += contributions.recomputed;
            }
            _ if right => verdict.coverage.uncommitted_results += 1,
            _ if super::mismatch::all_wrong_alike(run, step, agreed.epoch) => {
                verdict.could_not_check(agreed.step, "its result: all members were wrong in the same way");
            }
            [gradients] if !contributions.is_guess => {
                wrong += 1;
                let explanation = (wrong <= EXPLAINED).then(|| explain(run, step, agreed, gradients)).flatten();
                let (promise, why) = explanation.unwrap_or((Promise::OneOfEach, String::new()));
                let kind = if run.job.model.is_additive { "sum" } else { "mean" };
                let message = format!("the result is not the {kind} of its {} members{why}", gradients.len());
                verdict.broke(promise, agreed.step, message);
            }
            _ => verdict.could_not_check(agreed.step, "its result: not every contribution is on record"),
        }
    }
    run.steps.iter().for_each(|(&number, step)| early_results(run, number, step, verdict));
}

fn gives(run: &Run, commit: &Applied, sum: &Pattern, members: usize) -> bool {
    members > 0 && recipe::update_digest(&run.job.model, commit.step, sum, members) == commit.result
}

/// Looks for one whole contribution that accounts for a wrong result.
fn explain(run: &Run, step: &Step, commit: &Applied, gradients: &[Term]) -> Option<(Promise, String)> {
    let (model, sum, members) = (&run.job.model, recipe::sum(gradients.iter().cloned()), gradients.len());
    let fits = |changes: &[(&Term, i32)]| {
        let mut sum = sum;
        changes.iter().for_each(|&(gradient, times)| gradient.add_to(&mut sum, times));
        let counted = members.saturating_add_signed(changes.iter().map(|&(_, times)| times as isize).sum());
        gives(run, commit, &sum, members) || (counted != members && gives(run, commit, &sum, counted))
    };
    step.offers.par_iter().find_map_first(|offer| {
        let (label, gradient) = (run.label(offer.by), offer.pass(model));
        let last: &Offer = by(&step.offers, offer.by).last().unwrap_or(offer);
        let is_pass = model.is_additive && !last.kept.is_empty() && offer.hand().without(&last.hand()).is_empty();
        let (last, what) = (last.contribution(model), if is_pass { "a pass" } else { "the contribution" });
        if !gradients.contains(if is_pass { &last } else { &gradient }) {
            let stale = fits(&[(&gradient, 1)]) || (last != gradient && fits(&[(&gradient, 1), (&last, -1)]));
            stale.then(|| (Promise::OneEpoch, format!(": it holds what {label} sent in an attempt that was void")))
        } else if fits(&[(&gradient, -1)]) {
            Some((Promise::OneOfEach, format!(": {what} of {label} was dropped")))
        } else {
            fits(&[(&gradient, 1)]).then(|| (Promise::OneOfEach, format!(": {what} of {label} counted twice")))
        }
    })
}

/// A result handed over by `wait` is a completed collective, even if its step is then refused.
fn early_results(run: &Run, number: u64, step: &Step, verdict: &mut Verdict) {
    let told: BTreeSet<_> = step.waited.iter().map(|it| (it.epoch, it.roster, it.tensor as usize, it.result)).collect();
    for (epoch, hash, tensor, result) in told {
        let Some(&roster) = run.rosters.get(&epoch).filter(|_| tensor < run.job.model.tensors.len()) else {
            verdict.could_not_check(number, format!("an early result: no record is left of epoch {epoch}"));
            continue;
        };
        if hash != roster_hash(roster) {
            verdict.broke(Promise::OneEpoch, number, format!("epoch {epoch} had two lists of members"));
            continue;
        }
        // Offers don't name their epoch, since asking would tie them to it. Mostly a worker's tries are all alike.
        let tries: Vec<_> =
            roster.iter().map(|it| run.history_of(it).map_or(&[][..], |it| by(&step.offers, it))).collect();
        let term = |offer: &Offer| offer.contribution(&run.job.model);
        let alike = tries.iter().all(|tries| tries.iter().all(|offer| term(offer) == term(&tries[0])));
        let right = (0..tries.iter().map(|tries| tries.len()).max().unwrap_or(0)).any(|nth| {
            let offers = tries.iter().filter_map(|tries| tries.get(nth).or(tries.last()));
            let sum = recipe::sum(offers.map(|offer| term(offer)));
            recipe::tensor_digest(&run.job.model, tensor, &sum, roster.len()) == result
        });
        if right {
            verdict.coverage.early_results += 1;
        } else if alike && !roster.iter().any(|worker| run.may_be_lost(worker, number)) {
            let message = format!("`wait` gave a result that is not the mean of the members of epoch {epoch}");
            verdict.broke(Promise::OneOfEach, number, message);
        } else {
            verdict.could_not_check(number, format!("an early result: what was sent in epoch {epoch} isn't certain"));
        }
    }
}
