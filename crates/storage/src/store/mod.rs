//! Storage that outlives every host: a shared directory or a cloud's bucket. It holds commit records and data
//! objects, all with checksums.

mod backend;
mod bucket;
mod chunks;
mod cloud;
mod copy;
mod directory;
mod fork_mark;
mod holds;
mod http;
mod inputs;
mod marks;
mod name;
mod object;
mod progress;
mod read_back;
mod records;
mod requests;
mod reserve;
mod resolver;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use backend::{Answer, AnyError, Backend, classify};
use bucket::Bucket;
use bytes::Bytes;
use directory::Directory;
pub use inputs::{Input, Inputs};
use instep_protocol::commit::store_name;
use instep_protocol::piece::{Location, ObjectName, PIECE_HEADER_BYTES, PieceKey, PieceKind};
use instep_protocol::transfer::{FailureKind, Kind};
use progress::Meter;
pub use records::NewestRecord;
use requests::Requests;
use tokio::sync::{Mutex, Semaphore};
use url::Url;

use crate::record;
use crate::retry::{Outcome, Retry};
use crate::{Error, Result, files, unblock};

/// Hashing more than this on a thread of the runtime would delay its other tasks by over 0.1 ms.
const INLINE_HASH: usize = 1 << 20;
/// The put of a slice of this size is not sent twice.
const UNHEDGED_SLICE: usize = 256 << 10;
/// Each object is held in memory while it is checked. The leader's verification of the store asks for this many.
const PARALLEL_WHOLE_READS: usize = 32;

#[derive(Clone)]
pub struct Store(Arc<Inner>, Option<Meter>);

struct Inner {
    url: String,
    backend: Backend,
    retry: Retry,
    requests: Requests,
    whole_reads: Semaphore,
    /// The stores that objects have been copied from, by URL.
    sources: Mutex<BTreeMap<String, Store>>,
    /// The job whose commit record this process has last put here.
    job: std::sync::Mutex<Option<instep_protocol::JobId>>,
}

/// What a store's URL names.
enum Address {
    Directory(Directory),
    Bucket(Url),
}

impl Address {
    fn parse(url: &str) -> Result<Self> {
        Store::refuse_password(url)?;
        let expected = || wrong_url(url, "expected file:///PATH or s3://BUCKET/PREFIX, or gs:// or az:// likewise");
        let parsed = Url::parse(url).map_err(|_| expected())?;
        // The parser would drop the rest, so that `run#1` and `run#2` were one store, and would read `file:run` as `/run`.
        if parsed.fragment().is_some() {
            return Err(wrong_url(url, "it has a `#`, which ends a URL. Write it as %23"));
        }
        if !url.split_once(':').is_some_and(|(_, rest)| rest.starts_with("//")) {
            return Err(expected());
        }
        match parsed.scheme() {
            "file" => {
                let delay = directory::delay(&parsed).map_err(|why| wrong_url(url, why))?;
                Ok(Self::Directory(Directory::new(parsed.to_file_path().map_err(|()| expected())?, delay)))
            }
            "s3" | "gs" | "az" => Ok(Self::Bucket(parsed)),
            _ => Err(expected()),
        }
    }
}

fn wrong_url(url: &str, why: impl std::fmt::Display) -> Error {
    Error::Config(format!("the store's URL {} is wrong: {why}", store_name(url)))
}

impl Store {
    /// Takes `file:///PATH`, `s3://BUCKET/PREFIX`, `gs://BUCKET/PREFIX` or `az://CONTAINER/PREFIX`. The last three are set up by
    /// the `AWS_*`, `GOOGLE_*` and `AZURE_*` variables.
    ///
    /// `file:///PATH?delay_ms=N` adds that time to every request, to imitate a distant store. A bucket's URL may carry
    /// any of those variables too, in lower case, as in `?aws_region=eu-west-1`.
    ///
    /// It sends no request and creates nothing. A host that lacks the share must not make a directory of its own in its
    /// place, since commits would then be called stored.
    pub fn open(url: &str) -> Result<Self> {
        Self::open_with(url, |url| Bucket::new(url)?.with_client(), Retry::Briefly)
    }

    /// As [`Self::open`], for a command whose work no leader would order again. Its [`Self::repeat`] outlasts an outage.
    pub fn open_patiently(url: &str) -> Result<Self> {
        Self::open_with(url, |url| Bucket::new(url)?.with_client(), Retry::ThroughOutages)
    }

    /// As [`Self::open`], but it reads no file, so it fails only for what can't change. A file of keys or of certificates is
    /// read by the first request, and by every later one until that has succeeded.
    pub fn open_lazily(url: &str) -> Result<Self> {
        Self::open_with(url, Bucket::new, Retry::Briefly)
    }

    fn open_with(url: &str, bucket: fn(&Url) -> Answer<Bucket>, retry: Retry) -> Result<Self> {
        let backend = match Address::parse(url)? {
            Address::Directory(directory) => Backend::Directory(directory),
            Address::Bucket(parsed) => Backend::Bucket(bucket(&parsed).map_err(|it| wrong_url(url, it))?),
        };
        let inner = Inner {
            url: store_name(url),
            backend,
            retry,
            requests: Requests::new(),
            whole_reads: Semaphore::new(PARALLEL_WHOLE_READS),
            sources: Mutex::default(),
            job: Default::default(),
        };
        Ok(Self(Arc::new(inner), None))
    }

