//! Room in the store.
//!
//! Only a new snapshot frees the log, and it needs room before it frees any. So where the free space is known, steps
//! never take the room for one more snapshot and its record. Where it is not, the first sign is a write that is refused.
//! A budget is one more source of the free space, and needs no other rule.

use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::coordinator::Context;

/// The store counts as full for this long after it has refused a write. A listing fits in that, and so do several retries.
const FULL_FOR: Duration = ms(5_000);
/// The room that is reserved for commit records, probes and the headers of pieces.
const RECORD_BYTES: u64 = 2 << 20;

/// What is known of the store's free space.
#[derive(Clone, Debug, Default)]
pub struct Room {
    refused_at: Option<Time>,
    /// The last measurement, less what has been committed since it was asked for.
    free: Option<u64>,
    /// What has been committed since the measurement in progress was asked for.
    committed_meanwhile: u64,
    /// The size of the members' state. It may have outgrown the last snapshot, as when an optimizer has made its buffers.
    state_bytes: u64,
    /// An operator has accepted a loss while room was short, so nothing is kept for the sake of absent witnesses.
    are_witnesses_given_up: bool,
    /// See `durability/retention/second_tries.rs`.
    is_learner_awaited: bool,
}

/// The bytes that the job is about to write.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub snapshot: u64,
    /// The steps that are agreed and not committed, and that may be logged.
    pub pending: u64,
    pub next_step: u64,
}

impl Demand {
    pub fn of(cx: &Context) -> Self {
        let to_log = cx.job.pending.iter().filter(|step| !step.is_unlogged);
        Self {
            snapshot: cx.job.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes).max(cx.room.state_bytes),
            pending: to_log.map(|step| step.bytes()).fold(0, u64::saturating_add),
            next_step: cx.job.step_bytes().unwrap_or(0),
        }
    }

    /// The data of a snapshot of the newest step, and of the steps that are committed with it.
    fn for_snapshot(self) -> u64 {
        self.snapshot.saturating_add(self.pending)
    }

    fn total(self) -> u64 {
        self.for_snapshot().saturating_add(self.next_step).saturating_add(RECORD_BYTES)
    }
}

/// Why room is short. Either way, nothing is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// The store has refused a write.
    Full,
    /// The next step would take some of the reserve.
    Reserved { free: u64, fits_snapshot: bool },
}

impl Shortage {
    pub fn may_fit_snapshot(self) -> bool {
        !matches!(self, Self::Reserved { fits_snapshot: false, .. })
    }

    pub fn describe(self, demand: Demand) -> String {
        let megabytes = |bytes: u64| bytes.div_ceil(1_000_000);
        let has = match self {
            Self::Full => "it is full".into(),
            Self::Reserved { free, .. } => format!("it has {} MB free", free / 1_000_000),
        };
        format!(
            "room in the store: {has}, and {} MB must be free for one more step and snapshot. Committed steps are never \
             deleted to make room",
            megabytes(demand.total())
        )
    }
}

impl Room {
    pub fn give_up_witnesses(&mut self) {
        self.are_witnesses_given_up = true;
    }

    pub fn are_witnesses_given_up(&self) -> bool {
        self.are_witnesses_given_up
    }

    pub fn await_learner(&mut self, is_awaited: bool) {
        self.is_learner_awaited = is_awaited;
    }

    pub fn is_learner_awaited(&self) -> bool {
        self.is_learner_awaited
    }

    /// Whether steps leave the room for a snapshot, since the store says how much is free.
    pub fn is_known(&self) -> bool {
        self.free.is_some()
    }

    pub fn is_full(&self, now: Time) -> bool {
        self.refused_at.is_some_and(|at| now.saturating_sub(at) < FULL_FOR)
    }

    /// The store has refused a write for lack of room.
    pub fn handle_refused(&mut self, now: Time) {
        self.refused_at = Some(now);
    }

    /// The members have said how large their state is.
    pub fn handle_state_size(&mut self, bytes: u64) {
        self.state_bytes = bytes;
    }

