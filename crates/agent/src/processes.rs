//! The launcher's own children in one launch: one for a plain worker, and one for each process of a group.
//!
//! A group can't go on without any of its processes. So when one fails, the others are killed, and the first failure is
//! the launch's exit status.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use rustix::process::{Pid, Signal};
use tokio::time::Instant;

/// After an exit code, the others may be about to say what went wrong: the first to exit need not be the first to fail.
/// The job doesn't wait for this, since the head leaves it as soon as a process hangs up.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// Whether a process, or the program of a shell script, has died of this signal.
pub fn has_died_of(exit: ExitStatus, signal: Signal) -> bool {
    [exit.signal(), exit.code().map(|code| code - 128)].contains(&Some(signal.as_raw()))
}

#[derive(Default)]
pub struct Processes {
    /// By their numbers in the group.
    running: BTreeMap<u32, Option<Pid>>,
    first_failure: Option<Failure>,
    /// A script has died of the notice, while the process that it has started finishes its step.
    exit_on_notice: Option<ExitStatus>,
    has_one_succeeded: bool,
    /// When those that are still running are killed.
    pub deadline: Option<Instant>,
}

#[derive(Clone, Copy)]
pub struct Failure {
    pub process: u32,
    pub pid: Option<Pid>,
    exit: ExitStatus,
}

impl Processes {
    pub fn add(&mut self, process: u32, pid: Option<Pid>) {
        self.running.insert(process, pid);
    }

    pub fn running(&self) -> impl Iterator<Item = Pid> {
        self.running.values().copied().flatten()
    }

    /// `obeys_notice`: the host has had one, and the group has joined, so its processes catch SIGTERM.
    pub fn handle_exit(&mut self, process: u32, exit: ExitStatus, obeys_notice: bool, now: Instant) {
        let pid = self.running.remove(&process).flatten();
        if exit.success() {
            self.has_one_succeeded = true;
        } else if obeys_notice && has_died_of(exit, Signal::TERM) {
            self.exit_on_notice = Some(exit);
        } else if self.first_failure.is_none() {
            self.first_failure = Some(Failure { process, pid, exit });
            self.end_by(if exit.signal().is_some() { now } else { now + LAST_WORDS });
        }
    }

    /// If a process has exited, even with 0, one that is still in the loop may wait for it in a collective for good.
    pub fn check_loops(&mut self, is_in_loop: impl Fn(u32) -> bool, now: Instant) {
        if self.has_one_succeeded && self.running.keys().copied().any(is_in_loop) {
            self.end_by(now + LAST_WORDS);
        }
    }

    fn end_by(&mut self, time: Instant) {
        if !self.running.is_empty() {
            self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
        }
    }

    pub fn first_failure(&self) -> Option<Failure> {
        self.first_failure
    }

    /// `None` while any is running.
    pub fn exit(&self) -> Option<ExitStatus> {
        let failure = self.first_failure.map(|failure| failure.exit).or(self.exit_on_notice);
        self.running.is_empty().then(|| failure.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn group() -> Processes {
        let mut processes = Processes::default();
        (0..3).for_each(|process| processes.add(process, None));
        processes
    }

    fn code(code: i32) -> ExitStatus {
        ExitStatus::from_raw(code << 8)
    }

    #[test]
    fn the_first_failure_ends_the_others_and_is_the_verdict() {
        let (now, killed) = (Instant::now(), ExitStatus::from_raw(Signal::KILL.as_raw()));
        for (first, deadline) in [(code(3), now + LAST_WORDS), (killed, now)] {
            let mut processes = group();
            processes.handle_exit(0, code(0), false, now);
            assert_eq!(processes.deadline, None);
            processes.handle_exit(2, first, false, now);
            assert_eq!((processes.deadline, processes.exit()), (Some(deadline), None));
            processes.handle_exit(1, code(1), false, now);
            assert_eq!(processes.exit(), Some(first));
        }
    }

    #[test]
    fn a_script_that_dies_of_the_notice_leaves_the_others_alone() {
        let (now, mut processes) = (Instant::now(), group());
        processes.handle_exit(1, code(143), true, now);
        processes.check_loops(|_| true, now);
        assert_eq!(processes.deadline, None);
        processes.handle_exit(0, code(0), true, now);
        processes.check_loops(|process| process != 2, now);
        assert_eq!(processes.deadline, None);
        processes.check_loops(|_| true, now);
        assert_eq!(processes.deadline, Some(now + LAST_WORDS));
    }
}
