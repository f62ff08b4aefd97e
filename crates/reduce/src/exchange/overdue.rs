//! When a shard has taken so much longer than usual that a chunk of it may be stuck on its way.

use std::collections::VecDeque;
use std::time::Duration;

use instep_protocol::Time;

use super::Place;

/// The usual wait is the median of the longest in each of this many attempts, so a stall or two don't move it.
const MEMORY: usize = 5;
const FIRST_GUESS: Duration = Duration::from_millis(100);
/// Below this, a busy machine's scheduler would be taken for a stall.
const LEAST: Duration = Duration::from_millis(20);
/// Most long waits are for a host that is late or dead, so each alarm comes after twice as long, up to this often.
const DOUBLINGS: u32 = 3;

/// Lasts from one attempt to the next.
#[derive(Debug, Default)]
pub struct Overdue {
    /// The oldest unfinished shard, since when it has been that, and when the last alarm was.
    waiting: Option<(Place, Time, Time)>,
    alarms: u32,
    longest: Option<Duration>,
    recent: VecDeque<Duration>,
    least_wait: Duration,
}

impl Overdue {
    pub fn next_attempt(&mut self) {
        self.recent.extend(self.longest.take());
        self.recent.drain(..self.recent.len().saturating_sub(MEMORY));
        self.waiting = None;
    }

    /// Takes [`Exchange::oldest`](super::Exchange::oldest), after anything that may have changed it.
    pub fn observe(&mut self, now: Time, oldest: Option<Place>) {
        if self.waiting.map(|(shard, ..)| shard) != oldest {
            self.longest = self.longest.max(self.waiting.map(|(_, since, _)| now.saturating_sub(since)));
            (self.waiting, self.alarms) = (oldest.map(|shard| (shard, now, now)), 0);
        }
    }

    /// Past attempts know nothing of an overload that has only just begun. No wait below this is unusual.
    pub fn set_least_wait(&mut self, wait: Duration) {
        self.least_wait = wait;
    }

    pub fn usual(&self) -> Duration {
        let mut recent = Vec::from(self.recent.clone());
        recent.sort_unstable();
        recent.get(recent.len() / 2).copied().unwrap_or(FIRST_GUESS).max(LEAST / 2).max(self.least_wait)
    }

    pub fn next_alarm(&self) -> Option<Time> {
        self.waiting.map(|(_, _, last)| {
            last + instep_protocol::knob!("X_OVERDUE", 2) as u32
                * self.usual()
                * (1 << self.alarms.saturating_sub(1).min(DOUBLINGS))
        })
    }

    /// Returns how many alarms there were for this shard before.
    pub fn sound(&mut self, now: Time) -> u32 {
        self.waiting.iter_mut().for_each(|(_, _, last)| *last = now);
        self.alarms += 1;
        self.alarms - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn after_waits(waits: &[u32]) -> Overdue {
        let mut overdue = Overdue::default();
        for wait in waits {
            overdue.observe(Time::ZERO, Some((0, 0)));
            overdue.observe(*wait * MS, None);
            overdue.next_attempt();
        }
        overdue.observe(Time::ZERO, Some((0, 0)));
        overdue
    }

    #[test]
    fn a_stall_is_shrugged_off_and_a_slow_network_is_learnt() {
        assert_eq!(after_waits(&[15, 15, 900, 15, 300]).next_alarm(), Some(30 * MS));
        assert_eq!(after_waits(&[15, 15, 15, 200, 200, 200]).next_alarm(), Some(400 * MS));
        assert_eq!(after_waits(&[1, 1, 1]).next_alarm(), Some(LEAST));
    }

    #[test]
    fn alarms_thin_out_and_never_stop_until_the_shard_finishes() {
        let mut overdue = after_waits(&[10]);
        let mut next = || overdue.next_alarm().inspect(|at| _ = overdue.sound(*at)).unwrap().as_millis();
        assert_eq!([(); 6].map(|()| next()), [20, 40, 80, 160, 320, 480]);
        overdue.observe(500 * MS, Some((0, 1)));
        assert_eq!(overdue.next_alarm(), Some(520 * MS));
        overdue.observe(501 * MS, None);
        assert_eq!(overdue.next_alarm(), None);
    }
}
