//! Older states may be all that is left, so none is deleted while the newest is not known to be whole.
//!
//! | the committed snapshot | a member has the state | older states in the store | those on a disk that was away |
//! | --- | --- | --- | --- |
//! | is in its place | yes | go | go, but without a store only once it has all its copies, or these need the room |
//! | is in its place | no | go | stay, since nobody has read it |
//! | is lost, damaged or not yet looked for | yes | stay, unless they take the room for a new one and an operator gives them up | stay |
//! | is lost, damaged or not yet looked for | no | stay | stay |

use std::collections::BTreeMap;

use super::shortage;
use crate::HostId;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, is_only_on_disks, lacks_a_piece};
use crate::coordinator::durability::replication::copies::{Protection, replica_hosts};
use crate::coordinator::shared::members;
use crate::message::Heartbeat;
use crate::piece::{Location, ObjectName};

fn slices(cx: &Context) -> impl Iterator<Item = Location> {
    cx.committed.snapshot.iter().flat_map(|snapshot| snapshot.locations())
}

/// Whether older states make way so that members can save theirs again. An operator must accept that, unless the job has
/// just come from its hosts' disks, and those still have the newest state.
fn are_given_up(cx: &Context) -> bool {
    shortage(cx).is_some() && members::has_state(cx) && (cx.room.are_witnesses_given_up() || is_only_on_disks(cx))
}

/// Whether the store keeps its older states, by what has been found so far.
pub fn stay_in_store(cx: &Context) -> bool {
    let health = &cx.store_health;
    let is_faulty = health.has_faults() && slices(cx).any(|slice| health.fault_of(slice.object).is_some());
    let is_inherited = cx.committed.snapshot.as_ref().is_some_and(|snapshot| snapshot.owner != cx.committed.owner());
    (is_faulty || (is_inherited && !health.is_listed())) && !are_given_up(cx)
}

/// The same by a listing that has only just arrived.
pub fn stay_after_listing(cx: &Context, sizes: &BTreeMap<ObjectName, u64>) -> bool {
    !slices(cx).all(|slice| slice.is_listed(sizes)) && !are_given_up(cx)
}

/// Whether this host keeps a state from before an absence, and may now delete it. `saving` are the unfinished snapshots.
pub fn may_leave_disk(cx: &Context, host: HostId, saving: &[u64]) -> bool {
    let Some(beat) = cx.fleet.get(host).map(|peer| &peer.beat).filter(|beat| beat.keeps_older_state) else {
        return false;
    };
    // The record before a term's fence is blank.
    let Some(snapshot) = &cx.committed.snapshot else { return false };
    // A snapshot that is being written has found its room, and what is left says nothing.
    let is_writing = beat.unrecorded_snapshots.iter().any(|id| saving.contains(id)) && !refuses_writes(beat);
    let needs_room = || lacks_room(beat, snapshot.bytes) && !is_writing;
    let is_whole = || match cx.committed.store {
        Some(_) => cx.store_health.is_sound(),
        None => !lacks_a_piece(cx, Counting::Protecting) && (needs_room() || has_all_copies(cx, host)),
    };
    members::has_state(cx) && is_whole()
}

/// A host that can't take its copy yet, as just after its return, doesn't lower the number that it waits for.
fn has_all_copies(cx: &Context, host: HostId) -> bool {
    let protection = Protection::of(cx);
    let is_counted = || replica_hosts(cx).any(|peer| peer.info().id == host);
    !protection.lacks_copies && (protection.copies >= cx.config.copies || is_counted())
}

fn refuses_writes(beat: &Heartbeat) -> bool {
    beat.disk_failing && !beat.is_disk_hung
}

fn lacks_room(beat: &Heartbeat, bytes: u64) -> bool {
    refuses_writes(beat) || beat.disk_room.is_some_and(|room| room < bytes)
}

/// The end of what a job without a store waits for, if an older state takes the room that a new snapshot may need.
pub fn describe_full_disk(cx: &Context) -> Option<String> {
    let bytes = cx.committed.snapshot.as_ref().filter(|_| cx.committed.store.is_none())?.bytes;
    let is_full = |beat: &Heartbeat| beat.keeps_older_state && lacks_room(beat, bytes);
    let peer = cx.fleet.heard(cx.now).find(|peer| is_full(&peer.beat))?;
    Some(format!(
        ". The disk of {} keeps an older state until the newest is whole, and needs {} MB free for a snapshot",
        peer.info().name,
        bytes.div_ceil(1_000_000)
    ))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::coordinator::Config;
    use crate::membership::{HostInfo, HostMembers, Member};
    use crate::message::Roster;
    use crate::saved::Manifest;

    const NEXT_SNAPSHOT: u64 = 7;

    /// Two members have a snapshot of 100 bytes, and a third host has come back with an older state.
    fn may_it_go(change: impl Fn(&mut Heartbeat, HostId)) -> bool {
        let mut cx = Context { config: Config { copies: 3, ..Config::default() }, ..Context::default() };
        let hosts = [1, 2, 3].map(|disk| HostInfo { id: HostId { disk, boot: 1 }, ..HostInfo::default() });
        for host in &hosts {
            cx.connect(host.clone()).roster = Some(Roster { alive: [1].into(), ..Roster::default() });
        }
        cx.now += crate::clock::ms(2_000);
        for host in &hosts {
            cx.fleet.get_mut(host.id).unwrap().heard = cx.now;
        }
        let [first, second, returned] = hosts.clone().map(|host| host.id);
        let members = |host: &HostInfo| HostMembers {
            host: host.clone(),
            members: vec![Member { serial: 1, batch: 1, ..Member::default() }],
        };
        Arc::make_mut(&mut cx.job.membership).hosts = hosts[..2].iter().map(members).collect();
        let snapshot = Manifest { bytes: 100, replicas: vec![vec![first, second].into()], ..Manifest::default() };
        Arc::make_mut(&mut cx.job.commit).snapshot = Some(Arc::new(snapshot));
        cx.committed = cx.job.commit.clone();
        let beat = &mut cx.fleet.get_mut(returned).unwrap().beat;
        beat.keeps_older_state = true;
        change(beat, first);
        may_leave_disk(&cx, returned, &[NEXT_SNAPSHOT])
    }

    #[test]
    fn an_older_state_goes_early_only_for_room_that_the_next_snapshot_has_yet_to_find() {
        assert!(!may_it_go(|beat, _| beat.disk_room = Some(100)));
        assert!(may_it_go(|beat, _| beat.disk_room = Some(99)));
        assert!(!may_it_go(|beat, _| (beat.disk_room, beat.unrecorded_snapshots) = (Some(99), vec![NEXT_SNAPSHOT])));
        assert!(may_it_go(|beat, _| (beat.disk_failing, beat.unrecorded_snapshots) = (true, vec![NEXT_SNAPSHOT])));
    }

    #[test]
    fn a_disk_that_hangs_needs_no_room() {
        assert!(!may_it_go(|beat, _| (beat.disk_failing, beat.is_disk_hung) = (true, true)));
    }

    #[test]
    fn it_stays_while_its_host_has_yet_to_reach_the_others() {
        assert!(!may_it_go(|beat, member| beat.unreached = vec![member]));
    }
}
