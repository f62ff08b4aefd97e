//! Writes that go round the page cache, which for a write that is synced at once only adds work.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::time::Instant;

use instep_protocol::transfer::next_chunk;
use rustix::fs::{OFlags, fcntl_setfl};

use super::segment::PAGE;

/// The most that is handed to the device at once. Memory is only used as far as batches reach.
const CAPACITY: usize = 4 << 20;

/// Asks for direct writes to `file`. A file system that has none is written through the cache.
pub fn enable(file: &File) {
    let _ = fcntl_setfl(file, OFlags::DIRECT);
}

/// Memory that starts on a page boundary, as direct writes need.
pub struct Buffer {
    memory: Vec<u8>,
    /// How much is handed to the device at once. It is a whole number of pages, and less on a slow disk.
    chunk: usize,
}

impl Buffer {
    pub fn new() -> Self {
        Self { memory: vec![0; CAPACITY + PAGE as usize], chunk: CAPACITY }
    }

    /// A writer to `file` from `offset` on. The offset, and the length at each flush, must be whole pages.
    /// `meter` is told of the bytes as the device takes them.
    pub fn writer<'a>(&'a mut self, file: &'a File, offset: u64, meter: &'a dyn Fn(u64)) -> impl Write + 'a {
        let start = self.memory.as_ptr().addr().wrapping_neg() % PAGE as usize;
        Writer { file, offset, buffer: &mut self.memory[start..][..CAPACITY], filled: 0, chunk: &mut self.chunk, meter }
    }
}

struct Writer<'a> {
    file: &'a File,
    offset: u64,
    buffer: &'a mut [u8],
    filled: usize,
    chunk: &'a mut usize,
    meter: &'a dyn Fn(u64),
}

impl Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.filled == *self.chunk {
            self.flush()?;
        }
        let taken = (&mut self.buffer[self.filled..*self.chunk]).write(bytes)?;
        self.filled += taken;
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        let start = Instant::now();
        let write = || self.file.write_all_at(&self.buffer[..self.filled], self.offset);
        match write() {
            // The device wants more alignment than a page.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                fcntl_setfl(self.file, OFlags::empty())?;
                write()?;
            }
            other => other?,
        }
        (self.meter)(self.filled as u64);
        // A short write says little about how long a full one would take.
        if self.filled > *self.chunk / 8 {
            *self.chunk = next_chunk(*self.chunk, start.elapsed(), CAPACITY);
        }
        self.offset += std::mem::take(&mut self.filled) as u64;
        Ok(())
    }
}
