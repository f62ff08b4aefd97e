//! Getting pieces back from wherever they are: this host's disk, their keepers, or the store.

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
use instep_protocol::piece::PieceKey;
use instep_protocol::saved::{Commit, Keepers, Manifest, part_hash};
use instep_storage::{Disk, Store};
use tokio::time::{Instant, sleep, timeout};

use crate::gate::Gate;
use crate::lock;
use crate::message::Purpose;
use crate::shelf::{Parts, Shelf};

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

    pub(crate) fn hang_up(&self) {
        lock(&self.answers).clear();
        lock(&self.pool).clear();
    }

    /// Hands each slice to `take` with its number, in any order. The error says which is missing.
    pub async fn slices<F>(&self, manifest: &Manifest, take: impl Fn(u32, Bytes) -> F) -> Result<(), String>
    where
        F: Future<Output = ()>,
    {
        let pieces: Vec<_> =
            manifest.pieces().map(|(key, range, slice)| (key, range.end - range.start, slice.clone())).collect();
        let (take, count) = (&take, pieces.len());
        let one = |(key, len, slice): (PieceKey, u64, instep_protocol::saved::Slice)| async move {
            let bytes = self.piece(key, len, &slice.keepers, Some(slice.hash)).await;
            let missing = || format!("slice {} of {count} of the snapshot of step {}", key.index + 1, key.step);
            take(key.index, bytes.ok_or_else(missing)?).await;
            Ok(())
        };
        stream::iter(pieces).map(one).buffer_unordered(PARALLEL).try_collect().await
    }

    pub(crate) async fn snapshot(&self, manifest: &Manifest, parts: Arc<Parts>) -> Result<(), String> {
        self.slices(manifest, |index, bytes| fill(parts.clone(), index as usize, index, bytes).map(drop)).await
    }

    /// Fills the shards of a step that are not on the shelf yet.
    pub(crate) async fn step(&self, commit: &Commit, rounds: Vec<Arc<Parts>>, shelf: &Shelf) -> Result<(), String> {
        let of_shards =
            commit.buffers().zip(&rounds).flat_map(|((_, extent), parts)| (0..extent.shards).map(move |_| parts));
        let shards = commit.shards().zip(of_shards).map(|(shard, parts)| {
            (shard.key, shard.range.end - shard.range.start, shard.keepers.clone(), parts.clone(), shard.part)
        });
        let one = |(key, len, keepers, parts, part): (PieceKey, u64, Keepers, Arc<Parts>, usize)| async move {
            if let Some(here) = parts.get(part) {
                return Ok(here.hash);
            }
            let missing = || format!("shard {} of the log of step {}", key.index + 1, key.step);
            let bytes = self.piece(key, len, &keepers, None).await.ok_or_else(missing)?;
            fill(parts, part, key.index, bytes).await.ok_or_else(missing)
        };
        let hashes: Vec<u64> =
            stream::iter(shards.collect::<Vec<_>>()).map(one).buffer_unordered(PARALLEL).try_collect().await?;
        if commit.digest.is_some_and(|digest| digest != hashes.into_iter().fold(0, u64::wrapping_add)) {
            commit.buffers().for_each(|(buffer, _)| shelf.discard(buffer));
            return Err(format!("a sound copy of the log of step {}", commit.step));
        }
        Ok(())
    }

    /// Asks one source after another, without waiting for a slow one to fail. One that keeps giving other pieces is
    /// only busy, and asking a second would double the reading.
    async fn piece(&self, key: PieceKey, len: u64, keepers: &Keepers, hash: Option<u64>) -> Option<Bytes> {
        let patience = HEDGE.0 + Duration::from_millis(len / HEDGE.1);
        let mut sources: Vec<(Option<HostId>, BoxFuture<'_, Option<Bytes>>)> = Vec::new();
        for disk in self.disks.iter() {
            let (disk, gate) = (disk.clone(), self.gate.clone());
            let read = async move { tokio::task::spawn_blocking(move || gate.read(&disk, key).ok()?).await.ok()? };
            sources.push((None, self.heed(None, patience, read).boxed()));
        }
        // A keeper that has restarted has another id and perhaps another address, but the same disk.
        let mut hosts: Vec<&HostInfo> =
            self.peers.iter().filter(|peer| keepers.iter().any(|keeper| keeper.disk == peer.id.disk)).collect();
        let (first, rest) = (hosts.len().min(keepers.len()), crate::random() as usize);
        hosts[..first].rotate_left(rest % first.max(1));
        for host in hosts {
            sources.push((Some(host.id), self.heed(Some(host.id), patience, self.ask(&host.address, key)).boxed()));
        }
        // The store has deadlines of its own. After a blackout every host asks it at once, and slow is not missing.
        sources.extend(self.store.iter().map(|store| (None, async move { store.get(key).await.ok()? }.boxed())));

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
