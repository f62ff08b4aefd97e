//! An agent process: the host's real machine in a model of its shell. This file has its links and its workers.

mod exchange;
mod pieces;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::host::{Action, Host, Keep, Wanted};
use instep_protocol::local::{Introduction, ToAgent};
use instep_protocol::membership::HostInfo;
use instep_protocol::message::{Hello, Query, ToHost, ToLeader};
use instep_protocol::piece::Buffer;
use instep_protocol::record::Record;
use instep_protocol::{AttemptId, HostId, Serial, Time};

use self::exchange::{Chunk, Exchanging};
use self::pieces::Write;
use crate::control::Packet;
use crate::net::Connection;
use crate::oracle::broken;
use crate::world::{Event, Pid, World, ms, trace};
use crate::{Promise, worker};

const PING_EVERY: Duration = ms(500);
/// A coordinator that has been silent for this long is dialled anew.
const LINK_TIMEOUT: Duration = ms(2_500);
const REDIAL: Duration = ms(100);

pub enum Input {
    Tick,
    /// `None` if the connection has closed.
    Link(usize, Option<ToHost>),
    Attached(Serial, Pid, Introduction),
    Said(Serial, ToAgent),
    Gone {
        serial: Serial,
        failed: bool,
    },
    Chunk(Chunk),
    PeerTrouble(AttemptId, HostId),
    Written(u64),
    Fetched(Wanted, Vec<HostInfo>),
    Surveyed(usize, Query, Option<Box<Record>>),
    Notice,
}

