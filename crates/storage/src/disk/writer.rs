//! Writes the segments of one lane.
//!
//! A sync that must also save a file's new size and blocks costs several trips to the device, and a journal commit
//! that every writer on the file system queues for. Overwriting needs neither. So segments that were let go are
//! renamed and written again, and small writes to a new segment lay down zeros ahead of themselves.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};

use instep_protocol::JobId;
use instep_protocol::piece::PieceKey;
use rustix::fs::OFlags;

use super::direct::{self, Buffer};
use super::index::Index;
use super::pins;
use super::segment::{self, Lane, Name, Place};
use crate::error::{Doing, Result};
use crate::locked_dir::LockedDir;
use crate::{files, lock};

/// Small, because hundreds of hosts may share a disk in a drill, and each has a part-used segment in each lane.
const MIN_SEGMENT: u64 = 4 << 20;
/// Big batches get segments that hold this many, so that starting one stays rare, up to `MAX_SEGMENT`.
const BATCHES_PER_SEGMENT: u64 = 16;
const MAX_SEGMENT: u64 = 256 << 20;
/// A segment is freed only as a whole, and the one with a snapshot's step outlives that snapshot's trim. So it takes at most
/// one in this many of the bytes that could be written when it was begun, unless its first batch is larger.
const SEGMENTS_PER_ROOM: u64 = 16;
/// A batch of at most `SMALL_BATCH` that makes its file grow adds this many zeros, for the next ones to overwrite.
const ZEROS_AHEAD: usize = 512 << 10;
const SMALL_BATCH: u64 = 64 << 10;
/// One thread hashes, copies and writes little more than 1 GB/s. So a batch of the log is shared among several if each
/// gets at least this much. Each has a segment of its own, since a file takes one write at a time.
const LEAST_SHARE: u64 = 32 << 20;
const MOST_SHARES: u64 = 4;
/// A batch of this size is written by as many threads as any.
pub const FULL_BATCH: u64 = MOST_SHARES * LEAST_SHARE;

pub struct Writer {
    dir: Arc<LockedDir>,
    lane: Lane,
    next_serial: AtomicU64,
    /// Held for a whole write, sync included.
    open: Mutex<(Option<OpenSegment>, Buffer)>,
    /// The next batch begins a new segment.
    must_close: AtomicBool,
    /// Empty segments, oldest first, whose names are synced.
    spares: Mutex<VecDeque<Name>>,
    last_written: Mutex<Written>,
}

/// How much of one snapshot has been written.
#[derive(Default)]
struct Written {
    snapshot: Option<u64>,
    bytes: u64,
}

impl Written {
    fn add(&mut self, snapshot: Option<u64>, bytes: u64) {
        let before = if self.snapshot == snapshot { self.bytes } else { 0 };
        *self = Self { snapshot, bytes: before.saturating_add(bytes) };
    }
}

struct OpenSegment {
    name: Name,
    /// The snapshot whose slices it takes.
    snapshot: Option<u64>,
    file: File,
    /// Where the next batch goes.
    end: u64,
    /// The size of the file.
    size: u64,
    /// See [`SEGMENTS_PER_ROOM`].
    limit: u64,
}

impl Writer {
    pub fn new(dir: Arc<LockedDir>, lane: Lane, next_serial: u64) -> Self {
        let next_serial = AtomicU64::new(next_serial);
        Self {
            dir,
            lane,
            next_serial,
            open: Mutex::new((None, Buffer::new())),
            must_close: AtomicBool::new(false),
            spares: Mutex::default(),
            last_written: Mutex::default(),
        }
    }

    /// Writes and syncs one batch, and only then adds it to `index`. It has slices of at most one snapshot.
    pub fn write(
        &self,
        job: JobId,
        pieces: &[(PieceKey, &[u8])],
        index: &Mutex<Index>,
        meter: &dyn Fn(u64),
    ) -> Result<()> {
        let size = segment::batch_size(pieces);
        let (open, buffer) = &mut *lock(&self.open);
        if self.lane == Lane::Log && size >= 2 * LEAST_SHARE && !buffer.is_disk_slow() {
            // Later pieces must be in later segments.
            *open = None;
            lock(index).set_writing(self.lane, None);
            let shares = pieces.chunks(pieces.len().div_ceil((size / LEAST_SHARE).min(MOST_SHARES) as usize));
            return self.write_shares(job, shares, meter).map(|places| lock(index).add(places));
        }
        let snapshot = pieces.iter().find_map(|(key, _)| segment::snapshot_of(*key));
        lock(&self.last_written).add(snapshot, size);
        let is_fit = |open: &OpenSegment| (open.name.job, open.snapshot) == (job, snapshot) && open.has_room_for(size);
        let segment = open.take().filter(is_fit).filter(OpenSegment::is_whole);
        let must_close = self.must_close.swap(false, Ordering::Relaxed);
        let segment = segment.filter(|segment| !must_close && !self.dir.is_shared(&segment.name.file()));
        let start = || self.start_segment(job, snapshot, size, u64::MAX);
        let written = segment.map_or_else(start, Ok).and_then(|mut segment| {
            let places = self.append(&mut segment, buffer, pieces, meter)?;
            *open = Some(segment);
            Ok(places)
        });
        let mut index = lock(index);
        index.set_writing(self.lane, open.as_ref().map(|segment| segment.name));
        written.map(|places| index.add(places))
    }

