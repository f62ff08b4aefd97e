//! The leader's side of delegation: which host is in which group, and when it goes back to its direct link.
//!
//! | the leader sees | what follows |
//! | --- | --- |
//! | a wide job that is taking steps | its members' hosts are put in groups, each within one zone |
//! | a host that is silent, or leaves a message unacknowledged, for a little longer than a heartbeat | its session is closed |
//! | the same of a delegate | its [`relays`] are used, while the rest of its group fall silent and are closed |
//! | the end of a delegate's session or link | the sessions of its whole group are closed |
//! | a host that is no member, or a job that stands still | the same |
//! | a narrower job | every host is its own delegate |
//!
//! A host whose session has failed gets another only after a wait, which doubles with each failure in a row.

mod relays;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::message::{Down, Encoded, LeaderId, Parcel, SessionId, Up};
use super::stream::Stream;
use crate::clock::{AwakeClock, ms};
use crate::job_state::JobState;
use crate::membership::{HostInfo, Membership};
use crate::message::{Cadence, ToHost, ToLeader};
use crate::status::Status;
use crate::{HostId, Time};

/// A heartbeat may be half a host's tick late, and its delegate may keep it for a whole one.
const GRACE: Duration = ms(100);
/// The further time for an acknowledgement, since its message first has to reach the host.
const WAY_DOWN: Duration = ms(100);
/// A delegate has then missed a heartbeat, even in the widest job.
const QUIET_DELEGATE: Duration = ms(150);
/// The time for a host to reach its delegate.
const DIAL: Duration = ms(10_000);
const FIRST_WAIT: Duration = ms(1_000);
const LONGEST_WAIT: Duration = ms(64_000);

#[derive(Clone, Copy, Debug)]
pub struct Grouping {
    /// A job gets delegates with so many hosts, and keeps them down to three quarters of that.
    pub from_hosts: usize,
    pub group_size: usize,
    /// A narrower job has relays from so many hosts on.
    pub relays_from: usize,
}

impl Default for Grouping {
    fn default() -> Self {
        Self { from_hosts: 192, group_size: 32, relays_from: 2 }
    }
}

/// For the shell to carry out, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Dispatch {
    /// Send this on the direct links.
    Send(Vec<HostId>, ToHost),
    Disconnect(HostId),
    /// Hand this to the coordinator, as a message of that host.
    Deliver(HostId, ToLeader),
    /// Call [`crate::coordinator::Coordinator::handle_rerouted`].
    Rerouted(Rerouted),
}

/// A host that has been told to do without its delegate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rerouted {
    pub host: HostId,
    /// Its delegate is gone or overdue too, so the host's silence says nothing about the host.
    pub was_delegate_quiet: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Dialling,
    Open,
    /// The host has yet to answer `Close`.
    Closing,
}

#[derive(Clone, Debug)]
struct Session {
    delegate: HostId,
    stage: Stage,
    stream: Stream,
    heard: Time,
    relays: relays::Relays,
}

impl Session {
    /// Since when it has owed a message or an acknowledgement.
    fn quiet_since(&self) -> Time {
        self.stream.unacknowledged_since().map_or(self.heard, |sent| sent.min(self.heard))
    }
}

/// The way to a host that has a direct link.
#[derive(Clone, Debug, Default)]
struct Route {
    session: Option<Session>,
    /// When its last session failed, and how long it then had to wait for another.
    failure: Option<(Time, Duration)>,
}

#[derive(Clone, Debug, Default)]
struct Group {
    delegate: HostInfo,
    /// Those whose sessions are dialling or open, with the delegate.
    hosts: BTreeSet<HostId>,
    open: u32,
    /// The next batch.
    messages: Vec<Encoded>,
    parcels: BTreeMap<HostId, Parcel<u32>>,
}

impl Group {
    fn add(&mut self, host: HostId, stream: &Stream, message: &Encoded) {
        if !self.messages.last().is_some_and(|last| Encoded::ptr_eq(last, message)) {
            self.messages.push(message.clone());
        }
        self.parcels.entry(host).or_insert_with(|| stream.next_parcel()).messages.push(self.messages.len() as u32 - 1);
    }
}

/// Events go in by `send` and `handle_*`. Call [`poll`](Self::poll) only once the coordinator has no more actions, so that its
/// messages share their batches.
#[derive(Clone, Debug, Default)]
pub struct Dispatcher {
    grouping: Grouping,
    seed: LeaderId,
    is_wide: bool,
    clock: AwakeClock,
    now: Time,
    last_session: SessionId,
    routes: BTreeMap<HostId, Route>,
    /// By their delegates.
    groups: BTreeMap<HostId, Group>,
    has_batches: bool,
    out: VecDeque<Dispatch>,
}

impl Dispatcher {
    /// `seed` is different for every process.
    pub fn new(grouping: Grouping, seed: u64) -> Self {
        Self { grouping, seed, ..Self::default() }
    }

