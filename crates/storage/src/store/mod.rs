//! Storage that outlives every host: a shared directory or an S3 bucket, with one checksummed object for each piece.

mod bucket;
mod directory;
mod name;

use std::sync::Arc;
use std::time::Duration;

use bucket::Bucket;
use bytes::Bytes;
use directory::Directory;
use futures_util::future::{Either, select};
use instep_protocol::Step;
use instep_protocol::piece::PieceKey;
use tokio::time::{Instant, timeout};
use url::Url;

use crate::latency::Latency;
use crate::record::{self, HEADER, Header};
use crate::{Error, Result, unblock};

/// A put gets this long, and more for its size at `SLOWEST_BYTES_PER_S`.
const PUT_DEADLINE: Duration = Duration::from_secs(10);
const SLOWEST_BYTES_PER_S: f64 = 2e6;
/// Enough for the biggest slice on a slow link, or a listing of many pages.
const READ_DEADLINE: Duration = Duration::from_secs(60);
/// Sooner than this, a second copy would mostly add load to a disk that is busy with the first.
const MIN_HEDGE: Duration = Duration::from_millis(25);
const FIRST_GUESS: Duration = Duration::from_millis(200);
/// Puts are timed in classes by size, each four times the last, from 64 KiB up.
const SIZE_CLASSES: usize = 7;
/// Hashing more than this on a thread of the runtime would delay its other tasks by over 0.1 ms.
const INLINE_HASH: usize = 1 << 20;

#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    url: String,
    backend: Backend,
    latency: [Latency; SIZE_CLASSES],
}

enum Backend {
    Directory(Directory),
    Bucket(Bucket),
}

impl Store {
    /// Takes `file:///PATH`, which is created if need be, or `s3://BUCKET/PREFIX`, set up by the `AWS_*` variables.
    ///
    /// `file:///PATH?delay_ms=N` adds that time to every request, to imitate a distant store. An `s3://` URL may carry
    /// any of those variables too, in lower case, as in `?aws_region=eu-west-1`.
    pub fn open(url: &str) -> Result<Self> {
        let store = Self::attach(url)?;
        if let Backend::Directory(directory) = &store.0.backend {
            directory.create()?;
        }
        Ok(store)
    }

    /// Opens a store that a coordinator has made. A host that lacks the share must not make a directory of its own in
    /// its place, since commits would then be called stored.
    pub fn attach(url: &str) -> Result<Self> {
        let wrong = |why: String| Error::Config(format!("--store {}: {why}", without_options(url)));
        let expected = || wrong("expected file:///PATH or s3://BUCKET/PREFIX".into());
        let parsed = Url::parse(url).map_err(|_| expected())?;
        let backend = match parsed.scheme() {
            "file" => {
                let delay = directory::delay(&parsed).map_err(wrong)?;
                Backend::Directory(Directory::new(parsed.to_file_path().map_err(|()| expected())?, delay))
            }
            "s3" => Backend::Bucket(Bucket::open(&parsed).map_err(|error| wrong(error.to_string()))?),
            _ => return Err(expected()),
        };
        let latency = std::array::from_fn(|_| Latency::new(MIN_HEDGE, FIRST_GUESS, PUT_DEADLINE));
        Ok(Self(Arc::new(Inner { url: without_options(url).into(), backend, latency })))
    }

    /// Returns once the piece is durable. An unusually slow put is sent a second time, and the first to finish counts.
    /// After an error the piece is there whole or not at all, and the call may be repeated.
    pub async fn put(&self, key: PieceKey, body: Bytes) -> Result<()> {
        let hashed = body.clone();
        let header = hash(body.len(), move || Header::of(key, &hashed)).await?;
        let (name, header) = (name::of(key), Bytes::copy_from_slice(&header.encode(0)));
        let latency = &self.0.latency[size_class(body.len())];
        let send = async || {
            let (start, parts) = (Instant::now(), [header.clone(), body.clone()]);
            match &self.0.backend {
                Backend::Directory(directory) => directory.put(&name, parts).await?,
                Backend::Bucket(bucket) => bucket.put(&name, parts).await?,
            }
            latency.record(start.elapsed());
            Ok(())
        };
        let deadline = PUT_DEADLINE + Duration::from_secs_f64(body.len() as f64 / SLOWEST_BYTES_PER_S);
        self.within(deadline, hedged(latency.patience(), send)).await
    }

    /// `None` means that the store answered, and doesn't hold the piece.
    pub async fn get(&self, key: PieceKey) -> Result<Option<Bytes>> {
        let name = name::of(key);
        let object = match &self.0.backend {
            Backend::Directory(directory) => self.within(READ_DEADLINE, directory.get(&name)).await?,
            Backend::Bucket(bucket) => self.within(READ_DEADLINE, bucket.get(&name)).await?,
        };
        let Some(object) = object else { return Ok(None) };
        let body = hash(object.len().saturating_sub(HEADER), move || record::verify(object, key, 0)).await?;
        body.map(Some).ok_or_else(|| Error::Corrupt { key, place: self.0.url.clone() })
    }

    /// Every piece held, in order.
    pub async fn keys(&self) -> Result<Vec<PieceKey>> {
        let mut keys: Vec<_> = self.names().await?.iter().filter_map(|name| name::parse(name)).collect();
        keys.sort();
        Ok(keys)
    }

    /// Deletes the pieces of steps before `before`, and what dead writers left of such pieces.
    pub async fn trim(&self, before: Step) -> Result<()> {
        let mut names = self.names().await?;
        names.retain(|name| name::parse(directory::final_name(name)).is_some_and(|key| key.step < before));
        match &self.0.backend {
            Backend::Directory(directory) => self.within(READ_DEADLINE, directory.delete(names)).await,
            Backend::Bucket(bucket) => self.within(READ_DEADLINE, bucket.delete(names)).await,
        }
    }

    async fn names(&self) -> Result<Vec<String>> {
        match &self.0.backend {
            Backend::Directory(directory) => self.within(READ_DEADLINE, directory.names()).await,
            Backend::Bucket(bucket) => self.within(READ_DEADLINE, bucket.names()).await,
        }
    }

    async fn within<T>(&self, deadline: Duration, request: impl Future<Output = Answer<T>>) -> Result<T> {
        let cause = match timeout(deadline, request).await {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no answer in {} s", deadline.as_secs()),
        };
        Err(Error::Store { url: self.0.url.clone(), cause })
    }
}

/// What a backend says.
type Answer<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// Options may hold secrets, so messages leave them out.
fn without_options(url: &str) -> &str {
    url.split_once('?').map_or(url, |(place, _)| place)
}

fn size_class(len: usize) -> usize {
    (len >> 16).checked_ilog(4).map_or(0, |class| class as usize + 1).min(SIZE_CLASSES - 1)
}

async fn hash<T: Send + 'static>(len: usize, work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    if len <= INLINE_HASH { Ok(work()) } else { unblock(move || Ok(work())).await }
}

/// Runs `send`, and once more beside it if it takes longer than `patience`.
async fn hedged<F: Future<Output = Answer<()>>>(patience: Duration, send: impl Fn() -> F) -> Answer<()> {
    let mut first = std::pin::pin!(send());
    if let Ok(answer) = timeout(patience, &mut first).await {
        return answer;
    }
    match select(first, std::pin::pin!(send())).await {
        Either::Left((Ok(()), _)) | Either::Right((Ok(()), _)) => Ok(()),
        Either::Left((Err(_), other)) | Either::Right((Err(_), other)) => other.await,
    }
}
