//! The address by which other machines reach this one.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::Duration;

/// What Debian's /etc/hosts gives for a machine's own name. Everywhere else, that name is the machine's real address.
const OWN_NAME: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 1, 1));

/// Whether `host` is this machine's name, and leads to loopback only here.
pub fn is_loopback_only_here(host: &str) -> bool {
    let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let is_own = host.split('.').next() == machine.split('.').next();
    let is_local = |address: SocketAddr| address.ip() == OWN_NAME || (is_own && address.ip().is_loopback());
    is_public_name(host) && (host, 0).to_socket_addrs().is_ok_and(|mut found| found.all(is_local))
}

/// Whether `host` is a name that may mean something on other machines.
fn is_public_name(host: &str) -> bool {
    !host.split('.').any(|label| label == "localhost") && host.trim_matches(['[', ']']).parse::<IpAddr>().is_err()
}

/// What a host advertises unless it is told. `may_be_remote`: there is a token, without which no other machine can join.
///
/// That is its address on the way to the coordinators. On a coordinator's own machine the way may be loopback, though,
/// which would send every other host to itself.
pub fn for_peers(coordinators: &[String], may_be_remote: bool) -> Own {
    let route = route_to(coordinators);
    let parts = || coordinators.iter().filter_map(|address| address.rsplit_once(':'));
    let name = parts().map(|(host, _)| host).find(|host| is_public_name(host));
    let is_public = || name.is_some() || parts().any(|(_, port)| port.parse().is_ok_and(is_served_everywhere));
    if !(may_be_remote && route.is_loopback() && is_public()) {
        return Own::Address(route);
    }
    let mut interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    interfaces.retain(|interface| !interface.is_loopback() && !interface.is_link_local());
    if interfaces.iter().any(|interface| interface.ip().is_ipv4()) {
        interfaces.retain(|interface| interface.ip().is_ipv4());
    }
    // Of several networks, the job's is the one in which the others find this name.
    if let Some(name) = name.filter(|_| interfaces.len() > 1) {
        return Own::Name { name: name.into(), has_ipv4: interfaces[0].ip().is_ipv4() };
    }
    let default = interface_of_default_route();
    let best = interfaces.iter().min_by_key(|interface| Some(&interface.name) != default.as_ref());
    Own::Address(best.map_or(route, |interface| interface.ip()))
}

pub enum Own {
    Address(IpAddr),
    Name { name: String, has_ipv4: bool },
}

impl Own {
    pub fn advertised(&self) -> String {
        match self {
            Self::Address(IpAddr::V4(ip)) => ip.to_string(),
            Self::Address(IpAddr::V6(ip)) => format!("[{ip}]"),
            Self::Name { name, .. } => name.clone(),
        }
    }

    /// Where to listen, in order to be reached at [`Self::advertised`].
    pub fn interface(&self) -> String {
        match self {
            Self::Address(_) => self.advertised(),
            Self::Name { has_ipv4: true, .. } => "0.0.0.0".into(),
            Self::Name { has_ipv4: false, .. } => "[::]".into(),
        }
    }
}

/// Whether a process of this machine listens on `port` of all addresses.
fn is_served_everywhere(port: u16) -> bool {
    let wildcard = format!(":{port:04X}");
    let is_it = |line: &str| line.split_whitespace().nth(1).is_some_and(|at| at.trim_start_matches('0') == wildcard);
    let mut tables = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().flat_map(std::fs::read_to_string);
    tables.any(|table| table.lines().any(is_it))
}

fn interface_of_default_route() -> Option<String> {
    let routes = std::fs::read_to_string("/proc/net/route").ok()?;
    let mut routes = routes.lines().filter_map(|line| line.split_once('\t'));
    routes.find(|(_, rest)| rest.starts_with("00000000")).map(|(name, _)| name.into())
}

/// This machine's address on the way to the coordinators. Connecting a UDP socket finds it and sends nothing.
pub fn route_to(coordinators: &[String]) -> IpAddr {
    let local = |to: SocketAddr| {
        let socket = UdpSocket::bind(if to.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
        socket.connect(to).ok().and(socket.local_addr().ok())
    };
    loop {
        let mut addresses: Vec<_> =
            coordinators.iter().filter_map(|address| address.to_socket_addrs().ok()).flatten().collect();
        addresses.sort_by_key(|address| (address.ip().is_loopback(), address.is_ipv6()));
        match addresses.into_iter().find_map(local) {
            Some(address) => return address.ip(),
            None => tracing::warn!("can't find a way to any of {}, and will keep trying", coordinators.join(", ")),
        }
        std::thread::sleep(Duration::from_secs(2));
    }
}
