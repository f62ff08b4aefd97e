//! Did every wrong submission, and nothing else, give every member a prompt error that names the rank and the tensor?
//! Was it raised on the ranks that it names, and only a refusal for the others?

use std::collections::{BTreeMap, BTreeSet};

use instep_workload::How;

use crate::chain::StepId;
use crate::history::{Mismatch, Record, Wrong};
use crate::run::{Run, Seen, Step, by};
use crate::{Promise, Verdict};

pub fn check(run: &Run, verdict: &mut Verdict) {
    let_through(run, verdict);
    for (&number, step) in &run.steps {
        for epoch in step.mismatches.iter().map(|error| error.epoch).collect::<BTreeSet<_>>() {
            verdict.coverage.mismatches += 1;
            let culprits: Vec<_> = step.wrongs.iter().filter(|wrong| wrong.epoch == epoch).collect();
            let outvoted = culprits_outweigh_the_rest(run, number, epoch, &culprits);
            let lost = |roster: &&[String]| roster.iter().any(|worker| run.may_be_lost(worker, number));
            let uncertain = run.rosters.get(&epoch).map_or(run.circumstances.histories_lost, lost);
            let mut errors = step.mismatches.iter().filter(|error| error.epoch == epoch);
            match errors.find_map(|error| Some((error.by, flaw(error, &culprits, outvoted)?))) {
                Some(_) if uncertain => verdict.could_not_check(number, "a mismatch: who caused it isn't on record"),
                Some((by, flaw)) => verdict.broke(Promise::Mismatch, number, format!("{} got {flaw}", run.label(by))),
                None => reached_all(run, step, epoch, &culprits, verdict),
            }
        }
        raised_on_the_named(run, number, step, verdict);
    }
}

/// Veterans count first, and then all members. That is all that a runtime can go by.
fn culprits_outweigh_the_rest(run: &Run, number: u64, epoch: u64, culprits: &[&Seen<Wrong>]) -> bool {
    let Some(members) = run.rosters.get(&epoch) else { return true };
    let veterans = veterans(run, StepId { step: number, epoch }, members);
    let weight = |wrong: bool| {
        let is_wrong = |rank: u32| culprits.iter().any(|culprit| culprit.rank == rank);
        let side: Vec<_> = (0..).zip(*members).filter(|(rank, _)| is_wrong(*rank) == wrong).collect();
        (side.iter().filter(|(_, worker)| veterans.contains(worker)).count(), side.len())
    };
    weight(true) > weight(false)
}

/// The members of the step before. But if one host has taken the job over, they are those members, if any, whose last
/// step came before that host's first.
fn veterans<'a>(run: &Run, at: StepId, members: &'a [String]) -> Vec<&'a String> {
    let has_stayed = |worker: &&String| {
        let before = run.chain.before(at);
        before.is_some_and(|it| run.rosters.range(it.epoch..=at.epoch).all(|(_, roster)| roster.contains(worker)))
    };
    let stayed: Vec<&String> = members.iter().filter(has_stayed).collect();
    let epochs = |worker: &str| epochs_taken_part_in(run, worker, at);
    let fresh = || members.iter().filter(|worker| epochs(worker).is_empty()).collect();
    let holders = if stayed.is_empty() { fresh() } else { stayed.clone() };
    // A worker's string is its host's, a dot and a number.
    let hosts: BTreeSet<_> = holders.iter().map(|worker| worker.split('.').next()).collect();
    let took_over = holders.iter().flat_map(|worker| epochs(worker)).min().unwrap_or(u64::MAX);
    let came_before = |worker: &&String| epochs(worker).last().is_some_and(|last| *last < took_over);
    let earlier: Vec<&String> = members.iter().filter(came_before).collect();
    if hosts.len() == 1 && !earlier.is_empty() { earlier } else { stayed }
}

