//! Every host keeps the newest manifest, so that any one disk can tell a cold leader where the job stands.
//!
//! Only then does it let older pieces go. Without the ledger, slices whose manifest is nowhere are worth nothing.

use std::time::Duration;

use super::{Action, Context, Sink, Source};
use crate::clock::ms;
use crate::{Step, Time, encode};

/// How long a disk may stay too full for a manifest before the old pieces go anyway, in case they are what fills it.
const LONGEST_FULL: Duration = ms(15_000);

#[derive(Clone, Debug, Default)]
pub struct Manifests {
    /// The newest that is on our disk, or on its way there.
    saved: Option<u64>,
    /// Since when none could be saved, and the step of the last that failed.
    failing: Option<(Time, Step)>,
}

impl Manifests {
    /// Saves the record's manifest, unless that is done. One that failed is tried again with every call.
    pub fn follow(&mut self, cx: &mut Context) {
        if let Some(manifest) = cx.record.snapshot.clone().filter(|manifest| Some(manifest.id) != self.saved) {
            self.saved = Some(manifest.id);
            cx.save(manifest.key(), Source::Bytes(encode(&manifest)), Sink::Disk);
        }
    }

    pub fn handle_saved(&mut self, cx: &mut Context, step: Step, saved: bool) {
        if saved {
            self.failing = None;
            cx.out.push_back(Action::Trim { before: cx.record.keep_from.min(step) });
        } else {
            self.saved = None;
            self.failing = Some((self.failing.map_or(cx.now, |(since, _)| since), step));
        }
    }

    /// A full disk needs the room, and can have it once the store or another disk is sure to have the manifest.
    pub fn make_room(&mut self, cx: &mut Context) {
        let is_safe = |(since, step): &mut (Time, Step)| {
            cx.has_store || cx.record.committed > step.next() || cx.since(*since) > LONGEST_FULL
        };
        if let Some((_, step)) = self.failing.take_if(is_safe) {
            cx.out.push_back(Action::Trim { before: cx.record.keep_from.min(step) });
        }
    }
}
