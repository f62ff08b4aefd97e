//! When a worker that hangs in a running job is killed, so that it can be started again. See journal/schedulers.md.
//!
//! It must have stayed in one step for long enough, and have been replaceable for the last part of that time.
//!
//! | its host | in one step for | replaceable for |
//! | --- | --- | --- |
//! | any | its `timeout`, and [`SHORTEST_HANG`] at least | [`CONFIRMATION`] |
//! | is past the [`notice::DEADLINE`] | three steps' time, and [`SHORTEST_HANG_AFTER_NOTICE`] at least | [`CONFIRMATION_AFTER_NOTICE`] |
//!
//! A notice must not abort a long step, and time alone can't tell one from a hang. So the second row is only for these workers:
//!
//! - one that the job has removed, once the job's pace is known;
//! - with a store, one whose processes have been blocked for [`SHORTEST_HANG_AFTER_NOTICE`], with no sign of work.
//!
//! The first row that applies decides whether it is replaceable.
//!
//! | the worker | replaceable |
//! | --- | --- |
//! | is on a host that hears no leader, so the others may be gone | no |
//! | is in a job whose state is disputed | no |
//! | is on a host with a notice, and a store or a member that stays has every agreed step | yes, since its machine is about to go anyway |
//! | is no member | if the job has members |
//! | is a member, and evaluates or loads the state | no, since nobody is removed for taking long there |
//! | is a member, and some agreed step is not committed | no |
//! | is a member | if another member has joined since it began to hang |
//!
//! The last row is for members that the job can't do without. One that waits for them reaches its `timeout`, is restarted,
//! and shows that the saved state can be loaded. If all members are in the same long work, nobody waits, and nobody is killed.

use std::sync::Arc;
use std::time::Duration;

use super::Host;
use crate::clock::ms;
use crate::job_state::JobState;
use crate::membership::Membership;
use crate::{Serial, WorkerId, notice};

/// Looks are counted, and not timed, so that a pause of the whole host counts once.
pub const LOOK_EVERY: Duration = ms(1_000);
/// Longer than the pauses of 30 s from which workers come back.
const SHORTEST_HANG: Duration = ms(45_000);
/// Long enough for the leader to have removed members that were lost.
const CONFIRMATION: Duration = ms(15_000);

const SHORTEST_HANG_AFTER_NOTICE: Duration = ms(10_000);
const CONFIRMATION_AFTER_NOTICE: Duration = ms(5_000);

/// What the host knows beside the job's state.
#[derive(Clone, Copy, Debug)]
struct Situation {
    hears_leader: bool,
    since_notice: Option<Duration>,
    is_blocked: bool,
    may_have_last_steps: bool,
    /// The worker evaluates, or loads the state.
    is_in_long_work: bool,
}

/// One worker's stay in one step.
#[derive(Clone, Debug, Default)]
pub struct HangWatch {
    idle: Duration,
    /// Counted only after a notice.
    blocked: Duration,
    replaceable: Duration,
    members_at_start: Option<Arc<Membership>>,
}

impl HangWatch {
    /// To be called every [`LOOK_EVERY`] while the worker has not moved. Returns how long that is, once it is to be killed.
    /// `is_blocked` says that its processes have shown no sign of work since it was last asked.
    pub fn look(
        &mut self,
        host: &Host,
        serial: Serial,
        timeout: Duration,
        is_in_long_work: bool,
        is_blocked: impl FnOnce() -> bool,
    ) -> Option<Duration> {
        let worker = WorkerId { host: host.cx.id(), serial };
        let (hears_leader, since_notice) = (host.has_live_leader(), host.time_since_notice());
        let (is_blocked, may_have_last_steps) = (since_notice.is_some() && is_blocked(), host.cx.may_have_last_steps());
        let situation = Situation { hears_leader, since_notice, is_blocked, may_have_last_steps, is_in_long_work };
        self.look_at(&host.cx.job, situation, worker, timeout)
    }

    fn look_at(&mut self, job: &JobState, host: Situation, worker: WorkerId, timeout: Duration) -> Option<Duration> {
        let members_at_start = self.members_at_start.get_or_insert_with(|| job.membership.clone());
        self.idle += LOOK_EVERY;
        self.blocked = if host.is_blocked { self.blocked + LOOK_EVERY } else { Duration::ZERO };
        if host.hears_leader && is_replaceable(job, host, worker, members_at_start) {
            self.replaceable += LOOK_EVERY;
        } else {
            self.replaceable = Duration::ZERO;
        }
        let has_timed_out = self.idle >= timeout.max(SHORTEST_HANG) && self.replaceable >= CONFIRMATION;
        let is_removed = !job.membership.contains(worker) && job.typical_ms > 0;
        let is_stuck = self.blocked >= SHORTEST_HANG_AFTER_NOTICE && job.commit.store.is_some();
        let outstays_notice = host.since_notice >= Some(notice::DEADLINE)
            && (is_removed || is_stuck)
            && self.idle >= notice::patience(job).max(SHORTEST_HANG_AFTER_NOTICE)
            && self.replaceable >= CONFIRMATION_AFTER_NOTICE;
        (has_timed_out || outstays_notice).then(|| std::mem::take(self).idle)
    }
}

