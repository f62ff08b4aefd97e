//! The watch: it puts off the hash of a whole result until that is needed, or until the loop is about to write to the state.
//!
//! A write to a protected page, also by a system call or another thread, waits until the result is hashed. So the hash is
//! always the one that would have been taken right after `apply`. See journal/watching-the-state.md.

mod balance;
mod frozen;
mod protection;
#[cfg(test)]
mod tests;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, PoisonError, RwLock};
use std::thread::JoinHandle;
use std::time::Duration;

use instep_protocol::Step;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};

use self::balance::Balance;
pub use self::balance::Stopwatch;
use self::frozen::{Frozen, Taken};
use self::protection::{Pages, Protection};
use crate::KeptArrays;
use crate::image::Flat;

/// A smaller state is hashed in about the time that a watch takes.
const LEAST_BYTES: u64 = 2 << 20;
/// A program may open a device at any time, so the pages are vetted again after so many results.
const VETTED_FOR: u32 = 64;

#[derive(Default)]
pub struct Watch {
    /// It starts when it is first wanted.
    guard: Option<Guard>,
    balance: Balance,
    registered: Vec<Pages>,
    since_vetted: u32,
    armed: Option<Armed>,
}

/// A result that is watched.
struct Armed {
    /// It is here, and not with the guard, while its protection is lifted.
    paused: Option<Frozen>,
    _arrays: KeptArrays,
    /// Of watching it so far.
    cost: Duration,
}

/// The thread that hashes a result when the loop is about to write to it.
struct Guard {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    /// A forked child has the descriptors too, and would lift its parent's protection.
    owner: u32,
}

struct Shared {
    protection: Protection,
    stop: OwnedFd,
    /// Pages are protected only while this has them.
    frozen: RwLock<Option<Frozen>>,
}

impl Watch {
    /// Watches the state that `apply` has just left, before `step`, if that is possible and pays. Returns whether it does.
    pub(crate) fn arm(
        &mut self,
        step: Step,
        result: Arc<Flat<'static>>,
        keep: impl FnOnce() -> Option<KeptArrays>,
    ) -> bool {
        assert!(self.armed.is_none(), "the last result is still watched");
        if result.bytes < LEAST_BYTES || !self.balance.should_watch() {
            return false;
        }
        let stopwatch = Stopwatch::start();
        let arrays = keep().filter(|_| self.protect(step, result).is_some());
        self.armed = arrays.map(|_arrays| Armed { paused: None, _arrays, cost: stopwatch.elapsed() });
        if self.armed.is_none() {
            self.balance.rest();
        }
        self.armed.is_some()
    }

    fn protect(&mut self, step: Step, result: Arc<Flat<'static>>) -> Option<()> {
        let frozen = Frozen::new(step, result)?;
        if self.guard.is_none() {
            self.guard = Some(Guard::start().ok()?);
        }
        let shared = &self.guard.as_ref()?.shared;
        self.since_vetted += 1;
        let is_vetted = self.registered == frozen.pages && self.since_vetted < VETTED_FOR;
        // New arrays can have the addresses of old ones that were unmapped, and are then not registered.
        let Err(frozen) = (if is_vetted { shared.freeze(frozen) } else { Err(frozen) }) else { return Some(()) };
        if self.registered != frozen.pages {
            self.registered.drain(..).for_each(|pages| shared.protection.unregister(&pages));
        }
        self.since_vetted = VETTED_FOR;
        protection::are_ordinary(&frozen.pages).then_some(())?;
        self.registered.clone_from(&frozen.pages);
        frozen.pages.iter().try_for_each(|pages| shared.protection.register(pages)).ok()?;
        self.since_vetted = 0;
        shared.freeze(frozen).ok()
    }

    /// A result that is not watched has been hashed since then.
    pub fn note_hash(&mut self, stopwatch: Stopwatch) {
        self.balance.note_hash(stopwatch.elapsed());
    }

    /// Lifts the protection while the worker is idle, so that `apply` need not wait for that. None of the user's code may run
    /// before [`Self::resume`] or [`Self::disarm`].
    pub fn pause(&mut self) {
        let Some((guard, armed)) = self.guard.as_ref().zip(self.armed.as_mut()) else { return };
        let stopwatch = Stopwatch::start();
        // Protecting the pages again would hide that some were discarded.
        if guard.shared.with_result(Frozen::is_protected) == Some(true) {
            armed.paused = guard.shared.thaw();
            armed.cost += stopwatch.elapsed();
        }
    }

    pub fn resume(&mut self) {
        let Some((guard, armed)) = self.guard.as_ref().zip(self.armed.as_mut()) else { return };
        if let Some(frozen) = armed.paused.take() {
            let stopwatch = Stopwatch::start();
            // It fails only if the pages were remapped, and the result is then lost.
            guard.shared.freeze(frozen).ok();
            armed.cost += stopwatch.elapsed();
        }
    }

