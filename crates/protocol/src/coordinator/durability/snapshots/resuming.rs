//! Resuming the snapshot of a kept step in a store, which may take longer than any host lives.
//!
//! That state stands still, so the next try keeps the slices that are in the store, and has the others copied again. All of
//! them are proved together. See journal/bugs/2502-preemptions-during-a-kept-step.md.
//!
//! | the try that was given up | the next |
//! | --- | --- |
//! | has failed its proof, or its writes were failing | begins anew |
//! | has saved a slice | goes on from it |
//! | has saved none | is also paced, since puts that share a thin line may all outlast their writers |

use super::slices::Slices;
use super::sources::Sources;
use crate::coordinator::Context;
use crate::coordinator::durability::kept;
use crate::message::Sink;
use crate::saved::Manifest;

/// A paced snapshot is cut as for so many hosts at least, so that a lost put costs little of it.
pub const PACED_SLICES: u64 = 64;

/// What is left of a try.
#[derive(Clone, Debug)]
pub struct Interrupted {
    pub manifest: Manifest,
    pub slices: Slices,
    /// See [`crate::message::Order::revision`].
    pub revision: u32,
}

impl Interrupted {
    pub fn is_resumable(&self, cx: &Context) -> bool {
        let Manifest { step, attempt, .. } = self.manifest;
        let is_newest = attempt == cx.job.last_agreed && kept::is_owed(cx);
        cx.sink() == Sink::Store && (is_newest || cx.job.overtaken() == Some(step))
    }

    /// Whether a try from these sources can use its slices.
    pub fn suits(&self, sources: &Sources) -> bool {
        self.manifest.step == sources.step && sources.slice_count().is_none_or(|count| count == self.slices.count())
    }
}
