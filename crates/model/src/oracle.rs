//! The rules, judged from outside the machines: by what reaches the ledger, the disks and the workers.

use std::collections::{BTreeMap, BTreeSet};

use instep_protocol::cursor::{Cursor, Samples};
use instep_protocol::piece::PieceKey;
use instep_protocol::record::{Body, Item};
use instep_protocol::saved::Commit;
use instep_protocol::{AttemptId, HostId, Rank, Step};

use crate::ledger::Process;

/// What must hold in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Rule {
    /// Steps are committed in order, and none under two attempts.
    OneCommitAStep,
    /// A leader commits only what every keeper has synced; a cold one only what can be read back.
    SyncedBeforeCommit,
    /// Only the coordinator that appended the newest term appends anything else.
    DeposedLeadersAreFenced,
    /// Workers apply the ledger's commits in order and nothing else, and no attempt that they were told is void.
    VerdictsAreTheLedgers,
    /// The samples that went into committed steps are exactly those that the cursor calls consumed, once each.
    SamplesMatchTheCursor,
    /// A cold leader goes on at or after every step that was ever committed.
    NoCommitIsLost,
}

/// What some path must reach, or the rules would hold for lack of a challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Sight {
    /// A deposed leader had every vote, and its commit reached the ledger.
    CommitFenced,
    /// The leader appended while a standby's claim was on its way.
    ClaimOvertaken,
    /// A dead coordinator's append landed.
    LateAppend,
    /// A cold leader committed a step that the ledger lacked.
    StepRecovered,
    GradientsCarried,
    /// A commit left a lost worker's samples owed.
    SamplesOwed,
    /// A cold leader committed an attempt that was void, after the ledger's entry and all who had heard it were lost.
    /// A sealed and logged attempt looks the same on the disks whether it was reported or refused.
    RefusalForgotten,
}

/// What a worker does.
#[derive(Clone, Debug)]
pub enum Fact {
    Contributed(AttemptId, Rank, Samples),
    Applied { attempt: AttemptId, step: Step, onto: Step },
    Refused(AttemptId),
    Carried,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Oracle {
    /// By step, from 1. It remembers what a ledger that goes back does not.
    commits: Vec<AttemptId>,
    leader: Option<Process>,
    contributions: BTreeMap<(AttemptId, Rank), Samples>,
    refused: BTreeSet<AttemptId>,
    forgotten: BTreeSet<AttemptId>,
    consumed: Vec<u64>,
    pub broken: BTreeSet<Rule>,
}

impl Oracle {
    pub fn committed(&self) -> Step {
        Step(self.commits.len() as u64)
    }

    /// Every worker is dead, and by the ledger `open` is the open attempt. So nobody knows of its refusal, or a later.
    pub fn forget_refusals(&mut self, open: AttemptId) {
        (self.refused, self.forgotten) = self.refused.iter().partition(|attempt| attempt.index < open.index);
    }

    pub fn has_committed_a_forgotten_refusal(&self) -> bool {
        self.commits.iter().any(|attempt| self.forgotten.contains(attempt))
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
                let committed = self.commits.get(onto.0 as usize) == Some(&attempt);
                self.require(Rule::VerdictsAreTheLedgers, committed && step == onto.next());
            }
            Fact::Refused(attempt) => {
                self.require(Rule::VerdictsAreTheLedgers, !self.commits.contains(&attempt));
                self.refused.insert(attempt);
            }
            Fact::Carried => {}
        }
    }

    /// The ledger has taken an item. `has` says whether a host has synced a piece.
    pub fn observe_item(&mut self, author: Process, item: &Item, has: impl Fn(HostId, PieceKey) -> bool) {
        if matches!(item, Item::Entry(entry) if matches!(entry.body, Body::Term { .. })) {
            self.leader = Some(author);
        }
        self.require(Rule::DeposedLeadersAreFenced, self.leader == Some(author));
        match item {
            Item::Entry(entry) => {
                let Body::Commit { commit, .. } = &entry.body else { return };
                let synced = commit.shards().all(|shard| {
                    let saved = |keeper: &HostId| has(*keeper, shard.key) && has(*keeper, commit.seal_key());
                    !shard.keepers.is_empty() && shard.keepers.iter().all(saved)
                });
                self.require(Rule::SyncedBeforeCommit, synced && !commit.rounds.is_empty());
                self.observe_commit(commit);
            }
            Item::Checkpoint(record) => {
                for commit in &record.log {
                    let readable =
                        commit.shards().all(|shard| shard.keepers.iter().any(|keeper| has(*keeper, shard.key)));
                    self.require(Rule::SyncedBeforeCommit, readable);
                    self.observe_commit(commit);
                }
                self.require(Rule::NoCommitIsLost, record.committed >= self.committed());
                self.require_cursor(record.committed, &record.cursor);
            }
        }
    }

    fn observe_commit(&mut self, commit: &Commit) {
        if commit.step != self.committed().next() {
            let same = self.commits.get(commit.step.0 as usize - 1) == Some(&commit.attempt);
            return self.require(Rule::OneCommitAStep, same);
        }
        self.require(Rule::VerdictsAreTheLedgers, !self.refused.contains(&commit.attempt));
        self.commits.push(commit.attempt);
        let summed = self.contributions.iter().filter(|((attempt, _), _)| *attempt == commit.attempt);
        self.consumed.extend(summed.flat_map(|(_, samples)| samples.iter()));
        self.consumed.sort_unstable();
        self.require_cursor(commit.step, &commit.cursor);
    }

    fn require_cursor(&mut self, step: Step, cursor: &Cursor) {
        let claimed = (0..cursor.next).filter(|sample| !cursor.owed.iter().any(|owed| owed == *sample));
        self.require(
            Rule::SamplesMatchTheCursor,
            step != self.committed() || claimed.eq(self.consumed.iter().copied()),
        );
    }
}
