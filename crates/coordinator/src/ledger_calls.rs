//! The shell's calls to the ledger.
//!
//! A leader keeps its office by reading the ledger and then moving its pulse. Neither may wait behind a thousand hosts. So
//! etcd is called from a thread of its own, and the ledger's answers have a queue of their own.

use std::time::{Duration, Instant};

use instep_protocol::coordinator::Uptime;
use instep_protocol::job_state::Item;
use instep_storage::{Appended, Error, Ledger};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::event_sender::{Event, EventSender};

pub struct LedgerCalls {
    ledger: Ledger,
    runtime: Handle,
    sender: EventSender,
    answers: mpsc::UnboundedReceiver<Event>,
    pulsing: Option<JoinHandle<()>>,
}

impl LedgerCalls {
    /// The calls run on the current runtime, which is to be the one on which the ledger was opened.
    pub fn new(ledger: Ledger) -> Self {
        let (sender, answers) = EventSender::new();
        Self { ledger, runtime: Handle::current(), sender, answers, pulsing: None }
    }

    pub fn is_shared(&self) -> bool {
        self.ledger.is_shared()
    }

    /// Ends only if the ledger has no job yet, and could not keep one running. A job that exists goes on, with warnings.
    pub fn unsuitable(&self) -> JoinHandle<Error> {
        let ledger = self.ledger.clone();
        self.runtime.spawn(async move {
            let is_empty = persist("read the ledger", || ledger.read(u64::MAX - 1)).await.end() == 0;
            match ledger.check_compaction().await {
                Err(error @ Error::Config(_)) if is_empty => return error,
                outcome => or_later("compact the ledger", outcome),
            }
            std::future::pending().await
        })
    }

    pub(crate) async fn next_answer(&mut self) -> Option<Event> {
        self.answers.recv().await
    }

    pub(crate) fn append(&self, position: u64, after: Option<u64>, item: Item, is_new_job: bool) {
        let (ledger, sender) = (self.ledger.clone(), self.sender.clone());
        // It is taken now, so that it is from before the checks that have led to this append.
        let lease = ledger.uptime_lease().filter(|_| is_new_job);
        self.runtime.spawn(async move {
            if let Some(lease) = lease
                && let Err(error) = ledger.mark_creation(position, lease).await
            {
                tracing::debug!("could not save the lease from before the job's creation: {error}");
            }
            let bytes = item.to_saved();
            let append = || async {
                let outcome = ledger.append_after(position, after, &bytes).await;
                if let Err(error @ Error::EtcdFull) = &outcome {
                    sender.post(Event::AppendRefused(error.to_string()));
                }
                outcome
            };
            sender.post(Event::Appended(persist("append to the ledger", append).await == Appended::Yes));
        });
    }

    pub(crate) fn read(&self, from: u64, may_create_job: bool) {
        let (ledger, sender) = (self.ledger.clone(), self.sender.clone());
        self.runtime.spawn(async move {
            if may_create_job && ledger.uptime_lease().is_none() {
                ledger.uptime().await.ok();
            }
            sender.post(Event::Page(persist("read the ledger", || ledger.read(from)).await));
        });
    }

    /// It is skipped while the last one is on its way.
    pub(crate) fn pulse(&mut self, lacks_hosts: bool) {
        if self.pulsing.as_ref().is_none_or(JoinHandle::is_finished) {
            let ledger = self.ledger.clone();
            self.pulsing = Some(self.runtime.spawn(async move { drop(ledger.pulse(lacks_hosts).await) }));
        }
    }

    pub(crate) fn read_uptime(&self) {
        let (ledger, sender) = (self.ledger.clone(), self.sender.clone());
        self.runtime.spawn(async move {
            let at_least = ledger.uptime().await.unwrap_or_default();
            let is_since_creation = ledger.has_run_since_creation().await.unwrap_or_default();
            sender.post(Event::Uptime(Uptime { at_least, is_since_creation }));
        });
    }

    pub(crate) fn compact(&self, before: u64, kept: Option<u64>) {
        let ledger = self.ledger.clone();
        self.runtime.spawn(async move { or_later("compact the ledger", ledger.compact_before(before, kept).await) });
    }
}

/// Tidying that fails is made up for by the next.
fn or_later(what: &str, outcome: instep_storage::Result<()>) {
    if let Err(error) = outcome {
        tracing::warn!("can't {what} just now: {error}");
    }
}

async fn persist<T, F: Future<Output = instep_storage::Result<T>>>(what: &str, attempt: impl Fn() -> F) -> T {
    let mut warned: Option<Instant> = None;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) if warned.is_none_or(|at| at.elapsed() > Duration::from_secs(5)) => {
                tracing::warn!("can't {what}, and will keep trying: {error}");
                warned = Some(Instant::now());
            }
            Err(_) => {}
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
