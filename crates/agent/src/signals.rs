//! Which signals are a notice to a host, and which its workers ignore.
//!
//! | signal | the host | its workers and their children |
//! | --- | --- | --- |
//! | SIGTERM | takes it as a notice | see `instep_worker::outlive_notices` |
//! | SIGUSR1, SIGUSR2, which schedulers send as a warning | takes it as a notice | ignore it |
//! | SIGHUP | takes it as a notice, except under `nohup` | ignore it |

use std::io;

use futures_util::future::select_all;
use tokio::signal::unix::{Signal, SignalKind, signal};

const WARNINGS: [(libc::c_int, &str); 3] =
    [(libc::SIGUSR1, "SIGUSR1"), (libc::SIGUSR2, "SIGUSR2"), (libc::SIGHUP, "SIGHUP")];

pub struct NoticeSignals(Vec<(Signal, &'static str)>);

impl NoticeSignals {
    /// `is_ephemeral`: SIGHUP comes from the program whose embedded job this is, and is no notice.
    pub fn listen(is_ephemeral: bool) -> io::Result<Self> {
        let mut signals = vec![(signal(SignalKind::terminate())?, "SIGTERM")];
        for (number, name) in WARNINGS {
            if number != libc::SIGHUP || !(is_ephemeral || is_ignored(number)) {
                signals.push((signal(SignalKind::from_raw(number))?, name));
            }
        }
        Ok(Self(signals))
    }

    /// Waits for the next one, and returns its name.
    pub async fn recv(&mut self) -> &'static str {
        let index = select_all(self.0.iter_mut().map(|(signal, _)| Box::pin(signal.recv()))).await.1;
        self.0[index].1
    }
}

fn is_ignored(number: libc::c_int) -> bool {
    // SAFETY: a zeroed `sigaction` is valid, and with no new action the call only fills it in.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(number, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

/// For a worker, between fork and exec. A scheduler warns every process, and the host ends the workers' loops.
/// The program can still install handlers of its own.
pub fn ignore_warnings() {
    for (number, _) in WARNINGS {
        // SAFETY: it installs no handler, and is async-signal-safe.
        unsafe { libc::signal(number, libc::SIG_IGN) };
    }
}
