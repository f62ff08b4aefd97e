//! The commit records in a store, and the answers to a coordinator's requests.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use instep_protocol::commit::{CommitRecord, RecordId};
use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::piece::ObjectName;
use instep_protocol::transfer::{Failure, FailureKind, Kind};

use super::backend::{Answer, Created, Unsuitable, classify};
use super::name::{self, CONDITIONAL_PUT_CHECK, DATA, RECORDS};
use super::{Store, compute, object, object_path};
use crate::envelope::{self, Contents};
use crate::retry::Retry;
use crate::{Error, Result, lock, unblock};

/// A running job may delete its newest record between our listing and our read.
const NEWEST_RECORD_TRIES: usize = 8;
/// Objects that are looked up at a time. At 30 ms each, the 314 parts of a step of 5.26 GB take 90 ms.
const PARALLEL_FINDS: usize = 128;

impl Store {
    /// Tries a request once. [`StoreRequest`] says what each means. A failure gives only its cause, not the store's name.
    pub async fn answer(&self, request: StoreRequest) -> StoreAnswer {
        let is_prepare = request == StoreRequest::Prepare;
        let answer = match request {
            StoreRequest::Prepare => match self.send(Kind::Upkeep, || self.prepare()).await {
                Ok(StoreAnswer::Done) => self.list_leftovers().await,
                other => other,
            },
            StoreRequest::ListRecords => {
                self.list_records().await.map(|found| found.map_or(StoreAnswer::Absent, StoreAnswer::Records))
            }
            StoreRequest::GetRecord(sequence) => self.get_record(sequence).await,
            StoreRequest::CreateRecord { sequence, record } => self.create_record(sequence, record).await,
            StoreRequest::ListObjects => self.list_objects().await,
            StoreRequest::FindObjects(objects) => self.find_objects(objects).await,
            StoreRequest::ReadObject(object) => self.read_object(object).await,
            StoreRequest::CopyObject { from, object } => self.copy_object(&from, object).await.map(StoreAnswer::Pieces),
            StoreRequest::ListHolds => self.list_holds().await.map(StoreAnswer::Holds),
            StoreRequest::DeleteHolds(holds) => self.delete_holds(&holds).await.map(|()| StoreAnswer::Done),
            StoreRequest::FillReserve(bytes) => self.fill_reserve(bytes).await.map(|()| StoreAnswer::Done),
            StoreRequest::DrawOnReserve => self.draw_on_reserve().await.map(|()| StoreAnswer::Done),
            StoreRequest::DeleteDrafts(idle) => {
                self.send(Kind::Upkeep, || self.0.backend.delete_drafts(idle)).await.map(|()| StoreAnswer::Done)
            }
            StoreRequest::FreeBytes => {
                self.send(Kind::Upkeep, || self.0.backend.free_bytes()).await.map(StoreAnswer::FreeBytes)
            }
            StoreRequest::Delete { records, objects } => {
                self.send(Kind::Upkeep, || self.delete(records.clone(), objects.clone())).await
            }
        };
        answer.unwrap_or_else(|error| {
            if is_prepare && error.is::<Unsuitable>() {
                StoreAnswer::Unsuitable(format!("the store {} can't be used: {error}", self.0.url))
            } else {
                StoreAnswer::Failed(classify(error))
            }
        })
    }

    /// Shows that this process sees the leader's store: it has the leader's fence, and takes the probe.
    pub async fn check(&self, fence: RecordId, probe: ObjectName) -> Result<()> {
        let found = self.get_record(fence.sequence).await.map_err(|error| self.unavailable(error))?;
        if !matches!(found, StoreAnswer::Record(record) if record.id == fence) {
            return Err(Error::OtherStore { url: self.0.url.clone(), sequence: fence.sequence });
        }
        self.put(probe, vec![(probe.probe_key(), Bytes::from_static(b"probe"))]).await
    }

