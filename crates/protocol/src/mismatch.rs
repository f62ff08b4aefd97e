//! Proving that members disagree about a step, and saying how.
//!
//! Each proof rests on facts that stay true once they are true (a submission, a `commit`, a wait for what was never
//! submitted), so reports that hosts gave at different moments can't add up to a false one.

mod results;
mod seniority;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use self::seniority::Seniority;
pub use self::seniority::Tenure;
use crate::catalogue::Catalogue;
use crate::electorate::Electorate;
use crate::job_state::JobState;
use crate::membership::Membership;
use crate::tensor::{Key, Signature};
use crate::{Epoch, Rank, Step, WorkerId};

/// What one member has done in an attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Submissions {
    pub submitted: Vec<Key>,
    pub phase: WorkerPhase,
    /// `None` if it has never taken part in a step.
    pub tenure: Option<Tenure>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WorkerPhase {
    #[default]
    Computing,
    Waiting(Key),
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    Shape,
    DType,
    Op,
    Name,
    Missing,
    Extra,
    Twice,
    Cycle,
    /// A sum is too large for its integer type.
    Overflow,
    /// Hosts keep holding different results for the same submissions.
    Results,
    /// Too many steps in a row have had gradients that are not finite.
    NonFinite,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mismatch {
    pub step: Step,
    pub epoch: Epoch,
    pub kind: Kind,
    pub tensor: String,
    /// The culprits: those that differ from the leading group, or on a tie all who are involved.
    pub ranks: Vec<Rank>,
    /// The workers that have those ranks.
    pub workers: Vec<WorkerId>,
    /// What was sent or waited for, and by whom. The group with the greatest [`Weight`] leads.
    pub groups: Vec<(String, Vec<Rank>)>,
    /// Removing the culprits has not ended it, so it is an error for every member.
    pub raised_on_all: bool,
    message: String,
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "step {}, epoch {}: {}", self.step, self.epoch, self.message)?;
        if self.raised_on_all {
            f.write_str(
                "; this is the third mismatch in a row, and removing workers can't end it, so every member gets it",
            )?;
        }
        Ok(())
    }
}

impl Mismatch {
    /// Whether every member has shown its hand, so that waiting longer would not change who is blamed.
    pub fn covers(&self, members: usize) -> bool {
        self.groups.iter().map(|(_, ranks)| ranks.len()).sum::<usize>() == members
    }

    /// Whether this member's `wait` or `commit` fails. For the others the step is only refused.
    pub fn is_raised_on(&self, rank: Rank) -> bool {
        self.raised_on_all || self.ranks.contains(&rank)
    }
}

/// How much a group of members counts when groups disagree.
///
/// Only voters count, and veterans outweigh any number of newcomers. Otherwise one large host with an old script could put the running job in
/// the wrong. [`seniority::veterans`] says who they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Weight {
    /// Counted only if [`Seniority::is_challenged`].
    hosts: usize,
    veterans: usize,
    voters: usize,
}

/// The submissions of every member, by rank.
pub struct Case<'a> {
    step: Step,
    membership: &'a Membership,
    electorate: Electorate<'a>,
    seniority: Seniority,
    /// By rank.
    members: Vec<WorkerId>,
    phases: Vec<WorkerPhase>,
    catalogue: &'a Catalogue,
    /// For each name and rank, what was submitted under it.
    sent: BTreeMap<&'a str, Vec<Sent<'a>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Sent<'a> {
    Nothing,
    Once(&'a Signature),
    Twice,
}

impl<'a> Case<'a> {
    /// `None` while the catalogue lacks a key.
    pub fn new(job: &'a JobState, submissions: &[&Submissions], catalogue: &'a Catalogue) -> Option<Self> {
        let mut by_key: rustc_hash::FxHashMap<Key, Vec<usize>> = Default::default();
        for (rank, member) in submissions.iter().enumerate() {
            member.submitted.iter().for_each(|key| by_key.entry(*key).or_default().push(rank));
        }
        let mut sent = BTreeMap::new();
        for (key, ranks) in by_key {
            let listing = catalogue.get(key)?;
            let by_rank =
                sent.entry(&*listing.signature.name).or_insert_with(|| vec![Sent::Nothing; submissions.len()]);
            for rank in ranks {
                let first = by_rank[rank] == Sent::Nothing;
                by_rank[rank] = if first { Sent::Once(&listing.signature) } else { Sent::Twice };
            }
        }
        let phases = submissions.iter().map(|member| member.phase).collect();
        let (step, membership, electorate) = (job.agreed.next(), &*job.membership, Electorate::of(job));
        let (seniority, members) = (seniority::veterans(job, submissions), membership.workers().collect());
        Some(Self { step, membership, electorate, seniority, members, phases, catalogue, sent })
    }

