//! Sending one request to a store, by the rules of [`instep_protocol::transfer`]: it may be hedged, it is given up only
//! when it stalls, and after a SlowDown it may have to wait for its turn.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use instep_protocol::transfer::{Failure, FailureKind, Kind, Throttle, Timing};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::backend::{Answer, classify};
use super::progress::{Meter, Progress};
use crate::lock;

/// A request that waits for its turn looks again this often, since the limit also lapses with time.
const LOOK_AGAIN: Duration = Duration::from_secs(1);

/// What the requests of one process to one store share.
pub struct Requests {
    origin: Instant,
    timings: Mutex<BTreeMap<Kind, Timing>>,
    throttle: Mutex<Throttle>,
    /// Held by the first of the requests that wait for their turn.
    queue: tokio::sync::Mutex<()>,
    released: Notify,
}

/// Calls a function when it is dropped, which a future may be at any point.
struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}

impl Requests {
    pub fn new() -> Self {
        Self {
            origin: Instant::now(),
            timings: Mutex::default(),
            throttle: Mutex::default(),
            queue: tokio::sync::Mutex::default(),
            released: Notify::new(),
        }
    }

    /// Calls `copy` once, and again whenever the request is to be hedged. The first copy to succeed counts.
    pub async fn send<T, F>(&self, kind: Kind, meter: Option<Meter>, copy: impl Fn() -> F) -> Answer<T>
    where
        F: Future<Output = Answer<T>>,
    {
        let transfer = self.with_timing(kind, |timing| timing.begin(self.origin.elapsed()));
        let progress = Progress::new(transfer, self.origin, meter);
        let _end = OnDrop(|| progress.end());
        let timed = || {
            let (sent, copy) = (Instant::now(), progress.scope(copy()));
            async move { (copy.await, sent.elapsed()) }
        };
        let mut copies = FuturesUnordered::from_iter([timed()]);
        loop {
            let transfer = progress.transfer().clone();
            let due = transfer.hedge_at().map_or(transfer.stalls_at(), |at| at.min(transfer.stalls_at()));
            let answered = tokio::select! {
                biased;
                answered = copies.next() => answered,
                () = sleep_until(self.origin + due) => None,
            };
            let (now, transfer) = (self.origin.elapsed(), progress.transfer().clone());
            match answered {
                Some((Ok(answer), took)) => {
                    self.with_timing(kind, |timing| timing.handle_done(now, &transfer, took));
                    return Ok(answer);
                }
                Some((Err(error), _)) if copies.is_empty() => return Err(error),
                Some((Err(_), _)) => progress.transfer().handle_error(),
                None if now >= transfer.stalls_at() && progress.transfer().wait_longer() => copies.push(timed()),
                None if now >= transfer.stalls_at() => {
                    self.with_timing(kind, |timing| timing.handle_stalled(&transfer));
                    let message = format!("no answer in {} s", transfer.silence(now).as_secs());
                    return Err(Failure::new(FailureKind::Stalled, message).into());
                }
                None if transfer.hedge_at().is_some_and(|at| now >= at) => {
                    progress.transfer().handle_hedged(now);
                    copies.push(timed());
                }
                None => {}
            }
        }
    }

    /// Runs a put or a get of data when its turn has come.
    pub async fn throttled<T>(&self, request: impl Future<Output = Answer<T>>) -> Result<T, Failure> {
        let first_in_queue = self.queue.lock().await;
        while !lock(&self.throttle).admit(self.origin.elapsed()) {
            timeout(LOOK_AGAIN, pin!(self.released.notified())).await.ok();
        }
        let _release = OnDrop(|| {
            lock(&self.throttle).release();
            self.released.notify_one();
        });
        drop(first_in_queue);
        let answer = request.await.map_err(classify);
        let is_slow_down = answer.as_ref().is_err_and(|failure| failure.kind == FailureKind::SlowDown);
        lock(&self.throttle).handle_answer(self.origin.elapsed(), is_slow_down);
        answer
    }

    fn with_timing<T>(&self, kind: Kind, change: impl FnOnce(&mut Timing) -> T) -> T {
        change(lock(&self.timings).entry(kind).or_insert_with(|| Timing::new(kind)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use instep_protocol::transfer::STALL;
    use tokio::time::sleep;

    use super::*;

    /// Sends a request whose first copy moves for so long, and then ends or hangs. Returns the copies that were sent.
    async fn send(kind: Kind, moves_for: Duration, hangs: bool) -> Result<u32, Failure> {
        let copies = AtomicU32::new(0);
        let copy = async || {
            if copies.fetch_add(1, Relaxed) == 0 {
                for _ in 0..moves_for.as_millis() / 100 {
                    sleep(Duration::from_millis(100)).await;
                    Progress::current().unwrap().moved(1);
                }
                if hangs {
                    std::future::pending::<()>().await;
                }
            }
            Ok(())
        };
        Requests::new().send(kind, None, copy).await.map_err(classify)?;
        Ok(copies.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_is_doubled_only_if_it_is_small_and_silent_and_given_up_only_if_it_stalls() {
        let ten_minutes = Duration::from_secs(600);
        assert_eq!(send(Kind::put(1 << 20), ten_minutes, false).await, Ok(1));
        assert_eq!(send(Kind::LargeGet, ten_minutes, false).await, Ok(1));

        let start = Instant::now();
        assert_eq!(send(Kind::Listing, Duration::ZERO, true).await, Ok(2));
        assert!(start.elapsed() < Duration::from_secs(2));

        let start = Instant::now();
        assert_eq!(send(Kind::LargePut, ten_minutes, true).await.unwrap_err().kind, FailureKind::Stalled);
        assert_eq!(start.elapsed().as_secs(), (ten_minutes + STALL).as_secs());
    }

    /// Repeats a request that stalls, as a job does.
    async fn wait_for_a_first_byte(delay: Duration) {
        let requests = Requests::new();
        let copy = async || {
            sleep(delay).await;
            Ok(())
        };
        for _ in 0..100 {
            if requests.send(Kind::get(0), None, copy).await.is_ok() {
                return;
            }
        }
        panic!("every try was given up");
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_byte_may_take_over_a_minute() {
        wait_for_a_first_byte(Duration::from_secs(79)).await;
    }

    /// An open bug: journal/bugs/slow-first-byte.md.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "every try was given up")]
    async fn a_first_byte_may_take_any_time() {
        wait_for_a_first_byte(Duration::from_secs(81)).await;
    }
}
