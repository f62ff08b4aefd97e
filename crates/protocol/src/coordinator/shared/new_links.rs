//! The time that a host may be silent for its handshakes.
//!
//! The host that fills a hole in the grid gets all new peers, and hardly any other does. On a starved machine it alone then
//! falls behind, which is no sign of an [overload](super::overload). So its silence adds to the slack until the next step.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::limits::FOR_A_NEW_LINK;
use crate::grid::{Grid, Shape};
use crate::membership::Membership;
use crate::{Epoch, HostId};

/// More silent hosts than this are a wave of losses, or an overload that has its slack.
const MOST_EXCUSED: usize = 8;
/// After more losses than this, a silent host is probably the next. Many have handshakes to do, and so earn slack if they need it.
const MOST_LOSSES: usize = 2;

#[derive(Clone, Debug, Default)]
pub struct NewLinks {
    /// That of the last agreed step, whose links are known to work.
    settled: Arc<Membership>,
    /// With the epoch for which it was granted.
    slack: (Epoch, Duration),
}

impl NewLinks {
    /// These members have all voted for a step.
    pub fn handle_step(&mut self, membership: Arc<Membership>) {
        *self = Self { settled: membership, ..Self::default() };
    }

    /// The slack for handshakes. `silent` are the hosts that have missed two heartbeats.
    pub fn slack(&mut self, membership: &Membership, silent: impl Iterator<Item = HostId>) -> Duration {
        if self.slack.0 != membership.epoch {
            self.slack = (membership.epoch, Duration::ZERO);
        }
        if membership.epoch != self.settled.epoch && membership.hosts.len() + MOST_LOSSES >= self.settled.hosts.len() {
            let silent = Vec::from_iter(silent.filter(|host| membership.host(*host).is_some()));
            if silent.len() > MOST_EXCUSED {
                return Duration::ZERO;
            }
            let links = silent.iter().filter_map(|host| self.count(membership, *host)).max().unwrap_or(0);
            self.slack.1 = self.slack.1.max(FOR_A_NEW_LINK * links as u32);
        }
        self.slack.1
    }

    fn count(&self, membership: &Membership, host: HostId) -> Option<usize> {
        let (before, now) = (peers(&self.settled, host)?, peers(membership, host)?);
        // Joiners have dialled before their admission.
        Some(now.difference(&before).filter(|peer| self.settled.host(**peer).is_some()).count())
    }
}

fn peers(membership: &Membership, host: HostId) -> Option<BTreeSet<HostId>> {
    let peers = Grid::of(membership, Shape::default()).peers(membership.hosts.index_of(host)?);
    Some(peers.into_iter().map(|index| membership.hosts[index].host.id).collect())
}
