//! An operator's decisions about the job's data: `init`, `recover` and `store`.

use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{bail, ensure};
use instep_agent::{Options, Source, random};
use instep_coordinator::Client;
use instep_net::Security;
use instep_protocol::commit::store_name;
use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::message::{Answer, Command, Decision, DecisionKind};
use tokio::time::{Instant, sleep, timeout_at};

use crate::coordinate::{self, JobArgs, Purpose};
use crate::forecasts;
use crate::operate::{Target, why_no_leader};

/// A decision lapses unless it is repeated.
const REPEAT_EVERY: Duration = Duration::from_millis(100);
/// Waits that end sooner than this are not worth a line.
const QUIET_AT_FIRST: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    target: Target,
    // Takes the store's latency out of each commit: a step of 320.9 ms took 370.6 ms with a store that answers in 50
    // ms. It is off because the job then loses every step when its spot pool is emptied. Turn it on if the hosts' disks
    // outlive their machines. See journal/bugs/fleet-without-a-store-by-default.md.
    /// Create the job even if the coordinator has no --store. Its data is then only on the hosts' disks.
    #[arg(long, env = "INSTEP_NO_STORE", value_parser = switch)]
    no_store: bool,
    // Lets a scheduler's script run this at every start. It is off because a second `init` by hand is usually a mistake.
    // Turn it on in such scripts. See journal/schedulers.md.
    /// Succeed if the job exists already. This needs a store, since only that can show that there is no job.
    #[arg(long)]
    if_missing: bool,
    /// Give up if the job isn't created by then.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
}

#[derive(clap::Args)]
pub struct Recover {
    #[command(flatten)]
    target: Target,
    /// The job's store, if nothing is running on --dir.
    #[arg(long, value_name = "URL", conflicts_with = "join")]
    store: Option<String>,
    // Gets a job going again whose newest committed steps can't be rebuilt. It is off because those steps are given up
    // for good. Turn it on once a run without it has printed the loss, and the missing disks or store won't return. The
    // gain was not measured. See journal/recover.md.
    /// Give up the committed steps that can't be rebuilt, and go on from the newest that can.
    #[arg(long)]
    accept_data_loss: bool,
    /// Give up if it isn't done by then. Every disk is read in full.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
}

#[derive(clap::Args)]
pub struct ChangeStore {
    #[command(flatten)]
    target: Target,
    /// The new store: file://DIR, s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX.
    #[arg(required_unless_present = "none")]
    url: Option<String>,
    // Takes the store's latency out of each commit: a step of 320.9 ms took 370.6 ms with a store that answers in 50
    // ms. It is off because the job then doesn't survive the loss of every host's disk. Turn it on to retire a store
    // that has no successor. See journal/store-change.md, and journal/trade-offs.md for the figures.
    /// Keep the job on its hosts' disks alone.
    #[arg(long, conflicts_with = "url")]
    none: bool,
    // Frees a job from a store that is gone. It is off because steps that only that store has are given up for good.
    // Turn it on once --dry-run has printed the loss, and the store won't return. The gain was not measured. See
    // journal/store-change.md.
    /// Go on even if the old store can't be reached, and give up any committed steps that only it has. Also succeed without the kept steps that no running host has.
    #[arg(long)]
    accept_data_loss: bool,
    // Shows the loss beforehand, and limits the later command to it. It is off because the store is not changed then.
    // Turn it on before every --accept-data-loss. The gain was not measured. See journal/recover.md.
    /// Only print what --accept-data-loss would give up. That command then gives up no more.
    #[arg(long, conflicts_with = "accept_data_loss")]
    dry_run: bool,
    /// Give up if it isn't done by then. Steps wait while the snapshot and the log are copied.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
}

/// The value of a switch in the environment. An empty variable counts as unset.
fn switch(text: &str) -> anyhow::Result<bool> {
    match text.to_ascii_lowercase().as_str() {
        "1" | "true" | "yes" => Ok(true),
        "" | "0" | "false" | "no" => Ok(false),
        _ => bail!("its environment variable must be 1 or 0"),
    }
}

