//! Starting the host's workers, restarting those that fail, and answering signals.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use instep_protocol::Serial;
use instep_protocol::host::Exit;
use instep_worker::group::GROUP_VARIABLE;
use instep_worker::status::StatusPage;
use instep_worker::{AGENT_VARIABLE, LAUNCH_VARIABLE};
use rustix::process::{Pid, Signal};
use tokio::io::AsyncReadExt;
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until, timeout};

use crate::child::{
    AttachedWorker, Child, HANG_CHECK, HostEnding, LastStep, Verdict, judge_by_anonymous_worker, kill_with_descendants,
};
use crate::environment::{self, JoinReminder, Rendezvous};
use crate::event_sender::{Event, EventSender};
use crate::processes::Processes;
use crate::signals::{NoticeSignals, ignore_warnings};
use crate::{Error, Options, Source, failed_to, limits};

/// How long a host that is interrupted before step 1 waits for the leader to record that.
const REPORT_WAIT: Duration = Duration::from_secs(5);
/// A scheduler signals one process after another, so the host's notice may come this long after a worker has died of its own.
const NOTICE_SPREAD: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Succeeded,
    /// The host has left on a notice, before the end of the job.
    Preempted,
    /// The same, and its disk may have one of the last copies of the job's committed steps.
    PreemptedWithLastCopy,
    /// The host has left on a notice, and a worker failed as it left.
    FailedAfterNotice,
    /// An operator has evicted the host's last worker, before the end of the job.
    Evicted,
    /// The same, and its disk may have one of the last copies of the job's committed steps.
    EvictedWithLastCopy,
    /// A worker failed more often than it may be restarted, or its state kept drifting.
    Failed,
    /// A worker failed after its loop had changed the state. Running the same program again would hide that.
    ChangedState,
    Interrupted,
}

/// What the control thread tells the launcher.
pub enum Tiding {
    /// With the number of the launch that it says it comes from.
    Attached(Option<u32>, AttachedWorker),
    Detached(Serial, Arc<StatusPage>),
    /// The process of a worker that has detached has ended.
    Exited(Serial),
    /// A worker is being killed, so that the host can obey its notice.
    KilledAfterNotice(Serial),
    /// The worker of this launch has taken part in committed steps for long enough.
    Healthy(u32),
    Job(JobStage),
    /// A worker has been told to leave. Its loop may reach its end all the same.
    ToldToLeave(Serial),
    /// The worker of this launch is given up. It is not restarted, and the run has failed.
    GivenUp {
        reason: &'static str,
        launch: Option<u32>,
    },
    Exit(Exit),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobStage {
    /// The job is new, and no worker has given it a state yet.
    WithoutState,
    Ended(LastStep),
    Other,
}

/// A restart that is waiting out its delay.
struct PendingRestart {
    due: Instant,
    slot: u32,
    restarts: u32,
}

struct ProcessExit {
    launch: u32,
    process: u32,
    status: std::io::Result<ExitStatus>,
}

struct Children<'a> {
    options: &'a Options,
    /// Of each worker.
    processes: u32,
    socket: &'a str,
    event_sender: &'a EventSender,
    /// By launch.
    children: BTreeMap<u32, Child>,
    exits: JoinSet<ProcessExit>,
    launches: u32,
    pending: Vec<PendingRestart>,
    /// The slots from which a worker has ever attached.
    joined_slots: BTreeSet<u32>,
    /// Workers whose wrapper passed on the agent's socket and not the launch. Each stands for a child that seems not to join.
    anonymous_workers: Vec<AttachedWorker>,
    /// The workers have been told to leave, and none is restarted.
    is_leaving: bool,
    /// The host has had a notice, and nothing had failed until then.
    has_notice: bool,
    /// The worker that detached last had had a notice of its own.
    had_last_worker_notice: bool,
    /// The worker that detached last was sent away before its loop's end. Without a notice, that is an eviction.
    was_last_worker_sent_away: bool,
    /// The program may have had more to do, even if the job stands at the end of a loop.
    is_cut_short: bool,
    /// The workers that a notice has sent away, and whose loops are not known to have reached their ends.
    sent_away: BTreeSet<Serial>,
    /// Whether every worker that has detached since the notice had finished its loop. `None` until one has detached.
    have_loops_finished: Option<bool>,
    outcome: Outcome,
}

