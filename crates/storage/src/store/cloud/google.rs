//! The settings and the client of Google Cloud Storage.

use std::sync::Arc;

use hyper::header::AUTHORIZATION;
use hyper::{Request, StatusCode};
use object_store::ClientConfigKey::AllowHttp;
use object_store::client::HttpRequestBody;
use object_store::gcp::{GoogleCloudStorage, GoogleCloudStorageBuilder, GoogleConfigKey as Key};
use serde_json::Value;
use url::Url;

use super::renewal::Renewal;
use super::{RETRIES, RawRequests, Signing, is_on, is_plain_http, keeps_deleted_objects, parse_option, successful};
use crate::store::backend::{Answer, Unsuitable};
use crate::store::http::Connector;

pub struct Settings {
    builder: GoogleCloudStorageBuilder,
    bucket: String,
}

pub struct Client {
    pub(super) objects: GoogleCloudStorage,
    raw: RawRequests,
    endpoint: String,
    bucket: String,
    is_signed: bool,
}

impl Settings {
    pub fn read(url: &Url, bucket: &str) -> Answer<Self> {
        let mut builder = GoogleCloudStorageBuilder::from_env().with_bucket_name(bucket).with_retry(RETRIES);
        for (index, (option, value)) in url.query_pairs().enumerate() {
            builder = builder.with_config(parse_option(index, &option)?, value);
        }
        if is_plain_http(builder.get_config_value(&Key::BaseUrl).as_deref())? {
            builder = builder.with_config(Key::Client(AllowHttp), "true");
        }
        Ok(Self { builder, bucket: bucket.into() })
    }

    pub fn build(&self, signing: &Arc<Signing>) -> Answer<Client> {
        let get = |key| self.builder.get_config_value(&key);
        let builder = self.builder.clone().with_http_connector(Connector::new(signing));
        let keys = Renewal::wrap(builder.clone().build()?.credentials().clone(), signing);
        Ok(Client {
            objects: builder.with_credentials(keys).build()?,
            raw: RawRequests::new(signing, |key| get(Key::Client(key))),
            endpoint: get(Key::BaseUrl).unwrap_or_else(|| "https://storage.googleapis.com".into()),
            bucket: self.bucket.clone(),
            is_signed: !is_on(get(Key::SkipSignature)),
        })
    }
}

impl Client {
    /// Reads the bucket's settings. A new bucket keeps deleted objects for a week, and nothing deletes them sooner.
    pub(super) async fn check_deletion(&self) -> Answer<()> {
        let Self { endpoint, bucket, .. } = self;
        let mut request = Request::get(format!("{endpoint}/storage/v1/b/{bucket}?fields=versioning,softDeletePolicy"));
        if self.is_signed {
            let token = self.objects.credentials().get_credential().await?;
            request = request.header(AUTHORIZATION, format!("Bearer {}", token.bearer));
        }
        let response = self.raw.send(request.body(HttpRequestBody::empty())?).await?;
        if response.status() == StatusCode::FORBIDDEN {
            let why = "its settings can't be read, so it may keep what is deleted\nhint: give the coordinators the \
                       permission storage.buckets.get, which roles/storage.bucketViewer has";
            return Err(Unsuitable(why.into()).into());
        }
        let settings: Value = serde_json::from_slice(successful(response, "read the bucket's settings")?.body())?;
        let remedy = format!("run `gcloud storage buckets update gs://{bucket} --clear-soft-delete --no-versioning`");
        if settings["softDeletePolicy"]["retentionDurationSeconds"].as_str().is_some_and(|seconds| seconds != "0") {
            return Err(keeps_deleted_objects("soft delete", &remedy));
        }
        if settings["versioning"]["enabled"] == true {
            return Err(keeps_deleted_objects("versioning", &remedy));
        }
        Ok(())
    }
}
