//! Leader election: following the ledger, claiming a vacant office, and making way for a standby.

pub mod leader_change;
pub mod new_job;
pub mod reading;
