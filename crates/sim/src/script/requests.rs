//! Holding requests back, so that a script decides a race.

use std::time::Duration;

use instep_protocol::commit::CommitRecord;
use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::host::WriteId;
use instep_protocol::job_state::Item;
use instep_protocol::message::{ToHost, ToLeader};
use instep_protocol::piece::ObjectName;

use super::Script;
use crate::agent::{self, Unsynced};
use crate::control::{self, Packet};
use crate::ledger;
use crate::world::Event;

/// Something that is about to arrive or to take effect.
#[derive(Clone, Copy, Debug)]
pub enum Request<'a> {
    /// A coordinator's message to a host.
    ToHost { coordinator: usize, host: usize, message: &'a ToHost },
    /// A host's message to a coordinator.
    ToCoordinator { host: usize, coordinator: usize, message: &'a ToLeader },
    /// A coordinator's append to its ledger.
    Append { coordinator: usize, item: &'a Item },
    /// A coordinator's request to a store.
    Store { coordinator: usize, request: &'a StoreRequest },
    /// A store's answer, after the request has taken effect.
    StoreAnswer { coordinator: usize, answer: &'a StoreAnswer },
    /// A host's put of an object.
    Put { host: usize, name: ObjectName },
    /// A host's write of pieces to its disk, of the log or of a snapshot.
    WritePieces { host: usize, is_log: bool },
    /// The same for pieces that it has fetched from other hosts, of the log or of a snapshot.
    WriteCopy { host: usize, is_log: bool },
    /// A host's write of a commit record to its disk.
    WriteRecord { host: usize, record: &'a CommitRecord },
    /// A host's read of a snapshot or a step.
    Fetch { host: usize },
}

/// Names the requests that one call of [`Script::hold`] keeps back.
#[derive(Clone, Copy, Debug)]
pub struct Hold(usize);

type Filter = Box<dyn Fn(Request) -> bool>;

pub struct Held {
    /// `None` once it takes no more requests.
    filter: Option<Filter>,
    takes_only_one: bool,
    events: Vec<Event>,
}

/// One direction of a connection, which keeps its order.
#[derive(PartialEq)]
enum Stream {
    Up(usize),
    Down(usize),
}

fn stream(event: &Event) -> Option<Stream> {
    match event {
        Event::Control(_, control::Input::Link(connection, _)) => Some(Stream::Up(*connection)),
        Event::Agent(_, agent::Input::Link(connection, _)) => Some(Stream::Down(*connection)),
        _ => None,
    }
}

impl Script {
    /// Keeps back every request that the filter picks. A message also holds up all that follow it on its connection.
    pub fn hold(&mut self, filter: impl Fn(Request) -> bool + 'static) -> Hold {
        self.holds.push(Held { filter: Some(Box::new(filter)), takes_only_one: false, events: Vec::new() });
        Hold(self.holds.len() - 1)
    }

    /// Runs until the filter picks a request, and keeps back only that one.
    #[track_caller]
    pub fn intercept(&mut self, what: &str, filter: impl Fn(Request) -> bool + 'static) -> Hold {
        let hold = self.hold(filter);
        self.holds[hold.0].takes_only_one = true;
        self.run_until(&format!("{what} is held"), |job| job.is_holding(hold));
        hold
    }

    /// Whether it has kept anything back.
    pub fn is_holding(&self, hold: Hold) -> bool {
        !self.holds[hold.0].events.is_empty()
    }

    /// Delivers what was kept back, at once and in order, and keeps back no more.
    pub fn release(&mut self, hold: Hold) {
        for event in self.stop_holding(hold, "released") {
            self.deliver(event);
        }
    }

    /// Loses what was kept back, and keeps back no more. A connection loses nothing unless it is reset, so messages
    /// should be discarded only together with [`Script::reset_links`] or a kill.
    pub fn discard(&mut self, hold: Hold) {
        self.stop_holding(hold, "discarded");
    }

    /// The coordinators get errors in place of the store's answers that were kept back. The requests have taken effect.
    pub fn fail_answers(&mut self, hold: Hold) {
        for mut event in self.stop_holding(hold, "failed") {
            if let Event::Control(_, control::Input::Store(_, answer)) = &mut event {
                *answer = StoreAnswer::Failed("the connection was reset".into());
            }
            self.deliver(event);
        }
    }

    /// The requests to the store that were kept back get no answer, and take effect after this long.
    pub fn land_late(&mut self, hold: Hold, delay: Duration) {
        for mut event in self.stop_holding(hold, "delayed") {
            if let Event::Store(call) = &mut event {
                call.id = None;
            }
            self.cluster.world.after(delay, event);
        }
    }

    pub(super) fn release_all(&mut self) {
        (0..self.holds.len()).for_each(|index| self.release(Hold(index)));
    }

    fn stop_holding(&mut self, hold: Hold, fate: &str) -> Vec<Event> {
        let held = &mut self.holds[hold.0];
        held.filter = None;
        let events = std::mem::take(&mut held.events);
        if !events.is_empty() {
            self.note(&format!("{} held requests are {fate}", events.len()), crate::nemesis::Reach::Shared);
        }
        events
    }

    /// Hands an event to its process, unless a hold takes it.
    pub(super) fn deliver(&mut self, event: Event) {
        self.note_link_lost_to_hold(&event);
        let (stream, request) = (stream(&event), self.view(&event));
        let is_behind = |held: &Held| stream.is_some() && held.events.iter().any(|it| self::stream(it) == stream);
        let is_picked = |held: &Held| held.filter.as_ref().zip(request).is_some_and(|(filter, it)| filter(it));
        match self.holds.iter().position(is_behind).or_else(|| self.holds.iter().position(is_picked)) {
            Some(index) => {
                let held = &mut self.holds[index];
                held.events.push(event);
                held.filter.take_if(|_| held.takes_only_one);
            }
            None => self.cluster.dispatch(event),
        }
    }

    /// A hold is only a delay, which excuses nothing, until the host gives up the link that it blocks. That is a fault like a reset.
    fn note_link_lost_to_hold(&mut self, event: &Event) {
        let Event::Control(_, control::Input::Link(connection, Packet::Closed)) = event else { return };
        let mut held = self.holds.iter().flat_map(|held| &held.events);
        if held.any(|it| stream(it) == Some(Stream::Down(*connection))) {
            let world = &mut self.cluster.world;
            let node = &mut world.machines[world.homes[world.net.connections[*connection].agent]];
            node.troubled_until = node.troubled_until.max(world.now);
        }
    }

    fn view<'a>(&'a self, event: &'a Event) -> Option<Request<'a>> {
        let world = &self.cluster.world;
        let seat_of = |pid: usize| self.cluster.controls[pid].as_ref().map(|control| control.seat);
        let ends = |connection: usize| {
            let connection = world.net.connections[connection];
            (world.homes[connection.agent], connection.seat)
        };
        Some(match event {
            Event::Agent(_, agent::Input::Link(connection, Some(message))) => {
                let (host, coordinator) = ends(*connection);
                Request::ToHost { coordinator, host, message }
            }
            Event::Control(_, control::Input::Link(connection, packet)) => {
                let (Packet::Message(message) | Packet::Inventory(message, _)) = packet else { return None };
                let (host, coordinator) = ends(*connection);
                Request::ToCoordinator { host, coordinator, message }
            }
            Event::Ledger(ledger::Call { seat, request: ledger::Request::Append(_, _, item), .. }) => {
                Request::Append { coordinator: *seat, item }
            }
            Event::Store(call) => Request::Store { coordinator: seat_of(call.control)?, request: &call.request },
            Event::Control(pid, control::Input::Store(_, answer)) => {
                Request::StoreAnswer { coordinator: seat_of(*pid)?, answer }
            }
            Event::Agent(pid, agent::Input::Fetched(..)) => Request::Fetch { host: world.homes[*pid] },
            Event::Agent(pid, agent::Input::Written(number)) => {
                let host = world.homes[*pid];
                match self.cluster.agents[*pid].as_ref()?.unsynced(*number)? {
                    Unsynced::Object(_, put) => Request::Put { host, name: put.name },
                    Unsynced::Pieces(id @ WriteId::Copy(_), _) => Request::WriteCopy { host, is_log: id.is_log() },
                    Unsynced::Pieces(id, _) => Request::WritePieces { host, is_log: id.is_log() },
                    Unsynced::Record(record) => Request::WriteRecord { host, record },
                    _ => return None,
                }
            }
            _ => return None,
        })
    }
}
