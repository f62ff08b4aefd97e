//! A listener for the S3 servers of tests and drills, which a whole fleet may dial in the same moment.
//!
//! A server that has spent all its descriptors on connections can open no object. So further clients wait in the kernel's
//! backlog, and a crowded server closes each connection after its answer, which gives them their turn.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper::Response;
use hyper::header::{CONNECTION, HeaderValue};
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const BACKLOG: u32 = 4096;
/// The socket, the files of one request, and some to spare for the rest of the process.
const DESCRIPTORS_PER_CONNECTION: u64 = 5;
const MOST_CONNECTIONS: u64 = 1 << 14;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(20);

pub struct BoundedListener {
    socket: TcpListener,
    room: Arc<Semaphore>,
    capacity: usize,
}

/// One connection's share of the descriptors. Keep it for as long as the connection is open.
pub struct ConnectionPermit {
    permit: OwnedSemaphorePermit,
    capacity: usize,
}

impl BoundedListener {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let capacity = (descriptors / DESCRIPTORS_PER_CONNECTION).clamp(1, MOST_CONNECTIONS) as usize;
        Ok(Self { socket: socket.listen(BACKLOG)?, room: Arc::new(Semaphore::new(capacity)), capacity })
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub async fn accept(&self) -> (TcpStream, ConnectionPermit) {
        let permit = self.room.clone().acquire_owned().await.expect("the semaphore is never closed");
        loop {
            if let Ok((stream, _)) = self.socket.accept().await {
                stream.set_nodelay(true).ok();
                return (stream, ConnectionPermit { permit, capacity: self.capacity });
            }
            tokio::time::sleep(PAUSE_AFTER_ERROR).await;
        }
    }
}

impl ConnectionPermit {
    /// Makes this the connection's last response if over half of the room is taken. Idle connections never fill it then.
    pub fn close_if_crowded<B>(&self, mut response: Response<B>) -> Response<B> {
        if 2 * self.permit.semaphore().available_permits() < self.capacity {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}
