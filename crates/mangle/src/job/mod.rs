//! A short job between the real coordinator and host machines, in which some messages of one channel are edited.
//!
//! A checksum would stop these on the way, so this asks what the machines do with a message that was wrong when it was
//! sent. The job need not finish. On the way a worker submits a wrong shape, and each of the [`EVENTS`] happens.

mod delegates;
mod host;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use instep_protocol::commit::CommitRecord;
use instep_protocol::coordinator::{Action, Config, Coordinator, Page, SaveMode};
use instep_protocol::delegation::Grouping;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::message::{Answer, Command, Decision, DecisionKind, ToHost, ToLeader};
use instep_protocol::{HostId, Step, Time, decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::delegates::Delegates;
use self::host::Agent;
use self::store::Store;
use crate::edit::Edit;

const TICK: Duration = Duration::from_millis(40);
const TICKS: u32 = 250;
const LAST_STEP: Step = Step(5);
const STORE: &str = "file:///store";
/// A wrong message may set two machines answering each other for ever, which a real network would pace.
const MOST_ROUNDS: usize = 64;

#[derive(Clone, Copy, Debug)]
enum Event {
    Init,
    /// The coordinator starts cold, on a ledger that has lost the last agreed step and all after it.
    Rollback,
    /// Every machine restarts, and an operator runs `instep recover --accept-data-loss`.
    Blackout,
    /// A job with a store gives it up, and one without gets one.
    ChangeStore,
}

/// Each begins when the one before is over, and this step is committed.
const EVENTS: [(Step, Event); 4] =
    [(Step(0), Event::Init), (Step(2), Event::Rollback), (Step(3), Event::Blackout), (Step(4), Event::ChangeStore)];

#[derive(Clone, Copy)]
struct Setup {
    /// The number of workers on each host.
    workers: &'static [u32],
    store: Option<&'static str>,
    /// With this, messages go through delegates, and the workers also evaluate and report scalars.
    grouping: Option<Grouping>,
    save: SaveMode,
    keep_every: Option<u64>,
}

const PLAIN: Setup = Setup { workers: &[2, 1], store: None, grouping: None, save: SaveMode::Auto, keep_every: None };
const DELEGATES: Grouping = Grouping { from_hosts: 2, group_size: 3, relays_from: 2 };
/// The first so many of the [`SETUPS`] have no grouping.
const DIRECT_SETUPS: usize = 3;

/// A lone worker has nobody to contradict it, so what it submits gets as far as the sum.
const SETUPS: [Setup; 5] = [
    Setup { workers: &[1], ..PLAIN },
    PLAIN,
    Setup { store: Some(STORE), ..PLAIN },
    Setup { workers: &[2, 1, 1], grouping: Some(DELEGATES), keep_every: Some(2), ..PLAIN },
    Setup { store: Some(STORE), grouping: Some(DELEGATES), save: SaveMode::Snapshots, keep_every: Some(2), ..PLAIN },
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// From hosts and operators.
    ToLeader,
    ToHost,
    /// From a worker to its agent.
    Socket,
    /// Submissions in shared memory.
    Queue,
    /// The ledger's items, a disk's commit record and promise, and a store's records and listings, as they are read back.
    Saved,
    /// Between a host and its delegate.
    Delegate,
}

/// Every message as it was sent.
type Traffic = Vec<(Channel, Vec<u8>)>;

/// With no channel to edit, it only records.
#[derive(Default)]
struct Mangler {
    channel: Option<Channel>,
    edits: Vec<Edit>,
    seen: Traffic,
    passed: usize,
}

impl Mangler {
    fn pass_bytes(&mut self, channel: Channel, mut bytes: Vec<u8>) -> Vec<u8> {
        if self.channel.is_none() {
            self.seen.push((channel, bytes.clone()));
        } else if self.channel == Some(channel) {
            self.edits.iter().filter(|edit| edit.whom == self.passed).for_each(|edit| edit.apply(&mut bytes));
            self.passed += 1;
        }
        bytes
    }

    /// `None` if the edits leave something that doesn't decode.
    fn pass<T: Serialize + DeserializeOwned>(&mut self, channel: Channel, message: &T) -> Option<T> {
        decode(&self.pass_bytes(channel, encode(message))).ok()
    }
}

struct Job {
    now: Time,
    setup: Setup,
    coordinator: Coordinator,
    ledger: Vec<Item>,
    store: Store,
    agents: Vec<Agent>,
    delegates: Option<Delegates>,
    /// It is repeated until it is done, as an operator's command does.
    decision: Option<Decision>,
    /// Each commit record that a coordinator has had.
    records: Vec<Arc<CommitRecord>>,
    mangler: Mangler,
}

fn coordinator(setup: Setup, seed: u64) -> Coordinator {
    let (address, store) = ("leader:1".into(), setup.store.map(String::from));
    let config = Config { save: setup.save, keep_every: setup.keep_every, ..Config::default() };
    Coordinator::new(Config { address, copies: 2, store, takeover_wait: 25 * TICK, seed, ..config })
}

impl Job {
    fn run(setup: Setup, mangler: Mangler) -> Self {
        let agents = setup.workers.iter().zip(0..).map(|(workers, index)| Agent::new(index, *workers)).collect();
        let (now, ledger, store, delegates, decision, records) = Default::default();
        let coordinator = coordinator(setup, 0);
        let mut job = Self { now, setup, coordinator, ledger, store, agents, delegates, decision, records, mangler };
        job.connect();
        let mut events = EVENTS.into_iter().peekable();
        for _ in 0..TICKS {
            job.now += TICK;
            let committed = job.coordinator.record().commit.step;
            if let Some((_, event)) = events.next_if(|(step, _)| *step <= committed && job.decision.is_none()) {
                job.begin(event);
            }
            match job.decision.clone().and_then(|it| job.command(Command::Decide(it))) {
                Some(Answer::Done(_)) => job.decision = None,
                Some(Answer::Announced(_, forecast)) => job.decision.iter_mut().for_each(|it| it.bind(&forecast, None)),
                _ => {}
            }
            let next_stop = events.peek().map_or(LAST_STEP, |(step, _)| *step);
            let last = if job.decision.is_some() { Step(0) } else { next_stop };
            job.tick_delegates();
            job.coordinator.handle_tick(job.now);
            job.agents.iter_mut().for_each(|agent| agent.tick(job.now, last, &mut job.mangler));
            job.settle();
            if job.coordinator.record().finished {
                break;
            }
        }
        let resize = Command::Resize { min_workers: Some(1), max_workers: Some(2) };
        for command in [Command::Status, Command::Snapshot, Command::Timeline(Step(1)), resize] {
            job.command(command);
        }
        job
    }

    fn begin(&mut self, event: Event) {
        let decide = |id, kind| Some(Decision::new(id, kind, false));
        match event {
            Event::Init => self.decision = decide(1, DecisionKind::Init),
            Event::Rollback => {
                let is_agreement =
                    |item: &Item| matches!(item, Item::Entry(it) if matches!(it.body, Body::Agree { .. }));
                self.ledger.truncate(self.ledger.iter().rposition(is_agreement).unwrap_or(0));
                self.coordinator = coordinator(self.setup, 1);
                self.connect();
                self.command(Command::Evict("nobody".into()));
            }
            Event::Blackout => {
                for (agent, workers) in self.agents.iter_mut().zip(self.setup.workers) {
                    agent.reboot(*workers, &mut self.mangler);
                }
                self.coordinator = coordinator(self.setup, 2);
                self.connect();
                self.decision = Some(Decision::new(2, DecisionKind::Recover, true));
            }
            Event::ChangeStore => {
                self.decision = decide(3, DecisionKind::Store(self.setup.store.is_none().then(|| STORE.into())));
            }
        }
    }

    fn connect(&mut self) {
        self.delegates = self.setup.grouping.map(|grouping| Delegates::new(grouping, &self.agents));
        for agent in &mut self.agents {
            agent.evaluates = self.delegates.is_some();
            agent.machine.handle_unlinked(0);
            if let Some(hello) = self.mangler.pass(Channel::ToLeader, &agent.machine.hello()) {
                self.coordinator.handle_hello(self.now, hello);
            }
        }
    }

    fn command(&mut self, command: Command) -> Option<Answer> {
        let command = self.mangler.pass(Channel::ToLeader, &command)?;
        self.mangler.pass(Channel::ToHost, &self.coordinator.handle_command(self.now, command))
    }

    fn settle(&mut self) {
        for _ in 0..MOST_ROUNDS {
            let actions: Vec<_> = std::iter::from_fn(|| self.coordinator.poll()).collect();
            let mut busy = !actions.is_empty();
            actions.into_iter().for_each(|action| self.perform(action));
            for index in 0..self.agents.len() {
                let host = self.agents[index].id;
                for message in self.agents[index].work(self.now, &mut self.store, &mut self.mangler) {
                    busy = true;
                    self.route_to_leader(host, message);
                }
            }
            busy |= self.run_delegates();
            if !busy {
                break;
            }
        }
    }

    fn send_to_leader(&mut self, host: HostId, message: &ToLeader) {
        match (self.mangler.pass(Channel::ToLeader, message), &mut self.delegates) {
            (Some(ToLeader::Delegation(up)), Some(delegates)) => {
                delegates.dispatcher.handle_message(self.now, host, up)
            }
            (Some(message), _) => self.coordinator.handle_message(self.now, host, message),
            (None, _) => {}
        }
    }

    fn send_to_hosts(&mut self, hosts: &[HostId], message: &ToHost) {
        for agent in self.agents.iter_mut().filter(|agent| hosts.contains(&agent.id)) {
            let uplink = self.delegates.as_mut().and_then(|delegates| delegates.uplinks.get_mut(&agent.id));
            match (self.mangler.pass(Channel::ToHost, message), uplink) {
                (Some(ToHost::Delegation(down)), Some(uplink)) => uplink.handle_message(0, down),
                (Some(message), _) => agent.machine.handle_message(self.now, 0, message),
                (None, _) => {}
            }
        }
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Send(_, ToHost::Ping { .. }) => {}
            Action::Send(hosts, message) => match &mut self.delegates {
                Some(delegates) => delegates.dispatcher.send(hosts, message),
                None => self.send_to_hosts(&hosts, &message),
            },
            Action::Append { position, item, .. } => {
                let landed = position == self.ledger.len() as u64;
                self.ledger.extend(landed.then_some(item));
                self.coordinator.handle_appended(self.now, landed);
                self.records.push(self.coordinator.record().commit.clone());
            }
            Action::Store { id, request, .. } => {
                let answer = self.store.answer(request, &mut self.mangler);
                self.coordinator.handle_store(self.now, id, answer);
            }
            Action::Read { from } => {
                let first = from.min(self.ledger.len() as u64);
                let items = self.ledger[first as usize..].iter().map(|item| self.mangler.pass(Channel::Saved, item));
                // The shell stops at an item that it can't decode.
                if let Some(items) = items.collect() {
                    let marks = self.ledger[first as usize..].iter().map(Item::mark).collect();
                    self.coordinator.handle_page(self.now, Page { first, items, marks, ..Page::default() });
                }
            }
            _ => {}
        }
    }
}

