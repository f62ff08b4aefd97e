//! The chunks that this host has sent in the open attempt, for as long as a peer may need another copy.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::{HostId, Time};

use crate::{ChunkHead, ChunkKind, Place};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Direct,
    Relay(HostId),
}

struct Recipient {
    host: HostId,
    /// The chunk has been put on our own connection to this host.
    is_direct: bool,
    /// The age that the chunk must reach before it is sent once more.
    next_copy: Duration,
}

struct Chunk {
    head: ChunkHead,
    payload: Bytes,
    at: Time,
    recipients: Vec<Recipient>,
}

#[derive(Default)]
pub struct SentChunks {
    chunks: Vec<Chunk>,
    finished: VecDeque<Place>,
}

impl SentChunks {
    pub fn push(&mut self, now: Time, head: ChunkHead, payload: Bytes, routes: &[(HostId, Route)]) {
        let recipient =
            |&(host, route)| Recipient { host, is_direct: route == Route::Direct, next_copy: Duration::ZERO };
        self.chunks.push(Chunk { head, payload, at: now, recipients: routes.iter().map(recipient).collect() });
    }

    /// Lets go of the chunks that have surely arrived. A shard's result proves that its partials did, and that every
    /// host had begun it, which none does before it has finished the shard a `window` earlier.
    pub fn handle_finished(&mut self, shard: Place, window: usize) {
        self.finished.push_back(shard);
        let everywhere = if self.finished.len() > window { self.finished.pop_front() } else { None };
        self.chunks.retain(|Chunk { head, .. }| match head.kind {
            ChunkKind::Partial => (head.round, head.shard) > shard,
            ChunkKind::Result => Some((head.round, head.shard)) > everywhere,
        });
    }

    /// The shards of these rounds no longer hold a place in any host's window, so they prove nothing about earlier ones.
    pub fn handle_withdrawn(&mut self, first_round: u32) {
        self.finished.retain(|(round, _)| *round < first_round);
    }

    /// The chunks that would be lost with our connection to this peer.
    pub fn sent_directly_to(&self, peer: HostId) -> Vec<(ChunkHead, Bytes)> {
        let is_direct = |chunk: &&Chunk| chunk.recipients.iter().any(|to| to.host == peer && to.is_direct);
        self.chunks.iter().filter(is_direct).map(|chunk| (chunk.head, chunk.payload.clone())).collect()
    }

    /// Those of `wanted` that are older than `least_age`, and due for another copy. Copies thin out, since the last one
    /// may only be slow too.
    pub fn take_copies(
        &mut self,
        now: Time,
        peer: HostId,
        route: Route,
        wanted: &[ChunkHead],
        least_age: Duration,
    ) -> Vec<(ChunkHead, Bytes)> {
        let mut copies = Vec::new();
        for chunk in self.chunks.iter_mut().filter(|chunk| wanted.contains(&chunk.head)) {
            let Some(to) = chunk.recipients.iter_mut().find(|to| to.host == peer) else { continue };
            // On the same connection a copy could only arrive after the original, and would hold up the next chunks.
            let is_on_its_way = route == Route::Direct && to.is_direct;
            let age = now.saturating_sub(chunk.at);
            if !is_on_its_way && age > least_age.max(to.next_copy) {
                to.next_copy = age * 3 / 2;
                to.is_direct |= route == Route::Direct;
                copies.push((chunk.head, chunk.payload.clone()));
            }
        }
        copies
    }
}
