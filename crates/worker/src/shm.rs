//! The memory that a worker shares with its agent.
//!
//! Each worker has an [`Arena`], which it writes and the agent reads; each host has one heap of results, which the
//! agent writes and its workers read. Both are anonymous files, huge and sparse: they are mapped once, never move,
//! take memory only where touched, don't depend on the size of `/dev/shm`, and vanish with their last user. They are
//! sealed against shrinking, so nobody can turn another's read into a crash.
//!
//! Nothing here can stop another process from writing bytes while we read them. So they are only ever read as plain
//! bytes, for which any value is valid, and whatever is parsed is first copied out.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};

use instep_protocol::local::ARENA_TENSORS;
use rustix::fs::{FallocateFlags, MemfdFlags, SealFlags};
use rustix::mm::{Advice, MapFlags, ProtFlags};
use rustix::process::Resource;

use crate::pinning::{self, Zone};

const LARGEST_PAGE: usize = 64 << 10;
pub(crate) const HUGE_PAGE: u64 = 2 << 20;
/// Smaller steps stay in the caches, and gain nothing from huge pages.
pub const LARGE_STEP_BYTES: u64 = 8 << 20;
/// From Linux 6.1 on. The C library's headers may be older.
const MADV_COLLAPSE: libc::c_int = 25;
pub const HEAP_BYTES: u64 = 1 << 40;
/// After the header come the queue of submissions, their tensors, and slices of the state on their way to disk.
const QUEUE: Range<u64> = 4096..ARENA_TENSORS.start;
/// The room for the slices of one snapshot, which on a lone worker are its whole state. An arena has two such rooms.
pub(crate) const SLICE_ROOM: RangeInclusive<u64> = 64 << 30..=1 << 40;
/// The agent maps all its workers' arenas, and has 128 TiB of addresses. So many are shared out for each kind of room.
const HOSTS_SLICE_ROOM: u64 = 8 << 40;

/// Mappings are placed upwards from here, far from the addresses that anything else is given. The kernel would place
/// them downwards, and the part of each that outlives it would then leave a gap that is just too small for the next.
const LOWEST_ADDRESS: usize = 1 << 44;
/// The start and the end of each mapping of this process, or of the part that has outlived it.
static ADDRESSES_IN_USE: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());

/// The lowest address at which `len` bytes fit among those in use.
fn first_gap(in_use: &BTreeMap<usize, usize>, len: usize) -> usize {
    let mut candidate = LOWEST_ADDRESS;
    for (&start, &end) in in_use.range(LOWEST_ADDRESS..) {
        if start.saturating_sub(candidate) >= len {
            break;
        }
        candidate = end.next_multiple_of(HUGE_PAGE as usize);
    }
    candidate
}

#[derive(Debug)]
pub struct Mapping {
    file: OwnedFd,
    base: NonNull<u8>,
    len: u64,
    /// The user may have pointers into the bytes before this, for as long as the process lives.
    lent: AtomicU64,
    /// Huge pages have been asked for up to here.
    huge_until: AtomicU64,
}

