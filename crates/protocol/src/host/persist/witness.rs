//! The host as a witness: it keeps the newest commit record that it was told of, and refuses leaders that lack it.
//!
//! A host that was away while the job took a snapshot can't tell whether that one still exists. So it also keeps the record
//! that it had, and deletes nothing, until the leader releases that older state.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::clock::ms;
use crate::commit::{CommitRecord, RecordId};
use crate::host::{Action, Context, DiskContents};
use crate::lineage::Ballot;
use crate::message::{Inquiry, Inventory, Promise, ToLeader};
use crate::piece::{PieceKey, Replicas, is_on_disk};
use crate::{JobId, Step};

/// A disk that has not taken a promise by then doesn't hold up a starting leader. It then counts as an old disk would.
const PROMISE_WAIT: Duration = ms(3_000);

#[derive(Clone, Debug, Default)]
pub struct Witness {
    newest: Option<Arc<CommitRecord>>,
    /// The newest step of that record's history that is known to be committed.
    committed: Option<Step>,
    promised: Ballot,
    /// The promises that the disk has, and that it last failed to take.
    synced_promise: Ballot,
    failed_promise: Ballot,
    /// The record that is on the disk.
    synced: Option<Arc<CommitRecord>>,
    /// The one that is being written.
    saving: Option<Arc<CommitRecord>>,
    /// The record that it had before an absence, while its pieces may be all that is left.
    older: Option<Arc<CommitRecord>>,
    /// The steps and origins of the disk's pieces if the agent started without a record, and the job that it was
    /// labelled with.
    pieces: BTreeSet<(Step, u64)>,
    label: Option<JobId>,
    /// The job of the starting leader whose copies this process has taken.
    copied_job: Option<JobId>,
}

impl Witness {
    pub fn new(disk: DiskContents) -> Self {
        let followed = disk.record.as_ref().map(|record| record.ballot());
        let promised = disk.promised.into_iter().chain(followed).max_by_key(|ballot| ballot.term).unwrap_or_default();
        Self {
            committed: disk.record.as_ref().and_then(|record| record.confirmed),
            promised,
            synced_promise: promised,
            synced: disk.record.clone(),
            older: disk.older_record,
            pieces: disk.pieces.iter().filter(|_| disk.record.is_none()).map(|key| (key.step, key.origin)).collect(),
            newest: disk.record,
            label: disk.label,
            ..Self::default()
        }
    }

    /// The newest commit record that the host knows, also from before it restarted.
    pub fn newest(&self) -> Option<&CommitRecord> {
        self.newest.as_deref()
    }

    pub fn job(&self) -> Option<JobId> {
        self.newest.as_ref().map(|newest| newest.job)
    }

    /// Whether the disk has pieces, and the host no commit record.
    pub fn has_lost_record(&self) -> bool {
        !self.pieces.is_empty() && self.newest.is_none()
    }

    /// A disk that has lost its record may hold the last copies of another job's steps, which joining `job` would trim.
    pub fn check_pieces_belong_to(&self, job: JobId) -> Result<(), String> {
        match self.label {
            _ if !self.has_lost_record() || self.label == Some(job) => Ok(()),
            Some(other) => Err(format!("its directory holds another job's data (job {other}, and this is job {job})")),
            None => Err("its directory holds data, and nothing says of which job. Use another --dir".into()),
        }
    }

    /// Notes that these pieces of `job` will be written before the host follows a leader, unless the disk is another
    /// job's. A disk without a record then counts as one that has lost it, so only `job` may use it from now on.
    pub fn take_pieces(&mut self, job: JobId, keys: impl Iterator<Item = PieceKey>) -> bool {
        if self.job().is_some_and(|ours| ours != job) || self.check_pieces_belong_to(job).is_err() {
            return false;
        }
        if self.newest.is_none() {
            self.label = Some(job);
            self.pieces.extend(keys.map(|key| (key.step, key.origin)));
        }
        self.copied_job = Some(job);
        true
    }

    pub fn copied_job(&self) -> Option<JobId> {
        self.copied_job
    }

    pub fn has_promised(&self, ballot: Ballot) -> bool {
        self.promised == ballot
    }

    /// The id of the snapshot that the record on the disk names.
    pub fn synced_snapshot(&self) -> Option<u64> {
        self.synced.as_ref()?.snapshot_id()
    }

    /// Whether the host may follow a leader whose newest commit record is `offered`.
    pub fn accepts(&self, offered: &CommitRecord) -> bool {
        self.promised.admits(offered.ballot()) && self.is_continued_by(offered)
    }

    /// Whether `offered` is the host's newest record, or a later one of the same history.
    pub fn is_continued_by(&self, offered: &CommitRecord) -> bool {
        let is_successor = |newest: &Arc<CommitRecord>| {
            // An initial state is no step, so another may replace it.
            let has_our_steps = offered.last_loss > newest.id.generation
                || offered.contains(newest, self.committed)
                || (self.committed == Some(Step(0)) && offered.state().is_some());
            let has_our_steps = has_our_steps && !newest.may_have_refused_step_of(offered);
            // A term that began without our record may be using its epoch numbers. The next one will skip them.
            let has_later_epochs = offered.ballot() == newest.ballot() || offered.epoch_limit > newest.epoch_limit;
            offered.job == newest.job && offered.id >= newest.id && has_our_steps && has_later_epochs
        };
        self.newest.as_ref().is_none_or(is_successor)
    }

