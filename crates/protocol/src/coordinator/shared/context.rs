//! What every part of a leader works with.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use twox_hash::XxHash3_64;

use super::action::{Action, Config, SaveMode, StoreRequest};
use super::decisions::Decisions;
use super::fleet::{Fleet, PING_EVERY};
use super::holds::Holds;
use super::lone_disk::LoneDisk;
use super::migration::Migration;
use super::peer::PeerEntry;
use super::refusals::Refusals;
use super::room::Room;
use super::store_calls::{OnFailure, StoreCalls};
use super::store_health::StoreHealth;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::departure::KeepReason;
use crate::job_state::JobState;
use crate::message::{Sink, ToHost};
use crate::step_ages::StepAges;
use crate::{HostId, JobId, Step, Time};

/// Messages of a process that has ended may still arrive for this long.
const LAST_MESSAGES: Duration = ms(1_000);

#[derive(Clone, Debug, Default)]
pub struct Context {
    pub now: Time,
    pub config: Config,
    pub job: JobState,
    /// The newest record that this term has committed. It is blank until the term's fence is committed.
    pub committed: Arc<CommitRecord>,
    /// They outlive a term.
    pub ages: StepAges,
    pub store_health: StoreHealth,
    pub store_calls: StoreCalls,
    pub migration: Migration,
    pub holds: Holds,
    pub room: Room,
    pub lone_disk: LoneDisk,
    /// The nonce of the last fence that this process sent to a store, which a ledger may have lost.
    pub last_fence: Option<u64>,
    pub decisions: Decisions,
    /// An operator has sent this process `instep stop`.
    pub was_asked_to_stop: bool,
    /// The steps that this leader has chosen for `instep keep`.
    pub steps_to_keep: BTreeSet<Step>,
    /// This process has led the job, or stood by while another did, and has not seen the ledger go back since. See
    /// [`crate::coordinator::election::new_job`].
    pub has_seen_job_led: bool,
    /// It has been out of touch with a new job for so long that the ledger may have been restored meanwhile.
    pub has_lost_track: bool,
    /// This term begins no commit record before then.
    pub earliest_record: Time,
    pub fleet: Fleet,
    pub refusals: Refusals,
    /// Set by any part of the leader that finds that this term can't go on.
    pub restart: Option<Restart>,
    pub out: VecDeque<Action>,
    pub draws: u64,
}

/// The leader steps down, and begins another term if the ledger still names it.
#[derive(Clone, Debug)]
pub struct Restart {
    pub why: String,
    /// Nothing suggests another leader, so the next term needs no quorum to believe the ledger.
    pub is_trusted: bool,
}

impl Context {
    /// The writes that count. With a store, host disks are only a cache.
    pub fn sink(&self) -> Sink {
        if self.config.store.is_some() { Sink::Store } else { Sink::Disk }
    }

    /// The interval at which snapshots commit steps in place of a log, if they do so now.
    pub fn save_interval(&self) -> Option<Duration> {
        self.usual_save_interval().filter(|_| !self.holds_lone_steps())
    }

    /// Whether a lone member's steps stay in the log. Only a snapshot frees them, so the room for that must be sure.
    pub fn holds_lone_steps(&self) -> bool {
        (self.config.store.is_none() || self.room.is_known()) && self.job.has_few_lone_steps()
    }

    /// `--save-every`, while the job has a store.
    pub fn usual_save_interval(&self) -> Option<Duration> {
        match self.config.save {
            SaveMode::Every(interval) if self.config.store.is_some() => Some(interval),
            _ => None,
        }
    }

    /// For a leader whose term has begun. A starting one must not forget ages, since its ledger may lack their steps.
    pub fn follow_ages(&mut self) {
        self.ages.follow(&self.job, self.committed.state());
    }

    /// Sends a request, and repeats it until it has an answer that is not a failure.
    pub fn call_store(&mut self, url: &str, request: StoreRequest) {
        self.out.push_back(self.store_calls.start(self.now, url, request, OnFailure::Retry));
    }

    /// Sends a request whose answer may be a failure, of any kind but SlowDown. That is waited out.
    pub fn call_store_once(&mut self, url: &str, request: StoreRequest) {
        self.out.push_back(self.store_calls.start(self.now, url, request, OnFailure::Report));
    }

    /// What is wrong with the job's own store. During `instep store` there are also requests to another.
    pub fn own_store_trouble(&self) -> Option<String> {
        self.store_calls.trouble_with(self.now, |url| Some(url) == self.config.store.as_deref())
    }

