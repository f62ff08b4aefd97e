//! A coordinator process: the real machine in a model of its shell.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use instep_protocol::commit::CommitRecord;
use instep_protocol::commit::StoreChange;
use instep_protocol::coordinator::{Action, Config, Coordinator, Page, StoreAnswer, StoreRequest, TICK, Uptime};
use instep_protocol::delegation::{Dispatch, Dispatcher};
use instep_protocol::job_state::{Body, Item};
use instep_protocol::message::{Answer, Command, Decision, Hello, ToHost, ToLeader};
use instep_protocol::{HostId, Time, encode};

use crate::ledger::{Call, Request};
use crate::oracle::{Authority, HostKnowledge, LeaderKnowledge, broken_as};
use crate::storage::{StoreCall, StoreId, is_fence};
use crate::world::{Event, Pid, StoreMistake, World, ms, trace};
use crate::{Harm, Promise};

pub enum Packet {
    Hello(Hello),
    Message(ToLeader),
    /// The answer to an inquiry, and for the oracle what the host really knew.
    Inventory(ToLeader, Box<HostKnowledge>),
    Closed,
}

pub enum Input {
    /// With the time for which it has waited behind other events.
    Tick {
        waited: Time,
    },
    Link(usize, Packet),
    Appended(bool),
    Page(Page),
    Uptime(Uptime),
    Store(u64, StoreAnswer),
    Command(Command),
    /// One whose answer is heard.
    Steer(Command),
    /// With the time at which the operator made it.
    Decide(Decision, Time),
}

impl Input {
    pub fn source(&self) -> usize {
        match self {
            Self::Tick { .. } => 0,
            Self::Appended(_) => 1,
            Self::Page(_) | Self::Uptime(_) => 2,
            Self::Store(..) => 3,
            Self::Command(_) | Self::Steer(_) | Self::Decide(..) => 4,
            Self::Link(connection, _) => 5 + connection,
        }
    }
}

pub struct Control {
    pub pid: Pid,
    pub seat: usize,
    pub machine: Coordinator,
    /// Its `--store`, or the one that it has since led the job to.
    pub store: Option<StoreId>,
    /// Where a closing record of this process sends the job. The process may have taken that for its `--store`.
    moving_to: Option<Option<StoreId>>,
    links: BTreeMap<HostId, usize>,
    pub dispatcher: Dispatcher,
    /// For how long its clock has stood still, as that of a suspended machine does.
    pub clock_lag: Time,
}

impl Control {
    pub fn start(world: &mut World, pid: Pid, seat: usize) -> Self {
        let ledger = world.ledger_of(seat);
        let store = match world.seats[seat].mistake {
            Some(StoreMistake::Flag(store)) => store,
            _ => world.operator.store,
        };
        let is_stray = seat == world.stray_seat();
        let forgets_save_flag = world.scenario.forgets_save_flag && world.one_in(4);
        let scenario = &world.scenario;
        let keep = scenario.keep.filter(|_| scenario.has_keep_flags);
        let machine = Coordinator::new(Config {
            address: format!("c{seat}:1"),
            limits: Some(if is_stray { Default::default() } else { scenario.limits }),
            copies: scenario.copies,
            store: store.map(StoreId::url),
            save: if forgets_save_flag { Default::default() } else { scenario.save },
            keep_every: keep.map(|policy| policy.every),
            keep_last: keep.map(|policy| policy.last),
            takeover_wait: scenario.takeover_wait,
            shared_ledger: world.is_shared(ledger),
            embedded: scenario.embedded || is_stray,
            seed: world.rng.u64(..),
            ..Config::default()
        });
        world.knowledge.push(LeaderKnowledge {
            ledger,
            started: world.now,
            claimed: world.now,
            saves_every: !forgets_save_flag
                && matches!(world.scenario.save, instep_protocol::coordinator::SaveMode::Every(_)),
            heard: BTreeMap::new(),
            heard_at_fence: BTreeMap::new(),
            judged_fence: None,
            read: Vec::new(),
            read_as_standby: None,
            newest_object: None,
            listed: None,
            listed_at_fence: None,
            stored_job_at_fence: None,
            ledgers_job_at_claim: None,
            agreed_at_claim: Default::default(),
            ledgers_job_at_fence: None,
            newest_attempt: 0,
            remembered: None,
            accepted: None,
        });
        world.within(TICK, Event::Control(pid, Input::Tick { waited: Time::ZERO }));
        let dispatcher = Dispatcher::new(world.scenario.grouping, (pid as u64) << 32);
        Self { pid, seat, machine, dispatcher, store, moving_to: None, links: BTreeMap::new(), clock_lag: Time::ZERO }
    }

