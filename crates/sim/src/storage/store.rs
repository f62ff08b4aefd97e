//! An object store with put-if-absent. A request may fail before or after it takes effect, or take effect much later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use instep_protocol::commit::{CommitRecord, store_name};
use instep_protocol::coordinator::{FILLERS, StoreAnswer, StoreRequest};
use instep_protocol::piece::{ExportHold, Location, ObjectName, PIECE_HEADER_BYTES, PieceKey};
use instep_protocol::transfer::{Failure, FailureKind};
use instep_protocol::{JobId, Time};
use rustc_hash::FxHashSet;

use super::Piece;
use crate::Violation;
use crate::control::Input;
use crate::ledger::LedgerId;
use crate::lines::Route;
use crate::oracle::{Authority, demand};
use crate::world::{Event, Pid, World, ms, trace};

/// The size that every commit record is said to have. It is in proportion to the simulator's steps.
const RECORD_BYTES: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoreId(pub usize);

impl StoreId {
    /// Its URL as commit records have it.
    pub fn name(self) -> String {
        format!("s3://store{}", self.0)
    }

    pub fn url(self) -> String {
        format!("{}?secret=1", self.name())
    }

    pub fn parse(url: &str) -> Self {
        let number = store_name(url).strip_prefix("s3://store").and_then(|number| number.parse().ok());
        Self(number.expect("every URL comes from the simulator"))
    }

    pub fn of(record: &CommitRecord) -> Option<Self> {
        record.store.as_deref().map(Self::parse)
    }
}

#[derive(Clone)]
pub struct StoredPiece {
    pub key: PieceKey,
    pub piece: Piece,
    pub is_damaged: bool,
}

pub type Object = Vec<StoredPiece>;

pub fn size_of_object(object: &Object) -> u64 {
    object.iter().map(|stored| PIECE_HEADER_BYTES + stored.piece.len).sum()
}

#[derive(Clone)]
pub struct Slot {
    pub record: Arc<CommitRecord>,
    pub is_damaged: bool,
    /// It filled a number that had been deleted, so it never counted.
    pub is_stale: bool,
}

#[derive(Clone, Default)]
pub struct StoreContents {
    pub has_folders: bool,
    pub records: BTreeMap<u64, Slot>,
    pub objects: BTreeMap<ObjectName, Object>,
    pub holds: BTreeSet<ExportHold>,
    /// Each takes the room of a commit record.
    pub fillers: u32,
    /// Objects that are listed, and whose every read or lookup ends in an error.
    pub unreadable: BTreeSet<ObjectName>,
}

impl StoreContents {
    /// The object gives only errors from now on, so its pieces are as good as lost.
    pub fn make_unreadable(&mut self, name: ObjectName) {
        self.objects.get_mut(&name).into_iter().flatten().for_each(|stored| stored.is_damaged = true);
        self.unreadable.insert(name);
    }

    /// The pieces that pass their checksums.
    pub fn pieces(&self) -> impl Iterator<Item = PieceKey> {
        self.objects.values().rev().flatten().filter(|stored| !stored.is_damaged).map(|stored| stored.key)
    }

    /// The same, each with its object.
    pub fn copies(&self) -> impl Iterator<Item = (ObjectName, PieceKey)> {
        self.objects.iter().flat_map(|(name, object)| {
            object.iter().filter(|stored| !stored.is_damaged).map(|stored| (*name, stored.key))
        })
    }

    /// The pieces that are where a record says they are. A write that was repeated may have left others, which no
    /// record names and the scrub may delete.
    pub fn named_pieces(&self, record: &CommitRecord) -> impl Iterator<Item = PieceKey> {
        let is_there = |it: &Location| self.read(it.object, it.offset).is_some_and(|stored| stored.key == it.key);
        record.needed().filter(is_there).map(|location| location.key)
    }

