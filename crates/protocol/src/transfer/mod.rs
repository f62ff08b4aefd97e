//! Transfers: puts to a store, writes to a disk, and downloads.
//!
//! A transfer resumes, and times out only when it stops moving. No deadline here assumes a speed.

mod activity;
mod failure;

use std::time::Duration;

pub use self::activity::{Activity, Flow, Moved};
pub use self::failure::{Failure, FailureKind};
use crate::clock::ms;

/// A transfer has stalled when none of its bytes has moved for this long.
pub const STALL: Duration = ms(10_000);
