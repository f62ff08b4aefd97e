//! The messages, handshakes and bytes that a step takes, by the counts of the runtime's own processes.

use instep_workload::events::{NetworkUse, Status};
use serde::Serialize;

use crate::figures::rounded;

/// Means over the run. A message counts at its sender and at its receiver, and a handshake counts once.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct PerStep {
    pub leader_messages: f64,
    /// Of all hosts together.
    pub host_messages: f64,
    pub handshakes: f64,
}

/// The bytes that the hosts and the leader have counted, sampled about once a second. A lost host's last second is missing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct NetworkBytes {
    /// Between hosts, and to and from the leader.
    pub sent: u64,
    pub sent_per_step: u64,
    /// From the hosts to the store, also to an external one.
    pub stored: u64,
    pub stored_per_step: u64,
}

impl NetworkBytes {
    /// `None` if the samples span no step.
    pub fn of<'a>(statuses: impl Iterator<Item = &'a Status>) -> Option<Self> {
        let samples: Vec<NetworkUse> = statuses.filter_map(|status| status.network).collect();
        let total = |part: fn(&NetworkUse) -> u64| samples.iter().map(part).sum::<u64>();
        let (steps, sent, stored) = (total(|it| it.steps), total(|it| it.bytes_sent), total(|it| it.bytes_stored));
        (steps > 0).then(|| Self { sent, sent_per_step: sent / steps, stored, stored_per_step: stored / steps })
    }
}

impl PerStep {
    /// `None` if the samples span no step.
    pub fn of<'a>(statuses: impl Iterator<Item = &'a Status>) -> Option<Self> {
        let samples: Vec<NetworkUse> = statuses.filter_map(|status| status.network).collect();
        let total = |part: fn(&NetworkUse) -> u64| samples.iter().map(part).sum::<u64>() as f64;
        let steps = total(|used| used.steps);
        (steps > 0.0).then(|| Self {
            leader_messages: rounded(total(|used| used.leader_messages) / steps),
            host_messages: rounded(total(|used| used.host_messages) / steps),
            handshakes: rounded(total(|used| used.handshakes) / steps),
        })
    }
}