    /// The piece whose header starts at `offset`, if it is sound.
    pub fn read(&self, object: ObjectName, offset: u64) -> Option<&StoredPiece> {
        let mut start = 0;
        for stored in self.objects.get(&object)? {
            if start == offset {
                return Some(stored).filter(|stored| !stored.is_damaged);
            }
            start += PIECE_HEADER_BYTES + stored.piece.len;
        }
        None
    }

    /// What counts against a quota.
    pub fn bytes(&self) -> u64 {
        self.objects.values().map(size_of_object).sum::<u64>()
            + RECORD_BYTES * (self.records.len() as u64 + u64::from(self.fillers))
    }

    pub fn newest(&self) -> Option<&Slot> {
        self.records.values().next_back()
    }

    pub fn sound_records(&self) -> impl Iterator<Item = &Arc<CommitRecord>> {
        self.records.values().filter(|slot| !slot.is_damaged).map(|slot| &slot.record)
    }
}

/// A limit on the bytes in a store.
#[derive(Clone, Copy, Debug, Default)]
pub struct Quota {
    pub bytes: u64,
    /// It applies until then.
    pub until: Time,
    /// The store says how much of it is free, as a directory does and a bucket doesn't.
    pub is_known: bool,
}

#[derive(Default)]
pub struct Store {
    pub contents: StoreContents,
    /// What it held some time ago.
    pub backup: StoreContents,
    pub down_until: Time,
    /// Until then, half of all requests are answered with an error, whatever becomes of them.
    pub flaky_until: Time,
    pub quota: Quota,
    /// Until then, most requests are answered with SlowDown.
    pub slow_down_until: Time,
    /// A fault has left it without any record.
    pub was_emptied: bool,
    /// Its listings of the objects are empty, although it has them.
    pub hides_objects: bool,
    /// Pieces that a fault has taken from it, so that the job is not to blame for their absence.
    pub destroyed: FxHashSet<PieceKey>,
    /// Copies that a fault has taken, whether or not another object has the same piece.
    pub destroyed_copies: FxHashSet<(ObjectName, PieceKey)>,
    /// Pieces that a restore has brought back, and when.
    pub restored: BTreeMap<PieceKey, Time>,
}

/// A coordinator's request.
#[derive(Clone)]
pub struct StoreCall {
    pub control: Pid,
    pub store: StoreId,
    pub request: StoreRequest,
    /// The job that the coordinator was leading when it asked.
    pub job: Option<JobId>,
    /// For a deletion: the caller's newest record, if no fault had taken that from the store when it asked.
    pub basis: Option<Arc<CommitRecord>>,
    /// `None` if the caller has already been told that the request failed.
    pub id: Option<u64>,
}

/// A host's request to write an object.
#[derive(Clone)]
pub struct Put {
    pub store: StoreId,
    pub name: ObjectName,
    pub pieces: Vec<(PieceKey, Piece)>,
}

/// What becomes of a request that reaches a store.
enum Handling {
    Served,
    /// Nothing happens until then.
    Held(Time),
    /// The caller gets an error. The request takes effect at that time, if ever.
    Failed(Option<Time>),
    SlowDown,
}

impl World {
    /// Something other than the job changes what a store holds. The oracle learns what is destroyed.
    pub fn change_store(&mut self, id: StoreId, rest: StoreContents) {
        let store = self.storage.store_mut(id);
        let newest = rest.newest().map(|slot| slot.record.id);
        self.oracle.records.loses(Authority::Store(id), |record| Some(record) > newest);
        store.was_emptied |= rest.records.is_empty();
        let [had, left] = [&store.contents, &rest].map(|contents| contents.pieces().collect::<FxHashSet<_>>());
        store.destroyed.extend(had.difference(&left));
        let copies: FxHashSet<_> = rest.copies().collect();
        store.destroyed_copies.extend(store.contents.copies().filter(|copy| !copies.contains(copy)));
        store.restored.extend(left.difference(&had).map(|key| (*key, self.now)));
        store.contents = rest;
    }

