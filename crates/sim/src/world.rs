//! What all processes share: the clock and its events, chance, the machines, and the oracle that watches them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use instep_protocol::{JobId, Time};

use crate::bad_version::BadVersion;
use crate::copy_time::CopyTime;
use crate::dice::{Dice, Streams};
use crate::finishing::Finishing;
use crate::ledger::{Call, Ledger, LedgerId};
use crate::lines::Lines;
use crate::nemesis::Sequel;
use crate::net::Net;
use crate::operator::Operator;
use crate::oracle::{LeaderKnowledge, Oracle};
use crate::processor::Processor;
use crate::scenario::{Mix, Scenario};
use crate::storage::{Put, Storage, StoreCall, StoreId};
use crate::worker::{Arena, Watching};
use crate::{Tally, Violation, agent, control, worker};

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verbosity {
    Silent,
    /// Faults, the leader's notes, the ledger's entries, and what happens to workers.
    Story,
    Messages,
}

macro_rules! trace {
    ($world:expr, $level:ident, $($text:tt)*) => {
        if $world.verbosity >= $crate::Verbosity::$level {
            println!("{:9.4} {}", $world.now.as_secs_f64(), format_args!($($text)*));
        }
    };
}
pub(crate) use trace;

/// Processes are numbered as they start, each kind by itself, and no number is used again.
pub type Pid = usize;

pub enum Event {
    Agent(Pid, agent::Input),
    Worker(Pid, worker::Input),
    Control(Pid, control::Input),
    /// An event of a starved process has had its turn.
    Dequeued(Box<Event>),
    Ledger(Call),
    Store(Box<StoreCall>),
    /// A put takes effect although its host was told that it failed.
    LatePut(Box<Put>),
    /// Start an agent on this machine, a coordinator in this seat, or a worker of this agent.
    Boot(usize),
    Seat(usize),
    Launch(Pid),
    Nemesis {
        recurring: bool,
    },
    Sequel(Sequel),
    Inspect,
    /// A message that nobody reads.
    Nothing,
}

/// A machine, or a coordinator's seat.
#[derive(Clone, Copy, Debug, Default)]
pub struct Node {
    pub process: Option<Pid>,
    pub paused_until: Time,
    pub processor: Processor,
    /// When its process last started, or the last fault that touched this machine ends.
    pub troubled_until: Time,
    /// Until then, no piece that it fetches for a copy arrives, although its probes pass. Only scripts set this.
    pub copies_lost_until: Time,
    /// Its process is started with a mistake in its settings.
    pub mistake: Option<StoreMistake>,
}

impl Node {
    /// Its process ends, and any pause with it.
    pub fn end(&mut self) -> Option<Pid> {
        self.paused_until = Time::ZERO;
        self.process.take()
    }
}

#[derive(Clone, Copy, Debug)]
pub enum StoreMistake {
    /// A coordinator has this `--store`, whatever the job's is.
    Flag(Option<StoreId>),
    /// A host sees another store under the job's URL.
    Unshared,
}

pub struct World {
    pub now: Time,
    /// The stream of the processes and their users.
    pub rng: Dice,
    pub dice: Streams,
    /// See [`crate::script::Setup::steady`].
    pub is_steady: bool,
    pub verbosity: Verbosity,
    pub scenario: Scenario,
    pub finishing: Finishing,
    pub watching: Watching,
    queue: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Vec<Option<Event>>,
    vacant: Vec<usize>,
    scheduled: u64,

