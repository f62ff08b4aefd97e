//! Deleting the unfinished puts of dead hosts while room is short. A shared directory keeps them, and no listing shows them.
//!
//! Deleting a live host's draft only makes its put fail. The longer no snapshot is saved, the longer a draft must have been
//! idle, so that a slow put ends too.

use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::coordinator::{Context, StoreRequest};

const LEAST_IDLE: Duration = ms(5_000);
const DELETE_EVERY: Duration = ms(1_000);

#[derive(Clone, Debug, Default)]
pub struct Drafts {
    /// Since when room has been short, and the snapshot that has been the newest all that time.
    short_since: Option<(Time, Option<u64>)>,
    next_deletion: Time,
}

impl Drafts {
    pub fn handle_tick(&mut self, cx: &mut Context, url: &str, is_short: bool) {
        let snapshot = cx.committed.snapshot_id();
        self.short_since.take_if(|(_, newest)| !is_short || *newest != snapshot);
        if !is_short {
            return;
        }
        let (since, _) = *self.short_since.get_or_insert((cx.now, snapshot));
        let is_deleting = cx.store_calls.is_pending(|it| matches!(it, StoreRequest::DeleteDrafts(_)));
        if cx.now >= self.next_deletion && !is_deleting {
            self.next_deletion = cx.now + DELETE_EVERY;
            cx.call_store_once(url, StoreRequest::DeleteDrafts(LEAST_IDLE.max(cx.since(since) / 2)));
        }
    }
}
