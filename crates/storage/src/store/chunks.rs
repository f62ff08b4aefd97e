//! Reading and writing a store's files a chunk at a time, so that a slow share is seen to move.

use std::fs::File;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use instep_protocol::transfer::next_chunk;

use super::progress::Progress;

/// A part of the log usually fits in the first chunk, and a slice in the largest, so each takes one sync.
const FIRST_WRITE: usize = 5 << 20;
const LARGEST_WRITE: usize = 20 << 20;
const READ_BYTES: u64 = 256 << 10;

/// How many bytes are written between two syncs. Clones share it.
#[derive(Clone)]
pub struct Chunks(Arc<AtomicUsize>);

impl Chunks {
    pub fn new() -> Self {
        Self(Arc::new(AtomicUsize::new(FIRST_WRITE)))
    }

    /// Only a sync shows that bytes have left this machine's cache.
    pub fn write_synced(&self, file: &mut File, parts: &[Bytes], progress: Option<&Progress>) -> io::Result<()> {
        let mut parts = parts.iter().map(|part| &part[..]).filter(|part| !part.is_empty());
        let mut rest = parts.next();
        report(progress, 0)?;
        loop {
            let (chunk, start, mut written) = (self.0.load(Relaxed), Instant::now(), 0);
            while let Some(part) = rest.filter(|_| written < chunk) {
                let (now, later) = part.split_at(part.len().min(chunk - written));
                file.write_all(now)?;
                written += now.len();
                rest = if later.is_empty() { parts.next() } else { Some(later) };
            }
            file.sync_data()?;
            // A short write says little about how long a full one would take.
            if written > chunk / 8 {
                self.0.store(next_chunk(chunk, start.elapsed(), LARGEST_WRITE), Relaxed);
            }
            report(progress, written)?;
            if rest.is_none() {
                return Ok(());
            }
        }
    }
}

/// Appends all of `file` to `bytes`.
pub fn read(mut file: impl Read, bytes: &mut impl Write, progress: Option<&Progress>) -> io::Result<()> {
    report(progress, 0)?;
    loop {
        match io::copy(&mut file.by_ref().take(READ_BYTES), bytes)? {
            0 => return Ok(()),
            count => report(progress, count as usize)?,
        }
    }
}

/// A thread can't be cancelled, so it stops by itself once another copy of its request has won, or the request has stalled.
pub fn report(progress: Option<&Progress>, bytes: usize) -> io::Result<()> {
    match progress {
        Some(progress) if progress.is_over() => return Err(io::Error::other("the request is over")),
        Some(progress) => progress.moved(bytes as u64),
        None => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use instep_protocol::transfer::{Kind, Timing};

    use super::*;

    #[test]
    fn a_large_write_is_seen_to_move_before_it_ends_and_stops_when_it_is_given_up() {
        let seen = Arc::new(Mutex::new(Vec::new()));
        let meter = seen.clone();
        let transfer = Timing::new(Kind::LargePut).begin(Default::default());
        let meter = Arc::new(move |bytes| meter.lock().unwrap().push(bytes));
        let progress = Progress::new(transfer, tokio::time::Instant::now(), Some(meter));
        let parts = [vec![1; 56].into(), Bytes::new(), vec![2; 100_000].into()];
        let (chunks, mut file) =
            (Chunks(Arc::new(AtomicUsize::new(64 << 10))), tempfile::NamedTempFile::new().unwrap());

        chunks.write_synced(file.as_file_mut(), &parts, Some(&progress)).unwrap();
        assert_eq!(*seen.lock().unwrap(), [64 << 10, 100_056 - (64 << 10)]);
        assert_eq!(std::fs::read(file.path()).unwrap(), parts.concat());
        progress.end();
        assert!(chunks.write_synced(file.as_file_mut(), &parts, Some(&progress)).is_err());
    }
}
