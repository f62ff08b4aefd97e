//! What differs between the object stores of the three clouds: their settings, and what becomes of deleted objects.

mod aws;
mod aws_profile;
mod aws_versions;
mod azure;
mod google;
mod renewal;
mod signing;

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::Response;
use object_store::client::{HttpClient, HttpConnector, HttpRequest};
use object_store::list::PaginatedListStore;
use object_store::path::Path;
use object_store::{BackoffConfig, ClientConfigKey, ClientOptions, ObjectStore, PutResult, RetryConfig};
pub use signing::Signing;
use tokio::sync::OnceCell;
use url::Url;

use super::backend::{Answer, AnyError, Unsuitable};
use super::http::Connector;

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

/// At 30 ms each that is 2,000 objects a second, and 512 hosts write 1,500.
const PARALLEL_DELETES: usize = 64;

/// What a store's URL and the environment say.
pub enum Settings {
    Aws(Box<aws::Settings>),
    Google(Box<google::Settings>),
    Azure(Box<azure::Settings>),
}

pub enum Client {
    Aws(aws::Client),
    Google(google::Client),
    Azure(azure::Client),
}

impl Settings {
    pub fn read(url: &Url) -> Answer<Self> {
        let bucket = url.host_str().ok_or("the URL names no bucket")?;
        Ok(match url.scheme() {
            "gs" => Self::Google(Box::new(google::Settings::read(url, bucket)?)),
            "az" => Self::Azure(Box::new(azure::Settings::read(url, bucket)?)),
            _ => Self::Aws(Box::new(aws::Settings::read(url, bucket)?)),
        })
    }

    pub fn build(&self, signing: &Arc<Signing>) -> Answer<Client> {
        Ok(match self {
            Self::Aws(settings) => Client::Aws(settings.build(signing)?),
            Self::Google(settings) => Client::Google(settings.build(signing)?),
            Self::Azure(settings) => Client::Azure(settings.build(signing)?),
        })
    }
}

impl Client {
    pub fn objects(&self) -> &dyn ObjectStore {
        match self {
            Self::Aws(client) => &client.objects,
            Self::Google(client) => &client.objects,
            Self::Azure(client) => &client.objects,
        }
    }

    pub fn pages(&self) -> &dyn PaginatedListStore {
        match self {
            Self::Aws(client) => &client.objects,
            Self::Google(client) => &client.objects,
            Self::Azure(client) => &client.objects,
        }
    }

    pub fn note_put(&self, result: &PutResult) {
        if let Self::Aws(client) = self {
            client.note_put(result);
        }
    }

    /// Refuses a bucket that keeps what is deleted. S3's versions need no refusal, since they are deleted too.
    pub async fn check_deletion(&self, prefix: &Path) -> Answer<()> {
        match self {
            Self::Aws(_) => Ok(()),
            Self::Google(client) => client.check_deletion().await,
            Self::Azure(client) => client.check_deletion(prefix).await,
        }
    }
}

fn keeps_deleted_objects(feature: &str, remedy: &str) -> AnyError {
    Unsuitable(format!("it has {feature} on, so the log of every step would be kept and billed\nhint: {remedy}")).into()
}

/// Parses the name of a URL's option. What is no option may be the rest of a secret, so it is not repeated.
fn parse_option<K: FromStr>(index: usize, name: &str) -> Answer<K> {
    let unknown = |_| format!("its option number {} is unknown. Write a `&` in a value as %26", index + 1);
    Ok(name.parse().map_err(unknown)?)
}

/// Checks an endpoint, and says whether it is plain HTTP. Whoever wrote http:// needn't allow it with another option.
fn is_plain_http(endpoint: Option<&str>) -> Answer<bool> {
    let endpoint = endpoint.unwrap_or_default();
    // The client repeats the endpoint in every error. A password may look like a port and a path, so no `@` is allowed.
    if endpoint.contains('@') {
        return Err("its endpoint can't hold a user or a password. Write an `@` in its path as %40".into());
    }
    // The client would also put the bucket and the object's name behind these, where the server doesn't look for them.
    if endpoint.contains(['?', '#']) {
        return Err("its endpoint can't hold a `?` or a `#`".into());
    }
    Ok(endpoint.starts_with("http://"))
}

/// Sends the few requests for which `object_store` has no method. Most processes send none, so it connects on first use.
struct RawRequests {
    connector: Connector,
    options: ClientOptions,
    http: OnceCell<HttpClient>,
}

impl RawRequests {
    fn new(signing: &Arc<Signing>, setting: impl Fn(ClientConfigKey) -> Option<String>) -> Self {
        use ClientConfigKey::{AllowHttp, AllowInvalidCertificates, ProxyCaCertificate, ProxyExcludes, ProxyUrl};
        let mut options = ClientOptions::new();
        for key in [AllowHttp, AllowInvalidCertificates, ProxyCaCertificate, ProxyExcludes, ProxyUrl] {
            if let Some(value) = setting(key) {
                options = options.with_config(key, value);
            }
        }
        Self { connector: Connector::new(signing), options, http: OnceCell::new() }
    }

    async fn send(&self, request: HttpRequest) -> Answer<Response<Bytes>> {
        let (connector, options) = (self.connector.clone(), self.options.clone());
        let connect = async { Answer::Ok(tokio::task::spawn_blocking(move || connector.connect(&options)).await??) };
        let (head, body) = self.http.get_or_try_init(|| connect).await?.execute(request).await?.into_parts();
        Ok(Response::from_parts(head, body.bytes().await?))
    }
}

fn successful(response: Response<Bytes>, doing: &str) -> Answer<Response<Bytes>> {
    if response.status().is_success() {
        return Ok(response);
    }
    let (status, body) = (response.status(), String::from_utf8_lossy(response.body()));
    Err(format!("cannot {doing}: the server answered {status}: {body}").into())
}

/// The URL of `path` below `base`.
fn locate(base: &Url, path: &Path, query: &[(&str, &str)]) -> Answer<String> {
    let mut url = base.clone();
    url.path_segments_mut().map_err(|()| "its endpoint must begin with https://")?.pop_if_empty().extend(path.parts());
    if !query.is_empty() {
        // Signatures take a space only as %20.
        let query = url::form_urlencoded::Serializer::new(String::new()).extend_pairs(query).finish();
        url.set_query(Some(&query.replace('+', "%20")));
    }
    Ok(url.into())
}

/// Whether a setting is true, in the spellings that `object_store` takes.
fn is_on(value: Option<String>) -> bool {
    value.is_some_and(|value| ["1", "true", "on", "yes", "y"].contains(&value.to_ascii_lowercase().as_str()))
}
