//! Fetching keys or tokens in a task of its own, which outlives the request that needed them.
//!
//! Every source renews its keys minutes before they expire. So while it is slow or fails, requests go on with the last ones.
//! If the store refuses those, the client is built anew, and has none to fall back on.

use std::fmt::Debug;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use instep_protocol::transfer::STALL;
use object_store::CredentialProvider;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout, timeout_at};

use super::Signing;
use crate::lock;
use crate::store::progress::Progress;

/// How long a fetch is waited for when there are earlier keys to fall back on.
const FRESH_WAIT: Duration = Duration::from_millis(250);
/// A fetch may hang, so it is given up after this long. The next one gets twice the time.
const FIRST_LIMIT: Duration = STALL.saturating_mul(2);

type Source<T> = Arc<dyn CredentialProvider<Credential = T>>;

#[derive(Debug)]
pub struct Renewal<T> {
    source: Source<T>,
    signing: Weak<Signing>,
    state: Arc<Mutex<State<Arc<T>>>>,
}

#[derive(Debug)]
struct State<K> {
    last_keys: Option<K>,
    fetch: Option<Fetch<K>>,
    limit: Duration,
}

#[derive(Clone, Debug)]
struct Fetch<K> {
    began: Instant,
    task: AbortHandle,
    outcome: Shared<BoxFuture<'static, Result<K, String>>>,
}

impl<T: Debug + Send + Sync + 'static> Renewal<T> {
    pub fn wrap(source: Source<T>, signing: &Arc<Signing>) -> Source<T> {
        let state = Arc::new(Mutex::new(State { last_keys: None, fetch: None, limit: FIRST_LIMIT }));
        Arc::new(Self { source, signing: Arc::downgrade(signing), state })
    }

    /// The fetch that is running, or else a new one. The source has a cache, so most end at once.
    fn fetch(&self) -> Fetch<Arc<T>> {
        let mut state = lock(&self.state);
        state.fetch.take_if(|fetch| fetch.task.is_finished());
        let limit = state.limit;
        state.fetch.get_or_insert_with(|| self.begin_fetch(limit)).clone()
    }

    fn begin_fetch(&self, limit: Duration) -> Fetch<Arc<T>> {
        let (source, signing, state) = (self.source.clone(), self.signing.clone(), self.state.clone());
        let task = tokio::spawn(async move {
            let fetched = timeout(limit, source.get_credential()).await;
            let mut state = lock(&state);
            match fetched {
                Ok(Ok(keys)) => Ok(state.last_keys.insert(keys).clone()),
                Ok(Err(error)) => {
                    // The source was chosen when the client was built. A file with keys may have come since.
                    if let Some(signing) = signing.upgrade().filter(|_| state.last_keys.is_none()) {
                        signing.doubt_keys();
                    }
                    Err(error.to_string())
                }
                Err(_) => {
                    state.limit = limit.saturating_mul(2);
                    Err(format!("the source of the keys gave no answer in {} s", limit.as_secs()))
                }
            }
        });
        Fetch {
            began: Instant::now(),
            task: task.abort_handle(),
            outcome: task.map(|ended| ended.map_err(|error| error.to_string())?).boxed().shared(),
        }
    }
}

#[async_trait::async_trait]
impl<T: Debug + Send + Sync + 'static> CredentialProvider for Renewal<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let last_keys = lock(&self.state).last_keys.clone();
        let Fetch { began, mut outcome, .. } = self.fetch();
        if let Some(last_keys) = last_keys {
            return Ok(timeout_at(began + FRESH_WAIT, outcome).await.ok().and_then(Result::ok).unwrap_or(last_keys));
        }
        loop {
            if let Ok(fetched) = timeout(STALL / 2, &mut outcome).await {
                return fetched.map_err(|why| object_store::Error::Generic { store: "credential", source: why.into() });
            }
            // The store has not been asked yet, so this wait is not its silence.
            Progress::current().inspect(|progress| progress.moved(0));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    /// Takes a minute to give the number of times that it has been asked.
    #[derive(Debug, Default)]
    struct Slow(AtomicU32);

    #[async_trait::async_trait]
    impl CredentialProvider for Slow {
        type Credential = u32;

        async fn get_credential(&self) -> object_store::Result<Arc<u32>> {
            let number = self.0.fetch_add(1, Relaxed) + 1;
            tokio::time::sleep(Duration::from_secs(60)).await;
            Ok(number.into())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_source_gets_more_time_and_the_last_keys_serve_meanwhile() {
        let keys = Renewal::wrap(Arc::new(Slow::default()), &Arc::default());
        for expected in [None, None, Some(3), Some(3), Some(3)] {
            assert_eq!(keys.get_credential().await.ok().map(|number| *number), expected);
        }
        tokio::time::sleep(Duration::from_secs(61)).await;
        assert_eq!(*keys.get_credential().await.unwrap(), 4);
    }
}
