//! A host's part in a snapshot: its workers hash the state and each copy a few slices, and it saves those.

use std::collections::{BTreeMap, BTreeSet};

use super::kept_slices::{self, KeptSnapshot};
use super::whole_copy;
use crate::audit::Hashes;
use crate::host::workers::Worker;
use crate::host::{Action, Context, Source, Write, WriteId};
use crate::local::{Copied, SliceHashes, SnapshotTask, ToWorker};
use crate::message::{Order, Sink, SnapshotReport, ToLeader, WholeCopyOrder};
use crate::piece::{ObjectName, PieceKey};
use crate::saved::{Manifest, slice_range};
use crate::transfer::Failure;
use crate::{Serial, Step};

/// It lasts until the leader ends the snapshot, since until then any slice may have to be put in the store.
#[derive(Clone, Debug)]
pub struct Saving {
    order: Order,
    /// Workers that have yet to send their hashes.
    hashing: BTreeSet<Serial>,
    /// Workers that are copying, with the slices that they have yet to report.
    copying: BTreeMap<Serial, Vec<u32>>,
    /// The slices that are in workers' arenas, with their lengths.
    copied: BTreeMap<u32, (Source, u64)>,
    /// The objects whose puts have been started.
    started: BTreeSet<u32>,
    /// All that the leader has been told, to be repeated after a lost link.
    reports: Vec<SnapshotReport>,
    /// The slices whose writes to the disk have not ended, if those count.
    writing: BTreeSet<u32>,
    /// No leader has ordered it. See [`super::own_reserve`].
    pub is_own: bool,
}

impl Saving {
    /// Begins a snapshot in place of the `present` one, or repeats the reports of that if the order is repeated.
    pub fn handle_order(
        present: Option<Self>,
        cx: &mut Context,
        workers: &BTreeMap<Serial, Worker>,
        order: Order,
    ) -> Self {
        match present {
            Some(mut saving) if saving.is(order.snapshot) && saving.order.revision == order.revision => {
                for report in &saving.reports {
                    cx.send(ToLeader::Snapshot(order.snapshot, report.clone()));
                }
                saving.handle_puts(cx, order.puts);
                saving
            }
            other => {
                other.into_iter().for_each(|replaced| replaced.end(cx));
                kept_slices::release_unneeded(cx);
                Self::begin(cx, workers, order)
            }
        }
    }

    fn begin(cx: &mut Context, workers: &BTreeMap<Serial, Worker>, order: Order) -> Self {
        let Order { snapshot, step, count, hold, .. } = order;
        let is_able = |serial: &Serial| workers.get(serial).is_some_and(|worker| worker.will_reach(cx, step));
        // A founder has applied no step, whichever one its state is from.
        let applied = if cx.job.commit.snapshot.is_some() { step } else { Step(0) };
        let blank =
            SnapshotTask { snapshot, step: applied, count, hold, copy: Vec::new(), duty: None, is_frozen: false };
        let mut chores: BTreeMap<Serial, SnapshotTask> = BTreeMap::new();
        let mut refusals = Vec::new();
        for &(serial, duty) in &order.hashers {
            if is_able(&serial) {
                chores.insert(serial, SnapshotTask { duty: Some(duty), ..blank.clone() });
            } else {
                refusals.push(SnapshotReport::Hashed { serial, hashes: None, may_be_borrowed: false });
            }
        }
        let able: Vec<Serial> = order.from.iter().copied().filter(is_able).collect();
        let can_write = order.required == Sink::Store || !cx.disk.is_hung(cx.now);
        let from_whole_copy = whole_copy::ordered_slices(cx, &order).filter(|_| can_write);
        if can_write && !able.is_empty() {
            let slices = match order.whole_copy {
                Some(WholeCopyOrder::Make) => {
                    // Its own slices come first, so that their puts begin meanwhile.
                    let others = (0..count).filter(|slice| !order.slices.contains(slice));
                    order.slices.iter().copied().chain(others).collect()
                }
                _ => order.slices.clone(),
            };
            // Starting anywhere, so that it is not always the same workers that are kept from their compute.
            for (slice, turn) in slices.into_iter().zip(snapshot as u16 as usize..) {
                chores.entry(able[turn % able.len()]).or_insert_with(|| blank.clone()).copy.push(slice);
            }
        } else if from_whole_copy.is_none() {
            refusals.push(SnapshotReport::NotCopied(order.slices.clone()));
        }
        let copiers = chores.iter().filter(|(_, chore)| !chore.copy.is_empty());
        let mut saving = Self {
            order,
            hashing: chores.iter().filter(|(_, chore)| chore.duty.is_some()).map(|(serial, _)| *serial).collect(),
            copying: copiers.map(|(serial, chore)| (*serial, chore.copy.clone())).collect(),
            copied: BTreeMap::new(),
            started: BTreeSet::new(),
            reports: Vec::new(),
            writing: BTreeSet::new(),
            is_own: false,
        };
        chores.into_iter().for_each(|(serial, chore)| cx.tell(serial, ToWorker::SnapshotTask(chore)));
        refusals.into_iter().for_each(|report| saving.report(cx, report));
        if let Some((copied, sources)) = from_whole_copy {
            saving.save(cx, copied, sources);
        }
        saving
    }

