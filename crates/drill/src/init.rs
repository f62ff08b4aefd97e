//! Creates a drill's job with `instep init`, as an operator would.

use std::process::{Command, Stdio};
use std::time::Duration;

use instep_net::Security;
use tokio::time::{sleep, timeout};

use crate::watch;

/// The delays between tries, which double from the first to the longest.
const FIRST_DELAY: Duration = Duration::from_millis(25);
const LONGEST_DELAY: Duration = Duration::from_millis(400);

/// A job that has yet to be created.
pub struct NewJob {
    pub init: Command,
    /// The coordinators' addresses.
    pub coordinators: Vec<String>,
}

impl NewJob {
    /// Repeats `instep init` until it is accepted or the job is seen to exist.
    ///
    /// It must not go on beyond that, or it would create a second job after a fault has destroyed the ledger.
    pub async fn create(self, security: Security) {
        let mut init = tokio::process::Command::from(self.init);
        init.stdin(Stdio::null()).kill_on_drop(true);
        let mut delay = FIRST_DELAY;
        while !init.status().await.is_ok_and(|status| status.success()) {
            sleep(delay).await;
            delay = (2 * delay).min(LONGEST_DELAY);
            if has_job(&self.coordinators, &security).await {
                return;
            }
        }
    }
}

/// Another machine's `init` may have been first, or the answer to ours may have been lost.
async fn has_job(coordinators: &[String], security: &Security) -> bool {
    for address in coordinators {
        if let Ok(Some(status)) = timeout(watch::PATIENCE, watch::ask(address, security)).await {
            return status.job.is_some();
        }
    }
    false
}
