//! Tells a slow line from one that stands still, by whether bytes of tensors are coming in on it.
//!
//! Asking again for what is merely queued would put a second copy on a network that is too slow for the first.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use instep_net::{Error, Reader};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::lock;

/// When a connection last brought some of a payload.
#[derive(Clone, Default)]
pub struct Flow(Arc<Mutex<Option<Instant>>>);

impl Flow {
    /// As [`Reader::recv`]. Pings and requests don't count, or they could hide a lost chunk for ever.
    pub async fn recv<T: DeserializeOwned>(&self, reader: &mut Reader) -> Result<(T, Bytes), Error> {
        let (mut frame, mut woken) = (pin!(reader.recv()), false);
        poll_fn(|cx| {
            let outcome = frame.as_mut().poll(cx);
            let moved = match &outcome {
                Poll::Ready(frame) => frame.as_ref().is_ok_and(|(_, payload)| !payload.is_empty()),
                // Only bytes wake a reader, and these were not the whole frame.
                Poll::Pending => std::mem::replace(&mut woken, true),
            };
            if moved {
                *lock(&self.0) = Some(Instant::now());
            }
            outcome
        })
        .await
    }

    pub fn moved_within(&self, time: Duration) -> bool {
        lock(&self.0).is_some_and(|at| at.elapsed() < time)
    }

    pub fn is_closed(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::frame::Header;
    use tokio::io::AsyncWriteExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn part_of_a_payload_counts_and_a_bare_message_does_not() {
        const PAUSE: Duration = Duration::from_millis(20);
        let (near, mut far) = tokio::io::duplex(1 << 10);
        let ((mut reader, _), flow) = (instep_net::framed(near, tokio::io::sink()), Flow::default());
        let start = |payload: &[u8]| [&Header::of(&[7], payload).to_bytes()[..], &[7]].concat();
        let write = async {
            let laden = [start(&[1; 99]), vec![1; 50]].concat();
            for (bytes, counts) in [(start(&[]), false), (start(&[]), false), (laden, true)] {
                sleep(PAUSE).await;
                far.write_all(&bytes).await.unwrap();
                sleep(PAUSE).await;
                assert_eq!(flow.moved_within(Duration::MAX), counts);
            }
            sleep(2 * PAUSE).await;
            assert!(!flow.moved_within(PAUSE));
        };
        let listener = flow.clone();
        tokio::spawn(async move { while listener.recv::<u8>(&mut reader).await.is_ok() {} });
        write.await;
    }
}