    /// The fleet's, and then the stray run's.
    pub machines: Vec<Node>,
    /// The fleet's, then that of a rival with a ledger of its own, and then the stray run's.
    pub seats: Vec<Node>,
    /// What has reached each coordinator process.
    pub knowledge: Vec<LeaderKnowledge>,
    /// Each agent's machine.
    pub homes: Vec<usize>,
    /// Each worker's shared memory.
    pub arenas: Vec<Arena>,
    pub net: Net,
    /// By machine. Only scripts set this.
    pub noise: Vec<crate::noise::Noise>,
    pub lines: Lines,
    pub copy_time: CopyTime,
    pub ledgers: [Ledger; 3],
    pub storage: Storage,
    /// A worker steps aside only at the end of a step, which may be long after the fault that told it to.
    pub aside_until: Time,
    /// The furthest step after which a worker has left in the middle of its loop, without a notice.
    pub left_loop_after: Option<instep_protocol::Step>,
    /// When a put that a store had failed last became its newest record. The store's fault lasts until then.
    pub late_record_at: Time,
    /// When a stray copy of a claim last landed in a ledger, and so deposed a leader. The ledger's fault lasts until then.
    pub late_claim_at: Time,
    /// When a stray copy of a pulse last landed in a ledger. A standby must take it for a live leader's.
    pub late_pulse_at: Time,
    /// When a host last fetched something, or a worker last started, replayed a step, or may be taken to be loading.
    pub learning_until: Time,
    /// When the last fault ends that may keep sound machines from reaching the leader.
    pub unsettled_until: Time,
    /// Workers whose loops have ended wait to be released however long that takes. Only scripts set this.
    pub are_rests_endless: bool,

    /// The job that was last created.
    pub job: Option<JobId>,
    pub job_created: Time,
    pub operator: Operator,
    pub steering: crate::steering::Steering,
    pub bad_version: Option<BadVersion>,

    pub oracle: Oracle,
    pub violation: Option<Violation>,
    pub tally: Tally,
    /// What the coordinators and agents have logged.
    pub logs: Vec<String>,
}

