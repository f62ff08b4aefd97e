//! The quorum rule: which hosts a starting leader must hear when no store can say where the job stands.
//!
//! A ledger that was rolled back looks exactly like a sound one whose later members have died. But every commit record
//! is synced by all of its witnesses, and every new set of witnesses overlaps the last. So a leader that hears enough of
//! a set hears of the next record, if there is one. `crates/model` checks this rule, and journal/quorum-rule.md has the
//! alternatives.

use std::collections::BTreeSet;

use crate::DiskId;
use crate::commit::Witnesses;

/// The disks whose hosts have promised to refuse earlier leaders.
#[derive(Clone, Debug, Default)]
pub struct Heard {
    pub promised: BTreeSet<DiskId>,
    /// Those of them that have the promise on the disk, where a restart can't undo it.
    pub synced: BTreeSet<DiskId>,
    /// Those of them whose processes have followed the job without a restart.
    pub uninterrupted: BTreeSet<DiskId>,
    /// Somebody knows something that the ledger lacks, so it is certain that the ledger was lost or rolled back.
    pub is_ledger_behind: bool,
}

/// How many more hosts of `set` must answer. Zero means that there is a quorum.
///
/// | the ledger | the leader must hear |
/// | --- | --- |
/// | is known to be behind | all, since any one of them may have gone on alone |
/// | may be sound | all but k - 1, where k is `copies` or half of the set, whichever is less |
/// | may be sound | or a majority whose processes never stopped |
pub fn shortfall(set: &Witnesses, copies: u32, heard: &Heard) -> usize {
    let least = usize::from(set.is_disjoint(&heard.synced));
    let away = set.difference(&heard.promised).count();
    if heard.is_ledger_behind {
        return away.max(least);
    }
    if is_majority(set, &heard.uninterrupted) {
        return least;
    }
    let k = fatal_losses(set, copies);
    away.saturating_sub(k - 1).max(least)
}

/// The k of that table: the fewest hosts of `set` whose loss in a blackout leaves no quorum.
pub fn fatal_losses(set: &Witnesses, copies: u32) -> usize {
    (copies as usize).min(set.len().div_ceil(2)).max(1)
}

pub fn is_majority(set: &Witnesses, disks: &BTreeSet<DiskId>) -> bool {
    2 * set.intersection(disks).count() > set.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_promise_must_be_on_a_disk() {
        let set: Witnesses = [1, 2, 3].into();
        let heard = |synced: &[DiskId]| Heard {
            promised: set.clone(),
            uninterrupted: set.clone(),
            synced: synced.iter().copied().collect(),
            is_ledger_behind: false,
        };
        assert_eq!([shortfall(&set, 3, &heard(&[])), shortfall(&set, 3, &heard(&[2]))], [1, 0]);
    }

    #[test]
    fn each_row_of_the_rule() {
        // The size of the set, how many answer after a restart, how many never stopped, and how many more are needed.
        let rows = [
            [1, 0, 0, 1],
            [1, 1, 0, 0],
            [2, 1, 0, 1],
            [2, 0, 1, 1],
            [3, 1, 0, 1],
            [3, 2, 0, 0],
            [4, 2, 0, 1],
            [4, 3, 0, 0],
            [32, 29, 0, 1],
            [32, 30, 0, 0],
            [32, 0, 16, 14],
            [32, 0, 17, 0],
        ];
        for [size, restarted, uninterrupted, needed] in rows {
            let heard = Heard {
                synced: (0..restarted + uninterrupted).collect(),
                promised: (0..restarted + uninterrupted).collect(),
                uninterrupted: (0..uninterrupted).collect(),
                is_ledger_behind: false,
            };
            let behind = Heard { is_ledger_behind: true, ..heard.clone() };
            assert_eq!(shortfall(&(0..size).collect(), 3, &behind), (size - restarted - uninterrupted) as usize);
            assert_eq!(
                shortfall(&(0..size).collect(), 3, &heard),
                needed as usize,
                "{size} {restarted} {uninterrupted}"
            );
        }
    }
}