/// The epochs of the steps that a worker had computed and applied before an attempt at `at`.
fn epochs_taken_part_in(run: &Run, worker: &str, at: StepId) -> BTreeSet<u64> {
    let records = run.history_of(worker).into_iter().flat_map(|history| &run.histories[history].records);
    let epoch = |(_, record): &(u64, Record)| match record {
        Record::Applied(it) if !it.replayed && (it.epoch, it.step) < (at.epoch, at.step) => Some(it.epoch),
        _ => None,
    };
    records.filter_map(epoch).collect()
}

fn raised_on_the_named(run: &Run, number: u64, step: &Step, verdict: &mut Verdict) {
    let is_named = |error: &Seen<Mismatch>| {
        let (roster, worker) = (run.rosters.get(&error.epoch)?, run.histories[error.by].worker()?);
        Some(error.ranks.iter().any(|rank| roster.get(*rank as usize).is_some_and(|named| named == worker)))
    };
    if let Some(error) = step.not_raised.iter().find(|error| is_named(error) == Some(true)) {
        let message = format!("{} was named in a mismatch, and the error was not raised on it", run.label(error.by));
        verdict.broke(Promise::Mismatch, number, message);
    }
    let mut unnamed = step.raised.iter().filter(|error| is_named(error) == Some(false));
    if let Some(error) = unnamed.find(|error| mismatches_up_to(step, error) < 3) {
        let message = format!("a mismatch was raised on {}, which it doesn't name", run.label(error.by));
        verdict.broke(Promise::Mismatch, number, message);
    }
}

/// How many attempts of the step had ended in a mismatch, this one included. The third may be raised on all.
fn mismatches_up_to(step: &Step, error: &Seen<Mismatch>) -> usize {
    let told = |history: usize, epoch: u64| by(&step.mismatches, history).iter().filter(move |it| it.epoch == epoch);
    let earlier = step.mismatches.iter().filter(|other| other.epoch < error.epoch);
    let mut most_by_epoch = BTreeMap::new();
    for other in earlier {
        let most = most_by_epoch.entry(other.epoch).or_insert(0);
        *most = told(other.by, other.epoch).count().max(*most);
    }
    most_by_epoch.values().sum::<usize>() + told(error.by, error.epoch).filter(|it| it.at_us <= error.at_us).count()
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
            let agreed_step = match record {
                Record::Applied(applied) if !applied.replayed => applied.step,
                Record::Receipt(receipt) => receipt.step,
                Record::Offer(_) => {
                    wrong = None;
                    continue;
                }
                Record::Wrong(now) => {
                    wrong = Some(now);
                    continue;
                }
                _ => continue,
            };
            let Some(wrong) = wrong.take_if(|wrong| wrong.step == agreed_step) else { continue };
            if !all_wrong_alike(run, &run.steps[&wrong.step], wrong.epoch) {
                let (label, how, tensor) = (&history.birth.label, wrong.how, wrong.tensors.join(" / "));
                let is_committed =
                    run.chain.numbered(wrong.step).any(|it| it.epoch == wrong.epoch && it.is_committed());
                let outcome = if is_committed { "committed" } else { "agreed" };
                let message = format!("{label} was wrong about {tensor} ({how}), and the step was {outcome}");
                verdict.broke(Promise::Mismatch, wrong.step, message);
            }
        }
    }
}

/// What is amiss with one error, given who was really wrong.
fn flaw(error: &Mismatch, culprits: &[&Seen<Wrong>], outvoted: bool) -> Option<String> {
    let Mismatch { kind, tensor, ranks, tie, .. } = error;
    if culprits.is_empty() {
        return Some(format!("a mismatch error ({kind}, {tensor}) although nobody was wrong"));
    }
    if !culprits.iter().any(|wrong| wrong.tensors.contains(tensor) && kinds(wrong.how).contains(&kind.as_str())) {
        let (how, really) = (culprits[0].how, culprits[0].tensors.join(" / "));
        return Some(format!("an error about {tensor} ({kind}) for a mistake in {really} ({how})"));
    }
    let guilty = |rank: &u32| culprits.iter().any(|wrong| wrong.rank == *rank);
    // The runtime names all on a tie, and the innocent if they are outvoted.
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
