//! An operator's commands: `status`, `timeline`, `resize`, `evict`, `stop`, `resume`, `keep` and `require`.

use std::cell::OnceCell;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use instep_coordinator::{Client, Error, Figures, timeline};
use instep_net::{Security, SecurityArgs};
use instep_protocol::Step;
use instep_protocol::commit::{CommitRecord, store_name};
use instep_protocol::message::{Answer, Command};
use instep_protocol::rollout::LONGEST_VERSION;
use instep_protocol::trace::KEPT;
use instep_storage::Disk;

const DEFAULT_TIMEOUT_S: u64 = 60;
/// A state of many gigabytes takes longer to save than any change takes to reach the ledger.
const DEFAULT_SNAPSHOT_TIMEOUT_S: u64 = 600;
/// A Python worker sets this for its children, from `join` until the job is closed.
const WORKER_VARIABLE: &str = "INSTEP_WORKER";
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Which job.
#[derive(clap::Args)]
pub struct Target {
    /// The job's coordinators.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = crate::address::host_and_port, required_unless_present = "dir")]
    pub join: Vec<String>,
    /// The directory of a job that runs on this machine alone.
    #[arg(long, conflicts_with = "join", value_parser = crate::address::local_path())]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    security: SecurityArgs,
    /// The token is read once, since its file may be a pipe.
    #[arg(skip)]
    loaded: OnceCell<Security>,
}

impl Target {
    pub fn security(&self) -> anyhow::Result<Security> {
        let security = match self.loaded.get() {
            Some(security) => security.clone(),
            None => self.security.load()?,
        };
        Ok(self.loaded.get_or_init(|| security).clone())
    }

    /// A job on one machine has a new address after every restart, so this is called for every question.
    fn coordinators(&self) -> anyhow::Result<Vec<String>> {
        let Some(dir) = &self.dir else { return Ok(self.join.clone()) };
        match crate::local_job::address(dir) {
            Ok(Some(address)) => Ok(vec![address]),
            Ok(None) => Err(Error::NoLeader(format!("no job is running in {}", dir.display())).into()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => bail!("no job has run in {}", dir.display()),
            Err(error) => bail!("can't look for a job in {}: {error}", dir.display()),
        }
    }

    /// Asks without waiting for a leader.
    pub async fn ask_once(&self, client: &Client, command: &Command) -> anyhow::Result<Answer> {
        Ok(client.ask_within(Duration::ZERO, &self.coordinators()?, command).await?)
    }

    fn ask(&self, client: &Client, command: Command) -> anyhow::Result<Answer> {
        match crate::block_on(async { Ok(client.ask(&self.coordinators()?, &command).await?) })? {
            Answer::Refused(why) => bail!(why),
            answer => Ok(answer),
        }
    }

    /// Whether this error is only that no leader has answered, while a standby does.
    fn expects_leader(&self, client: &Client, error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(Error::NoLeader(_))) && self.status(client).is_ok()
    }

    fn status(&self, client: &Client) -> anyhow::Result<instep_protocol::status::Status> {
        let answer = self.ask(client, Command::Status)?;
        let Answer::Status(status) = answer else { bail!("the leader's answer makes no sense") };
        Ok(*status)
    }

    /// Whether the job on this machine has exited, with a snapshot of its last step on its disk.
    fn has_ended_with_snapshot(&self) -> bool {
        let is_saved = |record: Arc<CommitRecord>| record.snapshot.as_ref().is_some_and(|it| it.step == record.step);
        self.has_exited() && self.last_record().is_some_and(is_saved)
    }

    /// That step, if the job on this machine has kept it before it exited.
    fn step_at_rest(&self, step: Option<Step>) -> Option<Step> {
        Some(self.last_record()?.kept.of_step(step?)?.step)
    }

    /// Whether the job is one on this machine, and is not running.
    pub fn has_exited(&self) -> bool {
        self.dir.is_some() && self.coordinators().is_err()
    }

