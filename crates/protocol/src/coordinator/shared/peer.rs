//! One connected host, and the last that it said about itself. Any part reads a [`Peer`], and only this file writes one.

use std::ops::Deref;
use std::time::Duration;

use super::failed_copies::FailedCopies;
use super::outside_loops::OutsideLoops;
use crate::clock::ms;
use crate::commit::RecordId;
use crate::membership::HostInfo;
use crate::message::{CopyError, Heartbeat, Hello, Inventory, Reachable, Roster, Sink};
use crate::piece::{ObjectName, PieceKind};
use crate::transfer::Activity;
use crate::{AttemptId, Epoch, Serial, Step, Time};

/// How long a host that has held the job up is given only what no other host can take.
const SHUNNED: Duration = ms(30_000);

#[derive(Clone, Debug)]
pub struct Peer {
    pub hello: Hello,
    pub connected: Time,
    pub heard: Time,
    /// When the leader last gave it a way round a quiet delegate.
    way_restored: Time,
    /// Since when it has been heard, and has heard the leader, without a gap.
    pub in_touch_since: Time,
    pub beat: Heartbeat,
    /// When that came.
    pub beaten: Time,
    /// The last committed step at that time. The free space in the heartbeat allows for no later one.
    pub committed_at_beat: Step,
    /// When its heartbeats last showed that it had moved bytes.
    pub activity: Activity,
    /// Pings since its last heartbeat. Only a host that takes us for its leader sends heartbeats.
    pub bare_pings: u32,
    /// What it last told this coordinator as a standby.
    pub reachable: Option<Reachable>,
    /// `None` until it has sent one to this leader on this link.
    pub roster: Option<Roster>,
    pub outside_loops: OutsideLoops,
    /// The last epoch that changed its crew.
    pub changed: Epoch,
    /// Since when it has had candidates.
    pub applied: Option<Time>,
    /// When it asked to go.
    pub goodbye: Option<Time>,
    /// When it was last told that it must stay all the same.
    pub held: Option<Time>,
    /// Until then it is given only what no other host can take, since its disk or its way to the store held the job up.
    pub shunned_until: Time,
    pub failed_copies: FailedCopies,
    pub store: StoreAccess,
    /// The log has said that it can't use the store, and it has passed no check since.
    pub is_store_failure_logged: bool,
    /// The record that it has been sent as the last committed one, since its welcome.
    pub last_committed_sent: Option<RecordId>,
}

/// Whether a host's writes to the store count.
#[derive(Clone, Debug)]
pub enum StoreAccess {
    Unchecked,
    Checking { probe: ObjectName, since: Time, last_failure: Option<String> },
    Verified,
    Failed { at: Time, why: String },
}

impl StoreAccess {
    pub fn is_checking(&self, object: ObjectName) -> bool {
        matches!(self, Self::Checking { probe, .. } if *probe == object)
    }

    /// Why the last check or write failed, unless a check has passed since.
    pub fn failure(&self) -> Option<&str> {
        match self {
            Self::Checking { last_failure, .. } => last_failure.as_deref(),
            Self::Failed { why, .. } => Some(why),
            Self::Unchecked | Self::Verified => None,
        }
    }
}

impl Peer {
    pub fn info(&self) -> &HostInfo {
        &self.hello.host
    }

    pub fn has_notice(&self) -> bool {
        self.roster.as_ref().is_some_and(|roster| roster.has_notice)
    }

    /// Whether it has said goodbye, or is about to.
    pub fn is_departing(&self) -> bool {
        self.goodbye.is_some() || self.has_notice()
    }

    pub fn can_write(&self, sink: Sink) -> bool {
        match sink {
            Sink::Disk => !self.beat.disk_failing,
            Sink::Store => matches!(self.store, StoreAccess::Verified),
        }
    }
}

/// A [`Peer`] as the fleet lends it out. Its fields can be read, and changed only through these methods.
#[derive(Clone, Debug)]
pub struct PeerEntry(Peer);

