//! The store's bandwidth: the most that one connection carries, and that all do together, in both directions.

use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use tokio::time::{Instant, Sleep, sleep_until};

use super::lock;

/// A timer that fires this late costs no bandwidth.
const SLACK: Duration = Duration::from_millis(10);
/// Connections take turns with a millisecond of the whole bandwidth each, within these bounds.
const TURN_BYTES: (usize, usize) = (4 << 10, 256 << 10);

/// A line that carries so many bytes a second.
struct Line {
    rate: f64,
    busy_until: Instant,
}

impl Line {
    fn new(megabytes_per_s: f64) -> Self {
        Self { rate: megabytes_per_s * 1e6, busy_until: Instant::now() }
    }

    /// Queues these bytes, and returns when they will have passed.
    fn reserve(&mut self, bytes: usize) -> Instant {
        let start = self.busy_until.max(Instant::now() - SLACK);
        self.busy_until = start + Duration::from_secs_f64(bytes as f64 / self.rate);
        self.busy_until
    }
}

/// The limits of `fleet.store_mb_s`.
pub struct Bandwidth {
    connection_mb_s: f64,
    shared: Arc<Mutex<Line>>,
    turn_bytes: usize,
}

impl Bandwidth {
    /// `None` stands for no limit.
    pub fn new(store_mb_s: Option<[f64; 2]>) -> Option<Self> {
        let [connection_mb_s, total_mb_s] = store_mb_s.filter(|[connection, _]| *connection > 0.0)?;
        let turn_bytes = ((total_mb_s * 1e3) as usize).clamp(TURN_BYTES.0, TURN_BYTES.1);
        Some(Self { connection_mb_s, shared: Arc::new(Mutex::new(Line::new(total_mb_s))), turn_bytes })
    }
}

/// The limits on one body. A connection has one request at a time, so a body's own line stands for the connection's.
struct Limits {
    own: Line,
    shared: Arc<Mutex<Line>>,
    turn_bytes: usize,
}

/// The body of a request or of a response, whose bytes come no faster than the bandwidth allows.
pub struct Paced<B> {
    body: B,
    limits: Option<Limits>,
    /// What has been taken from `body`, and not passed on.
    waiting: Bytes,
    /// Ends when the next turn's bytes have passed.
    turn: Option<Pin<Box<Sleep>>>,
}

impl<B> Paced<B> {
    pub fn new(body: B, bandwidth: Option<&Bandwidth>) -> Self {
        let limits = bandwidth.map(|it| Limits {
            own: Line::new(it.connection_mb_s),
            shared: it.shared.clone(),
            turn_bytes: it.turn_bytes,
        });
        Self { body, limits, waiting: Bytes::new(), turn: None }
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for Paced<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let Self { body, limits, waiting, turn } = self.get_mut();
        let Some(limits) = limits else { return Pin::new(body).poll_frame(cx) };
        while waiting.is_empty() {
            let Some(frame) = ready!(Pin::new(&mut *body).poll_frame(cx)) else { return Poll::Ready(None) };
            // S3 has no use for trailers here.
            *waiting = frame?.into_data().unwrap_or_default();
        }
        let bytes = waiting.len().min(limits.turn_bytes);
        let reserve = || Box::pin(sleep_until(limits.own.reserve(bytes).max(lock(&limits.shared).reserve(bytes))));
        let sleep = turn.get_or_insert_with(reserve);
        // Tokio would round a time that has passed up to its next millisecond.
        if sleep.deadline() > Instant::now() {
            ready!(sleep.as_mut().poll(cx));
        }
        *turn = None;
        Poll::Ready(Some(Ok(Frame::data(waiting.split_to(bytes)))))
    }

    fn is_end_stream(&self) -> bool {
        self.waiting.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact.map_or_else(SizeHint::default, |rest| SizeHint::with_exact(rest + self.waiting.len() as u64))
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::{BodyExt, Full};
    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn few_connections_get_their_own_rate_and_many_share_the_whole() {
        for (connections, expected_ms) in [(1, 500), (3, 500), (12, 2_000)] {
            let (bandwidth, start) = (Bandwidth::new(Some([2.0, 6.0])), Instant::now());
            let body = |_| Paced::new(Full::new(Bytes::from(vec![7; 1_000_000])), bandwidth.as_ref()).collect();
            for body in JoinSet::from_iter((0..connections).map(body)).join_all().await {
                assert!(body.unwrap().to_bytes() == vec![7; 1_000_000]);
            }
            assert!(start.elapsed().as_millis().abs_diff(expected_ms) <= 2, "{connections}: {:?}", start.elapsed());
        }
    }
}
