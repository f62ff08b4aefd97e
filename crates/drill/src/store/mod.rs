//! The drill's own object store: a small S3 server that can be slow, go down, and lose or damage objects.
//!
//! The runtime reaches it through its ordinary S3 client, and knows nothing of the drill.

mod bandwidth;
mod bucket;
mod conditions;
mod s3;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddrV4;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bandwidth::{Bandwidth, Paced};
use bucket::Bucket;
use conditions::Conditions;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use instep_storage::bounded_listener::BoundedListener;
use instep_workload::Workload;
use instep_workload::events::StoreTraffic;
use tokio::runtime::Runtime;

use crate::plan::{Amount, Random};

/// They only parse requests and copy bytes. Files are read and written on other threads.
const THREADS: usize = 2;

pub struct Store {
    server: Arc<Server>,
    url: String,
    _runtime: Runtime,
}

struct Server {
    bucket: Bucket,
    conditions: Conditions,
    bandwidth: Option<Bandwidth>,
    traffic: Mutex<StoreTraffic>,
}

impl Store {
    /// Keeps its objects in `folder`. The `secret` is all that keeps other users of the machine out. It is among the URL's
    /// options, which the ledger doesn't hold.
    pub fn start(workload: &Workload, address: SocketAddrV4, folder: &Path, secret: &str) -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(THREADS).thread_name("store").enable_all().build()?;
        let listener = runtime.block_on(async { BoundedListener::bind(address.into()) })?;
        let endpoint = listener.local_addr()?;
        let url = format!("s3://bucket/job?aws_endpoint_url_s3=http://{endpoint}/{secret}&aws_skip_signature=true");
        let server = Arc::new(Server {
            bucket: Bucket::create(folder, &format!("{secret}/bucket"))?,
            conditions: Conditions::new(workload.seed, workload.fleet.store_ms),
            bandwidth: Bandwidth::new(workload.fleet.store_mb_s),
            traffic: Mutex::default(),
        });
        runtime.spawn(accept(listener, server.clone()));
        Ok(Self { server, url, _runtime: runtime })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn set_outage(&self, is_out: bool) {
        self.server.conditions.set_outage(is_out);
    }

    /// Until [`Self::reopen`], no request takes effect, and those that are under way never will.
    pub fn close(&self) {
        self.server.conditions.close();
    }

    pub fn reopen(&self) {
        self.server.conditions.reopen();
    }

    /// Deletes objects, or flips one of their bits. Returns what was done to which.
    pub fn damage(&self, amount: Amount, random: Random) -> io::Result<Vec<String>> {
        self.server.bucket.damage(amount, random)
    }

    /// What it has served since this was last asked.
    pub fn take_traffic(&self) -> StoreTraffic {
        let bytes_held = self.server.bucket.bytes();
        StoreTraffic { bytes_held, ..std::mem::take(&mut *lock(&self.server.traffic)) }
    }
}

async fn accept(listener: BoundedListener, server: Arc<Server>) {
    loop {
        let (stream, permit) = listener.accept().await;
        let (server, permit) = (server.clone(), Arc::new(permit));
        let service = service_fn(move |request| {
            // A task of its own, so that a request which has arrived takes effect even if its sender has died.
            let answer = tokio::spawn(server.clone().answer(request));
            let (server, permit) = (server.clone(), permit.clone());
            async move {
                let response = answer.await.unwrap_or_else(|error| s3::internal_error(&error));
                Ok::<_, Infallible>(
                    permit.close_if_crowded(response.map(|body| Paced::new(body, server.bandwidth.as_ref()))),
                )
            }
        });
        tokio::spawn(hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    }
}

impl Server {
    async fn answer(self: Arc<Self>, request: hyper::Request<Incoming>) -> s3::Response {
        let passage = self.conditions.admit();
        let request = request.map(|body| Paced::new(body, self.bandwidth.as_ref()));
        let request = match s3::Request::receive(request, &self.bucket).await {
            Ok(request) => request,
            Err(error) => return s3::internal_error(&error),
        };
        {
            let mut traffic = lock(&self.traffic);
            traffic.requests += 1;
            traffic.puts += u64::from(request.bytes_put().is_some());
            traffic.bytes_put += request.bytes_put().unwrap_or(0);
        }
        let server = self.clone();
        let perform = async || {
            let outcome = tokio::task::spawn_blocking(move || request.perform(&server.bucket)).await;
            outcome.map_err(io::Error::other).and_then(|outcome| outcome)
        };
        match passage.carry(perform).await {
            Some(Ok(answer)) => {
                lock(&self.traffic).bytes_got += answer.bytes_got;
                answer.response
            }
            Some(Err(error)) => s3::internal_error(&error),
            None => s3::unavailable(),
        }
    }
}

/// No critical section here leaves its data half changed, so a panic elsewhere need not spread.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
