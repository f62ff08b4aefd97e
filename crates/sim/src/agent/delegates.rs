//! The agent's messages to coordinators: the real [`Uplink`], with connections to delegates over the modelled network.

use std::collections::BTreeMap;
use std::time::Duration;

use instep_protocol::HostId;
use instep_protocol::delegation::{PeerMessage, Uplink, UplinkAction};
use instep_protocol::host::Link;

use super::{Agent, Input};
use crate::net::Breaks;
use crate::world::{Event, Pid, World};

pub struct Delegation {
    pub uplink: Uplink,
    /// With the breaks of the path to each when it was dialled.
    delegates: BTreeMap<Link, Vec<(HostId, Breaks)>>,
}

impl Delegation {
    pub fn new(me: HostId) -> Self {
        Self { uplink: Uplink::new(me), delegates: BTreeMap::new() }
    }
}

impl Agent {
    /// Carries out one of the uplink's actions, if it has any.
    pub(super) fn delegate_once(&mut self, world: &mut World) -> bool {
        let Some(action) = self.delegation.uplink.poll() else { return false };
        let breaks = |peer: HostId| world.net.breaks(self.machine, world.homes[peer.boot as Pid]);
        match action {
            UplinkAction::Send(link, message) => {
                if let Some(connection) = self.links[link].connection {
                    self.send(world, connection, message);
                }
            }
            UplinkAction::Deliver(link, message) => {
                self.links[link].silence = Duration::ZERO;
                self.hear(world, link, message);
            }
            UplinkAction::Connect(link, hosts) => {
                self.delegation.delegates.insert(link, hosts.iter().map(|host| (host.id, breaks(host.id))).collect());
                world.tally.add("handshakes with delegates", hosts.len() as u64);
            }
            UplinkAction::ToDelegate(link, message) => {
                let unbroken = self.delegation.delegates[&link].iter().filter(|(host, then)| breaks(*host) == *then);
                for (delegate, _) in Vec::from_iter(unbroken) {
                    self.send_delegated(world, *delegate, message.clone());
                }
            }
            UplinkAction::ToMember(host, message) => self.send_delegated(world, host, message),
        }
        true
    }

    fn send_delegated(&self, world: &mut World, peer: HostId, message: PeerMessage) {
        let peer = peer.boot as Pid;
        world.send(self.machine, world.homes[peer], Event::Agent(peer, Input::Delegated(self.id, message)));
    }
}
