//! A host's share of the log and of snapshots, as checksummed records in segment files, and the newest commit
//! record that it was told of, and its promise to refuse older leaders.

mod direct;
mod end;
mod hashes;
mod index;
mod kept;
mod pins;
mod reader;
mod segment;
mod slots;
mod writer;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use end::End;
use index::Index;
use instep_protocol::commit::CommitRecord;
use instep_protocol::format::Format;
use instep_protocol::lineage::Ballot;
use instep_protocol::message::PieceList;
use instep_protocol::piece::{PieceKey, PieceKind};
use instep_protocol::reserve::KeptReserve;
use instep_protocol::{JobId, Step};
use pins::Pins;
use reader::SkippingReader;
use rustix::fs::OFlags;
use segment::{Lane, Name, Place};
use slots::Slots;
use writer::Writer;

use crate::error::{Doing, Error, Result};
use crate::locked_dir::LockedDir;
use crate::{files, lock, record};

/// In the names of files that are written before [`Disk::assign_to`], which no host does.
const NO_JOB: JobId = JobId(0);
const PROBE_FILE: &str = "probe";
/// Enough that the crumbs left on a full disk don't pass for room.
const PROBE_BYTES: usize = 256 << 10;
/// The room that is set aside in each slot, for use on a full disk.
const RECORD_SLOT_BYTES: u64 = 64 << 10;
const PROMISE_SLOT_BYTES: u64 = 16 << 10;
/// The name of an empty file, which needs no free block.
const KEEP_MARK: &str = "keep-this-disk";
/// The least pause before unread segments are scanned again. It is also this many times as long as the last try took, so
/// that a bad sector doesn't keep the disk busy.
const RESCAN_PAUSE: Duration = Duration::from_secs(1);
const RESCAN_PAUSE_FACTOR: u32 = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Opening {
    ToWrite,
    ToRead,
    Unverified,
}

/// The pieces in one directory. Every method blocks, and any thread may call any of them at any time.
pub struct Disk {
    dir: Arc<LockedDir>,
    id: u32,
    /// The job of the newest piece when the directory was opened.
    label: Option<JobId>,
    /// The job that it is written for from now on.
    job: OnceLock<JobId>,
    index: Mutex<Index>,
    /// When the segments that gave errors may next be scanned. It is held during that scan.
    next_rescan: Mutex<Instant>,
    /// `None` when opened for reading only.
    writers: Option<[Writer; 2]>,
    /// The segments that held nothing when the directory was opened. They are renamed for reuse only at the first write, since
    /// a host that is turned away must leave another job's directory as it is.
    found_empty: Mutex<Vec<Name>>,
    pins: Pins,
    /// A full disk can put that off until the first write.
    is_id_saved: Mutex<bool>,
    /// It has a lock of its own, so that a promise doesn't wait for the write of a record.
    format: Mutex<Format>,
    /// Each is held for a whole write, sync included.
    record: Mutex<Slots<Arc<CommitRecord>>>,
    older_record: Mutex<Slots<Arc<CommitRecord>>>,
    promise: Mutex<Slots<Ballot>>,
    reserve: Mutex<Slots<KeptReserve>>,
}

impl Disk {
    /// A larger write of the log is no quicker.
    pub const FULL_BATCH_BYTES: usize = writer::FULL_BATCH as usize;

    /// Creates or opens `dir`, and locks it. Every record is verified, and those that are torn or corrupt are left out.
    /// The slices of older kept steps are verified only when they are read.
    pub fn open(dir: &Path) -> Result<Self> {
        Self::check_format(dir)?;
        let dir = Arc::new(LockedDir::open(dir)?);
        let names = dir.names()?;
        let (mut disk, empty) = Self::load(&dir, &names, Opening::ToWrite, Pins::default())?;
        let last_serial = names.iter().filter_map(|name| Name::parse(name)).map(|name| name.serial).max();
        let next_serial = last_serial.map_or(0, |serial| serial.wrapping_add(1));
        disk.writers = Some([Lane::Log, Lane::Snapshot].map(|lane| Writer::new(dir.clone(), lane, next_serial)));
        disk.record().inspect(|record| disk.assign_to(record.job));
        if let Err(error) = disk.writable().and_then(|_| disk.prepare_slots()) {
            tracing::warn!("{error}");
        }
        disk.found_empty = Mutex::new(empty);
        Ok(disk)
    }

