//! The host's events that concern saving: the shell's answers about writes, copies, the disk and the store.

use super::{lost_pieces, segments};
use crate::commit::RecordId;
use crate::host::{Host, WriteId};
use crate::message::{CopyId, Sink, ToLeader};
use crate::piece::{ObjectName, PieceKey};
use crate::transfer::{Failure, FailureKind, Moved};

impl Host {
    pub fn handle_keep_mark_saved(&mut self) {
        self.keep_mark.handle_saved(&mut self.cx);
    }

    /// A write is synced, or could not be.
    pub fn handle_written(&mut self, id: WriteId, sink: Sink, outcome: Result<(), Failure>) {
        if sink == Sink::Store && outcome.as_ref().is_err_and(|failure| failure.kind == FailureKind::Full) {
            self.cx.send(ToLeader::StoreFull);
        }
        self.cx.backlog(sink).handle_ended();
        if sink == Sink::Disk {
            self.cx.disk.write_ended(self.cx.now, id, outcome.is_ok());
        }
        match outcome {
            Ok(()) => self.write_failures.handle_finished(&self.cx, id, sink),
            Err(_) => self.write_failures.handle_failed(&self.cx, sink),
        }
        match id {
            WriteId::Part { segment, part } => {
                self.trial_read.handle_written(segment, part, outcome.is_ok());
                segments::handle_written(&mut self.cx, segment, part, sink, outcome.err())
            }
            WriteId::Copy(id) => self.copying.handle_written(&mut self.cx, id, outcome.err().map(|it| it.message)),
            WriteId::Slice { snapshot, index } => {
                if sink == Sink::Disk && outcome.is_err() {
                    self.cx.lost_pieces.forget_slices(|key| (key.origin, key.index) == (snapshot, index));
                }
                if let Some(saving) = self.saving.as_mut().filter(|saving| saving.is(snapshot)) {
                    saving.handle_written(&mut self.cx, index, sink, outcome.err());
                }
            }
        }
    }

    /// A write to the disk was not begun, because of [`Action::DiscardSnapshots`]. That says nothing of the disk's health.
    pub fn handle_write_dropped(&mut self, id: WriteId) {
        self.cx.backlog(Sink::Disk).handle_ended();
        self.cx.disk.write_ended(self.cx.now, id, true);
        if let WriteId::Copy(id) = id {
            self.copying.handle_dropped(&mut self.cx, id);
        }
    }

    /// A put of a slice was not begun, since its snapshot's slices have been released.
    pub fn handle_put_dropped(&mut self) {
        self.cx.backlog(Sink::Store).handle_ended();
    }

    /// The shell's counters of the bytes that it has moved, to be given before every tick.
    pub fn handle_moved(&mut self, moved: Moved) {
        self.cx.activity.observe(self.cx.now, moved);
        self.cx.disk.handle_activity(&self.cx.activity);
    }

    /// The bytes that the disk can still take, if that is known.
    pub fn handle_disk_room(&mut self, room: Option<u64>) {
        self.cx.disk.handle_room(room);
    }

    pub fn handle_record_saved(&mut self, id: RecordId, saved: bool) {
        if self.cx.lost_pieces.must_compare(&self.cx.job.commit) {
            lost_pieces::report(&mut self.cx);
        }
        self.witness.handle_saved(&mut self.cx, id, saved);
        self.trim();
    }

    pub fn handle_store_checked(&mut self, probe: ObjectName, outcome: Result<(), String>) {
        self.cx.send(ToLeader::StoreChecked { probe, error: outcome.err() });
    }

    /// The disk held these pieces, and they have proved gone or corrupt.
    pub fn handle_pieces_lost(&mut self, keys: Vec<PieceKey>) {
        self.cx.lost_pieces.add(&keys);
        self.cx.kept_reserve.take_if(|kept| keys.iter().any(|key| key.is_slice_of(&[kept.reserve.snapshot.id])));
        lost_pieces::report(&mut self.cx);
    }

    pub fn handle_disk_probed(&mut self, works: bool) {
        if self.cx.disk.handle_probed(works) {
            self.witness.save(&mut self.cx);
        }
    }

    /// Whether the pieces of this copy are still awaited. A second fetch of them may end after the first has succeeded.
    pub fn is_fetching_copy(&self, id: CopyId) -> bool {
        self.copying.is_fetching(id)
    }

    /// Answers [`Action::FetchCopy`]. `outcome` names the piece that could not be had.
    pub fn handle_copy_fetched(&mut self, id: CopyId, outcome: Result<(), String>) {
        self.copying.handle_fetched(&mut self.cx, id, outcome);
    }
}
