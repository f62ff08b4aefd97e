//! The commit, fencing and cursor rules, checked in every interleaving of a small cluster.
//!
//! Two real coordinators share a ledger, and two real hosts have a worker each. Everything between them is a
//! [`Move`] that may come at any moment or never: a message, an append, its answer, a sync, a timeout, a fault.
//! The simulator samples large clusters with real timing; this leaves no order untried in a small one.
//!
//! Two abstract models check the design of recovery, in clusters too large for the real machines: [`fence`] for a job
//! with an object store, and [`quorum`] for a job without one. A third, [`release`], has steps that are released early.

mod control;
pub mod fence;
mod keyed;
mod ledger;
mod oracle;
pub mod quorum;
pub mod release;
mod scenario;
mod search;
mod site;
mod worker;
mod world;

pub use oracle::{Rule, Sight};
pub use scenario::{Checked, Faults, Flaw, Scenario};
pub use search::{Search, Violation};
pub use site::DiskWrite;
pub use world::Move;

/// How many coordinators there are, and how many hosts.
const PAIR: usize = 2;