fn is_replaceable(job: &JobState, host: Situation, worker: WorkerId, members_at_start: &Membership) -> bool {
    // The launcher has its own rule for a job that has ended.
    if job.recovering || job.has_ended() || job.is_over() || job.dispute.is_open() || job.contest.is_some() {
        return false;
    }
    if host.since_notice.is_some() && job.commit.store.is_some() && !host.may_have_last_steps {
        return true;
    }
    if !job.membership.contains(worker) {
        return !job.membership.is_empty();
    }
    let has_another_joined = job.membership.workers().any(|it| it != worker && !members_at_start.contains(it));
    !host.is_in_long_work && job.pending.is_empty() && has_another_joined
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
        let host = Situation {
            hears_leader,
            since_notice: None,
            is_blocked: false,
            may_have_last_steps: false,
            is_in_long_work: false,
        };
        watch.look_at(&before, host, worker, timeout);
        (0..2_000).find_map(|_| watch.look_at(after, host, worker, timeout)).map(|idle| idle.as_secs())
    }

    #[test]
    fn a_removed_worker_is_killed_after_its_timeout_and_never_within_a_pause() {
        let times = [1, 600, u64::MAX].map(|timeout| killed_at("AA", 1, &record("A"), true, timeout));
        assert_eq!(times, [Some(45), Some(600), None]);
    }

    #[test]
    fn long_work_is_ended_only_once_the_job_has_removed_the_worker() {
        let host = Situation {
            hears_leader: true,
            since_notice: None,
            is_blocked: false,
            may_have_last_steps: false,
            is_in_long_work: true,
        };
        let (alone, timeout) = (record("A"), Duration::from_secs(60));
        let (mut watch, first) = (HangWatch::default(), alone.membership.workers().next().expect("it is a member"));
        watch.look_at(&alone, host, first, timeout);
        assert!((0..2_000).all(|_| watch.look_at(&record("AA"), host, first, timeout).is_none()));
        let removed = record("AA").membership.workers().nth(1).expect("it is a member");
        let mut watch = HangWatch::default();
        assert_eq!((0..2_000).find_map(|_| watch.look_at(&alone, host, removed, timeout)), Some(timeout));
    }

    #[test]
    fn a_worker_that_may_have_the_only_right_state_is_spared() {
        assert_eq!(killed_at("AA", 1, &record("A"), false, 60), None);
        assert_eq!(killed_at("AA", 1, &record(""), true, 60), None);
        assert_eq!(killed_at("AA", 1, &JobState { dispute: Dispute::Open, ..record("A") }, true, 60), None);
        assert_eq!(killed_at("AA", 0, &record("A"), true, 60), None);
    }

    #[test]
    fn a_member_is_killed_only_once_another_has_loaded_the_committed_state() {
        assert_eq!(killed_at("AA", 0, &record("AA"), true, 60), None);
        assert_eq!(killed_at("AA", 0, &record("AAa"), true, 60), Some(60));
        assert_eq!(killed_at("AA", 0, &record("AAaa"), true, 60), Some(60));
        let unsaved = JobState { pending: [Arc::default()].into(), ..record("AAaa") };
        assert_eq!(killed_at("AA", 0, &unsaved, true, 60), None);
    }

    /// How long after its host's notice the second of two members is killed, if it begins to hang at that moment.
    fn killed_after_notice(job: &JobState, hears_leader: bool) -> Option<u64> {
        killed_if_blocked(job, hears_leader, |_| false)
    }

    fn killed_if_blocked(job: &JobState, hears_leader: bool, is_blocked_at: fn(u64) -> bool) -> Option<u64> {
        let (mut watch, worker) =
            (HangWatch::default(), record("AA").membership.workers().nth(1).expect("it is a member"));
        (1..500).find(|second| {
            let since_notice = Some(Duration::from_secs(*second));
            let (is_blocked, may_have_last_steps) = (is_blocked_at(*second), !job.pending.is_empty());
            let host =
                Situation { hears_leader, since_notice, is_blocked, may_have_last_steps, is_in_long_work: false };
            watch.look_at(job, host, worker, Duration::from_secs(600)).is_some()
        })
    }

    #[test]
    fn a_notice_ends_a_hang_in_time_unless_the_worker_may_be_needed_or_its_step_is_usual() {
        let record = |members| JobState { typical_ms: 100, ..record(members) };
        let with_store = |members| {
            let mut job = record(members);
            Arc::make_mut(&mut job.commit).store = Some("s3://bucket".into());
            job
        };
        assert_eq!(killed_after_notice(&record("A"), true), Some(20));
        assert_eq!(killed_after_notice(&with_store("AA"), true), None);
        assert_eq!(killed_after_notice(&JobState { typical_ms: 0, ..with_store("A") }, true), None);
        assert_eq!(killed_after_notice(&with_store(""), true), Some(20));
        assert_eq!(killed_after_notice(&JobState { typical_ms: 30_000, ..with_store("") }, true), Some(90));
        assert_eq!(killed_after_notice(&record("AA"), true), None);
        assert_eq!(killed_after_notice(&record(""), true), None);
        assert_eq!(killed_after_notice(&with_store(""), false), None);
        assert_eq!(killed_after_notice(&JobState { pending: [Arc::default()].into(), ..with_store("") }, true), None);
        assert_eq!(killed_after_notice(&JobState { dispute: Dispute::Open, ..with_store("") }, true), None);
    }

    #[test]
    fn a_notice_ends_a_members_step_only_if_it_is_blocked_and_the_store_has_every_step() {
        let mut job = record("AA");
        assert_eq!(killed_if_blocked(&job, true, |_| true), None);
        Arc::make_mut(&mut job.commit).store = Some("s3://bucket".into());
        assert_eq!(killed_if_blocked(&job, true, |_| true), Some(20));
        assert_eq!(killed_if_blocked(&job, true, |second| second > 30), Some(40));
        assert_eq!(killed_if_blocked(&job, true, |second| second % 10 != 0), None);
        assert_eq!(killed_if_blocked(&JobState { typical_ms: 30_000, ..job.clone() }, true, |_| true), Some(90));
        assert_eq!(killed_if_blocked(&JobState { pending: [Arc::default()].into(), ..job }, true, |_| true), None);
    }
}
