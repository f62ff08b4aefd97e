//! A short job between the real coordinator and host machines, in which some messages of one channel are edited.
//!
//! A checksum would stop these on the way, so this asks what the machines do with a message that was wrong when it was
//! sent. The job need not finish. Half way a worker submits a wrong shape, and later the coordinator starts cold.

mod host;

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use instep_protocol::coordinator::{Action, Config, Coordinator, Page};
use instep_protocol::message::{Command, ToHost};
use instep_protocol::record::Item;
use instep_protocol::{Step, Time, decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::host::Agent;
use crate::edit::Edit;

const TICK: Duration = Duration::from_millis(40);
const TICKS: u32 = 100;
const LAST_STEP: Step = Step(5);
const RESTART_AFTER: Step = Step(3);
/// A wrong message may set two machines answering each other for ever, which a real network would pace.
const MOST_ROUNDS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// From hosts and operators.
    ToLeader,
    ToHost,
    /// From a worker to its agent.
    Socket,
    /// Submissions in shared memory.
    Queue,
    /// The ledger's items, seals and manifests, as they are read back.
    Saved,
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
    coordinator: Coordinator,
    ledger: Vec<Item>,
    agents: Vec<Agent>,
    mangler: Mangler,
}

fn coordinator(seed: u64) -> Coordinator {
    Coordinator::new(Config { address: "leader:1".into(), copies: 2, seed, ..Config::default() })
}

impl Job {
    fn run(crews: &[u32], mangler: Mangler) -> Self {
        let agents = crews.iter().zip(0..).map(|(workers, index)| Agent::new(index, *workers)).collect();
        let mut job = Self { now: Time::ZERO, coordinator: coordinator(0), ledger: Vec::new(), agents, mangler };
        job.connect();
        let mut restarted = false;
        for _ in 0..TICKS {
            job.now += TICK;
            if job.coordinator.record().committed >= RESTART_AFTER && !std::mem::replace(&mut restarted, true) {
                job.coordinator = coordinator(1);
                job.connect();
                job.command(Command::Evict("nobody".into()));
            }
            job.coordinator.handle_tick(job.now);
            job.agents.iter_mut().for_each(|agent| agent.tick(job.now, &mut job.mangler));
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

    fn connect(&mut self) {
        for agent in &mut self.agents {
            agent.machine.handle_unlinked(0);
            if let Some(hello) = self.mangler.pass(Channel::ToLeader, &agent.machine.hello()) {
                self.coordinator.handle_hello(self.now, hello);
            }
        }
    }

    fn command(&mut self, command: Command) {
        if let Some(command) = self.mangler.pass(Channel::ToLeader, &command) {
            self.mangler.pass(Channel::ToHost, &self.coordinator.handle_command(self.now, command));
        }
    }

    fn settle(&mut self) {
        for _ in 0..MOST_ROUNDS {
            let actions: Vec<_> = std::iter::from_fn(|| self.coordinator.poll()).collect();
            let mut busy = !actions.is_empty();
            actions.into_iter().for_each(|action| self.perform(action));
            for agent in &mut self.agents {
                for message in agent.work(self.now, &mut self.mangler) {
                    busy = true;
                    if let Some(message) = self.mangler.pass(Channel::ToLeader, &message) {
                        self.coordinator.handle_message(self.now, agent.id, message);
                    }
                }
            }
            if !busy {
                break;
            }
        }
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Send(_, ToHost::Ping) => {}
            Action::Send(hosts, message) => {
                for agent in self.agents.iter_mut().filter(|agent| hosts.contains(&agent.id)) {
                    if let Some(message) = self.mangler.pass(Channel::ToHost, &message) {
                        agent.machine.handle_message(self.now, 0, message);
                    }
                }
            }
            Action::Append { position, item, .. } => {
                let landed = position == self.ledger.len() as u64;
                self.ledger.extend(landed.then_some(item));
                self.coordinator.handle_appended(self.now, landed);
            }
            Action::Read { from } => {
                let first = from.min(self.ledger.len() as u64);
                let items = self.ledger[first as usize..].iter().map(|item| self.mangler.pass(Channel::Saved, item));
                // The shell stops at an item that it can't decode.
                if let Some(items) = items.collect() {
                    self.coordinator.handle_page(self.now, Page { first, items, pulse: 0 });
                }
            }
            _ => {}
        }
    }
}

/// A lone worker has nobody to contradict it, so what it submits gets as far as the sum.
const FLEETS: [&[u32]; 2] = [&[1], &[2, 1]];

/// Every message of each fleet's job when nothing is edited.
static SOUND: LazyLock<[Traffic; 2]> = LazyLock::new(|| {
    FLEETS.map(|crews| {
        let job = Job::run(crews, Mangler::default());
        let record = job.coordinator.record();
        assert!(record.finished && record.committed == LAST_STEP && record.term.0 > 1, "the job is broken: {record:?}");
        job.mangler.seen
    })
});

pub fn attack(channel: Channel, input: &[u8]) {
    let Some((fleet, edits)) = input.split_first() else { return };
    let fleet = usize::from(fleet % 4 != 0);
    let messages = SOUND[fleet].iter().filter(|(of, _)| *of == channel).count();
    let aim = |mut edit: Edit| {
        edit.whom %= messages;
        edit
    };
    let edits = Edit::all(edits).map(aim).collect();
    Job::run(FLEETS[fleet], Mangler { channel: Some(channel), edits, ..Mangler::default() });
}

pub fn traffic() -> Vec<Vec<u8>> {
    let distinct: BTreeSet<_> = SOUND[1].iter().map(|(_, bytes)| bytes.clone()).collect();
    distinct.into_iter().collect()
}
