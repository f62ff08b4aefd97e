//! One state of the cluster, the moves that are open in it, and what each does.

use std::collections::VecDeque;

use instep_protocol::host::Link;
use instep_protocol::message::{Report, ToHost, ToLeader};
use instep_protocol::piece::{PieceKey, PieceKind};
use instep_protocol::record::{Body, Entry, Item};
use instep_protocol::{HostId, Step};

use crate::control::{self, Control};
use crate::keyed::{Keyed, Memo};
use crate::ledger::{Append, Ledger, Process};
use crate::oracle::{Fact, Oracle};
use crate::site::{self, Site};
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
    Sync(usize, PieceKey),
    /// An append reaches the ledger.
    Land(Process),
    /// Its author hears what became of it.
    Answer(Link),
    Wait(Link),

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
    FailWrite(usize, PieceKey),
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
    /// A cold leader has settled what the blackout left. What follows is a start like the first, and is not explored.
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
    /// Empty disks, an empty ledger, and a first coordinator that claims it.
    pub fn new(stage: &Stage) -> Self {
        let Scenario { pace, flaw, .. } = stage.scenario;
        let sites = std::array::from_fn(|disk| Site::new(disk as u32, pace, flaw));
        Self::boot(stage, 0, sites, Ledger::default(), Keyed::default())
    }

    fn boot(stage: &Stage, boots: usize, sites: [Site; PAIR], ledger: Ledger, oracle: Keyed<Oracle>) -> Self {
        let controls = std::array::from_fn(|link| Keyed::by_debug(Control::new(boots * PAIR + link)));
        let sites = sites.map(Keyed::by_debug);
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

    /// Workers compute no step after `last`.
    pub fn moves(&self, last: Step, moves: &mut Vec<Move>) {
        if self.recovered {
            return;
        }
        let pairs = || (0..PAIR).flat_map(|link| (0..PAIR).map(move |host| (link, host)));
        for (link, host) in pairs() {
            moves.extend(self.wires[link][host].down.front().map(|_| Move::ToHost(link, host)));
            moves.extend(self.wires[link][host].up.front().map(|_| Move::ToLeader(host, link)));
        }
        for (host, site) in self.alive() {
            moves.extend(site.worker.open_step().filter(|step| *step <= last).map(|_| Move::Close(host)));
            let all_sent = |attempt: &_| site.team().all(|peer| self.sites[peer].summed.contains(attempt));
            moves.extend(site.exchanging.filter(all_sent).map(|_| Move::Exchanged(host)));
            moves.extend(site.unsynced.keys().map(|key| Move::Sync(host, *key)));
        }
        moves.extend(self.ledger.in_flight.iter().map(|append| Move::Land(append.author)));
        moves.extend((0..PAIR).filter(|link| self.answers[*link].is_some()).map(Move::Answer));
        moves.extend((0..PAIR).filter(|link| self.controls[*link].is_leader()).map(Move::Wait));
        self.fault_moves(moves);
    }

    fn fault_moves(&self, moves: &mut Vec<Move>) {
        let Faults { warm_takeovers, cold_takeovers, silences, crashes, reconnects, failed_writes, blackouts } =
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
            let logged = site.unsynced.keys().filter(|key| matches!(key.kind, PieceKind::Shard | PieceKind::Seal));
            logged.for_each(|key| offer(failed_writes, Move::FailWrite(host, *key)));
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
            Move::Sync(host, key) => self.feed_site(stage, host, site::Input::Synced(key, true)),
            Move::Land(author) => self.land(stage, author)?,
            Move::Answer(link) => {
                let landed = self.answers[link].take()?;
                self.feed_control(stage, link, control::Input::Appended(landed));
            }
            Move::Wait(link) => self.wait(stage, link, None).then_some(())?,
            Move::Takeover { by, warm } => {
                *if warm { &mut self.faults.warm_takeovers } else { &mut self.faults.cold_takeovers } -= 1;
                self.watch(stage, by, warm).then_some(())?;
            }
            Move::Silence(link, host) => {
                self.faults.silences -= 1;
                self.wait(stage, link, Some(host)).then_some(())?;
            }
            Move::Crash(host) => {
                (self.faults.crashes, self.crashed[host]) = (self.faults.crashes - 1, true);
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
            Move::FailWrite(host, key) => {
                self.faults.failed_writes -= 1;
                self.feed_site(stage, host, site::Input::Synced(key, false));
            }
            Move::Blackout { ledger: kept } => {
                let mut ledger = self.ledger.clone();
                // Only a ledger that stayed up can still take what was sent to it.
                ledger.in_flight.retain(|_| kept == self.ledger.items.len());
                ledger.items.edit(|items| items.truncate(kept));
                self.oracle.edit(|oracle| oracle.forget_refusals(ledger.record().attempt));
                let sites = self.sites.each_ref().map(|site| site.rebooted());
                *self = Self::boot(stage, self.boots + 1, sites, ledger, self.oracle.clone());
            }
        }
        Some(())
    }

    fn heard(&self, silent: Option<usize>) -> Vec<HostId> {
        self.alive().filter(|(host, _)| Some(*host) != silent).map(|(_, site)| site.id).collect()
    }

    fn wait(&mut self, stage: &Stage, link: Link, silent: Option<usize>) -> bool {
        let items = self.controls[link].confirming.then(|| self.ledger.items.clone());
        self.feed_control(stage, link, control::Input::Wait(self.heard(silent), items))
    }

    fn watch(&mut self, stage: &Stage, link: Link, warm: bool) -> bool {
        let input = control::Input::Watch { heard: self.heard(None), items: self.ledger.items.clone(), warm };
        self.feed_control(stage, link, input)
    }

    fn deliver_up(&mut self, stage: &Stage, host: usize, link: Link) -> Option<()> {
        let Some(message) = self.wires[link][host].up.pop_front()? else {
            self.feed_control(stage, link, control::Input::Closed(self.sites[host].id));
            return Some(());
        };
        let for_all = stage.has(Flaw::OneVoteIsEnough) && matches!(*message, ToLeader::Report(_, Report::Vote { .. }));
        for from in (0..PAIR).filter(|from| *from == host || for_all) {
            self.feed_control(stage, link, control::Input::Message(self.sites[from].id, message.clone()));
        }
        Some(())
    }

    fn land(&mut self, stage: &Stage, author: Process) -> Option<()> {
        let (Append { item, .. }, taken) = self.ledger.land(author, !stage.has(Flaw::AppendWithoutCompare))?;
        let (lives, committed) = (author / PAIR == self.boots, self.oracle.committed());
        if lives && !stage.has(Flaw::TellBeforeAppend) {
            self.answers[author % PAIR] = Some(taken);
        }
        if taken {
            let has = |host: HostId, key| self.sites[host.disk as usize].synced.contains_key(&key);
            self.oracle.edit(|oracle| oracle.observe_item(author, &item, has));
            self.recovered = self.boots > 0 && lives && matches!(*item, Item::Checkpoint(_));
        }
        self.sight = match (&*item, taken) {
            (_, true) if !lives => Some(Sight::LateAppend),
            _ if self.oracle.has_committed_a_forgotten_refusal() => Some(Sight::RefusalForgotten),
            (Item::Checkpoint(_), true) if self.oracle.committed() > committed => Some(Sight::StepRecovered),
            _ if !lives => None,
            (Item::Entry(Entry { body: Body::Commit { .. }, .. }), false) => Some(Sight::CommitFenced),
            (Item::Entry(Entry { body: Body::Term { .. }, .. }), false) => Some(Sight::ClaimOvertaken),
            (Item::Entry(Entry { body: Body::Commit { commit, .. }, .. }), true) => {
                (!commit.cursor.owed.is_empty()).then_some(Sight::SamplesOwed)
            }
            _ => None,
        };
        Some(())
    }

    /// Returns whether the coordinator did anything.
    fn feed_control(&mut self, stage: &Stage, link: Link, input: control::Input) -> bool {
        let lost_race = self.boots > 0 && matches!(input, control::Input::Appended(false));
        let outputs = stage.controls.feed(&mut self.controls[link], input);
        for output in &*outputs {
            match output {
                control::Output::Send(hosts, message) => {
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
        (lost_race && self.watch(stage, link, false)) || !outputs.is_empty()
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
