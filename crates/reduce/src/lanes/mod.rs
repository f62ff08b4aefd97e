//! Lanes: how an attempt's bytes are shared out among all-reduces that run side by side. See journal/lanes.md.
//!
//! A *lane* has an [`Exchange`](crate::Exchange), [`Links`](crate::Links) and connections of its own. It takes whole
//! shards, and moves each as a row of *stripes*, which are small enough to stay in a core's cache. Every host works the
//! same plan out alone, from the membership and the rounds. It changes no bit of a result.

mod reports;

use std::ops::Range;
use std::sync::Arc;

use instep_protocol::membership::Membership;
use instep_protocol::tensor::ALIGN;

pub use self::reports::LaneReports;
use crate::{Layout, Tuning};

/// A connection names its lane in one byte. A core carries 0.5 to 1 GB/s of results, so these fill any network card.
pub const MOST_LANES: usize = 256;
/// The first so many lanes each need this many times fewer bytes. One lane takes 20 ms for 4 MiB that come at once.
const FIRST_LANES: u64 = 4;
/// Moving a byte between hosts costs about as much as summing it from so many workers.
const WIRE_COST: u64 = 6;
/// A wider fleet forms a grid, in which a host has no more peers than this.
const MOST_PEERS: u64 = 48;

/// Trades cores and connections against messages. It must be the same on every host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Striping {
    /// A stripe has a part of at most this size for each host.
    pub part_bytes: u64,
    /// There is a lane for each so many bytes of work in an attempt, less one, so that a small step wakes one thread.
    pub lane_work: u64,
    /// But no more than one for each so many bytes of results per peer, since each costs a connection to every peer.
    pub link_bytes: u64,
    /// What a lane may have under way, if that is more than [`Tuning::window`] stripes.
    pub window_bytes: u64,
}

impl Default for Striping {
    fn default() -> Self {
        Self { part_bytes: 128 << 10, lane_work: 12 << 20, link_bytes: 512 << 10, window_bytes: 4 << 20 }
    }
}

/// Bytes of one shard that are all-reduced together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stripe {
    pub shard: u32,
    /// Among the round's results.
    pub range: Range<u64>,
    /// Every host that can own a part of it does, whatever [`Tuning::intake`] says.
    pub is_spread: bool,
}

/// One attempt's lanes.
#[derive(Debug)]
pub struct LanePlan {
    striping: Striping,
    hosts: u64,
    workers_a_host: u64,
    most_lanes: usize,
    /// After each round, the bytes that each lane has been given so far.
    loads: Vec<Vec<u64>>,
}

impl LanePlan {
    pub fn new(membership: &Membership, striping: Striping) -> Self {
        let hosts = membership.hosts.len().max(1) as u64;
        // A host with fewer cores runs several lanes on each.
        let cores = membership.hosts.iter().map(|it| usize::from(it.host.cores)).max().unwrap_or(0);
        let workers_a_host = (membership.len() as u64).div_ceil(hosts);
        Self { striping, hosts, workers_a_host, most_lanes: cores.clamp(1, MOST_LANES), loads: Vec::new() }
    }

    /// `tuning`, with a window that suits the stripes.
    pub fn tune(&self, tuning: Tuning) -> Tuning {
        Tuning { window: tuning.window.max((self.striping.window_bytes / self.stripe_bytes()) as usize), ..tuning }
    }

    fn stripe_bytes(&self) -> u64 {
        self.striping.part_bytes * self.hosts
    }

    /// How many lanes are in use once an attempt has so many bytes of results.
    pub fn lanes_for(&self, bytes: u64) -> usize {
        let lanes = |bytes: u64| {
            let by_work = bytes.saturating_mul(WIRE_COST + self.workers_a_host) / self.striping.lane_work;
            let by_links = bytes / (self.striping.link_bytes * self.hosts.min(MOST_PEERS));
            by_work.saturating_sub(1).min(by_links)
        };
        let first = lanes(bytes.saturating_mul(FIRST_LANES)).min(FIRST_LANES);
        lanes(bytes).max(first).clamp(1, self.most_lanes as u64) as usize
    }

    /// The bytes of all rounds so far.
    pub fn bytes(&self) -> u64 {
        self.loads.last().map_or(0, |loads| loads.iter().sum())
    }

