//! The agent's connections to other hosts: the real [`Links`] over the modelled network.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::{HostId, Time};
use instep_reduce::{ConnectionEvent, ConnectionId, Inflow, LinkAction, LinkMessage, Links};

use super::{Agent, Input};
use crate::net::Breaks;
use crate::world::{Event, Pid, World, ms, trace};

/// As in the real shell: the time for the other kernel to accept a connection, and then for the handshake.
const DIAL: Duration = ms(3_000);
const HANDSHAKE: Duration = ms(10_000);

pub enum PeerPacket {
    /// The two halves of a handshake.
    Greeting(ConnectionId),
    Proof(ConnectionId),
    Reset(ConnectionId),
    /// `breaks` are those of its path when the connection was made.
    Message {
        id: ConnectionId,
        breaks: Breaks,
        message: LinkMessage,
        payload: Bytes,
    },
}

enum Stage {
    Dialling { until: Time },
    Handshaking { until: Time },
    Established(Breaks),
}

struct Connection {
    id: ConnectionId,
    stage: Stage,
    unsent: Vec<(LinkMessage, Bytes)>,
}

/// When each peer's last payload came. Payloads arrive whole.
#[derive(Default)]
struct Arrivals {
    now: Time,
    last: BTreeMap<HostId, Time>,
}

impl Inflow for Arrivals {
    fn is_flowing(&self, from: HostId, within: Duration) -> bool {
        self.last.get(&from).is_some_and(|at| self.now < *at + within)
    }

    fn is_in_payload(&self, _: HostId) -> bool {
        false
    }
}

#[derive(Default)]
pub struct Peers {
    pub links: Links,
    connections: BTreeMap<HostId, Connection>,
    arrivals: Arrivals,
    since_tick: Duration,
}

impl Agent {
    pub(super) fn receive_from_peer(&mut self, world: &mut World, peer: HostId, packet: PeerPacket) {
        match packet {
            PeerPacket::Greeting(id) => self.send_packet(world, peer, PeerPacket::Proof(id)),
            PeerPacket::Proof(id) => {
                let Some(connection) = self.peers.connections.get_mut(&peer).filter(|it| it.id == id) else { return };
                connection.stage = Stage::Established(world.net.breaks(self.machine, world.homes[peer.boot as Pid]));
                for (message, payload) in std::mem::take(&mut connection.unsent) {
                    self.send_to_peer(world, peer, message, payload);
                }
                self.peers.links.handle_connection(peer, id, ConnectionEvent::Established);
            }
            PeerPacket::Reset(id) => self.peers.links.handle_connection(peer, id, ConnectionEvent::Closed),
            PeerPacket::Message { id, breaks, message, payload } => {
                let since = world.net.breaks(world.homes[peer.boot as Pid], self.machine);
                if since.resets != breaks.resets {
                    self.send_packet(world, peer, PeerPacket::Reset(id));
                }
                if since != breaks {
                    return world.tally.add("chunks lost", u64::from(!payload.is_empty()));
                }
                if !payload.is_empty() {
                    self.peers.arrivals.last.insert(peer, world.now);
                }
                if let Some((from, head)) = self.peers.links.handle_message(world.now, peer, message, &payload) {
                    self.receive_chunk(world, from, head, payload);
                }
            }
        }
    }

    pub(super) fn tick_links(&mut self, world: &mut World, period: Duration) {
        let peers = &mut self.peers;
        peers.arrivals.now = world.now;
        peers.since_tick += period;
        let is_due = peers.since_tick >= Links::TICK;
        if let Some(exchange) = self.exchanging.as_ref().map(|it| &it.exchange) {
            if peers.links.next_alarm(world.now, exchange).is_some_and(|at| at <= world.now) {
                peers.links.handle_alarm(world.now, exchange, &peers.arrivals);
            }
            if is_due {
                peers.links.handle_tick(exchange, &peers.arrivals);
            }
        }
        if is_due {
            peers.since_tick -= Links::TICK;
            Vec::from_iter(peers.connections.keys().copied()).into_iter().for_each(|it| self.advance_dial(world, it));
        }
    }

    pub(super) fn perform_link_actions(&mut self, world: &mut World) {
        while let Some(action) = self.peers.links.poll() {
            match action {
                LinkAction::Dial(peer, id) => {
                    let stage = Stage::Dialling { until: world.now + DIAL };
                    self.peers.connections.insert(peer, Connection { id, stage, unsent: Vec::new() });
                    self.advance_dial(world, peer);
                }
                LinkAction::HangUp(peer) => drop(self.peers.connections.remove(&peer)),
                LinkAction::Send { to, message, payload } => {
                    to.into_iter().for_each(|peer| self.send_to_peer(world, peer, message.clone(), payload.clone()));
                }
                LinkAction::Offer { to, message, payload } => self.send_to_peer(world, to, message, payload),
                LinkAction::Report(report) => {
                    trace!(world, Story, "a{} reports {report:?}", self.pid);
                    self.host.handle_link_report(self.begun, report);
                }
            }
        }
    }

    fn advance_dial(&mut self, world: &mut World, peer: HostId) {
        let Some(Connection { id, stage, .. }) = self.peers.connections.get_mut(&peer) else { return };
        let (id, is_cut) = (*id, world.now <= world.net.cut_until(self.machine, world.homes[peer.boot as Pid]));
        let event = match *stage {
            Stage::Dialling { until } | Stage::Handshaking { until } if until <= world.now => ConnectionEvent::Closed,
            Stage::Dialling { .. } if is_cut => return,
            Stage::Dialling { .. } if world.machine_of(peer).is_none() => ConnectionEvent::Closed,
            Stage::Dialling { .. } => {
                *stage = Stage::Handshaking { until: world.now + HANDSHAKE };
                world.count("handshakes between hosts");
                self.send_packet(world, peer, PeerPacket::Greeting(id));
                ConnectionEvent::Accepted
            }
            Stage::Handshaking { .. } | Stage::Established(_) => return,
        };
        self.peers.links.handle_connection(peer, id, event);
    }

    fn send_to_peer(&mut self, world: &mut World, peer: HostId, message: LinkMessage, payload: Bytes) {
        let Some(connection) = self.peers.connections.get_mut(&peer) else { return };
        let Stage::Established(breaks) = connection.stage else { return connection.unsent.push((message, payload)) };
        world.count("messages between hosts");
        if matches!(message, LinkMessage::Forwarded { .. }) && !payload.is_empty() {
            world.count("chunks relayed");
        }
        let id = connection.id;
        self.send_packet(world, peer, PeerPacket::Message { id, breaks, message, payload });
    }

    fn send_packet(&self, world: &mut World, peer: HostId, packet: PeerPacket) {
        let peer = peer.boot as Pid;
        world.send(self.machine, world.homes[peer], Event::Agent(peer, Input::Peer(self.id, packet)));
    }
}
