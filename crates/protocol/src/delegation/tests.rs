//! A leader and a few hosts that number their messages, on connections that stall, lose and overtake each other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::*;
use crate::clock::ms;
use crate::job_state::{Body, JobState};
use crate::membership::{HostInfo, HostMembers, Member, Proposal};
use crate::message::{ToHost, ToLeader};
use crate::{AttemptId, HostId};

const HOSTS: usize = 7;
const LEADER: usize = HOSTS;

enum Packet {
    Down(Box<ToHost>),
    Up(Box<ToLeader>),
    Peer(PeerMessage),
}

fn id(host: usize) -> HostId {
    HostId { disk: host as u32, boot: 0 }
}

#[derive(Default)]
struct Network {
    dispatcher: Dispatcher,
    uplinks: Vec<Uplink>,
    delegates: [Vec<usize>; HOSTS],
    connections: BTreeMap<(usize, usize), VecDeque<Packet>>,
    /// How many messages each host has received, and how many the leader has from it.
    down: [u64; HOSTS],
    up: [u64; HOSTS],
    through_delegates: u64,
    reroutes: u64,
}

impl Network {
    fn push(&mut self, from: usize, to: usize, packet: Packet) {
        self.connections.entry((from, to)).or_default().push_back(packet);
    }

    fn receive(&mut self, now: Duration, from: usize, to: usize, packet: Packet) {
        let count = |received: &mut u64, number| assert_eq!(std::mem::replace(received, number + 1), number);
        match packet {
            Packet::Peer(message) => self.uplinks[to].handle_peer(id(from), message),
            Packet::Down(message) => match *message {
                ToHost::Delegation(message) => self.uplinks[to].handle_message(0, message),
                ToHost::EndSnapshot(number) => count(&mut self.down[to], number),
                _ => unreachable!(),
            },
            Packet::Up(message) => match *message {
                ToLeader::Delegation(message) => self.dispatcher.handle_message(now, id(from), message),
                ToLeader::HashedAll(attempt) => count(&mut self.up[from], attempt.index),
                _ => unreachable!(),
            },
        }
    }

    fn perform(&mut self, now: Duration) {
        while let Some(action) = self.dispatcher.poll() {
            match action {
                Dispatch::Send(hosts, message) => hosts
                    .iter()
                    .for_each(|it| self.push(LEADER, it.disk as usize, Packet::Down(message.clone().into()))),
                Dispatch::Deliver(host, message) => {
                    self.through_delegates += 1;
                    self.receive(now, host.disk as usize, LEADER, Packet::Up(message.into()));
                }
                Dispatch::Disconnect(_) => unreachable!(),
                Dispatch::Rerouted(_) => self.reroutes += 1,
            }
        }
        for host in 0..HOSTS {
            while let Some(action) = self.uplinks[host].poll() {
                match action {
                    UplinkAction::Send(_, message) => self.push(host, LEADER, Packet::Up(message.into())),
                    UplinkAction::Deliver(_, message) => self.receive(now, LEADER, host, Packet::Down(message.into())),
                    UplinkAction::Connect(_, to) => {
                        self.delegates[host] = to.iter().map(|to| to.id.disk as usize).collect()
                    }
                    UplinkAction::ToDelegate(_, message) => {
                        for to in self.delegates[host].clone() {
                            self.push(host, to, Packet::Peer(message.clone()));
                        }
                    }
                    UplinkAction::ToMember(to, message) => self.push(host, to.disk as usize, Packet::Peer(message)),
                }
            }
        }
    }
}

fn job() -> JobState {
    let members = vec![Member { serial: 1, batch: 1, ..Member::default() }];
    let joiner =
        |host| HostMembers { host: HostInfo { id: id(host), ..HostInfo::default() }, members: members.clone() };
    let (mut job, join) = (JobState::default(), (0..HOSTS).map(joiner).collect());
    job.apply(&job.entry(Body::Propose(Proposal { join, ..Proposal::default() }))).unwrap();
    job
}

#[test]
fn every_message_arrives_once_and_in_order_whatever_becomes_of_the_delegates() {
    const MESSAGES: u64 = 600;
    let (job, mut through_delegates, mut reroutes) = (job(), 0, 0);
    for seed in 0..40 {
        let mut state = seed;
        let mut one_in = |odds: u64| {
            state = twox_hash::XxHash3_64::oneshot(&u64::to_le_bytes(state));
            state.is_multiple_of(odds)
        };
        let dispatcher = Dispatcher::new(
            Grouping { from_hosts: if seed % 2 == 0 { 2 } else { 99 }, group_size: 3, relays_from: 2 },
            seed,
        );
        let mut net =
            Network { dispatcher, uplinks: (0..HOSTS).map(id).map(Uplink::new).collect(), ..Network::default() };
        (0..HOSTS).for_each(|host| net.dispatcher.handle_linked(id(host)));
        for tick in 0..MESSAGES + 100 {
            let (now, is_running) = (ms(20 * tick), tick < MESSAGES);
            net.dispatcher.handle_tick(now, is_running.then_some(&job), Duration::ZERO);
            if is_running {
                net.dispatcher.send((0..HOSTS).map(id).collect(), ToHost::EndSnapshot(tick));
                let message = ToLeader::HashedAll(AttemptId { index: tick, hash: 0 });
                net.uplinks.iter_mut().for_each(|uplink| uplink.send(now, 0, message.clone()));
            }
            net.uplinks.iter_mut().for_each(|uplink| uplink.handle_tick(now));
            net.perform(now);
            for ends in Vec::from_iter(net.connections.keys().copied()) {
                while !one_in(6)
                    && let Some(packet) = net.connections.get_mut(&ends).unwrap().pop_front()
                {
                    if !(matches!(packet, Packet::Peer(_)) && one_in(150)) {
                        net.receive(now, ends.0, ends.1, packet);
                        net.perform(now);
                    }
                }
            }
        }
        assert_eq!([net.down, net.up], [[MESSAGES; HOSTS]; 2], "seed {seed}");
        (through_delegates, reroutes) = (through_delegates + net.through_delegates, reroutes + net.reroutes);
    }
    assert!(through_delegates > 40 * MESSAGES && reroutes > 200, "{through_delegates} messages, {reroutes} reroutes");
}
