//! Starting the host's workers, restarting those that fail, and answering signals.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::process::ExitStatus;
use std::time::Duration;

use instep_worker::{AGENT_VARIABLE, LAUNCH_VARIABLE};
use rustix::process::{Pid, Signal};
use tokio::io::AsyncReadExt;
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::desk::{Desk, Event};
use crate::{Error, Options, Source, failed_to};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Succeeded,
    /// A worker failed more often than it may be restarted, or its state kept drifting.
    Failed,
    Interrupted,
}

/// What the control thread tells the launcher.
pub enum Tiding {
    Attached(Option<u32>),
    Detached,
    /// The worker of this launch has taken part in committed steps for long enough.
    Healthy(u32),
    /// The job has finished or was stopped.
    JobEnded,
    /// The worker of this launch has drifted too often. It is not restarted, and the run has failed.
    GivenUp(Option<u32>),
    Exit(Option<String>),
}

struct Child {
    pid: Option<Pid>,
    slot: u32,
    /// Restarts of its slot since a worker there was last healthy.
    restarts: u32,
    attached: bool,
    given_up: bool,
}

/// A restart that is waiting out its delay.
struct PendingRestart {
    due: Instant,
    slot: u32,
    restarts: u32,
}

struct Brood<'a> {
    options: &'a Options,
    socket: &'a str,
    /// By launch.
    children: BTreeMap<u32, Child>,
    exits: JoinSet<(u32, std::io::Result<ExitStatus>)>,
    launches: u32,
    pending: Vec<PendingRestart>,
}

impl Brood<'_> {
    fn launch(&mut self, command: &[OsString], slot: u32, restarts: u32) -> Result<(), Error> {
        self.launches += 1;
        let launch = self.launches;
        let mut process = Command::new(&command[0]);
        process.args(&command[1..]).env(AGENT_VARIABLE, self.socket).env(LAUNCH_VARIABLE, launch.to_string());
        process.env("LOCAL_RANK", slot.to_string()).env("LOCAL_WORLD_SIZE", self.options.workers.to_string());
        // SAFETY: between fork and exec this makes one system call, and allocates nothing.
        unsafe { process.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let mut child = process.spawn().map_err(failed_to(format!("start {}", command[0].display())))?;
        let pid = child.id().and_then(|pid| Pid::from_raw(pid as i32));
        self.children.insert(launch, Child { pid, slot, restarts, attached: false, given_up: false });
        self.exits.spawn(async move { (launch, child.wait().await) });
        Ok(())
    }

    fn launch_due(&mut self) -> Result<(), Error> {
        let Source::Launch { command, .. } = &self.options.source else { return Ok(()) };
        let now = Instant::now();
        let due: Vec<_> = self.pending.extract_if(.., |restart| restart.due <= now).collect();
        due.into_iter().try_for_each(|restart| self.launch(command, restart.slot, restart.restarts))
    }

    /// Ctrl-C at a terminal has reached the workers too, so they get a moment before we pass it on.
    async fn interrupt(&mut self) {
        for (patience, signal) in [(1, Signal::INT), (5, Signal::KILL)] {
            let all_exited = async {
                while let Some(Ok((launch, _))) = self.exits.join_next().await {
                    self.children.remove(&launch);
                }
            };
            timeout(Duration::from_secs(patience), all_exited).await.ok();
            for pid in self.children.values().filter_map(|child| child.pid) {
                rustix::process::kill_process(pid, signal).ok();
            }
        }
    }
}

