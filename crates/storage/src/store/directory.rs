//! A store in a shared directory.
//!
//! This is not `object_store`'s local backend, which takes a directory that has gone (an unmounted share) for an empty
//! one, and makes it anew on the next put. Here that is an outage.
//!
//! A file is written as a draft, and gets its name only once it is synced. So whatever is listed is whole, even after a
//! power loss.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rustix::fs::{Advice, AtFlags, Mode, OFlags};
use tokio::sync::Semaphore;
use url::Url;

use super::backend::{Answer, Created, Listed, Unsuitable};
use super::chunks::{self, Chunks};
use super::name::{DATA, RECORDS};
use super::progress::Progress;
use super::read_back::Expected;
use crate::error::{Doing, Error, Result};
use crate::{files, unblock};

/// A call to a hung file server can't be cancelled, so retries must not take every blocking thread of the process.
const MAX_THREADS: usize = 64;
/// One thread deletes more slowly than a host's many puts write, so a large job would never get its room back.
/// See journal/bugs/directory-deletes-on-one-thread.md.
const MOST_DELETERS: usize = 32;
const LEAST_FILES_PER_DELETER: usize = 16;
const DRAFT_PREFIX: &str = "draft-";
/// A draft that nobody has written to for this long is deleted even if room is not short. If its writer was only paused, that write fails.
const DRAFT_LIFETIME: Duration = Duration::from_secs(600);
/// A file beside the folders, whose contents change before any record is deleted. See [`list_records`].
const DELETION_MARK: &str = "last-deletion";
/// A listing that overlaps a deletion is repeated up to this many times.
const LISTING_TRIES: usize = 32;

pub struct Directory {
    root: PathBuf,
    delay: Duration,
    threads: Arc<Semaphore>,
    chunks: Chunks,
}