impl<'a> Children<'a> {
    fn new(options: &'a Options, socket: &'a str, event_sender: &'a EventSender) -> Self {
        Self {
            options,
            processes: if let Source::Launch { processes, .. } = options.source { processes } else { 1 },
            socket,
            event_sender,
            children: BTreeMap::new(),
            exits: JoinSet::new(),
            launches: 0,
            pending: Vec::new(),
            joined_slots: BTreeSet::new(),
            anonymous_workers: Vec::new(),
            is_leaving: false,
            has_notice: false,
            had_last_worker_notice: false,
            was_last_worker_sent_away: false,
            is_cut_short: false,
            sent_away: BTreeSet::new(),
            have_loops_finished: None,
            outcome: Outcome::Succeeded,
        }
    }

    fn launch(&mut self, command: &[OsString], slot: u32, restarts: u32) -> Result<(), Error> {
        self.launches += 1;
        let launch = self.launches;
        if slot == 0 {
            self.event_sender.post(Event::FirstSlot(launch));
        }
        let rendezvous = (self.processes > 1).then(Rendezvous::new).transpose().map_err(failed_to("reserve a port"))?;
        let mut processes = Processes::default();
        for number in 0..self.processes {
            let mut process = self.command(command, launch, slot * self.processes + number);
            process.envs(rendezvous.iter().flat_map(|rendezvous| rendezvous.variables(number, self.processes)));
            let started = process.spawn().inspect_err(|_| processes.running().for_each(kill_with_descendants));
            let mut child = started.map_err(failed_to(format!("start {}", command[0].display())))?;
            let pid = child.id().and_then(|pid| Pid::from_raw(pid as i32));
            processes.add(number, pid);
            pid.into_iter().for_each(limits::prefer_as_oom_victim);
            self.exits.spawn(async move {
                let status = child.wait().await;
                if status.as_ref().is_ok_and(|exit| exit.signal() == Some(Signal::TERM.as_raw())) {
                    tokio::time::sleep(NOTICE_SPREAD).await;
                }
                ProcessExit { launch, process: number, status }
            });
        }
        self.children.insert(launch, Child::new(processes, rendezvous, slot, restarts));
        Ok(())
    }

