//! A real coordinator under coarse time: its clock stands still, except when it waits until a timer makes it act.
//!
//! A wait that ends in nothing is no move at all, so time adds no states of its own.

use std::time::Duration;

use instep_protocol::coordinator::{Action, Config, Coordinator, Page, SaveMode};
use instep_protocol::job_state::{Body, Item};
use instep_protocol::message::{Command, Decision, DecisionKind, Hello, Inquiry, Report, ToHost, ToLeader};
use instep_protocol::{AttemptId, HostId, Time};

use crate::PAIR;
use crate::keyed::{Keyed, Machine};
use crate::ledger::{self, Process};

const TICK: Duration = Duration::from_millis(50);
/// Longer than every timeout that the model's faults start.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
const LONGEST_LIFE: Duration = Duration::from_secs(30);
/// Long enough for a standby to believe in a live leader.
const PULSING: Duration = Duration::from_millis(2_200);

#[derive(Clone, Debug)]
pub struct Control {
    machine: Coordinator,
    now: Time,
    reading: Option<u64>,
    /// The last one that it sent.
    inquiry: Option<Inquiry>,
    /// The last request for a trial read that it sent, and to whom.
    trial_read: Option<(Vec<HostId>, AttemptId)>,
    /// The requests for hashes of a whole result that it has sent, and to whom.
    hash_requests: Vec<(Vec<HostId>, AttemptId)>,
    /// Its last claim, which it reads again while it recovers.
    claim: Option<Page>,
}

#[derive(Hash)]
pub enum Input {
    /// An operator runs `instep init`.
    Init,
    Hello(Hello),
    Closed(HostId),
    Message(HostId, Keyed<ToLeader>),
    Appended(bool),
    /// Time passes, and only these hosts are heard. A leader's reads show nothing new, so it learns that it was deposed
    /// as late as it can: from an append.
    Wait(Vec<HostId>),
    /// As `Wait`, for a standby that sees the ledger stand still. `warm`: it has seen a leader's pulse first.
    Watch {
        heard: Vec<HostId>,
        items: Keyed<Vec<Keyed<Item>>>,
        warm: bool,
    },
}

pub enum Output {
    Send(Vec<HostId>, Keyed<ToHost>),
    Append(u64, Option<u64>, Keyed<Item>),
}

impl Control {
    /// Whether it leads, and nothing but a lost host or an operator can confirm the sole survivor's state.
    pub fn awaits_operator(&self) -> bool {
        self.machine.status().waiting_for.is_some_and(|reason| reason.contains("unverified, run `instep recover`"))
    }

    pub fn new(process: Process, copies: u32, by_snapshots: bool) -> Self {
        let (address, seed) = (format!("control-{}", process % PAIR), process as u64);
        let save = if by_snapshots { SaveMode::Snapshots } else { SaveMode::Log };
        let config = Config { address, copies, save, shared_ledger: true, seed, ..Config::default() };
        Self {
            machine: Coordinator::new(config),
            now: Time::ZERO,
            reading: None,
            inquiry: None,
            trial_read: None,
            hash_requests: Vec::new(),
            claim: None,
        }
    }

    pub fn is_leader(&self) -> bool {
        self.machine.is_leader()
    }

    fn drain(&mut self, is_waiting: bool) -> Vec<Output> {
        let mut outputs = Vec::new();
        while let Some(action) = self.machine.poll() {
            match action {
                // These only explain a wait, or look for a mismatch where there is none.
                Action::Send(_, ToHost::Ping { .. } | ToHost::Holdup(_) | ToHost::Inquire(_)) => {}
                // Nothing is decided by a trace.
                Action::Send(_, ToHost::Trace(_)) => {}
                Action::Send(hosts, message) => {
                    let is_repeated = self.note_request(&hosts, &message);
                    if !(is_repeated && is_waiting) {
                        outputs.push(Output::Send(hosts, Keyed::new(message)));
                    }
                }
                Action::Append { position, after, item } => {
                    if matches!(&item, Item::Entry(entry) if matches!(entry.body, Body::Term { .. })) {
                        self.claim = Some(Page::decode(position, [item.to_saved()], 0).expect("our own item"));
                    }
                    outputs.push(Output::Append(position, after, Keyed::new(item)))
                }
                Action::Read { from } => self.reading = Some(from),
                _ => {}
            }
        }
        outputs
    }

    /// Returns whether this repeats a request. A timer does that for ever, although the wire loses nothing.
    fn note_request(&mut self, hosts: &[HostId], message: &ToHost) -> bool {
        match message {
            ToHost::Inquiry(inquiry) => self.inquiry.replace(inquiry.clone()).as_ref() == Some(inquiry),
            ToHost::TrialRead(attempt) => {
                let request = (hosts.to_vec(), *attempt);
                self.trial_read.replace(request.clone()) == Some(request)
            }
            ToHost::HashResult(attempt) => {
                let request = (hosts.to_vec(), *attempt);
                let is_repeated = self.hash_requests.contains(&request);
                self.hash_requests.extend((!is_repeated).then_some(request));
                is_repeated
            }
            _ => false,
        }
    }

    /// Returns whether there was one.
    fn answer_read(&mut self, items: &[Keyed<Item>], pulse: u64) -> bool {
        let Some(from) = self.reading.take() else { return false };
        self.machine.handle_page(self.now, ledger::page(items, from, pulse));
        true
    }

    fn wait(&mut self, heard: &[HostId], mut each_tick: impl FnMut(&mut Self)) -> Vec<Output> {
        let end = self.now + LONGEST_WAIT;
        assert!(self.now < LONGEST_LIFE, "a timer keeps firing, so the search would have no end");
        // It is dropped unread, and so is a sign of life and nothing else.
        let sign = ToLeader::Report(
            AttemptId::default(),
            Report::Vote { digest: 0, gradients: Vec::new(), has_non_finite: false },
        );
        let mut outputs = Vec::new();
        while outputs.is_empty() && self.now < end {
            self.now += TICK;
            heard.iter().for_each(|host| self.machine.handle_message(self.now, *host, sign.clone()));
            self.machine.handle_tick(self.now);
            each_tick(self);
            outputs = self.drain(true);
        }
        outputs
    }
}

impl Machine for Control {
    type Input = Input;
    type Output = Output;

    fn handle(&mut self, input: Input) -> Vec<Output> {
        match input {
            Input::Init => {
                let init = Decision::new(1, DecisionKind::Init, false);
                self.machine.handle_command(self.now, Command::Decide(init));
            }
            Input::Hello(hello) => self.machine.handle_hello(self.now, hello),
            Input::Closed(host) => self.machine.handle_closed(self.now, host),
            Input::Message(host, message) => self.machine.handle_message(self.now, host, ToLeader::clone(&message)),
            Input::Appended(landed) => self.machine.handle_appended(self.now, landed),
            Input::Wait(heard) => {
                return self.wait(&heard, |control| {
                    if let Some(first) = control.reading.take_if(|_| control.machine.is_leader()) {
                        let claim = control.claim.clone().filter(|claim| claim.first == first);
                        control.machine.handle_page(control.now, claim.unwrap_or(Page { first, ..Page::default() }));
                    }
                });
            }
            Input::Watch { heard, items, warm } => {
                let (mut pulse, pulses_until) = (0, self.now + if warm { PULSING } else { Duration::ZERO });
                return self.wait(&heard, |control| {
                    if control.answer_read(&items, pulse) {
                        pulse += u64::from(control.now < pulses_until);
                    }
                });
            }
        }
        self.drain(false)
    }
}
