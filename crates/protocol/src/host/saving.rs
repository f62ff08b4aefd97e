//! A host's part in a snapshot: its workers each copy a few slices, and it saves them.

use std::collections::BTreeMap;

use super::workers::Worker;
use super::{Context, Source, Write, WriteId};
use crate::Serial;
use crate::local::{Chore, ToWorker};
use crate::message::{Order, SavedSlices, Sink, ToLeader};
use crate::piece::ObjectName;
use crate::saved::{Manifest, part_range};

/// Each method returns it for as long as it is not over.
#[derive(Clone, Debug)]
pub struct Saving {
    order: Order,
    /// Workers that have yet to answer, with the slices that they copy.
    awaited: BTreeMap<Serial, Vec<u32>>,
    unsaved: usize,
    saved: SavedSlices,
}

impl Saving {
    pub fn begin(cx: &mut Context, workers: &BTreeMap<Serial, Worker>, order: Order) -> Option<Self> {
        let is_able = |serial: &Serial| workers.get(serial).is_some_and(|worker| worker.will_reach(cx, order.step));
        let able: Vec<Serial> = order.from.iter().copied().filter(is_able).collect();
        let mut saving = Self { order, awaited: BTreeMap::new(), unsaved: 0, saved: SavedSlices::default() };
        if able.is_empty() || (saving.order.required == Sink::Disk && cx.disk.is_hung(cx.now)) {
            return saving.end(cx, false);
        }
        let Order { snapshot, step, count, hash_twice, .. } = saving.order;
        let mut chores: BTreeMap<Serial, Chore> = BTreeMap::new();
        let blank = Chore { snapshot, step, count, copy: Vec::new(), hash: Vec::new() };
        // Starting anywhere, so that it is not always the same workers that are kept from their compute.
        for (&(slice, _), turn) in saving.order.slices.iter().zip(snapshot as u16 as usize..) {
            chores.entry(able[turn % able.len()]).or_insert_with(|| blank.clone()).copy.push(slice);
            if hash_twice && able.len() > 1 {
                chores.entry(able[(turn + 1) % able.len()]).or_insert_with(|| blank.clone()).hash.push(slice);
            }
        }
        for (serial, chore) in chores {
            saving.awaited.insert(serial, chore.copy.clone());
            cx.tell(serial, ToWorker::Chore(chore));
        }
        Some(saving)
    }

    pub fn handle_copied(
        mut self,
        cx: &mut Context,
        serial: Serial,
        snapshot: u64,
        mut place: u64,
        copied: SavedSlices,
    ) -> Option<Self> {
        let Some(slices) = (snapshot == self.order.snapshot).then(|| self.awaited.remove(&serial)).flatten() else {
            return Some(self);
        };
        for index in slices {
            let Some(&(_, hash)) = copied.hashes.iter().find(|(slice, _)| *slice == index) else {
                return self.end(cx, false);
            };
            let range = part_range(copied.state_bytes, index, self.order.count);
            let len = range.end - range.start;
            let Order { owner, step, required, .. } = self.order;
            let write = Write {
                id: WriteId::Slice { snapshot, index },
                pieces: vec![(Manifest::slice_key(step, snapshot, index), Source::Slice { serial, place, len, hash })],
                to_disk: required == Sink::Disk || cx.disk.can_cache(cx.now),
                to_store: self.order.slices.contains(&(index, true)).then_some(ObjectName {
                    owner,
                    step,
                    id: snapshot,
                    index,
                }),
            };
            self.unsaved += usize::from(required == Sink::Disk || write.to_store.is_some());
            place = place.saturating_add(len);
            cx.write(write, len);
        }
        (self.saved.state_bytes, self.saved.model) = (copied.state_bytes, copied.model);
        self.saved.hashes.extend(copied.hashes);
        self.end_if_done(cx)
    }

    pub fn handle_written(mut self, cx: &mut Context, snapshot: u64, sink: Sink, saved: bool) -> Option<Self> {
        if snapshot != self.order.snapshot || sink != self.order.required {
            return Some(self);
        }
        self.unsaved -= 1;
        if saved { self.end_if_done(cx) } else { self.end(cx, false) }
    }

    /// Gives up if a worker that it waits for has died or was removed, so that the leader can ask someone else.
    pub fn check(self, cx: &mut Context, workers: &BTreeMap<Serial, Worker>, crew: &[Serial]) -> Option<Self> {
        // An order arrives just before its step is agreed, and the founder is no member.
        let judged = cx.record.commit.snapshot.is_some() && cx.record.agreed >= self.order.step;
        let lost = |serial: &Serial| {
            workers.get(serial).is_none_or(|worker| {
                let is_removed = judged && !crew.contains(serial) && worker.flushing_at() != Some(self.order.step);
                is_removed || worker.stops_before(self.order.step)
            })
        };
        if self.awaited.keys().any(lost) { self.end(cx, false) } else { Some(self) }
    }

    fn end_if_done(self, cx: &mut Context) -> Option<Self> {
        if self.awaited.is_empty() && self.unsaved == 0 { self.end(cx, true) } else { Some(self) }
    }

    fn end(self, cx: &mut Context, saved: bool) -> Option<Self> {
        cx.send(ToLeader::Saved { snapshot: self.order.snapshot, slices: saved.then_some(self.saved) });
        None
    }
}
