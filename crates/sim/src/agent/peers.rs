//! The agent's connections to other hosts: the real [`Links`] over the modelled network.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::message::LineRate;
use instep_protocol::{HostId, Time};
use instep_reduce::{ConnectionEvent, ConnectionId, Inflow, LinkAction, LinkMessage, Links};

use super::{Agent, Input};
use crate::net::Breaks;
use crate::world::{Event, Pid, World, ms, trace};

/// As in the real shell: the time for the other kernel to accept a connection, and then for the handshake.
const DIAL: Duration = ms(3_000);
const HANDSHAKE: Duration = ms(10_000);

/// Names a connection at both of its ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Wire {
    lane: usize,
    dialler: HostId,
    id: ConnectionId,
}

pub enum PeerPacket {
    /// The two halves of a handshake.
    Greeting(Wire),
    Proof(Wire),
    Reset(Wire),
    /// `breaks` are those of its path when the connection was made.
    Message {
        wire: Wire,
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
    wire: Wire,
    stage: Stage,
    unsent: Vec<(LinkMessage, Bytes)>,
}

/// When each peer's last payload came. Payloads arrive whole, except over a thin line.
#[derive(Default)]
struct Arrivals {
    now: Time,
    last: BTreeMap<HostId, Time>,
    trickling: Vec<HostId>,
}

impl Inflow for Arrivals {
    fn is_flowing(&self, from: HostId, within: Duration) -> bool {
        self.is_in_payload(from) || self.last.get(&from).is_some_and(|at| self.now < *at + within)
    }

    /// Simulated lanes don't crowd each other out, so they need not know of each other.
    fn is_flowing_in_any_lane(&self, from: HostId) -> bool {
        self.is_flowing(from, Links::TICK)
    }

    fn is_in_payload(&self, from: HostId) -> bool {
        self.trickling.contains(&from)
    }
}

/// One lane's.
#[derive(Default)]
pub struct Peers {
    pub links: Links,
    connections: BTreeMap<HostId, Connection>,
    unadopted: BTreeMap<HostId, Connection>,
    arrivals: Arrivals,
    since_tick: Duration,
}

impl Peers {
    fn find(&self, peer: HostId, wire: Wire) -> Option<ConnectionId> {
        self.connections
            .get(&peer)
            .into_iter()
            .chain(self.unadopted.get(&peer))
            .find(|it| it.wire == wire)
            .map(|it| it.id)
    }

    fn handle_reset(&mut self, peer: HostId, wire: Wire) {
        if let Some(id) = self.find(peer, wire) {
            self.links.handle_connection(peer, id, ConnectionEvent::Closed);
        }
    }
}

impl Agent {
    pub(super) fn receive_from_peer(&mut self, world: &mut World, peer: HostId, packet: PeerPacket) {
        let established = Stage::Established(world.net.breaks(self.machine, world.homes[peer.boot as Pid]));
        match packet {
            PeerPacket::Greeting(wire) => {
                self.send_packet(world, peer, PeerPacket::Proof(wire));
                let peers = &mut self.peers[wire.lane];
                let id = peers.links.handle_incoming(peer);
                let replaced =
                    peers.unadopted.insert(peer, Connection { id, wire, stage: established, unsent: Vec::new() });
                self.close_connection(world, peer, replaced);
            }
            PeerPacket::Proof(wire) => {
                let connection = self.peers[wire.lane].connections.get_mut(&peer).filter(|it| it.wire == wire);
                let Some(connection) = connection else { return };
                connection.stage = established;
                let id = connection.id;
                for (message, payload) in std::mem::take(&mut connection.unsent) {
                    self.send_to_peer(world, wire.lane, peer, message, payload);
                }
                self.peers[wire.lane].links.handle_connection(peer, id, ConnectionEvent::Established);
            }
            PeerPacket::Reset(wire) => self.peers[wire.lane].handle_reset(peer, wire),
            PeerPacket::Message { wire, breaks, message, payload } => {
                trace!(world, Messages, "a{} <- a{} in lane {}: {message:?}", self.pid, peer.boot, wire.lane);
                let since = world.net.breaks(world.homes[peer.boot as Pid], self.machine);
                if since.resets != breaks.resets {
                    self.peers[wire.lane].handle_reset(peer, wire);
                }
                let peers = &mut self.peers[wire.lane];
                if since != breaks || peers.find(peer, wire).is_none() {
                    if since == breaks || since.resets != breaks.resets {
                        self.send_packet(world, peer, PeerPacket::Reset(wire));
                    }
                    return world.tally.add("chunks lost", u64::from(!payload.is_empty()));
                }
                if !payload.is_empty() {
                    peers.arrivals.last.insert(peer, world.now);
                }
                let exchange = self.exchanging.as_ref().map(|it| &it.lanes[wire.lane].exchange);
                if let Some((from, head)) = peers.links.handle_message(world.now, peer, message, &payload, exchange) {
                    self.receive_chunk(world, wire.lane, from, head, payload);
                }
            }
        }
    }

