//! The socket by which workers attach: each is handed its shared memory, and is listened to until it dies.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use instep_protocol::local::Introduction;
use instep_protocol::{HostId, WorkerId, encode};
use instep_worker::Reception;
use instep_worker::doorbell::Doorbell;
use instep_worker::heap::Heap;
use instep_worker::shm::Arena;
use instep_worker::status::StatusPage;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use rustix::process::{Pid, PidfdFlags};
use tokio::io::unix::AsyncFd;
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::Handle;

use crate::event_sender::{Event, EventSender};
use crate::locals::Local;

/// Any user of the machine can connect, and must not be able to fill the log by doing so.
const COMPLAINT_GAP: Duration = Duration::from_secs(5);

pub fn open(socket: &str) -> io::Result<std::os::unix::net::UnixListener> {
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

pub async fn admit(
    door: UnixListener,
    host: HostId,
    workers: u32,
    heap: Arc<Heap>,
    doorbell: Arc<Doorbell>,
    event_sender: EventSender,
    data: Handle,
) {
    let mut last_complaint: Option<Instant> = None;
    let mut serial = 0;
    loop {
        let (heap, doorbell, event_sender) = (heap.clone(), doorbell.clone(), event_sender.clone());
        let data = data.clone();
        let accepted = door.accept().await;
        if let Some(Err(why)) = accepted.as_ref().ok().map(|(stream, _)| check_user(stream)) {
            if last_complaint.is_none_or(|last| last.elapsed() >= COMPLAINT_GAP) {
                last_complaint = Some(Instant::now());
                tracing::warn!("turned a local process away: {why}");
            }
            continue;
        }
        serial += 1;
        match accepted {
            Ok((stream, _)) => drop(tokio::spawn(async move {
                if let Err(error) =
                    serve(stream, WorkerId { host, serial }, workers, &heap, &doorbell, &event_sender, &data).await
                {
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

fn check_user(stream: &UnixStream) -> io::Result<()> {
    let peer = stream.peer_cred()?;
    let user = peer.uid();
    if !instep_worker::is_own_user(user, peer.pid().and_then(Pid::from_raw)) {
        return Err(io::Error::other(format!("it belongs to user {user}")));
    }
    Ok(())
}

async fn serve(
    stream: UnixStream,
    worker: WorkerId,
    workers: u32,
    heap: &Heap,
    doorbell: &Doorbell,
    event_sender: &EventSender,
    data: &Handle,
) -> io::Result<()> {
    let peer = stream.peer_cred()?;
    let arena = Arc::new(Arena::for_one_of(workers)?);
    let status = Arc::new(StatusPage::create()?);
    let (files, mut space) = (
        [heap.file(), arena.memory().file(), status.file(), doorbell.file()],
        [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(4))],
    );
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
    let socket = stream.as_fd().try_clone_to_owned()?;
    let (read, write) = stream.into_split();
    let (mut reader, writer) = instep_net::framed(read, write);
    let (introduction, _) = reader.recv::<Introduction>().await.map_err(io::Error::other)?;
    event_sender.post(Event::Attached(
        worker.serial,
        introduction.clone(),
        Local::new(socket, arena.clone(), status, pid, introduction.pid),
    ));
    let listen = async {
        while let Ok((message, _)) = reader.recv().await {
            event_sender.post(Event::Worker(worker.serial, message));
        }
    };
    tokio::select! {
        biased;
        () = listen => {}
        () = death => {}
    }
    event_sender.post(Event::Gone(worker.serial));
    data.spawn(bury(arena));
    drop((reader, writer));
    if let Some(process) = process.filter(|_| introduction.launch.is_some()) {
        process.readable().await.ok();
    }
    event_sender.post(Event::Exited(worker.serial));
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
