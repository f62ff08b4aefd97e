//! Which shared memory a worker may register with an accelerator, which pins its pages.
//!
//! A device goes on using the pages that it has pinned, whatever the file has at those offsets later, and nothing reports
//! the difference. So it may pin only memory that is never given back while its worker is in the job.
//!
//! | memory | may be pinned |
//! | --- | --- |
//! | an arena's tensors | All of it. The agent frees it only with the arena. |
//! | the heap | Up to the offset that the agent has published in the heap's last page. That offset never falls. |
//! | anything else | No. |
//!
//! See journal/pinned-memory.md.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use instep_protocol::local::ARENA_TENSORS;

use crate::shm::move_to_huge_pages;

/// Memory is pinned in blocks of this size, counted from the start of its mapping.
pub(crate) const PINNED_BLOCK_BYTES: u64 = 64 << 20;
const _: () = assert!(
    ARENA_TENSORS.start.is_multiple_of(PINNED_BLOCK_BYTES) && ARENA_TENSORS.end.is_multiple_of(PINNED_BLOCK_BYTES)
);

/// The offsets of one mapping that may be pinned.
pub(crate) enum Zone {
    ArenaTensors,
    /// Up to the offset that this word of the mapping holds.
    Heap(&'static AtomicU64),
}

/// By the address of each mapping. A mapping takes its entry out before it is unmapped.
static ZONES: Mutex<BTreeMap<usize, Zone>> = Mutex::new(BTreeMap::new());

pub(crate) fn zones() -> MutexGuard<'static, BTreeMap<usize, Zone>> {
    ZONES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A block of shared memory that may be pinned, mapped a second time for that alone.
///
/// CUDA refuses a copy that begins in a pinned block and ends outside it. So the addresses of the arrays that a program
/// gets are never pinned.
#[derive(Debug)]
pub struct PinnableBlock {
    /// Where the same bytes lie in the first mapping.
    pub original: Range<usize>,
    pub address: usize,
    pub is_writable: bool,
}

impl PinnableBlock {
    /// The one that has this address of a result or of a reserved tensor. If there is none, there is none after it either.
    pub fn around(address: usize) -> io::Result<Option<Self>> {
        const LEN: usize = PINNED_BLOCK_BYTES as usize;
        let zones = zones();
        let Some((base, zone)) = zones.range(..=address).next_back() else { return Ok(None) };
        let (offsets, is_writable) = match zone {
            Zone::ArenaTensors => (ARENA_TENSORS, true),
            Zone::Heap(end) => (0..end.load(Ordering::Acquire), false),
        };
        let offset = (address - base) / LEN * LEN;
        if !offsets.contains(&(offset as u64)) {
            return Ok(None);
        }
        let start = (base + offset) as *mut u8;
        if is_writable {
            // Pages can't move once they are pinned. The agent has done this for the heap.
            // SAFETY: the block is part of a mapping, which stays while `zones` is locked.
            move_to_huge_pages(unsafe { std::slice::from_raw_parts(start, LEN) });
        }
        // SAFETY: with an old size of zero, this maps the same pages at a new address, and replaces nothing.
        let mapped = unsafe { libc::mremap(start.cast(), 0, LEN, libc::MREMAP_MAYMOVE) };
        if mapped == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        Ok(Some(Self { original: start.addr()..start.addr() + LEN, address: mapped.addr(), is_writable }))
    }
}

impl Drop for PinnableBlock {
    fn drop(&mut self) {
        // SAFETY: it is our own mapping, of which we have lent no reference.
        unsafe { libc::munmap(self.address as *mut _, self.original.len()) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shm::Arena;

    #[test]
    fn of_an_arena_only_the_tensors_may_be_pinned_and_at_other_addresses() {
        let agents = Arena::create().unwrap();
        let arena = Arena::open(agents.memory().file().try_clone_to_owned().unwrap()).unwrap();
        let base = arena.memory().base().addr().get();
        let block_at = |offset: u64| PinnableBlock::around(base + offset as usize).unwrap();
        assert!(block_at(0).is_none() && block_at(ARENA_TENSORS.end).is_none());
        let block = block_at(ARENA_TENSORS.start + 5).unwrap();
        assert_eq!((block.original.start - base, block.is_writable), (ARENA_TENSORS.start as usize, true));
        assert_ne!(block.address, block.original.start);
        // SAFETY: the block is mapped and writable, and nothing else uses it.
        unsafe { *(block.address as *mut u8).add(5) = 7 };
        assert_eq!(agents.memory().get(ARENA_TENSORS.start + 5, 1).unwrap(), [7]);
    }
}
