//! What the other tasks tell the shell, and where they hand it in.

use instep_net::Outbox;
use instep_protocol::HostId;
use instep_protocol::coordinator::StoreAnswer;
use instep_protocol::message::{Answer, Command, Hello, Identity, ToLeader};
use tokio::sync::{mpsc, oneshot};

/// The shell's end of a host's connection. Dropping it closes the connection, once all that was pushed is written.
pub struct Link {
    /// Tells this connection's events from those of the host's earlier ones.
    pub number: u64,
    pub outbox: Outbox,
    pub _open: oneshot::Sender<()>,
}

pub(crate) enum Event {
    /// With the time at which it was due.
    Tick(std::time::Instant),
    Hello(Hello, Link),
    Message(HostId, u64, ToLeader),
    Closed(HostId, u64),
    /// A process of an earlier release has dialled from there.
    EarlierRelease(std::net::IpAddr),
    Command(Command, oneshot::Sender<Answer>),
    Identify(oneshot::Sender<Identity>),
    /// The sender is dropped once the log of the loss has every committed step.
    FinishLog(mpsc::Sender<()>),
    Page(instep_storage::Page),
    Uptime(instep_protocol::coordinator::Uptime),
    Appended(bool),
    /// Why the ledger refuses the append, which is being repeated.
    AppendRefused(String),
    Stored(u64, StoreAnswer),
}

/// Where other tasks hand things to the shell.
#[derive(Clone)]
pub struct EventSender(mpsc::UnboundedSender<Event>);

impl EventSender {
    pub(crate) fn new() -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (sender, events) = mpsc::unbounded_channel();
        (Self(sender), events)
    }

    pub(crate) fn post(&self, event: Event) {
        // If the shell has ended, so is the process about to.
        self.0.send(event).ok();
    }

    pub(crate) async fn identify(&self) -> Option<Identity> {
        let (reply, identity) = oneshot::channel();
        self.post(Event::Identify(reply));
        identity.await.ok()
    }

    /// Returns once the log of the loss has all that this coordinator holds for it.
    pub async fn finish_log(&self) {
        let (sender, mut dropped) = mpsc::channel(1);
        self.post(Event::FinishLog(sender));
        dropped.recv().await;
    }

    pub async fn ask(&self, command: Command) -> Option<Answer> {
        let (reply, answer) = oneshot::channel();
        self.post(Event::Command(command, reply));
        answer.await.ok()
    }
}
