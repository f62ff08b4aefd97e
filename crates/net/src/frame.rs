//! A message that is ready to be sent.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::frame::{HEADER_BYTES, Header};
use serde::Serialize;

use crate::Security;

/// A message, encoded and checksummed once. Clones share its bytes.
#[derive(Clone)]
pub struct Frame {
    /// The header and the head.
    pub(crate) prefix: Bytes,
    pub(crate) payload: Bytes,
    pub(crate) header: Header,
    /// Of a borrowed payload. It is asked once all of that has been read, and its answer follows as one more byte.
    pub(crate) is_intact: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

impl Frame {
    pub fn new(head: &impl Serialize, payload: Bytes) -> Self {
        Self::with_header(head, payload, Header::of)
    }

    /// A frame for connections with this security only. Under TLS that saves a pass over the payload.
    pub fn under(security: &Security, head: &impl Serialize, payload: Bytes) -> Self {
        Self::with_header(head, payload, if security.tls().is_some() { Header::without_checksum } else { Header::of })
    }

    /// As [`Self::under`], for a payload that its owner may overwrite before it is sent. `is_intact` must have turned
    /// false by then, for good. The receiver passes what it gets to [`Self::intact`].
    pub fn borrowing(
        security: &Security,
        head: &impl Serialize,
        payload: Bytes,
        is_intact: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        if security.tls().is_none() {
            // The checksum must be of the very bytes that are sent.
            let mut copy = Vec::with_capacity(payload.len() + 1);
            copy.extend_from_slice(&payload);
            copy.push(is_intact().into());
            return Self::new(head, copy.into());
        }
        let header = |head: &[u8], payload: &[u8]| {
            let mut header = Header::without_checksum(head, payload);
            header.payload_len += 1;
            header
        };
        Self { is_intact: Some(Arc::new(is_intact)), ..Self::with_header(head, payload, header) }
    }

    /// The payload that was given to [`Self::borrowing`], or `None` if it may have been overwritten.
    pub fn intact(mut received: Bytes) -> Option<Bytes> {
        received.last().filter(|verdict| **verdict == 1)?;
        received.truncate(received.len() - 1);
        Some(received)
    }

    fn with_header(head: &impl Serialize, payload: Bytes, header: fn(&[u8], &[u8]) -> Header) -> Self {
        let head = instep_protocol::encode(head);
        let header = header(&head, &payload);
        let mut prefix = Vec::with_capacity(HEADER_BYTES + head.len());
        prefix.extend_from_slice(&header.to_bytes());
        prefix.extend_from_slice(&head);
        Self { prefix: prefix.into(), payload, header, is_intact: None }
    }

    /// A frame with no payload.
    pub fn of(head: &impl Serialize) -> Self {
        Self::new(head, Bytes::new())
    }

    /// Its size on the wire.
    pub fn bytes(&self) -> usize {
        self.prefix.len() + self.header.payload_len
    }
}

impl fmt::Debug for Frame {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Frame").field("header", &self.header).finish_non_exhaustive()
    }
}
