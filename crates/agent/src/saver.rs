//! Writing pieces to the host's disk and to the store.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::host::Sink;
use instep_protocol::piece::{PieceKey, PieceKind};
use instep_protocol::saved::part_hash;
use instep_protocol::{AttemptId, Step};
use instep_storage::{Disk, Store};
use instep_worker::shm::{Arena, SLICES};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::Task;
use crate::desk::{Desk, Event};
use crate::gate::Gate;

/// The most that one sync covers, so that the first piece of a backlog doesn't wait for the last.
const BATCH_BYTES: usize = 32 << 20;
/// Slices that are put in the store at a time, which leaves it room for the log.
const PARALLEL_SLICES: usize = 4;

#[derive(Clone)]
pub struct Piece {
    pub key: PieceKey,
    pub bytes: Bytes,
    /// The hash of bytes that a worker could have scribbled on.
    pub hash: Option<u64>,
}

impl Piece {
    /// A slice in a worker's arena, whose memory is given back when it has been saved.
    pub fn lent(key: PieceKey, arena: Arc<Arena>, place: u64, len: u64, hash: u64) -> Option<Self> {
        arena.memory().get(place, len).filter(|_| SLICES.contains(&place))?;
        Some(Self { key, bytes: Bytes::from_owner(Lent { arena, place, len }), hash: Some(hash) })
    }

    /// Asked after the write, since a worker may scribble during it. A bad slice is in no manifest, and is never read.
    fn is_sound(&self) -> bool {
        self.hash.is_none_or(|hash| part_hash(self.key.index.into(), &self.bytes) == hash)
    }
}

struct Lent {
    arena: Arc<Arena>,
    place: u64,
    len: u64,
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        self.arena.memory().get(self.place, self.len).unwrap_or_default()
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.arena.memory().discard(self.place, self.len);
    }
}

pub struct Saver {
    disk: Arc<Disk>,
    /// A snapshot's slices have a thread of their own, so that no vote waits behind them.
    log: mpsc::Sender<Piece>,
    slices: mpsc::Sender<Piece>,
    gate: Arc<Gate>,
    /// The hash of the open attempt.
    open: Arc<AtomicU64>,
    pub store: Option<(String, Store)>,
    puts: Vec<(PieceKey, Task)>,
    slice_permits: Arc<Semaphore>,
    data: Handle,
    desk: Desk,
}

impl Saver {
    pub fn new(disk: Arc<Disk>, gate: Arc<Gate>, data: Handle, desk: Desk) -> std::io::Result<Self> {
        let open = Arc::<AtomicU64>::default();
        let start = |name: &str, work: fn(&Lane)| {
            let (sender, pieces) = mpsc::channel();
            let lane = Lane { pieces, disk: disk.clone(), gate: gate.clone(), open: open.clone(), desk: desk.clone() };
            std::thread::Builder::new().name(name.into()).spawn(move || work(&lane)).map(|_| sender)
        };
        let (log, slices) = (start("instep-log", Lane::write_log)?, start("instep-slices", Lane::write_slices)?);
        let slice_permits = Arc::new(Semaphore::new(PARALLEL_SLICES));
        Ok(Self { disk, log, slices, gate, open, store: None, puts: Vec::new(), slice_permits, data, desk })
    }

    pub fn use_store(&mut self, url: Option<String>) -> instep_storage::Result<()> {
        if url.as_ref() != self.store.as_ref().map(|(url, _)| url) {
            let _runtime = self.data.enter();
            self.store = url.map(|url| Store::attach(&url).map(|store| (url, store))).transpose()?;
        }
        Ok(())
    }