    /// Says why, if no host can write to the store and some have failed to.
    pub fn store_access_trouble(&self) -> Option<String> {
        let failure = self.fleet.heard(self.now).find_map(|peer| Some((peer.info(), peer.store.failure()?)));
        let (host, why) = failure.filter(|_| !self.fleet.heard(self.now).any(|peer| peer.can_write(Sink::Store)))?;
        Some(format!("a host that can write to the store. {} can't: {why}", host.name))
    }

    /// Sends away the hosts whose disks hold another job. `known` may know more of a host than its first message said.
    pub fn turn_away_strangers(&mut self, job: JobId, known: impl Fn(HostId) -> Option<JobId>) {
        let jobs = self.fleet.iter().filter_map(|peer| Some((peer.info(), peer.hello.job.or(known(peer.info().id))?)));
        let strangers: Vec<_> =
            jobs.filter(|(_, other)| *other != job).map(|(host, other)| (host.clone(), other)).collect();
        for (host, other) in strangers {
            self.note(format!("turned away {} ({}): it holds another job's data", host.name, host.address));
            let why = format!("its directory holds another job's data (job {other}, and this is job {job})");
            self.remember_refusal(host.id, &why);
            self.send(host.id, ToHost::TurnedAway(why));
            self.fleet.remove(host.id);
        }
    }

    /// Whether the host may be welcomed. Two hosts with one disk id would count as one witness, and after a restart the
    /// one that is behind could answer for both. So the later one waits, and is sent away if the other stays alive.
    pub fn admits_disk(&mut self, host: HostId) -> bool {
        let Some(twin) = self.fleet.earlier_twin(self.now, host) else { return true };
        if self.fleet.get(host).is_some_and(|peer| twin.beaten > peer.connected + LAST_MESSAGES) {
            let why = format!("its directory is a copy of that of {}. Start it with an empty --dir", twin.info().name);
            self.note(format!("turned away {}: {why}", self.fleet.name(host)));
            self.remember_refusal(host, &why);
            self.send(host, ToHost::TurnedAway(why));
            self.fleet.remove(host);
        }
        false
    }

    /// Keeps the reason for `instep status`. Returns whether it is news.
    pub fn remember_refusal(&mut self, host: HostId, reason: &str) -> bool {
        self.fleet.get(host).is_some_and(|peer| self.refusals.add(self.now, &peer.hello, reason))
    }

    /// Tells a host that it must not exit yet, unless it has just been told.
    pub fn hold(&mut self, host: HostId, why: KeepReason, is_moving: bool) {
        let now = self.now;
        let is_due = |peer: &&mut PeerEntry| peer.held.is_none_or(|at| now.saturating_sub(at) >= PING_EVERY);
        if let Some(peer) = self.fleet.get_mut(host).filter(is_due) {
            peer.handle_held(now);
            self.send(host, ToHost::Needed { why, is_moving });
        }
    }

    pub fn send(&mut self, to: HostId, message: ToHost) {
        self.out.push_back(Action::Send(vec![to], message));
    }

    pub fn send_to_members(&mut self, message: ToHost) {
        let members = self.job.membership.hosts.iter().map(|crew| crew.host.id);
        self.out.push_back(Action::Send(members.collect(), message));
    }

    pub fn send_to_all(&mut self, message: ToHost) {
        self.out.push_back(Action::Send(self.fleet.ids().collect(), message));
    }

    pub fn note(&mut self, note: String) {
        self.out.push_back(Action::Note(note));
    }

    pub fn random(&mut self) -> u64 {
        self.draws += 1;
        XxHash3_64::oneshot_with_seed(self.config.seed, &self.draws.to_le_bytes())
    }

    /// The workers that were in a position to work, spares beyond the limit aside.
    pub fn able(&self) -> u32 {
        let awake = self.fleet.awake(self.now);
        let able = awake
            .map(|(peer, roster)| roster.alive.len().saturating_sub(roster.resting.len() + peer.beat.silent.len()));
        (able.sum::<usize>() as u32).min(self.job.limits.max_workers)
    }

    pub fn since(&self, then: Time) -> Duration {
        self.now.saturating_sub(then)
    }
}

#[cfg(test)]
impl Context {
    /// Connects a host with an empty disk. The test then fills in its heartbeat and its roster.
    pub fn connect(&mut self, host: crate::membership::HostInfo) -> &mut super::fleet::Peer {
        let id = host.id;
        self.fleet.connect(self.now, crate::message::Hello { host, ..Default::default() });
        self.fleet.get_mut(id).expect("it has just connected")
    }
}
