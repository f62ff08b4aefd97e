//! Where everything is: which machine runs a node, its addresses, and its files.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};

use instep_workload::events::{HISTORIES, PROGRAM_RECORD};

use crate::args::Spread;
use crate::plan::Node;

pub const LOGS: &str = "logs";
const DISKS: &str = "instep-disks";

/// Three for each of the most control machines that a workload can have, and some to spare.
const CONTROL_PORTS: u16 = 64;
/// Above this, some systems hand out ports to those who dial.
const PORT_LIMIT: u16 = 16384;
const LOCAL_PORT: u16 = 7100;
/// Bytes to leave free, or on a small disk a fiftieth of it.
const RESERVE: u64 = 1 << 30;

enum Network {
    /// Each node has an address of its own in `127.block.0.0/16`, which the listener reserves for this drill.
    Loopback { block: u8, _reservation: TcpListener },
    /// The first `control_only` machines run no hosts.
    Machines { all: Vec<Ipv4Addr>, here: usize, control_only: usize, first_port: u16 },
}

pub struct Layout {
    pub out: PathBuf,
    /// A folder of our own making, so that it is safe to remove.
    pub data: PathBuf,
    /// For sockets, whose paths must be short, and for the stand-ins' orders.
    pub scratch: tempfile::TempDir,
    network: Network,
    /// Keeps the logs of the final resume apart from those of the run.
    log_prefix: &'static str,
}

impl Layout {
    pub fn on_one_machine(out: &Path, data: Option<&Path>) -> io::Result<Self> {
        Self::new(out, data, Self::reserve_loopback()?)
    }

    /// New addresses, disks and sockets on this machine, for the job that resumes from the store.
    pub fn for_resume(&self) -> io::Result<Self> {
        Ok(Self {
            out: self.out.clone(),
            data: self.data.join("resume"),
            scratch: tempfile::Builder::new().prefix("").tempdir_in(self.scratch.path())?,
            network: Self::reserve_loopback()?,
            log_prefix: "resume-",
        })
    }

    fn reserve_loopback() -> io::Result<Network> {
        let reserve = |block: u8| {
            let reservation = TcpListener::bind((Ipv4Addr::new(127, block, 255, 254), LOCAL_PORT - 1)).ok()?;
            Some(Network::Loopback { block, _reservation: reservation })
        };
        // Beginning at a block of its own keeps a drill from the addresses of one that is still dying.
        let network = (64..=250).cycle().skip(std::process::id() as usize % 187).take(187).find_map(reserve);
        network.ok_or_else(|| io::Error::other("no block of loopback addresses is free"))
    }

    pub fn on_many_machines(out: &Path, data: Option<&Path>, spread: &Spread, coordinators: u32) -> io::Result<Self> {
        let all: Vec<_> = spread.machines.iter().map(|name| resolve(name)).collect::<io::Result<_>>()?;
        let usual = if all.len() > 2 * coordinators as usize { coordinators as usize } else { 0 };
        let (here, control_only) = (spread.index.unwrap_or(0), spread.control_machines.unwrap_or(usual));
        for (flag, value) in [("--index", here), ("--control-machines", control_only)] {
            if value >= all.len() {
                return Err(io::Error::other(format!("{flag} must be below the number of machines, {}", all.len())));
            }
        }
        Self::new(out, data, Network::Machines { all, here, control_only, first_port: spread.first_port })
    }

    fn new(out: &Path, data: Option<&Path>, network: Network) -> io::Result<Self> {
        let out = std::path::absolute(out)?;
        let data = std::path::absolute(data.unwrap_or(&out))?.join(DISKS);
        let scratch = || tempfile::Builder::new().prefix("instep-drill-").to_owned();
        let short = std::env::temp_dir().as_os_str().len() < 60;
        Ok(Self {
            out,
            data,
            scratch: if short { scratch().tempdir()? } else { scratch().tempdir_in("/tmp")? },
            network,
            log_prefix: "",
        })
    }

    /// This machine's index, and how many there are.
    pub fn place(&self) -> (u32, u32) {
        match &self.network {
            Network::Loopback { .. } => (0, 1),
            Network::Machines { all, here, .. } => (*here as u32, all.len() as u32),
        }
    }

