//! Refuses an external store that holds another job. The drill would go on with that job, whose steps are in none of its
//! histories.
//!
//! On many machines, a job may be this drill's own, since another machine has begun or this one is rejoining. So each
//! machine that may create the job first marks the store with the drill's start time. A job without that mark is another.

use std::time::{Duration, Instant};

use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_storage::Store;

/// How long a machine tries to mark a store that fails.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// This machine's part in a drill on many machines.
pub struct Share {
    pub start_at: f64,
    pub may_create_job: bool,
}

/// `share` is `None` for a drill on one machine.
pub fn check(url: &str, share: Option<Share>) -> Result<(), String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(|it| it.to_string())?;
    let is_used = runtime.block_on(is_used(url, share));
    runtime.shutdown_background();
    if is_used? {
        return Err("--store holds a job already\nhint: give every drill an empty folder or prefix".to_owned());
    }
    Ok(())
}

async fn is_used(url: &str, share: Option<Share>) -> Result<bool, String> {
    let store = Store::open(url).map_err(|error| error.to_string())?;
    let mark = share.as_ref().map(|share| format!("drill-{}", share.start_at));
    let Some(mark) = mark.as_deref().filter(|_| share.is_some_and(|share| share.may_create_job)) else {
        // A store that doesn't exist yet can't be listed. Any other failure will be the coordinators' to report.
        return Ok(holds_another_job(&store, mark.as_deref()).await.unwrap_or(false));
    };
    let began = Instant::now();
    loop {
        match mark_unless_used(&store, mark).await {
            Err(_) if began.elapsed() < PATIENCE => tokio::time::sleep(RETRY_PAUSE).await,
            outcome => return outcome,
        }
    }
}

/// Returns whether it is used.
async fn mark_unless_used(store: &Store, mark: &str) -> Result<bool, String> {
    match store.answer(StoreRequest::Prepare).await {
        StoreAnswer::Unsuitable(why) => return Err(why),
        StoreAnswer::Failed(why) => return Err(format!("--store fails: {why}")),
        _ => {}
    }
    if holds_another_job(store, Some(mark)).await? {
        return Ok(true);
    }
    store.put_mark(mark).await.map_err(|error| error.to_string())?;
    Ok(false)
}

/// The job is looked for first, since our own is created only after the mark.
async fn holds_another_job(store: &Store, mark: Option<&str>) -> Result<bool, String> {
    let has_job = store.newest_record().await.map_err(|error| error.to_string())?.is_some();
    match mark {
        Some(mark) if has_job => Ok(!store.has_mark(mark).await.map_err(|error| error.to_string())?),
        _ => Ok(has_job),
    }
}
