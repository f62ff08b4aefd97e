//! `instep run`.

use std::ffi::OsString;
use std::net::{IpAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use instep_agent::{Notices, Options, Outcome, RestartPolicy, Source};
use instep_net::{Security, SecurityArgs};
use instep_worker::group::MOST_PROCESSES;

use crate::address::host_and_port;
use crate::coordinate::{self, JobArgs, Purpose};
use crate::own_address::{self, is_loopback_only_here, route_to};

#[derive(clap::Args)]
pub struct Args {
    /// How many workers to start.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1024))]
    workers: u32,
    /// How many processes each worker has, such as one for each GPU of a sharded model. They may use torch.distributed
    /// among themselves, and the job sees them as one worker.
    #[arg(long, value_name = "K", default_value_t = 1, conflicts_with = "attach", value_parser = clap::value_parser!(u32).range(1..=MOST_PROCESSES as i64))]
    processes: u32,
    /// Holds this host's share of what is saved. Run again on it to resume. Without one, nothing outlives the run.
    #[arg(long, value_parser = crate::address::local_path())]
    dir: Option<PathBuf>,
    /// The most memory for gradients, results and snapshots on this host, such as 64GB [default: half of what is free].
    #[arg(long, value_name = "SIZE")]
    memory: Option<bytesize::ByteSize>,
    /// The most that the log and snapshots may take in --dir, such as 500GB [default: what is free].
    #[arg(long, value_name = "SIZE")]
    disk: Option<bytesize::ByteSize>,
    /// The job's coordinators. Without this, the job is on this machine alone.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = host_and_port, requires = "dir", conflicts_with = "job")]
    join: Vec<String>,
    /// Where other hosts reach this one [default: any port, on the interface that leads to the coordinators].
    #[arg(long, value_name = "HOST[:PORT]")]
    listen: Option<String>,
    /// The host by which others reach it, if that is not the one that it listens on.
    #[arg(long, value_name = "HOST", value_parser = crate::address::host)]
    advertise: Option<String>,
    /// What this host is called in messages.
    #[arg(long, value_parser = crate::operate::one_line)]
    name: Option<String>,
    // Cuts the bytes between zones to a few times the gradients in each step. It is off because only the user knows the
    // zones, and each costs a further hop. Turn it on when traffic between zones is billed or slow. See journal/grid.md.
    /// This host's zone. Hosts of one zone sum among themselves first, so that few bytes cross between zones.
    #[arg(long, value_name = "NAME", value_parser = crate::operate::one_line)]
    zone: Option<String>,
    /// What this host's program is called in `instep status` and `instep require`, such as its commit.
    #[arg(long, value_name = "TEXT", value_parser = crate::operate::program_version)]
    program_version: Option<String>,
    /// How many times in a row a worker that fails is started again: at once, then after 1 s, 2 s and so on up to 30 s.
    #[arg(long, value_name = "N", default_value_t = 3)]
    restarts: u32,
    /// A worker's count of restarts is reset once it has taken part in committed steps for this long, and in 10 at least.
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = coordinate::seconds)]
    restarts_reset_after: Duration,
    // Lets a host leave at a step boundary before its machine is taken, so that no attempt is aborted. It is off because
    // only the user knows the provider, and no metadata service is to be asked unbidden. Turn it on for spot machines
    // whose scheduler sends no SIGTERM. See journal/schedulers.md.
    /// Watch for a notice of preemption: from aws, gcp or azure, or with file:PATH, for that file to exist.
    #[arg(long, value_name = "SOURCE")]
    notices: Option<Notices>,
    // Lets a scheduler tell a preempted run from a finished one. It is 0 because a preemption is no failure to other
    // supervisors. Set it under Slurm or Kubernetes. See journal/schedulers.md.
    /// The exit code of a host that has left on a notice before the end of the job.
    #[arg(long, value_name = "N", default_value_t = 0)]
    exit_code_on_notice: u8,
    // Keeps a scheduler from taking an eviction for the job's end. It is 0 because most supervisors would start the host again
    // on the machine that it was to leave. Set it under Kubernetes. See journal/bugs/evicted-host-exits-with-0.md.
    /// The exit code of a host that `instep evict` has removed before the end of the job.
    #[arg(long, value_name = "N", default_value_t = 0)]
    exit_code_on_eviction: u8,
    // Lets a job go on that has stopped for an error in its program. It is off because an automatic restart would then
    // hide that error, and train a wrong model. Turn it on once the program is mended, with the step that the error
    // names. The gain was not measured. See journal/bugs/501-restart-hides-a-usage-error.md and
    // journal/bugs/513-failed-first-attempt-is-kept.md.
    /// The program is corrected, after an error that stopped the job with exit code 3 and named this step.
    /// With 0: go on from the initial state that the job saved before a worker failed, whatever this program's is.
    #[arg(long, value_name = "STEP")]
    mended: Option<u64>,
    // Lets a job change its learning rate or its schedule. It is off because a program that differs by mistake would
    // then change the training in silence. Turn it on for the one restart that is meant to change them. The gain was not
    // measured. See journal/changed-settings.md.
    /// After a clean stop at this step, take the settings of a PyTorch job's optimizers and schedulers from this program,
    /// and keep their moments and counts. It has no effect at any other step.
    #[arg(long, value_name = "STEP", conflicts_with = "attach")]
    adopt_settings: Option<u64>,
    // Lets another launcher start the workers. It is off because instep then restarts no worker that fails. Turn it on
    // when a scheduler must own the processes. The gain was not measured. No journal entry is about this flag;
    // journal/restarts.md describes the restarts that it gives up.
    /// Start no workers, and serve those that others start with INSTEP_AGENT set to this socket, until SIGTERM.
    #[arg(long, value_name = "SOCKET", conflicts_with = "command")]
    attach: Option<String>,
    // Leaves no process or file behind when a program that was started without `instep run` ends. It is off because it
    // deletes the saved steps. Only the worker library turns it on, for the temporary job of such a program. The gain
    // was not measured. No journal entry is about it.
    /// Remove the directory and exit when standard input ends.
    #[arg(long, hide = true, requires = "attach")]
    ephemeral: bool,
    #[command(flatten)]
    job: JobArgs,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    pub log: crate::logs::LogArgs,
    /// The training program.
    #[arg(last = true, required_unless_present = "attach")]
    command: Vec<OsString>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let security = match args.security.load() {
        Err(instep_net::Error::AmbiguousUser) if args.ephemeral => Security::private()?,
        loaded => loaded?,
    };
    let temporary = args.dir.is_none().then(instep_worker::private_directory).transpose()?;
    let dir = args.dir.or(temporary.as_ref().map(|dir| dir.path().into())).unwrap_or_default();
    crate::fork::refuse_unfinished(&dir)?;
    let is_alone = args.join.is_empty();
    let coordinators =
        if is_alone { vec![coordinate::embed(&args.job, &dir, &security, Purpose::Run)?] } else { args.join };

    let Addresses { listen, advertise } =
        Addresses::choose(args.listen.as_deref(), args.advertise, &coordinators, security.has_token())?;

    let source = match args.attach {
        Some(socket) => Source::Attach { socket, ephemeral: args.ephemeral },
        None => {
            let policy = RestartPolicy { max_restarts: args.restarts, reset_after: args.restarts_reset_after };
            Source::Launch {
                command: args.command,
                processes: args.processes,
                policy,
                adopt_settings: args.adopt_settings,
            }
        }
    };
    let (workers, name, zone) = (args.workers, args.name, args.zone);
    let outcome = instep_agent::run(Options {
        coordinators,
        security,
        dir: dir.join("pieces"),
        listen,
        advertise,
        name,
        zone,
        program_version: args.program_version,
        workers,
        source,
        memory: args.memory.map(|size| size.as_u64()),
        disk: args.disk.map(|size| size.as_u64()),
        notices: args.notices,
        mended_after: args.mended.map(instep_protocol::Step),
    });
    if let Err(instep_agent::Error::KeepDisk(..)) = outcome {
        if let Some(temporary) = temporary {
            tracing::warn!(
                "the temporary directory is kept. To use it again, give --dir {}",
                temporary.keep().display()
            );
        }
    } else if args.ephemeral {
        std::fs::remove_dir_all(&dir).ok();
    }
    Ok(match outcome? {
        Outcome::Succeeded => ExitCode::SUCCESS,
        Outcome::Preempted => ExitCode::from(args.exit_code_on_notice),
        Outcome::PreemptedWithLastCopy if is_alone => ExitCode::from(args.exit_code_on_notice),
        Outcome::PreemptedWithLastCopy | Outcome::FailedAfterNotice => ExitCode::from(args.exit_code_on_notice.max(1)),
        Outcome::EvictedWithLastCopy if !is_alone => ExitCode::from(args.exit_code_on_eviction.max(1)),
        Outcome::Evicted | Outcome::EvictedWithLastCopy => ExitCode::from(args.exit_code_on_eviction),
        Outcome::Failed => ExitCode::FAILURE,
        Outcome::ChangedState => ExitCode::from(3),
        Outcome::Interrupted => ExitCode::from(130),
    })
}

