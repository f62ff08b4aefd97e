//! The threads that change the host's disk. A disk that hangs holds up these five, and nothing else.
//!
//! The log, the slices of snapshots and the witness's commit record and promise each have a thread, so that none waits
//! for another's sync. The fourth trims, probes, lists, looks for lost files and measures the free space. The fifth appends to the hash archive.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use instep_protocol::commit::{CommitRecord, ResultHash};
use instep_protocol::host::{Link, WriteId};
use instep_protocol::lineage::Ballot;
use instep_protocol::message::{Sink, ToLeader};
use instep_protocol::piece::PieceKind;
use instep_protocol::reserve::KeptReserve;
use instep_protocol::transfer::{Failure, Flow, Patience, STALL};
use instep_protocol::{JobId, Step};
use instep_storage::Disk;

use crate::disk_scheduler::DiskScheduler;
use crate::event_sender::{Event, EventSender};
use crate::lock;
use crate::saver::{Piece, check_unchanged};
use crate::traffic::Traffic;

/// The most that one sync covers, so that the first piece of a backlog doesn't wait for the last.
const BATCH_BYTES: usize = 32 << 20;
/// After a batch of the log at this rate, a full one would be quick too, and several threads can share it.
const QUICK_BYTES_PER_S: f64 = 500e6;
/// A lane that has stalled takes no more writes. Each holds memory, and with a store no step waits for them.
/// The limit grows on a disk that proves to be only slow.
const MAX_LAG: Duration = STALL;
/// So many tasks pile up only behind one that hangs.
const MAX_MAINTENANCE: usize = 64;
const RETRY_ARCHIVE_AFTER: Duration = Duration::from_secs(5);
const MEASURE_EVERY: Duration = Duration::from_millis(100);
/// The least pause between two looks for lost files. It is also this many times as long as the last one took.
const CHECK_PAUSE: Duration = Duration::from_millis(250);
const CHECK_PAUSE_FACTOR: u32 = 20;

pub struct DiskWriter {
    disk: Arc<Disk>,
    log: LaneHandle,
    slices: LaneHandle,
    /// The machine has one of each in flight at a time.
    witness: mpsc::Sender<WitnessWrite>,
    maintenance: mpsc::SyncSender<Maintenance>,
    /// It holds no more than the machine's own copy of the archive.
    archive: mpsc::Sender<(JobId, Vec<ResultHash>)>,
    room: Arc<Mutex<Room>>,
    scheduler: Arc<DiskScheduler>,
    event_sender: EventSender,
}

/// The disk's free space, which is measured only now and then.
#[derive(Default)]
struct Room {
    /// The bytes of all pieces that have been written.
    written: u64,
    /// By the last measurement, the disk is full when `written` has reached this.
    limit: Option<u64>,
}

enum WitnessWrite {
    Record(Arc<CommitRecord>),
    OlderRecord(Option<Arc<CommitRecord>>),
    KeepMark(bool),
    Promise(Ballot),
    Reserve(Box<KeptReserve>),
}

enum Maintenance {
    Trim { before: Step, spared: Vec<u64> },
    Probe,
    ListPieces(Link),
}

struct QueuedWrite {
    id: WriteId,
    pieces: Vec<Piece>,
}

enum LaneTask {
    Write(QueuedWrite),
    /// It goes before the writes that are queued, and drops those of these snapshots.
    DiscardSnapshots(Vec<u64>),
}

impl QueuedWrite {
    fn is_of_any(&self, snapshots: &[u64]) -> bool {
        self.pieces.iter().any(|piece| piece.key.kind == PieceKind::Slice && snapshots.contains(&piece.key.origin))
    }

    fn bytes(&self) -> usize {
        self.pieces.iter().map(|piece| piece.bytes.len()).sum()
    }
}

struct LaneHandle {
    tasks: mpsc::Sender<LaneTask>,
    lag: Arc<Mutex<Lag>>,
}

/// Whether a lane has stalled.
struct Lag {
    origin: Instant,
    /// When the batch under way last moved.
    since: Option<Instant>,
    patience: Patience,
}

impl Default for Lag {
    fn default() -> Self {
        Self { origin: Instant::now(), since: None, patience: Patience::default() }
    }
}

impl Lag {
    fn handle_moved(&mut self) {
        self.handle_ended();
        self.since = Some(Instant::now());
    }

