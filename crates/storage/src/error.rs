//! The one error type of this crate. Each message stands alone, since it ends up in `instep status`.

use std::io;
use std::path::{Path, PathBuf};

use instep_protocol::piece::PieceKey;
use instep_protocol::transfer::{Failure, FailureKind};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {action} {}: {cause}", path.display())]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} is in use by another process; give each host and each coordinator its own --dir", .0.display())]
    Locked(PathBuf),
    #[error("{} was opened for reading only", .0.display())]
    ReadOnly(PathBuf),
    #[error("{:?} {} of step {} is corrupt in {place}", key.kind, key.index, key.step)]
    Corrupt { key: PieceKey, place: String },
    /// A flag, a URL or a file that it names is wrong. Trying again won't help.
    #[error("{0}")]
    Config(String),
    #[error("the ledger in {} failed: {cause}", path.display())]
    Embedded { path: PathBuf, cause: String },
    #[error("etcd is unavailable: {0}")]
    Etcd(String),
    #[error(
        "etcd's quota is full. As root, run `etcdctl compact REVISION` with the revision from `etcdctl endpoint status -w \
         json`, then `etcdctl defrag --cluster` and `etcdctl alarm disarm`"
    )]
    EtcdFull,
    #[error("the store {url} is unavailable: {cause}")]
    Store { url: String, cause: Failure },
    #[error(
        "the store {url} lacks the leader's commit record {sequence}, so it is not the leader's store; is it mounted here?"
    )]
    OtherStore { url: String, sequence: u64 },
    #[error(
        "{0} was saved by another version of instep, in a format that this one can't read. It is left as it is\nhint: go on \
         with the version that saved it, or use that version's `instep export` and begin a new job from the file, with new \
         directories, a new store and a new --etcd-prefix"
    )]
    Version(String),
    #[error("{0} holds a fork that is not complete\nhint: run the same `instep fork` again")]
    UnfinishedFork(String),
    #[error("storage work was interrupted: {0}")]
    Interrupted(String),
}

impl Error {
    /// Whether the cause is a full disk or an exhausted quota.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let kind = match &error {
            Error::Store { cause, .. } => cause.kind,
            Error::Version(_) => FailureKind::OtherVersion,
            _ if error.is_disk_full() => FailureKind::Full,
            _ => FailureKind::Other,
        };
        Self::new(kind, error.to_string())
    }
}

/// Adds to an I/O error what was being done, and to which file.
pub(crate) trait Doing<T> {
    fn doing(self, action: &'static str, path: &Path) -> Result<T>;
}

impl<T> Doing<T> for io::Result<T> {
    fn doing(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Io { action, path: path.to_owned(), cause })
    }
}
