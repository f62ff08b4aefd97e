//! How many copies the snapshot and the log need, and how many are left.

use rustc_hash::FxHashSet;

use crate::coordinator::Context;
use crate::piece::Replicas;
use crate::{HostId, Step, encoded_len};

/// If snapshots keep failing, steps wait once the log's description has grown to this. No message's limit is near.
const MOST_LOG_DESCRIPTION: usize = 4 << 20;

/// How well the committed steps are protected.
#[derive(Clone, Copy, Debug)]
pub struct Protection {
    /// The fewest reachable copies of any piece that is needed.
    pub copies: u32,
    /// As many as the members could keep.
    pub wanted: u32,
    /// The store has every such piece, as far as the scrub knows.
    pub stored: bool,
    /// The bytes that the log since the snapshot takes in a commit record.
    pub log_description: usize,
}

impl Protection {
    pub fn of(cx: &Context) -> Self {
        let commit = &cx.record.commit;
        let members = cx.record.membership.crews.iter().filter_map(|crew| cx.fleet.get(crew.host.id));
        let wanted = cx.config.copies.min(members.clone().filter(|peer| peer.can_keep(cx.now)).count() as u32);
        let log_description = commit.log_since_snapshot().map(encoded_len).sum();
        let Some(snapshot) = &commit.snapshot else {
            return Self { copies: 0, wanted, stored: false, log_description };
        };
        let reachable =
            members.chain(cx.fleet.awake(cx.now).map(|(peer, _)| peer)).filter(|peer| peer.goodbye.is_none());
        let reachable: FxHashSet<HostId> = reachable.map(|peer| peer.info().id).collect();
        // A part without shards has no replica hosts.
        let parts = commit.log_since_snapshot().flat_map(|segment| &segment.replicas).filter(|it| !it.is_empty());
        let left = |replicas: &Replicas| replicas.iter().filter(|host| reachable.contains(host)).count() as u32;
        let copies = snapshot.replicas.iter().chain(parts).map(left).min().unwrap_or(0);
        // What was saved before an operator's decision may have been only a cache, or found by luck.
        let copies = if snapshot.owner.generation == commit.id.generation { copies } else { 0 };
        Self { copies, wanted, stored: commit.store.is_some() && cx.store_health.is_sound(), log_description }
    }

    /// A step is committed only on top of what could be rebuilt. The first one also waits for the founder's
    /// snapshot to be copied.
    pub fn allows_commit(&self, cx: &Context) -> bool {
        let is_safe = match cx.record.commit.store {
            Some(_) => self.stored,
            None => self.copies >= if cx.record.commit.step == Step(0) { self.wanted.max(1) } else { 1 },
        };
        is_safe && !self.is_log_too_long()
    }

    pub fn is_log_too_long(&self) -> bool {
        self.log_description > MOST_LOG_DESCRIPTION
    }
}
