//! Do all workers tell the same story of each step? One commit, in one epoch, with one result, leading to one state.

use crate::history::{Applied, roster_hash};
use crate::run::{Run, Seen, Step};
use crate::{Promise, Verdict};

pub fn check(run: &Run, verdict: &mut Verdict) {
    let mut last: Option<&Seen<Applied>> = None;
    for (step, commit) in run.committed() {
        verdict.coverage.steps += 1;
        verdict.coverage.receipts += step.receipts.len();
        verdict.coverage.replayed_updates += step.applied.iter().filter(|applied| applied.replayed).count();
        follows(run, last.map(|last| last.record), commit, verdict);
        one_commit(run, step, commit, verdict);
        receipts(run, step, commit, verdict);
        last = Some(commit);
    }
    run.steps.iter().for_each(|(&number, step)| starting_states(run, number, step, verdict));
}

fn follows(run: &Run, last: Option<&Applied>, commit: &Applied, verdict: &mut Verdict) {
    let (expected, least_epoch) = last.map_or((1, 0), |last| (last.step + 1, last.epoch));
    if commit.step != expected && run.circumstances.histories_lost {
        verdict.could_not_check(expected, format!("no record is left of the steps before {}", commit.step));
    } else if commit.step != expected {
        verdict.broke(Promise::Saved, expected, format!("nobody applied it, yet step {} was committed", commit.step));
    }
    if commit.epoch < least_epoch {
        let message = format!("committed in epoch {}, after a step of epoch {least_epoch}", commit.epoch);
        verdict.broke(Promise::OneEpoch, commit.step, message);
    }
}

fn one_commit(run: &Run, step: &Step, commit: &Seen<Applied>, verdict: &mut Verdict) {
    let first = run.label(commit.by);
    let dissent = |differs: fn(&Applied, &Applied) -> bool| step.applied.iter().find(|other| differs(commit, other));
    if let Some(other) = dissent(|a, b| a.epoch != b.epoch) {
        let (second, one, two) = (run.label(other.by), commit.epoch, other.epoch);
        let message = format!("committed twice: {first} applied it in epoch {one}, and {second} in epoch {two}");
        verdict.broke(Promise::Saved, commit.step, message);
    } else if let Some(other) = dissent(|a, b| a.result != b.result) {
        let how = if other.replayed { "replayed" } else { "got" };
        let message = format!("{} {how} a result that differs from that of {first}", run.label(other.by));
        verdict.broke(Promise::OneOfEach, commit.step, message);
    } else if let Some(other) = dissent(|a, b| a.state != b.state) {
        let message = format!("the same update left {first} and {} in different states", run.label(other.by));
        verdict.broke(Promise::SameState, commit.step, message);
    }
}

fn receipts(run: &Run, step: &Step, commit: &Applied, verdict: &mut Verdict) {
    let Some(first) = step.receipts.first() else { return };
    if let Some(other) = step.receipts.iter().find(|other| (other.next, &other.owed) != (first.next, &first.owed)) {
        let message = format!("{} and {} got different cursors", run.label(first.by), run.label(other.by));
        verdict.broke(Promise::Saved, commit.step, message);
    }
    let roster = run.rosters.get(&commit.epoch);
    let hash = roster.map_or(first.roster, |roster| roster_hash(roster));
    // Receipts of another epoch are a second commit, and have been reported as that.
    let receipts = || step.receipts.iter().filter(|receipt| receipt.epoch == commit.epoch);
    if let Some(other) = receipts().find(|receipt| receipt.roster != hash) {
        let message = format!("{} was told of other members than those of epoch {}", run.label(other.by), commit.epoch);
        verdict.broke(Promise::OneEpoch, commit.step, message);
    }
    let Some(roster) = roster else { return };
    let holder = |rank: u32| roster.get(rank as usize).and_then(|worker| run.history_of(worker));
    if let Some(other) = receipts().find(|receipt| holder(receipt.rank) != Some(receipt.by)) {
        let (label, rank) = (run.label(other.by), other.rank);
        let message = format!("{label} got the receipt of rank {rank}, which it isn't in epoch {}", commit.epoch);
        verdict.broke(Promise::OneEpoch, commit.step, message);
    }
}

/// Everyone who is offered a step, joiner or not, must hold the state that the step before it left.
fn starting_states(run: &Run, number: u64, step: &Step, verdict: &mut Verdict) {
    let Some(first) = step.offers.iter().min_by_key(|offer| offer.at_us) else { return };
    let before = number.checked_sub(1).and_then(|before| run.steps.get(&before));
    let (state, holder) = before.and_then(Step::commit).map_or((first.state, first.by), |it| (it.state, it.by));
    if let Some(offer) = step.offers.iter().find(|offer| offer.depth + 1 != number) {
        let message = format!("{} was offered it with {} steps in its state", run.label(offer.by), offer.depth);
        verdict.broke(Promise::SameState, number, message);
    } else if let Some(offer) = step.offers.iter().find(|offer| offer.state != state) {
        let message = format!("{} began it in another state than {}", run.label(offer.by), run.label(holder));
        verdict.broke(Promise::SameState, number, message);
    }
}
