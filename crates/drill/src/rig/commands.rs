//! The command lines of a drill's processes. They are what a user would type.

use std::path::{Path, PathBuf};
use std::process::Command;

use instep_storage::etcd_member::{Cluster, Member};
use instep_workload::events::{HISTORIES, WORKLOAD_FILE};

use crate::layout::Layout;
use crate::plan::Node;

pub struct Commands {
    /// The `instep` binary.
    pub program: PathBuf,
    /// The interpreter, for stand-ins in Python.
    pub python: Option<PathBuf>,
    /// `None` with one control machine, whose ledger is embedded.
    pub etcd: Option<PathBuf>,
    /// The job was under way before this drill began, so etcd members rejoin instead of founding a cluster.
    pub rejoining: bool,
    pub coordinators: u32,
    pub store: Option<String>,
    pub token: String,
    pub no_tls: bool,
    pub coordinator_flags: Vec<String>,
    pub agent_flags: Vec<String>,
}

impl Commands {
    fn instep(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.arg(subcommand).env(instep_net::TOKEN_ENV, &self.token);
        command
    }

    /// The etcd cluster as one of its members sees it, with its data in `disk`.
    pub fn etcd_cluster(&self, layout: &Layout, disk: &Path) -> Option<Cluster> {
        let member = |index| {
            let [client, peer] = layout.etcd_addresses(index).map(Into::into);
            Member { name: Node::Control(index).to_string(), client, peer, dir: disk.join("etcd") }
        };
        Some(Cluster { binary: self.etcd.clone()?, members: (0..self.coordinators).map(member).collect() })
    }

    pub fn coordinator(&self, layout: &Layout, node: Node, disk: &Path) -> Command {
        let mut command = self.instep("coordinator");
        command.args(["--listen", &layout.address(node).to_string(), "--dir"]).arg(disk.join("coordinator"));
        if let Some(cluster) = self.etcd_cluster(layout, disk) {
            command.args(["--etcd", &cluster.client_urls().join(",")]);
        }
        command.args(self.store.iter().flat_map(|url| ["--store", url])).args(&self.coordinator_flags);
        command
    }

    pub fn coordinator_addresses(&self, layout: &Layout) -> Vec<String> {
        (0..self.coordinators).map(|index| layout.address(Node::Control(index)).to_string()).collect()
    }

    pub fn init(&self, layout: &Layout) -> Command {
        let mut command = self.instep("init");
        command.args(["--join", &self.coordinator_addresses(layout).join(",")]);
        command.args(self.no_tls.then_some("--no-tls"));
        command
    }

    pub fn agent(&self, layout: &Layout, node: Node, disk: &Path, workers: usize) -> Command {
        let coordinators = self.coordinator_addresses(layout);
        let mut command = self.instep("run");
        command.arg("--attach").arg(layout.socket(node)).arg("--dir").arg(disk);
        command.args(["--workers", &workers.max(1).to_string(), "--name", &node.to_string()]);
        command.args(["--join", &coordinators.join(","), "--listen", &layout.address(node).to_string()]);
        command.args(["--advertise", &layout.address(node).ip().to_string()]).args(&self.agent_flags);
        command
    }

    pub fn stand_in(&self, layout: &Layout, node: Node, label: &str) -> Command {
        let mut command = self.instep("stand-in");
        command.env("INSTEP_AGENT", layout.socket(node)).args(["--label", label]);
        command.arg("--workload").arg(layout.out.join(WORKLOAD_FILE)).arg("--control").arg(layout.control_file(label));
        command.arg("--history").arg(layout.out.join(HISTORIES).join(format!("{label}.history")));
        if let Some(python) = &self.python {
            // Hundreds of workers share the cores, so none should start a pool of threads.
            command.arg("--python").arg(python).env("OMP_NUM_THREADS", "1").env("OPENBLAS_NUM_THREADS", "1");
        }
        command
    }
}
