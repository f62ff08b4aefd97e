//! The lines to other hosts, and the way round one that stands still.
//!
//! One lost packet can hold a TCP connection for 200 ms and more, and a step needs every one of hundreds. So a host
//! that waits unusually long says what it lacks, through a go-between. The sender answers the same way, and keeps to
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

use crate::inbox::Inbox;
use crate::message::{Errand, ToPeer};
use crate::peers::Line;

/// The most that is queued for a peer on another's behalf, or for a listener. Both can ask again for what they miss.
pub const BACKLOG: usize = 512 << 20;

/// A chunk that someone may yet ask for.
struct Sent {
    head: ChunkHead,
    to: Vec<HostId>,
    payload: Bytes,
    at: Instant,
}

pub struct Lines {
    me: HostId,
    security: Security,
    inbox: Inbox,
    lines: FxHashMap<HostId, Line>,
    /// The go-between for each peer whose line has stood still.
    detours: FxHashMap<HostId, HostId>,
    /// The lines that have carried a chunk of ours in this attempt.
    used: FxHashSet<HostId>,
    sent: Vec<Sent>,
    finished: VecDeque<Place>,
}

impl Lines {
    pub fn new(me: HostId, security: Security, inbox: Inbox) -> Self {
        let (lines, detours, used, sent, finished) = Default::default();
        Self { me, security, inbox, lines, detours, used, sent, finished }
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

    fn line(&mut self, peer: &HostInfo) -> &Line {
        self.lines.entry(peer.id).or_insert_with(|| Line::dial(self.me, peer, &self.security, &self.inbox))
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

    pub fn handle_pong(&mut self, peer: HostId) {
        self.detours.remove(&peer);
    }

    pub fn send_chunk(&mut self, to: &[&HostInfo], head: ChunkHead, payload: Bytes) {
        let frame = Frame::new(&ToPeer::Chunk(head), payload.clone());
        for peer in to {
            match self.detours.get(&peer.id).and_then(|via| self.lines.get(via)) {
                Some(via) => via.outbox.push(forward(peer.id, Errand::Chunk(head), payload.clone())),
                None => {
                    self.used.insert(peer.id);
                    self.push(peer, frame.clone());
                }
            }
        }
        self.sent.push(Sent { head, to: to.iter().map(|peer| peer.id).collect(), payload, at: Instant::now() });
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
        let is_owed = |sent: &&Sent| heads.contains(&sent.head) && sent.to.contains(&to.id) && sent.at.elapsed() > age;
        let frame = |Sent { head, payload, .. }: &Sent| match via {
            Some(_) => forward(to.id, Errand::Chunk(*head), payload.clone()),
            None => Frame::new(&ToPeer::Chunk(*head), payload.clone()),
        };
        let frames: Vec<Frame> = self.sent.iter().filter(is_owed).map(frame).collect();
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