    /// The newest sound commit record, and whether a later one is damaged. It is for readers that are not leaders.
    pub async fn newest_record(&self) -> Result<Option<NewestRecord>> {
        self.find_newest_record().await.map_err(|error| self.unavailable(error))
    }

    async fn find_newest_record(&self) -> Answer<Option<NewestRecord>> {
        'listing: for _ in 0..NEWEST_RECORD_TRIES {
            let sequences = self.list_records().await?.ok_or_else(|| missing(RECORDS))?;
            let mut is_followed_by_damage = false;
            for sequence in sequences.into_iter().rev() {
                match self.get_record(sequence).await? {
                    StoreAnswer::Record(record) => return Ok(Some(NewestRecord { record, is_followed_by_damage })),
                    StoreAnswer::Damaged => is_followed_by_damage = true,
                    _ => continue 'listing,
                }
            }
            return Ok(None);
        }
        Err("its commit records were deleted faster than they could be read".into())
    }

    async fn prepare(&self) -> Answer<StoreAnswer> {
        let backend = &self.0.backend;
        backend.create_folders().await?;
        // Any other error is left to the listing that follows.
        if self.find_newest_record().await.is_err_and(|error| classify(error).kind == FailureKind::OtherVersion) {
            return Ok(StoreAnswer::Unsuitable(self.of_other_version().to_string()));
        }
        // The file is never deleted, so after the first put it is there, whoever made it.
        let put = || backend.create(CONDITIONAL_PUT_CHECK, Bytes::from_static(b"A second put of this must fail.\n"));
        put().await?;
        match put().await? {
            Created::Refused => backend.check_deletion().await.map(|()| StoreAnswer::Done),
            Created::Yes => Err(Unsuitable(
                "it ignores conditional puts (If-None-Match), which fence leaders. For Google's store, use gs://"
                    .into(),
            )
            .into()),
        }
    }

    /// `Objects` if the store has data objects and no commit record, and otherwise `Done`. An unfinished fork is refused.
    async fn list_leftovers(&self) -> Answer<StoreAnswer> {
        if self.list_records().await?.is_some_and(|sequences| !sequences.is_empty()) {
            return Ok(StoreAnswer::Done);
        }
        if self.find_fork_mark().await? {
            return Ok(StoreAnswer::Unsuitable(Error::UnfinishedFork(self.0.url.clone()).to_string()));
        }
        Ok(match self.list_objects().await? {
            StoreAnswer::Objects(objects) if objects.is_empty() => StoreAnswer::Done,
            objects => objects,
        })
    }

    async fn list_records(&self) -> Answer<Option<Vec<u64>>> {
        let Some(names) = self.send(Kind::Listing, || self.0.backend.list(RECORDS)).await? else { return Ok(None) };
        let mut sequences: Vec<u64> = names.iter().filter_map(|file| name::parse_record(&file.name)).collect();
        sequences.sort_unstable();
        sequences.dedup();
        Ok(Some(sequences))
    }

    async fn get_record(&self, sequence: u64) -> Answer<StoreAnswer> {
        let path = record_path(sequence);
        let Some(bytes) = self.send(Kind::get(0), || self.0.backend.get(&path, None)).await? else {
            return Ok(StoreAnswer::Absent);
        };
        match compute(bytes.len(), move || envelope::decode(&bytes)).await? {
            Contents::Sound { number, value } if number == sequence => Ok(StoreAnswer::Record(value)),
            Contents::Sound { .. } | Contents::Damaged => Ok(StoreAnswer::Damaged),
            Contents::OtherVersion => Err(self.of_other_version().into()),
        }
    }

    pub(super) fn of_other_version(&self) -> Error {
        Error::Version(format!("the store {}", self.0.url))
    }

    /// A hedged copy is no different from a retry: it has the same bytes, and finding those counts as success.
    async fn create_record(&self, sequence: u64, record: Arc<CommitRecord>) -> Answer<StoreAnswer> {
        let path = record_path(sequence);
        *lock(&self.0.job) = Some(record.job);
        let bytes = encode(sequence, record).await?;
        let create = async || {
            if self.0.backend.create(&path, bytes.clone()).await? == Created::Yes {
                return Ok(StoreAnswer::Done);
            }
            match self.0.backend.get(&path, None).await? {
                Some(held) if held == bytes => Ok(StoreAnswer::Done),
                Some(_) => Ok(StoreAnswer::Taken),
                // S3 also refuses a put that overlaps another (409 ConditionalRequestConflict), and that one may fail.
                None => Err(format!("{path} was refused, but is not there").into()),
            }
        };
        self.send(Kind::put(bytes.len() as u64), create).await
    }

    async fn list_objects(&self) -> Answer<StoreAnswer> {
        let names = self.send(Kind::Listing, || self.0.backend.list(DATA)).await?.ok_or_else(|| missing(DATA))?;
        let objects = names.iter().filter_map(|file| Some((name::parse_object(&file.name)?, file.bytes)));
        Ok(StoreAnswer::Objects(objects.collect()))
    }

    async fn find_objects(&self, objects: Vec<ObjectName>) -> Answer<StoreAnswer> {
        let find = async |object: ObjectName| {
            let size = self.size_of(&object).await?;
            Answer::Ok(size.map(|size| (object, size)))
        };
        let found: Vec<_> = stream::iter(objects).map(find).buffer_unordered(PARALLEL_FINDS).try_collect().await?;
        Ok(StoreAnswer::Objects(found.into_iter().flatten().collect()))
    }

    /// Repeats a lookup that fails. Among a thousand, some always do, so repeating all of them together would never end.
    pub(super) async fn size_of(&self, object: &ObjectName) -> Answer<Option<u64>> {
        let path = &object_path(object);
        let size = async || self.send(Kind::get(0), || self.0.backend.size(path)).await.map_err(classify);
        Ok(Retry::Briefly.repeat(path, size).await?)
    }

    async fn read_object(&self, object: ObjectName) -> Answer<StoreAnswer> {
        let _reading = self.0.whole_reads.acquire().await?;
        let path = object_path(&object);
        let bytes = self.send(Kind::LargeGet, || self.0.backend.get(&path, None)).await?.unwrap_or_default();
        Ok(StoreAnswer::Pieces(compute(bytes.len(), move || object::scan(&bytes)).await?))
    }

    /// Objects go first, since deleting records from a directory takes a little free space.
    async fn delete(&self, records: Vec<u64>, objects: Vec<ObjectName>) -> Answer<StoreAnswer> {
        self.0.backend.delete(DATA, objects.iter().map(name::of_object).collect()).await?;
        let ours = *lock(&self.0.job);
        let is_foreign = move |bytes: &[u8]| match envelope::decode::<CommitRecord>(bytes) {
            Contents::Sound { value, .. } => ours.is_some_and(|job| job != value.job),
            Contents::Damaged | Contents::OtherVersion => ours.is_some(),
        };
        self.0.backend.delete_records(records.into_iter().map(name::of_record).collect(), is_foreign).await?;
        Ok(StoreAnswer::Done)
    }
}

/// What [`Store::newest_record`] found.
pub struct NewestRecord {
    pub record: Arc<CommitRecord>,
    /// The store has a later record that fails its checksum, so more may be committed than this one says.
    pub is_followed_by_damage: bool,
}

fn record_path(sequence: u64) -> String {
    format!("{RECORDS}/{}", name::of_record(sequence))
}

/// A record with a long log takes too long to encode on a thread that carries heartbeats.
async fn encode(sequence: u64, record: Arc<CommitRecord>) -> Result<Bytes> {
    unblock(move || Ok(envelope::encode(record.format, sequence, &record).into())).await
}

fn missing(folder: &str) -> Failure {
    Failure::new(FailureKind::NoStore, format!("its folder `{folder}` doesn't exist"))
}
