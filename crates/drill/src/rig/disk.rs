//! One machine's disk: a plain directory, or a volume where the workload has faults that need one.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use super::copy::{mirror, remove};
use super::volume::Volume;
use crate::plan::Turn;

/// File times advance only with the kernel's tick.
const TICK: Duration = Duration::from_millis(20);

pub struct Disk {
    root: PathBuf,
    volume: Option<Volume>,
    full: bool,
}

impl Disk {
    /// Keeps what an earlier start of the drill left at `root`.
    pub fn open(root: PathBuf, volume_bytes: Option<u64>) -> io::Result<Self> {
        let volume = volume_bytes.map(|bytes| Volume::open(&root, bytes)).transpose()?;
        let disk = Self { root, volume, full: false };
        fs::create_dir_all(disk.contents())?;
        // Else a power loss could take the directory itself, with all that was synced inside it.
        for folder in disk.root.ancestors().take(2) {
            File::open(folder)?.sync_all()?;
        }
        Ok(disk)
    }

    /// Where the machine's programs keep their data.
    pub fn contents(&self) -> PathBuf {
        self.root.join("disk")
    }

    fn volume(&self) -> io::Result<&Volume> {
        self.volume.as_ref().ok_or_else(|| io::Error::other("its disk is no volume"))
    }

    /// `kill` runs once no write can land any more.
    pub fn lose_power(&mut self, kill: impl FnOnce()) -> io::Result<()> {
        self.volume()?.cut_power()?;
        kill();
        self.volume.as_mut().map_or(Ok(()), Volume::restore_power)?;
        self.volume()?.set_full(self.full)
    }

    pub fn set_full(&mut self, full: bool) -> io::Result<()> {
        self.full = full;
        self.volume()?.set_full(full)
    }

    pub fn is_full(&self) -> bool {
        self.full
    }

    fn memory(&self, turn: Turn) -> PathBuf {
        self.root.with_extension(format!("before-{turn}"))
    }

    /// Copies the disk while it is in use, and then calls `hold_still` and copies what changed meanwhile.
    pub fn remember(&self, turn: Turn, hold_still: impl FnOnce()) -> io::Result<()> {
        let (began, timer) = (SystemTime::now(), Instant::now());
        mirror(&self.contents(), &self.memory(turn), SystemTime::UNIX_EPOCH)?;
        hold_still();
        // Files are stamped with the time of day, which may have been set back meanwhile.
        let began = began.min(SystemTime::now() - timer.elapsed());
        mirror(&self.contents(), &self.memory(turn), began - TICK)
    }

    /// With no copy, the disk is younger than the age asked for, and held nothing then.
    pub fn rewind(&self, turn: Turn) -> io::Result<()> {
        fs::create_dir_all(self.memory(turn))?;
        mirror(&self.memory(turn), &self.contents(), SystemTime::UNIX_EPOCH)?;
        // What was on the disk long ago is no write of ours for a later power loss to undo.
        if self.volume.is_some() {
            rustix::fs::syncfs(File::open(&self.root)?)?;
        }
        Ok(())
    }

    pub fn forget(&self, turn: Turn) -> io::Result<()> {
        remove(&self.memory(turn))
    }

    pub fn destroy(self) -> io::Result<()> {
        self.volume.map_or_else(|| remove(&self.root), Volume::destroy)
    }
}
