//! Choosing the commit record to go on from, among those of the store, the ledger and the hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use crate::commit::{CommitRecord, RecordId};
use crate::lineage::Fence;
use crate::{DiskId, JobId, Step};

/// A commit record that somebody has.
#[derive(Clone, Debug)]
pub struct Sighting {
    pub record: Arc<CommitRecord>,
    /// The newest step of its history that anyone knows to be committed.
    pub committed: Option<Step>,
    /// Who had it first, for messages.
    pub source: String,
    /// Neither a ledger nor a host has been found to have it.
    is_only_in_store: bool,
    /// The disks of the hosts that have followed its leader.
    followers: BTreeSet<DiskId>,
}

impl Sighting {
    /// Whether an operator has given this record up, by a loss that `newest` builds on.
    ///
    /// A loss gives up only what absent hosts knew. But a host that was there may have gone over to a later term on
    /// another ledger before the loss reached it, and what it has committed there was never offered to the operator.
    fn is_given_up_by(&self, newest: &CommitRecord) -> bool {
        let has_overtaken =
            self.record.id.term > newest.id.term && !self.followers.is_disjoint(&newest.quorums.witnesses);
        self.record.id.generation < newest.last_loss && !has_overtaken
    }
}

impl fmt::Display for Sighting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CommitRecord { id, step, .. } = &*self.record;
        write!(f, "{} has step {step} from term {} (record {}, {:016x})", self.source, id.term, id.sequence, id.hash)
    }
}

/// Two records that each have committed steps which the other contradicts. `instep recover` keeps the first: the one on
/// the ledger's history if only one is and no later loss has replaced the ledger's record, and otherwise the newer.
#[derive(Clone, Debug)]
pub struct Fork(pub Sighting, pub Sighting);

#[derive(Clone, Debug, Default)]
pub struct Sightings(BTreeMap<(JobId, RecordId), Sighting>);

impl Sightings {
    pub fn add(&mut self, record: &Arc<CommitRecord>, committed: Option<Step>, source: &str) {
        let sighting = self.entry(record, source);
        sighting.committed = sighting.committed.max(committed);
        sighting.is_only_in_store = false;
    }

    /// Adds a record whose term a host has followed.
    pub fn add_followed(&mut self, record: &Arc<CommitRecord>, committed: Option<Step>, source: &str, disk: DiskId) {
        self.add(record, committed, source);
        self.entry(record, source).followers.insert(disk);
    }

    /// A record whose hosts may have told their workers that a step of `chosen` is refused.
    pub fn refusing(&self, chosen: &CommitRecord) -> Option<&Sighting> {
        self.of(chosen.job).find(|it| !it.followers.is_empty() && it.record.may_have_refused_step_of(chosen))
    }

    /// Adds a record that was read from the store.
    pub fn add_stored(&mut self, record: &Arc<CommitRecord>) {
        self.entry(record, "the store");
    }

    fn entry(&mut self, record: &Arc<CommitRecord>, source: &str) -> &mut Sighting {
        self.0.entry((record.job, record.id)).or_insert_with(|| Sighting {
            record: record.clone(),
            committed: record.confirmed,
            source: source.into(),
            is_only_in_store: true,
            followers: BTreeSet::new(),
        })
    }

    /// Whether a deposed leader put this record where the store had lost its successor's fence. Receipts wait for the
    /// ledger and are given by hosts, so it has none. The successor, though, may have refused its steps.
    fn is_late_put(&self, sighting: &Sighting) -> bool {
        let RecordId { term, sequence, .. } = sighting.record.id;
        let mut fences = self.of(sighting.record.job).flat_map(|other| other.record.lineage.fences());
        sighting.is_only_in_store && fences.any(|fence| fence.sequence == sequence && fence.ballot.term > term)
    }

    pub fn any_job(&self) -> Option<JobId> {
        self.0.keys().next().map(|(job, _)| *job)
    }

    /// The job's records, newest first.
    pub fn of(&self, job: JobId) -> impl Iterator<Item = &Sighting> {
        self.0.values().rev().filter(move |sighting| sighting.record.job == job)
    }

