//! Without a store, a job whose data has had two copies commits nothing with one.
//!
//! Otherwise a host that is left alone would confirm steps, and replace the snapshot that the others have, and the loss
//! of its disk would then lose the whole job. So no new piece counts with one copy, and no commit record is begun with
//! one witness. Any second host ends the wait, also a new one. A majority is not demanded: after a wave of preemptions
//! it would keep the survivors waiting while their memory is the only copy of the state.
//!
//! | one disk is enough if | because |
//! | --- | --- |
//! | the job has a store, or `--copies 1` | no second disk is asked for |
//! | some needed piece was committed with one copy | the job depends on one disk already |
//! | every other witness has said goodbye, or says that its disk fails | it is known that they can keep no copy |
//! | the disk has been unable to rebuild the job for [`LONGEST_IN_MEMORY`] | its workers have the only whole state |
//! | an operator has run `instep recover` | that gives the absent hosts up |
//!
//! Silence, a closed link and failed fetches are not in that table. A lone disk that lacks a piece is given a
//! [reserve](crate::reserve) meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::copies::replica_hosts;
use super::silent_hosts;
use crate::clock::ms;
use crate::commit::{CommitRecord, RecordId};
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, PieceMap, lacks_a_piece};
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::members;
use crate::coordinator::shared::names::some_of;
use crate::job_state::Body;
use crate::message::ToHost;
use crate::message::{Awaited, Holdup};
use crate::piece::{Replicas, is_on_several_disks, is_still_on_disk};
use crate::reserve::Reserve;
use crate::saved::Manifest;
use crate::{DiskId, HostId, Step, Time};

/// Half of a worker's default `timeout`, after which it ends and its state is gone.
const LONGEST_IN_MEMORY: Duration = ms(300_000);

/// `has_saved` says that a snapshot is saved and proved, and waits for a commit record.
pub fn handle_tick(cx: &mut Context, has_saved: bool) {
    silent_hosts::handle_tick(cx);
    // A spare that is left alone stays a newcomer, since it can't complete a step. Its snapshot shows that it has the state.
    let has_state = || members::has_state(cx) || (has_saved && has_live_member(cx));
    let disk = only_replica_host(cx).map(|peer| peer.info().id.disk);
    let disk = disk.filter(|disk| cx.config.store.is_none() && !was_given_every_piece(cx, *disk) && has_state());
    cx.lone_disk.note_incomplete(cx.now, disk);
    let quorums = [&cx.job.commit.quorums, &cx.committed.quorums];
    cx.fleet
        .retain_departed(|disk| quorums.iter().flat_map(|it| it.all().chain([&it.silent])).any(|it| it.contains(disk)));
}

fn was_given_every_piece(cx: &Context, disk: DiskId) -> bool {
    cx.job.commit.needed_replicas().all(|writers| is_still_on_disk(writers, disk))
}

fn has_live_member(cx: &Context) -> bool {
    cx.fleet.awake(cx.now).any(|(peer, roster)| {
        let mut members = cx.job.membership.host(peer.info().id).into_iter().flat_map(|crew| crew.workers());
        members.any(|worker| roster.alive.contains(&worker.serial))
    })
}

/// Whether every slice is on the disk of a host that is here.
fn is_here(cx: &Context, snapshot: &Manifest) -> bool {
    PieceMap::of(cx, Counting::Recent).has_snapshot(snapshot)
}

/// The step of the ledger's reserve, unless its disk is away.
pub fn step_of_reserve_here(cx: &Context) -> Option<Step> {
    cx.job.reserve.as_ref().filter(|it| is_here(cx, &it.snapshot)).map(|it| it.snapshot.step)
}

