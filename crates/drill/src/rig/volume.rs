//! A small ext4 filesystem in a file, for a machine whose power can be cut or whose disk can fill.
//!
//! A real device has a cache, which loses even direct writes unless they were synced. A loop device's cache is the dirty
//! pages of its file, so that file lies in a second filesystem, which loses power too.
//!
//! Mounts are made in a namespace of the drill's own, and loop devices detach themselves, so neither outlasts it.

use std::ffi::c_void;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_change, unmount};

// From linux/loop.h and linux/ext4.h.
const LOOP_CONFIGURE: u32 = 0x4c0a;
const LOOP_CTL_GET_FREE: u32 = 0x4c82;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
const EXT4_IOC_SHUTDOWN: u32 = 0x8004_587d;
const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
/// `struct loop_config` is this many 32-bit words. The first is the file, and this one the flags.
const LOOP_CONFIG_WORDS: usize = 76;
const LOOP_CONFIG_FLAGS: usize = 15;

const BLOCK: u64 = 4096;
/// mkfs drops a last group that is small, and we must know the size exactly.
const BLOCK_GROUP: u64 = 128 << 20;

/// Moves this thread, and those that it starts, to a mount namespace of their own, and tries out a volume in `folder`.
pub fn prepare(folder: &Path) -> io::Result<()> {
    // SAFETY: a mount namespace is no part of what Rust assumes that threads share.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }?;
    mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::DOWNSTREAM)?;
    let trial = Volume::open(&folder.join("trial"), 256 << 20)?;
    trial.set_full(false)?;
    trial.destroy()
}

pub struct Volume {
    /// `None` only if it could not be mounted again.
    disk: Option<Filesystem>,
    /// Holds nothing but the image of `disk`.
    medium: Filesystem,
    root: PathBuf,
    bytes: u64,
}

impl Volume {
    /// Mounts the volume of `root` there, after making it if there is none yet.
    pub fn open(root: &Path, bytes: u64) -> io::Result<Self> {
        let bytes = bytes.next_multiple_of(BLOCK_GROUP);
        let medium = Filesystem::open(&root.with_extension("img"), &root.with_extension("medium"), 2 * bytes)?;
        let mut volume = Self { disk: None, medium, root: root.to_owned(), bytes };
        volume.mount_disk()?;
        Ok(volume)
    }

    fn mount_disk(&mut self) -> io::Result<()> {
        self.disk = Some(Filesystem::open(&self.medium.root.join("disk.img"), &self.root, self.bytes)?);
        Ok(())
    }

    fn disk(&self) -> io::Result<&Filesystem> {
        self.disk.as_ref().ok_or_else(|| io::Error::other("its volume is not mounted"))
    }

    /// From now on nothing is saved: not dirty pages, not the open journal transaction, and not the device's cache.
    pub fn cut_power(&self) -> io::Result<()> {
        // The medium first, since a filesystem that shuts down flushes its device.
        self.medium.shut_down()?;
        self.disk()?.shut_down()
    }

    /// Drops what was only in memory, and recovers as after a reboot. Nothing may have its files open.
    pub fn restore_power(&mut self) -> io::Result<()> {
        self.unmount()?;
        self.medium.mount()?;
        self.mount_disk()
    }

    fn unmount(&mut self) -> io::Result<()> {
        self.disk.take().map_or(Ok(()), |disk| disk.unmount())?;
        self.medium.unmount()
    }

    /// Reserves every block for the filesystem itself. Unlike with a ballast file, deleting something doesn't help.
    pub fn set_full(&self, full: bool) -> io::Result<()> {
        let reserved = if full { self.bytes / BLOCK - 1 } else { 1024 };
        fs::write(format!("/sys/fs/ext4/{}/reserved_clusters", self.disk()?.device), reserved.to_string())
    }

    pub fn destroy(mut self) -> io::Result<()> {
        self.cut_power()?;
        self.unmount()?;
        fs::remove_dir(&self.root)?;
        fs::remove_dir(&self.medium.root)?;
        fs::remove_file(self.root.with_extension("img"))
    }
}

struct Filesystem {
    root: PathBuf,
    /// Such as `loop3`.
    device: String,
    /// The device detaches once this is closed and nothing is mounted from it.
    _attachment: File,
}

impl Filesystem {
    fn open(image: &Path, root: &Path, bytes: u64) -> io::Result<Self> {
        if !image.exists() {
            format(image, bytes)?;
        }
        let (device, attachment) = attach(&File::options().read(true).write(true).open(image)?)?;
        let filesystem = Self { root: root.to_owned(), device, _attachment: attachment };
        fs::create_dir_all(root)?;
        filesystem.mount()?;
        Ok(filesystem)
    }

    fn mount(&self) -> io::Result<()> {
        // Left to itself ext4 commits every 5 s, and would save much of what a program forgot to sync.
        let options = c"noinit_itable,noauto_da_alloc,commit=600";
        Ok(mount(format!("/dev/{}", self.device), &self.root, "ext4", MountFlags::NOATIME, options)?)
    }

