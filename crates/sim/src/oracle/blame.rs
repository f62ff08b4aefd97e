//! Promise 4: a mismatch is named alike to all, only where there is one, and is raised only on those whom it names.
//! `progress` bounds how long that takes.

use std::collections::BTreeSet;

use instep_protocol::mismatch::{Kind, Mismatch};
use instep_protocol::{AttemptId, Epoch, JobId, Rank, Step, WorkerId};

use super::records::Origin;
use super::{Entrant, Harm, Oracle, Promise, Seen, Violation, broken_as, demand};
use crate::worker::name;

impl Seen {
    /// As if it had only these members.
    fn among(&self, is_kept: impl Fn(&WorkerId) -> bool) -> Self {
        let kept = self.members.iter().copied().zip(self.entrants.iter().cloned()).filter(|(it, _)| is_kept(it));
        let (members, entrants): (Vec<_>, _) = kept.unzip();
        let (after, results) = (self.after.clone(), Default::default());
        Self { members: members.into(), entrants, after, results, mismatch: None, ..*self }
    }

    fn culprits(&self) -> Vec<Rank> {
        let mistaken = (0..).zip(&self.entrants).filter(|(_, entrant)| entrant.as_ref().is_some_and(|it| it.mistaken));
        mistaken.map(|(rank, _)| Rank(rank)).collect()
    }

    /// The members that have submitted what a faulty device computes.
    fn senders_of_nan(&self) -> Vec<Rank> {
        let is_nan = |data: &[u8]| !data.is_empty() && data.iter().all(|byte| *byte == 0xff);
        let has_sent =
            |entrant: &Entrant| entrant.passes().flat_map(|pass| &pass.tensors).any(|(_, data)| is_nan(data));
        let senders = (0..).zip(&self.entrants).filter(|(_, entrant)| entrant.as_ref().is_some_and(has_sent));
        senders.map(|(rank, _)| Rank(rank)).collect()
    }
}

impl Entrant {
    /// Whether it took its last step before the other took any.
    fn came_before(&self, other: &Self) -> bool {
        let Some(own) = &self.epochs else { return false };
        other.epochs.as_ref().is_none_or(|theirs| own.end() < theirs.start())
    }
}

impl Oracle {
    pub fn has_culprit(&self, attempt: AttemptId) -> bool {
        self.attempts.get(&attempt).is_some_and(|seen| !seen.culprits().is_empty())
    }

    /// A worker is told that its attempt is aborted.
    pub fn is_refused(&mut self, attempt: AttemptId) -> Result<(), Violation> {
        let Some(seen) = self.attempts.get_mut(&attempt) else { return Ok(()) };
        let step = seen.step;
        seen.refused = true;
        if !self.is_reported(attempt) || self.is_given_up(attempt, step) {
            return Ok(());
        }
        // The refusal may be the first sign of a leader that could not know of the step.
        let what = format!("a member is refused step {step}, which its attempt committed");
        let judged = broken_as(Promise::Saved, Harm::RefusedAttemptCommitted, what);
        self.unless_forked(judged, |oracle| oracle.records.excuse_for_overlooking(attempt))
    }

    /// A worker learns of a mismatch: as an error of its call if `raised`, or else as the reason for a refusal.
    pub fn is_told(
        &mut self,
        attempt: AttemptId,
        worker: WorkerId,
        mismatch: Box<Mismatch>,
        raised: bool,
    ) -> Result<(), Violation> {
        let Some(seen) = self.attempts.get(&attempt) else { return Ok(()) };
        let culprits_of = if mismatch.kind == Kind::NonFinite { Seen::senders_of_nan } else { Seen::culprits };
        let (step, culprits) = (seen.step, culprits_of(seen));
        demand!((mismatch.step, mismatch.epoch) == (step, seen.epoch), Blame, "step {step} gets the error {mismatch}");
        let mut involved = mismatch.groups.iter().flat_map(|(_, ranks)| ranks);
        demand!(involved.any(|rank| culprits.contains(rank)), Blame, "nobody named is wrong in {mismatch}");
        let has_vote = |worker: &WorkerId| !self.records.non_voters.contains(&(attempt, *worker));
        let is_voter = |rank: &Rank| has_vote(&seen.members[rank.0 as usize]);
        if !culprits.iter().any(is_voter) {
            let is_any_hit = mismatch.raised_on_all || mismatch.ranks.iter().any(is_voter);
            demand!(!is_any_hit, Blame, "only workers without a vote are wrong, but {mismatch}");
            if let [culprit] = culprits[..]
                && mismatch.covers(seen.members.len())
                && seen.members.iter().any(has_vote)
            {
                demand!(mismatch.ranks == culprits, Blame, "rank {culprit} is wrong, but {mismatch}");
            }
        } else if let [culprit] = culprits[..]
            && mismatch.covers(seen.members.len())
            && self.is_outweighed(self.records.origin(attempt), &seen.among(has_vote), seen.members[culprit.0 as usize])
        {
            demand!(mismatch.ranks == culprits, Blame, "rank {culprit} is wrong, but {mismatch}");
        }

        let named: Vec<WorkerId> = mismatch.ranks.iter().map(|rank| seen.members[rank.0 as usize]).collect();
        demand!(mismatch.workers == named, Blame, "the workers are not those of the ranks in {mismatch}");
        let due = named.contains(&worker) || mismatch.raised_on_all;
        demand!(raised == due, Blame, "raised is {raised} on {} for {mismatch}", name(&worker));
        if mismatch.raised_on_all {
            let wrong = self.attempts.values().filter(|other| other.step == step && !culprits_of(other).is_empty());
            demand!(wrong.count() >= 3, Blame, "all get an error that is not the third: {mismatch}");
        }

        let first = self.attempts.get_mut(&attempt).map(|seen| &*seen.mismatch.get_or_insert(mismatch.clone()));
        demand!(first == Some(&mismatch), Blame, "members' errors differ: {mismatch}");
        Ok(())
    }

