//! Asking a running job to keep the snapshot that is being exported or forked.
//!
//! The hold is renewed only when more bytes have arrived, so it expires if the export hangs, dies or loses its source.

use std::time::Duration;

use instep_agent::fetch::Fetcher;
use instep_coordinator::Client;
use instep_protocol::message::{Answer, Command};
use instep_protocol::piece::ExportHold;
use instep_storage::Store;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

/// The leader lets a hold go after 15 s without a renewal.
const RENEW_EVERY: Duration = Duration::from_secs(2);
/// Taking a hold out of the store is only a courtesy, and must not hold up the result.
const REMOVAL: Duration = Duration::from_secs(2);

/// The way by which the leader hears of the hold.
#[derive(Clone)]
pub enum Route {
    Coordinators(Vec<String>, Box<Client>),
    Store(Store),
    /// Hosts' directories need none: what is open for reading is never overwritten.
    None,
}

impl Route {
    /// The store, if the job is read from that and not through its leader.
    pub fn store(&self) -> Option<&Store> {
        if let Self::Store(store) = self { Some(store) } else { None }
    }
}

pub struct Hold {
    route: Route,
    hold: ExportHold,
    /// The last one that has arrived.
    placed: Option<ExportHold>,
    /// Why the first could not be placed, if none has been.
    pub refusal: Option<String>,
}

impl Hold {
    pub fn new(route: Route, hold: ExportHold) -> Self {
        Self { route, hold, placed: None, refusal: None }
    }

    /// Has the hold in place while `read` runs.
    pub async fn during<T>(&mut self, fetcher: &Fetcher, read: impl Future<Output = T>) -> T {
        let (has_ended, mut outcome) = (Notify::new(), None);
        let read_and_linger = async {
            outcome = Some(read.await);
            has_ended.notify_one();
            // A put that was cut off would leave its draft in the store.
            sleep(REMOVAL).await;
        };
        tokio::select! {
            () = read_and_linger => {}
            () = self.keep(fetcher, &has_ended) => {}
        }
        self.release().await;
        outcome.expect("both end only after the reading")
    }

    /// Places the hold, and renews it whenever the fetcher has moved on.
    async fn keep(&mut self, fetcher: &Fetcher, has_ended: &Notify) {
        loop {
            self.hold.bytes_read = fetcher.bytes_fetched();
            if self.placed != Some(self.hold) {
                match self.send().await {
                    Ok(()) => (self.placed, self.refusal) = (Some(self.hold), None),
                    Err(error) if self.placed.is_none() => self.refusal = Some(error.to_string()),
                    Err(_) => {}
                }
            }
            if timeout(RENEW_EVERY, has_ended.notified()).await.is_ok() {
                return;
            }
        }
    }

    async fn send(&self) -> anyhow::Result<()> {
        match &self.route {
            Route::Coordinators(addresses, client) => match client.ask(addresses, &Command::Hold(self.hold)).await? {
                Answer::Refused(why) => anyhow::bail!(why),
                _ => Ok(()),
            },
            Route::Store(store) => Ok(store.put_hold(self.hold, self.placed).await?),
            Route::None => Ok(()),
        }
    }

    async fn release(&self) {
        if let Route::Store(store) = &self.route {
            // The newest may have been on its way.
            let holds: Vec<_> = self.placed.into_iter().chain([self.hold]).collect();
            let _ = timeout(REMOVAL, store.remove_holds(&holds)).await;
        }
    }
}
