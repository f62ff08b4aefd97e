//! One host's links to the others, as a pure state machine: what to dial, which way a chunk goes, and what has failed.
//!
//! A link is normally one [connection](connections). Each remedy is tried only on the link that needs it, since handshakes and copies
//! are load, and an overloaded fleet looks just like one with bad links.
//!
//! | what happens | remedy |
//! | --- | --- |
//! | a chunk is overdue | It is asked for through a relay host. The sender answers the same way, and keeps to that route until its own connection has carried a ping |
//! | a connection closes with chunks on it | It is dialled again, and they are sent again. A second failure is reported |
//! | an awaited peer is silent beyond its [deadline](silence) | That is reported, and withdrawn if the peer is heard after all |
//! | it is still silent when the next attempt begins | That link's connection is replaced, and that of each that has not answered the [`survey`] |

mod connections;
mod message;
mod sent;
mod silence;
mod survey;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::host::Team;
use instep_protocol::membership::Membership;
use instep_protocol::message::LinkReport;
use instep_protocol::{HostId, Step, Time};

use self::connections::{Connection, Stage};
pub use self::message::{ConnectionEvent, ConnectionId, Errand, Inflow, LinkAction, LinkMessage};
use self::sent::{Route, SentChunks};
use self::silence::{Awaited, Silences};
use self::survey::Survey;
use crate::exchange::Overdue;
use crate::{ChunkHead, ChunkKind, Exchange, Place};

const TICK: Duration = Duration::from_millis(100);
/// One request in this many goes straight to the peer, in case it is the relay hosts that can't be reached.
const STRAIGHT_EVERY: u32 = 4;
/// In a grid all wait for the few hosts at the top, whose first pings would come in the same moment as those.
const STRAIGHT_EVERY_IN_A_GRID: u32 = 6;
/// If the connections from this many relay hosts are all busy, it is this host's own network that is slow.
const RELAYS_CONSIDERED: usize = 3;

/// What lasts for one attempt in which this host has members.
struct Attempt {
    step: Step,
    me: HostId,
    listeners: Vec<HostId>,
    membership: Arc<Membership>,
    sent: SentChunks,
    /// The peers whose connections have closed with chunks on them.
    redialled: BTreeSet<HostId>,
    /// Those to which no new connection has carried the chunks.
    undelivered: BTreeSet<HostId>,
    /// The peers from which a payload was part of the way in at the last tick.
    arriving: BTreeSet<HostId>,
    survey: Survey,
    reported: LinkReport,
}

impl Attempt {
    fn host(&self, index: usize) -> HostId {
        self.membership.hosts[index].host.id
    }
}

/// Events go in by `handle_*`. After each, call [`poll`](Self::poll) until it gives `None`.
#[derive(Default)]
pub struct Links {
    attempt: Option<Attempt>,
    connections: BTreeMap<HostId, Connection>,
    unadopted: BTreeMap<HostId, ConnectionId>,
    last_id: ConnectionId,
    /// `last_id` when this host last ceased to have a part in attempts.
    last_id_as_member: ConnectionId,
    /// The relay host for each peer whose connection has stalled.
    relays: BTreeMap<HostId, HostId>,
    silences: Silences,
    overdue: Overdue,
    actions: VecDeque<LinkAction>,
}

impl Links {
    /// How often [`Self::handle_tick`] is to be called. Missed ticks must not be made up for.
    pub const TICK: Duration = TICK;

    pub fn poll(&mut self) -> Option<LinkAction> {
        self.actions.pop_front()
    }

