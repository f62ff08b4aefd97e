//! Getting pieces back from wherever they are: this host's disk, their replica hosts, or the store.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt};
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{StreamExt, TryStreamExt};
use instep_net::{Frame, Reader, Security, Writer};
use instep_protocol::HostId;
use instep_protocol::membership::HostInfo;
use instep_protocol::piece::{Location, PieceKey};
use instep_protocol::saved::{AgreedStep, part_hash};
use instep_protocol::transfer::Flow;
use instep_storage::{Disk, Store};
use tokio::time::{Instant, sleep, timeout};

use crate::gate::Gate;
use crate::lock;
use crate::message::Purpose;
use crate::saver::Piece;
use crate::shelf::{Parts, Shelf};
use crate::traffic::Traffic;

/// Pieces of one step or snapshot that are fetched at a time.
const PARALLEL: usize = 8;
/// A source gets this long, and a millisecond for every so many bytes, before the next is asked as well.
const HEDGE: (Duration, u64) = (Duration::from_millis(100), 50_000);
/// It is given up after this many times that.
const GIVE_UP: u32 = 30;

/// Idle connections to keepers, by address.
type Pool = Mutex<HashMap<String, Vec<(Reader, Writer)>>>;

#[derive(Clone, Default)]
pub struct Fetcher {
    security: Security,
    disks: Arc<[Arc<Disk>]>,
    pub store: Option<Store>,
    /// Hosts that may be asked; the first on each disk is.
    pub peers: Arc<Vec<HostInfo>>,
    pool: Arc<Pool>,
    gate: Arc<Gate>,
    traffic: Traffic,
    /// When each keeper, or under `None` a disk here, last gave a piece.
    answers: Arc<Mutex<HashMap<Option<HostId>, Instant>>>,
}

impl Fetcher {
    pub fn new(security: Security, disks: impl IntoIterator<Item = Arc<Disk>>) -> Self {
        Self { security, disks: disks.into_iter().collect(), ..Self::default() }
    }

    /// Reads from this host's disk give way to its log.
    pub(crate) fn behind(self, gate: Arc<Gate>) -> Self {
        Self { gate, ..self }
    }

    pub(crate) fn counted_in(self, traffic: Traffic) -> Self {
        Self { traffic, ..self }
    }

    /// How many bytes it has received so far.
    pub fn bytes_fetched(&self) -> u64 {
        self.traffic.moved()[Flow::Fetch]
    }

    pub(crate) fn hang_up(&self) {
        lock(&self.answers).clear();
        lock(&self.pool).clear();
    }

    /// Hands each slice to `take` with its number, in any order. The error says which is missing.
    pub async fn slices<F>(&self, slices: Vec<Location>, take: impl Fn(u32, Bytes) -> F) -> Result<(), String>
    where
        F: Future<Output = ()>,
    {
        let (take, count) = (&take, slices.len());
        let one = |slice: Location| async move {
            let (bytes, key) = (self.piece(&slice).await, slice.key);
            let missing = || format!("slice {} of {count} of the snapshot of step {}", key.index + 1, key.step);
            take(key.index, bytes.ok_or_else(missing)?).await;
            Ok(())
        };
        stream::iter(slices).map(one).buffer_unordered(PARALLEL).try_collect().await
    }

    pub(crate) async fn snapshot(&self, slices: Vec<Location>, parts: Arc<Parts>) -> Result<(), String> {
        self.slices(slices, |index, bytes| fill(parts.clone(), index as usize, index, bytes).map(drop)).await
    }

    /// Gets pieces that are to be copied to this host's disk, in order. The error says which is missing.
    pub(crate) async fn copy(&self, pieces: Vec<Location>, shelf: &Shelf) -> Result<Vec<Piece>, String> {
        let one = |location: Location| async move {
            let key = location.key;
            let bytes = match shelf.shard(key) {
                Some(bytes) => Some(bytes),
                None => self.piece(&location).await,
            };
            let missing = || format!("piece {} of step {}", u64::from(key.index) + 1, key.step);
            Ok(Piece { key, bytes: bytes.ok_or_else(missing)?, hash: None })
        };
        stream::iter(pieces).map(one).buffered(PARALLEL).try_collect().await
    }

