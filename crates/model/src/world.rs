//! One state of the cluster, the moves that are open in it, and what each does.

use std::collections::VecDeque;
use std::sync::Arc;

use instep_protocol::host::Link;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::message::{Report, ToHost, ToLeader};
use instep_protocol::{HostId, Step};

use crate::control::{self, Control};
use crate::keyed::{Keyed, Memo};
use crate::ledger::{self, Append, Ledger, Process};
use crate::oracle::{Fact, Oracle};
use crate::scenario::WARM_UP;
use crate::site::{self, DiskWrite, Site};
use crate::{Faults, Flaw, PAIR, Scenario, Sight};

/// Hosts are named by their disk, and coordinators by their place in the hosts' list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    ToHost(Link, usize),
    ToLeader(usize, Link),
    /// A worker submits and calls `commit`.
    Close(usize),
    /// A host has the round's result.
    Exchanged(usize),
    Sync(usize, DiskWrite),
    /// An append reaches the ledger.
    Land(Process),
    /// Its author hears what became of it.
    Answer(Link),
    Wait(Link),
    /// A leader that has stepped down of its own accord claims the office again.
    Reclaim(Link),
    /// After recovery from a blackout, the rest of the job runs in one fixed order.
    Resume,

    Takeover {
        by: Link,
        warm: bool,
    },
    /// A leader waits, and doesn't hear a host that is alive.
    Silence(Link, usize),
    /// A host loses power for good.
    Crash(usize),
    /// A connection breaks with all that is in it, and is made again.
    Reconnect(Link, usize),
    FailWrite(usize, DiskWrite),
    /// Every machine loses power, and the ledger comes back with only so many items.
    Blackout {
        ledger: usize,
    },
}

/// The two directions of a connection. `None` on the way up is its end.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Wire {
    down: VecDeque<Keyed<ToHost>>,
    up: VecDeque<Option<Keyed<ToLeader>>>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    controls: [Keyed<Control>; PAIR],
    /// What the ledger has told each coordinator, and it has yet to hear.
    answers: [Option<bool>; PAIR],
    sites: [Keyed<Site>; PAIR],
    crashed: [bool; PAIR],
    /// By coordinator, then by host.
    wires: [[Wire; PAIR]; PAIR],
    ledger: Ledger,
    /// How many blackouts there have been.
    boots: usize,
    /// A cold leader's fence is in the ledger. What follows is a start like the first, and is not explored.
    pub recovered: bool,
    pub faults: Faults,
    pub oracle: Keyed<Oracle>,
    /// What the move that led here has shown.
    pub sight: Option<Sight>,
}

/// What all states of one check share.
pub struct Stage {
    pub scenario: Scenario,
    controls: Memo<Control>,
    sites: Memo<Site>,
}

impl Stage {
    pub fn new(scenario: Scenario) -> Self {
        Self { scenario, controls: Memo::new(), sites: Memo::new() }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.scenario.flaw == Some(flaw)
    }
}

impl World {
    /// See [`Control::awaits_operator`].
    pub fn awaits_operator(&self) -> bool {
        self.controls.iter().any(|control| control.awaits_operator())
    }

    /// Empty disks, an empty ledger, and a first coordinator that has claimed it and is told to create the job.
    pub fn new(stage: &Stage) -> Self {
        let Scenario { pace, flaw, .. } = stage.scenario;
        let sites = std::array::from_fn(|disk| Site::new(disk as u32, pace, flaw));
        let mut world = Self::boot(stage, 0, sites, Ledger::default(), Keyed::default());
        for next in [Move::Land(0), Move::Answer(0)] {
            world.make(stage, next).expect("the ledger is vacant");
        }
        world.feed_control(stage, 0, control::Input::Init);
        world
    }

    fn boot(stage: &Stage, boots: usize, sites: [Site; PAIR], ledger: Ledger, oracle: Keyed<Oracle>) -> Self {
        let copies = stage.scenario.copies.unwrap_or(PAIR as u32);
        let controls = std::array::from_fn(|link| {
            Keyed::by_debug(Control::new(boots * PAIR + link, copies, stage.scenario.by_snapshots))
        });
        let sites = sites.map(|mut site| {
            site.worker.advances = stage.scenario.by_snapshots;
            Keyed::by_debug(site)
        });
        let (answers, crashed, wires, recovered, faults, sight) = Default::default();
        let mut world =
            Self { controls, answers, sites, crashed, wires, ledger, boots, recovered, faults, oracle, sight };
        for host in 0..PAIR {
            world.feed_site(stage, host, site::Input::Attach);
            for link in 0..PAIR {
                world.feed_control(stage, link, control::Input::Hello(world.sites[host].hello()));
            }
        }
        world.watch(stage, 0, false);
        world
    }