    fn handling(&mut self, store: StoreId) -> Handling {
        let Store { down_until, flaky_until, slow_down_until, .. } = *self.storage.store(store);
        if self.now < down_until {
            return if self.dice.store.one_in(2) {
                Handling::Held(down_until + self.dice.store.up_to(ms(50)))
            } else {
                Handling::Failed(None)
            };
        }
        if self.now < slow_down_until && !self.dice.store.one_in(8) {
            self.count("requests answered with SlowDown");
            return Handling::SlowDown;
        }
        if self.now >= flaky_until || self.dice.store.one_in(2) {
            return Handling::Served;
        }
        let late = self.now + self.dice.store.up_to(self.scenario.longest_fault.min(ms(12_000)));
        Handling::Failed([None, Some(self.now), Some(late)][self.dice.store.usize(..3)])
    }

    pub fn call_store(&mut self, call: StoreCall) {
        let delay = self.dice.store.about(2 * self.scenario.latency) + self.finishing.store_write_time();
        let queued = self.lines.thin(Route::Store, self.now).map_or(Duration::ZERO, |line| line.delay);
        self.after(delay + queued, Event::Store(Box::new(call)));
    }

    pub fn serve_store(&mut self, call: StoreCall) {
        let Some(id) = call.id else {
            self.count("store requests that took effect after an error");
            let newest = |world: &Self| world.storage.store(call.store).contents.newest().map(|slot| slot.record.id);
            let before = newest(self);
            self.execute(&call);
            if newest(self) > before {
                self.late_record_at = self.now;
            }
            return;
        };
        let control = call.control;
        let answer = match self.handling(call.store) {
            Handling::Served => self.execute(&call),
            Handling::SlowDown => StoreAnswer::Failed(slow_down()),
            Handling::Held(until) => return self.at(until, Event::Store(Box::new(call))),
            Handling::Failed(effect) => {
                if let Some(time) = effect {
                    self.at(time, Event::Store(Box::new(StoreCall { id: None, ..call })));
                }
                StoreAnswer::Failed("the store doesn't answer".into())
            }
        };
        let delay = self.dice.store.about(2 * self.scenario.latency);
        self.after(delay, Event::Control(control, Input::Store(id, answer)));
    }

    /// The answer to a host's put, or the time until which there is none.
    pub fn serve_put(&mut self, put: &Put) -> Result<Result<(), Failure>, Time> {
        match self.handling(put.store) {
            Handling::Served => Ok(self.land_put(put)),
            Handling::Held(until) => Err(until),
            Handling::SlowDown => Ok(Err(slow_down())),
            Handling::Failed(effect) => {
                if let Some(time) = effect {
                    self.count("store requests that took effect after an error");
                    self.at(time, Event::LatePut(Box::new(put.clone())));
                }
                Ok(Err("the store doesn't answer".into()))
            }
        }
    }

    /// `None` if the store has no quota.
    fn free_bytes(&self, store: StoreId) -> Option<u64> {
        let Store { quota, contents, .. } = self.storage.store(store);
        (self.now < quota.until).then(|| quota.bytes.saturating_sub(contents.bytes()))
    }

    fn find_room(&mut self, store: StoreId, bytes: u64) -> Result<(), Failure> {
        if self.free_bytes(store).is_none_or(|free| free >= bytes) {
            return Ok(());
        }
        self.count("writes that a full store refused");
        Err(Failure::new(FailureKind::Full, "the store's quota is used up"))
    }

    fn fill_reserve(&mut self, store: StoreId) -> StoreAnswer {
        while self.storage.store(store).contents.fillers < FILLERS {
            if let Err(full) = self.find_room(store, RECORD_BYTES) {
                return StoreAnswer::Failed(full);
            }
            self.storage.store_mut(store).contents.fillers += 1;
        }
        StoreAnswer::Done
    }