    fn handle_ended(&mut self) {
        if let Some(since) = self.since.take() {
            self.patience.handle_moved(self.origin.elapsed(), since.elapsed(), MAX_LAG);
        }
    }

    /// How long the lane has stood still, if that is too long.
    fn stall(&self) -> Option<Duration> {
        let limit = self.patience.limit(self.origin.elapsed(), MAX_LAG);
        self.since.map(|since| since.elapsed()).filter(|silence| *silence > limit)
    }
}

impl DiskWriter {
    pub fn new(
        disk: Arc<Disk>,
        scheduler: Arc<DiskScheduler>,
        event_sender: EventSender,
        traffic: Traffic,
    ) -> io::Result<Self> {
        let room = Arc::<Mutex<Room>>::default();
        let start_lane = |name, work: fn(&mut Lane)| {
            let (sender, tasks) = mpsc::channel();
            let lag = Arc::<Mutex<_>>::default();
            let handle = LaneHandle { tasks: sender, lag: lag.clone() };
            let mut lane = Lane {
                tasks,
                queue: VecDeque::new(),
                lag,
                room: room.clone(),
                disk: disk.clone(),
                scheduler: scheduler.clone(),
                event_sender: event_sender.clone(),
                traffic: traffic.clone(),
            };
            spawn(name, move || work(&mut lane)).map(|()| handle)
        };
        let log = start_lane("instep-log", Lane::write_log)?;
        let slices = start_lane("instep-slices", Lane::write_slices)?;

        let (witness, queue) = mpsc::channel();
        let (its_disk, its_sender) = (disk.clone(), event_sender.clone());
        spawn("instep-witness", move || write_for_witness(&its_disk, &its_sender, queue))?;

        let (maintenance, queue) = mpsc::sync_channel(MAX_MAINTENANCE);
        let (its_disk, its_sender) = (disk.clone(), event_sender.clone());
        let its_room = room.clone();
        spawn("instep-disk", move || maintain(&its_disk, &its_sender, &queue, &its_room))?;

        let (archive, queue) = mpsc::channel();
        let its_disk = disk.clone();
        spawn("instep-hashes", move || write_archive(&its_disk, &queue))?;
        Ok(Self { disk, log, slices, witness, maintenance, archive, room, scheduler, event_sender })
    }

    /// The last measurement of [`Disk::room`], less what has been written since.
    pub fn room(&self) -> Option<u64> {
        let room = lock(&self.room);
        room.limit.map(|limit| limit.saturating_sub(room.written))
    }

    pub fn write(&self, id: WriteId, pieces: Vec<Piece>) {
        let is_log = id.is_log();
        let lane = if is_log { &self.log } else { &self.slices };
        if let Some(silence) = lock(&lane.lag).stall() {
            let error = format!("an earlier write to the disk has not moved for {} s", silence.as_secs());
            return self.event_sender.post(Event::Written(id, Sink::Disk, Err(error.into())));
        }
        if is_log {
            self.scheduler.log_queued();
        }
        lane.tasks.send(LaneTask::Write(QueuedWrite { id, pieces })).ok();
    }

    pub fn discard_snapshots(&self, ids: Vec<u64>) {
        self.slices.tasks.send(LaneTask::DiscardSnapshots(ids)).ok();
    }

    pub fn save_record(&self, record: Arc<CommitRecord>) {
        // Pieces that are queued after this record may reach the disk before it.
        self.disk.assign_to(record.job);
        self.witness.send(WitnessWrite::Record(record)).ok();
    }

    /// Pieces that are written from now on name this job, even if the disk has no commit record.
    pub fn assign_to(&self, job: JobId) {
        self.disk.assign_to(job);
    }

    pub fn save_promise(&self, ballot: Ballot) {
        self.witness.send(WitnessWrite::Promise(ballot)).ok();
    }

    pub fn keep_older_record(&self, record: Option<Arc<CommitRecord>>) {
        self.witness.send(WitnessWrite::OlderRecord(record)).ok();
    }

    pub fn save_keep_mark(&self, is_set: bool) {
        self.witness.send(WitnessWrite::KeepMark(is_set)).ok();
    }

    pub fn keep_reserve(&self, reserve: Box<KeptReserve>) {
        self.witness.send(WitnessWrite::Reserve(reserve)).ok();
    }

    pub fn archive_hashes(&self, job: JobId, hashes: Vec<ResultHash>) {
        self.archive.send((job, hashes)).ok();
    }

