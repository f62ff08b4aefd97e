//! A worker's process and its descendants, as /proc shows them.

use std::fs::{read_dir, read_to_string};
use std::path::Path;
use std::time::Duration;

use rustix::process::Pid;

/// In one second. Idle loaders and loggers stay well below both, and a slow download exceeds the second.
const IDLE: Usage = Usage { cpu: Duration::from_millis(10), wake_ups: 20 };
/// Before 3.11, Python sleeps in `select`.
const SLEEPS: &[libc::c_long] = &[
    libc::SYS_clock_nanosleep,
    libc::SYS_nanosleep,
    libc::SYS_pselect6,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_select,
];

/// The field with this number in a process's `stat`, counted from the one after its name.
fn stat_field(process: &Path, number: usize) -> Option<String> {
    Some(read_to_string(process.join("stat")).ok()?.rsplit_once(") ")?.1.split(' ').nth(number)?.to_owned())
}

/// Workers share the host's process group, so their descendants are found by their parents. Parents come first.
pub fn with_descendants(root: Pid) -> Vec<Pid> {
    let with_parent = |entry: std::fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        Some((pid, Pid::from_raw(stat_field(&entry.path(), 1)?.parse().ok()?)?))
    };
    let mut others = Vec::from_iter(read_dir("/proc").into_iter().flatten().flatten().filter_map(with_parent));
    let (mut found, mut unvisited) = (Vec::new(), vec![root]);
    while let Some(pid) = unvisited.pop() {
        found.push(pid);
        unvisited.extend(others.extract_if(.., |(_, parent)| *parent == pid).map(|(child, _)| child));
    }
    found
}

/// What the threads of some processes have used so far, without the library's own.
#[derive(Clone, Copy, Default)]
struct Usage {
    cpu: Duration,
    wake_ups: u64,
}

impl Usage {
    fn of(processes: &[Pid]) -> Option<Self> {
        let mut usage = Self::default();
        for pid in processes {
            for thread in read_dir(format!("/proc/{pid}/task")).ok()? {
                let thread = thread.ok()?.path();
                if !read_to_string(thread.join("comm")).ok()?.starts_with("instep-") {
                    let text = read_to_string(thread.join("schedstat")).ok()?;
                    let field = |number| text.split_whitespace().nth(number)?.parse().ok();
                    usage.cpu += Duration::from_nanos(field(0)?);
                    usage.wake_ups += field(2)?;
                }
            }
        }
        // A kernel that keeps no such counts shows zeros.
        (usage.wake_ups > 0).then_some(usage)
    }
}

/// Tells a worker that is blocked from one that is at work, or in a sleep that ends by itself.
#[derive(Default)]
pub struct SignsOfWork(Option<Usage>);

impl SignsOfWork {
    /// To be called once a second. Whatever /proc doesn't show counts as work.
    pub fn is_blocked(&mut self, pid: Pid) -> bool {
        let now = is_waiting(pid).filter(|it| *it).and_then(|_| Usage::of(&with_descendants(pid)));
        std::mem::replace(&mut self.0, now).zip(now).is_some_and(|(before, now)| {
            now.cpu.abs_diff(before.cpu) < IDLE.cpu && now.wake_ups.abs_diff(before.wake_ups) < IDLE.wake_ups
        })
    }
}

/// Whether a process is stopped, or its main thread is in a system call that is no sleep.
fn is_waiting(pid: Pid) -> Option<bool> {
    let process = Path::new("/proc").join(pid.to_string());
    if stat_field(&process, 0)? == "T" {
        return Some(true);
    }
    let call = read_to_string(process.join("syscall")).ok()?.split(' ').next()?.parse().ok()?;
    Some(!SLEEPS.contains(&call))
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_process_is_blocked_only_if_it_neither_sleeps_nor_has_a_child_at_work() {
        let scripts = ["exec cat", "exec sleep 100", "while :; do :; done", "(while :; do :; done); exit"];
        let start = |script| Command::new("sh").args(["-c", script]).stdin(Stdio::piped()).spawn().unwrap();
        let mut children = scripts.map(|script| (start(script), SignsOfWork::default()));
        let is_right = (0..30).any(|_| {
            std::thread::sleep(Duration::from_millis(500));
            let blocked = children.each_mut().map(|(child, signs)| signs.is_blocked(Pid::from_child(child)));
            blocked == [true, false, false, false]
        });
        for (mut child, _) in children {
            crate::child::kill_with_descendants(Pid::from_child(&child));
            child.wait().unwrap();
        }
        assert!(is_right);
    }
}
