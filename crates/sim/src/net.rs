//! Links between nodes, as TCP has them: ordered, held up by a cut, and lossy only when a connection is reset.

use instep_protocol::message::{ToHost, ToLeader};
use instep_protocol::{HostId, Time};

use crate::world::{Event, Pid, World, ms};
use crate::{agent, control};

/// A host's link to a coordinator.
#[derive(Clone, Copy)]
pub struct Connection {
    pub host: HostId,
    pub agent: Pid,
    pub control: Pid,
    pub seat: usize,
    /// What was in flight is lost.
    pub reset: bool,
}

#[derive(Clone, Copy, Default)]
struct Path {
    cut_until: Time,
    /// Until then packets are dropped, and TCP backs off.
    drops_until: Time,
    last_arrival: Time,
    /// Until then a payload is trickling in over a thin line.
    trickles_until: Time,
    breaks: Breaks,
}

/// How often the connections from one host to another were broken. One that is older than a break loses all that it carries.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Breaks {
    pub resets: u32,
    /// Neither end is told of these.
    silent: u32,
}

/// What all of a machine's links to other hosts share.
#[derive(Clone, Copy, Default)]
struct HostLine {
    thin_until: Time,
    bytes_per_second: u64,
    /// When it will have carried all that it has been given.
    free_at: Time,
}

/// The rate of a line that is not thin.
const FULL_RATE: u64 = 1 << 30;
const FIRST_RETRANSMISSION: Time = ms(200);

/// Nodes are the machines, then the seats, then the ledger.
pub struct Net {
    machines: usize,
    nodes: usize,
    paths: Vec<Path>,
    /// By machine.
    lines: Vec<HostLine>,
    pub connections: Vec<Connection>,
}

impl Net {
    pub fn new(machines: usize, seats: usize) -> Self {
        let nodes = machines + seats + 1;
        let (paths, lines) = (vec![Path::default(); nodes * nodes], vec![HostLine::default(); machines]);
        Self { machines, nodes, paths, lines, connections: Vec::new() }
    }

    pub fn throttle(&mut self, machine: usize, bytes_per_second: u64, until: Time) {
        self.lines[machine] = HostLine { thin_until: until, bytes_per_second, ..self.lines[machine] };
    }

    /// The bytes a second that pass between two machines. What a machine sends to itself takes no line.
    pub fn rate(&self, now: Time, ends: [usize; 2]) -> u64 {
        let lines = ends.into_iter().filter(|_| ends[0] != ends[1]).map(|end| self.lines[end]);
        lines.filter(|line| now < line.thin_until).map(|line| line.bytes_per_second).fold(FULL_RATE, u64::min)
    }

    /// TCP shares a thin line out, so every payload that waits for it is part of the way in.
    pub fn is_trickling(&self, now: Time, from: usize, to: usize) -> bool {
        now < self.paths[from * self.nodes + to].trickles_until
    }

    /// Holds up the next packet between two machines until their lines have carried so many bytes.
    pub fn carry(&mut self, now: Time, from: usize, to: usize, bytes: usize) {
        for end in [from, to] {
            let line = &mut self.lines[end];
            if now < line.thin_until && bytes > 0 {
                line.free_at = line.free_at.max(now) + Time::from_secs_f64(bytes as f64 / line.bytes_per_second as f64);
                let path = &mut self.paths[from * self.nodes + to];
                path.last_arrival = path.last_arrival.max(line.free_at);
                path.trickles_until = path.trickles_until.max(line.free_at);
            }
        }
    }

    pub fn seat(&self, seat: usize) -> usize {
        self.machines + seat
    }

    pub fn ledger(&self) -> usize {
        self.nodes - 1
    }

    pub fn cut_until(&self, a: usize, b: usize) -> Time {
        self.paths[a * self.nodes + b].cut_until.max(self.paths[b * self.nodes + a].cut_until)
    }

    /// Holds up what `from` sends to `to`.
    pub fn cut(&mut self, from: usize, to: usize, until: Time) {
        let path = &mut self.paths[from * self.nodes + to];
        path.cut_until = path.cut_until.max(until);
    }

