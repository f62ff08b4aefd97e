//! The HTTP client under the store's client. It reports bytes as they move, and keeps SlowDown from being retried at once.
//!
//! A socket takes megabytes at once, and may then spend a minute sending them, which looks like a stall. So uploads go
//! over connections of our own with `TCP_NOTSENT_LOWAT`, an option that the default HTTP client can't set.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use hyper::{Method, StatusCode};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect};
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody,
    HttpService, ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use tokio::net::TcpStream;
use tokio::sync::OnceCell;
use tower::ServiceExt;
use tower::util::MapResponse;

use super::cloud::Signing;
use super::progress::Progress;
use super::resolver::Resolver;

/// The most that waits to be sent in the socket, and again in the HTTP library. Bytes in flight are not limited.
const UNSENT_BYTES: usize = 128 << 10;
/// So many bytes of a body are taken even by a connection that is dead. They count as moved once the store has answered.
const BUFFERED_BYTES: u64 = 2 * UNSENT_BYTES as u64 + CHUNK_BYTES as u64;
const CHUNK_BYTES: usize = 64 << 10;
/// S3 closes a connection that has been idle for about 20 s.
const IDLE_CONNECTION: std::time::Duration = std::time::Duration::from_secs(15);

type Socket = TokioIo<TcpStream>;
type UploadClient = Client<HttpsConnector<MapResponse<connect::HttpConnector<Resolver>, fn(Socket) -> Socket>>, Upload>;

#[derive(Clone, Debug)]
pub struct Connector(Weak<Signing>);

impl Connector {
    /// The reference is weak, since `signing` holds the source of the keys, which has a client of its own.
    pub fn new(signing: &Arc<Signing>) -> Self {
        Self(Arc::downgrade(signing))
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        // A limit on the whole request, or on connecting, would assume a speed. A limit that was chosen stays, such as the one
        // by which a machine finds that it has no metadata service.
        let mut general = options.clone().with_timeout_disabled().with_dns_resolver(Arc::new(Resolver));
        let connect_limit = |options: &ClientOptions| options.get_config_value(&ClientConfigKey::ConnectTimeout);
        if connect_limit(options) == connect_limit(&ClientOptions::new()) {
            general = general.with_connect_timeout_disabled();
        }
        let general = ReqwestConnector::default().connect(&general)?;
        let (options, uploads, signing) = (options.clone(), OnceCell::new(), self.0.clone());
        Ok(HttpClient::new(Service { general, options, uploads, proxies: Matcher::from_env(), signing }))
    }
}

/// `None` if the options ask for something that only the general client can do.
fn upload_client(options: &ClientOptions) -> Option<UploadClient> {
    use ClientConfigKey::{AllowHttp, AllowInvalidCertificates, Http2Only, NoSystemCertificates, ProxyUrl};
    let is_set = |key| options.get_config_value(&key).is_some_and(|value| value != "false");
    if [AllowInvalidCertificates, Http2Only, NoSystemCertificates, ProxyUrl].into_iter().any(is_set) {
        return None;
    }
    let mut tcp = connect::HttpConnector::new_with_resolver(Resolver);
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    let limit_unsent: fn(Socket) -> Socket = |socket| {
        // Without the option an upload still works, and only its progress is seen less well.
        let _ = socket2::SockRef::from(socket.inner()).set_tcp_notsent_lowat(UNSENT_BYTES as u32);
        socket
    };
    let provider = rustls::crypto::CryptoProvider::get_default()?.clone();
    let tls = HttpsConnectorBuilder::new().with_provider_and_platform_verifier(provider).ok()?;
    let allows_http = options.get_config_value(&AllowHttp).is_some_and(|value| value == "true");
    let tls = if allows_http { tls.https_or_http() } else { tls.https_only() };
    let client = Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_CONNECTION)
        .http1_max_buf_size(UNSENT_BYTES)
        .build(tls.enable_http1().wrap_connector(tcp.map_response(limit_unsent)));
    Some(client)
}

#[derive(Debug)]
struct Service {
    general: HttpClient,
    options: ClientOptions,
    uploads: OnceCell<Option<UploadClient>>,
    proxies: Matcher,
    signing: Weak<Signing>,
}