/// The entry that names this snapshot as the reserve, if the job may need it before a commit record can name it. That is
/// so if the disks that are here lack a piece, whatever the record waits for, or if it is older than the job's snapshot.
/// `is_contested`: it has to wait until it is known whether its state is right, and the workers may not live that long.
pub fn due_reserve(cx: &Context, saved: &Arc<Manifest>, is_contested: bool) -> Option<Body> {
    let is_named = cx.job.reserve.as_ref().is_some_and(|reserve| reserve.snapshot.id == saved.id)
        || cx.job.commit.snapshot_id() == Some(saved.id);
    // A newer reserve gives way only while its disk is away. Its host offers it again when it is back.
    let newer = cx.job.reserve.as_ref().filter(|reserve| reserve.snapshot.step > saved.step);
    let may_replace = newer.is_none_or(|newer| !is_here(cx, &newer.snapshot) && is_here(cx, saved));
    let lone = || Wait::of(cx).map(|wait| wait.lone.info().id.disk);
    let is_due = if cx.job.commit.has_snapshot_after(saved.step) {
        !is_named && may_replace && step_of_reserve_here(cx) < Some(saved.step)
    } else {
        let must_wait = is_contested || (cx.job.commit.store.is_none() && lacks_a_piece(cx, Counting::Heard));
        !is_named && may_replace && (must_wait || lone().is_some_and(|disk| !was_given_every_piece(cx, disk)))
    };
    is_due.then(|| {
        let mut reserve = Reserve::new(&cx.job, saved.clone());
        // Such a snapshot is ordered only with the members' hash, which perhaps only its host remembers.
        reserve.is_compared |= cx.job.commit.has_snapshot_after(saved.step);
        Body::Reserve(reserve)
    })
}

/// The step before the newest, if members have not applied the newest because its record waits for a second host.
///
/// If only some called `commit`, it isn't known whether any of those is left. The two steps are then tried in turn.
pub fn step_of_waiting_members(cx: &Context) -> Option<Step> {
    let finishes = cx.job.step(cx.job.agreed)?.finishes;
    let before = Step(cx.job.agreed.0.checked_sub(1)?);
    let is_uncommitted = cx.committed.state().is_some_and(|step| step <= before);
    let is_unsaved = cx.job.commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.step <= before);
    let may_wait = !finishes.advance || (finishes.commit && cx.lone_disk.failed_snapshot() != Some(before));
    (may_wait && is_uncommitted && is_unsaved && Wait::of(cx).is_some()).then_some(before)
}

/// A record that was on its way when the other hosts went stays so, and a welcome carries only that one.
pub fn send_last_committed(cx: &mut Context) {
    let is_in_flight = ![RecordId::default(), cx.job.commit.id].contains(&cx.committed.id);
    // New hosts don't end that wait if a piece is lost. A spare that returns must learn that it is behind, to save its state.
    let has_lost_state = || {
        let commit = &cx.job.commit;
        commit.store.is_none() && cx.job.membership.is_empty() && lacks_a_piece(cx, Counting::Writers)
    };
    if is_in_flight && (Wait::of(cx).is_some() || has_lost_state()) {
        let id = cx.committed.id;
        let untold = cx.fleet.iter_mut().filter_map(|peer| peer.poll_last_committed(id).then_some(peer.info().id));
        for host in untold.collect::<Vec<_>>() {
            cx.send(host, ToHost::LastCommitted(cx.committed.clone()));
        }
    }
}

/// Whether this disk may have the only copy of a new piece, and be the only witness of a record. See the table above.
pub fn is_enough(cx: &Context, disk: DiskId) -> bool {
    if cx.config.store.is_some() || cx.config.copies < 2 || cx.lone_disk.is_accepted() {
        return true;
    }
    let has_waited = |(lone, since): (DiskId, Time)| lone == disk && cx.since(since) >= LONGEST_IN_MEMORY;
    awaited_witnesses(cx, disk).next().is_none()
        || !has_two_copies(last_committed(cx))
        || cx.lone_disk.incomplete().is_some_and(has_waited)
}

/// Whether the record names two disks for every piece that it needs.
pub fn has_two_copies(commit: &CommitRecord) -> bool {
    // What was saved before an operator's decision may have been only a cache, or found by luck.
    let is_current = commit.snapshot.as_ref().is_some_and(|it| it.owner.generation == commit.id.generation);
    is_current && commit.needed_replicas().all(|writers| is_on_several_disks(writers))
}

/// Until the term's fence is committed, the ledger's record stands in for it.
pub(super) fn last_committed(cx: &Context) -> &CommitRecord {
    if cx.committed.id == RecordId::default() { &cx.job.commit } else { &cx.committed }
}

/// The other witnesses, as far as they may still be able to keep a copy.
fn awaited_witnesses(cx: &Context, lone: DiskId) -> impl Iterator<Item = DiskId> {
    let quorums = &last_committed(cx).quorums;
    // Before the fence is committed, any of its sets may be the last that has committed a record.
    let earlier = quorums.earlier.iter().filter(|_| cx.committed.id == RecordId::default()).flatten();
    let is_failing = |disk| heard_on(cx, disk).is_some_and(|peer| peer.beat.disk_failing);
    let witnesses =
        quorums.witnesses.iter().chain(earlier).chain(quorums.silent.difference(&quorums.witnesses)).copied();
    witnesses.filter(move |disk| *disk != lone && !cx.fleet.has_departed(*disk) && !is_failing(*disk))
}

