//! What `instep status` says of the program's versions.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use instep_protocol::status::Status;

use super::count;

/// So many fit on a line.
const MOST_VERSIONS: usize = 3;

/// `None` unless a host has a version, or one is required.
pub fn summary(status: &Status) -> Option<String> {
    let mut counts: BTreeMap<Option<&str>, usize> = BTreeMap::new();
    for host in &status.hosts {
        *counts.entry(host.program_version.as_deref()).or_default() += 1;
    }
    if status.rollout.is_none() && counts.keys().all(Option::is_none) {
        return None;
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, hosts)| Reverse(*hosts));
    let describe = |(version, hosts): &(Option<&str>, usize)| {
        format!("{} on {}", version.unwrap_or("no version"), count(*hosts, "host"))
    };
    let mut parts = Vec::from_iter(counts.iter().take(MOST_VERSIONS).map(describe));
    parts.extend((counts.len() > MOST_VERSIONS).then(|| format!("{} more", counts.len() - MOST_VERSIONS)));
    parts.extend(status.rollout.as_ref().map(|rollout| match rollout.other_hosts {
        0 => format!("{} is required", rollout.version),
        _ => format!(
            "{} is required, and the others leave as its workers arrive: {} passed the trial, and {} left",
            rollout.version, rollout.successors, rollout.replaced_workers
        ),
    }));
    Some(parts.join("; "))
}
