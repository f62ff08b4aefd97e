//! A snapshot of a sharded state. Each process copies its own bytes into the arena, on a thread, while the loop goes on.
//!
//! A thread of the head hashes and reports each slice once all processes have got past it. See journal/sharded-models.md.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use super::Group;
use crate::shm::{Mapping, copy_past_cache};
use crate::{DeviceCopy, tell_user};

/// A process's progress is the offset in the arena below which it has written all its bytes, or else one of these.
const FINISHED: u64 = u64::MAX;
const FAILED: u64 = u64::MAX - 1;
/// So much crosses the bus at a time, so that a gradient waits for no more than that.
const PIECE_BYTES: u64 = 16 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(2);

/// The bytes of a snapshot that this process has.
pub struct OwnCopy<'a> {
    /// Where each part goes in the arena, in order.
    pub places: Vec<Range<u64>>,
    pub source: OwnSource<'a>,
}

pub enum OwnSource<'a> {
    /// One for each place.
    Host(Vec<&'a [u8]>),
    /// It has the parts end to end.
    Device(Box<dyn DeviceCopy>),
}

/// Tells the head how far this process has got. If it is dropped early, the snapshot fails.
pub struct Progress {
    shared: &'static AtomicU64,
    is_finished: bool,
}

impl Progress {
    /// The threads of the last snapshot must have ended, in all processes.
    pub fn begin(group: &'static Group) -> Self {
        let shared = &group.board.flags().snapshot_progress[group.process()];
        shared.store(0, Release);
        Self { shared, is_finished: false }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.shared.store(if self.is_finished { FINISHED } else { FAILED }, Release);
    }
}

impl OwnCopy<'_> {
    /// # Safety
    /// The arena must be writable, and nobody else may use the parts' places meanwhile.
    pub unsafe fn run(self, arena: &Mapping, mut progress: Progress, is_cancelled: &AtomicBool) {
        let mut read = 0;
        for (index, part) in self.places.iter().enumerate() {
            for place in part.clone().step_by(PIECE_BYTES as usize) {
                progress.shared.store(place, Release);
                if is_cancelled.load(Relaxed) {
                    return;
                }
                let len = PIECE_BYTES.min(part.end - place);
                // One call is quicker than a fault for each page, and `write_at` would lock the other processes out.
                arena.populate(place / 4096 * 4096, place % 4096 + len);
                // SAFETY: by the caller's promise.
                let mut write = |bytes: &[u8]| copy_past_cache(unsafe { arena.get_mut(place, len) }, bytes);
                match &self.source {
                    OwnSource::Host(parts) => write(&parts[index][(place - part.start) as usize..][..len as usize]),
                    OwnSource::Device(device) => {
                        if let Err(error) = device.read(read..read + len, &mut write) {
                            return tell_user(&format!("warning: can't copy a snapshot from the accelerator: {error}"));
                        }
                    }
                }
                read += len;
            }
        }
        progress.is_finished = true;
    }
}

