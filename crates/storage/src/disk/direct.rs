//! Writes that go round the page cache, which for a write that is synced at once only adds work.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, fcntl_setfl};

use super::segment::PAGE;

/// The most that is handed to the device at once. Memory is only used as far as batches reach.
const CAPACITY: usize = 4 << 20;

/// Asks for direct writes to `file`. A file system that has none is written through the cache.
pub fn enable(file: &File) {
    let _ = fcntl_setfl(file, OFlags::DIRECT);
}

/// Memory that starts on a page boundary, as direct writes need.
pub struct Buffer(Vec<u8>);

impl Buffer {
    pub fn new() -> Self {
        Self(vec![0; CAPACITY + PAGE as usize])
    }

    /// A writer to `file` from `offset` on. The offset, and the length at each flush, must be whole pages.
    pub fn writer<'a>(&'a mut self, file: &'a File, offset: u64) -> impl Write + 'a {
        let start = self.0.as_ptr().addr().wrapping_neg() % PAGE as usize;
        Writer { file, offset, buffer: &mut self.0[start..][..CAPACITY], filled: 0 }
    }
}

struct Writer<'a> {
    file: &'a File,
    offset: u64,
    buffer: &'a mut [u8],
    filled: usize,
}

impl Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.filled == CAPACITY {
            self.flush()?;
        }
        let taken = (&mut self.buffer[self.filled..]).write(bytes)?;
        self.filled += taken;
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        let write = || self.file.write_all_at(&self.buffer[..self.filled], self.offset);
        match write() {
            // The device wants more alignment than a page.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                fcntl_setfl(self.file, OFlags::empty())?;
                write()?;
            }
            other => other?,
        }
        self.offset += std::mem::take(&mut self.filled) as u64;
        Ok(())
    }
}