// SAFETY: the mapping belongs to no thread, and every write to it goes through an atomic or an `unsafe` method.
unsafe impl Send for Mapping {}
// SAFETY: as for `Send`.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn create(name: &str, len: u64) -> io::Result<Self> {
        // Beyond the limit, the kernel would end the process with SIGXFSZ.
        if let Some(limit) = rustix::process::getrlimit(Resource::Fsize).current.filter(|limit| *limit < len) {
            return Err(io::Error::other(format!(
                "shared memory is a sparse file of {} GiB, and the limit on the size of files is {limit} bytes\n\
                 hint: lift it with `ulimit -f unlimited`; the file takes no room on any disk",
                len >> 30
            )));
        }
        let file = rustix::fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        rustix::fs::ftruncate(&file, len)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Self::open(file, true)
    }

    pub fn open(file: OwnedFd, writable: bool) -> io::Result<Self> {
        let len = rustix::fs::fstat(&file)?.st_size as u64;
        let access = if writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
        let mut in_use = ADDRESSES_IN_USE.lock().unwrap_or_else(PoisonError::into_inner);
        let hint = std::ptr::without_provenance_mut(first_gap(&in_use, len as usize));
        // SAFETY: the address is only a hint, so nothing of ours is replaced, and the advice changes no contents.
        let base = unsafe {
            let base = rustix::mm::mmap(hint, len as usize, access, MapFlags::SHARED, &file, 0)?;
            // A core dump would fill in every hole.
            rustix::mm::madvise(base, len as usize, Advice::LinuxDontDump).ok();
            base
        };
        in_use.insert(base.addr(), base.addr() + len as usize);
        Ok(Self {
            file,
            base: NonNull::new(base.cast()).ok_or(io::ErrorKind::OutOfMemory)?,
            len,
            lent: AtomicU64::new(0),
            huge_until: AtomicU64::new(0),
        })
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    pub(crate) fn base(&self) -> NonNull<u8> {
        self.base
    }

    /// `None` if out of bounds.
    pub fn get(&self, offset: u64, len: u64) -> Option<&[u8]> {
        offset.checked_add(len).filter(|end| *end <= self.len)?;
        // SAFETY: in bounds of a mapping that lives as long as `self` and whose file can't shrink.
        Some(unsafe { std::slice::from_raw_parts(self.base.as_ptr().add(offset as usize), len as usize) })
    }

    /// Where these bytes lie in the mapping, if they do.
    pub(crate) fn range_of(&self, bytes: &[u8]) -> Option<Range<u64>> {
        let start = bytes.as_ptr().addr().checked_sub(self.base.addr().get())? as u64;
        Some(start..start + bytes.len() as u64).filter(|range| range.end <= self.len)
    }

    /// As `get`, but these addresses stay valid for good, so that an array which outlives its job shows zeros instead
    /// of crashing.
    pub(crate) fn lend(&self, offset: u64, len: u64) -> Option<&'static [u8]> {
        let bytes = std::ptr::from_ref(self.get(offset, len)?);
        if self.lent.load(Ordering::Relaxed) < offset + len {
            self.lent.fetch_max(offset + len, Ordering::Relaxed);
        }
        // SAFETY: `drop` leaves memory at every address below `lent`.
        Some(unsafe { &*bytes })
    }

    /// # Safety
    /// The mapping must be writable, and nobody in this process may use these bytes while the slice is in use.
    #[allow(clippy::mut_from_ref)]
    pub unsafe fn get_mut(&self, offset: u64, len: u64) -> &mut [u8] {
        assert!(
            offset.checked_add(len).is_some_and(|end| end <= self.len),
            "{len} bytes at {offset} are out of bounds"
        );
        // SAFETY: in bounds as just checked, and exclusive by the caller's promise.
        unsafe { std::slice::from_raw_parts_mut(self.base.as_ptr().add(offset as usize), len as usize) }
    }

    /// Takes the page faults of some bytes now, if the kernel can. `offset` is that of a page.
    pub(crate) fn populate(&self, offset: u64, len: u64) {
        let Some(bytes) = self.get(offset, len) else { return };
        // SAFETY: the bytes are mapped, and this advice changes none of them.
        unsafe { rustix::mm::madvise(bytes.as_ptr().cast_mut().cast(), bytes.len(), Advice::LinuxPopulateWrite) }.ok();
    }

    /// The whole huge pages of `used` that no earlier call has returned. Its start must always be the same.
    pub fn newly_used(&self, used: Range<u64>) -> Option<Range<u64>> {
        let end = used.end.min(self.len) / HUGE_PAGE * HUGE_PAGE;
        let start = self.huge_until.fetch_max(end, Ordering::Relaxed).max(used.start.next_multiple_of(HUGE_PAGE));
        (start < end).then_some(start..end)
    }

    /// Moves a range from [`Self::newly_used`] to huge pages, in every process, if the kernel can. They are read and written
    /// half as fast again. The bytes may be in use meanwhile. This may have to compact memory, so no step should wait for it.
    /// Returns whether all of the range has moved.
    pub fn move_to_huge_pages(&self, range: Range<u64>) -> bool {
        range.is_empty() || self.get(range.start, range.end - range.start).is_some_and(move_to_huge_pages)
    }

    /// Gets huge pages for a large `part` that is about to be written, of a buffer that ends at `end`. Returns whether it did.
    /// Small ones take far longer to map in a second process, and to free. See journal/snapshot-copy.md.
    pub(crate) fn make_huge_pages(&self, part: Range<u64>, end: u64) -> bool {
        let pages = |offset: u64| offset.next_multiple_of(HUGE_PAGE).min(end / HUGE_PAGE * HUGE_PAGE);
        part.end - part.start >= LARGE_STEP_BYTES && self.move_to_huge_pages(pages(part.start)..pages(part.end))
    }

    /// Gives the memory behind some bytes back to the system. They read as zeros afterwards.
    pub fn discard(&self, offset: u64, len: u64) {
        // Failing only keeps the memory for longer.
        rustix::fs::fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len).ok();
    }

    /// For pages that are not in memory yet, this takes half the time of a write to the mapping, which faults and zeroes each.
    pub(crate) fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let written = rustix::io::retry_on_intr(|| rustix::io::pwrite(&self.file, bytes, offset))?;
        if written == bytes.len() { Ok(()) } else { Err(io::ErrorKind::OutOfMemory.into()) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        pinning::zones().remove(&self.base.addr().get());
        // The reservations are so large that a process has room for only a hundred, so only what was lent stays, and
        // with no memory or file behind it.
        let kept = (*self.lent.get_mut() as usize).next_multiple_of(LARGEST_PAGE).min(self.len as usize);
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
        let mut in_use = ADDRESSES_IN_USE.lock().unwrap_or_else(PoisonError::into_inner);
        let start = self.base.addr().get();
        in_use.remove(&start);
        if kept > 0 {
            in_use.insert(start, start + kept);
        }
        // SAFETY: it is our mapping, and every slice of it borrows from `self` or lies in the part that is replaced,
        // in one go. Either call fails, harmlessly, if its part is empty.
        unsafe {
            rustix::mm::mmap_anonymous(self.base.as_ptr().cast(), kept, access, flags).ok();
            rustix::mm::munmap(self.base.as_ptr().add(kept).cast(), self.len as usize - kept).ok();
        }
    }
}