    /// Whether the job on this machine has this store, or none, and a snapshot that it has saved there.
    pub fn has_snapshot_in(&self, store: Option<&str>) -> bool {
        self.last_record().is_some_and(|record| {
            record.store == store.map(store_name)
                && record.snapshot.as_ref().is_some_and(|it| it.owner.generation == record.id.generation)
        })
    }

    /// The commit record on the disk of the job on this machine.
    pub fn last_record(&self) -> Option<Arc<CommitRecord>> {
        Disk::open_read_only(&self.dir.as_ref()?.join("pieces")).ok()?.record()
    }
}

/// The reason, if the error is only that no leader has answered.
pub fn why_no_leader(error: anyhow::Error) -> anyhow::Result<String> {
    match error.downcast_ref() {
        Some(Error::NoLeader(why)) => Ok(why.clone()),
        _ => Err(error),
    }
}

/// Which job to change, and how long to try.
#[derive(clap::Args)]
pub struct Steering {
    #[command(flatten)]
    target: Target,
    /// Give up if it isn't done by then [default: 60, and 600 for the snapshot of `stop` or `keep`].
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u64>,
}

impl Steering {
    /// Succeeds only once the change is in the ledger, whichever leader puts it there.
    fn propose(&self, client: &Client, command: Command) -> anyhow::Result<ExitCode> {
        let (began, timeout) = (Instant::now(), self.timeout.unwrap_or(DEFAULT_TIMEOUT_S));
        // Without `--timeout`, a wrong address or a job that has ended is reported within seconds.
        let mut awaits_leader = self.timeout.is_some() && self.target.dir.is_none();
        let mut answer = loop {
            let failure = match self.target.ask(client, command.clone()) {
                // The leader is starting, and may yet be replaced by another.
                Ok(Answer::Waiting(reason)) => {
                    awaits_leader = true;
                    anyhow!("nothing has been changed, since the leader is still waiting for {reason}")
                }
                Ok(answer) => break answer,
                Err(error) if awaits_leader && matches!(error.downcast_ref(), Some(Error::NoLeader(_))) => error,
                // A standby may wait for many seconds before it takes over, as on a starved machine.
                Err(error) if self.target.expects_leader(client, &error) => error,
                Err(error) => return Err(error),
            };
            if began.elapsed().as_secs() >= timeout {
                return Err(failure);
            }
            sleep(RETRY_PAUSE);
        };
        while let Answer::Pending(demand) = &answer {
            let outcome = self.target.ask(client, Command::Insist(demand.clone()));
            if !matches!(outcome, Ok(Answer::Met(_))) && began.elapsed().as_secs() >= timeout {
                let why = outcome.err().map_or("`instep status` says what the job waits for".into(), |e| e.to_string());
                bail!("the change isn't known to be in the ledger, and may yet take effect\nhint: {why}");
            }
            match outcome {
                Ok(newer) => answer = newer,
                Err(error) if matches!(error.downcast_ref(), Some(Error::NoLeader(_))) => sleep(RETRY_PAUSE),
                Err(error) => return Err(error),
            }
        }
        match answer {
            Answer::Met(demand) => println!("{}", demand.change),
            Answer::Done(outcome) => println!("{outcome}"),
            _ => bail!("the leader's answer makes no sense"),
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Waits until the stopped job has a snapshot of its last step, or no worker that could save one.
    fn await_final_snapshot(&self, client: &Client, began: Instant) -> anyhow::Result<ExitCode> {
        let mut answered = Instant::now();
        loop {
            // The leader holds this question for a while, so there is no need for a pause.
            let reason = match self.target.ask(client, Command::FinalSnapshot) {
                Ok(Answer::Done(warning)) => {
                    if !warning.is_empty() {
                        eprintln!("warning: {warning}");
                    }
                    return Ok(ExitCode::SUCCESS);
                }
                Ok(Answer::Waiting(reason)) => {
                    answered = Instant::now();
                    reason
                }
                Ok(_) => bail!("the leader's answer makes no sense"),
                Err(_) if self.target.has_ended_with_snapshot() => return Ok(ExitCode::SUCCESS),
                Err(error) => {
                    sleep(RETRY_PAUSE);
                    format!("a leader ({})", why_no_leader(error)?)
                }
            };
            let is_leaderless = self.timeout.is_none() && answered.elapsed().as_secs() >= DEFAULT_TIMEOUT_S;
            if is_leaderless || began.elapsed().as_secs() >= self.timeout.unwrap_or(DEFAULT_SNAPSHOT_TIMEOUT_S) {
                bail!(
                    "the job is stopped, but its final snapshot isn't known to be saved: gave up waiting for {reason}\n\
                     hint: `instep status` shows the newest snapshot, and it is safe to ask again"
                );
            }
        }
    }
}

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    target: Target,
    // Gives every field in a form that programs can read. It is off because people read the summary more easily. Turn
    // it on in scripts. The gain was not measured. No journal entry is about this flag; journal/observability.md is
    // about the status itself.
    /// Print everything, every worker included, as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Timeline {
    #[command(flatten)]
    target: Target,
    /// Where to write it, in the Trace Event format.
    #[arg(long, value_name = "FILE", value_parser = crate::address::local_path())]
    out: PathBuf,
    /// The first step, which is waited for if it is yet to come [default: so as to end with the newest].
    #[arg(long, value_name = "STEP")]
    from: Option<u64>,
    /// How many steps.
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    steps: u64,
}

#[derive(clap::Args)]
pub struct Resize {
    #[command(flatten)]
    steering: Steering,
    /// No step runs with fewer workers.
    #[arg(long, value_name = "N", required_unless_present = "max_workers")]
    min_workers: Option<u32>,
    /// Any more workers are hot spares.
    #[arg(long, value_name = "N")]
    max_workers: Option<u32>,
}

#[derive(clap::Args)]
pub struct Evict {
    #[command(flatten)]
    steering: Steering,
    /// A worker, or a host by its name, id or address, as `instep status` shows them.
    whom: String,
}

#[derive(clap::Args)]
pub struct Require {
    #[command(flatten)]
    steering: Steering,
    /// The --program-version of the hosts that are to stay.
    #[arg(long, value_name = "TEXT", value_parser = program_version)]
    program_version: String,
}

pub fn program_version(text: &str) -> anyhow::Result<String> {
    ensure!(text.chars().count() <= LONGEST_VERSION, "must be one line of 1 to {LONGEST_VERSION} characters");
    one_line(text)
}

/// For a name that goes into logs and into `instep status`.
pub fn one_line(text: &str) -> anyhow::Result<String> {
    ensure!(!text.is_empty() && !text.contains(char::is_control), "must be one line, and not be empty");
    Ok(text.into())
}

pub fn status(args: Status) -> anyhow::Result<ExitCode> {
    let client = Client::new(args.target.security()?);
    let mut status = args.target.status(&client)?;
    if let (Some(page), Some(key)) = (&mut status.page, client.security().viewer_key()) {
        page.extend(["?key=", &key]);
    }
    let text = if args.json {
        let mut json = serde_json::to_value(&status)?;
        json["figures"] = serde_json::to_value(Figures::of(&status))?;
        format!("{json}\n")
    } else {
        crate::status::screen(&status)
    };
    match io::stdout().write_all(text.as_bytes()) {
        // As after `| head`.
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(ExitCode::SUCCESS),
    }
}

pub fn timeline(args: Timeline) -> anyhow::Result<ExitCode> {
    let (coordinators, client) = (args.target.coordinators()?, Client::new(args.target.security()?));
    let steps = match args.from {
        Some(from) => Step(from)..=Step(from.saturating_add(args.steps - 1)),
        None => timeline::newest(args.target.status(&client)?.committed, args.steps),
    };
    let ask = async |command| client.ask(&coordinators, &command).await;
    let found = crate::block_on(async { Ok(timeline::collect(steps, ask).await?) })?;
    let (Some(first), Some(last)) = (found.steps.first(), found.steps.last()) else {
        bail!("the leader knows none of those steps\nhint: it keeps the last {KEPT} that it has committed itself");
    };
    let out = args.out.display();
    std::fs::write(&args.out, timeline::render(&found)).map_err(|error| anyhow!("can't write {out}: {error}"))?;
    println!("wrote steps {} to {} to {out}, which Perfetto opens", first.step, last.step);
    Ok(ExitCode::SUCCESS)
}

pub fn resize(args: Resize) -> anyhow::Result<ExitCode> {
    let client = Client::new(args.steering.target.security()?);
    args.steering.propose(&client, Command::Resize { min_workers: args.min_workers, max_workers: args.max_workers })
}

pub fn evict(args: Evict) -> anyhow::Result<ExitCode> {
    let client = Client::new(args.steering.target.security()?);
    args.steering.propose(&client, Command::Evict(args.whom))
}

pub fn require(args: Require) -> anyhow::Result<ExitCode> {
    let client = Client::new(args.steering.target.security()?);
    args.steering.propose(&client, Command::Require(args.program_version))
}

pub fn stop(steering: Steering) -> anyhow::Result<ExitCode> {
    let (client, began) = (Client::new(steering.target.security()?), Instant::now());
    steering.propose(&client, Command::Stop)?;
    if std::env::var_os(WORKER_VARIABLE).is_some() {
        eprintln!("warning: not waiting for the final snapshot, which may need the worker that runs this command");
        return Ok(ExitCode::SUCCESS);
    }
    steering.await_final_snapshot(&client, began)
}

pub fn resume(steering: Steering) -> anyhow::Result<ExitCode> {
    let target = &steering.target;
    if target.has_exited() && target.last_record().is_some() {
        println!("a job on one machine goes on when its `instep run` is given again");
        return Ok(ExitCode::SUCCESS);
    }
    steering.propose(&Client::new(target.security()?), Command::Resume)
}

/// Prints the number of the step that is kept, and nothing else, for a script to export.
pub fn keep(Steering { target, timeout }: Steering) -> anyhow::Result<ExitCode> {
    let (client, began) = (Client::new(target.security()?), Instant::now());
    let (mut chosen, mut answered) = (None, None::<Instant>);
    let step = loop {
        let reason = match target.ask(&client, Command::Keep(chosen)) {
            Ok(Answer::Kept(step)) => break step,
            Ok(Answer::Keeping(step)) => {
                (chosen, answered) = (Some(step), Some(Instant::now()));
                format!("the snapshot of step {step}")
            }
            Ok(Answer::Waiting(reason)) => {
                answered = Some(Instant::now());
                reason
            }
            Ok(_) => bail!("the leader's answer makes no sense"),
            Err(error) if target.has_exited() => break target.step_at_rest(chosen).ok_or(error)?,
            // Without `--timeout`, a wrong address is reported within seconds.
            Err(error) if answered.is_none() && timeout.is_none() && !target.expects_leader(&client, &error) => {
                return Err(error);
            }
            Err(error) => format!("a leader ({})", why_no_leader(error)?),
        };
        let is_leaderless = timeout.is_none() && answered.unwrap_or(began).elapsed().as_secs() >= DEFAULT_TIMEOUT_S;
        if is_leaderless || began.elapsed().as_secs() >= timeout.unwrap_or(DEFAULT_SNAPSHOT_TIMEOUT_S) {
            bail!(
                "no step is known to be kept, and one may yet be: gave up waiting for {reason}\n\
                 hint: `instep status` says what the job waits for, and lists the kept steps"
            );
        }
        sleep(RETRY_PAUSE);
    };
    println!("{step}");
    Ok(ExitCode::SUCCESS)
}
