//! `instep export`: the newest snapshot, or a kept step, as a safetensors file.
//!
//! Steps after a snapshot are saved as gradients, and only the user's `apply` can turn those into a state. So the
//! file is of the last step once a job has ended, and of an earlier one otherwise, which the command then says.
//! If a job has ended and no snapshot of its last step can be read, the command fails.

mod file;
mod stream;
mod weights;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use instep_agent::fetch::Fetcher;
use instep_net::SecurityArgs;
use instep_protocol::Step;
use instep_protocol::saved::Manifest;
use instep_worker::Outline;

use self::file::Contents;
use self::stream::Layout;
use crate::saved_data::{DEFAULT_WAIT_S, Failure, Found, Source, Unrecorded};

/// A running job may let its snapshot go before it has heard of our hold, or because it is short of room.
const TRIES: usize = 5;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").args(["join", "dir", "store"]).required(true).multiple(true))]
pub struct Args {
    /// The safetensors file to write. Its metadata has `step` and `cursor`.
    #[arg(long, value_name = "FILE", value_parser = crate::address::local_path())]
    out: PathBuf,
    /// A step that the job keeps for --keep-every or `instep keep`, in place of its newest snapshot.
    #[arg(long, value_name = "N", conflicts_with = "allow_older")]
    step: Option<u64>,
    /// How long to wait for that step, if it is committed and the job is still saving it.
    #[arg(long, value_name = "SECONDS", requires = "step", default_value_t = DEFAULT_WAIT_S)]
    wait: u64,
    /// Write only the model's tensors, under the model's own names, as `from_pretrained` and `load_state_dict` take them.
    #[arg(long, conflicts_with = "all")]
    weights: bool,
    /// With --weights, the submodule to write, such as `student`, or `.` for the whole model. By default it is the pretrained model that a LightningModule wraps, or else the whole model.
    #[arg(long, value_name = "PATH", requires = "weights", conflicts_with = "all")]
    module: Option<String>,
    /// Write the whole state, with its nesting and scalars as `meta` in the metadata. This is the default, unless a PyTorch job's file is named model.safetensors.
    #[arg(long)]
    all: bool,
    /// The coordinators of a running job.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = crate::address::host_and_port, conflicts_with = "dir")]
    join: Vec<String>,
    /// A host's directory, whether or not it is running. Give as many as it takes to hold a copy of every slice.
    #[arg(long, value_parser = crate::address::local_path())]
    dir: Vec<PathBuf>,
    /// The job's store.
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    // Rescues a state when the last one can't be read. It is off because a script would take the older model for the
    // final one. Turn it on when the last snapshot is lost, and read `step` in the file. The gain was not measured. See
    // journal/bugs/706-last-snapshot-waits-for-a-spare.md.
    /// If the job has ended and no snapshot of its last step can be read, write an older one instead of failing.
    #[arg(long)]
    allow_older: bool,
    #[command(flatten)]
    security: SecurityArgs,
}