    pub fn handle_measuring(&mut self) {
        self.committed_meanwhile = 0;
    }

    /// `None` if the store can't say.
    pub fn handle_measured(&mut self, free: Option<u64>) {
        self.free = free.map(|free| free.saturating_sub(self.committed_meanwhile));
    }

    /// The same while a snapshot of so many bytes is being written. All of it is in the [`Demand`] until it is committed, so
    /// a fall of the free space by up to its size is not counted a second time.
    pub fn handle_measured_during_snapshot(&mut self, free: Option<u64>, snapshot: u64) {
        let before = self.free.unwrap_or(0);
        self.handle_measured(free);
        self.free = self.free.map(|free| before.clamp(free, free.saturating_add(snapshot)));
    }

    pub fn handle_committed(&mut self, bytes: u64) {
        self.free = self.free.map(|free| free.saturating_sub(bytes));
        self.committed_meanwhile = self.committed_meanwhile.saturating_add(bytes);
    }

    /// A snapshot has been committed, so the room that was refused has been found.
    pub fn handle_snapshot(&mut self) {
        self.refused_at = None;
    }

    pub fn shortage(&self, now: Time, demand: impl FnOnce() -> Demand) -> Option<Shortage> {
        let reserved = self.free.and_then(|free| {
            let demand = demand();
            (free < demand.total()).then_some(Shortage::Reserved { free, fits_snapshot: free >= demand.for_snapshot() })
        });
        reserved.or(self.is_full(now).then_some(Shortage::Full))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;
    const DEMAND: Demand = Demand { snapshot: 15_800_000_000, pending: 5_260_000_000, next_step: 5_260_000_000 };

    #[test]
    fn a_step_never_takes_the_room_for_a_snapshot() {
        let rows =
            [(None, None), (Some(27), None), (Some(26), Some(true)), (Some(22), Some(true)), (Some(21), Some(false))];
        for (free, fits_snapshot) in rows {
            let mut room = Room::default();
            room.handle_measured(free.map(|free| free * GB));
            assert_eq!(room.shortage(Time::ZERO, || DEMAND).map(Shortage::may_fit_snapshot), fits_snapshot, "{free:?}");
        }
    }

    #[test]
    fn what_is_committed_during_and_after_a_measurement_is_taken_off_it() {
        let mut room = Room::default();
        room.handle_measuring();
        room.handle_committed(5 * GB);
        room.handle_measured(Some(35 * GB));
        room.handle_committed(5 * GB);
        let said = room.shortage(Time::ZERO, || DEMAND).unwrap().describe(DEMAND);
        assert!(said.contains("it has 25000 MB free, and 26323 MB must be free"), "{said}");
    }

    #[test]
    fn a_snapshot_explains_a_fall_of_the_free_space_by_its_own_size_and_no_more() {
        for (measured, counted) in [(40, 40), (30, 30), (20, 30), (15, 30), (5, 20)] {
            let mut room = Room::default();
            room.handle_measured(Some(30 * GB));
            room.handle_measured_during_snapshot(Some(measured * GB), 15 * GB);
            assert_eq!(room.free, Some(counted * GB), "{measured}");
        }
    }

    #[test]
    fn the_reserve_is_for_the_state_as_it_is_now() {
        let mut cx = crate::coordinator::Coordinator::new(Default::default()).cx;
        let first = crate::saved::Manifest { bytes: 5 * GB, ..Default::default() };
        std::sync::Arc::make_mut(&mut cx.job.commit).snapshot = Some(first.into());
        assert_eq!(Demand::of(&cx).snapshot, 5 * GB);
        cx.room.handle_state_size(15 * GB);
        assert_eq!(Demand::of(&cx).snapshot, 15 * GB);
    }

    #[test]
    fn a_refusal_is_forgotten_unless_it_is_repeated() {
        let mut room = Room::default();
        room.handle_refused(ms(1));
        assert_eq!(room.shortage(FULL_FOR, || DEMAND), Some(Shortage::Full));
        assert_eq!(room.shortage(FULL_FOR + ms(1), || DEMAND), None);
    }
}
