//! Overload: how much longer everything may take now, although nobody has failed.
//!
//! A false removal or takeover costs handshakes and downloads, which make the next one likelier. So a coordinator adds a
//! *slack* to its limits while it is behind with its own events, or while many hosts are late with their messages. Only
//! silences that have ended count, so hosts that are gone never buy each other time.
//!
//! An overload that is over doesn't explain why one host is silent. So the slack that it leaves is small:
//!
//! | the hosts that have been late | the slack |
//! | --- | --- |
//! | still are | follows their latest delays, up to [`SLACK`] |
//! | are mostly silent together again | follows all their delays that are remembered, up to the same |
//! | are neither | the same, but only up to [`SLACK_AFTERWARDS`] |

use std::collections::BTreeMap;
use std::time::Duration;

use super::limits::{SLACK, SLACK_AFTERWARDS};
use crate::clock::ms;
use crate::{HostId, Time};

/// A message of a busy but healthy machine may be this late.
const USUAL_DELAY: Duration = ms(60);
/// The slack is this many times the worst recent delay.
const MARGIN: u32 = 3;
/// A delay counts only up to this many times what many hosts have had. The rest is that host's own trouble.
const WORST_TO_COMMON: u32 = 5;
/// Many hosts are at least so many, and at least one in so many.
const MANY_HOSTS: usize = 8;
/// A delay that exceeds the slack by this much is a pause or a cut.
const LONGEST_SUDDEN_DELAY: Duration = ms(2_000);
/// Up to this many hosts all have links to each other, so a false removal among them costs few handshakes, and less than
/// waiting for a lost host does. They go without the first part of the slack: it begins where delays near the failure timeout.
pub const NARROW_FLEET: usize = 48;
const NARROW_FLEETS_DISCOUNT: Duration = ms(500);
/// Whatever held this coordinator up may have held up hosts too. So a backlog counts for twice as long as it was, up to this.
const BACKLOG_LINGERS: Duration = ms(200);
/// A host stands still once it has been silent for this long, which is two of its pings to a standby.
const STANDS_STILL: Duration = ms(1_000);

/// The longest recent delay of one source. A longer one is remembered for longer.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeakDelay {
    delay: Duration,
    until: Time,
}

impl PeakDelay {
    const MEMORY: Duration = ms(3_000);

    pub fn add(&mut self, now: Time, delay: Duration) {
        self.add_until(delay, now + Self::MEMORY + 3 * delay);
    }

    fn add_until(&mut self, delay: Duration, until: Time) {
        if !delay.is_zero() && (delay >= self.delay || until >= self.until + Self::MEMORY / 2) {
            *self = Self { delay, until };
        }
    }

