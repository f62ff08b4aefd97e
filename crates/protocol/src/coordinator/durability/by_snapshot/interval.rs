//! `--save-every`: when a snapshot commits the [unlogged steps](crate::job_state::JobState::newest_unlogged), and when steps wait.
//!
//! The first row that applies decides:
//!
//! | case | a snapshot is ordered |
//! | --- | --- |
//! | a worker waits for a commit, the window is full, or the leader is new | now |
//! | steps are running | with the last step before the oldest is as old as the interval, or once the window has half of its steps |
//! | the oldest is that old, no step can run and no spare is ready, or a learner waits | now |
//! | any other | not yet |

use std::collections::VecDeque;
use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::log::window::{LONGEST_BY_SNAPSHOT, MOST_STEPS};

/// A snapshot of any size takes some messages and requests, whose times vary far more than they matter.
const SHORTEST_SNAPSHOT: Duration = ms(1_000);
/// Enough for a median that passes over an outage.
const RECENT_SNAPSHOTS: usize = 3;

#[derive(Clone, Copy, Debug, Default)]
pub struct Facts {
    pub is_awaited: bool,
    pub do_steps_run: bool,
    pub is_old: bool,
    /// Learners can copy the members' state only while steps run.
    pub is_needed_to_go_on: bool,
}

impl Facts {
    pub fn call_for_snapshot_now(self) -> bool {
        self.is_awaited || (!self.do_steps_run && (self.is_old || self.is_needed_to_go_on))
    }
}

/// Whether the unlogged steps will be too old or too many after this time. A leader without the flag commits them at once.
pub fn are_old_within(cx: &Context, time: Duration) -> bool {
    let interval = cx.save_interval().unwrap_or_default();
    cx.ages.commit_lag() + time >= interval || cx.job.pending.len() >= MOST_STEPS / 2
}

pub fn is_needed_to_go_on(cx: &Context) -> bool {
    let rosters = || cx.fleet.awake(cx.now).map(|(_, roster)| roster);
    let has_no_successor = !cx.job.can_step() && rosters().all(|roster| roster.candidates.is_empty());
    has_no_successor || rosters().any(|roster| roster.coming > 0 || !roster.stranded.is_empty())
}

/// How long the last snapshots took, from their orders to their commits.
#[derive(Clone, Debug, Default)]
pub struct SnapshotTimes(VecDeque<Duration>);

impl SnapshotTimes {
    pub fn push(&mut self, took: Duration) {
        self.0.push_front(took);
        self.0.truncate(RECENT_SNAPSHOTS);
    }

    /// The time by which the oldest unlogged step may outlast the interval, before the next step waits.
    pub fn usual(&self) -> Duration {
        let mut times = Vec::from(self.0.clone());
        times.sort_unstable();
        let median = times.get(times.len().saturating_sub(1) / 2).copied();
        median.unwrap_or_default().clamp(SHORTEST_SNAPSHOT, LONGEST_BY_SNAPSHOT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_row_of_the_table() {
        let (running, idle) = (Facts { do_steps_run: true, ..Facts::default() }, Facts::default());
        let rows = [
            (Facts { is_awaited: true, ..running }, true),
            (Facts { is_old: true, is_needed_to_go_on: true, ..running }, false),
            (Facts { is_old: true, ..idle }, true),
            (Facts { is_needed_to_go_on: true, ..idle }, true),
            (idle, false),
        ];
        for (facts, expected) in rows {
            assert_eq!(facts.call_for_snapshot_now(), expected, "{facts:?}");
        }
    }

    #[test]
    fn one_outage_does_not_widen_the_window() {
        let mut times = SnapshotTimes::default();
        let usual = [200, 4_000, 50_000, 5_000, 4_500].map(|took| {
            times.push(ms(took));
            times.usual()
        });
        assert_eq!(usual, [1_000, 1_000, 4_000, 5_000, 5_000].map(ms));
    }
}