impl Directory {
    pub fn new(root: PathBuf, delay: Duration) -> Self {
        Self { root, delay, threads: Arc::new(Semaphore::new(MAX_THREADS)), chunks: Chunks::new() }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub async fn create_folders(&self) -> Answer<()> {
        // The records' folder comes last, since it is the one that says that the store exists.
        let create = |root: &Path| {
            let folders = || [DATA, RECORDS].iter().try_for_each(|name| files::create_dir(&root.join(name)));
            Ok(files::create_private_dir(root).and_then(|()| folders()))
        };
        self.run(create).await?.map_err(unsuitable_if_lasting)
    }

    /// It fails if the store's own directory is not there, since that may be a share that is not mounted.
    pub async fn add_folder(&self, folder: &'static str) -> Answer<()> {
        self.run(move |root| match fs::create_dir(root.join(folder)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            other => other.doing("create", &root.join(folder)),
        })
        .await
    }

    /// Some file systems in user space say that they have no blocks at all.
    pub async fn free_bytes(&self) -> Answer<Option<u64>> {
        self.run(|root| {
            let dir = root.join(DATA);
            let space = rustix::fs::statvfs(&dir).map_err(io::Error::from).doing("measure", &dir)?;
            // Reserved blocks don't count even for root. They may be another user's, and the system needs them.
            Ok((space.f_blocks > 0).then(|| space.f_bavail.saturating_mul(space.f_frsize)))
        })
        .await
    }

    pub async fn put(&self, path: &str, parts: Vec<Bytes>) -> Answer<()> {
        let (path, chunks, progress) = (self.root.join(path), self.chunks.clone(), Progress::current());
        self.run(move |_| {
            let write = |file: &mut File| chunks.write_synced(file, &parts, progress.as_ref());
            publish(&path, write, |draft| fs::rename(draft, &path)).doing("write", &path)?;
            files::sync_dir(folder_of(&path))
        })
        .await
    }

    pub async fn create(&self, path: &str, bytes: Bytes) -> Answer<Created> {
        let (path, progress) = (self.root.join(path), Progress::current());
        let create = move |_: &Path| {
            // Each of the two syncs gets the whole limit on silence, and that limit grows if it is too short.
            let note_progress = || progress.iter().for_each(|progress| progress.moved(0));
            let write = |file: &mut File| {
                note_progress();
                write_synced(file, &bytes).inspect(|()| note_progress())
            };
            let created = match publish(&path, write, |draft| fs::hard_link(draft, &path)) {
                Ok(()) => Created::Yes,
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Created::Refused,
                Err(error) => return Err(error).doing("link", &path),
            };
            // Also when refused: whoever filled the name may have died before its own sync.
            files::sync_dir(folder_of(&path))?;
            Ok(created)
        };
        self.run(move |root| Ok(create(root))).await?.map_err(unsuitable_if_lasting)
    }

    pub async fn size(&self, path: &str) -> Answer<Option<u64>> {
        let path = self.root.join(path);
        self.run(move |_| match fs::metadata(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound && folder_of(&path).is_dir() => Ok(None),
            other => Ok(Some(other.doing("look up", &path)?.len())),
        })
        .await
    }

    pub async fn get(&self, path: &str, range: Option<Range<u64>>) -> Answer<Option<Bytes>> {
        let (path, progress) = (self.root.join(path), Progress::current());
        self.run(move |root| {
            let folder = folder_of(&path);
            let bytes = match read(&path, range.unwrap_or(0..u64::MAX), progress.as_ref()) {
                Err(error) if error.kind() == ErrorKind::NotFound && folder.is_dir() => return Ok(None),
                other => other.doing("read", &path)?,
            };
            // The reader is about to rely on a record whose writer may have died between its link and its sync.
            if folder == root.join(RECORDS) {
                sync_if_writable(folder)?;
            }
            Ok(Some(bytes.into()))
        })
        .await
    }

    pub async fn has(&self, path: &str, mut expected: Expected) -> Answer<bool> {
        let (path, progress) = (self.root.join(path), Progress::current());
        self.run(move |_| {
            let file = match files::open(File::options().read(true), &path) {
                Err(error) if error.kind() == ErrorKind::NotFound && folder_of(&path).is_dir() => return Ok(false),
                other => other.doing("read", &path)?,
            };
            // This machine's cache has what was written, and not what the share has kept.
            rustix::fs::fadvise(&file, 0, None, Advice::DontNeed).map_err(io::Error::from).doing("read", &path)?;
            chunks::read(file, &mut expected, progress.as_ref()).doing("read", &path)?;
            Ok(expected.is_met())
        })
        .await
    }

    pub async fn list(&self, folder: &'static str) -> Answer<Option<Vec<Listed>>> {
        let progress = Progress::current();
        self.run(move |root| {
            let dir = root.join(folder);
            if !dir.try_exists().doing("list", &dir)? {
                return Ok(None);
            }
            let names =
                if folder == RECORDS { list_records(root, || files::names(&dir))? } else { files::names(&dir)? };
            // A writer may have died before its sync, and the caller is about to rely on that file.
            sync_if_writable(&dir)?;
            delete_old_drafts(&dir, &names, DRAFT_LIFETIME);
            delete_old_drafts(root, &files::names(root).unwrap_or_default(), DRAFT_LIFETIME);
            with_sizes(&dir, names, progress.as_ref()).map(Some)
        })
        .await
    }

    pub async fn delete_drafts(&self, idle: Duration) -> Answer<()> {
        self.run(move |root| {
            let dir = root.join(DATA);
            files::names(&dir).map(|names| delete_old_drafts(&dir, &names, idle))
        })
        .await
    }

    /// Each file counts as progress, so that a long deletion is neither doubled nor given up.
    pub async fn delete(&self, folder: &'static str, names: Vec<String>) -> Answer<()> {
        let progress = Progress::current();
        self.run(move |root| {
            let dir = root.join(folder);
            fs::metadata(&dir).doing("open", &dir)?;
            delete_side_by_side(&dir, &names, progress.as_ref(), |name| fs::remove_file(dir.join(name)))
        })
        .await
    }

    /// Another job's share may have been mounted here since the caller read these records. So each is read again, and deleted
    /// through the same open folder, which a later mount doesn't change.
    pub async fn delete_records(
        &self,
        names: Vec<String>,
        is_foreign: impl Fn(&[u8]) -> bool + Send + 'static,
    ) -> Answer<()> {
        let progress = Progress::current();
        self.run(move |root| {
            let dir = root.join(RECORDS);
            fs::metadata(&dir).doing("open", &dir)?;
            mark_deletion(root)?;
            let folder = files::open(File::options().read(true), &dir).doing("open", &dir)?;
            delete_each(&dir, &names, progress.as_ref(), |name| delete_unless(&folder, name, &is_foreign))
        })
        .await
    }

    async fn run<T: Send + 'static>(&self, work: impl FnOnce(&Path) -> Result<T> + Send + 'static) -> Answer<T> {
        if !self.delay.is_zero() {
            tokio::time::sleep(self.delay).await;
        }
        let thread = self.threads.clone().acquire_owned().await?;
        let root = self.root.clone();
        let work = move || {
            let _held = thread;
            work(&root)
        };
        Ok(unblock(work).await?)
    }
}

