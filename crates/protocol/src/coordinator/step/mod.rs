//! One attempt at a step: planning and cutting its rounds, checking for a mismatch, and retrying it.

pub mod aborts;
pub mod culprits;
mod estimate;
pub mod evaluations;
pub mod failing_samples;
pub mod fusion_queue;
pub mod mismatch_check;
pub mod negotiation;
pub mod non_finite;
pub mod planner;
pub mod retry_policy;
pub mod shares;
pub mod timing;
