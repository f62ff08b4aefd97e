//! The [reserve](crate::reserve) that a host saves by itself, while a starting leader waits for absent hosts.
//!
//! Such a leader can order no snapshot, and may hand over to another every few seconds. So it only asks for one. The host
//! sees it through. A host that hears no coordinator at all saves one unasked, before a worker leaves with its notice.
//! Either way it keeps the reserve's description on its disk, and tells every leader of it until the ledger names it.
//! The description of a reserve that a running leader has ordered goes there too, in case the ledger is lost.
//!
//! | the hash of the step's result | the worker | the copy must have |
//! | --- | --- | --- |
//! | is saved | waits in any call | that hash |
//! | is not | waits between steps | the hash that the worker takes of its whole state |
//! | is not | has ended the next step, and has seen no change to the state | nothing: the loop has put the state back, and waits |
//! | is not | waits within the next step, and may have borrowed the state | that of the second row, once the step is refused |

use std::sync::Arc;

use twox_hash::XxHash3_64;

use super::disk::RECORD_STUCK;
use super::disk_snapshots;
use super::saving::Saving;
use crate::audit::Duty;
use crate::commit::CommitRecord;
use crate::departure::KeepReason;
use crate::host::following::LEADER_SILENT;
use crate::host::workers::Worker;
use crate::host::{Action, DiskContents, Host, Link, Source, Write, WriteId};
use crate::job_state::Dispute;
use crate::message::{CopyError, CopyOrder, Order, ReserveStatus, Sink, ToLeader};
use crate::reserve::{KeptReserve, Reserve};
use crate::saved::{Manifest, slice_count};
use crate::{AttemptId, Serial, Step, Time, encode};

/// How far the host has got since it last followed a leader.
#[derive(Clone, Debug, Default)]
pub enum OwnReserve {
    #[default]
    None,
    /// The manifest lacks what the slices will show.
    Saving(Box<Manifest>, Proof),
    /// Its description has been on its way to the disk since then.
    Keeping(Time),
    Saved,
    /// A second try would write the same bytes.
    Failed,
}

/// The rows of the table above.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    SavedHash(u64),
    WorkersHash,
    EndedStep,
    AfterRefusal,
}

/// The reserve that an earlier process has kept, if its slices are still there and the disk's record has not given it up.
pub fn kept_on(disk: &DiskContents) -> Option<KeptReserve> {
    whole_on(disk, KeptReserve::is_of)
}

/// The same with another test against the disk's record.
pub fn whole_on(disk: &DiskContents, counts: fn(&KeptReserve, &CommitRecord) -> bool) -> Option<KeptReserve> {
    let record = disk.record.as_ref()?;
    let kept = disk.reserve.as_ref().filter(|kept| counts(kept, record))?;
    let snapshot = Some(&kept.reserve.snapshot).filter(|it| Some(it.id) != record.snapshot_id())?;
    let slices = disk.pieces.iter().filter(|key| **key == Manifest::slice_key(snapshot.step, snapshot.id, key.index));
    (slices.count() == snapshot.hashes.len()).then(|| kept.clone())
}

impl Host {
    pub(in crate::host) fn reserve_status(&self) -> ReserveStatus {
        let able = self.reserve_source().filter(|_| matches!(self.own_reserve, OwnReserve::None));
        let saved = self.cx.kept_reserve.as_ref().map(|kept| &kept.reserve).or_else(|| self.named_reserve());
        // The leader takes what is saved to be on the history that this host has followed.
        let uncompared = self.cx.uncompared_reserve.as_ref().filter(|it| it.kept.is_of(&self.cx.job.commit));
        let saved = saved.or(uncompared.filter(|_| able.is_none()).map(|it| &it.kept.reserve));
        match (&self.own_reserve, saved, able) {
            (OwnReserve::Saving(..), ..) => ReserveStatus::Saving,
            (_, Some(saved), _) if able.is_none_or(|(_, step, _)| step <= saved.snapshot.step) => {
                ReserveStatus::Saved(saved.clone())
            }
            (.., Some((_, step, _))) => ReserveStatus::Able(step),
            (.., None) => ReserveStatus::Unable,
        }
    }

