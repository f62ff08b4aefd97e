//! Who contributed what to an agreed step.
//!
//! An offer doesn't name its epoch, since asking would tie it to that epoch. It is matched to its step by the worker's
//! own `apply`, and where the worker never got so far, by elimination.

use crate::chain::Agreed;
use crate::history::{Offer, Record};
use crate::recipe::Term;
use crate::run::{Run, Seen, by};
use crate::{Promise, Verdict};

/// How far the clocks of two machines may be apart. It only decides whether a wrong guess counts as a violation.
const CLOCK_SKEW_US: u64 = 100_000;

/// What went into one agreed step.
#[derive(Default)]
pub struct Contributions {
    /// The members' gradients: one list, or several of which one should be right, or none if they can't be known.
    pub candidates: Vec<Vec<Term>>,
    /// A wrong result may be due to a wrong guess.
    pub is_guess: bool,
    /// How many gradients were recomputed from a guess at their samples.
    pub recomputed: usize,
    pub samples: u64,
}

/// What each member computed.
pub struct Offers<'a> {
    /// By rank. `None` for one whose record is lost for a good reason.
    pub by_rank: Vec<Option<&'a Offer>>,
    pub is_guess: bool,
}

/// `None` if a record is missing for no good reason.
pub fn of_members<'a>(run: &Run<'a>, agreed: &Agreed, roster: &[String], verdict: &mut Verdict) -> Option<Offers<'a>> {
    let mut offers = Offers { by_rank: Vec::new(), is_guess: false };
    for worker in roster {
        if run.may_be_lost(worker, agreed.step) {
            offers.by_rank.push(None);
            continue;
        }
        let history = run.history_of(worker);
        let tries = history.map_or(&[][..], |history| tries(run, agreed, history));
        let Some(last) = tries.last() else {
            let name = history.map_or(worker.as_str(), |history| run.label(history));
            let message = format!("{name} was a member, but its history is missing or lacks this step");
            verdict.broke(Promise::Evidence, agreed.step, message);
            return None;
        };
        // Nobody is offered a committed step again, but one that was given up may have had further tries.
        let is_last = agreed.is_committed() || !by(&agreed.applied, last.by).is_empty();
        let offer =
            if is_last { last } else { tries.iter().rfind(|it| it.at_us <= agreed.first.at_us).unwrap_or(last) };
        if is_last || tries.iter().all(|it| it.contribution(&run.job.model) == offer.contribution(&run.job.model)) {
            same_state(run, agreed, offer, verdict);
        } else {
            offers.is_guess = true;
        }
        offers.by_rank.push(Some(offer.record));
    }
    Some(offers)
}

/// Workers learn an epoch's members from its receipts, so none are on record if all its steps were given up. The members
/// were then those who applied the step live, and perhaps others who had tried it and were not refused.
pub fn without_roster(run: &Run, agreed: &Agreed, verdict: &mut Verdict) -> Contributions {
    let (model, mut certain, mut possible) = (&run.job.model, Vec::new(), Vec::new());
    for history in 0..run.histories.len() {
        let tries = tries(run, agreed, history);
        if by(&agreed.applied, history).first().is_some_and(|applied| !applied.replayed) {
            tries.last().inspect(|offer| same_state(run, agreed, offer, verdict));
            certain.extend(tries.last().map(|offer| offer.contribution(model)));
        } else {
            let offer = tries.iter().rfind(|offer| offer.at_us <= agreed.first.at_us + CLOCK_SKEW_US);
            possible.extend(offer.filter(|offer| !was_refused(run, offer)).map(|offer| offer.contribution(model)));
        }
    }
    let is_guess = !possible.is_empty() || run.circumstances.histories_lost;
    let all = (!possible.is_empty()).then(|| [&certain[..], &possible].concat());
    Contributions { candidates: [certain].into_iter().chain(all).collect(), is_guess, ..Contributions::default() }
}

/// A worker's offers of this step's number, up to when it applied the step.
fn tries<'r, 'a>(run: &'r Run<'a>, agreed: &Agreed, history: usize) -> &'r [Seen<'a, Offer>] {
    let offers = run.steps.get(&agreed.step).map_or(&[][..], |step| by(&step.offers, history));
    let applied = by(&agreed.applied, history).first().map_or(usize::MAX, |applied| applied.index);
    &offers[..offers.partition_point(|offer| offer.index < applied)]
}

fn was_refused(run: &Run, offer: &Seen<Offer>) -> bool {
    let later = run.histories[offer.by].records[offer.index + 1..].iter().map(|(_, record)| record);
    let mut during = later.take_while(|record| !matches!(record, Record::Offer(_)));
    during.any(|record| matches!(record, Record::Refused | Record::Mismatch(_) | Record::RefusedForMismatch(_)))
}

/// A gradient must have been computed from the state that its step builds on, and not from one that was given up.
fn same_state(run: &Run, agreed: &Agreed, offer: &Seen<Offer>, verdict: &mut Verdict) {
    if let Some(before) = run.chain.before(agreed.id()).filter(|before| before.state != offer.state) {
        let message = format!("{} began it in another state than {}", run.label(offer.by), run.label(before.first.by));
        verdict.broke(Promise::SameState, agreed.step, message);
    }
}
