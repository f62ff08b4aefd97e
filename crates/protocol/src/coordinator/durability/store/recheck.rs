//! Reading the whole snapshot of a job that has ended, before the workers of a later run are let go.
//!
//! A listing does not show damage that keeps an object's size, and these workers may have the last sound state. The scrub
//! reads the slices without its pauses, and judges them as usual. An error or a silent store ends the wait for that.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::coordinator::durability::snapshots::hears_a_member;
use crate::coordinator::{Context, StoreAnswer};
use crate::message::ToHost;
use crate::piece::ObjectName;

/// The longest that the workers wait for one slice, which has at most 16 MiB.
const LONGEST_READ: Duration = ms(5_000);

/// One pass over the snapshot's slices.
#[derive(Clone, Debug)]
pub struct Recheck {
    read: BTreeSet<ObjectName>,
    last_read: Time,
    has_failed: bool,
}

impl Recheck {
    /// `is_wanted`: workers would be let go now. Returns whether they must wait. A pass that has begun goes on without
    /// them, so that a host which is silent now and then can't keep it from ending.
    pub fn advance(cx: &mut Context, is_wanted: bool) -> bool {
        if hears_a_member(cx) || (!is_wanted && Self::next_slice(cx).is_none()) {
            cx.store_health.recheck = None;
        } else if cx.store_health.recheck.is_none() {
            cx.store_health.recheck = Some(Self { read: BTreeSet::new(), last_read: cx.now, has_failed: false });
        }
        Self::next_slice(cx).is_some()
    }

    /// The slice to read next, unless the pass is over.
    pub fn next_slice(cx: &Context) -> Option<ObjectName> {
        let pass = cx.store_health.recheck.as_ref()?;
        if pass.has_failed || cx.since(pass.last_read) >= LONGEST_READ {
            return None;
        }
        let mut slices = cx.committed.snapshot.as_ref()?.locations().map(|slice| slice.object);
        slices.find(|object| !pass.read.contains(object))
    }

    pub fn handle_read(cx: &mut Context, object: ObjectName, answer: &StoreAnswer) {
        let is_awaited = Self::next_slice(cx) == Some(object);
        let Some(pass) = cx.store_health.recheck.as_mut() else { return };
        if !matches!(answer, StoreAnswer::Pieces(_)) {
            pass.has_failed = true;
        } else if is_awaited {
            pass.read.insert(object);
            pass.last_read = cx.now;
            // A large snapshot may take longer than the workers' timeout.
            cx.send_to_all(ToHost::Progress);
        }
    }
}
