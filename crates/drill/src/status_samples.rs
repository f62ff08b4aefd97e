//! Turns the leader's statuses into the drill's samples, each of which has only what is new.

use std::collections::HashMap;

use instep_protocol::status::{NetworkCounts, Status, StorageCounts};
use instep_protocol::{Epoch, Step};
use instep_workload::events::{self, EpochChange, NetworkUse, Removal, StepTimes};

/// With no compute there are hundreds of steps a second, and a sample of them tells as much.
const STEPS_PER_STATUS: usize = 10;

/// What earlier samples have covered.
#[derive(Default)]
pub struct StatusSamples {
    /// `None` before the first sample.
    step: Option<Step>,
    epoch: Epoch,
    leader: Option<String>,
    leader_counts: NetworkCounts,
    /// By the host's id, which is new whenever its counts start again.
    hosts: HashMap<String, (NetworkCounts, StorageCounts)>,
}

impl StatusSamples {
    pub fn take(&mut self, status: &Status, now_us: u64) -> events::Status {
        let steps = status.steps.iter().filter(|times| Some(times.step) > self.step).take(STEPS_PER_STATUS);
        let steps = steps.map(|times| StepTimes {
            step: times.step.0,
            compute_ms: times.compute_ms,
            straggle_ms: times.straggle_ms,
            exchange_ms: times.exchange_ms,
            ledger_ms: times.ledger_ms,
            planned: times.planned,
        });
        let epochs = status.epochs.iter().filter(|note| note.epoch > self.epoch).map(|note| EpochChange {
            epoch: note.epoch.0,
            step: note.step.0,
            members: note.members,
            reason: note.reason.clone(),
        });
        let removals = status.removals.iter().filter(|removal| removal.epoch > self.epoch).map(|removal| Removal {
            epoch: removal.epoch.0,
            at_us: now_us.saturating_sub(removal.ago_ms * 1_000),
            workers: removal.workers.clone(),
        });
        let sample = events::Status {
            leader: status.leader.clone().unwrap_or_default(),
            term: status.term.0,
            committed: status.committed.0,
            epoch: status.epoch.0,
            members: status.members.len() as u32,
            learners: status.learners.len() as u32,
            by_snapshots: status.saving.as_ref().is_some_and(|it| it.by == instep_protocol::status::SavedBy::Snapshots),
            steps: steps.collect(),
            epochs: epochs.collect(),
            removals: removals.collect(),
            network: self.take_network_use(status),
        };
        self.step = Some(status.agreed);
        self.epoch = status.epoch;
        sample
    }

    fn take_network_use(&mut self, status: &Status) -> Option<NetworkUse> {
        let mut used = NetworkUse::default();
        for host in &status.hosts {
            // A leader shows zeros for a host until it has had a heartbeat.
            let (known, stored) = self.hosts.entry(host.id.clone()).or_default();
            if host.network.messages > known.messages {
                used.host_messages += host.network.messages - known.messages;
                used.handshakes += host.network.handshakes.saturating_sub(known.handshakes);
                used.bytes_sent += host.network.sent_bytes.saturating_sub(known.sent_bytes);
                used.bytes_stored += host.storage.store_written_bytes.saturating_sub(stored.store_written_bytes);
                (*known, *stored) = (host.network, host.storage);
            }
        }
        if self.leader == status.leader {
            used.leader_messages = status.network.messages.saturating_sub(self.leader_counts.messages);
            used.bytes_sent += status.network.sent_bytes.saturating_sub(self.leader_counts.sent_bytes);
        }
        self.leader.clone_from(&status.leader);
        self.leader_counts = status.network;
        used.steps = status.agreed.0.saturating_sub(self.step?.0);
        Some(used)
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::status::HostStatus;

    use super::*;

    #[test]
    fn a_host_that_connects_again_is_not_counted_again() {
        let mut samples = StatusSamples::default();
        let counted = [100, 130, 0, 150].map(|messages| {
            let host =
                HostStatus { network: NetworkCounts { messages, ..NetworkCounts::default() }, ..HostStatus::default() };
            let status = Status { hosts: vec![host], ..Status::default() };
            samples.take(&status, 0).network.map(|used| used.host_messages)
        });
        assert_eq!(counted, [None, Some(30), Some(0), Some(20)]);
    }
}