/// Returns a test of whether the departing hosts would leave a part on fewer disks than a step is committed on, while the
/// hosts that could take a further copy are away. A copy on such a host counts, as it does once nothing is committed.
pub fn is_left_on_too_few_disks(cx: &Context) -> impl Fn(&Replicas) -> bool {
    let fewest = cx.lone_disk.fewest_disks().max(2);
    let staying = replica_hosts(cx).filter(|peer| !peer.is_departing()).map(|peer| peer.info().id.disk);
    let staying = Vec::from_iter(staying.take(fewest));
    let first = staying.first().filter(|disk| staying.len() < fewest && !is_enough(cx, **disk));
    let awaited = first.into_iter().flat_map(|disk| awaited_witnesses(cx, *disk));
    let away = BTreeSet::from_iter(awaited.filter(|disk| heard_on(cx, *disk).is_none()));
    move |part| {
        !away.is_empty() && staying.iter().chain(&away).filter(|disk| is_still_on_disk(part, **disk)).count() < fewest
    }
}

fn heard_on(cx: &Context, disk: DiskId) -> Option<&Peer> {
    Counting::Heard.hosts_with(cx, &[HostId { disk, boot: 0 }]).next()
}

fn only_replica_host(cx: &Context) -> Option<&Peer> {
    let mut hosts = replica_hosts(cx);
    hosts.next().filter(|_| hosts.next().is_none())
}

/// The wait for a second host, or for one more while [most are silent](silent_hosts).
pub struct Wait<'a> {
    /// How many hosts can keep a copy, and the first of them.
    hosts: usize,
    lone: &'a Peer,
    /// A witness that is heard, and can't fetch from the lone host.
    cut_off: Option<&'a Peer>,
}

impl<'a> Wait<'a> {
    /// `None` unless some hosts can keep a copy, and they are not enough.
    pub fn of(cx: &'a Context) -> Option<Self> {
        let hosts = replica_hosts(cx).take(cx.lone_disk.fewest_disks()).count();
        if silent_hosts::are_too_few(cx, hosts) {
            return Some(Self { hosts, lone: replica_hosts(cx).next()?, cut_off: None });
        }
        let lone = only_replica_host(cx).filter(|peer| !is_enough(cx, peer.info().id.disk))?;
        let cut_off = awaited_witnesses(cx, lone.info().id.disk).find_map(|disk| heard_on(cx, disk));
        Some(Self { hosts: 1, lone, cut_off })
    }

    /// Whether `instep recover` would end it. That command gives up only hosts that are away.
    pub fn is_for_absent_hosts(&self) -> bool {
        self.hosts == 1 && self.cut_off.is_none()
    }

    pub fn holdup(&self, cx: &Context) -> Holdup {
        // The operator has asked for these members to be waited for, so no second host would end the wait.
        let is_spared = |peer: &&Peer| {
            let is_within_patience = cx.config.patience.is_some_and(|patience| cx.since(peer.heard) < patience);
            is_within_patience && !cx.fleet.is_heard(cx.now, peer.info().id)
        };
        let members = cx.job.membership.hosts.iter().filter_map(|crew| cx.fleet.get(crew.host.id));
        if let Some(hosts) = some_of(members.filter(is_spared).map(|peer| peer.info().name.as_str())) {
            return Awaited::SignOfLife.said_as(format!("a sign of life from {hosts}"));
        }
        if self.hosts > 1 {
            let (hosts, needed) = (self.hosts, cx.lone_disk.fewest_disks());
            let longest = silent_hosts::LONGEST_SILENCE.as_secs();
            return Awaited::SecondHost.said_as(format!(
                "another host, to keep a copy: {needed} are needed, {hosts} can, and the others are silent. A new one will \
                 do. After {longest} s of silence, the job goes on with fewer copies"
            ));
        }
        let wait = format!("a second host, to keep a copy: only {} can, and a new one will do", self.lone.info().name);
        Awaited::SecondHost.said_as(match self.cut_off.map(|peer| &peer.info().name) {
            Some(name) => {
                format!("{wait}. {name} can't fetch from it. To go on with one copy, run `instep evict {name}`")
            }
            None => format!("{wait}. To go on with one copy, run `instep recover`"),
        })
    }
}
