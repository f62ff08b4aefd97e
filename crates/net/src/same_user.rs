//! Without a token, both ends of a connection must belong to one user of this machine. The kernel says whose a socket is.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

use crate::Error;

/// What the kernel knows of a socket.
#[derive(Debug, PartialEq, Eq)]
struct Socket {
    user: u32,
    /// Zero once its process has closed it. Such a socket may be listed as root's, whoever made it.
    inode: u64,
}

/// Whether other users would pass for ours. In a user namespace, the kernel shows all that are not mapped as "nobody".
pub(crate) fn is_own_user_ambiguous() -> bool {
    const NOBODY: u32 = 65534;
    let leaves_users_out = |map: String| !map.split_whitespace().eq(["0", "0", "4294967295"]);
    // A kernel without user namespaces has no such file. Without /proc there is no telling.
    let has_no_proc = |_| !std::path::Path::new("/proc/self").exists();
    rustix::process::geteuid().as_raw() == NOBODY
        && std::fs::read_to_string("/proc/self/uid_map").map_or_else(has_no_proc, leaves_users_out)
}

/// Fails unless a process of our own user has the other end of this loopback connection open.
pub fn check(local: SocketAddr, peer: SocketAddr) -> Result<(), Error> {
    let canonical = |address: SocketAddr| SocketAddr::new(address.ip().to_canonical(), address.port());
    let (local, peer) = (canonical(local), canonical(peer));
    // The table takes milliseconds to read, so it is only for kernels and sandboxes that don't answer the query.
    let socket = query(peer, local).or_else(|_| find_in_table(peer, local)).map_err(Error::UnknownUser)?;
    match socket {
        None | Some(Socket { inode: 0, .. }) => Err(Error::Closed),
        Some(Socket { user, .. }) if user == rustix::process::geteuid().as_raw() => Ok(()),
        Some(Socket { user, .. }) => Err(Error::OtherUser(user)),
    }
}

/// Asks for the one socket that is bound to `from` and connected to `to`. The layouts are those of sock_diag(7).
fn query(from: SocketAddr, to: SocketAddr) -> io::Result<Option<Socket>> {
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const NLM_F_REQUEST: u16 = 1;
    const IPPROTO_TCP: u8 = 6;
    /// With it, the kernel finds a socket that is bound to that interface as well as one that is bound to none.
    const LOOPBACK_INTERFACE: u32 = 1;
    const REQUEST_BYTES: u32 = 72;
    const ANSWER_BYTES: usize = 88;

    let padded = |ip: IpAddr| match ip {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let family = if from.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let ports = [from.port().to_be_bytes(), to.port().to_be_bytes()].concat();
    let (sequence_and_sender, every_state, no_cookie) = ([0; 8], [0xff; 4], [0xff; 8]);
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_sender,
        &[family.as_raw() as u8, IPPROTO_TCP, 0, 0],
        &every_state,
        &ports,
        &padded(from.ip()),
        &padded(to.ip()),
        &LOOPBACK_INTERFACE.to_ne_bytes(),
        &no_cookie,
    ];
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let kernel = rustix::net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG))?;
    rustix::net::send(&kernel, &request.concat(), SendFlags::empty())?;
    let mut answer = [0; ANSWER_BYTES];
    let (len, _) = rustix::net::recv(&kernel, &mut answer, RecvFlags::empty())?;
    // A kernel without the TCP module for this query gives the same error as for a socket that is gone.
    static HAS_WORKED: AtomicBool = AtomicBool::new(false);
    if len < ANSWER_BYTES || answer[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return if HAS_WORKED.load(Relaxed) { Ok(None) } else { Err(io::ErrorKind::Unsupported.into()) };
    }
    HAS_WORKED.store(true, Relaxed);
    let word = |at: usize| u32::from_ne_bytes([answer[at], answer[at + 1], answer[at + 2], answer[at + 3]]);
    // If the connection is gone, the kernel answers with a socket that listens on its port.
    let is_the_connection = answer[20..24] == ports;
    Ok(is_the_connection.then(|| Socket { user: word(80), inode: word(84).into() }))
}

/// The same, from /proc/net.
fn find_in_table(from: SocketAddr, to: SocketAddr) -> io::Result<Option<Socket>> {
    let ipv4 = std::fs::read_to_string("/proc/net/tcp")?;
    let ipv6 = std::fs::read_to_string("/proc/net/tcp6").unwrap_or_default();
    Ok(ipv4.lines().chain(ipv6.lines()).find_map(|row| {
        let columns: Vec<&str> = row.split_whitespace().collect();
        if parse_address(columns.get(1)?)? != from || parse_address(columns.get(2)?)? != to {
            return None;
        }
        Some(Socket { user: columns.get(7)?.parse().ok()?, inode: columns.get(9)?.parse().ok()? })
    }))
}

/// An address is written in hexadecimal, as 32-bit words in the machine's byte order, and then its port.
fn parse_address(text: &str) -> Option<SocketAddr> {
    let (words, port) = text.split_once(':')?;
    let mut bytes = Vec::new();
    for at in (0..words.len()).step_by(8) {
        bytes.extend(u32::from_str_radix(words.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    }
    let ip = match <[u8; 4]>::try_from(&bytes[..]) {
        Ok(ipv4) => IpAddr::from(ipv4),
        Err(_) => IpAddr::from(<[u8; 16]>::try_from(&bytes[..]).ok()?),
    };
    Some(SocketAddr::new(ip.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_socket_is_ours_until_it_is_closed() {
        for address in ["127.0.0.1:0", "[::1]:0", "[::ffff:127.0.0.1]:0"] {
            // Not every machine has IPv6.
            let Ok(listener) = TcpListener::bind(address) else { continue };
            let dialler = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (accepted, peer) = listener.accept().unwrap();
            let local = accepted.local_addr().unwrap();
            check(local, peer).unwrap();
            check(peer, local).unwrap();
            if address != "[::ffff:127.0.0.1]:0"
                && let Ok(answer) = query(peer, local)
            {
                assert_eq!(answer, find_in_table(peer, local).unwrap());
                assert_eq!(query(peer, SocketAddr::new(local.ip(), 1)).unwrap(), None, "the table would be read");
            }
            drop(dialler);
            assert!(matches!(check(local, peer), Err(Error::Closed)));
        }
    }
}
