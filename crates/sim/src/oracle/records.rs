//! What the simulator saw of commit records: where each landed, which of them a fault took away, and what each
//! starting leader could have known. From that it decides whether two histories were beyond any design to prevent.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use instep_protocol::commit::{CommitRecord, Quorums, RecordId, Witnesses};
use instep_protocol::job_state::{Body, Cause, Dispute, JobState};
use instep_protocol::lineage::Ballot;
use instep_protocol::{AttemptId, DiskId, Epoch, JobId, Step, Time, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Violation, demand};
use crate::ledger::LedgerId;
use crate::storage::StoreId;

/// How long a lost member's replacement has to appear, before a sole survivor may be made to replay a step.
const SECOND_WORKER_AWAITED: Duration = Duration::from_secs(2);

const BEFORE_ANY_HOST: &str = "excused: a ledger rolled back to before any host, and none there";

/// The place whose records say what is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Authority {
    Ledger(LedgerId),
    Store(StoreId),
}

/// A commit record that an authority took.
pub struct Landing {
    pub authority: Authority,
    /// The ledger of the leader that wrote it.
    ledger: LedgerId,
    id: RecordId,
    pub ballot: Ballot,
    pub witnesses: Witnesses,
    /// The disks of all its sets, and its silent ones.
    named: Witnesses,
    /// The store that it names. It is not the authority if the record closes that.
    pub store: Option<StoreId>,
    state: Option<Step>,
    epoch_limit: Epoch,
    is_lost: bool,
}

/// The start of a term.
pub struct Takeover {
    /// The ballots of the terms that it builds on, and its own.
    pub lineage: Vec<Ballot>,
    /// The newest record in its ledger, in its store, and with each host that answered it or has followed it.
    pub evidence: Vec<Arc<CommitRecord>>,
    /// Enough hosts had answered, or none had to, or an operator had said to go on without them.
    pub had_quorum: bool,
    /// The index of its fence among the landings.
    pub fence: usize,
}

/// The term in which an attempt was opened.
#[derive(Clone, Copy)]
pub struct Origin {
    pub job: JobId,
    pub ballot: Ballot,
    /// The attempt that was agreed for the step before.
    pub parent: AttemptId,
}

#[derive(Default)]
pub struct Records {
    landings: Vec<Landing>,
    takeovers: FxHashMap<Ballot, Takeover>,
    origins: FxHashMap<AttemptId, Origin>,
    /// For each job, the next step when it last had several members.
    last_with_several: FxHashMap<JobId, Step>,
    /// The same, as it last was while an attempt was the newest and the job had one member at most.
    first_lone_steps: FxHashMap<AttemptId, Step>,
    /// The members of each attempt that have no vote.
    pub non_voters: FxHashSet<(AttemptId, WorkerId)>,
    /// The attempts that a ledger has had as agreed.
    agreed: FxHashSet<AttemptId>,
    /// Those after which a ledger has had neither a member that took part, nor a hash of the result.
    unknown_results: FxHashSet<AttemptId>,
    /// Those whose results were disputed while a ledger had nothing but a replay to say who was right.
    undecided_results: FxHashSet<AttemptId>,
    /// Those of whose results a leader has said that it has only one member's hash, after it had waited for another.
    unconfirmed_results: FxHashSet<AttemptId>,
    /// Those whose replay this worker was told to repeat, after a wait for another worker, while a ledger had no hash of the
    /// result and one veteran at most.
    /// With each, whether that ledger had forgotten how many members the step had.
    lone_replays: FxHashMap<(AttemptId, WorkerId), bool>,
    /// Those for which that has excused the load of a sound worker. Any later sound replay agrees with the one that it dropped.
    repeated_results: FxHashSet<AttemptId>,
    /// The claim of the leader that last ordered such a repetition.
    repeating_claims: FxHashMap<AttemptId, u64>,
    /// The attempts that a leader has released before its ledger had them.
    released: FxHashSet<AttemptId>,
    /// When each was first the last agreed attempt in a ledger.
    agreed_at: FxHashMap<AttemptId, Time>,
    /// Those after which a ledger has had this newcomer, only one veteran, and no hash of the result; and since when.
    unhashed_admissions: FxHashMap<(AttemptId, WorkerId), Time>,
    /// The last step that each term kept from before.
    kept: Vec<(Ballot, Option<Step>)>,
    /// For the hash of each initial state, the term that last saved it.
    founding_terms: FxHashMap<u64, Ballot>,
    /// For each step's attempt, the landings that named it before any worker had it reported.
    namings: FxHashMap<AttemptId, Vec<usize>>,
    /// And the disks that synced a record with it.
    syncs: FxHashMap<AttemptId, BTreeSet<DiskId>>,
    /// Authorities from which a fault has taken a record.
    damaged: BTreeSet<Authority>,
    /// The attempts of steps that are to be kept, and whose results a record has had the hash of.
    pub hashed_kept_steps: BTreeSet<AttemptId>,
}

