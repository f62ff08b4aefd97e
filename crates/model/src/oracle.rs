//! The rules, judged from outside the machines: by what reaches the ledger, the disks and the workers.

use std::collections::{BTreeMap, BTreeSet};

use instep_protocol::commit::{CommitRecord, RecordId, Witnesses};
use instep_protocol::cursor::{Cursor, Samples};
use instep_protocol::job_state::{Body, Item, JobState};
use instep_protocol::piece::Location;
use instep_protocol::saved::AgreedStep;
use instep_protocol::{AttemptId, DiskId, HostId, Rank, Step};

use crate::keyed::Keyed;
use crate::ledger::Process;
use crate::site::Site;

/// What must hold in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Rule {
    /// Steps are agreed and committed in order, and none under two attempts, unless the first was given up.
    OneCommitAStep,
    /// A step is agreed only when every host that took part has its results.
    ResultsBeforeAgreement,
    /// A commit record names only what every replica host has synced, and a fence only what can be read back. Nobody
    /// is told that a record is committed until the ledger has it and every witness has synced it.
    SyncedBeforeCommit,
    /// Only the coordinator that appended the newest term appends anything else.
    DeposedLeadersAreFenced,
    /// Workers apply the committed steps in order and nothing else, and no attempt that they were told is void.
    VerdictsAreTheLedgers,
    /// The samples that went into agreed steps are exactly those that the cursor calls consumed, once each.
    SamplesMatchTheCursor,
    /// A new leader goes on at or after every step that was ever committed. It gives up an agreed step only if no
    /// host holds it.
    NoCommitIsLost,
}

/// What some path must reach, or the rules would hold for lack of a challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Sight {
    /// A deposed leader had every vote, and its agreement reached the ledger.
    AgreementFenced,
    /// A deposed leader had saved a step, and its commit record reached the ledger.
    CommitFenced,
    /// The leader appended while a standby's claim was on its way.
    ClaimOvertaken,
    /// A dead coordinator's append landed.
    LateAppend,
    /// A new leader's fence has a step that the ledger's last commit record lacked.
    StepRecovered,
    /// A new leader kept a step that was agreed and in no commit record.
    AgreedStepKept,
    /// A new leader gave such a step up.
    AgreedStepGivenUp,
    GradientsCarried,
    /// A step left a lost worker's samples owed.
    SamplesOwed,
    /// A commit record has fewer witnesses than there are hosts.
    WitnessDropped,
    /// A record has committed steps that are in no log.
    CommittedBySnapshot,
    /// A segment has followed such a record.
    LogResumed,
}

/// What a host or its worker does.
#[derive(Clone, Debug)]
pub enum Fact {
    Contributed(AttemptId, Rank, Samples),
    Applied {
        attempt: AttemptId,
        step: Step,
        onto: Step,
    },
    /// A worker in `advance` has applied a step, which need only be agreed.
    Advanced {
        attempt: AttemptId,
        step: Step,
        onto: Step,
    },
    Receipt(AttemptId, Step),
    Refused(AttemptId),
    Carried,
    RecordSynced(DiskId, RecordId),
}

/// A commit record that the ledger has taken. It is committed once no witness is awaited.
#[derive(Clone, Debug, Hash)]
struct Recorded {
    step: Step,
    awaited: Witnesses,
}

/// It remembers what a ledger that is rolled back does not.
#[derive(Clone, Debug, Default, Hash)]
pub struct Oracle {
    /// The agreed attempts by step, from 1.
    agreed: Vec<AttemptId>,
    committed: Step,
    newest: Keyed<CommitRecord>,
    records: BTreeMap<RecordId, Recorded>,
    leader: Option<Process>,
    contributions: BTreeMap<(AttemptId, Rank), Samples>,
    refused: BTreeSet<AttemptId>,
    pub broken: BTreeSet<Rule>,
}

impl Oracle {
    pub fn agreed(&self) -> Step {
        Step(self.agreed.len() as u64)
    }

    pub fn committed(&self) -> Step {
        self.committed
    }

    /// The author of the newest claim.
    pub fn leader(&self) -> Option<Process> {
        self.leader
    }

    fn require(&mut self, rule: Rule, holds: bool) {
        self.broken.extend((!holds).then_some(rule));
    }

    pub fn observe(&mut self, fact: &Fact) {
        match *fact {
            Fact::Contributed(attempt, rank, ref samples) => {
                self.contributions.insert((attempt, rank), samples.clone());
            }
            Fact::Applied { attempt, step, onto } => {
                let is_committed = self.agreed.get(onto.0 as usize) == Some(&attempt) && step <= self.committed;
                self.require(Rule::VerdictsAreTheLedgers, is_committed && step == onto.next());
            }
            Fact::Advanced { attempt, step, onto } => {
                let is_agreed = self.agreed.get(onto.0 as usize) == Some(&attempt);
                self.require(Rule::VerdictsAreTheLedgers, is_agreed && step == onto.next());
            }
            Fact::Receipt(attempt, step) => self.observe(&Fact::Applied { attempt, step, onto: Step(step.0 - 1) }),
            Fact::Refused(attempt) => {
                self.require(Rule::VerdictsAreTheLedgers, !self.agreed.contains(&attempt));
                self.refused.insert(attempt);
            }
            Fact::Carried => {}
            Fact::RecordSynced(disk, id) => {
                let Some(record) = self.records.get_mut(&id) else { return };
                if record.awaited.remove(&disk) && record.awaited.is_empty() {
                    self.committed = self.committed.max(record.step);
                }
            }
        }
    }