    /// Whether the leading group would stay ahead even if every member that is late sided with the second.
    pub fn is_settled(&self, mismatch: &Mismatch) -> bool {
        let [(_, first), (_, second), ..] = &mismatch.groups[..] else { return true };
        let involved: BTreeSet<Rank> = mismatch.groups.iter().flat_map(|(_, ranks)| ranks).copied().collect();
        let late = (0..self.phases.len() as u32).map(Rank).filter(|rank| !involved.contains(rank));
        let rivals: Vec<Rank> = late.chain(second.iter().copied()).collect();
        mismatch.kind == Kind::Twice || self.weight(first) > self.weight(&rivals)
    }

    fn weight(&self, ranks: &[Rank]) -> Weight {
        let veterans = ranks.iter().filter(|rank| self.seniority.is_veteran[rank.0 as usize]).count();
        let voters =
            || ranks.iter().map(|rank| self.members[rank.0 as usize]).filter(|it| self.electorate.has_vote(*it));
        let hosts = || BTreeSet::from_iter(voters().map(|worker| worker.host)).len();
        Weight { hosts: if self.seniority.is_challenged { hosts() } else { 0 }, veterans, voters: voters().count() }
    }

    fn workers(&self, ranks: &[Rank]) -> Vec<WorkerId> {
        ranks.iter().map(|rank| self.members[rank.0 as usize]).collect()
    }

    pub fn judge(&self) -> Option<Mismatch> {
        self.twice().or_else(|| self.conflict()).or_else(|| self.absence()).or_else(|| self.cycle())
    }

    fn twice(&self) -> Option<Mismatch> {
        let (name, sent) = self.sent.iter().find(|(_, sent)| sent.contains(&Sent::Twice))?;
        let groups = self.group(|rank| match sent[rank] {
            Sent::Nothing => None,
            Sent::Once(_) => Some("submitted once".into()),
            Sent::Twice => Some("submitted twice".into()),
        });
        // Twice is wrong even if most do it.
        let ranks: Vec<Rank> =
            (0..sent.len()).filter(|&rank| sent[rank] == Sent::Twice).map(|rank| Rank(rank as u32)).collect();
        Some(Mismatch { workers: self.workers(&ranks), ranks, ..self.charge(Kind::Twice, name, groups) })
    }

    fn conflict(&self) -> Option<Mismatch> {
        self.sent.iter().find_map(|(name, sent)| {
            let signature = |rank: usize| if let Sent::Once(signature) = sent[rank] { Some(signature) } else { None };
            let all = || (0..sent.len()).filter_map(signature);
            let first = all().next()?;
            let other = all().find(|other| *other != first)?;
            let kind = match () {
                () if other.shape != first.shape => Kind::Shape,
                () if other.dtype != first.dtype => Kind::DType,
                () => Kind::Op,
            };
            let ops_differ = all().any(|other| other.op != first.op);
            let label = |s: &Signature| if ops_differ { format!("{} of {}", s.op, s.form()) } else { s.form() };
            Some(self.charge(kind, name, self.group(|rank| signature(rank).map(label))))
        })
    }

    fn absence(&self) -> Option<Mismatch> {
        let closed_without =
            |sent: &[Sent], rank: usize| sent[rank] == Sent::Nothing && self.phases[rank] == WorkerPhase::Closed;
        let count = |sent: &[Sent]| {
            let ranks = || (0..sent.len() as u32).map(Rank);
            let has: Vec<Rank> = ranks().filter(|rank| sent[rank.0 as usize] != Sent::Nothing).collect();
            let lacks: Vec<Rank> = ranks().filter(|rank| closed_without(sent, rank.0 as usize)).collect();
            (self.weight(&has), self.weight(&lacks))
        };
        let is_absent = |sent: &[Sent]| (0..sent.len()).any(|rank| closed_without(sent, rank));
        let absent: Vec<_> = self.sent.iter().filter(|(_, sent)| is_absent(sent)).collect();
        let (name, sent) = *absent.iter().min_by_key(|(_, sent)| Reverse(count(sent).0))?;

        // A name that was sent only by those who lack this one stands in for it.
        let stands_in =
            |other: &[Sent]| (0..sent.len()).all(|rank| other[rank] == Sent::Nothing || sent[rank] == Sent::Nothing);
        let substitute = absent.iter().find(|(_, other)| stands_in(other));
        let groups = self.group(|rank| match (sent[rank], substitute) {
            (Sent::Once(signature), None) => Some(signature.form()),
            (Sent::Once(_), Some(_)) => Some(format!("sent as {name:?}")),
            (_, Some((other, theirs))) if theirs[rank] != Sent::Nothing => Some(format!("sent as {other:?}")),
            _ => closed_without(sent, rank).then(|| "missing".into()),
        });
        let (has, lacks) = count(sent);
        let kind = match substitute {
            Some(_) => Kind::Name,
            None if has < lacks => Kind::Extra,
            None => Kind::Missing,
        };
        Some(self.charge(kind, name, groups))
    }

