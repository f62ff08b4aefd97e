//! The end of a job: when it has finished, what is saved last, and when its hosts may go.

pub mod dismissal;
pub mod early_leavers;
pub mod final_snapshot;
pub mod finish;
pub mod last_snapshot;
pub mod leavers;
mod store_verdict;
pub mod wind_down;