/// As [`Mapping::move_to_huge_pages`], for whole huge pages of a mapping.
pub(crate) fn move_to_huge_pages(pages: &[u8]) -> bool {
    pages.chunks(16 * HUGE_PAGE as usize).all(|bytes| {
        // SAFETY: the reads are of valid bytes, and the advice changes no contents.
        let collapse = || unsafe {
            // The kernel passes over a huge page of which no part exists yet.
            bytes.iter().step_by(HUGE_PAGE as usize).for_each(|byte| _ = std::ptr::read_volatile(byte));
            let is_done = libc::madvise(bytes.as_ptr().cast_mut().cast(), bytes.len(), MADV_COLLAPSE) == 0;
            (!is_done).then(|| io::Error::last_os_error().kind())
        };
        // A page that is being faulted in is busy for a moment.
        let is_busy = |error| error == io::ErrorKind::WouldBlock;
        (0..3).map(|_| collapse()).find(|error| !error.is_some_and(is_busy)).flatten().is_none()
    })
}

/// The start of an arena.
#[repr(C)]
pub struct Header {
    /// The hash of the attempt that the queue belongs to. A worker carries its gradients by changing only this.
    pub attempt: AtomicU64,
    /// Bytes in the queue. Each submission is its tensor's place, its signature's length, and that signature.
    queued: AtomicU64,
    /// Counts up while the worker's process is awake.
    pub beat: AtomicU64,
    /// The worker is done with the buffers of this many messages.
    pub released: AtomicU64,
    /// The agent has sent this many messages, so that `submit` can tell without a system call.
    pub sent: AtomicU64,
    /// The agent has finished with all slices of the snapshot that ends at this offset, and has left their memory in place.
    pub slices_returned: AtomicU64,
    /// The bits of the f64 that the worker has set as its step's weight, or of NaN if it has set none.
    weight: AtomicU64,
    /// The hash of the attempt for which the queue was last emptied.
    written_for: AtomicU64,
    /// How many further processes the worker has.
    follower_count: AtomicU64,
    pub followers: [Follower; crate::group::MOST_PROCESSES - 1],
}

/// A process of a group, other than its head.
#[repr(C)]
pub struct Follower {
    /// As the head sees it.
    pub pid: AtomicU64,
    /// Counts up while the process is awake.
    pub beat: AtomicU64,
}

const _: () = assert!(size_of::<Header>() as u64 <= QUEUE.start);

#[derive(Debug)]
pub struct Arena {
    memory: Mapping,
    /// The agent's, as opposed to the worker's view of it.
    is_original: bool,
}

impl Drop for Arena {
    fn drop(&mut self) {
        // Children that the worker has forked may keep the file long after its death.
        if self.is_original {
            self.memory.discard(0, self.memory.len);
        }
    }
}

impl Arena {
    /// With the least room for slices.
    pub fn create() -> io::Result<Self> {
        Self::for_one_of(u32::MAX)
    }

    /// For a host with so many workers. The fewer they are, the more of the state each may have to save.
    pub fn for_one_of(workers: u32) -> io::Result<Self> {
        let room = (HOSTS_SLICE_ROOM / u64::from(workers.max(1))).clamp(*SLICE_ROOM.start(), *SLICE_ROOM.end());
        let len = ARENA_TENSORS.end + 2 * (room / HUGE_PAGE * HUGE_PAGE);
        Mapping::create("instep-arena", len).map(|memory| Self { memory, is_original: true })
    }