    /// Takes the first move that does anything, until there is none.
    pub fn run_in_order(&mut self, stage: &Stage, last: Step) {
        let mut moves = Vec::new();
        loop {
            self.moves(last, &mut moves);
            let Some(next) = moves.drain(..).find_map(|next| self.after(stage, next)) else { return };
            *self = next;
        }
    }

    /// Workers compute no step after `last`.
    pub fn moves(&self, last: Step, moves: &mut Vec<Move>) {
        if self.recovered {
            return moves.push(Move::Resume);
        }
        self.untimed_moves(last, moves);
        for link in 0..PAIR {
            if self.controls[link].is_leader() {
                moves.push(Move::Wait(link));
            } else if self.oracle.leader() == Some(self.boots * PAIR + link) && self.answers[link].is_none() {
                moves.push(Move::Reclaim(link));
            }
        }
        self.fault_moves(moves);
    }

    fn untimed_moves(&self, last: Step, moves: &mut Vec<Move>) {
        moves.extend(self.ledger.in_flight.iter().map(|append| Move::Land(append.author)));
        let pairs = || (0..PAIR).flat_map(|link| (0..PAIR).map(move |host| (link, host)));
        for (link, host) in pairs() {
            moves.extend(self.wires[link][host].down.front().map(|_| Move::ToHost(link, host)));
            moves.extend(self.wires[link][host].up.front().map(|_| Move::ToLeader(host, link)));
        }
        for (host, site) in self.alive() {
            moves.extend(site.worker.open_step().filter(|step| *step <= last).map(|_| Move::Close(host)));
            let all_sent = |attempt: &_| site.team().all(|peer| self.sites[peer].summed.contains(attempt));
            moves.extend(site.exchanging.filter(all_sent).map(|_| Move::Exchanged(host)));
            moves.extend(site.unsynced().map(|write| Move::Sync(host, write)));
        }
        moves.extend((0..PAIR).filter(|link| self.answers[*link].is_some()).map(Move::Answer));
    }

    fn fault_moves(&self, moves: &mut Vec<Move>) {
        let Faults { warm_takeovers, cold_takeovers, silences, crashes, reconnects, failed_writes, blackouts, .. } =
            self.faults;
        let mut offer = |left: u8, fault| moves.extend((left > 0).then_some(fault));
        for link in 0..PAIR {
            if self.controls[link].is_leader() {
                for (host, _) in self.alive() {
                    offer(silences, Move::Silence(link, host));
                    offer(reconnects, Move::Reconnect(link, host));
                }
            } else {
                offer(warm_takeovers, Move::Takeover { by: link, warm: true });
                offer(cold_takeovers, Move::Takeover { by: link, warm: false });
            }
        }
        for (host, site) in self.alive() {
            offer(crashes, Move::Crash(host));
            site.unsynced().for_each(|write| offer(failed_writes, Move::FailWrite(host, write)));
        }
        (0..=self.ledger.items.len()).for_each(|ledger| offer(blackouts, Move::Blackout { ledger }));
    }

    fn alive(&self) -> impl Iterator<Item = (usize, &Site)> {
        self.sites.iter().map(|site| &**site).enumerate().filter(|(host, _)| !self.crashed[*host])
    }

    /// `None` if the move does nothing.
    pub fn after(&self, stage: &Stage, next: Move) -> Option<Self> {
        let mut world = Self { sight: None, ..self.clone() };
        world.make(stage, next)?;
        Some(world)
    }

