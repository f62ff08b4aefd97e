//! The coordinator's machine: it follows the ledger, takes office when the leader falls silent, and then leads.
//!
//! Events go in by `handle_*`, actions come out of [`Coordinator::poll`], and [`Coordinator::handle_tick`] is called
//! every [`TICK`]. At most one append is in flight, and nobody is told of it until the ledger has taken it.

mod action;
mod admission;
mod context;
mod culprits;
mod doubt;
mod evidence;
mod explain;
mod first_step;
mod fleet;
mod foresight;
mod inquest;
mod laggards;
mod leader;
mod liveness;
mod negotiation;
mod patience;
mod placement;
mod reading;
mod result_hash;
mod salvage;
mod snapshots;
mod survey;
mod trail;
mod troubles;
mod uncut;

use std::collections::VecDeque;
use std::time::Duration;

pub use self::action::{Action, Config, Page};
use self::context::Context;
pub use self::doubt::IF_GONE;
use self::fleet::Peer;
use self::leader::Leader;
use self::survey::Survey;
use self::trail::Trail;
use crate::clock::{AwakeClock, ms};
use crate::message::{Answer, Command, Hello, Holdings, Holdup, Query, ToHost, ToLeader};
use crate::record::{Body, Entry, Item, Record};
use crate::{HostId, Time};

pub const TICK: Duration = ms(5);
/// How often the ledger is read: by a standby to follow it, and by a leader to learn if it was deposed.
const READ_EVERY: Duration = ms(80);
/// How often hosts are told that the link is alive, and why the job isn't moving.
const PING_EVERY: Duration = ms(500);
/// Entries between checkpoints, which bounds the ledger's size and the time to read it.
const CHECKPOINT_EVERY: u64 = 512;

#[derive(Clone, Debug)]
enum Role {
    Standby(Watch),
    Claiming,
    Surveying(Box<Survey>),
    Leading(Box<Leader>),
}

/// A standby's view of the leader.
#[derive(Clone, Debug, Default)]
struct Watch {
    pulse: Option<u64>,
    /// When the ledger was first read.
    since: Time,
    moved: Time,
    quiet_reads: u32,
    /// It has seen a live leader on this very ledger, which therefore is not an old one.
    warm: bool,
}

#[derive(Clone, Debug)]
pub struct Coordinator {
    clock: AwakeClock,
    cx: Context,
    role: Role,
    /// The ledger's length.
    position: u64,
    /// The mark of its last item.
    newest: Option<u64>,
    /// Where an append of ours was last refused.
    refused_at: Option<u64>,
    checkpoint: u64,
    appending: Option<(Item, Time)>,
    /// The position that is being read from.
    reading: Option<u64>,
    last_read: Time,
    last_ping: Time,
    /// What this process knew before the ledger went back.
    remembered: Option<Record>,
}

impl Coordinator {
    pub fn new(config: Config) -> Self {
        let out = VecDeque::from([Action::Read { from: 0 }]);
        let (record, fleet, trail) = Default::default();
        let cx = Context { now: Time::ZERO, config, record, fleet, trail, out, draws: 0 };
        Self {
            clock: AwakeClock::default(),
            cx,
            role: Role::Standby(Watch::default()),
            position: 0,
            newest: None,
            refused_at: None,
            checkpoint: 0,
            appending: None,
            reading: Some(0),
            last_read: Time::ZERO,
            last_ping: Time::ZERO,
            remembered: None,
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.cx.out.pop_front()
    }

    pub fn record(&self) -> &Record {
        &self.cx.record
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Surveying(_) | Role::Leading(_))
    }

    /// A host has connected, or connected again. Messages on its earlier link must not be handed in any more.
    pub fn handle_hello(&mut self, now: Time, hello: Hello) {
        self.cx.now = self.clock.advance(now);
        let host = hello.host.id;
        self.cx.fleet.connect(self.cx.now, hello);
        match &mut self.role {
            Role::Surveying(survey) => survey.ask(&mut self.cx, host),
            Role::Leading(_) => self.welcome(vec![host], true),
            Role::Standby(_) | Role::Claiming => {}
        }
    }

    pub fn handle_closed(&mut self, now: Time, host: HostId) {
        self.cx.now = self.clock.advance(now);
        self.cx.fleet.remove(host);
    }

    pub fn handle_message(&mut self, now: Time, host: HostId, message: ToLeader) {
        self.cx.now = self.clock.advance(now);
        let Some(silence) = self.cx.fleet.hear(self.cx.now, host) else { return };
        match (&mut self.role, message) {
            (Role::Surveying(survey), ToLeader::Holdings(holdings)) => survey.hear(self.cx.now, host, *holdings),
            (Role::Leading(_), ToLeader::Ahead) => self.step_down(format!("host {host} knows more than our record")),
            (Role::Leading(_), ToLeader::Ping) if self.cx.fleet.get_mut(host).is_some_and(Peer::has_strayed) => {
                self.welcome(vec![host], true);
            }
            (Role::Leading(leader), message) => {
                leader.handle_message(&mut self.cx, host, silence, message);
                self.drive(false);
            }
            _ => {}
        }
    }

