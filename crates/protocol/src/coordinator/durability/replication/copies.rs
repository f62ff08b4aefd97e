//! How many copies the snapshot and the log need without a store, and how many are left.
//!
//! Nothing is released until its replacement is as safe. A step is committed, and a snapshot replaces the one before,
//! only when each part has `--copies` copies, or one on each *replica host* if those are fewer. A single copy
//! is enough only where [`super::lone_disk`] says so.
//!
//! | a host that | is a replica host |
//! | --- | --- |
//! | is a member or a spare | yes |
//! | has a disk that is late | yes: it is waited for, unless enough others can take its share |
//! | says that its disk fails or hangs | no, until it says otherwise |
//! | is silent | no, but see [`super::silent_hosts`] |
//! | is no member, and can reach no host that has the pieces, although the leader can | no, until it reaches one |
//! | is no member, and has completed no copy for 10 s | no, until it completes one. See [`crate::coordinator::shared::failed_copies`] |
//! | is leaving a job that goes on | no |
//! | has only just connected, and has no worker yet | no, so that a host in a crash loop holds nothing up |
//!
//! A snapshot also deletes what it replaces, and as a rule no step waits for it. So with fewer than `--copies` copies it
//! waits longer than a step does for a host that has some of the older data: see [`awaited_holder`].
//!
//! A copy that is lost later is replaced at once, by a new snapshot. New steps don't wait for that. A copy on a disk
//! that fails is taken for lost: see [`keeps_its_copies`]. The copies of a host that has restarted are replaced too, but
//! steps may be committed on top of them once the host has said that it has found them all.

use std::time::Duration;

use super::{lone_disk, silent_hosts};
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::MEMBER_SILENT;
use crate::coordinator::durability::piece_map::{Counting, PieceMap};
use crate::coordinator::shared::failed_copies::is_excused;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::members;
use crate::piece::{Replicas, is_on_disk, is_on_several_disks};
use crate::{HostId, encoded_len};

/// If snapshots keep failing, steps wait once the log's description has grown to this. No message's limit is near.
const MOST_LOG_DESCRIPTION: usize = 4 << 20;
/// A host whose workers have not started takes part after this long. One in a crash loop never does.
const SETTLED: Duration = ms(2_000);
/// Nobody could reach a host while it was away. This long after its return, the others have tried again and said so.
const PROBED_AGAIN: Duration = ms(1_000);
/// The log grows while a snapshot waits, and a job can't finish without one. So a wait that protects no more than the
/// older steps ends after this long.
const LONGEST_WAIT: Duration = ms(30_000);

/// Whether a host has a part in the job, so that it keeps copies and is a witness of commit records.
pub fn takes_part(cx: &Context, peer: &Peer) -> bool {
    let has_workers = peer.roster.as_ref().is_some_and(|roster| !roster.alive.is_empty());
    let is_settled = cx.since(peer.connected) >= SETTLED && peer.goodbye.is_none();
    // A host that the newest record drops may be all that is left of the set which the next one must overlap.
    has_workers || is_settled || cx.job.commit.quorums.all().any(|set| set.contains(&peer.info().id.disk))
}

/// The hosts that can keep a copy now. See the table above.
pub fn replica_hosts(cx: &Context) -> impl Iterator<Item = &Peer> {
    hosts_to_ask(cx).filter(|peer| !is_excused(cx, peer))
}

/// The hosts that are told to make copies: the replica hosts, and those that are not waited for.
pub fn hosts_to_ask(cx: &Context) -> impl Iterator<Item = &Peer> {
    let is_leaving_for_good = members::is_leaving_for_good(cx);
    cx.fleet.heard(cx.now).filter(move |peer| {
        let host = peer.info().id;
        // The later of two processes with one disk is not welcomed.
        let is_welcome = cx.fleet.earlier_twin(cx.now, host).is_none();
        !peer.beat.disk_failing
            && !is_cut_off(cx, peer)
            && !is_leaving_for_good(peer)
            && takes_part(cx, peer)
            && is_welcome
    })
}

