//! Makes the drill's folders ready, and keeps what is left in them small.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use instep_workload::clock;
use instep_workload::events::{EVENTS_FILE, HISTORIES, WORKLOAD_FILE};

use crate::layout::{LOGS, Layout};

/// In both folders. It marks them as a drill's, and on many machines says which drill's.
const MARK: &str = ".drill";
const OURS: [&str; 6] = [EVENTS_FILE, WORKLOAD_FILE, HISTORIES, LOGS, "report.json", "report.html"];
/// In `--out`, on many machines. It has the drill's identity, the machine's boot id, and the offset of the drill's clock.
const CLOCK: &str = ".drill-clock";
/// For the janitor of a drill that has just been killed.
const LOCK_PATIENCE: Duration = Duration::from_secs(10);
/// All machines' logs together. They must fit through a small pipe, beside the histories.
const LOG_BUDGET: u64 = 8 << 20;

pub struct Claim {
    /// Of `--out` and of the disks. They are held for as long as the folders are in use.
    pub locks: [File; 2],
    /// This very drill has run here before.
    pub resumed: bool,
}

/// Clears out an earlier drill, unless it has the same `identity`.
pub fn claim(layout: &Layout, identity: Option<&str>, workload: &str) -> io::Result<Claim> {
    let out = &layout.out;
    fs::create_dir_all(out)?;
    if let Some(name) = OURS.iter().find(|name| !out.join(MARK).exists() && out.join(name).symlink_metadata().is_ok()) {
        return Err(io::Error::other(format!("it has a `{name}` that no drill made\nhint: give --out a new folder")));
    }
    let out_lock = lock(File::options().create(true).append(true).open(out.join(MARK))?)?;
    let data_lock = lock_folder(&layout.data)
        .map_err(|error| io::Error::other(format!("its disks would be in {}: {error}", layout.data.display())))?;
    let is_same =
        |folder: &Path| identity.is_some() && fs::read_to_string(folder.join(MARK)).ok().as_deref() == identity;
    let resumed = is_same(out) || is_same(&layout.data);
    let stale = OURS.iter().map(|name| out.join(name)).filter(|_| !is_same(out));
    // The folder itself stays, since it carries the lock.
    let mut disks = Vec::new();
    if !is_same(&layout.data) {
        disks = fs::read_dir(&layout.data)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    }
    for path in stale.chain(disks).filter(|path| path.exists()) {
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    for folder in [&out.join(HISTORIES), &out.join(LOGS)] {
        create_private(folder)?;
    }
    File::options().create(true).append(true).open(out.join(EVENTS_FILE))?;
    let identity = identity.unwrap_or_default();
    for (path, text) in
        [(out.join(WORKLOAD_FILE), workload), (out.join(MARK), identity), (layout.data.join(MARK), identity)]
    {
        // Without its mark, a machine that comes back from a power cut would clear out its own disks.
        if fs::read_to_string(&path).ok().as_deref() != Some(text) {
            fs::write(&path, text)?;
            path.ancestors().take(3).try_for_each(|path| File::open(path)?.sync_all())?;
        }
    }
    Ok(Claim { locks: [out_lock, data_lock], resumed })
}

/// If this very drill has run here since the machine was started, goes on with the clock that it had.
pub fn resume_clock(out: &Path, identity: &str) {
    let saved = fs::read_to_string(out.join(CLOCK)).unwrap_or_default();
    if let Some(offset_us) = clock_heading(identity).and_then(|heading| saved.strip_prefix(&heading)?.parse().ok()) {
        clock::adopt_offset(offset_us);
    }
}

/// For [`resume_clock`].
pub fn save_clock(out: &Path, identity: &str) -> io::Result<()> {
    let Some(heading) = clock_heading(identity) else { return Ok(()) };
    fs::write(out.join(CLOCK), format!("{heading}{}", clock::offset_us()))
}

fn clock_heading(identity: &str) -> Option<String> {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{identity}{boot_id}"))
}

/// The disks have the model, the histories its losses, and the logs the way to the store.
fn create_private(folder: &Path) -> io::Result<()> {
    instep_storage::create_private_dir(folder).map_err(io::Error::other)
}

/// Creates the folder and locks it. The drill that had it before may remove it while this waits.
fn lock_folder(path: &Path) -> io::Result<File> {
    loop {
        create_private(path)?;
        let folder = lock(File::open(path)?)?;
        let locked = folder.metadata()?.ino();
        if fs::metadata(path).is_ok_and(|named| named.ino() == locked) {
            return Ok(folder);
        }
    }
}

fn lock(file: File) -> io::Result<File> {
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(50)),
            Err(TryLockError::WouldBlock) => return Err(io::Error::other("another drill is using it")),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
}

/// Cuts the middle out of logs that are over this machine's share of the budget.
pub fn trim_logs(layout: &Layout) -> io::Result<()> {
    let logs: Vec<_> = fs::read_dir(layout.out.join(LOGS))?.collect::<io::Result<_>>()?;
    let half = LOG_BUDGET / u64::from(layout.place().1) / logs.len().max(1) as u64 / 2;
    for log in logs {
        let mut file = File::options().read(true).write(true).open(log.path())?;
        if file.metadata()?.len() > 2 * half {
            let mut tail = b"\n[...]\n".to_vec();
            file.seek(SeekFrom::End(-(half as i64)))?;
            file.read_to_end(&mut tail)?;
            file.set_len(half)?;
            file.seek(SeekFrom::End(0))?;
            file.write_all(&tail)?;
        }
    }
    Ok(())
}