    pub fn poll(&mut self) -> Option<Dispatch> {
        if self.out.is_empty() && std::mem::take(&mut self.has_batches) {
            for (delegate, group) in self.groups.iter_mut().filter(|(_, group)| !group.parcels.is_empty()) {
                let parcels = std::mem::take(&mut group.parcels).into_iter().collect();
                let (messages, group_size) = (std::mem::take(&mut group.messages), group.open);
                self.out.push_back(direct(*delegate, Down::Batch { messages, parcels, group_size }));
            }
        }
        self.out.pop_front()
    }

    /// The host through which this one's messages go now, which may be itself.
    pub fn delegate_of(&self, host: HostId) -> Option<HostId> {
        self.session(host).filter(|it| it.stage == Stage::Open).map(|it| it.delegate)
    }

    /// Fills in what the coordinator doesn't know.
    pub fn name_delegates(&self, status: &mut Status) {
        let name = |host: &HostId| Some((host.to_string(), &self.groups.get(&self.delegate_of(*host)?)?.delegate.name));
        let names = BTreeMap::from_iter(self.routes.keys().filter_map(name));
        status.hosts.iter_mut().for_each(|host| host.delegate = names.get(&host.id).map(|name| name.to_string()));
    }

    /// Takes an `Action::Send`.
    pub fn send(&mut self, mut hosts: Vec<HostId>, message: ToHost) {
        // An agent learns from these which coordinator is behind a link.
        if matches!(message, ToHost::Welcome { .. } | ToHost::Inquiry(_) | ToHost::Ping { leading: false }) {
            hosts.iter().for_each(|host| self.close(*host));
        }
        if !self.groups.is_empty() {
            let encoded = Encoded::from(crate::encode(&message));
            hosts.retain(|host| self.add_to_batch(*host, &encoded).is_none());
        }
        if !hosts.is_empty() {
            self.out.push_back(Dispatch::Send(hosts, message));
        }
    }

    fn add_to_batch(&mut self, host: HostId, message: &Encoded) -> Option<()> {
        let session = self.routes.get_mut(&host)?.session.as_mut().filter(|session| session.stage == Stage::Open)?;
        for carrier in session.relays.in_use().iter().chain([&session.delegate]) {
            self.groups.entry(*carrier).and_modify(|group| group.add(host, &session.stream, message));
        }
        session.stream.keep(self.now, message.clone());
        self.has_batches = true;
        Some(())
    }

    /// Takes an `Action::Disconnect`.
    pub fn disconnect(&mut self, host: HostId) {
        self.close(host);
        self.handle_unlinked(host);
        self.out.push_back(Dispatch::Disconnect(host));
    }

    /// The host has a new direct link. What was on its way for an earlier one is lost.
    pub fn handle_linked(&mut self, host: HostId) {
        self.handle_unlinked(host);
        self.routes.insert(host, Route::default());
    }

    pub fn handle_unlinked(&mut self, host: HostId) {
        let session = self.routes.remove(&host).and_then(|route| route.session);
        if let Some(Session { delegate, stage, .. }) = session {
            self.leave_group(host, delegate, stage);
        }
    }

    /// Takes a `ToLeader::Delegation`.
    pub fn handle_message(&mut self, now: Time, host: HostId, message: Up) {
        self.now = self.clock.advance(now);
        let Some(Route { session: Some(session), .. }) = self.routes.get_mut(&host) else { return };
        match message {
            Up::Switch => {
                let early = session.stream.handle_switch();
                self.deliver(host, early);
            }
            Up::Close(parcel) if session.stage == Stage::Closing => {
                self.accept(host, parcel);
                self.routes.entry(host).or_default().session = None;
            }
            Up::Batch(parcels) => {
                session.relays.heard_directly = self.now;
                // A host that has not had its `Close` hears nothing, and must not seem well. It will send these again.
                for (sender, parcel) in parcels {
                    if self.is_closing(sender) {
                        continue;
                    }
                    self.accept(sender, parcel);
                    if sender != host {
                        self.handle_relayed(sender);
                    }
                }
            }
            Up::Close(_) => {}
        }
    }

    fn session(&self, host: HostId) -> Option<&Session> {
        self.routes.get(&host)?.session.as_ref()
    }

    fn is_closing(&self, host: HostId) -> bool {
        self.session(host).is_some_and(|session| session.stage == Stage::Closing)
    }

    fn accept(&mut self, host: HostId, parcel: Parcel) {
        let Some(Route { session: Some(session), .. }) = self.routes.get_mut(&host) else { return };
        let Some(messages) = session.stream.accept(parcel) else { return };
        session.heard = self.now;
        if session.stage == Stage::Dialling {
            session.stage = Stage::Open;
            self.groups.entry(session.delegate).and_modify(|group| group.open += 1);
            self.out.push_back(direct(host, Down::Switch));
        }
        self.deliver(host, messages);
    }

    fn deliver(&mut self, host: HostId, messages: Vec<ToLeader>) {
        self.out.extend(messages.into_iter().map(|message| Dispatch::Deliver(host, message)));
    }