impl Deref for PeerEntry {
    type Target = Peer;

    fn deref(&self) -> &Peer {
        &self.0
    }
}

#[cfg(test)]
impl std::ops::DerefMut for PeerEntry {
    fn deref_mut(&mut self) -> &mut Peer {
        &mut self.0
    }
}

impl PeerEntry {
    pub(super) fn new(now: Time, hello: Hello) -> Self {
        Self(Peer {
            hello,
            connected: now,
            heard: now,
            way_restored: Time::ZERO,
            in_touch_since: now,
            beat: Heartbeat::default(),
            beaten: now,
            committed_at_beat: Step(0),
            activity: Activity::default(),
            bare_pings: 0,
            reachable: None,
            roster: None,
            outside_loops: OutsideLoops::default(),
            changed: Epoch(0),
            applied: None,
            goodbye: None,
            held: None,
            shunned_until: Time::ZERO,
            failed_copies: FailedCopies::default(),
            store: StoreAccess::Unchecked,
            is_store_failure_logged: false,
            last_committed_sent: None,
        })
    }

    /// Forgets what it has told the last leader.
    pub(super) fn begin_term(&mut self) {
        let peer = &mut self.0;
        (peer.roster, peer.applied, peer.changed) = (None, None, Epoch(0));
        (peer.beat, peer.bare_pings, peer.goodbye) = (Heartbeat::default(), 0, None);
        (peer.store, peer.reachable) = (StoreAccess::Unchecked, None);
        peer.outside_loops = OutsideLoops::default();
    }

    /// Returns how long the silence before this sign of life was, as far as it was the host's own.
    pub(super) fn hear(&mut self, now: Time, was_silent: bool) -> Duration {
        if was_silent || self.beat.misses_leader {
            self.0.in_touch_since = now;
        }
        now.saturating_sub(std::mem::replace(&mut self.0.heard, now).max(self.way_restored))
    }

    /// Its silence so far was the leader's wait for its delegate. If that counted as a delay, it would lengthen the next such wait.
    pub fn handle_way_restored(&mut self, now: Time) {
        self.0.way_restored = now;
    }

    /// Its silence is counted from then on, unless it has been heard since.
    pub fn excuse_silence_until(&mut self, time: Time) {
        self.0.heard = self.heard.max(time);
    }

    pub(super) fn handle_goodbye(&mut self, now: Time) {
        self.0.goodbye.get_or_insert(now);
    }

    /// Its disk or its way to the store has held the job up.
    pub fn shun(&mut self, now: Time) {
        self.0.shunned_until = now + SHUNNED;
    }

    pub fn stop_shunning(&mut self) {
        self.0.shunned_until = Time::ZERO;
    }

    /// Its disk counts as failing until its next heartbeat.
    pub fn handle_failed_write(&mut self) {
        self.0.beat.disk_failing = true;
    }

    /// Counts a ping to the leader, and returns whether the host must have been won over by a deposed one.
    pub fn has_strayed(&mut self) -> bool {
        const SEVERAL: u32 = 3;
        self.0.bare_pings = (self.0.bare_pings + 1) % SEVERAL;
        self.0.bare_pings == 0
    }

    pub fn take_roster(&mut self, now: Time, mut roster: Roster) {
        if roster.epoch < self.0.changed {
            roster.candidates.clear();
        }
        self.0.applied = (!roster.candidates.is_empty()).then(|| self.0.applied.unwrap_or(now));
        self.0.outside_loops.handle_roster(now, &roster);
        self.0.roster = Some(roster);
    }

    pub fn crew_changed(&mut self, epoch: Epoch) {
        (self.0.changed, self.0.applied) = (epoch, None);
        self.0.roster.iter_mut().for_each(|roster| roster.candidates.clear());
    }

