//! Relays: the way round a direct link that stalls. Trying it takes no handshake, so it is tried early.
//!
//! | the leader sees | what follows |
//! | --- | --- |
//! | a direct link that is silent, or leaves a message unacknowledged, for [`GRACE`] beyond a heartbeat | the host is asked through its relays |
//! | the same of more than a quarter of the links | nothing: the leader is cut off or the fleet overloaded, and more messages would not help |
//! | that the link has worked before the answer comes | the asking ends. The host is only slow, so its limit doubles for a while |
//! | an answer that has overtaken the link, in either direction | all that the host may lack, and all that follows, goes through the relays too |
//! | that the link works, after [`SHORTEST_USE`] | that ends |
//! | that the relays too have brought no answer for [`GIVEN_UP_AFTER`] | the session is closed, and the host is as silent as it would have been |

use std::time::Duration;

use super::{Dispatcher, Route, Session, direct};
use crate::clock::ms;
use crate::delegation::ASK_EVERY;
use crate::delegation::message::{Down, Parcel};
use crate::membership::Membership;
use crate::message::Cadence;
use crate::{HostId, Time};

/// A cut may take one of them too.
const RELAYS: usize = 2;
const GRACE: Duration = ms(40);
const SHORTEST_USE: Duration = ms(1_000);
/// After a longer stall in every way, a new connection is quicker than TCP's backoff.
const GIVEN_UP_AFTER: Duration = ms(4_000);
/// How long a slow host's limit stays doubled, and how often it can be doubled.
const SLOWNESS: (Duration, u32) = (ms(5_000), 6);

#[derive(Clone, Debug, Default)]
pub(super) struct Relays {
    hosts: Vec<HostId>,
    stall: Option<Stall>,
    pub heard_directly: Time,
    /// Until when its limit is doubled, and how many times.
    slowness: (Time, u32),
}

#[derive(Clone, Copy, Debug)]
struct Stall {
    since: Time,
    next_ask: Time,
    is_relayed: bool,
}

impl Relays {
    pub fn in_use(&self) -> &[HostId] {
        if self.stall.is_some_and(|stall| stall.is_relayed) { &self.hosts } else { &[] }
    }

    fn doublings(&self, now: Time) -> u32 {
        if now < self.slowness.0 { self.slowness.1 } else { 0 }
    }
}

impl Session {
    pub(super) fn given_up_at(&self) -> Option<Time> {
        let stall = self.relays.stall?;
        Some(GIVEN_UP_AFTER + if stall.is_relayed { stall.since.max(self.quiet_since()) } else { stall.since })
    }

    /// Up to when the direct link is known to have worked. While the relays carry messages too, that holds only for the way up.
    fn worked_until(&self) -> Time {
        self.quiet_since().min(self.relays.heard_directly)
    }
}

impl Dispatcher {
    pub(super) fn has_stalled(&self, host: HostId) -> bool {
        self.session(host).is_some_and(|session| session.relays.stall.is_some())
    }

    /// Asking adds to the messages of an overloaded fleet, so that gets half of its `slack` first.
    pub(super) fn tend_relays(&mut self, membership: &Membership, slack: Duration) {
        let (now, limit) = (self.now, Cadence::of(membership.hosts.len()).heartbeat + GRACE + slack / 2);
        let is_stalled =
            |session: &Session| now > session.worked_until() + limit * (1 << session.relays.doublings(now));
        let open = Vec::from_iter(self.groups.iter().filter(|(_, group)| group.open > 0).map(|(host, _)| *host));
        let stalled = open.iter().filter_map(|host| self.session(*host)).filter(|session| is_stalled(session));
        let may_ask = stalled.count() <= RELAYS.max(open.len() / 4);
        // Otherwise the first few would be everybody's relays.
        let are_most_open = open.len() > self.groups.len() / 2;
        let wanted = RELAYS.min(open.len().saturating_sub(1));
        for (index, host) in open.iter().enumerate() {
            let Some(Route { session: Some(session), .. }) = self.routes.get_mut(host) else { continue };
            let (is_stalled, worked_until) = (is_stalled(session), session.worked_until());
            let relays = &mut session.relays;
            match relays.stall {
                None if is_stalled && may_ask => {
                    relays.stall = Some(Stall { since: now, next_ask: now, is_relayed: false })
                }
                Some(Stall { since, is_relayed: false, .. }) if worked_until >= since => {
                    relays.stall = None;
                    relays.slowness = (now + SLOWNESS.0, SLOWNESS.1.min(relays.doublings(now) + 1));
                }
                Some(Stall { since, is_relayed: true, .. }) if !is_stalled && now > since + SHORTEST_USE => {
                    relays.stall = None;
                }
                _ => {}
            }
            if let Some(stall) = relays.stall {
                if now >= stall.next_ask {
                    let empty = session.stream.next_parcel();
                    self.send_through_relays(*host, empty);
                }
            } else if are_most_open
                && (relays.hosts.len() < wanted || relays.hosts.iter().any(|relay| open.binary_search(relay).is_err()))
            {
                relays.hosts = open.iter().cycle().skip(index + 1).take(wanted).copied().collect();
                let hosts = relays.hosts.iter().map(|relay| self.groups[relay].delegate.clone());
                self.out.push_back(direct(*host, Down::Relays(hosts.collect())));
            }
        }
    }

    /// A parcel of this host has come through another, and has been accepted.
    pub(super) fn handle_relayed(&mut self, host: HostId) {
        let Some(Route { session: Some(session), .. }) = self.routes.get_mut(&host) else { return };
        let worked_until = session.worked_until();
        if let Some(stall) = session.relays.stall.as_mut().filter(|it| !it.is_relayed && worked_until < it.since) {
            stall.is_relayed = true;
            let kept = session.stream.kept();
            self.send_through_relays(host, kept);
        }
    }

    /// Any parcel, even an empty one, asks the host to answer through its relays for a while.
    fn send_through_relays(&mut self, host: HostId, parcel: Parcel) {
        let Some(Route { session: Some(Session { stream, relays, .. }), .. }) = self.routes.get_mut(&host) else {
            return;
        };
        relays.stall.iter_mut().for_each(|stall| stall.next_ask = self.now + ASK_EVERY);
        for relay in &relays.hosts {
            let Some(group) = self.groups.get_mut(relay) else { continue };
            group.parcels.insert(host, Parcel { first: parcel.first, ..stream.next_parcel() });
            parcel.messages.iter().for_each(|message| group.add(host, stream, message));
        }
        self.has_batches = true;
    }
}
