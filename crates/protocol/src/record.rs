//! The ledger's entries, and the record that they add up to.
//!
//! Coordinators and agents fold the same entries into the same record. The open attempt, its members and their
//! samples are a pure function of it, so no message opens or voids an attempt: an entry does.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::cursor::{Cursor, Deal, Pace};
use crate::membership::{HostInfo, Limits, Membership, Proposal};
use crate::mismatch::Mismatch;
use crate::saved::{Commit, Manifest, RoundPlan};
use crate::{AttemptId, Epoch, HostId, JobId, Step, Term, WorkerId, encode};

/// Removed hosts whose last verdict is kept: twice the largest fleet. Any older one is told that it is unknown.
const FAREWELLS: usize = 2048;
/// Epochs whose reasons are kept for `instep status`.
const HISTORY: usize = 32;

/// What the ledger stores.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Item {
    Entry(Entry),
    /// The whole record, which lets all before it go.
    Checkpoint(Box<Record>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The entry before, which chains them by hash.
    pub parent: AttemptId,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    /// A new leader. One that starts `cold` can't trust the ledger to be whole, and leaves the open attempt in doubt
    /// until it has asked the hosts.
    Term {
        leader: String,
        nonce: u64,
        limits: Limits,
        cold: bool,
    },
    Propose(Proposal),
    /// With the joins and departures that waited for it, and the hosts that follow the next attempt to catch up.
    Commit {
        commit: Arc<Commit>,
        proposal: Option<Proposal>,
        listeners: Vec<HostInfo>,
        typical_ms: u32,
    },
    /// Voids the open attempt and runs the step again in the same epoch, unless the proposal removes culprits.
    Retry {
        cause: Cause,
        proposal: Option<Proposal>,
    },
    /// A snapshot is saved. Pieces of steps before `keep_from` may go.
    Snapshot {
        manifest: Arc<Manifest>,
        keep_from: Step,
    },
    /// Every member has ended its loop, and the last snapshot is of the last step.
    Finish,
    /// The members have hashed the newest step's result, and the next commit may be long in coming.
    ResultHash(ResultHash),
}

/// The hash of the whole state after a committed attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResultHash {
    pub attempt: AttemptId,
    pub hash: u64,
}

/// Why a step is run again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    Mismatch(Box<Mismatch>),
    /// Replicas disagree, so all must hash their whole state.
    Audit,
    Trouble(String),
    /// A member called `abort`, so no member's submissions are carried.
    Abort(String),
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Mismatch(mismatch) => mismatch.fmt(f),
            Self::Audit => f.write_str("replicas disagree about the state"),
            Self::Trouble(why) | Self::Abort(why) => f.write_str(why),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochNote {
    pub epoch: Epoch,
    /// Its first step.
    pub step: Step,
    pub members: u32,
    pub reason: String,
}

/// What became of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Open,
    Committed,
    Void,
    /// So long ago that nobody knows.
    Forgotten,
}

/// An entry that doesn't follow the record's newest.
#[derive(Debug)]
pub struct BrokenChain;

/// All that has been agreed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// Named by its first snapshot.
    pub job: Option<JobId>,
    /// The newest entry.
    pub head: AttemptId,
    pub term: Term,
    pub leader: String,
    /// A cold leader has yet to settle the open attempt.
    pub in_doubt: bool,
    /// The entry that the last survey's checkpoint was written after.
    pub surveyed: AttemptId,
    /// Whatever was saved before this index was given up by an operator.
    pub floor: u64,
    /// The limits on the coordinators' command line, which replace an operator's only when they change.
    pub configured: Limits,
    pub limits: Limits,
    pub pace: Pace,

    pub membership: Arc<Membership>,
    /// Members whose state has yet to be compared with the others'.
    pub newcomers: BTreeSet<WorkerId>,
    pub listeners: Vec<HostInfo>,
    pub history: VecDeque<EpochNote>,
    /// For each host that was removed, the last attempt that committed before.
    pub farewells: VecDeque<(HostId, AttemptId)>,

    pub committed: Step,
    pub last_committed: AttemptId,
    pub cursor: Cursor,
    /// How long steps take; zero until that is known.
    pub typical_ms: u32,
    pub snapshot: Option<Arc<Manifest>>,
    /// Consecutive commits up to the newest, from the snapshot or earlier.
    pub log: VecDeque<Arc<Commit>>,
    pub keep_from: Step,
    /// It counts only while its attempt is the last committed one.
    pub result_hash: Option<ResultHash>,

    /// The attempt at the next step. It runs only if [`Self::can_step`].
    pub attempt: AttemptId,
    pub deal: Deal,
    /// Why the attempt before this one was void, unless for a proposal or a new leader.
    pub cause: Option<Cause>,
    pub stopped: bool,
    pub finished: bool,
}