    /// Has the host's messages go directly from now on, beginning with any that it may lack.
    fn close(&mut self, host: HostId) {
        let session = self.routes.get_mut(&host).and_then(|route| route.session.as_mut());
        let Some(session) = session.filter(|session| session.stage != Stage::Closing) else { return };
        let (delegate, stage) = (session.delegate, std::mem::replace(&mut session.stage, Stage::Closing));
        self.out.push_back(direct(host, Down::Close(session.stream.kept())));
        if stage == Stage::Open && delegate != host {
            let is_heard = |it: &Session| it.stage == Stage::Open && self.now <= it.heard + QUIET_DELEGATE;
            let was_delegate_quiet = !self.session(delegate).is_some_and(is_heard);
            self.out.push_back(Dispatch::Rerouted(Rerouted { host, was_delegate_quiet }));
        }
        self.leave_group(host, delegate, stage);
    }

    fn leave_group(&mut self, host: HostId, delegate: HostId, stage: Stage) {
        if let Some(group) = self.groups.remove(&host) {
            group.hosts.into_iter().for_each(|host| self.close(host));
        } else if let Some(group) = self.groups.get_mut(&delegate) {
            group.hosts.remove(&host);
            group.open -= u32::from(stage == Stage::Open);
        }
    }

    /// To be called before each tick of the coordinator, with the job if it leads that, and with its slack for overload.
    pub fn handle_tick(&mut self, now: Time, job: Option<&JobState>, slack: Duration) {
        self.now = self.clock.advance(now);
        let Grouping { from_hosts, relays_from, .. } = self.grouping;
        let from_hosts = if self.is_wide { from_hosts - from_hosts / 4 } else { from_hosts };
        let running = job.filter(|job| job.can_step() && !job.finished).map(|job| &job.membership);
        let running = running.filter(|membership| membership.hosts.len() >= from_hosts.min(relays_from));
        let is_wide = running.is_some_and(|membership| membership.hosts.len() >= from_hosts);
        if std::mem::replace(&mut self.is_wide, is_wide) != is_wide || running.is_none() {
            Vec::from_iter(self.groups.keys().copied()).into_iter().for_each(|delegate| self.close(delegate));
        }
        let Some(membership) = running else { return };
        self.close_failed(membership, slack);
        self.fill_groups(membership);
        self.tend_relays(membership, slack);
    }

    fn close_failed(&mut self, membership: &Membership, slack: Duration) {
        let limit = Cadence::of(membership.hosts.len()).heartbeat + GRACE + slack / 2;
        let mut failed = Vec::new();
        for (host, route) in &mut self.routes {
            let due = match &route.session {
                Some(Session { stage: Stage::Dialling, heard, .. }) => *heard + DIAL,
                Some(session @ Session { stage: Stage::Open, delegate, .. }) if delegate == host => {
                    session.given_up_at().unwrap_or(self.now)
                }
                Some(session @ Session { stage: Stage::Open, .. }) => {
                    let sent = session.stream.unacknowledged_since().unwrap_or(self.now);
                    session.heard.min(sent + WAY_DOWN) + limit
                }
                Some(Session { stage: Stage::Closing, .. }) | None => continue,
            };
            if self.now > due || membership.host(*host).is_none() {
                let recent = route.failure.filter(|(at, wait)| self.now < *at + *wait + LONGEST_WAIT);
                route.failure = Some((self.now, recent.map_or(FIRST_WAIT, |(_, wait)| LONGEST_WAIT.min(2 * wait))));
                failed.push(*host);
            }
        }
        failed.into_iter().for_each(|host| self.close(host));
    }

    fn fill_groups(&mut self, membership: &Membership) {
        let is_due =
            |route: &Route| route.session.is_none() && route.failure.is_none_or(|(at, wait)| self.now >= at + wait);
        let due = self.routes.iter().filter(|(_, route)| is_due(route));
        for host in Vec::from_iter(due.filter_map(|(host, _)| Some(&membership.host(*host)?.host))) {
            let has_room = |group: &&Group| {
                self.is_wide
                    && group.hosts.len() < self.grouping.group_size
                    && group.delegate.zone == host.zone
                    && !self.has_stalled(group.delegate.id)
            };
            match self.groups.values().find(has_room).map(|group| group.delegate.id) {
                // A delegate must know of its group before any other host dials it.
                Some(delegate) if self.delegate_of(delegate).is_none() => {}
                Some(delegate) => self.assign(host.id, delegate),
                None => {
                    self.groups.insert(host.id, Group { delegate: host.clone(), ..Group::default() });
                    self.assign(host.id, host.id);
                }
            }
        }
    }

    fn assign(&mut self, host: HostId, delegate: HostId) {
        let (Some(route), Some(group)) = (self.routes.get_mut(&host), self.groups.get_mut(&delegate)) else { return };
        self.last_session += 1;
        let session = self.last_session;
        route.session = Some(Session {
            delegate,
            stage: Stage::Dialling,
            stream: Stream::new(session),
            heard: self.now,
            relays: Default::default(),
        });
        group.hosts.insert(host);
        self.out.push_back(direct(host, Down::Assign { session, leader: self.seed, delegate: group.delegate.clone() }));
    }
}

fn direct(host: HostId, message: Down) -> Dispatch {
    Dispatch::Send(vec![host], ToHost::Delegation(message))
}