    /// Fills the shards of a step that are not on the shelf yet.
    pub(crate) async fn step(
        &self,
        step: &AgreedStep,
        locations: Vec<Location>,
        rounds: Vec<Arc<Parts>>,
        shelf: &Shelf,
    ) -> Result<(), String> {
        let rounds = step.buffers().zip(&rounds);
        let targets =
            rounds.flat_map(|((_, extent), parts)| (0..extent.shards as usize).map(|part| (parts.clone(), part)));
        let shards: Vec<_> = locations.into_iter().map(Some).chain(std::iter::repeat(None)).zip(targets).collect();
        let one = |(location, (parts, part)): (Option<Location>, (Arc<Parts>, usize))| async move {
            if let Some(here) = parts.get(part) {
                return Ok(here.hash);
            }
            let location = location.ok_or_else(|| format!("step {}, which is not saved yet", step.step))?;
            let key = location.key;
            let missing = || format!("shard {} of the log of step {}", key.index + 1, key.step);
            let bytes = self.piece(&location).await.ok_or_else(missing)?;
            fill(parts, part, key.index, bytes).await.ok_or_else(missing)
        };
        let hashes: Vec<u64> = stream::iter(shards).map(one).buffer_unordered(PARALLEL).try_collect().await?;
        if step.digest != hashes.into_iter().fold(0, u64::wrapping_add) {
            step.buffers().for_each(|(buffer, _)| shelf.discard(buffer));
            return Err(format!("a sound copy of the log of step {}", step.step));
        }
        Ok(())
    }

    /// Asks one source after another, without waiting for a slow one to fail. One that keeps giving other pieces is
    /// only busy, and asking a second would double the reading.
    async fn piece(&self, location: &Location) -> Option<Bytes> {
        let &Location { key, len, hash, ref replicas, .. } = location;
        let patience = HEDGE.0 + Duration::from_millis(len / HEDGE.1);
        let mut sources: Vec<(Option<HostId>, BoxFuture<'_, Option<Bytes>>)> = Vec::new();
        for disk in self.disks.iter().filter(|_| location.is_saved()) {
            let read = self.gate.clone().read(disk.clone(), key);
            sources.push((None, self.heed(None, patience, read).boxed()));
        }
        // A replica host that has restarted has another id and perhaps another address, but the same disk.
        let mut hosts: Vec<&HostInfo> =
            self.peers.iter().filter(|peer| replicas.iter().any(|replica| replica.disk == peer.id.disk)).collect();
        let (first, rest) = (hosts.len().min(replicas.len()), crate::random() as usize);
        hosts[..first].rotate_left(rest % first.max(1));
        for host in hosts {
            sources.push((Some(host.id), self.heed(Some(host.id), patience, self.ask(&host.address, key)).boxed()));
        }
        // The store has deadlines of its own. After a blackout every host asks it at once, and slow is not missing.
        let store = self.store.iter().filter(|_| location.is_saved());
        sources.extend(store.map(|store| (None, async move { store.get(location).await.ok()? }.boxed())));

        let is_sound = |bytes: &Bytes| {
            bytes.len() as u64 == len && hash.is_none_or(|hash| part_hash(key.index.into(), bytes) == hash)
        };
        let (mut sources, mut asked) = (sources.into_iter(), FuturesUnordered::new());
        loop {
            let (newest, question) = sources.next().unzip();
            asked.extend(question);
            tokio::select! {
                answer = asked.next() => {
                    if let Some(bytes) = answer?.filter(is_sound) {
                        self.traffic.add(Flow::Fetch, len);
                        return Some(bytes);
                    }
                }
                () = self.falls_quiet(newest.flatten(), patience) => {}
            }
        }
    }

    async fn heed(
        &self,
        source: Option<HostId>,
        patience: Duration,
        answer: impl Future<Output = Option<Bytes>>,
    ) -> Option<Bytes> {
        let bytes = timeout(patience * GIVE_UP, answer).await.ok()??;
        lock(&self.answers).insert(source, Instant::now());
        Some(bytes)
    }

    async fn falls_quiet(&self, source: Option<HostId>, patience: Duration) {
        for _ in 0..PARALLEL {
            sleep(patience).await;
            if lock(&self.answers).get(&source).is_none_or(|at| at.elapsed() > patience) {
                return;
            }
        }
    }

    async fn ask(&self, address: &str, key: PieceKey) -> Option<Bytes> {
        loop {
            let idle = lock(&self.pool).get_mut(address).and_then(Vec::pop);
            let was_idle = idle.is_some();
            let (mut reader, mut writer) = match idle {
                Some(connection) => connection,
                None => {
                    let mut connection = instep_net::dial(address, &self.security).await.ok()?;
                    connection.1.send(Frame::of(&Purpose::Fetch)).await.ok()?;
                    connection
                }
            };
            let answer = async {
                writer.send(Frame::of(&key)).await?;
                reader.recv::<bool>().await
            };
            match answer.await {
                Ok((found, bytes)) => {
                    lock(&self.pool).entry(address.into()).or_default().push((reader, writer));
                    return found.then_some(bytes);
                }
                Err(_) if was_idle => {}
                Err(_) => return None,
            }
        }
    }
}

async fn fill(parts: Arc<Parts>, part: usize, index: u32, bytes: Bytes) -> Option<u64> {
    tokio::task::spawn_blocking(move || Some(parts.fill(part, index, &[bytes])?.hash)).await.ok()?
}