    /// A host that hears nobody can't know that the others are alive, and its machine may be taken before it does.
    pub(in crate::host) fn save_reserve_if_cut_off(&mut self) {
        let cx = &self.cx;
        let is_cut_off = cx.since(self.last_heard.max(self.last_holdup)) >= LEADER_SILENT;
        let is_leaving = |worker: &Worker| worker.is_leaving() && worker.has_state_that_the_disk_lacks(cx);
        if is_cut_off
            && self.workers.values().any(is_leaving)
            && matches!(self.reserve_status(), ReserveStatus::Able(_))
        {
            let random = XxHash3_64::oneshot(&encode(&(cx.id(), cx.now)));
            let id = Manifest::new_id(cx.job.commit.id.generation, random);
            // A leader that is heard again must welcome the host anew, and run the attempt again.
            self.cx.leader = None;
            self.begin_reserve(id);
        }
    }

    /// A starting leader orders a copy of the ledger's reserve. It is ignored if the host has not promised that leader.
    pub(in crate::host) fn copy_reserve(&mut self, link: Link, order: CopyOrder) {
        let Some((_, job)) = self.cx.starting_leader.filter(|(promised, _)| *promised == link) else { return };
        if self.witness.take_pieces(job, order.pieces.iter().map(|piece| piece.key)) {
            self.copying.handle_order(&mut self.cx, order);
        } else {
            let error = Some(CopyError::Write("its directory holds other data".into()));
            self.cx.send(ToLeader::Copied { id: order.id, error });
        }
    }

    pub(in crate::host) fn has_reserve(&self) -> bool {
        self.cx.kept_reserve.is_some() || self.named_reserve().is_some()
    }

    /// Whether the host would lose a reserve by exiting now.
    pub(in crate::host) fn is_writing_reserve(&self) -> bool {
        match self.own_reserve {
            OwnReserve::Saving(..) => !self.cx.disk.is_failing(self.cx.now),
            OwnReserve::Keeping(since) => self.cx.since(since) <= RECORD_STUCK,
            OwnReserve::None | OwnReserve::Saved | OwnReserve::Failed => false,
        }
    }

    /// Answers [`Action::KeepReserve`].
    pub fn handle_reserve_kept(&mut self) {
        if matches!(self.own_reserve, OwnReserve::Keeping(_)) {
            self.own_reserve = OwnReserve::Saved;
        }
    }

    /// Lets go of the host's own reserve once the ledger has it, or can have no use for it. Has the ledger's described on the disk.
    pub(in crate::host) fn follow_reserve(&mut self) {
        self.compare_reserve_with_archive();
        let job = &self.cx.job;
        // The ledger may have taken an older reserve in place of this disk's while this host was away.
        let named_step = job.reserve.as_ref().map(|named| named.snapshot.step);
        if let Some(described) = self.described_reserve.take_if(|it| named_step < Some(it.reserve.snapshot.step))
            && named_step.is_some()
        {
            self.cx.kept_reserve.get_or_insert(described);
        }
        self.cx.kept_reserve.take_if(|kept| !kept.is_of(&job.commit) || kept.reserve.if_news_to(job).is_none());
        // The disk has room for one description, and a reserve that is still news to the ledger is the newer.
        let described = self.described_reserve.as_ref().map(|it| &it.reserve);
        if let Some(named) = self.named_reserve().filter(|it| self.cx.kept_reserve.is_none() && Some(*it) != described)
        {
            let kept = KeptReserve { reserve: named.clone(), lineage: job.commit.lineage.clone() };
            self.cx.out.push_back(Action::KeepReserve(Box::new(kept.clone())));
            self.described_reserve = Some(kept);
        }
    }

    /// The ledger's reserve, if it is on this disk and none of its steps has been given up.
    fn named_reserve(&self) -> Option<&Reserve> {
        let job = &self.cx.job;
        job.reserve.as_ref().filter(|it| it.is_on(self.cx.id().disk) && it.for_ledger(job).is_some())
    }

    /// The worker with the newest state that can be proved.
    fn reserve_source(&self) -> Option<(Serial, Step, Proof)> {
        let cx = &self.cx;
        let snapshot = cx.job.commit.snapshot.as_ref().filter(|_| cx.job.commit.store.is_none())?;
        if self.has_live_leader()
            || cx.disk.is_failing(cx.now)
            || cx.disk.room.is_some_and(|room| room < snapshot.bytes)
        {
            return None;
        }
        let sources = self.workers.iter().filter_map(|(serial, worker)| {
            Some((*serial, worker.steady_step(cx)?, self.reserve_proof(*serial, worker)?))
        });
        sources.max_by_key(|(_, step, _)| *step)
    }