    pub fn is(&self, snapshot: u64) -> bool {
        self.order.snapshot == snapshot
    }

    /// Whether a worker has yet to hash or copy, or the disk to take a slice.
    pub fn is_under_way(&self) -> bool {
        !(self.hashing.is_empty() && self.copying.is_empty() && self.writing.is_empty())
    }

    /// A worker's hash of the whole state, which its loop can't have had borrowed.
    pub fn whole_hash(&self) -> Option<u64> {
        self.reports.iter().find_map(|report| match report {
            SnapshotReport::Hashed { hashes, may_be_borrowed: false, .. } => hashes.as_ref()?.whole(),
            _ => None,
        })
    }

    /// The manifest, if one worker has copied every slice and this host's disk has taken them all.
    pub fn completed(&self, cx: &Context, begun: &Manifest) -> Option<Manifest> {
        let is_saved = |report: &&SnapshotReport| matches!(report, SnapshotReport::Written { error: None, .. });
        let count = self.order.count as usize;
        let batches = self.reports.iter().filter_map(|report| match report {
            SnapshotReport::Copied(copied) => Some(copied),
            _ => None,
        });
        let copied = batches.clone().next()?;
        let slices = Vec::from_iter(batches.flat_map(|batch| &batch.slices));
        let is_whole = slices.iter().map(|slice| slice.index).eq(0..self.order.count);
        (is_whole && self.reports.iter().filter(is_saved).count() == count).then(|| Manifest {
            model: copied.model,
            bytes: copied.state_bytes,
            state_hash: slices.iter().map(|slice| slice.blocks).fold(0, u64::wrapping_add),
            hashes: slices.iter().map(|slice| slice.checksum).collect(),
            replicas: vec![[cx.id()].into_iter().collect()],
            ..begun.clone()
        })
    }

    /// Whether it was begun without a leader, or was ordered by one that has since been replaced.
    pub fn is_orphaned(&self, cx: &Context) -> bool {
        self.is_own || self.order.owner.term != cx.job.commit.owner().term
    }

    pub fn handle_hashed(&mut self, cx: &mut Context, serial: Serial, hashes: Option<Hashes>, may_be_borrowed: bool) {
        if self.hashing.remove(&serial) {
            self.report(cx, SnapshotReport::Hashed { serial, hashes, may_be_borrowed });
        }
    }

