//! Which member passes which shards on to a listener.
//!
//! Large steps are striped over several members, so that no member's link carries a whole further copy. A small step comes
//! from one, which saves connections.

use crate::job_state::JobState;
use crate::membership::HostInfo;

const LEAST_STRIPE_BYTES: u64 = 4 << 20;
const MOST_STRIPES: usize = 32;

/// A host outside the membership, and one member's stripe of the shards that it is sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Listener {
    pub host: HostInfo,
    stripe: u32,
    stripes: u32,
}

impl Listener {
    /// Whether this member sends it the shard with this number among all of the attempt's.
    pub fn takes(&self, index: u32) -> bool {
        index % self.stripes == self.stripe
    }

    /// The listeners that the member host with this index serves in the open attempt.
    pub(crate) fn of_member(job: &JobState, me: usize) -> Vec<Self> {
        let (hosts, stripes) = (job.membership.hosts.len(), Self::stripes(job));
        let mine = job.listeners.iter().enumerate().filter_map(|(number, host)| {
            let first = number * stripes as usize % hosts;
            let stripe = ((me + hosts - first) % hosts) as u32;
            (stripe < stripes).then(|| Self { host: host.clone(), stripe, stripes })
        });
        mine.collect()
    }

    pub(crate) fn stripes(job: &JobState) -> u32 {
        let wanted = job.step_bytes().unwrap_or(0) / LEAST_STRIPE_BYTES;
        wanted.min(job.membership.hosts.len().min(MOST_STRIPES) as u64).max(1) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::membership::{HostMembers, Member, Proposal};
    use crate::saved::{AgreedStep, Extent};
    use crate::{HostId, Step};

    #[test]
    fn each_shard_goes_to_each_listener_from_exactly_one_member() {
        let host = |disk| HostInfo { id: HostId { disk, boot: 0 }, ..HostInfo::default() };
        for (hosts, step_bytes, senders) in [(1, 1 << 30, 1), (5, 1 << 20, 1), (5, 13 << 20, 3), (40, 1 << 30, 32)] {
            let mut job = JobState::default();
            let members = vec![Member { serial: 1, batch: 1, ..Member::default() }];
            let join = (0..hosts).map(|disk| HostMembers { host: host(disk), members: members.clone() }).collect();
            job.open(Some(&Proposal { join, ..Proposal::default() }), None);
            let step = AgreedStep { step: Step(1), rounds: vec![Extent::new(step_bytes, 0)], ..AgreedStep::default() };
            (job.agreed, job.pending) = (Step(1), [Arc::new(step)].into());
            job.listeners = (100..107).map(host).collect();
            let all = Vec::from_iter((0..hosts).flat_map(|me| Listener::of_member(&job, me as usize)));
            for listener in &job.listeners {
                let stripes = || all.iter().filter(|it| it.host == *listener);
                assert_eq!(stripes().count(), senders);
                assert!((0..100).all(|index| stripes().filter(|it| it.takes(index)).count() == 1));
            }
        }
    }
}