    /// A replacement runs on the machine of what it replaces.
    fn machine(&self, node: Node) -> usize {
        match (&self.network, node) {
            (Network::Loopback { .. }, _) => 0,
            (Network::Machines { all, control_only: 0, .. }, Node::Control(index)) => index as usize % all.len(),
            (Network::Machines { control_only, .. }, Node::Control(index)) => index as usize % control_only,
            (Network::Machines { all, control_only, .. }, Node::Host { seat, .. }) => {
                control_only + seat as usize % (all.len() - control_only)
            }
        }
    }

    pub fn is_here(&self, node: Node) -> bool {
        self.machine(node) == self.place().0 as usize
    }

    /// Where a node's agent or coordinator listens.
    pub fn address(&self, node: Node) -> SocketAddrV4 {
        match (&self.network, node) {
            (Network::Loopback { block, .. }, Node::Control(index)) => {
                SocketAddrV4::new(Ipv4Addr::new(127, *block, 0, index as u8 + 1), LOCAL_PORT)
            }
            (Network::Loopback { block, .. }, Node::Host { serial, .. }) => {
                let ip = Ipv4Addr::new(127, *block, (serial / 250 % 250) as u8 + 1, (serial % 250) as u8 + 1);
                SocketAddrV4::new(ip, LOCAL_PORT + CONTROL_PORTS)
            }
            (Network::Machines { all, first_port, .. }, Node::Control(index)) => {
                SocketAddrV4::new(all[self.machine(node)], first_port + 4 * index as u16)
            }
            (Network::Machines { all, first_port, .. }, Node::Host { serial, .. }) => {
                let first = first_port + CONTROL_PORTS;
                SocketAddrV4::new(all[self.machine(node)], first + (serial % u32::from(PORT_LIMIT - first)) as u16)
            }
        }
    }

    /// Where a control machine's etcd member serves clients, and its peers.
    pub fn etcd_addresses(&self, control: u32) -> [SocketAddrV4; 2] {
        let coordinator = self.address(Node::Control(control));
        [2, 3].map(|offset| SocketAddrV4::new(*coordinator.ip(), coordinator.port() + offset))
    }

    /// Where the drill's own store listens. On many machines there is none.
    pub fn store_address(&self) -> Option<SocketAddrV4> {
        match &self.network {
            Network::Loopback { block, .. } => {
                Some(SocketAddrV4::new(Ipv4Addr::new(127, *block, 255, 254), LOCAL_PORT))
            }
            Network::Machines { .. } => None,
        }
    }

    /// Everywhere that a node listens.
    pub fn addresses(&self, node: Node) -> Vec<SocketAddrV4> {
        let mut addresses = vec![self.address(node)];
        if let Node::Control(index) = node {
            addresses.extend(self.etcd_addresses(index));
        }
        addresses
    }

    /// One machine holds every copy of everything, and filling it would harm its other users. On many machines, a
    /// full disk may be a fault from outside.
    pub fn is_nearly_full(&self) -> bool {
        let nearly =
            |disk: rustix::fs::StatVfs| disk.f_bavail < (RESERVE / disk.f_frsize.max(1)).min(disk.f_blocks / 50);
        self.place().1 == 1 && rustix::fs::statvfs(&self.data).is_ok_and(nearly)
    }

    pub fn disk(&self, node: Node) -> PathBuf {
        self.data.join(node.to_string())
    }

    /// A host's stand-ins write to the log of their agent.
    pub fn log(&self, node: Node, etcd: bool) -> PathBuf {
        self.out.join(LOGS).join(format!("{}{node}{}.log", self.log_prefix, if etcd { "-etcd" } else { "" }))
    }

    pub fn history(&self, label: &str) -> PathBuf {
        self.out.join(HISTORIES).join(format!("{label}.history"))
    }

    pub fn program_log(&self, label: &str) -> PathBuf {
        self.out.join(LOGS).join(format!("{label}.log"))
    }

    pub fn program_record(&self, label: &str) -> PathBuf {
        self.out.join(HISTORIES).join(format!("{label}.{PROGRAM_RECORD}"))
    }

    pub fn socket(&self, node: Node) -> PathBuf {
        self.scratch.path().join(format!("{node}.sock"))
    }

    pub fn control_file(&self, label: &str) -> PathBuf {
        self.scratch.path().join(format!("{label}.orders"))
    }
}

fn resolve(name: &str) -> io::Result<Ipv4Addr> {
    let first_v4 = (name, 0).to_socket_addrs().into_iter().flatten().find_map(|address| match address {
        SocketAddr::V4(address) => Some(*address.ip()),
        SocketAddr::V6(_) => None,
    });
    first_v4.ok_or_else(|| io::Error::other(format!("--machines: {name} has no IPv4 address")))
}
