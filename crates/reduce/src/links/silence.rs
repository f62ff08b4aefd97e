//! Which awaited peers to ping, and which have been silent for too long.
//!
//! A peer that owes a chunk may itself be waiting. One that doesn't even answer a ping is behind a bad link, or is
//! overloaded. So the deadline follows what this host's other links take now. Time is counted in ticks, so that this
//! host's own pause is nobody's silence.
//!
//! On a full line, a connection may sit in TCP's backoff while the peer's bytes arrive in other lanes. That time is no
//! silence, and neither is as much again, since each backoff is as long as all those before it.

use std::collections::BTreeMap;
use std::time::Duration;

use instep_protocol::HostId;

use super::TICK;

const LEAST_DEADLINE: Duration = Duration::from_secs(1);
const MOST_DEADLINE: Duration = Duration::from_secs(10);
/// The deadline is this many times a slow answer.
const MARGIN: u32 = 5;
/// An answer counts as slow once so many links have taken that long. Fewer may be their own peers' fault.
const SLOW_LINKS: usize = 3;
const ANSWER_MEMORY: Duration = Duration::from_secs(10);
/// The deadline is a tick longer for every so many bytes in a shard.
const BYTES_PER_TICK: u64 = 256 << 10;
/// While its bytes arrive, a peer may take this many deadlines over one message. A trickle must not hold the job for ever.
const SLOWEST_MESSAGE: u32 = 32;
/// Lanes that fall silent together learn that of each other only after this long.
const LANES_APART: Duration = TICK.saturating_mul(4);

/// What is known at a tick about a peer that owes a chunk.
#[derive(Clone, Copy)]
pub struct Awaited {
    pub peer: HostId,
    pub has_sent_bytes: bool,
    pub is_heard_in_any_lane: bool,
    /// Our connection to it is in its handshake, so no ping can have left.
    pub is_handshaking: bool,
}

#[derive(Clone, Copy, Default)]
struct Silence {
    since_message: Duration,
    since_bytes: Duration,
    /// `since_bytes` when the peer was last heard in another lane.
    crowded_out: Duration,
    /// The time that was not counted because of a handshake.
    excused: Duration,
    /// `since_message` at the first ping, and at the last.
    first_ping: Option<Duration>,
    last_ping: Duration,
    has_failed: bool,
}

#[derive(Clone, Copy)]
struct Answer {
    took: Duration,
    age: Duration,
}

#[derive(Default)]
pub struct Silences {
    awaited: BTreeMap<HostId, Silence>,
    /// Each link's slowest recent handshake or answer to a ping.
    answers: BTreeMap<HostId, Answer>,
    slow_answer: Duration,
}

impl Silences {
    pub fn next_attempt(&mut self) {
        self.awaited.clear();
    }

    pub fn handle_heard(&mut self, peer: HostId) {
        if let Some(Silence { since_message, first_ping: Some(pinged), .. }) = self.awaited.remove(&peer) {
            self.handle_answer(peer, since_message - pinged);
        }
    }

    pub fn handle_answer(&mut self, peer: HostId, took: Duration) {
        if !took.is_zero() && self.answers.get(&peer).is_none_or(|slowest| slowest.took <= took) {
            self.answers.insert(peer, Answer { took, age: Duration::ZERO });
        }
    }

    /// What several of this host's links have lately taken to answer.
    pub fn slow_answer(&self) -> Duration {
        self.slow_answer
    }

    /// How long a peer may be silent if no large payload is in the way.
    pub fn deadline(&self) -> Duration {
        (self.slow_answer * MARGIN).max(LEAST_DEADLINE)
    }

    /// Whether a peer is half way to its deadline.
    pub fn is_any_suspected(&self) -> bool {
        self.awaited.values().any(|silence| 2 * silence.since_bytes >= self.deadline())
    }

    pub fn failed(&self) -> impl Iterator<Item = HostId> {
        self.awaited.iter().filter(|(_, silence)| silence.has_failed).map(|(peer, _)| *peer)
    }

    /// Returns the peers to ping.
    pub fn handle_tick(&mut self, awaited: impl Iterator<Item = Awaited>, shard_bytes: u64) -> Vec<HostId> {
        self.age_answers();
        let first_ping = self.deadline() / MARGIN;
        let deadline = self.deadline() + TICK * (shard_bytes / BYTES_PER_TICK) as u32;
        let before = std::mem::take(&mut self.awaited);
        let mut pings = Vec::new();
        for Awaited { peer, has_sent_bytes, is_heard_in_any_lane, is_handshaking } in awaited {
            let silence = self.awaited.entry(peer).or_insert(before.get(&peer).copied().unwrap_or_default());
            if is_handshaking && silence.excused < MOST_DEADLINE {
                silence.excused += TICK;
                continue;
            }
            silence.since_message += TICK;
            silence.since_bytes = if has_sent_bytes { TICK } else { silence.since_bytes + TICK };
            if has_sent_bytes {
                silence.crowded_out = Duration::ZERO;
            } else if is_heard_in_any_lane && silence.since_bytes > LANES_APART {
                silence.crowded_out = silence.since_bytes;
            }
            silence.has_failed |= silence.since_bytes >= deadline + 2 * silence.crowded_out
                || silence.since_message >= deadline * SLOWEST_MESSAGE;
            // A peer that has yet to hear of its admission answers no ping, so pings are repeated, ever more rarely.
            if silence.since_bytes >= first_ping && silence.since_message >= 2 * silence.last_ping {
                silence.first_ping.get_or_insert(silence.since_message);
                silence.last_ping = silence.since_message;
                pings.push(peer);
            }
        }
        pings
    }

    fn age_answers(&mut self) {
        self.answers.retain(|_, answer| {
            answer.age += TICK;
            answer.age < ANSWER_MEMORY
        });
        let mut times: Vec<Duration> = self.answers.values().map(|answer| answer.took).collect();
        times.sort_unstable();
        self.slow_answer = times.into_iter().nth_back(SLOW_LINKS - 1).unwrap_or_default().min(MOST_DEADLINE / MARGIN);
    }
}