    pub fn at(&self, now: Time) -> Duration {
        if now < self.until { self.delay } else { Duration::ZERO }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct LateHost {
    remembered: PeakDelay,
    /// This one lasts only until the overload counts as over.
    latest: PeakDelay,
}

#[derive(Clone, Debug, Default)]
pub struct Overload {
    late_hosts: BTreeMap<HostId, LateHost>,
    /// Until when the stall counts that most of those hosts were last seen in.
    stalled_until: Time,
    backlog: Duration,
    backlog_until: Time,
    slack: Duration,
    /// A fall of the slack takes effect one tick late. See [`Self::coming_slack`].
    coming_slack: Duration,
}

impl Overload {
    /// A host's message has come this much later than it was due.
    pub fn handle_delay(&mut self, now: Time, host: HostId, delay: Duration) {
        if delay > USUAL_DELAY && delay < self.slack() + LONGEST_SUDDEN_DELAY {
            let late = self.late_hosts.entry(host).or_default();
            late.remembered.add(now, delay - USUAL_DELAY);
            late.latest.add_until(delay - USUAL_DELAY, now + SLACK_AFTERWARDS.1);
        }
    }

    /// To be called before a tick. `silence` is `None` for a host that has no link.
    pub fn handle_silences(&mut self, now: Time, silence: impl Fn(HostId) -> Option<Duration>) {
        let stalled = self.late_hosts.iter().filter(|(_, late)| late.remembered.at(now) * MARGIN > SLACK_AFTERWARDS.0);
        let silences = Vec::from_iter(stalled.filter_map(|(host, _)| silence(*host)));
        if 2 * silences.iter().filter(|silence| **silence >= STANDS_STILL).count() > silences.len() {
            self.stalled_until = now + SLACK_AFTERWARDS.1;
        }
    }

    pub fn handle_backlog(&mut self, now: Time, backlog: Duration) {
        if backlog >= self.backlog || now >= self.backlog_until {
            (self.backlog, self.backlog_until) = (backlog, now + BACKLOG_LINGERS.min(2 * backlog));
        }
    }

    pub fn handle_tick(&mut self, now: Time, hosts: usize) {
        self.late_hosts.retain(|_, late| !late.remembered.at(now).is_zero());
        let remembered = self.slack_for(hosts, |late| late.remembered.at(now));
        let slack = if now < self.stalled_until || remembered <= SLACK_AFTERWARDS.0 {
            remembered
        } else {
            self.slack_for(hosts, |late| late.latest.at(now)).max(SLACK_AFTERWARDS.0)
        };
        self.slack = slack.max(std::mem::replace(&mut self.coming_slack, slack));
    }

    fn slack_for(&self, hosts: usize, delay: impl Fn(&LateHost) -> Duration) -> Duration {
        let mut delays: Vec<Duration> = self.late_hosts.values().map(delay).collect();
        let many = (hosts / MANY_HOSTS).max(MANY_HOSTS);
        let common = delays.len().checked_sub(many).map(|index| *delays.select_nth_unstable(index).1);
        let worst = delays.into_iter().max().min(common.map(|common| common * WORST_TO_COMMON));
        let discount = if hosts <= NARROW_FLEET { NARROW_FLEETS_DISCOUNT } else { Duration::ZERO };
        (worst.unwrap_or_default() * MARGIN).saturating_sub(discount).min(SLACK)
    }

    pub fn slack(&self) -> Duration {
        self.slack + self.backlog
    }

    /// What the slack is about to fall to. Hosts behind a silent delegate are rerouted by this, or a sudden fall would have
    /// them removed before they were asked.
    pub fn coming_slack(&self) -> Duration {
        self.coming_slack + self.backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slack_in_ms(hosts: usize, late_hosts: u32, delay: u64, after: u64) -> u128 {
        let mut overload = Overload::default();
        for disk in 0..late_hosts {
            overload.handle_delay(Time::ZERO, HostId { disk, boot: 0 }, ms(delay));
        }
        overload.handle_tick(ms(after), hosts);
        overload.slack().as_millis()
    }

    #[test]
    fn only_recent_delays_of_many_hosts_give_slack() {
        assert_eq!(slack_in_ms(256, 32, 260, 1_000), 600);
        assert_eq!(slack_in_ms(256, 31, 260, 1_000), 0, "too few of a wide fleet");
        assert_eq!(slack_in_ms(32, 32, 260, 1_000), 100, "a narrow fleet");
        assert_eq!(slack_in_ms(7, 7, 260, 1_000), 0, "too few to tell");
        assert_eq!(slack_in_ms(256, 256, 60, 1_000), 0, "only busy");
        assert_eq!(slack_in_ms(256, 256, 30_000, 1_000), 0, "a pause");
        assert_eq!(slack_in_ms(256, 256, 260, 4_000), 0, "over");
    }

    #[test]
    fn after_a_stall_the_whole_slack_is_only_for_most_of_its_hosts_together() {
        for (silent, expected) in [(1, SLACK_AFTERWARDS.0), (32, SLACK_AFTERWARDS.0), (33, ms(4_500))] {
            let mut overload = Overload::default();
            (0..64).for_each(|disk| overload.handle_delay(Time::ZERO, HostId { disk, boot: 0 }, ms(1_560)));
            overload.handle_tick(ms(1_900), 64);
            overload.handle_silences(ms(2_000), |host| Some(if host.disk < silent { ms(1_500) } else { ms(50) }));
            overload.handle_tick(ms(2_000), 64);
            assert_eq!((overload.slack(), overload.coming_slack()), (ms(4_500), expected));
            overload.handle_tick(ms(2_005), 64);
            assert_eq!(overload.slack(), expected);
        }
    }

    #[test]
    fn it_follows_a_growing_overload_but_only_so_far_that_a_loss_is_still_found() {
        for (hosts, expected) in [(64, [3_000, 9_000, 10_000]), (8, [2_500, 8_500, 10_000])] {
            let mut overload = Overload::default();
            let slacks = [1_060, 3_060, 9_060].map(|delay| {
                (0..8).for_each(|disk| overload.handle_delay(Time::ZERO, HostId { disk, boot: 0 }, ms(delay)));
                overload.handle_tick(Time::ZERO, hosts);
                overload.slack().as_millis()
            });
            assert_eq!(slacks, expected);
        }
    }
}