impl Service {
    /// It is made on first use, since that reads all of the machine's certificates, and many clients never need it.
    async fn uploads(&self) -> Option<&UploadClient> {
        let options = self.options.clone();
        let make = async { tokio::task::spawn_blocking(move || upload_client(&options)).await.ok()? };
        self.uploads.get_or_init(|| make).await.as_ref()
    }
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // Requests for credentials are made outside any of ours.
        let (Some(progress), Some(signing)) = (Progress::current(), self.signing.upgrade()) else {
            return self.general.execute(request).await;
        };
        let unsigned = |error| HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(error));
        signing.correct(&mut request).await.map_err(unsigned)?;
        let len = request.body().content_length() as u64;
        let is_upload = request.method() == Method::PUT && len > BUFFERED_BYTES;
        let is_direct_upload = is_upload && self.proxies.intercept(request.uri()).is_none();
        let uploads = if is_direct_upload { self.uploads().await } else { None };
        let (response, uncounted) = match uploads {
            Some(client) => (upload(client, request, progress.clone()).await?, BUFFERED_BYTES),
            None => {
                if is_upload {
                    progress.moved(0);
                }
                (self.general.execute(request).await?, len)
            }
        };
        if !response.status().is_success() {
            return read_refusal(response, &signing).await;
        }
        progress.moved(uncounted);
        let count = move |frame: Frame<Bytes>| {
            progress.moved(frame.data_ref().map_or(0, Bytes::len) as u64);
            frame
        };
        Ok(response.map(|body| HttpResponseBody::new(body.map_frame(count))))
    }
}

async fn upload(client: &UploadClient, request: HttpRequest, progress: Progress) -> Result<HttpResponse, HttpError> {
    let request = request.map(|body| Upload { body, rest: Bytes::new(), taken: 0, progress });
    // The store's client sends a request again after an error of this kind. All our puts may be repeated.
    let response = client.request(request).await.map_err(|error| {
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        let message = causes.map(ToString::to_string).collect::<Vec<_>>().join(": ");
        HttpError::new(HttpErrorKind::Request, std::io::Error::other(message))
    })?;
    let interrupted = |error| HttpError::new(HttpErrorKind::Interrupted, error);
    Ok(response.map(|body| HttpResponseBody::new(body.map_err(interrupted))))
}

/// Turns a SlowDown into an error that the store's client doesn't retry, since it would do so within milliseconds.
/// A refusal of the request's time becomes an error that it does retry.
async fn read_refusal(response: HttpResponse, signing: &Signing) -> Result<HttpResponse, HttpError> {
    let status = response.status();
    signing.note_region(response.headers());
    if status == StatusCode::UNAUTHORIZED {
        signing.doubt_keys();
    }
    let is_busy = [StatusCode::SERVICE_UNAVAILABLE, StatusCode::TOO_MANY_REQUESTS].contains(&status);
    if !is_busy && ![StatusCode::BAD_REQUEST, StatusCode::FORBIDDEN].contains(&status) {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    let answer = format!("the server answered {status}: {}", String::from_utf8_lossy(&body));
    if signing.note_refusal(&head.headers, &answer) {
        return Err(HttpError::new(HttpErrorKind::Request, std::io::Error::other(answer)));
    }
    if is_busy && super::bucket::kind_of(&answer) == instep_protocol::transfer::FailureKind::SlowDown {
        return Err(HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(answer)));
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

/// A request's body, handed over in chunks. The connection asks for one only when it has sent the earlier ones.
struct Upload {
    body: HttpRequestBody,
    /// What is left of the body's current part.
    rest: Bytes,
    taken: u64,
    progress: Progress,
}

impl Body for Upload {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        while self.rest.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(cx)) {
                Some(Ok(frame)) => self.rest = frame.into_data().unwrap_or_default(),
                end => return Poll::Ready(end),
            }
        }
        let len = self.rest.len().min(CHUNK_BYTES);
        self.taken += len as u64;
        let is_sending = self.size_hint().lower() > len as u64;
        self.progress.transfer().set_sending(is_sending);
        if self.taken > BUFFERED_BYTES {
            self.progress.moved((self.taken - BUFFERED_BYTES).min(len as u64));
        }
        Poll::Ready(Some(Ok(Frame::data(self.rest.split_to(len)))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.body.size_hint().lower() + self.rest.len() as u64)
    }
}
