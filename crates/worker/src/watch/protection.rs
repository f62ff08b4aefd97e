//! Write protection with `userfaultfd`, and the test of whether it would see every write to some pages.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use linux_raw_sys::general::{
    PAGE_IS_PRESENT, PAGE_IS_SWAPPED, PAGE_IS_WRITTEN, UFFD_API, UFFD_FEATURE_WP_UNPOPULATED, UFFDIO_REGISTER_MODE_WP,
    USERFAULTFD_IOC, page_region, pm_scan_arg, uffdio_api, uffdio_range, uffdio_register, uffdio_writeprotect,
};
use linux_raw_sys::ioctl::{UFFDIO_API, UFFDIO_REGISTER, UFFDIO_UNREGISTER, UFFDIO_WRITEPROTECT};
use rustix::mm::UserfaultfdFlags;

/// The addresses of whole pages.
pub type Pages = Range<usize>;

const USERFAULTFD_IOC_NEW: u32 = USERFAULTFD_IOC << 8;
const PAGEMAP_SCAN: u32 = rustix::ioctl::opcode::read_write::<pm_scan_arg>(b'f', 16);

pub struct Protection {
    faults: OwnedFd,
    pagemap: File,
}

impl Protection {
    /// It needs Linux 6.7, and the right to hold up the kernel's own writes. `UFFD_USER_MODE_ONLY` needs no right, but
    /// would make a `read` into the state fail.
    pub fn new() -> io::Result<Self> {
        let flags = UserfaultfdFlags::CLOEXEC | UserfaultfdFlags::NONBLOCK;
        // SAFETY: the descriptor is used only to protect pages, which changes none of their bytes.
        let faults = unsafe { rustix::mm::userfaultfd(flags) }.or_else(|_| from_device(flags))?;
        let protection = Self { faults, pagemap: File::open("/proc/self/pagemap")? };
        let api = uffdio_api { api: UFFD_API.into(), features: UFFD_FEATURE_WP_UNPOPULATED.into(), ioctls: 0 };
        // SAFETY: that is the request's argument.
        unsafe { call(&protection.faults, UFFDIO_API, api) }?;
        protection.first_protected(&(0..0))?;
        Ok(protection)
    }

    /// Pages must be registered before they are protected. That lasts until they are unmapped.
    pub fn register(&self, pages: &Pages) -> io::Result<()> {
        let argument = uffdio_register { range: range(pages), mode: UFFDIO_REGISTER_MODE_WP.into(), ioctls: 0 };
        // SAFETY: that is the request's argument.
        unsafe { call(&self.faults, UFFDIO_REGISTER, argument) }
    }

    pub fn unregister(&self, pages: &Pages) {
        // SAFETY: that is the request's argument. It fails only for pages that have been unmapped.
        unsafe { call(&self.faults, UFFDIO_UNREGISTER, range(pages)) }.ok();
    }

    pub fn protect(&self, pages: &Pages) -> io::Result<()> {
        // SAFETY: that is the request's argument.
        unsafe { call(&self.faults, UFFDIO_WRITEPROTECT, uffdio_writeprotect { range: range(pages), mode: 1 }) }
    }

    /// This also wakes the threads that wait to write there.
    pub fn lift(&self, pages: &Pages) {
        // SAFETY: that is the request's argument.
        if unsafe { call(&self.faults, UFFDIO_WRITEPROTECT, uffdio_writeprotect { range: range(pages), mode: 0 }) }
            .is_err()
        {
            // Some pages were remapped, and the call has stopped at those.
            self.unregister(pages);
        }
    }

    /// A page that is discarded or remapped loses its protection, and nobody is told.
    pub fn holds(&self, pages: &Pages) -> bool {
        self.first_protected(pages).is_ok_and(|protected| protected == *pages)
    }

    /// The first run of protected pages among these.
    fn first_protected(&self, pages: &Pages) -> io::Result<Pages> {
        let mut run = page_region { start: 0, end: 0, categories: 0 };
        let argument = pm_scan_arg {
            size: size_of::<pm_scan_arg>() as u64,
            flags: 0,
            start: pages.start as u64,
            end: pages.end as u64,
            walk_end: 0,
            vec: (&raw mut run).expose_provenance() as u64,
            vec_len: 1,
            max_pages: 0,
            category_inverted: PAGE_IS_WRITTEN.into(),
            category_mask: PAGE_IS_WRITTEN.into(),
            // A protected page that was never touched counts as swapped.
            category_anyof_mask: (PAGE_IS_PRESENT | PAGE_IS_SWAPPED).into(),
            return_mask: PAGE_IS_WRITTEN.into(),
        };
        // SAFETY: that is the request's argument, and it points to room for one run.
        unsafe { call(&self.pagemap, PAGEMAP_SCAN, argument) }?;
        Ok(run.start as usize..run.end as usize)
    }

