//! What the addresses in `--join` have turned out to lead to: which coordinator, of which job, or a rejection.

use std::time::{Duration, Instant};

use instep_protocol::host::Link;
use instep_protocol::message::Identity;
use instep_protocol::{JobId, Term};

/// The outcome of the last dial of one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialled {
    NotYet,
    Unanswered,
    Rejected,
    Answered { job: Option<JobId> },
}

/// What to do with a new connection.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Greet,
    /// Another address may yet show that this one is of the wrong job.
    HearTheOthers,
    /// Hang up, and try again later.
    Skip(String),
    /// The host can't know which job it is meant for.
    Ambiguous(String),
}

struct Entry {
    address: String,
    dialled: Dialled,
    /// The coordinator at the other end, while the link is up and not quiet.
    instance: Option<u64>,
    /// The term in which that coordinator holds the office, by its last word.
    term: Option<Term>,
}

pub struct CoordinatorList {
    entries: Vec<Entry>,
    /// The job on the host's disk, or else the first that has welcomed it.
    job: Option<JobId>,
    /// The highest term that any link has shown.
    newest_term: Term,
    /// When a link last brought an entry of the ledger, which only a leader that is not deposed can write.
    last_entry: Instant,
}

impl CoordinatorList {
    pub fn new(addresses: &[String], job: Option<JobId>) -> Self {
        let entry =
            |address: &String| Entry { address: address.clone(), dialled: Dialled::NotYet, instance: None, term: None };
        Self { entries: addresses.iter().map(entry).collect(), job, newest_term: Term(0), last_entry: Instant::now() }
    }

    pub fn job(&self) -> Option<JobId> {
        self.job
    }

    pub fn has_several(&self) -> bool {
        self.entries.len() > 1
    }

    pub fn set_dialled(&mut self, link: Link, dialled: Dialled) {
        self.entries[link].dialled = dialled;
    }

    pub fn set_instance(&mut self, link: Link, instance: Option<u64>) {
        self.entries[link].instance = instance;
    }

    pub fn set_term(&mut self, link: Link, term: Option<Term>) {
        self.entries[link].term = term;
        self.newest_term = self.newest_term.max(term.unwrap_or_default());
    }

    /// The highest term of a leader to which a link is up. That leader may be starting, or deposed.
    pub fn linked_term(&self) -> Option<Term> {
        self.entries.iter().filter_map(|entry| entry.term).max()
    }

    pub fn newest_term(&self) -> Term {
        self.newest_term
    }

    pub fn handle_entry(&mut self) {
        self.last_entry = Instant::now();
    }

    pub fn since_last_entry(&self) -> Duration {
        self.last_entry.elapsed()
    }

    /// Whether this coordinator has the host's job or, if the host has none, that of the coordinator on `link`.
    pub fn is_of_our_job(&self, link: Link, identity: &Identity) -> bool {
        let linked = if let Dialled::Answered { job } = self.entries[link].dialled { job } else { None };
        identity.job.is_some() && self.job.or(linked).is_none_or(|job| identity.job == Some(job))
    }

    /// A rejection proves nothing, since a stranger can send one. It is final only if every address gives it.
    pub fn have_all_rejected(&self) -> bool {
        self.entries.iter().all(|entry| entry.dialled == Dialled::Rejected)
    }

    /// Whether a welcome to this job may be passed on. The greeting that it answers may be older than the host's job.
    pub fn admits_welcome(&mut self, job: JobId) -> bool {
        *self.job.get_or_insert(job) == job || !self.has_several()
    }

    /// Judges the connection of `link`. If it is to be greeted, no other link may lead to its coordinator from now on.
    pub fn judge(&mut self, link: Link, identity: &Identity, may_wait: bool) -> Verdict {
        let others = || self.entries.iter().enumerate().filter(|(index, _)| *index != link).map(|(_, entry)| entry);
        // A coordinator keeps one link to each host, so two would keep replacing each other.
        if let Some(twin) = others().find(|entry| entry.instance == Some(identity.instance)) {
            return Verdict::Skip(format!("it is the same coordinator as {}", twin.address));
        }
        if let Some(theirs) = identity.job.filter(|theirs| Some(*theirs) != self.job) {
            for other in others() {
                let Dialled::Answered { job: Some(job) } = other.dialled else { continue };
                if self.job == Some(job) {
                    return Verdict::Skip(format!("it has job {theirs}, and this host is of job {job}"));
                }
                if self.job.is_none() && job != theirs {
                    return Verdict::Ambiguous(format!(
                        "the addresses in --join lead to different jobs: {} has job {theirs}, {} has job {job}",
                        self.entries[link].address, other.address
                    ));
                }
            }
            if may_wait && others().any(|entry| entry.dialled == Dialled::NotYet) {
                return Verdict::HearTheOthers;
            }
        }
        self.set_instance(link, Some(identity.instance));
        Verdict::Greet
    }
}
