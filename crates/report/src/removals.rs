//! Removals of workers that were under no fault.
//!
//! The workers' histories show who was in one commit and not in the next. Only the leader's account shows a worker that
//! was removed and admitted again between two commits, or removed after the last.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use instep_check::{Commit, Timeline};
use instep_workload::events::Removal;

use crate::account::Account;

/// A worker may be removed a moment after its fault was undone, for what it did during it.
const AFTERMATH_US: u64 = 1_000_000;

/// Their labels, once for each removal.
pub fn of_healthy_workers<'a>(
    account: &Account,
    timeline: &Timeline,
    commits: &[Commit],
    reported: impl Iterator<Item = &'a Removal>,
) -> Vec<String> {
    // By label and by the first epoch known to lack it: the time in which a fault would explain the removal.
    let mut removals: BTreeMap<(&String, u64), Range<u64>> = BTreeMap::new();
    for removal in reported {
        let last_commit = commits.iter().rfind(|commit| commit.at_us <= removal.at_us);
        let since_us = last_commit.map_or(0, |commit| commit.at_us);
        for label in removal.workers.iter().filter_map(|worker| timeline.labels.get(worker)) {
            removals.entry((label, removal.epoch)).or_insert(since_us..removal.at_us);
        }
    }
    for [last, next] in commits.array_windows().filter(|[last, next]| last.epoch < next.epoch) {
        let [Some(before), Some(after)] = [last, next].map(|commit| timeline.rosters.get(&commit.epoch)) else {
            continue;
        };
        let stayed: HashSet<_> = after.iter().collect();
        for label in before.iter().filter(|label| !stayed.contains(label)) {
            if removals.range((label, last.epoch + 1)..=(label, next.epoch)).next().is_none() {
                removals.insert((label, next.epoch), last.at_us..next.at_us);
            }
        }
    }
    removals.retain(|(label, _), time| {
        let time = time.start.saturating_sub(AFTERMATH_US)..time.end;
        account.workers.get(*label).is_some_and(|worker| worker.healthy(&time))
    });
    removals.into_keys().map(|(label, _)| label.clone()).collect()
}
