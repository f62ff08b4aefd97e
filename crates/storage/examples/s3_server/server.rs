//! s3s-fs with two guarantees of S3 that it lacks: a conditional put is atomic, and a listing misses no newest key.
//!
//! It tests `If-None-Match` without a lock, so two racing creators could both win. And it lists a directory in no order.

use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::Arc;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::IF_NONE_MATCH;
use hyper::service::service_fn;
use hyper::{Method, Request};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use instep_storage::bounded_listener::BoundedListener;
use s3s::auth::SimpleAuth;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpRequest, HttpResponse};
use tokio::sync::{Mutex, RwLock};

pub type Failure = Box<dyn std::error::Error + Send + Sync>;

pub struct Server {
    service: S3Service,
    /// A conditional put holds the one that its key hashes to.
    key_locks: [Mutex<()>; 32],
    hasher: RandomState,
    /// Listings share it, and a deletion has it alone.
    listings: RwLock<()>,
}

impl Server {
    pub fn new(root: &Path) -> Result<Self, Failure> {
        let mut service = S3ServiceBuilder::new(s3s_fs::FileSystem::new(root).map_err(|error| format!("{error:?}"))?);
        service.set_auth(SimpleAuth::from_single("id", "secret"));
        let (key_locks, hasher, listings) = Default::default();
        Ok(Self { service: service.build(), key_locks, hasher, listings })
    }

    pub async fn answer(self: Arc<Self>, request: HttpRequest) -> Result<HttpResponse, Failure> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let response = if request.method() == Method::PUT && request.headers().contains_key(IF_NONE_MATCH) {
            let index = self.hasher.hash_one(request.uri().path()) as usize % self.key_locks.len();
            let _held = self.key_locks[index].lock().await;
            self.service.call(request).await
        } else if matches!(*request.method(), Method::DELETE | Method::POST) {
            let _held = self.listings.write().await;
            self.service.call(request).await
        } else if is_listing {
            let _held = self.listings.read().await;
            self.service.call(request).await
        } else {
            self.service.call(request).await
        };
        response.map_err(|error| format!("{error:?}").into())
    }
}

/// Hands `answer` each request once its whole body is here, so that a client that is paused holds no lock. It runs to its
/// end even if the client hangs up, so that no lock is released in the middle of a write.
pub async fn serve<F>(
    listener: BoundedListener,
    answer: impl Fn(HttpRequest) -> F + Clone + Send + Sync + 'static,
) -> Result<(), Failure>
where
    F: Future<Output = Result<HttpResponse, Failure>> + Send + 'static,
{
    loop {
        let (socket, permit) = listener.accept().await;
        let (answer, permit) = (answer.clone(), Arc::new(permit));
        let service = service_fn(move |request: Request<Incoming>| {
            let (answer, permit) = (answer.clone(), permit.clone());
            async move {
                let (head, body) = request.into_parts();
                let body = Body::from(body.collect().await?.to_bytes());
                let response = tokio::spawn(answer(Request::from_parts(head, body))).await??;
                Ok::<_, Failure>(permit.close_if_crowded(response))
            }
        });
        tokio::spawn(Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(socket), service).into_owned());
    }
}