    fn append(
        &self,
        segment: &mut OpenSegment,
        buffer: &mut Buffer,
        pieces: &[(PieceKey, &[u8])],
        meter: &dyn Fn(u64),
    ) -> Result<Vec<(PieceKey, Place)>> {
        let size = segment::batch_size(pieces);
        let grown = self.dir.grow(&segment.file, segment.size, segment.end + size + segment.zeros_after(size));
        let places = grown.and_then(|()| segment.write(buffer, pieces, size, meter));
        places.inspect_err(|_| segment.abandon(&self.dir)).doing("write", &self.dir.join(&segment.name.file()))
    }

    /// Writes each share to a new segment, side by side. If one fails, none is left.
    fn write_shares<'a>(
        &self,
        job: JobId,
        shares: impl Iterator<Item = &'a [(PieceKey, &'a [u8])]>,
        meter: &dyn Fn(u64),
    ) -> Result<Vec<(PieceKey, Place)>> {
        let (moved, counts) = mpsc::channel();
        let outcomes: Vec<Result<Vec<(PieceKey, Place)>>> = std::thread::scope(|scope| {
            let start = |share| {
                let (size, moved) = (segment::batch_size(share), moved.clone());
                let mut segment = self.start_segment(job, None, size, 2 * size)?;
                let (name, meter) = (segment.name, move |bytes| _ = moved.send(bytes));
                let write = move || self.append(&mut segment, &mut Buffer::new(), share, &meter);
                let thread = std::thread::Builder::new().name("instep-log".into()).spawn_scoped(scope, write);
                thread.inspect_err(|_| self.delete([name])).doing("write", &self.dir.join(&name.file()))
            };
            let threads = Vec::from_iter(shares.map(start));
            drop(moved);
            counts.iter().for_each(meter);
            threads.into_iter().map(|thread| thread?.join().expect("a write doesn't panic")).collect()
        });
        if outcomes.iter().any(Result::is_err) {
            self.delete(outcomes.iter().flatten().map(|places| places[0].1.segment));
        }
        Ok(outcomes.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }

    /// Has the next batch begin a new segment. It doesn't wait for a write.
    pub fn close_segment_soon(&self) {
        self.must_close.store(true, Ordering::Relaxed);
    }

    /// The bytes in the spares, which later writes get.
    pub fn spare_bytes(&self) -> u64 {
        let spares = lock(&self.spares).clone();
        spares.iter().map(|name| self.dir.size_of(&name.file())).sum()
    }

    /// Closes the open segment if it is of one of these snapshots, so that it can be let go.
    pub fn close_segment_of(&self, snapshots: &[u64], index: &Mutex<Index>) {
        let (open, _) = &mut *lock(&self.open);
        if open.take_if(|segment| segment.snapshot.is_some_and(|id| snapshots.contains(&id))).is_some() {
            lock(index).set_writing(self.lane, None);
        }
    }

    /// The segment will take `batch`, and no more than `most` bytes in all.
    fn start_segment(&self, job: JobId, snapshot: Option<u64>, batch: u64, most: u64) -> Result<OpenSegment> {
        let room = self.dir.free_bytes().map_or(u64::MAX, |free| free.saturating_add(self.spare_bytes()));
        let limit = most.min(room / SEGMENTS_PER_ROOM);
        let mut spare = lock(&self.spares).pop_front();
        let is_too_large = |spare: &Name| self.dir.size_of(&spare.file()) > limit.max(batch);
        let is_shared = |spare: &Name| self.dir.is_shared(&spare.file());
        self.delete(spare.take_if(|spare| spare.job != job || is_too_large(spare) || is_shared(spare)));
        let name = spare.unwrap_or_else(|| self.new_name(job));
        let path = self.dir.join(&name.file());
        let create = if spare.is_none() { OFlags::CREATE | OFlags::EXCL } else { OFlags::empty() };
        let file = self.dir.open_file(&name.file(), OFlags::WRONLY | create).doing("open", &path)?;
        direct::enable(&file);
        let size = file.metadata().doing("open", &path)?.len();
        let segment = OpenSegment { name, snapshot, file, end: 0, size, limit };
        if spare.is_none() {
            self.dir.sync().inspect_err(|_| segment.abandon(&self.dir))?;
        }
        Ok(segment)
    }

    fn new_name(&self, job: JobId) -> Name {
        Name { lane: self.lane, serial: self.next_serial.fetch_add(1, Ordering::Relaxed), salt: files::random(), job }
    }

    /// Empties segments that nothing refers to any more, and keeps them for later writes.
    ///
    /// Many snapshots may go at once, as after a lower `--keep-last`, and none may follow. So of those it keeps only as much as
    /// the last one that was written has taken.
    pub fn recycle(&self, segments: &[Name]) {
        if segments.is_empty() {
            return;
        }
        let mut renamed = Vec::new();
        let mut wanted = (self.lane == Lane::Snapshot).then(|| lock(&self.last_written).bytes);
        for old in segments {
            if wanted == Some(0) || pins::is_pinned(&self.dir, *old) {
                self.delete([*old]);
                continue;
            }
            wanted = wanted.map(|bytes| bytes.saturating_sub(self.dir.size_of(&old.file())));
            let new = self.new_name(old.job);
            match self.dir.rename(&old.file(), &new.file()) {
                Ok(()) => renamed.push(new),
                Err(_) => self.delete([*old]),
            }
        }
        // Under its old name, a segment's new records would be invisible.
        if self.dir.sync().is_err() {
            return self.delete(renamed);
        }
        // What was let go this time is the best guess at what will be needed until the next time.
        let mut spares = lock(&self.spares);
        let surplus = spares.len().saturating_sub(1);
        let surplus: Vec<_> = spares.drain(..surplus).collect();
        spares.extend(renamed);
        drop(spares);
        self.delete(surplus);
    }

    /// Gives the spares' space back to the file system, and says how many there were.
    pub fn release_spares(&self) -> usize {
        let spares = std::mem::take(&mut *lock(&self.spares));
        self.delete(spares.iter().copied());
        spares.len()
    }

    fn delete(&self, segments: impl IntoIterator<Item = Name>) {
        for name in segments {
            if let Err(error) = self.dir.remove(&name.file()) {
                tracing::warn!("cannot delete {}: {error}", self.dir.join(&name.file()).display());
            }
        }
    }
}