struct Addresses {
    /// `HOST:PORT`.
    listen: String,
    advertise: String,
}

impl Addresses {
    fn choose(
        listen: Option<&str>,
        advertise: Option<String>,
        coordinators: &[String],
        has_token: bool,
    ) -> anyhow::Result<Self> {
        let (host, port) = match listen {
            Some(listen) if host_and_port(listen).is_ok() => {
                listen.rsplit_once(':').map_or((None, "0"), |(host, port)| (Some(host), port))
            }
            listen => (listen, "0"),
        };
        let specific = host.filter(|host| !matches!(*host, "0.0.0.0" | "[::]"));
        let host = host.map(|host| if has_token && is_loopback_only_here(host) { "0.0.0.0" } else { host });
        if let Some(advertise) = advertise.or(specific.map(String::from)) {
            let host = host.unwrap_or_else(|| interface_for(&advertise, coordinators));
            return Ok(Self { listen: format!("{host}:{port}"), advertise });
        }
        let own = own_address::for_peers(coordinators, has_token);
        ensure!(
            !(host == Some("0.0.0.0") && own.interface().starts_with('[')),
            "this host reaches the coordinators by IPv6, but --listen 0.0.0.0 serves only IPv4\n\
             hint: give --listen [::]:{port}, or an IPv4 address in --advertise"
        );
        Ok(Self { listen: format!("{}:{port}", host.unwrap_or(&own.interface())), advertise: own.advertised() })
    }
}

/// Where to listen for an advertised host, which need not be one of this machine's own addresses.
fn interface_for<'a>(advertised: &'a str, coordinators: &[String]) -> &'a str {
    let ip = advertised.trim_matches(['[', ']']).parse::<IpAddr>();
    let has_only_ipv6 = || match format!("{advertised}:0").to_socket_addrs() {
        Ok(mut addresses) => addresses.all(|address| address.is_ipv6()),
        // A name may be entered only after its host has started.
        Err(_) => route_to(coordinators).is_ipv6(),
    };
    if advertised == "localhost" || ip.is_ok_and(|ip| ip.is_loopback()) {
        advertised
    } else if has_only_ipv6() {
        "[::]"
    } else {
        "0.0.0.0"
    }
}
