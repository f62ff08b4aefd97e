//! What happens to whom, and when. Pure: it touches no process, clock or socket, so every machine of a drill can work
//! out the same plan from the seed.

mod agenda;
mod backlog;
mod faults;
mod leaders;
mod random;
mod schedule;
#[cfg(test)]
mod tests;
mod voters;
mod world;

use std::fmt;

use instep_workload::events::Event;
use instep_workload::{During, Fault, How};

pub use agenda::Agenda;
pub use backlog::Backlog;
pub use faults::{applied, shortlist};
pub use random::Random;
pub use schedule::note_starting_hosts;

/// One machine of the imitated fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    Control(u32),
    /// A replacement takes over the `seat` of the host that it replaces, with a `serial` that no other host has had.
    Host {
        seat: u32,
        serial: u32,
    },
}

impl Node {
    /// Its place among the hosts, or among the control machines.
    pub fn seat(self) -> u32 {
        match self {
            Self::Control(seat) | Self::Host { seat, .. } => seat,
        }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Control(index) => write!(f, "c{index}"),
            Self::Host { serial, .. } => write!(f, "h{serial}"),
        }
    }
}

/// One worker by its label, or with `None` every process of the node.
pub type Whom = Option<String>;

/// The `nth` time that the workload's fault number `rule` falls due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Turn {
    pub rule: usize,
    pub nth: u32,
}

impl fmt::Display for Turn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.rule, self.nth)
    }
}

/// Whom a node can exchange packets with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Everyone,
    /// Only the other targets of this cut. With `one_way` it still hears the rest.
    Island {
        cut: Turn,
        one_way: bool,
    },
    AllBut(Node),
    /// Whichever control machine leads at the time.
    AllButLeader,
}

/// Something to do to one node.
#[derive(Clone, Debug, PartialEq)]
pub enum Order {
    /// Start the agent, or the coordinator and its ledger replica, on whatever the disk holds.
    Boot {
        workers: usize,
    },
    Launch {
        label: String,
        /// Its place among its host's workers.
        slot: u32,
        factor: f64,
    },
    Kill(Whom),
    Vanish(Whom),
    Pause(Whom),
    Resume(Whom),
    Notice(Whom),
    PowerOff,
    /// Keep a copy of the disk, for an `old_disk` that is still to come.
    Remember(Turn),
    Rewind(Turn),
    Forget(Turn),
    DiskFull(bool),
    Stall(String, bool),
    Slow(String, f64),
    /// All processes run only one part of the time in so many. `None` ends that.
    Throttle(Option<f64>),
    Mismatch(String, How),
    Reach(Reach),
}

/// Something to do to the store.
#[derive(Clone, Debug, PartialEq)]
pub enum StoreOrder {
    BeginOutage(Turn),
    EndOutage(Turn),
    /// The objects are drawn when it is carried out, since only the store knows which there are.
    Damage(Turn, Amount, Random),
}

/// How many targets a fault has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Amount {
    Count(u32),
    Share(f64),
}

impl Amount {
    fn for_fault(fault: &Fault) -> Self {
        fault.share.map_or(Self::Count(fault.count.unwrap_or(1)), Self::Share)
    }

    pub fn of(self, candidates: usize) -> usize {
        match self {
            Self::Count(count) => count as usize,
            Self::Share(share) => ((share * candidates as f64).round() as usize).max(1),
        }
    }
}

/// Everything that one fault, or its undoing, does at one moment.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Action {
    pub orders: Vec<(Node, Order)>,
    pub store: Option<StoreOrder>,
    /// To be recorded by the machine that runs the node, when the orders go out.
    pub events: Vec<(Node, Event)>,
    /// One line for whoever watches; empty if there is nothing to tell.
    pub headline: String,
    pub hold: Hold,
}

/// What an action must still wait for. Only drills on many machines have actions that do: see [`Backlog`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Hold {
    #[default]
    Nothing,
    Until(Turn, During),
    /// The undoing of a fault that was held comes this many seconds after the fault really struck.
    After(Turn, f64),
}
