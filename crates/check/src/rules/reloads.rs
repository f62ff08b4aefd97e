//! Was a worker under no fault made to reload only when nobody was left to save the step that it had applied?
//!
//! A reload is a restore that takes an applied step out of a worker's state. One that only moves it forward is a way of
//! catching up.
//!
//! One reload is counted apart, as a replay. If the other members of a step are lost before they have hashed its result,
//! and no other worker is there to compute it, only the survivor's own replay can show that it has not drifted.

use std::ops::Range;

use crate::chain::{Agreed, Outcome, StepId};
use crate::history::Record;
use crate::run::{Run, by};
use crate::{Promise, Verdict};

/// A member that lives this long after its `apply` has hashed the result and reported that.
const HASH_REPORTED_US: u64 = 500_000;
/// A survivor must wait for a worker that has joined this long after it has applied the step.
const REPLACEMENT_AWAITED_US: u64 = 1_000_000;
/// With more members than this, each hashes only a share of the state, so one further hash confirms nothing.
const MOST_WITH_WHOLE_HASHES: usize = 3;

/// The labels of workers that loaded the state again under no fault, once for each time.
#[derive(Default)]
pub struct Reloads {
    pub reloads: Vec<String>,
    /// Those of sole survivors whose result nobody else could confirm. They are not among `reloads`.
    pub replays: Vec<String>,
}

pub fn check(run: &Run, verdict: &mut Verdict) -> Reloads {
    let mut found = Reloads::default();
    for (index, history) in run.histories.iter().enumerate() {
        // A fault excuses a reload until the worker has taken part in a step again.
        let (mut offered_us, mut member_us) = (history.birth.at_us, history.birth.at_us);
        let mut newest: Option<&Agreed> = None;
        let mut was_replayed = false;
        for (at_us, record) in &history.records {
            match record {
                Record::Offer(_) => offered_us = *at_us,
                Record::Applied(applied) => {
                    newest = run.chain.get(StepId::of(applied));
                    member_us = offered_us;
                    was_replayed = applied.replayed;
                }
                Record::Restored { depth } => {
                    let is_lost = |it: &&Agreed| *depth <= it.step || it.outcome == Outcome::Abandoned;
                    let Some(lost) = newest.take().filter(is_lost) else { continue };
                    let time = member_us..*at_us;
                    let is_healthy = run.faults(index).is_some_and(|faults| !faults.hit_worker(&time));
                    if is_healthy && !was_replayed && is_sole_survivor(run, index, lost, &time) {
                        found.replays.push(history.birth.label.clone());
                    } else if judge(run, index, lost, &time, verdict) {
                        found.reloads.push(history.birth.label.clone());
                    }
                }
                _ => {}
            }
        }
    }
    found
}

/// Whether this member of a step that the job has kept was the only worker that could vouch for its result. `time` runs
/// from its offer of that step to its reload.
fn is_sole_survivor(run: &Run, survivor: usize, step: &Agreed, time: &Range<u64>) -> bool {
    let hashed_us = |history| {
        let applied = by(&step.applied, history).first().filter(|applied| !applied.replayed)?;
        Some(applied.at_us + applied.took_us)
    };
    let (Some(roster), Some(applied_us)) = (run.rosters.get(&step.epoch), hashed_us(survivor)) else { return false };
    let is_hit = |history, time: Range<u64>| run.faults(history).is_some_and(|faults| faults.hit_worker(&time));
    let others = Vec::from_iter(roster.iter().map(|worker| run.history_of(worker)).filter(|it| *it != Some(survivor)));

    // A member whose history is lost was certainly under a fault.
    let is_lost = |member: &Option<usize>| member.is_none_or(|member| is_hit(member, time.clone()));
    let is_lost_unhashed = |member: &Option<usize>| {
        let reported_us = |member| hashed_us(member).map_or(time.end, |at_us| time.end.min(at_us + HASH_REPORTED_US));
        member.is_none_or(|member| is_hit(member, time.start..reported_us(member)))
    };
    let has_whole_hashes = roster.len() <= MOST_WITH_WHOLE_HASHES;
    let lacks_second_hash = if has_whole_hashes {
        others.iter().all(is_lost_unhashed)
    } else {
        others.iter().all(is_lost) && others.iter().any(is_lost_unhashed)
    };

    let awaited_us = applied_us + REPLACEMENT_AWAITED_US;
    let could_confirm = |history: usize| {
        // A history begins before its program has started, which may take seconds. No host knows of it until it joins.
        let mut so_far = run.histories[history].records.iter().take_while(|(at_us, _)| *at_us <= awaited_us);
        let is_there = so_far.any(|(_, record)| matches!(record, Record::Joined { .. }));
        let has_only_a_share = !has_whole_hashes && others.contains(&Some(history));
        history != survivor && is_there && !has_only_a_share && !is_hit(history, awaited_us.min(time.end)..time.end)
    };
    step.outcome != Outcome::Abandoned
        && !others.is_empty()
        && lacks_second_hash
        && !(0..run.histories.len()).any(could_confirm)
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
