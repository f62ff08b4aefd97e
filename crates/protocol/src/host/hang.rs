//! When a worker that hangs in a running job is killed, so that it can be started again. See journal/schedulers.md.
//!
//! It must have stayed in one step for its `timeout`, and for [`SHORTEST_HANG`] at least. For the last [`CONFIRMATION`]
//! of that, it must have been replaceable. The first row that applies decides that.
//!
//! | the worker | replaceable |
//! | --- | --- |
//! | is on a host that hears no leader, so the others may be gone | no |
//! | is in a job whose state is disputed | no |
//! | is no member | if the job has members |
//! | is a member, and some agreed step is not committed | no |
//! | is a member | if half of the members have joined since it began to hang |
//!
//! The last row is for a member that the job can't do without. The others reach their `timeout`, are restarted, and load
//! the saved state. If all members are in the same long work instead, nobody waits, and nobody is killed.

use std::sync::Arc;
use std::time::Duration;

use super::Host;
use crate::clock::ms;
use crate::job_state::JobState;
use crate::membership::Membership;
use crate::{Serial, WorkerId};

/// Looks are counted, and not timed, so that a pause of the whole host counts once.
pub const LOOK_EVERY: Duration = ms(1_000);
/// Longer than the pauses of 30 s from which workers come back.
const SHORTEST_HANG: Duration = ms(45_000);
/// Long enough for the leader to have removed members that were lost.
const CONFIRMATION: Duration = ms(15_000);

/// One worker's stay in one step.
#[derive(Clone, Debug, Default)]
pub struct HangWatch {
    idle: Duration,
    replaceable: Duration,
    members_at_start: Option<Arc<Membership>>,
}

impl HangWatch {
    /// To be called every [`LOOK_EVERY`] while the worker has not moved. Returns how long that is, once it is to be killed.
    pub fn look(&mut self, host: &Host, serial: Serial, timeout: Duration) -> Option<Duration> {
        let worker = WorkerId { host: host.cx.id(), serial };
        self.look_at(&host.cx.job, host.has_live_leader(), worker, timeout)
    }

    fn look_at(&mut self, job: &JobState, hears_leader: bool, worker: WorkerId, timeout: Duration) -> Option<Duration> {
        let members_at_start = self.members_at_start.get_or_insert_with(|| job.membership.clone());
        self.idle += LOOK_EVERY;
        let is_due = self.idle + CONFIRMATION > timeout.max(SHORTEST_HANG);
        if is_due && hears_leader && is_replaceable(job, worker, members_at_start) {
            self.replaceable += LOOK_EVERY;
        } else {
            self.replaceable = Duration::ZERO;
        }
        (self.replaceable >= CONFIRMATION).then(|| std::mem::take(self).idle)
    }
}

fn is_replaceable(job: &JobState, worker: WorkerId, members_at_start: &Membership) -> bool {
    // The launcher has its own rule for a job that has ended.
    if job.recovering || job.has_ended() || job.is_over() || job.dispute.is_open() || job.contest.is_some() {
        return false;
    }
    if !job.membership.contains(worker) {
        return !job.membership.is_empty();
    }
    let joined_since = job.membership.workers().filter(|it| *it != worker && !members_at_start.contains(*it));
    job.pending.is_empty() && 2 * joined_since.count() >= job.membership.len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job_state::Dispute;
    use crate::mismatch::tests::record;

    /// When the worker of rank `rank` in the job `before` is killed, if the job is `after` from its second look on.
    fn killed_at(before: &str, rank: usize, after: &JobState, hears_leader: bool, timeout: u64) -> Option<u64> {
        let (mut watch, before, timeout) = (HangWatch::default(), record(before), Duration::from_secs(timeout));
        let worker = before.membership.workers().nth(rank).expect("it is a member");
        watch.look_at(&before, true, worker, timeout);
        (0..2_000).find_map(|_| watch.look_at(after, hears_leader, worker, timeout)).map(|idle| idle.as_secs())
    }

    #[test]
    fn a_removed_worker_is_killed_after_its_timeout_and_never_within_a_pause() {
        let times = [1, 600, u64::MAX].map(|timeout| killed_at("AA", 1, &record("A"), true, timeout));
        assert_eq!(times, [Some(45), Some(600), None]);
    }

    #[test]
    fn a_worker_that_may_have_the_only_right_state_is_spared() {
        assert_eq!(killed_at("AA", 1, &record("A"), false, 60), None);
        assert_eq!(killed_at("AA", 1, &record(""), true, 60), None);
        assert_eq!(killed_at("AA", 1, &JobState { dispute: Dispute::Open, ..record("A") }, true, 60), None);
        assert_eq!(killed_at("AA", 0, &record("A"), true, 60), None);
    }

    #[test]
    fn a_member_is_killed_only_once_half_have_loaded_the_committed_state() {
        assert_eq!(killed_at("AA", 0, &record("AA"), true, 60), None);
        assert_eq!(killed_at("AA", 0, &record("AAa"), true, 60), None);
        assert_eq!(killed_at("AA", 0, &record("AAaa"), true, 60), Some(60));
        let unsaved = JobState { pending: [Arc::default()].into(), ..record("AAaa") };
        assert_eq!(killed_at("AA", 0, &unsaved, true, 60), None);
    }
}