impl OpenSegment {
    /// A write to a file that was cut short would restore its size, and so hide the loss.
    fn is_whole(&self) -> bool {
        self.file.metadata().is_ok_and(|metadata| metadata.len() >= self.end)
    }

    fn zeros_after(&self, batch: u64) -> u64 {
        if self.end + batch > self.size && batch <= SMALL_BATCH { ZEROS_AHEAD as u64 } else { 0 }
    }

    fn has_room_for(&self, batch: u64) -> bool {
        let wanted = (batch * BATCHES_PER_SEGMENT).clamp(MIN_SEGMENT, MAX_SEGMENT).min(self.limit);
        // A recycled segment of a fair size is not grown: the next spare is quicker.
        let overwriting = self.size >= wanted / 2 && self.size > self.end;
        self.end + batch <= if overwriting { self.size } else { wanted }
    }

    fn write(
        &mut self,
        buffer: &mut Buffer,
        pieces: &[(PieceKey, &[u8])],
        size: u64,
        meter: &dyn Fn(u64),
    ) -> io::Result<Vec<(PieceKey, Place)>> {
        let mut out = buffer.writer(&self.file, self.end, meter);
        let places = segment::write_batch(&mut out, self.name, self.end, pieces)?;
        if self.zeros_after(size) > 0 {
            // On a nearly full disk, the batch matters and the zeros don't.
            let _ = out.write_all(&vec![0; ZEROS_AHEAD]).and_then(|()| out.flush());
        }
        self.file.sync_data()?;
        let metadata = self.file.metadata()?;
        files::check_not_deleted(&metadata)?;
        self.end += size;
        self.size = metadata.len();
        Ok(places)
    }

    /// After a failure nobody knows what the file holds beyond `end`, so that is cut off, and the file is not written
    /// again. Should the cut fail too, the next start finds either whole pieces or none.
    fn abandon(&self, dir: &LockedDir) {
        let _ = if self.end == 0 { dir.remove(&self.name.file()) } else { self.file.set_len(self.end) };
    }
}