    /// An attempt has begun, with this team if this host has a part in it. Connections between survivors are kept,
    /// except those that have failed, and those to the peers that [other lanes](crate::LaneReports::dead_beside) found `dead`.
    pub fn handle_attempt(&mut self, team: Option<&Team>, mut dead: BTreeSet<HostId>) {
        let last = self.attempt.take();
        dead.retain(|peer| self.connections.contains_key(peer) && !is_handshaking(&self.connections, *peer));
        dead.extend(self.silences.failed());
        self.silences.next_attempt();
        self.overdue.next_attempt();
        let Some(team) = team else {
            if last.is_some() {
                self.last_id_as_member = self.last_id;
            }
            return;
        };

        let is_member = |peer: &HostId| team.membership.host(*peer).is_some();
        let is_needed = |peer: &HostId| is_member(peer) || team.listeners.iter().any(|it| it.host.id == *peer);
        // A host that was out may have been cut off, and its old connections would then sit out TCP's backoff.
        let newest_old = self.last_id_as_member;
        self.hang_up(|peer, id| match &last {
            Some(last) => !is_needed(&peer) && (last.membership.host(peer).is_some() || last.listeners.contains(&peer)),
            None => id.0 <= newest_old.0,
        });
        dead.retain(is_member);
        if !dead.is_empty() {
            let unanswered = last.iter().flat_map(|last| last.survey.unanswered());
            dead.extend(unanswered.filter(|peer| is_member(peer) && !is_handshaking(&self.connections, *peer)));
        }
        self.relays.retain(|peer, via| is_member(peer) && is_member(via));
        self.attempt = Some(Attempt {
            step: team.step,
            me: team.membership.hosts[team.me].host.id,
            listeners: team.listeners.iter().map(|listener| listener.host.id).collect(),
            membership: team.membership.clone(),
            sent: SentChunks::default(),
            redialled: BTreeSet::new(),
            undelivered: BTreeSet::new(),
            arriving: BTreeSet::new(),
            survey: Survey::new(last.is_some_and(|last| last.step == team.step)),
            reported: LinkReport::default(),
        });
        for peer in dead {
            self.dial(peer);
            self.send(peer, LinkMessage::Redial);
        }
    }

    /// Makes the open attempt's connections while the workers compute. Of two peers, the one with the lower id dials.
    pub fn prepare(&mut self, exchange: &Exchange) {
        for index in exchange.peers() {
            let Some(attempt) = &self.attempt else { return };
            let peer = attempt.host(index);
            if attempt.me < peer {
                self.connect(peer);
            }
            if self.relays.contains_key(&peer) {
                self.send(peer, LinkMessage::Ping);
            }
        }
    }

    fn send(&mut self, peer: HostId, message: LinkMessage) {
        self.connect(peer);
        self.actions.push_back(LinkAction::Send { to: vec![peer], message, payload: Bytes::new() });
    }

    /// Carries out an [`Action::Send`](crate::Action::Send).
    pub fn send_chunk(&mut self, now: Time, to: &[usize], head: ChunkHead, payload: Bytes) {
        let Some(attempt) = &self.attempt else { return };
        let route = |peer| (peer, self.relays.get(&peer).map_or(Route::Direct, |via| Route::Relay(*via)));
        let routes: Vec<(HostId, Route)> = to.iter().map(|index| route(attempt.host(*index))).collect();
        let mut direct = Vec::new();
        for &(peer, route) in &routes {
            let (next_hop, message) = address(peer, route, Errand::Chunk(head));
            self.connect(next_hop);
            match route {
                Route::Direct => direct.push(peer),
                Route::Relay(via) => {
                    self.actions.push_back(LinkAction::Send { to: vec![via], message, payload: payload.clone() })
                }
            }
        }
        let message = LinkMessage::Direct(Errand::Chunk(head));
        self.actions.push_back(LinkAction::Send { to: direct, message, payload: payload.clone() });
        if let Some(attempt) = &mut self.attempt {
            attempt.sent.push(now, head, payload, &routes);
        }
    }

    /// A shard that is not empty has finished. An empty one finishes without the other hosts, and so proves nothing.
    pub fn handle_finished(&mut self, shard: Place, exchange: &Exchange) {
        if let Some(attempt) = &mut self.attempt {
            attempt.sent.handle_finished(shard, exchange.window());
            attempt.survey.handle_finished_shard();
        }
    }

    /// The rounds from this one on are given up. Some of their shards may have finished.
    pub fn handle_withdrawn(&mut self, first_round: u32) {
        self.attempt.iter_mut().for_each(|attempt| attempt.sent.handle_withdrawn(first_round));
    }