pub fn init(args: Init) -> anyhow::Result<ExitCode> {
    let decision = Decision::new(random(), DecisionKind::Init, false);
    let decision = Decision { allows_no_store: args.no_store, if_missing: args.if_missing, ..decision };
    decide(&args.target, decision, args.timeout)
}

pub fn recover(args: Recover) -> anyhow::Result<ExitCode> {
    if let Some(dir) = &args.target.dir {
        ensure!(args.store.is_some() || dir.join("pieces").is_dir(), "no job has run in {}", dir.display());
        let purpose = if args.accept_data_loss { Purpose::Recover } else { Purpose::DryRun };
        start_unless_running(dir, args.store, args.target.security()?, purpose)?;
    }
    decide(&args.target, Decision::new(random(), DecisionKind::Recover, args.accept_data_loss), args.timeout)
}

pub fn change_store(args: ChangeStore) -> anyhow::Result<ExitCode> {
    args.url.as_deref().map(instep_storage::Store::check_url).transpose()?;
    let decision = Decision::new(random(), DecisionKind::Store(args.url), args.accept_data_loss);
    decide(&args.target, Decision { is_dry_run: args.dry_run, ..decision }, args.timeout)
}

/// Runs a coordinator and a host without workers on `dir`, for as long as this process lives.
fn start_unless_running(dir: &Path, store: Option<String>, security: Security, purpose: Purpose) -> anyhow::Result<()> {
    let coordinator = match coordinate::embed(&JobArgs::with_store(store)?, dir, &security, purpose) {
        Err(error) if matches!(error.downcast_ref(), Some(instep_storage::Error::Locked(_))) => return Ok(()),
        other => other?,
    };
    let options = Options {
        coordinators: vec![coordinator],
        security,
        dir: dir.join("pieces"),
        listen: "127.0.0.1:0".into(),
        advertise: "127.0.0.1".into(),
        name: Some(dir.display().to_string()),
        workers: 0,
        source: Source::Absent,
        memory: None,
        disk: None,
        zone: None,
        notices: None,
        mended_after: None,
        program_version: None,
    };
    std::thread::Builder::new().name("instep-host".into()).spawn(move || {
        if let Err(error) = instep_agent::run(options) {
            eprintln!("error: {error}");
            std::process::exit(1);
        }
    })?;
    Ok(())
}

/// The report of `instep store`, if the job on this machine has carried it out and exited.
fn completed_move(target: &Target, decision: &Decision) -> Option<String> {
    let DecisionKind::Store(url) = &decision.kind else { return None };
    let report = match url.as_deref().map(store_name) {
        Some(name) => format!("The job has the store {name}. From now on, run it with that --store."),
        None => "The job has no store. From now on, run it without --store.".into(),
    };
    // Only a leader can say what a loss has given up.
    let is_plain = !decision.is_dry_run && !decision.accept_data_loss;
    (is_plain && target.has_exited() && target.has_snapshot_in(url.as_deref())).then_some(report)
}

/// The job on this machine may have exited before its new store had every kept step.
async fn check_kept_steps(target: &Target, decision: &Decision) -> anyhow::Result<()> {
    let DecisionKind::Store(Some(url)) = &decision.kind else { return Ok(()) };
    let Some(record) = target.last_record().filter(|it| it.kept.iter().next().is_some()) else { return Ok(()) };
    let store = instep_storage::Store::open_patiently(url)?;
    let objects = match store.repeat(|| store.answer(StoreRequest::ListObjects)).await {
        StoreAnswer::Objects(objects) => objects,
        _ => Default::default(),
    };
    let lacking = record.kept.iter().filter(|kept| !kept.locations().all(|slice| slice.is_listed(&objects)));
    let steps = Vec::from_iter(lacking.map(|kept| kept.step.to_string())).join(", ");
    ensure!(
        steps.is_empty(),
        "the job has moved to the store {} and exited, but the kept step {steps} was not found there. Keep the job's \
         directory\nhint: run the job with that --store, and this command again",
        store_name(url)
    );
    Ok(())
}

