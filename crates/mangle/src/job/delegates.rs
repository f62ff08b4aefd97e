//! The transport through delegates, between the job's coordinator and its hosts.

use std::collections::BTreeMap;
use std::time::Duration;

use instep_protocol::HostId;
use instep_protocol::delegation::{Dispatch, Dispatcher, Grouping, PeerMessage, Uplink, UplinkAction};
use instep_protocol::message::ToLeader;

use super::{Agent, Channel, Job};

pub struct Delegates {
    pub dispatcher: Dispatcher,
    pub uplinks: BTreeMap<HostId, Uplink>,
    /// The delegate or the relays that each host has dialled.
    dialled: BTreeMap<HostId, Vec<HostId>>,
}

impl Delegates {
    pub fn new(grouping: Grouping, agents: &[Agent]) -> Self {
        let mut dispatcher = Dispatcher::new(grouping, 1);
        agents.iter().for_each(|agent| dispatcher.handle_linked(agent.id));
        let uplinks = agents.iter().map(|agent| (agent.id, Uplink::new(agent.id))).collect();
        Self { dispatcher, uplinks, dialled: BTreeMap::new() }
    }

    fn poll_uplinks(&mut self) -> Option<(HostId, UplinkAction)> {
        self.uplinks.iter_mut().find_map(|(host, uplink)| Some((*host, uplink.poll()?)))
    }
}

impl Job {
    pub(super) fn tick_delegates(&mut self) {
        let Some(delegates) = &mut self.delegates else { return };
        let job = Some(self.coordinator.record()).filter(|job| !job.recovering);
        delegates.dispatcher.handle_tick(self.now, job, Duration::ZERO);
        delegates.uplinks.values_mut().for_each(|uplink| uplink.handle_tick(self.now));
    }

    pub(super) fn route_to_leader(&mut self, host: HostId, message: ToLeader) {
        let now = self.now;
        let direct = match self.uplink(host) {
            Some(uplink) => uplink.route(now, 0, message),
            None => Some(message),
        };
        if let Some(message) = direct {
            self.send_to_leader(host, &message);
        }
    }

    /// Returns whether the dispatcher or an uplink had anything to do.
    pub(super) fn run_delegates(&mut self) -> bool {
        let mut busy = false;
        while let Some(action) = self.delegates.as_mut().and_then(|delegates| delegates.dispatcher.poll()) {
            busy = true;
            match action {
                Dispatch::Send(hosts, message) => self.send_to_hosts(&hosts, &message),
                Dispatch::Deliver(host, message) => self.coordinator.handle_message(self.now, host, message),
                Dispatch::Disconnect(_) | Dispatch::Rerouted(_) => {}
            }
        }
        while let Some((host, action)) = self.delegates.as_mut().and_then(Delegates::poll_uplinks) {
            busy = true;
            self.perform_for_uplink(host, action);
        }
        busy
    }

    fn perform_for_uplink(&mut self, host: HostId, action: UplinkAction) {
        let Some(Delegates { dialled, .. }) = &mut self.delegates else { return };
        match action {
            UplinkAction::Send(_, message) => self.send_to_leader(host, &message),
            UplinkAction::Deliver(link, message) => {
                self.agents[host.disk as usize].machine.handle_message(self.now, link, message);
            }
            UplinkAction::Connect(_, peers) => drop(dialled.insert(host, peers.iter().map(|peer| peer.id).collect())),
            UplinkAction::ToDelegate(_, message) => {
                for peer in dialled.get(&host).cloned().unwrap_or_default() {
                    self.send_to_peer(host, peer, &message);
                }
            }
            UplinkAction::ToMember(peer, message) => self.send_to_peer(host, peer, &message),
        }
    }

    fn send_to_peer(&mut self, from: HostId, to: HostId, message: &PeerMessage) {
        if let Some(message) = self.mangler.pass(Channel::Delegate, message)
            && let Some(uplink) = self.uplink(to)
        {
            uplink.handle_peer(from, message);
        }
    }

    fn uplink(&mut self, host: HostId) -> Option<&mut Uplink> {
        self.delegates.as_mut()?.uplinks.get_mut(&host)
    }
}