    /// Whether a host's read is answered.
    pub fn serve_read(&mut self, store: StoreId) -> Result<(), Failure> {
        match self.handling(store) {
            Handling::Served if !self.storage.store(store).contents.has_folders => Err(no_folders()),
            Handling::Served => Ok(()),
            Handling::SlowDown => Err(slow_down()),
            Handling::Held(_) | Handling::Failed(_) => Err("the store doesn't answer".into()),
        }
    }

    pub fn land_put(&mut self, put: &Put) -> Result<(), Failure> {
        self.find_room(put.store, put.pieces.iter().map(|(_, piece)| PIECE_HEADER_BYTES + piece.len).sum())?;
        let contents = &mut self.storage.store_mut(put.store).contents;
        if !contents.has_folders {
            return Err(no_folders());
        }
        let stored =
            |(key, piece): &(PieceKey, Piece)| StoredPiece { key: *key, piece: piece.clone(), is_damaged: false };
        contents.objects.insert(put.name, put.pieces.iter().map(stored).collect());
        Ok(())
    }

    fn execute(&mut self, call: &StoreCall) -> StoreAnswer {
        let judged = self.check_ownership(call);
        self.check(judged);
        let Store { contents, hides_objects, .. } = self.storage.store_mut(call.store);
        match &call.request {
            StoreRequest::Prepare => {
                contents.has_folders = true;
                if !contents.records.is_empty() || contents.objects.is_empty() {
                    return StoreAnswer::Done;
                }
                let sizes = contents.objects.iter().map(|(name, object)| (*name, size_of_object(object)));
                StoreAnswer::Objects(sizes.collect())
            }
            StoreRequest::ListRecords if !contents.has_folders => StoreAnswer::Absent,
            StoreRequest::ListRecords => StoreAnswer::Records(contents.records.keys().copied().collect()),
            StoreRequest::GetRecord(sequence) => match contents.records.get(sequence) {
                Some(Slot { is_damaged: true, .. }) => StoreAnswer::Damaged,
                Some(slot) => StoreAnswer::Record(slot.record.clone()),
                None => StoreAnswer::Absent,
            },
            StoreRequest::CreateRecord { .. } if !contents.has_folders => StoreAnswer::Failed(no_folders()),
            StoreRequest::CreateRecord { sequence, record } => match contents.records.get(sequence) {
                Some(slot) if !slot.is_damaged && slot.record == *record => StoreAnswer::Done,
                Some(_) => {
                    self.count("commit records that were fenced");
                    StoreAnswer::Taken
                }
                None => self.land_record(call, *sequence, record),
            },
            StoreRequest::ListObjects if *hides_objects => StoreAnswer::Objects(BTreeMap::new()),
            StoreRequest::ListObjects => StoreAnswer::Objects(
                contents.objects.iter().map(|(name, object)| (*name, size_of_object(object))).collect(),
            ),
            StoreRequest::FindObjects(names) if names.iter().any(|name| contents.unreadable.contains(name)) => {
                StoreAnswer::Failed("an internal error".into())
            }
            StoreRequest::ReadObject(name) if contents.unreadable.contains(name) => {
                self.count("reads of unreadable objects");
                StoreAnswer::Failed("an internal error".into())
            }
            StoreRequest::FindObjects(names) => StoreAnswer::Objects(
                names.iter().filter_map(|name| Some((*name, size_of_object(contents.objects.get(name)?)))).collect(),
            ),
            StoreRequest::ReadObject(name) => {
                let sound = contents.objects.get(name).into_iter().flatten().filter(|stored| !stored.is_damaged);
                StoreAnswer::Pieces(sound.map(|stored| stored.key).collect())
            }
            StoreRequest::CopyObject { from, object } => self.copy_object(StoreId::parse(from), call.store, *object),
            StoreRequest::FillReserve(_) => self.fill_reserve(call.store),
            StoreRequest::DeleteDrafts(_) => StoreAnswer::Done,
            StoreRequest::DrawOnReserve => {
                contents.fillers = contents.fillers.saturating_sub(1);
                StoreAnswer::Done
            }
            StoreRequest::ListHolds => StoreAnswer::Holds(contents.holds.iter().copied().collect()),
            StoreRequest::DeleteHolds(holds) => {
                contents.holds.retain(|hold| !holds.contains(hold));
                StoreAnswer::Done
            }
            StoreRequest::FreeBytes => StoreAnswer::FreeBytes(
                self.free_bytes(call.store).filter(|_| self.storage.store(call.store).quota.is_known),
            ),
            StoreRequest::Delete { records, objects } => {
                self.excuse_deletion_across_rollback(call, objects);
                let judged = self.delete(call.store, records, objects);
                self.check(judged);
                StoreAnswer::Done
            }
        }
    }