    fn command(&self, command: &[OsString], launch: u32, local_rank: u32) -> Command {
        let local_size = self.options.workers * self.processes;
        let mut process = Command::new(&command[0]);
        process.args(&command[1..]).env(AGENT_VARIABLE, self.socket).env(LAUNCH_VARIABLE, launch.to_string());
        process.env_remove(GROUP_VARIABLE).envs(environment::of_worker(local_rank, local_size));
        if let Source::Launch { adopt_settings: Some(step), .. } = &self.options.source {
            // python/instep/torch/_state/adoption.py reads it.
            process.env("INSTEP_ADOPT_SETTINGS", step.to_string());
        }
        if let Some(threads) = limits::threads_per_worker(local_size) {
            process.env(limits::THREADS_VARIABLE, threads.to_string());
        }
        let prepare = || {
            ignore_warnings();
            Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?)
        };
        // SAFETY: between fork and exec this only makes system calls, and allocates nothing.
        unsafe { process.pre_exec(prepare) };
        process
    }

    fn handle_exit(&mut self, ProcessExit { launch, process, status }: ProcessExit) -> Result<(), Error> {
        let status = status.map_err(failed_to("wait for a worker"))?;
        if let Some(child) = self.children.get_mut(&launch) {
            child.handle_exit(process, status, self.is_leaving);
        }
        Ok(())
    }

    /// When a restart is due, or the rest of a group that has failed is to be killed.
    fn next_deadline(&self) -> Option<Instant> {
        let kills = self.children.values().filter_map(|child| child.processes.deadline);
        self.pending.iter().map(|restart| restart.due).chain(kills).min()
    }

    fn launch_due(&mut self) {
        let Source::Launch { command, .. } = &self.options.source else { return };
        let now = Instant::now();
        let due: Vec<_> = self.pending.extract_if(.., |restart| restart.due <= now).collect();
        for PendingRestart { slot, restarts, .. } in due {
            if let Err(error) = self.launch(command, slot, restarts) {
                self.restart_or_fail(slot, restarts, &format!("worker {slot} failed: {error}"));
            }
        }
    }

    fn restart_or_fail(&mut self, slot: u32, restarts: u32, failure: &str) {
        let Source::Launch { policy, .. } = &self.options.source else { return };
        let Some(delay) = policy.delay(restarts).filter(|_| !self.is_leaving) else { return self.fail(failure) };
        let (restarts, most) = (restarts + 1, policy.max_restarts);
        let when = if delay.is_zero() { String::new() } else { format!(" in {} s", delay.as_secs()) };
        tracing::warn!("{failure}; restart {restarts} of {most}{when}");
        self.pending.push(PendingRestart { due: Instant::now() + delay, slot, restarts });
    }

    fn fail(&mut self, why: &str) {
        tracing::error!("{why}");
        if self.outcome == Outcome::Succeeded {
            self.outcome = Outcome::Failed;
        }
    }

    fn handle_notice(&mut self, source: &str) {
        tracing::info!("got notice; leaving at the next step boundary ({source})");
        self.has_notice |= self.outcome == Outcome::Succeeded;
        self.is_cut_short |= !self.children.values().any(Child::has_attached) && !self.children.is_empty();
        self.event_sender.post(Event::Notice);
        self.leave();
    }

    fn final_outcome(&self, stage: JobStage) -> Outcome {
        let is_cut_short = self.is_cut_short || !self.sent_away.is_empty();
        let has_job_ended = match stage {
            JobStage::Ended(end) => end.is_over || !is_cut_short,
            // The other hosts may still be saving the last snapshot.
            _ => self.have_loops_finished == Some(true) && !is_cut_short,
        };
        match self.outcome {
            Outcome::Succeeded if !has_job_ended && (self.has_notice || self.had_last_worker_notice) => {
                Outcome::Preempted
            }
            Outcome::Succeeded if !has_job_ended && self.was_last_worker_sent_away => Outcome::Evicted,
            Outcome::Failed if !has_job_ended && self.has_notice => Outcome::FailedAfterNotice,
            outcome => outcome,
        }
    }

    /// Takes the workers out at the next step boundary.
    fn leave(&mut self) {
        self.is_leaving = true;
        for PendingRestart { slot, .. } in std::mem::take(&mut self.pending) {
            self.fail(&format!("worker {slot} is not restarted, since this host is leaving"));
        }
        self.event_sender.post(Event::Leaving);
    }

    fn handle_attached(&mut self, launch: Option<u32>, worker: AttachedWorker) {
        // Workers that others start have no child to stand for, and nothing would ever let go of their status pages.
        if !matches!(self.options.source, Source::Launch { .. }) {
            return;
        }
        let Some(launch) = launch else { return self.anonymous_workers.push(worker) };
        if let Some(child) = self.children.get_mut(&launch) {
            self.joined_slots.insert(child.slot);
            child.handle_attached(worker);
        } else if launch <= self.launches {
            tracing::warn!("killing a worker whose script ended before it joined; its slot may have another by now");
            worker.kill();
        }
    }

    fn handle_detached(&mut self, serial: Serial, status: &StatusPage) {
        self.had_last_worker_notice = status.has_left_on_notice();
        if self.has_notice || self.had_last_worker_notice {
            *self.have_loops_finished.get_or_insert(true) &= status.has_finished_loop() && status.has_ended_well();
        }
        if status.has_finished_loop() && status.has_ended_well() {
            self.sent_away.remove(&serial);
        } else if status.was_preempted() {
            self.sent_away.insert(serial);
        }
        self.was_last_worker_sent_away = self.sent_away.contains(&serial);
    }

    /// Acts on each launch that has ended.
    fn settle(&mut self) {
        let verdicts =
            self.children.iter().filter_map(|(launch, child)| Some((*launch, child.verdict(self.is_leaving)?)));
        for (launch, verdict) in verdicts.collect::<Vec<_>>() {
            let Some(child) = self.children.remove(&launch) else { continue };
            let worker = child.name();
            let may_have_joined = child.has_attached() || !self.anonymous_workers.is_empty();
            let may_be_preempted = child.may_be_preempted(&self.anonymous_workers);
            let verdict = match verdict {
                Verdict::NeverJoined => judge_by_anonymous_worker(&child, &mut self.anonymous_workers),
                verdict => verdict,
            };
            if may_have_joined && !self.is_leaving && !may_be_preempted {
                self.event_sender.post(Event::WorkerEnded);
            }
            if let Some(reason) = child.why_refused(&verdict).filter(|_| !self.is_leaving && !may_be_preempted) {
                self.event_sender.post(Event::RefusedJoiner(reason));
            }
            match verdict {
                Verdict::NeverJoined if !self.joined_slots.contains(&child.slot) => self.fail(&format!(
                    "{worker} has exited without joining this job, so nothing that it trained is averaged or saved. If \
                     it is started through sudo, a container or the like, pass on {AGENT_VARIABLE}, {LAUNCH_VARIABLE} \
                     and LOCAL_RANK; a script must wait for the program that it starts"
                )),
                Verdict::Done | Verdict::NeverJoined => tracing::debug!("{worker} is done"),
                Verdict::WrongApply => {
                    tracing::error!(
                        "{worker} failed because a check refused what its `apply` did. Another worker would do the \
                         same, so it is not restarted, and this host leaves the job. Mend the program as its error \
                         says, and run it again"
                    );
                    self.outcome = Outcome::ChangedState;
                    self.leave();
                }
                Verdict::ChangedState => {
                    tracing::error!(
                        "{worker} failed because its loop changed the state, or made a like mistake. Another worker \
                         would train on wrongly, so it is not restarted, and this host leaves the job. Mend the \
                         program, and start it with `--mended STEP`, for the last step that it took"
                    );
                    self.outcome = Outcome::ChangedState;
                    self.leave();
                }
                Verdict::Failed(how) if child.is_restart_futile() => self.fail(&format!("{worker} {how}")),
                Verdict::Failed(how) => self.restart_or_fail(child.slot, child.restarts, &format!("{worker} {how}")),
            }
        }
    }

    /// Only the worker of slot 0 may give a new job its state, so without it the others would wait in vain.
    fn leave_if_founder_is_lost(&mut self) {
        let running = self.children.values().map(|child| child.slot);
        let lowest = running.chain(self.pending.iter().map(|restart| restart.slot)).min();
        if lowest.is_some_and(|slot| slot > 0) && !self.is_leaving {
            self.fail("a new job takes its first state from worker 0, which has ended, so this host leaves");
            self.leave();
        }
    }

    /// Ctrl-C at a terminal has reached the workers too, so they get a moment before we pass it on.
    async fn interrupt(&mut self) {
        for (patience, signal) in [(1, Signal::INT), (5, Signal::KILL)] {
            let all_exited = async {
                while let Some(Ok(exit)) = self.exits.join_next().await {
                    self.handle_exit(exit).ok();
                    self.children.retain(|_, child| child.processes.exit().is_none());
                }
            };
            timeout(Duration::from_secs(patience), all_exited).await.ok();
            self.children.values().for_each(|child| child.signal(signal));
        }
    }
}

