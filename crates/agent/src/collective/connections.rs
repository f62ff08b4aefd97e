//! The lines to other hosts, and the way round one that stands still.
//!
//! One lost packet can hold a TCP connection for 200 ms and more, and a step needs every one of hundreds. So a host
//! that waits unusually long says what it lacks, through a relay host. The sender answers the same way, and keeps to
//! that detour until the direct line has answered a ping. A link that is cut for good is no different.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use instep_net::{Frame, Security};
use instep_protocol::HostId;
use instep_protocol::membership::HostInfo;
use instep_reduce::{ChunkHead, ChunkKind, Place};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

use super::flow::Flow;
use super::inbox::Inbox;
use super::peers::PeerConnection;
use crate::message::{Errand, ToPeer};

/// The most that is queued for a peer on another's behalf, or for a listener. Both can ask again for what they miss.
pub const BACKLOG: usize = 512 << 20;

/// A chunk that someone may yet ask for.
struct Sent {
    head: ChunkHead,
    /// Each with the age that the chunk must reach before it is sent to them once more.
    to: Vec<(HostId, Duration)>,
    /// The numbers of the lines on which it has gone straight to one of them.
    carried_by: Vec<u64>,
    payload: Bytes,
    at: Instant,
}

impl Sent {
    /// Whether `peer` gets another copy now. They thin out, since the last may only be slow too.
    fn take_turn(&mut self, peer: HostId, least_age: Duration) -> bool {
        let age = self.at.elapsed();
        let due = self.to.iter_mut().find(|(to, next)| *to == peer && age > least_age.max(*next));
        due.map(|(_, next)| *next = age * 3 / 2).is_some()
    }
}

pub struct Connections {
    me: HostId,
    security: Security,
    inbox: Inbox,
    lines: FxHashMap<HostId, PeerConnection>,
    /// How many have been dialled, which numbers them.
    dialled: u64,
    /// The peers' lines to us.
    incoming: FxHashMap<HostId, Flow>,
    /// The relay host for each peer whose line has stood still.
    detours: FxHashMap<HostId, HostId>,
    /// The lines that have carried a chunk of ours in this attempt.
    used: FxHashSet<HostId>,
    sent: Vec<Sent>,
    finished: VecDeque<Place>,
}

impl Connections {
    pub fn new(me: HostId, security: Security, inbox: Inbox) -> Self {
        let (lines, incoming, detours, used, sent, finished) = Default::default();
        Self { me, security, inbox, lines, dialled: 0, incoming, detours, used, sent, finished }
    }

    /// Forgets the last attempt's chunks.
    pub fn clear(&mut self) {
        (self.used, self.sent, self.finished) = Default::default();
    }