    /// `committed` is the job's last committed step.
    pub fn take_heartbeat(&mut self, now: Time, beat: Heartbeat, committed: Step) {
        self.0.activity.observe(now, beat.moved);
        (self.0.beat, self.0.beaten, self.0.bare_pings) = (beat, now, 0);
        self.0.committed_at_beat = committed;
    }

    /// Takes the roster's candidates off the last heartbeat's list of silent workers, and returns them with their silences.
    /// They are awake, and may be members again before the next heartbeat comes.
    pub fn wake_candidates(&mut self, roster: &Roster) -> Vec<(Serial, Duration)> {
        let is_candidate = |serial| roster.candidates.iter().any(|member| member.serial == serial);
        self.0.beat.silent.extract_if(.., |(serial, _)| is_candidate(*serial)).collect()
    }

    /// It says ahead of its next heartbeat that it has hashed this attempt's result.
    pub fn handle_hashed_result(&mut self, attempt: AttemptId) {
        self.0.beat.hashed_result = attempt;
    }

    pub fn take_reachable(&mut self, reachable: Reachable) {
        self.0.reachable = Some(reachable);
    }

    /// A host sends a starting leader no heartbeats, so its inventory stands in for one. A fence may need room, and the
    /// copying of a reserve needs to know how the host's disk and transfers are doing.
    pub fn take_inventory(&mut self, now: Time, inventory: &Inventory, has_reserve: bool) {
        (self.0.beat.synced_snapshot, self.0.beat.budget) = (inventory.synced_snapshot, inventory.budget);
        if has_reserve {
            self.0.activity.observe(now, inventory.moved);
            self.0.beat.disk_failing = inventory.disk_failing;
            // That is from an earlier term, and nothing would take it back.
            self.0.beat.unreached.clear();
        }
    }

    pub fn handle_copied(&mut self, now: Time, kind: PieceKind, error: Option<&CopyError>) {
        self.0.failed_copies.handle_answer(now, kind, error);
    }

    pub(super) fn failed_copies_mut(&mut self) -> &mut FailedCopies {
        &mut self.0.failed_copies
    }

    pub(super) fn handle_held(&mut self, now: Time) {
        self.0.held = Some(now);
    }

    pub fn handle_welcomed(&mut self) {
        self.0.last_committed_sent = None;
    }

    /// Returns whether it has yet to be sent this record as the last committed one, and notes that it is.
    pub fn poll_last_committed(&mut self, record: RecordId) -> bool {
        self.0.last_committed_sent.replace(record) != Some(record)
    }

    /// Returns the check's probe, which is that of the check under way, if there is one.
    pub fn begin_store_check(&mut self, now: Time, new_probe: ObjectName) -> ObjectName {
        let probe = if let StoreAccess::Checking { probe, .. } = self.store { probe } else { new_probe };
        let last_failure = self.store.failure().map(String::from);
        self.0.store = StoreAccess::Checking { probe, since: now, last_failure };
        probe
    }

    /// The check that is under way, if any, begins again.
    pub fn restart_store_check(&mut self) {
        if matches!(self.store, StoreAccess::Checking { .. }) {
            self.0.store = StoreAccess::Unchecked;
        }
    }

    pub fn pass_store_check(&mut self) {
        (self.0.store, self.0.is_store_failure_logged) = (StoreAccess::Verified, false);
    }

    /// The caller has logged the failure, unless an earlier one was.
    pub fn fail_store_check(&mut self, at: Time, why: String) {
        self.handle_failed_put(at, why);
        self.0.is_store_failure_logged = true;
    }

    /// Its store is checked again after a pause.
    pub fn handle_failed_put(&mut self, at: Time, why: String) {
        self.0.store = StoreAccess::Failed { at, why };
    }

    /// Its store is checked again at once, unless a check is due already.
    pub fn doubt_store(&mut self) {
        if matches!(self.store, StoreAccess::Verified) {
            self.0.store = StoreAccess::Unchecked;
        }
    }
}
