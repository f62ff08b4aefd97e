//! The host's copy of the [hash archive](crate::hash_archive), and a reserve of its own that only the archive can judge.

use std::collections::BTreeSet;

use crate::commit::ResultHash;
use crate::hash_archive::{Descent, PageId};
use crate::host::persist::own_reserve;
use crate::host::{Action, DiskContents, Host};
use crate::lineage::{Fence, MOST_TERMS};
use crate::message::{Inquiry, ToLeader};
use crate::reserve::{KeptReserve, Reserve};

/// A reserve whose hash or term the leader's record no longer has.
#[derive(Clone, Debug)]
pub struct UncomparedReserve {
    pub kept: KeptReserve,
    /// The id of the job's snapshot when that was found. A job that saves another has no use for the reserve.
    snapshot: Option<u64>,
}

impl UncomparedReserve {
    /// The reserve of an earlier process, if that has gone on to follow a record which has forgotten its term.
    pub fn on(disk: &DiskContents) -> Option<Self> {
        let kept = own_reserve::whole_on(disk, KeptReserve::is_forgotten_by)?;
        Some(Self { kept, snapshot: disk.record.as_ref()?.snapshot_id() })
    }
}

impl Host {
    pub(in crate::host) fn archive_hashes(&mut self) {
        let new = self.archive.add_from(&self.cx.job, &self.cx.committed);
        self.save_hashes(new);
    }

    pub(in crate::host) fn handle_archive_page(&mut self, page: PageId, hashes: Vec<ResultHash>) {
        let theirs = BTreeSet::from_iter(hashes.iter().map(|it| (it.attempt, it.hash)));
        let mut lacked = self.archive.page(page);
        lacked.retain(|it| !theirs.contains(&(it.attempt, it.hash)));
        if !lacked.is_empty() {
            self.cx.send(ToLeader::ArchivedHashes(lacked));
        }
        let new = self.archive.add(hashes);
        self.save_hashes(new);
        if self.cx.uncompared_reserve.is_some() {
            self.follow_reserve();
        }
    }

    fn save_hashes(&mut self, new: Vec<ResultHash>) {
        if let Some(job) = self.job().filter(|_| !new.is_empty()) {
            self.cx.out.push_back(Action::ArchiveHashes(job, new));
        }
    }

    /// See [`crate::message::Inventory::old_reserve`].
    pub(in crate::host) fn old_reserve(&self, inquiry: &Inquiry) -> Option<(Reserve, Fence)> {
        let mut own = self.cx.kept_reserve.iter().chain(self.cx.uncompared_reserve.iter().map(|it| &it.kept));
        let age = |kept: &KeptReserve| inquiry.ballot.term.0.saturating_sub(kept.lineage.current().ballot.term.0);
        own.find(|kept| age(kept) >= MOST_TERMS as u64).map(|kept| (kept.reserve.clone(), kept.lineage.current()))
    }

    /// Sets the host's reserve aside while the record can't judge it, and brings it back once the archive has shown it to be sound.
    pub(in crate::host) fn compare_reserve_with_archive(&mut self) {
        let (cx, archive) = (&mut self.cx, &self.archive);
        let (record, commit) = (&cx.job, &cx.job.commit);
        let snapshot = commit.snapshot_id();
        if let Some(kept) = cx.kept_reserve.take_if(|it| it.reserve.lacks_hash_in(record) || it.is_forgotten_by(commit))
        {
            cx.uncompared_reserve = Some(UncomparedReserve { kept, snapshot });
        }
        let may_count = |kept: &KeptReserve| kept.is_of(commit) || kept.is_forgotten_by(commit);
        cx.uncompared_reserve.take_if(|it| it.snapshot != snapshot || !may_count(&it.kept));
        let Some(UncomparedReserve { kept, .. }) = &mut cx.uncompared_reserve else { return };

        if kept.is_forgotten_by(commit) {
            let descent = Descent::new(kept.lineage.current(), kept.reserve.snapshot.step, &commit.lineage);
            if !descent.is_some_and(|it| archive.proves(it)) {
                return;
            }
            kept.lineage = commit.lineage.clone();
        }
        let hashes = archive.hashes_of(kept.reserve.snapshot.attempt);
        if cx.kept_reserve.is_some() || (hashes.is_empty() && kept.reserve.lacks_hash_in(record)) {
            return;
        }
        let reserve = kept.reserve.clone().compared_with_archive(&hashes);
        cx.kept_reserve =
            (!reserve.is_refuted_by(record)).then(|| KeptReserve { reserve, lineage: kept.lineage.clone() });
        cx.uncompared_reserve = None;
    }
}
