//! Room on the hosts' disks, for a job without a store.
//!
//! Only a new snapshot frees the log, so the log must not take the room for one. A snapshot is therefore ordered early once
//! the log has taken half of the room that is left for it, and steps wait for that snapshot when they have taken the rest.
//! Steps wait only for a snapshot that fits, or for the deletions after the last one, so a disk that is too small is no worse off for this.

use crate::Step;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::room::Demand;

/// Files are larger than their pieces, so the room for this many steps is kept beside what is known to be needed.
const RESERVED_STEPS: u64 = 2;

/// A small disk sets the pace of snapshots only if it has room for this many steps between two. A smaller one would ask for a
/// snapshot in nearly every step, so it is left to fill, and the others then take its share.
const FEWEST_STEPS: u64 = 4;

/// The bytes that fitted on the disks at their last heartbeats, with all copies.
pub fn free_bytes(cx: &Context) -> Option<u64> {
    if cx.config.store.is_some() {
        return None;
    }
    let mut rooms: Vec<u64> = working_disks(cx).filter_map(|peer| peer.beat.disk_room).collect();
    rooms.sort_unstable_by(|one, other| other.cmp(one));
    let copies = rooms.len().min(cx.config.copies as usize);
    // A disk takes at most one copy of a piece, so if the largest have one of everything, the rest must hold the other copies.
    let beside_largest = |large: usize| {
        let total = rooms[large..].iter().copied().fold(0, u64::saturating_add);
        total / (copies - large) as u64
    };
    let on_distinct_disks = (0..copies).map(beside_largest).min()?;
    let demand = Demand::of(cx);
    let wanted = demand.snapshot.saturating_add(demand.next_step.saturating_mul(RESERVED_STEPS + FEWEST_STEPS));
    let logged = cx.job.commit.snapshot.as_ref().map_or(0, |snapshot| logged_after(cx, snapshot.step));
    Some(if on_distinct_disks.saturating_add(logged) >= wanted { on_distinct_disks } else { beside_largest(0) })
}

fn working_disks(cx: &Context) -> impl Iterator<Item = &Peer> {
    cx.fleet.heard(cx.now).filter(|peer| !peer.beat.disk_failing && peer.beat.disk_room.is_some())
}

/// How many bytes of further steps fit beside one more snapshot. `None` if that isn't known, or if not even the snapshot fits.
pub fn room_for_log(cx: &Context) -> Option<u64> {
    let free = free_bytes(cx)?;
    let demand = Demand::of(cx);
    let measured = working_disks(cx).map(|peer| peer.committed_at_beat).min()?;
    let reserve = demand.next_step.saturating_mul(RESERVED_STEPS).saturating_add(logged_after(cx, measured));
    Some(free.checked_sub(demand.snapshot)?.saturating_sub(reserve))
}

/// Whether a replaced snapshot may stay, and leave room for the next. The free space may not yet allow for the newest.
pub fn can_spare_a_snapshot(cx: &Context) -> bool {
    let demand = Demand::of(cx);
    let log = demand.next_step.saturating_mul(RESERVED_STEPS + FEWEST_STEPS);
    free_bytes(cx).is_none_or(|free| free >= demand.snapshot.saturating_mul(2).saturating_add(log))
}

/// The bytes of the agreed steps after `step`.
pub fn logged_after(cx: &Context, step: Step) -> u64 {
    let recorded = cx.job.commit.log_since_snapshot().flat_map(|segment| &segment.steps);
    let later = recorded.chain(&cx.job.pending).filter(|logged| logged.step > step);
    later.map(|logged| logged.bytes()).fold(0, u64::saturating_add)
}

/// Whether the log has taken half of the room that there is for it.
pub fn is_half_used(cx: &Context) -> bool {
    let Some((snapshot, room)) = cx.job.commit.snapshot.as_ref().zip(room_for_log(cx)) else { return false };
    logged_after(cx, snapshot.step) >= room
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::HostId;
    use crate::coordinator::{Config, Coordinator};
    use crate::membership::HostInfo;
    use crate::saved::{AgreedStep, Extent, Manifest};

    /// A state of 300 bytes, and two unsaved steps of 100 each.
    fn job(copies: u32, rooms: &[u64]) -> Context {
        let mut cx = Coordinator::new(Config { copies, ..Config::default() }).cx;
        for (room, disk) in rooms.iter().zip(0..) {
            let host = HostInfo { id: HostId { disk, boot: 0 }, ..HostInfo::default() };
            cx.connect(host).beat.disk_room = Some(*room);
        }
        Arc::make_mut(&mut cx.job.commit).snapshot = Some(Arc::new(Manifest { bytes: 300, ..Manifest::default() }));
        let step = |step| AgreedStep { step: Step(step), rounds: vec![Extent::new(100, 0)], ..AgreedStep::default() };
        cx.job.pending = [1, 2].map(|number| Arc::new(step(number))).into();
        cx.job.agreed = Step(2);
        cx
    }

    #[test]
    fn the_log_gets_what_a_snapshot_and_the_next_steps_leave_of_all_disks() {
        let rows: [(u32, &[u64], Option<u64>, bool); 7] = [
            (3, &[], None, false),
            (3, &[299], None, false),
            (3, &[300], Some(0), true),
            (3, &[900], Some(200), true),
            (3, &[901], Some(201), false),
            (3, &[1_000, 1_000], Some(300), false),
            (2, &[500, 500, 500, 500], Some(300), false),
        ];
        for (copies, rooms, room, is_due) in rows {
            let cx = job(copies, rooms);
            assert_eq!((room_for_log(&cx), is_half_used(&cx)), (room, is_due), "{copies} copies on {rooms:?}");
        }
    }

    #[test]
    fn a_large_disk_does_not_hide_that_small_ones_are_filling() {
        let rows: [(u32, &[u64], u64); 5] = [
            (3, &[900, 90_000, 900], 900),
            (3, &[90_000, 700, 90_000], 700),
            (2, &[500, 90_000, 500], 1_000),
            // The others can take its share.
            (2, &[90_000, 700, 90_000], 90_350),
            // It has room for too few steps.
            (2, &[90_000, 600], 45_300),
        ];
        for (copies, rooms, free) in rows {
            assert_eq!(free_bytes(&job(copies, rooms)), Some(free), "{copies} copies on {rooms:?}");
        }
    }
}