impl Input {
    pub fn source(&self) -> usize {
        match self {
            Self::Tick => 0,
            Self::Attached(..) | Self::Said(..) | Self::Gone { .. } | Self::Notice => 1,
            Self::Chunk(_) | Self::PeerTrouble(..) => 2,
            Self::Written(_) | Self::Fetched(..) | Self::Surveyed(..) => 3,
            Self::Link(connection, _) => 4 + connection,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Uplink {
    connection: Option<usize>,
    /// Counted in ticks, so that time spent paused is left out.
    silence: Duration,
    /// When to ping, or to dial.
    due: Time,
}

struct Attached {
    pid: Pid,
    /// How many of its submissions for the open attempt were handed in.
    read: usize,
    gone: bool,
}

pub struct Agent {
    pid: Pid,
    pub id: HostId,
    pub machine: usize,
    pub host: Host,
    links: Vec<Uplink>,
    workers: BTreeMap<Serial, Attached>,
    pub launched: Serial,
    starting: u32,
    noticed: bool,
    pub exited: bool,

    begun: AttemptId,
    exchanging: Option<Exchanging>,
    /// Chunks of attempts that this host has yet to hear of.
    early: Vec<Chunk>,
    buffers: BTreeMap<Buffer, Bytes>,
    keep: Keep,
    unsynced: BTreeMap<u64, Write>,
    writes: u64,
}

impl Agent {
    pub fn start(world: &mut World, pid: Pid, machine: usize) -> Self {
        let disk = &world.shelves.disks[machine];
        let (id, held) = (HostId { disk: disk.id, boot: pid as u32 }, disk.shelf.everything());
        let newest = held.seals.iter().max_by_key(|seal| seal.attempt);
        let mut host = Host::new(Hello {
            host: HostInfo { id, address: format!("m{machine}:{pid}"), name: format!("m{machine}/a{pid}") },
            job: held
                .manifests
                .iter()
                .max_by_key(|manifest| manifest.index)
                .map(|manifest| manifest.job)
                .or(newest.map(|seal| seal.job)),
            sealed: newest.map(|seal| (seal.attempt, seal.step)),
        });
        let starting = world.scenario.crews[machine];
        host.handle_starting(starting);
        (0..starting).for_each(|_| world.within(ms(150), Event::Launch(pid)));
        world.within(ms(5), Event::Agent(pid, Input::Tick));
        Self {
            pid,
            id,
            machine,
            host,
            links: vec![Uplink::default(); world.seats.len()],
            workers: BTreeMap::new(),
            launched: 0,
            starting,
            noticed: false,
            exited: false,
            begun: AttemptId::default(),
            exchanging: None,
            early: Vec::new(),
            buffers: BTreeMap::new(),
            keep: Keep::default(),
            unsynced: BTreeMap::new(),
            writes: 0,
        }
    }

    pub fn connections(&self) -> impl Iterator<Item = usize> {
        self.links.iter().filter_map(|link| link.connection)
    }

    pub fn handle(&mut self, world: &mut World, input: Input) {
        match input {
            Input::Tick => self.tick(world),
            Input::Link(connection, message) => self.receive(world, connection, message),
            Input::Attached(serial, pid, introduction) => {
                self.workers.insert(serial, Attached { pid, read: 0, gone: false });
                self.starting -= 1;
                self.host.handle_starting(self.starting);
                self.host.handle_attached(world.now, serial, introduction);
            }
            Input::Said(serial, message) => {
                trace!(world, Messages, "a{} <- a{}.{serial}: {message:?}", self.pid, self.pid);
                self.read_submissions(world);
                self.host.handle_worker(world.now, serial, message);
            }
            Input::Gone { serial, failed } => self.bury(world, serial, failed),
            Input::Chunk(chunk) => self.receive_chunk(world, chunk),
            Input::PeerTrouble(attempt, peer) => self.host.handle_peer_trouble(attempt, peer),
            Input::Written(write) => self.finish_write(world, write),
            Input::Fetched(what, peers) => self.finish_fetch(world, &what, &peers),
            Input::Surveyed(connection, query, record) => {
                let mut holdings = Box::new(world.shelves.disks[self.machine].shelf.holdings(query));
                holdings.record = record.map(|record| *record);
                world.send_up(connection, Packet::Message(ToLeader::Holdings(holdings)));
            }
            Input::Notice => {
                self.noticed = true;
                self.host.handle_notice();
            }
        }
        loop {
            while let Some(action) = self.host.poll() {
                self.perform(world, action);
            }
            if !self.exchange_once(world) {
                break;
            }
        }
    }

    fn tick(&mut self, world: &mut World) {
        let period = self.host.tick_every();
        (0..self.links.len()).for_each(|seat| self.tend_link(world, seat, period));
        for (serial, worker) in self.workers.iter().filter(|(_, worker)| !worker.gone) {
            if world.arenas[worker.pid].paused_until < world.now {
                self.host.handle_beat(*serial);
            }
        }
        self.read_submissions(world);
        self.watch_exchange(world, period);
        self.host.handle_tick(world.now);
        world.after(period, Event::Agent(self.pid, Input::Tick));
    }

    fn tend_link(&mut self, world: &mut World, seat: usize, period: Duration) {
        let link = &mut self.links[seat];
        link.silence += period;
        match link.connection {
            Some(connection) if link.silence > LINK_TIMEOUT => {
                world.send_up(connection, Packet::Closed);
                link.connection = None;
                self.host.handle_unlinked(seat);
            }
            _ if world.now < link.due => {}
            Some(connection) => {
                link.due = world.now + PING_EVERY;
                world.send_up(connection, Packet::Message(ToLeader::Ping));
            }
            None => {
                link.due = world.now + REDIAL;
                let node = world.seats[seat];
                let open = node.paused_until.max(world.net.cut_until(self.machine, world.net.seat(seat))) < world.now;
                let Some(control) = node.process.filter(|_| open) else { return };
                let connection = world.net.connections.len();
                world.net.connections.push(Connection { host: self.id, agent: self.pid, control, seat, reset: false });
                (link.connection, link.silence) = (Some(connection), Duration::ZERO);
                world.send_up(connection, Packet::Hello(self.host.hello()));
            }
        }
    }

    fn receive(&mut self, world: &mut World, connection: usize, message: Option<ToHost>) {
        let Connection { seat, reset, .. } = world.net.connections[connection];
        let link = &mut self.links[seat];
        match message {
            _ if link.connection != Some(connection) => {}
            Some(_) if reset => {}
            Some(message) => {
                trace!(world, Messages, "a{} <- c{seat}: {message:?}", self.pid);
                link.silence = Duration::ZERO;
                self.host.handle_message(world.now, seat, message);
            }
            None => {
                (link.connection, link.due) = (None, world.now);
                self.host.handle_unlinked(seat);
            }
        }
    }

    fn read_submissions(&mut self, world: &mut World) {
        let Some(attempt) = self.host.open_attempt() else { return };
        for (serial, worker) in self.workers.iter_mut().filter(|(_, worker)| !worker.gone) {
            let arena = &world.arenas[worker.pid];
            if arena.attempt == attempt && worker.read < arena.tensors.len() {
                let fresh = arena.submissions().skip(std::mem::replace(&mut worker.read, arena.tensors.len()));
                if self.host.handle_submissions(*serial, fresh).is_err() {
                    world.check(broken(Promise::Contract, "a sound submission was taken for a scribble".into()));
                }
            }
        }
    }

    fn bury(&mut self, world: &mut World, serial: Serial, failed: bool) {
        self.workers.entry(serial).and_modify(|worker| worker.gone = true);
        // One that left is replaced too, or the job might stay short of workers for ever.
        let missed = !world.is_over() && (self.starting > 0 || self.workers.values().any(|worker| !worker.gone));
        if (failed || missed) && !self.noticed {
            self.starting += 1;
            self.host.handle_starting(self.starting);
            world.within(ms(400), Event::Launch(self.pid));
        }
        self.host.handle_gone(serial);
        if self.starting == 0 && self.workers.values().all(|worker| worker.gone) {
            self.host.handle_departing();
        }
    }

    fn perform(&mut self, world: &mut World, action: Action) {
        match action {
            Action::Send(link, message) => {
                self.links[link].connection.into_iter().zip([message]).for_each(|(connection, message)| {
                    world.send_up(connection, Packet::Message(message));
                });
            }
            Action::Tell(serial, message) => {
                trace!(world, Messages, "a{}.{serial} <- a{}: {message:?}", self.pid, self.pid);
                match message.resolve(|buffer| self.buffers.get(&buffer).cloned()) {
                    Some(message) => {
                        let event = Event::Worker(self.workers[&serial].pid, worker::Input::Told(message));
                        world.after(worker::SOCKET_DELAY, event);
                    }
                    None => world.check(broken(Promise::Contract, "a worker is handed a buffer that is gone".into())),
                }
            }
            Action::Begin(attempt, team) => self.begin(world, attempt, team),
            Action::Reduce(round) => self.reduce(world, round),
            Action::Withdraw(round) => self.withdraw(world, round),
            Action::Save { key, source, to } => self.save(world, key, source, to),
            Action::Fetch { what, peers } => {
                let delay = world.about(4 * world.scenario.latency);
                world.after(delay, Event::Agent(self.pid, Input::Fetched(what, peers)));
            }
            Action::Keep(keep) => {
                self.buffers.retain(|buffer, _| keep.covers(*buffer));
                self.keep = keep;
            }
            Action::Trim { before } => {
                world.shelves.disks[self.machine].shelf.trim(before);
                world.check(world.oracle.trimmed(&world.shelves));
            }
            Action::Survey { link, query, record } => {
                if let Some(connection) = self.links[link].connection {
                    world.within(ms(10), Event::Agent(self.pid, Input::Surveyed(connection, query, record)));
                }
            }
            Action::ProbeDisk => self.host.handle_disk_probed(world.shelves.disks[self.machine].full_until < world.now),
            Action::ProbePeer(peer) => {
                if world.machine_of(peer.id).is_some_and(|machine| world.answers(self.machine, machine)) {
                    self.host.handle_peer_reached(peer.id);
                }
            }
            Action::UseStore(_) => {}
            Action::LogMismatch(mismatch) => trace!(world, Story, "a{} logs {mismatch}", self.pid),
            // The worker exits, and the simulator starts another in its place.
            Action::GiveUp { .. } => {}
            Action::Exit(None) => self.exited = true,
            Action::Exit(Some(why)) => {
                // Before its first step a job has nothing to lose, and an empty ledger may found another.
                if world.oracle.applied().0 > 0 && world.oracle.is_the_job(self.host.hello().job) {
                    world.check(broken(Promise::Saved, format!("a{} is turned away: {why}", self.pid)));
                }
                world.shelves.disks[self.machine].shelf.0.clear();
                self.exited = true;
            }
        }
    }
}