    pub fn handle_store_holdings(&mut self, query: Query, holdings: Holdings) {
        if let Role::Surveying(survey) = &mut self.role {
            survey.hear_store(query, holdings);
        }
    }

    pub fn handle_manifest_stored(&mut self, snapshot: u64) {
        if let Role::Leading(leader) = &mut self.role {
            leader.snapshots.handle_stored(snapshot);
        }
    }

    /// The store answered, and has no sound manifest of this snapshot.
    pub fn handle_manifest_missing(&mut self, snapshot: u64) {
        let is_newest = self.cx.record.snapshot.as_ref().is_some_and(|newest| newest.id == snapshot && newest.stored);
        if is_newest && self.cx.trail.vanished.replace(snapshot) != Some(snapshot) {
            self.cx.note("the store has lost the newest snapshot, and counts for nothing until it has another".into());
        }
    }

    pub fn handle_command(&mut self, now: Time, command: Command) -> Answer {
        self.cx.now = self.clock.advance(now);
        let Context { record, fleet, config, .. } = &self.cx;
        let proposing = matches!(&self.appending, Some((Item::Entry(entry), _)) if entry.body.proposal().is_some());
        match (&mut self.role, command) {
            (_, Command::Status) => Answer::Status(Box::new(self.status())),
            (Role::Leading(_), Command::Snapshot) => match record.snapshot.clone() {
                Some(manifest) => {
                    let (hosts, store) = (fleet.directory(), config.store.clone());
                    Answer::Snapshot { manifest, committed: record.committed, hosts, store }
                }
                None => Answer::Refused("the job has no state yet".into()),
            },
            (Role::Leading(leader), Command::Timeline(from)) => Answer::Timeline(leader.traces.page(from)),
            (Role::Leading(_), Command::Insist(demand)) if demand.is_met(record) => Answer::Met(demand),
            // It may be in the entry that is on its way, and must not make a second epoch.
            (Role::Leading(_), Command::Insist(demand)) if proposing => Answer::Pending(demand),
            (Role::Surveying(_), Command::Insist(demand)) => Answer::Pending(demand),
            (Role::Leading(leader), command) => leader.admission.handle_command(&mut self.cx, command),
            (Role::Surveying(_), _) => Answer::Refused("the leader is still asking the hosts what they hold".into()),
            (Role::Standby(_) | Role::Claiming, _) => Answer::NotLeader(self.leader_address()),
        }
    }

    pub fn handle_tick(&mut self, now: Time) {
        self.cx.now = self.clock.advance(now);
        let watching = self.cx.config.shared_ledger || matches!(self.role, Role::Standby(_));
        let idle = self.reading.is_none() && (self.is_leader() || self.appending.is_none());
        if idle && matches!(&self.role, Role::Surveying(survey) if survey.is_written) {
            self.read(self.position - 2);
        } else if watching && idle && self.cx.since(self.last_read) >= READ_EVERY {
            self.read(self.position);
        }
        if self.cx.since(self.last_ping) >= PING_EVERY {
            self.last_ping = self.cx.now;
            self.cx.fleet.drop_silent(self.cx.now, &self.cx.record, &mut self.cx.out);
            let holdup = self.holdup().filter(|_| self.is_leader());
            if let (Role::Leading(leader), Some(Holdup { data_lost: true, .. })) = (&mut self.role, &holdup) {
                leader.salvage.ask(&mut self.cx);
                if self.cx.config.accept_data_loss && self.cx.record.membership.is_empty() {
                    self.step_down("the members that had the state are gone".into());
                }
            }
            self.cx.send_to_all(holdup.map_or(ToHost::Ping, ToHost::Holdup));
        }
        match &mut self.role {
            Role::Surveying(survey) if self.appending.is_none() && !survey.is_written => {
                if let Some(record) = survey.conclude(&mut self.cx) {
                    self.append(Item::Checkpoint(Box::new(record)));
                }
            }
            Role::Leading(leader) => {
                leader.handle_tick(&mut self.cx);
                self.drive(true);
            }
            _ => {}
        }
    }

    fn append(&mut self, item: Item) {
        self.cx.out.push_back(Action::Append { position: self.position, after: self.newest, item: item.clone() });
        self.appending = Some((item, self.cx.now));
    }

