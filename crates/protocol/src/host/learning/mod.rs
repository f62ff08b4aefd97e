//! Bringing workers up to date: fetching the snapshot and the log, and judging their progress.

pub mod catch_up;
pub mod donor;
mod events;
pub mod listener;
pub mod live;
pub mod log_copy;
pub mod supply;
pub mod trial_read;