/// The head's view of the processes' progress.
#[derive(Clone, Copy)]
pub struct Arrivals(pub(super) &'static Group);

impl Arrivals {
    fn progress(self) -> impl Iterator<Item = u64> {
        self.0.board.flags().snapshot_progress[..self.0.processes()].iter().map(|it| it.load(Acquire))
    }

    /// Waits until these bytes of the arena are written.
    pub fn wait_for(self, place: &Range<u64>, is_cancelled: &AtomicBool) -> io::Result<()> {
        self.wait_until(place.end, is_cancelled)?;
        if self.progress().any(|it| it == FAILED) { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
    }

    /// Waits until no process writes any more, even after one has failed.
    pub fn wait_for_end(self, is_cancelled: &AtomicBool) {
        self.wait_until(FAILED, is_cancelled).ok();
    }

    fn wait_until(self, least: u64, is_cancelled: &AtomicBool) -> io::Result<()> {
        while self.progress().any(|it| it < least) {
            if is_cancelled.load(Relaxed) || self.0.watch_peers(LOOK_EVERY).is_err() {
                return Err(io::ErrorKind::Interrupted.into());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::thread;

    use instep_hash::Xxh3;
    use instep_protocol::local::SliceHashes;
    use instep_protocol::saved::{slice_count, slice_range};

    use super::*;
    use crate::UserError;
    use crate::shm::Arena;
    use crate::slices::{SliceCopy, Source};

    const PROCESSES: usize = 8;
    /// The devices stay this far ahead of the slices that have been saved, so a state needs no more memory than that.
    const WINDOW: u64 = 1 << 30;

    /// Each word of the state is its own offset.
    fn contents(range: Range<u64>) -> Vec<u8> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        for (word, offset) in bytes.as_chunks_mut().0.iter_mut().zip(range.step_by(8)) {
            *word = offset.to_le_bytes();
        }
        bytes
    }

    /// It has the same share of each array.
    struct Device {
        process: u64,
        shard_bytes: u64,
        saved: Arc<AtomicU64>,
        fails_from: u64,
    }

    impl Device {
        fn offset_in_state(&self, own: u64) -> u64 {
            (own / self.shard_bytes * PROCESSES as u64 + self.process) * self.shard_bytes + own % self.shard_bytes
        }
    }

    impl DeviceCopy for Device {
        fn is_frozen(&self) -> bool {
            true
        }

        fn read(&self, range: Range<u64>, visit: &mut dyn FnMut(&[u8])) -> Result<(), UserError> {
            let start = self.offset_in_state(range.start);
            while start > self.saved.load(Acquire) + WINDOW {
                thread::sleep(LOOK_EVERY);
            }
            if start >= self.fails_from {
                return Err("the planned failure".into());
            }
            visit(&contents(start..start + (range.end - range.start)));
            Ok(())
        }

        fn joiner(&self) -> fn(thread::JoinHandle<()>) {
            unreachable!("the test has the threads")
        }
    }

    /// Takes the agent's part: checks and frees each slice. Returns how many bytes it got, in order from the first.
    fn save(arrays: u64, shard_bytes: u64, last_fails_from: u64) -> u64 {
        let (group, arena) = (Group::without_peers(PROCESSES), Arena::for_one_of(1).unwrap());
        let (state_bytes, start) = (arrays * shard_bytes * PROCESSES as u64, arena.slices().start);
        let (memory, count, saved) = (arena.memory(), slice_count(state_bytes, 1), Arc::new(AtomicU64::new(0)));
        let is_cancelled = &AtomicBool::new(false);
        assert!(start + state_bytes <= arena.slices().end);
        let report = |place: u64, slices: Vec<SliceHashes>| {
            assert!(slices.is_empty() || place == start + saved.load(Acquire));
            for SliceHashes { index, checksum, .. } in slices {
                let range = slice_range(state_bytes, index, count);
                let mut expected = Xxh3::new(index.into());
                expected.write(&contents(range.clone()));
                assert_eq!(checksum, expected.finish(), "slice {index}");
                memory.discard(start + range.start, range.end - range.start);
                assert_eq!(saved.swap(range.end, Release), range.start);
            }
        };
        thread::scope(|scope| {
            for (process, shared) in (0..).zip(&group.board.flags().snapshot_progress[..PROCESSES]) {
                let fails_from = if process + 1 == PROCESSES as u64 { last_fails_from } else { u64::MAX };
                let device = Device { process, shard_bytes, saved: saved.clone(), fails_from };
                let starts = (0..arrays).map(|array| start + device.offset_in_state(array * shard_bytes));
                let places = starts.map(|start| start..start + shard_bytes).collect();
                let own = OwnCopy { places, source: OwnSource::Device(Box::new(device)) };
                // SAFETY: the arena is writable, and the processes' places don't overlap.
                scope.spawn(move || unsafe { own.run(memory, Progress { shared, is_finished: false }, is_cancelled) });
            }
            let (source, room) = (Source::Group(Arrivals(group)), start..start + state_bytes);
            let slices = SliceCopy { source, state_bytes, count, memory, room, warm_until: 0, is_cancelled };
            // SAFETY: it only reads the room.
            unsafe { slices.run(&Vec::from_iter(0..count), Duration::ZERO, report) };
        });
        saved.load(Acquire)
    }

    #[test]
    fn a_slice_is_reported_only_when_every_process_has_written_its_bytes() {
        const SHARD: u64 = 1_000_008;
        assert_eq!(save(9, SHARD, u64::MAX), 9 * 8 * SHARD);
        assert!(save(9, SHARD, 5 * 8 * SHARD) <= (5 * 8 + 7) * SHARD);
    }

    #[test]
    #[ignore = "it takes about 90 s"]
    fn a_lone_group_copies_the_state_of_8_billion_parameters() {
        assert_eq!(save(600, 20_000_000, u64::MAX), 12 * 8_000_000_000);
    }
}
