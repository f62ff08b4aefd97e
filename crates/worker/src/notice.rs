//! SIGTERM as a preemption notice: the worker leaves at the next step boundary instead of dying in mid-step.

use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};

static GIVEN: AtomicBool = AtomicBool::new(false);
static OWNER: AtomicI32 = AtomicI32::new(0);

/// Catches SIGTERM while it lives, unless the program has its own plans for that signal.
pub(crate) struct Notice {
    installed: bool,
}

extern "C" fn on_signal(signal: libc::c_int) {
    // SAFETY: all of these calls are async-signal-safe.
    unsafe {
        if libc::getpid() == OWNER.load(Ordering::Relaxed) {
            GIVEN.store(true, Ordering::Relaxed);
        } else {
            // A forked child, such as a data loader, dies as it would have without us.
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

/// Sets the handler of SIGTERM if it is `expected` now.
fn replace_handler(expected: libc::sighandler_t, new: libc::sighandler_t) -> bool {
    // SAFETY: a zeroed `sigaction` is valid, both pointers are to live values, and our handler is async-signal-safe.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        if libc::sigaction(libc::SIGTERM, std::ptr::null(), &mut action) != 0 || action.sa_sigaction != expected {
            return false;
        }
        (action.sa_sigaction, action.sa_flags) = (new, libc::SA_RESTART);
        libc::sigaction(libc::SIGTERM, &action, std::ptr::null_mut()) == 0
    }
}

fn ours() -> libc::sighandler_t {
    on_signal as extern "C" fn(libc::c_int) as libc::sighandler_t
}

impl Notice {
    pub fn listen() -> Self {
        OWNER.store(std::process::id() as i32, Ordering::Relaxed);
        Self { installed: replace_handler(libc::SIG_DFL, ours()) }
    }

    pub fn is_given(&self) -> bool {
        GIVEN.load(Ordering::Relaxed)
    }
}

impl Drop for Notice {
    fn drop(&mut self) {
        // A second notice must not kill a worker that is tidying up after the first.
        if self.installed && !self.is_given() {
            replace_handler(ours(), libc::SIG_DFL);
        }
    }
}