    /// Opens `dir` as it is now, without changing it. If a host is running there, shards that it lets go later read as
    /// `None`, but slices stay readable for as long as this is open.
    pub fn open_read_only(dir: &Path) -> Result<Self> {
        Self::open_to_read(dir, Opening::ToRead)
    }

    /// As [`Self::open_read_only`], but it reads only the pieces' headers. A piece is still verified when it is read.
    /// Those behind a damaged header are missed.
    pub fn open_unverified(dir: &Path) -> Result<Self> {
        Self::open_to_read(dir, Opening::Unverified)
    }

    fn open_to_read(dir: &Path, opening: Opening) -> Result<Self> {
        Self::check_format(dir)?;
        let dir = Arc::new(LockedDir::open_unlocked(dir)?);
        let names = dir.names()?;
        Ok(Self::load(&dir, &names, opening, Pins::take(&dir, &names))?.0)
    }

    /// Fails if `dir` has files of an older format, whether or not its commit record is left. It changes nothing.
    pub fn check_format(dir: &Path) -> Result<()> {
        // A directory that can't be listed can't be opened either.
        let names = files::names(dir).unwrap_or_default();
        let is_old_label =
            |name: &str| name.strip_prefix("job-").is_some_and(|job| u64::from_str_radix(job, 16).is_ok());
        if names.iter().any(|name| Name::is_of_older_format(name) || is_old_label(name)) {
            return Err(Error::Version(dir.display().to_string()));
        }
        Ok(())
    }

    /// Fails if the commit record or the promise in `dir` is of another format, which the files' names need not show.
    /// It changes nothing.
    pub fn check_format_of_records(dir: &Path) -> Result<()> {
        let Ok(dir) = LockedDir::open_unlocked(dir).map(Arc::new) else { return Ok(()) };
        Slots::<Arc<CommitRecord>>::load(&dir, "record", RECORD_SLOT_BYTES, false)?;
        Slots::<Ballot>::load(&dir, "promise", PROMISE_SLOT_BYTES, false)?;
        Ok(())
    }

    /// Also returns the segments that hold nothing.
    fn load(dir: &Arc<LockedDir>, names: &[String], opening: Opening, pins: Pins) -> Result<(Self, Vec<Name>)> {
        let sync = opening == Opening::ToWrite;
        let record = Slots::<Arc<CommitRecord>>::load(dir, "record", RECORD_SLOT_BYTES, sync)?;
        let promise = Slots::load(dir, "promise", PROMISE_SLOT_BYTES, sync)?;
        let mut segments: Vec<_> = names.iter().filter_map(|name| Name::parse(name)).collect();
        segments.sort();
        let (mut index, mut empty) = (Index::default(), Vec::new());
        // The id is an empty file's name: that can't be torn, and needs no free block.
        let id = names.iter().filter_map(|name| u32::from_str_radix(name.strip_prefix("id-")?, 16).ok()).min();
        let id = id.unwrap_or_else(|| files::random() as u32);
        let newest = record.newest().filter(|_| sync).unwrap_or_default();
        let mut of_kept_steps = kept::find_by_headers(dir, &segments, &newest, id);
        for name in segments {
            let path = dir.join(&name.file());
            let salvage = match pins.open(dir, name) {
                Ok(file) if opening == Opening::Unverified => segment::follow_headers(&file, name),
                _ if let Some(found) = of_kept_steps.remove(&name) => found,
                file => salvage(file, name, sync),
            };
            if salvage.damaged > 0 {
                tracing::warn!("left out {} torn or corrupt pieces of {}", salvage.damaged, path.display());
            }
            match salvage.error {
                Some(error) => {
                    let error = format!("cannot read all of {}: {error}", path.display());
                    tracing::warn!("{error}");
                    index.unread.insert(name, error);
                }
                None if salvage.pieces.is_empty() => empty.push(name),
                None => {}
            }
            index.add(salvage.pieces);
        }
        let label = index.pieces.last_key_value().map(|(_, place)| place.segment.job).filter(|job| *job != NO_JOB);
        let disk = Self {
            dir: dir.clone(),
            id,
            label,
            job: OnceLock::new(),
            index: Mutex::new(index),
            next_rescan: Mutex::new(Instant::now()),
            writers: None,
            found_empty: Mutex::default(),
            pins,
            is_id_saved: Mutex::default(),
            older_record: Mutex::new(Slots::load(dir, "older", RECORD_SLOT_BYTES, sync)?),
            promise: Mutex::new(promise),
            reserve: Mutex::new(Slots::load(dir, "reserve", RECORD_SLOT_BYTES, sync)?),
            format: Mutex::new(record.newest().map_or(Format::V4, |record| record.format)),
            record: Mutex::new(record),
        };
        Ok((disk, empty))
    }

