//! `--notices`: polling a provider's metadata service, or a file, for a notice of preemption. See journal/schedulers.md.

use std::error::Error;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use httpdate::parse_http_date;
use hyper::header::DATE;
use hyper::http::request::Builder;
use hyper::{Request, StatusCode, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

/// The shortest notice is 30 s, and Azure recommends this rate.
const POLL_EVERY: Duration = Duration::from_secs(1);
/// The seconds that a request gets, after each failure in a row. The short limits come round again, since a request that
/// hangs for longer would hide a notice.
const LIMITS_S: [u64; 6] = [2, 2, 2, 4, 8, 16];
/// Azure's usual notice is up to 15 minutes. It announces a predicted failure days ahead, and the machine works until then.
const LONGEST_NOTICE: Duration = Duration::from_secs(15 * 60);
const LONGEST_ANSWER: usize = 1 << 20;
/// Failures in a row until the first warning, and between warnings.
const FAILURES_FOR_A_WARNING: u32 = 3;
const FAILURES_BETWEEN_WARNINGS: u32 = 600;

type Result<T, E = Box<dyn Error + Send + Sync>> = std::result::Result<T, E>;

/// Where a host learns that its machine is about to be taken.
#[derive(Clone, Debug)]
pub enum Notices {
    Aws(Endpoint),
    Gcp(Endpoint),
    Azure(Endpoint),
    /// The notice is that this file exists.
    File(PathBuf),
}

/// A metadata service, as `http://HOST[:PORT]`.
#[derive(Clone, Debug)]
pub struct Endpoint(String);

impl Endpoint {
    /// `variable` is the one that moves the service for the provider's own libraries.
    fn from_env(variable: &str, default: &str) -> Result<Self, String> {
        let text = std::env::var(variable).ok().filter(|text| !text.is_empty()).unwrap_or_else(|| default.into());
        let uri = text.parse::<Uri>().ok().filter(|uri| uri.scheme_str().is_none_or(|scheme| scheme == "http"));
        match uri.as_ref().and_then(Uri::authority) {
            Some(authority) => Ok(Self(format!("http://{authority}"))),
            None => Err(format!("{variable} must be http://HOST[:PORT], and is {text:?}")),
        }
    }

    fn get(&self, path: &str) -> Builder {
        Request::get(format!("{}{path}", self.0))
    }
}

impl FromStr for Notices {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const LINK_LOCAL: &str = "169.254.169.254";
        match (text, text.strip_prefix("file:")) {
            ("aws", _) => Endpoint::from_env("AWS_EC2_METADATA_SERVICE_ENDPOINT", LINK_LOCAL).map(Self::Aws),
            ("gcp", _) => Endpoint::from_env("GCE_METADATA_HOST", LINK_LOCAL).map(Self::Gcp),
            ("azure", _) => Endpoint::from_env("AZURE_POD_IDENTITY_AUTHORITY_HOST", LINK_LOCAL).map(Self::Azure),
            (_, Some(path)) if !path.is_empty() => Ok(Self::File(path.into())),
            _ => Err("expected aws, gcp, azure or file:PATH".into()),
        }
    }
}

impl Notices {
    /// Waits for a notice, and describes it. A service that fails is never taken for one.
    pub(crate) async fn wait(&self) -> String {
        let (mut aws_token, mut failures) = (None, 0);
        loop {
            let limit = Duration::from_secs(LIMITS_S[failures as usize % LIMITS_S.len()]);
            let answer = match self {
                Self::Aws(endpoint) => ask_aws(endpoint, &mut aws_token, limit).await,
                Self::Gcp(endpoint) => ask_gcp(endpoint, limit).await,
                Self::Azure(endpoint) => ask_azure(endpoint, limit).await,
                Self::File(path) => look_for(path.clone()).await,
            };
            match answer {
                Ok(Some(notice)) => return notice,
                Ok(None) => failures = 0,
                Err(error) => {
                    failures += 1;
                    if failures % FAILURES_BETWEEN_WARNINGS == FAILURES_FOR_A_WARNING {
                        tracing::warn!("can't check for a notice of preemption, and will keep trying: {error}");
                    }
                }
            }
            sleep(POLL_EVERY).await;
        }
    }
}

async fn look_for(path: PathBuf) -> Result<Option<String>> {
    let (answer, answered) = tokio::sync::oneshot::channel();
    let name = path.display().to_string();
    // Not on the runtime's pool, since the host's exit would then wait for a share that hangs.
    std::thread::Builder::new().spawn(move || answer.send(path.try_exists()).ok())?;
    Ok(answered.await?.map_err(|error| format!("{name}: {error}"))?.then(|| format!("{name} exists")))
}

