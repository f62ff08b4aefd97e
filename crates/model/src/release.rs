//! An abstract model of releasing a step before the ledger has it. See journal/early-release.md.
//!
//! Each term has a leader of its own, which may go on long after it is deposed. A starting leader may begin with any
//! subset of the hosts' answers, since a timer ends that wait. Messages are moves that may come at any time or never.
//! The store takes every leader's commit here, so nothing rests on its fence.

use stateright::{Model, Property};

use crate::Search;
use crate::search::{require, search};

pub const ONE_CHAIN: &str = "a committed step is never replaced";
pub const REFUSALS_HOLD: &str = "an attempt that a worker was refused is never committed";
pub const ANSWERS_ARE_KEPT: &str = "a host that has answered a starting leader keeps its state";
pub const LAST_STATE_IS_KEPT: &str = "a released step is dropped only once another worker has had the job's state";

/// A rule taken away, to show that the check would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A host takes a release from the last leader after it has answered the next.
    NoPromise,
    /// A starting leader goes by its ledger alone.
    NoAdoption,
    /// A term that begins without any worker's state aborts the open attempt, as any other does.
    NothingIsUndecided,
    /// A host that has voted for an undecided attempt, and has not seen it released, follows the term.
    VotersFollow,
    /// A leader commits a step before the ledger has it.
    CommitBeforeAppend,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub hosts: usize,
    pub terms: usize,
    pub steps: usize,
    pub flaw: Option<Flaw>,
}

/// A term is named by its index, and so is a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    Vote {
        host: usize,
    },
    /// The leader has every vote. It agrees the step in its own state, and sends the entry to the hosts and the ledger.
    Release {
        term: usize,
    },
    Deliver {
        term: usize,
        host: usize,
    },
    Land {
        term: usize,
    },
    Commit {
        term: usize,
    },
    Claim,
    Answer {
        term: usize,
        host: usize,
    },
    Begin {
        term: usize,
    },
    Welcome {
        term: usize,
        host: usize,
    },
    /// A new worker has rebuilt the state from the store, and is admitted.
    Admit {
        term: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Attempt {
    term: usize,
    step: usize,
}

/// What `JobState` is to the real machines.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Job {
    term: usize,
    agreed: Vec<Attempt>,
    undecided: Option<Attempt>,
}

