//! One launch of the training program: the launcher's child, and the workers that have attached from it.
//!
//! The child is either the worker itself or a wrapper, such as a shell script. A wrapper can end before its worker,
//! and can hide its worker's failure, so a launch has ended only when both have, and is judged by both. A group has a
//! child for each of its processes, and its head is the worker that attaches.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use instep_protocol::{Serial, Step};
use instep_worker::status::{LoopPhase, StatusPage};
use rustix::process::{Pid, Signal};
use tokio::time::Instant;

use crate::environment::Rendezvous;
use crate::limits::oom_kills;
use crate::processes::{Processes, has_died_of};

/// How often a host that is due to end looks for hung workers. Looks are counted, so a pause of the host counts once.
pub const HANG_CHECK: Duration = Duration::from_secs(1);
/// A worker with a shorter `timeout` still gets this long.
const SHORTEST_HANG: Duration = Duration::from_secs(10);
/// How long after a notice a program may take to join. It could only leave again, and the shortest notice is 30 s.
const LONGEST_START: Duration = Duration::from_secs(20);

/// A process that has joined the job.
pub struct AttachedWorker {
    serial: Serial,
    pid: Option<Pid>,
    status: Arc<StatusPage>,
    has_exited: bool,
    /// Its activity at the last look, and for how long that has been the same.
    activity: u64,
    idle: Duration,
}

impl AttachedWorker {
    pub fn new(serial: Serial, pid: Option<Pid>, status: Arc<StatusPage>) -> Self {
        Self { serial, pid, status, has_exited: false, activity: 0, idle: Duration::ZERO }
    }

    pub fn kill(&self) {
        self.pid.into_iter().for_each(kill_with_descendants);
    }

    pub fn has_left_on_notice(&self) -> bool {
        self.status.has_left_on_notice()
    }

    fn verdict_on_its_change(&self) -> Verdict {
        if self.status.is_apply_wrong() { Verdict::WrongApply } else { Verdict::ChangedState }
    }

    fn has_failed_with_changed_state(&self) -> bool {
        self.has_exited && self.status.has_changed_state() && !self.status.has_ended_well()
    }

    /// The kernel is asked, since word of the exit may come after that of the script which has waited for it.
    fn has_failed(&self) -> bool {
        let is_gone = self.pid.is_some_and(|pid| rustix::process::test_kill_process(pid).is_err());
        is_gone && !self.status.has_ended_well()
    }

    fn look_for_hang(&mut self, ending: HostEnding) -> bool {
        let is_in_step = match (self.status.phase(), ending) {
            (LoopPhase::Elsewhere | LoopPhase::LongWork, _) => false,
            // Work after the job's last step may be what the program was run for.
            (LoopPhase::AfterStep(step), HostEnding::JobEnded(end)) => step < end.last,
            // A later step may be the first of a further loop.
            (LoopPhase::Computing(step), HostEnding::JobEnded(end)) => step <= end.last || end.is_over,
            _ => true,
        };
        let activity = self.status.activity();
        let is_idle = std::mem::replace(&mut self.activity, activity) == activity && is_in_step;
        self.idle = if is_idle { self.idle + HANG_CHECK } else { Duration::ZERO };
        self.idle >= self.status.timeout().max(SHORTEST_HANG)
    }
}

/// Where the job has ended: it has finished, its members have left their loops, or it was stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastStep {
    pub last: Step,
    /// No further loop can resume the job.
    pub is_over: bool,
}

/// Why the host is waiting only for its workers to exit.
#[derive(Clone, Copy, Debug)]
pub enum HostEnding {
    JobEnded(LastStep),
    Notice,
}

/// How a launch has ended.
pub enum Verdict {
    Done,
    /// It has exited with 0, and no worker has attached from it.
    NeverJoined,
    /// It has failed after an error that says that its loop changed the state.
    ChangedState,
    /// It has failed because its `apply` changed something that is not saved, or made a like mistake.
    WrongApply,
    /// The text completes "worker 3 ...".
    Failed(String),
}

/// Judges a child that has exited with 0, and from which no worker is known to have attached, by one of the workers that
/// named no launch, and removes that one. One that has ended well is taken first, since a script may have started a failed
/// one again. One that is running is taken last, since it is most likely another child's.
pub fn judge_by_anonymous_worker(child: &Child, workers: &mut Vec<AttachedWorker>) -> Verdict {
    let preference = |&index: &usize| {
        let worker = &workers[index];
        (worker.pid != child.pid, !worker.status.has_ended_well(), !worker.has_failed())
    };
    let Some(index) = (0..workers.len()).min_by_key(preference) else { return Verdict::NeverJoined };
    let worker = workers.swap_remove(index);
    if worker.pid == child.pid || !worker.has_failed() {
        return Verdict::Done;
    }
    if worker.status.has_changed_state() {
        return worker.verdict_on_its_change();
    }
    let pid = Pid::as_raw(worker.pid);
    Verdict::Failed(format!("exited with 0, but a process that had joined the job (pid {pid}) has failed"))
}

