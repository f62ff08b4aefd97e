//! The command lines of a drill's processes. They are what a user would type.

use std::ffi::OsString;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use instep_agent::environment::{self, Rendezvous};
use instep_storage::etcd_member::{Cluster, Member};
use instep_worker::drill_record::DRILL_VARIABLE;
use instep_worker::group::{GROUP_VARIABLE, Place};
use instep_worker::{AGENT_VARIABLE, LAUNCH_VARIABLE};
use instep_workload::events::WORKLOAD_FILE;
use instep_workload::{Fleet, clock};

use crate::layout::Layout;
use crate::plan::Node;

/// The ledger is new, so the store is taken over only once it has stood still. Its last writer is known to be dead.
const RESUME_FLAGS: [&str; 2] = ["--takeover-wait", "0.2"];
const THREADS: &str = "OMP_NUM_THREADS";

#[derive(Clone)]
pub struct Commands {
    /// The `instep` binary.
    pub program: PathBuf,
    /// The user's program. It is empty if the workers are stand-ins.
    pub user_program: Vec<OsString>,
    /// The interpreter, for stand-ins in Python.
    pub python: Option<PathBuf>,
    /// Those stand-ins are PyTorch programs.
    pub torch: bool,
    /// `None` with one control machine, whose ledger is embedded.
    pub etcd: Option<PathBuf>,
    /// The job was under way before this drill began, so etcd members rejoin instead of founding a cluster.
    pub rejoining: bool,
    pub coordinators: u32,
    pub fleet: Fleet,
    pub store: Option<String>,
    /// The store is the drill's own, so the user's settings for S3 and for proxies must not apply to it.
    pub is_own_store: bool,
    pub token: String,
    pub no_tls: bool,
    pub coordinator_flags: Vec<String>,
    pub agent_flags: Vec<String>,
}

impl Commands {
    /// For one coordinator with a ledger of its own. The user's flags are left out: they may ask for a larger fleet.
    pub fn for_resume(&self) -> Self {
        let flags = RESUME_FLAGS.into_iter().chain(self.no_tls.then_some("--no-tls"));
        Self { etcd: None, coordinators: 1, coordinator_flags: flags.map(str::to_owned).collect(), ..self.clone() }
    }

    fn instep(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.arg(subcommand).env(instep_net::TOKEN_ENV, &self.token);
        for (name, _) in std::env::vars_os().filter(|_| self.is_own_store) {
            let capitals = name.to_string_lossy().to_uppercase();
            if capitals.starts_with("AWS_") || capitals.ends_with("_PROXY") {
                command.env_remove(name);
            }
        }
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
        command.envs(self.store.iter().map(|url| (crate::STORE_VARIABLE, url))).args(&self.coordinator_flags);
        command
    }

    pub fn coordinator_addresses(&self, layout: &Layout) -> Vec<String> {
        (0..self.coordinators).map(|index| layout.address(Node::Control(index)).to_string()).collect()
    }

    pub fn init(&self, layout: &Layout) -> Command {
        let mut command = self.instep("init");
        command.args(self.store.is_none().then_some("--no-store"));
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

    pub fn has_program(&self) -> bool {
        !self.user_program.is_empty()
    }

    /// One for each process of a worker of the user's program, with the environment that `instep run` would give it.
    /// A group's rendezvous must be kept for as long as it runs.
    pub fn programs(
        &self,
        layout: &Layout,
        node: Node,
        label: &str,
        slot: u32,
        launch: usize,
    ) -> io::Result<(Vec<Command>, Option<Rendezvous>)> {
        let (processes, workers) =
            (self.fleet.processes_on(node.seat()), self.fleet.workers_on(node.seat()).max(slot + 1));
        let rendezvous = (processes > 1).then(Rendezvous::new).transpose()?;
        let mut record = OsString::from(format!("{}:", clock::offset_us()));
        record.push(layout.program_record(label));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let hosts_here = self.fleet.hosts.div_ceil(layout.place().1);
        let threads = (cores / (hosts_here * workers * processes) as usize).max(1);
        let command = |process| {
            let mut command = Command::new(&self.user_program[0]);
            command.args(&self.user_program[1..]).env(instep_net::TOKEN_ENV, &self.token).env(DRILL_VARIABLE, &record);
            command.env(AGENT_VARIABLE, layout.socket(node)).env(LAUNCH_VARIABLE, launch.to_string());
            command
                .env_remove(GROUP_VARIABLE)
                .envs(environment::of_worker(slot * processes + process, workers * processes));
            command.envs(rendezvous.iter().flat_map(|rendezvous| rendezvous.variables(process, processes)));
            // The hosts share this machine's cores, and each library would start a thread for every one.
            command.envs(std::env::var_os(THREADS).is_none().then(|| (THREADS, threads.to_string())));
            command
        };
        Ok(((0..processes).map(command).collect(), rendezvous))
    }

    /// One for each process of the worker. The drill is their launcher.
    pub fn stand_ins(&self, layout: &Layout, node: Node, label: &str) -> Vec<Command> {
        let processes = self.fleet.processes_on(node.seat()) as usize;
        let socket = format!("@instep-group-{:016x}", RandomState::new().hash_one(label));
        let stand_in = |process| {
            let mut command = self.stand_in(layout, node, label);
            let place = Place { process, processes, socket: socket.clone() };
            command.env_remove(GROUP_VARIABLE).envs((processes > 1).then(|| (GROUP_VARIABLE, place.to_string())));
            command
        };
        (0..processes).map(stand_in).collect()
    }

    fn stand_in(&self, layout: &Layout, node: Node, label: &str) -> Command {
        let mut command = self.instep("stand-in");
        command.env(AGENT_VARIABLE, layout.socket(node)).args(["--label", label]);
        command.arg("--workload").arg(layout.out.join(WORKLOAD_FILE)).arg("--control").arg(layout.control_file(label));
        command.arg("--history").arg(layout.history(label));
        command.args(["--clock-offset", &clock::offset_us().to_string()]);
        if let Some(python) = &self.python {
            // Hundreds of workers share the cores, so none should start a pool of threads.
            command.arg("--python").arg(python).env(THREADS, "1").env("OPENBLAS_NUM_THREADS", "1");
            command.args(self.torch.then_some("--torch"));
        }
        command
    }
}