/// Leaves in `stage` what it has last heard of the job.
pub async fn supervise(
    options: &Options,
    socket: &str,
    event_sender: &EventSender,
    mut tidings: mpsc::UnboundedReceiver<Tiding>,
    stage: &mut JobStage,
) -> Result<Outcome, Error> {
    if matches!(options.source, Source::Absent) {
        event_sender.post(Event::Starting(0));
        return match tidings.recv().await {
            Some(Tiding::Exit(Exit::TurnedAway(why))) => Err(Error::TurnedAway(why)),
            _ => Ok(Outcome::Succeeded),
        };
    }
    let is_ephemeral = matches!(options.source, Source::Attach { ephemeral: true, .. });
    let mut notice_signals = NoticeSignals::listen(is_ephemeral).map_err(failed_to("listen for signals"))?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(failed_to("listen for signals"))?;
    let providers_notice = OptionFuture::from(options.notices.as_ref().map(|notices| notices.wait())).fuse();
    let mut children = Children::new(options, socket, event_sender);
    event_sender.post(Event::Starting(options.workers));
    if let Source::Launch { command, .. } = &options.source {
        (0..options.workers).try_for_each(|slot| children.launch(command, slot, 0))?;
    }
    let orphaned = orphaned(is_ephemeral);
    tokio::pin!(orphaned, providers_notice);
    let (mut attached, mut ever_attached) = (0u32, 0);
    let mut join_reminder = JoinReminder::default();
    let mut hang_checks = interval(HANG_CHECK);
    hang_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let deadline = children.next_deadline();
        tokio::select! {
            // What was said of a worker must be known before its exit is handled.
            biased;
            tiding = tidings.recv() => match tiding {
                Some(Tiding::Attached(launch, worker)) => {
                    (attached, ever_attached) = (attached + 1, ever_attached + 1);
                    children.handle_attached(launch, worker);
                }
                Some(Tiding::Detached(serial, status)) => {
                    attached -= 1;
                    children.handle_detached(serial, &status);
                    let had_notice = status.has_left_on_notice();
                    if matches!(options.source, Source::Attach { .. }) && !children.is_leaving && !had_notice {
                        event_sender.post(Event::WorkerEnded);
                    }
                }
                Some(Tiding::Exited(serial)) => children.children.values_mut().for_each(|child| child.handle_worker_exited(serial)),
                Some(Tiding::KilledAfterNotice(serial)) => {
                    children.is_cut_short = true;
                    children.children.values_mut().for_each(|child| child.handle_killed_after_notice(serial));
                }
                Some(Tiding::Healthy(launch)) => {
                    if let Some(child) = children.children.get_mut(&launch) {
                        child.restarts = 0;
                    }
                }
                Some(Tiding::ToldToLeave(serial)) => drop(children.sent_away.insert(serial)),
                Some(Tiding::Job(new_stage)) => {
                    *stage = new_stage;
                    // The other hosts are about to leave, and take along the state that a restarted worker would load.
                    if matches!(stage, JobStage::Ended(_)) {
                        children.pending.iter_mut().for_each(|restart| restart.due = Instant::now());
                    }
                }
                Some(Tiding::GivenUp { reason, launch }) => {
                    children.fail(&format!("{reason}, so this run has failed"));
                    if let Some(child) = launch.and_then(|launch| children.children.get_mut(&launch)) {
                        child.given_up = true;
                    }
                }
                Some(Tiding::Exit(Exit::Done)) => return Ok(children.final_outcome(*stage)),
                Some(Tiding::Exit(Exit::KeepDisk { why, is_failure })) => {
                    let error = Error::KeepDisk(options.dir.clone(), why);
                    if is_failure && children.outcome == Outcome::Succeeded {
                        return Err(error);
                    }
                    tracing::warn!("{error}");
                    return Ok(match children.final_outcome(*stage) {
                        Outcome::Preempted => Outcome::PreemptedWithLastCopy,
                        Outcome::Evicted => Outcome::EvictedWithLastCopy,
                        outcome => outcome,
                    });
                }
                Some(Tiding::Exit(Exit::TurnedAway(why))) => return Err(Error::TurnedAway(why)),
                None => return Ok(Outcome::Failed),
            },
            name = notice_signals.recv() => children.handle_notice(name),
            Some(notice) = &mut providers_notice => children.handle_notice(&notice),
            Some(Ok(exit)) = children.exits.join_next() => children.handle_exit(exit)?,
            _ = hang_checks.tick() => {
                if ever_attached == 0 && !children.children.is_empty() {
                    join_reminder.wait(HANG_CHECK);
                }
                let ending = match *stage {
                    _ if children.is_leaving => Some(HostEnding::Notice),
                    JobStage::Ended(end) => Some(HostEnding::JobEnded(end)),
                    JobStage::WithoutState | JobStage::Other => None,
                };
                children.children.values_mut().for_each(|child| child.kill_if_hung(ending));
                if children.is_leaving && children.anonymous_workers.is_empty() {
                    children.children.values_mut().for_each(Child::kill_if_late_to_join);
                }
            }
            () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {}
            _ = interrupt.recv() => {
                children.interrupt().await;
                event_sender.post(Event::Interrupted);
                let may_exit = async { while !matches!(tidings.recv().await, Some(Tiding::Exit(_)) | None) {} };
                timeout(REPORT_WAIT, may_exit).await.ok();
                return Ok(Outcome::Interrupted);
            }
            () = &mut orphaned => return Ok(children.outcome),
        }
        children.children.values_mut().for_each(Child::kill_rest_of_group);
        children.settle();
        children.launch_due();
        if *stage == JobStage::WithoutState {
            children.leave_if_founder_is_lost();
        }
        let (starting, done) = match options.source {
            Source::Launch { .. } => {
                let starting = children.children.values().filter(|child| !child.has_attached()).count();
                (
                    (starting as u32).saturating_sub(children.anonymous_workers.len() as u32),
                    children.children.is_empty() && children.pending.is_empty(),
                )
            }
            Source::Attach { .. } | Source::Absent => {
                (options.workers.saturating_sub(ever_attached), children.is_leaving && attached == 0)
            }
        };
        event_sender.post(Event::Starting(if children.is_leaving { 0 } else { starting }));
        if done {
            event_sender.post(Event::Departing);
        }
    }
}

/// Completes when the program whose embedded job this is hangs up or exits.
async fn orphaned(ephemeral: bool) {
    match ephemeral.then(|| signal(SignalKind::hangup())) {
        Some(Ok(mut hangup)) => {
            let input = std::os::fd::AsFd::as_fd(&std::io::stdin()).try_clone_to_owned();
            let Ok(mut input) = input.and_then(tokio::net::unix::pipe::Receiver::from_owned_fd) else { return };
            tokio::select! {
                _ = hangup.recv() => {}
                _ = input.read_u8() => {}
            }
        }
        _ => std::future::pending().await,
    }
}
