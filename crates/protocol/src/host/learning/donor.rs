//! A member's host as a donor: its workers each copy a few slices of a frozen state, and it keeps them for joiners to fetch.

use std::collections::BTreeMap;

use crate::host::{Action, Context, Source};
use crate::local::{Copied, SnapshotTask, ToWorker};
use crate::message::{FreezeOrder, ToLeader};
use crate::saved::{Manifest, slice_range};
use crate::{Serial, Step};

/// A worker finishes its copy before its next `apply`, so no report is about an order that is older than so many.
const REMEMBERED: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Donor {
    /// Oldest first.
    orders: Vec<Donation>,
}

#[derive(Clone, Copy, Debug)]
struct Donation {
    id: u64,
    step: Step,
    count: u32,
    is_released: bool,
}

impl Donor {
    pub fn handle_order(&mut self, cx: &mut Context, order: FreezeOrder) {
        let FreezeOrder { id, step, count, slices, from, hold } = order;
        let excess = self.orders.len().saturating_sub(REMEMBERED);
        self.orders.extract_if(..excess, |it| it.is_released).for_each(drop);
        self.orders.push(Donation { id, step, count, is_released: false });
        let mut shares: BTreeMap<Serial, Vec<u32>> = BTreeMap::new();
        for (slice, serial) in slices.into_iter().zip(from.iter().cycle().skip(id as usize % from.len().max(1))) {
            shares.entry(*serial).or_default().push(slice);
        }
        for (serial, copy) in shares {
            let task = SnapshotTask { snapshot: id, step, count, copy, duty: None, hold, is_frozen: true };
            cx.tell(serial, ToWorker::SnapshotTask(task));
        }
    }

    pub fn has_ordered(&self, id: u64) -> bool {
        self.orders.iter().any(|it| it.id == id)
    }

    /// The worker's next slices are in its arena, end to end from `place`.
    pub fn handle_copied(&self, cx: &mut Context, serial: Serial, id: u64, mut place: u64, copied: Copied) {
        let Some(donation) = self.orders.iter().find(|it| it.id == id) else { return };
        for slice in &copied.slices {
            let range = slice_range(copied.state_bytes, slice.index, donation.count);
            let len = range.end - range.start;
            let source = Source::Slice { serial, place, len, hash: slice.checksum };
            cx.out.push_back(Action::KeepSlice(Manifest::slice_key(donation.step, id, slice.index), source));
            place = place.saturating_add(len);
        }
        if donation.is_released {
            // Only the release of a kept slice gives the worker's memory back.
            cx.out.push_back(Action::ReleaseSlices(id));
        } else {
            cx.send(ToLeader::Frozen(id, copied));
        }
    }

    pub fn release(&mut self, cx: &mut Context, is_released: impl Fn(u64) -> bool) {
        for donation in self.orders.iter_mut().filter(|it| !it.is_released && is_released(it.id)) {
            donation.is_released = true;
            cx.out.push_back(Action::ReleaseSlices(donation.id));
        }
    }
}
