//! An operator's commands: `status`, `timeline`, `resize`, `evict` and `stop`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, anyhow, bail};
use instep_coordinator::{Figures, timeline};
use instep_net::SecurityArgs;
use instep_protocol::Step;
use instep_protocol::message::{Answer, Command};
use instep_protocol::trace::KEPT;

/// Which job.
#[derive(clap::Args)]
pub struct Target {
    /// The job's coordinators.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = crate::address::host_and_port, required_unless_present = "dir")]
    pub join: Vec<String>,
    /// The directory of a job that runs on this machine alone.
    #[arg(long, conflicts_with = "join")]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    pub security: SecurityArgs,
}

impl Target {
    pub fn coordinators(&self) -> anyhow::Result<Vec<String>> {
        let Some(dir) = &self.dir else { return Ok(self.join.clone()) };
        let address = std::fs::read_to_string(crate::coordinate::address_file(dir));
        Ok(vec![address.with_context(|| format!("no job has run in {}", dir.display()))?])
    }

    fn ask(&self, command: Command) -> anyhow::Result<Answer> {
        let (coordinators, security) = (self.coordinators()?, self.security.load()?);
        match crate::runtime()?.block_on(instep_coordinator::ask(&coordinators, &security, &command))? {
            Answer::Refused(why) => bail!(why),
            answer => Ok(answer),
        }
    }

    fn status(&self) -> anyhow::Result<instep_protocol::status::Status> {
        let Answer::Status(status) = self.ask(Command::Status)? else { bail!("the leader's answer makes no sense") };
        Ok(*status)
    }
}

/// Which job to change, and how long to try.
#[derive(clap::Args)]
pub struct Steering {
    #[command(flatten)]
    target: Target,
    /// Give up if the change isn't in the ledger by then.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u64,
}

impl Steering {
    /// Succeeds only once the change is in the ledger, whichever leader puts it there.
    fn propose(&self, command: Command) -> anyhow::Result<ExitCode> {
        let began = Instant::now();
        let mut answer = self.target.ask(command)?;
        while let Answer::Pending(demand) = &answer {
            let outcome = self.target.ask(Command::Insist(demand.clone()));
            if !matches!(outcome, Ok(Answer::Met(_))) && began.elapsed().as_secs() >= self.timeout {
                let why = outcome.err().map_or("`instep status` says what the job waits for".into(), |e| e.to_string());
                bail!("the change isn't known to be in the ledger, and may yet take effect\nhint: {why}");
            }
            match outcome {
                Ok(newer) => answer = newer,
                Err(error) if matches!(error.downcast_ref(), Some(instep_coordinator::Error::NoLeader(_))) => {}
                Err(error) => return Err(error),
            }
        }
        let Answer::Met(demand) = answer else { bail!("the leader's answer makes no sense") };
        println!("{}", demand.change);
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    target: Target,
    /// Print everything, every worker included, as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Timeline {
    #[command(flatten)]
    target: Target,
    /// Where to write it, in the Trace Event format.
    #[arg(long, value_name = "FILE")]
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

pub fn status(args: Status) -> anyhow::Result<ExitCode> {
    let mut status = args.target.status()?;
    if let (Some(page), Some(key)) = (&mut status.page, args.target.security.load()?.viewer_key()) {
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
    let (coordinators, security) = (args.target.coordinators()?, args.target.security.load()?);
    let steps = match args.from {
        Some(from) => Step(from)..=Step(from.saturating_add(args.steps - 1)),
        None => timeline::newest(args.target.status()?.committed, args.steps),
    };
    let ask = async |command| instep_coordinator::ask(&coordinators, &security, &command).await;
    let found = crate::runtime()?.block_on(timeline::collect(steps, ask))?;
    let (Some(first), Some(last)) = (found.steps.first(), found.steps.last()) else {
        bail!("the leader knows none of those steps\nhint: it keeps the last {KEPT} that it has committed itself");
    };
    let out = args.out.display();
    std::fs::write(&args.out, timeline::render(&found)).map_err(|error| anyhow!("can't write {out}: {error}"))?;
    println!("wrote steps {} to {} to {out}, which Perfetto opens", first.step, last.step);
    Ok(ExitCode::SUCCESS)
}

pub fn resize(args: Resize) -> anyhow::Result<ExitCode> {
    args.steering.propose(Command::Resize { min_workers: args.min_workers, max_workers: args.max_workers })
}

pub fn evict(args: Evict) -> anyhow::Result<ExitCode> {
    args.steering.propose(Command::Evict(args.whom))
}

pub fn stop(steering: Steering) -> anyhow::Result<ExitCode> {
    steering.propose(Command::Stop)
}