    /// A leader tells hosts that this record is committed.
    pub fn observe_announcement(&mut self, id: RecordId) {
        let is_committed = self.records.get(&id).is_some_and(|record| record.awaited.is_empty());
        self.require(Rule::SyncedBeforeCommit, is_committed);
    }

    /// The ledger has taken an item.
    pub fn observe_item(&mut self, author: Process, item: &Item, sites: &[Keyed<Site>]) {
        if matches!(item, Item::Entry(entry) if matches!(entry.body, Body::Term { .. })) {
            self.leader = Some(author);
        }
        self.require(Rule::DeposedLeadersAreFenced, self.leader == Some(author));
        match item {
            Item::Entry(entry) => match &entry.body {
                Body::Agree { step, .. } => self.observe_agreement(step, sites),
                Body::Commit(update) => {
                    let segments = update.segments.iter().flat_map(|segment| segment.locations());
                    let slices = update.snapshot.iter().flat_map(|snapshot| snapshot.manifest.locations());
                    for piece in segments.chain(slices) {
                        let copies = synced_copies(&piece, sites);
                        self.require(Rule::SyncedBeforeCommit, copies > 0 && copies == piece.replicas.len());
                    }
                    self.require(Rule::OneCommitAStep, update.segments.iter().all(|it| it.last > self.newest.step));
                    self.observe_record(self.newest.updated(update), sites);
                }
                _ => {}
            },
            Item::Checkpoint(state) => self.observe_fence(state, sites),
        }
    }

    fn observe_agreement(&mut self, step: &AgreedStep, sites: &[Keyed<Site>]) {
        let mut members = sites.iter().filter(|site| site.summed.contains(&step.attempt));
        let is_held = members.all(|site| site.results.contains(&step.attempt));
        self.require(Rule::ResultsBeforeAgreement, is_held && !step.rounds.is_empty());
        if step.step != self.agreed().next() {
            return self.require(Rule::OneCommitAStep, false);
        }
        self.require(Rule::VerdictsAreTheLedgers, !self.refused.contains(&step.attempt));
        self.agreed.push(step.attempt);
        self.require_cursor(&step.cursor);
    }

    fn observe_fence(&mut self, state: &JobState, sites: &[Keyed<Site>]) {
        let given_up = self.agreed.split_off(self.agreed.len().min(state.agreed.0 as usize));
        let is_held = |attempt| sites.iter().any(|site| site.results.contains(attempt));
        self.require(Rule::NoCommitIsLost, state.commit.step >= self.committed && !given_up.iter().any(is_held));
        self.require(Rule::OneCommitAStep, state.agreed == self.agreed());
        state.pending.iter().for_each(|step| self.require_agreed(step));
        self.require_cursor(&state.cursor);
        self.observe_record(CommitRecord::clone(&state.commit), sites);
    }

    fn observe_record(&mut self, record: CommitRecord, sites: &[Keyed<Site>]) {
        self.require(Rule::SyncedBeforeCommit, record.needed().all(|piece| synced_copies(&piece, sites) > 0));
        let logged = Vec::from_iter(record.log.iter().flat_map(|segment| &segment.steps));
        logged.iter().for_each(|step| self.require_agreed(step));
        let covered = record.snapshot.as_ref().map_or(0, |snapshot| snapshot.step.0);
        let replayed = logged.iter().map(|step| step.step.0).filter(|step| *step > covered);
        self.require(Rule::OneCommitAStep, replayed.eq(covered + 1..=record.step.0));
        self.records.insert(record.id, Recorded { step: record.step, awaited: record.quorums.witnesses.clone() });
        self.newest = Keyed::new(record);
    }

    fn require_agreed(&mut self, step: &AgreedStep) {
        self.require(Rule::OneCommitAStep, self.agreed.get(step.step.0 as usize - 1) == Some(&step.attempt));
    }

    /// `cursor` is said to be the one after the last agreed step.
    fn require_cursor(&mut self, cursor: &Cursor) {
        let summed = self.contributions.iter().filter(|((attempt, _), _)| self.agreed.contains(attempt));
        let mut consumed: Vec<u64> = summed.flat_map(|(_, samples)| samples.iter()).collect();
        consumed.sort_unstable();
        let claimed = (0..cursor.next).filter(|sample| !cursor.owed.iter().any(|owed| owed == *sample));
        self.require(Rule::SamplesMatchTheCursor, claimed.eq(consumed));
    }
}

/// How many of a piece's replica hosts have synced it.
fn synced_copies(piece: &Location, sites: &[Keyed<Site>]) -> usize {
    let has = |host: &&HostId| sites[host.disk as usize].disk.pieces.contains(&piece.key);
    piece.replicas.iter().filter(has).count()
}
