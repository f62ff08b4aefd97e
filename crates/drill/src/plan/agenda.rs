//! Turns the schedule into actions as time passes: draws targets, holds faults that must wait, and books undoings.

use std::collections::{BTreeMap, VecDeque};

use instep_workload::{Do, During, Fault, Target, Workload};

use super::leaders::Leaders;
use super::random::Random;
use super::schedule::{Due, Schedule};
use super::voters::{Quorum, Voters};
use super::world::{Victim, World};
use super::{Action, Amount, Backlog, Hold, Node, Order, StoreOrder, Turn};

/// One `[[fault]]` of the workload, under way.
struct Rule {
    fault: Fault,
    turns: VecDeque<Due>,
    /// How far holds have pushed its turns back, so that they keep their gaps and don't pile up.
    lag: f64,
    /// What its next turn has been found waiting for.
    waiting_for: Option<String>,
    /// The longest that one of its turns waited before it was drawn.
    longest_wait: f64,
    /// When each turn was drawn that then went to wait in the [`Backlog`].
    handed_over: BTreeMap<Turn, f64>,
    /// For `same`.
    first_victims: Option<Vec<Victim>>,
}

/// In the order in which things due together happen: an undoing first, since it frees a target.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Undo(Turn),
    Remember(Turn),
    Strike(usize),
    Drift,
}

/// The seconds between two changes of drifting speeds.
const DRIFT_EVERY_S: f64 = 1.0;

enum Draw {
    Ready(Vec<Victim>),
    Wait(&'static str),
    Impossible(String),
}

pub struct Agenda {
    world: World,
    rules: Vec<Rule>,
    chores: Vec<(f64, Chore)>,
    /// Hosts whose disk was copied for an `old_disk` to come. Other faults spare them if they can.
    promised: BTreeMap<Turn, Vec<Victim>>,
    leaders: Leaders,
    voters: Voters,
    /// The outage that the store is in.
    outage: Option<Turn>,
    seed: u64,
    /// Long enough for a `mismatch` to be over.
    few_steps_s: f64,
    /// Other machines follow the same plan, so draws must not depend on what this one happens to see, or when.
    many_machines: bool,
    /// When the latest chore was due.
    clock: f64,
}

impl Rule {
    fn due(&self) -> Option<f64> {
        self.turns.front().map(|due| due.at + self.lag)
    }

    fn hits_control(&self) -> bool {
        matches!(self.fault.target, Target::Leader | Target::Standby)
    }
}

impl Agenda {
    pub fn new(workload: &Workload, many_machines: bool, label_suffix: &str) -> Result<Self, String> {
        let schedule = Schedule::of(workload)?;
        let mut world = World::new(&workload.fleet, schedule.starting_hosts, label_suffix);
        for seat in 0..world.seats.len() {
            world.revive(seat, &mut Action::default());
        }
        let rule = |(fault, turns): (&Fault, _)| Rule {
            fault: fault.clone(),
            turns,
            lag: 0.0,
            waiting_for: None,
            longest_wait: 0.0,
            handed_over: BTreeMap::new(),
            first_victims: None,
        };
        let rules: Vec<_> = workload.faults.iter().zip(schedule.turns).map(rule).collect();
        // A disk from before the first commit is taken to be empty, so it needs no copy.
        let copies = rules.iter().flat_map(|rule| {
            rule.turns.iter().filter_map(|due| Some((due.at - rule.fault.age_s?, Chore::Remember(due.turn))))
        });
        let drift = workload.fleet.drift.map(|_| (DRIFT_EVERY_S, Chore::Drift));
        Ok(Self {
            world,
            chores: copies.filter(|&(at, _)| at >= 0.0).chain(drift).collect(),
            rules,
            promised: BTreeMap::new(),
            leaders: Leaders::default(),
            voters: Voters::new(workload.fleet.coordinators as usize, many_machines),
            outage: None,
            seed: workload.seed,
            few_steps_s: (workload.step.compute_ms * 0.004).max(1.0),
            many_machines,
            clock: 0.0,
        })
    }

