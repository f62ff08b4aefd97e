//! An operator's decisions, and what `instep status` says the job is waiting for.

pub mod advancing;
pub mod decisions;
pub mod explain;
pub mod view;
mod warnings;