    /// If the payload is a chunk for this host, returns its sender and its head. It may be of any attempt.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: HostId,
        message: LinkMessage,
        payload: &Bytes,
        exchange: Option<&Exchange>,
    ) -> Option<(HostId, ChunkHead)> {
        self.handle_heard(from);
        let is_member = |host| self.attempt.as_ref().is_some_and(|attempt| attempt.membership.host(host).is_some());
        match message {
            LinkMessage::Direct(Errand::Chunk(head)) => return Some((from, head)),
            LinkMessage::Forwarded { from: sender, errand: Errand::Chunk(head) } => {
                self.handle_heard(sender);
                return Some((sender, head));
            }
            _ if !is_member(from) => {}
            LinkMessage::Direct(Errand::Missing(heads)) => self.resend(now, from, Route::Direct, &heads),
            LinkMessage::Forwarded { from: asker, errand: Errand::Missing(heads) } if is_member(asker) => {
                self.resend(now, asker, Route::Relay(from), &heads);
            }
            // The owner is late, and a storm of requests would only make it later.
            LinkMessage::Forward { to, errand: Errand::Missing(heads) } if self.also_lacks(to, &heads, exchange) => {}
            LinkMessage::Forward { to, errand } if is_member(to) => {
                self.connect(to);
                let message = LinkMessage::Forwarded { from, errand };
                self.actions.push_back(LinkAction::Offer { to, message, payload: payload.clone() });
            }
            LinkMessage::Ping => self.send(from, LinkMessage::Pong),
            LinkMessage::Pong => {
                self.relays.remove(&from);
                self.attempt.iter_mut().for_each(|attempt| attempt.survey.handle_pong(from));
            }
            LinkMessage::Redial => self.handle_redial(from),
            LinkMessage::Alive | LinkMessage::Forward { .. } | LinkMessage::Forwarded { .. } => {}
        }
        None
    }

    /// Whether these are results that their owner has yet to send to this host too.
    fn also_lacks(&self, owner: HostId, heads: &[ChunkHead], exchange: Option<&Exchange>) -> bool {
        let index = self.attempt.as_ref().and_then(|attempt| attempt.membership.hosts.index_of(owner));
        let missing = exchange.zip(index).and_then(|(exchange, index)| exchange.missing().remove(&index));
        missing.is_some_and(|missing| heads.iter().all(|head| head.kind == ChunkKind::Result && missing.contains(head)))
    }

    fn handle_heard(&mut self, peer: HostId) {
        self.silences.handle_heard(peer);
        // The leader may be about to run the attempt again, so the last withdrawal doesn't wait for a tick.
        let has_complained = self.attempt.as_ref().is_some_and(|attempt| !attempt.reported.failed.is_empty());
        if has_complained && self.silences.failed().next().is_none() {
            self.report();
        }
    }

    /// Sends chunks again, the way that the request came.
    fn resend(&mut self, now: Time, peer: HostId, route: Route, wanted: &[ChunkHead]) {
        self.connect(peer);
        let Some(attempt) = &mut self.attempt else { return };
        let copies = attempt.sent.take_copies(now, peer, route, wanted, self.overdue.usual());
        if let Route::Relay(via) = route
            && !copies.is_empty()
            && self.relays.insert(peer, via).is_none()
        {
            self.send(peer, LinkMessage::Ping);
        }
        for (head, payload) in copies {
            let (to, message) = address(peer, route, Errand::Chunk(head));
            self.connect(to);
            self.actions.push_back(LinkAction::Offer { to, message, payload });
        }
    }

    /// When [`Self::handle_alarm`] is due. Ask after every event, since this also times the oldest shard.
    pub fn next_alarm(&mut self, now: Time, exchange: &Exchange) -> Option<Time> {
        self.overdue.observe(now, exchange.oldest());
        self.overdue.next_alarm()
    }

    /// Asks for the chunks that are overdue. Hand in all that has arrived first.
    pub fn handle_alarm(&mut self, now: Time, exchange: &Exchange, inflow: &impl Inflow) {
        let asked_before = self.overdue.sound(now);
        let straight_every = if exchange.is_in_grid() { STRAIGHT_EVERY_IN_A_GRID } else { STRAIGHT_EVERY };
        for (index, heads) in exchange.missing() {
            let Some(attempt) = &self.attempt else { return };
            let peer = attempt.host(index);
            if inflow.is_flowing(peer, self.overdue.usual()) {
                continue;
            }
            let route = if (asked_before + 1).is_multiple_of(straight_every) {
                Some(Route::Direct)
            } else {
                // A copy would wait behind a payload that is on its way in, which may be the last copy of the same chunk.
                let turns = (asked_before as usize..).take(RELAYS_CONSIDERED);
                let mut relays = turns.filter_map(|turn| Some(attempt.host(exchange.relay_host(index, turn)?)));
                relays.find(|via| !inflow.is_in_payload(*via)).map(Route::Relay)
            };
            if let Some(route) = route {
                let (next_hop, message) = address(peer, route, Errand::Missing(heads));
                // Requests would pile up behind a handshake, and be stale by its end.
                if !is_handshaking(&self.connections, next_hop) {
                    self.send(next_hop, message);
                }
            }
        }
    }

    pub fn handle_tick(&mut self, exchange: &Exchange, inflow: &impl Inflow) {
        let Some(attempt) = &mut self.attempt else { return };
        self.connections.values_mut().for_each(|connection| connection.age += TICK);
        let awaited = exchange.awaited().into_iter().map(|index| attempt.host(index)).map(|peer| Awaited {
            peer,
            has_sent_bytes: inflow.is_flowing(peer, TICK),
            is_heard_in_any_lane: inflow.is_flowing_in_any_lane(peer),
            is_handshaking: is_handshaking(&self.connections, peer),
        });
        let mut pings = self.silences.handle_tick(awaited, exchange.largest_shard());
        self.overdue.set_least_wait(self.silences.slow_answer());

        let peers: Vec<HostId> = exchange.peers().into_iter().map(|index| attempt.host(index)).collect();
        let arriving: BTreeSet<HostId> = peers.iter().copied().filter(|peer| inflow.is_in_payload(*peer)).collect();
        let slow_senders = &arriving & &attempt.arriving;
        attempt.arriving = arriving;
        if exchange.oldest().is_some()
            && attempt.survey.handle_stalled_tick(&peers, self.silences.deadline(), self.silences.is_any_suspected())
        {
            pings = peers;
        }
        for peer in pings {
            self.send(peer, LinkMessage::Ping);
        }
        for peer in slow_senders.into_iter().filter(|peer| inflow.is_flowing(*peer, TICK)) {
            self.send(peer, LinkMessage::Alive);
        }
        self.report();
    }

    /// Tells the leader if anything has changed.
    fn report(&mut self) {
        let Some(attempt) = &mut self.attempt else { return };
        let undelivered = attempt.undelivered.iter().copied().filter(|peer| !self.relays.contains_key(peer));
        let failed: BTreeSet<HostId> = self.silences.failed().chain(undelivered).collect();
        let report = LinkReport { survey: attempt.survey.for_leader(!failed.is_empty()), failed };
        if report != attempt.reported {
            attempt.reported = report.clone();
            self.actions.push_back(LinkAction::Report(report));
        }
    }
}

/// The first lookup of a name counts as part of the handshake.
fn is_handshaking(connections: &BTreeMap<HostId, Connection>, peer: HostId) -> bool {
    connections.get(&peer).is_some_and(|it| matches!(it.stage, Stage::LookingUp | Stage::Handshaking))
}

/// The host to which an errand for `peer` goes first, and the message that carries it there.
fn address(peer: HostId, route: Route, errand: Errand) -> (HostId, LinkMessage) {
    match route {
        Route::Direct => (peer, LinkMessage::Direct(errand)),
        Route::Relay(via) => (via, LinkMessage::Forward { to: peer, errand }),
    }
}
