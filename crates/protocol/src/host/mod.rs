//! The agent's machine: it follows the leader's record, runs this host's side of each attempt, and brings its workers
//! up to date.
//!
//! Events go in by `handle_*`, and actions come out of [`Host::poll`], to be carried out in order. Bytes never pass
//! through here: buffers have names, and the shell sums, saves and fetches them when told to.

mod action;
mod attempt;
mod context;
mod manifests;
mod puts;
mod saving;
mod state_checks;
mod supply;
mod tally;
mod workers;

use std::collections::BTreeMap;
use std::time::Duration;

pub use self::action::{Action, Keep, Link, Round, Sink, Source, Team, Wanted};
use self::attempt::Attempt;
pub use self::attempt::Scribble;
use self::context::Context;
use self::manifests::Manifests;
use self::puts::Puts;
use self::saving::Saving;
use self::supply::Supply;
use self::workers::Worker;
use crate::catalogue::Catalogue;
use crate::clock::{AwakeClock, ms};
use crate::membership::HostInfo;
use crate::message::{Heartbeat, Hello, Holdup, Report, Roster, ToHost, ToLeader, Trouble};
use crate::piece::{PieceKey, PieceKind};
use crate::record::{Body, Record};
use crate::{AttemptId, Epoch, HostId, Serial, Time};

/// How often slow things are done: probing a failed disk or peer, and repeating what may have been lost.
const CHORES_EVERY: Duration = ms(500);
/// How long an agent without workers stays for a leader that doesn't answer.
const LINGER_ALONE: Duration = ms(3_000);

#[derive(Clone, Debug)]
pub struct Host {
    clock: AwakeClock,
    cx: Context,
    catalogue: Catalogue,
    /// The attempt that was last begun, whether or not this host has a part in it.
    begun: AttemptId,
    attempt: Option<Attempt>,
    workers: BTreeMap<Serial, Worker>,
    /// The serials of its members, and the last epoch that may have changed them.
    crew: (Vec<Serial>, Epoch),
    /// Workers that have been launched and have not attached yet.
    starting: u32,
    leaving: bool,
    supply: Supply,
    saving: Option<Saving>,
    manifests: Manifests,
    must_reach: Vec<HostInfo>,
    /// Since when some workers have been ready to join while others were still catching up.
    gathering: Option<Time>,
    roster_sent: Option<Roster>,
    last_heartbeat: Time,
    last_chores: Time,
    last_heard: Time,
    departing: bool,
}

