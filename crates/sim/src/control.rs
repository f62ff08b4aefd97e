//! A coordinator process: the real machine in a model of its shell.

use std::collections::BTreeMap;

use instep_protocol::coordinator::{Action, Config, Coordinator, Page, TICK};
use instep_protocol::message::{Command, Hello, Query, ToLeader};
use instep_protocol::saved::Manifest;
use instep_protocol::{HostId, Step, encode};

use crate::ledger::{Call, Request};
use crate::world::{Event, Pid, World, ms, trace};

pub enum Packet {
    Hello(Hello),
    Message(ToLeader),
    Closed,
}

pub enum Errand {
    Survey(Query),
    Publish(std::sync::Arc<Manifest>),
    Trim(Step),
}

pub enum Input {
    Tick,
    Link(usize, Packet),
    Appended(bool),
    Page(Page),
    /// A call has reached the store.
    Store(Errand),
    Command(Command),
}

impl Input {
    pub fn source(&self) -> usize {
        match self {
            Self::Tick => 0,
            Self::Appended(_) => 1,
            Self::Page(_) => 2,
            Self::Store(_) | Self::Command(_) => 3,
            Self::Link(connection, _) => 4 + connection,
        }
    }
}

pub struct Control {
    pid: Pid,
    pub seat: usize,
    pub machine: Coordinator,
    links: BTreeMap<HostId, usize>,
}

impl Control {
    pub fn start(world: &mut World, pid: Pid, seat: usize) -> Self {
        let scenario = &world.scenario;
        let machine = Coordinator::new(Config {
            address: format!("c{seat}:1"),
            limits: scenario.limits,
            copies: scenario.copies,
            store: scenario.has_store().then(|| "file://store".into()),
            store_trails: scenario.trailing_store,
            shared_ledger: scenario.shared_ledger,
            embedded: scenario.embedded,
            accept_data_loss: world.accepts_data_loss,
            seed: world.rng.u64(..),
            ..Config::default()
        });
        world.within(TICK, Event::Control(pid, Input::Tick));
        Self { pid, seat, machine, links: BTreeMap::new() }
    }

    pub fn handle(&mut self, world: &mut World, input: Input) {
        let now = world.now;
        match input {
            Input::Tick => {
                self.machine.handle_tick(now);
                // A standby has little to do, and ticks are most of a run's cost.
                let period = if self.machine.is_leader() { TICK } else { 4 * TICK };
                world.after(period, Event::Control(self.pid, Input::Tick));
            }
            Input::Link(connection, packet) => self.receive(world, connection, packet),
            Input::Appended(landed) => self.machine.handle_appended(now, landed),
            Input::Page(page) => self.machine.handle_page(now, page),
            Input::Store(errand) => self.visit_store(world, errand),
            Input::Command(command) => drop(self.machine.handle_command(now, command)),
        }
        while let Some(action) = self.machine.poll() {
            self.perform(world, action);
        }
    }

    fn receive(&mut self, world: &mut World, connection: usize, packet: Packet) {
        let crate::net::Connection { host, reset, .. } = world.net.connections[connection];
        let current = self.links.get(&host) == Some(&connection);
        match packet {
            Packet::Hello(hello) if !reset => {
                if let Some(replaced) = self.links.insert(host, connection) {
                    world.send_down(replaced, None);
                }
                self.machine.handle_hello(world.now, hello);
            }
            Packet::Message(message) if current && !reset => {
                trace!(world, Messages, "c{} <- a{}: {message:?}", self.seat, host.boot);
                self.machine.handle_message(world.now, host, message);
            }
            Packet::Closed if current => {
                self.links.remove(&host);
                self.machine.handle_closed(world.now, host);
            }
            _ => {}
        }
    }

    fn visit_store(&mut self, world: &mut World, errand: Errand) {
        if world.now < world.shelves.store_down_until {
            return world.at(world.shelves.store_down_until + ms(50), Event::Control(self.pid, Input::Store(errand)));
        }
        let Some(store) = &mut world.shelves.store else { return };
        match errand {
            Errand::Survey(query) => self.machine.handle_store_holdings(query, store.holdings(query)),
            Errand::Publish(manifest) => {
                store.0.insert(manifest.key(), encode(&manifest).into());
                self.machine.handle_manifest_stored(manifest.id);
            }
            Errand::Trim(before) => {
                store.trim(before);
                world.check(world.oracle.trimmed(&world.shelves));
            }
        }
    }

    fn perform(&mut self, world: &mut World, action: Action) {
        let (control, seat) = (self.pid, self.seat);
        let call = |world: &mut World, request| world.call_ledger(Call { control, seat, request, stray: false });
        let errand = |world: &mut World, errand| world.within(ms(20), Event::Control(control, Input::Store(errand)));
        match action {
            Action::Send(hosts, message) => {
                for connection in hosts.iter().filter_map(|host| self.links.get(host)) {
                    world.send_down(*connection, Some(message.clone()));
                }
            }
            Action::Disconnect(host) => {
                self.links.remove(&host).into_iter().for_each(|link| world.send_down(link, None))
            }
            Action::Append { position, after, item } => call(world, Request::Append(position, after, Box::new(item))),
            Action::Read { from } => call(world, Request::Read(from)),
            Action::Pulse => call(world, Request::Pulse),
            Action::Compact { before, kept } => call(world, Request::Compact(before, kept)),
            Action::SurveyStore(query) => errand(world, Errand::Survey(query)),
            Action::StoreManifest(manifest) => errand(world, Errand::Publish(manifest)),
            Action::TrimStore { before } => errand(world, Errand::Trim(before)),
            Action::Note(note) => trace!(world, Story, "c{seat}: {note}"),
        }
    }
}
