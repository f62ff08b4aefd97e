//! A store in a bucket of S3 or of Google's, or in a container of Azure's. [`super::cloud`] has what differs between them.

use std::fmt::Display;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use instep_protocol::transfer::FailureKind;
use md5::{Digest, Md5};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::list::{PaginatedListOptions, PaginatedListResult};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectMeta, PutMode, PutPayload, PutResult};
use tokio::sync::Mutex;
use url::Url;

use super::backend::{Answer, AnyError, Created, Listed, Unsuitable, classify, cut_short};
use super::cloud::{Client, Settings, Signing};
use super::read_back::Expected;
use crate::retry::Retry;

/// Keys that are refused are fetched again at most this often.
const REBUILD_INTERVAL: Duration = Duration::from_secs(1);
const MOST_REWRITES: usize = 3;

pub const NO_BUCKET: &str = "its bucket doesn't exist";
const MISSING_BUCKET: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];
const MISSING_OBJECT: [&str; 2] = ["NoSuchKey", "BlobNotFound"];

pub struct Bucket {
    settings: Arc<Settings>,
    current: Mutex<Option<Built>>,
    signing: Arc<Signing>,
    prefix: Path,
}

struct Built {
    client: Arc<Client>,
    at: Instant,
    /// The region that the server had named by then.
    region: Option<String>,
}

impl Built {
    fn new(settings: &Settings, signing: &Arc<Signing>) -> Answer<Self> {
        let region = signing.region();
        let client = Arc::new(settings.build(signing)?);
        signing.handle_new_client();
        Ok(Self { client, at: Instant::now(), region })
    }
}

impl Bucket {
    pub fn new(url: &Url) -> Answer<Self> {
        // An error means that the process has chosen its cryptography already, which is as good.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds anywhere")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let (settings, signing) = (Arc::new(Settings::read(url)?), Arc::default());
        Ok(Self { settings, current: Mutex::default(), signing, prefix: Path::from_url_path(url.path())? })
    }

    /// Builds the client at once, and not for the first request.
    pub fn with_client(self) -> Answer<Self> {
        Ok(Self { current: Mutex::new(Some(Built::new(&self.settings, &self.signing)?)), ..self })
    }

    /// The client. It is built anew if its keys are in doubt or its region is wrong, since neither can be changed.
    async fn client(&self) -> Answer<Arc<Client>> {
        let mut current = self.current.lock().await;
        if let Some(built) = &*current {
            let needs_keys = self.signing.are_keys_in_doubt() && built.at.elapsed() >= REBUILD_INTERVAL;
            if !needs_keys && built.region == self.signing.region() {
                return Ok(built.client.clone());
            }
        }
        // Building reads the system's certificates, which takes too long for a thread of the runtime.
        let (settings, signing) = (self.settings.clone(), self.signing.clone());
        let built = tokio::task::spawn_blocking(move || Built::new(&settings, &signing)).await??;
        Ok(current.insert(built).client.clone())
    }

