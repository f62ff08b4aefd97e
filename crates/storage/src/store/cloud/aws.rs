//! The settings and the client of S3.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use hyper::{Method, Request, Response};
use object_store::PutResult;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key, AwsAuthorizer};
use object_store::client::HttpRequestBody;
use object_store::path::Path;
use url::Url;

use super::aws_profile::Profile;
use super::renewal::Renewal;
use super::{RETRIES, RawRequests, Signing, is_plain_http, parse_option};
use crate::store::backend::Answer;
use crate::store::http::Connector;

/// S3's own default. A request for a bucket elsewhere is answered with the bucket's region.
const DEFAULT_REGION: &str = "us-east-1";

pub struct Settings {
    builder: AmazonS3Builder,
    bucket: String,
    profile: Profile,
    /// Shared by the clients that are built one after another.
    is_versioned: Arc<AtomicBool>,
}

pub struct Client {
    pub(super) objects: AmazonS3,
    raw: RawRequests,
    bucket_url: Url,
    region: String,
    is_signed: bool,
    is_versioned: Arc<AtomicBool>,
}

impl Settings {
    pub fn read(url: &Url, bucket: &str) -> Answer<Self> {
        let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(RETRIES);
        let mut profile = std::env::var("AWS_PROFILE").ok();
        for (index, (option, value)) in url.query_pairs().enumerate() {
            match &*option {
                "aws_profile" => profile = Some(value.into()),
                option => builder = builder.with_config(parse_option(index, option)?, value),
            }
        }
        for key in [Key::Endpoint, Key::S3Endpoint] {
            if is_plain_http(builder.get_config_value(&key).as_deref())? {
                builder = builder.with_allow_http(true);
            }
        }
        Ok(Self { builder, bucket: bucket.into(), profile: Profile::new(profile), is_versioned: Arc::default() })
    }

    pub fn build(&self, signing: &Arc<Signing>) -> Answer<Client> {
        let region = signing.region().or_else(|| self.get(Key::Region)).or_else(|| self.profile.region());
        let region = region.unwrap_or_else(|| DEFAULT_REGION.into());
        let builder = self.builder.clone().with_region(&region).with_http_connector(Connector::new(signing));
        let is_signed = !self.is_on(Key::SkipSignature);
        let has_keys = self.get(Key::AccessKeyId).or(self.get(Key::SecretAccessKey)).is_some();
        let objects = if has_keys || !is_signed {
            builder.build()?
        } else {
            let machines_role = builder.clone().build()?.credentials().clone();
            builder.with_credentials(Renewal::wrap(self.profile.keys_or(machines_role, &region), signing)).build()?
        };
        signing.use_keys(objects.credentials().clone());
        let raw = RawRequests::new(signing, |key| self.get(Key::Client(key)));
        let (bucket_url, is_versioned) = (self.bucket_url(&region)?, self.is_versioned.clone());
        Ok(Client { objects, raw, bucket_url, region, is_signed, is_versioned })
    }

    fn bucket_url(&self, region: &str) -> Answer<Url> {
        let url = match self.get(Key::S3Endpoint).or(self.get(Key::Endpoint)) {
            Some(endpoint) if self.is_on(Key::VirtualHostedStyleRequest) => endpoint,
            Some(endpoint) => format!("{}/{}", endpoint.trim_end_matches('/'), self.bucket),
            None => format!("https://s3.{region}.amazonaws.com/{}", self.bucket),
        };
        Ok(Url::parse(&url).map_err(|error| format!("its endpoint is no URL: {error}"))?)
    }

    fn get(&self, key: Key) -> Option<String> {
        self.builder.get_config_value(&key)
    }

    fn is_on(&self, key: Key) -> bool {
        super::is_on(self.get(key))
    }
}

impl Client {
    /// Whoever deletes has put something before: a leader its fence, and an export its hold.
    pub(super) fn note_put(&self, result: &PutResult) {
        if result.version.as_ref().is_some_and(|version| !["", "null"].contains(&version.as_str())) {
            self.is_versioned.store(true, Relaxed);
        }
    }

    pub fn is_versioned(&self) -> bool {
        self.is_versioned.load(Relaxed)
    }

    /// Sends a request without a body, about an object or, with an empty path, about the bucket.
    pub(super) async fn send(&self, method: Method, path: &Path, query: &[(&str, &str)]) -> Answer<Response<Bytes>> {
        let url = super::locate(&self.bucket_url, path, query)?;
        let mut request = Request::builder().method(method).uri(url).body(HttpRequestBody::empty())?;
        if self.is_signed {
            let keys = self.objects.credentials().get_credential().await?;
            AwsAuthorizer::new(&keys, "s3", &self.region).try_authorize(&mut request, None)?;
        }
        self.raw.send(request).await
    }
}