    pub fn may_use_other_store(&self, store: Option<StoreId>) -> bool {
        self.store != store || self.moving_to.is_some_and(|new| new != store)
    }

    pub fn handle(&mut self, world: &mut World, input: Input) {
        let now = world.now - self.clock_lag;
        match input {
            Input::Tick { waited } => {
                self.machine.handle_backlog(waited);
                self.machine.tick_dispatcher(now, &mut self.dispatcher);
                self.perform_all(world);
                self.machine.handle_tick(now);
                // A standby has little to do, and ticks are most of a run's cost.
                let period = if self.machine.is_leader() { self.machine.tick_every() } else { 4 * TICK };
                world.after(period, Event::Control(self.pid, Input::Tick { waited: Time::ZERO }));
            }
            Input::Link(connection, packet) => self.receive(world, connection, packet),
            Input::Appended(landed) => self.machine.handle_appended(now, landed),
            Input::Page(page) => self.machine.handle_page(now, page),
            Input::Uptime(uptime) => self.machine.handle_uptime(now, uptime),
            Input::Store(id, answer) => {
                trace!(world, Messages, "c{} <- store: {id} {answer:?}", self.seat);
                if let StoreAnswer::Record(record) = &answer
                    && self.machine.record().recovering
                {
                    let read = &mut world.knowledge[self.pid].read;
                    if read.last().is_none_or(|last| last.id != record.id) {
                        read.push(record.clone());
                    }
                }
                if let StoreAnswer::Record(record) = &answer
                    && !self.machine.is_leader()
                {
                    world.knowledge[self.pid].read_as_standby = Some((world.now, record.clone()));
                }
                if let StoreAnswer::Records(numbers) = &answer {
                    world.knowledge[self.pid].listed = numbers.last().copied();
                }
                if let StoreAnswer::Objects(objects) = &answer {
                    let newest = &mut world.knowledge[self.pid].newest_object;
                    *newest = objects.keys().map(|object| object.step).max().max(*newest);
                }
                self.machine.handle_store(now, id, answer);
            }
            Input::Command(command) => {
                if let Command::Evict(whom) = &command {
                    world.oracle.notices.give(world.now, whom);
                }
                self.machine.handle_command(now, command);
            }
            Input::Steer(command) => {
                let answer = self.machine.handle_command(now, command.clone());
                world.hear_steering_answer(&command, answer, self.machine.record().agreed);
            }
            Input::Decide(decision, since) => {
                if decision.accept_data_loss {
                    world.knowledge[self.pid].accepted = Some(since);
                }
                let id = decision.id;
                let answer = self.machine.handle_command(now, Command::Decide(decision));
                if matches!(answer, Answer::Done(_) | Answer::Incomplete(_) | Answer::Refused(_)) {
                    world.knowledge[self.pid].accepted.take_if(|accepted| *accepted == since);
                }
                world.hear_answer(id, answer);
            }
        }
        let (record, LeaderKnowledge { remembered, newest_attempt, .. }) =
            (self.machine.record(), &mut world.knowledge[self.pid]);
        let is_leading = self.machine.is_leader() && !record.recovering;
        if is_leading && !record.commit.is_closing {
            (self.store, self.moving_to) = (StoreId::of(&record.commit), None);
        }
        *newest_attempt = if is_leading { record.attempt.index } else { record.attempt.index.max(*newest_attempt) };
        let is_newer =
            |old: &Arc<CommitRecord>| record.commit.id > old.id || (is_leading && record.commit.id != old.id);
        if record.job.is_some() && remembered.as_ref().is_none_or(is_newer) {
            *remembered = Some(record.commit.clone());
        }
        self.machine.assert_invariants();
        self.perform_all(world);
    }

