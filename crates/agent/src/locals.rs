//! A worker on this host: its arena, its beat, and the buffers that it may still be reading.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use instep_protocol::host::Host;
use instep_protocol::local::{ToAgent, ToWorker};
use instep_protocol::piece::Buffer;
use instep_protocol::weight::Weight;
use instep_protocol::{AttemptId, Serial, encode, frame};
use instep_worker::heap::Region;
use instep_worker::shm::{Arena, split_submission};
use instep_worker::status::StatusPage;
use rustix::net::SendFlags;
use rustix::process::{Pid, Signal};

use crate::lent_slices::LentSlices;
use crate::result_buffers::ResultBuffers;

/// A beat that is this overdue may only be waiting for a core, which the kernel is then asked.
const OVERDUE: Duration = Duration::from_millis(130);

pub struct Local {
    socket: OwnedFd,
    /// The frames that have yet to be written to it.
    unwritten: Vec<u8>,
    /// How many messages the worker has been woken for.
    announced: u64,
    pub arena: Arc<Arena>,
    pub slices: LentSlices,
    pub status: Arc<StatusPage>,
    pub pid: Option<Pid>,
    /// Regions that were named to it, each with its message's number. A paused worker may wake up and read them.
    pins: VecDeque<(u64, Arc<Region>)>,
    sent: u64,
    /// How much of its queue has been read, and for which attempt.
    read: (AttemptId, u64),
    /// One for each of its processes.
    pulses: Vec<Pulse>,
    /// When it last submitted a tensor or was told something.
    pub last_active: Instant,
}

/// The signs of life of one process.
struct Pulse {
    pid: Option<Pid>,
    beat: u64,
    /// When it last beat, or the kernel was last asked.
    since: Instant,
    /// It has been awake since the worker last counted as that.
    has_shown_life: bool,
}

impl Pulse {
    fn look(&mut self, beat: u64, now: Instant) {
        if beat != self.beat || now.duration_since(self.since) > OVERDUE {
            self.has_shown_life |= beat != self.beat || self.pid.is_some_and(is_runnable);
            (self.beat, self.since) = (beat, now);
        }
    }
}

impl Local {
    /// `own_pid` is the worker's pid as it sees it. If that is another than ours, the pids of its followers mean nothing here.
    pub fn new(socket: OwnedFd, arena: Arc<Arena>, status: Arc<StatusPage>, pid: Option<Pid>, own_pid: u32) -> Self {
        let sees_our_pids = pid.is_some_and(|pid| pid.as_raw_pid() as u32 == own_pid);
        let followers = arena.followers().iter().map(|follower| {
            i32::try_from(follower.pid.load(Ordering::Acquire)).ok().filter(|_| sees_our_pids).and_then(Pid::from_raw)
        });
        let pulse = |pid| Pulse { pid, beat: 0, since: Instant::now(), has_shown_life: false };
        let pulses = std::iter::once(pid).chain(followers).map(pulse).collect();
        let (pins, read) = Default::default();
        Self {
            socket,
            unwritten: Vec::new(),
            announced: 0,
            slices: LentSlices::new(arena.clone()),
            arena,
            status,
            pid,
            pins,
            sent: 0,
            read,
            pulses,
            last_active: Instant::now(),
        }
    }

    pub fn tell(&mut self, result_buffers: &ResultBuffers, message: ToWorker<Buffer>) {
        self.unpin();
        self.last_active = Instant::now();
        let resolved = message.resolve(|buffer| {
            let (region, span) = result_buffers.lend(buffer)?;
            self.pins.push_back((self.sent, region));
            Some(span)
        });
        match resolved {
            Some(message) => {
                self.sent += 1;
                frame::write(&encode(&message), &mut self.unwritten);
            }
            None => self.kill("a buffer that it needs is gone, which is a bug in instep"),
        }
    }

    /// Writes as much as the socket takes. Returns whether the worker has new messages to be woken for.
    pub fn flush(&mut self) -> bool {
        if !self.unwritten.is_empty() {
            // A worker that has died is noticed by the task that reads its socket.
            let written = rustix::net::send(&self.socket, &self.unwritten, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
            self.unwritten.drain(..written.unwrap_or(0));
            self.arena.header().sent.store(self.sent, Ordering::Release);
        }
        std::mem::replace(&mut self.announced, self.sent) < self.sent
    }

    pub fn unpin(&mut self) {
        let released = self.arena.header().released.load(Ordering::Acquire);
        while self.pins.pop_front_if(|(message, _)| *message < released).is_some() {}
    }

    /// Hands the machine what the worker has submitted since the last time. `None`: its memory is nonsense.
    pub fn read_queue(&mut self, serial: Serial, machine: &mut Host, scratch: &mut Vec<u8>) -> Option<()> {
        let Some(attempt) = machine.open_attempt() else { return Some(()) };
        if self.read.0 != attempt {
            self.read = (attempt, 0);
        }
        self.arena.read_queue(attempt.hash, self.read.1, scratch)?;
        if scratch.is_empty() {
            return Some(());
        }
        if let Some(weight) = self.arena.weight() {
            machine.handle_weight(serial, Weight::new(weight)?);
        }
        self.read.1 += scratch.len() as u64;
        self.last_active = Instant::now();
        let mut rest = &scratch[..];
        let submissions = std::iter::from_fn(|| {
            let (place, signature, after) = split_submission(rest)?;
            rest = after;
            Some((place, signature))
        });
        machine.handle_submissions(serial, submissions).ok()?;
        rest.is_empty().then_some(())
    }

    /// A worker that waits for something of the open attempt has that attempt in its header.
    pub fn header_agrees_with(&self, message: &ToAgent, open: Option<AttemptId>) -> bool {
        match message {
            ToAgent::Wait(attempt, _) | ToAgent::Close { attempt, .. } if open == Some(*attempt) => {
                self.arena.header().attempt.load(Ordering::Acquire) == attempt.hash
            }
            _ => true,
        }
    }

    /// Whether every one of its processes has been awake since this last held. One that runs must not hide one that is paused.
    pub fn is_awake(&mut self, now: Instant) -> bool {
        let header = self.arena.header();
        let beats = std::iter::once(&header.beat).chain(header.followers.iter().map(|follower| &follower.beat));
        self.pulses.iter_mut().zip(beats).for_each(|(pulse, beat)| pulse.look(beat.load(Ordering::Relaxed), now));
        let is_awake = self.pulses.iter().all(|pulse| pulse.has_shown_life);
        self.pulses.iter_mut().for_each(|pulse| pulse.has_shown_life &= !is_awake);
        is_awake
    }

    /// Those of its processes whose ids are known.
    pub fn pids(&self) -> impl Iterator<Item = Pid> {
        self.pulses.iter().filter_map(|pulse| pulse.pid)
    }

    pub fn kill(&self, why: &str) {
        tracing::error!("killing the worker with pid {}: {why}", Pid::as_raw(self.pid));
        self.pid.map(|pid| rustix::process::kill_process(pid, Signal::KILL));
    }
}

/// Whether any thread of the process is running or waiting for a core. None of a paused one's is.
fn is_runnable(pid: Pid) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).into_iter().flatten().flatten();
    let mut stats = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("stat")).ok());
    stats.any(|stat| stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('R')))
}