    fn unmount(&self) -> io::Result<()> {
        // A child that the drill is forking may hold one of its files for an instant, and so may a loop device.
        let deadline = Instant::now() + Duration::from_secs(10);
        loop {
            match unmount(&self.root, UnmountFlags::empty()) {
                Err(Errno::BUSY) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(10)),
                outcome => return Ok(outcome?),
            }
        }
    }

    fn shut_down(&self) -> io::Result<()> {
        let flags = EXT4_GOING_FLAGS_NOLOGFLUSH;
        // SAFETY: this request reads one u32.
        unsafe { ioctl(&File::open(&self.root)?, EXT4_IOC_SHUTDOWN, (&raw const flags).cast()) }.map(drop)
    }
}

fn format(image: &Path, bytes: u64) -> io::Result<()> {
    let unfinished = image.with_extension("new");
    File::create(&unfinished)?.set_len(bytes)?;
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let mut mkfs = Command::new("mkfs.ext4");
    mkfs.env("PATH", path).args(["-qF", "-b4096", "-m0", "-N65536", "-Jsize=16", "-O^resize_inode"]);
    let output = mkfs.arg("-Elazy_itable_init=1,lazy_journal_init=1,nodiscard").arg(&unfinished).output();
    match output.map_err(|error| io::Error::other(format!("mkfs.ext4: {error}")))? {
        output if output.status.success() => {
            fs::rename(unfinished, image)?;
            image.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
        }
        output => Err(io::Error::other(format!("mkfs.ext4: {}", String::from_utf8_lossy(&output.stderr).trim()))),
    }
}

fn attach(image: &File) -> io::Result<(String, File)> {
    let control = File::open("/dev/loop-control")?;
    let mut config = [0u32; LOOP_CONFIG_WORDS];
    (config[0], config[LOOP_CONFIG_FLAGS]) = (image.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR);
    // SAFETY: this request reads a `loop_config`, which `config` is the size of.
    let configure = |device: File| unsafe { ioctl(&device, LOOP_CONFIGURE, config.as_ptr().cast()) }.map(|_| device);
    loop {
        // SAFETY: this request takes no argument.
        let name = format!("loop{}", unsafe { ioctl(&control, LOOP_CTL_GET_FREE, std::ptr::null()) }?);
        match File::options().read(true).write(true).open(format!("/dev/{name}")).and_then(configure) {
            // Another machine's thread took it first, or it is just being detached.
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::BUSY | Errno::NXIO)) => {}
            outcome => return outcome.map(|device| (name, device)),
        }
    }
}

/// # Safety
/// `argument` must point to what `request` reads.
unsafe fn ioctl(file: &File, request: u32, argument: *const c_void) -> io::Result<i32> {
    // SAFETY: the file is open, and the caller vouches for the argument.
    match unsafe { libc::ioctl(file.as_raw_fd(), request as _, argument) } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::{FileExt, OpenOptionsExt};

    use super::*;

    fn with_volume(test: impl FnOnce(&mut Volume, &Path)) {
        if !rustix::process::geteuid().is_root() || !Path::new("/dev/loop-control").exists() {
            return eprintln!("skipped: it needs root and loop devices");
        }
        let folder = tempfile::tempdir().unwrap();
        prepare(folder.path()).unwrap();
        let root = folder.path().join("disk");
        let mut volume = Volume::open(&root, (1 << 30) + 12_345).unwrap();
        test(&mut volume, &root);
        volume.destroy().unwrap();
    }

    #[test]
    fn a_power_loss_keeps_what_was_synced_and_nothing_after_it() {
        with_volume(|volume, root| {
            let mut log = File::create(root.join("log")).unwrap();
            log.write_all(b"synced").unwrap();
            log.sync_all().unwrap();
            log.write_all(b", and not").unwrap();
            drop(log);
            fs::write(root.join("never synced"), b"lost").unwrap();
            volume.cut_power().unwrap();
            volume.restore_power().unwrap();
            assert_eq!(fs::read(root.join("log")).unwrap(), b"synced");
            assert!(!root.join("never synced").exists());
        });
    }

    #[test]
    fn a_direct_write_is_lost_too_unless_it_was_synced() {
        #[repr(align(4096))]
        struct Page([u8; 4096]);

        with_volume(|volume, root| {
            let path = root.join("log");
            let log = File::options().write(true).create_new(true).custom_flags(libc::O_DIRECT).open(&path).unwrap();
            // Overwriting changes no metadata, so only the device's cache can lose it.
            for (byte, synced) in [(1, true), (2, true), (3, false)] {
                log.write_all_at(&Page([byte; 4096]).0, 0).unwrap();
                synced.then(|| log.sync_data().unwrap());
            }
            drop(log);
            volume.cut_power().unwrap();
            volume.restore_power().unwrap();
            assert_eq!(fs::read(path).unwrap()[0], 2);
        });
    }

    #[test]
    fn a_full_disk_stays_full_whatever_is_deleted() {
        with_volume(|volume, root| {
            fs::write(root.join("old"), vec![1; 1 << 20]).unwrap();
            volume.set_full(true).unwrap();
            fs::remove_file(root.join("old")).unwrap();
            assert_eq!(fs::write(root.join("new"), [1; 100]).unwrap_err().kind(), io::ErrorKind::StorageFull);
            volume.set_full(false).unwrap();
            fs::write(root.join("new"), [1; 100]).unwrap();
        });
    }
}
