//! Which connection a host sends on to each peer.
//!
//! A connection carries both directions, and either end may dial it. If both do at once, each sends on its own and reads
//! both, since agreeing on one would take a round trip, and could lose what is on its way.
//!
//! | a peer has dialled, and this host sends on | the new connection is |
//! | --- | --- |
//! | none | adopted |
//! | one that the peer dialled, and so has given up | adopted |
//! | one that waits for the lookup of the peer's name | adopted |
//! | any other that it dialled itself | only read, and adopted once the other must be replaced |

use std::time::Duration;

use instep_protocol::HostId;

use super::{ConnectionEvent, ConnectionId, Errand, LinkAction, LinkMessage, Links};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Dialling,
    LookingUp,
    Handshaking,
    Established,
    Adopted,
}

pub(super) struct Connection {
    pub id: ConnectionId,
    pub stage: Stage,
    /// For how long it has been in that stage, counted in ticks.
    pub age: Duration,
}

impl Links {
    /// Dials this member, listener or future peer, unless there is a connection to it.
    pub fn connect(&mut self, peer: HostId) {
        if !self.connections.contains_key(&peer) && !self.adopt(peer) {
            self.dial(peer);
        }
    }

    /// This peer has dialled and proved the token. Returns the connection's name.
    pub fn handle_incoming(&mut self, peer: HostId) -> ConnectionId {
        self.last_id.0 += 1;
        self.unadopted.insert(peer, self.last_id);
        if self.connections.get(&peer).is_none_or(|it| matches!(it.stage, Stage::Adopted | Stage::LookingUp)) {
            self.adopt(peer);
        }
        self.last_id
    }

    pub fn handle_connection(&mut self, peer: HostId, id: ConnectionId, event: ConnectionEvent) {
        if self.unadopted.get(&peer) == Some(&id) {
            self.unadopted.remove(&peer);
            return self.actions.push_back(LinkAction::HangUp(peer, id));
        }
        let Some(connection) = self.connections.get_mut(&peer).filter(|connection| connection.id == id) else { return };
        let took = std::mem::take(&mut connection.age);
        match event {
            ConnectionEvent::LookingUp => {
                connection.stage = Stage::LookingUp;
                self.adopt(peer);
            }
            ConnectionEvent::Accepted => connection.stage = Stage::Handshaking,
            ConnectionEvent::Established => {
                connection.stage = Stage::Established;
                self.silences.handle_answer(peer, took);
                self.handle_reached(peer);
            }
            ConnectionEvent::Closed => {
                let had_worked = matches!(connection.stage, Stage::Established | Stage::Adopted);
                self.connections.remove(&peer);
                self.actions.push_back(LinkAction::HangUp(peer, id));
                self.handle_closed(peer, had_worked);
            }
        }
    }

    fn handle_closed(&mut self, peer: HostId, had_worked: bool) {
        if self.adopt(peer) {
            return;
        }
        let Some(attempt) = &mut self.attempt else { return };
        if attempt.sent.sent_directly_to(peer).is_empty() {
            return;
        }
        if had_worked && attempt.redialled.insert(peer) {
            self.dial(peer);
        } else {
            attempt.undelivered.insert(peer);
            self.report();
        }
    }

    /// The peer has found the link dead, and says so on a new connection.
    pub(super) fn handle_redial(&mut self, peer: HostId) {
        // If both ends have noticed, ours has only just been replaced, and the peer may adopt that.
        let is_new = |it: &Connection| it.stage == Stage::Handshaking || it.age < self.silences.deadline() / 2;
        if !self.connections.get(&peer).is_some_and(is_new) {
            self.adopt(peer);
        }
    }

    pub(super) fn hang_up(&mut self, is_unwanted: impl Fn(HostId, ConnectionId) -> bool) {
        let in_use =
            self.connections.extract_if(.., |peer, it| is_unwanted(*peer, it.id)).map(|(peer, it)| (peer, it.id));
        let unadopted = self.unadopted.extract_if(.., |peer, id| is_unwanted(*peer, *id));
        self.actions.extend(in_use.chain(unadopted).map(|(peer, id)| LinkAction::HangUp(peer, id)));
    }

    pub(super) fn dial(&mut self, peer: HostId) {
        self.last_id.0 += 1;
        self.actions.push_back(LinkAction::Dial(peer, self.last_id));
        self.switch_to(peer, self.last_id, Stage::Dialling);
    }

    /// Returns whether there was a connection to adopt.
    fn adopt(&mut self, peer: HostId) -> bool {
        let Some(id) = self.unadopted.remove(&peer) else { return false };
        self.actions.push_back(LinkAction::Adopt(peer));
        self.switch_to(peer, id, Stage::Adopted);
        self.handle_reached(peer);
        true
    }

    /// A new connection first carries all that the last one may have lost.
    fn switch_to(&mut self, peer: HostId, id: ConnectionId, stage: Stage) {
        self.connections.insert(peer, Connection { id, stage, age: Duration::ZERO });
        for (head, payload) in self.attempt.iter().flat_map(|attempt| attempt.sent.sent_directly_to(peer)) {
            let message = LinkMessage::Direct(Errand::Chunk(head));
            self.actions.push_back(LinkAction::Send { to: vec![peer], message, payload });
        }
    }

    fn handle_reached(&mut self, peer: HostId) {
        if self.attempt.as_mut().is_some_and(|attempt| attempt.undelivered.remove(&peer)) {
            self.report();
        }
    }
}
