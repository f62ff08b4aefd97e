//! One value on a host's disk, such as its newest commit record, in two slot files that are overwritten in turn.
//!
//! Writing in place needs no free space, and a torn write leaves the other slot. A slot holds its value twice, each copy
//! starting on a page, so that one flipped bit doesn't pass for a torn write and bring the older value back. The copy
//! with the highest write count wins.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use instep_protocol::format::{Format, Saved};
use rustix::fs::OFlags;

use super::reader::SkippingReader;
use super::segment::PAGE;
use crate::envelope::{self, Contents};
use crate::error::{Doing, Error, Result};
use crate::files;
use crate::locked_dir::LockedDir;

pub struct Slots<T> {
    dir: Arc<LockedDir>,
    slots: [Slot; 2],
    /// The highest write count that either slot may hold.
    writes: u64,
    /// The slot that doesn't hold the newest value.
    next: usize,
    /// A slot starts at this size, and is kept at least twice as large as its contents, so that a value can go on growing
    /// for a while after the disk has filled.
    min_bytes: u64,
    newest: Option<T>,
    is_newest_lost: bool,
}

struct Slot {
    name: String,
    /// Until it has been read, it may hold a higher write count than the one that we would use.
    is_read: bool,
    /// A copy of its value has been read, even if the rest of the file could not be.
    has_sound_copy: bool,
    /// Its name is synced.
    file: Option<File>,
}

impl Slot {
    /// After a failed read: whether the slot may hold a value that was not seen. Only a regular file can.
    fn may_hide_a_value(&self, dir: &LockedDir) -> bool {
        !self.has_sound_copy && dir.join(&self.name).metadata().map_or(true, |it| it.is_file() && it.len() > 0)
    }
}

impl<T: Clone + Saved> Slots<T> {
    /// Reads the files `NAME-0` and `NAME-1`. A reader leaves out a slot that it can't read. A host, which opens with `sync`,
    /// fails unless it can read one of that slot's copies, since it would otherwise offer an older value as its newest.
    pub fn load(dir: &Arc<LockedDir>, name: &str, min_bytes: u64, sync: bool) -> Result<Self> {
        let slots = [0, 1].map(|index| Slot {
            name: format!("{name}-{index}"),
            is_read: false,
            has_sound_copy: false,
            file: None,
        });
        let mut slots =
            Self { dir: dir.clone(), slots, writes: 0, next: 0, min_bytes, newest: None, is_newest_lost: false };
        for index in 0..2 {
            match slots.read(index, sync) {
                Ok(()) => {}
                Err(error @ Error::Version(_)) => return Err(error),
                Err(error) if sync && slots.slots[index].may_hide_a_value(dir) => return Err(error),
                Err(error) => tracing::warn!("{error}"),
            }
        }
        Ok(slots)
    }

    pub fn newest(&self) -> Option<T> {
        self.newest.clone()
    }

    fn read(&mut self, index: usize, sync: bool) -> Result<()> {
        let name = &self.slots[index].name;
        let (path, mut bytes) = (self.dir.join(name), Vec::new());
        // One copy of the value may be whole although another can't be read.
        let outcome = read_file(&self.dir, name, sync, &mut bytes);
        for start in (0..bytes.len()).step_by(PAGE as usize) {
            let contents = envelope::decode(&bytes[start..]);
            self.slots[index].has_sound_copy |= matches!(contents, Contents::Sound { .. });
            match contents {
                Contents::Sound { number, value } if number > self.writes => {
                    self.writes = number;
                    self.next = 1 - index;
                    self.newest = Some(value);
                }
                Contents::OtherVersion => return Err(Error::Version(self.dir.path().display().to_string())),
                Contents::Sound { .. } | Contents::Damaged => {}
            }
        }
        outcome.doing("read", &path)?;
        self.slots[index].is_read = true;
        Ok(())
    }

    /// Makes sure that both slots have been read, and are open for writing.
    pub fn prepare(&mut self) -> Result<()> {
        for index in 0..2 {
            if !self.slots[index].is_read {
                self.read(index, true)?;
            }
            let slot = &mut self.slots[index];
            slot.file.take_if(|_| self.dir.is_shared(&slot.name));
            if slot.file.is_none() {
                self.dir.unshare(&slot.name)?;
                let file = self.dir.open_file(&slot.name, OFlags::WRONLY | OFlags::CREATE);
                let file = file.doing("open", &self.dir.join(&slot.name))?;
                reserve(&file, self.min_bytes);
                self.dir.sync()?;
                slot.file = Some(file);
            }
        }
        Ok(())
    }

    /// Saves the newest value again if something else has deleted or emptied its file.
    pub fn restore(&mut self, format: Format) -> Result<()> {
        let is_lost = self.slots.each_ref().map(|slot| self.dir.known_size_of(&slot.name) == Some(0));
        for (slot, is_lost) in self.slots.iter_mut().zip(is_lost) {
            slot.file.take_if(|_| is_lost);
        }
        self.is_newest_lost |= is_lost[1 - self.next];
        match self.newest.as_ref().filter(|_| self.is_newest_lost).cloned() {
            Some(newest) => self.save(format, &newest),
            None => Ok(()),
        }
    }

    pub fn save(&mut self, format: Format, value: &T) -> Result<()> {
        self.prepare()?;
        let path = self.dir.join(&self.slots[self.next].name);
        // A write that fails may still land, so its count is never used again.
        let next = self.writes.checked_add(1).ok_or_else(|| io::Error::other("its write count is at the limit"));
        self.writes = next.doing("write", &path)?;
        let mut bytes = envelope::encode(format, self.writes, value);
        bytes.resize(bytes.len().next_multiple_of(PAGE as usize), 0);
        bytes.extend_from_within(..);

        let slot = &mut self.slots[self.next];
        let file = slot.file.take().expect("`prepare` has opened it");
        write_file(&file, &bytes).doing("write", &path)?;
        slot.file = Some(file);
        self.next = 1 - self.next;
        (self.newest, self.is_newest_lost) = (Some(value.clone()), false);
        Ok(())
    }
}

/// A slot that doesn't exist is empty.
fn read_file(dir: &LockedDir, name: &str, sync: bool, bytes: &mut Vec<u8>) -> io::Result<()> {
    let file = match dir.open_file(name, OFlags::RDONLY) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        other => other?,
    };
    // The last run may have died between a write and its sync, and the other slot is about to be overwritten.
    if sync && file.sync_data().is_err() {
        files::drop_cache(&file);
    }
    let mut reader = SkippingReader::new(&file)?;
    reader.read_to_end(bytes)?;
    reader.error.map_or(Ok(()), Err)
}

fn write_file(file: &File, bytes: &[u8]) -> io::Result<()> {
    file.write_all_at(bytes, 0)?;
    reserve(file, (2 * bytes.len() as u64).next_power_of_two());
    file.sync_data()?;
    files::check_not_deleted(&file.metadata()?)
}

/// Adds zeros for later values to overwrite. On a nearly full disk, the value matters and the zeros don't.
fn reserve(file: &File, wanted: u64) {
    if let Some(len) = file.metadata().ok().map(|metadata| metadata.len()).filter(|len| *len < wanted) {
        let _ = file.write_all_at(&vec![0; (wanted - len) as usize], len);
    }
}