/// What a job leaves when nothing is edited.
struct Sound {
    traffic: Traffic,
    records: Vec<Arc<CommitRecord>>,
}

static SOUND: LazyLock<[Sound; SETUPS.len()]> = LazyLock::new(|| {
    SETUPS.map(|setup| {
        let Job { coordinator, mut records, mangler, .. } = Job::run(setup, Mangler::default());
        let record = coordinator.record();
        let has_moved = record.commit.store.as_deref() != setup.store;
        let is_done = record.finished && record.commit.step == LAST_STEP;
        assert!(is_done && has_moved && record.term.0 > 3, "the job is broken: {record:?}");
        assert_eq!(kinds(&mangler.seen, Channel::Delegate).is_empty(), setup.grouping.is_none());
        records.dedup();
        Sound { traffic: mangler.seen, records }
    })
});

/// The messages of one channel, by their numbers, with those that begin alike together. That is by kind, on most channels.
fn kinds(traffic: &Traffic, channel: Channel) -> Vec<Vec<usize>> {
    let mut kinds: BTreeMap<_, Vec<usize>> = BTreeMap::new();
    for (number, (_, bytes)) in traffic.iter().filter(|(of, _)| *of == channel).enumerate() {
        kinds.entry((bytes.first(), bytes.len().checked_ilog2())).or_default().push(number);
    }
    kinds.into_values().collect()
}