/// Tries every name, and returns the first error. A file that stays is the oldest of the next deletion too, so stopping at it
/// would keep all later ones for good.
fn delete_each(
    dir: &Path,
    names: &[String],
    progress: Option<&Progress>,
    delete: impl Fn(&str) -> io::Result<()>,
) -> Result<()> {
    let mut outcome = Ok(());
    for name in names {
        chunks::report(progress, 0).doing("delete", &dir.join(name))?;
        match delete(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            other => outcome = outcome.and(other.doing("delete", &dir.join(name))),
        }
    }
    outcome
}

/// As [`delete_each`], on several threads if there are many names.
fn delete_side_by_side(
    dir: &Path,
    names: &[String],
    progress: Option<&Progress>,
    delete: impl Fn(&str) -> io::Result<()> + Sync,
) -> Result<()> {
    let mut shares = names.chunks(names.len().div_ceil(MOST_DELETERS).max(LEAST_FILES_PER_DELETER));
    let (own, delete_share) = (shares.next().unwrap_or_default(), |share| delete_each(dir, share, progress, &delete));
    std::thread::scope(|scope| {
        let start = |share| std::thread::Builder::new().spawn_scoped(scope, move || delete_share(share)).or(Err(share));
        let threads = Vec::from_iter(shares.map(start));
        let mut outcome = delete_share(own);
        for thread in threads {
            outcome = outcome.and(thread.map_or_else(delete_share, |it| it.join().expect("a deletion doesn't panic")));
        }
        outcome
    })
}

fn delete_unless(folder: &File, name: &str, must_stay: impl Fn(&[u8]) -> bool) -> io::Result<()> {
    let file = rustix::fs::openat(folder, name, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
    let mut bytes = Vec::new();
    files::refuse_pipe(file.into())?.read_to_end(&mut bytes)?;
    if !must_stay(&bytes) {
        rustix::fs::unlinkat(folder, name, AtFlags::empty())?;
    }
    Ok(())
}

/// A file that has been deleted since it was listed is kept, with no bytes. [`list_records`] relies on that.
fn with_sizes(dir: &Path, names: Vec<String>, progress: Option<&Progress>) -> Result<Vec<Listed>> {
    let look_up = |name: &str| chunks::report(progress, 0).and_then(|()| fs::symlink_metadata(dir.join(name)));
    let listed = |name: String| match look_up(&name) {
        Ok(metadata) if metadata.is_file() => Ok(Listed { name, bytes: metadata.len() }),
        // The size of a link is not that of its target, so it must not pass for an object that is cut short.
        Ok(_) => Ok(Listed { name, bytes: u64::MAX }),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Listed { name, bytes: 0 }),
        Err(error) => Err(error).doing("list", dir),
    };
    names.into_iter().map(listed).collect()
}

