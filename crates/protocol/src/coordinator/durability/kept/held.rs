//! Putting an overtaken step together from the slices that the hosts hold in memory.

use std::collections::{BTreeMap, BTreeSet};

use crate::coordinator::Context;
use crate::coordinator::shared::fleet::Peer;
use crate::kept::HeldSlices;
use crate::piece::Replicas;
use crate::saved::MOST_PARTS;
use crate::{HostId, Step};

/// A whole copy of a step's result in the hosts' memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldCopy {
    /// The snapshot that it was copied for, and how many slices that has.
    pub snapshot: u64,
    pub count: u32,
    /// The holders of each part.
    pub placed: Vec<Replicas>,
}

impl HeldCopy {
    /// Among the hosts that are awake and that count.
    pub fn find(cx: &Context, step: Step, counts: impl Fn(&Peer) -> bool) -> Option<Self> {
        let hosts = cx.fleet.awake(cx.now).filter(|(peer, _)| counts(peer));
        let offers = hosts.filter_map(|(peer, roster)| Some((peer.info().id, roster.held_slices.as_deref()?)));
        Self::among(&Vec::from_iter(offers.filter(|(_, held)| held.step == step)), cx.job.hash_after(step)?)
    }

    /// Some hosts may still have the slices of a try that failed its proof.
    fn among(offers: &[(HostId, &HeldSlices)], state_hash: u64) -> Option<Self> {
        let tries = BTreeSet::from_iter(offers.iter().map(|(_, held)| (held.snapshot, held.count)));
        tries.into_iter().find_map(|(snapshot, count)| {
            let parts = count.clamp(1, MOST_PARTS);
            let (mut placed, mut slices) = (vec![Replicas::new(); parts as usize], BTreeMap::new());
            for (host, held) in offers.iter().filter(|(_, held)| held.snapshot == snapshot) {
                if held.copied.slices.iter().any(|slice| *slices.entry(slice.index).or_insert(slice) != slice) {
                    return None;
                }
                let own = BTreeSet::from_iter(held.copied.slices.iter().map(|slice| slice.index));
                let is_whole = |part: &&u32| (**part..count).step_by(parts as usize).all(|index| own.contains(&index));
                own.range(..parts).filter(is_whole).for_each(|part| placed[*part as usize].push(*host));
            }
            // The first holder writes a part, so they take turns.
            for (part, holders) in placed.iter_mut().enumerate() {
                let turn = part.checked_rem(holders.len())?;
                holders.rotate_left(turn);
            }
            let hash = slices.values().map(|slice| slice.blocks).fold(0, u64::wrapping_add);
            (hash == state_hash).then_some(Self { snapshot, count, placed })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::{Copied, SliceHashes};

    /// Each host's snapshot and slices, as their numbers and hashes, of a state of two slices with the hash 30.
    fn found(hosts: &[(u64, &[(u32, u64)])]) -> Option<u64> {
        let held = Vec::from_iter(hosts.iter().map(|&(snapshot, slices)| {
            let slices = slices.iter().map(|&(index, blocks)| SliceHashes { index, checksum: 0, blocks }).collect();
            HeldSlices { step: Step(5), snapshot, count: 2, copied: Copied { state_bytes: 2, model: 0, slices } }
        }));
        let offers = Vec::from_iter((0..).map(|disk| HostId { disk, boot: 0 }).zip(&held));
        HeldCopy::among(&offers, 30).map(|copy| copy.snapshot)
    }

    #[test]
    fn a_copy_has_every_slice_of_one_try_and_the_hash_of_the_result() {
        assert_eq!(found(&[(1, &[(0, 10)]), (1, &[(1, 20)])]), Some(1));
        assert_eq!(found(&[(1, &[(0, 30)])]), None);
        assert_eq!(found(&[(1, &[(0, 10)]), (2, &[(1, 20)])]), None);
        assert_eq!(found(&[(1, &[(0, 10), (1, 20)]), (1, &[(1, 21)])]), None);
        assert_eq!(found(&[(1, &[(0, 10), (1, 21)]), (2, &[(0, 10), (1, 20)])]), Some(2));
    }
}
