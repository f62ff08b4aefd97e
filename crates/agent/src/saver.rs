//! Pieces on their way to being saved, and putting them in the store. A put is answered once, after its object
//! has been read back, and is given up only if it stalls.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use instep_protocol::commit::RecordId;
use instep_protocol::host::WriteId;
use instep_protocol::message::Sink;
use instep_protocol::piece::{ObjectName, PieceKey};
use instep_protocol::saved::part_hash;
use instep_protocol::transfer::{Failure, Flow};
use instep_storage::Store;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

use crate::event_sender::{Event, EventSender};
use crate::lock;
use crate::traffic::Traffic;

/// Objects that are put at a time. Slices have a limit of their own, which leaves the store room for the log.
/// A connection to a bucket carries about 85 MB/s, so the parts fill a line of 20 Gbit/s.
const PARALLEL_PARTS: usize = 32;
const PARALLEL_SLICES: usize = 16;

#[derive(Clone)]
pub struct Piece {
    pub key: PieceKey,
    pub bytes: Bytes,
    /// The hash of bytes that a worker could have scribbled on.
    pub hash: Option<u64>,
}

/// Asked after the write, since a worker may scribble during it. A bad slice is in no manifest, and is never read.
pub fn check_unchanged(pieces: &[Piece]) -> Result<(), Failure> {
    let changed =
        |piece: &Piece| piece.hash.is_some_and(|hash| part_hash(piece.key.index.into(), &piece.bytes) != hash);
    if pieces.iter().any(changed) { Err("a worker changed a slice while it was being saved".into()) } else { Ok(()) }
}

/// Puts objects in the job's store.
pub struct Uploader {
    url: Option<String>,
    /// The error says why there is none.
    store: Result<Arc<Destination>, String>,
    /// One for each snapshot with puts. Dropping it ends those that still wait for their turn.
    snapshots: HashMap<u64, watch::Sender<()>>,
    data: Handle,
    event_sender: EventSender,
    traffic: Traffic,
}

/// One store, with its own limits, so that puts to a store that hangs don't hold up the job's move to another.
struct Destination {
    store: Store,
    part_permits: Semaphore,
    slice_permits: Semaphore,
    last_failure: Mutex<Option<FailedPut>>,
}

struct FailedPut {
    at: Instant,
    error: Failure,
}

const NO_STORE: &str = "the host was told of no store";

impl Uploader {
    pub fn new(data: Handle, event_sender: EventSender, traffic: Traffic) -> Self {
        Self { url: None, store: Err(NO_STORE.into()), snapshots: HashMap::new(), data, event_sender, traffic }
    }

    pub fn store(&self) -> Option<Store> {
        self.store.as_ref().ok().map(|destination| destination.store.clone())
    }

    /// For as long as the store can't be opened here, every put and check fails with the reason.
    pub fn use_store(&mut self, url: Option<String>) {
        if url == self.url {
            return;
        }
        let _runtime = self.data.enter();
        let store = match &url {
            Some(url) => Store::open_lazily(url).map_err(|error| error.to_string()),
            None => Err(NO_STORE.into()),
        };
        self.store = store.map(|store| Arc::new(Destination::new(store)));
        self.url = url;
    }

    pub fn put(&mut self, id: WriteId, object: ObjectName, pieces: Vec<Piece>) {
        let (store, event_sender, traffic) = (self.store.clone(), self.event_sender.clone(), self.traffic.clone());
        let queued = Instant::now();
        let mut wanted = match id {
            WriteId::Slice { snapshot, .. } => Some(self.snapshots.entry(snapshot).or_default().subscribe()),
            WriteId::Part { .. } | WriteId::Copy(_) => None,
        };
        self.data.spawn(async move {
            let destination = match store {
                Ok(destination) => destination,
                Err(why) => return event_sender.post(Event::Written(id, Sink::Store, Err(why.into()))),
            };
            let permit = tokio::select! {
                biased;
                Some(_) = async { wanted.as_mut()?.changed().await.err() } => {
                    // Freeing a slice's memory takes milliseconds.
                    tokio::task::spawn_blocking(move || drop(pieces));
                    return event_sender.post(Event::PutDropped);
                }
                permit = destination.permit_for(id) => permit,
            };
            let outcome = destination.put(id, object, pieces, traffic, queued, permit).await;
            event_sender.post(Event::Written(id, Sink::Store, outcome));
        });
    }

    /// Nobody waits for this snapshot any more. Its puts would hold up the next one's, and keep its slices in memory.
    pub fn drop_queued_slices(&mut self, snapshot: u64) {
        self.snapshots.remove(&snapshot);
    }

    pub fn check(&self, fence: RecordId, probe: ObjectName) {
        let (store, event_sender, traffic) = (self.store.clone(), self.event_sender.clone(), self.traffic.clone());
        self.data.spawn(async move {
            let outcome = match store {
                Ok(it) => {
                    traffic.repeat(&it.store, || it.store.check(fence, probe)).await.map_err(|error| error.to_string())
                }
                Err(why) => Err(why),
            };
            event_sender.post(Event::StoreChecked(probe, outcome));
        });
    }
}

