//! Finding the parts of saved segments in the leader's own store, before a commit record names them.
//!
//! A host's store is checked once, and may change afterwards, as when a share is mounted again from a copy. Its puts
//! then succeed in a place where nobody will look. So a step gets no receipt on a host's word alone.

use std::collections::BTreeMap;

use crate::HostId;
use crate::coordinator::durability::store::checks;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::piece::{ObjectName, PIECE_HEADER_BYTES};
use crate::saved::Segment;

/// A put that a host has reported as done.
#[derive(Clone, Copy, Debug)]
struct Put {
    host: HostId,
    /// Where the object's last piece ends. A store may confirm a put and keep only its beginning.
    bytes: u64,
}

/// The objects that hosts have put, and that the leader has yet to find.
#[derive(Clone, Debug, Default)]
pub struct SegmentLookup {
    unfound: BTreeMap<ObjectName, Put>,
    /// The request that is under way. There is only one, however long the store is away.
    asked: Option<StoreRequest>,
}

impl SegmentLookup {
    pub fn push(&mut self, segment: &Segment, puts: impl Iterator<Item = (u32, HostId)>) {
        let mut sizes = BTreeMap::new();
        for placed in segment.layout() {
            sizes
                .insert(placed.part, placed.offset.saturating_add(PIECE_HEADER_BYTES).saturating_add(placed.shard.len));
        }
        for (part, host) in puts {
            self.unfound.insert(segment.object(part), Put { host, bytes: sizes.get(&part).copied().unwrap_or(0) });
        }
    }

    pub fn has_found(&self, segment: u64) -> bool {
        self.unfound.keys().all(|object| object.id != segment)
    }

    /// Asks for the objects of the segments that are still `wanted`.
    pub fn advance(&mut self, cx: &mut Context, is_wanted: impl Fn(u64) -> bool) {
        self.unfound.retain(|object, _| is_wanted(object.id));
        if self.asked.is_none()
            && !self.unfound.is_empty()
            && let Some(url) = cx.config.store.clone()
        {
            let request = StoreRequest::FindObjects(self.unfound.keys().copied().collect());
            cx.call_store(&url, self.asked.insert(request).clone());
        }
    }

    pub fn has_asked(&self, request: &StoreRequest) -> bool {
        self.asked.as_ref() == Some(request)
    }

    /// Returns the segments that must be saved again: those that lack a whole part, or all if the lookup gave only errors.
    pub fn handle_answer(&mut self, cx: &mut Context, answer: &StoreAnswer) -> Vec<u64> {
        let Some(StoreRequest::FindObjects(objects)) = self.asked.take() else { return Vec::new() };
        let mut incomplete = Vec::new();
        for object in objects {
            let Some(Put { host, bytes }) = self.unfound.remove(&object) else { continue };
            match answer {
                StoreAnswer::Objects(found) if found.get(&object).is_some_and(|size| *size >= bytes) => continue,
                // It is truncated, which is no sign that the host has another store.
                StoreAnswer::Objects(found) if found.contains_key(&object) => {}
                StoreAnswer::Failed(_) => {}
                _ => checks::handle_missing_object(cx, host),
            }
            incomplete.push(object.id);
        }
        incomplete
    }
}