    /// Whether the watch is paused, and the state is the result. Its pages were all still protected when the pause began.
    pub(crate) fn is_paused_on(&self, now: &Flat<'_>) -> bool {
        self.armed.as_ref().and_then(|armed| armed.paused.as_ref()).is_some_and(|frozen| frozen.is_unwritten(now))
    }

    fn with_result<T>(&mut self, look: impl FnOnce(&Frozen, &Protection) -> T) -> Option<T> {
        self.resume();
        self.guard.as_ref().filter(|_| self.armed.is_some())?.shared.with_result(look)
    }

    /// Whether the state is in the watched arrays, and nothing has been written to them. It doesn't look for lost pages.
    pub(crate) fn is_unwritten(&mut self, now: &Flat<'_>) -> bool {
        self.with_result(|frozen, _| frozen.is_unwritten(now)) == Some(true)
    }

    /// Whether the state is sure to be the watched result: it is unwritten, and none of its pages was discarded or remapped.
    pub(crate) fn is_untouched(&mut self, now: &Flat<'_>) -> bool {
        self.is_paused_on(now)
            || self.with_result(|frozen, protection| frozen.is_unwritten(now) && frozen.is_protected(protection))
                == Some(true)
    }

    /// `None` if no result is watched, or if some of its pages were discarded or remapped before it was hashed.
    pub fn take(&mut self) -> Option<Taken> {
        self.with_result(Frozen::take)?
    }

    /// The state is about to be changed or dropped.
    pub fn disarm(&mut self) {
        let Some(armed) = self.armed.take() else { return };
        if let Some(guard) = self.guard.as_ref().filter(|guard| guard.is_ours()) {
            let stopwatch = Stopwatch::start();
            let was_hashed = armed.paused.is_none() && guard.shared.clear().is_none_or(|it| it.is_taken());
            self.balance.note_watch(armed.cost + stopwatch.elapsed(), was_hashed);
        }
    }
}

impl Shared {
    fn with_result<T>(&self, look: impl FnOnce(&Frozen, &Protection) -> T) -> Option<T> {
        self.frozen.read().unwrap_or_else(PoisonError::into_inner).as_ref().map(|it| look(it, &self.protection))
    }

    /// Protects all of the result's pages, or else none.
    fn freeze(&self, frozen: Frozen) -> Result<(), Frozen> {
        let mut slot = self.frozen.write().unwrap_or_else(PoisonError::into_inner);
        if frozen.pages.iter().any(|pages| self.protection.protect(pages).is_err()) {
            frozen.pages.iter().for_each(|pages| self.protection.lift(pages));
            return Err(frozen);
        }
        *slot = Some(frozen);
        Ok(())
    }

    /// Lifts the protection and returns the result, unless that has been hashed.
    fn thaw(&self) -> Option<Frozen> {
        let mut slot = self.frozen.write().unwrap_or_else(PoisonError::into_inner);
        let frozen = slot.take_if(|frozen| !frozen.is_taken())?;
        frozen.pages.iter().for_each(|pages| self.protection.lift(pages));
        Some(frozen)
    }

    /// The same even if it has.
    fn clear(&self) -> Option<Frozen> {
        self.thaw().or_else(|| self.frozen.write().unwrap_or_else(PoisonError::into_inner).take())
    }

    fn serve(&self) {
        loop {
            let mut waits = [PollFd::new(&self.protection, PollFlags::IN), PollFd::new(&self.stop, PollFlags::IN)];
            if poll(&mut waits, None).is_ok() && !waits[1].revents().is_empty() {
                return;
            }
            if self.protection.take_fault() {
                self.with_result(Frozen::take);
            }
        }
    }
}

impl Guard {
    fn start() -> io::Result<Self> {
        let (protection, stop) = (Protection::new()?, eventfd(0, EventfdFlags::CLOEXEC)?);
        let shared = Arc::new(Shared { protection, stop, frozen: RwLock::default() });
        let theirs = shared.clone();
        let thread = std::thread::Builder::new().name("instep-watch".into()).spawn(move || theirs.serve())?;
        Ok(Self { shared, thread: Some(thread), owner: std::process::id() })
    }

    fn is_ours(&self) -> bool {
        std::process::id() == self.owner
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        let thread = self.thread.take();
        if self.is_ours() && rustix::io::write(&self.shared.stop, &1u64.to_ne_bytes()).is_ok() {
            thread.into_iter().for_each(|thread| drop(thread.join()));
        } else {
            std::mem::forget(thread);
        }
    }
}