    /// Takes the next round, and returns each lane's stripes of it. A shard goes to the lane that has had least.
    pub fn add_round(&mut self, layout: &Layout) -> Vec<Arc<[Stripe]>> {
        let mut loads = self.loads.last().cloned().unwrap_or_default();
        loads.resize(self.lanes_for(self.bytes().saturating_add(layout.bytes())), 0);
        let mut stripes = vec![Vec::new(); loads.len()];
        for shard in 0..layout.shards() {
            let Range { start, end } = layout.shard(shard);
            let lane = (0..loads.len()).min_by_key(|lane| loads[*lane]).expect("there is a lane");
            loads[lane] += end - start;
            let count = (end - start).div_ceil(self.stripe_bytes()).max(1);
            let is_spread = count > 1 || (loads.len() > 1 && 2 * (end - start) >= self.stripe_bytes());
            // Whole cache lines.
            let size =
                (end - start).div_ceil(count).next_multiple_of(self.stripe_bytes().min(64).next_multiple_of(ALIGN));
            let edge = |nth: u64| (start + nth * size).min(end);
            let ranges = (0..count).map(|nth| edge(nth)..edge(nth + 1)).filter(|it| !it.is_empty() || start == end);
            stripes[lane].extend(ranges.map(|range| Stripe { shard, range, is_spread }));
        }
        self.loads.push(loads);
        stripes.into_iter().map(Arc::from).collect()
    }

    /// Forgets the last rounds, as a host has that never began them.
    pub fn withdraw(&mut self, rounds: Range<u32>) {
        self.loads.truncate(rounds.start as usize);
        self.loads.resize(rounds.end as usize, self.loads.last().cloned().unwrap_or_default());
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::HostId;
    use instep_protocol::membership::{HostInfo, HostMembers, Member};
    use instep_protocol::tensor::{DType, Op, Signature};

    use super::*;

    fn plan(hosts: u64, workers_a_host: u64, most_lanes: usize) -> LanePlan {
        LanePlan { striping: Striping::default(), hosts, workers_a_host, most_lanes, loads: Vec::new() }
    }

    fn layout(bytes: u64) -> Layout {
        let shape = [bytes / 4].into_iter().collect();
        Layout::new(vec![Arc::new(Signature { name: "w".into(), dtype: DType::F32, op: Op::Mean, shape })])
    }

    #[test]
    fn a_small_step_has_one_lane_unless_hosts_are_few_and_a_large_one_has_one_for_each_core() {
        for (hosts, workers, lanes) in [(2, 2, 4), (8, 2, 4), (32, 16, 1), (1000, 1, 1)] {
            let plan = plan(hosts, workers, 12);
            assert_eq!([1 << 20, 4 << 20, 5 << 30].map(|bytes| plan.lanes_for(bytes)), [1, lanes, 12]);
        }
    }

    #[test]
    fn the_real_step_keeps_every_core_of_a_large_host_busy() {
        let host = |disk| HostMembers {
            host: HostInfo { id: HostId { disk, boot: 0 }, cores: 192, ..HostInfo::default() },
            members: vec![Member { serial: 0, batch: 1, ..Member::default() }],
        };
        let membership = Membership { hosts: (0..64).map(host).collect(), ..Membership::default() };
        let lanes = LanePlan::new(&membership, Striping::default()).add_round(&layout(5 << 30));
        assert_eq!(lanes.iter().filter(|stripes| !stripes.is_empty()).count(), 192);
    }

    #[test]
    fn each_shard_is_covered_in_order_by_one_lane() {
        for (hosts, bytes) in [(1, 0), (2, 16), (3, 70_000_016), (40, 64 << 20)] {
            let layout = layout(bytes);
            let lanes = plan(hosts, 1, 5).add_round(&layout);
            let mut shards = Vec::from_iter(lanes.iter().flat_map(|lane| lane.chunk_by(|a, b| a.shard == b.shard)));
            shards.sort_by_key(|stripes| stripes[0].shard);
            assert_eq!(shards.len(), layout.shards() as usize);
            for (shard, stripes) in (0..).zip(shards) {
                assert!(stripes.windows(2).all(|pair| pair[0].range.end == pair[1].range.start));
                assert_eq!(stripes[0].range.start..stripes[stripes.len() - 1].range.end, layout.shard(shard));
            }
        }
    }

    #[test]
    fn hosts_agree_however_many_of_the_withdrawn_rounds_they_had_begun() {
        let [none, both] = [0, 2].map(|begun| {
            let mut plan = plan(2, 1, 32);
            (0..=begun).for_each(|_| drop(plan.add_round(&layout(9 << 20))));
            plan.withdraw(1..3);
            plan.add_round(&layout(20 << 20))
        });
        assert_eq!(none, both);
    }
}