    /// The chosen record, with the newest snapshot of its history in its store.
    ///
    /// It may be the fence of a leader that went on from an older record, since the store had lost the one with a new
    /// snapshot. The snapshot that it names has then been released, and is probably deleted.
    pub fn with_newest_snapshot(&self, chosen: &CommitRecord) -> CommitRecord {
        let mut record = chosen.clone();
        for Sighting { record: other, .. } in self.of(chosen.job) {
            let Some((ours, theirs)) = record.snapshot.as_ref().zip(other.snapshot.as_ref()) else { continue };
            let is_beside =
                other.store.is_some() && (&other.store, other.id.generation) == (&chosen.store, chosen.id.generation);
            let is_shared = other.lineage.shared_with(&chosen.lineage).includes(Some(theirs.step));
            if is_beside && is_shared && ours.step < theirs.step && theirs.step <= chosen.step {
                record.snapshot = Some(theirs.clone());
                record.kept.clone_from(&other.kept);
                record.keep_from = record.keep_from.max(other.keep_from);
                record.log.retain(|segment| segment.last > record.keep_from);
            }
        }
        record
    }

    /// The record that has every step that was committed since the last accepted loss. `None` if the job has no record.
    ///
    /// | an older record has | then |
    /// | --- | --- |
    /// | no committed step that the newest lacks | the newest is chosen |
    /// | the number of a later term's fence, and only the store has it | it was never committed, and doesn't count |
    /// | all the steps of the newest, and more that are committed | the older one is chosen: the newest is the fence of a leader that didn't hear of it |
    /// | another initial state than the newest, and no committed step | the newest is chosen |
    /// | another initial state and committed steps, while the newest has no step | the older one is chosen |
    /// | a committed step that the newest lacks, and lacks one of the newest's | there are two histories |
    ///
    /// A newer generation replaces all older ones, unless it was begun without the record that the `ledger` has.
    pub fn choose(&self, job: JobId, ledger: Option<RecordId>) -> Option<Result<&Sighting, Box<Fork>>> {
        let ledger = ledger.and_then(|id| self.0.get(&(job, id)));
        let newest_first = || self.of(job).filter(|sighting| !self.is_late_put(sighting));
        let newest = newest_first().next()?;
        let choice = match ledger {
            Some(ledger) if was_decided_elsewhere(&newest.record, ledger) => {
                Err(Box::new(Fork(newest.clone(), ledger.clone())))
            }
            // An operator has given up the ledger's history, so it has no say in which of two later ones comes first.
            Some(ledger) if ledger.record.id.generation < newest.record.last_loss => {
                return choose_among(newest_first());
            }
            _ => choose_among(newest_first())?,
        };
        let (Err(fork), Some(ledger)) = (&choice, ledger) else { return Some(choice) };
        let continues_ledger = |sighting: &&Sighting| sighting.record.contains(&ledger.record, ledger.committed);
        match choose_among(newest_first().filter(continues_ledger)) {
            Some(Ok(ours)) if !continues_ledger(&&fork.0) => Some(Err(Box::new(Fork(ours.clone(), fork.0.clone())))),
            _ => Some(choice),
        }
    }
}

fn choose_among<'a>(mut newest_first: impl Iterator<Item = &'a Sighting>) -> Option<Result<&'a Sighting, Box<Fork>>> {
    let mut chosen = newest_first.next()?;
    // A closing record begins a generation even if it is never committed, so only a loss outranks earlier steps.
    let newest = &chosen.record;
    for other in newest_first.filter(|other| !other.is_given_up_by(newest)) {
        if chosen.record.contains(&other.record, other.committed) {
            continue;
        }
        if !other.record.contains(&chosen.record, chosen.record.state()) {
            // An initial state is no step, and nobody has a receipt for it.
            if other.committed == Some(Step(0)) {
                continue;
            }
            if chosen.record.step > Step(0) {
                return Some(Err(Box::new(Fork(chosen.clone(), other.clone()))));
            }
        }
        chosen = other;
    }
    Some(Ok(chosen))
}

