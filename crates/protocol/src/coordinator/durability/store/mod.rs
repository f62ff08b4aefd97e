//! The job's object store: reading it back, scrubbing and repairing it, and moving to another.

pub mod change;
pub mod checks;
pub mod copy;
mod first_lookup;
pub mod gathering;
pub mod put_rate;
pub mod read_back;
pub mod restoring;
pub mod scan;
pub mod scrub;
pub mod scrub_reads;
pub mod verification;
