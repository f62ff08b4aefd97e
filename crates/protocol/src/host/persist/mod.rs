//! What this host saves: its parts of the log and of snapshots, copies of others' parts, and commit records.

pub mod copying;
pub mod disk;
pub mod disk_snapshots;
pub mod earlier_copies;
mod events;
pub mod keep_mark;
pub mod kept_slices;
pub mod kept_steps;
pub mod lost_pieces;
pub mod own_reserve;
pub mod saving;
pub mod segments;
pub mod shared_reserve;
mod trimming;
pub mod whole_copy;
pub mod witness;