    /// Drawn at random when the directory is first used.
    pub fn id(&self) -> u32 {
        self.id
    }

    /// The job whose pieces the directory held when it was opened. That is known even if the commit record is lost.
    pub fn label(&self) -> Option<JobId> {
        self.label
    }

    /// Every file of pieces that is written from now on names this job. Only the first call counts, and it doesn't block.
    pub fn assign_to(&self, job: JobId) {
        self.job.get_or_init(|| job);
    }

    /// The commit record that was saved last.
    pub fn record(&self) -> Option<Arc<CommitRecord>> {
        lock(&self.record).newest()
    }

    /// Returns once `record` would survive a power loss. After an error the next start finds either it or the one
    /// before. It never waits for a write of pieces.
    pub fn save_record(&self, record: &Arc<CommitRecord>) -> Result<()> {
        self.writable()?;
        *lock(&self.format) = record.format;
        self.with_all_space(|| lock(&self.record).save(record.format, record))
    }

    /// The record of an older state that the host keeps until the job is known to have a newer one.
    pub fn older_record(&self) -> Option<Arc<CommitRecord>> {
        lock(&self.older_record).newest().filter(|record| record.snapshot.is_some())
    }

    /// As [`Self::save_record`], for such a record. A blank one stands for none.
    pub fn save_older_record(&self, record: Option<Arc<CommitRecord>>) -> Result<()> {
        self.writable()?;
        let record =
            record.unwrap_or_else(|| Arc::new(CommitRecord { format: self.format(), ..CommitRecord::default() }));
        self.with_all_space(|| lock(&self.older_record).save(record.format, &record))
    }

    /// The format of the newest commit record. A disk without one may be about to join a job of format 4.
    fn format(&self) -> Format {
        *lock(&self.format)
    }

    /// The promise that was saved last.
    pub fn promise(&self) -> Option<Ballot> {
        lock(&self.promise).newest()
    }

    /// As [`Self::save_record`], for the ballot that the host has promised.
    pub fn save_promise(&self, ballot: Ballot) -> Result<()> {
        self.writable()?;
        self.with_all_space(|| lock(&self.promise).save(self.format(), &ballot))
    }

    /// The description of the last snapshot that the host has saved without a leader. Its slices may be gone.
    pub fn reserve(&self) -> Option<KeptReserve> {
        lock(&self.reserve).newest()
    }

    /// As [`Self::save_record`], for such a description. No room is set aside for it.
    pub fn save_reserve(&self, reserve: &KeptReserve) -> Result<()> {
        self.writable()?;
        self.with_all_space(|| lock(&self.reserve).save(self.format(), reserve))
    }

    /// Whether the disk is marked as one that a job which is leaving its store may need.
    pub fn has_keep_mark(&self) -> bool {
        self.dir.may_have(KEEP_MARK)
    }

