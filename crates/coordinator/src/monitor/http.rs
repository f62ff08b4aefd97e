//! Connections to the page. They share the process's descriptors with the job's, so their number is bounded.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{sleep, timeout};

use super::routes::Site;

/// Beyond this the oldest makes way, so that idle strangers can't keep a health check out.
const MOST_CONNECTIONS: usize = 64;
/// For one request and its answer, since no connection is kept for a second.
const DEADLINE: Duration = Duration::from_secs(20);
const LONGEST_REQUEST: usize = 16 << 10;

pub async fn serve(listener: TcpListener, site: Site) {
    let (site, mut open) = (Rc::new(site), VecDeque::<JoinHandle<()>>::new());
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        open.retain(|connection| !connection.is_finished());
        open.push_back(spawn_local(answer(stream, site.clone())));
        open.drain(..open.len().saturating_sub(MOST_CONNECTIONS)).for_each(|oldest| oldest.abort());
        tokio::task::yield_now().await;
    }
}

async fn answer(stream: TcpStream, site: Rc<Site>) {
    let (Ok(local), Ok(peer)) = (stream.local_addr(), stream.peer_addr()) else { return };
    let service = service_fn(async |request| Ok::<_, Infallible>(site.answer(&request, local, peer).await));
    let mut http = http1::Builder::new();
    let connection =
        http.keep_alive(false).max_buf_size(LONGEST_REQUEST).serve_connection(TokioIo::new(stream), service);
    if let Ok(Err(error)) = timeout(DEADLINE, connection).await {
        tracing::debug!("a request to the page failed: {error}");
    }
}
