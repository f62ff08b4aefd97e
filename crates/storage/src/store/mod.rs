//! Storage that outlives every host: a shared directory or an S3 bucket. It holds commit records and data
//! objects, all with checksums.

mod backend;
mod bucket;
mod copy;
mod directory;
mod holds;
mod name;
mod object;
mod records;

use std::sync::Arc;
use std::time::Duration;

use backend::{Answer, AnyError, Backend, classify};
use bucket::Bucket;
use bytes::Bytes;
use directory::Directory;
use futures_util::future::{Either, select};
use instep_protocol::commit::store_name;
use instep_protocol::piece::{Location, ObjectName, PIECE_HEADER_BYTES, PieceKey};
use instep_protocol::transfer::{Failure, FailureKind};
pub use records::NewestRecord;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use url::Url;

use crate::latency::Latency;
use crate::record;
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
/// `instep recover` asks for every object at once, and each is held in memory while it is checked.
const PARALLEL_WHOLE_READS: usize = 8;

#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    url: String,
    backend: Backend,
    latency: [Latency; SIZE_CLASSES],
    whole_reads: Semaphore,
}

impl Store {
    /// Takes `file:///PATH`, or `s3://BUCKET/PREFIX`, set up by the `AWS_*` variables.
    ///
    /// `file:///PATH?delay_ms=N` adds that time to every request, to imitate a distant store. An `s3://` URL may carry
    /// any of those variables too, in lower case, as in `?aws_region=eu-west-1`.
    ///
    /// It sends no request and creates nothing. A host that lacks the share must not make a directory of its own in its
    /// place, since commits would then be called stored.
    pub fn open(url: &str) -> Result<Self> {
        let wrong = |why: String| Error::Config(format!("the store's URL {} is wrong: {why}", store_name(url)));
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
        Ok(Self(Arc::new(Inner {
            url: store_name(url),
            backend,
            latency,
            whole_reads: Semaphore::new(PARALLEL_WHOLE_READS),
        })))
    }

    /// Returns once the object is durable. After an error it is there whole or not at all, and the call may be repeated.
    pub async fn put(&self, object: ObjectName, pieces: Vec<(PieceKey, Bytes)>) -> Result<()> {
        let len = pieces.iter().map(|(_, body)| body.len()).sum();
        let parts = compute(len, move || object::assemble(pieces)).await?;
        let path = object_path(&object);
        self.hedged_put(len, || self.0.backend.put(&path, parts.clone())).await.map_err(|error| self.unavailable(error))
    }

    /// Reads one piece by its range. `None` means that the store answered, and doesn't hold the object.
    pub async fn get(&self, location: &Location) -> Result<Option<Bytes>> {
        let Location { key, len, offset, .. } = *location;
        let range = offset..offset.saturating_add(PIECE_HEADER_BYTES).saturating_add(len);
        let found = within(READ_DEADLINE, self.0.backend.get(&object_path(&location.object), Some(range))).await;
        let Some(bytes) = found.map_err(|error| self.unavailable(error))? else { return Ok(None) };
        let body = compute(bytes.len(), move || record::verify(bytes, key, offset)).await?;
        body.map(Some).ok_or_else(|| Error::Corrupt { key, place: self.0.url.clone() })
    }

    /// An unusually slow put of `len` bytes is sent a second time, and the first to finish counts.
    async fn hedged_put<T, F: Future<Output = Answer<T>>>(&self, len: usize, put: impl Fn() -> F) -> Answer<T> {
        let latency = &self.0.latency[size_class(len)];
        let timed = async || {
            let start = Instant::now();
            let answer = put().await?;
            latency.record(start.elapsed());
            Ok(answer)
        };
        let deadline = PUT_DEADLINE + Duration::from_secs_f64(len as f64 / SLOWEST_BYTES_PER_S);
        within(deadline, hedged(latency.patience(), timed)).await
    }

    fn unavailable(&self, cause: AnyError) -> Error {
        Error::Store { url: self.0.url.clone(), cause: classify(cause) }
    }
}

fn object_path(object: &ObjectName) -> String {
    format!("{}/{}", name::DATA, name::of_object(object))
}

async fn within<T>(deadline: Duration, request: impl Future<Output = Answer<T>>) -> Answer<T> {
    let stalled = |_| Failure::new(FailureKind::Stalled, format!("no answer in {} s", deadline.as_secs()));
    timeout(deadline, request).await.map_err(stalled)?
}

fn size_class(len: usize) -> usize {
    (len >> 16).checked_ilog(4).map_or(0, |class| class as usize + 1).min(SIZE_CLASSES - 1)
}

/// Runs work that reads `len` bytes, on another thread if that is many.
async fn compute<T: Send + 'static>(len: usize, work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    if len <= INLINE_HASH { Ok(work()) } else { unblock(move || Ok(work())).await }
}

/// Runs `send`, and once more beside it if it takes longer than `patience`.
async fn hedged<T, F: Future<Output = Answer<T>>>(patience: Duration, send: impl Fn() -> F) -> Answer<T> {
    let mut first = std::pin::pin!(send());
    if let Ok(answer) = timeout(patience, &mut first).await {
        return answer;
    }
    match select(first, std::pin::pin!(send())).await {
        Either::Left((Ok(answer), _)) | Either::Right((Ok(answer), _)) => Ok(answer),
        Either::Left((Err(_), other)) | Either::Right((Err(_), other)) => other.await,
    }
}