    /// The echo shares no line with the all-reduce, so it finds the highest rate that a real one could.
    pub(super) fn time_echo(&self, world: &mut World, peer: HostId, bytes: u64) {
        world.count(if peer == self.id { "echoes within a host" } else { "echoes between hosts" });
        let machine = world.machine_of(peer).filter(|machine| world.answers(self.machine, *machine));
        let rate = machine.map(|machine| {
            let ends = [self.machine, machine];
            let processors = ends.into_iter().filter_map(|end| world.machines[end].processor.echo_rate(world.now));
            processors.fold(world.net.rate(world.now, ends), u64::min)
        });
        let took = rate.map_or(DIAL, |rate| ms((1 + 1_000 * bytes / rate).min(1_000)));
        world.after(took, Event::Agent(self.pid, Input::Echoed(rate.map(LineRate))));
    }

    pub(super) fn tick_links(&mut self, world: &mut World, period: Duration) {
        for lane in 0..self.peers.len() {
            let peers = &mut self.peers[lane];
            peers.arrivals.now = world.now;
            let is_trickling =
                |peer: &HostId| world.net.is_trickling(world.now, world.homes[peer.boot as Pid], self.machine);
            peers.arrivals.trickling = peers.connections.keys().copied().filter(is_trickling).collect();
            peers.since_tick += period;
            let is_due = peers.since_tick >= Links::TICK;
            if let Some(exchange) = self.exchanging.as_ref().map(|it| &it.lanes[lane].exchange) {
                if peers.links.next_alarm(world.now, exchange).is_some_and(|at| at <= world.now) {
                    peers.links.handle_alarm(world.now, exchange, &peers.arrivals);
                }
                if is_due {
                    peers.links.handle_tick(exchange, &peers.arrivals);
                }
            }
            if is_due {
                peers.since_tick -= Links::TICK;
                for peer in Vec::from_iter(peers.connections.keys().copied()) {
                    self.advance_dial(world, lane, peer);
                }
            }
        }
    }

    pub(super) fn perform_link_actions(&mut self, world: &mut World) {
        for lane in 0..self.peers.len() {
            while let Some(action) = self.peers[lane].links.poll() {
                self.perform_link_action(world, lane, action);
            }
        }
    }