/// The disks that a starting leader has heard.
#[derive(Default)]
pub struct Answers {
    pub heard: BTreeSet<DiskId>,
    /// Those whose processes have followed the job without restarting.
    pub unbroken: BTreeSet<DiskId>,
    /// Somebody knows something that the ledger lacks.
    pub is_ledger_behind: bool,
}

impl Answers {
    /// Whether the leader must go on. With a ledger that may be sound, it can't tell absent hosts from dead ones.
    pub fn are_enough(&self, quorums: &Quorums, copies: u32) -> bool {
        quorums.earlier.iter().chain([&quorums.witnesses]).filter(|set| !set.is_empty()).all(|set| {
            let away = set.difference(&self.heard).count();
            let tolerated = (copies as usize).min(set.len().div_ceil(2)) - 1;
            let has_majority = 2 * set.intersection(&self.unbroken).count() > set.len();
            away == 0 || (!self.is_ledger_behind && (away <= tolerated || has_majority))
        })
    }
}

impl Records {
    /// The attempts of a record's newest steps, for as long as `is_new` holds. Some may be only in its snapshot.
    fn newest_attempts(&self, record: &CommitRecord, is_new: impl Fn(Step, AttemptId) -> bool) -> Vec<AttemptId> {
        let parent = |attempt: &AttemptId| self.origins.get(attempt).map(|origin| origin.parent);
        let attempts = std::iter::successors(Some(record.position().attempt), parent);
        let steps = (1..=record.step.0).rev().map(Step).zip(attempts);
        steps.take_while(|(step, attempt)| is_new(*step, *attempt)).map(|(_, attempt)| attempt).collect()
    }

    /// Whether a store has taken a record with later steps than `record`, which no loss that it knows of has given up.
    pub fn has_stored_steps_after(&self, record: &CommitRecord) -> bool {
        let mut stored = self.landings.iter().filter(|it| matches!(it.authority, Authority::Store(_)));
        stored.any(|it| it.id.generation >= record.last_loss && it.state > Some(record.step))
    }

    pub fn has_agreed_successor(&self, attempt: AttemptId) -> bool {
        self.origins.iter().any(|(next, origin)| origin.parent == attempt && self.may_be_applied(*next))
    }

    /// A leader acts on this entry, and so has this state, before its ledger has answered.
    pub fn is_released(&mut self, state: &JobState, body: &Body) -> Result<(), Violation> {
        let is_plain_step = matches!(body, Body::Agree { step, proposal: None, .. } if !step.finishes.commit);
        demand!(
            is_plain_step && state.commit.store.is_some(),
            Saved,
            "a leader acts on {body:?} before its ledger has it"
        );
        let parent = self.origin(state.last_agreed).parent;
        demand!(self.is_agreed(parent), Saved, "step {} is released, and no ledger has the one before", state.agreed);
        let origin = Origin { job: state.commit.job, ballot: state.commit.ballot(), parent: state.last_agreed };
        self.origins.entry(state.attempt).or_insert(origin);
        self.released.insert(state.last_agreed);
        Ok(())
    }