impl Destination {
    fn new(store: Store) -> Self {
        Self {
            store,
            part_permits: Semaphore::new(PARALLEL_PARTS),
            slice_permits: Semaphore::new(PARALLEL_SLICES),
            last_failure: Mutex::default(),
        }
    }

    async fn permit_for(&self, id: WriteId) -> Option<SemaphorePermit<'_>> {
        let permits = if id.is_log() { &self.part_permits } else { &self.slice_permits };
        permits.acquire().await.ok()
    }

    async fn put(
        &self,
        id: WriteId,
        object: ObjectName,
        pieces: Vec<Piece>,
        traffic: Traffic,
        queued: Instant,
        permit: Option<SemaphorePermit<'_>>,
    ) -> Result<(), Failure> {
        // A failure also fails the puts that waited behind it, or an outage would make the queue grow without bound.
        if let Some(failure) = lock(&self.last_failure).as_ref().filter(|failure| failure.at > queued) {
            return Err(failure.error.clone());
        }
        let counted = traffic.clone();
        let store = self.store.metered(move |bytes| counted.add_write(id, Flow::Store, bytes));
        let bodies = || pieces.iter().map(|piece| (piece.key, piece.bytes.clone())).collect();
        if let Err(error) = traffic.repeat(&store, || store.put(object, bodies())).await {
            let error = Failure::from(error);
            *lock(&self.last_failure) = Some(FailedPut { at: Instant::now(), error: error.clone() });
            return Err(error);
        }
        drop(permit);
        // Each run of bytes that comes back shows that the write is getting on, but they have been counted already.
        let counted = traffic.clone();
        let store = self.store.metered(move |_| counted.add_write(id, Flow::Store, 1));
        traffic.repeat(&store, || store.read_back(object, bodies())).await?;
        if pieces.iter().all(|piece| piece.hash.is_none()) {
            return Ok(());
        }
        tokio::task::spawn_blocking(move || check_unchanged(&pieces)).await.map_err(|error| error.to_string())?
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::coordinator::StoreRequest;

    use super::*;

    /// Puts so many parts at once, and returns their outcomes.
    async fn put_parts(url: &str, count: u32, hash: Option<u64>) -> Vec<Result<(), String>> {
        let (event_sender, mut events) = EventSender::new();
        let mut uploader = Uploader::new(Handle::current(), event_sender, Traffic::default());
        uploader.use_store(Some(url.into()));
        for part in 0..count {
            let object = ObjectName { index: part, ..ObjectName::default() };
            let piece = Piece { key: object.probe_key(), bytes: "bytes".into(), hash };
            uploader.put(WriteId::Part { segment: 1, part }, object, vec![piece]);
        }
        drop(uploader);
        let mut outcomes = Vec::new();
        while let Some(Event::Written(_, Sink::Store, outcome)) = events.recv().await {
            outcomes.push(outcome.map_err(|failure| failure.message));
        }
        outcomes
    }

    #[tokio::test]
    async fn the_queued_puts_of_a_released_snapshot_are_dropped_and_no_others() {
        let dir = tempfile::tempdir().unwrap();
        let url = format!("file://{}", dir.path().display());
        Store::open(&url).unwrap().answer(StoreRequest::Prepare).await;
        let (event_sender, mut events) = EventSender::new();
        let mut uploader = Uploader::new(Handle::current(), event_sender, Traffic::default());
        uploader.use_store(Some(url));
        for snapshot in [1, 2] {
            let object = ObjectName { id: snapshot, ..ObjectName::default() };
            let piece = Piece { key: object.probe_key(), bytes: "bytes".into(), hash: None };
            uploader.put(WriteId::Slice { snapshot, index: 0 }, object, vec![piece]);
        }
        uploader.drop_queued_slices(1);
        assert!(matches!(events.recv().await, Some(Event::PutDropped)));
        assert!(matches!(events.recv().await, Some(Event::Written(WriteId::Slice { snapshot: 2, .. }, _, Ok(())))));
    }

    #[tokio::test]
    async fn every_put_is_answered_once_with_its_outcome() {
        let dir = tempfile::tempdir().unwrap();
        let url = format!("file://{}", dir.path().display());
        let says = |outcome: &Result<(), String>, text| outcome.as_ref().is_err_and(|error| error.contains(text));
        let outcomes = put_parts(&url, 100, None).await;
        assert!(outcomes.len() == 100 && outcomes.iter().all(|outcome| says(outcome, "No such file")));
        // The first failures end the queue, so only the puts that were under way have errors of their own.
        assert!(std::collections::BTreeSet::from_iter(outcomes).len() <= PARALLEL_PARTS);

        Store::open(&url).unwrap().answer(StoreRequest::Prepare).await;
        assert_eq!(put_parts(&url, 40, None).await, vec![Ok(()); 40]);
        assert_eq!(put_parts(&url, 1, Some(part_hash(0, b"bytes"))).await, [Ok(())]);
        assert!(says(&put_parts(&url, 1, Some(7)).await[0], "changed a slice"));
        assert!(says(&put_parts("ftp://bucket", 1, None).await[0], "URL"));
    }
}
