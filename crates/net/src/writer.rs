//! The sending half of a connection, and the frames that it sends.

use std::io::{self, IoSlice};
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::frame::{HEADER_BYTES, Header};
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{Error, Queue, Security, counters};

/// A frame is two slices, and Linux takes 1,024 in one write.
const BATCH_FRAMES: usize = 512;
/// A batch is freed only when all of it is written, so it is kept to about a socket's buffer.
const BATCH_BYTES: usize = 4 << 20;

/// A message, encoded and checksummed once. Clones share its bytes.
#[derive(Clone, Debug)]
pub struct Frame {
    /// The header and the head.
    prefix: Bytes,
    payload: Bytes,
    header: Header,
}

impl Frame {
    pub fn new(head: &impl Serialize, payload: Bytes) -> Self {
        Self::with_header(head, payload, Header::of)
    }

    /// A frame for connections with this security only. Under TLS that saves a pass over the payload.
    pub fn under(security: &Security, head: &impl Serialize, payload: Bytes) -> Self {
        Self::with_header(head, payload, if security.tls().is_some() { Header::without_checksum } else { Header::of })
    }

    fn with_header(head: &impl Serialize, payload: Bytes, header: fn(&[u8], &[u8]) -> Header) -> Self {
        let head = instep_protocol::encode(head);
        let header = header(&head, &payload);
        let mut prefix = Vec::with_capacity(HEADER_BYTES + head.len());
        prefix.extend_from_slice(&header.to_bytes());
        prefix.extend_from_slice(&head);
        Self { prefix: prefix.into(), payload, header }
    }

    /// A frame with no payload.
    pub fn of(head: &impl Serialize) -> Self {
        Self::new(head, Bytes::new())
    }

    /// Its size on the wire.
    pub fn bytes(&self) -> usize {
        self.prefix.len() + self.payload.len()
    }
}

/// Writes frames.
pub struct Writer {
    stream: Box<dyn AsyncWrite + Send + Unpin>,
    stall_limit: Option<Duration>,
    is_on_tcp: bool,
}

impl Writer {
    pub(crate) fn new(stream: impl AsyncWrite + Send + Unpin + 'static, is_on_tcp: bool) -> Self {
        Self { stream: Box::new(stream), stall_limit: None, is_on_tcp }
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
            counters::add_messages(frames.len());
        }
        let parts = frames.iter().flat_map(|frame| [&frame.prefix, &frame.payload]);
        let mut slices: Vec<_> = parts.filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)).collect();
        let mut rest = slices.as_mut_slice();
        while !rest.is_empty() {
            let write = self.stream.write_vectored(rest);
            let written = match self.stall_limit {
                Some(limit) => tokio::time::timeout(limit, write).await.map_err(io::Error::from)?,
                None => write.await,
            };
            match written? {
                0 => return Err(io::Error::from(io::ErrorKind::WriteZero).into()),
                written => IoSlice::advance_slices(&mut rest, written),
            }
        }
        let flush = self.stream.flush();
        match self.stall_limit {
            Some(limit) => Ok(tokio::time::timeout(limit, flush).await.map_err(io::Error::from)??),
            None => Ok(flush.await?),
        }
    }
}
