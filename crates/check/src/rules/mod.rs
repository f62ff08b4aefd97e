//! The rules, one file for each kind of question.

pub mod admission;
pub mod agreement;
pub mod conduct;
pub mod contributions;
pub mod cursor;
pub mod mismatch;
pub mod passes;
pub mod progress;
pub mod reloads;
pub mod sums;