    /// Where the slices of snapshots go.
    pub fn slices(&self) -> Range<u64> {
        ARENA_TENSORS.end..ARENA_TENSORS.end.midpoint(self.memory.len)
    }

    /// Where slices for joiners go.
    pub fn frozen(&self) -> Range<u64> {
        self.slices().end..self.memory.len
    }

    pub(crate) fn open(file: OwnedFd) -> io::Result<Self> {
        let mapping = Mapping::open(file, true)?;
        if mapping.len >= ARENA_TENSORS.end + 2 * SLICE_ROOM.start() {
            pinning::zones().insert(mapping.base.addr().get(), Zone::ArenaTensors);
            Ok(Self { memory: mapping, is_original: false })
        } else {
            Err(io::ErrorKind::InvalidData.into())
        }
    }

    pub fn memory(&self) -> &Mapping {
        &self.memory
    }

    pub fn header(&self) -> &Header {
        // SAFETY: the mapping is page-aligned and longer than a header, whose fields are atomics valid at any value.
        unsafe { self.memory.base.cast().as_ref() }
    }

    /// The head of a group calls this before it introduces itself.
    pub(crate) fn set_followers(&self, pids: impl ExactSizeIterator<Item = u32>) {
        self.header().follower_count.store(pids.len() as u64, Ordering::Release);
        for (follower, pid) in self.header().followers.iter().zip(pids) {
            follower.pid.store(pid.into(), Ordering::Release);
        }
    }

    pub fn followers(&self) -> &[Follower] {
        let Header { followers, follower_count, .. } = self.header();
        &followers[..followers.len().min(follower_count.load(Ordering::Acquire) as usize)]
    }

    /// Empties the queue for a new attempt. The agent must have stopped reading for the old one.
    pub fn begin(&self, attempt: u64) {
        self.header().written_for.store(attempt, Ordering::Release);
        self.header().queued.store(0, Ordering::Release);
        self.set_weight(f64::NAN);
        self.header().attempt.store(attempt, Ordering::Release);
    }

    /// It stays the same while the worker carries its tensors from one attempt into the next.
    pub fn written_for(&self) -> u64 {
        self.header().written_for.load(Ordering::Acquire)
    }

    pub(crate) fn set_weight(&self, weight: f64) {
        self.header().weight.store(weight.to_bits(), Ordering::Release);
    }

    /// The weight that the worker has set. It is final once the queue has a mean.
    pub fn weight(&self) -> Option<f64> {
        Some(f64::from_bits(self.header().weight.load(Ordering::Acquire))).filter(|weight| !weight.is_nan())
    }

    /// Publishes a submission whose tensor is already at `place`. `queued` is the queue's length so far.
    ///
    /// # Safety
    /// Only one thread of one process may push at a time.
    pub(crate) unsafe fn push(&self, queued: &mut u64, place: u64, signature: &[u8]) -> Option<()> {
        let len = 12 + signature.len() as u64;
        let at = Some(QUEUE.start + *queued).filter(|at| at + len <= QUEUE.end)?;
        // SAFETY: beyond `queued`, which nobody reads, and written by this thread alone.
        let record = unsafe { self.memory.get_mut(at, len) };
        record[..8].copy_from_slice(&place.to_le_bytes());
        record[8..12].copy_from_slice(&(signature.len() as u32).to_le_bytes());
        record[12..].copy_from_slice(signature);
        *queued += len;
        self.header().queued.store(*queued, Ordering::Release);
        Some(())
    }

    /// A part of the queue, for the worker that has pushed it.
    pub(crate) fn own_queue(&self, range: Range<u64>) -> Option<&[u8]> {
        self.memory.get(QUEUE.start + range.start, range.end - range.start)
    }

    /// Copies out what was submitted for `attempt` beyond the first `read` bytes. `None`: the header is nonsense.
    pub fn read_queue(&self, attempt: u64, read: u64, into: &mut Vec<u8>) -> Option<()> {
        into.clear();
        if self.header().attempt.load(Ordering::Acquire) == attempt {
            let queued = self.header().queued.load(Ordering::Acquire);
            let news = queued.checked_sub(read).filter(|_| queued <= QUEUE.end - QUEUE.start)?;
            into.extend_from_slice(self.memory.get(QUEUE.start + read, news)?);
        }
        Some(())
    }
}