    /// Whether a worker in `advance` may apply this attempt.
    pub fn may_be_applied(&self, attempt: AttemptId) -> bool {
        self.is_agreed(attempt) || self.released.contains(&attempt)
    }

    /// A ledger's entries add up to this.
    pub fn opens(&mut self, now: Time, state: &JobState) {
        if let Some(job) = state.job {
            let origin = Origin { job, ballot: state.commit.ballot(), parent: state.last_agreed };
            self.origins.entry(state.attempt).or_insert(origin);
            self.agreed.insert(state.last_agreed);
            if state.membership.len() >= 2 {
                self.last_with_several.insert(job, state.agreed.next());
            } else if let Some(first) = self.last_with_several.get(&job) {
                self.first_lone_steps.insert(state.last_agreed, *first);
            }
            let non_voters = state.trials.keys().filter(|worker| !crate::ledger::has_vote(state, **worker));
            self.non_voters.extend(non_voters.map(|worker| (state.attempt, *worker)));
            let has_hash = state.commit.result_hash.is_some_and(|saved| saved.attempt == state.last_agreed);
            let voters = state.membership.workers().filter(|worker| crate::ledger::has_vote(state, *worker));
            let veterans = voters.filter(|worker| !state.newcomers.contains(worker)).count();
            if !has_hash && veterans == 0 {
                self.unknown_results.insert(state.last_agreed);
            }
            // Not `JobState::must_replay`, or a mistake in that would be its own excuse.
            let has_nobody_to_ask = matches!(
                (state.dispute, veterans),
                (Dispute::Open | Dispute::Unconfirmed, 0 | 1) | (Dispute::Settled, 0)
            );
            let has_snapshot = state.commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.step == state.agreed);
            if !has_hash && !has_snapshot && has_nobody_to_ask {
                self.undecided_results.insert(state.last_agreed);
            }
            if !has_hash && !has_snapshot && veterans == 1 {
                for worker in &state.newcomers {
                    self.unhashed_admissions.entry((state.last_agreed, *worker)).or_insert(now);
                }
            }
            let agreed_at = *self.agreed_at.entry(state.last_agreed).or_insert(now);
            if state.cause == Some(Cause::Unconfirmed) && now >= agreed_at + SECOND_WORKER_AWAITED {
                self.unconfirmed_results.insert(state.last_agreed);
            }
            if let Some(Cause::LoneReplay(replay)) = state.cause
                && !has_hash
                && !has_snapshot
                && veterans < 2
                // No other worker is asked for its hash once two have differed.
                && (now >= agreed_at + SECOND_WORKER_AWAITED || state.dispute == Dispute::Open)
            {
                let epoch = state.step(state.agreed).map(|step| step.epoch);
                let is_forgotten = state.history.iter().all(|note| Some(note.epoch) != epoch);
                self.lone_replays.insert((state.last_agreed, replay.worker), is_forgotten);
                // Only the ledger had the hash of an earlier repetition, and this one doesn't know of that leader.
                let claim = state.claims.back().copied().unwrap_or_default();
                if self.repeating_claims.insert(state.last_agreed, claim).is_some_and(|it| !state.claims.contains(&it))
                {
                    self.repeated_results.remove(&state.last_agreed);
                }
            }
        }
    }

    pub fn has_undecided_result(&self, attempt: AttemptId) -> bool {
        self.undecided_results.contains(&attempt)
    }

    pub fn has_unconfirmed_result(&self, attempt: AttemptId) -> bool {
        self.unconfirmed_results.contains(&attempt)
    }

    /// Whether this worker was told to repeat a lone replay of the attempt, and is the first sound one to do so.
    pub fn take_lone_replay(&mut self, attempt: AttemptId, worker: WorkerId, members: usize) -> bool {
        let is_due = self.lone_replays.get(&(attempt, worker)).is_some_and(|is_forgotten| members > 1 || *is_forgotten);
        is_due && self.repeated_results.insert(attempt)
    }

    pub fn admitted_without_hash_at(&self, attempt: AttemptId, worker: WorkerId) -> Option<Time> {
        self.unhashed_admissions.get(&(attempt, worker)).copied()
    }

    /// `None` if the job had never had two members.
    pub fn first_lone_step(&self, attempt: AttemptId) -> Option<Step> {
        self.first_lone_steps.get(&attempt).copied()
    }

    pub fn origin(&self, attempt: AttemptId) -> Origin {
        *self.origins.get(&attempt).expect("an attempt takes effect only once it is in a ledger")
    }

    /// Returns the landing's index.
    pub fn lands(
        &mut self,
        authority: Authority,
        ledger: LedgerId,
        record: &CommitRecord,
        is_new: impl Fn(Step, AttemptId) -> bool,
    ) -> usize {
        let fence = record.lineage.current();
        if fence.sequence == record.id.sequence {
            self.kept.push((fence.ballot, fence.kept));
        }
        if let Some(initial) = record.snapshot.as_ref().filter(|it| it.step == Step(0) && fence.kept.is_none()) {
            self.founding_terms.insert(initial.state_hash, fence.ballot);
        }
        let last = record.position().attempt;
        if (record.kept.policy.wants(record.step) || record.kept.requested.contains(&record.step))
            && record.result_hash.is_some_and(|it| it.attempt == last)
        {
            self.hashed_kept_steps.insert(last);
        }
        for attempt in self.newest_attempts(record, is_new) {
            self.namings.entry(attempt).or_default().push(self.landings.len());
        }
        let silent = &record.quorums.silent;
        let mut before = self.landings.iter().rev().filter(|it| {
            fence.sequence == record.id.sequence
                || (it.ballot == fence.ballot && it.id.sequence.checked_add(1) == Some(record.id.sequence))
        });
        assert!(
            silent.is_empty() || before.any(|it| silent.is_subset(&it.named)),
            "a silent disk is not in the record before"
        );
        self.landings.push(Landing {
            named: record.quorums.all().flatten().chain(silent).copied().collect(),
            authority,
            ledger,
            id: record.id,
            ballot: record.ballot(),
            witnesses: record.quorums.witnesses.clone(),
            store: StoreId::of(record),
            state: record.state(),
            epoch_limit: record.epoch_limit,
            is_lost: false,
        });
        self.landings.len() - 1
    }

    pub fn begins(&mut self, ballot: Ballot, takeover: Takeover) {
        self.takeovers.insert(ballot, takeover);
    }

    pub fn has_begun(&self, ballot: Ballot) -> bool {
        self.takeovers.contains_key(&ballot)
    }

    /// Whether the fence of this term names the disk as a witness.
    pub fn is_first_witness(&self, ballot: Ballot, disk: DiskId) -> bool {
        self.takeovers.get(&ballot).is_some_and(|takeover| self.landings[takeover.fence].witnesses.contains(&disk))
    }

    /// A host that knew this record to be committed has gone on to follow that term.
    pub fn follows(&mut self, ballot: Ballot, committed: Arc<CommitRecord>) {
        if let Some(takeover) = self.takeovers.get_mut(&ballot) {
            takeover.evidence.push(committed);
        }
    }

    pub fn syncs(&mut self, disk: DiskId, record: &CommitRecord, is_new: impl Fn(Step, AttemptId) -> bool) {
        for attempt in self.newest_attempts(record, is_new) {
            self.syncs.entry(attempt).or_default().insert(disk);
        }
    }

    /// A fault takes these records from an authority.
    pub fn loses(&mut self, authority: Authority, is_lost: impl Fn(RecordId) -> bool) {
        for landing in self.landings.iter_mut().filter(|it| it.authority == authority && is_lost(it.id)) {
            landing.is_lost = true;
            self.damaged.insert(authority);
        }
    }

    /// A ledger has lost a record, perhaps only its copy of one in a store.
    pub fn note_rollback(&mut self, ledger: Authority) {
        self.damaged.insert(ledger);
    }

    /// Whether a fault has taken this record from the authority.
    pub fn is_lost(&self, authority: Authority, id: RecordId) -> bool {
        let is_it = |landing: &&Landing| landing.authority == authority && landing.id == id;
        self.has_lost(authority) && self.landings.iter().rfind(is_it).is_some_and(|landing| landing.is_lost)
    }

    pub fn has_lost(&self, authority: Authority) -> bool {
        self.damaged.contains(&authority)
    }

    /// The last to land, and the highest. They differ when a deposed leader has written to a restored ledger.
    pub fn newest(&self) -> impl Iterator<Item = &Landing> {
        self.landings.last().into_iter().chain(self.landings.iter().max_by_key(|landing| landing.id))
    }

    pub fn namings(&self, attempt: AttemptId) -> impl Iterator<Item = &Landing> {
        self.namings.get(&attempt).into_iter().flatten().map(|index| &self.landings[*index])
    }

    pub fn is_synced_by(&self, attempt: AttemptId, witnesses: &Witnesses) -> bool {
        !witnesses.is_empty() && self.syncs.get(&attempt).is_some_and(|disks| witnesses.is_subset(disks))
    }

    /// Whether the job has been left with nothing to compare a learner's state after this attempt with.
    pub fn has_unknown_result(&self, attempt: AttemptId) -> bool {
        self.unknown_results.contains(&attempt)
    }

    pub fn is_agreed(&self, attempt: AttemptId) -> bool {
        self.agreed.contains(&attempt)
    }

    /// Whether a record with this attempt has been in a store, or in a ledger and on all of its witnesses' disks.
    pub fn is_recorded(&self, attempt: AttemptId) -> bool {
        self.namings(attempt).any(|landing| {
            matches!(landing.authority, Authority::Store(_)) || self.is_synced_by(attempt, &landing.witnesses)
        })
    }

    /// Whether any authority has had a record with this step.
    pub fn has_recorded(&self, step: Step) -> bool {
        self.landings.iter().rev().any(|landing| landing.state >= Some(step))
    }

    /// The term that last made the initial state with this hash the job's.
    pub fn founding_term(&self, state_hash: u64) -> Option<Ballot> {
        self.founding_terms.get(&state_hash).copied()
    }

    /// Whether a fence after that of `founding` lacks the initial state of that term. It has kept nothing, or it goes on
    /// with another history.
    pub fn has_started_over_since(&self, founding: Ballot) -> bool {
        let since = self.kept.iter().skip_while(|(ballot, _)| *ballot != founding);
        let mut others = since.filter(|(ballot, _)| *ballot != founding);
        others.any(|(ballot, kept)| kept.is_none() || !self.descends(*ballot, founding))
    }

    /// Whether a term has begun with this as its last step, other than `known` and those that it builds on.
    pub fn has_new_term_after(&self, step: Step, known: Ballot) -> bool {
        self.kept.iter().any(|(ballot, kept)| *kept == Some(step) && !self.descends(known, *ballot))
    }

    /// Whether a term has begun without this attempt, other than one that the attempt's own builds on.
    pub fn is_dropped(&self, attempt: AttemptId, step: Step) -> bool {
        let own = self.origin(attempt).ballot;
        let mut others = self.kept.iter().filter(|(other, _)| !self.descends(own, *other));
        others.any(|(other, kept)| *kept < Some(step) || !self.descends(*other, own))
    }

    /// Whether a term that builds on the attempt's own has begun without it, and a store has lost that fence.
    pub fn is_dropped_by_lost_fence(&self, attempt: AttemptId, step: Step) -> bool {
        let own = self.origin(attempt).ballot;
        let later = self.kept.iter().filter(|(it, kept)| *kept < Some(step) && *it != own && self.descends(*it, own));
        let mut fences = later.map(|(ballot, _)| &self.landings[self.takeovers[ballot].fence]);
        fences.any(|fence| fence.is_lost && matches!(fence.authority, Authority::Store(_)))
    }

    /// Whether the term of `ballot` is that of `ancestor`, or builds on it.
    pub fn descends(&self, ballot: Ballot, ancestor: Ballot) -> bool {
        self.takeovers.get(&ballot).is_some_and(|takeover| takeover.lineage.contains(&ancestor))
    }

    /// Whether `record` builds on a takeover whose leader had a record with this snapshot, which no operator has given up.
    pub fn has_known_snapshot(&self, record: &CommitRecord, snapshot: u64) -> bool {
        let takeovers = record.lineage.fences().filter_map(|fence| self.takeovers.get(&fence.ballot));
        let mut evidence = takeovers.flat_map(|takeover| &takeover.evidence);
        evidence.any(|it| it.snapshot_id() == Some(snapshot) && it.id.generation >= record.last_loss)
    }

    pub fn began_before(&self, ballot: Ballot, other: Ballot) -> bool {
        let fence = |ballot| self.takeovers.get(&ballot).map(|takeover| takeover.fence);
        fence(ballot) < fence(other)
    }

    /// Whether a record's history has this attempt.
    fn includes(&self, record: &CommitRecord, attempt: AttemptId) -> bool {
        let parent = |attempt: &AttemptId| self.origins.get(attempt).map(|origin| origin.parent);
        let history = std::iter::successors(Some(record.position().attempt), parent);
        record.job == self.origin(attempt).job
            && history.take(record.step.0 as usize).any(|ancestor| ancestor == attempt)
    }

    /// Why the term of `ballot` could not know of the record `missed`, if that is so. `tells` picks the records that
    /// would have shown it.
    ///
    /// It takes three things at a takeover that `missed` doesn't build on. The authority lacked the record through no
    /// fault of the job's. Nothing that the leader could read had it. And the leader heard as many hosts as it must go
    /// on with when its authority is sound.
    fn why_unknown(
        &self,
        ballot: Ballot,
        missed: &Landing,
        tells: impl Fn(&CommitRecord) -> bool,
    ) -> Option<&'static str> {
        if self.has_begun_with_hosts_after(ballot, missed)
            && !self.takeovers[&ballot].evidence.iter().any(|it| tells(it))
        {
            return Some(BEFORE_ANY_HOST);
        }
        let own_terms = self.takeovers.get(&ballot)?.lineage.iter().filter(|it| !self.descends(missed.ballot, **it));
        own_terms.filter_map(|ballot| self.takeovers.get(ballot)).find_map(|takeover| {
            if !takeover.had_quorum || takeover.evidence.iter().any(|record| tells(record)) {
                return None;
            }
            let fence = &self.landings[takeover.fence];
            let was_rolled_back =
                if fence.authority == missed.authority { missed.is_lost } else { self.has_lost(fence.authority) };
            let has_witnesses = takeover.evidence.iter().any(|record| record.quorums.sets().next().is_some());
            let is_root = takeover.lineage.len() == 1;
            match fence.authority {
                _ if is_root && fence.store != missed.store => {
                    Some("excused: `init` was repeated under another --store")
                }
                Authority::Store(_) if was_rolled_back => Some("excused: a store rolled back, and no witness there"),
                Authority::Store(_) if fence.is_lost => Some("excused: a store lost the fence against a live leader"),
                Authority::Store(_) => None,
                Authority::Ledger(_) if fence.ledger != missed.ledger => Some("excused: two ledgers and a partition"),
                Authority::Ledger(_) if !was_rolled_back => None,
                Authority::Ledger(_) if has_witnesses => Some("excused: a ledger rolled back, and a stale quorum"),
                Authority::Ledger(_) => Some(BEFORE_ANY_HOST),
            }
        })
    }

    /// Whether the term of `ballot` rests on a leader that got the job's first witnesses only after a successor had
    /// written `missed`, and their ledger had lost that. Such a leader needs no takeover, since it has nobody to ask.
    fn has_begun_with_hosts_after(&self, ballot: Ballot, missed: &Landing) -> bool {
        let later = || self.landings.iter().skip_while(|it| !std::ptr::eq(*it, missed));
        let is_oblivious = |term: &Ballot| {
            let first = self.landings.iter().find(|it| self.descends(*term, it.ballot) && !it.witnesses.is_empty());
            self.descends(missed.ballot, *term)
                && first.is_some_and(|first| {
                    (first.ballot, first.authority) == (*term, missed.authority)
                        && later().any(|it| std::ptr::eq(it, first))
                })
        };
        matches!(missed.authority, Authority::Ledger(_))
            && missed.is_lost
            && !self.descends(ballot, missed.ballot)
            && self.takeovers.get(&ballot).is_some_and(|takeover| takeover.lineage.iter().any(is_oblivious))
    }

    /// The terms that opened an attempt or committed it.
    fn terms_of(&self, attempt: AttemptId) -> impl Iterator<Item = Ballot> {
        self.namings(attempt).map(|landing| landing.ballot).chain([self.origin(attempt).ballot])
    }

    /// Why the term of `ballot` could not know that this attempt was committed.
    fn why_step_unknown(&self, ballot: Ballot, attempt: AttemptId) -> Option<&'static str> {
        let tells = |record: &CommitRecord| self.includes(record, attempt);
        self.namings(attempt).find_map(|missed| self.why_unknown(ballot, missed, tells))
    }

    /// Why no design could have kept these two attempts from being committed for one step.
    pub fn excuse_for_steps(&self, first: AttemptId, second: AttemptId) -> Option<&'static str> {
        let one_way = |ours, theirs| self.terms_of(ours).find_map(|ballot| self.why_step_unknown(ballot, theirs));
        one_way(second, first).or_else(|| one_way(first, second))
    }

    /// Why some leader could not know that this attempt was committed.
    pub fn excuse_for_overlooking(&self, attempt: AttemptId) -> Option<&'static str> {
        let ballots = self.landings.iter().map(|landing| landing.ballot);
        ballots.rev().find_map(|ballot| self.why_step_unknown(ballot, attempt))
    }

    /// Why no design could have kept these two attempts from having one epoch number.
    pub fn excuse_for_epoch(&self, epoch: Epoch, first: AttemptId, second: AttemptId) -> Option<&'static str> {
        let one_way = |ours: AttemptId, theirs: AttemptId| {
            let (ours, theirs) = (self.origin(ours), self.origin(theirs));
            // A host that is welcomed twice brings the term's own record, which always reserves the epochs that it uses.
            let tells = |record: &CommitRecord| {
                record.job == ours.job && record.epoch_limit > epoch && record.ballot() != ours.ballot
            };
            let missed = self.landings.iter().find(|it| it.ballot == theirs.ballot && it.epoch_limit > epoch)?;
            self.why_unknown(ours.ballot, missed, tells)
        };
        one_way(second, first).or_else(|| one_way(first, second))
    }

    /// Why some term could not know of another's last steps.
    pub fn excuse_for_any_fork(&self) -> Option<&'static str> {
        let runs = || self.landings.chunk_by(|one, next| one.ballot == next.ballot);
        let terms = || runs().filter_map(|run| run.iter().max_by_key(|landing| landing.id));
        terms().filter(|missed| missed.state.is_some()).find_map(|missed| {
            let tells =
                |record: &CommitRecord| self.descends(record.ballot(), missed.ballot) && record.state() >= missed.state;
            let is_shared =
                |record: &CommitRecord| self.descends(missed.ballot, record.ballot()) && record.state() >= missed.state;
            terms().find_map(|ours| {
                // A host that restarts brings the term's own record, whose later steps are not the missed ones.
                let is_evidence = |record: &CommitRecord| {
                    self.descends(missed.ballot, record.ballot()) || record.ballot() != ours.ballot
                };
                self.why_unknown(ours.ballot, missed, |record| {
                    is_evidence(record) && (tells(record) || is_shared(record))
                })
            })
        })
    }

    /// Why the term of `ballot` could not know that the term of `missed` had begun.
    pub fn excuse_for_term(&self, ballot: Ballot, missed: Ballot) -> Option<&'static str> {
        let fence = &self.landings[self.takeovers.get(&missed)?.fence];
        self.why_unknown(ballot, fence, |record| self.descends(record.ballot(), missed))
    }
}