/// Whether a host that is no member can't reach hosts which hear the leader and are heard by it. A member's links are
/// tested by every step.
pub fn is_cut_off(cx: &Context, peer: &Peer) -> bool {
    let has_had_time = |other: &Peer| cx.since(other.in_touch_since) >= PROBED_AGAIN;
    let is_alive = |host: &HostId| cx.fleet.is_heard(cx.now, *host) && cx.fleet.get(*host).is_some_and(has_had_time);
    let has_missed_a_live_host = peer.beat.unreached.iter().any(is_alive);
    has_missed_a_live_host && cx.job.membership.host(peer.info().id).is_none()
}

/// Whether the copies on this host's disk count. A disk that fails may be only full, or may have lost its files, so its
/// copies are replaced. They count only while no other disk could take them, when nothing is committed anyway.
pub fn keeps_its_copies(cx: &Context, peer: &Peer) -> bool {
    !peer.beat.disk_failing || replica_hosts(cx).next().is_none()
}

/// Whether hosts are heard, and every one says that its disk fails.
pub fn do_all_disks_fail(cx: &Context) -> bool {
    cx.fleet.heard(cx.now).next().is_some() && cx.fleet.heard(cx.now).all(|peer| peer.beat.disk_failing)
}

/// Whether the host is heard, and its copies count.
pub fn counts(cx: &Context, host: HostId) -> bool {
    cx.fleet.is_heard(cx.now, host) && cx.fleet.get(host).is_some_and(|peer| keeps_its_copies(cx, peer))
}

/// The rule: whether a part that is on the hosts `synced` has enough copies.
pub fn are_enough<'a>(copies: u32, synced: &[HostId], mut replica_hosts: impl Iterator<Item = &'a Peer>) -> bool {
    let has_copy = |peer: &Peer| synced.contains(&peer.info().id);
    !synced.is_empty() && (synced.len() >= copies as usize || replica_hosts.all(has_copy))
}

/// Whether a commit record may name a part that these hosts have synced.
pub fn has_enough(cx: &Context, synced: &[HostId]) -> bool {
    let heard: Replicas = synced.iter().copied().filter(|host| counts(cx, *host)).collect();
    are_enough(cx.config.copies, &heard, replica_hosts(cx))
        && !silent_hosts::are_too_few(cx, heard.len())
        && (is_on_several_disks(&heard) || lone_disk::is_enough(cx, heard[0].disk))
}

/// A host for which a new snapshot still waits, although one of its parts [has enough](has_enough) copies on `synced`.
///
/// Such a host has some of what the snapshot would release, and is cut off, briefly silent or only just restarted. Once
/// the snapshot has `waited` for [`LONGEST_WAIT`], it only has to survive as many lost disks as the job does without it.
/// If no step can be committed without it, as after a restart of all hosts, the wait ends then in any case.
pub fn awaited_holder(cx: &Context, synced: &[HostId], waited: Duration) -> Option<HostId> {
    if synced.len() >= cx.config.copies as usize {
        return None;
    }
    // When a job ends, all of its hosts say goodbye, and their disks are what is left of it.
    let stays = |peer: &Peer| peer.goodbye.is_none() || is_cut_off(cx, peer) || is_excused(cx, peer);
    let is_there = |peer: &&Peer| cx.since(peer.heard) < MEMBER_SILENT && !peer.beat.disk_failing && stays(peer);
    let older = || cx.job.commit.needed_replicas();
    let hosts = cx.fleet.iter().filter(is_there).map(|peer| peer.info().id);
    let mut lacking = hosts.filter(|host| !is_on_disk(synced, host.disk));
    let holder = lacking.find(|host| older().any(|writers| is_on_disk(writers, host.disk)))?;
    let is_as_safe = || older().any(|writers| Counting::Connected.count(cx, writers) <= synced.len());
    // The copies of a holder that has said goodbye don't count either, but its leaving ends the wait.
    let is_staying = cx.fleet.get(holder).is_some_and(|peer| peer.goodbye.is_none());
    let do_steps_wait = || is_staying && cx.job.can_step() && Protection::of(cx).copies == 0;
    (waited < LONGEST_WAIT || !(is_as_safe() || do_steps_wait())).then_some(holder)
}