    /// Returns whether a thread has tried to write since the last call. The descriptor is readable when one has.
    pub fn take_fault(&self) -> bool {
        rustix::io::read(&self.faults, &mut [0; 1024]).is_ok()
    }
}

impl AsFd for Protection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.faults.as_fd()
    }
}

/// # Safety
/// `T` must be the type that the request takes, and its pointers must be valid.
unsafe fn call<T>(file: &impl AsRawFd, request: u32, mut argument: T) -> io::Result<()> {
    // SAFETY: the kernel reads and writes only the argument, and what that points to.
    let outcome = unsafe { libc::ioctl(file.as_raw_fd(), request as _, &raw mut argument) };
    if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Access to the device grants that right too, also where a container's filter refuses the system call.
fn from_device(flags: UserfaultfdFlags) -> io::Result<OwnedFd> {
    let device = File::open("/dev/userfaultfd")?;
    // SAFETY: the request takes no pointer, and the descriptor that it returns is ours alone.
    unsafe {
        let faults = libc::ioctl(device.as_raw_fd(), USERFAULTFD_IOC_NEW as _, flags.bits());
        if faults < 0 { Err(io::Error::last_os_error()) } else { Ok(OwnedFd::from_raw_fd(faults)) }
    }
}

fn range(pages: &Pages) -> uffdio_range {
    uffdio_range { start: pages.start as u64, len: pages.len() as u64 }
}

/// Whether these pages can be written only through this process's page tables.
pub fn are_ordinary(pages: &[Pages]) -> bool {
    let read = |name| std::fs::read_to_string(format!("/proc/self/{name}"));
    matches!((read("maps"), read("status")), (Ok(maps), Ok(status)) if are_ordinary_in(&maps, &status, pages))
}

/// They must be private and anonymous. Nothing says which pages a device may write to, so the process must have mapped no
/// device, and have pinned no memory.
fn are_ordinary_in(maps: &str, status: &str, pages: &[Pages]) -> bool {
    let mut private: Vec<Pages> = Vec::new();
    for line in maps.lines() {
        let fields = Vec::from_iter(line.split_whitespace());
        let [addresses, rights, _, _, inode, ..] = fields[..] else { return false };
        let path = fields.get(5).unwrap_or(&"");
        if path.starts_with("/dev/") && !path.starts_with("/dev/shm/") && *path != "/dev/zero" {
            return false;
        }
        let edges = Vec::from_iter(addresses.split('-').flat_map(|edge| usize::from_str_radix(edge, 16)));
        if let ("rw-p", "0", &[start, end]) = (rights, inode, &edges[..]) {
            match private.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ => private.push(start..end),
            }
        }
    }
    let is_private = |pages: &Pages| {
        let around = private.get(private.partition_point(|it| it.end <= pages.start));
        around.is_some_and(|it| it.start <= pages.start && pages.end <= it.end)
    };
    status.lines().any(|line| line.split_whitespace().eq(["VmPin:", "0", "kB"])) && pages.iter().all(is_private)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAPS: &str = "1000-3000 rw-p 00000000 00:00 0 [heap]\n3000-5000 rw-p 00000000 00:00 0\n\
        5000-6000 rw-s 00000000 00:01 7 /dev/zero (deleted)\n6000-7000 rw-p 00000000 08:01 9 /data/weights.npy\n\
        8000-9000 rw-p 00000000 00:00 0\n9000-a000 rw-s 00000000 00:1a 4 /dev/shm/batch\n";
    const STATUS: &str = "VmLck:\t 0 kB\nVmPin:\t       0 kB\n";

    #[test]
    fn only_private_anonymous_pages_are_ordinary() {
        assert!(are_ordinary_in(MAPS, STATUS, &[0x2000..0x5000, 0x8000..0x9000]));
        for other in [0x4000..0x6000, 0x6000..0x7000, 0x7000..0x9000, 0x9000..0xa000, 0xb000..0xc000] {
            assert!(!are_ordinary_in(MAPS, STATUS, &[0x1000..0x2000, other.clone()]), "{other:x?}");
        }
    }

    #[test]
    fn none_is_ordinary_beside_a_device_or_pinned_memory() {
        let pages = [0x1000..0x2000, 0x8000..0x9000];
        assert!(!are_ordinary_in(&format!("{MAPS}b000-c000 rw-s 00000000 00:05 3 /dev/nvidiactl\n"), STATUS, &pages));
        assert!(!are_ordinary_in(MAPS, "VmPin:\t 64 kB\n", &pages));
    }
}