    fn make(&mut self, stage: &Stage, next: Move) -> Option<()> {
        match next {
            Move::ToHost(link, host) => {
                let message = self.wires[link][host].down.pop_front()?;
                self.feed_site(stage, host, site::Input::Message(link, message));
            }
            Move::ToLeader(host, link) => self.deliver_up(stage, host, link)?,
            Move::Close(host) => self.feed_site(stage, host, site::Input::Close),
            Move::Exchanged(host) => self.feed_site(stage, host, site::Input::Exchanged),
            Move::Sync(host, write) => self.feed_site(stage, host, site::Input::Synced(write, true)),
            Move::Land(author) => self.land(stage, author)?,
            Move::Answer(link) => {
                let landed = self.answers[link].take()?;
                self.feed_control(stage, link, control::Input::Appended(landed));
            }
            Move::Wait(link) => {
                let mut overtaken = Vec::new();
                self.untimed_moves(stage.scenario.last(), &mut overtaken);
                if self.wait(stage, link, None)?.iter().any(is_about_saving) && !overtaken.is_empty() {
                    self.faults.stalls = self.faults.stalls.checked_sub(1)?;
                }
            }
            Move::Reclaim(link) => self.watch(stage, link, false).then_some(())?,
            Move::Resume if !stage.scenario.resumes => return None,
            Move::Resume => {
                self.recovered = false;
                self.run_in_order(stage, stage.scenario.last());
            }
            Move::Takeover { by, warm } => {
                *if warm { &mut self.faults.warm_takeovers } else { &mut self.faults.cold_takeovers } -= 1;
                self.watch(stage, by, warm).then_some(())?;
            }
            Move::Silence(link, host) => {
                self.faults.silences -= 1;
                self.wait(stage, link, Some(host))?;
            }
            Move::Crash(host) => {
                (self.faults.crashes, self.crashed[host]) = (self.faults.crashes - 1, true);
                self.feed_site(stage, host, site::Input::Crash);
                for wires in &mut self.wires {
                    wires[host].down.clear();
                    wires[host].up.push_back(None);
                }
            }
            Move::Reconnect(link, host) => {
                self.faults.reconnects -= 1;
                self.wires[link][host] = Wire::default();
                self.feed_site(stage, host, site::Input::Unlinked(link));
                self.feed_control(stage, link, control::Input::Hello(self.sites[host].hello()));
            }
            Move::FailWrite(host, write) => {
                self.faults.failed_writes -= 1;
                self.feed_site(stage, host, site::Input::Synced(write, false));
            }
            Move::Blackout { ledger: kept } => {
                let mut ledger = self.ledger.clone();
                // Only a ledger that stayed up can still take what was sent to it.
                ledger.in_flight.retain(|_| kept == self.ledger.items.len());
                ledger.items.edit(|items| items.truncate(kept));
                let sites = self.sites.each_ref().map(|site| site.rebooted());
                *self = Self::boot(stage, self.boots + 1, sites, ledger, self.oracle.clone());
            }
        }
        Some(())
    }

    fn heard(&self, silent: Option<usize>) -> Vec<HostId> {
        self.alive().filter(|(host, _)| Some(*host) != silent).map(|(_, site)| site.id).collect()
    }

    /// `None` if the coordinator did nothing.
    pub fn wait(&mut self, stage: &Stage, link: Link, silent: Option<usize>) -> Option<Arc<[control::Output]>> {
        let outputs = self.feed_control(stage, link, control::Input::Wait(self.heard(silent)));
        (!outputs.is_empty() || !self.controls[link].is_leader()).then_some(outputs)
    }

    fn watch(&mut self, stage: &Stage, link: Link, warm: bool) -> bool {
        let input = control::Input::Watch { heard: self.heard(None), items: self.ledger.items.clone(), warm };
        !self.feed_control(stage, link, input).is_empty()
    }

    fn deliver_up(&mut self, stage: &Stage, host: usize, link: Link) -> Option<()> {
        let Some(message) = self.wires[link][host].up.pop_front()? else {
            self.feed_control(stage, link, control::Input::Closed(self.sites[host].id));
            return Some(());
        };
        let for_all = match *message {
            ToLeader::Report(_, Report::Vote { .. }) => {
                stage.has(Flaw::OneVoteIsEnough) && self.oracle.agreed() >= WARM_UP
            }
            ToLeader::PartSaved { .. } => stage.has(Flaw::OneCopyIsEnough),
            ToLeader::Witnessed(_) => stage.has(Flaw::OneWitnessIsEnough),
            _ => false,
        };
        for from in (0..PAIR).filter(|from| *from == host || for_all) {
            self.feed_control(stage, link, control::Input::Message(self.sites[from].id, message.clone()));
        }
        Some(())
    }

