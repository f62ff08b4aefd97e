//! A TCP socket that can move to another thread's runtime.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Clones are the same socket.
#[derive(Clone)]
pub(crate) struct Socket(Arc<Mutex<Inner>>);

struct Inner {
    /// `None` after a move that has failed.
    tcp: Option<TcpStream>,
    /// The bytes that have been handed to readers.
    read: u64,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> Self {
        Self(Arc::new(Mutex::new(Inner { tcp: Some(tcp), read: 0 })))
    }

    pub fn move_to_this_runtime(&self) -> io::Result<()> {
        let mut inner = self.lock();
        inner.tcp = inner.tcp.take().map(|tcp| TcpStream::from_std(tcp.into_std()?)).transpose()?;
        Ok(())
    }

    pub fn bytes_read(&self) -> u64 {
        self.lock().read
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn pinned(tcp: &mut Option<TcpStream>) -> io::Result<Pin<&mut TcpStream>> {
    tcp.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (mut inner, before) = (self.lock(), out.filled().len());
        let outcome = pinned(&mut inner.tcp)?.poll_read(cx, out);
        inner.read += (out.filled().len() - before) as u64;
        outcome
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, cx: &mut Context<'_>, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        pinned(&mut self.lock().tcp)?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        pinned(&mut self.lock().tcp)?.poll_shutdown(cx)
    }
}
