//! The members that a host will probably exchange with once it is admitted. It dials them while it catches up, so that
//! its first step waits for no handshake.

use super::{Action, Context};
use crate::grid::{Grid, Shape};
use crate::job_state::JobState;
use crate::membership::{HostInfo, HostMembers, Member, Proposal};
use crate::{Epoch, HostId};

#[derive(Clone, Debug, Default)]
pub struct ExpectedPeers {
    /// The epoch and the listeners from which they were last worked out, if this host expects any.
    basis: Option<(Epoch, Vec<HostId>)>,
}

impl ExpectedPeers {
    pub fn follow(&mut self, cx: &mut Context) {
        let job = &cx.job;
        let is_joining = job.listeners.iter().any(|it| it.id == cx.id()) && job.membership.len() < job.max_members();
        let basis = is_joining.then(|| (job.epoch(), job.listeners.iter().map(|it| it.id).collect()));
        if basis != self.basis {
            self.basis = basis;
            let peers = if is_joining { peers_after_admission(job, cx.id()) } else { Vec::new() };
            cx.out.push_back(Action::ExpectPeers(peers));
        }
    }
}

/// Hosts that catch up together are usually admitted together. A wrong guess costs a few handshakes.
fn peers_after_admission(job: &JobState, me: HostId) -> Vec<HostInfo> {
    let members = vec![Member { serial: 1, batch: 0, ..Member::default() }];
    let join = job.listeners.iter().map(|host| HostMembers { host: host.clone(), members: members.clone() });
    let next = job.membership.changed_by(&Proposal { join: join.collect(), ..Proposal::default() });
    let peers = next.hosts.index_of(me).map(|me| Grid::of(&next, Shape::default()).peers(me)).unwrap_or_default();
    let hosts = peers.into_iter().map(|index| &next.hosts[index].host);
    hosts.filter(|host| job.membership.host(host.id).is_some()).cloned().collect()
}
