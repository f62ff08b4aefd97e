//! A host's disk: pieces, and one commit record.

use std::collections::BTreeMap;
use std::sync::Arc;

use instep_protocol::commit::{CommitRecord, ResultHash};
use instep_protocol::lineage::Ballot;
use instep_protocol::piece::PieceKey;
use instep_protocol::reserve::KeptReserve;
use instep_protocol::{DiskId, JobId, Time};

use super::{Piece, foreign_record};

#[derive(Clone, Default)]
pub struct DiskContents {
    pub pieces: BTreeMap<PieceKey, Piece>,
    pub record: Option<Arc<CommitRecord>>,
    pub older_record: Option<Arc<CommitRecord>>,
    pub has_keep_mark: bool,
    pub promised: Option<Ballot>,
    pub reserve: Option<KeptReserve>,
    pub archived_hashes: Vec<ResultHash>,
    /// The job that the pieces were written for. It is a file's name, like the disk's id, so damage to files leaves it.
    pub label: Option<JobId>,
}

impl DiskContents {
    /// The step of its newest piece, if it has no commit record and is labelled with no other job.
    pub fn last_piece_without_record(&self, job: Option<JobId>) -> Option<instep_protocol::Step> {
        self.pieces
            .keys()
            .map(|key| key.step)
            .max()
            .filter(|_| self.record.is_none() && (self.label.is_none() || self.label == job))
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty() && self.record.is_none()
    }

    pub fn job(&self) -> Option<JobId> {
        self.record.as_ref().map(|record| record.job)
    }

    /// The job whose record or pieces it holds.
    pub fn owner(&self) -> Option<JobId> {
        self.job().or(self.label.filter(|_| !self.pieces.is_empty()))
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    pub id: DiskId,
    pub contents: DiskContents,
    /// What it held some time ago.
    pub backup: DiskContents,
    /// Until then, writes fail.
    pub full_until: Time,
    /// Until then, writes don't return.
    pub stuck_until: Time,
    /// Until then, reads don't return either.
    pub hung_until: Time,
    /// Some files can't be read. Their pieces are not in `contents`.
    pub has_read_errors: bool,
}

impl Disk {
    pub fn new(id: DiskId) -> Self {
        Self { id, ..Self::default() }
    }

    /// The only disk of the foreign job.
    pub fn foreign(id: DiskId) -> Self {
        let record = foreign_record(None, id);
        let piece = Piece { bytes: vec![0; 8].into(), len: 8 };
        let pieces = record.needed().map(|location| (location.key, piece.clone())).collect();
        Self {
            contents: DiskContents { pieces, label: Some(record.job), record: Some(record), ..DiskContents::default() },
            ..Self::new(id)
        }
    }
}
