//! The local sockets between a group's head and its followers: finding each other, and messages that may bring files.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::Duration;

use instep_protocol::{decode, encode, frame};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use rustix::process::Pid;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::link::peer_credentials;
use crate::{is_own_user, socket_address};

const MOST_FILES: usize = 3;
const READ_BYTES: usize = 64 << 10;

/// The other end of a socket, which belongs to our own user.
pub struct Peer {
    socket: UnixStream,
    /// Zero if it is in another namespace of process ids.
    pub pid: u32,
}

impl Peer {
    /// `None` if it belongs to another user.
    pub fn of(socket: UnixStream) -> Option<Self> {
        let peer = peer_credentials(&socket).ok()?;
        is_own_user(peer.uid, Pid::from_raw(peer.pid)).then_some(Self { socket, pid: peer.pid as u32 })
    }

    /// `None` while nobody listens there.
    pub fn connect(name: &str) -> Option<Self> {
        Self::of(UnixStream::connect_addr(&socket_address(name).ok()?).ok()?)
    }

    pub fn accept(door: &UnixListener, longest: Duration) -> Option<Self> {
        poll(vec![PollFd::new(door, PollFlags::IN)], longest).first()?;
        Self::of(door.accept().ok()?.0)
    }

    /// Writes as much as the socket takes within this time, and returns how much that is.
    pub fn write(&self, bytes: &[u8], files: &[BorrowedFd], longest: Duration) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() {
            control.push(SendAncillaryMessage::ScmRights(files));
        }
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        match rustix::net::sendmsg(&self.socket, &[IoSlice::new(bytes)], &mut control, flags) {
            Err(Errno::AGAIN | Errno::INTR) => {
                poll(vec![PollFd::new(&self.socket, PollFlags::OUT)], longest);
                Ok(0)
            }
            written => Ok(written?),
        }
    }

    /// The other end sees this at once, even if a forked child still has the socket.
    pub fn hang_up(&self) {
        self.socket.shutdown(std::net::Shutdown::Both).ok();
    }
}

pub fn listen(name: &str) -> io::Result<UnixListener> {
    let door = UnixListener::bind_addr(&socket_address(name)?)?;
    door.set_nonblocking(true)?;
    Ok(door)
}

pub fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::write(&encode(message), &mut bytes);
    bytes
}

/// The indices of the peers that have this event, or have hung up, within this time.
pub fn with_event(peers: &[Peer], event: PollFlags, longest: Duration) -> Vec<usize> {
    poll(peers.iter().map(|peer| PollFd::new(&peer.socket, event)).collect(), longest)
}

fn poll(mut files: Vec<PollFd>, longest: Duration) -> Vec<usize> {
    // A signal only ends the wait early.
    rustix::event::poll(&mut files, Some(&Timespec::try_from(longest).unwrap_or_default())).ok();
    (0..files.len()).filter(|index| !files[*index].revents().is_empty()).collect()
}

/// What has come from one peer, and is not handled yet.
#[derive(Default)]
pub struct Inbox {
    unparsed: Vec<u8>,
    pub files: Vec<OwnedFd>,
}

impl Inbox {
    /// Takes what has arrived, without waiting. It fails once the peer has hung up.
    pub fn fill(&mut self, peer: &Peer) -> io::Result<()> {
        let mut bytes = [0; READ_BYTES];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        match rustix::net::recvmsg(&peer.socket, &mut [IoSliceMut::new(&mut bytes)], &mut control, flags) {
            Ok(received) if received.bytes == 0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(received) => self.unparsed.extend_from_slice(&bytes[..received.bytes]),
            Err(Errno::AGAIN | Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(files) = message {
                self.files.extend(files);
            }
        }
        Ok(())
    }

    pub fn take<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some((head, len)) = frame::split(&self.unparsed).map_err(io::Error::other)? else { return Ok(None) };
        let message = decode(head).map_err(io::Error::other)?;
        self.unparsed.drain(..len);
        Ok(Some(message))
    }
}