/// Whether `newer` gives up committed steps of the ledger by a decision that was taken on another ledger, such as an
/// `instep recover` on one host's directory. A fence is numbered above every record that its leader knew of. An initial
/// state is no step, so a ledger that has nothing more has nothing to lose. Nor has one whose deposed leader wrote more
/// records but no step that its successor didn't keep: the operator was asked about all of those.
fn was_decided_elsewhere(newer: &CommitRecord, ledger: &Sighting) -> bool {
    let ours = &ledger.record;
    let is_unknown = |fence: &&Fence| !ours.lineage.fences().any(|known| known == *fence);
    let branch = newer.lineage.fences().rev().take_while(is_unknown).last();
    let succeeds_ours = newer.lineage.fences().any(|fence| fence.ballot == ours.ballot());
    let kept_all = |fence: &Fence| succeeds_ours && fence.kept >= ours.state();
    newer.id.generation > ours.id.generation
        && ours.step > Step(0)
        && !newer.contains(ours, ledger.committed)
        && branch.is_some_and(|fence| !kept_all(fence) && fence.sequence < ours.id.sequence)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit::{CommitUpdate, StoreChange};
    use crate::lineage::Ballot;
    use crate::{Generation, Term};

    /// A record of a new term, which keeps the steps of `parent` and goes on to `step`.
    fn next_term(parent: &CommitRecord, generation: u32, term: u64, step: u64) -> Arc<CommitRecord> {
        let fence = Fence { ballot: Ballot { term: Term(term), nonce: term }, sequence: term, kept: parent.state() };
        let (step, snapshot) = (Step(step), Some(Arc::default()));
        let last_loss = Generation(generation);
        Arc::new(CommitRecord { step, confirmed: Some(step), snapshot, last_loss, ..parent.fenced(last_loss, fence) })
    }

    fn later(record: &CommitRecord, step: u64, confirmed: u64) -> Arc<CommitRecord> {
        let id = RecordId { sequence: record.id.sequence + step, ..record.id };
        Arc::new(CommitRecord { id, step: Step(step), confirmed: Some(Step(confirmed)), ..record.clone() })
    }

    /// The step of the chosen record, or `None` for two histories.
    fn choice(records: &[&Arc<CommitRecord>]) -> Option<u64> {
        let mut sightings = Sightings::default();
        records.iter().for_each(|record| sightings.add(record, None, ""));
        sightings.choose(JobId(0), None).unwrap().ok().map(|chosen| chosen.record.step.0)
    }

    #[test]
    fn each_row_of_the_table() {
        let first = next_term(&CommitRecord::default(), 1, 1, 20);
        assert_eq!(choice(&[&first, &next_term(&first, 1, 2, 30)]), Some(30));
        assert_eq!(choice(&[&later(&first, 100, 100), &next_term(&first, 1, 2, 20)]), Some(100));
        assert_eq!(choice(&[&later(&first, 100, 100), &next_term(&first, 1, 2, 21)]), None);
    }

    #[test]
    fn another_initial_state_is_no_second_history() {
        let created = next_term(&CommitRecord::default(), 1, 1, 0);
        let created = CommitRecord { snapshot: None, confirmed: None, ..(*created).clone() };
        let steps = |old, new| choice(&[&next_term(&created, 1, 2, old), &next_term(&created, 1, 3, new)]);
        assert_eq!([steps(0, 27), steps(27, 0), steps(0, 0), steps(1, 27)], [Some(27), Some(27), Some(0), None]);
    }

    #[test]
    fn a_ledger_with_only_another_initial_state_yields_to_a_later_loss() {
        let created = CommitRecord::default().fenced(Generation(1), Fence::default());
        let stale = Arc::new(CommitRecord { snapshot: Some(Arc::default()), ..(*later(&created, 0, 0)).clone() });
        let after_loss = next_term(&next_term(&created, 1, 2, 0), 2, 5, 1);
        // Its leader woke up, and numbered its records past the fence that it had missed.
        let id = RecordId { sequence: 4, ..stale.id };
        for (step, is_fork) in [(0, false), (1, true)] {
            let ledger = Arc::new(CommitRecord { id, ..(*later(&stale, step, step)).clone() });
            let mut sightings = Sightings::default();
            [&ledger, &after_loss].iter().for_each(|record| sightings.add(record, None, ""));
            assert_eq!(sightings.choose(JobId(0), Some(id)).unwrap().is_err(), is_fork);
        }
    }

    #[test]
    fn a_deposed_leaders_records_contradict_a_later_loss_only_if_its_successor_did_not_keep_their_steps() {
        let first = next_term(&CommitRecord::default(), 1, 1, 4);
        let mut cut = (*next_term(&first, 1, 2, 5)).clone();
        cut.truncate(None);
        let after_loss = next_term(&cut, 2, 7, 8);
        for (step, is_fork) in [(4, false), (5, true)] {
            let ledger = later(&first, step, step);
            let mut sightings = Sightings::default();
            [&ledger, &after_loss].iter().for_each(|record| sightings.add(record, None, ""));
            assert_eq!(sightings.choose(JobId(0), Some(ledger.id)).unwrap().is_err(), is_fork);
        }
    }

    #[test]
    fn a_record_in_the_place_of_a_later_fence_counts_only_if_more_than_the_store_has_it() {
        let first = next_term(&CommitRecord::default(), 1, 1, 0);
        let fence = next_term(&first, 1, 2, 0);
        let chosen = |stored: &Arc<CommitRecord>, has_witness: bool| {
            let mut sightings = Sightings::default();
            sightings.add(&fence, None, "a host");
            sightings.add_stored(stored);
            if has_witness {
                sightings.add(stored, None, "the ledger");
            }
            sightings.choose(JobId(0), None).unwrap().unwrap().record.step.0
        };
        let (in_its_place, beyond) = (later(&first, 1, 1), later(&first, 2, 2));
        assert_eq!(in_its_place.id.sequence, fence.id.sequence);
        assert_eq!([chosen(&in_its_place, false), chosen(&in_its_place, true), chosen(&beyond, false)], [0, 1, 2]);
    }

    #[test]
    fn of_two_histories_the_ledgers_comes_first() {
        let first = next_term(&CommitRecord::default(), 1, 1, 20);
        let (ours, stray) = (later(&first, 100, 100), next_term(&first, 1, 2, 40));
        let mut sightings = Sightings::default();
        [&first, &ours, &stray].iter().for_each(|record| sightings.add(record, None, ""));
        let steps = |ledger| {
            let fork = sightings.choose(JobId(0), ledger).unwrap().unwrap_err();
            (fork.0.record.step.0, fork.1.record.step.0)
        };
        assert_eq!(steps(Some(ours.id)), (100, 40));
        assert_eq!([steps(Some(stray.id)), steps(Some(first.id)), steps(None)], [(40, 100); 3]);
    }

    #[test]
    fn a_ledger_from_before_two_losses_does_not_choose_between_them() {
        let ledger = next_term(&CommitRecord::default(), 1, 1, 20);
        let kept_all = next_term(&ledger, 2, 2, 20);
        let mut cut = (*ledger).clone();
        cut.truncate(None);
        let began_again = next_term(&cut, 2, 3, 7);
        let mut sightings = Sightings::default();
        [&ledger, &kept_all, &began_again].iter().for_each(|record| sightings.add(record, None, ""));
        let fork = sightings.choose(JobId(0), Some(ledger.id)).unwrap().unwrap_err();
        assert_eq!(fork.0.record, began_again);
    }

    #[test]
    fn a_record_that_was_never_committed_is_no_second_history() {
        let first = next_term(&CommitRecord::default(), 1, 1, 20);
        assert_eq!(choice(&[&later(&first, 21, 20), &next_term(&first, 1, 2, 30)]), Some(30));
    }

    #[test]
    fn a_closing_record_that_a_rollback_undid_does_not_outrank_later_steps() {
        let first = next_term(&CommitRecord::default(), 1, 1, 20);
        let closing = first.updated(&CommitUpdate { store: StoreChange::Move(None), ..CommitUpdate::default() });
        assert_eq!(choice(&[&Arc::new(closing), &next_term(&first, 1, 2, 30)]), Some(30));
    }

    #[test]
    fn a_loss_spares_only_what_one_of_its_own_witnesses_has_from_a_later_term() {
        let first = next_term(&CommitRecord::default(), 1, 1, 20);
        let mut loss = (*next_term(&first, 2, 3, 20)).clone();
        loss.quorums.witnesses = [1].into();
        for (term, disk, chosen) in [(4, 1, 30), (4, 2, 20), (2, 1, 20)] {
            let mut sightings = Sightings::default();
            sightings.add(&Arc::new(loss.clone()), None, "the ledger");
            sightings.add_followed(&next_term(&first, 1, term, 30), None, "a host", disk);
            assert_eq!(sightings.choose(JobId(0), Some(loss.id)).unwrap().unwrap().record.step, Step(chosen));
        }
    }

    #[test]
    fn steps_of_an_earlier_generation_never_come_back() {
        let first = next_term(&CommitRecord::default(), 1, 1, 20);
        assert_eq!(choice(&[&later(&first, 400, 400), &next_term(&first, 2, 2, 25)]), Some(25));
    }
}
