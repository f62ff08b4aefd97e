//! The directory or the store that a fork is written to. It must be empty, or hold only slices of the same fork.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{anyhow, bail, ensure};
use bytes::Bytes;
use instep_protocol::JobId;
use instep_protocol::commit::{CommitRecord, store_name};
use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::fork::Home;
use instep_protocol::piece::{Location, ObjectName};
use instep_storage::{Disk, Store};
use tokio::task::spawn_blocking;

/// This file is in a directory from before a fork's first slice until after its commit record.
const MARK: &str = "unfinished-fork";

/// A run would otherwise begin a new job there, from step 0 and with no samples skipped.
pub fn refuse_unfinished(dir: &Path) -> anyhow::Result<()> {
    ensure!(!dir.join(MARK).exists(), instep_storage::Error::UnfinishedFork(dir.display().to_string()));
    Ok(())
}

#[derive(Clone)]
pub enum Place {
    Dir(PathBuf),
    /// With its name.
    Store(Store, String),
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Dir(dir) => dir.display().fmt(f),
            Self::Store(_, name) => name.fmt(f),
        }
    }
}

impl Place {
    pub fn store(url: &str) -> anyhow::Result<Self> {
        Ok(Self::Store(Store::open_patiently(url)?, store_name(url)))
    }

    /// The newest commit record of the job that is there, if any is. This changes nothing.
    pub async fn record(&self) -> anyhow::Result<Option<Arc<CommitRecord>>> {
        match self {
            Self::Dir(dir) if !dir.join("pieces").exists() => Ok(None),
            Self::Dir(dir) => Ok(Disk::open_unverified(&dir.join("pieces"))?.record()),
            Self::Store(store, name) => match ask(store, name, StoreRequest::ListRecords).await? {
                StoreAnswer::Records(numbers) if !numbers.is_empty() => {
                    Ok(Some(store.repeat(|| store.newest_record()).await?.ok_or_else(|| self.refusal())?.record))
                }
                _ => Ok(None),
            },
        }
    }

    /// Lets a job run here. The fork's commit record must have been saved.
    pub async fn remove_mark(&self) -> anyhow::Result<()> {
        match self {
            Self::Dir(dir) if !dir.join(MARK).exists() => {}
            Self::Dir(dir) => fs::remove_file(dir.join(MARK)).and_then(|()| File::open(dir)?.sync_all())?,
            Self::Store(store, _) => store.repeat(|| store.end_fork()).await?,
        }
        Ok(())
    }

    pub fn refusal(&self) -> anyhow::Error {
        anyhow!("{self} holds another job, or another fork, so nothing was written\nhint: choose an empty place")
    }
}

enum Sink {
    Disk(Arc<Disk>),
    Store { store: Store, name: String, objects: BTreeMap<ObjectName, u64> },
}

pub struct Destination {
    place: Place,
    sink: Sink,
    /// The id that an earlier try has given the new job.
    pub job: Option<JobId>,
}

impl Destination {
    /// `snapshot` is the id that the fork's slices have.
    pub async fn open(place: &Place, snapshot: u64) -> anyhow::Result<Self> {
        let (sink, job) = match place {
            Place::Dir(dir) => {
                ensure!(!Store::has_job_in(dir), place.refusal());
                let pieces = dir.join("pieces");
                let found = if pieces.exists() { Disk::open_unverified(&pieces)?.keys() } else { Vec::new() };
                // A run that has met an incomplete fork leaves a ledger without a job.
                let may_have_job = found.is_empty() && dir.join("ledger").exists();
                ensure!(found.iter().all(|key| key.origin == snapshot) && !may_have_job, place.refusal());
                let disk = Disk::open(&pieces)?;
                ensure!(disk.record().is_none(), place.refusal());
                File::create(dir.join(MARK)).and_then(|_| File::open(dir)?.sync_all())?;
                let job = disk.label();
                (Sink::Disk(Arc::new(disk)), job)
            }
            Place::Store(store, name) => {
                let is_begun = store.repeat(|| store.has_unfinished_fork()).await?;
                // A run that has met the unfinished fork may have had this folder as its `--dir` too.
                ensure!(is_begun || !store.folder().is_some_and(is_used_as_dir), place.refusal());
                let request = if is_begun { StoreRequest::ListObjects } else { StoreRequest::Prepare };
                let objects = match ask(store, name, request).await? {
                    StoreAnswer::Objects(objects) => objects,
                    _ => BTreeMap::new(),
                };
                ensure!(objects.keys().all(|object| object.id == snapshot), place.refusal());
                store.repeat(|| store.begin_fork()).await?;
                let job = objects.keys().next().map(|object| object.owner.job);
                (Sink::Store { store: store.clone(), name: name.clone(), objects }, job)
            }
        };
        Ok(Self { place: place.clone(), sink, job })
    }

    pub fn home(&self) -> Home {
        match &self.sink {
            Sink::Disk(disk) => Home::Disk(disk.id()),
            Sink::Store { name, .. } => Home::Store(name.clone()),
        }
    }

    /// Whether an earlier try has saved this slice.
    pub fn has(&self, slice: &Location) -> bool {
        match &self.sink {
            Sink::Disk(disk) => disk.len_of(slice.key) == Some(slice.len),
            Sink::Store { objects, .. } => slice.is_listed(objects),
        }
    }

    pub async fn save(&self, slice: Location, bytes: Bytes) -> io::Result<()> {
        match &self.sink {
            Sink::Disk(disk) => {
                disk.assign_to(slice.object.owner.job);
                let disk = disk.clone();
                spawn_blocking(move || disk.write(&[(slice.key, &bytes)])).await?.map_err(io::Error::other)
            }
            Sink::Store { store, .. } => {
                let put = || async {
                    let pieces = vec![(slice.key, bytes.clone())];
                    store.put(slice.object, pieces.clone()).await?;
                    store.read_back(slice.object, pieces).await
                };
                store.repeat(put).await.map_err(io::Error::other)
            }
        }
    }

    pub async fn commit(&self, record: CommitRecord) -> anyhow::Result<()> {
        let record = Arc::new(record);
        match &self.sink {
            Sink::Disk(disk) => Ok(disk.save_record(&record)?),
            Sink::Store { store, name, .. } => {
                let request = StoreRequest::CreateRecord { sequence: record.id.sequence, record };
                ensure!(
                    ask(store, name, request).await? == StoreAnswer::Done,
                    "{} has been given another job meanwhile\nhint: choose an empty place",
                    self.place
                );
                Ok(())
            }
        }
    }
}

/// Whether a host, a coordinator or a fork has had this folder as its `--dir`.
fn is_used_as_dir(folder: &Path) -> bool {
    ["pieces", "ledger"].iter().any(|name| folder.join(name).is_dir())
}

async fn ask(store: &Store, name: &str, request: StoreRequest) -> anyhow::Result<StoreAnswer> {
    match store.repeat(|| store.answer(request.clone())).await {
        StoreAnswer::Unsuitable(why) => bail!(why),
        StoreAnswer::Failed(failure) => bail!("the store {name} fails: {failure}"),
        answer => Ok(answer),
    }
}
