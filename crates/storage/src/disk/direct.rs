//! Writes that go round the page cache, which for a write that is synced at once only adds work.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::time::Instant;

use instep_protocol::transfer::next_chunk;
use rustix::fs::{FsWord, OFlags, fcntl_getfl, fcntl_setfl, fstatfs};

use super::segment::PAGE;

/// The most that is handed to the device at once. Memory is only used as far as batches reach.
const CAPACITY: usize = 4 << 20;

/// Bytes that go through the cache are not gathered in the buffer first if they are at least so many.
const LEAST_UNGATHERED: usize = 256 << 10;
const TMPFS_MAGIC: FsWord = 0x0102_1994;

/// Asks for direct writes to `file`. A file system that has none is written through the cache. So is tmpfs, which only
/// pretends to have them.
pub fn enable(file: &File) {
    if !fstatfs(file).is_ok_and(|system| system.f_type == TMPFS_MAGIC) {
        let _ = fcntl_setfl(file, OFlags::DIRECT);
    }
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

    pub fn is_disk_slow(&self) -> bool {
        self.chunk < CAPACITY
    }

    /// A writer to `file` from `offset` on. The offset, and the length at each flush, must be whole pages.
    /// `meter` is told of the bytes as the device takes them.
    pub fn writer<'a>(&'a mut self, file: &'a File, offset: u64, meter: &'a dyn Fn(u64)) -> impl Write + 'a {
        let start = self.memory.as_ptr().addr().wrapping_neg() % PAGE as usize;
        let (buffer, chunk) = (&mut self.memory[start..][..CAPACITY], &mut self.chunk);
        let is_cached = fcntl_getfl(file).is_ok_and(|flags| !flags.contains(OFlags::DIRECT));
        Writer { file, is_cached, offset, buffer, filled: 0, chunk, meter }
    }
}

struct Writer<'a> {
    file: &'a File,
    is_cached: bool,
    offset: u64,
    buffer: &'a mut [u8],
    filled: usize,
    chunk: &'a mut usize,
    meter: &'a dyn Fn(u64),
}

impl Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.is_cached && bytes.len() >= LEAST_UNGATHERED {
            // Whole pages, or the kernel would read the rest of one that it has not cached.
            let to_boundary = self.filled.wrapping_neg() % PAGE as usize;
            if to_boundary > 0 {
                return self.gather(&bytes[..to_boundary]);
            }
            self.flush()?;
            let pages = &bytes[..bytes.len().min(*self.chunk) / PAGE as usize * PAGE as usize];
            return self.hand_over(Some(pages)).map(|()| pages.len());
        }
        self.gather(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.hand_over(None)
    }
}

impl Writer<'_> {
    fn gather(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.filled == *self.chunk {
            self.flush()?;
        }
        let taken = (&mut self.buffer[self.filled..*self.chunk]).write(bytes)?;
        self.filled += taken;
        Ok(taken)
    }

    /// Writes these pages, or else what has been gathered.
    fn hand_over(&mut self, pages: Option<&[u8]>) -> io::Result<()> {
        let (start, bytes) = (Instant::now(), pages.unwrap_or(&self.buffer[..self.filled]));
        let write = || self.file.write_all_at(bytes, self.offset);
        match write() {
            // The device wants more alignment than a page.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                fcntl_setfl(self.file, OFlags::empty())?;
                write()?;
            }
            other => other?,
        }
        (self.meter)(bytes.len() as u64);
        // A short write says little about how long a full one would take.
        if bytes.len() > *self.chunk / 8 {
            *self.chunk = next_chunk(*self.chunk, start.elapsed(), CAPACITY);
        }
        self.offset += bytes.len() as u64;
        self.filled = 0;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_and_small_writes_through_the_cache_come_out_in_order() {
        let sizes = [56, 300_000, 5, 9_000_001, LEAST_UNGATHERED, 4_040, LEAST_UNGATHERED + 7];
        let mut parts = Vec::from_iter(sizes.map(|size| Vec::from_iter((0..size).map(|at| ((at + size) % 251) as u8))));
        parts.push(vec![0; sizes.iter().sum::<usize>().wrapping_neg() % PAGE as usize]);
        let (file, mut buffer) = (tempfile::NamedTempFile::new().unwrap(), Buffer::new());
        let meter = |bytes: u64| assert!(bytes.is_multiple_of(PAGE) && bytes <= CAPACITY as u64);
        let mut writer = buffer.writer(file.as_file(), 0, &meter);
        parts.iter().for_each(|part| writer.write_all(part).unwrap());
        writer.flush().unwrap();
        assert!(std::fs::read(file.path()).unwrap() == parts.concat());
    }
}
