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
use instep_protocol::HostId;
use instep_reduce::Links;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::lock;

/// How the payloads on one connection are coming in.
#[derive(Clone, Default)]
pub struct Flow(Arc<Mutex<Arrivals>>);

#[derive(Default)]
struct Arrivals {
    /// When the connection last brought some of a payload.
    last: Option<Instant>,
    /// The rest of a payload has yet to come.
    is_busy: bool,
    /// The last wait between two reads of one payload.
    gap: Duration,
}

impl Flow {
    /// As [`Reader::recv`]. Pings and requests don't count, or they could hide a lost chunk for ever.
    pub async fn recv<T: DeserializeOwned>(&self, reader: &mut Reader) -> Result<(T, Bytes), Error> {
        poll_fn(|cx| {
            let before = reader.wire_bytes();
            // The reader keeps all progress, so each poll may use a new future.
            let outcome = pin!(reader.recv()).poll(cx);
            let moved = match &outcome {
                Poll::Ready(frame) => frame.as_ref().is_ok_and(|(_, payload)| !payload.is_empty()),
                // Being polled proves nothing, since the same task writes to the connection.
                Poll::Pending => reader.wire_bytes() > before,
            };
            let mut arrivals = lock(&self.0);
            if let Some(last) = arrivals.last.filter(|_| moved && arrivals.is_busy) {
                arrivals.gap = last.elapsed();
            }
            arrivals.is_busy = outcome.is_pending() && reader.is_in_payload();
            if moved {
                arrivals.last = Some(Instant::now());
            }
            outcome
        })
        .await
    }

    /// A payload that trickles in has not stalled until it has missed a few of its usual gaps.
    pub fn moved_within(&self, time: Duration) -> bool {
        let arrivals = lock(&self.0);
        let time = if arrivals.is_busy { time.max((4 * arrivals.gap).min(Links::TICK)) } else { time };
        arrivals.last.is_some_and(|at| at.elapsed() < time)
    }

    /// Whether part of a payload has come, so that anything else on this connection would wait behind the rest.
    pub fn is_busy(&self) -> bool {
        lock(&self.0).is_busy
    }
}

/// The peers whose payloads are arriving in any of a host's lanes. Each lane adds its own at every tick.
#[derive(Default)]
pub struct RecentSenders(Mutex<FxHashMap<HostId, Instant>>);

impl RecentSenders {
    const MEMORY: Duration = Links::TICK.saturating_mul(2);

    pub fn add(&self, peers: Vec<HostId>) {
        let (mut senders, now) = (lock(&self.0), Instant::now());
        senders.retain(|_, at| now - *at < Self::MEMORY);
        senders.extend(peers.into_iter().map(|peer| (peer, now)));
    }

    pub fn contains(&self, peer: HostId) -> bool {
        lock(&self.0).get(&peer).is_some_and(|at| at.elapsed() < Self::MEMORY)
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
                assert_eq!((flow.moved_within(Duration::MAX), flow.is_busy()), (counts, counts));
            }
            sleep(2 * PAUSE).await;
            assert!(!flow.moved_within(PAUSE));
        };
        let listener = flow.clone();
        tokio::spawn(async move { while listener.recv::<u8>(&mut reader).await.is_ok() {} });
        write.await;
    }

    #[tokio::test]
    async fn a_wake_up_without_bytes_does_not_count() {
        let (near, _far) = tokio::io::duplex(1 << 10);
        let ((mut reader, _), flow) = (instep_net::framed(near, tokio::io::sink()), Flow::default());
        let write = async {
            for _ in 0..3 {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            _ = flow.recv::<u8>(&mut reader) => panic!("nothing was sent"),
            () = write => assert!(!flow.moved_within(Duration::MAX)),
        }
    }
}
