//! The workers on this host: their sockets, their arenas, and the buffers that each may still be reading.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use instep_net::{Frame, Outbox};
use instep_protocol::host::Host;
use instep_protocol::local::{Buffer, Introduction, ToAgent, ToWorker};
use instep_protocol::{AttemptId, HostId, Serial, WorkerId, encode};
use instep_worker::Reception;
use instep_worker::heap::{Heap, Region};
use instep_worker::shm::{Arena, split_submission};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use rustix::process::{Pid, PidfdFlags, Signal};
use tokio::io::unix::AsyncFd;
use tokio::net::{UnixListener, UnixStream};

use crate::control::{Desk, Event};
use crate::shelf::Shelf;

/// A beat that is this overdue may only be waiting for a core, which the kernel is then asked.
const OVERDUE: Duration = Duration::from_millis(130);

pub fn open_door(socket: &str) -> io::Result<std::os::unix::net::UnixListener> {
    use std::os::unix::fs::FileTypeExt;
    let address = instep_worker::socket_address(socket)?;
    let is_stale = std::fs::metadata(socket).is_ok_and(|file| file.file_type().is_socket())
        && std::os::unix::net::UnixStream::connect_addr(&address).is_err();
    if is_stale {
        std::fs::remove_file(socket)?;
    }
    let door = std::os::unix::net::UnixListener::bind_addr(&address)?;
    door.set_nonblocking(true)?;
    Ok(door)
}

pub async fn admit(door: UnixListener, host: HostId, heap: Arc<Heap>, desk: Desk) {
    for serial in 1.. {
        let (heap, desk) = (heap.clone(), desk.clone());
        match door.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(async move {
                if let Err(error) = serve(stream, WorkerId { host, serial }, &heap, &desk).await {
                    tracing::warn!("turned a local process away: {error}");
                }
            })),
            Err(error) => {
                tracing::warn!("can't accept a worker: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn serve(stream: UnixStream, worker: WorkerId, heap: &Heap, desk: &Desk) -> io::Result<()> {
    let peer = stream.peer_cred()?;
    if peer.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other(format!("it belongs to user {}", peer.uid())));
    }
    let arena = Arc::new(Arena::create()?);
    let (files, mut space) =
        ([heap.file(), arena.memory().file()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    rustix::net::sendmsg(&stream, &[IoSlice::new(&encode(&Reception::of(worker)))], &mut control, SendFlags::NOSIGNAL)?;

    // A forked child can hold the socket open after the worker's death, so the process is watched as well.
    let pid = peer.pid().and_then(Pid::from_raw);
    let process = pid.and_then(|pid| rustix::process::pidfd_open(pid, PidfdFlags::empty()).ok());
    // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged until it is dropped, which is after deregistering.
    let process = process.and_then(|process| unsafe { AsyncFd::register(process) }.ok());
    let death = async {
        match &process {
            Some(process) => drop(process.readable().await),
            None => std::future::pending().await,
        }
    };
    let (read, write) = stream.into_split();
    let (mut reader, writer) = instep_net::framed(read, write);
    let (introduction, _) = reader.recv::<Introduction>().await.map_err(io::Error::other)?;
    let (outbox, queue) = Outbox::channel();
    let (pins, read) = Default::default();
    desk.post(Event::Attached(
        worker.serial,
        introduction,
        Local { outbox, arena: arena.clone(), pid, pins, sent: 0, read, beat: (0, Instant::now()) },
    ));
    let listen = async {
        while let Ok((message, _)) = reader.recv().await {
            desk.post(Event::Worker(worker.serial, message));
        }
    };
    tokio::select! {
        biased;
        () = listen => {}
        _ = writer.drain(queue) => {}
        () = death => {}
    }
    desk.post(Event::Gone(worker.serial));
    tokio::spawn(bury(arena));
    Ok(())
}

/// Is the last to let go of a dead worker's arena. Freeing gigabytes on the control thread would silence the host.
async fn bury(mut arena: Arc<Arena>) {
    loop {
        match Arc::try_unwrap(arena) {
            Ok(last) => return drop(tokio::task::spawn_blocking(move || drop(last))),
            Err(shared) => arena = shared,
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub struct Local {
    outbox: Outbox,
    pub arena: Arc<Arena>,
    pid: Option<Pid>,
    /// Regions that were named to it, each with its message's number. A paused worker may wake up and read them.
    pins: VecDeque<(u64, Arc<Region>)>,
    sent: u64,
    /// How much of its queue has been read, and for which attempt.
    read: (AttemptId, u64),
    beat: (u64, Instant),
}

impl Local {
    pub fn tell(&mut self, shelf: &Shelf, message: ToWorker<Buffer>) {
        self.unpin();
        let resolved = message.resolve(|buffer| {
            let (region, span) = shelf.lend(buffer)?;
            self.pins.push_back((self.sent, region));
            Some(span)
        });
        match resolved {
            Some(message) => {
                self.sent += 1;
                self.outbox.push(Frame::of(&message));
                self.arena.header().sent.store(self.sent, Ordering::Release);
            }
            None => self.kill("a buffer that it needs is gone, which is a bug in instep"),
        }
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
        self.read.1 += scratch.len() as u64;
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

    pub fn is_awake(&mut self, now: Instant) -> bool {
        let beat = self.arena.header().beat.load(Ordering::Relaxed);
        let overdue = now.duration_since(self.beat.1) > OVERDUE;
        if beat == self.beat.0 && !overdue {
            return false;
        }
        let beaten = std::mem::replace(&mut self.beat, (beat, now)).0 != beat;
        beaten || self.pid.is_some_and(is_runnable)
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
