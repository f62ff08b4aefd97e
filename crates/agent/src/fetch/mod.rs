//! Getting pieces back from wherever they are: this host's disk, its relays, their replica hosts, or the store.
//!
//! A download that fails keeps what it has, and the next try fetches only the rest.

mod server;
mod sources;

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use instep_net::Security;
use instep_protocol::membership::HostInfo;
use instep_protocol::message::RelayList;
use instep_protocol::piece::{Location, PieceKey};
use instep_protocol::saved::AgreedStep;
use instep_protocol::transfer::{FailureKind, FetchFailure, Flow};
use instep_storage::{Disk, Store};
use tokio::sync::{Notify, Semaphore};

pub(crate) use self::server::PieceServer;
use self::sources::Memory;
use crate::disk_scheduler::DiskScheduler;
use crate::lock;
use crate::result_buffers::{Parts, ResultBuffers};
use crate::saver::Piece;
use crate::traffic::Traffic;

/// Pieces of one step or snapshot that are fetched at a time.
const PARALLEL: usize = 8;
/// The same for all of a host's downloads together. It bounds its requests and connections at the store and at any other host.
const MOST_REQUESTS: usize = 16;

/// Waiting pieces get their turns in order, so the oldest step arrives first.
struct Turns(Semaphore);

impl Default for Turns {
    fn default() -> Self {
        Self(Semaphore::new(MOST_REQUESTS))
    }
}

#[derive(Clone, Default)]
pub struct Fetcher {
    security: Security,
    disks: Arc<[Arc<Disk>]>,
    pub store: Option<Store>,
    /// Hosts that may be asked; the first on each disk is.
    pub peers: Arc<Vec<HostInfo>>,
    pub(crate) relays: Arc<RelayList>,
    /// Notified after each piece of a download.
    pub(crate) arrivals: Arc<Notify>,
    turns: Arc<Turns>,
    scheduler: Arc<DiskScheduler>,
    traffic: Traffic,
    memory: Arc<Mutex<Memory>>,
}

impl Fetcher {
    pub fn new(security: Security, disks: impl IntoIterator<Item = Arc<Disk>>) -> Self {
        Self { security, disks: disks.into_iter().collect(), ..Self::default() }
    }

    /// Reads from this host's disk give way to its log.
    pub(crate) fn behind(self, scheduler: Arc<DiskScheduler>) -> Self {
        Self { scheduler, ..self }
    }

    pub(crate) fn counted_in(self, traffic: Traffic) -> Self {
        Self { traffic, ..self }
    }

    /// How many bytes it has received so far.
    pub fn bytes_fetched(&self) -> u64 {
        self.traffic.moved()[Flow::Fetch]
    }

    pub(crate) fn hang_up(&self) {
        lock(&self.memory).forget();
    }

    /// Hands each slice to `take` with its number, in any order. It waits any SlowDown out. The error says which slice
    /// could not be had.
    pub async fn slices<F>(&self, mut slices: Vec<Location>, take: impl Fn(u32, Bytes) -> F) -> Result<(), String>
    where
        F: Future<Output = ()>,
    {
        let (count, taken) = (slices.len(), Mutex::new(Vec::new()));
        loop {
            let take = |key: PieceKey, bytes| {
                lock(&taken).push(key);
                take(key.index, bytes)
            };
            let Err(failure) = self.download(&slices, |slice| describe_slice(slice, count), take).await else {
                return Ok(());
            };
            match &failure.error {
                Some(error) if error.kind == FailureKind::SlowDown => tracing::warn!("still waiting for {failure}"),
                Some(_) if failure.has_progressed => {}
                _ => return Err(failure.to_string()),
            }
            let taken = std::mem::take(&mut *lock(&taken));
            slices.retain(|slice| !taken.contains(&slice.key));
        }
    }

    /// Fills the slices of a snapshot that are not in the buffers yet.
    pub(crate) async fn snapshot(&self, mut slices: Vec<Location>, parts: Arc<Parts>) -> Result<(), FetchFailure> {
        let count = slices.len();
        slices.retain(|slice| parts.get(slice.key.index as usize).is_none());
        let take = |key: PieceKey, bytes| fill(Some((parts.clone(), key.index as usize)), key, bytes);
        self.download(&slices, |slice| describe_slice(slice, count), take).await?;
        match (0..count).all(|slice| parts.get(slice).is_some()) {
            true => Ok(()),
            false => Err(FetchFailure::absent("a snapshot whose slices fit its size")),
        }
    }

