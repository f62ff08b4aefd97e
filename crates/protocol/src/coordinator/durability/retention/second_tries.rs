//! Learners that may have lost their holds because the store was short of room.
//!
//! In a store that is just large enough, room is short before every snapshot, so a slow learner would begin again for ever.
//! At the next shortage, steps therefore wait until it has caught up, and its hold stays.
//! That lasts only while it makes progress, and a store that refuses writes drops every hold all the same.

use std::collections::BTreeSet;

use super::{Holds, shortage};
use crate::HostId;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::Peer;

/// The hosts that were catching up during a shortage, and have been ever since.
#[derive(Clone, Debug, Default)]
pub struct SecondTries(BTreeSet<HostId>);

impl SecondTries {
    pub fn handle_tick(&mut self, cx: &mut Context) {
        if shortage(cx).is_some() {
            self.0.extend(cx.fleet.iter().filter(|peer| is_catching_up(peer)).map(|peer| peer.info().id));
        }
        self.0.retain(|host| cx.fleet.get(*host).is_some_and(is_catching_up));
        let is_second_try = |(host, _)| self.0.contains(&host);
        let is_awaited = !self.0.is_empty() && shortage(cx).is_none() && Holds::leases(cx).any(is_second_try);
        cx.room.await_learner(is_awaited);
    }
}

/// The lease alone doesn't show that. A host has none while its worker has been sent every committed step, although the
/// worker may only just have begun to load.
fn is_catching_up(peer: &Peer) -> bool {
    peer.beat.lease.is_some() || peer.roster.as_ref().is_some_and(|roster| roster.coming > 0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Step;
    use crate::coordinator::{Config, Coordinator};
    use crate::membership::HostInfo;
    use crate::message::Roster;

    /// A joiner's lease, the last step that its worker has been sent, and whether that worker is still coming.
    type Report = (Option<u64>, u64, bool);

    /// Whether steps wait at the next shortage, if the joiner reports `first` during one and `between` after it.
    fn is_awaited(first: Report, between: Report) -> bool {
        let (mut cx, mut tries) = (Coordinator::new(Config::default()).cx, SecondTries::default());
        cx.job.agreed = Step(20);
        let behind = (Some(21), 21, true);
        for (free, (lease, sent, is_coming)) in [(0, first), (u64::MAX, between), (u64::MAX, behind), (0, behind)] {
            let peer = cx.connect(HostInfo::default());
            (peer.beat.lease, peer.beat.applied) = (lease.map(Step), Some(Step(sent)));
            peer.roster = Some(Roster { coming: is_coming.into(), ..Roster::default() });
            cx.room.handle_measured(Some(free));
            tries.handle_tick(&mut cx);
        }
        shortage(&cx).is_none()
    }

    #[test]
    fn a_second_try_lasts_until_the_worker_has_caught_up_even_if_its_host_needs_nothing_for_a_while() {
        let rows = [
            ((Some(12), 12, true), (Some(20), 12, true), true),
            // It is loading the newest snapshot.
            ((Some(12), 12, true), (None, 20, true), true),
            // The shortage came before its first lease.
            ((None, 19, true), (Some(20), 19, true), true),
            // It has caught up, and fallen behind anew.
            ((Some(12), 12, true), (None, 20, false), false),
            ((None, 20, false), (Some(20), 20, true), false),
        ];
        for (first, between, expected) in rows {
            assert_eq!(is_awaited(first, between), expected, "{first:?} {between:?}");
        }
    }
}