impl Host {
    /// `hello` says what is on the host's disk.
    pub fn new(hello: Hello) -> Self {
        let (record, out) = Default::default();
        Self {
            clock: AwakeClock::default(),
            cx: Context {
                now: Time::ZERO,
                hello,
                record,
                leader: None,
                has_store: false,
                store_trails: false,
                puts: Puts::default(),
                disk_failing: false,
                out,
            },
            catalogue: Catalogue::default(),
            begun: AttemptId::default(),
            attempt: None,
            workers: BTreeMap::new(),
            crew: Default::default(),
            starting: 0,
            leaving: false,
            supply: Supply::default(),
            saving: None,
            manifests: Manifests::default(),
            must_reach: Vec::new(),
            gathering: None,
            roster_sent: None,
            last_heartbeat: Time::ZERO,
            last_chores: Time::ZERO,
            last_heard: Time::ZERO,
            departing: false,
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.cx.out.pop_front()
    }

    /// The first message on every new link to a coordinator.
    pub fn hello(&self) -> Hello {
        self.cx.hello.clone()
    }

    pub fn record(&self) -> &Record {
        &self.cx.record
    }

    /// Whether a put of the log is to go on although its attempt is over.
    pub fn still_puts(&self, key: PieceKey) -> bool {
        self.cx.puts.contains(key)
    }

    /// How often to read the workers' queues and then call [`Self::handle_tick`].
    pub fn tick_every(&self) -> Duration {
        let batching = self.attempt.as_ref().map_or(self.cx.cadence().batching, |attempt| attempt.batching(&self.cx));
        (batching / 2).min(ms(40))
    }

    /// The link has closed, or has been replaced by a new one.
    pub fn handle_unlinked(&mut self, link: Link) {
        self.cx.leader.take_if(|leader| *leader == link);
    }

    pub fn handle_message(&mut self, now: Time, link: Link, message: ToHost) {
        self.cx.now = self.clock.advance(now);
        let leads = self.cx.leader == Some(link);
        if leads || matches!(message, ToHost::Holdup(_)) {
            self.last_heard = self.cx.now;
        }
        match message {
            ToHost::Welcome { record, store, store_trails } => self.handle_welcome(link, *record, store, store_trails),
            ToHost::Survey(query) => {
                let record = self.cx.record.job.map(|_| Box::new(self.cx.record.clone()));
                self.cx.out.push_back(Action::Survey { link, query, record });
            }
            ToHost::Holdup(holdup) => self.pass_on(holdup),
            ToHost::TurnedAway(why) => self.cx.out.push_back(Action::Exit(Some(why))),
            _ if !leads => {}
            ToHost::Entry(entry) => {
                let was_finished = self.cx.record.finished;
                if self.cx.record.apply(&entry).is_err() {
                    // It can only be a leader that has gone back without a new welcome.
                    self.cx.send(ToLeader::Ahead);
                    return self.handle_unlinked(link);
                }
                if matches!(entry.body, Body::Commit { .. }) {
                    self.check_paces();
                }
                self.follow_record(was_finished);
            }
            ToHost::Round { attempt, index, keys, plan } => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    open.handle_round(&mut self.cx, index, keys, plan);
                }
            }
            ToHost::Withdraw { attempt, index } => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    open.handle_withdraw(&mut self.cx, index);
                }
            }
            ToHost::Seal { attempt, excused, storer, state_hash } => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    let me = self.cx.id();
                    open.handle_seal(&mut self.cx, !excused.contains(&me), storer == me, state_hash);
                }
            }
            ToHost::Inquire(attempt) => {
                if let Some(open) = self.attempt.as_ref().filter(|open| open.id == attempt) {
                    self.cx.send(ToLeader::Report(attempt, Report::Testimony(open.testimony())));
                }
            }
            ToHost::Describe(keys) => {
                let known = keys.iter().filter_map(|key| self.catalogue.get(*key));
                self.cx.send(ToLeader::Signatures(known.map(|listing| listing.signature.clone()).collect()));
            }
            ToHost::Order(order) => self.saving = Saving::begin(&mut self.cx, &self.workers, order),
            ToHost::Heal(serials) => self.for_workers(&serials, Worker::heal),
            ToHost::Evict(serials) => self.for_workers(&serials, |worker| worker.going = true),
            ToHost::MustReach(peer) => self.must_reach.push(peer),
            ToHost::Directory(hosts) => self.supply.handle_directory(self.cx.now, hosts),
            ToHost::Dismissed if self.departing => self.cx.out.push_back(Action::Exit(None)),
            ToHost::Dismissed | ToHost::Ping => {}
        }
    }

    fn handle_welcome(&mut self, link: Link, record: Record, store: Option<String>, store_trails: bool) {
        if self.cx.record.is_ahead_of(&record) {
            return self.cx.out.push_back(Action::Send(link, ToLeader::Ahead));
        }
        self.attempt.iter_mut().for_each(Attempt::sever);
        // A ledger that went back may give an epoch's number to other members.
        self.workers.values_mut().for_each(Worker::forget_members);
        let old = std::mem::replace(&mut self.cx.record, record);
        if old.floor != self.cx.record.floor && !self.cx.record.descends_from(&old) {
            // Steps were given up, and some may be in our workers' states.
            self.give_up_states();
            self.supply = Supply::default();
        }
        (self.cx.leader, self.cx.has_store, self.last_heard) = (Some(link), store.is_some(), self.cx.now);
        self.cx.store_trails = store_trails;
        self.cx.out.push_back(Action::UseStore(store));
        (self.roster_sent, self.crew.1) = (None, self.cx.record.epoch());
        // A job that had finished before this host first heard of it is one that the host has come to resume.
        self.follow_record(old.finished || old.head == AttemptId::default());
        self.send_heartbeat();
    }

    fn follow_record(&mut self, was_finished: bool) {
        self.cx.hello.job = self.cx.record.job.or(self.cx.hello.job);
        self.manifests.follow(&mut self.cx);
        self.cx.puts.follow(&self.cx.record);
        if self.begun != self.cx.record.attempt {
            self.next_attempt();
        }
        if self.cx.record.finished && !was_finished {
            self.workers.values_mut().for_each(Worker::note_finish);
        }
        self.tend_workers();
    }

    fn next_attempt(&mut self) {
        let members = self.cx.record.membership.crew(self.cx.id()).into_iter().flat_map(|crew| &crew.members);
        let crew: Vec<Serial> = members.map(|member| member.serial).collect();
        if crew != self.crew.0 {
            self.crew = (crew, self.cx.record.epoch());
        }
        self.begun = self.cx.record.attempt;
        self.catalogue.next_attempt();
        let over = std::mem::replace(&mut self.attempt, Attempt::begin(&mut self.cx));
        if let Some(over) = over {
            self.give_verdicts(&over);
        }
    }

    /// A shard of the open attempt is finished and in its buffer.
    pub fn handle_shard(&mut self, attempt: AttemptId, round: u32, shard: u32, hash: u64) {
        if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
            open.handle_shard(&mut self.cx, round, shard, hash);
        }
    }

    /// The attempt's exchange with that peer has stalled, or may have lost a chunk.
    pub fn handle_peer_trouble(&mut self, attempt: AttemptId, peer: HostId) {
        if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
            open.complain(&mut self.cx, Trouble::Peer(peer));
        }
    }

    pub fn handle_peer_reached(&mut self, peer: HostId) {
        self.must_reach.retain(|other| other.id != peer);
    }

    /// A piece is synced, or could not be.
    pub fn handle_saved(&mut self, key: PieceKey, to: Sink, saved: bool) {
        self.cx.disk_failing |= to == Sink::Disk && !saved;
        if to == Sink::Disk && saved {
            self.manifests.follow(&mut self.cx);
        }
        match key.kind {
            _ if to == Sink::Store && self.cx.puts.end(key, saved) => {}
            PieceKind::Shard | PieceKind::Seal => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id.hash == key.origin) {
                    open.handle_saved(&mut self.cx, to, saved);
                }
            }
            PieceKind::Slice => {
                self.saving = self.saving.take().and_then(|saving| saving.handle_saved(&mut self.cx, key, saved));
            }
            PieceKind::Manifest => self.manifests.handle_saved(&mut self.cx, key.step, saved),
        }
    }

    pub fn handle_disk_probed(&mut self, works: bool) {
        if works && std::mem::take(&mut self.cx.disk_failing) {
            self.manifests.follow(&mut self.cx);
        }
    }

    /// `outcome` names the piece that could not be had.
    pub fn handle_fetched(&mut self, now: Time, what: &Wanted, outcome: Result<(), String>) {
        self.cx.now = self.clock.advance(now);
        self.supply.handle_fetched(&mut self.cx, what, outcome);
        self.tend_workers();
    }

    /// This many workers are launched or about to be, and have not attached.
    pub fn handle_starting(&mut self, count: u32) {
        self.starting = count;
    }

    /// The host has had its preemption notice: all its workers leave at the next boundary.
    pub fn handle_notice(&mut self) {
        self.leaving = true;
        self.workers.values_mut().for_each(|worker| worker.going = true);
    }

    /// No worker is left, or to come. [`Action::Exit`] follows once the job can do without this host's copies.
    pub fn handle_departing(&mut self) {
        if !std::mem::replace(&mut self.departing, true) {
            self.tend_workers();
            self.cx.send(ToLeader::Goodbye);
        }
    }

    pub fn handle_tick(&mut self, now: Time) {
        self.cx.now = self.clock.advance(now);
        if let Some(attempt) = &mut self.attempt {
            attempt.report(&mut self.cx);
        }
        self.tend_workers();
        if self.cx.since(self.last_heartbeat) + self.tick_every() / 2 >= self.cx.cadence().heartbeat {
            self.send_heartbeat();
        }
        if self.cx.since(self.last_chores) >= CHORES_EVERY {
            self.last_chores = self.cx.now;
            self.do_chores();
        }
    }

    fn do_chores(&mut self) {
        self.must_reach.retain(|peer| self.cx.record.membership.crew(peer.id).is_some());
        self.cx.out.extend(self.must_reach.iter().cloned().map(Action::ProbePeer));
        self.manifests.make_room(&mut self.cx);
        if self.cx.disk_failing {
            self.cx.out.push_back(Action::ProbeDisk);
        }
        let alone = self.cx.since(self.last_heard);
        if alone > LINGER_ALONE / 2 {
            self.pass_on(Holdup {
                reason: "a leader, since no coordinator answers this host as one".into(),
                data_lost: false,
            });
        }
        if self.departing {
            self.cx.send(ToLeader::Goodbye);
            if alone > LINGER_ALONE || self.begun == AttemptId::default() {
                self.cx.out.push_back(Action::Exit(None));
            }
        }
    }

    fn send_heartbeat(&mut self) {
        self.last_heartbeat = self.cx.now;
        let silent = self.workers.iter().filter_map(|(serial, worker)| Some((*serial, worker.silence(self.cx.now)?)));
        let mut beat = Heartbeat {
            silent: silent.collect(),
            lease: self.supply.lease,
            put_through: self.cx.puts.through(&self.cx.record),
            disk_failing: self.cx.disk_failing,
            ..Heartbeat::default()
        };
        if let Some(attempt) = &self.attempt {
            (beat.attempt, beat.busy, beat.stage) = (attempt.id, attempt.busy(), attempt.stage());
        }
        self.cx.send(ToLeader::Heartbeat(beat));
    }
}
