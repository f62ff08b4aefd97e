//! SIGTERM as a preemption notice: the worker leaves at the next step boundary instead of dying in mid-step.
//!
//! Slurm and systemd send it to every process of a job. A worker can't finish its step without its children, such as
//! a data loader's, so those obey it only from their own program, or once the worker is gone.

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering::Relaxed};

type Handler = extern "C" fn(libc::c_int, *mut libc::siginfo_t, *mut libc::c_void);

static GIVEN: AtomicBool = AtomicBool::new(false);
/// The worker's process.
static OWNER: AtomicI32 = AtomicI32::new(0);
/// In a child: the [`Handler`] that ours has replaced, or `SIG_DFL`.
static REPLACED: AtomicUsize = AtomicUsize::new(libc::SIG_DFL);

/// Catches SIGTERM while it lives, unless the program has its own plans for that signal.
pub(crate) struct Notice {
    installed: bool,
}

extern "C" fn on_signal(signal: libc::c_int, info: *mut libc::siginfo_t, context: *mut libc::c_void) {
    // SAFETY: all of these calls are async-signal-safe, the kernel has filled `info` in, and `REPLACED` is a `Handler`.
    unsafe {
        let (owner, own, errno) = (OWNER.load(Relaxed), libc::getpid(), *libc::__errno_location());
        if own == owner {
            GIVEN.store(true, Relaxed);
        } else if [owner, own, libc::getppid()].contains(&(*info).si_pid()) || libc::kill(owner, 0) != 0 {
            match REPLACED.load(Relaxed) {
                libc::SIG_DFL => {
                    libc::signal(signal, libc::SIG_DFL);
                    libc::raise(signal);
                }
                replaced => std::mem::transmute::<usize, Handler>(replaced)(signal, info, context),
            }
        }
        *libc::__errno_location() = errno;
    }
}

fn current_action() -> libc::sigaction {
    // SAFETY: a zeroed `sigaction` is valid, and with no new action the call only fills it in.
    unsafe {
        let mut action = std::mem::zeroed();
        libc::sigaction(libc::SIGTERM, std::ptr::null(), &mut action);
        action
    }
}

/// Sets the handler of SIGTERM if it is `expected` now.
fn replace_handler(expected: libc::sighandler_t, new: libc::sighandler_t) -> bool {
    let mut action = current_action();
    if action.sa_sigaction != expected {
        return false;
    }
    (action.sa_sigaction, action.sa_flags) = (new, libc::SA_RESTART | libc::SA_SIGINFO);
    // SAFETY: the pointer is to a live value, and our handler is async-signal-safe.
    unsafe { libc::sigaction(libc::SIGTERM, &action, std::ptr::null_mut()) == 0 }
}

fn ours() -> libc::sighandler_t {
    on_signal as Handler as libc::sighandler_t
}

/// Makes this process, a child of `worker`, ignore a SIGTERM from outside the program while that worker lives.
///
/// A handler that is written in Python is the program's own plan, and is left alone. It is told from a native one, such
/// as that of PyTorch's loader, by its lack of `SA_SIGINFO`.
pub fn outlive_notices(worker: i32) {
    let action = current_action();
    let handler = action.sa_sigaction;
    let is_native = action.sa_flags & libc::SA_SIGINFO != 0 && ![libc::SIG_IGN, ours()].contains(&handler);
    if handler == libc::SIG_DFL || is_native {
        OWNER.store(worker, Relaxed);
        REPLACED.store(handler, Relaxed);
        replace_handler(handler, ours());
    }
}

pub(crate) fn is_given() -> bool {
    GIVEN.load(Relaxed)
}

/// Acts as if this process had been signalled.
pub(crate) fn give() {
    GIVEN.store(true, Relaxed);
}

impl Notice {
    pub fn listen() -> Self {
        let own = std::process::id() as i32;
        let is_inherited = OWNER.swap(own, Relaxed) != own && current_action().sa_sigaction == ours();
        Self { installed: is_inherited || replace_handler(libc::SIG_DFL, ours()) }
    }

    pub fn is_given(&self) -> bool {
        is_given()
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
