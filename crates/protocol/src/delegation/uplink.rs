//! A host's side of delegation: its own session with each coordinator, and the group that it may be the delegate of.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::message::{Barrier, Down, Encoded, Hold, LeaderId, Parcel, PeerMessage, Up};
use super::stream::Stream;
use crate::clock::ms;
use crate::host::Link;
use crate::membership::HostInfo;
use crate::message::{ToHost, ToLeader};
use crate::{HostId, Time};

/// The leader has stopped using the relays if it has not asked for this long.
const RELAYED_FOR: Duration = super::ASK_EVERY.saturating_mul(2);
/// A host ticks much more often towards the end of a step, and what can wait is not sent at each of those ticks.
const BETWEEN_BATCHES: Duration = ms(35);
/// More than a step has.
const BARRIERS: usize = 16;

/// For the shell to carry out, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UplinkAction {
    /// Send this on the direct link.
    Send(Link, ToLeader),
    /// Hand this to the host, as a message on that link. It also shows that the coordinator is alive.
    Deliver(Link, ToHost),
    /// Replace the connections to this link's delegate or relays. A failure needs no report.
    Connect(Link, Vec<HostInfo>),
    /// Send this on each of those.
    ToDelegate(Link, PeerMessage),
    /// Send this on the connection that the host has made to this one, if there is one.
    ToMember(HostId, PeerMessage),
}

#[derive(Clone, Debug)]
struct Session {
    leader: LeaderId,
    stream: Stream,
    has_switched: bool,
    /// Until then, its relays get a copy of all that it sends.
    relayed_until: Time,
    /// If this host is the delegate.
    collected: Option<Collected>,
}

/// What a delegate has of its group's messages.
#[derive(Clone, Debug, Default)]
struct Collected {
    group_size: u32,
    parcels: Vec<(HostId, Parcel)>,
    /// How many hosts have reached each, newest last.
    barriers: VecDeque<(Barrier, u32)>,
}

impl Collected {
    /// Returns whether all are to be sent now.
    fn add(&mut self, host: HostId, parcel: Parcel, hold: Hold) -> bool {
        self.parcels.push((host, parcel));
        if self.group_size <= 1 {
            return true;
        }
        let Hold::UntilAll(barrier) = hold else { return hold == Hold::Never };
        let index = self.barriers.iter().position(|(other, _)| *other == barrier);
        let hosts = 1 + index.and_then(|index| self.barriers.remove(index)).map_or(0, |(_, hosts)| hosts);
        if hosts < self.group_size {
            self.barriers.push_back((barrier, hosts));
            self.barriers.drain(..self.barriers.len().saturating_sub(BARRIERS));
        }
        hosts >= self.group_size
    }

    fn take(&mut self, link: Link) -> Option<UplinkAction> {
        (!self.parcels.is_empty()).then(|| send(link, Up::Batch(std::mem::take(&mut self.parcels))))
    }
}

fn send(link: Link, message: Up) -> UplinkAction {
    UplinkAction::Send(link, ToLeader::Delegation(message))
}

/// Events go in by `route` and `handle_*`. After each, call [`poll`](Self::poll) until it gives `None`.
#[derive(Clone, Debug)]
pub struct Uplink {
    me: HostId,
    sessions: BTreeMap<Link, Session>,
    last_tick: Time,
    last_batches: Time,
    out: VecDeque<UplinkAction>,
}

impl Uplink {
    pub fn new(me: HostId) -> Self {
        Self { me, sessions: BTreeMap::new(), last_tick: Time::ZERO, last_batches: Time::ZERO, out: VecDeque::new() }
    }

    pub fn poll(&mut self) -> Option<UplinkAction> {
        self.out.pop_front()
    }

    /// Takes a message for a coordinator. Gives it back if it is to be sent on the direct link at once.
    pub fn route(&mut self, now: Time, link: Link, message: ToLeader) -> Option<ToLeader> {
        if self.sessions.is_empty() && self.out.is_empty() {
            return Some(message);
        }
        self.send(now, link, message);
        None
    }

    pub(super) fn send(&mut self, now: Time, link: Link, message: ToLeader) {
        let Some(session) = self.sessions.get_mut(&link).filter(|session| session.has_switched) else {
            return self.out.push_back(UplinkAction::Send(link, message));
        };
        let encoded = Encoded::from(crate::encode(&message));
        let parcel = Parcel { messages: vec![encoded.clone()], ..session.stream.next_parcel() };
        session.stream.keep(now, encoded);
        self.send_parcel(link, parcel, Hold::of(&message));
    }

