//! A store in an S3 bucket.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use instep_protocol::transfer::FailureKind;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{BackoffConfig, Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tokio::sync::Mutex;
use url::Url;

use super::backend::{Answer, Created, Listed, Unsuitable};
use super::http::Connector;
use super::signing::Signing;

/// Rides out a dropped connection or one internal error. SlowDown and a longer outage are for the caller to see and report.
const RETRIES: RetryConfig = RetryConfig {
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(20),
        max_backoff: Duration::from_millis(500),
        base: 3.,
    },
    max_retries: 3,
    retry_timeout: Duration::from_secs(10),
};

/// Keys that have expired are fetched again at most this often.
const REBUILD_INTERVAL: Duration = Duration::from_secs(1);

pub const NO_BUCKET: &str = "its bucket doesn't exist";

pub struct Bucket {
    builder: Box<AmazonS3Builder>,
    client: Mutex<Client>,
    signing: Arc<Signing>,
    prefix: Path,
}

struct Client {
    s3: AmazonS3,
    built: Instant,
}

impl Client {
    fn new(s3: AmazonS3, signing: &Signing) -> Self {
        signing.use_keys(s3.credentials().clone());
        Self { s3, built: Instant::now() }
    }
}

impl Bucket {
    pub fn open(url: &Url) -> Answer<Self> {
        // An error means that the process has chosen its cryptography already, which is as good.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds anywhere")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let signing = Arc::new(Signing::default());
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(url.host_str().ok_or("the URL names no bucket")?)
            .with_http_connector(Connector::new(&signing))
            .with_retry(RETRIES);
        for (index, (option, value)) in url.query_pairs().enumerate() {
            // What is no option may be the rest of a secret, so it is not repeated.
            let unknown = |_| format!("its option number {} is unknown. Write a `&` in a value as %26", index + 1);
            builder = builder.with_config(option.parse().map_err(unknown)?, value);
        }
        let keys = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
        let endpoints: Vec<String> = keys.iter().filter_map(|key| builder.get_config_value(key)).collect();
        // The client repeats the endpoint in every error. A password may look like a port and a path, so no `@` is allowed.
        if endpoints.iter().any(|url| url.contains('@')) {
            return Err("its endpoint can't hold a user or a password. Write an `@` in its path as %40".into());
        }
        // The client would also put the bucket and the object's name behind these, where the server doesn't look for them.
        if endpoints.iter().any(|url| url.contains(['?', '#'])) {
            return Err("its endpoint can't hold a `?` or a `#`".into());
        }
        // Whoever wrote http:// has said what they want, and needn't say it again with AWS_ALLOW_HTTP.
        if endpoints.iter().any(|url| url.starts_with("http://")) {
            builder = builder.with_allow_http(true);
        }
        let client = Mutex::new(Client::new(builder.clone().build()?, &signing));
        Ok(Self { builder: Box::new(builder), client, signing, prefix: Path::from_url_path(url.path())? })
    }

    /// The client, built anew if its keys have expired, which is the only way to make it fetch others.
    async fn s3(&self) -> Answer<AmazonS3> {
        let mut client = self.client.lock().await;
        if self.signing.has_expired_keys() && client.built.elapsed() >= REBUILD_INTERVAL {
            // Building reads the system's certificates, which takes too long for a thread of the runtime.
            let builder = self.builder.clone();
            *client = Client::new(tokio::task::spawn_blocking(|| builder.build()).await??, &self.signing);
        }
        Ok(client.s3.clone())
    }

    pub async fn put(&self, path: &str, parts: Vec<Bytes>) -> Answer<()> {
        self.s3().await?.put(&self.path(path), parts.into_iter().filter(|part| !part.is_empty()).collect()).await?;
        Ok(())
    }