    /// Returns once the mark, or its absence, would survive a power loss.
    pub fn save_keep_mark(&self, is_set: bool) -> Result<()> {
        self.writable()?;
        if is_set {
            return self.save_name(KEEP_MARK);
        }
        if self.has_keep_mark() {
            self.dir.remove(KEEP_MARK).doing("remove", &self.dir.join(KEEP_MARK))?;
        }
        self.dir.sync()
    }

    /// Marks that the job of the saved commit record has ended after `step`, in place of any earlier mark.
    pub fn save_end(&self, step: Step) -> Result<()> {
        let Some(record) = self.record() else { return Ok(()) };
        self.writable()?;
        let end = End { job: record.job, generation: record.id.generation, step };
        self.save_name(&end.file())?;
        for earlier in self.ends()?.into_iter().filter(|other| *other != end) {
            self.dir.remove(&earlier.file()).doing("remove", &self.dir.join(&earlier.file()))?;
        }
        Ok(())
    }

    /// The step after which the job has ended, if that is marked here and `newest` shows nothing since.
    pub fn last_step(&self, newest: &CommitRecord) -> Result<Option<Step>> {
        Ok(self.ends()?.into_iter().filter(|end| end.is_current(newest)).map(|end| end.step).max())
    }

    fn ends(&self) -> Result<Vec<End>> {
        Ok(self.dir.names()?.iter().filter_map(|name| End::parse(name)).collect())
    }

    /// Returns once all of `pieces` would survive a power loss. After an error the caller must count on none of them.
    ///
    /// Writes of slices wait only for each other, and so do those of other pieces.
    pub fn write(&self, pieces: &[(PieceKey, &[u8])]) -> Result<()> {
        self.write_metered(pieces, &|_| {})
    }

    /// As [`Self::write`], with `meter` told of the bytes as the device takes them.
    pub fn write_metered(&self, pieces: &[(PieceKey, &[u8])], meter: &dyn Fn(u64)) -> Result<()> {
        let job = self.job.get().copied().unwrap_or(NO_JOB);
        for batch in pieces.chunk_by(|one, next| segment::snapshot_of(one.0) == segment::snapshot_of(next.0)) {
            let lane = if batch[0].0.kind == PieceKind::Slice { Lane::Snapshot } else { Lane::Log };
            let writer = &self.writable()?[lane as usize];
            self.with_all_space(|| writer.write(job, batch, &self.index, meter))?;
        }
        Ok(())
    }