    /// Repeats a request to this store while it fails, for as long as suits the way in which the store was opened.
    pub async fn repeat<F: Future<Output: Outcome>>(&self, request: impl FnMut() -> F) -> F::Output {
        self.0.retry.repeat(&self.0.url, request).await
    }

    /// Fails if `url` can't be that of a store. It needs no credentials, and doesn't touch the store.
    pub fn check_url(url: &str) -> Result<()> {
        Address::parse(url).map(drop)
    }

    /// The folder of a `file://` store.
    pub fn folder(&self) -> Option<&Path> {
        if let Backend::Directory(directory) = &self.0.backend { Some(directory.root()) } else { None }
    }

    /// Whether this folder is a store that has commit records. It changes nothing.
    pub fn has_job_in(folder: &Path) -> bool {
        files::names(&folder.join(name::RECORDS))
            .is_ok_and(|names| names.iter().any(|it| name::parse_record(it).is_some()))
    }

    /// Fails if `url` has a user or a password before its host. Nothing would use them, and messages would show them.
    pub fn refuse_password(url: &str) -> Result<()> {
        if has_user(url) {
            let hint = "give the keys in your cloud's variables, such as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
            return Err(Error::Config(format!("a store's URL can't hold a user or a password; {hint}")));
        }
        Ok(())
    }

    /// Returns once the object is durable. After an error it is there whole or not at all, and the call may be repeated.
    pub async fn put(&self, object: ObjectName, pieces: Vec<(PieceKey, Bytes)>) -> Result<()> {
        let len = pieces.iter().map(|(_, body)| body.len()).sum();
        // A second copy would take bandwidth from the other slices. The leader moves those of a host that straggles.
        let is_unhedged = len >= UNHEDGED_SLICE && pieces.iter().all(|(key, _)| key.kind == PieceKind::Slice);
        let kind = if is_unhedged { Kind::LargePut } else { Kind::put(len as u64) };
        let parts = compute(len, move || object::assemble(pieces)).await?;
        let path = object_path(&object);
        let put = self.send(kind, || self.0.backend.put(&path, parts.clone()));
        self.0.requests.throttled(put).await.map_err(|failure| self.unavailable(failure.into()))
    }

    /// Reads one piece by its range. `None` means that the store answered, and doesn't hold the object.
    pub async fn get(&self, location: &Location) -> Result<Option<Bytes>> {
        let Location { key, len, offset, .. } = *location;
        let range = offset..offset.saturating_add(PIECE_HEADER_BYTES).saturating_add(len);
        let path = object_path(&location.object);
        let get = self.send(Kind::get(len), || self.0.backend.get(&path, Some(range.clone())));
        let found = self.0.requests.throttled(get).await;
        let Some(bytes) = found.map_err(|failure| self.unavailable(failure.into()))? else { return Ok(None) };
        let body = compute(bytes.len(), move || record::verify(bytes, key, offset)).await?;
        body.map(Some).ok_or_else(|| Error::Corrupt { key, place: self.0.url.clone() })
    }

    /// The same store, with `meter` told of the bytes of its requests as they move.
    pub fn metered(&self, meter: impl Fn(u64) + Send + Sync + 'static) -> Self {
        Self(self.0.clone(), Some(Arc::new(meter)))
    }

    /// Every call to the backend goes through here. `copy` may be called several times at once.
    async fn send<T, F: Future<Output = Answer<T>>>(&self, kind: Kind, copy: impl Fn() -> F) -> Answer<T> {
        self.0.requests.send(kind, self.1.clone(), copy).await
    }

    fn unavailable(&self, cause: AnyError) -> Error {
        match classify(cause) {
            cause if cause.kind == FailureKind::OtherVersion => self.of_other_version(),
            cause => Error::Store { url: self.0.url.clone(), cause },
        }
    }
}

/// It doesn't parse the URL, since an S3 secret often has a `/`, at which a parser ends the host. What comes before that may
/// look like a port, but a bucket has none.
fn has_user(url: &str) -> bool {
    let rest = url.split_once("://").map_or(url, |(_, rest)| rest);
    let (host, path) = rest.split_once(['/', '?']).unwrap_or((rest, ""));
    host.contains('@') || (host.contains(':') && path.contains('@'))
}

fn object_path(object: &ObjectName) -> String {
    format!("{}/{}", name::DATA, name::of_object(object))
}

/// Runs work that reads `len` bytes, on another thread if that is many.
async fn compute<T: Send + 'static>(len: usize, work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    if len <= INLINE_HASH { Ok(work()) } else { unblock(move || Ok(work())).await }
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_at_sign_in_a_path_or_an_option_is_no_user() {
        let sound = ["file:///home/a@b:c", "s3://bucket/a@b", "s3://bucket?k=a:b@c"];
        assert_eq!(sound.into_iter().find(|url| super::has_user(url)), None);
        assert!(super::has_user("http://key:9/secret@host"));
    }
}
