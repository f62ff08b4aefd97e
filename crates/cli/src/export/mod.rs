//! `instep export`: the newest snapshot as a safetensors file.
//!
//! Steps after a snapshot are saved as gradients, and only the user's `apply` can turn those into a state. So the
//! file is of the last step once a job has ended, and of an earlier one otherwise, which the command then says.
//! If a job has ended and no snapshot of its last step can be read, the command fails.

mod file;
mod hold;
mod stream;
mod weights;

use std::cmp::Reverse;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use instep_agent::fetch::Fetcher;
use instep_coordinator::Client;
use instep_net::{Security, SecurityArgs};
use instep_protocol::Step;
use instep_protocol::commit::CommitRecord;
use instep_protocol::message::{Answer, Command};
use instep_protocol::piece::ExportHold;
use instep_protocol::saved::Manifest;
use instep_storage::{Disk, Store};
use instep_worker::Outline;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use self::file::Contents;
use self::hold::{Hold, Route};
use self::stream::{Failure, Layout};

/// A running job may let its snapshot go before it has heard of our hold, or because it is short of room.
const TRIES: usize = 5;
/// How long a leader that is starting is waited for, and how often it is asked meanwhile.
const TAKEOVER: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").args(["join", "dir", "store"]).required(true).multiple(true))]
pub struct Args {
    /// The safetensors file to write. Its metadata has `step` and `cursor`.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Write only the model's tensors, under the model's own names, as `from_pretrained` and `load_state_dict` take them.
    #[arg(long, conflicts_with = "all")]
    weights: bool,
    /// Write the whole state, with its nesting and scalars as `meta` in the metadata. This is the default, unless a PyTorch job's file is named model.safetensors.
    #[arg(long)]
    all: bool,
    /// The coordinators of a running job.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = crate::address::host_and_port, conflicts_with = "dir")]
    join: Vec<String>,
    /// A host's directory, whether or not it is running. Give as many as it takes to hold a copy of every slice.
    #[arg(long)]
    dir: Vec<PathBuf>,
    /// The job's store.
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    // Rescues a state when the last one can't be read. It is off because a script would take the older model for the
    // final one. Turn it on when the last snapshot is lost, and read `step` in the file. The gain was not measured. See
    // journal/bugs/706-last-snapshot-waits-for-a-spare.md.
    /// If the job has ended and no snapshot of its last step can be read from --dir or --store, write an older one instead of failing.
    #[arg(long, conflicts_with = "join")]
    allow_older: bool,
    #[command(flatten)]
    security: SecurityArgs,
}

/// Where snapshots are, and how far the job is known to have got.
struct Found {
    /// Newest first.
    manifests: Vec<Arc<Manifest>>,
    fetcher: Fetcher,
    route: Route,
    committed: Step,
    /// The last step in a commit record that not every host may have saved.
    recorded: Step,
    /// The job's last step, if a host's directory or the store says that it has ended.
    ended_at: Option<Step>,
    warnings: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // Every file of every directory's snapshots is kept open, and so is a connection to every host.
    crate::raise_limit_on_open_files();
    instep_agent::limit_malloc_arenas(1);
    let cannot_write = |error| anyhow!("can't write {}: {error}", args.out.display());
    let out = destination(&args.out).map_err(cannot_write)?;
    let (manifest, found) = crate::block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        // Dropping the export removes its draft, which may be large.
        tokio::select! {
            exported = newest(&args, &out) => exported,
            _ = interrupt.recv() => bail!("interrupted, so nothing was written"),
            _ = terminate.recv() => bail!("terminated, so nothing was written"),
        }
    })?;
    eprintln!("exported step {} to {}", manifest.step, args.out.display());
    if found.committed > manifest.step {
        eprintln!("warning: steps up to {} are committed, but only as a log, so the file lacks them", found.committed);
    } else if let Some(last) = found.ended_at.filter(|last| *last > manifest.step) {
        eprintln!("warning: the job has ended at step {last}, so the file lacks its last steps");
    } else if found.recorded > manifest.step {
        eprintln!("warning: step {} may be committed, but only as a log, so the file lacks it", found.recorded);
    } else {
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!("hint: a job that ends, or is ended by `instep stop`, saves a snapshot of its last step");
    Ok(ExitCode::SUCCESS)
}

