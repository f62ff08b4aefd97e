//! Without a store, the hosts trim their disks by the commit record. So they are told of a [hold](crate::held_log) that outlasts it.

use std::time::Duration;

use super::Holds;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::message::ToHost;
use crate::{Step, Time};

const REPEAT_EVERY: Duration = ms(1_000);

/// The step that the hosts were last told to hold from, and when.
#[derive(Clone, Debug, Default)]
pub struct DiskHolds(Option<(Step, Time)>);

impl DiskHolds {
    pub fn announce(&mut self, cx: &mut Context) {
        let held = if cx.config.store.is_none() { Holds::oldest_long_lease(cx) } else { None };
        let is_due = match (self.0, held) {
            (Some((told, at)), Some(held)) => held < told || cx.since(at) >= REPEAT_EVERY,
            (told, held) => told.is_some() || held.is_some(),
        };
        if is_due {
            self.0 = held.map(|step| (step, cx.now));
            cx.send_to_all(ToHost::HoldFrom(held));
        }
    }
}
