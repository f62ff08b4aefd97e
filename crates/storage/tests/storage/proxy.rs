//! A TCP relay that can be slow, or go silent without closing anything.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;

#[derive(Default)]
pub struct Proxy {
    pub url: String,
    /// Added to every answer.
    pub delay_ms: AtomicU64,
    cut: AtomicBool,
    /// Connections from before the latest cut or healing stay silent for good.
    era: AtomicU64,
}

impl Proxy {
    pub async fn to(target: SocketAddr) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Arc::new(Self { url: format!("http://{}", listener.local_addr().unwrap()), ..Self::default() });
        let shared = proxy.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let Ok(far) = TcpStream::connect(target).await else { continue };
                near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
                let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
                tokio::spawn(shared.clone().relay(near_in, far_out, false));
                tokio::spawn(shared.clone().relay(far_in, near_out, true));
            }
        });
        proxy
    }

    pub fn set_cut(&self, cut: bool) {
        self.cut.store(cut, SeqCst);
        self.era.fetch_add(1, SeqCst);
    }

    async fn relay(self: Arc<Self>, mut from: OwnedReadHalf, mut to: OwnedWriteHalf, answers: bool) {
        let (queue, mut queued) = tokio::sync::mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
        tokio::spawn(async move {
            while let Some((due, bytes)) = queued.recv().await {
                tokio::time::sleep_until(due).await;
                let _ = to.write_all(&bytes).await;
            }
        });
        let (era, mut buffer) = (self.era.load(SeqCst), vec![0; 1 << 16]);
        while let Ok(len @ 1..) = from.read(&mut buffer).await {
            if !self.cut.load(SeqCst) && self.era.load(SeqCst) == era {
                let delay = Duration::from_millis(if answers { self.delay_ms.load(SeqCst) } else { 0 });
                let _ = queue.send((Instant::now() + delay, buffer[..len].to_vec()));
            }
        }
    }
}
