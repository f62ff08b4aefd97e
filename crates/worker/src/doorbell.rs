//! A futex on which all of a host's workers wait for their agent's messages. See journal/wake-ups.md.
//!
//! A worker that is woken through its socket takes the agent's core before the next worker's message is written. So the
//! agent first writes to every socket, and then wakes the workers with one system call.

use std::io;
use std::num::NonZeroU32;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use instep_protocol::Serial;
use rustix::io::Errno;
use rustix::thread::futex::{self, Flags};
use rustix::time::{ClockId, Timespec, clock_gettime};

use crate::shm::Mapping;

const PAGE_BYTES: u64 = 4096;

/// A page of shared memory that counts how often the agent has rung.
#[derive(Debug)]
pub struct Doorbell(Mapping);

impl Doorbell {
    pub fn create() -> io::Result<Self> {
        Mapping::create("instep-doorbell", PAGE_BYTES).map(Self)
    }

    pub(crate) fn open(file: OwnedFd) -> io::Result<Self> {
        let mapping = Mapping::open(file, false)?;
        mapping.get(0, PAGE_BYTES).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self(mapping))
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.0.file()
    }

    fn rings(&self) -> &AtomicU32 {
        // SAFETY: the mapping is page-aligned and a page long, and an atomic is valid at any value.
        unsafe { self.0.base().cast().as_ref() }
    }

    /// Wakes these workers. Their messages must have been written and counted.
    pub fn ring(&self, workers: impl Iterator<Item = Serial>) {
        if let Some(bits) = workers.map(bit_of).reduce(|all, bit| all | bit) {
            self.rings().fetch_add(1, SeqCst);
            // It fails only for a bad address.
            futex::wake_bitset(self.rings(), Flags::empty(), i32::MAX as u32, bits).ok();
        }
    }

    /// Returns once `has_news` holds, a signal has come, or the time is up.
    pub(crate) fn wait(&self, worker: Serial, longest: Duration, has_news: impl Fn() -> bool) {
        let deadline = clock_gettime(ClockId::Monotonic) + Timespec::try_from(longest).unwrap_or_default();
        loop {
            let seen = self.rings().load(SeqCst);
            if has_news() {
                return;
            }
            match futex::wait_bitset(self.rings(), Flags::empty(), seen, Some(&deadline), bit_of(worker)) {
                Ok(()) | Err(Errno::AGAIN) => {}
                Err(_) => return,
            }
        }
    }
}

/// Workers that share a bit are woken in vain now and then.
fn bit_of(worker: Serial) -> NonZeroU32 {
    NonZeroU32::new(1 << (worker % u32::BITS)).unwrap_or(NonZeroU32::MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FOR_EVER: Duration = Duration::from_secs(3600);

    #[test]
    fn no_ring_is_missed_by_workers_that_share_a_bit_or_have_their_own() {
        let agent = Doorbell::create().unwrap();
        let (serials, sent) = ([1, 2, 33], AtomicU32::new(0));
        let (answer, answers) = std::sync::mpsc::channel();
        std::thread::scope(|scope| {
            for serial in serials {
                let doorbell = Doorbell::open(agent.file().try_clone_to_owned().unwrap()).unwrap();
                let (sent, answer) = (&sent, answer.clone());
                scope.spawn(move || {
                    for awaited in 1..=200 {
                        doorbell.wait(serial, FOR_EVER, || sent.load(SeqCst) >= awaited);
                        answer.send(sent.load(SeqCst)).unwrap();
                    }
                });
            }
            for message in 1..=200 {
                sent.store(message, SeqCst);
                agent.ring(serials.into_iter());
                assert_eq!(Vec::from_iter(answers.iter().take(3)), [message; 3]);
            }
        });
    }

    #[test]
    fn a_wait_without_news_lasts_its_whole_time() {
        let (began, longest) = (std::time::Instant::now(), Duration::from_millis(30));
        Doorbell::create().unwrap().wait(1, longest, || false);
        assert!(began.elapsed() >= longest);
    }
}
