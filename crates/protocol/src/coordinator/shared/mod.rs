//! What every part of the coordinator may read: the job, the connected hosts, the store, and facts derived from them.

pub mod action;
pub mod context;
pub mod decisions;
pub mod failed_copies;
pub mod fleet;
pub mod holds;
pub mod lateness;
pub mod limits;
pub mod lone_disk;
pub mod members;
pub mod migration;
pub mod moving;
pub mod names;
pub mod new_links;
pub mod outside_loops;
pub mod overload;
pub mod peer;
pub mod quorum;
pub mod refusals;
pub mod room;
pub mod start;
pub mod stopping;
pub mod store_calls;
pub mod store_health;
