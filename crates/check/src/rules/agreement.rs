//! Do all workers tell the same story of each step? One result, leading to one state, and one chain of commits.

use instep_workload::Finish;

use crate::chain::{Agreed, Outcome};
use crate::history::{Applied, roster_hash};
use crate::run::{Run, Step};
use crate::{Promise, Verdict};

pub fn check(run: &Run, verdict: &mut Verdict) {
    for agreed in run.chain.all() {
        match agreed.outcome {
            Outcome::Committed { .. } => verdict.coverage.steps += 1,
            Outcome::Pending | Outcome::Abandoned => verdict.coverage.uncommitted_steps += 1,
        }
        verdict.coverage.receipts += agreed.receipts.len();
        verdict.coverage.replayed_updates += agreed.applied.iter().filter(|applied| applied.replayed).count();
        follows(run, agreed, verdict);
        kept_if_reported(run, agreed, verdict);
        one_result(run, agreed, verdict);
        receipts(run, agreed, verdict);
    }
    run.steps.iter().for_each(|(&number, step)| starting_states(run, number, step, verdict));
}

fn follows(run: &Run, agreed: &Agreed, verdict: &mut Verdict) {
    let Applied { step, epoch, .. } = **agreed;
    if step == 1 || run.chain.before(agreed.id()).is_some() {
        return;
    }
    let before = step.saturating_sub(1);
    if let Some(later) = run.chain.numbered(before).next() {
        verdict.broke(
            Promise::OneEpoch,
            step,
            format!("agreed in epoch {epoch}, after a step of epoch {}", later.epoch),
        );
    } else if run.circumstances.histories_lost {
        verdict.could_not_check(before, format!("no record is left of the steps before {step}"));
    } else {
        verdict.broke(Promise::Saved, before, format!("nobody applied it, yet step {step} was agreed"));
    }
}

/// One report to one worker binds the job, so it must be of a step on the chain that the job ended on.
fn kept_if_reported(run: &Run, agreed: &Agreed, verdict: &mut Verdict) {
    if agreed.outcome != Outcome::Abandoned || agreed.reported_us(run.job.finish).is_none() {
        return;
    }
    let (told, epoch) = (run.label(agreed.receipts.first().map_or(agreed.first.by, |it| it.by)), agreed.epoch);
    let how = match run.job.finish {
        Finish::Commit => "applied it",
        Finish::Advance => "got its receipt",
    };
    let message = match run.chain.numbered(agreed.step).find(|other| other.outcome != Outcome::Abandoned) {
        Some(other) => {
            let second = run.label(other.first.by);
            format!("committed twice: {told} {how} in epoch {epoch}, and {second} applied it in epoch {}", other.epoch)
        }
        None => format!("lost: {told} {how} in epoch {epoch}, and the job later went on from before it"),
    };
    verdict.broke(Promise::Saved, agreed.step, message);
}

fn one_result(run: &Run, agreed: &Agreed, verdict: &mut Verdict) {
    let first = run.label(agreed.first.by);
    if let Some(other) = agreed.applied.iter().find(|other| other.result != agreed.result) {
        let how = if other.replayed { "replayed" } else { "got" };
        let message = format!("{} {how} a result that differs from that of {first}", run.label(other.by));
        verdict.broke(Promise::OneOfEach, agreed.step, message);
    } else if let Some(other) = agreed.applied.iter().find(|other| other.state != agreed.state) {
        let message = format!("the same update left {first} and {} in different states", run.label(other.by));
        verdict.broke(Promise::SameState, agreed.step, message);
    }
}

fn receipts(run: &Run, agreed: &Agreed, verdict: &mut Verdict) {
    let Agreed { receipts, .. } = agreed;
    let Some(first) = receipts.first() else { return };
    if let Some(other) = receipts.iter().find(|other| (other.next, &other.owed) != (first.next, &first.owed)) {
        let message = format!("{} and {} got different cursors", run.label(first.by), run.label(other.by));
        verdict.broke(Promise::Saved, agreed.step, message);
    }
    let roster = run.rosters.get(&agreed.epoch);
    let hash = roster.map_or(first.roster, |roster| roster_hash(roster));
    if let Some(other) = receipts.iter().find(|receipt| receipt.roster != hash) {
        let message = format!("{} was told of other members than those of epoch {}", run.label(other.by), agreed.epoch);
        verdict.broke(Promise::OneEpoch, agreed.step, message);
    }
    let Some(roster) = roster else { return };
    let holder = |rank: u32| roster.get(rank as usize).and_then(|worker| run.history_of(worker));
    if let Some(other) = receipts.iter().find(|receipt| holder(receipt.rank) != Some(receipt.by)) {
        let (label, rank) = (run.label(other.by), other.rank);
        let message = format!("{label} got the receipt of rank {rank}, which it isn't in epoch {}", agreed.epoch);
        verdict.broke(Promise::OneEpoch, agreed.step, message);
    }
}

/// Everyone who is offered a step, joiner or not, must hold a state that an agreed step before it left. That those who
/// then contribute held the right one of several is checked with their contributions.
fn starting_states(run: &Run, number: u64, step: &Step, verdict: &mut Verdict) {
    let Some(first) = step.offers.iter().min_by_key(|offer| offer.at_us) else { return };
    let before: Vec<_> = run.chain.numbered(number.wrapping_sub(1)).collect();
    let holder = before.last().map_or(first.by, |agreed| agreed.first.by);
    let is_known =
        |state| before.iter().any(|agreed| agreed.state == state) || before.is_empty() && state == first.state;
    if let Some(offer) = step.offers.iter().find(|offer| offer.depth + 1 != number) {
        let message = format!("{} was offered it with {} steps in its state", run.label(offer.by), offer.depth);
        verdict.broke(Promise::SameState, number, message);
    } else if let Some(offer) = step.offers.iter().find(|offer| !is_known(offer.state)) {
        let message = format!("{} began it in another state than {}", run.label(offer.by), run.label(holder));
        verdict.broke(Promise::SameState, number, message);
    }
}
