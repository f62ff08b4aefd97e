//! The agent's puts and reads that take time. They are given up by the same rule as the real shell's.

use std::collections::BTreeMap;
use std::time::Duration;

use instep_protocol::host::WriteId;
use instep_protocol::transfer::{Failure, FailureKind, Flow, Kind, Timing, Transfer};

use super::downloads::Download;
use super::{Agent, Input, Unsynced};
use crate::Promise;
use crate::lines::{Route, Use};
use crate::oracle::broken;
use crate::storage::{Piece, StoreId};
use crate::world::{Event, World, ms};

/// What a transfer carries.
pub enum Cargo {
    /// The write with this number.
    Put(u64),
    /// The next piece of a download.
    Piece(Download, Piece),
}

/// Where the other end is.
#[derive(Clone, Copy)]
pub enum Remote {
    Store(StoreId),
    Machine(usize),
}

impl Remote {
    pub fn route(self) -> Route {
        match self {
            Self::Store(_) => Route::Store,
            Self::Machine(_) => Route::Hosts,
        }
    }
}

struct InFlight {
    cargo: Cargo,
    remote: Remote,
    bytes_left: f64,
    kind: Kind,
    transfer: Transfer,
}

#[derive(Default)]
pub struct Transfers {
    in_flight: Vec<InFlight>,
    timings: BTreeMap<Kind, Timing>,
}

impl Transfers {
    fn timing(&mut self, kind: Kind) -> &mut Timing {
        self.timings.entry(kind).or_insert_with(|| Timing::new(kind))
    }
}

impl Agent {
    pub(super) fn begin_transfer(&mut self, world: &mut World, cargo: Cargo, remote: Remote, bytes: u64) {
        let kind = match (&cargo, remote) {
            (Cargo::Put(_), _) => Kind::put(bytes),
            (_, Remote::Store(_)) => Kind::get(bytes),
            (_, Remote::Machine(_)) => Kind::from_host(bytes),
        };
        let put = self.use_of(world, &cargo, remote).put;
        if put.is_some() && world.lines.uses(world.now).any(|(_, other)| other.put == put) {
            world.count("puts doubled while they moved");
        }
        let transfer = self.transfers.timing(kind).begin(world.now);
        self.transfers.in_flight.push(InFlight { cargo, remote, bytes_left: bytes as f64, kind, transfer });
    }

    fn put_of(&self, cargo: &Cargo) -> Option<(WriteId, &crate::storage::Put)> {
        let Cargo::Put(number) = cargo else { return None };
        if let Unsynced::Object(id, put) = self.unsynced.get(number)? { Some((*id, put)) } else { None }
    }

    fn use_of(&self, world: &World, cargo: &Cargo, remote: Remote) -> Use {
        let put = self.put_of(cargo).map(|(_, put)| put.name);
        Use { route: if put.is_some() { world.lines.route_of_puts(world.now) } else { remote.route() }, put }
    }

    /// Moves each transfer's share of its line, for one tick.
    pub(super) fn advance_transfers(&mut self, world: &mut World, period: Duration) {
        if self.transfers.in_flight.is_empty() {
            return world.lines.set_uses(self.pid, world.now, Vec::new());
        }
        let shares = [Route::Store, Route::Hosts, Route::Disks, Route::Puts]
            .map(|route| world.lines.share(route, world.now, period));
        let mut uses = Vec::new();
        for mut it in std::mem::take(&mut self.transfers.in_flight) {
            if matches!(&it.cargo, Cargo::Piece(download, _) if !self.keep.covers(download.buffer())) {
                continue;
            }
            let is_moving = match it.remote {
                Remote::Store(store) => world.storage.store(store).down_until <= world.now,
                Remote::Machine(machine) => world.answers(self.machine, machine),
            };
            let usage = self.use_of(world, &it.cargo, it.remote);
            if is_moving {
                let bytes = shares[usage.route as usize].min(it.bytes_left);
                it.bytes_left -= bytes;
                it.transfer.handle_moved(world.now);
                self.count_transfer(world, &it.cargo, bytes.ceil() as u64);
            }
            if is_moving && it.bytes_left <= 0. {
                self.transfers.timing(it.kind).handle_done(world.now, &it.transfer, Duration::MAX);
                self.finish_transfer(world, it.cargo);
            } else if world.now >= it.transfer.stalls_at() {
                if is_moving {
                    world.check(broken(Promise::Progress, "a transfer is given up while it moves".into()));
                }
                self.transfers.timing(it.kind).handle_stalled(&it.transfer);
                self.give_up(world, it.cargo, it.remote);
            } else {
                uses.extend(is_moving.then_some(usage));
                self.transfers.in_flight.push(it);
            }
        }
        world.lines.set_uses(self.pid, world.now, uses);
    }

    fn count_transfer(&mut self, world: &mut World, cargo: &Cargo, bytes: u64) {
        match self.put_of(cargo) {
            Some((id, _)) => self.count_write(id, Flow::Store, bytes),
            None => {
                world.tally.add("bytes downloaded", bytes);
                world.learning_until = world.learning_until.max(world.now);
                self.moved.add(Flow::Fetch, bytes);
            }
        }
    }

    fn finish_transfer(&mut self, world: &mut World, cargo: Cargo) {
        match cargo {
            Cargo::Put(number) => world.after(ms(1), Event::Agent(self.pid, Input::Written(number))),
            Cargo::Piece(download, piece) => self.receive_piece(world, download, piece),
        }
    }

    fn give_up(&mut self, world: &mut World, cargo: Cargo, remote: Remote) {
        world.count("transfers that stalled");
        let stalled = Failure::new(FailureKind::Stalled, "no answer");
        match cargo {
            Cargo::Put(number) => self.fail_put(world, number, stalled),
            Cargo::Piece(download, _) => self.fail_piece(world, download, remote, stalled),
        }
    }
}
