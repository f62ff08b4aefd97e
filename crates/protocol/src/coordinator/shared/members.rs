//! What the members are doing, by their hosts' last reports.

use std::cell::LazyCell;

use super::fleet::Peer;
use crate::coordinator::Context;
use crate::electorate::Electorate;
use crate::membership::HostMembers;
use crate::message::{Rest, Roster};
use crate::{HostId, WorkerId};

/// What the members were doing at the last tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census {
    /// Members on hosts that are heard, waiting for someone.
    pub waiting: usize,
    pub waiting_voters: usize,
    pub resting: usize,
    /// A spare whose word counts has ended its loop at the newest step, and stays until that has a snapshot.
    pub has_ended_spare: bool,
    /// The attempt must be run again, which waits until every member's host is heard.
    pub is_broken: bool,
    /// Learners that could take over have been ready for a while, or have waited as long for silent members' steps.
    pub relief: bool,
    /// One of them has been ready for as long as a member may be late.
    pub has_waiting_successor: bool,
    /// Members evaluate, or one has said that it is getting on with long work. Nobody is late meanwhile.
    pub is_excused: bool,
}

/// Whether a member that is heard has the job's state, and so could save it anew. A newcomer may be the very one
/// that lacks a piece, and so may a member that has had to drop its state.
pub fn has_state(cx: &Context) -> bool {
    cx.fleet.awake(cx.now).any(|(peer, roster)| {
        let mut members = cx.job.membership.host(peer.info().id).into_iter().flat_map(|crew| crew.workers());
        members.any(|worker| !cx.job.newcomers.contains(&worker) && !roster.stranded.contains(&worker.serial))
    })
}

/// Whether this member is heard, and is not behind for want of a piece.
pub fn has_its_state(cx: &Context, worker: WorkerId) -> bool {
    let roster = cx.fleet.get(worker.host).and_then(|peer| peer.roster.as_ref());
    cx.fleet.is_heard(cx.now, worker.host)
        && roster.is_some_and(|it| it.alive.contains(&worker.serial) && !it.stranded.contains(&worker.serial))
}

/// Whether this host can't use the store, while one that can has a worker with the committed state. That worker can't get the
/// unlogged steps either, since the window is soon full.
pub fn has_able_successor(cx: &Context, host: HostId) -> bool {
    let is_able = |peer: &Peer| peer.can_write(cx.sink()) && peer.beat.applied >= Some(cx.job.commit.step);
    cx.fleet.get(host).is_some_and(|peer| peer.store.failure().is_some())
        && !cx.store_calls.is_failing(cx.now)
        && cx.fleet.heard(cx.now).any(is_able)
}

/// Whether members have just been lost, so that the open step has fewer copies than it should. The hosts that have
/// those may be dead too, and the job would then wait for a step that nobody was given. So the step is not agreed,
/// and runs again once the lost members are removed.
pub fn is_short_of_hosts(cx: &Context) -> bool {
    let (crews, copies) = (&cx.job.membership.hosts, cx.config.copies as usize);
    let heard = crews.iter().filter(|crew| cx.fleet.is_heard(cx.now, crew.host.id)).take(copies).count();
    cx.config.store.is_none() && heard < copies.min(crews.len())
}

/// The members on a host that were at their own work, by the last heartbeat.
pub fn busy<'a>(cx: &'a Context, crew: &'a HostMembers) -> impl Iterator<Item = WorkerId> + 'a {
    let beat = cx.fleet.get(crew.host.id).map(|peer| &peer.beat).filter(|beat| beat.attempt == cx.job.attempt);
    crew.workers().filter(move |worker| beat.is_some_and(|beat| beat.busy.contains(&worker.serial)))
}

/// The members on a host that take no part in steps, each with its reason.
pub fn resting<'a>(cx: &'a Context, crew: &'a HostMembers) -> impl Iterator<Item = (WorkerId, Rest)> + 'a {
    let roster = cx.fleet.get(crew.host.id).and_then(|peer| peer.roster.as_ref());
    let all = roster.into_iter().flat_map(|roster| &roster.resting);
    let members = all.filter(|(serial, _)| crew.members.iter().any(|member| member.serial == *serial));
    members.map(|&(serial, rest)| (WorkerId { host: crew.host.id, serial }, rest))
}