/// The regular file that `out` names or is to name, behind any links. Nothing else may be replaced by a rename.
fn destination(out: &Path) -> anyhow::Result<PathBuf> {
    match std::fs::metadata(out) {
        Ok(found) if found.is_file() => Ok(out.canonicalize()?),
        Ok(_) => bail!("it is not a regular file"),
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
        Err(_) => match std::fs::read_link(out) {
            Ok(target) => destination(&out.parent().unwrap_or(Path::new("")).join(target)),
            Err(_) => Ok(out.into()),
        },
    }
}

/// Exports the newest snapshot that can be read.
async fn newest(args: &Args, out: &Path) -> anyhow::Result<(Arc<Manifest>, Found)> {
    let store = args.store.as_deref().map(Store::open).transpose()?;
    let client = Client::new(if args.join.is_empty() { Default::default() } else { args.security.load()? });
    let (mut tried, mut first_missing) = (Vec::new(), None);
    for _ in 0..TRIES {
        let found = if args.join.is_empty() {
            look_at(&args.dir, store.clone()).await?
        } else {
            ask_leader(&args.join, &client, store.clone()).await?
        };
        if tried.is_empty() {
            found.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        }
        let Some(manifest) = found.manifests.iter().find(|manifest| !tried.contains(&manifest.id)).cloned() else {
            break;
        };
        if let Some(last) = found.ended_at.filter(|last| manifest.step < *last && !args.allow_older) {
            let elsewhere = if store.is_some() { "" } else { "give the --dir of every host that it last ran on, or " };
            bail!(
                "the job has ended at step {last}, and no snapshot of that step can be read here\nhint: {elsewhere}run it \
                 again to save that snapshot, unless it is still saving it. --allow-older exports step {}",
                manifest.step
            );
        }
        match export_held(args, out, &found, &manifest).await {
            Ok(()) => return Ok((manifest, found)),
            Err(Failure::Write(error)) => bail!("can't write {}: {error}", args.out.display()),
            Err(Failure::Other(error)) => return Err(error),
            Err(Failure::Missing(missing)) => {
                eprintln!("warning: found no sound copy of {missing}");
                first_missing.get_or_insert(missing);
            }
        }
        tried.push(manifest.id);
    }
    let missing = first_missing.map_or("no snapshot was found".into(), |missing| format!("{missing} is missing"));
    bail!("{missing}\nhint: give the --dir of every host that the job last ran on, or its --store")
}

async fn ask_leader(coordinators: &[String], client: &Client, store: Option<Store>) -> anyhow::Result<Found> {
    let began = Instant::now();
    let mut answer = client.ask(coordinators, &Command::Snapshot).await?;
    while matches!(answer, Answer::Waiting(_)) && began.elapsed() < TAKEOVER {
        sleep(ASK_EVERY).await;
        answer = client.ask(coordinators, &Command::Snapshot).await?;
    }
    match answer {
        Answer::Snapshot { record, hosts, store: url } => {
            let mut fetcher = Fetcher::new(client.security().clone(), []);
            fetcher.peers = Arc::new(hosts);
            // The hosts may well be enough on a machine that can't open the job's store.
            fetcher.store = store.or_else(|| Store::open(&url?).ok());
            Ok(Found {
                manifests: Vec::from_iter(record.snapshot.clone()),
                fetcher,
                route: Route::Coordinators(coordinators.to_vec(), Box::new(client.clone())),
                committed: record.step,
                recorded: record.step,
                ended_at: None,
                warnings: Vec::new(),
            })
        }
        Answer::Refused(why) => bail!(why),
        Answer::Waiting(reason) => bail!("the leader is still waiting for {reason}"),
        _ => bail!("the leader's answer makes no sense"),
    }
}