pub struct Child {
    /// That of process 0.
    pub pid: Option<Pid>,
    pub processes: Processes,
    /// Only a group has one.
    rendezvous: Option<Rendezvous>,
    pub slot: u32,
    /// Restarts of its slot since a worker there was last healthy.
    pub restarts: u32,
    pub given_up: bool,
    /// Oldest first. One that has exited is forgotten when another attaches, which may be its replacement.
    workers: Vec<AttachedWorker>,
    starting_since_notice: Duration,
    /// The host has killed it or its worker to obey a notice, which is no failure of the program.
    is_killed_after_notice: bool,
    /// [`oom_kills`] at its start.
    earlier_oom_kills: Option<u64>,
}

impl Child {
    pub fn new(processes: Processes, rendezvous: Option<Rendezvous>, slot: u32, restarts: u32) -> Self {
        let pid = processes.running().next();
        let (workers, starting_since_notice) = Default::default();
        Self {
            pid,
            processes,
            rendezvous,
            slot,
            restarts,
            given_up: false,
            workers,
            starting_since_notice,
            is_killed_after_notice: false,
            earlier_oom_kills: oom_kills(),
        }
    }

    /// In a group that has failed, it names the process that was the first to.
    pub fn name(&self) -> String {
        match self.processes.first_failure().filter(|_| self.rendezvous.is_some()) {
            Some(first) => format!("worker {} (process {}, pid {})", self.slot, first.process, Pid::as_raw(first.pid)),
            None => format!("worker {} (pid {})", self.slot, Pid::as_raw(self.pid)),
        }
    }

    pub fn handle_exit(&mut self, process: u32, exit: ExitStatus, has_notice: bool) {
        self.processes.handle_exit(process, exit, has_notice && self.has_attached(), Instant::now());
    }

