//! Leader election: when a standby claims the office, and when a leader makes way.

pub mod early_scan;
pub mod leader_change;
pub mod new_job;
pub mod standby;
