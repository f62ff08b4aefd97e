//! A host's disk whose reads fail with EIO. Each test runs itself again, with a library that makes one page unreadable.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use instep_protocol::Step;
use instep_storage::Disk;

use crate::disk::{assert_holds, write};
use crate::{files, record, shard};

const VARIABLE: &str = "BAD_PAGE";
/// Ten pieces of this size take more than one read of the scan.
const LEN: usize = 300_000;

/// The link that tells the library which page is bad.
struct BadPage(PathBuf);

impl BadPage {
    /// `None` in the outer run, after the inner one has passed.
    fn with_library() -> Option<Self> {
        if let Some(link) = std::env::var_os(VARIABLE) {
            return Some(Self(link.into()));
        }
        let dir = tempfile::tempdir().unwrap();
        let (source, library) = (dir.path().join("read_errors.c"), dir.path().join("read_errors.so"));
        std::fs::write(&source, include_str!("read_errors.c")).unwrap();
        assert!(
            Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source).status().unwrap().success()
        );
        let mut inner = Command::new(std::env::current_exe().unwrap());
        inner.args(["--exact", std::thread::current().name().unwrap()]);
        let run = inner.env("LD_PRELOAD", library).env(VARIABLE, dir.path().join("bad-page")).output().unwrap();
        let report = String::from_utf8_lossy(&run.stdout);
        assert!(run.status.success() && report.contains("1 passed"), "{report}");
        None
    }

    fn fail_once(&self, file: &Path, offset: usize) {
        self.set(file, offset, true);
    }

    fn fail_always(&self, file: &Path, offset: usize) {
        self.set(file, offset, false);
    }

    fn set(&self, file: &Path, offset: usize, is_transient: bool) {
        let text = format!("{} {} {}", file.metadata().unwrap().ino(), offset / 4096 * 4096, u8::from(is_transient));
        std::os::unix::fs::symlink(text, &self.0).unwrap();
    }

    fn mend(&self) {
        std::fs::remove_file(&self.0).unwrap();
    }
}

/// Returns the one file that has the shards of steps 0 to 9.
fn ten_shards(dir: &Path) -> PathBuf {
    let disk = Disk::open(dir).unwrap();
    (0..10).for_each(|step| write(&disk, step, LEN).unwrap());
    files(dir, "log-").remove(0)
}

#[test]
fn one_failed_read_hides_no_piece() {
    let Some(page) = BadPage::with_library() else { return };
    let dir = tempfile::tempdir().unwrap();
    page.fail_once(&ten_shards(dir.path()), LEN * 9 / 2);
    assert_holds(&Disk::open(dir.path()).unwrap(), 0..10, LEN);
    assert!(!page.0.is_symlink(), "no read has failed");
}

#[test]
fn a_bad_page_costs_only_the_piece_that_it_is_in() {
    let Some(page) = BadPage::with_library() else { return };
    let dir = tempfile::tempdir().unwrap();
    page.fail_always(&ten_shards(dir.path()), LEN * 9 / 2);
    let disk = Disk::open(dir.path()).unwrap();
    assert_holds(&disk, [0, 1, 2, 3, 5, 6, 7, 8, 9], LEN);
    assert!(disk.verify().error.is_some());
}

#[test]
fn a_file_with_an_unread_page_is_not_trimmed_and_its_piece_is_found_once_it_can_be_read() {
    let Some(page) = BadPage::with_library() else { return };
    let dir = tempfile::tempdir().unwrap();
    page.fail_always(&ten_shards(dir.path()), LEN * 19 / 2);
    let disk = Disk::open(dir.path()).unwrap();
    disk.trim(Step(9));
    assert_eq!(disk.read(shard(9)).unwrap(), None);

    page.mend();
    let deadline = Instant::now() + Duration::from_secs(120);
    while disk.read(shard(9)).unwrap().is_none() {
        assert!(files(dir.path(), "log-0000000000").len() == 1, "the file was emptied");
        assert!(Instant::now() < deadline, "the file was not read again");
        std::thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(disk.verify().error, None);
}

#[test]
fn a_failed_read_does_not_bring_an_older_commit_record_back() {
    let Some(page) = BadPage::with_library() else { return };
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    (1..=2).for_each(|sequence| disk.save_record(&record(sequence, 0)).unwrap());
    drop(disk);
    for fail in [BadPage::fail_once, BadPage::fail_always] {
        fail(&page, &dir.path().join("record-1"), 0);
        assert_eq!(Disk::open(dir.path()).unwrap().record(), Some(record(2, 0)));
    }
}
