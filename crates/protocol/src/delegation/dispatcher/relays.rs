//! Relays: the way round a direct link that stalls. Trying it takes no handshake, so it is tried early.
//!
//! | the leader sees | what follows |
//! | --- | --- |
//! | a direct link that is silent, or leaves a message unacknowledged, for [`GRACE`] beyond a heartbeat | the host is asked through its relays |
//! | the same of more than a quarter of the links | nothing: the leader is cut off or the fleet overloaded, and more messages would not help |
//! | that the link works again | the asking ends, since the host was only slow |
//! | an answer, while the link is still stalled | all that the host may lack, and all that follows, goes through the relays too |
//! | that the link works, after [`SHORTEST_USE`] | that ends |
//! | that it still doesn't, after [`LONGEST_USE`] | the session is closed, and the host is as silent as it would have been |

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
/// After a longer stall, a new connection is quicker than TCP's backoff.
const LONGEST_USE: Duration = ms(4_000);

#[derive(Clone, Debug, Default)]
pub(super) struct Relays {
    hosts: Vec<HostId>,
    stall: Option<Stall>,
    pub heard_directly: Time,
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

    pub fn given_up_at(&self) -> Option<Time> {
        self.stall.map(|stall| stall.since + LONGEST_USE)
    }
}

impl Dispatcher {
    pub(super) fn has_stalled(&self, host: HostId) -> bool {
        self.session(host).is_some_and(|session| session.relays.stall.is_some())
    }

    /// Asking adds to the messages of an overloaded fleet, so that gets half of its `slack` first.
    pub(super) fn tend_relays(&mut self, membership: &Membership, slack: Duration) {
        let (now, limit) = (self.now, Cadence::of(membership.hosts.len()).heartbeat + GRACE + slack / 2);
        let is_stalled = |session: &Session| now > session.quiet_since().min(session.relays.heard_directly) + limit;
        let open = Vec::from_iter(self.groups.iter().filter(|(_, group)| group.open > 0).map(|(host, _)| *host));
        let stalled = open.iter().filter_map(|host| self.session(*host)).filter(|session| is_stalled(session));
        let may_ask = stalled.count() <= RELAYS.max(open.len() / 4);
        // Otherwise the first few would be everybody's relays.
        let are_most_open = open.len() > self.groups.len() / 2;
        let wanted = RELAYS.min(open.len().saturating_sub(1));
        for (index, host) in open.iter().enumerate() {
            let Some(Route { session: Some(session), .. }) = self.routes.get_mut(host) else { continue };
            let is_stalled = is_stalled(session);
            let relays = &mut session.relays;
            if !is_stalled {
                relays.stall.take_if(|stall| !stall.is_relayed || now > stall.since + SHORTEST_USE);
            } else if may_ask {
                relays.stall.get_or_insert(Stall { since: now, next_ask: now, is_relayed: false });
            }
            if relays.stall.is_some() {
                self.bridge_stall(*host);
            } else if are_most_open
                && (relays.hosts.len() < wanted || relays.hosts.iter().any(|relay| open.binary_search(relay).is_err()))
            {
                relays.hosts = open.iter().cycle().skip(index + 1).take(wanted).copied().collect();
                let hosts = relays.hosts.iter().map(|relay| self.groups[relay].delegate.clone());
                self.out.push_back(direct(*host, Down::Relays(hosts.collect())));
            }
        }
    }

    /// An empty parcel asks the host to answer through its relays for a while.
    fn bridge_stall(&mut self, host: HostId) -> Option<()> {
        let Session { stream, heard, relays, .. } = self.routes.get_mut(&host)?.session.as_mut()?;
        let stall = relays.stall.as_mut()?;
        let parcel = if !stall.is_relayed && *heard > stall.since {
            stall.is_relayed = true;
            stream.kept()
        } else {
            (self.now >= stall.next_ask).then(|| stream.next_parcel())?
        };
        stall.next_ask = self.now + ASK_EVERY;
        for relay in &relays.hosts {
            let Some(group) = self.groups.get_mut(relay) else { continue };
            group.parcels.insert(host, Parcel { first: parcel.first, ..stream.next_parcel() });
            parcel.messages.iter().for_each(|message| group.add(host, stream, message));
        }
        self.has_batches = true;
        Some(())
    }
}