/// Returns a test of whether a part lacks a copy on the replica hosts that stay, up to `--copies`. It needs one at least.
pub fn lacks_staying_copies(cx: &Context) -> impl Fn(&Replicas) -> bool {
    let hosts = replica_hosts(cx).filter(|peer| !peer.is_departing());
    let hosts = Vec::from_iter(hosts.take(cx.config.copies as usize));
    let pieces = PieceMap::of(cx, Counting::Lasting);
    move |writers| !are_enough(cx.config.copies, &pieces.holders(writers), hosts.iter().copied())
}

/// How well the committed steps are protected.
#[derive(Clone, Copy, Debug)]
pub struct Protection {
    /// The fewest reachable copies of any piece that is needed.
    pub copies: u32,
    /// Some such piece has fewer than the rule asks for. A new snapshot is the repair.
    pub lacks_copies: bool,
    /// The store has every such piece, as far as the scrub knows, and neither they nor its listing give errors.
    pub stored: bool,
    /// The bytes that the log since the snapshot takes in a commit record.
    pub log_description: usize,
}

impl Protection {
    pub fn of(cx: &Context) -> Self {
        Self::by(cx, Counting::Protecting)
    }

    /// For steps that are agreed already. Without members nobody can save a snapshot in place of the departing hosts'
    /// copies, and their disks are what is left of the job.
    pub fn for_agreed_steps(cx: &Context) -> Self {
        Self::by(cx, if cx.job.membership.is_empty() { Counting::LeftBehind } else { Counting::Protecting })
    }

    fn by(cx: &Context, counting: Counting) -> Self {
        let commit = &cx.job.commit;
        let log_description = commit.log_since_snapshot().map(encoded_len).sum();
        if commit.snapshot.is_none() {
            return Self { copies: 0, lacks_copies: false, stored: false, log_description };
        }
        let is_in_doubt = || cx.store_health.suspect().is_some() || cx.store_calls.listing_trouble(cx.now).is_some();
        let stored = commit.store.is_some() && cx.store_health.is_sound() && !is_in_doubt();
        // What was saved before an operator's decision may have been only a cache, or found by luck.
        if commit.has_inherited_pieces() {
            return Self { copies: 0, lacks_copies: true, stored, log_description };
        }
        let pieces = PieceMap::of(cx, counting);
        let stays = |peer: &&Peer| peer.goodbye.is_none();
        let staying: Vec<&Peer> = replica_hosts(cx).filter(stays).take(cx.config.copies as usize).collect();

        let (mut copies, mut lacks_copies) = (None::<u32>, false);
        for writers in commit.needed_replicas() {
            let mut holders = pieces.holders(writers);
            copies = Some(copies.unwrap_or(u32::MAX).min(holders.len() as u32));
            // The copies of a host that has restarted are replaced all the same.
            holders.retain(|host| writers.contains(host));
            lacks_copies |= !are_enough(cx.config.copies, &holders, staying.iter().copied());
        }
        Self { copies: copies.unwrap_or(0), lacks_copies, stored, log_description }
    }

    /// A step is committed only on top of what could be rebuilt. The first one also waits for the founder's
    /// snapshot to be copied to the hosts that have come since.
    pub fn allows_commit(&self, cx: &Context) -> bool {
        let is_safe = match cx.job.commit.store {
            // One failed read is no reason to wait.
            Some(_) => cx.job.commit.snapshot.is_some() && cx.store_health.is_sound(),
            None => self.copies > 0 && !(self.lacks_copies && cx.job.commit.step == cx.job.commit.began_at),
        };
        is_safe && !self.is_log_too_long()
    }

    pub fn is_log_too_long(&self) -> bool {
        self.log_description > MOST_LOG_DESCRIPTION
    }
}

/// Why no further step may be committed on top of the last.
pub fn why_unprotected(cx: &Context) -> &'static str {
    if Protection::of(cx).is_log_too_long() {
        "a snapshot, since the log has grown too long"
    } else if cx.job.commit.store.is_none() {
        "a snapshot, since part of the log has no reachable copy"
    } else if cx.store_health.is_listed() {
        "a snapshot, since the store has lost part of what is committed"
    } else {
        "the store, to list what it holds"
    }
}

#[cfg(test)]
mod tests;