    /// Connections between survivors are kept, and new ones are made while the workers compute.
    pub fn connect<'a>(&mut self, peers: impl Iterator<Item = &'a HostInfo>, keep: impl Fn(HostId) -> bool) {
        self.lines.retain(|peer, _| keep(*peer));
        self.detours.retain(|peer, via| keep(*peer) && keep(*via));
        for peer in peers {
            self.line(peer);
            if self.detours.contains_key(&peer.id) {
                self.push(peer, Frame::of(&ToPeer::Ping));
            }
        }
    }

    fn line(&mut self, peer: &HostInfo) -> &PeerConnection {
        self.lines.entry(peer.id).or_insert_with(|| {
            self.dialled += 1;
            PeerConnection::dial(self.me, peer, self.dialled, &self.security, &self.inbox)
        })
    }

    pub fn push(&mut self, to: &HostInfo, frame: Frame) {
        self.line(to).outbox.push(frame);
    }

    /// Drops the frame if the peer is far behind with its reading.
    pub fn offer(&mut self, to: &HostInfo, frame: Frame) {
        let outbox = &self.line(to).outbox;
        if outbox.queued_bytes() < BACKLOG {
            outbox.push(frame);
        }
    }

    pub fn keep_alive(&self) {
        self.lines.values().for_each(|line| line.outbox.push(Frame::of(&ToPeer::Pong)));
    }

    /// Returns whether a chunk of this attempt may have been lost with the line.
    pub fn hang_up(&mut self, peer: HostId) -> bool {
        self.lines.remove(&peer);
        self.used.contains(&peer)
    }

    /// The detours stay, since a link that is cut for good still needs its own.
    pub fn hang_up_all(&mut self) {
        self.lines.clear();
    }

    /// A line may have reported its end just before it was replaced.
    pub fn is_current(&self, peer: HostId, number: u64) -> bool {
        self.lines.get(&peer).is_some_and(|line| line.number == number)
    }

    pub fn handle_incoming(&mut self, peer: HostId, flow: Flow) {
        self.incoming.retain(|_, flow| !flow.is_closed());
        self.incoming.insert(peer, flow);
    }

    pub fn is_flowing(&self, from: HostId, within: Duration) -> bool {
        self.incoming.get(&from).is_some_and(|flow| flow.moved_within(within))
    }

    /// Whether a payload from this peer is part of the way in. Its line is then slow, or stands still.
    pub fn is_busy(&self, from: HostId) -> bool {
        self.incoming.get(&from).is_some_and(Flow::is_busy)
    }

    pub fn handle_pong(&mut self, peer: HostId) {
        self.detours.remove(&peer);
    }

    pub fn send_chunk(&mut self, to: &[&HostInfo], head: ChunkHead, payload: Bytes) {
        let frame = Frame::new(&ToPeer::Chunk(head), payload.clone());
        let mut carried_by = Vec::new();
        for peer in to {
            match self.detours.get(&peer.id).and_then(|via| self.lines.get(via)) {
                Some(via) => via.outbox.push(forward(peer.id, Errand::Chunk(head), payload.clone())),
                None => {
                    self.used.insert(peer.id);
                    let line = self.line(peer);
                    line.outbox.push(frame.clone());
                    carried_by.push(line.number);
                }
            }
        }
        let to = to.iter().map(|peer| (peer.id, Duration::ZERO)).collect();
        self.sent.push(Sent { head, to, carried_by, payload, at: Instant::now() });
    }

    /// Lets go of the chunks that have surely arrived. A shard's result proves that its partials did, and that every
    /// host had begun it, which none does before it has finished the shard a `window` earlier.
    pub fn handle_finished(&mut self, shard: Place, window: usize) {
        self.finished.push_back(shard);
        let everywhere = (self.finished.len() > window).then(|| self.finished.pop_front()).flatten();
        self.sent.retain(|Sent { head, .. }| match head.kind {
            ChunkKind::Partial => (head.round, head.shard) > shard,
            ChunkKind::Result => Some((head.round, head.shard)) > everywhere,
        });
    }

    /// Sends again, the way that the request came, those of `heads` that left longer than `age` ago.
    pub fn resend(&mut self, to: &HostInfo, via: Option<&HostInfo>, heads: &[ChunkHead], age: Duration) {
        // On the same connection a copy could only arrive after the original, and would hold up the next step's chunks.
        let straight = self.lines.get(&to.id).filter(|_| via.is_none()).map(|line| line.number);
        let is_on_its_way = |sent: &Sent| straight.is_some_and(|number| sent.carried_by.contains(&number));
        let owed = self.sent.iter_mut().filter(|sent| heads.contains(&sent.head) && !is_on_its_way(sent));
        let due = owed.filter_map(|sent| {
            let is_due = sent.take_turn(to.id, age);
            sent.carried_by.extend(straight.filter(|_| is_due));
            is_due.then_some(&*sent)
        });
        let frame = |Sent { head, payload, .. }: &Sent| match via {
            Some(_) => forward(to.id, Errand::Chunk(*head), payload.clone()),
            None => Frame::new(&ToPeer::Chunk(*head), payload.clone()),
        };
        let frames: Vec<Frame> = due.map(frame).collect();
        if let Some(via) = via.filter(|_| !frames.is_empty())
            && self.detours.insert(to.id, via.id).is_none()
        {
            tracing::debug!("the line to {} stands still; going by way of {}", to.name, via.name);
            self.push(to, Frame::of(&ToPeer::Ping));
        }
        frames.into_iter().for_each(|frame| self.offer(via.unwrap_or(to), frame));
    }
}

pub fn forward(to: HostId, errand: Errand, payload: Bytes) -> Frame {
    Frame::new(&ToPeer::Forward { to, errand }, payload)
}

#[cfg(test)]
mod tests {
    use instep_protocol::AttemptId;

    use super::*;

    #[test]
    fn copies_of_a_chunk_thin_out_for_each_peer_and_never_stop() {
        let [one, other, stranger] = [1, 2, 3].map(|disk| HostId { disk, boot: 0 });
        let head = ChunkHead {
            attempt: AttemptId::default(),
            round: 0,
            shard: 0,
            level: 0,
            kind: ChunkKind::Result,
            summary: Default::default(),
        };
        let to = vec![(one, Duration::ZERO), (other, Duration::ZERO)];
        let mut sent = Sent { head, to, carried_by: Vec::new(), payload: Bytes::new(), at: Instant::now() };
        let mut ask = |peer, seconds| {
            sent.at = Instant::now() - Duration::from_secs(seconds);
            sent.take_turn(peer, Duration::from_millis(1_500))
        };
        assert_eq!(
            [1, 3, 4, 5, 7, 9, 13, 15].map(|seconds| ask(one, seconds)),
            [0, 1, 0, 1, 0, 1, 0, 1].map(|n| n == 1)
        );
        assert_eq!([other, stranger].map(|peer| ask(peer, 2)), [true, false]);
    }
}
