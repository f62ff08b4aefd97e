//! Telling hosts whose workers leave that they don't have the last copy of an agreed step. See [`crate::notice`].

use crate::WorkerId;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::members;
use crate::message::{Roster, ToHost};

/// Whether a member on this host is awake, is not leaving, and has taken a step.
fn has_staying_member(cx: &Context, peer: &Peer, roster: &Roster) -> bool {
    let mut crew = cx.job.membership.host(peer.info().id).into_iter().flat_map(|crew| crew.workers());
    crew.any(|worker| {
        let is_silent = peer.beat.silent.iter().any(|(serial, _)| *serial == worker.serial);
        let is_leaving = roster.has_notice || roster.going.contains(&worker.serial);
        !is_silent && !is_leaving && !cx.job.newcomers.contains(&worker) && members::has_its_state(cx, worker)
    })
}

/// Whether the host has had a notice, or a worker that leaves or has left the membership waits for a commit.
fn has_leaver(cx: &Context, peer: &Peer, roster: &Roster) -> bool {
    let is_member = |serial| cx.job.membership.contains(WorkerId { host: peer.info().id, serial });
    roster.has_notice || peer.beat.flushing.iter().any(|serial| roster.going.contains(serial) || !is_member(*serial))
}

/// To be called twice a second.
pub fn tell_if_a_member_stays(cx: &mut Context) {
    let staying = cx.fleet.awake(cx.now).filter(|(peer, roster)| has_staying_member(cx, peer, roster));
    let Some(newest) = staying.filter_map(|(peer, _)| peer.beat.applied).max() else { return };
    let leaving = cx.fleet.awake(cx.now).filter(|(peer, roster)| has_leaver(cx, peer, roster));
    let relieved = leaving.filter(|(peer, _)| peer.beat.applied <= Some(newest));
    for host in Vec::from_iter(relieved.map(|(peer, _)| peer.info().id)) {
        cx.send(host, ToHost::MemberStays);
    }
}