impl Record {
    pub fn epoch(&self) -> Epoch {
        self.membership.epoch
    }

    /// No further step will run, whoever joins.
    pub fn is_over(&self) -> bool {
        self.stopped || self.cursor.is_exhausted(self.pace)
    }

    pub fn can_step(&self) -> bool {
        !self.is_over() && self.deal.hands.len() >= self.limits.min_workers.max(1) as usize
    }

    /// Whether the open attempt may be committed ahead of a store that trails. The first step may not, so that a store
    /// without it proves that the job never began.
    pub fn may_trail(&self) -> bool {
        self.committed > Step(0)
    }

    pub fn commit_of(&self, step: Step) -> Option<&Arc<Commit>> {
        let back = self.committed.0.checked_sub(step.0)? as usize;
        self.log.iter().nth_back(back).filter(|commit| commit.step == step)
    }

    /// The saved hash of the whole state after `step`, if there is one.
    pub fn hash_after(&self, step: Step) -> Option<u64> {
        if step == self.committed {
            return self.result_hash.filter(|saved| saved.attempt == self.last_committed).map(|saved| saved.hash);
        }
        self.commit_of(step.next()).map(|next| next.state_hash)
    }

    /// Whether replaying the log takes the state after `step` to the newest.
    pub fn replays_from(&self, step: Step) -> bool {
        step == self.committed || self.commit_of(step.next()).is_some()
    }

    /// The commits that the snapshot doesn't cover.
    pub fn log_since_snapshot(&self) -> impl Iterator<Item = &Arc<Commit>> {
        let covered = self.snapshot.as_ref().map_or(Step(0), |snapshot| snapshot.step);
        self.log.iter().rev().take_while(move |commit| commit.step > covered)
    }

    /// What became of an attempt at `step` in which `host` had members.
    pub fn verdict(&self, host: HostId, attempt: AttemptId, step: Step) -> Verdict {
        let decided = |committed: AttemptId| if committed == attempt { Verdict::Committed } else { Verdict::Void };
        if attempt == self.attempt {
            Verdict::Open
        } else if step >= self.committed {
            decided(self.last_committed)
        } else if let Some(commit) = self.commit_of(step) {
            decided(commit.attempt)
        } else {
            // Nothing commits without the vote of every host, so a host's attempt is either the last one that
            // committed before its removal, or void.
            let farewell = self.farewells.iter().rfind(|(removed, _)| *removed == host);
            farewell.map_or(Verdict::Forgotten, |(_, last)| decided(*last))
        }
    }

    /// Whether `other` has committed steps, and every one of them is known to be one of this record's.
    pub fn descends_from(&self, other: &Self) -> bool {
        let ours = self.commit_of(other.committed.next()).map_or(self.last_committed, |next| next.parent);
        other.committed > Step(0) && ours == other.last_committed
    }