    fn perform_all(&mut self, world: &mut World) {
        self.perform_actions(world);
        while let Some(dispatch) = self.dispatcher.poll() {
            match dispatch {
                Dispatch::Send(hosts, message) => {
                    for connection in hosts.iter().filter_map(|host| self.links.get(host)) {
                        self.count_message(world);
                        world.send_down(*connection, Some(message.clone()));
                    }
                }
                Dispatch::Disconnect(host) => {
                    world.knowledge[self.pid].heard.entry(host.disk).and_modify(|heard| heard.has_left = true);
                    self.links.remove(&host).into_iter().for_each(|link| world.send_down(link, None))
                }
                Dispatch::Deliver(host, message) => {
                    world.count("messages through delegates");
                    self.machine.handle_message(world.now - self.clock_lag, host, message);
                }
                Dispatch::Rerouted(rerouted) => {
                    world.count("hosts that lost their delegates");
                    self.machine.handle_rerouted(rerouted);
                }
            }
            self.perform_actions(world);
        }
    }

    fn count_message(&self, world: &mut World) {
        world.tally.add("messages of leaders", self.machine.is_leader().into());
    }

    fn perform_actions(&mut self, world: &mut World) {
        while let Some(action) = self.machine.poll() {
            if let Action::Append { item: Item::Entry(entry), .. } = &action
                && let Body::Commit(update) = &entry.body
                && let StoreChange::Move(store) = &update.store
            {
                self.moving_to = Some(store.as_deref().map(StoreId::parse));
            }
            self.perform(world, action);
        }
    }

    fn receive(&mut self, world: &mut World, connection: usize, packet: Packet) {
        let crate::net::Connection { host, reset, .. } = world.net.connections[connection];
        let current = self.links.get(&host) == Some(&connection);
        match packet {
            Packet::Hello(hello) if !reset => {
                if let Some(replaced) = self.links.insert(host, connection) {
                    world.send_down(replaced, None);
                }
                self.dispatcher.handle_linked(host);
                self.machine.handle_hello(world.now - self.clock_lag, hello);
            }
            Packet::Inventory(message, mut knowledge) if current && !reset => {
                if !knowledge.pieces_without_record.is_empty() {
                    let known = world.ledgers[world.knowledge[self.pid].ledger.0].known_origins();
                    let named = knowledge.pieces_without_record.extract_if(.., |key| known.contains(&key.origin));
                    knowledge.pieces_named_by_ledger = named.collect();
                }
                let LeaderKnowledge { heard, newest_attempt, .. } = &mut world.knowledge[self.pid];
                *newest_attempt = knowledge.attempt.max(*newest_attempt);
                // The disk may have had more at an earlier answer.
                let earlier = heard.remove(&host.disk).into_iter().flat_map(|earlier| earlier.records);
                let is_forgotten =
                    |old: &Arc<CommitRecord>| knowledge.records.iter().all(|it| it.job != old.job || it.id < old.id);
                let forgotten: Vec<_> = earlier.filter(is_forgotten).collect();
                knowledge.records.extend(forgotten);
                heard.insert(host.disk, *knowledge);
                self.receive(world, connection, Packet::Message(message));
            }
            Packet::Message(message) if current && !reset => {
                trace!(world, Messages, "c{} <- a{}: {message:?}", self.seat, host.boot);
                self.count_message(world);
                let now = world.now - self.clock_lag;
                match message {
                    ToLeader::Delegation(message) => self.dispatcher.handle_message(now, host, message),
                    message => self.machine.handle_message(now, host, message),
                }
            }
            Packet::Closed if current => {
                self.links.remove(&host);
                world.knowledge[self.pid].heard.entry(host.disk).and_modify(|heard| heard.has_left = true);
                self.dispatcher.handle_unlinked(host);
                self.machine.handle_closed(world.now - self.clock_lag, host);
            }
            _ => {}
        }
    }

    /// Only a coordinator whose ledger or store has another job may turn away a host that has ours.
    fn check_rejection(&self, world: &mut World, hosts: &[HostId], why: &str) {
        let stored = self.store.and_then(|store| world.storage.store(store).contents.newest());
        let job = self.machine.record().job.or(stored.map(|slot| slot.record.job));
        let mut machines = hosts.iter().filter_map(|host| world.machine_of(*host));
        let has_it = machines.any(|machine| job.is_some() && world.storage.disks[machine].contents.job() == job);
        // The store may have had another job when it was read.
        let has_read_another = self.machine.record().job.is_none()
            && world.knowledge[self.pid].read.iter().any(|record| Some(record.job) != job);
        if has_it && !has_read_another {
            world.check(broken_as(
                Promise::Saved,
                Harm::Hang,
                format!("a host that has the job is turned away: {why}"),
            ));
        }
    }