    /// The append in flight has filled its slot, or something else has.
    pub fn handle_appended(&mut self, now: Time, landed: bool) {
        self.cx.now = self.clock.advance(now);
        let Some((item, _)) = self.appending.take() else { return };
        if !landed {
            self.step_down("another coordinator wrote to the ledger".into());
            // We have read on since the first time and found nothing, so the ledger has our length but another history.
            if self.refused_at.replace(self.position) == Some(self.position) {
                self.remembered = Some(self.cx.record.clone());
                self.start_over();
            }
            return;
        }
        (self.position, self.newest) = (self.position + 1, Some(item.mark()));
        match item {
            Item::Entry(entry) => self.enact(entry),
            Item::Checkpoint(record) => {
                self.cx.record = *record;
                match &mut self.role {
                    Role::Surveying(survey) if self.cx.config.shared_ledger => survey.is_written = true,
                    Role::Surveying(_) | Role::Leading(_) => self.adopt_checkpoint(),
                    Role::Standby(_) | Role::Claiming => self.start_over(),
                }
            }
        }
        self.drive(false);
    }

    /// The ledger's last item is our checkpoint.
    fn adopt_checkpoint(&mut self) {
        self.checkpoint = self.position - 1;
        self.cx.out.push_back(Action::Compact { before: self.checkpoint, kept: self.newest });
        if matches!(self.role, Role::Surveying(_)) {
            // Members were trusted to have the state. The operator's word holds until a commit shows that they did.
            self.cx.config.accept_data_loss &= !self.cx.record.membership.is_empty();
            self.lead();
        }
    }

    fn enact(&mut self, entry: Entry) {
        if self.cx.record.apply(&entry).is_err() {
            return self.step_down("our own entry doesn't follow our record".into());
        }
        self.cx.config.accept_data_loss &= !matches!(entry.body, Body::Commit { .. });
        match &mut self.role {
            Role::Claiming if self.cx.record.in_doubt => {
                self.role = Role::Surveying(Box::new(Survey::begin(&mut self.cx, self.remembered.take())));
            }
            Role::Claiming => self.lead(),
            Role::Leading(leader) => leader.enact(&mut self.cx, entry),
            Role::Standby(_) | Role::Surveying(_) => {}
        }
    }

    fn lead(&mut self) {
        let Record { term, committed, .. } = self.cx.record;
        self.cx.note(format!("leading term {term}, after step {committed}"));
        self.cx.fleet.begin_term(self.cx.now);
        self.cx.trail = Trail::after(committed);
        self.role = Role::Leading(Box::new(Leader::new(&self.cx)));
        self.welcome(self.cx.fleet.ids().collect(), false);
    }

    fn welcome(&mut self, mut hosts: Vec<HostId>, reconnected: bool) {
        let Role::Leading(leader) = &mut self.role else { return };
        let Context { record, fleet, .. } = &self.cx;
        let hellos = || hosts.iter().filter_map(|host| fleet.get(*host)).map(|peer| &peer.hello);
        if let Some(hello) = hellos().find(|hello| survey::gives_away(hello, record)) {
            return self.step_down(format!("{} holds steps that the ledger lacks", hello.host.name));
        }
        let foreign = hellos().filter(|hello| hello.job.is_some_and(|job| Some(job) != record.job));
        for host in foreign.map(|hello| hello.host.clone()).collect::<Vec<_>>() {
            self.cx.note(format!("turned away {} ({}): it holds another job's data", host.name, host.address));
            self.cx.send(host.id, ToHost::TurnedAway("its directory holds another job's data".into()));
            self.cx.fleet.remove(host.id);
            hosts.retain(|id| *id != host.id);
        }
        if reconnected {
            hosts.iter().for_each(|host| leader.handle_reconnected(&mut self.cx, *host));
        }
        let (store, store_trails) = (self.cx.config.store.clone(), self.cx.config.store_trails);
        let welcome = ToHost::Welcome { record: Box::new(self.cx.record.clone()), store, store_trails };
        self.cx.out.push_back(Action::Send(hosts, welcome));
    }

    /// Goes back to reading the ledger. If that still names us, we take office again, cold.
    fn step_down(&mut self, why: String) {
        if self.is_leader() {
            self.cx.note(format!("stepping down: {why}"));
        }
        self.role = Role::Standby(Watch::default());
    }

    fn drive(&mut self, tick: bool) {
        let (Role::Leading(leader), None) = (&mut self.role, &self.appending) else { return };
        if self.position - self.checkpoint >= CHECKPOINT_EVERY {
            self.append(Item::Checkpoint(Box::new(self.cx.record.clone())));
        } else if let Some(body) = leader.decide(&mut self.cx, tick) {
            self.append(Item::Entry(self.cx.record.entry(body)));
        }
    }

    fn leader_address(&self) -> Option<String> {
        let Context { record, config, .. } = &self.cx;
        let named = !record.leader.is_empty() && (self.is_leader() || record.leader != config.address);
        named.then(|| record.leader.clone())
    }
}
