//! Repeating a request to the store, whose client tries each only once.

use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::transfer::{Failure, Retries};
use instep_storage::{Error, Result, Store};

/// Repeats a read while the store's failure may pass. The last error names the store.
pub async fn read_with_retries<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> Result<T> {
    let mut retries = Retries::default();
    loop {
        match read().await {
            Err(Error::Store { url, cause }) => {
                pause(&mut retries, cause).await.map_err(|cause| Error::Store { url, cause })?;
            }
            outcome => return outcome,
        }
    }
}

/// Repeats a request while the store's failure may pass, and returns the last answer.
pub async fn answer_with_retries(store: &Store, request: StoreRequest) -> StoreAnswer {
    let mut retries = Retries::default();
    loop {
        match store.answer(request.clone()).await {
            StoreAnswer::Failed(failure) => {
                if let Err(failure) = pause(&mut retries, failure).await {
                    return StoreAnswer::Failed(failure);
                }
            }
            answer => return answer,
        }
    }
}

/// Waits until a request that has failed may be repeated, or gives the failure back if it may not.
pub async fn pause(retries: &mut Retries, failure: Failure) -> std::result::Result<(), Failure> {
    tokio::time::sleep(retries.pause_after(failure.kind, instep_agent::random()).ok_or(failure)?).await;
    Ok(())
}
