//! Child processes that can't outlive the drill, grouped so that one signal reaches a whole node at once.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::OnceLock;

use instep_workload::events::Role;
use rustix::process::{self as os, Pid, Resource, Rlimit, Signal};

/// The niceness that the drill was started with, which its children get back.
static NICENESS: OnceLock<i32> = OnceLock::new();

/// Takes every file descriptor that we may, and a priority that keeps faults on time when the job has all the cores.
/// Both are wishes: the drill works without them.
pub fn claim_resources() {
    let limit = os::getrlimit(Resource::Nofile);
    os::setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).ok();
    if let Ok(niceness) = os::getpriority_process(None) {
        NICENESS.get_or_init(|| niceness);
        os::setpriority_process(None, -15).ok();
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Coordinator,
    Etcd,
    Agent,
    Worker,
}

pub struct Process {
    pub part: Part,
    /// A worker's label, or its node's name.
    pub name: String,
    /// Stopped by a fault of its own, and not only along with its node.
    pub stopped: bool,
    pub vanished: bool,
    /// It was told to leave, so its end is no news.
    pub leaving: bool,
    /// It was told so by a notice, after which a program should not fail.
    pub has_notice: bool,
    /// It is a user's command, which may be a script that has started the real worker.
    pub is_program: bool,
    child: Child,
}

impl Process {
    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// The id can't have been reused, since a process is dropped when it is reaped.
    pub fn signal(&self, signal: Signal) {
        let all =
            if self.is_program { instep_agent::process_tree::with_descendants(self.pid()) } else { vec![self.pid()] };
        for pid in all {
            os::kill_process(pid, signal).ok();
        }
    }

    pub fn role(&self, leads: bool) -> Option<Role> {
        match self.part {
            Part::Coordinator if leads => Some(Role::Leader),
            Part::Coordinator => Some(Role::Standby),
            Part::Etcd => Some(Role::Etcd),
            Part::Agent => Some(Role::Agent),
            Part::Worker => None,
        }
    }

    /// Seconds of CPU so far, and resident bytes.
    pub fn usage(&self) -> Option<(f64, u64)> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.child.id())).ok()?;
        // Fields are counted from the state, which follows a name that may itself hold spaces.
        let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let number = |index: usize| fields.get(index)?.parse::<u64>().ok();
        let cpu_s = (number(11)? + number(12)?) as f64 / rustix::param::clock_ticks_per_second() as f64;
        Some((cpu_s, number(21)? * rustix::param::page_size() as u64))
    }
}

/// The processes of one node. It must stay on the thread that spawns them: they are killed when that thread ends.
#[derive(Default)]
pub struct Group {
    pub members: Vec<Process>,
    /// Meaningful only while there are members.
    id: Option<Pid>,
}

impl Group {
    /// `cgroup` is the `cgroup.procs` file of a group that the process is to run in.
    pub fn spawn(
        &mut self,
        part: Part,
        name: String,
        mut command: Command,
        log: File,
        cgroup: Option<&File>,
    ) -> io::Result<&mut Process> {
        let group = self.id.filter(|_| !self.members.is_empty());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(Pid::as_raw(group));
        let (drill, niceness, cgroup) = (os::getpid(), NICENESS.get().copied(), cgroup.map(File::as_raw_fd));
        let prepare = move || {
            os::set_parent_process_death_signal(Some(Signal::KILL))?;
            if os::getppid() != Some(drill) {
                return Err(io::ErrorKind::Interrupted.into());
            }
            if let Some(niceness) = niceness {
                os::setpriority_process(None, niceness)?;
            }
            // SAFETY: the caller keeps the file open across the spawn, and the buffer is as long as we say.
            match cgroup.map(|file| unsafe { libc::write(file, c"0".as_ptr().cast(), 1) }) {
                Some(-1) => Err(io::Error::last_os_error()),
                _ => Ok(()),
            }
        };
        // SAFETY: `prepare` makes system calls only; it takes no lock and allocates nothing.
        let child = unsafe { command.pre_exec(prepare) }.spawn().map_err(|error| {
            io::Error::new(error.kind(), format!("can't start {}: {error}", command.get_program().display()))
        })?;
        self.id = group.or(Some(Pid::from_child(&child)));
        self.members.push(Process {
            part,
            name,
            stopped: false,
            vanished: false,
            leaving: false,
            has_notice: false,
            is_program: false,
            child,
        });
        let last = self.members.len() - 1;
        Ok(&mut self.members[last])
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(id) = self.id.filter(|_| !self.members.is_empty()) {
            os::kill_process_group(id, signal).ok();
        }
    }

    /// Wakes all but those that a fault of their own keeps stopped.
    pub fn resume(&self) {
        if self.members.iter().any(|process| process.stopped) {
            self.members.iter().filter(|process| !process.stopped).for_each(|process| process.signal(Signal::CONT));
        } else {
            self.signal(Signal::CONT);
        }
    }

    /// The processes of one worker.
    pub fn worker(&mut self, label: &str) -> Vec<&mut Process> {
        self.members.iter_mut().filter(|process| process.part == Part::Worker && process.name == label).collect()
    }

    /// Kills everything, and waits until its files and sockets are closed.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        for mut process in self.members.drain(..) {
            process.child.wait().ok();
        }
    }

    /// Those that have ended, each with how.
    pub fn reap(&mut self) -> Vec<(Process, io::Result<ExitStatus>)> {
        let mut ended = Vec::new();
        for mut process in std::mem::take(&mut self.members) {
            match process.child.try_wait() {
                Ok(None) => self.members.push(process),
                Ok(Some(status)) => ended.push((process, Ok(status))),
                Err(error) => ended.push((process, Err(error))),
            }
        }
        // A program's own children may be left. The group's id is not given out again while they live.
        if let Some(id) = self.id.filter(|_| self.members.is_empty() && !ended.is_empty()) {
            os::kill_process_group(id, Signal::KILL).ok();
        }
        ended
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        self.kill();
    }
}
