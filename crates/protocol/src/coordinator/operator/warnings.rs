//! Faults that the job can't mend by itself, and that need not be holding it up right now.

use std::time::Duration;

use super::view::LeaderView;
use crate::Step;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::kept::scrub::awaits_absent_disks;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::names::some_of;
use crate::message::{Rest, Roster};
use crate::{Time, WorkerId};

/// A worker that has been outside its loop for this long is named.
const LONG_OUTSIDE: Duration = ms(600_000);

pub fn warnings(cx: &Context, leader: &LeaderView) -> Vec<String> {
    let mut warnings = leader.retry_policy.failing_samples.warnings(&cx.job);
    warnings.extend(loopback_among_machines(cx));
    let is_on_absent_disks = |step: &Step| {
        cx.committed.store.is_none() || cx.committed.kept.of_step(*step).is_some_and(|it| awaits_absent_disks(cx, it))
    };
    let (on_disks, in_store): (Vec<_>, Vec<_>) =
        leader.durability.all_damaged_kept_steps(cx).into_iter().partition(is_on_absent_disks);
    for (place, damaged) in [("the hosts that are here lack", on_disks), ("the store lacks", in_store)] {
        let damaged = Vec::from_iter(damaged.iter().map(ToString::to_string));
        if let Some(steps) = some_of(damaged.iter().map(String::as_str)) {
            warnings
                .push(format!("{place} part of the kept step {steps}, which only a host with a copy can bring back"));
        }
    }
    warnings.extend(leader.thin_lines.warning(cx));
    warnings.extend(long_outside_loops(cx));
    warnings.extend(partly_additive(cx));
    warnings
}

fn partly_additive(cx: &Context) -> Option<String> {
    let membership = &cx.job.membership;
    membership.members().find(|member| member.additive)?;
    let others = membership.hosts.iter().filter(|crew| crew.members.iter().any(|member| !member.additive));
    let hosts = some_of(others.map(|crew| &*crew.host.name))?;
    Some(format!("shares stay even until the workers on {hosts} also join with `additive=True`"))
}

fn long_outside_loops(cx: &Context) -> Option<String> {
    let staying = cx.fleet.awake(cx.now).filter(|(peer, _)| peer.goodbye.is_none());
    let workers = Vec::from_iter(staying.flat_map(|(peer, roster)| long_outside_on(cx, peer, roster)));
    Some(format!(
        "{} may hang: instep never cuts work outside a loop short, so stop that host if it does",
        some_of(workers.iter().map(String::as_str))?
    ))
}

fn long_outside_on(cx: &Context, peer: &Peer, roster: &Roster) -> Vec<String> {
    let (host, outside) = (peer.info(), &peer.outside_loops);
    let describe = |who: &str, place: &str, since: Option<Time>| {
        let time = since.map(|since| cx.since(since)).filter(|time| *time >= LONG_OUTSIDE)?;
        Some(format!("{who} on {} ({place} for {} min)", host.name, time.as_secs() / 60))
    };
    let mut found = Vec::new();
    for &(serial, rest) in &roster.resting {
        let who = format!("worker {}", WorkerId { host: host.id, serial });
        let place = if rest == Rest::Aside { "in `aside`" } else { "past its loop" };
        found.extend(describe(&who, place, outside.resting.get(&serial).copied()));
    }
    let learners = roster.alive.iter().filter(|&&serial| {
        let is_ready = roster.candidates.iter().any(|member| member.serial == serial);
        !is_ready
            && !outside.resting.contains_key(&serial)
            && !cx.job.membership.contains(WorkerId { host: host.id, serial })
    });
    if roster.coming as usize > learners.count() {
        found.extend(describe("a worker", "before `join`", outside.coming));
    }
    found.extend(describe("the program", "past its loop", outside.detached));
    found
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::HostInfo;

    #[test]
    fn a_worker_is_named_after_ten_minutes_outside_its_loop_and_a_learner_is_not() {
        let attached = || Roster { alive: [1].into(), ..Roster::default() };
        let rows = [
            (Roster { coming: 1, ..Roster::default() }, Some("a worker on n1 (before `join` for 10 min)")),
            (Roster { coming: 2, ..attached() }, Some("before `join`")),
            (Roster { coming: 1, ..attached() }, None),
            (Roster { resting: vec![(1, Rest::Aside)], ..attached() }, Some(".1 on n1 (in `aside` for 10 min)")),
            (Roster { resting: vec![(1, Rest::Ended)], ..attached() }, Some("past its loop")),
            (Roster { closed_by: Some(Default::default()), ..Roster::default() }, Some("the program on n1 (past")),
            (Roster::default(), None),
            (attached(), None),
        ];
        for (roster, words) in rows {
            let (mut cx, host) = (Context::default(), HostInfo { name: "n1".into(), ..HostInfo::default() });
            cx.connect(host.clone());
            let [early, late] = [Duration::ZERO, LONG_OUTSIDE].map(|now| {
                cx.now = now;
                cx.fleet.hear(now, host.id);
                cx.fleet.get_mut(host.id).unwrap().take_roster(now, roster.clone());
                long_outside_loops(&cx)
            });
            assert_eq!((early, late.is_some()), (None, words.is_some()), "{roster:?}");
            assert!(late.unwrap_or_default().contains(words.unwrap_or_default()), "{roster:?}");
        }
    }
}
