//! The connections between a delegate and the hosts of its group. See [`instep_protocol::delegation`].

use std::collections::BTreeMap;

use instep_net::{Frame, Outbox, Queue, Reader, Security, Writer};
use instep_protocol::HostId;
use instep_protocol::delegation::PeerMessage;
use instep_protocol::host::Link;
use instep_protocol::membership::HostInfo;
use tokio::time::timeout;

use crate::Task;
use crate::collective::peers::IDLE;
use crate::event_sender::{Event, EventSender};
use crate::message::Purpose;

pub struct DelegateConnections {
    me: HostId,
    security: Security,
    event_sender: EventSender,
    /// To this host's delegate for each coordinator.
    delegates: BTreeMap<Link, (Outbox, Task)>,
    /// From the hosts that this one is the delegate of.
    members: BTreeMap<HostId, Outbox>,
}

impl DelegateConnections {
    pub fn new(me: HostId, security: Security, event_sender: EventSender) -> Self {
        Self { me, security, event_sender, delegates: BTreeMap::new(), members: BTreeMap::new() }
    }

    pub fn connect(&mut self, link: Link, delegate: Option<HostInfo>) {
        self.delegates.remove(&link);
        let Some(delegate) = delegate else { return };
        let (outbox, queue) = Outbox::channel();
        outbox.push(Frame::of(&Purpose::Delegate { from: self.me }));
        let (security, event_sender) = (self.security.clone(), self.event_sender.clone());
        let task = tokio::spawn(async move {
            if let Ok((reader, writer)) = instep_net::dial(&delegate.address, &security).await {
                converse(delegate.id, reader, writer, queue, &event_sender).await;
            }
        });
        self.delegates.insert(link, (outbox, Task(task)));
    }

    pub fn handle_member(&mut self, host: HostId, outbox: Outbox) {
        self.members.retain(|_, outbox| !outbox.is_closed());
        self.members.insert(host, outbox);
    }

    pub fn send_to_delegate(&self, link: Link, message: &PeerMessage) {
        if let Some((outbox, _)) = self.delegates.get(&link) {
            outbox.push(Frame::of(message));
        }
    }

    pub fn send_to_member(&self, host: HostId, message: &PeerMessage) {
        if let Some(outbox) = self.members.get(&host) {
            outbox.push(Frame::of(message));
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
            event_sender.post(Event::Delegated(peer, message));
        }
    };
    tokio::select! {
        _ = writer.drain(queue) => {}
        () = read => {}
    }
}
