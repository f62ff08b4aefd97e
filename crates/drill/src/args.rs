//! The flags of `instep drill`.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use instep_workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum StandIn {
    Rust,
    Python,
    Torch,
}

/// For a command that was installed without the repository.
const BUILT_IN: [(&str, &str); 2] = [
    ("demo", include_str!("../../../workloads/demo.toml")),
    ("lumenfold", include_str!("../../../workloads/lumenfold.toml")),
];

// A doc comment here would replace the command's own help.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The workload: a fleet, a model, a pace and a list of faults. `demo` and `lumenfold` are built in
    #[arg(value_name = "WORKLOAD.toml")]
    pub workload: PathBuf,
    /// Where the reports, histories and logs go. An earlier drill's are replaced
    #[arg(long, value_name = "DIR", default_value = "out/drill")]
    pub out: PathBuf,
    /// Replaces the workload's seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Replaces the workload's duration_s
    #[arg(long, value_name = "SECONDS")]
    pub duration: Option<f64>,
    /// Replaces any key of the workload, as in fleet.hosts=64 or fault.0.count=2
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    /// Which worker API the stand-ins use
    #[arg(long, value_name = "API", default_value = "rust", conflicts_with = "program")]
    pub stand_in: StandIn,
    /// The interpreter of Python and PyTorch stand-ins [default: the one beside this program, or python3]
    #[arg(long, value_name = "PATH", conflicts_with = "program")]
    pub python: Option<PathBuf>,
    /// How long PROGRAM may take until every worker has joined and the calm pace is measured
    #[arg(long, value_name = "SECONDS", default_value_t = 600, requires = "program", value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    pub start_timeout: u64,
    /// Where the machines' disks go; they are removed at the end [default: in --out]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    // Keeps the evidence of a failed drill. It is off because the disks can take gigabytes. Turn it on to examine what
    // the hosts saved. The gain was not measured. No journal entry is about it.
    /// Leave the disks in place, to look at them
    #[arg(long)]
    pub keep_data: bool,
    /// An empty external store, as file:// or s3://, for a workload that has a store [default: an S3 server in the drill]
    #[arg(long, value_name = "URL")]
    pub store: Option<String>,
    /// More flags for every coordinator, as in "--copies 2"
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true)]
    pub coordinator_flags: Vec<String>,
    /// More flags for every agent
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true)]
    pub agent_flags: Vec<String>,
    // Lets a workload with a power loss run without root. It is off because a kill keeps unsynced writes, and so tests
    // less. Turn it on for a demonstration, as `make demo` does. The gain was not measured. See
    // journal/drill-faults.md.
    /// Without the privileges for a real power_loss, apply and report it as a kill instead of failing
    #[arg(long)]
    pub kill_for_power_loss: bool,
    // Keeps progress lines out of a log. It is off because a drill is silent for minutes then. Turn it on in scripts.
    // The gain was not measured. No journal entry is about it.
    /// Show no progress
    #[arg(long)]
    pub quiet: bool,
    #[command(flatten)]
    pub security: instep_net::SecurityArgs,
    /// Your training program, as you give it to `instep run`. It is run in place of the stand-ins
    #[arg(last = true)]
    pub program: Vec<OsString>,
    // Its heading applies to every later argument.
    #[command(flatten)]
    pub spread: Spread,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "On many machines (the same command on each, but for --index)")]
pub struct Spread {
    /// Every machine's name or IPv4 address
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires_all = ["index", "start_at"])]
    pub machines: Vec<String>,
    /// This machine's place in --machines, from 0
    #[arg(long, value_name = "N", requires = "machines")]
    pub index: Option<usize>,
    /// Second 0 of the schedule, in seconds since 1970. Leave time for the job to have started by then
    #[arg(long, value_name = "TIME", requires = "machines")]
    pub start_at: Option<f64>,
    /// How many of the first machines run no hosts [default: one for each coordinator, if that leaves most]
    #[arg(long, value_name = "N", requires = "machines")]
    pub control_machines: Option<usize>,
    /// The lowest port to listen on. All are below 16384
    #[arg(long, value_name = "PORT", default_value_t = 7100, value_parser = clap::value_parser!(u16).range(1024..16000))]
    pub first_port: u16,
}

impl Args {
    /// Whether the job may rightly keep healthy workers as spares.
    pub(crate) fn caps_workers(&self) -> bool {
        self.coordinator_flags.iter().any(|flags| flags.contains("--max-workers"))
    }

    /// Refuses further flags that would lead a process of the drill to another job, or to its ledger or store.
    pub(crate) fn check_flags(&self) -> Result<(), String> {
        let flags = self.coordinator_flags.iter().chain(&self.agent_flags).flat_map(|flags| flags.split_whitespace());
        let mut names = flags.filter_map(|flag| flag.split('=').next());
        match names.find(|name| ["--store", "--etcd", "--join"].contains(name)) {
            None => Ok(()),
            Some(name) => Err(format!(
                "{name} can't be passed on, since a drill must not touch a real job\n\
                 hint: the drill starts its own coordinators, etcd and store. For an empty store of yours, give it --store"
            )),
        }
    }

    /// The workload as it is to be run.
    pub fn load_workload(&self) -> Result<Workload, String> {
        let seed = self.seed.map(|seed| format!("seed={seed}"));
        let duration = self.duration.map(|seconds| format!("duration_s={seconds:?}"));
        let mut overrides: Vec<_> = self.set.iter().cloned().chain(seed).chain(duration).collect();
        if !self.program.is_empty() {
            overrides.extend(crate::program::UNUSED_TABLES.map(String::from));
        }
        let loaded =
            match BUILT_IN.iter().find(|(name, _)| self.workload == Path::new(name) && !self.workload.is_file()) {
                Some((_, text)) => Workload::parse(text, &overrides),
                None => Workload::load_with(&self.workload, &overrides),
            };
        loaded.map_err(|error| format!("{}: {error}", self.workload.display()))
    }
}
