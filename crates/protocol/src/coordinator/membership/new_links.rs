//! The time that a host may be silent for its handshakes.
//!
//! The host that fills a hole in the grid gets all new peers, and hardly any other does. On a starved machine it alone then
//! falls behind, which the fleet's [slack](crate::coordinator::shared::overload) doesn't allow for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::HostId;
use crate::clock::ms;
use crate::grid::{Grid, Shape};
use crate::membership::Membership;

/// A hundred times what a link's handshakes take on an idle core.
const TIME_FOR_A_LINK: Duration = ms(300);
/// More silent hosts than this are a wave of losses, or an overload that has its slack.
const MOST_EXCUSED: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct NewLinks {
    /// That of the last agreed step, whose links are known to work.
    settled: Arc<Membership>,
}

impl NewLinks {
    pub fn handle_step(&mut self, membership: &Arc<Membership>) {
        self.settled = membership.clone();
    }

    /// What to add to this host's failure timeout, while `silent` hosts are silent in all.
    pub fn allowance(&self, membership: &Membership, host: HostId, silent: usize) -> Duration {
        if membership.epoch == self.settled.epoch || silent > MOST_EXCUSED {
            return Duration::ZERO;
        }
        let Some((before, now)) = peers(&self.settled, host).zip(peers(membership, host)) else {
            return Duration::ZERO;
        };
        // Joiners have dialled before their admission.
        let new = now.difference(&before).filter(|peer| self.settled.host(**peer).is_some());
        TIME_FOR_A_LINK * new.count() as u32
    }
}

fn peers(membership: &Membership, host: HostId) -> Option<BTreeSet<HostId>> {
    let peers = Grid::of(membership, Shape::default()).peers(membership.hosts.index_of(host)?);
    Some(peers.into_iter().map(|index| membership.hosts[index].host.id).collect())
}
