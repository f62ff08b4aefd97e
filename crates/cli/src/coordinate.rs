//! `instep coordinator`, and the coordinator that `instep run` embeds.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args as _, FromArgMatches};
use instep_coordinator::{Archive, LedgerCalls, Monitor, Shell};
use instep_net::{Listener, Security, SecurityArgs};
use instep_protocol::coordinator::{Config, SaveMode};
use instep_protocol::delegation::Grouping;
use instep_protocol::kept::MOST_KEPT;
use instep_protocol::membership::Limits;
use instep_storage::{Disk, EtcdArgs, Ledger, Store};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::coordinator_exit::see_hosts_out;
use crate::own_address::is_loopback_only_here;

#[derive(clap::Args)]
#[command(mut_arg("store", |store| store.env(instep_drill::STORE_VARIABLE).hide_env(true)))]
pub struct Args {
    /// Where hosts and operators reach this coordinator.
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// The host by which others reach it, if that is not the one in --listen.
    #[arg(long, value_name = "HOST", value_parser = crate::address::host)]
    advertise: Option<String>,
    /// Holds the ledger, unless that is in etcd, and with --http the log of the loss.
    #[arg(long, value_parser = crate::address::local_path())]
    dir: PathBuf,
    #[command(flatten)]
    job: JobArgs,
    #[command(flatten)]
    etcd: EtcdArgs,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    pub log: crate::logs::LogArgs,
}

/// What is set for a whole job, wherever its coordinator runs.
#[derive(clap::Args)]
#[group(id = "job", multiple = true)]
pub struct JobArgs {
    // Lets the job survive the loss of every host's disk. It is off because only the user can name a store, and its
    // latency is added to each commit: a step of 320.9 ms took 326.4 ms with a store that answers in 5 ms, and 370.6 ms
    // at 50 ms. Turn it on for any fleet of preemptible machines. See journal/store.md, and journal/trade-offs.md for
    // the figures.
    /// Durable storage that outlives every host: file://DIR, s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX. Every commit waits for it.
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// A store in which another ledger's leader still writes is taken over only after this many seconds without a write.
    #[arg(long, value_name = "S", value_parser = seconds, default_value = "10")]
    takeover_wait: Duration,
    /// No step runs with fewer workers.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    min_workers: u32,
    // Keeps hot spares, which replace a lost member without a download. It is off because a spare computes no
    // gradients. Turn it on when the number of members must stay level. The gain was not measured by itself. See
    // journal/copies.md for what spares cost a commit.
    /// Any more workers are hot spares.
    #[arg(long, value_name = "N")]
    max_workers: Option<u32>,
    /// On how many hosts each piece of the log and of a snapshot is saved.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    copies: u32,
    /// How steps are committed. `auto` uses the log while that keeps up, and otherwise saves snapshots back to back.
    #[arg(long, value_name = "MODE", value_enum, default_value_t = Save::Auto)]
    save: Save,
    // Frees the hosts of the log: they write no results, and hold those of two steps. It is off because a blackout, or a
    // result that only a replay could check, then costs up to this interval. Turn it on when the gradients are too large
    // to log. See journal/save-every.md.
    /// Keep no log, and commit by a snapshot this often. A blackout costs up to this time and that of one snapshot. It needs --store.
    #[arg(long, value_name = "SECONDS", value_parser = positive_seconds, conflicts_with = "save")]
    save_every: Option<Duration>,
    // Lets a run go back, as after a loss spike. It is off because each kept step takes the state's size for good, and
    // the step after it waits until it is saved. Turn it on for any long run. See journal/kept-steps.md.
    /// Keep a snapshot of exactly every Nth step, for `export --step` and `fork`. The job remembers this; 0 keeps no further step.
    #[arg(long, value_name = "N")]
    keep_every: Option<u64>,
    /// Delete all kept steps but the last K. The job remembers this [default: 100].
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(..=i64::from(MOST_KEPT)))]
    keep_last: Option<u32>,
    // Keeps slow or briefly silent workers in the job. It is off because each silent loss then stalls the job for this
    // long (a median of 515 ms at 0.5 s, against 245 ms by default in other runs), and one host of eight that was four
    // times slower took goodput down to 0.36. Turn it on if some workers are slow by design. The gain was not measured.
    // See journal/patience.md and journal/trade-offs.md.
    /// Wait at least this many seconds for a silent or late worker, and let none go for being steadily slow.
    #[arg(long, value_name = "S", value_parser = seconds)]
    patience: Option<Duration>,
    /// From this many hosts on, they speak to the leader through delegates. For tests and measurements.
    #[arg(long, value_name = "N", hide = true, default_value_t = Grouping::default().from_hosts)]
    delegates_from: usize,
    // Lets browsers and Prometheus watch the job. It is off because it opens another port. Turn it on for any job that
    // is monitored. The gain was not measured; a status costs the leader about 0.5 ms, twice a second. See
    // journal/observability.md.
    /// Serve a read-only live page, /metrics and /health here, and keep a log of the loss in --dir. `instep status` prints the link.
    #[arg(long, value_name = "HOST:PORT", value_parser = crate::address::host_and_port)]
    http: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Save {
    Auto,
    Log,
    Snapshots,
}

