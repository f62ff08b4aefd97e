//! Which snapshot a term begins with, if another record names a newer one than the chosen record does.
//!
//! The leader that committed the newer one may have deleted the older. A leader that never heard of the newer one may have
//! deleted that, to make room. Only the store can say which is left.

use std::collections::BTreeMap;

use super::Recovery;
use super::plan::wait;
use crate::commit::CommitRecord;
use crate::coordinator::shared::store_calls::Answered;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::message::{Awaited, Holdup};
use crate::piece::ObjectName;

/// A listing of the store's objects, for the choice between the snapshots with these ids.
#[derive(Clone, Debug)]
pub struct ObjectListing {
    snapshots: [Option<u64>; 2],
    objects: Option<BTreeMap<ObjectName, u64>>,
}

impl ObjectListing {
    /// Returns whether the answer was to this listing.
    pub fn handle_store(&mut self, answered: &Answered) -> bool {
        match (&answered.request, &answered.answer) {
            (StoreRequest::ListObjects, StoreAnswer::Objects(objects)) => self.objects = Some(objects.clone()),
            (StoreRequest::ListObjects, _) => self.objects = Some(BTreeMap::new()),
            _ => return false,
        }
        true
    }
}

impl Recovery {
    /// The chosen record with the newer snapshot, unless the store has all that it needs only with its own.
    pub(super) fn choose_snapshot(
        &mut self,
        cx: &mut Context,
        chosen: &CommitRecord,
        store: Option<&str>,
    ) -> Result<CommitRecord, Holdup> {
        let newer = self.sightings.with_newest_snapshot(chosen);
        let snapshots = [chosen.snapshot_id(), newer.snapshot_id()];
        let Some(url) = store.filter(|_| snapshots[0] != snapshots[1]) else { return Ok(newer) };
        let listing = self.object_listing.take().filter(|listing| listing.snapshots == snapshots);
        let listing = listing.unwrap_or(ObjectListing { snapshots, objects: None });
        let Some(objects) = listing.objects else {
            if !cx.store_calls.is_pending(|request| *request == StoreRequest::ListObjects) {
                cx.call_store(url, StoreRequest::ListObjects);
            }
            self.object_listing = Some(listing);
            return wait(Awaited::Answers, "the store, to say which of two snapshots it holds");
        };
        let is_whole = |record: &CommitRecord| record.needed().all(|location| objects.contains_key(&location.object));
        Ok(if is_whole(chosen) && !is_whole(&newer) { chosen.clone() } else { newer })
    }
}