    /// Orders that start the fleet as it should be now.
    pub fn boot(&self) -> Action {
        self.world.restore()
    }

    /// Passes over everything due by `now`, for a machine that was down. It can't know who led in that time.
    pub fn skip_to(&mut self, now: f64) -> Vec<Action> {
        for rule in self.rules.iter_mut().filter(|rule| rule.hits_control()) {
            rule.turns.retain(|due| due.at > now);
        }
        std::iter::from_fn(|| self.poll(now, &[])).flatten().collect()
    }

    pub fn saw_leader(&mut self, control: u32, now: f64) {
        self.leaders.saw(control as usize, now);
    }

    pub fn saw_voting(&mut self, control: u32) {
        // The news may have been on its way when that machine was hit again.
        if self.world.seats[control as usize].running {
            self.voters.handle_voting(control as usize);
        }
    }

    pub fn healthy_controls(&self) -> Vec<u32> {
        self.world.healthy(Target::Leader).into_iter().map(|victim| victim.seat as u32).collect()
    }

    /// How many control machines have their processes, even if those are paused or cut off.
    pub fn live_controls(&self) -> usize {
        self.world.places(Target::Leader).iter().filter(|victim| self.world.seats[victim.seat].running).count()
    }

    /// Whether a worker and most control machines are under no fault.
    pub fn could_step(&self) -> bool {
        let most_controls = 2 * self.healthy_controls().len() > self.world.places(Target::Leader).len();
        most_controls && !self.healthy_crews().is_empty()
    }

    /// How many workers are under no fault, by the name of their host.
    pub fn healthy_crews(&self) -> BTreeMap<String, usize> {
        let mut crews = BTreeMap::new();
        for worker in self.world.places(Target::Worker).into_iter().filter(|&it| self.world.counts_as_healthy(it)) {
            *crews.entry(self.world.seats[worker.seat].node.to_string()).or_default() += 1;
        }
        crews
    }

    /// The workers that are under no fault, each with its host.
    pub fn healthy_workers(&self) -> Vec<(Node, String)> {
        let workers = self.world.healthy(Target::Worker).into_iter();
        workers.map(|worker| (self.world.seats[worker.seat].node, self.world.name(worker))).collect()
    }

    /// The faults that have no turn left.
    pub fn idle_faults(&self) -> impl Iterator<Item = usize> {
        (0..self.rules.len()).filter(|&rule| self.rules[rule].turns.is_empty())
    }

    /// When something next falls due, leaving out what is already waiting.
    pub fn next_due(&self, now: f64) -> Option<f64> {
        let times = self.rules.iter().filter_map(Rule::due).chain(self.chores.iter().map(|&(at, _)| at));
        times.filter(|&at| at > now).reduce(f64::min)
    }

    /// Whether a fault needs to know who leads, now or soon.
    pub fn needs_leader(&self, now: f64) -> bool {
        let follows_leader = |fault: &Fault| fault.kind == Do::CutControl;
        let mut soon = self.rules.iter().filter(|rule| rule.due().is_some_and(|due| due < now + 1.5));
        soon.any(|rule| rule.hits_control() || follows_leader(&rule.fault))
            || self.world.blows.values().any(|blow| follows_leader(&blow.fault))
    }

    /// What is undone when the run ends. The job is watched for a while after that, and these faults leave its workers
    /// healthy: a short `cut_control` must not turn into a long one, and nothing could be committed in an outage.
    pub fn last_undoings(&mut self) -> Vec<Action> {
        let is_brief_cut = |fault: &Fault| fault.kind == Do::CutControl && fault.back_after_s.is_some();
        let cuts = self.world.blows.iter().filter(|(_, blow)| is_brief_cut(&blow.fault)).map(|(turn, _)| *turn);
        let turns: Vec<Turn> = cuts.chain(self.outage).collect();
        turns.into_iter().map(|turn| self.undo(turn)).collect()
    }

    /// The moments that faults are being held for.
    pub fn awaited(&self, now: f64) -> impl Iterator<Item = During> {
        let held =
            self.rules.iter().filter(move |rule| !self.many_machines && rule.due().is_some_and(|due| due <= now));
        held.map(|rule| rule.fault.during).filter(|&during| during != During::Any)
    }