    /// Sends a request, and sends it again if its refusal named another region.
    pub(super) async fn call<T, F>(&self, request: impl Fn(Arc<Client>) -> F) -> Answer<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let region = self.signing.region();
        match request(self.client().await?).await {
            Err(_) if self.signing.region() != region => Ok(request(self.client().await?).await?),
            answer => Ok(answer?),
        }
    }

    async fn write(&self, path: &str, payload: PutPayload, mode: PutMode) -> Answer<PutResult> {
        let (path, payload, mode) = (&self.path(path), &payload, &mode);
        let put = |client: Arc<Client>| async move {
            let result = client.objects().put_opts(path, payload.clone(), mode.clone().into()).await?;
            client.note_put(&result);
            Ok(result)
        };
        self.call(put).await
    }

    async fn read(&self, path: &str, range: Option<Range<u64>>) -> Answer<GetResult> {
        let (path, options) = (&self.path(path), &GetOptions::new().with_range(range));
        self.call(|client| async move { client.objects().get_opts(path, options.clone()).await }).await
    }

    pub async fn put(&self, path: &str, parts: Vec<Bytes>) -> Answer<()> {
        self.write(path, parts.into_iter().filter(|part| !part.is_empty()).collect(), PutMode::Overwrite)
            .await
            .map(drop)
    }

    /// A conditional put. The client retries a 409 or a 5xx by itself, so it may be refused by its own put.
    pub async fn create(&self, path: &str, bytes: Bytes) -> Answer<Created> {
        let error = match self.write(path, bytes.clone().into(), PutMode::Create).await {
            Ok(result) if has_checksum_of(&result, &bytes) => return Ok(Created::Yes),
            Ok(_) => return self.make_whole(path, bytes).await.map(|()| Created::Yes),
            Err(error) => error,
        };
        match error.downcast_ref() {
            Some(Error::AlreadyExists { .. }) => Ok(Created::Refused),
            _ if has_code(&error, &MISSING_BUCKET) => Err(Unsuitable(NO_BUCKET.into()).into()),
            kind if matches!(kind, Some(Error::NotImplemented { .. })) || has_code(&error, &["NotImplemented"]) => {
                Err(Unsuitable(format!("it has no conditional put: {error}")).into())
            }
            _ => Err(error),
        }
    }

    /// A store may confirm a put and keep only its beginning. The name is ours by then, so the object is written again.
    async fn make_whole(&self, path: &str, bytes: Bytes) -> Answer<()> {
        for _ in 0..MOST_REWRITES {
            if self.size(path).await? == Some(bytes.len() as u64) {
                return Ok(());
            }
            if !self.get(path, None).await?.is_some_and(|held| bytes.starts_with(&held)) {
                break;
            }
            self.put(path, vec![bytes.clone()]).await?;
        }
        Err(cut_short(path))
    }

    pub async fn get(&self, path: &str, range: Option<Range<u64>>) -> Answer<Option<Bytes>> {
        match self.read(path, range).await {
            Ok(object) => Ok(Some(object.bytes().await?)),
            Err(error) if is_missing(&error) => Ok(None),
            Err(error) if has_code(&error, &["InvalidRange"]) => Ok(Some(Bytes::new())),
            Err(error) => Err(error),
        }
    }

    pub async fn has(&self, path: &str, mut expected: Expected) -> Answer<bool> {
        let mut runs = match self.read(path, None).await {
            Err(error) if is_missing(&error) => return Ok(false),
            object => object?.into_stream(),
        };
        while let Some(run) = runs.next().await {
            expected.write_all(&run?)?;
        }
        Ok(expected.is_met())
    }

    /// Reads the first byte. The answer to a HEAD has no body, so it can't tell a missing object from a missing bucket.
    pub async fn size(&self, path: &str) -> Answer<Option<u64>> {
        match self.read(path, Some(0..1)).await {
            Ok(object) => {
                let size = object.meta.size;
                // Only a connection whose answer has been read is used again.
                object.bytes().await?;
                Ok(Some(size))
            }
            Err(error) if is_missing(&error) => Ok(None),
            Err(error) if has_code(&error, &["InvalidRange"]) => Ok(Some(0)),
            Err(error) => Err(error),
        }
    }

    /// All three list in ascending order, and a new record sorts after all others. So however long the pages take, the
    /// listing ends with a record that was the newest at some time after it began.
    pub async fn list(&self, folder: &str) -> Answer<Option<Vec<Listed>>> {
        let prefix = format!("{}/", self.path(folder));
        let mut page = match self.list_page(&prefix, None).await {
            Err(error) if has_code(&error, &MISSING_BUCKET) => return Ok(None),
            other => other?,
        };
        let listed =
            |object: &ObjectMeta| Some(Listed { name: object.location.filename()?.into(), bytes: object.size });
        let mut all = Vec::new();
        loop {
            all.extend(page.result.objects.iter().filter_map(listed));
            let Some(token) = page.page_token.filter(|token| !token.is_empty()) else { return Ok(Some(all)) };
            page = self.list_later_page(&prefix, &token).await?;
        }
    }

    async fn list_page(&self, prefix: &str, token: Option<&str>) -> Answer<PaginatedListResult> {
        let page_token = token.map(String::from);
        let options = &PaginatedListOptions { delimiter: Some("/".into()), page_token, ..Default::default() };
        self.call(|client| async move { client.pages().list_paginated(Some(prefix), options.clone()).await }).await
    }

    /// Repeats a page that fails. Among a hundred, some always do, so beginning again with the first would never end.
    async fn list_later_page(&self, prefix: &str, token: &str) -> Answer<PaginatedListResult> {
        let page = async || self.list_page(prefix, Some(token)).await.map_err(classify);
        Ok(Retry::Briefly.repeat(prefix, page).await?)
    }

    pub async fn delete(&self, folder: &str, names: Vec<String>) -> Answer<()> {
        let (folder, client) = (self.path(folder), self.client().await?);
        let paths: Vec<_> = names.iter().map(|name| folder.clone().join(name.as_str())).collect();
        let is_s3 = match &*client {
            Client::Aws(s3) if s3.is_versioned() => return s3.delete_all_versions(paths).await,
            Client::Azure(azure) => return azure.delete_all(paths).await,
            client => matches!(client, Client::Aws(_)),
        };
        let mut outcomes = client.objects().delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                // The answers within Google's batches have only a status.
                Err(error @ Error::NotFound { .. }) if !is_s3 && !has_code(&error, &MISSING_BUCKET) => {}
                Err(error) if !has_code(&error, &MISSING_OBJECT) => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }

    pub async fn check_deletion(&self) -> Answer<()> {
        self.client().await?.check_deletion(&self.prefix).await
    }

    fn path(&self, path: &str) -> Path {
        path.split('/').fold(self.prefix.clone(), Path::join)
    }
}