    /// The worker's next slices are in its arena, end to end from `place`.
    pub fn handle_copied(&mut self, cx: &mut Context, serial: Serial, mut place: u64, copied: Copied) {
        let Some(asked) = self.copying.remove(&serial) else { return };
        let reported = Vec::from_iter(copied.slices.iter().map(|slice| slice.index));
        match asked.strip_prefix(reported.as_slice()) {
            Some([]) => {}
            Some(rest) if !reported.is_empty() => drop(self.copying.insert(serial, rest.to_vec())),
            _ => return self.report(cx, SnapshotReport::NotCopied(asked)),
        }
        let mut sources = Vec::new();
        for slice in &copied.slices {
            let len = self.len_of(&copied, slice.index);
            sources.push(Source::Slice { serial, place, len, hash: slice.checksum });
            place = place.saturating_add(len);
        }
        if self.order.whole_copy != Some(WholeCopyOrder::Make) {
            return self.save(cx, copied, sources);
        }
        whole_copy::handle_copied(cx, &self.order, &copied, &mut sources);
        let is_ordered = |(slice, _): &(SliceHashes, Source)| self.order.slices.contains(&slice.index);
        let (slices, sources): (Vec<_>, _) = copied.slices.iter().copied().zip(sources).filter(is_ordered).unzip();
        if !slices.is_empty() {
            self.save(cx, Copied { slices, ..copied }, sources);
        }
    }

    fn len_of(&self, copied: &Copied, index: u32) -> u64 {
        let range = slice_range(copied.state_bytes, index, self.order.count);
        range.end - range.start
    }

    /// Reports slices that are in memory, each at its source, and starts their writes.
    fn save(&mut self, cx: &mut Context, copied: Copied, sources: Vec<Source>) {
        self.report(cx, SnapshotReport::Copied(copied.clone()));
        for (slice, source) in copied.slices.iter().zip(sources) {
            let len = self.len_of(&copied, slice.index);
            if self.order.required == Sink::Store {
                cx.out.push_back(Action::KeepSlice(self.key(slice.index), source.clone()));
            }
            self.copied.insert(slice.index, (source, len));
            if self.order.required == Sink::Disk {
                self.writing.insert(slice.index);
            }
            // With a store, the disk is only a cache.
            if self.order.required == Sink::Disk || (cx.disk.can_cache(cx.now, len) && cx.has_memory_to_cache(len)) {
                self.write(cx, slice.index, Sink::Disk);
            }
        }
        self.handle_puts(cx, Vec::new());
    }

    /// Starts these puts and any earlier ones, as far as their slices are copied.
    pub fn handle_puts(&mut self, cx: &mut Context, objects: Vec<u32>) {
        self.order.puts.extend(objects);
        for object in std::mem::take(&mut self.order.puts) {
            if !self.copied.contains_key(&self.slice_of(object)) {
                self.order.puts.push(object);
            } else if self.started.insert(object) {
                self.write(cx, object, Sink::Store);
            }
        }
    }

    fn write(&self, cx: &mut Context, number: u32, sink: Sink) {
        let Order { owner, step, snapshot, .. } = self.order;
        let index = self.slice_of(number);
        let Some((source, len)) = self.copied.get(&index) else { return };
        let write = Write {
            id: WriteId::Slice { snapshot, index: number },
            pieces: vec![(self.key(index), source.clone())],
            to_disk: sink == Sink::Disk,
            to_store: (sink == Sink::Store).then_some(ObjectName { owner, step, id: snapshot, index: number }),
        };
        cx.write(write, *len);
    }

    pub fn handle_written(&mut self, cx: &mut Context, number: u32, sink: Sink, error: Option<Failure>) {
        if sink == self.order.required {
            self.writing.remove(&number);
            self.report(cx, SnapshotReport::Written { number, error });
        }
    }

    /// Stops waiting for workers that have died, were removed or have lost their states, and tells the leader.
    pub fn check(&mut self, cx: &mut Context, workers: &BTreeMap<Serial, Worker>, crew: &[Serial]) {
        let step = self.order.step;
        // An order arrives just before its step is agreed, and the founder is no member.
        let is_judged = cx.job.commit.snapshot.is_some() && cx.job.agreed >= step;
        let is_lost = |serial: &Serial| {
            workers.get(serial).is_none_or(|worker| {
                let is_in_place = self.is_own || crew.contains(serial) || worker.waits_at(cx) == Some(step);
                (is_judged && !(is_in_place && worker.applied().is_some())) || worker.stops_before(step)
            })
        };
        let lost: Vec<Serial> = self.hashing.iter().chain(self.copying.keys()).copied().filter(is_lost).collect();
        for serial in lost {
            self.handle_hashed(cx, serial, None, false);
            if let Some(slices) = self.copying.remove(&serial) {
                self.report(cx, SnapshotReport::NotCopied(slices));
            }
        }
    }

