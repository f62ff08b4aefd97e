//! When a snapshot counts: its bytes must have the hash that the members agreed on for that step's result.
//!
//! Slices are cut on the audit's blocks, and each is hashed after it was copied. So the slices' hashes add up to the
//! hash of the whole state if, and only if, the copy is right. See journal/snapshot-proof.md.

use std::collections::BTreeSet;

use crate::WorkerId;
use crate::audit::{Audit, Finding, Hashes};
use crate::coordinator::Context;
use crate::coordinator::shared::members;
use crate::job_state::JobState;

/// How much of the state each worker hashes for a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// Its share for the next step. That step finds a worker that has drifted.
    Shares,
    /// All of it. No step is coming, so the snapshot itself must find a worker that has drifted.
    Whole,
}

impl Comparison {
    /// The one that the newest step's result needs as things are.
    pub fn of(cx: &Context) -> Self {
        let membership = &cx.job.membership;
        let resting: usize = membership.hosts.iter().map(|crew| members::resting(cx, crew).count()).sum();
        if cx.job.can_step() && resting < membership.len() { Self::Shares } else { Self::Whole }
    }
}

/// The hashes of the state that workers took for one snapshot.
#[derive(Clone, Debug)]
pub struct Proof {
    pub comparison: Comparison,
    /// The workers that were asked, and have neither answered nor gone.
    awaited: BTreeSet<WorkerId>,
    audit: Audit,
    /// The part of `audit` that is of states which no loop can have had borrowed.
    unborrowed: Audit,
}

/// What the slices that have been copied add up to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copied {
    /// Some slice has yet to be copied.
    Partly,
    /// Two hosts have copied different bytes for one slice.
    Differently,
    /// The sum of all slices' hashes.
    Wholly(u64),
}

/// What is known of a snapshot's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Hashes or slices are still on their way.
    Pending,
    /// With the hash of the whole state.
    Proved(u64),
    /// The copy is not the step's result.
    Refuted,
    /// The workers' hashes are incomplete or contradict each other, so only the next step can say what the result is.
    Unsettled,
    /// The copy has the workers' hash, but their loops may all have borrowed the state alike.
    MayBeBorrowed(u64),
    /// Some workers' states are not the step's result.
    Drifted(Finding),
}

impl Proof {
    pub fn new(comparison: Comparison, asked: impl IntoIterator<Item = WorkerId>) -> Self {
        Self { comparison, awaited: asked.into_iter().collect(), audit: Audit::default(), unborrowed: Audit::default() }
    }

    pub fn awaited(&self) -> impl Iterator<Item = WorkerId> {
        self.awaited.iter().copied()
    }

    /// The workers' hashes, once no more are awaited.
    pub fn answers(&self) -> Option<&Audit> {
        self.awaited.is_empty().then_some(&self.audit)
    }

    /// Takes a worker's answer, which is `None` if it has none to give. Returns whether that was awaited.
    pub fn handle_answer(&mut self, worker: WorkerId, hashes: Option<Hashes>, may_be_borrowed: bool) -> bool {
        let was_awaited = self.awaited.remove(&worker);
        if was_awaited && let Some(hashes) = hashes {
            self.audit.add(worker, hashes);
            if !may_be_borrowed {
                self.unborrowed.add(worker, hashes);
            }
        }
        was_awaited
    }

    /// Whether this finding is against every worker that has answered, and the loops of all may have had the state borrowed.
    pub fn may_all_have_borrowed(&self, finding: &Finding) -> bool {
        self.unborrowed.is_empty() && matches!(finding, Finding::Drifted(workers) if workers.len() == self.audit.len())
    }

    /// What the next step would find wrong with these hashes, if they are those of all members.
    pub fn disagreement(&self, job: &JobState) -> Option<Finding> {
        let finding = self.audit.is_of_members(job).then(|| self.audit.judge(job));
        finding.filter(|finding| !matches!(finding, Finding::Agreed(_)))
    }

    /// The workers that computed the step, if they agree on a state that the reports from before the loops got it rule out.
    /// Either a block's only reporter has drifted, or the loops have changed a block that they had not hashed. A replay shows which.
    pub fn tie_with(&self, job: &JobState, reported: &dyn ReportedHashes) -> Option<Finding> {
        let has_computed = |worker| reported.has_computed(job, worker);
        let members = self.answers()?.of_whole_states().of_workers(has_computed);
        let (common, possible) = (members.sum()?, reported.possible(job));
        let may_be_borrowed = self.unborrowed.of_workers(has_computed).is_empty();
        (!possible.is_empty() && !possible.contains(&common) && !may_be_borrowed)
            .then(|| Finding::Tied(members.workers().map(|worker| (worker, common)).collect()))
    }

    /// `known` is the hash of the step's result, if it is saved or the next step's members have agreed on it.
    ///
    /// | comparison | the workers asked | `known` | the copy must have |
    /// | --- | --- | --- | --- |
    /// | whole | some have yet to answer | | (pending) |
    /// | whole | differ from each other, or from `known` | | (drifted) |
    /// | | | is there | `known` |
    /// | | some have yet to answer | | (pending) |
    /// | | agree, but hashed some block only in a `flush` or after a `break` | | their hash (may be borrowed) |
    /// | | agree, two on each block unless there is only one | | their hash |
    /// | | anything else | | (unsettled) |
    pub fn verdict(&self, job: &JobState, known: Option<u64>, copied: Copied) -> Verdict {
        let is_whole = self.comparison == Comparison::Whole;
        if !self.awaited.is_empty() && (is_whole || known.is_none()) {
            return Verdict::Pending;
        }
        if is_whole && !self.audit.is_empty() {
            match self.audit.judge_against(job, known) {
                Finding::Agreed(_) => {}
                Finding::Disputed => return Verdict::Unsettled,
                finding => return Verdict::Drifted(finding),
            }
        }
        match (known.or_else(|| self.audit.unanimous(job)), copied) {
            (None, _) => Verdict::Unsettled,
            (Some(_), Copied::Partly) => Verdict::Pending,
            (Some(result), Copied::Wholly(hash)) if hash == result => {
                if known.is_some() || self.unborrowed.sum().is_some() {
                    Verdict::Proved(hash)
                } else {
                    Verdict::MayBeBorrowed(hash)
                }
            }
            (Some(_), Copied::Wholly(_) | Copied::Differently) => Verdict::Refuted,
        }
    }
}