    /// Sends `If-None-Match: *`. The client retries a 409 or a 5xx by itself, so it may be refused by its own put.
    pub async fn create(&self, path: &str, bytes: Bytes) -> Answer<Created> {
        match self.s3().await?.put_opts(&self.path(path), bytes.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(Created::Yes),
            Err(Error::AlreadyExists { .. }) => Ok(Created::Refused),
            Err(error) if has_code(&error, "NoSuchBucket") => Err(Unsuitable(NO_BUCKET.into()).into()),
            Err(error) if matches!(error, Error::NotImplemented { .. }) || has_code(&error, "NotImplemented") => {
                Err(Unsuitable(format!("it has no conditional put: {error}")).into())
            }
            Err(error) => Err(error.into()),
        }
    }

    pub async fn get(&self, path: &str, range: Option<Range<u64>>) -> Answer<Option<Bytes>> {
        match self.s3().await?.get_opts(&self.path(path), GetOptions::new().with_range(range)).await {
            Ok(object) => Ok(Some(object.bytes().await?)),
            // A missing bucket, or a proxy with nothing behind it, says 404 too.
            Err(error) if has_code(&error, "NoSuchKey") => Ok(None),
            Err(error) if has_code(&error, "InvalidRange") => Ok(Some(Bytes::new())),
            Err(error) => Err(error.into()),
        }
    }

    /// Reads the first byte. The answer to a HEAD has no body, so it can't tell a missing object from a missing bucket.
    pub async fn size(&self, path: &str) -> Answer<Option<u64>> {
        match self.s3().await?.get_opts(&self.path(path), GetOptions::new().with_range(Some(0..1))).await {
            Ok(object) => {
                let size = object.meta.size;
                // Only a connection whose answer has been read is used again.
                object.bytes().await?;
                Ok(Some(size))
            }
            Err(error) if has_code(&error, "NoSuchKey") => Ok(None),
            Err(error) if has_code(&error, "InvalidRange") => Ok(Some(0)),
            Err(error) => Err(error.into()),
        }
    }

    /// S3 lists in ascending order, and a new record sorts after all others. So however long the pages take, the listing
    /// ends with a record that was the newest at some time after it began.
    pub async fn list(&self, folder: &str) -> Answer<Option<Vec<Listed>>> {
        let listing = match self.s3().await?.list_with_delimiter(Some(&self.path(folder))).await {
            Err(error) if has_code(&error, "NoSuchBucket") => return Ok(None),
            other => other?,
        };
        let listed =
            |object: &ObjectMeta| Some(Listed { name: object.location.filename()?.into(), bytes: object.size });
        Ok(Some(listing.objects.iter().filter_map(listed).collect()))
    }

    pub async fn delete(&self, folder: &str, names: Vec<String>) -> Answer<()> {
        let paths: Vec<_> = names.iter().map(|name| Ok(self.path(folder).join(name.as_str()))).collect();
        let mut outcomes = self.s3().await?.delete_stream(stream::iter(paths).boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Err(error) if !has_code(&error, "NoSuchKey") => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }

    fn path(&self, path: &str) -> Path {
        path.split('/').fold(self.prefix.clone(), Path::join)
    }
}

/// The kind of failure that an error of the client describes. The client has the status and the code only as text.
pub fn kind_of(error: &str) -> FailureKind {
    const SLOW_DOWN: [&str; 4] = ["<Code>SlowDown", "Throttl", "<Code>RequestLimitExceeded", "429 Too Many Requests"];
    const FULL: [&str; 3] = ["QuotaExceeded</Code>", "StorageFull</Code>", "507 Insufficient Storage"];
    if FULL.iter().any(|sign| error.contains(sign)) {
        FailureKind::Full
    } else if error.contains("<Code>NoSuchBucket</Code>") {
        FailureKind::NoStore
    } else if SLOW_DOWN.iter().any(|sign| error.contains(sign)) {
        FailureKind::SlowDown
    } else {
        FailureKind::Other
    }
}

/// Whether the server answered with this S3 error code. The client has it only as text.
fn has_code(error: &Error, code: &str) -> bool {
    error.to_string().contains(&format!("<Code>{code}</Code>"))
}