/// A store's error has the time that the request took, so it differs at every try.
fn is_worth_showing(last: &str, age: Duration, reason: &str) -> bool {
    let words = |text: &str| text.replace(|it: char| !it.is_ascii_alphabetic(), "").replace("ms", "s");
    reason != last && (age >= Duration::from_secs(10) || words(reason) != words(last))
}

/// Repeats one decision, through changes of leader, until it is carried out or refused.
fn decide(target: &Target, mut decision: Decision, timeout: u32) -> anyhow::Result<ExitCode> {
    let (client, dir) = (Client::new(target.security()?), target.dir.as_deref());
    // A URL with the store's own name may be of another server, and only a leader can tell.
    let is_move = matches!(&decision.kind, DecisionKind::Store(url) if !target.has_snapshot_in(url.as_deref()));
    crate::block_on(async {
        let began = Instant::now();
        let deadline = began + Duration::from_secs(timeout.into());
        let mut reason = String::from("an answer from a leader");
        let mut shown = None;
        while Instant::now() < deadline {
            let command = Command::Decide(decision.clone());
            let ask = target.ask_once(&client, &command);
            let Ok(answer) = timeout_at(deadline, ask).await else { break };
            reason = match answer {
                Ok(Answer::Done(outcome)) => {
                    println!("{outcome}");
                    decision.bound.iter().for_each(|bound| forecasts::forget(bound.job, dir));
                    return Ok(ExitCode::SUCCESS);
                }
                Ok(Answer::Forecast(outcome, forecast)) => {
                    println!("{outcome}");
                    if let Err(error) = forecasts::save(&forecast, dir) {
                        let who = if dir.is_some() { "at most the ledger" } else { "only the ledger" };
                        eprintln!("warning: {who} will remember this dry run: {error:#}");
                    }
                    return Ok(ExitCode::SUCCESS);
                }
                Ok(Answer::Refused(why) | Answer::Incomplete(why)) => bail!(why),
                Ok(Answer::Waiting(reason)) => reason,
                Ok(Answer::Announced(text, forecast)) => {
                    let loses_nothing = forecast.loss.is_nothing() && forecast.loss.kept_steps_at_risk.is_empty();
                    if decision.bound.is_none() && !loses_nothing {
                        eprintln!("{text}");
                    }
                    decision.bind(&forecast, forecasts::load(forecast.job, dir)?);
                    continue;
                }
                Ok(_) => bail!("the leader's answer makes no sense"),
                // A finished job on one machine exits as soon as it has moved, and takes its leader along.
                Err(_) if is_move && let Some(outcome) = completed_move(target, &decision) => {
                    check_kept_steps(target, &decision).await?;
                    println!("{outcome}");
                    return Ok(ExitCode::SUCCESS);
                }
                Err(error) => format!("a leader ({})", why_no_leader(error)?),
            };
            let is_news = |(last, at): &(String, Instant)| is_worth_showing(last, at.elapsed(), &reason);
            if began.elapsed() > QUIET_AT_FIRST && shown.as_ref().is_none_or(is_news) {
                eprintln!("waiting for {reason}");
                shown = Some((reason.clone(), Instant::now()));
            }
            sleep(REPEAT_EVERY).await;
        }
        bail!(
            "gave up after {timeout} s of waiting for {reason}\nhint: it may yet take effect; `instep status` will show that"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reason_that_differs_only_in_its_numbers_is_seldom_shown() {
        let (last, soon, later) = ("403 in 1.2ms", Duration::from_secs(1), Duration::from_secs(10));
        assert!(!is_worth_showing(last, soon, "403 in 980.5µs") && !is_worth_showing(last, later, last));
        assert!(is_worth_showing(last, later, "403 in 980.5µs") && is_worth_showing(last, soon, "a host"));
    }
}
