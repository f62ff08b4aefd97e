//! The one loop that repeats a request to a store or a bucket. The outermost layer that can repeat it owns the patience.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use instep_protocol::coordinator::StoreAnswer;
use instep_protocol::transfer::{Failure, FailureKind, Retries, backoff};
use tokio::time::{Instant, sleep};

use crate::{Error, files};

const LONGEST_OUTAGE: Duration = Duration::from_secs(600);
/// A shorter outage is not worth a warning.
const WARN_AFTER: Duration = Duration::from_secs(2);
const WARN_EVERY_S: u64 = 30;

/// For how long a request that fails is repeated. A refusal, such as that of wrong keys, is reported at once in both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// As [`Retries`] says, for work that a leader or an outer loop will order again.
    Briefly,
    /// For work that nobody will order again. It waits for a server that is away, and says so on stderr.
    ThroughOutages,
}

/// What a request comes back with.
pub trait Outcome {
    /// `None` for an answer, and for an error that is not the server's.
    fn failure(&self) -> Option<&Failure>;
}

impl<T> Outcome for Result<T, Failure> {
    fn failure(&self) -> Option<&Failure> {
        self.as_ref().err()
    }
}

impl<T> Outcome for Result<T, Error> {
    fn failure(&self) -> Option<&Failure> {
        if let Err(Error::Store { cause, .. }) = self { Some(cause) } else { None }
    }
}

impl Outcome for StoreAnswer {
    fn failure(&self) -> Option<&Failure> {
        if let Self::Failed(failure) = self { Some(failure) } else { None }
    }
}

impl Retry {
    /// Returns the last outcome. A warning calls the server `name`.
    pub(crate) async fn repeat<F: Future<Output: Outcome>>(
        self,
        name: &str,
        mut request: impl FnMut() -> F,
    ) -> F::Output {
        let (mut retries, mut waits, mut first_failure) = (Retries::default(), 0, None);
        loop {
            let outcome = request().await;
            let Some(failure) = outcome.failure() else { return outcome };
            let failing = first_failure.get_or_insert_with(Instant::now).elapsed();
            let may_pass = matches!(failure.kind, FailureKind::Outage | FailureKind::SlowDown | FailureKind::Stalled);
            let pause = if self == Self::ThroughOutages && may_pass {
                if failing >= WARN_AFTER {
                    warn(name, failure);
                }
                waits += 1;
                (failing < LONGEST_OUTAGE).then(|| backoff(waits, files::random()))
            } else {
                retries.pause_after(failure.kind, files::random())
            };
            let Some(pause) = pause else { return outcome };
            drop(outcome);
            sleep(pause).await;
        }
    }
}

/// One warning serves all the requests of a process. It takes no lock, since a loader's process may fork at any time.
fn warn(name: &str, failure: &Failure) {
    static LAST: AtomicU64 = AtomicU64::new(0);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    if LAST.fetch_update(Relaxed, Relaxed, |last| (now.abs_diff(last) >= WARN_EVERY_S).then_some(now)).is_ok() {
        let minutes = LONGEST_OUTAGE.as_secs() / 60;
        eprintln!("warning: waiting up to {minutes} minutes for {name}: {failure}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The whole seconds for which a request that always fails in this way is repeated.
    async fn patience(retry: Retry, kind: FailureKind) -> u64 {
        let began = Instant::now();
        assert!(retry.repeat("a bucket", async || Err::<(), _>(Failure::new(kind, "no"))).await.is_err());
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_failure_that_may_pass_is_waited_for_and_only_if_nobody_will_order_the_work_again() {
        for kind in [FailureKind::Outage, FailureKind::SlowDown, FailureKind::Stalled] {
            assert!((600..603).contains(&patience(Retry::ThroughOutages, kind).await), "{kind:?}");
        }
        for kind in [FailureKind::Other, FailureKind::NoStore, FailureKind::Full, FailureKind::OtherVersion] {
            assert_eq!(patience(Retry::ThroughOutages, kind).await, 0, "{kind:?}");
        }
        assert_eq!(patience(Retry::Briefly, FailureKind::Outage).await, 0);
    }
}
