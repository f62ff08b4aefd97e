//! The few operations that a store is built on, over either kind of storage.

use std::io::ErrorKind;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::transfer::{Failure, FailureKind};

use super::bucket::{self, Bucket};
use super::directory::Directory;
use super::read_back::Expected;

/// What a backend says.
pub type Answer<T> = Result<T, AnyError>;
pub type AnyError = Box<dyn std::error::Error + Send + Sync>;

/// Says what kind of failure a backend's error is.
pub fn classify(error: AnyError) -> Failure {
    if let Some(failure) = error.downcast_ref::<Failure>() {
        return failure.clone();
    }
    if error.to_string() == bucket::NO_BUCKET {
        return Failure::new(FailureKind::NoStore, bucket::NO_BUCKET);
    }
    match error.downcast::<crate::Error>() {
        // A directory answers for a file that is not there. What it can't find is the folder.
        Ok(error) if matches!(&*error, crate::Error::Io { cause, .. } if cause.kind() == ErrorKind::NotFound) => {
            Failure::new(FailureKind::NoStore, error.to_string())
        }
        Ok(error) => Failure::from(*error),
        Err(error) => match bucket::kind_of(&error.to_string()) {
            FailureKind::Other if bucket::is_outage(&*error) => Failure::new(FailureKind::Outage, error.to_string()),
            kind => Failure::new(kind, error.to_string()),
        },
    }
}

pub fn cut_short(path: &str) -> AnyError {
    format!("the put of {path} was confirmed, but not all of it is there").into()
}

/// A file in a listing.
pub struct Listed {
    pub name: String,
    pub bytes: u64,
}

/// A failure that no retry can mend.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unsuitable(pub String);

/// The outcome of a put-if-absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Created {
    Yes,
    /// The name was filled, perhaps by an earlier copy of this request, or another request for it was under way.
    Refused,
}

/// Paths are relative to the store. Whatever a method reports as written or found is durable.
pub enum Backend {
    Directory(Directory),
    Bucket(Bucket),
}

impl Backend {
    pub async fn create_folders(&self) -> Answer<()> {
        match self {
            Self::Directory(directory) => directory.create_folders().await,
            Self::Bucket(_) => Ok(()),
        }
    }

    /// Fails with [`Unsuitable`] if what is deleted would go on taking room.
    pub async fn check_deletion(&self) -> Answer<()> {
        match self {
            Self::Directory(_) => Ok(()),
            Self::Bucket(bucket) => bucket.check_deletion().await,
        }
    }

    /// Replaces the file whole or not at all.
    pub async fn put(&self, path: &str, parts: Vec<Bytes>) -> Answer<()> {
        match self {
            Self::Directory(directory) => directory.put(path, parts).await,
            Self::Bucket(bucket) => bucket.put(path, parts).await,
        }
    }

    pub async fn create(&self, path: &str, bytes: Bytes) -> Answer<Created> {
        match self {
            Self::Directory(directory) => directory.create(path, bytes).await,
            Self::Bucket(bucket) => bucket.create(path, bytes).await,
        }
    }

    /// `None` means that the folder is there and the file isn't. A range may come back short.
    pub async fn get(&self, path: &str, range: Option<Range<u64>>) -> Answer<Option<Bytes>> {
        match self {
            Self::Directory(directory) => directory.get(path, range).await,
            Self::Bucket(bucket) => bucket.get(path, range).await,
        }
    }

    /// Whether the file is there, with exactly these bytes.
    pub async fn has(&self, path: &str, expected: Expected) -> Answer<bool> {
        match self {
            Self::Directory(directory) => directory.has(path, expected).await,
            Self::Bucket(bucket) => bucket.has(path, expected).await,
        }
    }

    /// The size of a file. `None` means that the folder is there and the file isn't.
    pub async fn size(&self, path: &str) -> Answer<Option<u64>> {
        match self {
            Self::Directory(directory) => directory.size(path).await,
            Self::Bucket(bucket) => bucket.size(path).await,
        }
    }

    /// `None` if the folder, or the bucket, doesn't exist.
    pub async fn list(&self, folder: &'static str) -> Answer<Option<Vec<Listed>>> {
        match self {
            Self::Directory(directory) => directory.list(folder).await,
            Self::Bucket(bucket) => bucket.list(folder).await,
        }
    }

    /// Makes one more folder in a store that exists.
    pub async fn add_folder(&self, folder: &'static str) -> Answer<()> {
        match self {
            Self::Directory(directory) => directory.add_folder(folder).await,
            Self::Bucket(_) => Ok(()),
        }
    }

    /// `None` if that can't be known.
    pub async fn free_bytes(&self) -> Answer<Option<u64>> {
        match self {
            Self::Directory(directory) => directory.free_bytes().await,
            Self::Bucket(_) => Ok(None),
        }
    }

    /// Deletes the unfinished puts of data that nobody has written to for so long. A bucket keeps none.
    pub async fn delete_drafts(&self, idle: Duration) -> Answer<()> {
        match self {
            Self::Directory(directory) => directory.delete_drafts(idle).await,
            Self::Bucket(_) => Ok(()),
        }
    }

    /// A name that is not there counts as deleted.
    pub async fn delete(&self, folder: &'static str, names: Vec<String>) -> Answer<()> {
        match self {
            _ if names.is_empty() => Ok(()),
            Self::Directory(directory) => directory.delete(folder, names).await,
            Self::Bucket(bucket) => bucket.delete(folder, names).await,
        }
    }

    /// A directory keeps a record that `is_foreign` by now. A bucket can't check and delete in one request.
    pub async fn delete_records(
        &self,
        names: Vec<String>,
        is_foreign: impl Fn(&[u8]) -> bool + Send + 'static,
    ) -> Answer<()> {
        match self {
            Self::Directory(directory) if !names.is_empty() => directory.delete_records(names, is_foreign).await,
            _ => self.delete(super::name::RECORDS, names).await,
        }
    }
}