    /// A piece that proves corrupt is an error, and is from then on no longer held, so that it can be written again.
    pub fn read(&self, key: PieceKey) -> Result<Option<Bytes>> {
        if self.len_of(key).is_none() {
            self.rescan_if_due();
        }
        loop {
            let Some(place) = lock(&self.index).pieces.get(&key).copied() else { return Ok(None) };
            let path = self.dir.join(&place.segment.file());
            let outcome = self.pins.open(&self.dir, place.segment).and_then(|file| read_record(&file, key, place));
            if let Ok(Some(body)) = outcome {
                return Ok(Some(body));
            }
            let mut index = lock(&self.index);
            if index.pieces.get(&key) != Some(&place) {
                // It was let go while we read, and its segment used again.
                continue;
            }
            return match outcome {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    index.lose(key);
                    Ok(None)
                }
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error).doing("read", &path),
                _ => {
                    index.lose(key);
                    Err(Error::Corrupt { key, place: path.display().to_string() })
                }
            };
        }
    }

    fn rescan_if_due(&self) {
        if let Ok(mut next) = self.next_rescan.try_lock()
            && Instant::now() >= *next
        {
            self.rescan(&mut next);
        }
    }

    /// Scans the segments that gave errors again, since those may have passed.
    fn rescan(&self, next: &mut Instant) {
        let start = Instant::now();
        let unread: Vec<Name> = lock(&self.index).unread.keys().copied().collect();
        for name in unread {
            let salvage = salvage(self.pins.open(&self.dir, name), name, self.writers.is_some());
            let mut index = lock(&self.index);
            index.add_rescanned(salvage.pieces);
            if salvage.error.is_none_or(|error| error.kind() == io::ErrorKind::NotFound) {
                index.unread.remove(&name);
            }
        }
        *next = Instant::now() + RESCAN_PAUSE.max(start.elapsed() * RESCAN_PAUSE_FACTOR);
    }

    /// The error of a file that could not be read in full, and so may hold pieces that are not known.
    pub fn unread_error(&self) -> Option<String> {
        lock(&self.index).unread.values().next().cloned()
    }

    /// The size of a piece that is held.
    pub fn len_of(&self, key: PieceKey) -> Option<u64> {
        lock(&self.index).pieces.get(&key).map(|place| place.len)
    }

    /// Every piece held, in order.
    pub fn keys(&self) -> Vec<PieceKey> {
        lock(&self.index).pieces.keys().copied().collect()
    }

    /// Reads every piece, and returns those that pass their checksums, in order.
    pub fn verify(&self) -> PieceList {
        self.rescan(&mut lock(&self.next_rescan));
        let mut list = PieceList { sound: Vec::new(), error: self.unread_error() };
        for key in self.keys() {
            match self.read(key) {
                Ok(Some(_)) => list.sound.push(key),
                Ok(None) | Err(Error::Corrupt { .. }) => {}
                Err(error) => list.error = list.error.or(Some(error.to_string())),
            }
        }
        list
    }

    /// Lets go of the pieces of steps before `before`. Their space comes back a segment at a time, and those that share
    /// a segment with later ones are found again by the next `open`.
    pub fn trim(&self, before: Step) {
        self.trim_sparing(before, &[]);
    }

    /// As [`Self::trim`], but keeps the slices of the snapshots with these ids.
    pub fn trim_sparing(&self, before: Step, snapshots: &[u64]) {
        // A segment that went on growing would keep the steps at its front for many more snapshots.
        if let Some(writers) = &self.writers {
            writers[Lane::Log as usize].close_segment_soon();
        }
        let free = lock(&self.index).trim(before, snapshots);
        self.recycle(&free);
    }

    /// From now on, a write of pieces fails if the directory would take more than this.
    pub fn limit_to(&self, bytes: u64) {
        self.dir.limit_to(bytes);
    }

    /// The bytes that can still be written, counting the segments that were let go. `None` if the file system doesn't say.
    pub fn room(&self) -> Option<u64> {
        let spares: u64 = self.writers.iter().flatten().map(Writer::spare_bytes).sum();
        Some(self.dir.free_bytes()?.saturating_add(spares))
    }

    /// Lets go of every slice of the snapshots with these ids. It waits for a write of slices that is under way.
    pub fn discard_snapshots(&self, ids: &[u64]) {
        if let Some(writers) = &self.writers {
            writers[Lane::Snapshot as usize].close_segment_of(ids, &self.index);
        }
        let free = lock(&self.index).discard_snapshots(ids);
        self.recycle(&free);
    }

    /// Tests whether the disk takes new data, with a small synced write.
    pub fn probe(&self) -> Result<()> {
        self.writable()?;
        self.with_all_space(|| {
            self.prepare_slots()?;
            let outcome = self.dir.open_file(PROBE_FILE, OFlags::WRONLY | OFlags::CREATE).and_then(|mut file| {
                file.write_all(&vec![1; PROBE_BYTES])?;
                file.sync_data()
            });
            // If it stays, the next probe reuses it.
            let _ = self.dir.remove(PROBE_FILE);
            outcome.doing("write", &self.dir.join(PROBE_FILE))
        })
    }

    /// The pieces that have been lost since the last call: their files were deleted or cut short, or a read found them corrupt.
    /// An error is no loss.
    pub fn take_lost(&self) -> Vec<PieceKey> {
        let least_sizes = lock(&self.index).least_sizes();
        let if_short = |(name, least): (Name, u64)| {
            Some((name, self.dir.known_size_of(&name.file()).filter(|size| *size < least)?))
        };
        let short = BTreeMap::from_iter(least_sizes.into_iter().filter_map(if_short));
        let mut index = lock(&self.index);
        if !short.is_empty() {
            index.lose_beyond(&short);
        }
        std::mem::take(&mut index.lost).into_iter().collect()
    }

    /// Writes the id, the commit records, the promise and the reserve's description again, if something else has deleted them.
    pub fn restore_records(&self) -> Result<()> {
        if !self.dir.may_have(&self.id_file()) {
            *lock(&self.is_id_saved) = false;
        }
        self.writable()?;
        lock(&self.record).restore(self.format())?;
        lock(&self.promise).restore(self.format())?;
        if let Some(older) = self.older_record() {
            lock(&self.older_record).restore(older.format)?;
        }
        lock(&self.reserve).restore(self.format())
    }

    fn id_file(&self) -> String {
        format!("id-{:08x}", self.id)
    }

    fn prepare_slots(&self) -> Result<()> {
        let promise = lock(&self.promise).prepare();
        lock(&self.record).prepare().and(promise).and(lock(&self.older_record).prepare())
    }

    fn writable(&self) -> Result<&[Writer; 2]> {
        let writers = self.writers.as_ref().ok_or_else(|| Error::ReadOnly(self.dir.path().into()))?;
        self.dir.claim()?;
        let mut is_id_saved = lock(&self.is_id_saved);
        if !*is_id_saved {
            self.save_name(&self.id_file())?;
            *is_id_saved = true;
        }
        Ok(writers)
    }

    /// Creates an empty file, and syncs it and its name.
    fn save_name(&self, name: &str) -> Result<()> {
        let file = self.dir.open_file(name, OFlags::WRONLY | OFlags::CREATE);
        file.and_then(|file| file.sync_all()).doing("create", &self.dir.join(name))?;
        self.dir.sync()
    }

    /// The disk is not full while spare segments take up room on it.
    fn with_all_space(&self, write: impl Fn() -> Result<()>) -> Result<()> {
        let mut found_empty = lock(&self.found_empty);
        self.recycle(&std::mem::take(&mut *found_empty));
        drop(found_empty);
        write().or_else(|error| {
            let released =
                error.is_disk_full() && self.writers.iter().flatten().map(Writer::release_spares).sum::<usize>() > 0;
            if released { write() } else { Err(error) }
        })
    }

    fn recycle(&self, segments: &[Name]) {
        // A disk that was too full for the lock file must still be able to free room, unless another machine has taken it.
        if segments.is_empty() || self.writers.is_none() || matches!(self.dir.claim(), Err(Error::Locked(_))) {
            return;
        }
        for (lane, writer) in self.writers.iter().flatten().enumerate() {
            writer.recycle(&segments.iter().copied().filter(|name| name.lane as usize == lane).collect::<Vec<_>>());
        }
    }
}

fn salvage(file: io::Result<File>, name: Name, sync: bool) -> segment::Salvage {
    let file = match file {
        Ok(file) => file,
        Err(error) => return segment::Salvage { error: Some(error), ..Default::default() },
    };
    // The last run may have died between a write and its sync. We are about to say that we hold what we find.
    if sync && file.sync_data().is_err() {
        files::drop_cache(&file);
    }
    let mut reader = match SkippingReader::new(&file) {
        Ok(reader) => reader,
        Err(error) => return segment::Salvage { error: Some(error), ..Default::default() },
    };
    let mut salvage = segment::scan(BufReader::with_capacity(1 << 20, &mut reader), name);
    salvage.error = reader.error.or(salvage.error);
    salvage
}

fn read_record(file: &File, key: PieceKey, place: Place) -> io::Result<Option<Bytes>> {
    let mut bytes = vec![0; record::HEADER + place.len as usize];
    file.read_exact_at(&mut bytes, place.offset)?;
    Ok(record::verify(bytes.into(), key, place.segment.salt_at(place.offset)))
}
