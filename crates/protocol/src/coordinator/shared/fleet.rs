//! The hosts that have a link to this coordinator, members or not, and the last that each said about itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::failed_copies::FailedCopies;
use super::new_links::NewLinks;
use super::overload::Overload;
use crate::clock::ms;
use crate::commit::RecordId;
use crate::coordinator::Action;
use crate::job_state::JobState;
use crate::membership::{HostInfo, Membership};
use crate::message::{Heartbeat, Hello, Reachable, Roster, Sink};
use crate::piece::ObjectName;
use crate::transfer::Activity;
use crate::{DiskId, Epoch, HostId, Step, Time};

/// How often hosts are told that the link is alive, and why the job isn't moving.
pub const PING_EVERY: Duration = ms(500);
/// How long hosts may take to notice that a coordinator died without a word, and to dial the one that took its address.
pub const REDIAL: Duration = ms(3_500);
/// A host that has been silent for this long is no longer described as being here.
pub const GONE: Duration = ms(3_000);
/// A host that is no member and has been silent for this long has vanished, and its link is closed.
pub const VANISHED: Duration = ms(10_000);
/// How long a host that has held the job up is given only what no other host can take.
const SHUNNED: Duration = ms(30_000);
/// A host that sends no heartbeats still pings twice in this time.
const TWO_PINGS: Duration = ms(1_000);

#[derive(Clone, Debug)]
pub struct Peer {
    pub hello: Hello,
    pub connected: Time,
    pub heard: Time,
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
    /// It is checked again after a pause.
    pub fn handle_failed_put(&mut self, at: Time, why: String) {
        *self = Self::Failed { at, why };
    }

    /// It is checked again at once, unless a check is due already.
    pub fn doubt(&mut self) {
        if matches!(self, Self::Verified) {
            *self = Self::Unchecked;
        }
    }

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

    /// Its disk or its way to the store has held the job up.
    pub fn shun(&mut self, now: Time) {
        self.shunned_until = now + SHUNNED;
    }

    pub fn stop_shunning(&mut self) {
        self.shunned_until = Time::ZERO;
    }

    /// Its disk counts as failing until its next heartbeat.
    pub fn handle_failed_write(&mut self) {
        self.beat.disk_failing = true;
    }

    pub fn can_write(&self, sink: Sink) -> bool {
        match sink {
            Sink::Disk => !self.beat.disk_failing,
            Sink::Store => matches!(self.store, StoreAccess::Verified),
        }
    }

    /// Counts a ping to the leader, and returns whether the host must have been won over by a deposed one.
    pub fn has_strayed(&mut self) -> bool {
        const SEVERAL: u32 = 3;
        self.bare_pings = (self.bare_pings + 1) % SEVERAL;
        self.bare_pings == 0
    }

    pub fn take_roster(&mut self, now: Time, mut roster: Roster) {
        if roster.epoch < self.changed {
            roster.candidates.clear();
        }
        self.applied = (!roster.candidates.is_empty()).then(|| self.applied.unwrap_or(now));
        self.roster = Some(roster);
    }

    pub fn crew_changed(&mut self, epoch: Epoch) {
        (self.changed, self.applied) = (epoch, None);
        self.roster.iter_mut().for_each(|roster| roster.candidates.clear());
    }

    /// `committed` is the job's last committed step.
    pub fn take_heartbeat(&mut self, now: Time, beat: Heartbeat, committed: Step) {
        self.activity.observe(now, beat.moved);
        (self.beat, self.beaten, self.bare_pings) = (beat, now, 0);
        self.committed_at_beat = committed;
    }
}

#[derive(Clone, Debug, Default)]
pub struct Fleet {
    peers: BTreeMap<HostId, Peer>,
    /// The disks whose hosts have said goodbye, and have not connected since. It outlasts their links, and the term.
    departed: BTreeSet<DiskId>,
    /// See [`Self::expect_only_pings`].
    expects_only_pings: bool,
    pub overload: Overload,
    pub new_links: NewLinks,
    slack_for_handshakes: Duration,
}

impl Fleet {
    pub fn connect(&mut self, now: Time, hello: Hello) {
        let peer = Peer {
            hello,
            connected: now,
            heard: now,
            in_touch_since: now,
            beat: Heartbeat::default(),
            beaten: now,
            committed_at_beat: Step(0),
            activity: Activity::default(),
            bare_pings: 0,
            reachable: None,
            roster: None,
            changed: Epoch(0),
            applied: None,
            goodbye: None,
            held: None,
            shunned_until: Time::ZERO,
            failed_copies: FailedCopies::default(),
            store: StoreAccess::Unchecked,
            is_store_failure_logged: false,
            last_committed_sent: None,
        };
        self.departed.remove(&peer.info().id.disk);
        self.peers.insert(peer.info().id, peer);
    }

    pub fn handle_goodbye(&mut self, now: Time, host: HostId) {
        if let Some(peer) = self.peers.get_mut(&host) {
            peer.goodbye.get_or_insert(now);
            self.departed.insert(host.disk);
        }
    }

    pub fn has_departed(&self, disk: DiskId) -> bool {
        self.departed.contains(&disk)
    }

    /// Forgets the goodbyes of the other disks.
    pub fn retain_departed(&mut self, is_kept: impl Fn(&DiskId) -> bool) {
        self.departed.retain(is_kept);
    }

