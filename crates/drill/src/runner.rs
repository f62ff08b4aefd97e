//! The drill's main loop. It keeps the time, passes the plan's actions to the rig, and records them.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use instep_protocol::status::Status;
use instep_workload::events::{Applied, Event, now_us};
use instep_workload::{Do, During, Target, Workload};

use crate::args::{Args, StandIn};
use crate::cpu::CpuTimes;
use crate::layout::Layout;
use crate::news::News;
use crate::plan::{Action, Agenda, Backlog, Hold, Node, Order, StoreOrder, Turn, applied, shortlist};
use crate::program::Calm;
use crate::progress::Progress;
use crate::recorder::Recorder;
use crate::rig::Rig;
use crate::settle::Vigil;
use crate::status_samples::StatusSamples;
use crate::store::Store;
use crate::waits::{Ended, Waits};
use crate::watch;
use crate::watch::Wish;

const SECOND: Duration = Duration::from_secs(1);
pub const GLANCE: Duration = Duration::from_millis(100);
pub const WHILE_STARTING: Duration = Duration::from_millis(25);
const LEAST_PATIENCE: Duration = Duration::from_secs(15);
const SAMPLE_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Completed,
    /// The drill could not do all that the workload asks.
    Flawed,
    Interrupted,
    NeverStarted,
    /// A worker of a user's program has ended by itself, with an error or without.
    ProgramFailed,
    ProgramFinished,
}

impl Ending {
    pub fn of_program(is_success: bool) -> Self {
        if is_success { Self::ProgramFinished } else { Self::ProgramFailed }
    }
}

/// Time in the schedule. It doesn't follow the wall clock once it is set, so a clock that is stepped moves no fault.
#[derive(Clone, Copy)]
pub struct Clock(Instant, f64);

impl Clock {
    pub fn reading(seconds: f64) -> Self {
        Self(Instant::now(), seconds)
    }

    pub fn now(self) -> f64 {
        self.1 + self.0.elapsed().as_secs_f64()
    }
}

pub struct Runner<'a> {
    pub workload: &'a Workload,
    pub layout: Arc<Layout>,
    pub agenda: Agenda,
    pub rig: Rig,
    /// `None` if the job has no store, or an external one.
    pub store: Option<Store>,
    pub recorder: Recorder,
    pub news: Receiver<News>,
    pub wish: tokio::sync::watch::Sender<Wish>,
    pub progress: Progress,
    /// On many machines it is agreed beforehand. On one, it starts with the first commit.
    pub clock: Option<Clock>,
    pub state: State,
}

#[derive(Default)]
pub struct State {
    backlog: Backlog,
    flawed: bool,
    /// Healthy workers may be spares.
    capped: bool,
    /// Workers in Python may take seconds to start, and some take far longer than others. So the schedule waits for all.
    awaits_fleet: bool,
    /// How long a user's program may take to start. `None` with stand-ins.
    start_timeout: Option<Duration>,
    /// How long it has taken, with the calm steps.
    start_took: Option<Duration>,
    latest: Option<Box<Status>>,
    /// When a status was last recorded.
    recorded: Option<Instant>,
    samples: StatusSamples,
    /// When the store's traffic and the cores' time were last read.
    sampled: Option<(Instant, Option<CpuTimes>)>,
    damaged_at: Option<Instant>,
}

impl State {
    pub fn new(args: &Args) -> Self {
        let start_timeout = (!args.program.is_empty()).then(|| Duration::from_secs(args.start_timeout));
        let awaits_fleet = start_timeout.is_some() || args.stand_in != StandIn::Rust;
        Self { capped: args.caps_workers(), awaits_fleet, start_timeout, ..Self::default() }
    }

    pub fn has_program(&self) -> bool {
        self.start_timeout.is_some()
    }

    /// When an object of the store was last damaged.
    pub fn damaged_at(&self) -> Option<Instant> {
        self.damaged_at
    }
}

