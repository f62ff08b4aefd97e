//! Streams a snapshot's slices into an exported file. Only the slices in flight are in memory, and only those that the
//! file needs are fetched. See journal/streaming-export.md.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use instep_agent::fetch::Fetcher;
use instep_protocol::saved::Manifest;
use instep_worker::Outline;
use rustix::fs::{Advice, fadvise};

use crate::saved_data::{Failure, transfer};

/// A file as its header, and the parts of the state that follow it.
pub struct Layout {
    pub header: Vec<u8>,
    /// In the state's order.
    pub parts: Vec<Part>,
}

pub struct Part {
    pub in_state: Range<u64>,
    pub file_offset: u64,
}

impl Layout {
    /// The parts, cut down to what lies within this range of the state.
    fn within(&self, slice: Range<u64>) -> impl Iterator<Item = Part> {
        let first = self.parts.partition_point(|part| part.in_state.end <= slice.start);
        self.parts[first..].iter().take_while(move |part| part.in_state.start < slice.end).map(move |part| {
            let in_state = part.in_state.start.max(slice.start)..part.in_state.end.min(slice.end);
            Part { file_offset: part.file_offset + (in_state.start - part.in_state.start), in_state }
        })
    }
}

/// The first slices of the state, as many as its header takes.
pub async fn read_header(fetcher: &Fetcher, manifest: &Manifest) -> Result<Vec<u8>, Failure> {
    let start = RefCell::new(Vec::new());
    for location in manifest.locations() {
        let append = async |_, slice: Bytes| start.borrow_mut().extend_from_slice(&slice);
        fetcher.slices(vec![location], append).await.map_err(Failure::Missing)?;
        if Outline::parse(&start.borrow(), manifest.bytes).is_some() {
            break;
        }
    }
    Ok(start.into_inner())
}

/// An export that was killed leaves its draft, which may be as large as the state. One that is running has its own locked.
fn remove_abandoned_drafts(folder: &Path, prefix: &str) {
    for entry in std::fs::read_dir(folder).into_iter().flatten().flatten() {
        let is_draft =
            entry.file_name().to_string_lossy().starts_with(prefix) && entry.file_type().is_ok_and(|it| it.is_file());
        if is_draft && File::open(entry.path()).is_ok_and(|file| file.try_lock_shared().is_ok()) {
            std::fs::remove_file(entry.path()).ok();
        }
    }
}

/// Replaces `out` only with a file that is whole and synced.
pub async fn write(fetcher: &Fetcher, manifest: &Manifest, layout: &Layout, out: &Path) -> Result<(), Failure> {
    let folder = out.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let prefix = format!(".instep-export-{:.48}-", out.file_name().unwrap_or_default().to_string_lossy());
    remove_abandoned_drafts(folder, &prefix);
    let (file, draft) = tempfile::Builder::new().prefix(&prefix).tempfile_in(folder)?.into_parts();
    // On a file system without locks, no draft looks abandoned either.
    file.try_lock().ok();
    let file = Arc::new(file);
    file.write_all_at(&layout.header, 0)?;
    copy_slices(fetcher, manifest, layout, &file).await?;
    file.sync_all()?;
    draft.persist(out).map_err(io::Error::from)?;
    Ok(File::open(folder)?.sync_all()?)
}

async fn copy_slices(fetcher: &Fetcher, manifest: &Manifest, layout: &Layout, file: &Arc<File>) -> Result<(), Failure> {
    let bytes_of = |parts: &[Part]| parts.iter().map(|part| part.in_state.end - part.in_state.start).sum();
    let place = async |index: u32, slice: Bytes| {
        let (range, file) = (manifest.range(index), file.clone());
        let parts = Vec::from_iter(layout.within(range.clone()));
        let bytes = bytes_of(&parts);
        tokio::task::spawn_blocking(move || write_parts(&file, &slice, range.start, &parts).map(|()| bytes)).await?
    };
    let needed = manifest.locations().filter(|slice| layout.within(manifest.range(slice.key.index)).next().is_some());
    transfer::slices("exporting", fetcher, needed.collect(), bytes_of(&layout.parts), place).await
}

/// `slice` begins at `start` in the state.
fn write_parts(file: &File, slice: &[u8], start: u64, parts: &[Part]) -> io::Result<()> {
    for Part { in_state, file_offset } in parts {
        let bytes = slice.get((in_state.start - start) as usize..(in_state.end - start) as usize);
        let bytes = bytes.ok_or_else(|| io::Error::other("a slice of the snapshot is too short"))?;
        file.write_all_at(bytes, *file_offset)?;
        // This starts the writeback, which would otherwise wait for the final sync.
        fadvise(file, *file_offset, NonZeroU64::new(bytes.len() as u64), Advice::DontNeed).ok();
    }
    Ok(())
}
