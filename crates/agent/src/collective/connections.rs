//! TCP connections to peers. [`Links`](instep_reduce::Links) decides which there are, and what is sent on them.

use std::time::Duration;

use instep_net::{Frame, Outbox, Security};
use instep_protocol::HostId;
use instep_protocol::membership::HostInfo;
use instep_reduce::{ConnectionEvent, ConnectionId, Inflow, LinkMessage};
use rustc_hash::FxHashMap;

use super::flow::Flow;
use super::inbox::{Inbox, Input};
use super::peers::DIAL;
use crate::Task;
use crate::message::{Purpose, ToPeer};

/// The most that is queued for a peer on another's behalf, or for a listener. Both can ask again for what they miss.
pub const BACKLOG: usize = 512 << 20;

/// Frames may be pushed at once. They are written when the handshake is over.
struct Outgoing {
    outbox: Outbox,
    _task: Task,
}

pub struct Connections {
    me: HostId,
    security: Security,
    inbox: Inbox,
    outgoing: FxHashMap<HostId, Outgoing>,
    incoming: FxHashMap<HostId, Flow>,
}

impl Connections {
    pub fn new(me: HostId, security: Security, inbox: Inbox) -> Self {
        Self { me, security, inbox, outgoing: FxHashMap::default(), incoming: FxHashMap::default() }
    }

    pub fn dial(&mut self, peer: &HostInfo, id: ConnectionId) {
        let (outbox, queue) = Outbox::channel();
        outbox.push(Frame::of(&Purpose::Exchange { from: self.me, to: peer.id }));
        let (host, address) = (peer.id, peer.address.clone());
        let (security, inbox) = (self.security.clone(), self.inbox.clone());
        let task = tokio::spawn(async move {
            let post = |event| inbox.post(Input::Outgoing(host, id, event));
            let dial = instep_net::dial_within(&address, &security, DIAL, || post(ConnectionEvent::Accepted));
            if let Ok((mut reader, writer)) = dial.await {
                post(ConnectionEvent::Established);
                // Nothing is ever sent back, so reading only tells of the connection's end.
                tokio::select! {
                    _ = writer.drain(queue) => {}
                    _ = reader.recv::<()>() => {}
                }
            }
            post(ConnectionEvent::Closed);
        });
        self.outgoing.insert(host, Outgoing { outbox, _task: Task(task) });
    }

    pub fn hang_up(&mut self, peer: HostId) {
        self.outgoing.remove(&peer);
    }

    pub fn push(&self, to: HostId, frame: Frame) {
        if let Some(connection) = self.outgoing.get(&to) {
            connection.outbox.push(frame);
        }
    }

    /// Drops the frame if the peer is far behind with its reading.
    pub fn offer(&self, to: HostId, frame: Frame) {
        if self.outgoing.get(&to).is_some_and(|connection| connection.outbox.queued_bytes() < BACKLOG) {
            self.push(to, frame);
        }
    }

    pub fn keep_alive(&self) {
        let frame = Frame::of(&ToPeer::Link(LinkMessage::Alive));
        self.outgoing.values().for_each(|connection| connection.outbox.push(frame.clone()));
    }

    pub fn handle_incoming(&mut self, peer: HostId, flow: Flow) {
        self.incoming.retain(|_, flow| !flow.is_closed());
        self.incoming.insert(peer, flow);
    }
}

impl Inflow for Connections {
    fn is_flowing(&self, from: HostId, within: Duration) -> bool {
        self.incoming.get(&from).is_some_and(|flow| flow.moved_within(within))
    }

    fn is_in_payload(&self, from: HostId) -> bool {
        self.incoming.get(&from).is_some_and(Flow::is_busy)
    }
}