/// Lists the records so that the newest one can't be missed.
///
/// A directory is read in no order, and only names that exist throughout are sure to be seen. So a slow reader could
/// miss both the newest record, which is deleted meanwhile, and all its successors. But a deletion of that record can
/// only begin once it has a successor, which is after the listing began, and every deletion first changes the mark. So a
/// listing across which the mark stood still has that record.
fn list_records(root: &Path, mut list: impl FnMut() -> Result<Vec<String>>) -> Result<Vec<String>> {
    let path = root.join(DELETION_MARK);
    let read_mark = || match read(&path, 0..u64::MAX, None) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        other => other.doing("read", &path),
    };
    for _ in 0..LISTING_TRIES {
        let before = read_mark()?;
        let names = list()?;
        if read_mark()? == before {
            return Ok(names);
        }
    }
    Err(io::Error::other("records were deleted during every try")).doing("list", &root.join(RECORDS))
}

/// The mark is random, so that a deleter that was paused can't put back one that a reader has seen.
fn mark_deletion(root: &Path) -> Result<()> {
    let path = root.join(DELETION_MARK);
    let mark = format!("{:016x}\n", files::random());
    publish(&path, |file| write_synced(file, mark.as_bytes()), |draft| fs::rename(draft, &path)).doing("write", &path)
}

/// Writes and syncs a draft beside `path`, and has `give_name` link or rename it.
fn publish(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
    give_name: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let draft = path.with_file_name(format!("{DRAFT_PREFIX}{:016x}", files::random()));
    let mut file = File::create_new(&draft)?;
    let written = write(&mut file);
    // NFS would keep an open file under another name.
    drop(file);
    let named = written.and_then(|()| give_name(&draft));
    // If it stays, a later listing deletes it.
    let _ = fs::remove_file(&draft);
    named
}

fn write_synced(file: &mut File, bytes: &[u8]) -> io::Result<()> {
    file.write_all(bytes)?;
    file.sync_data()
}

fn delete_old_drafts(dir: &Path, names: &[String], idle: Duration) {
    let is_draft = |name: &&String| {
        name.strip_prefix(DRAFT_PREFIX).is_some_and(|id| id.len() == 16 && id.bytes().all(|c| c.is_ascii_hexdigit()))
    };
    let drafts: Vec<_> = names.iter().filter(is_draft).map(|name| dir.join(name)).collect();
    if drafts.is_empty() {
        return;
    }
    let Ok(now) = time_of_share(dir) else { return };
    for path in drafts {
        let modified = fs::metadata(&path).and_then(|metadata| metadata.modified());
        if modified.is_ok_and(|at| now.duration_since(at).is_ok_and(|age| age > idle)) {
            // If it stays, the next listing tries again.
            let _ = fs::remove_file(&path);
        }
    }
}

/// The file server sets the times of files, and its clock may differ from ours. An empty file fits in a full share.
fn time_of_share(dir: &Path) -> io::Result<SystemTime> {
    let probe = dir.join(format!("{DRAFT_PREFIX}{:016x}", files::random()));
    let time = File::create_new(&probe)?.metadata().and_then(|metadata| metadata.modified());
    // If it stays, a later listing deletes it.
    let _ = fs::remove_file(&probe);
    time
}

/// As much of `range` as the file has.
fn read(path: &Path, range: Range<u64>, progress: Option<&Progress>) -> io::Result<Vec<u8>> {
    let mut file = files::open(File::options().read(true), path)?;
    let len = file.metadata()?.len().min(range.end).saturating_sub(range.start);
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(len as usize)?;
    file.seek(SeekFrom::Start(range.start))?;
    chunks::read(file.take(len), &mut bytes, progress)?;
    Ok(bytes)
}