    /// Whether a worker has surely been a member from the attempt `before` until `seen`. In an epoch that no worker saw,
    /// anyone may have been away, and so have come back as a newcomer.
    pub(super) fn has_stayed(&self, job: JobId, before: &Seen, seen: &Seen, worker: &WorkerId) -> bool {
        let first = |epoch| self.epochs.get(&(job, Epoch(epoch))).and_then(|first| self.attempts.get(first));
        let was_in = |epoch| first(epoch).is_some_and(|first| first.members.contains(worker));
        before.members.contains(worker) && (before.epoch.0 + 1..seen.epoch.0).all(was_in)
    }

    /// Whether the other members surely count for more than this one. Members of the step before count first, unless
    /// they are all on one host, no other host agrees with them, and somebody is back who took steps before them.
    fn is_outweighed(&self, origin: Origin, seen: &Seen, culprit: WorkerId) -> bool {
        let Origin { job, parent, .. } = origin;
        let Some(before) = self.attempts.get(&parent).filter(|_| seen.step > Step(1)) else {
            // A first step that was agreed and given up has a member too, which outranks one host of newcomers.
            let (old, new): (Vec<_>, Vec<_>) = seen.entrants.iter().flatten().partition(|it| it.epochs.is_some());
            let is_senior =
                matches!(old[..], [only] if only.id == culprit) && new.iter().all(|it| it.id.host == new[0].id.host);
            return seen.members.len() > 2 && !is_senior;
        };
        let has_stayed = |worker: &WorkerId| self.has_stayed(job, before, seen, worker);
        let entrants = || seen.entrants.iter().flatten();
        let choices: [&dyn Fn(&&Entrant) -> bool; 3] =
            [&|it| has_stayed(&it.id), &|it| before.members.contains(&it.id), &|it| it.epochs.is_none()];
        let mut successors = choices.into_iter().map(|is_one| Vec::from_iter(entrants().filter(is_one)));
        let successors = successors.find(|all| !all.is_empty()).unwrap_or_default();
        // If nobody has surely stayed, any workers of one host may be the only ones who have.
        let is_lone_predecessor = |host| {
            let is_later =
                |it: &&&Entrant| it.id.host == host && entrants().any(|one| one.id == culprit && one.came_before(it));
            let later = Vec::from_iter(successors.iter().filter(is_later));
            let came_before = |it: &&Entrant| later.iter().all(|later| it.came_before(later));
            !later.is_empty() && entrants().filter(came_before).map(|it| it.id).eq([culprit])
        };
        let is_unsure = successors.iter().all(|it| before.members.contains(&it.id) && !has_stayed(&it.id));
        let other_hosts = BTreeSet::from_iter(seen.members.iter().filter(|it| **it != culprit).map(|it| it.host));
        let is_one_against_one = other_hosts.len() == 1;
        if is_unsure && is_one_against_one && successors.iter().any(|it| is_lone_predecessor(it.id.host)) {
            return false;
        }
        if successors.iter().all(|it| it.id.host == successors[0].id.host) {
            let predecessors = entrants().filter(|it| successors.iter().all(|later| it.came_before(later)));
            match Vec::from_iter(predecessors.map(|it| it.id))[..] {
                [only] if only == culprit && is_one_against_one => return false,
                [_, ..] if matches!(successors[..], [only] if only.id == culprit && has_stayed(&culprit)) => {
                    return true;
                }
                _ => {}
            }
        }
        let has_veteran_rival = seen.members.iter().any(|worker| *worker != culprit && has_stayed(worker));
        let is_newcomer = !before.members.contains(&culprit);
        if seen.members.len() > 2 { has_veteran_rival || is_newcomer } else { has_veteran_rival && is_newcomer }
    }
}
