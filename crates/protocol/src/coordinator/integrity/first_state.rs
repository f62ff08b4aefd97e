//! Who may go on from a saved initial state on which no step has been agreed. See `host/workers/first_try.rs`.
//!
//! A host that comes later may run a mended program, or just draw other random weights. It loads the saved state if
//! that is its own, or if a host that holds it is heard after it has come. If none is, the first try has ended.

use std::collections::BTreeMap;

use crate::coordinator::Context;
use crate::coordinator::shared::fleet::REDIAL;
use crate::message::{FirstState, ToHost};
use crate::{HostId, Time};

#[derive(Clone, Debug, Default)]
pub struct LateHosts {
    /// Since when each has waited for a holder.
    waiting: BTreeMap<HostId, Time>,
}

impl LateHosts {
    /// Tells the late hosts of a holder. Returns whether one with another state has waited in vain.
    pub fn handle_tick(&mut self, cx: &mut Context) -> bool {
        if !cx.job.has_untrained_state() || cx.job.has_failed_first_try() {
            self.waiting.clear();
            return false;
        }
        let hosts = Vec::from_iter(
            cx.fleet.iter().filter_map(|peer| Some((peer.info().id, peer.roster.as_ref()?.first_state?, peer.beaten))),
        );
        let holders = hosts.iter().filter(|(_, state, _)| *state == FirstState::Held);
        let holder_heard = holders.map(|(.., beaten)| *beaten).max();
        let (before, mut has_ended) = (std::mem::take(&mut self.waiting), false);
        for (host, state, _) in hosts.into_iter().filter(|(_, state, _)| *state != FirstState::Held) {
            let since = before.get(&host).copied().unwrap_or(cx.now);
            if holder_heard > Some(since) {
                cx.send(host, ToHost::FirstStateIsHeld);
            } else {
                self.waiting.insert(host, since);
                has_ended |= state == FirstState::Differs && cx.since(since) >= REDIAL;
            }
        }
        has_ended
    }
}