pub fn seconds(text: &str) -> anyhow::Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!((0.0..=1e6).contains(&seconds), "must be from 0 to 1000000");
    Ok(Duration::from_secs_f64(seconds))
}

fn positive_seconds(text: &str) -> anyhow::Result<Duration> {
    seconds(text).ok().filter(|time| !time.is_zero()).context("must be a number above 0, and at most 1000000")
}

impl JobArgs {
    /// The default of every flag but `--store`.
    pub fn with_store(store: Option<String>) -> anyhow::Result<Self> {
        let no_flags = Self::augment_args(clap::Command::new("instep")).try_get_matches_from(["instep"])?;
        Ok(Self { store, ..Self::from_arg_matches(&no_flags)? })
    }

    /// `purpose` is `None` for a coordinator that is a process of its own.
    fn shell(
        &self,
        listener: &Listener,
        address: String,
        dir: &Path,
        ledger: LedgerCalls,
        purpose: Option<Purpose>,
        security: &Security,
    ) -> anyhow::Result<Shell> {
        let limits = Limits { min_workers: self.min_workers, max_workers: self.max_workers.unwrap_or(u32::MAX) };
        ensure!(limits.min_workers <= limits.max_workers, "--min-workers is more than --max-workers");
        ensure!(
            self.save_every.is_none() || self.store.is_some(),
            "--save-every needs a store\nhint: add --store URL, such as file://DIR on one machine, or use --save snapshots"
        );
        let save = match self.save {
            _ if let Some(interval) = self.save_every => SaveMode::Every(interval),
            Save::Auto => SaveMode::Auto,
            Save::Log => SaveMode::Log,
            Save::Snapshots => SaveMode::Snapshots,
        };
        let config = Config {
            address: address.clone(),
            limits: purpose.is_none_or(|it| it == Purpose::Run).then_some(limits),
            copies: self.copies,
            save,
            keep_every: self.keep_every,
            keep_last: self.keep_last,
            patience: self.patience,
            store: self.store.clone(),
            takeover_wait: self.takeover_wait,
            shared_ledger: ledger.is_shared(),
            embedded: purpose == Some(Purpose::Run),
            is_for_dry_run: purpose == Some(Purpose::DryRun),
            listens_beyond_loopback: !listener.local_addr().ip().to_canonical().is_loopback(),
            grouping: Grouping { from_hosts: self.delegates_from, ..Grouping::default() },
            seed: instep_agent::random(),
        };
        // A wrong URL is reported at once. The store is created only with the job.
        self.store.as_deref().map(Store::open).transpose()?;
        let mut shell = Shell::new(config, ledger);
        if let Some(http) = &self.http {
            let monitor = Monitor::bind(http, security)?;
            let bound = monitor.local_addr();
            let url = match address.rsplit_once(':').filter(|_| bound.ip().is_unspecified()) {
                Some((host, _)) => format!("http://{host}:{}/", bound.port()),
                None => format!("http://{bound}/"),
            };
            let hint = if security.has_token() { "; `instep status` prints the link with its key" } else { "" };
            tracing::info!("the live page is at {url}{hint}");
            let archive = Archive::start(dir.into())?;
            monitor.spawn(shell.event_sender(), archive.clone())?;
            shell.log_scalars_in(archive);
            shell.announce_page(url);
        }
        Ok(shell)
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // It carries the pulse, by which a leader keeps its office.
    let etcd_thread = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("instep-etcd")
        .on_thread_start(instep_agent::raise_thread_priority)
        .enable_all()
        .build()?;
    let writers = writer_threads()?;
    instep_agent::raise_thread_priority();
    let outcome = crate::block_on(async {
        let security = args.security.load()?;
        let listen = match args.listen.rsplit_once(':') {
            Some((host, port)) if security.has_token() && is_loopback_only_here(host) => format!("0.0.0.0:{port}"),
            _ => args.listen.clone(),
        };
        let listener = Listener::bind(&listen, &security).await?;
        let bound = listener.local_addr();
        let host = match args.advertise {
            Some(host) => host,
            None if bound.ip().is_unspecified() && listen == args.listen => {
                rustix::system::uname().nodename().to_string_lossy().into_owned()
            }
            None => args.listen.rsplit_once(':').context("--listen needs HOST:PORT")?.0.into(),
        };
        let ledger = if args.etcd.etcd.is_empty() {
            LedgerCalls::new(Ledger::embedded(&args.dir.join("ledger"))?)
        } else {
            etcd_thread.spawn(async move { Ledger::etcd(&args.etcd).await.map(LedgerCalls::new) }).await??
        };
        let unsuitable = ledger.unsuitable();
        let mut shell =
            args.job.shell(&listener, format!("{host}:{}", bound.port()), &args.dir, ledger, None, &security)?;
        writers.iter().for_each(|writers| shell.write_on(writers.handle().clone()));
        tracing::info!("listening on {bound}");
        let mut terminate = signal(SignalKind::terminate())?;
        // Schedulers warn every process with these, and the hosts then need their leader.
        let _ignored = [signal(SignalKind::user_defined1())?, signal(SignalKind::user_defined2())?];
        let event_sender = shell.event_sender();
        let may_exit = async {
            terminate.recv().await;
            see_hosts_out(&event_sender).await;
        };
        tokio::select! {
            error = shell.run(listener) => Err(error.into()),
            () = may_exit => Ok(ExitCode::SUCCESS),
            error = unsuitable => Err(error?.into()),
        }
    });
    etcd_thread.shutdown_background();
    writers.into_iter().for_each(Runtime::shutdown_background);
    outcome
}

/// `None` on a machine with too few cores to gain from them. See journal/wake-ups.md.
fn writer_threads() -> std::io::Result<Option<Runtime>> {
    let threads = (std::thread::available_parallelism().map_or(1, usize::from) / 2).min(6);
    let mut builder = Builder::new_multi_thread();
    builder.thread_name("instep-writer").on_thread_start(instep_agent::raise_thread_priority).enable_time();
    (threads > 1).then(|| builder.worker_threads(threads).build()).transpose()
}

/// What a coordinator on a thread of this process is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// It runs this machine's job, and creates one if there is none.
    Run,
    /// It only carries out an operator's decision, and never creates a job.
    Recover,
    /// It only says what that decision would give up, and writes no commit record.
    DryRun,
}

/// Starts a coordinator on a thread of this process, and returns its address.
pub fn embed(job: &JobArgs, dir: &Path, security: &Security, purpose: Purpose) -> anyhow::Result<String> {
    // Before the ledger is touched, or the version that saved the pieces might no longer be able to go on.
    Disk::check_format(&dir.join("pieces"))?;
    Disk::check_format_of_records(&dir.join("pieces"))?;
    let runtime = crate::runtime()?;
    let ledger = Ledger::embedded(&dir.join("ledger"))?;
    let listener = runtime.block_on(Listener::bind("127.0.0.1:0", security))?;
    let address = listener.local_addr().to_string();
    let shell = runtime.block_on(async {
        job.shell(&listener, address.clone(), dir, LedgerCalls::new(ledger), Some(purpose), security)
    })?;
    // Only a convenience, which a full disk must not make fatal.
    let published = crate::local_job::publish(dir, &address).ok();
    std::thread::Builder::new().name("instep-leader".into()).spawn(move || {
        let _published = published;
        instep_agent::raise_thread_priority();
        crate::log_queue::print_fatal(runtime.block_on(shell.run(listener)));
        std::process::exit(1);
    })?;
    Ok(address)
}
