//! The hosts that have a link to this coordinator, members or not, and the last that each said about itself.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Deref;
use std::time::Duration;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::new_links::NewLinks;
use super::overload::Overload;
use super::peer::PeerEntry;
pub use super::peer::{Peer, StoreAccess};
use crate::clock::ms;
use crate::coordinator::Action;
use crate::job_state::JobState;
use crate::membership::{HostInfo, Membership};
use crate::message::{Hello, Roster};
use crate::{DiskId, HostId, Time};

/// How often hosts are told that the link is alive, and why the job isn't moving.
pub const PING_EVERY: Duration = ms(500);
/// How long hosts may take to notice that a coordinator died without a word, and to dial the one that took its address.
pub const REDIAL: Duration = ms(3_500);
/// A host that has been silent for this long is no longer described as being here.
pub const GONE: Duration = ms(3_000);
/// A host that is no member and has been silent for this long has vanished, and its link is closed.
pub const VANISHED: Duration = ms(10_000);
/// A host that sends no heartbeats still pings twice in this time.
const TWO_PINGS: Duration = ms(1_000);

#[derive(Clone, Debug, Default)]
pub struct Fleet {
    /// In the order of their ids. They are hashed too, since each tick looks every member up several times.
    peers: IndexMap<HostId, PeerEntry, FxBuildHasher>,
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
        let peer = PeerEntry::new(now, hello);
        self.departed.remove(&peer.info().id.disk);
        self.peers.insert_sorted(peer.info().id, peer);
    }

    pub fn handle_goodbye(&mut self, now: Time, host: HostId) {
        if let Some(peer) = self.peers.get_mut(&host) {
            peer.handle_goodbye(now);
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
        self.peers.shift_remove(&host);
    }

    /// Notes a sign of life, and returns how long the silence before it was.
    pub fn hear(&mut self, now: Time, host: HostId) -> Option<Duration> {
        let was_silent = !self.is_heard(now, host);
        Some(self.peers.get_mut(&host)?.hear(now, was_silent))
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
                peer.excuse_silence_until(now);
            }
            peer.begin_term();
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
        let first = self.peers.partition_point(|other, _| other.disk < host.disk);
        self.peers[first..].iter().take_while(move |(other, _)| other.disk == host.disk).map(|(_, peer)| &**peer)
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
        self.peers.get(&host).map(Deref::deref)
    }

    pub fn get_mut(&mut self, host: HostId) -> Option<&mut PeerEntry> {
        self.peers.get_mut(&host)
    }

    pub fn ids(&self) -> impl Iterator<Item = HostId> + '_ {
        self.peers.keys().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values().map(Deref::deref)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut PeerEntry> {
        self.peers.values_mut()
    }

    pub fn len(&self) -> usize {
        self.peers.len()
    }

    /// What to add to any limit on a silence or a wait. See [`super::overload`].
    pub fn slack(&self) -> Duration {
        self.overload.slack() + self.slack_for_handshakes
    }

    /// See [`Overload::coming_slack`].
    pub fn coming_slack(&self) -> Duration {
        self.overload.coming_slack() + self.slack_for_handshakes
    }

    pub fn review_overload(&mut self, now: Time) {
        self.overload.handle_silences(now, |host| Some(now.saturating_sub(self.peers.get(&host)?.heard)));
        self.overload.handle_tick(now, self.peers.len());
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
