//! Promise 4: a mismatch is named alike to all, and only where there is one. `progress` bounds how long that takes.

use instep_protocol::mismatch::Mismatch;
use instep_protocol::{AttemptId, Rank};

use super::{Oracle, Seen, Violation, demand};

impl Seen {
    fn culprits(&self) -> Vec<Rank> {
        let mistaken = (0..).zip(&self.entrants).filter(|(_, entrant)| entrant.as_ref().is_some_and(|it| it.mistaken));
        mistaken.map(|(rank, _)| Rank(rank)).collect()
    }
}

impl Oracle {
    pub fn has_culprit(&self, attempt: AttemptId) -> bool {
        self.attempts.get(&attempt).is_some_and(|seen| !seen.culprits().is_empty())
    }

    /// A worker is told that its attempt is void.
    pub fn is_refused(&mut self, attempt: AttemptId, mismatch: Option<Box<Mismatch>>) -> Result<(), Violation> {
        let Some(seen) = self.attempts.get_mut(&attempt) else { return Ok(()) };
        let step = seen.step;
        seen.refused = true;
        let committed = self.log.get(step.0 as usize - 1).is_some_and(|applied| applied.attempt == attempt);
        demand!(!committed, Saved, "a member is refused step {step}, which its attempt committed");

        let Some(mismatch) = mismatch else { return Ok(()) };
        let (culprits, members) = (seen.culprits(), seen.members.len());
        demand!((mismatch.step, mismatch.epoch) == (step, seen.epoch), Blame, "step {step} gets the error {mismatch}");
        let mut named = mismatch.groups.iter().flat_map(|(_, ranks)| ranks);
        demand!(named.any(|rank| culprits.contains(rank)), Blame, "nobody named is wrong in {mismatch}");
        let plain = culprits.len() == 1 && members > 2 && mismatch.covers(members);
        demand!(!plain || mismatch.ranks == culprits, Blame, "rank {} is wrong, but {mismatch}", culprits[0]);
        demand!(
            *seen.mismatch.get_or_insert(mismatch.clone()) == mismatch,
            Blame,
            "members' errors differ: {mismatch}"
        );
        Ok(())
    }
}
