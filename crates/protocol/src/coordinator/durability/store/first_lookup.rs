//! A new leader's lookup of the objects that the committed steps need. It commits nothing on top of a store that lacks one.
//!
//! The scrub's first listing shows the same, and whichever ends first counts. That listing also has every kept step, so it
//! takes longer as the job ages. The lookup doesn't, but it is the slower one if the log has very many parts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::shared::store_health::Fault;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::piece::{Location, ObjectName};

/// So many objects are asked for at a time. A failure repeats no more, and no more are wasted if the listing ends first.
const BATCH: usize = 1_024;
const RETRY_AFTER: Duration = ms(500);

#[derive(Clone, Debug)]
pub struct FirstLookup {
    /// The last needed piece of each object that has yet to be looked up.
    left: BTreeMap<ObjectName, Location>,
    /// The call that is under way, which is for the first [`BATCH`] of those.
    call: Option<u64>,
    next_try: Time,
}

impl FirstLookup {
    pub fn new(fence: &CommitRecord) -> Self {
        let mut pieces = Vec::from_iter(fence.needed());
        pieces.sort_by_key(|piece| piece.offset);
        let mut left = BTreeMap::new();
        left.extend(pieces.into_iter().map(|piece| (piece.object, piece)));
        Self { left, call: None, next_try: Time::ZERO }
    }

    /// To be called once the term's fence is committed.
    pub fn advance(&mut self, cx: &mut Context, url: &str) {
        if cx.store_health.is_listed() {
            self.left.clear();
        }
        if self.call.is_none() && !self.left.is_empty() && cx.now >= self.next_try {
            cx.call_store_once(url, StoreRequest::FindObjects(self.left.keys().copied().take(BATCH).collect()));
            self.call = Some(cx.store_calls.last_id());
        }
    }

    pub fn has_asked(&self, call: u64) -> bool {
        self.call == Some(call)
    }

    pub fn handle_answer(&mut self, cx: &mut Context, url: &str, answer: &StoreAnswer) {
        self.call = None;
        if cx.store_health.is_listed() {
            return;
        }
        let StoreAnswer::Objects(sizes) = answer else {
            self.next_try = cx.now + RETRY_AFTER;
            return;
        };
        let asked = std::iter::from_fn(|| self.left.pop_first()).take(BATCH);
        let missing = BTreeSet::from_iter(asked.filter(|(_, last)| !last.is_listed(sizes)).map(|(object, _)| object));
        // A new snapshot may have released some of them meanwhile.
        let lost = cx.committed.needed().map(|piece| piece.object).filter(|object| missing.contains(object));
        cx.store_health.report(cx.now, lost, Fault::Lost);
        if self.left.is_empty() {
            cx.store_health.handle_looked_up();
        }
        self.advance(cx, url);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::Action;

    #[test]
    fn only_the_batch_that_has_failed_is_asked_for_again_and_the_store_is_sound_only_after_the_last() {
        let object = |index| ObjectName { index, ..ObjectName::default() };
        let any = Location::in_memory(object(0).probe_key(), 1, Default::default());
        let piece = |index| Location { object: object(index), ..any.clone() };
        let left = (0..BATCH as u32 + 2).map(|index| (object(index), piece(index))).collect();
        let (mut cx, mut lookup) = (Context::default(), FirstLookup { left, call: None, next_try: Time::ZERO });
        let mut asked = Vec::new();
        for fails in [false, true, false] {
            assert!(!cx.store_health.is_sound());
            cx.now += RETRY_AFTER;
            lookup.advance(&mut cx, "s3://bucket");
            let Some(Action::Store { request: StoreRequest::FindObjects(names), .. }) = cx.out.pop_front() else {
                panic!("nothing is looked up");
            };
            asked.push(names.len());
            let found = StoreAnswer::Objects(names.into_iter().map(|name| (name, u64::MAX)).collect());
            lookup.handle_answer(&mut cx, "s3://bucket", &if fails { StoreAnswer::Failed("".into()) } else { found });
        }
        assert_eq!(asked, [BATCH, 2, 2]);
        assert!(cx.store_health.is_sound() && cx.out.is_empty());
    }
}
