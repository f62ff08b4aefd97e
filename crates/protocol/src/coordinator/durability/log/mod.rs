//! The log: the steps' results, saved in segments, and the window of steps that are not committed yet.

pub mod segment_lookup;
pub mod segments;
pub mod stranded;
pub mod window;
