//! One lane's TCP connections. [`Links`](instep_reduce::Links) decides which there are, and what is sent on them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use instep_net::{Frame, Outbox, Reader, Writer};
use instep_protocol::HostId;
use instep_protocol::membership::HostInfo;
use instep_protocol::piece::Buffer;
use instep_reduce::{ConnectionEvent, ConnectionId, Inflow, LinkMessage};
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use super::flow::Flow;
use super::inbox::{Inbox, Input};
use super::lanes::Shared;
use super::peers::{DIAL, IDLE};
use crate::Task;
use crate::event_sender::Event;
use crate::message::{Purpose, ShardHead, ToPeer};

/// The most that is queued for a peer on another's behalf, or for a listener. Both can ask again for what they miss.
pub const BACKLOG: usize = 512 << 20;

/// Frames may be pushed at once. They are written when the handshake is over.
struct Connection {
    id: ConnectionId,
    outbox: Outbox,
    flow: Flow,
    _task: Task,
}

pub struct Connections {
    lane: u8,
    shared: Arc<Shared>,
    inbox: Inbox,
    in_use: FxHashMap<HostId, Connection>,
    /// Those that peers have dialled, and that are only read.
    unadopted: FxHashMap<HostId, Connection>,
}

impl Connections {
    pub fn new(lane: u8, shared: Arc<Shared>, inbox: Inbox) -> Self {
        Self { lane, shared, inbox, in_use: FxHashMap::default(), unadopted: FxHashMap::default() }
    }

    pub fn dial(&mut self, peer: &HostInfo, id: ConnectionId) {
        let (host, address) = (peer.id, peer.address.clone());
        let (security, inbox) = (self.shared.security.clone(), self.inbox.clone());
        let connection = self.open(host, id, async move {
            let post = |event| inbox.post(Input::Connection(host, id, event));
            if !instep_net::has_addresses(&address) {
                post(ConnectionEvent::LookingUp);
                instep_net::look_up(&address).await?;
            }
            let dial = instep_net::dial_within(&address, &security, DIAL, || post(ConnectionEvent::Accepted));
            dial.await.inspect(|_| post(ConnectionEvent::Established))
        });
        connection.outbox.push(Frame::of(&Purpose::Exchange { from: self.shared.me, to: host, lane: self.lane }));
        self.in_use.insert(host, connection);
    }

    pub fn accept(&mut self, peer: HostId, id: ConnectionId, (reader, writer): (Reader, Writer)) {
        let moved = reader.move_to_this_runtime().map(|()| (reader, writer));
        self.unadopted.insert(peer, self.open(peer, id, std::future::ready(moved)));
    }

    pub fn adopt(&mut self, peer: HostId) {
        self.in_use.extend(self.unadopted.remove_entry(&peer));
    }

    pub fn hang_up(&mut self, peer: HostId, id: ConnectionId) {
        for connections in [&mut self.in_use, &mut self.unadopted] {
            if connections.get(&peer).is_some_and(|connection| connection.id == id) {
                connections.remove(&peer);
            }
        }
    }

    fn open(
        &self,
        peer: HostId,
        id: ConnectionId,
        halves: impl Future<Output = Result<(Reader, Writer), instep_net::Error>> + Send + 'static,
    ) -> Connection {
        let ((outbox, queue), flow) = (Outbox::channel(), Flow::default());
        let receiver = Receiver { peer, flow: flow.clone(), shared: self.shared.clone(), inbox: self.inbox.clone() };
        let task = tokio::spawn(async move {
            if let Ok((reader, writer)) = halves.await {
                tokio::select! {
                    biased;
                    _ = writer.drain(queue) => {}
                    () = receiver.run(reader) => {}
                }
            }
            receiver.inbox.post(Input::Connection(peer, id, ConnectionEvent::Closed));
        });
        Connection { id, outbox, flow, _task: Task(task) }
    }

    pub fn push(&self, to: HostId, frame: Frame) {
        if let Some(connection) = self.in_use.get(&to) {
            connection.outbox.push(frame);
        }
    }

    /// Drops the frame if the peer is more than `backlog` bytes behind with its reading.
    pub fn offer(&self, to: HostId, frame: Frame, backlog: usize) {
        if self.in_use.get(&to).is_some_and(|connection| connection.outbox.queued_bytes() < backlog) {
            self.push(to, frame);
        }
    }

    pub fn keep_alive(&self) {
        let frame = Frame::of(&ToPeer::Link(LinkMessage::Alive));
        self.in_use.values().chain(self.unadopted.values()).for_each(|it| it.outbox.push(frame.clone()));
    }

    /// Tells the other lanes whose bytes have come since the last tick.
    pub fn share_senders(&self) {
        let peers = self.in_use.keys().chain(self.unadopted.keys()).copied();
        self.shared.senders.add(peers.filter(|peer| self.is_flowing(*peer, instep_reduce::Links::TICK)).collect());
    }

    fn flows(&self, from: HostId) -> impl Iterator<Item = &Flow> {
        self.in_use.get(&from).into_iter().chain(self.unadopted.get(&from)).map(|connection| &connection.flow)
    }
}

impl Inflow for Connections {
    fn is_flowing(&self, from: HostId, within: Duration) -> bool {
        self.flows(from).any(|flow| flow.moved_within(within))
    }

    fn is_flowing_in_any_lane(&self, from: HostId) -> bool {
        self.shared.senders.contains(from)
    }

    fn is_in_payload(&self, from: HostId) -> bool {
        self.flows(from).any(Flow::is_busy)
    }
}

struct Receiver {
    peer: HostId,
    flow: Flow,
    shared: Arc<Shared>,
    inbox: Inbox,
}

impl Receiver {
    async fn run(&self, mut reader: Reader) {
        while let Ok(Ok((message, payload))) = timeout(IDLE, self.flow.recv(&mut reader)).await {
            let is_large = payload.len() >= super::HOT_BYTES;
            match message {
                ToPeer::Shard(head) => self.shelve(head, payload),
                ToPeer::Link(message) => self.inbox.post(Input::Peer(self.peer, message, payload)),
                ToPeer::Borrowed(message) => {
                    // Otherwise its attempt is over for the sender, and soon will be here.
                    if let Some(payload) = Frame::intact(payload) {
                        self.inbox.post(Input::Peer(self.peer, message, payload));
                    }
                }
            }
            if is_large {
                tokio::task::yield_now().await;
            }
        }
    }

    fn shelve(&self, head: ShardHead, bytes: Bytes) {
        let Shared { result_buffers, event_sender, .. } = &*self.shared;
        let buffer = Buffer::Round { step: head.step, attempt: head.attempt, round: head.round };
        let parts = result_buffers.is_wanted(buffer).then(|| result_buffers.round(buffer, head.extent)).flatten();
        if let Some(part) = parts.and_then(|parts| parts.fill(head.shard as usize, head.index, &[bytes])) {
            event_sender.post(Event::Passed(head.attempt, part.bytes.len() as u64));
        }
    }
}