    pub fn save(&mut self, piece: Piece, to: Sink) {
        let key = piece.key;
        match (to, &self.store) {
            (Sink::Disk, _) if key.kind == PieceKind::Slice => drop(self.slices.send(piece)),
            (Sink::Disk, _) => {
                self.gate.log_queued();
                self.log.send(piece).ok();
            }
            (Sink::Store, None) => self.desk.post(Event::Saved(key, to, false)),
            (Sink::Store, Some((_, store))) => {
                let is_slice = key.kind == PieceKind::Slice;
                let (store, desk, permits) =
                    (store.clone(), self.desk.clone(), is_slice.then(|| self.slice_permits.clone()));
                // The slices of a snapshot that was given up are not worth retrying.
                let is_given_up = |other: &PieceKey| is_slice && other.kind == key.kind && other.origin != key.origin;
                self.puts.retain(|(other, task)| !task.0.is_finished() && !is_given_up(other));
                let put = async move {
                    let _permit = match &permits {
                        Some(permits) => permits.acquire().await.ok(),
                        None => None,
                    };
                    desk.post(Event::Saved(key, to, put(&store, &piece).await && piece.is_sound()));
                };
                self.puts.push((key, Task(self.data.spawn(put))));
            }
        }
    }

    /// Stops retrying the log of an attempt that is over, except for the pieces that are still `wanted`.
    pub fn next_attempt(&mut self, attempt: AttemptId, wanted: impl Fn(PieceKey) -> bool) {
        self.open.store(attempt.hash, Ordering::Relaxed);
        self.puts.retain(|(key, _)| key.kind == PieceKind::Slice || wanted(*key));
    }

    pub fn trim(&self, before: Step) {
        let disk = self.disk.clone();
        self.data.spawn_blocking(move || disk.trim(before));
    }

    pub fn probe(&self) {
        let (disk, desk) = (self.disk.clone(), self.desk.clone());
        self.data.spawn_blocking(move || desk.post(Event::DiskProbed(disk.probe().is_ok())));
    }
}

/// An outage of the store delays a commit, and never fakes one.
async fn put(store: &Store, piece: &Piece) -> bool {
    for tries in 0u32.. {
        match store.put(piece.key, piece.bytes.clone()).await {
            Ok(()) => break,
            Err(error) if tries % 25 == 0 => tracing::warn!("can't write to the store, and will keep trying: {error}"),
            Err(_) => {}
        }
        tokio::time::sleep(Duration::from_millis(25 << tries.min(3))).await;
    }
    true
}

/// A thread that writes to the disk.
struct Lane {
    pieces: mpsc::Receiver<Piece>,
    disk: Arc<Disk>,
    gate: Arc<Gate>,
    open: Arc<AtomicU64>,
    desk: Desk,
}

impl Lane {
    fn write_log(&self) {
        while let Some(mut batch) = self.next_batch() {
            let (count, open) = (batch.len(), self.open.load(Ordering::Relaxed));
            // This host never voted for an attempt that ended with shards still queued, so it can't count.
            batch.retain(|piece| piece.key.kind != PieceKind::Shard || piece.key.origin == open);
            self.write(&batch);
            self.gate.log_done(count);
        }
    }

    fn write_slices(&self) {
        while let Some(batch) = self.next_batch() {
            self.gate.give_way(batch.iter().map(|piece| piece.bytes.len() as u64).sum());
            self.write(&batch);
        }
    }

    fn next_batch(&self) -> Option<Vec<Piece>> {
        let mut batch = vec![self.pieces.recv().ok()?];
        let mut bytes = batch[0].bytes.len();
        while let Some(piece) = (bytes < BATCH_BYTES).then(|| self.pieces.try_recv().ok()).flatten() {
            bytes += piece.bytes.len();
            batch.push(piece);
        }
        Some(batch)
    }

    fn write(&self, batch: &[Piece]) {
        let outcome = self.disk.write(&batch.iter().map(|piece| (piece.key, &piece.bytes[..])).collect::<Vec<_>>());
        if let Err(error) = &outcome {
            tracing::warn!("{error}");
        }
        for piece in batch {
            self.desk.post(Event::Saved(piece.key, Sink::Disk, outcome.is_ok() && piece.is_sound()));
        }
    }
}
