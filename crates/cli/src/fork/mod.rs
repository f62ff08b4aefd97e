//! `instep fork`: copies a kept step into a new job. See journal/forks.md.
//!
//! The slices are copied first and the commit record last, so there is either a whole job or none. A later try goes on
//! with the slices that an earlier one has left. Until then the place has a mark, which keeps any other job out.

mod destination;

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use instep_net::SecurityArgs;
use instep_protocol::commit::CommitRecord;
use instep_protocol::cursor::{Cursor, Samples};
use instep_protocol::fork::{self, ForkedState, Origin};
use instep_protocol::saved::Manifest;
use instep_protocol::{JobId, Step};

pub use self::destination::refuse_unfinished;
use self::destination::{Destination, Place};
use crate::saved_data::{DEFAULT_WAIT_S, Failure, Found, Source, transfer};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").args(["from", "join"]).required(true))]
#[command(group = clap::ArgGroup::new("place").args(["dir", "store"]).required(true))]
pub struct Args {
    /// The old job's directory or store, whether or not it is running. For a fleet without a store, give as many hosts' directories as it takes.
    #[arg(long, value_name = "DIR_OR_URL")]
    from: Vec<String>,
    /// The coordinators of the old job, in place of --from.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = crate::address::host_and_port)]
    join: Vec<String>,
    /// A step that the old job keeps, or that of its newest snapshot. The new job goes on after it.
    #[arg(long, value_name = "N")]
    step: u64,
    /// Never train on the samples from A up to, but not including, B. May be given several times.
    #[arg(long, value_name = "A:B", value_parser = sample_range)]
    skip_samples: Vec<Range<u64>>,
    /// The new job's directory, for `instep run --dir`.
    #[arg(long, value_parser = crate::address::local_path())]
    dir: Option<PathBuf>,
    /// The new job's store. It needs no `instep init`.
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    #[command(flatten)]
    security: SecurityArgs,
}

fn sample_range(text: &str) -> anyhow::Result<Range<u64>> {
    let range = text.split_once(':').and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    let range = range.context("expected two positions of samples, such as 64000:96000")?;
    ensure!(!range.is_empty(), "the second position must be after the first, and is itself not skipped");
    Ok(range)
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (urls, dirs): (Vec<_>, Vec<_>) = args.from.iter().partition(|from| from.contains("://"));
    ensure!(urls.len() <= 1, "--from names several stores, and a job has only one");
    let place = match (&args.dir, &args.store) {
        (Some(dir), _) => Place::Dir(dir.clone()),
        (None, url) => Place::store(url.as_deref().unwrap_or_default())?,
    };
    let dirs = dirs.into_iter().map(PathBuf::from).collect();
    crate::saved_data::run("the fork is not complete. Run the command again", async {
        let mut source = Source::new(&args.join, dirs, urls.first().map(|url| url.as_str()), &args.security)?;
        loop {
            let found = source.look_for(Step(args.step), Duration::from_secs(DEFAULT_WAIT_S)).await?;
            ensure!(
                found.newest.snapshot.is_some(),
                "no snapshot was found in {}\nhint: give --from with the old job's store, or with each host's directory",
                [&args.from[..], &args.join].concat().join(", ")
            );
            match fork(&args, &found, &place).await {
                Ok(()) => return Ok(ExitCode::SUCCESS),
                Err(Failure::Missing(_)) if source.look_closer() => {}
                Err(Failure::Missing(missing)) => {
                    bail!(
                        "{missing} is missing\nhint: give --from with the old job's store, or with each host's directory"
                    )
                }
                Err(Failure::Write(error)) => {
                    bail!("can't write to {place}: {error}\nhint: the command can be run again")
                }
                Err(Failure::Other(error)) => return Err(error),
            }
        }
    })
}