pub fn attack(channel: Channel, input: &[u8]) {
    let Some((setup, edits)) = input.split_first() else { return };
    attack_setup(usize::from(*setup) % DIRECT_SETUPS, channel, edits);
}

/// Any channel of a job with delegates, kept steps, commits by snapshot and evaluations.
pub fn attack_delegated(input: &[u8]) {
    const CHANNELS: [Channel; 5] =
        [Channel::ToLeader, Channel::ToHost, Channel::Socket, Channel::Saved, Channel::Delegate];
    let Some(([setup, channel], edits)) = input.split_first_chunk() else { return };
    let setup = DIRECT_SETUPS + usize::from(*setup) % (SETUPS.len() - DIRECT_SETUPS);
    attack_setup(setup, CHANNELS[usize::from(*channel) % CHANNELS.len()], edits);
}

fn attack_setup(setup: usize, channel: Channel, edits: &[u8]) {
    // Most messages are heartbeats, so the kind is chosen first.
    let kinds = kinds(&SOUND[setup].traffic, channel);
    let aim = |mut edit: Edit| {
        let numbers = &kinds[edit.whom % kinds.len()];
        edit.whom = numbers[edit.whom / kinds.len() % numbers.len()];
        edit
    };
    let edits = Edit::all(edits).map(aim).collect();
    Job::run(SETUPS[setup], Mangler { channel: Some(channel), edits, ..Mangler::default() });
}

pub fn traffic() -> Vec<Vec<u8>> {
    let distinct: BTreeSet<_> = SOUND[2].traffic.iter().map(|(_, bytes)| bytes.clone()).collect();
    distinct.into_iter().collect()
}

/// The commit records of a job with a store, in order, up to the last that has a log.
pub fn commit_records() -> &'static [Arc<CommitRecord>] {
    let records = &SOUND[2].records;
    &records[..=records.iter().rposition(|record| record.log.len() > 1).expect("the job has a log")]
}