    fn copy_object(&mut self, from: StoreId, to: StoreId, name: ObjectName) -> StoreAnswer {
        if !matches!(self.handling(from), Handling::Served) || !self.storage.store(to).contents.has_folders {
            return StoreAnswer::Failed("one of the two stores doesn't answer".into());
        }
        let object = self.storage.store(from).contents.objects.get(&name).cloned().unwrap_or_default();
        let sound: Vec<PieceKey> = object.iter().filter(|stored| !stored.is_damaged).map(|stored| stored.key).collect();
        if !sound.is_empty() {
            self.count("objects copied to another store");
            self.storage.store_mut(to).contents.objects.insert(name, object);
        }
        StoreAnswer::Pieces(sound)
    }

    fn land_record(&mut self, call: &StoreCall, sequence: u64, record: &Arc<CommitRecord>) -> StoreAnswer {
        if let Err(failure) = self.find_room(call.store, RECORD_BYTES) {
            return StoreAnswer::Failed(failure);
        }
        trace!(self, Story, "store{} {sequence}: {}", call.store.0, crate::ledger::describe_record(record));
        self.note_record(Authority::Store(call.store), call.control, record);
        let is_stale = self.storage.store(call.store).contents.records.range(sequence..).next().is_some();
        let slot = Slot { record: record.clone(), is_damaged: false, is_stale };
        self.storage.store_mut(call.store).contents.records.insert(sequence, slot);
        self.tempt_fate(if is_fence(record) { 4 } else { 20 });
        StoreAnswer::Done
    }

    /// Nobody may delete, replace or supersede what belongs to another job.
    fn check_ownership(&mut self, call: &StoreCall) -> Result<(), Violation> {
        let contents = &self.storage.store(call.store).contents;
        let job_at = |sequence: &u64| contents.records.get(sequence).map(|slot| slot.record.job);
        match &call.request {
            StoreRequest::CreateRecord { sequence, record } if !contents.records.contains_key(sequence) => {
                let is_ours = contents.sound_records().all(|other| other.job == record.job);
                // A leader that was running when the store was emptied sees only that its next number is free.
                let is_other = |job: JobId| self.oracle.other_jobs.contains(&job);
                let have_met =
                    is_other(record.job) || contents.sound_records().all(|it| it.job == record.job || is_other(it.job));
                let is_running = !is_fence(record) || self.oracle.records.has_begun(record.ballot());
                // A starting one sees only the newest record, and as it was when the leader looked.
                let seen = self.knowledge[call.control].stored_job_at_fence;
                let is_blind = is_running
                    || seen.is_none_or(|job| job == record.job)
                    || contents.sound_records().any(|it| it.job == record.job);
                // The store has been given to the ledger's job since this put was sent, and has lost that job's records too.
                let in_ledger = self.ledgers[LedgerId::FLEET.0].newest_record().filter(|it| Some(it.job) == self.job);
                let is_taken = contents.records.is_empty()
                    && call.job == Some(record.job)
                    && in_ledger.is_some_and(|it| it.job != record.job && StoreId::of(it) == Some(call.store));
                if is_taken && self.storage.store(call.store).was_emptied {
                    self.excuse_other_job(record.job, "excused: two jobs met in an emptied store");
                    return Ok(());
                }
                if have_met && is_blind && self.storage.store(call.store).was_emptied {
                    return Ok(());
                }
                // A put that was on its way as the store was emptied can't know of the job that was created there.
                if !is_ours
                    && self.storage.store(call.store).was_emptied
                    && Some(record.job) != self.job
                    && call.job != self.job
                {
                    self.excuse_other_job(record.job, "excused: two jobs met in an emptied store");
                    return Ok(());
                }
                demand!(is_ours, Saved, "a commit record is put into another job's store");
            }
            StoreRequest::Delete { records, objects } => {
                let mut owners = records.iter().filter_map(job_at).chain(objects.iter().map(|name| name.owner.job));
                demand!(owners.all(|job| Some(job) == call.job), Saved, "another job's data is deleted from a store");
            }
            _ => {}
        }
        Ok(())
    }