    /// If this is dropped, the next one makes up for it.
    pub fn trim(&self, before: Step, spared: Vec<u64>) {
        self.maintenance.try_send(Maintenance::Trim { before, spared }).ok();
    }

    pub fn probe(&self) {
        if self.maintenance.try_send(Maintenance::Probe).is_err() {
            self.event_sender.post(Event::DiskProbed(false));
        }
    }

    /// A disk that hangs gives no answer, since an empty list would say that its pieces are lost.
    pub fn list_pieces(&self, link: Link) {
        self.maintenance.try_send(Maintenance::ListPieces(link)).ok();
    }
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name(name.into()).spawn(work).map(drop)
}

fn write_for_witness(disk: &Disk, event_sender: &EventSender, writes: mpsc::Receiver<WitnessWrite>) {
    let mut was_saved = true;
    for write in writes {
        let outcome = match &write {
            WitnessWrite::Record(record) => disk.save_record(record),
            WitnessWrite::OlderRecord(record) => disk.save_older_record(record.clone()),
            WitnessWrite::KeepMark(is_set) => disk.save_keep_mark(*is_set),
            WitnessWrite::Promise(ballot) => disk.save_promise(*ballot),
            WitnessWrite::Reserve(reserve) => disk.save_reserve(reserve),
        };
        if let (Err(error), true) = (&outcome, was_saved) {
            tracing::warn!("{error}");
        }
        was_saved = outcome.is_ok();
        event_sender.post(match write {
            WitnessWrite::Record(record) => Event::RecordSaved(record.id, was_saved),
            WitnessWrite::Promise(ballot) => Event::PromiseSaved(ballot, was_saved),
            WitnessWrite::KeepMark(_) => Event::KeepMarkSaved,
            WitnessWrite::Reserve(_) => Event::ReserveKept,
            WitnessWrite::OlderRecord(_) => continue,
        });
    }
}

/// A failure here doesn't mark the disk as failing, since the job can do without the archive.
fn write_archive(disk: &Disk, writes: &mpsc::Receiver<(JobId, Vec<ResultHash>)>) {
    while let Ok((job, mut hashes)) = writes.recv() {
        let mut has_warned = false;
        while let Err(error) = disk.archive_hashes(job, &hashes) {
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("{error}");
            }
            let retry_at = Instant::now() + RETRY_ARCHIVE_AFTER;
            while let Some(pause) = retry_at.checked_duration_since(Instant::now()) {
                match writes.recv_timeout(pause) {
                    Ok((_, more)) => hashes.extend(more),
                    Err(mpsc::RecvTimeoutError::Timeout) => break,
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                }
            }
        }
    }
}

fn maintain(disk: &Disk, event_sender: &EventSender, tasks: &mpsc::Receiver<Maintenance>, room: &Mutex<Room>) {
    let mut next_check = Instant::now() + CHECK_PAUSE;
    loop {
        let now = Instant::now();
        if now >= next_check {
            report_lost(disk, event_sender);
            next_check = now + CHECK_PAUSE.max(now.elapsed() * CHECK_PAUSE_FACTOR).min(STALL);
            // A failure shows in the next write, and this is tried again anyway.
            disk.restore_records().ok();
        }
        let written = lock(room).written;
        let limit = disk.room().map(|free| free.saturating_add(written));
        lock(room).limit = limit;
        let task = match tasks.recv_timeout(MEASURE_EVERY) {
            Ok(task) => task,
            Err(mpsc::RecvTimeoutError::Timeout) => continue,
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        };
        match task {
            Maintenance::Trim { before, spared } => disk.trim_sparing(before, &spared),
            Maintenance::Probe => {
                // The disk's old copies count again once it passes.
                report_lost(disk, event_sender);
                event_sender.post(Event::DiskProbed(disk.probe().and_then(|()| disk.restore_records()).is_ok()));
            }
            Maintenance::ListPieces(link) => {
                event_sender.post(Event::Say(link, ToLeader::Pieces(disk.verify())));
            }
        }
    }
}

fn report_lost(disk: &Disk, event_sender: &EventSender) {
    let lost = disk.take_lost();
    if !lost.is_empty() {
        tracing::warn!("{} saved pieces are lost, since their files were deleted or damaged", lost.len());
        event_sender.post(Event::PiecesLost(lost));
    }
}