async fn look_at(dirs: &[PathBuf], store: Option<Store>) -> anyhow::Result<Found> {
    let open = |dir: &PathBuf| {
        ensure!(dir.join("pieces").is_dir(), "no host has run in {}", dir.display());
        Ok(Arc::new(Disk::open_read_only(&dir.join("pieces"))?))
    };
    // All at once, so that running hosts have the same snapshot. Each takes as long as reading its directory does.
    let disks = std::thread::scope(|scope| {
        let openings: Vec<_> = dirs.iter().map(|dir| scope.spawn(move || open(dir))).collect();
        let join = |opening: std::thread::ScopedJoinHandle<_>| opening.join().unwrap_or_else(|it| resume_unwind(it));
        openings.into_iter().map(join).collect::<anyhow::Result<Vec<_>>>()
    })?;
    let mut warnings = Vec::new();
    let mut records: Vec<Arc<CommitRecord>> = disks.iter().filter_map(|disk| disk.record()).collect();
    if let Some(store) = &store
        && let Some(found) = store.newest_record().await?
    {
        if found.is_followed_by_damage {
            warnings.push("the store's newest commit record is damaged, so an earlier one is used".into());
        }
        records.push(found.record);
    }
    records.sort_by_key(|record| Reverse(record.id));
    let newest = records.first().cloned().unwrap_or_default();
    ensure!(records.iter().all(|record| record.job == newest.job), "these hold snapshots of different jobs");
    if newest.is_closing {
        let store = newest.store.as_deref().unwrap_or("its hosts' disks alone");
        warnings.push(format!("after step {} the job moved to {store}, where it may have gone further", newest.step));
    }

    // An older record's snapshot will do if the newest can't be read, unless its step has since been given up.
    let kept_snapshot = |record: &Arc<CommitRecord>| {
        record.snapshot.clone().filter(|snapshot| newest.contains(record, Some(snapshot.step)))
    };
    let manifests = records.iter().filter_map(kept_snapshot).collect();
    let mut ended_at = newest.is_of_an_end().then_some(newest.step);
    for disk in &disks {
        ended_at = ended_at.max(disk.last_step(&newest)?);
    }
    let mut fetcher = Fetcher::new(Security::default(), disks);
    let route = store.clone().map_or(Route::None, Route::Store);
    fetcher.store = store;
    let committed = newest.confirmed.unwrap_or_default();
    Ok(Found { manifests, fetcher, route, committed, recorded: newest.step, ended_at, warnings })
}

/// Exports a snapshot, while a running job is asked to keep it. A job that has ended needs no hold, so the reading never
/// waits for one.
async fn export_held(args: &Args, out: &Path, found: &Found, manifest: &Manifest) -> Result<(), Failure> {
    let (job, export) = (manifest.owner.job, instep_agent::random());
    let hold = ExportHold { job, export, snapshot: manifest.id, step: manifest.step, bytes_read: 0 };
    let mut hold = Hold::new(found.route.clone(), hold);
    let outcome = tokio::select! {
        outcome = write_file(args, out, &found.fetcher, manifest) => outcome,
        never = hold.keep(&found.fetcher) => match never {},
    };
    hold.release().await;
    if let (Err(Failure::Missing(_)), Some(why)) = (&outcome, &hold.refusal) {
        eprintln!("warning: the job could not be asked to keep its snapshot: {why}");
        eprintln!("hint: to export a running job, use --join, or allow writes to `holds/` in its store");
    }
    outcome
}

async fn write_file(args: &Args, out: &Path, fetcher: &Fetcher, manifest: &Manifest) -> Result<(), Failure> {
    let header = stream::read_header(fetcher, manifest).await?;
    let layout = lay_out(args, &header, manifest).map_err(Failure::Other)?;
    drop(header);
    stream::write(fetcher, manifest, &layout, out).await
}

fn lay_out(args: &Args, header: &[u8], manifest: &Manifest) -> anyhow::Result<Layout> {
    let outline =
        Outline::parse(header, manifest.bytes).context("the snapshot is in a form that this version doesn't know")?;
    let contents = match (args.weights, args.all) {
        (true, _) => Contents::weights(&outline)?,
        (_, true) => Contents::all(&outline),
        _ => Contents::by_default(&outline, &args.out)?,
    };
    contents.lay_out(manifest)
}