struct Reply {
    text: String,
    /// The service's time, if it gives it. This machine's clock may be wrong.
    date: SystemTime,
}

/// Returns `None` for a 404.
async fn send(request: Builder, limit: Duration) -> Result<Option<Reply>> {
    let request = request.body(Empty::<Bytes>::new())?;
    let uri = request.uri().clone();
    let exchange = async {
        // This client uses no proxy and follows no redirect, as is right for a link-local service.
        let response = Client::builder(TokioExecutor::new()).build_http().request(request).await?;
        match response.status() {
            StatusCode::NOT_FOUND => Ok(None),
            StatusCode::OK => {
                let date = response.headers().get(DATE).and_then(|date| parse_http_date(date.to_str().ok()?).ok());
                let body = Limited::new(response.into_body(), LONGEST_ANSWER).collect().await?.to_bytes();
                let text = String::from_utf8_lossy(&body).trim().to_owned();
                Ok(Some(Reply { text, date: date.unwrap_or_else(SystemTime::now) }))
            }
            status => Err(status.to_string().into()),
        }
    };
    let answer: Result<_> = timeout(limit, exchange).await.unwrap_or_else(|_| Err("no answer".into()));
    Ok(answer.map_err(|error| format!("{uri}: {error}"))?)
}

async fn ask_aws(endpoint: &Endpoint, token: &mut Option<String>, limit: Duration) -> Result<Option<String>> {
    #[derive(Deserialize)]
    struct InstanceAction {
        action: String,
    }

    if token.is_none() {
        let request = endpoint.get("/latest/api/token").method("PUT").header("Content-Length", 0);
        // A hop limit of 1 keeps the token from reaching a container. IMDSv1 may work all the same.
        let reply = send(request.header("X-aws-ec2-metadata-token-ttl-seconds", 21_600), limit).await;
        *token = reply.ok().flatten().map(|reply| reply.text);
    }
    let mut request = endpoint.get("/latest/meta-data/spot/instance-action");
    if let Some(token) = token {
        request = request.header("X-aws-ec2-metadata-token", token.as_str());
    }
    let Some(Reply { text, .. }) = send(request, limit).await.inspect_err(|_| *token = None)? else { return Ok(None) };
    let InstanceAction { action } = serde_json::from_str(&text)?;
    Ok(Some(format!("AWS has announced the action {action:?}")))
}

async fn ask_gcp(endpoint: &Endpoint, limit: Duration) -> Result<Option<String>> {
    let request = endpoint.get("/computeMetadata/v1/instance/preempted").header("Metadata-Flavor", "Google");
    match send(request, limit).await?.map(|reply| reply.text).as_deref() {
        Some("TRUE") => Ok(Some("Google Cloud is preempting this machine".into())),
        Some("FALSE") => Ok(None),
        _ => Err(format!("{} is not Google Cloud's metadata service", endpoint.0).into()),
    }
}

async fn ask_azure(endpoint: &Endpoint, limit: Duration) -> Result<Option<String>> {
    #[derive(Deserialize)]
    #[serde(rename_all = "PascalCase")]
    struct Schedule {
        events: Vec<Event>,
    }
    #[derive(Deserialize)]
    #[serde(rename_all = "PascalCase")]
    struct Event {
        event_type: String,
        #[serde(default)]
        resources: Vec<String>,
        /// It is empty once the event has started.
        not_before: Option<String>,
    }

    let get = |path| send(endpoint.get(path).header("Metadata", "true"), limit);
    let reply = get("/metadata/scheduledevents?api-version=2020-07-01").await?;
    let Reply { text, date } = reply.ok_or_else(|| format!("{} is not Azure's metadata service", endpoint.0))?;
    let Schedule { mut events } = serde_json::from_str(&text)?;
    // A `Freeze` is a pause of a few seconds, from which a host comes back by itself.
    events.retain(|event| ["Preempt", "Terminate", "Reboot", "Redeploy"].contains(&event.event_type.as_str()));
    let start = |event: &Event| parse_http_date(event.not_before.as_deref()?).ok();
    events.retain(|event| start(event).is_none_or(|start| start <= date + LONGEST_NOTICE));
    if events.is_empty() {
        return Ok(None);
    }
    // Every machine of a scale set sees the events of all the others.
    if let Some(Reply { text: name, .. }) =
        get("/metadata/instance/compute/name?api-version=2021-02-01&format=text").await?
    {
        events.retain(|event| event.resources.iter().any(|resource| resource.eq_ignore_ascii_case(&name)));
    }
    Ok(events.first().map(|event| format!("Azure has scheduled a {} event", event.event_type)))
}
