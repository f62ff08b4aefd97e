//! They need the right to use `userfaultfd`, and check only the refusal without it.

use std::io::Write;
use std::os::fd::AsRawFd;

use instep_protocol::audit::{Duty, Plan};

use super::*;
use crate::{Array, Image};

const BYTES: usize = 8_000_000;
/// In an array's first partial page, in whole pages, between two arrays, and the last byte.
const PLACES: [usize; 4] = [0, 1_000_000, BYTES / 3 + 1, BYTES - 1];
const STEP: Step = Step(4);

/// A mapping of which only the first half was ever written.
struct Memory(*mut u8);

impl Memory {
    fn new(sharing: i32) -> Self {
        let rights = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: a new mapping, which is never unmapped.
        let start =
            unsafe { libc::mmap(std::ptr::null_mut(), BYTES + 4096, rights, sharing | libc::MAP_ANONYMOUS, -1, 0) };
        assert_ne!(start, libc::MAP_FAILED);
        let memory = Self(start.cast::<u8>().wrapping_add(16));
        (0..BYTES / 2).step_by(1000).for_each(|place| write(memory.address(place), place as u8 | 1));
        memory
    }

    fn address(&self, place: usize) -> usize {
        self.0.expose_provenance() + place
    }

    fn flat(&self) -> Arc<Flat<'static>> {
        // SAFETY: the mapping has these bytes. Each test takes a new view after it has written.
        let bytes = unsafe { std::slice::from_raw_parts(self.0, BYTES) };
        let array = |data: &'static [u8]| Array { name: "w", dtype: "U8", shape: [data.len() as u64][..].into(), data };
        Arc::new(Flat::of(&Image { arrays: bytes.chunks(BYTES.div_ceil(3)).map(array).collect(), ..Image::default() }))
    }

    fn hashed_now(&self) -> Option<Taken> {
        let flat = self.flat();
        let hashes = Plan::new(STEP, Duty::Whole, flat.blocks()).hashes(flat.bytes, |blocks| flat.hash_blocks(blocks));
        Some(Taken { hashes, fingerprint: flat.fingerprint() })
    }

    fn is_watched_by(&self, watch: &mut Watch) -> bool {
        watch.disarm();
        watch.balance = Balance::default();
        watch.balance.note_hash(Duration::from_secs(60));
        watch.arm(STEP, self.flat(), || Some(Box::new(())))
    }
}

fn write(address: usize, byte: u8) {
    // SAFETY: the address is in a `Memory`.
    unsafe { std::ptr::with_exposed_provenance_mut::<u8>(address).write_volatile(byte) }
}

fn watched() -> Option<(Memory, Watch)> {
    let (memory, mut watch) = (Memory::new(libc::MAP_PRIVATE), Watch::default());
    let is_watched = memory.is_watched_by(&mut watch);
    assert_eq!(is_watched, Protection::new().is_ok());
    is_watched.then_some((memory, watch))
}

#[test]
fn the_hash_is_the_results_whoever_writes_wherever() {
    let by_thread = |address, byte| std::thread::spawn(move || write(address, byte)).join().unwrap();
    let by_kernel = |address, byte| {
        let (from, mut to) = std::io::pipe().unwrap();
        to.write_all(&[byte]).unwrap();
        // SAFETY: the address is in a `Memory`.
        assert_eq!(unsafe { libc::read(from.as_raw_fd(), std::ptr::with_exposed_provenance_mut(address), 1) }, 1);
    };
    let Some((memory, mut watch)) = watched() else { return };
    for (writer, byte) in [write as fn(usize, u8), by_thread, by_kernel].into_iter().zip([2, 4, 6]) {
        for place in PLACES.into_iter().chain([BYTES - 100_000 * byte as usize]) {
            let result = memory.hashed_now();
            assert!(memory.is_watched_by(&mut watch) && watch.is_untouched(&memory.flat()));
            writer(memory.address(place), byte);
            assert!(!watch.is_unwritten(&memory.flat()));
            assert_eq!(watch.take(), result);
            assert_ne!(memory.hashed_now(), result);
        }
    }
}

#[test]
fn the_same_bytes_in_other_arrays_are_not_the_result() {
    let Some((memory, mut watch)) = watched() else { return };
    assert!(!watch.is_unwritten(&Memory::new(libc::MAP_PRIVATE).flat()));
    assert_eq!(watch.take(), memory.hashed_now());
}

#[test]
fn pages_that_are_discarded_or_remapped_give_no_hash() {
    for is_remapped in [false, true] {
        let Some((memory, mut watch)) = watched() else { return };
        let pages = std::ptr::with_exposed_provenance_mut(memory.address(0).next_multiple_of(1 << 16));
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
        // SAFETY: the pages are in the mapping, and stay readable and writable.
        unsafe {
            if is_remapped {
                assert_eq!(libc::mmap(pages, 1 << 16, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0), pages);
            } else {
                assert_eq!(libc::madvise(pages, 1 << 16, libc::MADV_DONTNEED), 0);
            }
        }
        watch.pause();
        assert!(!watch.is_untouched(&memory.flat()));
        // The protection of the other pages must be lifted all the same.
        write(memory.address(PLACES[1]), 2);
        assert_eq!(watch.take(), None);
        let result = memory.hashed_now();
        assert!(memory.is_watched_by(&mut watch));
        write(pages.addr(), 2);
        assert_eq!(watch.take(), result);
    }
}

#[test]
fn a_watch_that_was_paused_goes_on() {
    for place in PLACES {
        let Some((memory, mut watch)) = watched() else { return };
        let result = memory.hashed_now();
        watch.pause();
        assert!(watch.registered.iter().all(|pages| !watch.guard.as_ref().unwrap().shared.protection.holds(pages)));
        watch.resume();
        write(memory.address(place), 2);
        watch.pause();
        assert_eq!(watch.take(), result);
    }
}

#[test]
fn a_paused_watch_vouches_for_an_unwritten_result_without_protecting_it_again() {
    let Some((memory, mut watch)) = watched() else { return };
    watch.pause();
    assert!(watch.is_untouched(&memory.flat()) && watch.is_paused_on(&memory.flat()));
    for place in PLACES {
        let Some((memory, mut watch)) = watched() else { return };
        write(memory.address(place), 2);
        watch.pause();
        assert!(!watch.is_paused_on(&memory.flat()) && !watch.is_untouched(&memory.flat()));
    }
}

#[test]
fn shared_memory_is_not_watched() {
    assert!(!Memory::new(libc::MAP_SHARED).is_watched_by(&mut Watch::default()));
}

#[test]
fn a_forked_child_may_write_and_drop_its_watch() {
    let Some((memory, mut watch)) = watched() else { return };
    let result = memory.hashed_now();
    // SAFETY: the child takes no lock but the allocator's, which `fork` resets.
    unsafe {
        let child = libc::fork();
        if child == 0 {
            write(memory.address(PLACES[1]), 2);
            watch.disarm();
            drop(watch);
            libc::_exit(0);
        }
        let mut status = 1;
        assert_eq!((libc::waitpid(child, &mut status, 0), status), (child, 0));
    }
    assert!(watch.is_untouched(&memory.flat()));
    write(memory.address(PLACES[1]), 2);
    assert_eq!(watch.take(), result);
}

#[test]
fn nothing_is_protected_once_the_watch_has_ended() {
    let Some((memory, mut watch)) = watched() else { return };
    let shared = Arc::downgrade(&watch.guard.as_ref().unwrap().shared);
    watch.disarm();
    drop(watch);
    assert!(shared.upgrade().is_none(), "the thread has ended");
    write(memory.address(PLACES[1]), 2);
}
