//! Relays: the way round a direct link that stalls. Trying it takes no handshake, so it is tried early.
//!
//! | the leader sees | what follows |
//! | --- | --- |
//! | a host that is silent, or leaves a message unacknowledged, for [`GRACE`] beyond a heartbeat | all that it may lack, and all that follows, goes through its relays too |
//! | the same of more than a quarter of the hosts | nothing: the leader is cut off or the fleet overloaded, and more messages would not help |
//! | that its direct link works, after [`SHORTEST_USE`] | that ends |
//! | that it still doesn't, after [`LONGEST_USE`] | the session is closed, and the host is as silent as it would have been |

use std::time::Duration;

use super::{Dispatcher, Route, direct};
use crate::clock::ms;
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
    used_since: Option<Time>,
    pub heard_directly: Time,
}

impl Relays {
    pub fn in_use(&self) -> &[HostId] {
        if self.used_since.is_some() { &self.hosts } else { &[] }
    }

    pub fn given_up_at(&self) -> Option<Time> {
        self.used_since.map(|since| since + LONGEST_USE)
    }
}

impl Dispatcher {
    pub(super) fn is_relayed(&self, host: HostId) -> bool {
        self.session(host).is_some_and(|session| session.relays.used_since.is_some())
    }

    /// Relaying triples a host's messages, so an overloaded fleet gets half of its `slack` first.
    pub(super) fn tend_relays(&mut self, membership: &Membership, slack: Duration) {
        let limit = Cadence::of(membership.hosts.len()).heartbeat + GRACE + slack / 2;
        let open = Vec::from_iter(self.groups.iter().filter(|(_, group)| group.open > 0).map(|(host, _)| *host));
        // Otherwise the first few would be everybody's relays.
        let are_most_open = open.len() > self.groups.len() / 2;
        let wanted = RELAYS.min(open.len().saturating_sub(1));
        let quiet = open.iter().filter_map(|host| self.session(*host)).filter(|it| self.now > it.quiet_since() + limit);
        let are_few_quiet = quiet.count() <= RELAYS.max(open.len() / 4);
        for (index, host) in open.iter().enumerate() {
            let Some(Route { session: Some(session), .. }) = self.routes.get_mut(host) else { continue };
            let is_quiet = self.now > session.quiet_since() + limit;
            let relays = &mut session.relays;
            if let Some(since) = relays.used_since {
                relays
                    .used_since
                    .take_if(|_| self.now > since + SHORTEST_USE && self.now < relays.heard_directly + limit);
            } else if is_quiet && are_few_quiet {
                relays.used_since = Some(self.now);
                let kept = session.stream.kept();
                for relay in &relays.hosts {
                    let Some(group) = self.groups.get_mut(relay) else { continue };
                    group.parcels.insert(*host, Parcel { first: kept.first, ..session.stream.next_parcel() });
                    kept.messages.iter().for_each(|message| group.add(*host, &session.stream, message));
                }
                self.has_batches = true;
            } else if are_most_open
                && !is_quiet
                && (relays.hosts.len() < wanted || relays.hosts.iter().any(|relay| open.binary_search(relay).is_err()))
            {
                relays.hosts = open.iter().cycle().skip(index + 1).take(wanted).copied().collect();
                let hosts = relays.hosts.iter().map(|relay| self.groups[relay].delegate.clone());
                self.out.push_back(direct(*host, Down::Relays(hosts.collect())));
            }
        }
    }
}