impl Job {
    fn open(&self) -> Attempt {
        Attempt { term: self.term, step: self.agreed.len() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    job: Job,
    promised: usize,
    voted: Option<Attempt>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    /// `None` until its term begins.
    job: Option<Job>,
    is_appending: bool,
    answers: Vec<Option<Job>>,
    /// It knows of a worker that has the state from which its term goes on.
    has_seen_state: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    ledger: Job,
    /// By term. The last has the ledger's newest claim.
    leaders: Vec<Leader>,
    hosts: Vec<Host>,
    committed: Vec<Attempt>,
    refused: std::collections::BTreeSet<Attempt>,
    broken: Option<&'static str>,
}

impl Scenario {
    pub fn check(self) -> Search<Move> {
        search(self.checker())
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn make(&self, state: &mut State, next: Move) -> Option<()> {
        let State { ledger, leaders, hosts, committed, broken, .. } = state;
        let newest = leaders.len() - 1;
        match next {
            Move::Vote { host } => {
                let host = &mut hosts[host];
                require(host.job.agreed.len() < self.steps && host.job.undecided.is_none())?;
                host.voted = Some(host.job.open());
            }
            Move::Release { term } => {
                let Leader { job, is_appending, .. } = &mut leaders[term];
                let job = job.as_mut().filter(|_| !*is_appending)?;
                require(hosts.iter().all(|host| host.voted == Some(job.open())))?;
                job.agreed.push(job.open());
                *is_appending = true;
            }
            Move::Deliver { term, host } => {
                let host = &mut hosts[host];
                require(host.job.term == term && (host.promised == term || self.has(Flaw::NoPromise)))?;
                host.job = leaders[term].job.clone()?;
            }
            Move::Land { term } => {
                require(term == newest && std::mem::take(&mut leaders[term].is_appending))?;
                *ledger = leaders[term].job.clone()?;
            }
            Move::Commit { term } => {
                require(!leaders[term].is_appending || self.has(Flaw::CommitBeforeAppend))?;
                let agreed = &leaders[term].job.as_ref()?.agreed;
                require(!committed.starts_with(agreed))?;
                *broken = broken.or((!agreed.starts_with(committed)).then_some(ONE_CHAIN));
                committed.clone_from(agreed);
            }
            Move::Claim => {
                require(leaders.len() < self.terms)?;
                leaders.push(Leader { answers: vec![None; self.hosts], ..Leader::default() });
            }
            Move::Answer { term, host } => {
                require(leaders[term].job.is_none() && hosts[host].promised < term)?;
                hosts[host].promised = term;
                leaders[term].answers[host] = Some(hosts[host].job.clone());
            }
            Move::Begin { term } => self.begin(state, term)?,
            Move::Welcome { term, host } => self.welcome(state, term, host)?,
            Move::Admit { term } => {
                require(term == newest)?;
                leaders[term].job.as_mut()?.undecided.take()?;
                (ledger.undecided, leaders[term].has_seen_state) = (None, true);
            }
        }
        Some(())
    }

    fn begin(&self, state: &mut State, term: usize) -> Option<()> {
        require(term == state.leaders.len() - 1)?;
        let (leader, ledger) = (&mut state.leaders[term], &mut state.ledger);
        require(leader.job.is_none())?;
        let open = ledger.undecided.unwrap_or(ledger.open());
        let answers = || leader.answers.iter().flatten();
        if answers().any(|job| job.agreed.last() == Some(&open)) && !self.has(Flaw::NoAdoption) {
            ledger.agreed.push(open);
        }
        leader.has_seen_state = answers().any(|job| ledger.agreed.starts_with(&job.agreed));
        let is_decided = leader.has_seen_state || self.has(Flaw::NothingIsUndecided);
        (ledger.term, ledger.undecided) = (term, (!is_decided).then_some(open));
        leader.job = Some(ledger.clone());
        Some(())
    }

    fn welcome(&self, state: &mut State, term: usize, index: usize) -> Option<()> {
        let (leader, host) = (&state.leaders[term], &mut state.hosts[index]);
        let job = leader.job.as_ref().filter(|_| host.job.term < term && host.promised <= term)?;
        if let Some(undecided) = job.undecided {
            require(host.job.agreed.last() != Some(&undecided))?;
            require(host.voted != Some(undecided) || self.has(Flaw::VotersFollow))?;
        }
        if !job.agreed.starts_with(&host.job.agreed) {
            let successors = &state.leaders[host.job.term + 1..=term];
            let first = successors.iter().find(|leader| leader.job.is_some())?;
            if first.answers[index].is_some() {
                state.broken = Some(ANSWERS_ARE_KEPT);
            } else if !successors.iter().any(|leader| leader.has_seen_state) {
                state.broken = Some(LAST_STATE_IS_KEPT);
            }
        }
        state.refused.extend(host.voted.filter(|voted| *voted == host.job.open() && !job.agreed.contains(voted)));
        (host.job, host.promised) = (job.clone(), term);
        Some(())
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Move;

    fn init_states(&self) -> Vec<State> {
        let first = Leader { job: Some(Job::default()), ..Leader::default() };
        vec![State { leaders: vec![first], hosts: vec![Host::default(); self.hosts], ..State::default() }]
    }

    fn actions(&self, state: &State, moves: &mut Vec<Move>) {
        moves.push(Move::Claim);
        moves.extend((0..self.hosts).map(|host| Move::Vote { host }));
        for term in 0..state.leaders.len() {
            moves.extend([Move::Release { term }, Move::Land { term }, Move::Commit { term }]);
            moves.extend([Move::Begin { term }, Move::Admit { term }]);
            for host in 0..self.hosts {
                moves.extend([Move::Deliver { term, host }, Move::Answer { term, host }, Move::Welcome { term, host }]);
            }
        }
    }

    fn next_state(&self, state: &State, next: Move) -> Option<State> {
        let mut after = state.clone();
        self.make(&mut after, next)?;
        (after != *state).then_some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_CHAIN, |_, state: &State| state.broken != Some(ONE_CHAIN)),
            Property::always(REFUSALS_HOLD, |_, state: &State| {
                !state.committed.iter().any(|attempt| state.refused.contains(attempt))
            }),
            Property::always(ANSWERS_ARE_KEPT, |_, state: &State| state.broken != Some(ANSWERS_ARE_KEPT)),
            Property::always(LAST_STATE_IS_KEPT, |_, state: &State| state.broken != Some(LAST_STATE_IS_KEPT)),
        ]
    }
}