    pub fn end(self, cx: &mut Context) {
        if self.order.required == Sink::Store {
            kept_slices::handle_ended(cx, KeptSnapshot { id: self.order.snapshot, step: self.order.step });
        }
    }

    fn report(&mut self, cx: &mut Context, report: SnapshotReport) {
        cx.send(ToLeader::Snapshot(self.order.snapshot, report.clone()));
        self.reports.push(report);
    }

    fn slice_of(&self, object: u32) -> u32 {
        object % self.order.count.max(1)
    }

    fn key(&self, index: u32) -> PieceKey {
        Manifest::slice_key(self.order.step, self.order.snapshot, index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has one worker report these batches of the three slices that it was asked for. Returns the slices that are written,
    /// and those that the leader is told were not copied.
    fn report(batches: &[&[u32]]) -> (Vec<u32>, Vec<u32>) {
        let mut cx = Context { leader: Some(0), ..Context::default() };
        let order = Order { count: 3, required: Sink::Disk, ..Order::default() };
        let mut saving = Saving::begin(&mut cx, &BTreeMap::new(), order);
        saving.copying.insert(1, vec![0, 1, 2]);
        for batch in batches {
            let slices = batch.iter().map(|&index| SliceHashes { index, checksum: 0, blocks: 0 }).collect();
            saving.handle_copied(&mut cx, 1, 0, Copied { state_bytes: 3 << 20, model: 0, slices });
        }
        // The worker is gone by now.
        saving.check(&mut cx, &BTreeMap::new(), &[]);
        let (mut written, mut not_copied) = (Vec::new(), Vec::new());
        for action in cx.out {
            match action {
                Action::Write(write) => written.extend(write.pieces.iter().map(|(key, _)| key.index)),
                Action::Send(_, ToLeader::Snapshot(_, SnapshotReport::NotCopied(slices))) => not_copied.extend(slices),
                _ => {}
            }
        }
        (written, not_copied)
    }

    #[test]
    fn a_hosts_own_snapshot_is_put_together_from_all_batches() {
        let mut cx = Context::default();
        let order = Order { count: 3, required: Sink::Disk, ..Order::default() };
        let mut saving = Saving::begin(&mut cx, &BTreeMap::new(), order);
        saving.copying.insert(1, vec![0, 1, 2]);
        for batch in [0..1, 1..3] {
            assert_eq!(saving.completed(&cx, &Manifest::default()), None);
            let slices = batch.clone().map(|index| SliceHashes { index, checksum: index.into(), blocks: 5 }).collect();
            saving.handle_copied(&mut cx, 1, 0, Copied { state_bytes: 3 << 20, model: 0, slices });
            batch.for_each(|index| saving.handle_written(&mut cx, index, Sink::Disk, None));
        }
        let manifest = saving.completed(&cx, &Manifest::default()).unwrap();
        assert_eq!((manifest.hashes, manifest.state_hash), (vec![0, 1, 2], 15));
    }

    #[test]
    fn slices_are_saved_batch_by_batch_as_long_as_they_come_in_the_order_asked_for() {
        assert_eq!(report(&[&[0], &[1, 2]]), (vec![0, 1, 2], vec![]));
        assert_eq!(report(&[&[0]]), (vec![0], vec![1, 2]));
        assert_eq!(report(&[&[0], &[2], &[1]]), (vec![0], vec![1, 2]));
        assert_eq!(report(&[&[], &[0, 1, 2]]), (vec![], vec![0, 1, 2]));
    }
}
