//! Whole clusters on a virtual clock.
//!
//! The coordinator's, the host's and the exchange's machines are the real ones, and sum real tensors. Around them,
//! `control` and `agent` stand in for the shells, `worker` for the library and its user, and `net`, `ledger` and
//! `storage` for everything that can fail. A seed decides the `scenario` and all that the `nemesis` does to it. The
//! `oracle` judges what the workers saw, `progress` what the job does once it is left alone, and `waits` when it may
//! need its `operator`. A [`script`] takes the place of the seed and the nemesis, to tell one fixed story.
#![forbid(unsafe_code)]

mod agent;
mod bad_version;
mod cluster;
mod control;
mod copy_time;
mod dice;
mod finishing;
mod kept;
mod ledger;
mod lines;
mod nemesis;
mod net;
mod noise;
mod operator;
mod oracle;
mod processor;
mod progress;
mod scenario;
pub mod script;
mod speeds;
mod steering;
mod storage;
mod sweep;
mod waits;
mod window;
mod worker;
mod world;

pub use bad_version::Flaw;
pub use nemesis::Fault;
pub use oracle::{Harm, Promise, Violation};
pub use scenario::{Mix, Rarity};
pub use sweep::{Failure, Summary, Tally, run, sweep};
pub use worker::Mistake;
pub use world::Verbosity;
