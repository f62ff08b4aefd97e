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
use crate::coordinator::durability::piece_map::{Counting, lacks_a_piece};
use crate::coordinator::durability::replication::copies::Protection;
use crate::coordinator::shared::members;
use crate::message::Heartbeat;
use crate::piece::{Location, ObjectName};

fn slices(cx: &Context) -> impl Iterator<Item = Location> {
    cx.committed.snapshot.iter().flat_map(|snapshot| snapshot.locations())
}

/// Whether older states make way so that members can save theirs again. An operator must accept that, unless the job has
/// just come from its hosts' disks, and those still have the newest state.
fn are_given_up(cx: &Context) -> bool {
    let is_on_disks = || cx.committed.releases_before().is_none() && !lacks_a_piece(cx, Counting::Heard);
    shortage(cx).is_some() && members::has_state(cx) && (cx.room.are_witnesses_given_up() || is_on_disks())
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

/// Whether this host keeps a state from before an absence, and may now delete it.
pub fn may_leave_disk(cx: &Context, host: HostId) -> bool {
    let Some(beat) = cx.fleet.get(host).map(|peer| &peer.beat).filter(|beat| beat.keeps_older_state) else {
        return false;
    };
    // The record before a term's fence is blank.
    let Some(snapshot) = &cx.committed.snapshot else { return false };
    let is_whole = || match cx.committed.store {
        Some(_) => cx.store_health.is_sound(),
        None => {
            !lacks_a_piece(cx, Counting::Protecting)
                && (lacks_room(beat, snapshot.bytes) || !Protection::of(cx).lacks_copies)
        }
    };
    members::has_state(cx) && is_whole()
}

fn lacks_room(beat: &Heartbeat, bytes: u64) -> bool {
    beat.disk_failing || beat.disk_room.is_some_and(|room| room < bytes)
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
