//! Transfers: requests to a store, writes to a disk, and downloads from other hosts.
//!
//! A transfer resumes, and times out only when it stops moving. No deadline here assumes a speed.
//!
//! | question | answered by |
//! | --- | --- |
//! | When has a request stalled, and when is it hedged? | [`Transfer`], with the [`Timing`] of its kind |
//! | When is a request that failed sent again? | [`Retries`] |
//! | How many requests may be in flight after a SlowDown? | [`Throttle`] |
//! | When does the leader give a put to a second host? | [`PutWatch`], [`is_straggler`] |
//! | When is another source asked for a piece? | [`Asked`], [`SilentSources`] |
//! | What does a failed download show? | [`FetchFailure`] |
//! | When does a silent disk count as hung? | [`Patience`] |
//! | How much is written between two signs of progress? | [`next_chunk`] |

mod activity;
mod failure;
mod latency;
mod lingering;
mod patience;
mod puts;
mod rate;
mod slowing;
mod sources;
mod timing;

use std::time::Duration;

pub use self::activity::{Activity, Backlog, Flow, Moved, Progress};
pub use self::failure::{Failure, FailureKind, FetchFailure};
pub use self::latency::Latency;
pub use self::lingering::{MOST_LINGERING_BYTES, time_to_linger};
pub use self::patience::Patience;
pub use self::puts::{PutWatch, Puts, is_straggler};
pub use self::rate::{CatchingUp, RateMeter};
pub use self::slowing::{Retries, Throttle, backoff};
pub use self::sources::{Asked, SilentSources};
pub use self::timing::{Kind, Timing, Transfer, next_chunk};
use crate::clock::ms;

/// A transfer has stalled when none of its bytes has moved for this long.
pub const STALL: Duration = ms(10_000);
/// A request of up to this many bytes is small: one shard of the log with its header, and some slack.
pub const SMALL_BYTES: u64 = 5 << 20;