    /// Gets pieces that are to be copied to this host's disk, in order. The error says which is missing.
    pub(crate) async fn copy(
        &self,
        pieces: Vec<Location>,
        result_buffers: &ResultBuffers,
    ) -> Result<Vec<Piece>, String> {
        let one = |location: Location| async move {
            let key = location.key;
            let bytes = match result_buffers.shard(key) {
                Some(bytes) => Some(bytes),
                None if let Some(bytes) = result_buffers.slices.checked_copy(&location).await => Some(bytes),
                None => self.piece(&location).await.ok(),
            };
            let missing = || format!("piece {} of step {}", u64::from(key.index) + 1, key.step);
            Ok(Piece { key, bytes: bytes.ok_or_else(missing)?, hash: None })
        };
        stream::iter(pieces).map(one).buffered(PARALLEL).try_collect().await
    }

    /// Fills the shards of a step that are not in the buffers yet.
    pub(crate) async fn step(
        &self,
        step: &AgreedStep,
        locations: Vec<Location>,
        rounds: Vec<Arc<Parts>>,
        result_buffers: &ResultBuffers,
    ) -> Result<(), FetchFailure> {
        let rounds = step.buffers().zip(&rounds);
        let targets: Vec<(Arc<Parts>, usize)> = rounds
            .flat_map(|((_, extent), parts)| (0..extent.shards as usize).map(move |part| (parts.clone(), part)))
            .collect();
        // A shard's number in its step is its place among the targets.
        let target = |key: PieceKey| targets.get(key.index as usize).cloned();
        let mut lacking = locations.clone();
        lacking.retain(|shard| target(shard.key).is_some_and(|(parts, part)| parts.get(part).is_none()));
        let describe = |key: PieceKey| format!("shard {} of the log of step {}", u64::from(key.index) + 1, key.step);
        self.download(&lacking, describe, |key, bytes| fill(target(key), key, bytes)).await?;

        let hashes: Option<Vec<u64>> = targets.iter().map(|(parts, part)| Some(parts.get(*part)?.hash)).collect();
        let hashes =
            hashes.ok_or_else(|| FetchFailure::absent(format!("step {}, which is not saved yet", step.step)))?;
        if step.digest != hashes.into_iter().fold(0, u64::wrapping_add) {
            step.buffers().for_each(|(buffer, _)| result_buffers.discard(buffer));
            lock(&self.memory).distrusted.extend(locations.iter().map(|shard| shard.key));
            return Err(FetchFailure::absent(format!("a sound copy of the log of step {}", step.step)));
        }
        Ok(())
    }

    /// Hands each piece to `take`. After a failure no further piece is begun, but those under way are seen through.
    async fn download<F: Future<Output = ()>>(
        &self,
        pieces: &[Location],
        describe: impl Fn(PieceKey) -> String,
        take: impl Fn(PieceKey, Bytes) -> F,
    ) -> Result<(), FetchFailure> {
        let (mut rest, mut under_way) = (pieces.iter(), FuturesUnordered::new());
        let (mut failure, mut has_progressed) = (None, false);
        loop {
            while failure.is_none()
                && under_way.len() < PARALLEL
                && let Some(piece) = rest.next()
            {
                under_way.push(async {
                    let turn = self.turns.0.acquire().await;
                    let bytes = self.piece(piece).await;
                    drop(turn);
                    let named = |cause| FetchFailure { what: describe(piece.key), piece: Some(piece.key), ..cause };
                    take(piece.key, bytes.map_err(named)?).await;
                    self.arrivals.notify_waiters();
                    Ok(())
                });
            }
            match under_way.next().await {
                Some(Ok(())) => has_progressed = true,
                Some(Err(cause)) => failure = failure.or(Some(cause)),
                None => return failure.map_or(Ok(()), |failure| Err(FetchFailure { has_progressed, ..failure })),
            }
        }
    }
}

fn describe_slice(key: PieceKey, count: usize) -> String {
    format!("slice {} of {count} of the snapshot of step {}", u64::from(key.index) + 1, key.step)
}

/// Fills one part of a buffer. Bytes that are not its length leave it empty.
async fn fill(target: Option<(Arc<Parts>, usize)>, key: PieceKey, bytes: Bytes) {
    let Some((parts, part)) = target else { return };
    tokio::task::spawn_blocking(move || parts.fill(part, key.index, &[bytes])).await.ok();
}