    /// Once a process of a group has ended, and the others can't go on without it.
    pub fn kill_rest_of_group(&mut self) {
        let now = Instant::now();
        self.processes.check_loops(|process| self.workers.iter().any(|it| it.status.is_in_loop(process)), now);
        if self.processes.deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.kill();
            self.workers
                .iter()
                .filter(|worker| !worker.has_exited && worker.pid != self.pid)
                .for_each(AttachedWorker::kill);
        }
    }

    pub fn is_restart_futile(&self) -> bool {
        self.given_up || self.workers.iter().any(|worker| worker.status.are_arguments_wrong())
    }

    /// What `instep status` says of a child that has failed before it had taken a step, or that the host has given up.
    pub fn why_refused(&self, verdict: &Verdict) -> Option<String> {
        let has_joined = self.workers.iter().any(|worker| worker.status.has_taken_a_step()) && !self.given_up;
        if has_joined || matches!(verdict, Verdict::Done | Verdict::NeverJoined) {
            return None;
        }
        let how = if let Verdict::Failed(how) = verdict { how } else { "was refused by a check" };
        let error = self.workers.iter().find_map(|worker| worker.status.last_error());
        Some(error.unwrap_or_else(|| format!("its program {how}")))
    }

    pub fn has_attached(&self) -> bool {
        !self.workers.is_empty()
    }

    /// Whether it has obeyed a notice, or was killed for the first time. A worker that is killed again may have run out of memory.
    pub fn may_be_preempted(&self, anonymous_workers: &[AttachedWorker]) -> bool {
        let workers = if self.has_attached() { &self.workers } else { anonymous_workers };
        let exit = self.processes.exit();
        if exit.is_some_and(|exit| exit.success()) && workers.iter().any(AttachedWorker::has_left_on_notice) {
            return true;
        }
        let is_kill = |number: i32| [Signal::KILL, Signal::TERM].iter().any(|signal| signal.as_raw() == number);
        let signal = exit.and_then(|exit| exit.signal().or_else(|| exit.code()?.checked_sub(128)));
        self.restarts == 0 && signal.is_some_and(is_kill)
    }

    pub fn handle_attached(&mut self, worker: AttachedWorker) {
        // A script that restarts its worker by itself must not get round the rule on changes to the state.
        if self.workers.iter().any(AttachedWorker::has_failed_with_changed_state) {
            self.kill();
            return worker.kill();
        }
        self.workers.retain(|earlier| !earlier.has_exited && earlier.pid != worker.pid);
        self.workers.push(worker);
    }

    pub fn handle_worker_exited(&mut self, serial: Serial) {
        self.workers.iter_mut().filter(|worker| worker.serial == serial).for_each(|worker| worker.has_exited = true);
    }

    pub fn handle_killed_after_notice(&mut self, serial: Serial) {
        self.is_killed_after_notice |= self.workers.iter().any(|worker| worker.serial == serial);
    }

    /// `None` while the child, or a worker that it has started, is running.
    pub fn verdict(&self, has_notice: bool) -> Option<Verdict> {
        let exit = self.processes.exit()?;
        if self.workers.iter().any(|worker| !worker.has_exited && worker.pid != self.pid) {
            return None;
        }
        let has_died_of_notice = has_notice && has_died_of(exit, Signal::TERM);
        let may_lack_memory = has_died_of(exit, Signal::KILL) && oom_kills() > self.earlier_oom_kills;
        let hint = if may_lack_memory { ", probably because the machine or its cgroup ran out of memory" } else { "" };
        let failed = Verdict::Failed(format!("failed with {exit}{hint}"));
        if self.workers.is_empty() {
            return Some(match exit.success() {
                true if !has_notice => Verdict::NeverJoined,
                false if !self.is_killed_after_notice && !has_died_of_notice => failed,
                _ => Verdict::Done,
            });
        }
        let mut wrapped = self.workers.iter().filter(|worker| worker.pid != self.pid);
        let is_wrapper = self.workers.iter().all(|worker| worker.pid != self.pid);
        // A notice to every process ends a shell at once, while its worker finishes the step.
        let is_child_fine = exit.success() || (is_wrapper && has_died_of_notice);
        let failed_worker = wrapped.find(|worker| !worker.status.has_ended_well());
        Some(if is_child_fine && failed_worker.is_none() {
            Verdict::Done
        } else if let Some(worker) = self.workers.iter().find(|worker| worker.status.has_changed_state()) {
            worker.verdict_on_its_change()
        } else if self.is_killed_after_notice {
            Verdict::Done
        } else if let Some(worker) = failed_worker.filter(|_| is_child_fine) {
            let pid = Pid::as_raw(worker.pid);
            Verdict::Failed(format!(
                "ended with {exit}, but the process that had joined the job (pid {pid}) has failed"
            ))
        } else {
            failed
        })
    }

    /// To be called every [`HANG_CHECK`]. `None`: the host is not due to end, so nobody is kept waiting.
    pub fn kill_if_hung(&mut self, ending: Option<HostEnding>) {
        let slot = self.slot;
        for worker in self.workers.iter_mut().filter(|worker| !worker.has_exited) {
            match ending {
                None => worker.idle = Duration::ZERO,
                Some(ending) if worker.look_for_hang(ending) => {
                    let (pid, seconds) = (Pid::as_raw(worker.pid), std::mem::take(&mut worker.idle).as_secs());
                    tracing::warn!(
                        "killing worker {slot} (pid {pid}): this host is due to end, and the worker has stayed in one \
                         step for {seconds} s. Put long work in `with job.aside():`, or after the loop"
                    );
                    worker.kill();
                }
                Some(_) => {}
            }
        }
    }

    /// To be called every [`HANG_CHECK`] after a notice.
    pub fn kill_if_late_to_join(&mut self) {
        let slot = self.slot;
        if !self.has_attached() {
            self.starting_since_notice += HANG_CHECK;
            if self.starting_since_notice == LONGEST_START {
                let (pid, seconds) = (Pid::as_raw(self.pid), LONGEST_START.as_secs());
                tracing::warn!("killing worker {slot} (pid {pid}), which has not joined {seconds} s after the notice");
                self.is_killed_after_notice = true;
                self.kill();
            }
        }
    }

    pub fn signal(&self, signal: Signal) {
        let wrapped = self.workers.iter().filter(|worker| !worker.has_exited && worker.pid != self.pid);
        for pid in self.processes.running().chain(wrapped.filter_map(|worker| worker.pid)) {
            rustix::process::kill_process(pid, signal).ok();
        }
    }

    fn kill(&self) {
        self.processes.running().for_each(kill_with_descendants);
    }
}

pub fn kill_with_descendants(root: Pid) {
    for pid in crate::process_tree::with_descendants(root) {
        rustix::process::kill_process(pid, Signal::KILL).ok();
    }
}
