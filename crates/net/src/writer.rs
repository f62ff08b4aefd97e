//! The sending half of a connection.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::iter::once;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::socket::Socket;
use crate::{Error, Frame, Queue, counters};

/// A frame is two slices, and Linux takes 1,024 in one write.
const BATCH_FRAMES: usize = 512;
/// A batch is freed only when all of it is written, so it is kept to about a socket's buffer.
const BATCH_BYTES: usize = 4 << 20;

/// Writes frames.
pub struct Writer {
    stream: Box<dyn AsyncWrite + Send + Unpin>,
    stall_limit: Option<Duration>,
    is_on_tcp: bool,
    /// The socket beneath the stream, if that is TLS.
    under_tls: Option<Socket>,
}

impl Writer {
    pub(crate) fn new(
        stream: impl AsyncWrite + Send + Unpin + 'static,
        is_on_tcp: bool,
        under_tls: Option<Socket>,
    ) -> Self {
        Self { stream: Box::new(stream), stall_limit: None, is_on_tcp, under_tls }
    }

    /// From now on a send fails if the connection takes none of its bytes for this long.
    pub fn give_up_after(&mut self, stall: Duration) {
        self.stall_limit = Some(stall);
    }

    /// Writes and flushes one frame. If this is cancelled, part of it may have gone: drop the connection.
    pub async fn send(&mut self, frame: Frame) -> Result<(), Error> {
        self.write(&[frame]).await
    }

    /// Writes whatever is pushed, many frames to a system call, until the last outbox is dropped or a write fails.
    pub async fn drain(mut self, mut queue: Queue) -> Result<(), Error> {
        let mut batch = Vec::new();
        while let Some(first) = queue.next().await {
            let mut bytes = first.bytes();
            batch.push(first);
            while batch.len() < BATCH_FRAMES
                && bytes < BATCH_BYTES
                && let Some(frame) = queue.next_now()
            {
                bytes += frame.bytes();
                batch.push(frame);
            }
            self.write(&batch).await?;
            batch.clear();
            queue.written(bytes);
        }
        Ok(self.stream.shutdown().await?)
    }

    async fn write(&mut self, frames: &[Frame]) -> Result<(), Error> {
        frames.iter().try_for_each(|frame| frame.header.check_lengths())?;
        if self.is_on_tcp {
            counters::add_sent(frames);
        }
        let mut verdict: &[u8] = &[];
        for run in frames.split_inclusive(|frame| frame.is_intact.is_some()) {
            let is_intact = run.last().and_then(|frame| frame.is_intact.as_ref());
            let parts = run.iter().flat_map(|frame| [&frame.prefix[..], &frame.payload[..]]);
            self.write_parts(once(verdict).chain(parts), is_intact.is_some()).await?;
            verdict = is_intact.map_or(&[], |is_intact| if is_intact() { &[1] } else { &[0] });
        }
        self.write_parts(once(verdict), false).await?;
        Ok(within(self.stall_limit, self.stream.flush()).await?)
    }

    /// If more `follows` at once, the records wait for that, which saves a system call and the receiver's wake-up.
    async fn write_parts(&mut self, parts: impl Iterator<Item = &[u8]>, follows: bool) -> io::Result<()> {
        let mut slices = Vec::from_iter(parts.filter(|part| !part.is_empty()).map(IoSlice::new));
        let mut rest = slices.as_mut_slice();
        let under_tls = self.under_tls.as_ref().filter(|_| follows);
        while !rest.is_empty() {
            let write = poll_fn(|cx| {
                let mut write = || Pin::new(&mut self.stream).poll_write_vectored(cx, rest);
                under_tls.map(|socket| socket.corked(&mut write)).filter(Poll::is_ready).unwrap_or_else(write)
            });
            match within(self.stall_limit, write).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut rest, written),
            }
        }
        Ok(())
    }
}

async fn within<T>(limit: Option<Duration>, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    match limit {
        Some(limit) => tokio::time::timeout(limit, work).await?,
        None => work.await,
    }
}
