//! Do a worker's passes make up its samples exactly?
//!
//! The runtime says with each offer which samples it has kept the sum of. Those must be all that the worker's last pass
//! had covered, and nothing may have happened since that makes the sum unfit. The other rules then take the kept samples
//! and the offered ones together as the worker's.

use crate::history::{Offer, Record};
use crate::run::Run;
use crate::samples::Samples;
use crate::{Promise, Verdict};

/// A worker's newest pass, and what has become of it.
struct Pass<'a> {
    offer: &'a Offer,
    is_finished: bool,
    /// The promise that keeping it would break, and why.
    flaw: Option<(Promise, &'static str)>,
}

pub fn check(run: &Run, verdict: &mut Verdict) {
    for history in run.histories {
        let mut last: Option<Pass> = None;
        for (_, record) in &history.records {
            if let Record::Offer(offer) = record {
                if !offer.kept.is_empty() {
                    verdict.coverage.later_passes += 1;
                    if let Some((promise, why)) = objection(run, last.as_ref(), offer) {
                        verdict.broke(promise, offer.step, format!("{} kept a pass {why}", history.birth.label));
                    }
                }
                last = Some(Pass { offer, is_finished: false, flaw: None });
            } else if let Some(pass) = &mut last {
                pass.is_finished |= matches!(record, Record::Submitted);
                pass.flaw = pass.flaw.or(flaw(record));
            }
        }
    }
}

fn flaw(record: &Record) -> Option<(Promise, &'static str)> {
    match record {
        Record::Restored { .. } | Record::Applied(_) => {
            Some((Promise::SameState, "from before its state was replaced"))
        }
        Record::Waited(_) | Record::Wrong(_) => Some((Promise::OneEpoch, "in which it had seen another attempt")),
        Record::Mismatch(_) | Record::RefusedForMismatch(_) => Some((Promise::Mismatch, "through a mismatch")),
        _ => None,
    }
}

fn objection(run: &Run, last: Option<&Pass>, offer: &Offer) -> Option<(Promise, &'static str)> {
    let kept = Samples::of(&offer.kept);
    match last {
        _ if !run.job.model.is_additive => Some((Promise::OneOfEach, "in a job that is not additive")),
        Some(Pass { flaw: Some(flaw), .. }) => Some(*flaw),
        Some(last) if (last.offer.step, last.offer.hand()) == (offer.step, kept.clone()) => {
            if last.offer.state != offer.state {
                Some((Promise::SameState, "that it had computed from another state"))
            } else if !last.is_finished {
                Some((Promise::OneOfEach, "that it had not finished"))
            } else if kept.without(&Samples::of(&offer.samples)) != kept {
                Some((Promise::Saved, "and was offered some of its samples again"))
            } else {
                None
            }
        }
        _ => Some((Promise::Saved, "over other samples than it had computed")),
    }
}
