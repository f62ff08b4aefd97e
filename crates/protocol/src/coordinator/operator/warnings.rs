//! Faults that the job can't mend by itself, and that need not be holding it up right now.

use super::view::LeaderView;
use crate::coordinator::Context;

pub fn warnings(cx: &Context, leader: &LeaderView) -> Vec<String> {
    let mut warnings = leader.retry_policy.failing_samples.warnings(&cx.job);
    warnings.extend(loopback_among_machines(cx));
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