    fn send_parcel(&mut self, link: Link, parcel: Parcel, hold: Hold) {
        let session = &self.sessions[&link];
        let message = |parcel, hold| PeerMessage::ForLeader(session.leader, parcel, hold);
        if session.collected.is_none() {
            return self.out.push_back(UplinkAction::ToDelegate(link, message(parcel, hold)));
        }
        if self.last_tick < session.relayed_until {
            self.out.push_back(UplinkAction::ToDelegate(link, message(parcel.clone(), Hold::Never)));
        }
        self.handle_peer(self.me, message(parcel, hold));
    }

    /// Takes a `ToHost::Delegation`.
    pub fn handle_message(&mut self, link: Link, message: Down) {
        match (message, self.sessions.get_mut(&link)) {
            (Down::Assign { session, leader, delegate }, _) => {
                let (stream, is_delegate) = (Stream::new(session), delegate.id == self.me);
                let (probe, collected) = (stream.next_parcel(), is_delegate.then(Collected::default));
                self.sessions.insert(
                    link,
                    Session { leader, stream, has_switched: false, relayed_until: Time::ZERO, collected },
                );
                self.out.push_back(UplinkAction::Connect(link, Vec::from_iter((!is_delegate).then_some(delegate))));
                self.send_parcel(link, probe, Hold::UntilTick);
            }
            (Down::Switch, Some(session)) => {
                session.has_switched = true;
                let early = session.stream.handle_switch();
                self.out.push_back(send(link, Up::Switch));
                self.deliver(link, early);
            }
            (Down::Relays(hosts), Some(_)) => self.out.push_back(UplinkAction::Connect(link, hosts)),
            (Down::Close(parcel), Some(session)) => {
                let missed = session.stream.accept(parcel).unwrap_or_default();
                self.out.push_back(send(link, Up::Close(session.stream.kept())));
                self.handle_unlinked(link);
                self.deliver(link, missed);
            }
            (
                Down::Batch { messages, parcels, group_size },
                Some(Session { leader, collected: Some(collected), .. }),
            ) => {
                collected.group_size = group_size;
                let leader = *leader;
                for (host, Parcel { session, received, first, messages: indices }) in parcels {
                    let messages = indices.iter().map_while(|index| messages.get(*index as usize).cloned()).collect();
                    let message = PeerMessage::FromLeader(leader, Parcel { session, received, first, messages });
                    if host == self.me {
                        self.handle_peer(host, message);
                    } else {
                        self.out.push_back(UplinkAction::ToMember(host, message));
                    }
                }
            }
            (Down::Switch | Down::Relays(_) | Down::Close(_) | Down::Batch { .. }, _) => {}
        }
    }

    pub fn handle_peer(&mut self, from: HostId, message: PeerMessage) {
        let (PeerMessage::ForLeader(leader, ..) | PeerMessage::FromLeader(leader, _)) = message;
        let Some((&link, session)) = self.sessions.iter_mut().find(|(_, it)| it.leader == leader) else { return };
        match message {
            PeerMessage::ForLeader(_, parcel, hold) => {
                if let Some(collected) = &mut session.collected
                    && collected.add(from, parcel, hold)
                {
                    self.out.extend(collected.take(link));
                }
            }
            PeerMessage::FromLeader(_, parcel) => {
                let messages = session.stream.accept(parcel).unwrap_or_default();
                let is_relayed = from != self.me && session.collected.is_some();
                if is_relayed
                    && std::mem::replace(&mut session.relayed_until, self.last_tick + RELAYED_FOR) <= self.last_tick
                {
                    let kept = PeerMessage::ForLeader(leader, session.stream.kept(), Hold::Never);
                    self.out.push_back(UplinkAction::ToDelegate(link, kept));
                }
                self.deliver(link, messages);
            }
        }
    }

    fn deliver(&mut self, link: Link, messages: Vec<ToHost>) {
        self.out.extend(messages.into_iter().map(|message| UplinkAction::Deliver(link, message)));
    }

    /// The direct link has closed, or has been replaced. What was on its way is lost, as it is without a delegate.
    pub fn handle_unlinked(&mut self, link: Link) {
        if self.sessions.remove(&link).is_some() {
            self.out.push_back(UplinkAction::Connect(link, Vec::new()));
        }
    }

    /// To be called with each tick of the host.
    pub fn handle_tick(&mut self, now: Time) {
        self.last_tick = now;
        if now >= self.last_batches + BETWEEN_BATCHES {
            self.last_batches = now;
            for (link, session) in &mut self.sessions {
                self.out.extend(session.collected.as_mut().and_then(|collected| collected.take(*link)));
            }
        }
    }
}