    fn reserve_proof(&self, serial: Serial, worker: &Worker) -> Option<Proof> {
        let job = &self.cx.job;
        let attempt = self.attempt.as_ref().filter(|attempt| worker.has_opened(attempt.id) && !worker.is_done());
        if attempt.is_some_and(|attempt| attempt.busy().contains(&serial)) {
            return None;
        }
        if let Some(hash) = worker.saved_hash(&self.cx) {
            return Some(Proof::SavedHash(hash));
        }
        if !worker.is_sound() || job.dispute != Dispute::None {
            return None;
        }
        match attempt {
            None => Some(Proof::WorkersHash),
            Some(attempt) => match attempt.closing_hashes(&self.cx, serial) {
                None => Some(Proof::AfterRefusal),
                Some(hashes) => (!hashes.is_changed).then_some(Proof::EndedStep),
            },
        }
    }

    /// A starting leader asks for a reserve with this id. It asks again for as long as the host says that it could save one.
    pub(in crate::host) fn begin_reserve(&mut self, id: u64) {
        let is_first = matches!(self.own_reserve, OwnReserve::None) && self.cx.leader.is_none();
        let Some((serial, step, proof)) = self.reserve_source().filter(|_| is_first) else { return };
        if proof == Proof::AfterRefusal {
            return self.refuse_open_attempt(serial);
        }
        self.save_log_after(step, id);
        let applied = self.workers.get(&serial).and_then(Worker::applied_step);
        let Some(manifest) = applied.map(|applied| applied.begin_manifest(&self.cx.job, id)) else { return };
        let count = slice_count(self.cx.job.commit.snapshot.as_ref().map_or(0, |last| last.bytes), 1);
        let order = Order {
            owner: manifest.owner,
            snapshot: id,
            step,
            count,
            slices: (0..count).collect(),
            puts: Vec::new(),
            from: vec![serial],
            hashers: Vec::from_iter((proof == Proof::WorkersHash).then_some((serial, Duty::Whole))),
            hold: true,
            required: Sink::Disk,
            revision: 0,
            whole_copy: None,
        };
        let mut saving = Saving::handle_order(self.saving.take(), &mut self.cx, &self.workers, order);
        saving.is_own = true;
        self.saving = Some(saving);
        self.own_reserve = OwnReserve::Saving(Box::new(manifest), proof);
    }

    /// Writes the results of the agreed steps after a reserve's, as far as they are in memory. This host may not have
    /// heard of a commit that others have had receipts for. Nobody waits for this: `instep recover` looks for every piece.
    fn save_log_after(&mut self, step: Step, reserve: u64) {
        let held: Vec<AttemptId> = self.supply.held(step).collect();
        let job = &self.cx.job;
        let agreed = (step.0..job.agreed.0).map_while(|before| job.step(Step(before + 1)).cloned());
        let in_memory = Vec::from_iter(agreed.take_while(|later| held.contains(&later.attempt)));
        for (later, part) in in_memory.iter().zip(0..) {
            let pieces = later.shards().map(|it| (it.key, Source::Shard { round: it.buffer, shard: it.number }));
            let id = WriteId::Part { segment: reserve, part };
            self.cx.write(Write { id, pieces: pieces.collect(), to_disk: true, to_store: None }, later.bytes());
        }
    }

    /// Ends the saving once it has nothing more to wait for.
    pub(in crate::host) fn advance_reserve(&mut self) {
        let OwnReserve::Saving(begun, proof) = &self.own_reserve else { return };
        let Some(saving) = self.saving.take_if(|saving| saving.is_own && !saving.is_under_way()) else { return };
        let is_proved = |manifest: &Manifest| match proof {
            Proof::SavedHash(hash) => manifest.state_hash == *hash,
            Proof::WorkersHash => saving.whole_hash() == Some(manifest.state_hash),
            Proof::EndedStep => true,
            Proof::AfterRefusal => false,
        };
        self.own_reserve = match saving.completed(&self.cx, begun).filter(is_proved) {
            Some(manifest) => {
                let mut reserve = Reserve::new(&self.cx.job, Arc::new(manifest));
                reserve.is_compared |= matches!(proof, Proof::SavedHash(_));
                let kept = KeptReserve { reserve, lineage: self.cx.job.commit.lineage.clone() };
                self.cx.out.push_back(Action::KeepReserve(Box::new(kept.clone())));
                self.cx.kept_reserve = Some(kept);
                self.cx.out.push_back(Action::Warn(format!("keep this disk: {}", KeepReason::LastCopy)));
                OwnReserve::Keeping(self.cx.now)
            }
            None => {
                disk_snapshots::discard(&mut self.cx, self.witness.synced_snapshot(), &[begun.id]);
                OwnReserve::Failed
            }
        };
        saving.end(&mut self.cx);
    }
}
