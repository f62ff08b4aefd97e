//! The receiving half of a connection.

use std::net::SocketAddr;

use bytes::{BufMut, Bytes};
use instep_protocol::frame::{HEADER_BYTES, Header};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::socket::Socket;
use crate::{Error, counters};

/// One read takes in many small frames. It is also the most of a payload that is ever copied.
const READ_BYTES: usize = 32 << 10;
/// The most that is allocated on a header's word alone: enough for any shard. Beyond it, room doubles as bytes arrive.
const TRUSTED_BYTES: usize = 16 << 20;

/// Reads frames. All progress is kept here and none in a future, which is what makes `recv` cancel-safe.
pub struct Reader {
    stream: Box<dyn AsyncRead + Send + Unpin>,
    local: SocketAddr,
    /// `None` if not on TCP.
    peer: Option<SocketAddr>,
    socket: Option<Socket>,
    /// TLS has checked every byte, so checksums are not.
    is_under_tls: bool,
    buffer: Vec<u8>,
    /// Where the next frame starts in `buffer`.
    start: usize,
    /// What has come of the payload of the frame at `start`, while the rest is read past the buffer.
    payload: Option<Vec<u8>>,
    received: u64,
}

impl Reader {
    pub(crate) fn new(
        stream: impl AsyncRead + Send + Unpin + 'static,
        local: SocketAddr,
        peer: Option<SocketAddr>,
        socket: Option<Socket>,
        is_under_tls: bool,
    ) -> Self {
        Self {
            stream: Box::new(stream),
            local,
            peer,
            socket,
            is_under_tls,
            buffer: Vec::new(),
            start: 0,
            payload: None,
            received: 0,
        }
    }

    /// Has the caller's runtime poll the connection from now on. Nobody may be waiting on it.
    pub fn move_to_this_runtime(&self) -> Result<(), Error> {
        Ok(self.socket.iter().try_for_each(Socket::move_to_this_runtime)?)
    }

    /// This end's address, which tells a host by what address the other end reaches it. `0.0.0.0:0` if not on TCP.
    pub fn local_addr(&self) -> SocketAddr {
        self.local
    }

    /// The other end's address. `None` if not on TCP.
    pub fn peer_addr(&self) -> Option<SocketAddr> {
        self.peer
    }

    /// How many bytes have been read so far, which tells a message that is slow to arrive from silence.
    pub(crate) fn received_bytes(&self) -> u64 {
        self.received
    }

    /// How many bytes have been read from the network, counting those of a TLS record that is not whole yet.
    pub fn wire_bytes(&self) -> u64 {
        self.socket.as_ref().map_or(self.received, Socket::bytes_read)
    }

    /// How much has arrived of the payload that an interrupted [`Self::recv`] was reading.
    pub fn payload_so_far(&self) -> usize {
        self.payload.as_ref().map_or(0, Vec::len)
    }

    /// Whether an interrupted [`Self::recv`] was reading a payload.
    pub fn is_in_payload(&self) -> bool {
        self.payload.is_some()
    }

    /// The next frame's head and payload. The payload is an allocation of its own. Cancel-safe.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<(T, Bytes), Error> {
        let outcome = self.next_frame().await;
        // Callers take any error for the end of the connection, which is routine. These are not.
        if let Err(error @ (Error::Frame(_) | Error::Decode(_))) = &outcome {
            let peer = self.peer.map_or("a local process".into(), |peer| peer.to_string());
            tracing::warn!("hung up on {peer}: {error}");
        }
        outcome
    }

    async fn next_frame<T: DeserializeOwned>(&mut self) -> Result<(T, Bytes), Error> {
        let header = loop {
            let unread = &self.buffer[self.start..];
            match Header::parse(unread)? {
                Some(header) if unread.len() >= HEADER_BYTES + header.head_len => break header,
                _ => self.fill().await?,
            }
        };
        let head = self.start + HEADER_BYTES..self.start + HEADER_BYTES + header.head_len;
        let mut end = head.end + header.payload_len;
        let payload = match self.buffer.get(head.end..end) {
            Some(buffered) => buffered.to_vec(),
            None => {
                end = self.buffer.len();
                self.read_payload(head.end, header.payload_len).await?
            }
        };
        self.start = end;
        let head = &self.buffer[head];
        if !self.is_under_tls {
            header.verify(head, &payload)?;
        }
        if self.peer.is_some() {
            counters::add_received(HEADER_BYTES + head.len() + payload.len());
        }
        Ok((instep_protocol::decode(head)?, payload.into()))
    }

    async fn fill(&mut self) -> Result<(), Error> {
        self.buffer.drain(..std::mem::take(&mut self.start));
        if self.buffer.is_empty() {
            // One huge head shouldn't hold its memory for as long as the connection lasts.
            self.buffer.shrink_to(2 * READ_BYTES);
        }
        self.buffer.reserve(READ_BYTES);
        let read = self.stream.read_buf(&mut self.buffer).await?;
        self.received += read as u64;
        if read == 0 { Err(Error::Closed) } else { Ok(()) }
    }

    /// Reads a payload of `len` bytes whose beginning is the rest of the buffer from `at`.
    async fn read_payload(&mut self, at: usize, len: usize) -> Result<Vec<u8>, Error> {
        let payload = self.payload.get_or_insert_with(|| {
            let mut payload = Vec::with_capacity(len.min(TRUSTED_BYTES));
            payload.extend_from_slice(&self.buffer[at..]);
            payload
        });
        while payload.len() < len {
            let missing = len - payload.len();
            if payload.len() == payload.capacity() {
                payload.reserve_exact(missing.min(payload.len()));
            }
            let read = self.stream.read_buf(&mut (&mut *payload).limit(missing)).await?;
            self.received += read as u64;
            if read == 0 {
                return Err(Error::Closed);
            }
        }
        Ok(self.payload.take().unwrap_or_default())
    }
}
