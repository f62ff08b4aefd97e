//! A TCP socket that reads ahead, and that can move to another thread's runtime.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// rustls asks for 4 KiB at a time. The buffer doubles whenever a read fills it, so a quiet connection keeps a small one.
const LEAST_BUFFER: usize = 8 << 10;
const MOST_BUFFER: usize = 256 << 10;

/// Clones are the same socket.
#[derive(Clone)]
pub(crate) struct Socket(Arc<Mutex<Inner>>);

struct Inner {
    /// `None` after a move that has failed.
    tcp: Option<TcpStream>,
    buffer: Vec<u8>,
    unread: std::ops::Range<usize>,
    /// The bytes that have been handed to readers.
    read: u64,
    /// See [`Socket::corked`].
    is_corked: bool,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> Self {
        Self(Arc::new(Mutex::new(Inner {
            tcp: Some(tcp),
            buffer: Vec::new(),
            unread: 0..0,
            read: 0,
            is_corked: false,
        })))
    }

    pub fn move_to_this_runtime(&self) -> io::Result<()> {
        let mut inner = self.lock();
        inner.tcp = inner.tcp.take().map(|tcp| TcpStream::from_std(tcp.into_std()?)).transpose()?;
        Ok(())
    }

    pub fn bytes_read(&self) -> u64 {
        self.lock().read
    }

    /// Calls `write` while the socket takes no bytes, so that TLS keeps its records for one later system call.
    /// A write that is pending for that reason wakes nobody.
    pub fn corked<T>(&self, write: impl FnOnce() -> T) -> T {
        self.lock().is_corked = true;
        let outcome = write();
        self.lock().is_corked = false;
        outcome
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
        let outcome = inner.poll_read(cx, out);
        inner.read += (out.filled().len() - before) as u64;
        outcome
    }
}

impl Inner {
    fn poll_read(&mut self, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { tcp, buffer, unread, .. } = self;
        if unread.start == unread.end {
            if out.remaining() >= buffer.len().max(LEAST_BUFFER) {
                return pinned(tcp)?.poll_read(cx, out);
            }
            if unread.end == buffer.len() {
                buffer.resize((2 * buffer.len()).clamp(LEAST_BUFFER, MOST_BUFFER), 0);
            }
            let mut room = ReadBuf::new(buffer);
            ready!(pinned(tcp)?.poll_read(cx, &mut room))?;
            *unread = 0..room.filled().len();
        }
        let len = unread.len().min(out.remaining());
        out.put_slice(&buffer[unread.start..][..len]);
        unread.start += len;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, cx: &mut Context<'_>, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let mut inner = self.lock();
        if inner.is_corked { Poll::Pending } else { pinned(&mut inner.tcp)?.poll_write_vectored(cx, slices) }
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
