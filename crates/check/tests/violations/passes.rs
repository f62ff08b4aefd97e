//! Additive jobs, whose survivors add a pass over the lost samples to what they have.

use instep_check::Promise::{OneEpoch, OneOfEach, SameState, Saved};
use instep_check::history::{Offer, Record, Waited};
use instep_check::recipe::Term;

use crate::fake::Fake;

/// Of four workers the last is lost, and the first has finished its pass. Returns what all have computed.
fn after_a_loss() -> (Fake, Vec<Term>) {
    let mut fake = Fake::additive(4);
    fake.offer().kill(3).write(0, Record::Submitted);
    fake.write(0, Record::Refused);
    let passes = fake.offers.iter().map(|offer| offer.pass(&fake.job.model)).collect();
    (fake, passes)
}

/// The first worker takes the lost samples on.
fn later_pass(fake: &mut Fake, bend: impl FnOnce(&mut Offer)) -> Term {
    let offer = &mut fake.offers[0];
    offer.kept = std::mem::replace(&mut offer.samples, std::mem::take(&mut fake.owed));
    bend(offer);
    let offer = offer.clone();
    fake.write(0, Record::Offer(offer.clone()));
    offer.pass(&fake.job.model)
}

fn ended_with(between: Option<Record>, bend: impl FnOnce(&mut Offer)) -> Fake {
    let (mut fake, mut passes) = after_a_loss();
    between.into_iter().for_each(|record| fake.write(0, record));
    passes.push(later_pass(&mut fake, bend));
    fake.commit_sum_of(passes).end();
    fake
}

#[test]
fn passes_that_make_up_the_hand_pass_in_full() {
    let verdict = ended_with(None, |_| {}).passes();
    assert_eq!((verdict.coverage.results, verdict.coverage.later_passes, verdict.timeline.refusals), (1, 1, 0));
}

#[test]
fn a_pass_that_counts_twice_or_not_at_all() {
    let (mut fake, mut passes) = after_a_loss();
    passes.push(later_pass(&mut fake, |_| {}));
    for pass in [0, 3] {
        let (mut twice, mut dropped) = (passes.clone(), passes.clone());
        twice.push(dropped.remove(pass));
        fake.clone().commit_sum_of(twice).end().breaks(OneOfEach, "a pass of w0 counted twice");
        fake.clone().commit_sum_of(dropped).end().breaks(OneOfEach, "a pass of w0 was dropped");
    }
}

#[test]
fn a_kept_sample_that_is_offered_again() {
    ended_with(None, |offer| offer.samples.push(0..1)).breaks(Saved, "offered some of its samples again");
}

#[test]
fn a_kept_sample_that_was_never_computed() {
    let bend = |offer: &mut Offer| {
        offer.samples[0].start += 1;
        offer.kept.push(24..25);
    };
    ended_with(None, bend).breaks(Saved, "over other samples than it had computed");
}

#[test]
fn a_pass_that_outlives_a_load_or_a_tie() {
    ended_with(Some(Record::Restored { depth: 0 }), |_| {}).breaks(SameState, "before its state was replaced");
    let waited = Waited { step: 1, epoch: 1, roster: 0, tensor: 0, result: 0 };
    ended_with(Some(Record::Waited(waited)), |_| {}).breaks(OneEpoch, "had seen another attempt");
}

#[test]
fn a_pass_that_was_not_finished() {
    let mut fake = ended_with(None, |_| {});
    let records = &mut fake.histories[0].records;
    records.remove(records.iter().position(|(_, record)| *record == Record::Submitted).unwrap());
    fake.breaks(OneOfEach, "had not finished");
}

#[test]
fn the_uneven_share_of_a_lost_history_is_recomputed() {
    let mut fake = ended_with(None, |_| {});
    let roster = fake.roster();
    fake.histories[1].records.insert(1, (2, Record::Roster { epoch: 2, members: roster }));
    fake.histories.remove(0);
    fake.circumstances.histories_lost = true;
    let verdict = fake.passes();
    assert_eq!((verdict.coverage.results, verdict.coverage.recomputed), (1, 1));
}
