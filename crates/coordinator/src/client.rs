//! Asking a job's leader something, as `instep status` and the other operator commands do.
//!
//! Of several addresses, each is first asked who it is. The command then goes to one coordinator only: the leader with the
//! highest term. A leader that is cut off from its ledger can't know that it was deposed, and an address may have passed
//! to another job. A name counts as all the addresses that it stands for.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use instep_net::{Frame, ProgressCheck, Reader, Security, Writer};
use instep_protocol::message::{Answer, Command, Greeting, Identity};
use instep_protocol::{JobId, Term};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Error;

const ONE_ANSWER: Duration = Duration::from_millis(1_500);
/// Long enough for a standby to take over.
const A_LEADER: Duration = Duration::from_secs(5);
/// How long the others are waited for once a leader has answered again. A decision lapses unless it is repeated soon.
const THE_OTHERS: Duration = Duration::from_millis(100);
/// The longest that a name is looked up before the deadline of its answer begins.
const LOOKUP: Duration = Duration::from_secs(20);

/// One operator's command, which may put many questions.
#[derive(Clone)]
pub struct Client {
    security: Security,
    /// The job that has answered so far, and the term of the leader that was last chosen.
    job: Cell<Option<JobId>>,
    term: Cell<Option<Term>>,
}

/// A coordinator that has said who it is, and waits for a command.
struct Candidate {
    /// As the operator gave it.
    name: String,
    address: String,
    identity: Identity,
    connection: (Reader, Writer),
}

/// What has become of one lookup, or of the question to one of a name's addresses.
enum News {
    Found(Vec<String>, String),
    Answered(Box<Candidate>),
    /// Without an error, the address was silent.
    Failed(String, Option<instep_net::Error>),
}

/// Why addresses gave no answer.
#[derive(Default)]
struct Troubles {
    lines: Vec<String>,
    rejections: Vec<instep_net::Error>,
}

impl Troubles {
    fn note(&mut self, address: &str, error: Option<instep_net::Error>) {
        let Some(error) = error else { return self.lines.push(format!("{address} is silent")) };
        self.lines.push(format!("{address}: {error}"));
        if error.is_rejection() {
            self.rejections.push(error);
        }
    }
}

impl Client {
    pub fn new(security: Security) -> Self {
        Self { security, job: Cell::default(), term: Cell::default() }
    }

    pub fn security(&self) -> &Security {
        &self.security
    }

    /// Returns the leader's answer. If none leads, a standby's status has to do.
    pub async fn ask(&self, coordinators: &[String], command: &Command) -> Result<Answer, Error> {
        let patience = if *command == Command::Status { Duration::ZERO } else { A_LEADER };
        self.ask_within(patience, coordinators, command).await
    }

    /// As [`Self::ask`], but if no coordinator leads, it tries again only for this long.
    pub async fn ask_within(
        &self,
        patience: Duration,
        coordinators: &[String],
        command: &Command,
    ) -> Result<Answer, Error> {
        let began = Instant::now();
        let mut addresses = Vec::from_iter(BTreeSet::from_iter(coordinators.iter().cloned()));
        loop {
            let (mut troubles, mut standby, mut named) = (Troubles::default(), None, None);
            if let Some((address, connection)) = self.choose(&addresses, &mut troubles).await? {
                match put(connection, command).await {
                    Ok(Some(Answer::Status(status))) if !status.leading => {
                        (named, standby) = (status.leader.clone(), Some(status))
                    }
                    Ok(Some(Answer::NotLeader(leader))) => {
                        troubles.lines.push(format!("{address} is a standby"));
                        named = leader;
                    }
                    Ok(Some(answer)) => return Ok(answer),
                    outcome => troubles.note(&address, outcome.err()),
                }
            }
            // A rejection proves nothing, since a stranger can send one. It is final only if every address gives it.
            if troubles.rejections.len() == addresses.len()
                && let Some(error) = troubles.rejections.pop()
            {
                return Err(error.into());
            }
            match (named.filter(|leader| !addresses.contains(leader)), standby) {
                (Some(leader), _) => addresses.push(leader),
                (None, Some(status)) => return Ok(Answer::Status(status)),
                _ if began.elapsed() >= patience => {
                    // In one order, so that a caller that repeats the question can tell whether the reason has changed.
                    troubles.lines.sort();
                    return Err(Error::NoLeader(troubles.lines.join("; ")));
                }
                _ => sleep(Duration::from_millis(100)).await,
            }
        }
    }

    /// Connects to the coordinator that knows best. That is a standby if it knows of a later term than every leader.
    async fn choose(
        &self,
        addresses: &[String],
        troubles: &mut Troubles,
    ) -> Result<Option<(String, (Reader, Writer))>, Error> {
        if let [only] = addresses
            && addresses_of(only, &self.security).await.len() == 1
        {
            match timeout(ONE_ANSWER, dial(only, only, &self.security)).await {
                Ok(Ok(connection)) => return Ok(Some((only.clone(), connection))),
                outcome => troubles.note(only, outcome.ok().and_then(Result::err)),
            }
            return Ok(None);
        }
        let mut candidates = self.hear_all(addresses, troubles).await;
        self.check_one_job(&candidates)?;
        // Among equals the address decides, so that every repetition goes to the same one.
        candidates.sort_by_key(|it| (it.identity.job.is_some(), it.identity.term, it.address.clone()));
        let known = candidates.iter().filter(|it| !it.identity.is_leader).map(|it| it.identity.term).max();
        let is_leader =
            |it: &Candidate| it.identity.is_leader && (it.identity.job.is_none() || Some(it.identity.term) >= known);
        let Some(last) = candidates.len().checked_sub(1) else { return Ok(None) };
        // A coordinator without a job leads only its own empty ledger, so it is asked only if no other has a job.
        let has_job = candidates[last].identity.job.is_some();
        let leader = candidates.iter().rposition(|it| is_leader(it) && it.identity.job.is_some() == has_job);
        let chosen = candidates.remove(leader.unwrap_or(last));
        self.term.set(leader.map(|_| chosen.identity.term));
        for other in &candidates {
            let role = if other.identity.is_leader { "leads no more" } else { "is a standby" };
            troubles.lines.push(format!("{} {role}", other.address));
        }
        Ok(Some((chosen.address, chosen.connection)))
    }