    fn land(&mut self, stage: &Stage, author: Process) -> Option<()> {
        let before = self.ledger.items.clone();
        let (Append { item, .. }, taken) = self.ledger.land(author, !stage.has(Flaw::AppendWithoutCompare))?;
        let (lives, agreed) = (author / PAIR == self.boots, self.oracle.agreed());
        if lives && !stage.has(Flaw::TellBeforeAppend) {
            self.answers[author % PAIR] = Some(taken);
        }
        if taken {
            self.oracle.edit(|oracle| oracle.observe_item(author, &item, &self.sites));
            self.recovered = self.boots > 0 && lives && matches!(*item, Item::Checkpoint(_));
        }
        self.sight = match &*item {
            _ if !lives => taken.then_some(Sight::LateAppend),
            Item::Entry(entry)
                if taken
                    && stage.scenario.by_snapshots
                    && let Body::Commit(update) = &entry.body =>
            {
                let last = ledger::fold(&before).commit;
                match (last.is_unlogged, last.updated(update).is_unlogged) {
                    (false, true) => Some(Sight::CommittedBySnapshot),
                    (true, false) => Some(Sight::LogResumed),
                    _ => None,
                }
            }
            Item::Entry(entry) => sight_of(&entry.body, taken),
            Item::Checkpoint(_) if !taken || stage.scenario.flaw.is_some() => None,
            Item::Checkpoint(state) if state.agreed < agreed => Some(Sight::AgreedStepGivenUp),
            Item::Checkpoint(state) if !state.pending.is_empty() => Some(Sight::AgreedStepKept),
            Item::Checkpoint(state) => {
                (state.commit.step > ledger::fold(&before).commit.step).then_some(Sight::StepRecovered)
            }
        };
        Some(())
    }

    /// Returns what the coordinator did.
    fn feed_control(&mut self, stage: &Stage, link: Link, input: control::Input) -> Arc<[control::Output]> {
        let lost_race = self.boots > 0 && matches!(input, control::Input::Appended(false));
        let outputs = stage.controls.feed(&mut self.controls[link], input);
        for output in &*outputs {
            match output {
                control::Output::Send(hosts, message) => {
                    if let ToHost::Committed(id) = **message {
                        self.oracle.edit(|oracle| oracle.observe_announcement(id));
                    }
                    let reached = hosts.iter().map(|host| host.disk as usize).filter(|host| !self.crashed[*host]);
                    reached.for_each(|host| self.wires[link][host].down.push_back(message.clone()));
                }
                control::Output::Append(position, after, item) => {
                    let author = self.boots * PAIR + link;
                    self.ledger.submit(Append { author, position: *position, after: *after, item: item.clone() });
                    if stage.has(Flaw::TellBeforeAppend) {
                        self.answers[link] = Some(true);
                    }
                }
            }
        }
        // After a blackout there is no other leader to leave the job to.
        if lost_race {
            self.watch(stage, link, false);
        }
        outputs
    }

    fn feed_site(&mut self, stage: &Stage, host: usize, input: site::Input) {
        for output in &*stage.sites.feed(&mut self.sites[host], input) {
            match output {
                site::Output::Send(link, message) => self.wires[*link][host].up.push_back(Some(message.clone())),
                site::Output::Fact(Fact::Carried) => self.sight = Some(Sight::GradientsCarried),
                site::Output::Fact(fact) => self.oracle.edit(|oracle| oracle.observe(fact)),
            }
        }
    }
}

fn is_about_saving(output: &control::Output) -> bool {
    match output {
        control::Output::Send(_, message) => matches!(**message, ToHost::Save(_) | ToHost::Order(_)),
        control::Output::Append(.., item) => {
            matches!(&**item, Item::Entry(entry) if matches!(entry.body, Body::Agree { .. } | Body::Commit(_)))
        }
    }
}

/// What it shows that the ledger has taken or refused this entry.
fn sight_of(body: &Body, taken: bool) -> Option<Sight> {
    match (body, taken) {
        (Body::Agree { .. }, false) => Some(Sight::AgreementFenced),
        (Body::Commit(update), false) if !update.segments.is_empty() => Some(Sight::CommitFenced),
        (Body::Term { .. }, false) => Some(Sight::ClaimOvertaken),
        (Body::Agree { step, .. }, true) if !step.cursor.owed.is_empty() => Some(Sight::SamplesOwed),
        (Body::Commit(update), true) if update.quorums.as_ref().is_some_and(|it| it.witnesses.len() < PAIR) => {
            Some(Sight::WitnessDropped)
        }
        _ => None,
    }
}