    /// The faults that are still waiting when the run ends. Each is an error, unless the end merely overtook it: its
    /// rule has struck before, and it has waited no longer than one gap, or twice as long as an earlier turn had to.
    pub fn overdue(&self, end: f64, backlog: &Backlog) -> Vec<Result<String, String>> {
        let undrawn = self.rules.iter().filter_map(|rule| {
            let (due, what) = (rule.turns.front()?, rule.waiting_for.clone()?);
            Some((due.turn, describe(&rule.fault, due), what, rule.due()?))
        });
        let drawn = backlog.held().map(|(turn, during)| {
            let since = self.rules[turn.rule].handed_over.get(&turn).copied().unwrap_or(0.0);
            (turn, format!("`fault[{}]`", turn.rule), format!("the next {during}"), since)
        });
        let judge = |(turn, fault, what, since): (Turn, String, String, f64)| {
            let rule = &self.rules[turn.rule];
            let waits = rule.handed_over.iter().filter_map(|(&turn, at)| Some(backlog.struck_at(turn)? - at));
            let gap = rule.fault.every_s.map_or(0.0, |[_, most]| most).max(self.few_steps_s);
            let fair = gap.max(2.0 * waits.fold(rule.longest_wait, f64::max));
            let message = format!("at the end, {fault} was still waiting for {what}, after {:.1} s", end - since);
            if turn.nth > 0 && end - since <= fair { Ok(message) } else { Err(message) }
        };
        undrawn.chain(drawn).map(judge).collect()
    }

    /// The next thing to do at `now`, when the job is in the given moments. An error is a fault that can't be applied.
    pub fn poll(&mut self, now: f64, moments: &[During]) -> Option<Result<Action, String>> {
        let strikes =
            self.rules.iter().enumerate().filter_map(|(index, rule)| Some((rule.due()?, Chore::Strike(index))));
        let mut ready: Vec<_> = strikes.chain(self.chores.iter().copied()).filter(|&(at, _)| at <= now).collect();
        ready.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        let (at, chore, outcome) = ready.into_iter().find_map(|(at, chore)| {
            let outcome = match chore {
                Chore::Undo(turn) => Ok(self.undo(turn)),
                Chore::Remember(turn) => Ok(self.remember(turn)),
                Chore::Drift => Ok(self.world.drift_to(at)),
                Chore::Strike(index) => self.strike(index, at, now, moments)?,
            };
            Some((at, chore, outcome))
        })?;
        self.chores.retain(|&(_, other)| other != chore);
        self.chores.extend((chore == Chore::Drift).then_some((at + DRIFT_EVERY_S, chore)));
        self.clock = self.clock.max(at);
        Some(outcome)
    }

    fn undo(&mut self, turn: Turn) -> Action {
        if self.outage.take_if(|outage| *outage == turn).is_some() {
            return Action { store: Some(StoreOrder::EndOutage(turn)), ..Action::default() };
        }
        let fault = &self.rules[turn.rule].fault;
        let was_held = self.many_machines && fault.during != During::Any;
        let hold =
            if was_held { Hold::After(turn, fault.back_after_s.unwrap_or(self.few_steps_s)) } else { Hold::Nothing };
        Action { hold, ..self.world.undo(turn) }
    }

    /// Copies the disks that an `old_disk` will hit. Where that can't be known yet, all that it might.
    fn remember(&mut self, turn: Turn) -> Action {
        let rule = &self.rules[turn.rule];
        let fault = rule.fault.clone();
        let known = match (&rule.first_victims, fault.target) {
            (Some(victims), _) => Draw::Ready(victims.clone()),
            (None, Target::Host) => self.pick(turn, &fault, self.world.healthy(Target::Host)),
            (None, _) => Draw::Wait("a leader"),
        };
        let victims = if let Draw::Ready(victims) = known {
            self.rules[turn.rule].first_victims = fault.same.then(|| victims.clone());
            self.promised.insert(turn, victims.clone());
            victims
        } else {
            self.world.places(fault.target)
        };
        let orders = victims.iter().map(|victim| (self.world.seats[victim.seat].node, Order::Remember(turn)));
        Action { orders: orders.collect(), ..Action::default() }
    }

