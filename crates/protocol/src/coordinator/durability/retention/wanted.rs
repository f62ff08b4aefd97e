//! The snapshots, segments and probes that are wanted, and why. The leader deletes nothing without reading this list.
//!
//! To keep something for another reason, add a [`Reason`], its row in [`RULES`], and its arm in [`Wanted::ids`].

use std::collections::BTreeMap;

use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::StoreAccess;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reason {
    /// It is being saved.
    Saving,
    /// A record or a ledger entry that is on its way names it.
    Proposed,
    /// The committed record needs it.
    Committed,
    /// It is of a [kept step](crate::kept). The hosts spare those by themselves.
    Kept,
    /// It is the [reserve](crate::reserve).
    Reserve,
    /// The store needs it if it loses its newest records. See `fallback.rs`.
    Fallback,
    /// A host has written it to show that it shares the leader's store.
    Probe,
    /// An export is reading it.
    Export,
    /// A newer snapshot has replaced it, and a learner may still be reading it.
    Learner,
    /// The same, although the record has had to release it. See `held_log.rs`.
    SlowLearner,
}

/// How long the store keeps an object. The longest of its reasons counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum InStore {
    Never,
    /// Until a record releases its step, and only while there is room.
    UntilReleased,
    WhileThereIsRoom,
    Always,
}

/// How long the hosts' disks keep a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OnDisks {
    Never,
    /// Until a record releases its step. The hosts see to that themselves.
    UntilReleased,
    /// The hosts must be told to spare it.
    Always,
}

const RULES: [(Reason, InStore, OnDisks); 10] = [
    (Reason::Saving, InStore::Always, OnDisks::UntilReleased),
    (Reason::Proposed, InStore::Always, OnDisks::UntilReleased),
    (Reason::Committed, InStore::Always, OnDisks::UntilReleased),
    (Reason::Kept, InStore::Always, OnDisks::UntilReleased),
    (Reason::Reserve, InStore::Always, OnDisks::UntilReleased),
    (Reason::Fallback, InStore::Always, OnDisks::Never),
    (Reason::Probe, InStore::Always, OnDisks::Never),
    (Reason::Export, InStore::WhileThereIsRoom, OnDisks::Always),
    (Reason::Learner, InStore::UntilReleased, OnDisks::UntilReleased),
    (Reason::SlowLearner, InStore::WhileThereIsRoom, OnDisks::Never),
];

/// The list as of now. Its entries are ids, and an id that has gone out of use never comes back.
#[derive(Clone, Copy, Debug)]
pub struct Wanted<'a> {
    pub cx: &'a Context,
    pub committed: &'a CommitRecord,
    pub saving: &'a [u64],
    pub proposed: &'a [u64],
    pub proposed_snapshot: Option<u64>,
    pub fallback: Option<&'a CommitRecord>,
}

impl<'a> Wanted<'a> {
    /// The list while nothing is being saved, and there is no fallback.
    pub fn by_record(cx: &'a Context, committed: &'a CommitRecord) -> Self {
        Self { cx, committed, saving: &[], proposed: &[], proposed_snapshot: None, fallback: None }
    }

    fn ids(self, reason: Reason) -> Vec<u64> {
        let Self { cx, committed, .. } = self;
        match reason {
            Reason::Saving => self.saving.to_vec(),
            Reason::Proposed => {
                self.proposed.iter().copied().chain(self.proposed_snapshot).chain(cx.job.commit.snapshot_id()).collect()
            }
            Reason::Committed => needed_by(committed).collect(),
            Reason::Kept => committed.kept.ids().chain(cx.job.commit.kept.ids()).collect(),
            Reason::Reserve => cx.job.reserve.iter().map(|reserve| reserve.snapshot.id).collect(),
            Reason::Fallback => self.fallback.into_iter().flat_map(needed_by).collect(),
            Reason::Probe => probes(cx).collect(),
            Reason::Export => cx.holds.exported(cx.now, committed).into_iter().collect(),
            Reason::SlowLearner => cx.holds.held_beyond(committed).collect(),
            Reason::Learner => {
                let snapshots = cx.holds.replaced().iter().map(|snapshot| snapshot.id);
                committed.log.iter().map(|segment| segment.id).chain(snapshots).collect()
            }
        }
    }

    pub fn in_store(self) -> BTreeMap<u64, InStore> {
        let mut kept = BTreeMap::new();
        for (reason, in_store, _) in RULES {
            for id in self.ids(reason) {
                let longest = kept.entry(id).or_insert(in_store);
                *longest = in_store.max(*longest);
            }
        }
        kept
    }

    /// The ids that the disks keep for at least so long. It is lazy, since it is asked at heartbeats.
    pub fn on_disks(self, at_least: OnDisks) -> impl Iterator<Item = u64> {
        let rules = RULES.into_iter().filter(move |(.., on_disks)| *on_disks >= at_least);
        rules.flat_map(move |(reason, ..)| self.ids(reason))
    }

    pub fn is_on_disks(self, id: u64) -> bool {
        self.on_disks(OnDisks::UntilReleased).any(|wanted| wanted == id)
    }
}

fn needed_by(record: &CommitRecord) -> impl Iterator<Item = u64> {
    record.snapshot_id().into_iter().chain(record.log_since_snapshot().map(|segment| segment.id))
}

/// The ids of the probes with which hosts are being checked.
pub fn probes(cx: &Context) -> impl Iterator<Item = u64> {
    cx.fleet.iter().filter_map(|peer| match &peer.store {
        StoreAccess::Checking { probe, .. } => Some(probe.id),
        _ => None,
    })
}
