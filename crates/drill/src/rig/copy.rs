//! Copies a directory that is being written to, so that its writer need stand still for as little as possible.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{SeekFrom, seek};

/// Makes `to` the same as `from`. A file that `to` has, and that hasn't changed since `fresh_after`, is left alone.
pub fn mirror(from: &Path, to: &Path, fresh_after: SystemTime) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(to)? {
        let entry = entry?;
        if !from.join(entry.file_name()).exists() {
            remove(&entry.path())?;
        }
    }
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (source, copy) = (entry.path(), to.join(entry.file_name()));
        let outcome = entry.metadata().and_then(|about| match about.file_type() {
            kind if kind.is_dir() => mirror(&source, &copy, fresh_after),
            // A rename changes a file's status time but not its contents' time.
            kind if kind.is_file() && (changed(&about) >= fresh_after || !copy.exists()) => copy_data(&source, &copy),
            _ => Ok(()),
        });
        unless_gone(outcome)?;
    }
    Ok(())
}

pub fn remove(path: &Path) -> io::Result<()> {
    unless_gone(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })
}

fn unless_gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn changed(about: &fs::Metadata) -> SystemTime {
    use std::os::unix::fs::MetadataExt;
    SystemTime::UNIX_EPOCH + std::time::Duration::new(about.ctime() as u64, about.ctime_nsec() as u32)
}

/// Skips holes: etcd's log files are 64 MB of mostly nothing.
fn copy_data(source: &Path, copy: &Path) -> io::Result<()> {
    let (mut source, mut copy) = (File::open(source)?, File::create(copy)?);
    let mut end = 0;
    while let Ok(start) = seek(&source, SeekFrom::Data(end)) {
        end = seek(&source, SeekFrom::Hole(start))?;
        source.seek(io::SeekFrom::Start(start))?;
        copy.seek(io::SeekFrom::Start(start))?;
        io::copy(&mut (&source).take(end - start), &mut copy)?;
    }
    copy.set_len(source.metadata()?.len())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_second_pass_picks_up_what_changed_during_the_first() {
        let folder = tempfile::tempdir().unwrap();
        let (from, to) = (folder.path().join("from"), folder.path().join("to"));
        fs::create_dir_all(from.join("inner")).unwrap();
        fs::write(from.join("deleted"), b"soon").unwrap();
        let sparse = File::create(from.join("inner/sparse")).unwrap();
        sparse.set_len(3 << 20).unwrap();
        let began = SystemTime::now() - Duration::from_millis(20);
        mirror(&from, &to, SystemTime::UNIX_EPOCH).unwrap();

        sparse.write_all_at(b"late", 1 << 20).unwrap();
        fs::remove_file(from.join("deleted")).unwrap();
        mirror(&from, &to, began).unwrap();
        assert!(fs::read(to.join("inner/sparse")).unwrap() == fs::read(from.join("inner/sparse")).unwrap());
        assert!(!to.join("deleted").exists());
    }
}
