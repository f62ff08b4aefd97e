//! A store in an S3 bucket.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{BackoffConfig, ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};
use url::Url;

use super::{Answer, READ_DEADLINE};

/// Rides out a dropped connection or one "slow down". A longer outage is for the caller to see and report.
const RETRIES: RetryConfig = RetryConfig {
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(20),
        max_backoff: Duration::from_millis(500),
        base: 3.,
    },
    max_retries: 3,
    retry_timeout: Duration::from_secs(10),
};

pub struct Bucket {
    s3: AmazonS3,
    prefix: Path,
}

impl Bucket {
    pub fn open(url: &Url) -> Answer<Self> {
        // An error means that the process has chosen its cryptography already, which is as good.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds anywhere")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(url.host_str().ok_or("the URL names no bucket")?)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), format!("{}s", READ_DEADLINE.as_secs()))
            .with_retry(RETRIES);
        for (option, value) in url.query_pairs() {
            builder = builder.with_config(option.parse()?, value);
        }
        // Whoever wrote http:// has said what they want, and needn't say it again with AWS_ALLOW_HTTP.
        let mut endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint].into_iter();
        if endpoints.any(|key| builder.get_config_value(&key).is_some_and(|url| url.starts_with("http://"))) {
            builder = builder.with_allow_http(true);
        }
        Ok(Self { s3: builder.build()?, prefix: Path::from_url_path(url.path())?.join("pieces") })
    }

    pub async fn put(&self, name: &str, parts: [Bytes; 2]) -> Answer<()> {
        self.s3.put(&self.path(name), parts.into_iter().collect()).await?;
        Ok(())
    }

    pub async fn get(&self, name: &str) -> Answer<Option<Bytes>> {
        match self.s3.get(&self.path(name)).await {
            Ok(object) => Ok(Some(object.bytes().await?)),
            // A missing bucket, or a proxy with nothing behind it, says 404 too.
            Err(object_store::Error::NotFound { source, .. }) if source.to_string().contains("NoSuchKey") => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn names(&self) -> Answer<Vec<String>> {
        let listing = self.s3.list_with_delimiter(Some(&self.prefix)).await?;
        Ok(listing.objects.iter().filter_map(|object| object.location.filename()).map(str::to_owned).collect())
    }

    pub async fn delete(&self, names: Vec<String>) -> Answer<()> {
        let paths: Vec<_> = names.iter().map(|name| Ok(self.path(name))).collect();
        Ok(self.s3.delete_stream(stream::iter(paths).boxed()).try_for_each(async |_| Ok(())).await?)
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.clone().join(name)
    }
}
