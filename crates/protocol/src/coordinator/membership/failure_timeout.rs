//! How long a host or a worker may be silent, by what became of the fleet's recent silences.
//!
//! Where machines stand still and come back, a silence is waited out for longer. Where they vanish and none has stood
//! still, the next silence is most likely another loss, and waiting is wasted.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::shared::limits::SILENCE;
use crate::message::Cadence;
use crate::{HostId, Time, WorkerId};

/// A silence that ends after this long has nearly had its host removed.
pub const FALSE_SUSPICION: Duration = ms(250);
/// How long false suspicions make a fleet noisy, and how many hosts must have had one.
const NOISE: (Duration, usize) = (ms(10_000), 4);
/// After a confirmed host loss, the fast timeout is used for this long. A silence that ended counts for as long.
const MEMORY: Duration = ms(60_000);
/// Even the fast timeout lasts this many heartbeats, and lets one be this many times as late as the latest has been.
const FAST: (u32, u32) = (3, 2);

/// A host's silence is measured across the network, and a worker's by its agent. So neither says anything of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Host,
    Worker,
}

#[derive(Clone, Debug, Default)]
pub struct FailureTimeout {
    /// The last long silence of each host that turned out alive, and when it ended.
    false_suspicions: BTreeMap<HostId, (Time, Duration)>,
    /// Members' silences that ended, and when. Each is shorter and newer than the one before.
    hiccups: BTreeMap<Subject, Vec<(Time, Duration)>>,
    /// When each worker, or under serial 0 each host, was removed for a silence that has not proved short.
    vanished: BTreeMap<WorkerId, Time>,
}

impl FailureTimeout {
    /// `as_member` is how much of the silence could have had a member removed.
    pub fn handle_heard(&mut self, now: Time, who: WorkerId, silence: Duration, as_member: Duration) {
        // Such a host was not just standing still.
        if silence >= SILENCE.cap {
            return;
        }
        if silence >= FALSE_SUSPICION && who.serial == 0 {
            self.false_suspicions.insert(who.host, (now, silence));
        }
        let silence = if self.vanished.remove(&who).is_some() { silence } else { as_member };
        if silence > ms(if instep_probe::on!("BEAT") { instep_probe::num!("BEAT") } else { 50 } + 12) { instep_probe::mark(33, 0, silence.as_millis() as u64 * 2 + u64::from(who.serial > 0)); }
        let hiccups = self.hiccups.entry(if who.serial == 0 { Subject::Host } else { Subject::Worker }).or_default();
        while hiccups.pop_if(|(_, earlier)| *earlier <= silence).is_some() {}
        hiccups.push((now, silence));
    }

    pub fn handle_removed(&mut self, now: Time, who: WorkerId) {
        self.vanished.insert(who, now);
    }

    /// For a silent host or worker that others wait for. One false suspicion is that host's own, and removing it is cheaper than
    /// waiting. Several mean a noisy fleet.
    pub fn usual(&mut self, cx: &Context) -> Duration {
        self.false_suspicions.retain(|_, (at, _)| cx.since(*at) < NOISE.0);
        let mut false_suspicions: Vec<Duration> = self.false_suspicions.values().map(|(_, silence)| *silence).collect();
        false_suspicions.sort_unstable();
        let noise = false_suspicions.iter().rev().nth(NOISE.1 - 1).map_or(Duration::ZERO, |silence| *silence * 3 / 2);
        in_calm_fleet(cx).max(noise.min(SILENCE.cap))
    }

    /// For one that is silent while others are vanishing, even if nobody waits yet: the sooner it goes, the more of the
    /// repeated exchange hides behind compute. `None` if they are not, or if the user has chosen a patience.
    pub fn fast(&mut self, cx: &Context, subject: Subject) -> Option<Duration> {
        let fast = self.by_evidence(cx.now, subject).filter(|_| cx.config.patience.is_none() && cx.job.can_step());
        fast.map(|fast| fast.saturating_sub(heartbeat(cx) * (FAST.1 - 1)).max(heartbeat(cx) * FAST.0))
    }

    fn by_evidence(&mut self, now: Time, subject: Subject) -> Option<Duration> {
        self.vanished.retain(|_, at| now < *at + MEMORY);
        let hiccups = self.hiccups.entry(subject).or_default();
        hiccups.drain(..hiccups.partition_point(|(at, _)| now >= *at + MEMORY));
        let longest = hiccups.first().map_or(Duration::ZERO, |(_, silence)| *silence);
        (!self.vanished.is_empty()).then_some(longest * FAST.1)
    }
}

fn in_calm_fleet(cx: &Context) -> Duration {
    let longer_heartbeat = heartbeat(cx) - Cadence::of(1).heartbeat;
    (SILENCE.usual + longer_heartbeat * 3 / 2).max(cx.config.patience.unwrap_or_default())
}

/// The cap on any silence, with the slack. One stall makes the fleet both noisy and overloaded, and must not count twice.
pub fn longest_silence(cx: &Context) -> Duration {
    (in_calm_fleet(cx) + cx.fleet.slack()).max(SILENCE.cap)
}

fn heartbeat(cx: &Context) -> Duration {
    Cadence::of(cx.job.membership.hosts.len()).heartbeat
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(disk: u32) -> WorkerId {
        WorkerId { host: HostId { disk, boot: 0 }, serial: 0 }
    }

    #[test]
    fn only_a_recent_loss_that_stays_one_shortens_the_timeout() {
        let mut patience = FailureTimeout::default();
        patience.handle_heard(ms(0), host(1), ms(60), ms(60));
        assert_eq!(patience.by_evidence(ms(0), Subject::Host), None);
        patience.handle_removed(ms(1_000), host(2));
        patience.handle_heard(ms(1_200), host(2), ms(500), ms(500));
        assert_eq!(patience.by_evidence(ms(2_000), Subject::Host), None);
        patience.handle_removed(ms(3_000), host(3));
        patience.handle_heard(ms(33_000), host(3), ms(30_000), ms(30_000));
        assert!(patience.by_evidence(ms(62_000), Subject::Host).is_some());
        assert_eq!(patience.by_evidence(ms(63_000), Subject::Host), None);
    }

    #[test]
    fn the_longest_silence_that_ended_in_the_last_minute_holds_it_back() {
        let mut patience = FailureTimeout::default();
        for (at, silence) in [(0, 60), (1_000, 140), (2_000, 90), (3_000, 55)] {
            patience.handle_heard(ms(at), host(1), ms(silence), ms(silence));
        }
        patience.handle_removed(ms(30_000), host(2));
        let limits = [60_000, 61_000, 62_000].map(|now| patience.by_evidence(ms(now), Subject::Host));
        assert_eq!(limits, [280, 180, 110].map(|limit| Some(ms(limit))));
    }

    #[test]
    fn only_a_members_silence_counts_or_one_that_had_it_removed_and_only_for_its_own_kind() {
        let (mut patience, worker) = (FailureTimeout::default(), WorkerId { serial: 1, ..host(1) });
        patience.handle_removed(ms(0), host(2));
        patience.handle_removed(ms(0), worker);
        patience.handle_heard(ms(10), host(3), ms(900), Duration::ZERO);
        patience.handle_heard(ms(10), host(4), ms(120), ms(70));
        patience.handle_heard(ms(10), worker, ms(400), Duration::ZERO);
        let limits = [Subject::Host, Subject::Worker].map(|subject| patience.by_evidence(ms(20), subject));
        assert_eq!(limits, [Some(ms(140)), Some(ms(800))]);
    }
}