/// Copies bytes that this core won't read again. An ordinary store first reads the line that it replaces, and memory
/// bandwidth is what a host full of workers runs out of.
pub(crate) fn copy_past_cache(to: &mut [u8], from: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    if from.len() >= 4096 && to.len() == from.len() && is_x86_feature_detected!("avx") {
        // SAFETY: the processor has AVX, as just checked.
        return unsafe { stream(to, from) };
    }
    to.copy_from_slice(from);
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx")]
fn stream(to: &mut [u8], from: &[u8]) {
    use std::arch::x86_64::{_mm_sfence, _mm256_loadu_si256, _mm256_stream_si256};
    let head = to.as_ptr().addr().wrapping_neg() % 64;
    let ((to_head, to), (from_head, from)) = (to.split_at_mut(head), from.split_at(head));
    let ((to, to_rest), (from, from_rest)) = (to.as_chunks_mut::<32>(), from.as_chunks::<32>());
    to_head.copy_from_slice(from_head);
    to_rest.copy_from_slice(from_rest);
    for (to, from) in to.iter_mut().zip(from) {
        // SAFETY: each pointer is to 32 bytes, and `to` is aligned. The fence comes before anything else touches them.
        unsafe { _mm256_stream_si256(to.as_mut_ptr().cast(), _mm256_loadu_si256(from.as_ptr().cast())) };
    }
    _mm_sfence();
}

/// The first submission in bytes from [`Arena::read_queue`]: its place, its encoded signature, and the rest.
pub fn split_submission(queue: &[u8]) -> Option<(u64, &[u8], &[u8])> {
    let (place, rest) = queue.split_first_chunk()?;
    let (len, rest) = rest.split_first_chunk()?;
    let (signature, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    Some((u64::from_le_bytes(*place), signature, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_past_the_cache_is_exact_at_every_alignment() {
        let from = Vec::from_iter((0..5_000u32).map(|it| (it % 251) as u8 + 1));
        for (start, len) in (0..70).map(|start| (start, 4_096 + 3 * start)) {
            let mut to = vec![0; 5_000];
            copy_past_cache(&mut to[start..][..len], &from[1..][..len]);
            assert!(to == [&vec![0; start], &from[1..][..len], &vec![0; 5_000 - start - len]].concat());
        }
    }

    #[test]
    fn no_write_is_lost_while_memory_moves_to_huge_pages() {
        let ours = Mapping::create("test", 1 << 30).unwrap();
        let theirs = Mapping::open(ours.file().try_clone_to_owned().unwrap(), true).unwrap();
        let (used, pages) = (100..(17 << 20), 17 << 8);
        let range = ours.newly_used(used.clone()).unwrap();
        assert_eq!((range.clone(), ours.newly_used(used)), ((2 << 20)..(16 << 20), None));
        let passes = std::thread::scope(|scope| {
            let (moving, mut passes) = (scope.spawn(|| ours.move_to_huge_pages(range)), 0u8);
            while passes == 0 || !moving.is_finished() {
                // SAFETY: the other thread uses none of the values that it reads.
                let bytes = (0..pages).map(|page| unsafe { &mut theirs.get_mut(page * 4096 + 1, 1)[0] });
                bytes.for_each(|byte| *byte = byte.wrapping_add(1));
                passes = passes.wrapping_add(1);
            }
            passes
        });
        assert!((0..pages).all(|page| ours.get(page * 4096, 2) == Some(&[0, passes])));
    }

    #[test]
    fn a_lone_worker_has_room_for_a_large_state_and_many_workers_fit_their_agent() {
        let lone = Arena::for_one_of(1).unwrap();
        let theirs = Arena::open(lone.memory().file().try_clone_to_owned().unwrap()).unwrap();
        let rooms = [theirs.slices(), theirs.frozen()];
        assert_eq!(rooms, [lone.slices(), lone.frozen()]);
        assert!(rooms.iter().all(|room| room.end - room.start == 1 << 40));
        let arenas = Vec::from_iter((0..100).map(|_| Arena::for_one_of(100).unwrap()));
        assert!(arenas.iter().all(|arena| arena.frozen().start.is_multiple_of(HUGE_PAGE)));
    }

    #[test]
    fn a_process_can_take_part_in_a_thousand_jobs_one_after_another() {
        for _ in 0..1000 {
            let (heap, arena) = (Mapping::create("test", HEAP_BYTES).unwrap(), Arena::create().unwrap());
            heap.lend(0, 100);
            arena.memory().lend(ARENA_TENSORS.start, 100);
        }
    }
}