    /// Keeps the state that the disk has, if the host has missed the snapshot of the leader that it is about to follow.
    pub fn keep_older_state(&mut self, cx: &mut Context) {
        let is_replaced =
            |old: &&Arc<CommitRecord>| old.snapshot.is_some() && old.snapshot_id() != cx.job.commit.snapshot_id();
        if let Some(old) = self.newest.as_ref().filter(is_replaced)
            && self.older.is_none()
        {
            self.older = Some(old.clone());
            cx.out.push_back(Action::KeepOlderRecord(self.older.clone()));
        }
    }

    /// The same for a record that follows on an unbroken link, as after a short pause, if its snapshot was saved without this
    /// disk and has fewer copies than the one before.
    pub fn keep_safer_state(&mut self, cx: &mut Context) {
        let (commit, disk) = (&cx.job.commit, cx.id().disk);
        let old = self.newest.as_ref().and_then(|record| record.snapshot.as_ref());
        let Some((old, new)) = old.zip(commit.snapshot.as_ref()).filter(|(old, new)| old.id != new.id) else { return };
        let copies_before = old.replicas.iter().map(|hosts| hosts.len()).min().unwrap_or(0);
        let is_less_safe = |hosts: &Replicas| hosts.len() < copies_before && !is_on_disk(hosts, disk);
        // Nothing is deleted meanwhile, so what is left must be a disk that the job could run on by itself.
        let has_room = cx.disk.room.is_none_or(|room| room >= cx.sizes().least_disk());
        if commit.store.is_none() && has_room && new.replicas.iter().any(is_less_safe) {
            self.keep_older_state(cx);
        }
    }

    pub fn keeps_older_state(&self) -> bool {
        self.older.is_some()
    }

    pub fn release_older_state(&mut self, cx: &mut Context) {
        if self.older.take().is_some() {
            cx.out.push_back(Action::KeepOlderRecord(None));
        }
    }

    /// The records that name the disk's pieces.
    pub fn records(&self) -> impl Iterator<Item = &Arc<CommitRecord>> {
        self.newest.iter().chain(&self.older)
    }

    /// Takes the leader's newest record, and syncs it.
    pub fn follow(&mut self, cx: &mut Context) {
        let record = cx.job.commit.clone();
        let still_committed = self.newest.as_ref().is_some_and(|old| record.contains(old, self.committed));
        self.committed = record.confirmed.max(self.committed.filter(|_| still_committed));
        self.promised = record.ballot();
        self.newest = Some(record);
        self.save(cx);
    }

    /// The leader has said that the newest record is committed.
    pub fn handle_committed(&mut self) {
        self.committed = self.newest.as_ref().and_then(|newest| newest.state());
    }

    /// Syncs the newest record, or tells the leader that this is done.
    pub fn save(&mut self, cx: &mut Context) {
        let Some(newest) = &self.newest else { return };
        if self.synced.as_ref().is_none_or(|synced| synced.id != newest.id) {
            if self.saving.is_none() {
                self.saving = Some(newest.clone());
                cx.disk.record_started(cx.now);
                cx.out.push_back(Action::SaveRecord(newest.clone()));
            }
        } else if newest.announces_store()
            || ((newest.store.is_none() || newest.is_closing) && newest.quorums.witnesses.contains(&cx.id().disk))
        {
            cx.send(ToLeader::Witnessed(newest.id));
        }
    }

    /// Whether the disk has a record of this term.
    pub fn has_synced(&self, ballot: Ballot) -> bool {
        self.synced.as_ref().is_some_and(|synced| synced.ballot() == ballot)
    }

    /// Whether the first record of the newest term is on its way to a disk that works.
    pub fn is_syncing_fence(&self, cx: &Context) -> bool {
        self.newest.as_ref().is_some_and(|newest| !self.has_synced(newest.ballot())) && !cx.disk.is_failing(cx.now)
    }

    /// The step before which the disk's pieces may be deleted. It keeps what its own record needs too: should the
    /// authority lose the committed record, a starting leader may go on from that one.
    pub fn releases_before(&self, committed: &CommitRecord) -> Option<Step> {
        let before = committed.releases_before()?.min(self.synced.as_ref()?.releases_before()?);
        (!self.keeps_older_state()).then_some(before)
    }

    /// A record that failed is saved again with the next one, or once the disk works.
    pub fn handle_saved(&mut self, cx: &mut Context, id: RecordId, saved: bool) {
        let record = self.saving.take().filter(|record| record.id == id);
        cx.disk.record_ended(cx.now, saved);
        if saved {
            self.synced = record;
            self.save(cx);
        }
    }