impl Runner<'_> {
    pub fn run(mut self) -> Ending {
        self.perform(self.agenda.boot());
        let mut ending = match self.clock.map_or_else(|| self.await_first_commit(), Ok) {
            Ok(clock) => self.play(clock),
            Err(ending) => ending,
        };
        self.recorder.record(self.last_word(ending));
        self.sample();
        for undoing in self.agenda.last_undoings() {
            self.perform(undoing);
        }
        // Workers are given receipts in their next call. Two further steps let all of them have the run's last ones before
        // they are destroyed, or the commit lag would leave those steps out. Other machines would not wait for that.
        let waits = if self.can_resume() && self.layout.place().1 == 1 { 3 } else { 1 };
        let mut is_sound = ending == Ending::Completed;
        for _ in 0..waits {
            if is_sound && self.agenda.could_step() {
                is_sound = self.keep_vigil().unwrap_or_else(|interrupted| {
                    ending = interrupted;
                    false
                });
            }
        }
        let ending = if is_sound && self.can_resume() {
            self.destroy_and_resume()
        } else {
            if !matches!(ending, Ending::NeverStarted | Ending::ProgramFailed) {
                self.wind_down();
            }
            ending
        };
        self.progress.clear();
        ending
    }

    /// When one of many machines is told to stop, the run goes on, and to the others that is a preemption notice.
    fn last_word(&self, ending: Ending) -> Event {
        let (machine, machines) = self.layout.place();
        if ending != Ending::Interrupted || machines == 1 {
            return Event::End;
        }
        let (id, name) = (format!("stopped-{machine}-{}", now_us()), format!("machine {machine}"));
        Event::Fault(Applied { machines: vec![machine], ..applied(id, Do::Notice, Target::Host, name, Vec::new()) })
    }

    /// A time in which anything that isn't stuck has happened, even on a crowded machine.
    pub fn patience(&self) -> Duration {
        if let Some(start_timeout) = self.state.start_timeout {
            return LEAST_PATIENCE + self.state.start_took.unwrap_or(start_timeout);
        }
        let Workload { fleet, model, step, .. } = self.workload;
        let peak: u32 = (0..fleet.hosts).map(|host| fleet.workers_on(host)).sum();
        let bytes = (model.bytes + model.state_bytes()) as f64 * f64::from(peak) / f64::from(self.layout.place().1);
        LEAST_PATIENCE + Duration::from_secs_f64((step.compute_ms / 100.0 + bytes / 2e8).min(1e6))
    }

    fn await_first_commit(&mut self) -> Result<Clock, Ending> {
        let (began, patience) = (Instant::now(), self.state.start_timeout.unwrap_or(4 * self.patience()));
        let mut calm = self.state.has_program().then(Calm::default);
        self.ask_every(WHILE_STARTING, true);
        let why = loop {
            match self.news.recv_timeout(patience.saturating_sub(began.elapsed())) {
                Ok(News::Status(leader, status)) if status.committed.0 > 0 && self.has_gathered(&status) => {
                    if calm.as_mut().is_none_or(|calm| calm.is_over(status.agreed)) {
                        self.set_leader(leader);
                        break None;
                    }
                    self.state.latest = Some(status);
                }
                Ok(News::ProgramEnded { is_success }) => return Err(Ending::of_program(is_success)),
                Ok(News::Status(_, status)) => self.state.latest = Some(status),
                Ok(News::Exited(what) | News::Failed(what)) => break Some(what),
                Ok(News::Voting(_)) => {}
                Ok(News::Interrupted) => return Err(Ending::Interrupted),
                Err(_) if self.state.latest.as_ref().is_some_and(|it| it.committed.0 > 0 && self.has_gathered(it)) => {
                    break Some(format!("too few steps had measured its calm pace after {} s", patience.as_secs()));
                }
                Err(_) if self.state.latest.as_ref().is_some_and(|status| status.committed.0 > 0) => {
                    break Some(format!("some workers had not joined after {} s", patience.as_secs()));
                }
                Err(_) => {
                    let reason = self.state.latest.take().map(|status| status.waiting_for.unwrap_or_default());
                    let reason = reason.unwrap_or_else(|| "no leader answered".to_owned());
                    break Some(format!("nothing was committed in {} s: {reason}", patience.as_secs()));
                }
            }
        };
        if let Some(why) = why {
            let has_timed_out = self.state.has_program() && began.elapsed() >= patience;
            let hint = if has_timed_out { "\nhint: if the program needs longer, raise --start-timeout" } else { "" };
            self.fail(format!("the job didn't start: {why}{hint}"));
            return Err(Ending::NeverStarted);
        }
        self.recorder.record(Event::Start);
        self.clock = Some(Clock::reading(0.0));
        self.state.start_took = Some(began.elapsed());
        let what = if calm.is_some() { "the calm pace is measured" } else { "first commit" };
        self.progress.tell(Some(0.0), &format!("{what}, after {:.1} s", began.elapsed().as_secs_f64()));
        Ok(Clock::reading(0.0))
    }

    fn has_gathered(&self, status: &Status) -> bool {
        let spares = if self.state.capped { status.learners.len() } else { 0 };
        !self.state.awaits_fleet || status.members.len() + spares >= self.agenda.healthy_workers().len()
    }

    fn play(&mut self, mut clock: Clock) -> Ending {
        let (mut moments, mut members) = (Vec::new(), None);
        let mut waits = Waits::new(&self.workload.waits, self.workload.duration_s);
        loop {
            // What fell due before the end is applied, however late this thread was woken.
            let now = waits.time(clock.now()).min(self.workload.duration_s);
            self.advance(now, &std::mem::take(&mut moments));
            if let Some(Ended { at_s, error }) = waits.poll(clock.now(), members.take()) {
                error.into_iter().for_each(|message| self.fail(message));
                clock = Clock::reading(at_s);
                self.clock = Some(clock);
            }
            if now == self.workload.duration_s {
                break;
            }
            if self.layout.is_nearly_full() {
                let data = self.layout.data.display();
                self.fail(format!("stopped early: the disk of {data} is nearly full; choose another with --data"));
                return Ending::Flawed;
            }
            if now >= 0.0 && self.state.sampled.is_none_or(|(at, _)| at.elapsed() >= SAMPLE_EVERY) {
                self.sample();
            }
            self.watch_as_needed(now);
            let next = self.agenda.next_due(now).unwrap_or(f64::MAX).min(self.workload.duration_s);
            let wait = Duration::from_secs_f64((next - waits.time(clock.now())).clamp(0.0, GLANCE.as_secs_f64()));
            match self.news.recv_timeout(wait) {
                Ok(News::Status(leader, status)) => {
                    moments = watch::moments(&status);
                    members = Some(status.members.len());
                    self.observe(leader, status, waits.time(clock.now()));
                }
                Ok(News::Voting(control)) => self.agenda.saw_voting(control),
                Ok(News::Exited(what)) => self.progress.warn(Some(now), &what),
                Ok(News::ProgramEnded { is_success }) => return Ending::of_program(is_success),
                Ok(News::Failed(why)) => {
                    self.state.flawed = true;
                    self.progress.warn(Some(now), &format!("error: {why}"));
                }
                Ok(News::Interrupted) => return Ending::Interrupted,
                Err(_) => {}
            }
        }
        self.account_for_held_faults();
        if self.state.flawed { Ending::Flawed } else { Ending::Completed }
    }

    fn advance(&mut self, now: f64, moments: &[During]) {
        while let Some(outcome) = self.agenda.poll(now, moments) {
            match outcome {
                Ok(mut action) => {
                    // Every machine enforces a cut. Other faults elsewhere are no reason to watch for their moment.
                    let concerns_us =
                        |(node, order): &(Node, Order)| self.layout.is_here(*node) || matches!(order, Order::Reach(_));
                    if !action.orders.iter().any(concerns_us) {
                        action.hold = Hold::Nothing;
                    }
                    self.state.backlog.push(action);
                }
                Err(message) => self.recorder.record(Event::Error { message }),
            }
            self.release(now, moments);
        }
        self.release(now, moments);
    }

    fn release(&mut self, now: f64, moments: &[During]) {
        while let Some(action) = self.state.backlog.pop(now, moments) {
            self.perform(action);
        }
    }

    fn perform(&mut self, action: Action) {
        let (t_us, machine) = (now_us(), self.layout.place().0);
        let here = |node: &Node| self.layout.is_here(*node);
        let mut events: Vec<Event> = Vec::new();
        for (node, order) in action.orders.iter().filter(|(node, _)| here(node)) {
            if let Order::Launch { label, .. } = order {
                events.push(Event::Due { label: label.clone(), host: node.to_string(), machine });
            }
        }
        action.events.into_iter().filter(|(node, _)| here(node)).for_each(|(_, event)| merge(&mut events, event));
        if let Err(error) = self.rig.carry_out(action.orders) {
            events.push(Event::Error { message: format!("{} failed: {error}", action.headline) });
        }
        if !action.headline.is_empty() && !events.is_empty() {
            self.progress.tell(self.clock.map(Clock::now), &action.headline);
        }
        events.extend(action.store.and_then(|order| self.harm_store(order)));
        events.into_iter().for_each(|event| self.recorder.record_at(t_us, event));
    }

    /// A workload with such faults is refused unless the store is the drill's own.
    fn harm_store(&mut self, order: StoreOrder) -> Option<Event> {
        let store = self.store.as_ref()?;
        let fault = |turn: Turn, kind, names| {
            Event::Fault(Applied { names, ..applied(turn.to_string(), kind, Target::Store, String::new(), Vec::new()) })
        };
        let (event, headline) = match order {
            StoreOrder::BeginOutage(turn) => {
                store.set_outage(true);
                (fault(turn, Do::Outage, Vec::new()), "outage store".to_owned())
            }
            StoreOrder::EndOutage(turn) => {
                store.set_outage(false);
                (Event::Undo { id: turn.to_string() }, "outage store is over".to_owned())
            }
            StoreOrder::Damage(turn, amount, random) => match store.damage(amount, random) {
                Ok(names) => {
                    self.state.damaged_at = Some(Instant::now());
                    let headline = format!("damage store: {}", shortlist(&names));
                    (fault(turn, Do::Damage, names), headline)
                }
                Err(error) => {
                    let message = format!("`fault[{}]` (damage store) can't be applied: {error}", turn.rule);
                    return Some(Event::Error { message });
                }
            },
        };
        self.progress.tell(self.clock.map(Clock::now), &headline);
        Some(event)
    }

    /// Records what the store has served and what the hypervisor has taken since the last call. The first only starts
    /// the count.
    fn sample(&mut self) {
        let (traffic, cpu) = (self.store.as_ref().map(Store::take_traffic), CpuTimes::read());
        let Some((_, earlier)) = self.state.sampled.replace((Instant::now(), cpu)) else { return };
        let cpu = cpu.zip(earlier).map(|(now, earlier)| now.since(earlier, self.layout.place().0));
        traffic.map(Event::Store).into_iter().chain(cpu).for_each(|event| self.recorder.record(event));
    }

    fn set_leader(&mut self, leader: u32) {
        if let Err(error) = self.rig.set_leader(leader) {
            self.fail(format!("a `cut_control` could not follow the leader: {error}"));
        }
    }

    /// Statuses cost the leader time, so they are asked for no more often than a fault needs them, and on many machines
    /// routinely only by the one that the leader is on.
    fn watch_as_needed(&self, now: f64) {
        let awaited = self.agenda.awaited(now).chain(self.state.backlog.held().map(|(_, during)| during));
        let urgent = awaited.map(watch::period).chain(self.agenda.needs_leader(now).then_some(GLANCE)).min();
        self.ask_every(urgent.unwrap_or(SECOND), urgent.is_some());
    }

    pub fn ask_every(&self, every: Duration, anywhere: bool) {
        let controls = self.agenda.healthy_controls().into_iter();
        let controls = controls.filter(|&index| anywhere || self.layout.is_here(Node::Control(index)));
        let controls = controls.map(|index| (index, self.layout.address(Node::Control(index)).to_string())).collect();
        let wish = Wish { controls, every };
        self.wish.send_if_modified(|old| std::mem::replace(old, wish.clone()) != wish);
    }

    fn observe(&mut self, leader: u32, status: Box<Status>, now: f64) {
        // The answer may have been on its way when that machine was hit.
        if self.agenda.healthy_controls().contains(&leader) {
            self.agenda.saw_leader(leader, now);
        }
        self.set_leader(leader);
        self.progress.show(now, self.workload.duration_s, &status);
        let recent = self.state.recorded.is_some_and(|at| at.elapsed() < SECOND - GLANCE);
        if self.layout.is_here(Node::Control(leader)) && !recent {
            self.record_status(&status);
        }
    }

    fn record_status(&mut self, status: &Status) {
        self.recorder.record(Event::Status(self.state.samples.take(status, now_us())));
        self.state.recorded = Some(Instant::now());
    }

    fn account_for_held_faults(&mut self) {
        for overdue in self.agenda.overdue(self.workload.duration_s, &self.state.backlog) {
            match overdue {
                Ok(overtaken) => self.progress.warn(None, &overtaken),
                Err(message) => self.fail(message),
            }
        }
    }

    pub fn fail(&mut self, message: String) {
        self.state.flawed = true;
        self.progress.warn(None, &format!("error: {message}"));
        self.recorder.record(Event::Error { message });
    }

    /// Returns whether the job was seen to be sound.
    fn keep_vigil(&mut self) -> Result<bool, Ending> {
        let (began, among_others) = (Instant::now(), self.layout.place().1 > 1);
        let crews = if self.state.capped { Default::default() } else { self.agenda.healthy_crews() };
        let mut vigil = Vigil::new(crews, among_others);
        self.ask_every(if among_others { 2 * GLANCE } else { WHILE_STARTING }, true);
        while !vigil.is_over() {
            if began.elapsed() > vigil.limit(self.workload, self.patience()) {
                self.recorder.record(Event::StoodStill);
                return Ok(false);
            }
            match self.news.recv_timeout(GLANCE) {
                Ok(News::Status(_, status)) => {
                    vigil.observe(&status);
                    // The record would otherwise lack the epochs of the last second or two. Other machines may be leaving by now.
                    if vigil.is_over() && !among_others {
                        self.record_status(&status);
                    }
                }
                Ok(News::Interrupted) => {
                    // The checker faults only a long wait, so it would pass a job that has just hung.
                    if !among_others {
                        self.fail("interrupted before the job was seen to go on after the last fault".into());
                    }
                    return Err(Ending::Interrupted);
                }
                Ok(News::ProgramEnded { .. }) => return Ok(false),
                _ => {}
            }
        }
        Ok(true)
    }

    /// Lets workers leave and close their histories, which tells the checker that none of them had hung.
    pub fn wind_down(&mut self) {
        self.recorder.record(Event::Stopping);
        self.progress.tell(self.clock.map(Clock::now), "stopping");
        let can_step = 2 * self.agenda.live_controls() > self.workload.fleet.coordinators as usize;
        let deadline = Instant::now() + if can_step { self.patience() } else { SECOND };
        if let Err(error) = self.rig.dismiss_hosts(deadline) {
            self.progress.warn(None, &format!("a cut could not be healed: {error}"));
        }
        self.await_departures(deadline);
    }

    /// Waits until the hosts here are gone. Hosts on other machines need the coordinators here until they have left too.
    pub fn await_departures(&mut self, deadline: Instant) {
        let serves = |index| self.layout.is_here(Node::Control(index));
        let mut needed = self.layout.place().1 > 1 && (0..self.workload.fleet.coordinators).any(serves);
        self.ask_every(if needed { 2 * GLANCE } else { SECOND }, needed);
        while (needed || !self.rig.hosts_are_gone()) && Instant::now() < deadline {
            match self.news.recv_timeout(WHILE_STARTING) {
                Ok(News::Interrupted) => return,
                Ok(News::Status(_, status)) => needed &= !status.hosts.is_empty(),
                _ => {}
            }
        }
    }
}

/// The plan has a line for each victim, and the record one for each fault.
fn merge(events: &mut Vec<Event>, event: Event) {
    match (events.last_mut(), event) {
        (Some(Event::Fault(last)), Event::Fault(next)) if last.id == next.id => {
            last.names.extend(next.names);
            last.workers.extend(next.workers);
        }
        (Some(last), event) if *last == event => {}
        (_, event) => events.push(event),
    }
}