    /// As [`Self::cut`], but what is sent meanwhile waits for TCP's first retransmission after that.
    pub fn drop_packets(&mut self, from: usize, to: usize, until: Time) {
        self.cut(from, to, until);
        self.paths[from * self.nodes + to].drops_until = until;
    }

    /// The times at which the cuts end, and at which what they hold up arrives.
    pub fn deadlines(&mut self) -> impl Iterator<Item = &mut Time> {
        let cuts = self.paths.iter_mut().flat_map(|path| [&mut path.cut_until, &mut path.last_arrival]);
        cuts.chain(self.lines.iter_mut().map(|line| &mut line.thin_until))
    }

    pub fn breaks(&self, from: usize, to: usize) -> Breaks {
        self.paths[from * self.nodes + to].breaks
    }

    pub fn reset_peers(&mut self, from: usize, to: usize) {
        self.paths[from * self.nodes + to].breaks.resets += 1;
    }

    pub fn forget_peers(&mut self, from: usize, to: usize) {
        self.paths[from * self.nodes + to].breaks.silent += 1;
    }
}

impl World {
    pub fn send(&mut self, from: usize, to: usize, event: Event) {
        let latency = self.dice.links[from][to].about(self.scenario.latency);
        self.send_with_latency(latency, from, to, event);
    }

    /// A trace travels in one packet with another message, so it has no random delay of its own.
    fn send_on_link(&mut self, is_trace: bool, from: usize, to: usize, event: Event) {
        match is_trace {
            true => self.send_with_latency(Time::ZERO, from, to, event),
            false => self.send(from, to, event),
        }
    }

    fn send_with_latency(&mut self, latency: Time, from: usize, to: usize, event: Event) {
        let path = &mut self.net.paths[from * self.net.nodes + to];
        if self.now < path.drops_until && path.last_arrival < path.drops_until {
            let mut retransmissions = (1..).map(|tries| self.now + FIRST_RETRANSMISSION * ((1 << tries) - 1));
            path.last_arrival = retransmissions.find(|at| *at >= path.drops_until).expect("they never end");
        }
        path.last_arrival = path.last_arrival.max(self.now.max(path.cut_until) + latency);
        let arrival = path.last_arrival;
        self.at(arrival, event);
    }

    pub fn send_up(&mut self, connection: usize, packet: control::Packet) {
        let Connection { agent, control, seat, .. } = self.net.connections[connection];
        let is_trace = matches!(packet, control::Packet::Message(ToLeader::Traces(_)));
        let event = Event::Control(control, control::Input::Link(connection, packet));
        self.send_on_link(is_trace, self.homes[agent], self.net.seat(seat), event);
    }

    /// `None` closes the connection.
    pub fn send_down(&mut self, connection: usize, message: Option<ToHost>) {
        let Connection { agent, seat, .. } = self.net.connections[connection];
        let is_trace = matches!(message, Some(ToHost::Trace(_)));
        let event = Event::Agent(agent, agent::Input::Link(connection, message));
        self.send_on_link(is_trace, self.net.seat(seat), self.homes[agent], event);
    }

    /// Each end learns of it in its own time, so the host may be back before the coordinator has missed it.
    pub fn reset(&mut self, connection: usize) {
        self.net.connections[connection].reset = true;
        let Connection { agent, control, .. } = self.net.connections[connection];
        self.within(ms(50), Event::Agent(agent, agent::Input::Link(connection, None)));
        self.within(ms(300), Event::Control(control, control::Input::Link(connection, control::Packet::Closed)));
    }

    /// Whether a new connection from this machine to that one would be answered.
    pub fn answers(&self, from: usize, machine: usize) -> bool {
        let node = self.machines[machine];
        node.process.is_some() && node.paused_until.max(self.net.cut_until(from, machine)) < self.now
    }

    /// The machine of a host, if that very agent still runs.
    pub fn machine_of(&self, host: HostId) -> Option<usize> {
        let agent = host.boot as Pid;
        Some(self.homes[agent]).filter(|machine| self.machines[*machine].process == Some(agent))
    }
}