    /// Gives the promise, if it may. Returns whether the host must now stop following its leader.
    ///
    /// A leader that is `alive` is left only for a successor on its own ledger. Otherwise a stray coordinator with a
    /// ledger of its own could keep deposing it.
    pub fn promise(&mut self, cx: &mut Context, inquiry: &Inquiry, alive: bool) -> bool {
        let is_ours = inquiry.job.is_none() || self.job().is_none() || inquiry.job == self.job();
        let is_deposed = self.newest.as_ref().is_none_or(|newest| inquiry.deposed.contains(&newest.ballot().nonce));
        let promises = is_ours && inquiry.ballot.term > self.promised.term && (!alive || is_deposed);
        if promises {
            self.promised = inquiry.ballot;
        }
        self.save_promise(cx);
        promises
    }

    fn save_promise(&mut self, cx: &mut Context) {
        if self.synced_promise != self.promised && cx.disk.promise_since().is_none() {
            cx.disk.promise_started(cx.now);
            cx.out.push_back(Action::SavePromise(self.promised));
        }
    }

    /// A promise that failed is written again at the next inquiry.
    pub fn handle_promise_saved(&mut self, cx: &mut Context, ballot: Ballot, saved: bool) {
        cx.disk.promise_ended();
        *(if saved { &mut self.synced_promise } else { &mut self.failed_promise }) = ballot;
        if ballot != self.promised {
            self.save_promise(cx);
        }
    }

    fn promise_state(&self, cx: &Context) -> Promise {
        let is_hung = cx.disk.promise_since().is_some_and(|since| cx.since(since) >= PROMISE_WAIT);
        if self.synced_promise == self.promised {
            Promise::Synced
        } else if self.failed_promise == self.promised || is_hung {
            Promise::InMemory
        } else {
            Promise::Writing
        }
    }

    /// The step of the newest piece that the inquirer has not given up itself, or 0 if there is none.
    fn last_unknown_piece(&self, inquiry: &Inquiry) -> Step {
        let last = self.pieces.iter().rfind(|(_, origin)| !inquiry.given_up.contains(origin));
        last.map_or(Step(0), |(step, _)| *step)
    }

    /// The witness's part of the answer to an inquiry.
    pub fn inventory(&self, cx: &Context, inquiry: &Inquiry) -> Inventory {
        let is_known = |record: &Arc<CommitRecord>| {
            let same_term = record.id.term == inquiry.newest.term && inquiry.deposed.contains(&record.ballot().nonce);
            same_term && record.id <= inquiry.newest
        };
        Inventory {
            promised: self.promised,
            promise: self.promise_state(cx),
            asked: inquiry.ballot,
            job: self.job(),
            newest: self.newest.as_ref().map(|newest| newest.id),
            record: self.newest.clone().filter(|record| !is_known(record)),
            committed: self.committed,
            synced_snapshot: self.synced_snapshot(),
            last_piece_without_record: self.has_lost_record().then(|| self.last_unknown_piece(inquiry)),
            job_of_last_piece: self.label,
            last_piece_with_given_up: self.pieces.last().filter(|_| self.has_lost_record()).map(|(step, _)| *step),
            ..Inventory::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HostId;
    use crate::saved::{AgreedStep, Extent, Manifest};

    const MB: u64 = 1_000_000;

    /// Whether a host with so much room keeps its snapshot, when the two others have saved the next one without it.
    fn keeps_older_snapshot(state_bytes: u64, step_bytes: u64, room: u64) -> bool {
        let record = |id, disks: std::ops::Range<u32>| {
            let replicas = vec![disks.map(|disk| HostId { disk, boot: 0 }).collect()];
            let snapshot = Manifest { id, bytes: state_bytes, replicas, ..Manifest::default() };
            Arc::new(CommitRecord { snapshot: Some(snapshot.into()), ..CommitRecord::default() })
        };
        let mut cx = Context::default();
        let step = AgreedStep { step: Step(1), rounds: vec![Extent::new(step_bytes, 0)], ..AgreedStep::default() };
        (cx.job.commit, cx.job.agreed, cx.job.pending) = (record(2, 1..3), Step(1), [Arc::new(step)].into());
        cx.disk.room = Some(room);
        let mut witness = Witness { newest: Some(record(1, 0..3)), ..Witness::default() };
        witness.keep_safer_state(&mut cx);
        witness.keeps_older_state()
    }

    #[test]
    fn an_older_snapshot_is_kept_only_beside_room_for_two_snapshots_and_a_log() {
        assert!(keeps_older_snapshot(40 * MB, 4 * MB, 129 * MB));
        assert!(!keeps_older_snapshot(40 * MB, 4 * MB, 128 * MB));
        // The log's share goes by the size of a step, and not by that of the state.
        assert!(keeps_older_snapshot(1_000 * MB, MB, 2_100 * MB));
        assert!(!keeps_older_snapshot(1_000 * MB, 300 * MB, 4_000 * MB));
    }
}
