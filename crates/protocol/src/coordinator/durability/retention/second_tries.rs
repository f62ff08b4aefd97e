//! Learners that have lost their holds because the store was short of room.
//!
//! In a store that is just large enough, room is short before every snapshot, so a slow learner would begin again for ever.
//! At the next shortage, steps therefore wait until it has caught up, and its hold stays.
//! That lasts only while it makes progress, and a store that refuses writes drops every hold all the same.

use std::collections::BTreeMap;

use super::{Holds, shortage};
use crate::coordinator::Context;
use crate::{HostId, Step};

/// Their hosts, each with the newest step at that time.
#[derive(Clone, Debug, Default)]
pub struct SecondTries(BTreeMap<HostId, Step>);

impl SecondTries {
    pub fn handle_tick(&mut self, cx: &mut Context) {
        if shortage(cx).is_some() {
            self.0.extend(Holds::leases(cx).map(|(host, _)| (host, cx.job.agreed)));
        }
        self.0.retain(|host, from| {
            cx.fleet.get(*host).is_some_and(|peer| peer.beat.lease.is_some() || peer.beat.applied < Some(*from))
        });
        let is_second_try = |(host, _)| self.0.contains_key(&host);
        let is_awaited = !self.0.is_empty() && shortage(cx).is_none() && Holds::leases(cx).any(is_second_try);
        cx.room.await_learner(is_awaited);
    }
}