/// A thread that writes pieces.
struct Lane {
    tasks: mpsc::Receiver<LaneTask>,
    /// The writes that have been taken from `tasks`, oldest first.
    queue: VecDeque<QueuedWrite>,
    lag: Arc<Mutex<Lag>>,
    room: Arc<Mutex<Room>>,
    disk: Arc<Disk>,
    scheduler: Arc<DiskScheduler>,
    event_sender: EventSender,
    traffic: Traffic,
}

impl Lane {
    fn write_log(&mut self) {
        let mut most_bytes = BATCH_BYTES;
        while let Some(batch) = self.next_batch(most_bytes) {
            let (began, bytes) = (Instant::now(), batch.iter().map(QueuedWrite::bytes).sum::<usize>());
            self.write(&batch);
            let is_quick = bytes as f64 >= QUICK_BYTES_PER_S * began.elapsed().as_secs_f64();
            most_bytes = if is_quick { Disk::FULL_BATCH_BYTES } else { BATCH_BYTES };
            self.scheduler.log_done(batch.len());
        }
    }

    fn write_slices(&mut self) {
        while let Some(batch) = self.next_batch(BATCH_BYTES) {
            self.scheduler.give_way(batch.iter().map(|write| write.bytes() as u64).sum());
            self.write(&batch);
        }
    }

    fn next_batch(&mut self, most_bytes: usize) -> Option<Vec<QueuedWrite>> {
        loop {
            let task = if self.queue.is_empty() { Some(self.tasks.recv().ok()?) } else { self.tasks.try_recv().ok() };
            match task {
                Some(LaneTask::Write(write)) => self.queue.push_back(write),
                Some(LaneTask::DiscardSnapshots(ids)) => self.discard_snapshots(&ids),
                None => break,
            }
        }
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < most_bytes
            && let Some(write) = self.queue.pop_front()
        {
            bytes += write.bytes();
            batch.push(write);
        }
        Some(batch)
    }

    fn discard_snapshots(&mut self, ids: &[u64]) {
        for write in std::mem::take(&mut self.queue) {
            if write.is_of_any(ids) {
                self.event_sender.post(Event::WriteDropped(write.id));
            } else {
                self.queue.push_back(write);
            }
        }
        self.disk.discard_snapshots(ids);
    }