    pub fn remove(&mut self, host: HostId) {
        self.peers.remove(&host);
    }

    /// Notes a sign of life, and returns how long the silence before it was.
    pub fn hear(&mut self, now: Time, host: HostId) -> Option<Duration> {
        let was_silent = !self.is_heard(now, host);
        let peer = self.peers.get_mut(&host)?;
        if was_silent || peer.beat.misses_leader {
            peer.in_touch_since = now;
        }
        Some(now.saturating_sub(std::mem::replace(&mut peer.heard, now)))
    }

    /// Until a term begins, a host counts as heard between two of its pings. A starting leader gets no heartbeats.
    pub fn expect_only_pings(&mut self) {
        self.expects_only_pings = true;
    }

    /// Hosts only ping a standby now and then, so silences are counted from here. A host that has missed several pings
    /// stays silent, or each new term would wait for it again.
    pub fn begin_term(&mut self, now: Time) {
        self.expects_only_pings = false;
        for peer in self.peers.values_mut() {
            if now.saturating_sub(peer.heard) < GONE {
                peer.heard = now;
            }
            (peer.roster, peer.applied, peer.changed) = (None, None, Epoch(0));
            (peer.beat, peer.bare_pings, peer.goodbye) = (Heartbeat::default(), 0, None);
            (peer.store, peer.reachable) = (StoreAccess::Unchecked, None);
        }
    }

    pub fn drop_silent(&mut self, now: Time, job: &JobState, out: &mut VecDeque<Action>) {
        let limit = VANISHED + self.slack();
        self.peers.retain(|host, peer| {
            let keep = now.saturating_sub(peer.heard) < limit || job.membership.host(*host).is_some();
            if !keep {
                out.push_back(Action::Disconnect(*host));
            }
            keep
        });
    }

    /// The processes that have, or had, the same disk as this host.
    pub fn on_disk_of(&self, host: HostId) -> impl Iterator<Item = &Peer> {
        self.peers.range(HostId { boot: 0, ..host }..=HostId { boot: u32::MAX, ..host }).map(|(_, peer)| peer)
    }

    /// Whether some process with this disk has a link, and none is heard.
    pub fn is_disk_silent(&self, now: Time, disk: DiskId) -> bool {
        let mut links = self.on_disk_of(HostId { disk, boot: 0 }).peekable();
        links.peek().is_some() && links.all(|peer| !self.is_heard(now, peer.info().id))
    }

    /// A host that is heard, has the same disk id, and connected earlier. Since a directory is locked by its host, either
    /// that process has only just ended, or one directory is a copy of the other.
    pub fn earlier_twin(&self, now: Time, host: HostId) -> Option<&Peer> {
        let order = (self.get(host)?.connected, host);
        let mut earlier = self.on_disk_of(host).filter(|peer| (peer.connected, peer.info().id) < order);
        earlier.find(|peer| self.is_heard(now, peer.info().id))
    }

    pub fn get(&self, host: HostId) -> Option<&Peer> {
        self.peers.get(&host)
    }

    pub fn get_mut(&mut self, host: HostId) -> Option<&mut Peer> {
        self.peers.get_mut(&host)
    }

    pub fn ids(&self) -> impl Iterator<Item = HostId> + '_ {
        self.peers.keys().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.peers.values_mut()
    }

    pub fn len(&self) -> usize {
        self.peers.len()
    }

    /// What to add to any limit on a silence or a wait. See [`super::overload`].
    pub fn slack(&self) -> Duration {
        self.overload.slack() + self.slack_for_handshakes
    }

    /// See [`super::new_links`].
    pub fn allow_for_handshakes(&mut self, now: Time, membership: &Membership) {
        let limit = crate::message::Cadence::of(membership.hosts.len()).heartbeat * 5 / 2;
        let silent = self.peers.iter().filter(|(_, peer)| now > peer.heard + limit).map(|(host, _)| *host);
        self.slack_for_handshakes = self.new_links.slack(membership, silent);
    }

    fn moment(&self) -> Duration {
        if self.expects_only_pings {
            return TWO_PINGS + self.slack();
        }
        ms(150) + 2 * crate::message::Cadence::of(self.peers.len()).heartbeat + self.slack()
    }

    pub fn is_heard(&self, now: Time, host: HostId) -> bool {
        self.get(host).is_some_and(|peer| now.saturating_sub(peer.heard) < self.moment())
    }

    /// The hosts that were heard a moment ago.
    pub fn heard(&self, now: Time) -> impl Iterator<Item = &Peer> {
        let moment = self.moment();
        self.iter().filter(move |peer| now.saturating_sub(peer.heard) < moment)
    }

    /// Those of them that have sent their rosters.
    pub fn awake(&self, now: Time) -> impl Iterator<Item = (&Peer, &Roster)> {
        self.heard(now).filter_map(|peer| Some((peer, peer.roster.as_ref()?)))
    }

    pub fn directory(&self) -> Vec<HostInfo> {
        self.iter().map(|peer| peer.info().clone()).collect()
    }

    pub fn name(&self, host: HostId) -> String {
        self.get(host).map_or_else(|| host.to_string(), |peer| peer.info().name.clone())
    }
}