async fn fork(args: &Args, found: &Found, place: &Place) -> Result<(), Failure> {
    let (step, skipped) = (Step(args.step), Samples::from_iter(args.skip_samples.iter().cloned()));
    // A fork that loses every snapshot finds its skips in its origin, so that has the old job's too.
    let inherited = found.newest.snapshot.as_ref().map_or(&[][..], |snapshot| snapshot.cursor.skipped.ranges());
    let with_inherited = |samples: &Samples| Samples::from_iter(samples.ranges().iter().chain(inherited).cloned());
    let origin = Origin { job: found.newest.job, step, skipped: with_inherited(&skipped), state: None };
    if let Some(record) = place.record().await? {
        // The forks of 0.2.0 have only their own skips.
        let earlier =
            record.origin.as_ref().map(|it| Origin { skipped: with_inherited(&it.skipped), state: None, ..*it });
        if earlier.as_ref() != Some(&origin) {
            return Err(place.refusal().into());
        }
        check_same_history(found, place, &record, step).await?;
        check_earlier_fork(args, place, &record).await?;
        place.remove_mark().await?;
        eprintln!("{place} has this fork already, and is at step {}", record.step);
        return Ok(());
    }
    let source = found.of_step(step).await?;
    let cursor = skip(&source, &skipped)?;
    let destination = Destination::open(place, fork::snapshot_id(&source)).await?;
    let job = destination.job.unwrap_or_else(|| JobId(instep_agent::random().max(1)));
    let copy = fork::snapshot(&source, job, cursor, &destination.home());

    let pairs = source.locations().zip(copy.locations());
    let lacking = Vec::from_iter(pairs.filter(|(_, new)| !destination.has(new)).map(|(old, _)| old));
    let total = lacking.iter().map(|slice| slice.len).sum();
    let save = async |index, bytes| {
        let slice = copy.location(index).expect("it has the same slices");
        destination.save(slice.clone(), bytes).await.map(|()| slice.len)
    };
    found.holding(&source, transfer::slices("forking", &found.fetcher, lacking, total, save)).await?;

    let next = copy.cursor.next;
    let origin = Origin { state: Some(ForkedState::of(&found.newest, &source)), ..origin };
    let mut record = fork::first_record(copy, origin, found.newest.kept.policy, destination.home());
    record.changed_after = fork::inherited_error(&found.newest, &source);
    let has_error = record.changed_after.is_some();
    destination.commit(record).await?;
    place.remove_mark().await?;
    eprintln!("forked step {step} into {place} as job {job}, with the cursor at sample {next}");
    if has_error {
        eprintln!("warning: the old job's program made a mistake after step {step}, and the fork has the same error");
        eprintln!("hint: mend the program as that error says, and run the fork with `--mended {step}`");
    }
    Ok(())
}

/// A job that has gone back, as to a backup, has another state under the same step's number. That may be either job.
///
/// | the old job has the step | the fork knows its first state | what must hold |
/// | --- | --- | --- |
/// | yes | from its origin, or from a copy | The hashes are equal. |
/// | no | from its origin | The old job's lineage still has the step. |
/// | otherwise | | Nothing can be confirmed. |
async fn check_same_history(found: &Found, place: &Place, record: &CommitRecord, step: Step) -> anyhow::Result<()> {
    let forked = record.origin.as_ref().and_then(|origin| origin.state);
    let copy = record.snapshot.as_ref().filter(|it| it.step == step).or(record.kept.of_step(step));
    ensure!(
        record.step >= step && !forked.is_some_and(|it| it.is_given_up),
        "{place} had this fork, but has since given up steps, and doesn't go on from step {step}\nhint: fork into an empty place"
    );
    let hash = forked.map(|it| it.hash).or(copy.map(|copy| copy.state_hash));
    if let Some(hash) = hash
        && let Ok(source) = found.of_step(step).await
    {
        ensure!(
            hash == source.state_hash,
            "{place} has a fork of another step {step}, which the job has since taken again\nhint: fork into an empty place"
        );
    } else {
        ensure!(
            forked.is_some_and(|it| it.is_in_history_of(&found.newest, step)),
            "{place} has a fork of a step {step}, but the old job may have taken that step again since. The two can't be \
             compared, as one of the jobs has dropped it\nhint: to go on with that fork, run it without this command"
        );
    }
    Ok(())
}

/// Reads the copy that an earlier command has made, if the new job still rests on it. The old job may be deleted after a success.
async fn check_earlier_fork(args: &Args, place: &Place, record: &CommitRecord) -> anyhow::Result<()> {
    let Some(copy) = record.snapshot.as_ref().filter(|snapshot| fork::is_copy(snapshot)) else { return Ok(()) };
    let found =
        Source::new(&[], Vec::from_iter(args.dir.clone()), args.store.as_deref(), &args.security)?.look().await?;
    found.fetcher.slices(copy.locations().collect(), |_, _| async {}).await.map_err(|missing| {
        anyhow!("{place} has this fork already, but {missing} is missing there\nhint: fork into an empty place")
    })
}

/// The snapshot's cursor, without those samples.
fn skip(source: &Manifest, samples: &Samples) -> anyhow::Result<Cursor> {
    let (mut cursor, step) = (source.cursor.clone(), source.step);
    let trained = cursor.trained_among(samples);
    if let Some(first) = trained.ranges().first() {
        let what = format!(
            "the state of step {step} has been trained on {} of those samples, from {} on",
            trained.len(),
            first.start
        );
        if trained == *samples {
            return Err(anyhow!(
                "{what}\nhint: its cursor is at sample {}. Skip later samples, or fork an earlier step",
                cursor.next
            ));
        }
        eprintln!("warning: {what}. Only the others are skipped");
    }
    cursor.skip(samples);
    Ok(cursor)
}