struct Exported {
    manifest: Arc<Manifest>,
    found: Found,
    unrecorded: Option<Unrecorded>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let cannot_write = |error| anyhow!("can't write {}: {error}", args.out.display());
    let out = destination(&args.out).map_err(cannot_write)?;
    // Dropping the export removes its draft, which may be large.
    let Exported { manifest, found, unrecorded } = crate::saved_data::run("nothing was written", export(&args, &out))?;
    eprintln!("exported step {} to {}", manifest.step, args.out.display());
    if args.step.is_some() {
        return Ok(ExitCode::SUCCESS);
    } else if found.committed > manifest.step {
        eprintln!("warning: steps up to {} are committed, but only as a log, so the file lacks them", found.committed);
        if found.newest.step > found.committed {
            eprintln!("warning: the log goes on to step {}, which may be committed too", found.newest.step);
        }
    } else if let Some(last) = found.ended_at.filter(|last| *last > manifest.step) {
        eprintln!("warning: the job has ended at step {last}, so the file lacks its last steps");
    } else if found.newest.step > manifest.step {
        eprintln!("warning: step {} may be committed, but only as a log, so the file lacks it", found.newest.step);
    } else if let Some(Unrecorded::Written(step)) = unrecorded {
        eprintln!(
            "warning: the store has data of step {step}, but no commit record of it, so the file may be out of date"
        );
        eprintln!(
            "hint: that is normal if the job is running or was killed. Otherwise the store has lost records, so add the \
             --dir of the hosts that the job last ran on"
        );
        return Ok(ExitCode::SUCCESS);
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

/// The snapshots that may be exported, best first.
async fn candidates(args: &Args, found: &Found, tried: &[u64]) -> anyhow::Result<Vec<Arc<Manifest>>> {
    // A store that is down must not delay an export from running hosts.
    let may_hosts_do = !args.join.is_empty() && tried.is_empty() && !found.manifests.is_empty();
    match args.step {
        Some(step) => Ok(vec![found.of_step(Step(step)).await?]),
        None if args.allow_older && !may_hosts_do => found.all_states().await,
        None => Ok(found.manifests.clone()),
    }
}

/// Exports the step that was asked for, or else the newest snapshot that can be read.
async fn export(args: &Args, out: &Path) -> anyhow::Result<Exported> {
    let mut source = Source::new(&args.join, args.dir.clone(), args.store.as_deref(), &args.security)?;
    let (mut tried, mut first_missing) = (Vec::new(), None);
    let must_be_last = !args.allow_older && args.step.is_none();
    let mut found = match args.step {
        Some(step) => source.look_for(Step(step), Duration::from_secs(args.wait)).await?,
        None => source.look().await?,
    };
    let unrecorded = if args.step.is_none() { found.unrecorded().await? } else { None };
    if let Some(Unrecorded::Committed(last)) = unrecorded {
        ensure!(
            args.allow_older,
            "the store has lost its commit records after step {}, and its log shows that steps up to {last} were \
             committed\nhint: add the --dir of the hosts that the job last ran on, which have those records. \
             --allow-older exports an earlier step",
            found.newest.step
        );
        found.committed = last;
    }
    let mut manifests = candidates(args, &found, &tried).await?;
    while args.allow_older || tried.len() < TRIES {
        let Some(manifest) = manifests.iter().find(|manifest| !tried.contains(&manifest.id)).cloned() else { break };
        if let Some(last) = found.ended_at.filter(|last| manifest.step < *last && must_be_last) {
            let elsewhere = if args.dir.is_empty() || args.store.is_some() {
                ""
            } else {
                "give the --dir of every host that it last ran on, or "
            };
            bail!(
                "the job has ended at step {last}, and no snapshot of that step can be read here\nhint: {elsewhere}run it \
                 again to save that snapshot, unless it is still saving it. --allow-older exports step {}",
                manifest.step
            );
        }
        match found.holding(&manifest, write_file(args, out, &found.fetcher, &manifest)).await {
            Ok(()) => return Ok(Exported { manifest, found, unrecorded }),
            Err(Failure::Write(error)) => bail!("can't write {}: {error}", args.out.display()),
            Err(Failure::Other(error)) => return Err(error),
            Err(Failure::Missing(_)) if source.look_closer() => {}
            Err(Failure::Missing(missing)) => {
                eprintln!("warning: found no sound copy of {missing}");
                first_missing.get_or_insert(missing);
                tried.push(manifest.id);
            }
        }
        // A running job may have a newer snapshot by now. Each look reads the directories in full.
        if tried.len() < TRIES {
            let committed = found.committed;
            found = source.look().await?;
            found.committed = found.committed.max(committed);
            manifests = candidates(args, &found, &tried).await?;
        }
    }
    let missing = first_missing.map_or("no snapshot was found".into(), |missing| format!("{missing} is missing"));
    bail!("{missing}\nhint: give the --dir of every host that the job last ran on, or its --store")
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
        (true, _) => Contents::weights(&outline, args.module.as_deref())?,
        (_, true) => Contents::all(&outline),
        _ => Contents::by_default(&outline, &args.out)?,
    };
    contents.lay_out(manifest)
}
