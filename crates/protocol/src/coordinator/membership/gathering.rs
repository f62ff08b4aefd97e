//! How long the first workers of an idle job wait for those that are still starting.
//!
//! If the job began with the first, the rest of a large fleet would have to chase it: each downloads the log, and each
//! admission has most hosts dial new peers. So a larger fleet is waited for longer, but only while more of it comes.

use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;

/// More hosts may be about to connect if one has within this time.
const ARRIVAL_GAP: Duration = ms(200);
const LONGEST_ARRIVAL_GAP: Duration = ms(2_000);
/// The wait ends when no host has connected or become ready for this long.
const WAIT: Duration = ms(3_000);
const LONGEST_WAIT: Duration = ms(30_000);
/// On one machine, all workers are known to be coming.
const WAIT_EMBEDDED: Duration = ms(60_000);
/// The gap and the whole wait grow by their own length for every so many hosts.
const HOSTS_PER_INCREASE: usize = 8;

/// `is_data_lost` says that the workers which are still on their way need what nobody has.
pub fn has_gathered(cx: &Context, is_data_lost: bool) -> bool {
    let Some(first_ready) = cx.fleet.iter().filter_map(|peer| peer.applied).min() else { return false };
    let are_workers_coming = cx.fleet.awake(cx.now).any(|(_, roster)| roster.coming > 0);
    if cx.config.embedded {
        return !are_workers_coming || cx.since(first_ready) >= if is_data_lost { WAIT } else { WAIT_EMBEDDED };
    }
    let scale = 1 + (cx.fleet.len() / HOSTS_PER_INCREASE) as u32;
    let gap = if is_fleet_replaced(cx) { ARRIVAL_GAP } else { (ARRIVAL_GAP * scale).min(LONGEST_ARRIVAL_GAP) };
    let are_hosts_coming = cx.fleet.iter().any(|peer| cx.since(peer.connected) < gap);
    let is_growing = cx.fleet.iter().any(|it| cx.since(it.applied.unwrap_or(it.connected)) < WAIT + cx.fleet.slack());
    let may_wait = is_growing && cx.since(first_ready) < (WAIT * scale).min(LONGEST_WAIT);
    !(may_wait && (are_hosts_coming || are_workers_coming))
}

/// Whether just as many workers are ready as the job has lately had at most, so that no more are expected.
fn is_fleet_replaced(cx: &Context) -> bool {
    let ready: usize = cx.fleet.awake(cx.now).map(|(_, roster)| roster.candidates.len()).sum();
    cx.job.history.iter().map(|epoch| epoch.members as usize).max() == Some(cx.job.membership.len() + ready)
}