    /// `None` if the rule's next turn must wait.
    fn strike(&mut self, index: usize, due_at: f64, now: f64, moments: &[During]) -> Option<Result<Action, String>> {
        let rule = &self.rules[index];
        let due = rule.turns.front()?.clone();
        let mut fault = rule.fault.clone();
        if let Some(change) = due.change {
            fault.kind = if change < 0 { Do::Vanish } else { Do::Join };
            (fault.count, fault.same) = (Some(change.unsigned_abs() as u32), false);
        }
        let hold = fault.during != During::Any;
        if hold && !self.many_machines && !moments.contains(&fault.during) {
            self.rules[index].waiting_for = Some(format!("the next {}", fault.during));
            return None;
        }
        let draw = match self.draw(due.turn, &fault, due_at, now) {
            Draw::Ready(victims) => self.spare_etcd(&fault, victims, now),
            other => other,
        };
        let drawn = match draw {
            Draw::Ready(victims) => Ok(victims),
            Draw::Impossible(why) => Err(format!("{} can't be applied: {why}", describe(&fault, &due))),
            Draw::Wait(what) => {
                self.rules[index].waiting_for = Some(what.to_owned());
                return None;
            }
        };
        let rule = &mut self.rules[index];
        let waited = rule.waiting_for.take().is_some() || hold;
        let at = if waited && (!self.many_machines || rule.hits_control()) { now } else { due_at.max(self.clock) };
        rule.lag += at - due_at;
        rule.longest_wait = rule.longest_wait.max(at - due_at);
        if hold && self.many_machines {
            rule.handed_over.insert(due.turn, at);
        }
        rule.turns.pop_front();
        self.promised.remove(&due.turn);
        Some(drawn.map(|victims| self.apply(due.turn, &fault, victims, at)))
    }

    /// An old disk still votes if the others need it, and a machine that never returns only halts the job.
    fn spare_etcd(&self, fault: &Fault, victims: Vec<Victim>, now: f64) -> Draw {
        match self.voters.after(fault, &victims, now) {
            Quorum::KeptLater => Draw::Wait("an etcd member to get its vote back"),
            Quorum::Lost if fault.kind == Do::Vanish && fault.back_after_s.is_some() => Draw::Impossible(
                "etcd would lose its quorum with those disks, so no fresh member could join it".to_owned(),
            ),
            Quorum::Kept | Quorum::Lost => Draw::Ready(victims),
        }
    }

    fn apply(&mut self, turn: Turn, fault: &Fault, victims: Vec<Victim>, at: f64) -> Action {
        if fault.same && fault.kind != Do::Join {
            self.rules[turn.rule].first_victims = Some(victims.clone());
        }
        victims.iter().for_each(|victim| self.leaders.depose(victim.seat));
        self.voters.handle_fault(fault, &victims, at);
        if let Some(after) = fault.back_after_s.or((fault.kind == Do::Mismatch).then_some(self.few_steps_s)) {
            self.chores.push((at + after, Chore::Undo(turn)));
        }
        if fault.target == Target::Store {
            return Action { store: Some(self.strike_store(turn, fault)), ..Action::default() };
        }
        let mut action = self.world.strike(turn, fault, victims);
        if fault.kind == Do::OldDisk {
            let others = self.world.places(fault.target).into_iter().map(|victim| self.world.seats[victim.seat].node);
            action.orders.extend(others.map(|node| (node, Order::Forget(turn))));
        }
        if self.many_machines && fault.during != During::Any {
            action.hold = Hold::Until(turn, fault.during);
        }
        action
    }

    fn strike_store(&mut self, turn: Turn, fault: &Fault) -> StoreOrder {
        if fault.kind == Do::Damage {
            return StoreOrder::Damage(turn, Amount::for_fault(fault), self.random(turn));
        }
        self.outage = Some(turn);
        StoreOrder::BeginOutage(turn)
    }

