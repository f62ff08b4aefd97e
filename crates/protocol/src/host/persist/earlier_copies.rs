//! The copies that earlier processes of this host have left on its disk.
//!
//! A commit record names the process that synced each piece. After a restart the disk may be old or damaged, so those copies
//! count only if the new process has found all of them. It has verified every piece as it opened the disk.

use std::collections::BTreeSet;

use crate::commit::{CommitRecord, RecordId};
use crate::piece::{Owner, PieceKey, PieceKind};
use crate::{HostId, Step};

#[derive(Clone, Debug, Default)]
pub struct EarlierCopies {
    /// The pieces that were on the disk at the start, and have not been deleted since.
    found: BTreeSet<PieceKey>,
    /// The last record that they were compared with, and whether none was missing.
    compared: Option<(RecordId, bool)>,
}

impl EarlierCopies {
    pub fn new(found: &[PieceKey]) -> Self {
        Self { found: found.iter().copied().collect(), compared: None }
    }

    pub fn handle_trimmed(&mut self, before: Step) {
        self.found.retain(|key| key.step >= before);
        self.compared = None;
    }

    pub fn handle_discarded(&mut self, snapshots: &[u64]) {
        self.found.retain(|key| key.kind != PieceKind::Slice || !snapshots.contains(&key.origin));
        self.compared = None;
    }

    /// The record's owner, if the disk has every needed piece for which the record names an earlier process on it.
    pub fn confirm(&mut self, host: HostId, commit: &CommitRecord) -> Option<Owner> {
        if self.found.is_empty() || commit.store.is_some() {
            return None;
        }
        let is_complete = match self.compared {
            Some((id, is_complete)) if id == commit.id => is_complete,
            _ => {
                let is_earlier = |other: &HostId| other.disk == host.disk && *other != host && !other.is_lost();
                let mut named = commit.needed().filter(|piece| piece.replicas.iter().any(is_earlier));
                named.all(|piece| self.found.contains(&piece.key))
            }
        };
        self.compared = Some((commit.id, is_complete));
        is_complete.then(|| commit.owner())
    }
}