impl World {
    pub fn new(seed: u64, mix: &Mix, verbosity: Verbosity) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut scenario = Scenario::draw(&mut rng, mix);
        mix.apply(&mut scenario);
        let mut finishing = Finishing::draw(seed);
        if mix.always_has(crate::Rarity::Overtaking) {
            finishing.let_steps_overtake();
        }
        if mix.always_has(crate::Rarity::SaveEvery) {
            finishing.let_steps_go_unlogged();
        }
        let bad_version = mix.always_has(crate::Rarity::BadVersion).then(|| BadVersion::draw(&mut rng, &mut scenario));
        Self { bad_version, ..Self::with(scenario, finishing, Watching::draw(seed), Dice::new(rng, false), verbosity) }
    }

    pub fn with(
        scenario: Scenario,
        finishing: Finishing,
        watching: Watching,
        mut rng: Dice,
        verbosity: Verbosity,
    ) -> Self {
        let (machines, seats) = (scenario.crews.len() + 1, scenario.coordinators + 2);
        let mut storage = Storage::new(machines);
        let operator = Operator::new(scenario.store.then(|| storage.add_store()));
        let net = Net::new(machines, seats);
        Self {
            now: Time::ZERO,
            dice: Streams::new(&mut rng, machines, net.ledger() + 1),
            is_steady: rng.is_steady(),
            rng,
            verbosity,
            finishing,
            watching,
            queue: BinaryHeap::new(),
            events: Vec::new(),
            vacant: Vec::new(),
            scheduled: 0,
            machines: vec![Node::default(); machines],
            seats: vec![Node::default(); seats],
            homes: Vec::new(),
            arenas: Vec::new(),
            net,
            noise: Vec::new(),
            lines: Lines::default(),
            knowledge: Vec::new(),
            ledgers: Default::default(),
            storage,
            aside_until: Time::ZERO,
            left_loop_after: None,
            late_record_at: Time::ZERO,
            late_claim_at: Time::ZERO,
            late_pulse_at: Time::ZERO,
            learning_until: Time::ZERO,
            copy_time: CopyTime::default(),
            unsettled_until: Time::ZERO,
            are_rests_endless: false,
            job: None,
            job_created: Time::ZERO,
            operator,
            bad_version: None,
            steering: Default::default(),
            oracle: Oracle::new(&scenario),
            violation: None,
            tally: Tally::default(),
            logs: Vec::new(),
            scenario,
        }
    }

    /// The machines that belong to the job.
    pub fn fleet(&self) -> Range<usize> {
        0..self.scenario.crews.len()
    }

    /// The seats of the coordinators that belong to the job.
    pub fn fleet_seats(&self) -> Range<usize> {
        0..self.scenario.coordinators
    }

    pub fn rival_seat(&self) -> usize {
        self.scenario.coordinators
    }

    pub fn stray_seat(&self) -> usize {
        self.scenario.coordinators + 1
    }

    pub fn stray_machine(&self) -> usize {
        self.scenario.crews.len()
    }

    /// The seat of the coordinator that runs inside this machine's agent, if any does.
    pub fn embedded_seat(&self, machine: usize) -> Option<usize> {
        if machine == self.stray_machine() { Some(self.stray_seat()) } else { self.scenario.embedded.then_some(0) }
    }

    pub fn ledger_of(&self, seat: usize) -> LedgerId {
        LedgerId((seat + 1).saturating_sub(self.scenario.coordinators))
    }

    /// Events of the same moment happen in the order in which they were scheduled.
    pub fn at(&mut self, time: Time, event: Event) {
        self.enqueue(Time::from_micros((time.as_nanos() as u64).div_ceil(1_000)), event);
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    pub fn within(&mut self, longest: Duration, event: Event) {
        let delay = self.up_to(longest);
        self.after(delay, event);
    }

    /// The same for the beginning or the end of a fault.
    pub fn fault_within(&mut self, longest: Duration, event: Event) {
        let delay = self.dice.faults.up_to(longest);
        self.after(delay, event);
    }

    /// Keeps an event for a paused process. On waking, it reads each source in order but the sources in any order,
    /// within the microsecond that no other event can fall in.
    pub fn hold(&mut self, until: Time, source: usize, event: Event) {
        let skew = Rng::with_seed(until.as_micros() as u64 + source as u64).u64(1..1_000);
        self.enqueue(until + Duration::from_nanos(skew), event);
    }

    fn enqueue(&mut self, time: Time, event: Event) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.scheduled += 1;
        self.queue.push(Reverse((time, self.scheduled, place)));
    }

    pub fn next_event(&mut self) -> Option<Event> {
        let Reverse((time, _, place)) = self.queue.pop()?;
        self.now = time;
        self.vacant.push(place);
        self.events[place].take()
    }

    /// Whether a request to the ledger or to a store is on its way, and will take effect before this time.
    pub fn has_requests_before(&self, limit: Time) -> bool {
        let due = self.queue.iter().filter(|Reverse((time, ..))| *time < limit);
        due.map(|Reverse((_, _, place))| &self.events[*place])
            .any(|event| matches!(event, Some(Event::Ledger(_) | Event::Store(_) | Event::LatePut(_))))
    }

    /// Gives every waiting event another time.
    pub fn reschedule(&mut self, new_time: impl Fn(Time) -> Time) {
        let events = self.queue.drain().map(|Reverse((time, order, place))| Reverse((new_time(time), order, place)));
        self.queue = events.collect();
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        self.rng.up_to(longest)
    }

    pub fn about(&mut self, typical: Duration) -> Duration {
        self.rng.about(typical)
    }

    pub fn one_in(&mut self, n: u32) -> bool {
        self.rng.one_in(n)
    }

    /// Now and then, brings on a fault at a delicate moment that chance alone would seldom hit.
    pub fn tempt_fate(&mut self, one_in: u32) {
        if self.scenario.ambushes && self.dice.ambushes.one_in(one_in) {
            let delay = self.dice.ambushes.up_to(4 * self.scenario.latency);
            self.after(delay, Event::Nemesis { recurring: false });
        }
    }

    /// The job's last step has been applied, or an operator has stopped it.
    pub fn is_over(&self) -> bool {
        self.operator.has_stopped
            || self.scenario.until == Some(self.oracle.applied())
            || self.scenario.pace.limit == Some(self.oracle.samples())
    }

    pub fn count(&mut self, what: &'static str) {
        self.tally.add(what, 1);
    }

    /// The first violation ends the run.
    pub fn check(&mut self, judged: Result<(), Violation>) {
        self.violation = self.violation.take().or(judged.err());
    }
}
