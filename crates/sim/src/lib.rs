//! Whole clusters on a virtual clock.
//!
//! The coordinator's, the host's and the exchange's machines are the real ones, and sum real tensors. Around them,
//! `control` and `agent` stand in for the shells, `worker` for the library and its user, and `net`, `ledger` and
//! `shelf` for everything that can fail. A seed decides the `scenario` and all that the `nemesis` does to it. The
//! `oracle` judges what the workers saw, and `progress` what the job does once it is left alone.
#![forbid(unsafe_code)]

mod agent;
mod cluster;
mod control;
mod ledger;
mod nemesis;
mod net;
mod oracle;
mod progress;
mod scenario;
mod shelf;
mod sweep;
mod worker;
mod world;

pub use oracle::{Promise, Violation};
pub use scenario::SECOND_SERIES;
pub use sweep::{Failure, Summary, Tally, run, sweep};
pub use world::Verbosity;
