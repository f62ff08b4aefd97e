//! Without a store, a pause of most hosts does not lower the number of lost disks that the job survives.
//!
//! A job of n hosts survives the loss of fewer than k disks, where k is `--copies`, or half of n rounded up if that is less.
//! So nothing is committed on fewer than k disks, and a silent host counts towards n. Commit records name it, so that it counts
//! in the quorum too.
//!
//! | one of the last witnesses | counts towards n |
//! | --- | --- |
//! | is a replica host | yes |
//! | is silent | until a new host comes, and for [`LONGEST_SILENCE`] at most, since the others may have the only whole state in their memory |
//! | has had a notice, has said goodbye or has closed its link | no |
//!
//! The wait for a second disk has no such limit: see [`super::lone_disk`].

use std::collections::BTreeMap;
use std::time::Duration;

use super::copies::replica_hosts;
use super::lone_disk::last_committed;
use crate::clock::ms;
use crate::commit::{Quorums, Witnesses};
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::Counting;
use crate::coordinator::shared::fleet::VANISHED;
use crate::coordinator::shared::quorum::fatal_losses;
use crate::format::Format;
use crate::{DiskId, HostId, Time};

/// It outlasts a pause of 30 s.
pub const LONGEST_SILENCE: Duration = ms(40_000);

pub fn handle_tick(cx: &mut Context) {
    if cx.config.store.is_some() || cx.config.copies < 2 || cx.lone_disk.is_accepted() {
        return;
    }
    let still_counted = |(disk, heard): (DiskId, Time)| Some((disk, last_heard(cx, disk, heard)?));
    let mut counted = BTreeMap::from_iter(cx.lone_disk.counted_disks().filter_map(still_counted));
    if has_yet_to_count(cx) {
        counted.extend(last_committed(cx).quorums.silent.iter().map(|disk| (*disk, cx.now)).filter_map(still_counted));
    }
    let is_silent = |disk: &DiskId| !Counting::Heard.has_part(cx, &[HostId { disk: *disk, boot: 0 }]);
    let (witnesses, copies) = (&last_committed(cx).quorums.witnesses, cx.config.copies as usize);
    if has_yet_to_count(cx) || fatal_losses(witnesses, cx.config.copies) >= copies.min(counted.len().div_ceil(2)) {
        // Each new witness takes the place of one silent host. The others may matter again after a further loss.
        let is_new = |disk: DiskId| !counted.contains_key(&disk) && last_heard(cx, disk, cx.now).is_some();
        let new = witnesses.iter().filter(|disk| !has_yet_to_count(cx) && is_new(**disk)).count();
        let dropped = counted.keys().filter(|disk| !witnesses.contains(disk) && is_silent(disk)).skip(new);
        counted = witnesses
            .iter()
            .chain(dropped)
            .map(|disk| (*disk, counted.get(disk).copied().unwrap_or(cx.now)))
            .filter_map(still_counted)
            .collect();
    }
    let silent = counted.keys().filter(|disk| is_silent(disk));
    let present = Vec::from_iter(replica_hosts(cx).take(2 * copies).map(|peer| peer.info().id.disk));
    let has_successor = present.iter().any(|disk| !counted.contains_key(disk));
    let hosts = counted.len().min(present.len() + if has_successor { 0 } else { silent.count() });
    cx.lone_disk.count_disks(counted, copies.min(hosts.div_ceil(2)));
}

/// A new leader begins with the hosts that the last record names.
fn has_yet_to_count(cx: &Context) -> bool {
    cx.lone_disk.counted_disks().next().is_none()
}

/// When the disk's host was last heard, if it still counts. `before` is the last answer.
fn last_heard(cx: &Context, disk: DiskId, before: Time) -> Option<Time> {
    let heard = match Counting::Connected.hosts_with(cx, &[HostId { disk, boot: 0 }]).max_by_key(|peer| peer.heard) {
        Some(peer) => (!peer.is_departing()).then_some(peer.heard),
        // It was the leader that closed the link, or an earlier leader that found it silent.
        None => (cx.since(before) >= VANISHED || last_committed(cx).quorums.silent.contains(&disk)).then_some(before),
    };
    heard.filter(|heard| cx.since(*heard) < LONGEST_SILENCE)
}

/// The [silent](Quorums::silent) disks of the next record. Those of the last stay for as long as its sets do.
pub fn to_record(cx: &Context, next: &Quorums) -> Witnesses {
    if cx.job.format == Format::V4 {
        return Witnesses::new();
    }
    let last = &cx.job.commit.quorums;
    let is_named = |disk: &DiskId| last.all().chain([&last.silent]).any(|set| set.contains(disk));
    let dropped = cx.lone_disk.counted_disks().filter(|(disk, _)| !next.witnesses.contains(disk) && is_named(disk));
    let dropped = dropped.filter_map(|(disk, heard)| last_heard(cx, disk, heard).and(Some(disk)));
    let of_earlier_sets = last.silent.iter().filter(|_| !next.earlier.is_empty() || has_yet_to_count(cx));
    dropped.chain(of_earlier_sets.copied()).collect()
}

/// Whether so many disks are too few for a new piece or a commit record. One disk is left to [`super::lone_disk`].
pub fn are_too_few(cx: &Context, disks: usize) -> bool {
    (2..cx.lone_disk.fewest_disks()).contains(&disks)
}