    fn perform_link_action(&mut self, world: &mut World, lane: usize, action: LinkAction) {
        let Peers { connections, unadopted, .. } = &mut self.peers[lane];
        match action {
            LinkAction::Dial(peer, id) => {
                let (wire, stage) = (Wire { lane, dialler: self.id, id }, Stage::Dialling { until: world.now + DIAL });
                let replaced = connections.insert(peer, Connection { id, wire, stage, unsent: Vec::new() });
                self.close_connection(world, peer, replaced);
                self.advance_dial(world, lane, peer);
            }
            LinkAction::Adopt(peer) => {
                let replaced = connections.insert(peer, unadopted.remove(&peer).expect("the peer has dialled"));
                self.close_connection(world, peer, replaced);
            }
            LinkAction::HangUp(peer, id) => {
                let holder =
                    [connections, unadopted].into_iter().find(|all| all.get(&peer).is_some_and(|it| it.id == id));
                let removed = holder.and_then(|all| all.remove(&peer));
                self.close_connection(world, peer, removed);
            }
            LinkAction::Send { to, message, payload } => {
                to.into_iter().for_each(|peer| self.send_to_peer(world, lane, peer, message.clone(), payload.clone()));
            }
            LinkAction::Offer { to, message, payload } => self.send_to_peer(world, lane, to, message, payload),
            LinkAction::Report(report) => {
                trace!(world, Story, "a{} reports {report:?}", self.pid);
                if let Some(merged) = self.exchanging.as_mut().and_then(|it| it.reports.merge(self.begun, lane, report))
                {
                    self.host.handle_link_report(self.begun, merged);
                }
            }
        }
    }

    /// The other end is told, unless the network has forgotten the connection.
    fn close_connection(&self, world: &mut World, peer: HostId, connection: Option<Connection>) {
        let Some(Connection { wire, stage, .. }) = connection else { return };
        match stage {
            Stage::Established(breaks) if breaks != world.net.breaks(self.machine, world.homes[peer.boot as Pid]) => {}
            Stage::Dialling { .. } => {}
            _ => self.send_packet(world, peer, PeerPacket::Reset(wire)),
        }
    }

    fn advance_dial(&mut self, world: &mut World, lane: usize, peer: HostId) {
        let Some(Connection { wire, stage, .. }) = self.peers[lane].connections.get_mut(&peer) else { return };
        let (wire, is_cut) = (*wire, world.now <= world.net.cut_until(self.machine, world.homes[peer.boot as Pid]));
        let event = match *stage {
            Stage::Dialling { until } | Stage::Handshaking { until } if until <= world.now => ConnectionEvent::Closed,
            Stage::Dialling { .. } if is_cut => return,
            Stage::Dialling { .. } if world.machine_of(peer).is_none() => ConnectionEvent::Closed,
            Stage::Dialling { .. } => {
                *stage = Stage::Handshaking { until: world.now + HANDSHAKE };
                world.count("handshakes between hosts");
                trace!(world, Messages, "a{} dials a{} in lane {lane}", self.pid, peer.boot);
                self.send_packet(world, peer, PeerPacket::Greeting(wire));
                ConnectionEvent::Accepted
            }
            Stage::Handshaking { .. } | Stage::Established(_) => return,
        };
        self.peers[lane].links.handle_connection(peer, wire.id, event);
    }

    fn send_to_peer(&mut self, world: &mut World, lane: usize, peer: HostId, message: LinkMessage, payload: Bytes) {
        let Some(connection) = self.peers[lane].connections.get_mut(&peer) else { return };
        let Stage::Established(breaks) = connection.stage else { return connection.unsent.push((message, payload)) };
        world.count("messages between hosts");
        if matches!(message, LinkMessage::Forwarded { .. }) && !payload.is_empty() {
            world.count("chunks relayed");
        }
        if lane > 0 && !payload.is_empty() {
            world.count("chunks in further lanes");
        }
        let wire = connection.wire;
        world.net.carry(world.now, self.machine, world.homes[peer.boot as Pid], payload.len());
        self.send_packet(world, peer, PeerPacket::Message { wire, breaks, message, payload });
    }

    fn send_packet(&self, world: &mut World, peer: HostId, packet: PeerPacket) {
        let peer = peer.boot as Pid;
        world.send(self.machine, world.homes[peer], Event::Agent(peer, Input::Peer(self.id, packet)));
    }
}