/// What a proof must know of the hashes that the members have reported of the newest result.
pub trait ReportedHashes {
    /// The sum of the reports, even if some block has only one. It can prove a snapshot, but not that anybody has drifted.
    fn unconfirmed(&self, job: &JobState) -> Option<u64>;

    /// Every sum that the reports can give, if some of them differ. There is none while a block lacks a report.
    fn possible(&self, job: &JobState) -> BTreeSet<u64>;

    /// Whether the worker took part in the newest step.
    fn has_computed(&self, job: &JobState, worker: WorkerId) -> bool;

    /// The worker on whose word alone `audit` would settle the newest result, if that is not enough.
    fn sole_voter(&mut self, cx: &Context, audit: &Audit) -> Option<WorkerId>;

    /// Whether nothing may rest on `audit` yet, since it has a [sole voter](Self::sole_voter). If so, this begins the trial read.
    fn poll_unconfirmed(&mut self, cx: &Context, audit: &Audit) -> bool;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::audit::{Duty, Plan};
    use crate::{HostId, Serial, Step};

    const RIGHT: u64 = 40;
    const WRONG: u64 = 44;

    fn worker(serial: Serial) -> WorkerId {
        WorkerId { host: HostId::default(), serial }
    }

    /// One letter for each worker that was asked about a state of four blocks: its state is `r`ight or `w`rong, it has
    /// `g`one, it is `l`ate, or it is in a `f`lush with a state that it has borrowed.
    fn proof(comparison: Comparison, workers: &str) -> Proof {
        let members = workers.len() as u32;
        let mut proof = Proof::new(comparison, (0..members).map(worker));
        for (letter, member) in workers.chars().zip(0..).filter(|(letter, _)| *letter != 'l') {
            let duty =
                if comparison == Comparison::Whole { Duty::Whole } else { Duty::Share { member, members, hashers: 2 } };
            let block_hash = if matches!(letter, 'w' | 'f') { WRONG } else { RIGHT } / 4;
            let hashes = Plan::new(Step(1), duty, 4).hashes(4, |blocks| block_hash * (blocks.end - blocks.start));
            proof.handle_answer(worker(member), (letter != 'g').then_some(hashes), letter == 'f');
        }
        proof
    }

    #[test]
    fn a_copy_counts_only_if_it_has_the_hash_of_the_result() {
        use Comparison::{Shares, Whole};
        use Copied::{Differently, Partly, Wholly};
        use Verdict::{MayBeBorrowed, Pending, Proved, Refuted, Unsettled};
        let drifted =
            |serials: &[Serial]| Verdict::Drifted(Finding::Drifted(serials.iter().copied().map(worker).collect()));
        let rows = [
            (Shares, "r", None, Wholly(RIGHT), Proved(RIGHT)),
            (Shares, "r", None, Wholly(WRONG), Refuted),
            (Shares, "rrrr", None, Wholly(RIGHT), Proved(RIGHT)),
            (Shares, "rrrr", None, Partly, Pending),
            (Shares, "rrrr", None, Differently, Refuted),
            // The worker that was copied answers first, and has drifted.
            (Shares, "wll", None, Wholly(WRONG), Pending),
            (Shares, "wrr", None, Wholly(WRONG), Unsettled),
            (Shares, "wrr", Some(RIGHT), Wholly(WRONG), Refuted),
            (Shares, "wll", Some(RIGHT), Wholly(RIGHT), Proved(RIGHT)),
            // One share has a single hash left.
            (Shares, "rrrg", None, Wholly(RIGHT), Unsettled),
            (Shares, "g", None, Wholly(RIGHT), Unsettled),
            (Whole, "rrl", Some(RIGHT), Wholly(RIGHT), Pending),
            (Whole, "rrg", None, Wholly(RIGHT), Proved(RIGHT)),
            (Whole, "rrw", None, Wholly(RIGHT), drifted(&[2])),
            (Whole, "rrw", None, Differently, drifted(&[2])),
            (Whole, "rww", Some(RIGHT), Wholly(WRONG), drifted(&[1, 2])),
            (Whole, "ff", None, Wholly(WRONG), MayBeBorrowed(WRONG)),
            (Whole, "ff", Some(RIGHT), Wholly(WRONG), drifted(&[0, 1])),
            (Whole, "fw", None, Wholly(WRONG), Proved(WRONG)),
            (Shares, "fwfw", None, Wholly(WRONG), MayBeBorrowed(WRONG)),
            (Whole, "w", Some(RIGHT), Wholly(WRONG), drifted(&[0])),
        ];
        for (comparison, workers, known, copied, expected) in rows {
            let verdict = proof(comparison, workers).verdict(&JobState::default(), known, copied);
            assert_eq!(verdict, expected, "{comparison:?} {workers} {known:?} {copied:?}");
        }
    }
}
