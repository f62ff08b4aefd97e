//! Copies on the hosts' disks, for a job without a store: how many there must be, where, and who makes them.

pub mod copies;
pub mod disk_copies;
pub mod handover;
pub mod last_copies;
pub mod late_copies;
pub mod log_handover;
pub mod lone_disk;
pub mod placement;
pub mod reserve_copies;
pub mod silent_hosts;
pub mod snapshot_copies;
