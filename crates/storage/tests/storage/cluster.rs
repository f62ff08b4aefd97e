//! A real etcd cluster on loopback, whose members the tests kill and pause.

use std::fs::File;
use std::net::{SocketAddr, TcpListener};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use etcd_client::{Client, StatusResponse};
use instep_storage::etcd_member::{Cluster, Member};
use instep_storage::{EtcdArgs, Ledger};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub const PATIENCE: Duration = Duration::from_secs(20);

pub struct Etcd {
    pub cluster: Cluster,
    children: Vec<Option<Child>>,
    pub dir: TempDir,
}

/// Each has a loopback address of its own, so nothing else takes the port while its member is down.
fn free_address() -> SocketAddr {
    static NEXT: AtomicU8 = AtomicU8::new(1);
    let [.., high, low] = std::process::id().to_be_bytes();
    let ip = std::net::Ipv4Addr::new(127, high | 1, low, NEXT.fetch_add(1, Ordering::Relaxed));
    TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap()
}

impl Etcd {
    pub fn unstarted(size: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let member = |n| {
            let name = format!("m{n}");
            Member { dir: dir.path().join(&name), name, client: free_address(), peer: free_address() }
        };
        let cluster = Cluster::new((0..size).map(member).collect()).unwrap();
        Self { cluster, children: (0..size).map(|_| None).collect(), dir }
    }

    pub fn start(size: usize) -> Self {
        let mut etcd = Self::unstarted(size);
        (0..size).for_each(|n| etcd.spawn(n, etcd.cluster.fresh(n)));
        (0..size).for_each(|n| etcd.cluster.admit(n, PATIENCE).unwrap());
        etcd
    }

    pub fn spawn(&mut self, n: usize, mut command: Command) {
        let log = File::options().create(true).append(true).open(self.dir.path().join(format!("m{n}.log"))).unwrap();
        self.children[n] = Some(command.stderr(log).spawn().unwrap());
    }

    pub fn restart(&mut self, n: usize) {
        self.spawn(n, self.cluster.restart(n, PATIENCE).unwrap());
    }

    pub fn kill(&mut self, n: usize) {
        if let Some(mut child) = self.children[n].take() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    pub fn pid(&self, n: usize) -> Pid {
        Pid::from_child(self.children[n].as_ref().unwrap())
    }

    pub fn signal(&self, n: usize, signal: Signal) {
        kill_process(self.pid(n), signal).unwrap();
    }

    pub async fn client(&self, n: usize) -> Client {
        Client::connect([self.cluster.members[n].client_url()], None).await.unwrap()
    }

    pub async fn status(&self, n: usize) -> StatusResponse {
        self.client(n).await.status().await.unwrap()
    }

    pub async fn id(&self, n: usize) -> u64 {
        self.status(n).await.header().unwrap().member_id()
    }

    pub async fn leader(&self) -> usize {
        for n in (0..self.children.len()).cycle().take(3000) {
            if self.status(n).await.leader() == self.id(n).await {
                return n;
            }
        }
        panic!("no member leads")
    }

    pub async fn ledger(&self) -> Ledger {
        ledger_at(self.cluster.client_urls()).await
    }
}

pub async fn ledger_at(etcd: Vec<String>) -> Ledger {
    Ledger::etcd(&EtcdArgs { etcd, ..EtcdArgs::default() }).await.unwrap()
}

impl Drop for Etcd {
    fn drop(&mut self) {
        (0..self.children.len()).for_each(|n| self.kill(n));
        if std::thread::panicking() {
            for log in crate::files(self.dir.path(), "m").iter().filter(|path| path.is_file()) {
                let text = std::fs::read_to_string(log).unwrap_or_default();
                text.lines().rev().take(5).for_each(|line| eprintln!("{}: {line:.400}", log.display()));
            }
        }
    }
}