    /// A deletion was on its way while the store lost the record that had released its objects. No later leader can know
    /// of it, so the rollback counts as having destroyed them. But a leader that had that record's snapshot must use it.
    fn excuse_deletion_across_rollback(&mut self, call: &StoreCall, objects: &[ObjectName]) {
        let is_lost =
            |record: &&Arc<CommitRecord>| self.oracle.records.is_lost(Authority::Store(call.store), record.id);
        let Some(basis) = call.basis.as_ref().filter(is_lost) else { return };
        let newest = self.storage.store(call.store).contents.sound_records().last();
        if newest.zip(basis.snapshot_id()).is_some_and(|(it, id)| self.oracle.records.has_known_snapshot(it, id)) {
            return;
        }
        let needed: BTreeSet<ObjectName> = basis.needed().map(|location| location.object).collect();
        let store = self.storage.store_mut(call.store);
        for (object, key) in store.contents.copies().filter(|(it, _)| objects.contains(it) && !needed.contains(it)) {
            store.destroyed_copies.insert((object, key));
        }
    }

    fn delete(&mut self, store: StoreId, records: &[u64], objects: &[ObjectName]) -> Result<(), Violation> {
        self.tally.add("objects deleted", objects.len() as u64);
        // A request that was made before a rollback can't know what is needed after it.
        let is_sound = !self.oracle.records.has_lost(Authority::Store(store));
        let contents = &mut self.storage.store_mut(store).contents;
        if let Some(Slot { record: newest, .. }) = contents.newest().filter(|_| is_sound) {
            demand!(!records.contains(&newest.id.sequence), Saved, "the newest commit record is deleted");
            let needed = newest.needed().find(|location| objects.contains(&location.object));
            demand!(needed.is_none(), Saved, "the newest commit record needs the deleted {needed:?}");
            let kept = objects
                .iter()
                .find(|object| newest.kept.iter().any(|it| it.locations().any(|it| it.object == **object)));
            demand!(kept.is_none(), Saved, "the newest commit record keeps the deleted {kept:?}");
        }
        for sequence in records {
            let was_fence =
                contents.records.remove(sequence).is_some_and(|slot| is_fence(&slot.record) && !slot.is_stale);
            demand!(!was_fence || !is_sound, Saved as SecondHistory, "the fence at {sequence} is deleted");
        }
        for name in objects {
            contents.objects.remove(name);
        }
        self.oracle.trimmed(&self.storage)
    }
}

fn slow_down() -> Failure {
    Failure::new(FailureKind::SlowDown, "SlowDown")
}

fn no_folders() -> Failure {
    Failure::new(FailureKind::NoStore, "the store's folders don't exist")
}

/// Whether it is the first record of its term.
pub fn is_fence(record: &CommitRecord) -> bool {
    record.lineage.current().sequence == record.id.sequence
}
