//! Getting one piece, from the first of its sources that has it.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use instep_net::{Frame, Reader, Writer};
use instep_protocol::HostId;
use instep_protocol::membership::HostInfo;
use instep_protocol::piece::{Location, PieceKey};
use instep_protocol::saved::part_hash;
use instep_protocol::transfer::{
    Asked, Failure, FailureKind, FetchFailure, Flow, Kind, SilentSources, Timing, Transfer,
};
use instep_storage::{Disk, Error, Store};
use tokio::time::{Instant, sleep, timeout};

use super::Fetcher;
use crate::collective::peers::DIAL;
use crate::lock;
use crate::message::{PieceAnswer, PieceRequest, Purpose};

/// How often a request that is under way is looked at.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// What the downloads of one host remember between pieces.
pub struct Memory {
    origin: Instant,
    /// Idle connections to other hosts, by address.
    idle: HashMap<String, Vec<(Reader, Writer)>>,
    /// When each host, or under `None` a disk here, last gave a byte.
    last_moved: HashMap<Option<HostId>, Instant>,
    silent: SilentSources,
    /// For each relay, a token that is shared by the pieces which it was asked for first.
    relay_loads: HashMap<HostId, Arc<()>>,
    timings: HashMap<(Option<HostId>, Kind), Timing>,
    /// Pieces that have arrived damaged. Reading them over and over is not progress.
    pub distrusted: HashSet<PieceKey>,
}

impl Default for Memory {
    fn default() -> Self {
        let (idle, last_moved, silent, relay_loads, timings, distrusted) = Default::default();
        Self { origin: Instant::now(), idle, last_moved, silent, relay_loads, timings, distrusted }
    }
}