/// `instep export` may read a share that is mounted read-only.
fn sync_if_writable(dir: &Path) -> Result<()> {
    match files::sync_dir(dir) {
        Err(Error::Io { cause, .. }) if cause.kind() == ErrorKind::ReadOnlyFilesystem => Ok(()),
        other => other,
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// A file system without hard links refuses them as not permitted or as not supported.
fn unsuitable_if_lasting(error: Error) -> Box<dyn std::error::Error + Send + Sync> {
    use ErrorKind::{AlreadyExists, NotADirectory, PermissionDenied, Unsupported};
    match &error {
        Error::Io { cause, .. }
            if matches!(cause.kind(), AlreadyExists | NotADirectory | PermissionDenied | Unsupported) =>
        {
            Unsuitable(error.to_string()).into()
        }
        _ => error.into(),
    }
}

/// The `delay_ms` option of `url`.
pub fn delay(url: &Url) -> Result<Duration, String> {
    url.query_pairs().try_fold(Duration::ZERO, |_, (option, value)| match (&*option, value.parse()) {
        ("delay_ms", Ok(ms)) => Ok(Duration::from_millis(ms)),
        _ => Err(format!("{option}={value} is not understood; the only option is delay_ms, a whole number")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn listing_and_deleting_are_seen_to_move_and_stop_when_they_are_given_up() {
        use instep_protocol::transfer::{Kind, Timing};

        let root = tempfile::tempdir().unwrap();
        let directory = Directory::new(root.path().into(), Duration::ZERO);
        directory.create_folders().await.unwrap();
        ["a", "b"].iter().for_each(|name| fs::write(root.path().join(DATA).join(name), "").unwrap());
        let origin = tokio::time::Instant::now() - Duration::from_secs(1);
        let begin = || Progress::new(Timing::new(Kind::Upkeep).begin(Duration::ZERO), origin, None);

        let (listing, deletion) = (begin(), begin());
        listing.scope(directory.list(DATA)).await.unwrap();
        deletion.scope(directory.delete(DATA, vec!["a".into()])).await.unwrap();
        for progress in [&listing, &deletion] {
            assert!(progress.transfer().stalls_at() > begin().transfer().stalls_at());
        }
        deletion.end();
        assert!(deletion.scope(directory.delete(DATA, vec!["b".into()])).await.is_err());
        assert_eq!(files::names(&root.path().join(DATA)).unwrap(), ["b"]);
    }

    #[test]
    fn many_files_are_deleted_side_by_side_and_one_that_stays_keeps_no_other() {
        let names = Vec::from_iter((0..1_000).map(|number| number.to_string()));
        let threads = std::sync::Mutex::new(Vec::new());
        let outcome = delete_side_by_side(Path::new("data"), &names, None, |name| {
            crate::lock(&threads).push(std::thread::current().id());
            if name == "500" { Err(ErrorKind::PermissionDenied.into()) } else { Ok(()) }
        });
        assert!(outcome.unwrap_err().to_string().contains("data/500"));
        let threads = threads.into_inner().unwrap();
        assert_eq!(threads.len(), names.len());
        assert_eq!(std::collections::HashSet::<_>::from_iter(threads).len(), MOST_DELETERS);
    }

    /// Otherwise both of its syncs must fit in one limit, which never grows.
    #[tokio::test]
    async fn creating_a_record_is_seen_to_move() {
        use instep_protocol::transfer::{Kind, Timing};

        let root = tempfile::tempdir().unwrap();
        let directory = Directory::new(root.path().into(), Duration::ZERO);
        directory.create_folders().await.unwrap();
        let origin = tokio::time::Instant::now() - Duration::from_secs(1);
        let progress = Progress::new(Timing::new(Kind::put(1)).begin(Duration::ZERO), origin, None);
        let at_first = progress.transfer().stalls_at();
        progress.scope(directory.create(&format!("{RECORDS}/1"), vec![1].into())).await.unwrap();
        assert!(progress.transfer().stalls_at() > at_first);
    }

    /// The reader is paused in the middle of each of its first listings. Meanwhile the newest record, which it has yet
    /// to reach, is replaced by one in the part of the directory that it has passed.
    #[test]
    fn a_listing_that_was_paused_across_a_deletion_is_not_believed() {
        let root = tempfile::tempdir().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let directory = Directory::new(root.path().into(), Duration::ZERO);
        let create =
            |name: u64| runtime.block_on(directory.create(&format!("{RECORDS}/{name}"), Bytes::new())).unwrap();
        runtime.block_on(directory.create_folders()).unwrap();
        create(1);
        let mut newest = 1;
        let names = list_records(root.path(), || {
            if newest == 4 {
                return files::names(&root.path().join(RECORDS));
            }
            create(newest + 1);
            runtime.block_on(directory.delete_records(vec![newest.to_string()], |_| false)).unwrap();
            newest += 1;
            Ok(Vec::new())
        });
        assert_eq!(names.unwrap(), ["4"]);
    }
}