    fn cycle(&self) -> Option<Mismatch> {
        let awaited = |rank: usize| match self.phases[rank] {
            WorkerPhase::Waiting(key) => Some(&*self.catalogue.get(key)?.signature.name),
            WorkerPhase::Computing | WorkerPhase::Closed => None,
        };
        // Strike out waits that could end, until only those are left that need a member who is itself stuck.
        let mut stuck: BTreeSet<&str> = (0..self.phases.len()).filter_map(awaited).collect();
        loop {
            let is_stuck = |rank: usize| awaited(rank).is_some_and(|name| stuck.contains(name));
            let needs_stuck =
                |sent: &Vec<Sent>| (0..sent.len()).any(|rank| sent[rank] == Sent::Nothing && is_stuck(rank));
            let left: BTreeSet<&str> =
                stuck.iter().copied().filter(|name| self.sent.get(name).is_some_and(needs_stuck)).collect();
            if left.len() == stuck.len() {
                break;
            }
            stuck = left;
        }
        let waiters = |name: &str| (0..self.phases.len()).filter(|&rank| awaited(rank) == Some(name)).count();
        let name = stuck.iter().min_by_key(|name| Reverse(waiters(name)))?;
        let label =
            |rank| awaited(rank).filter(|name| stuck.contains(name)).map(|name| format!("waiting for {name:?}"));
        Some(self.charge(Kind::Cycle, name, self.group(label)))
    }

    /// Groups ranks by their labels, heaviest first. Late ranks have none, and are left out.
    fn group(&self, label: impl Fn(usize) -> Option<String>) -> Vec<(String, Vec<Rank>)> {
        let mut groups: BTreeMap<String, Vec<Rank>> = BTreeMap::new();
        for rank in 0..self.phases.len() {
            if let Some(label) = label(rank) {
                groups.entry(label).or_default().push(Rank(rank as u32));
            }
        }
        // python/instep/_sampling/headers.py reads this mark.
        let marked = |(label, ranks): (String, Vec<Rank>)| match self.weight(&ranks).voters {
            0 => (format!("{label} (on trial)"), ranks),
            _ => (label, ranks),
        };
        let mut groups: Vec<_> = groups.into_iter().map(marked).collect();
        groups.sort_by_key(|(_, ranks)| (Reverse(self.weight(ranks)), ranks[0]));
        groups
    }

    fn charge(&self, kind: Kind, tensor: &str, groups: Vec<(String, Vec<Rank>)>) -> Mismatch {
        /// Groups that the message spells out.
        const SHOWN: usize = 6;
        let tie = matches!(&groups[..], [first, second, ..] if self.weight(&first.1) == self.weight(&second.1));
        let mut ranks: Vec<Rank> =
            groups.iter().skip(usize::from(!tie)).flat_map(|(_, ranks)| ranks).copied().collect();
        ranks.sort_unstable();
        let mut parts: Vec<_> =
            groups.iter().take(SHOWN).map(|(what, who)| format!("{what} on {}", self.who(who))).collect();
        if groups.len() > SHOWN {
            parts.push(format!("{} more kinds", groups.len() - SHOWN));
        }
        let rest = if parts.len() > 1 { format!(" but {}", parts[1..].join(" and ")) } else { String::new() };
        let lead = if kind == Kind::Cycle { "can never finish: members are" } else { "is" };
        let message = format!("{tensor:?} {lead} {}{rest}", parts[0]);
        Mismatch {
            step: self.step,
            epoch: self.membership.epoch,
            kind,
            tensor: tensor.into(),
            workers: self.workers(&ranks),
            ranks,
            groups,
            raised_on_all: false,
            message,
        }
    }

    fn who(&self, ranks: &[Rank]) -> String {
        match (ranks, self.membership.workers().nth(ranks[0].0 as usize)) {
            ([rank], Some(worker)) => format!("rank {rank} ({})", self.membership.whereabouts(worker)),
            _ => format!("ranks {}", spans(ranks)),
        }
    }
}

/// Sorted ranks as in `0-16, 18-511`.
pub fn spans(ranks: &[Rank]) -> String {
    let runs = ranks.chunk_by(|a, b| a.next() == *b).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    runs.collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
pub(crate) mod tests;