    /// Asks every address who it is.
    async fn hear_all(&self, addresses: &[String], troubles: &mut Troubles) -> Vec<Candidate> {
        let mut asking = JoinSet::new();
        for name in addresses {
            let (name, security) = (name.clone(), self.security.clone());
            asking.spawn(async move { News::Found(addresses_of(&name, &security).await, name) });
        }
        let (mut candidates, mut deadline) = (Vec::new(), Instant::now() + LOOKUP + ONE_ANSWER);
        let mut failures = Vec::new();
        while let Ok(Some(Ok(news))) = timeout_at(deadline, asking.join_next()).await {
            let candidate = match news {
                News::Found(addresses, name) => {
                    for address in addresses {
                        asking.spawn(hear(name.clone(), address, self.security.clone()));
                    }
                    continue;
                }
                News::Failed(name, error) => {
                    failures.push((name, error));
                    continue;
                }
                News::Answered(candidate) => *candidate,
            };
            let identity = &candidate.identity;
            if identity.is_leader {
                let is_known = identity.job == self.job.get() && self.term.get().is_some_and(|it| identity.term >= it);
                // In any case well before the leader hangs up on a connection that has brought no command.
                deadline = deadline.min(Instant::now() + if is_known { THE_OTHERS } else { A_LEADER });
            }
            candidates.push(candidate);
        }
        // A name fails only if all its addresses do, and then a rejection says more than a closed port.
        let mut noted: BTreeSet<String> = candidates.iter().map(|it| it.name.clone()).collect();
        failures.sort_by_key(|(_, error)| {
            (!error.as_ref().is_some_and(instep_net::Error::is_rejection), error.as_ref().map(ToString::to_string))
        });
        for (name, error) in failures {
            if noted.insert(name.clone()) {
                troubles.note(&name, error);
            }
        }
        candidates
    }

    fn check_one_job(&self, candidates: &[Candidate]) -> Result<(), Error> {
        let mut jobs: Vec<_> = candidates.iter().filter_map(|it| Some((&it.address, it.identity.job?))).collect();
        self.job.set(self.job.get().or(jobs.first().map(|(_, job)| *job)));
        if jobs.iter().all(|(_, job)| Some(*job) == self.job.get()) {
            return Ok(());
        }
        jobs.sort_by_key(|(address, _)| *address);
        let jobs: Vec<_> = jobs.iter().map(|(address, job)| format!("{address} has job {job}")).collect();
        Err(Error::DifferentJobs(jobs.join(", ")))
    }
}

/// The name itself unless it stands for several addresses. If its lookup has failed, the dial will say why.
async fn addresses_of(name: &str, security: &Security) -> Vec<String> {
    let Ok(Ok(mut found)) = timeout(LOOKUP, instep_net::look_up(name)).await else { return vec![name.to_owned()] };
    found.retain(|address| security.allows(*address));
    if found.len() > 1 { found.iter().map(ToString::to_string).collect() } else { vec![name.to_owned()] }
}

async fn hear(name: String, address: String, security: Security) -> News {
    match timeout(ONE_ANSWER, identify(&name, &address, &security)).await {
        Ok(Ok((identity, connection))) => News::Answered(Box::new(Candidate { name, address, identity, connection })),
        outcome => News::Failed(name, outcome.ok().and_then(Result::err)),
    }
}

/// Dials one address of a name. While the name can't be looked up, whoever is at its last address is not believed.
async fn dial(name: &str, address: &str, security: &Security) -> Result<(Reader, Writer), instep_net::Error> {
    let outcome = instep_net::dial(address, security).await;
    instep_net::check_last_lookup(name)?;
    outcome
}

async fn identify(
    name: &str,
    address: &str,
    security: &Security,
) -> Result<(Identity, (Reader, Writer)), instep_net::Error> {
    let (mut reader, mut writer) = dial(name, address, security).await?;
    writer.send(Frame::of(&Greeting::Identify)).await?;
    Ok((reader.recv().await?.0, (reader, writer)))
}

/// `None` if the coordinator falls silent. A long answer on a slow line is waited for while its bytes arrive.
async fn put(
    (mut reader, mut writer): (Reader, Writer),
    command: &Command,
) -> Result<Option<Answer>, instep_net::Error> {
    let question = writer.send(Frame::of(&Greeting::Operator(command.clone())));
    let Ok(sent) = timeout(ONE_ANSWER, question).await else { return Ok(None) };
    sent?;
    let mut progress = ProgressCheck::new(&reader);
    loop {
        match timeout(ONE_ANSWER, reader.recv()).await {
            Ok(answer) => return Ok(Some(answer?.0)),
            Err(_) if !progress.is_arriving(&reader) => return Ok(None),
            Err(_) => {}
        }
    }
}
