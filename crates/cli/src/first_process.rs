//! The duties of a container's first process.
//!
//! The kernel gives pid 1 every orphan to reap, and drops each signal for which it has no handler. So that process forks,
//! and the command runs in the child like anywhere else. The parent only reaps, and passes signals on.

use std::process::ExitCode;
use std::{io, mem, ptr};

use rustix::process::{WaitOptions, getpid, wait};

/// Returns `None` in the process that is to run the command, and that one's exit code in pid 1.
/// It must be called before any thread is started.
pub fn serve() -> io::Result<Option<ExitCode>> {
    if !getpid().is_init() {
        return Ok(None);
    }
    // SAFETY: zeroed sets and a zeroed `siginfo_t` are valid, every pointer is to a live value, and the process has one
    // thread, so its fork may do anything.
    unsafe {
        let (mut all, mut before, mut info) = (mem::zeroed(), mem::zeroed(), mem::zeroed::<libc::siginfo_t>());
        libc::sigfillset(&mut all);
        libc::sigprocmask(libc::SIG_BLOCK, &all, &mut before);
        let child = match libc::fork() {
            -1 => return Err(io::Error::last_os_error()),
            0 => {
                libc::sigprocmask(libc::SIG_SETMASK, &before, ptr::null_mut());
                return Ok(None);
            }
            child => child,
        };
        loop {
            match libc::sigwaitinfo(&all, &mut info) {
                libc::SIGCHLD if let Some(code) = reap(child) => return Ok(Some(code)),
                libc::SIGCHLD | -1 => {}
                // A terminal's Ctrl-C has reached the child too.
                libc::SIGINT if info.si_code == libc::SI_KERNEL => {}
                signal => _ = libc::kill(child, signal),
            }
        }
    }
}

/// Reaps every process that has ended. Returns the exit code of `child`, as a shell would give it, if that is among them.
fn reap(child: libc::pid_t) -> Option<ExitCode> {
    while let Ok(Some((pid, status))) = wait(WaitOptions::NOHANG) {
        if pid.as_raw_pid() == child {
            let code = status.exit_status().or(status.terminating_signal().map(|signal| 128 + signal))?;
            return Some(ExitCode::from(code as u8));
        }
    }
    None
}
