//! One host's links, with the peers played by the test. The simulator's `overload` scripts run whole fleets of them.

use instep_protocol::AttemptId;
use instep_protocol::membership::{HostInfo, HostMembers};
use instep_protocol::tensor::{DType, Op, Signature};

use super::*;
use crate::{Layout, Tuning};

const PEERS: u32 = 5;

fn host(disk: u32) -> HostId {
    HostId { disk, boot: 0 }
}

#[derive(Clone, Copy, PartialEq)]
enum Payloads {
    None,
    Quick,
    Slow,
}

impl Inflow for Payloads {
    fn is_flowing(&self, _: HostId, _: Duration) -> bool {
        *self != Self::None
    }

    fn is_flowing_in_any_lane(&self, _: HostId) -> bool {
        *self != Self::None
    }

    fn is_in_payload(&self, _: HostId) -> bool {
        *self == Self::Slow
    }
}

/// Host 0, which owns the only shard and so awaits a chunk from every peer.
struct Owner {
    links: Links,
    team: Team,
    exchange: Exchange,
}

impl Owner {
    /// Its connections have got as far as this event.
    fn new(event: ConnectionEvent) -> Self {
        let info = |disk| HostInfo { id: host(disk), ..HostInfo::default() };
        let hosts = (0..=PEERS).map(|disk| HostMembers { host: info(disk), members: Vec::new() }).collect();
        let team = Team { membership: Arc::new(Membership { hosts, ..Membership::default() }), ..Team::default() };
        let mut exchange = Exchange::new(crate::Team {
            members: 6,
            total_weight: 6,
            ..crate::Team::of(AttemptId::default(), &team, Tuning::default())
        });
        let tensor = Signature { name: "w".into(), dtype: DType::F32, shape: [4].into_iter().collect(), op: Op::Sum };
        exchange.handle_round(0, Arc::new(Layout::new(vec![Arc::new(tensor)])));
        let mut owner = Self { links: Links::default(), team, exchange };
        owner.begin_attempt();
        owner.advance_connections(event);
        owner
    }

    /// Returns the peers that it dials.
    fn begin_attempt(&mut self) -> Vec<u32> {
        self.links.handle_attempt(Some(&self.team), BTreeSet::new());
        self.links.prepare(&self.exchange);
        let dialled = |action| if let LinkAction::Dial(peer, _) = action { Some(peer.disk) } else { None };
        self.links.actions.drain(..).filter_map(dialled).collect()
    }

    fn advance_connections(&mut self, event: ConnectionEvent) {
        for peer in (1..=PEERS).map(host) {
            self.links.handle_connection(peer, self.links.connections[&peer].id, event);
        }
    }

    fn hear(&mut self, peers: impl IntoIterator<Item = u32>) {
        for peer in peers {
            self.links.handle_message(Time::ZERO, host(peer), LinkMessage::Pong, &Bytes::new(), None);
        }
    }

    /// Returns what it sends meanwhile.
    fn wait(&mut self, ticks: u32, payloads: Payloads) -> Vec<LinkMessage> {
        (0..ticks).for_each(|_| self.links.handle_tick(&self.exchange, &payloads));
        let sent = |action| if let LinkAction::Send { message, .. } = action { Some(message) } else { None };
        self.links.actions.drain(..).filter_map(sent).collect()
    }

    fn reported_after(&mut self, ticks: u32) -> Vec<u32> {
        self.wait(ticks, Payloads::None);
        self.links.attempt.as_ref().unwrap().reported.failed.iter().map(|peer| peer.disk).collect()
    }
}

#[test]
fn only_a_link_that_stays_silent_is_dialled_again() {
    let mut owner = Owner::new(ConnectionEvent::Established);
    assert_eq!(owner.reported_after(9), []);
    assert_eq!(owner.reported_after(1), [1, 2, 3, 4, 5]);
    owner.hear([1, 2, 4, 5]);
    assert_eq!(owner.reported_after(1), [3]);
    assert_eq!(owner.begin_attempt(), [3]);
}

#[test]
fn the_deadline_starts_after_the_handshake_or_after_ten_seconds_of_it() {
    let mut owner = Owner::new(ConnectionEvent::Accepted);
    assert_eq!(owner.reported_after(109), []);
    assert_eq!(owner.reported_after(1).len(), 5);
}

#[test]
fn the_deadline_follows_several_slow_links_but_not_two() {
    for (slow_links, reported) in [(2, vec![3, 4, 5]), (3, vec![])] {
        let mut owner = Owner::new(ConnectionEvent::Established);
        owner.wait(9, Payloads::None);
        owner.hear(1..=slow_links);
        assert_eq!(owner.reported_after(9), reported);
        assert_eq!(owner.reported_after(30).len(), 5);
    }
}

#[test]
fn a_peer_is_told_unasked_that_its_bytes_arrive_only_if_they_are_slow() {
    let mut owner = Owner::new(ConnectionEvent::Established);
    assert_eq!(owner.wait(20, Payloads::Quick), []);
    assert_eq!(owner.wait(2, Payloads::Slow), vec![LinkMessage::Alive; 5]);
}

#[test]
fn copies_of_a_chunk_thin_out_for_each_peer_and_never_stop() {
    let head = ChunkHead {
        attempt: AttemptId::default(),
        round: 0,
        shard: 0,
        level: 0,
        kind: ChunkKind::Result,
        summary: Default::default(),
    };
    let mut sent = SentChunks::default();
    sent.push(Time::ZERO, head, Bytes::new(), &[(host(1), Route::Direct), (host(2), Route::Direct)]);
    let mut copies = |peer, seconds| {
        let (now, least_age) = (Time::from_secs(seconds), Duration::from_millis(1_500));
        sent.take_copies(now, host(peer), Route::Relay(host(9)), &[head], least_age).len()
    };
    assert_eq!([1, 3, 4, 5, 7, 9, 13, 15].map(|seconds| copies(1, seconds)), [0, 1, 0, 1, 0, 1, 0, 1]);
    assert_eq!([2, 3].map(|peer| copies(peer, 2)), [1, 0]);
}
