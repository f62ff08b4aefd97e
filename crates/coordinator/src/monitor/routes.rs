//! Who may ask for what. Nothing here can change the job.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{Method, StatusCode};
use instep_net::{Security, check_same_user};
use instep_protocol::{Epoch, JobId, Step, trace};
use tokio::sync::watch;

use super::View;
use crate::archive::log::Mark;
use crate::{Archive, Error, EventSender, timeline};

type Request = hyper::Request<Incoming>;
type Response = hyper::Response<Full<Bytes>>;

const PAGE: &str = concat!(
    include_str!("page/page.html"),
    "<style>",
    include_str!("page/page.css"),
    "</style><script>",
    include_str!("page/charts.js"),
    include_str!("page/page.js"),
    "</script>"
);
/// The browser itself then refuses anything from outside.
const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; script-src 'unsafe-inline'; connect-src 'self'; \
                      img-src data:; frame-ancestors 'none'";
const TEXT: &str = "text/plain; charset=utf-8";
const JSON: &str = "application/json";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A view this old means that the coordinator's loop has stopped answering.
const STALE: Duration = Duration::from_secs(5);

pub struct Site {
    security: Security,
    event_sender: EventSender,
    archive: Archive,
    view: watch::Receiver<Option<Arc<View>>>,
}

impl Site {
    pub(super) fn new(
        security: Security,
        event_sender: EventSender,
        archive: Archive,
        view: watch::Receiver<Option<Arc<View>>>,
    ) -> Self {
        Self { security, event_sender, archive, view }
    }

    /// `local` and `peer` are the two ends of the request's connection.
    pub async fn answer(&self, request: &Request, local: SocketAddr, peer: SocketAddr) -> Response {
        let view = self.view.borrow().clone().filter(|view| view.taken.elapsed() < STALE);
        let path = request.uri().path();
        if !matches!(*request.method(), Method::GET | Method::HEAD) {
            return refuse(StatusCode::METHOD_NOT_ALLOWED, "this page is read-only");
        }
        if path != "/health" && !self.admits(request) {
            return refuse(StatusCode::UNAUTHORIZED, "open the address that `instep status` prints, with its key");
        }
        if path != "/health" && !self.security.has_token() && check_same_user(local, peer).is_err() {
            let why = "without a token, only the user who runs the job is served\nhint: set INSTEP_TOKEN for the job";
            return refuse(StatusCode::FORBIDDEN, why);
        }
        match (path, view) {
            ("/", _) => respond("text/html; charset=utf-8", PAGE),
            (_, None) => refuse(StatusCode::SERVICE_UNAVAILABLE, "the coordinator's loop doesn't answer"),
            ("/health", _) => respond(TEXT, "ok\n"),
            ("/status.json", Some(view)) => respond(JSON, view.json.clone()),
            ("/metrics", Some(view)) => respond(OPEN_METRICS, view.metrics.clone()),
            ("/timeline.json", Some(view)) => self.timeline(request, view.committed).await,
            ("/scalars.jsonl", Some(view)) => self.scalars(request, view.job).await,
            _ => refuse(
                StatusCode::NOT_FOUND,
                "there are /, /status.json, /metrics, /scalars.jsonl, /timeline.json and /health",
            ),
        }
    }

    fn admits(&self, request: &Request) -> bool {
        if !self.security.has_token() {
            // Any web site can point a name of its own at loopback, and have the user's browser read from there.
            return field(request, header::HOST).is_none_or(is_local);
        }
        let bearer = field(request, header::AUTHORIZATION).and_then(|value| value.strip_prefix("Bearer "));
        bearer.or_else(|| parameter(request, "key")).is_some_and(|key| self.security.admits_viewer(key))
    }

    /// One page of the log: from a step on, or else the newest.
    async fn scalars(&self, request: &Request, job: Option<JobId>) -> Response {
        let Ok(from) = parameter(request, "from").map(str::parse::<u64>).transpose() else {
            return refuse(StatusCode::BAD_REQUEST, "`from` is a number");
        };
        let Some(job) = job else { return respond(TEXT, "") };
        let before = Mark { step: Step(from.unwrap_or(0).saturating_sub(1)), epoch: Epoch(u64::MAX) };
        match self.archive.read_after(job, before, from.is_none()).await {
            Some(lines) => respond(TEXT, lines),
            None => refuse(StatusCode::SERVICE_UNAVAILABLE, "the log of the scalars can't be read"),
        }
    }

    async fn timeline(&self, request: &Request, committed: Step) -> Response {
        let number = |name| parameter(request, name).map(str::parse::<u64>).transpose();
        let (Ok(from), Ok(count)) = (number("from"), number("steps")) else {
            return refuse(StatusCode::BAD_REQUEST, "`from` and `steps` are numbers");
        };
        let count = count.unwrap_or(10).clamp(1, trace::KEPT as u64);
        let last = |from: u64| Step(from.saturating_add(count - 1)).min(committed);
        let steps = from.map_or_else(|| timeline::newest(committed, count), |from| Step(from)..=last(from));
        let ask =
            async |command| self.event_sender.ask(command).await.ok_or_else(|| Error::NoLeader("it has ended".into()));
        match timeline::collect(steps, ask).await {
            Ok(found) => respond(JSON, timeline::render(&found)),
            Err(error) => refuse(StatusCode::SERVICE_UNAVAILABLE, &error.to_string()),
        }
    }
}

fn field(request: &Request, name: HeaderName) -> Option<&str> {
    request.headers().get(name).map(|value| value.to_str().unwrap_or_default())
}

fn parameter<'a>(request: &'a Request, name: &str) -> Option<&'a str> {
    request.uri().query()?.split('&').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}

fn is_local(host_and_port: &str) -> bool {
    let Ok(authority) = host_and_port.parse::<hyper::http::uri::Authority>() else { return false };
    let host = authority.host().trim_matches(['[', ']']);
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
}

fn respond(kind: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    let fields = [
        (header::CONTENT_TYPE, kind),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::CACHE_CONTROL, "no-store"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    response.headers_mut().extend(fields.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

fn refuse(status: StatusCode, why: &str) -> Response {
    let mut response = respond(TEXT, format!("{why}\n"));
    *response.status_mut() = status;
    if status == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}
