//! The host's copy of the [hash archive](crate::hash_archive), and a reserve of its own that only the archive can judge.

use std::collections::BTreeSet;

use super::{Action, Host};
use crate::commit::ResultHash;
use crate::hash_archive::PageId;
use crate::message::ToLeader;
use crate::reserve::KeptReserve;

/// A reserve whose hash the leader's record no longer has.
#[derive(Clone, Debug)]
pub struct UncomparedReserve {
    pub kept: KeptReserve,
    /// The id of the job's snapshot when that was found. A job that saves another has no use for the reserve.
    snapshot: Option<u64>,
}

impl Host {
    pub(super) fn archive_hashes(&mut self) {
        let new = self.archive.add_from(&self.cx.record, &self.cx.committed);
        self.save_hashes(new);
    }

    pub(super) fn handle_archive_page(&mut self, page: PageId, hashes: Vec<ResultHash>) {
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

    /// Sets the host's reserve aside while no hash of it is known, and brings it back once the archive has shown it to be sound.
    pub(super) fn compare_reserve_with_archive(&mut self) {
        let cx = &mut self.cx;
        let snapshot = cx.record.commit.snapshot_id();
        if let Some(kept) = cx.kept_reserve.take_if(|kept| kept.reserve.lacks_hash_in(&cx.record)) {
            cx.uncompared_reserve = Some(UncomparedReserve { kept, snapshot });
        }
        cx.uncompared_reserve.take_if(|it| it.snapshot != snapshot || !it.kept.is_of(&cx.record.commit));
        let Some(UncomparedReserve { kept, .. }) = &cx.uncompared_reserve else { return };
        let hashes = self.archive.hashes_of(kept.reserve.snapshot.attempt);
        if hashes.is_empty() || cx.kept_reserve.is_some() {
            return;
        }
        let reserve = kept.reserve.clone().compared_with_archive(&hashes);
        cx.kept_reserve = reserve.is_compared.then(|| KeptReserve { reserve, lineage: kept.lineage.clone() });
        cx.uncompared_reserve = None;
    }
}
