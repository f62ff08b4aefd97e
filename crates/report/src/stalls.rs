//! What each fault, and each undoing, cost in time between commits.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use instep_check::Commit;
use instep_workload::{Do, How, Target};
use serde::Serialize;

use crate::account::Account;
use crate::figures::{Spread, millis, rounded};

const BEFORE_US: u64 = 1_000_000;
const AFTER_US: u64 = 5_000_000;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Stall {
    #[serde(rename = "do")]
    pub kind: Do,
    pub target: Target,
    /// This is the undoing of the fault, not the fault.
    pub undo: bool,
    pub at_s: f64,
    pub stall_ms: f64,
    pub id: String,
    pub names: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub how: Option<How>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Kind {
    #[serde(rename = "do")]
    pub kind: Do,
    pub target: Target,
    pub undo: bool,
    pub count: usize,
    pub median_ms: f64,
    pub worst_ms: f64,
}

/// `gaps` are those between the first `apply` of one committed step and that of the next, and the one from the last to
/// the end of the run.
pub fn each(account: &Account, window: &Range<u64>, gaps: &[Range<u64>], median_gap_ms: f64) -> Vec<Stall> {
    let mut stalls = Vec::new();
    for fault in account.faults.iter().filter(|fault| fault.applied.undoes.is_none()) {
        let moments = [Some((fault.at_us, false)), fault.undone_us.map(|at_us| (at_us, true))];
        for (at_us, undo) in moments.into_iter().flatten().filter(|(at_us, _)| *at_us < window.end) {
            let near = gaps.iter().filter(|gap| gap.start <= at_us + AFTER_US && at_us <= gap.end + BEFORE_US);
            let longest_ms = near.map(millis).fold(0.0, f64::max);
            stalls.push(Stall {
                kind: fault.applied.kind,
                target: fault.applied.target,
                undo,
                at_s: rounded((at_us as f64 - window.start as f64) / 1e6),
                stall_ms: rounded((longest_ms - median_gap_ms).max(0.0)),
                id: fault.applied.id.clone(),
                names: fault.applied.names.clone(),
                how: fault.applied.how,
            });
        }
    }
    stalls.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    stalls
}

/// What each epoch that only admits cost: the step that admits and the joiners' first step, less two median steps.
pub fn of_joins(commits: &[Commit], rosters: &BTreeMap<u64, Vec<String>>, median_gap_ms: f64) -> Vec<f64> {
    let members = |commit: &Commit| BTreeSet::from_iter(rosters.get(&commit.epoch).into_iter().flatten());
    let stall = |[before, admitting, first]: &[Commit; 3]| {
        let is_one_change = before.epoch == admitting.epoch && first.epoch == admitting.epoch + 1;
        let is_join =
            is_one_change && first.members > admitting.members && members(first).is_superset(&members(admitting));
        is_join.then(|| (millis(&(before.at_us..first.at_us)) - 2.0 * median_gap_ms).max(0.0))
    };
    commits.windows(3).filter_map(|steps| stall(steps.try_into().ok()?)).collect()
}

pub fn by_kind(stalls: &[Stall]) -> Vec<Kind> {
    let mut kinds: BTreeMap<_, Vec<f64>> = BTreeMap::new();
    for stall in stalls {
        kinds.entry((stall.kind, stall.target, stall.undo)).or_default().push(stall.stall_ms);
    }
    let summed_up = |((kind, target, undo), stalls_ms)| {
        let Spread { count, p50, max, .. } = Spread::of(stalls_ms);
        Kind { kind, target, undo, count, median_ms: p50, worst_ms: max }
    };
    kinds.into_iter().map(summed_up).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_join_is_charged_its_own_two_steps_and_no_loss_nearby() {
        let rosters = ["ab", "abc", "ab", "ade", "adef"].map(|names| Vec::from_iter(names.chars().map(String::from)));
        let commit = |(at_ms, epoch): (u64, u64)| Commit {
            at_us: at_ms * 1_000,
            epoch,
            members: rosters[epoch as usize].len(),
            ..Commit::default()
        };
        let commits = [(0, 0), (110, 0), (240, 1), (900, 2), (1_000, 2), (1_500, 3), (1_600, 4)].map(commit);
        assert_eq!(of_joins(&commits, &(0..).zip(rosters).collect(), 100.0), [40.0]);
    }
}
