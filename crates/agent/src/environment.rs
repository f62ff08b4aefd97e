//! What a worker's environment says about its place, and the reminder for a program that has not joined.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixListener;
use std::time::Duration;

use instep_worker::group::{GROUP_VARIABLE, Peer, Place};
use rustix::net::{AddressFamily, Shutdown, SocketFlags, SocketType};

/// A program may take minutes to load its model, so it is only reminded. The first reminder comes after this long.
const FIRST_REMINDER: Duration = Duration::from_secs(10);
/// Each later one comes after this many times as long.
const BACKOFF: u32 = 6;
/// Gloo and NCCL would listen on an interface that other machines reach, and that may be cut off or change.
const INTERFACES: [&str; 2] = ["GLOO_SOCKET_IFNAME", "NCCL_SOCKET_IFNAME"];
/// python/_instep_rendezvous.py reads it.
const RENDEZVOUS_VARIABLE: &str = "INSTEP_RENDEZVOUS";

/// The variables that torchrun sets, for a process group of this worker alone.
///
/// Libraries that see `LOCAL_RANK` make a process group from the others, and take their device from it. A fixed group of
/// several workers would not survive a resize. Values that a scheduler has set for the host are replaced for that reason.
/// `local_rank` counts the processes of all the host's workers, and `local_size` is their number.
pub fn of_worker(local_rank: u32, local_size: u32) -> impl Iterator<Item = (&'static str, String)> {
    let interfaces = INTERFACES.into_iter().filter(|name| std::env::var_os(name).is_none());
    let place = [
        ("LOCAL_RANK", local_rank.to_string()),
        ("LOCAL_WORLD_SIZE", local_size.to_string()),
        ("RANK", "0".into()),
        ("WORLD_SIZE", "1".into()),
        ("MASTER_ADDR", "127.0.0.1".into()),
        // The kernel chooses a free port.
        ("MASTER_PORT", "0".into()),
    ];
    place.into_iter().chain(interfaces.map(|name| (name, "lo".into())))
}

/// Where the processes of one launch of a group find each other. No later launch can be reached through it.
pub struct Rendezvous {
    socket: String,
    port: u16,
    /// Bound, and not listening: no connection is given its port, and process 0 may still listen there.
    _reservation: OwnedFd,
    /// PyTorch's processes meet in a file in memory, and not on the port. This hands it to those of our own user.
    door: UnixListener,
}

impl Rendezvous {
    pub fn new() -> io::Result<Self> {
        // A program that listens there itself may do so on every address, with IPv6 if the kernel has it. So the port must be free on all of them.
        let reservation = reserve_port(AddressFamily::INET6).or_else(|_| reserve_port(AddressFamily::INET))?;
        let port = SocketAddr::try_from(rustix::net::getsockname(&reservation)?)?.port();
        let file = rustix::fs::memfd_create("instep-rendezvous", rustix::fs::MemfdFlags::CLOEXEC)?;
        let socket = format!("@instep-group-{:016x}", crate::random());
        let door = UnixListener::bind_addr(&instep_worker::socket_address(&door_of(&socket))?)?;
        let listener = door.try_clone()?;
        std::thread::Builder::new().name("rendezvous".into()).spawn(move || {
            for peer in listener.incoming().map_while(Result::ok).filter_map(Peer::of) {
                peer.write(&[0], &[file.as_fd()], Duration::ZERO).ok();
            }
            // After any error, those who come later are refused, and don't wait.
            rustix::net::shutdown(&listener, Shutdown::Both).ok();
        })?;
        Ok(Self { socket, port, _reservation: reservation, door })
    }

    /// What replaces the variables of [`of_worker`] in one of a group's processes.
    pub fn variables(&self, process: u32, processes: u32) -> Vec<(&'static str, String)> {
        let place = Place { process: process as usize, processes: processes as usize, socket: self.socket.clone() };
        vec![
            ("RANK", process.to_string()),
            ("WORLD_SIZE", processes.to_string()),
            ("MASTER_PORT", self.port.to_string()),
            (RENDEZVOUS_VARIABLE, format!("{} {}", self.port, door_of(&self.socket))),
            (GROUP_VARIABLE, place.to_string()),
        ]
    }
}

impl Drop for Rendezvous {
    /// Ends the thread that waits at the door.
    fn drop(&mut self) {
        rustix::net::shutdown(&self.door, Shutdown::Both).ok();
    }
}

fn door_of(socket: &str) -> String {
    format!("{socket}-file")
}

/// Binds a port that the kernel chooses, on every address. IPv6 includes those of IPv4.
fn reserve_port(family: AddressFamily) -> io::Result<OwnedFd> {
    let socket = rustix::net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    rustix::net::sockopt::set_socket_reuseaddr(&socket, true)?;
    let any = if family == AddressFamily::INET6 {
        rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
        Ipv6Addr::UNSPECIFIED.into()
    } else {
        Ipv4Addr::UNSPECIFIED.into()
    };
    rustix::net::bind(&socket, &SocketAddr::new(any, 0))?;
    Ok(socket)
}

/// A program that never joins trains a separate copy in each worker, and looks healthy until it exits.
pub struct JoinReminder {
    waited: Duration,
    due: Duration,
}

impl Default for JoinReminder {
    fn default() -> Self {
        Self { waited: Duration::ZERO, due: FIRST_REMINDER }
    }
}

impl JoinReminder {
    /// The workers have run for this much longer, and none has ever joined.
    pub fn wait(&mut self, time: Duration) {
        self.waited += time;
        if self.waited >= self.due {
            self.due *= BACKOFF;
            tracing::warn!(
                "no worker has joined the job after {} s. That is fine if the program is still starting, but whatever it \
                 trains before it joins is not averaged or saved. It joins by instep.join, instep.torch.join, \
                 instep.transformers.Trainer or instep.lightning.InstepStrategy",
                self.waited.as_secs()
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn the_port_of_a_group_is_in_use_on_no_address() {
        let others = Vec::from_iter((0..200).map(|_| TcpListener::bind("127.0.0.2:0").unwrap()));
        let taken = Vec::from_iter(others.iter().map(|other| other.local_addr().unwrap().port()));
        for _ in 0..2_000 {
            assert!(!taken.contains(&Rendezvous::new().unwrap().port));
        }
    }
}