    /// Whether this record knows something that `other` should and doesn't.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        // Two records of one length that differ are a fork, which only another survey can settle.
        let forked = self.head.index == other.head.index && self.head != other.head;
        forked
            || self.head.index > other.head.index
            || (self.committed > other.committed && self.head.index >= other.floor)
    }

    /// The seal of the open attempt. The leader and every host make the same one.
    pub fn seal(&self, rounds: Vec<RoundPlan>, state_hash: u64, stored: bool) -> Commit {
        let begins_epoch = self.history.back().is_some_and(|note| note.step == self.committed.next());
        Commit {
            job: self.job.unwrap_or_default(),
            step: self.committed.next(),
            epoch: self.epoch(),
            attempt: self.attempt,
            parent: self.last_committed,
            disks: if begins_epoch { self.membership.disks() } else { Vec::new() },
            cursor: self.deal.after.clone(),
            rounds,
            state_hash,
            digest: None,
            stored,
        }
    }

    pub fn entry(&self, body: Body) -> Entry {
        Entry { parent: self.head, body }
    }

    pub fn apply(&mut self, entry: &Entry) -> Result<(), BrokenChain> {
        let stale = entry.body.proposal().is_some_and(|proposal| proposal.changes != self.epoch());
        if entry.parent != self.head || stale {
            return Err(BrokenChain);
        }
        self.head = entry.id();
        match &entry.body {
            Body::Term { leader, limits, cold, .. } => {
                self.term = self.term.next();
                self.leader.clone_from(leader);
                if std::mem::replace(&mut self.configured, *limits) != *limits {
                    self.limits = *limits;
                }
                self.in_doubt = *cold;
                if !cold {
                    self.open(None, None);
                }
            }
            Body::Propose(proposal) => self.open(Some(proposal), None),
            Body::Retry { cause, proposal } => self.open(proposal.as_ref(), Some(cause.clone())),
            Body::Commit { commit, proposal, listeners, typical_ms } => {
                self.advance(commit);
                self.listeners.clone_from(listeners);
                self.typical_ms = *typical_ms;
                self.open(proposal.as_ref(), None);
            }
            Body::Snapshot { manifest, keep_from } => {
                (self.job, self.snapshot) = (Some(manifest.job), Some(manifest.clone()));
                self.keep_from = *keep_from;
                self.log.retain(|commit| commit.step > *keep_from);
            }
            Body::Finish => self.finished = true,
            Body::ResultHash(saved) => self.result_hash = Some(*saved),
        }
        Ok(())
    }

    pub(crate) fn advance(&mut self, commit: &Arc<Commit>) {
        self.committed = commit.step;
        self.last_committed = commit.attempt;
        self.cursor = commit.cursor.clone();
        self.log.push_back(commit.clone());
        self.newcomers.clear();
        self.deal.hands.clear();
        self.finished = false;
    }

    /// Opens the attempt that is named after the newest entry.
    pub(crate) fn open(&mut self, proposal: Option<&Proposal>, cause: Option<Cause>) {
        let hands = std::mem::take(&mut self.deal.hands);
        let held: FxHashMap<WorkerId, _> = self.membership.workers().zip(&hands).collect();
        if let Some(proposal) = proposal {
            self.change(proposal);
        }
        let crews = self.membership.crews.iter();
        let members = crews.flat_map(|crew| crew.members.iter().zip(crew.workers()));
        let members: Vec<_> = members.map(|(member, id)| (member.batch, held.get(&id).copied())).collect();
        self.deal = Deal::new(&self.cursor, self.pace, &members);
        self.attempt = self.head;
        self.cause = cause;
    }

    fn change(&mut self, proposal: &Proposal) {
        let next = self.membership.changed_by(proposal);
        let staying: BTreeSet<HostId> = next.crews.iter().map(|crew| crew.host.id).collect();
        self.farewells.retain(|(host, _)| !staying.contains(host));
        let removed = self.membership.crews.iter().map(|crew| crew.host.id).filter(|host| !staying.contains(host));
        self.farewells.extend(removed.map(|host| (host, self.last_committed)));
        self.farewells.drain(..self.farewells.len().saturating_sub(FAREWELLS));

        self.newcomers.extend(proposal.join.iter().flat_map(|crew| crew.workers()));
        self.newcomers.retain(|worker| !proposal.leave.contains(worker));
        self.listeners.retain(|host| !staying.contains(&host.id));
        self.pace = proposal.pace.unwrap_or(self.pace);
        self.limits = proposal.limits.unwrap_or(self.limits);
        self.stopped |= proposal.stop;
        self.finished &= proposal.join.is_empty();

        let (step, reason) = (self.committed.next(), proposal.reason.clone());
        self.history.push_back(EpochNote { epoch: next.epoch, step, members: next.len() as u32, reason });
        self.history.drain(..self.history.len().saturating_sub(HISTORY));
        self.membership = Arc::new(next);
    }
}

impl Item {
    /// The hash of its encoding, by which the next append names it.
    pub fn mark(&self) -> u64 {
        XxHash3_64::oneshot(&encode(self))
    }
}

impl Entry {
    /// The record's head once this entry is applied.
    pub fn id(&self) -> AttemptId {
        AttemptId { index: self.parent.index.saturating_add(1), hash: XxHash3_64::oneshot(&encode(self)) }
    }
}

impl Body {
    pub fn proposal(&self) -> Option<&Proposal> {
        match self {
            Self::Propose(proposal) => Some(proposal),
            Self::Commit { proposal, .. } | Self::Retry { proposal, .. } => proposal.as_ref(),
            Self::Term { .. } | Self::Snapshot { .. } | Self::Finish | Self::ResultHash(_) => None,
        }
    }
}
