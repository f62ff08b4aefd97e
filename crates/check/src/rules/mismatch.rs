//! Did every wrong submission, and nothing else, give every member a prompt error that names the rank and the tensor?

use std::collections::BTreeSet;

use instep_workload::How;

use crate::history::{Mismatch, Record, Wrong};
use crate::run::{Run, Seen, Step, by};
use crate::{Promise, Verdict};

pub fn check(run: &Run, verdict: &mut Verdict) {
    let_through(run, verdict);
    for (&number, step) in &run.steps {
        for epoch in step.mismatches.iter().map(|error| error.epoch).collect::<BTreeSet<_>>() {
            verdict.coverage.mismatches += 1;
            let culprits: Vec<_> = step.wrongs.iter().filter(|wrong| wrong.epoch == epoch).collect();
            let members = run.rosters.get(&epoch).map_or(0, |roster| roster.len());
            let lost = |roster: &&[String]| roster.iter().any(|worker| run.may_be_lost(worker, number));
            let uncertain = run.rosters.get(&epoch).map_or(run.circumstances.histories_lost, lost);
            let mut errors = step.mismatches.iter().filter(|error| error.epoch == epoch);
            match errors.find_map(|error| Some((error.by, flaw(error, &culprits, members)?))) {
                Some(_) if uncertain => verdict.could_not_check(number, "a mismatch: who caused it isn't on record"),
                Some((by, flaw)) => verdict.broke(Promise::Mismatch, number, format!("{} got {flaw}", run.label(by))),
                None => reached_all(run, step, epoch, &culprits, verdict),
            }
        }
    }
}

/// If every member makes the same mistake there is no mismatch, except that nobody may use a name twice.
pub fn all_wrong_alike(run: &Run, step: &Step, epoch: u64) -> bool {
    let wrongs = || step.wrongs.iter().filter(|wrong| wrong.epoch == epoch);
    let Some(first) = wrongs().next().filter(|first| first.how != How::Twice) else { return false };
    let ranks: BTreeSet<_> = wrongs().filter(|wrong| wrong.how == first.how).map(|wrong| wrong.rank).collect();
    run.rosters.get(&epoch).is_some_and(|roster| roster.len() == ranks.len())
}

fn let_through(run: &Run, verdict: &mut Verdict) {
    for history in run.histories {
        let mut wrong: Option<&Wrong> = None;
        for (_, record) in &history.records {
            match (record, wrong) {
                (Record::Offer(_), _) => wrong = None,
                (Record::Wrong(now), _) => wrong = Some(now),
                (Record::Receipt(_), Some(wrong)) if !all_wrong_alike(run, &run.steps[&wrong.step], wrong.epoch) => {
                    let (label, how, tensor) = (&history.birth.label, wrong.how, wrong.tensors.join(" / "));
                    let message = format!("{label} was wrong about {tensor} ({how}), and the step was committed");
                    verdict.broke(Promise::Mismatch, wrong.step, message);
                }
                _ => {}
            }
        }
    }
}

/// What is amiss with one error, given who was really wrong.
fn flaw(error: &Mismatch, culprits: &[&Seen<Wrong>], members: usize) -> Option<String> {
    let Mismatch { kind, tensor, ranks, tie, .. } = error;
    if culprits.is_empty() {
        return Some(format!("a mismatch error ({kind}, {tensor}) although nobody was wrong"));
    }
    if !culprits.iter().any(|wrong| wrong.tensors.contains(tensor) && kinds(wrong.how).contains(&kind.as_str())) {
        let (how, really) = (culprits[0].how, culprits[0].tensors.join(" / "));
        return Some(format!("an error about {tensor} ({kind}) for a mistake in {really} ({how})"));
    }
    let guilty = |rank: &u32| culprits.iter().any(|wrong| wrong.rank == *rank);
    // The runtime can only go by numbers: it names all on a tie, and the innocent if they are the minority.
    let outvoted = 2 * culprits.len() > members;
    let fair =
        if *tie { ranks.iter().any(guilty) } else { !ranks.is_empty() && (outvoted || ranks.iter().all(guilty)) };
    (!fair).then(|| format!("an error that blames ranks {ranks:?}, when rank {} was wrong", culprits[0].rank))
}

fn kinds(how: How) -> &'static [&'static str] {
    match how {
        How::Shape | How::Reshape => &["shape"],
        How::Dtype => &["dtype"],
        // One side's missing tensor is the other's extra one, and a wrong name is both.
        How::Name => &["name", "missing", "extra"],
        How::Missing | How::Extra => &["missing", "extra"],
        How::Twice => &["twice"],
        How::WaitOrder => &["cycle"],
    }
}

/// Those who went on to commit the step in the same epoch were members throughout, so nothing excuses their not having
/// had the same error in time.
fn reached_all(run: &Run, step: &Step, epoch: u64, culprits: &[&Seen<Wrong>], verdict: &mut Verdict) {
    let Some(cause) = culprits.iter().max_by_key(|wrong| wrong.at_us) else { return };
    let errors_of = |history| by(&step.mismatches, history).iter().filter(|error| error.epoch == epoch);
    let mut told: Option<&Seen<Mismatch>> = None;
    for receipt in step.receipts.iter().filter(|receipt| receipt.epoch == epoch) {
        let complaint = match errors_of(receipt.by).next() {
            None => "got no error for a mismatch in its epoch".to_owned(),
            Some(error) if run.elapsed_us(cause.at_us, error.at_us) > run.patience_us() => {
                format!("got its error only after {} s", (error.at_us - cause.at_us) / 1_000_000)
            }
            Some(error) => match *told.get_or_insert(error) {
                first if first.record == error.record => continue,
                first => format!("got another error than {}", run.label(first.by)),
            },
        };
        return verdict.broke(Promise::Mismatch, cause.step, format!("{} {complaint}", run.label(receipt.by)));
    }
}