/// The members that have said that they are getting on with long work.
pub fn excused(cx: &Context) -> impl Iterator<Item = WorkerId> + '_ {
    let peers = cx.fleet.heard(cx.now);
    peers.flat_map(|peer| peer.beat.excused.iter().map(|&serial| WorkerId { host: peer.info().id, serial }))
}

/// The voters that take no part in steps, each with its reason.
pub fn resting_voters(cx: &Context) -> impl Iterator<Item = (WorkerId, Rest)> + '_ {
    let all = cx.job.membership.hosts.iter().flat_map(|crew| resting(cx, crew));
    all.filter(|(worker, _)| Electorate::of(&cx.job).has_vote(*worker))
}

/// The rosters of the hosts that are awake, and whose workers' word counts.
pub fn heard_rosters(cx: &Context) -> impl Iterator<Item = &Roster> {
    cx.fleet
        .awake(cx.now)
        .filter(|(peer, _)| Electorate::of(&cx.job).admits(peer.info().version))
        .map(|(_, roster)| roster)
}

/// Whether a member on this host has had its notice, or the host has said goodbye.
pub fn is_leaving(cx: &Context, host: HostId) -> bool {
    let has_notice = |peer: &Peer| peer.roster.as_ref().is_some_and(|roster| !roster.going.is_empty());
    cx.fleet.get(host).is_some_and(|peer| peer.goodbye.is_some() || has_notice(peer))
}

/// Whether some member is in a loop. After a finish, that is a further one, which may be waiting for joiners.
pub fn has_member_in_a_loop(cx: &Context) -> bool {
    cx.job.membership.workers().any(|worker| {
        cx.fleet.get(worker.host).and_then(|peer| peer.roster.as_ref()).is_some_and(|roster| {
            roster.alive.contains(&worker.serial) && roster.resting.iter().all(|(serial, _)| *serial != worker.serial)
        })
    })
}

/// Returns a test of whether a host has said goodbye to a job that goes on without it. A job stays `finished` until its
/// further loop takes a step, which may be long if the members are too few.
pub fn is_leaving_for_good(cx: &Context) -> impl Fn(&Peer) -> bool {
    let membership = &cx.job.membership;
    let goes_on = LazyCell::new(|| !membership.is_empty() && (!cx.job.finished || has_member_in_a_loop(cx)));
    move |peer| peer.goodbye.is_some() && membership.host(peer.info().id).is_none() && *goes_on
}

/// Whether this worker is heard, is in its loop, and has had no notice. One that waits for a commit may be closing the job.
pub fn is_staying_in_its_loop(cx: &Context, WorkerId { host, serial }: WorkerId) -> bool {
    let is_in_loop = |(peer, roster): (&Peer, &Roster)| {
        let is_resting = roster.resting.iter().any(|(other, _)| *other == serial);
        roster.alive.contains(&serial) && !is_resting && !peer.beat.flushing.contains(&serial)
    };
    let reports = cx.fleet.get(host).and_then(|peer| Some((peer, peer.roster.as_ref()?)));
    cx.fleet.is_heard(cx.now, host) && reports.is_some_and(is_in_loop) && !is_leaving(cx, host)
}

/// Whether a worker has reached the end of its loop outside the membership, and stays for a snapshot of its state.
pub fn awaits_last_snapshot(cx: &Context) -> bool {
    cx.fleet.awake(cx.now).any(|(_, roster)| stays_for_last_snapshot(cx, roster))
}

/// The same for one host.
pub fn stays_for_last_snapshot(cx: &Context, roster: &Roster) -> bool {
    let has_ended = |serial| roster.resting.contains(&(serial, Rest::Ended));
    roster.flushing.iter().any(|&(serial, step)| step == cx.job.agreed && has_ended(serial))
}