    fn draw_store(&self) -> Draw {
        match self.outage {
            None => Draw::Ready(Vec::new()),
            Some(turn) if self.rules[turn.rule].fault.back_after_s.is_some() => Draw::Wait("the store to be back"),
            Some(_) => Draw::Impossible("the store is in an outage that never ends".to_owned()),
        }
    }

    fn draw(&mut self, turn: Turn, fault: &Fault, due_at: f64, now: f64) -> Draw {
        let chosen = self.promised.get(&turn).or(self.rules[turn.rule].first_victims.as_ref());
        if let Some(victims) = chosen.filter(|_| !matches!(fault.target, Target::All | Target::Store)) {
            let free = victims.iter().all(|&victim| self.world.is_healthy(victim));
            return if free { Draw::Ready(victims.clone()) } else { Draw::Wait("its target to be back") };
        }
        let mut candidates = self.world.healthy(fault.target);
        let leader = self.leaders.aim(due_at, now, self.many_machines);
        match fault.target {
            Target::Store => self.draw_store(),
            Target::All => Draw::Ready(self.world.places(Target::All)),
            Target::Leader => {
                candidates.retain(|victim| Some(victim.seat) == leader);
                if candidates.is_empty() { Draw::Wait("a leader") } else { Draw::Ready(candidates) }
            }
            // When the leader has just been hit, every control machine that is left is a standby.
            Target::Standby if leader.is_none() && candidates == self.world.places(Target::Standby) => {
                Draw::Wait("a leader")
            }
            Target::Standby => {
                candidates.retain(|victim| Some(victim.seat) != leader);
                self.pick(turn, fault, candidates)
            }
            Target::Host | Target::Worker if fault.kind == Do::Join => self.arrivals(turn, fault, candidates.len()),
            Target::Host | Target::Worker => self.pick(turn, fault, candidates),
        }
    }

    fn pick(&self, turn: Turn, fault: &Fault, mut candidates: Vec<Victim>) -> Draw {
        let ends = if fault.kind == Do::CutLink { 2 } else { 1 };
        let (wanted, found) = (ends * Amount::for_fault(fault).of(candidates.len()), candidates.len());
        if wanted > found {
            if wanted <= self.world.places(fault.target).len() && self.some_may_return() {
                return Draw::Wait("enough targets to be back");
            }
            return Draw::Impossible(format!(
                "it needs {wanted} that are up and under no other fault, and finds {found}"
            ));
        }
        self.random(turn).shuffle(&mut candidates);
        candidates.sort_by_key(|victim| self.promised.values().flatten().any(|promised| promised == victim));
        candidates.truncate(wanted);
        Draw::Ready(candidates)
    }

    /// Makes places for those that join. New workers are spread over healthy hosts.
    fn arrivals(&mut self, turn: Turn, fault: &Fault, present: usize) -> Draw {
        let count = Amount::for_fault(fault).of(present);
        if fault.target == Target::Host {
            return Draw::Ready((0..count).map(|_| self.world.add_host()).collect());
        }
        let mut hosts = self.world.healthy(Target::Host);
        if hosts.is_empty() && self.some_may_return() {
            return Draw::Wait("a host to be back");
        } else if hosts.is_empty() {
            return Draw::Impossible("there is no healthy host for a worker to join on".to_owned());
        }
        self.random(turn).shuffle(&mut hosts);
        Draw::Ready(hosts.iter().cycle().take(count).map(|host| self.world.add_worker(host.seat)).collect())
    }

    /// In a blackout, say, a fault finds no target. That is a reason to wait, and not yet a failure.
    fn some_may_return(&self) -> bool {
        self.chores.iter().any(|(_, chore)| matches!(chore, Chore::Undo(_)))
    }

    fn random(&self, turn: Turn) -> Random {
        Random::new(self.seed, [turn.rule as u64, u64::from(turn.nth)])
    }
}

fn describe(fault: &Fault, due: &Due) -> String {
    format!("`fault[{}]` ({} {}, due at {:.1} s)", due.turn.rule, fault.kind, fault.target, due.at)
}