    fn judge_steps_kept(&self, world: &mut World, record: &CommitRecord) {
        if is_fence(record)
            && !world.oracle.records.has_begun(record.ballot())
            && world.knowledge[self.pid].judged_fence.replace(record.id) != Some(record.id)
        {
            let judged = world.judge_steps_kept(self.pid, self.seat, self.machine.record(), record);
            world.check(judged);
        }
    }

    fn perform(&mut self, world: &mut World, action: Action) {
        let (control, seat) = (self.pid, self.seat);
        let call = |world: &mut World, request| {
            world.call_ledger(Call { control, seat, request, stray: false, sent: world.now });
        };
        if let Action::Append { item: Item::Entry(entry), .. } = &action
            && let Some(proposal) = entry.body.proposal()
        {
            world.judge_replacements(self.machine.record(), proposal);
        }
        match action {
            Action::Send(hosts, message) => {
                match &message {
                    ToHost::Committed(_) => world.oracle.commits_in(self.machine.record().commit.ballot()),
                    ToHost::TurnedAway(why) => {
                        self.check_rejection(world, &hosts, why);
                        for host in &hosts {
                            world.knowledge[control].heard.entry(host.disk).and_modify(|heard| heard.has_left = true);
                        }
                    }
                    ToHost::Welcome { .. } | ToHost::Save(_) | ToHost::Order(_) => {
                        world.check_size("a message to a host", encode(&message).len());
                    }
                    _ => {}
                }
                self.dispatcher.send(hosts, message);
            }
            Action::Disconnect(host) => self.dispatcher.disconnect(host),
            Action::Append { position, after, item } => {
                if let Item::Entry(entry) = &item
                    && entry.id() == self.machine.record().head
                {
                    world.count("steps released early");
                    let judged = world.oracle.records.is_released(self.machine.record(), &entry.body);
                    world.check(judged);
                }
                if let Item::Entry(entry) = &item {
                    let judged = world.oracle.unlogged.judge_entry(&entry.body, world.knowledge[control].saves_every);
                    world.check(judged);
                }
                if let Item::Checkpoint(state) = &item {
                    self.judge_steps_kept(world, &state.commit);
                }
                if matches!(&item, Item::Entry(entry) if matches!(entry.body, Body::Term { .. })) {
                    world.knowledge[control].heard.clear();
                    world.knowledge[control].read.clear();
                    world.knowledge[control].read_as_standby.take_if(|(at, _)| world.now >= *at + ms(1_000));
                    world.knowledge[control].claimed = world.now;
                    let ledger = world.knowledge[control].ledger;
                    world.knowledge[control].ledgers_job_at_claim = world.ledgers[ledger.0].state.job;
                    world.knowledge[control].agreed_at_claim = world.ledgers[ledger.0].state.agreed;
                }
                if matches!(&item, Item::Checkpoint(state) if is_fence(&state.commit)) {
                    world.note_fence(control);
                }
                call(world, Request::Append(position, after, Rc::new(item)));
            }
            Action::Read { from } => call(world, Request::Read(from)),
            Action::Pulse { lacks_hosts } => call(world, Request::Pulse { lacks_hosts }),
            Action::ReadUptime => call(world, Request::Uptime),
            Action::Compact { before, kept } => call(world, Request::Compact(before, kept)),
            Action::Store { id, url, request } => {
                trace!(world, Messages, "store <- c{seat}: {id} {request:?}");
                if let StoreRequest::CreateRecord { record, .. } = &request {
                    self.judge_steps_kept(world, record);
                }
                if matches!(&request, StoreRequest::CreateRecord { record, .. } if is_fence(record)) {
                    world.note_fence(control);
                }
                let (job, store, newest) =
                    (self.machine.record().job, StoreId::parse(&url), &self.machine.record().commit);
                let has_basis = matches!(request, StoreRequest::Delete { .. })
                    && !world.oracle.records.is_lost(Authority::Store(store), newest.id);
                let basis = has_basis.then(|| newest.clone());
                world.call_store(StoreCall { control, store, request, job, basis, id: Some(id) });
            }
            Action::Note(note) => {
                trace!(world, Story, "c{seat}: {note}");
                world.logs.push(note.to_string());
            }
        }
    }
}
