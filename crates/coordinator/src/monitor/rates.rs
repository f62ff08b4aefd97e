//! The bytes a second that all hosts together have moved in the last few seconds.

use std::collections::{HashMap, VecDeque};
use std::time::Instant;

use instep_protocol::status::Status;
use serde::Serialize;

/// How many statuses a rate is taken over.
const WINDOW: usize = 20;

#[derive(Serialize)]
pub struct Rates {
    sent: f64,
    /// To the store, and from it.
    written: f64,
    read: f64,
}

/// In the order of [`Rates`].
type Counts = [u64; 3];

#[derive(Default)]
pub struct Meter {
    /// By the host's id, which is new whenever its counts start again.
    hosts: HashMap<String, Counts>,
    /// What had moved at each status since the one before.
    moved: VecDeque<(Instant, Counts)>,
}

impl Meter {
    /// Takes the leader's status. There is no rate before the second.
    pub fn update(&mut self, now: Instant, status: &Status) -> Option<Rates> {
        let (earlier, mut moved) = (std::mem::take(&mut self.hosts), Counts::default());
        // A new leader has zeros until a host's first heartbeat.
        for host in status.hosts.iter().filter(|host| host.network.messages > 0) {
            let counts = [host.network.sent_bytes, host.storage.store_written_bytes, host.storage.store_read_bytes];
            let before = earlier.get(&host.id).unwrap_or(&counts);
            (0..moved.len()).for_each(|flow| moved[flow] += counts[flow].saturating_sub(before[flow]));
            self.hosts.insert(host.id.clone(), counts);
        }
        self.moved.push_back((now, moved));
        self.moved.drain(..self.moved.len().saturating_sub(WINDOW));
        let seconds = now.duration_since(self.moved.front()?.0).as_secs_f64();
        let rate = |flow: usize| self.moved.iter().skip(1).map(|(_, moved)| moved[flow] as f64).sum::<f64>() / seconds;
        (seconds > 0.).then(|| Rates { sent: rate(0), written: rate(1), read: rate(2) })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use instep_protocol::status::{HostStatus, NetworkCounts};

    use super::*;

    #[test]
    fn what_a_host_had_sent_before_it_was_heard_is_no_burst() {
        let (mut meter, start) = (Meter::default(), Instant::now());
        let rates = [(0, 0), (1, 9_000), (2, 9_100)].map(|(second, sent_bytes)| {
            let network = NetworkCounts { messages: second, sent_bytes, ..NetworkCounts::default() };
            let status = Status { hosts: vec![HostStatus { network, ..HostStatus::default() }], ..Status::default() };
            meter.update(start + Duration::from_secs(second), &status).map(|rates| rates.sent)
        });
        assert_eq!(rates, [None, Some(0.), Some(50.)]);
    }
}
