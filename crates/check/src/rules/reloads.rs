//! Was a worker under no fault made to reload only when nobody was left to save the step that it had applied?
//!
//! A reload is a restore that takes an applied step out of a worker's state. One that only moves it forward is a way of
//! catching up.

use std::ops::Range;

use crate::chain::{Agreed, Outcome, StepId};
use crate::history::Record;
use crate::run::Run;
use crate::{Promise, Verdict};

/// Returns the label of each worker that reloaded under no fault, once for each time.
pub fn check(run: &Run, verdict: &mut Verdict) -> Vec<String> {
    let mut reloads = Vec::new();
    for (index, history) in run.histories.iter().enumerate() {
        // A fault excuses a reload until the worker has taken part in a step again.
        let (mut offered_us, mut member_us) = (history.birth.at_us, history.birth.at_us);
        let mut newest: Option<&Agreed> = None;
        for (at_us, record) in &history.records {
            match record {
                Record::Offer(_) => offered_us = *at_us,
                Record::Applied(applied) => {
                    newest = run.chain.get(StepId::of(applied));
                    member_us = offered_us;
                }
                Record::Restored { depth } => {
                    let is_lost = |it: &&Agreed| *depth <= it.step || it.outcome == Outcome::Abandoned;
                    if let Some(lost) = newest.take().filter(is_lost)
                        && judge(run, index, lost, &(member_us..*at_us), verdict)
                    {
                        reloads.push(history.birth.label.clone());
                    }
                }
                _ => {}
            }
        }
    }
    reloads
}

/// Returns whether the worker was under no fault in this time.
fn judge(run: &Run, history: usize, lost: &Agreed, time: &Range<u64>, verdict: &mut Verdict) -> bool {
    let label = run.label(history);
    let Some(faults) = run.faults(history) else {
        verdict.could_not_check(lost.step, format!("the reload of {label}: the faults of the run are not on record"));
        return false;
    };
    if faults.hit_worker(time) {
        return false;
    }
    // The hosts of a step's members all have its results. One whose histories are lost was certainly under a fault.
    let roster = run.rosters.get(&lost.epoch).into_iter().flat_map(|roster| roster.iter());
    let applied_live = lost.applied.iter().filter(|applied| !applied.replayed).map(|applied| applied.by);
    let mut members = roster.filter_map(|worker| run.history_of(worker)).chain(applied_live);
    let held = time.start.min(lost.first.at_us)..time.end;
    if let Some(survivor) = members.find(|&member| run.faults(member).is_some_and(|faults| !faults.hit_host(&held))) {
        let survivor = run.label(survivor);
        let message = format!("{label} had to reload under no fault, although the host of {survivor} held the step");
        verdict.broke(Promise::Progress, lost.step, message);
    }
    true
}
