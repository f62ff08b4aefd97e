//! Reading a whole file from a disk that may give errors. A read that fails is repeated, and a page that still fails is
//! skipped, so that it hides nothing behind it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use super::segment::PAGE;

/// The pauses before a read is repeated. Only a file's first error gets them, so that a dead disk is given up quickly.
const RETRY_PAUSES: [Duration; 3] = [Duration::ZERO, Duration::from_millis(20), Duration::from_millis(200)];
/// The rest of a file is left unread after so many bad pages, since each can cost a device seconds.
const MAX_BAD_PAGES: u32 = 256;

/// Reads a file from its start, with zeros in the place of pages that can't be read.
pub struct SkippingReader<'a> {
    file: &'a File,
    offset: u64,
    len: u64,
    bad_pages: u32,
    /// The error of the first page that was skipped.
    pub error: Option<io::Error>,
}

impl<'a> SkippingReader<'a> {
    pub fn new(file: &'a File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        if metadata.is_dir() {
            return Err(io::ErrorKind::IsADirectory.into());
        }
        Ok(Self { file, offset: 0, len: metadata.len(), bad_pages: 0, error: None })
    }

    fn read_or_skip(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut outcome = self.file.read_at(buffer, self.offset);
        // A large read may fail as a whole for one bad page.
        let rest_of_page = buffer.len().min((PAGE - self.offset % PAGE) as usize);
        let page = &mut buffer[..rest_of_page];
        let retries = if self.error.is_none() { RETRY_PAUSES.len() } else { 1 };
        for pause in &RETRY_PAUSES[..retries] {
            if outcome.is_err() {
                std::thread::sleep(*pause);
                outcome = self.file.read_at(page, self.offset);
            }
        }
        match outcome {
            Err(error) if self.bad_pages < MAX_BAD_PAGES => {
                self.bad_pages += 1;
                self.error.get_or_insert(error);
                page.fill(0);
                Ok(page.len())
            }
            outcome => outcome,
        }
    }
}

impl Read for SkippingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = (self.len - self.offset).min(buffer.len() as u64) as usize;
        if wanted == 0 {
            return Ok(0);
        }
        let len = self.read_or_skip(&mut buffer[..wanted])?;
        self.offset += len as u64;
        Ok(len)
    }
}
