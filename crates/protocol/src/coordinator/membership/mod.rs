//! Who takes part: admission of joiners, and removal of members that are lost, cut off or slow.

pub mod admission;
pub mod broken_links;
pub mod failure_detector;
pub mod failure_timeout;
pub mod first_step;
mod gathering;
pub mod joining;
pub mod link_reports;
pub mod removal_log;
pub mod rollout;
pub mod stragglers;
pub mod thin_lines;
pub mod vacancy;
pub mod verdict;