impl Memory {
    /// Closes the idle connections, and forgets all about the sources.
    pub fn forget(&mut self) {
        *self = Self { origin: self.origin, ..Self::default() };
    }
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Disk(&'a Arc<Disk>),
    Relay(&'a HostInfo),
    Host(&'a HostInfo),
    Store(&'a Store),
}

impl Source<'_> {
    fn host(self) -> Option<HostId> {
        if let Self::Host(host) | Self::Relay(host) = self { Some(host.id) } else { None }
    }
}

/// What a source says when it is asked for a piece.
enum Reply {
    Found(Bytes),
    Absent,
    Damaged,
    Failed(Failure),
}

/// One source that is asked for one piece.
struct Request<'a> {
    fetcher: &'a Fetcher,
    location: &'a Location,
    source: Source<'a>,
    /// When a byte of the piece last arrived.
    last_moved: Mutex<Option<Instant>>,
}

impl Fetcher {
    /// Asks one source after another, without waiting for a silent one to fail. The error doesn't name the piece.
    pub(super) async fn piece(&self, location: &Location) -> Result<Bytes, FetchFailure> {
        let request = |source| Request { fetcher: self, location, source, last_moved: Mutex::new(None) };
        let (relays, _load) = self.relays_by_load();
        let requests: Vec<Request> = self.sources(location, relays).into_iter().map(request).collect();
        let is_sound = |bytes: &Bytes| {
            bytes.len() as u64 == location.len
                && location.hash.is_none_or(|hash| part_hash(location.key.index.into(), bytes) == hash)
        };
        let (mut requests, mut asked, mut failure) =
            (requests.iter(), FuturesUnordered::new(), FetchFailure::default());
        loop {
            let newest = requests.next();
            asked.extend(newest.map(|request| async move { (request.source, request.send().await) }));
            let falls_silent = async {
                match newest {
                    Some(request) => request.falls_silent().await,
                    None => std::future::pending().await,
                }
            };
            let answer = tokio::select! {
                answer = asked.next() => answer,
                () = falls_silent => {
                    if let Some(host) = newest.and_then(|request| request.source.host()) {
                        let memory = &mut *lock(&self.memory);
                        memory.silent.handle_silent(memory.origin.elapsed(), host);
                    }
                    continue;
                }
            };
            match answer {
                None => return Err(failure),
                Some((_, Reply::Found(bytes))) if is_sound(&bytes) => return Ok(bytes),
                Some((_, Reply::Found(_) | Reply::Damaged)) => drop(lock(&self.memory).distrusted.insert(location.key)),
                Some((_, Reply::Absent) | (Source::Relay(_), Reply::Failed(_))) => {}
                Some((Source::Host(host), Reply::Failed(_))) => failure.silent.push(host.id),
                Some((_, Reply::Failed(error))) => failure.error = Some(error),
            }
        }
    }

    /// The relay with the fewest pieces under way comes first, so a slow one gets few. The token counts one more for it.
    fn relays_by_load(&self) -> (Vec<&HostInfo>, Option<Arc<()>>) {
        let loads = &mut lock(&self.memory).relay_loads;
        let mut relays = Vec::from_iter(&self.relays.hosts);
        relays.sort_by_key(|relay| loads.get(&relay.id).map_or(1, Arc::strong_count));
        let load = relays.first().map(|relay| loads.entry(relay.id).or_default().clone());
        (relays, load)
    }

    /// The disks here, the relays, the piece's replica hosts in a random rotation, and then the store.
    fn sources<'a>(&'a self, location: &Location, relays: Vec<&'a HostInfo>) -> Vec<Source<'a>> {
        // A replica host that has restarted has another id and perhaps another address, but the same disk.
        let is_replica = |peer: &&HostInfo| location.replicas.iter().any(|replica| replica.disk == peer.id.disk);
        let mut hosts: Vec<&HostInfo> = self.peers.iter().filter(is_replica).collect();
        let first = hosts.len().min(location.replicas.len());
        hosts[..first].rotate_left(crate::random() as usize % first.max(1));
        // A host is listed twice if it is both a member and in the leader's directory.
        let mut seen = HashSet::new();
        hosts.retain(|host| seen.insert(host.id));
        let disks = self.disks.iter().filter(|_| location.is_saved()).map(Source::Disk);
        let store = self.store.iter().filter(|_| location.is_saved()).map(Source::Store);
        let others = relays.into_iter().map(Source::Relay).chain(hosts.into_iter().map(Source::Host));
        let mut sources = Vec::from_iter(disks.chain(others).chain(store));
        let memory = lock(&self.memory);
        let now = memory.origin.elapsed();
        let is_silent = |host| self.relays.silent.contains(&host) || memory.silent.is_asked_last(now, host);
        sources.sort_by_cached_key(|source| source.host().is_some_and(is_silent));
        sources
    }
}

impl Request<'_> {
    async fn send(&self) -> Reply {
        match self.source {
            Source::Disk(disk) => {
                let read = async {
                    match self.fetcher.scheduler.clone().read(disk.clone(), self.location.key).await {
                        Ok(bytes) => bytes.inspect(|bytes| self.moved(bytes.len())).map_or(Reply::Absent, Reply::Found),
                        Err(error) => Reply::Failed(error),
                    }
                };
                self.unless_stalled(read).await
            }
            Source::Host(host) | Source::Relay(host) => self.ask(&host.address).await,
            Source::Store(store) => {
                let (traffic, is_counted) = (self.fetcher.traffic.clone(), self.is_counted());
                let store = store.metered(move |bytes| {
                    traffic.add(Flow::StoreRead, bytes);
                    traffic.add(Flow::Fetch, if is_counted { bytes } else { 0 });
                });
                match self.fetcher.traffic.repeat(&store, || store.get(self.location)).await {
                    Ok(bytes) => bytes.map_or(Reply::Absent, Reply::Found),
                    Err(Error::Corrupt { .. }) => Reply::Damaged,
                    Err(error) => Reply::Failed(error.into()),
                }
            }
        }
    }

    fn is_counted(&self) -> bool {
        !lock(&self.fetcher.memory).distrusted.contains(&self.location.key)
    }

    fn heard(&self) {
        *lock(&self.last_moved) = Some(Instant::now());
        if let Some(host) = self.source.host() {
            lock(&self.fetcher.memory).silent.handle_heard(host);
        }
    }

    fn moved(&self, bytes: usize) {
        if bytes > 0 {
            self.heard();
            lock(&self.fetcher.memory).last_moved.insert(self.source.host(), Instant::now());
            self.fetcher.traffic.add(Flow::Fetch, if self.is_counted() { bytes as u64 } else { 0 });
        }
    }

    fn source_last_moved(&self) -> Option<Instant> {
        lock(&self.fetcher.memory).last_moved.get(&self.source.host()).copied()
    }

    /// All other hosts share this host's link, where a first byte may queue behind any of their pieces.
    fn path_last_moved(&self) -> Option<Instant> {
        let memory = lock(&self.fetcher.memory);
        let alike = memory.last_moved.iter().filter(|(host, _)| host.is_some() == self.source.host().is_some());
        alike.map(|(_, at)| *at).max()
    }

    /// Returns when it is time to ask the next source as well.
    async fn falls_silent(&self) {
        let began = Instant::now();
        loop {
            sleep(LOOK_EVERY).await;
            let asked = Asked {
                piece_bytes: self.location.len,
                waited: began.elapsed(),
                piece_silence: lock(&self.last_moved).map(|at| at.elapsed()),
                is_relay: matches!(self.source, Source::Relay(_)),
                source_silence: self.path_last_moved().map(|at| at.elapsed()),
            };
            if asked.wants_next_source() {
                return;
            }
        }
    }

    /// Until its first byte, a piece waits in its source's queue, which moves as long as any piece does.
    async fn unless_stalled(&self, reply: impl Future<Output = Reply>) -> Reply {
        let (origin, began) = (lock(&self.fetcher.memory).origin, Instant::now());
        let mut transfer: Transfer = self.with_timing(|timing| timing.begin(origin.elapsed()));
        // The source's read of its disk can't be seen from here.
        transfer.handle_moved(origin.elapsed());
        let mut reply = pin!(reply);
        loop {
            let reply = timeout(LOOK_EVERY, &mut reply).await;
            let own = *lock(&self.last_moved);
            if let Some(at) = own.or_else(|| self.source_last_moved()).filter(|at| *at > began) {
                transfer.handle_moved(at - origin);
            }
            if let Ok(reply) = reply {
                if matches!(reply, Reply::Found(_)) {
                    self.with_timing(|timing| timing.handle_done(origin.elapsed(), &transfer, began.elapsed()));
                }
                return reply;
            }
            if origin.elapsed() >= transfer.stalls_at() {
                self.with_timing(|timing| timing.handle_stalled(&transfer));
                return Reply::Failed(Failure::new(FailureKind::Stalled, "its own disk doesn't answer"));
            }
        }
    }

    fn with_timing<T>(&self, change: impl FnOnce(&mut Timing) -> T) -> T {
        let kind = Kind::from_host(self.location.len);
        change(
            lock(&self.fetcher.memory).timings.entry((self.source.host(), kind)).or_insert_with(|| Timing::new(kind)),
        )
    }

    async fn ask(&self, address: &str) -> Reply {
        loop {
            let idle = lock(&self.fetcher.memory).idle.get_mut(address).and_then(Vec::pop);
            let was_idle = idle.is_some();
            let connection = match idle {
                Some(connection) => Some(connection),
                None => timeout(DIAL, self.dial(address)).await.ok().flatten(),
            };
            let Some((mut reader, mut writer)) = connection else { return Reply::Failed("no connection".into()) };
            let exchange = async {
                let answer = self.exchange(&mut reader, &mut writer).await;
                answer.unwrap_or_else(|error| Reply::Failed(error.to_string().into()))
            };
            match self.unless_stalled(exchange).await {
                // The other end may have closed it in the meantime.
                Reply::Failed(failure) if was_idle && failure.kind != FailureKind::Stalled => {}
                Reply::Failed(failure) => return Reply::Failed(failure),
                reply => {
                    lock(&self.fetcher.memory).idle.entry(address.into()).or_default().push((reader, writer));
                    return reply;
                }
            }
        }
    }

    async fn dial(&self, address: &str) -> Option<(Reader, Writer)> {
        let (reader, mut writer) = instep_net::dial(address, &self.fetcher.security).await.ok()?;
        writer.send(Frame::of(&Purpose::Fetch)).await.ok()?;
        Some((reader, writer))
    }

    async fn exchange(&self, reader: &mut Reader, writer: &mut Writer) -> Result<Reply, instep_net::Error> {
        let ticket = self.fetcher.relays.ticket.filter(|_| matches!(self.source, Source::Relay(_)));
        writer.send(Frame::of(&PieceRequest { key: self.location.key, ticket })).await?;
        let mut counted = 0;
        loop {
            if let Ok(answer) = timeout(LOOK_EVERY, reader.recv()).await {
                let (answer, bytes) = answer?;
                self.moved(bytes.len().saturating_sub(counted));
                match answer {
                    PieceAnswer::Found => return Ok(Reply::Found(bytes)),
                    PieceAnswer::Absent => return Ok(Reply::Absent),
                    PieceAnswer::Unreadable => return Ok(Reply::Failed("its disk gave an error".into())),
                    PieceAnswer::Coming => self.heard(),
                }
            }
            self.moved(reader.payload_so_far().saturating_sub(counted));
            counted = reader.payload_so_far();
        }
    }
}