/// S3 and Google answer a put with the MD5 of what they have kept, unless it is encrypted with a key of the user's.
fn has_checksum_of(result: &PutResult, bytes: &[u8]) -> bool {
    let tag = result.e_tag.as_ref().and_then(|tag| u128::from_str_radix(tag.trim_matches('"'), 16).ok());
    tag.is_some_and(|tag| Md5::digest(bytes)[..] == tag.to_be_bytes())
}

/// Whether the answer to a read says that the object is missing. A missing bucket, or a proxy with nothing behind it, says
/// 404 too. S3 answers 403 to a reader that may not list, and asks for that permission only when the object is missing.
fn is_missing(error: &AnyError) -> bool {
    let may_not_list = || error.to_string().contains("is not authorized to perform: s3:ListBucket on");
    has_code(error, &MISSING_OBJECT) || (has_code(error, &["AccessDenied"]) && may_not_list())
}

/// The kind of failure that an error of the client describes. The client has the status and the code only as text.
pub fn kind_of(error: &str) -> FailureKind {
    const SLOW_DOWN: [&str; 5] =
        ["<Code>SlowDown", "<Code>ServerBusy", "Throttl", "<Code>RequestLimitExceeded", "429 Too Many Requests"];
    const FULL: [&str; 3] = ["QuotaExceeded</Code>", "StorageFull</Code>", "507 Insufficient Storage"];
    if FULL.iter().any(|sign| error.contains(sign)) {
        FailureKind::Full
    } else if has_code(&error, &MISSING_BUCKET) {
        FailureKind::NoStore
    } else if SLOW_DOWN.iter().any(|sign| error.contains(sign)) {
        FailureKind::SlowDown
    } else {
        FailureKind::Other
    }
}

/// Whether the server could not be reached, or has failed. A want of keys or a wrong certificate won't pass by itself.
pub fn is_outage(error: &(dyn std::error::Error + 'static)) -> bool {
    const FAILED: [&str; 2] = ["408", "5"];
    // The text has the request's URL, in which a space is escaped. So no object's name can pass for one of these.
    const PERMANENT: [&str; 3] = ["token request", "peer certificate", "status code: 501"];
    let causes = || std::iter::successors(Some(error), |it| it.source());
    let text = String::from_iter(causes().map(ToString::to_string));
    let is_unreached =
        causes().filter_map(|it| it.downcast_ref()).any(|it: &HttpError| it.kind() != HttpErrorKind::Unknown);
    let has_failed = FAILED.iter().any(|status| text.contains(&format!("status code: {status}")));
    (is_unreached || has_failed) && !PERMANENT.iter().any(|sign| text.contains(sign))
}

/// Whether the server answered with one of these error codes. The client has them only as text.
fn has_code(error: &impl Display, codes: &[&str]) -> bool {
    let text = error.to_string();
    codes.iter().any(|code| text.contains(&format!("<Code>{code}</Code>")))
}