pub async fn supervise(
    options: &Options,
    socket: &str,
    desk: &Desk,
    mut tidings: mpsc::UnboundedReceiver<Tiding>,
) -> Result<Outcome, Error> {
    let listen = |kind| signal(kind).map_err(failed_to("listen for signals"));
    let (mut terminate, mut interrupt) = (listen(SignalKind::terminate())?, listen(SignalKind::interrupt())?);
    let mut brood =
        Brood { options, socket, children: BTreeMap::new(), exits: JoinSet::new(), launches: 0, pending: Vec::new() };
    desk.post(Event::Starting(options.workers));
    if let Source::Launch { command, .. } = &options.source {
        (0..options.workers).try_for_each(|slot| brood.launch(command, slot, 0))?;
    }
    let orphaned = orphaned(matches!(options.source, Source::Attach { ephemeral: true, .. }));
    tokio::pin!(orphaned);
    let (mut outcome, mut noticed, mut attached, mut ever_attached) = (Outcome::Succeeded, false, 0u32, 0);
    loop {
        let next_restart = brood.pending.iter().map(|restart| restart.due).min();
        tokio::select! {
            // What was said of a worker must be known before its exit is handled.
            biased;
            tiding = tidings.recv() => match tiding {
                Some(Tiding::Attached(launch)) => {
                    (attached, ever_attached) = (attached + 1, ever_attached + 1);
                    launch.and_then(|launch| brood.children.get_mut(&launch)).into_iter().for_each(|child| child.attached = true);
                }
                Some(Tiding::Detached) => attached -= 1,
                Some(Tiding::Healthy(launch)) => {
                    if let Some(child) = brood.children.get_mut(&launch) {
                        child.restarts = 0;
                    }
                }
                // The other hosts are about to leave, and take along the state that a restarted worker would load.
                Some(Tiding::JobEnded) => brood.pending.iter_mut().for_each(|restart| restart.due = Instant::now()),
                Some(Tiding::GivenUp(launch)) => {
                    tracing::error!("a worker's state has drifted from the job's again and again, so this run has failed");
                    outcome = Outcome::Failed;
                    if let Some(child) = launch.and_then(|launch| brood.children.get_mut(&launch)) {
                        child.given_up = true;
                    }
                }
                Some(Tiding::Exit(None)) => return Ok(outcome),
                Some(Tiding::Exit(Some(why))) => return Err(Error::TurnedAway(why)),
                None => return Ok(Outcome::Failed),
            },
            Some(Ok((launch, status))) = brood.exits.join_next() => {
                let (Some(child), Source::Launch { policy, .. }) = (brood.children.remove(&launch), &options.source) else { continue };
                let status = status.map_err(failed_to("wait for a worker"))?;
                let (pid, slot) = (Pid::as_raw(child.pid), child.slot);
                if status.success() {
                    tracing::debug!("worker {slot} (pid {pid}) is done");
                } else if let Some(delay) = policy.delay(child.restarts).filter(|_| !noticed && !child.given_up) {
                    let (restarts, most) = (child.restarts + 1, policy.max_restarts);
                    let when = if delay.is_zero() { String::new() } else { format!(" in {} s", delay.as_secs()) };
                    tracing::warn!("worker {slot} (pid {pid}) failed with {status}; restart {restarts} of {most}{when}");
                    brood.pending.push(PendingRestart { due: Instant::now() + delay, slot, restarts });
                } else {
                    tracing::error!("worker {slot} (pid {pid}) failed with {status}");
                    outcome = Outcome::Failed;
                }
            }
            () = sleep_until(next_restart.unwrap_or_else(Instant::now)), if next_restart.is_some() => {}
            _ = terminate.recv() => {
                tracing::info!("got notice; leaving at the next step boundary");
                noticed = true;
                if !brood.pending.is_empty() {
                    brood.pending.clear();
                    outcome = Outcome::Failed;
                }
                desk.post(Event::Notice);
            }
            _ = interrupt.recv() => {
                brood.interrupt().await;
                return Ok(Outcome::Interrupted);
            }
            () = &mut orphaned => return Ok(outcome),
        }
        brood.launch_due()?;
        let (starting, done) = match options.source {
            Source::Launch { .. } => {
                let starting = brood.children.values().filter(|child| !child.attached).count();
                (starting as u32, brood.children.is_empty() && brood.pending.is_empty())
            }
            Source::Attach { .. } => (options.workers.saturating_sub(ever_attached), noticed && attached == 0),
        };
        desk.post(Event::Starting(if noticed { 0 } else { starting }));
        if done {
            desk.post(Event::Departing);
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
