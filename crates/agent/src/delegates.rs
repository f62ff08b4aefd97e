//! The connections between a delegate and the hosts of its group. See [`instep_protocol::delegation`].

use std::collections::BTreeMap;

use instep_net::{Frame, Outbox, Queue, Reader, Security, Writer};
use instep_protocol::HostId;
use instep_protocol::delegation::PeerMessage;
use instep_protocol::host::Link;
use instep_protocol::membership::HostInfo;
use tokio::time::{Instant, timeout};

use crate::Task;
use crate::collective::peers::IDLE;
use crate::event_sender::{Event, EventSender};
use crate::message::Purpose;

struct Dialled {
    host: HostInfo,
    outbox: Outbox,
    task: Task,
}

pub struct DelegateConnections {
    me: HostId,
    security: Security,
    event_sender: EventSender,
    /// To this host's delegate or relays for each coordinator.
    delegates: BTreeMap<Link, Vec<Dialled>>,
    /// From the hosts that this one is the delegate of.
    members: BTreeMap<HostId, Outbox>,
    kept_alive: Instant,
}

impl DelegateConnections {
    pub fn new(me: HostId, security: Security, event_sender: EventSender) -> Self {
        Self {
            me,
            security,
            event_sender,
            delegates: BTreeMap::new(),
            members: BTreeMap::new(),
            kept_alive: Instant::now(),
        }
    }

    pub fn connect(&mut self, link: Link, delegates: Vec<HostInfo>) {
        self.delegates.insert(link, delegates.into_iter().map(|delegate| self.dial(delegate)).collect());
    }

    fn dial(&self, delegate: HostInfo) -> Dialled {
        let host = delegate.clone();
        let (outbox, queue) = Outbox::channel();
        outbox.push(Frame::of(&Purpose::Delegate { from: self.me }));
        let (security, event_sender) = (self.security.clone(), self.event_sender.clone());
        let task = tokio::spawn(async move {
            if let Ok((reader, writer)) = instep_net::dial(&delegate.address, &security).await {
                converse(delegate.id, reader, writer, queue, &event_sender).await;
            }
        });
        Dialled { host, outbox, task: Task(task) }
    }

    /// A relay's connection is idle until it is needed, and one that carries nothing is taken for dead. Nobody else
    /// would notice that it has ended, so it is dialled again here.
    pub fn keep_alive(&mut self) {
        if self.kept_alive.elapsed() >= IDLE / 4 {
            self.kept_alive = Instant::now();
            let mut delegates = std::mem::take(&mut self.delegates);
            for ended in delegates.values_mut().flatten().filter(|dialled| dialled.task.0.is_finished()) {
                *ended = self.dial(ended.host.clone());
            }
            self.delegates = delegates;
            let outboxes =
                self.delegates.values().flatten().map(|dialled| &dialled.outbox).chain(self.members.values());
            outboxes.for_each(|outbox| outbox.push(Frame::of(&None::<PeerMessage>)));
        }
    }

    pub fn handle_member(&mut self, host: HostId, outbox: Outbox) {
        self.members.retain(|_, outbox| !outbox.is_closed());
        self.members.insert(host, outbox);
    }

    pub fn send_to_delegate(&self, link: Link, message: &PeerMessage) {
        for Dialled { outbox, .. } in self.delegates.get(&link).into_iter().flatten() {
            outbox.push(Frame::of(&Some(message)));
        }
    }

    pub fn send_to_member(&self, host: HostId, message: &PeerMessage) {
        if let Some(outbox) = self.members.get(&host) {
            outbox.push(Frame::of(&Some(message)));
        }
    }
}

/// Serves a host that has dialled this one as its delegate.
pub async fn serve(host: HostId, reader: Reader, writer: Writer, event_sender: &EventSender) {
    let (outbox, queue) = Outbox::channel();
    event_sender.post(Event::GroupMember(host, outbox));
    converse(host, reader, writer, queue, event_sender).await;
}

async fn converse(peer: HostId, mut reader: Reader, writer: Writer, queue: Queue, event_sender: &EventSender) {
    let read = async {
        while let Ok(Ok((message, _))) = timeout(IDLE, reader.recv()).await {
            if let Some(message) = message {
                event_sender.post(Event::Delegated(peer, message));
            }
        }
    };
    tokio::select! {
        _ = writer.drain(queue) => {}
        () = read => {}
    }
}
