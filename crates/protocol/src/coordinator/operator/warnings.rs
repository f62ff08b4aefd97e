//! Faults that the job can't mend by itself, and that need not be holding it up right now.

use super::view::LeaderView;
use crate::coordinator::Context;
use crate::coordinator::shared::names::some_of;

pub fn warnings(cx: &Context, leader: &LeaderView) -> Vec<String> {
    let mut warnings = leader.retry_policy.failing_samples.warnings(&cx.job);
    warnings.extend(loopback_among_machines(cx));
    let damaged = Vec::from_iter(leader.durability.all_damaged_kept_steps(cx).iter().map(ToString::to_string));
    if let Some(steps) = some_of(damaged.iter().map(String::as_str)) {
        let place = if cx.job.commit.store.is_some() { "the store lacks" } else { "the hosts that are here lack" };
        warnings.push(format!("{place} part of the kept step {steps}, which only a host with a copy can bring back"));
    }
    warnings
}

fn loopback_among_machines(cx: &Context) -> Option<String> {
    let hosts = || cx.fleet.iter().map(|peer| peer.info());
    let local = hosts().find(|host| host.is_loopback())?;
    let remote = hosts().find(|host| !host.is_loopback() && host.machine() != "localhost")?;
    Some(format!(
        "{} advertises the loopback address {}, which {} can't reach if it is on another machine. Give the first \
         --advertise",
        local.name, local.address, remote.name
    ))
}
