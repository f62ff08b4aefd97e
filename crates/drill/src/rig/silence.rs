//! Makes a stopped process's connections go silent, as those of a machine that has vanished.
//!
//! Stopping a process isn't enough, since its kernel goes on acknowledging packets and accepting connections. Killing
//! it is too much, since its kernel then tells every peer. So the drill takes a duplicate of each socket, and has it
//! drop whatever arrives. The process can then be killed to free its memory, and no socket closes.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use rustix::net::{AddressFamily, Shutdown, sockopt};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Resource, getrlimit, pidfd_getfd, pidfd_open};

/// Sockets that are open and deaf, by the kernel's name for them.
#[derive(Default)]
pub struct Silenced(BTreeMap<PathBuf, OwnedFd>);

impl Silenced {
    /// Takes over the process's network sockets. It fails where the system won't let a parent reach into its child.
    pub fn take(&mut self, pid: Pid) -> io::Result<()> {
        let process = pidfd_open(pid, PidfdFlags::empty())?;
        for entry in std::fs::read_dir(format!("/proc/{}/fd", pid.as_raw_nonzero()))?.flatten() {
            let number = entry.file_name().to_str().and_then(|name| name.parse().ok());
            let (Some(number), Ok(name)) = (number, std::fs::read_link(entry.path())) else { continue };
            if !name.to_string_lossy().starts_with("socket:") || self.0.contains_key(&name) {
                continue;
            }
            let socket = match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
                // It was closed in the instant before the process stopped.
                Err(rustix::io::Errno::BADF) => continue,
                other => other?,
            };
            if matches!(sockopt::socket_domain(&socket), Ok(AddressFamily::INET | AddressFamily::INET6)) {
                deafen(&socket)?;
                self.0.insert(name, socket);
            }
        }
        Ok(())
    }
}

impl Drop for Silenced {
    /// Frees the addresses now, even if a child that is being forked still has a duplicate.
    fn drop(&mut self) {
        for socket in self.0.values() {
            rustix::net::shutdown(socket, Shutdown::Both).ok();
        }
    }
}

fn deafen(socket: &OwnedFd) -> io::Result<()> {
    // A keepalive that goes unanswered ends in a reset.
    sockopt::set_socket_keepalive(socket, false)?;
    let mut accept_nothing = libc::sock_filter { code: (libc::BPF_RET | libc::BPF_K) as u16, jt: 0, jf: 0, k: 0 };
    let program = libc::sock_fprog { len: 1, filter: &raw mut accept_nothing };
    let (value, length) = ((&raw const program).cast(), size_of_val(&program) as libc::socklen_t);
    // SAFETY: the pointers are to live values of the stated sizes, which the kernel copies.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, value, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Keeps the sockets of hosts that are gone for good, until the run ends.
#[derive(Default)]
pub struct Graveyard(Mutex<VecDeque<Silenced>>);

impl Graveyard {
    /// The longest dead give way once half of the drill's descriptors are used up.
    pub fn keep(&self, sockets: Silenced) {
        let room = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2;
        let mut graves = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        graves.push_back(sockets);
        while graves.iter().map(|grave| grave.0.len() as u64).sum::<u64>() > room {
            graves.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::process::Command;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_silenced_process_is_killed_and_its_peers_hear_nothing() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut peer = TcpStream::connect(address).unwrap();
        let (accepted, listener) = (OwnedFd::from(listener.accept().unwrap().0), OwnedFd::from(listener));
        let mut child = Command::new("sleep").arg("60").stdin(accepted).stdout(listener).spawn().unwrap();

        let mut silenced = Silenced::default();
        let taken = silenced.take(Pid::from_child(&child));
        child.kill().unwrap();
        child.wait().unwrap();
        taken.unwrap();

        let wait = Duration::from_millis(300);
        peer.set_read_timeout(Some(wait)).unwrap();
        peer.write_all(b"anyone there?").unwrap();
        assert_eq!(peer.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
        assert_eq!(TcpStream::connect_timeout(&address, wait).unwrap_err().kind(), ErrorKind::TimedOut);
        drop(silenced);
        assert_eq!(TcpStream::connect(address).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    }
}