    fn write(&self, batch: &[QueuedWrite]) {
        // A host that has restarted is told to copy pieces that its disk may still have. Each time would take more room.
        let is_new = |write: &QueuedWrite, piece: &Piece| {
            let is_held = || self.disk.read(piece.key).is_ok_and(|held| held.as_ref() == Some(&piece.bytes));
            !matches!(write.id, WriteId::Copy(_)) || !is_held()
        };
        let pieces = batch.iter().flat_map(|write| write.pieces.iter().filter(|piece| is_new(write, piece)));
        let pieces: Vec<_> = pieces.map(|piece| (piece.key, &piece.bytes[..])).collect();
        let meter = |bytes| {
            lock(&self.lag).handle_moved();
            // A lane has either parts or slices.
            if batch[0].id.is_log() {
                self.scheduler.log_moved(bytes);
            }
            self.traffic.add_write(batch[0].id, Flow::Disk, bytes);
        };
        lock(&self.lag).handle_moved();
        let outcome = self.disk.write_metered(&pieces, &meter).map_err(Failure::from);
        lock(&self.lag).handle_ended();
        lock(&self.room).written += pieces.iter().map(|(_, bytes)| bytes.len() as u64).sum::<u64>();
        if let Err(error) = &outcome {
            tracing::warn!("{error}");
        }
        for write in batch {
            let outcome = outcome.clone().and_then(|()| check_unchanged(&write.pieces));
            self.event_sender.post(Event::Written(write.id, Sink::Disk, outcome));
        }
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::piece::{ObjectName, PieceKey};

    use super::*;

    #[test]
    fn a_copy_of_a_piece_that_the_disk_has_takes_no_more_room() {
        let dir = tempfile::tempdir().unwrap();
        let (event_sender, mut events) = EventSender::new();
        let disk = Arc::new(Disk::open(dir.path()).unwrap());
        let traffic = Traffic::default();
        let writer = DiskWriter::new(disk, Arc::default(), event_sender, traffic.clone()).unwrap();
        let key = PieceKey { kind: PieceKind::Slice, ..ObjectName::default().probe_key() };
        let id = WriteId::Copy(instep_protocol::message::CopyId::new(key.kind, 1, 0));
        let written = [(); 2].map(|()| {
            writer.write(id, vec![Piece { key, bytes: vec![1; 1 << 20].into(), hash: None }]);
            assert!(matches!(events.blocking_recv(), Some(Event::Written(_, Sink::Disk, Ok(())))));
            traffic.moved()[Flow::Disk]
        });
        assert!(written[0] > 0 && written[0] == written[1], "{written:?}");
    }

    /// The host's own worker may have saved that slice wrongly, before another was asked for it.
    #[test]
    fn a_copy_replaces_other_bytes_under_its_key() {
        let dir = tempfile::tempdir().unwrap();
        let (event_sender, mut events) = EventSender::new();
        let disk = Arc::new(Disk::open(dir.path()).unwrap());
        let key = PieceKey { kind: PieceKind::Slice, ..ObjectName::default().probe_key() };
        disk.write(&[(key, b"wrong")]).unwrap();
        let writer = DiskWriter::new(disk.clone(), Arc::default(), event_sender, Traffic::default()).unwrap();
        let id = WriteId::Copy(instep_protocol::message::CopyId::new(key.kind, 1, 0));
        writer.write(id, vec![Piece { key, bytes: "right".into(), hash: None }]);
        assert!(matches!(events.blocking_recv(), Some(Event::Written(_, Sink::Disk, Ok(())))));
        assert_eq!(disk.read(key).unwrap().unwrap(), "right");
        assert_eq!(Disk::open_read_only(dir.path()).unwrap().read(key).unwrap().unwrap(), "right");
    }

    #[test]
    fn the_queued_writes_of_a_snapshot_that_is_discarded_are_dropped() {
        let dir = tempfile::tempdir().unwrap();
        let (event_sender, mut events) = EventSender::new();
        let disk = Arc::new(Disk::open(dir.path()).unwrap());
        let (sender, tasks) = mpsc::channel();
        let write = |snapshot| {
            let key = PieceKey { kind: PieceKind::Slice, origin: snapshot, ..ObjectName::default().probe_key() };
            let pieces = vec![Piece { key, bytes: "bytes".into(), hash: None }];
            LaneTask::Write(QueuedWrite { id: WriteId::Slice { snapshot, index: 0 }, pieces })
        };
        [write(1), write(2), LaneTask::DiscardSnapshots(vec![1])].into_iter().for_each(|it| sender.send(it).unwrap());
        drop(sender);
        let (queue, lag, scheduler, traffic) = Default::default();
        Lane { tasks, queue, lag, room: Arc::default(), disk: disk.clone(), scheduler, event_sender, traffic }
            .write_slices();
        assert!(matches!(events.try_recv(), Ok(Event::WriteDropped(WriteId::Slice { snapshot: 1, .. }))));
        assert_eq!(disk.keys().iter().map(|key| key.origin).collect::<Vec<_>>(), [2]);
    }

    #[test]
    fn a_lane_that_is_far_behind_refuses_writes_and_holds_up_nothing_else() {
        let dir = tempfile::tempdir().unwrap();
        let (event_sender, mut events) = EventSender::new();
        let writer = DiskWriter::new(
            Arc::new(Disk::open(dir.path()).unwrap()),
            Arc::default(),
            event_sender,
            Traffic::default(),
        )
        .unwrap();
        let key = |kind| PieceKey { kind, ..ObjectName::default().probe_key() };
        let pieces = |kind| vec![Piece { key: key(kind), bytes: "bytes".into(), hash: None }];
        let (part, slice) = (WriteId::Part { segment: 1, part: 0 }, WriteId::Slice { snapshot: 1, index: 0 });

        lock(&writer.log.lag).since = Some(Instant::now() - 2 * MAX_LAG);
        writer.write(part, pieces(PieceKind::Shard));
        assert!(matches!(events.try_recv(), Ok(Event::Written(id, Sink::Disk, Err(_))) if id == part));
        writer.write(slice, pieces(PieceKind::Slice));
        assert!(matches!(events.blocking_recv(), Some(Event::Written(id, Sink::Disk, Ok(()))) if id == slice));
        writer.save_record(Arc::default());
        assert!(matches!(events.blocking_recv(), Some(Event::RecordSaved(_, true))));

        lock(&writer.log.lag).since = None;
        writer.write(part, pieces(PieceKind::Shard));
        assert!(matches!(events.blocking_recv(), Some(Event::Written(id, Sink::Disk, Ok(()))) if id == part));
    }
}
