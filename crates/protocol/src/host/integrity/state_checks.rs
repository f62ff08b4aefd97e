//! When a worker's state is compared with a saved hash, and when it has drifted too often to go on.
//! See journal/state-hash.md.

use std::time::Duration;

use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::host::Context;
use crate::job_state::JobState;
use crate::lineage::Shared;
use crate::local::ToWorker;
use crate::loss::ReplayLimit;
use crate::{Serial, Step, Time};

/// A worker whose state is found wrong this often is given up. One flipped bit is bad luck; three are a cause.
const MOST_DRIFTS: u32 = 3;
/// Members that keep replaying one step to different results can't be told apart, and are all given up after this many
/// ties. It leaves time for one whose result varies to be given up first.
const MOST_TIES: u32 = 2 * MOST_DRIFTS;
/// How much a worker that follows the members may hash for each millisecond of the job's time. It is about a fifth of
/// what one core can, so that the worker still catches up.
const CHECKED_BYTES_PER_MS: u64 = 1 << 20;
/// How long an admitted learner waits for the newest result's hash to be saved. It never is if the other members disagree about it.
const HASH_WAIT: Duration = ms(10_000);

/// What the host knows about one worker's state.
#[derive(Clone, Debug, Default)]
pub struct StateChecks {
    /// The last step at which the present replay was compared with a saved hash.
    compared: Option<Step>,
    /// The step at which it counts as compared only because the leader judges it.
    left_to_leader: Option<Step>,
    /// The worker's last request to compare its state, unless that state has been replaced since.
    verification: Option<Verification>,
    /// How many such requests it has had.
    requests: u32,
    /// Since when it has been a member whose replay no saved hash can check.
    awaits_hash_since: Option<Time>,
    /// The last step that was replayed has not been compared, since a newer one was to follow.
    is_deferred: bool,
    /// It has replayed steps since it last loaded a snapshot or took part in a step.
    has_replayed: bool,
    /// Some of those were not compared.
    has_skipped: bool,
    /// The furthest that a replay was right, of those that were compared at every step and then failed.
    replay_limit: Option<ReplayLimit>,
    drifts: u32,
    /// How many replays have failed since it last took part in a step.
    failed_replays: u32,
    tie: Option<Tie>,
}

#[derive(Clone, Copy, Debug)]
struct Verification {
    step: Step,
    has_passed: bool,
}

/// A state that the worker had when the members differed and nothing said who was right.
#[derive(Clone, Copy, Debug)]
struct Tie {
    step: Step,
    hash: u64,
    /// How many ties in a row it has had with this very state.
    count: u32,
}

impl StateChecks {
    /// Whether the worker is to hash its state as it replays `step`. `newest` is the last step that it can be given.
    /// `is_awaited`: it is a member, or a spare that reports or stays after its notice.
    ///
    /// | case | hash |
    /// | --- | --- |
    /// | it has drifted before, and no member has the state | yes, to find out how far the log can be replayed |
    /// | a newer step follows | no: its hash covers this one |
    /// | the first time that this replay reaches the newest step | yes |
    /// | no member has the state to compare with | yes |
    /// | it has been admitted, and computes the next step | yes |
    /// | it is a spare that reports the result's hash | yes |
    /// | it is a spare that stays after its notice | yes, since it may have to save its state at once |
    /// | it is the job's last step | yes |
    /// | otherwise, so while it follows the members | as often as it can afford |
    pub fn replays(&mut self, job: &JobState, step: Step, newest: Step, is_awaited: bool) -> bool {
        let has_veterans = job.membership.len() > job.newcomers.len();
        let is_due = step == newest && self.is_due_at_newest(job, step, is_awaited);
        let is_due = is_due || (self.drifts > 0 && !has_veterans);
        (self.is_deferred, self.has_replayed, self.verification) = (step < newest && !is_due, true, None);
        self.has_skipped |= !is_due;
        (self.awaits_hash_since, self.left_to_leader) = (None, None);
        if is_due {
            self.compared = Some(step);
        }
        is_due
    }

    fn is_due_at_newest(&self, job: &JobState, step: Step, is_awaited: bool) -> bool {
        let state_bytes = job.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes);
        let is_affordable = |last: Step| {
            let elapsed_ms = step.0.saturating_sub(last.0).saturating_mul(job.typical_ms.into());
            job.typical_ms == 0 || elapsed_ms >= state_bytes / CHECKED_BYTES_PER_MS
        };
        let has_veterans = job.membership.len() > job.newcomers.len();
        let is_last = step == job.agreed && job.is_over();
        !has_veterans || is_awaited || is_last || self.compared.is_none_or(is_affordable)
    }

    /// The last of the steps up to `released` that the worker is to replay for now.
    ///
    /// Without a store, its state may become the job's only one at any moment, and must then not be
    /// [beyond checking](Self::is_beyond_checking). So a step that it would not hash waits until the hash of its result is saved.
    pub fn last_to_replay(&self, job: &JobState, released: Step, is_awaited: bool) -> Step {
        let is_unhashed = released == job.agreed
            && job.hash_after(released).is_none()
            && !self.is_due_at_newest(job, released, is_awaited);
        if is_unhashed && job.commit.store.is_none() { Step(released.0.saturating_sub(1)) } else { released }
    }

    /// The worker is given a step that it took part in.
    pub fn handle_took_part(&mut self) {
        (self.compared, self.verification, self.left_to_leader) = (None, None, None);
        (self.is_deferred, self.has_replayed, self.failed_replays) = (false, false, 0);
    }

    pub fn has_replayed(&self) -> bool {
        self.has_replayed
    }

    pub fn is_deferred(&self) -> bool {
        self.is_deferred
    }

    /// Whether a snapshot may be taken of its state after `step`. A worker may stop before the step that checks its replay.
    pub fn is_checked_at(&self, step: Step) -> bool {
        !self.has_replayed || self.compared == Some(step)
    }

    /// Whether nothing is left to check its state after the newest agreed step. It followed the members without hashing
    /// at that step, and they have gone without saving the result's hash. The step's own hash is of the state before.
    pub fn is_beyond_checking(&self, job: &JobState) -> bool {
        self.lacks_hash(job) && job.veteran_count() == 0
    }

    /// Whether its state after the newest agreed step is unchecked, and there is no hash to compare it with.
    pub fn lacks_hash(&self, job: &JobState) -> bool {
        !self.is_checked_at(job.agreed) && !self.is_verifying() && job.hash_after(job.agreed).is_none()
    }

    /// Its state after `step` is beyond checking here and can't be loaded again, so only the leader can judge it.
    pub fn leave_to_leader(&mut self, step: Step) {
        (self.compared, self.left_to_leader) = (Some(step), Some(step));
    }

    pub fn is_left_to_leader(&self, job: &JobState) -> bool {
        self.left_to_leader == Some(job.agreed) && job.hash_after(job.agreed).is_none()
    }

    /// The worker is due a step or a stop, and lacks only a saved hash to be compared with. Returns whether it must load the state
    /// again instead.
    pub fn has_awaited_hash_in_vain(&mut self, now: Time) -> bool {
        now.saturating_sub(*self.awaits_hash_since.get_or_insert(now)) >= HASH_WAIT
    }

    /// Has the worker compare its state after `step` with a saved `hash`, unless it has been asked already. Returns
    /// whether it has answered that the two are equal.
    pub fn verify(&mut self, cx: &mut Context, serial: Serial, step: Step, hash: u64) -> bool {
        if let Some(asked) = self.verification.filter(|asked| asked.step == step) {
            return asked.has_passed;
        }
        self.requests = self.requests.wrapping_add(1);
        self.verification = Some(Verification { step, has_passed: false });
        self.is_deferred &= step != cx.job.agreed;
        cx.tell(serial, ToWorker::Verify { request: self.requests, step, hash });
        false
    }

    /// Whether the answer to [`Self::verify`] is outstanding.
    pub fn is_verifying(&self) -> bool {
        self.step_being_verified().is_some()
    }

    /// The step that the outstanding answer is about.
    pub fn step_being_verified(&self) -> Option<Step> {
        self.verification.filter(|asked| !asked.has_passed).map(|asked| asked.step)
    }

    /// Takes the worker's answer, and returns whether its state must be loaded again. An answer to an earlier request
    /// is about a state that has been replaced.
    pub fn handle_verified(&mut self, request: u32, passed: bool) -> bool {
        let Some(asked) = self.verification.as_mut().filter(|_| request == self.requests) else { return false };
        if passed {
            (asked.has_passed, self.compared) = (true, self.compared.max(Some(asked.step)));
        }
        !passed
    }

    /// The user's code may have changed the state since its last comparison, so the end of a loop gets a new one.
    pub fn handle_rest(&mut self) {
        self.verification.take_if(|asked| asked.has_passed);
    }

    pub fn handle_loaded(&mut self) {
        (self.compared, self.verification, self.left_to_leader) = (None, None, None);
        (self.is_deferred, self.has_replayed, self.has_skipped) = (false, false, false);
    }

    pub fn handle_drifted(&mut self) {
        self.drifts += 1;
    }

    /// A tie is no evidence against anybody. Two different results of one step from this worker are.
    pub fn handle_tied(&mut self, step: Step, hash: u64) {
        let earlier = self.tie.filter(|tie| tie.step == step);
        let repeated = earlier.filter(|tie| tie.hash == hash);
        if earlier.is_some() && repeated.is_none() {
            self.handle_drifted();
        }
        self.tie = Some(Tie { step, hash, count: repeated.map_or(1, |tie| tie.count + 1) });
    }

    /// Once a hash is saved for the step of a tie, it says whether this worker had drifted.
    pub fn settle_tie(&mut self, job: &JobState) {
        let Some(tie) = self.tie else { return };
        let Some(saved) = job.hash_after(tie.step) else { return };
        self.tie = None;
        if saved != tie.hash {
            self.handle_drifted();
        }
    }

    /// A hash of another history says nothing about a tie.
    pub fn keep_shared(&mut self, shared: Shared) {
        self.tie.take_if(|tie| !shared.includes(Some(tie.step)));
    }

    /// The worker has found its state wrong, after it had got to step `reached` of `record`.
    pub fn handle_failed_replay(&mut self, record: &CommitRecord, reached: Step) {
        self.failed_replays += u32::from(self.has_replayed);
        let is_further = self.replay_limit.is_none_or(|limit| !limit.applies_to(record) || limit.step < reached);
        if self.has_replayed && !self.has_skipped && is_further {
            self.replay_limit = Some(ReplayLimit::new(record, reached));
        }
    }

    /// One failure may be a flipped bit of its own.
    pub fn repeated_failures(&self) -> u32 {
        self.failed_replays.saturating_sub(1)
    }

    /// How far the worker can replay the log, once it has been given up.
    pub fn replay_limit(&self) -> Option<ReplayLimit> {
        self.replay_limit.filter(|_| self.verdict().is_some())
    }

    /// Whether a step that it has been sent may well fail its saved hash, as one did before.
    pub fn may_fail_again(&self) -> bool {
        self.has_replayed && self.drifts > 0
    }

    /// Why the worker must stop, if it must.
    pub fn verdict(&self) -> Option<String> {
        let what = if self.drifts >= MOST_DRIFTS {
            format!("this worker's state has drifted from the job's {MOST_DRIFTS} times")
        } else {
            let Tie { step, .. } = self.tie.filter(|tie| tie.count >= MOST_TIES)?;
            format!("this worker's state after step {step} has differed from another member's {MOST_TIES} times")
        };
        Some(format!(
            "{what}, although it was loaded anew each time\nhint: `apply` must give the same bits on every worker, and \
             with the settings that the logged steps were taken with; nothing else may change the state"
        ))
    }
}

/// What is done about the state of a worker whose loop has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastCheck {
    /// The worker compares its whole state with this hash before it is released.
    Compare(u64),
    /// Members are going on, and will save a hash of that state with their next step at the latest.
    Wait,
    /// No hash is saved, or to be expected.
    Skip,
}

impl LastCheck {
    pub fn of(job: &JobState, step: Step) -> Self {
        match job.hash_after(step) {
            Some(hash) => Self::Compare(hash),
            None if step == job.agreed && job.can_step() && !job.finished => Self::Wait,
            None => Self::Skip,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::commit::ResultHash;
    use crate::membership::{HostInfo, HostMembers, Member, Membership};
    use crate::saved::Manifest;

    /// A job with a snapshot of step 0, whose steps take 100 ms.
    fn job(state_bytes: u64, members: u32) -> JobState {
        let members = (0..members).map(|serial| Member { serial, batch: 1, ..Member::default() }).collect();
        let crews = vec![HostMembers { host: HostInfo::default(), members }];
        let snapshot = Some(Arc::new(Manifest { bytes: state_bytes, ..Manifest::default() }));
        JobState {
            commit: Arc::new(CommitRecord { snapshot, ..CommitRecord::default() }),
            membership: Arc::new(Membership { hosts: crews.into(), ..Membership::default() }),
            typical_ms: 100,
            ..JobState::default()
        }
    }

    /// The steps at which a worker hashes, if it replays up to step 50 and then follows the job to step 56.
    fn hashed(checks: &mut StateChecks, record: JobState) -> Vec<u64> {
        let is_hashed = |step: &u64| checks.replays(&record, Step(*step), Step(50.max(*step)), false);
        (1..=56).filter(is_hashed).collect()
    }

    #[test]
    fn a_replay_is_compared_at_the_newest_step_and_then_as_often_as_it_can_afford() {
        assert_eq!(hashed(&mut StateChecks::default(), job(12 << 20, 1)), [50, 51, 52, 53, 54, 55, 56]);
        assert_eq!(hashed(&mut StateChecks::default(), job(300 << 20, 1)), [50, 53, 56]);
        assert_eq!(hashed(&mut StateChecks::default(), job(16 << 30, 0)), [50, 51, 52, 53, 54, 55, 56]);
    }

    #[test]
    fn a_replay_is_compared_in_the_jobs_last_step_whatever_that_costs() {
        let last = JobState { agreed: Step(56), stopped: true, ..job(16 << 30, 1) };
        assert_eq!(hashed(&mut StateChecks::default(), last), [50, 56]);
    }

    #[test]
    fn no_check_is_left_to_do_once_the_worker_has_taken_part_in_a_step() {
        let (mut checks, mut cx) = (StateChecks::default(), Context::default());
        cx.job.agreed = Step(54);
        checks.replays(&job(64, 1), Step(53), Step(54), false);
        // Its first loop ends there. Step 54 is then given up, and the worker takes it anew.
        checks.verify(&mut cx, 1, Step(53), 0);
        checks.handle_verified(1, true);
        checks.handle_took_part();
        assert!(!checks.is_deferred(), "the next leader's welcome would make it load the state again");
    }

    #[test]
    fn a_replay_that_stops_before_the_step_that_checks_it_gives_no_snapshot() {
        let mut checks = StateChecks::default();
        assert!(checks.is_checked_at(Step(0)));
        assert_eq!(hashed(&mut checks, job(16 << 30, 1)), [50]);
        assert_eq!([49, 50, 56].map(|step| checks.is_checked_at(Step(step))), [false, true, false]);
    }

    #[test]
    fn a_state_counts_as_checked_only_once_the_worker_has_answered_the_last_request() {
        let (mut checks, cx) = (StateChecks::default(), &mut Context::default());
        for _ in 0..2 {
            checks.handle_loaded();
            assert_eq!(hashed(&mut checks, job(16 << 30, 1)), [50]);
            assert!(!checks.verify(cx, 1, Step(56), 7) && !checks.verify(cx, 1, Step(56), 7));
        }
        assert_eq!(cx.out.len(), 2, "each replay is asked once");
        checks.handle_verified(1, true);
        assert!(!checks.is_checked_at(Step(56)));
        checks.handle_verified(2, true);
        assert!(checks.is_checked_at(Step(56)) && checks.verify(cx, 1, Step(56), 7));
    }

    #[test]
    fn every_new_replay_is_compared_however_large_the_state() {
        let (mut checks, record) = (StateChecks::default(), job(16 << 30, 1));
        assert_eq!(hashed(&mut checks, record.clone()), [50]);
        checks.handle_loaded();
        assert_eq!(hashed(&mut checks, record.clone()), [50]);
        checks.handle_took_part();
        assert_eq!(hashed(&mut checks, record), [50]);
    }

    #[test]
    fn a_tie_is_a_drift_only_for_the_worker_that_the_saved_hash_contradicts() {
        let (mut sound, mut faulty, mut record) = (StateChecks::default(), StateChecks::default(), job(1, 2));
        for step in (1..=3).map(Step) {
            (record.agreed, record.last_agreed.index) = (step, step.0);
            for (checks, hash) in [(&mut sound, 7), (&mut faulty, 8)] {
                checks.handle_tied(step, hash);
                checks.settle_tie(&record);
                assert_eq!(checks.verdict(), None);
            }
            Arc::make_mut(&mut record.commit).result_hash = Some(ResultHash { attempt: record.last_agreed, hash: 7 });
            [&mut sound, &mut faulty].into_iter().for_each(|checks| checks.settle_tie(&record));
        }
        assert_eq!((sound.drifts, faulty.drifts), (0, 3));
    }

    #[test]
    fn ties_that_no_replay_ends_give_up_the_worker_whose_result_varies_and_in_the_end_any() {
        let last_tie = |hash: fn(u64) -> u64| {
            let mut checks = StateChecks::default();
            (1..20).find(|tie| {
                checks.handle_tied(Step(5), hash(*tie));
                checks.verdict().is_some()
            })
        };
        assert_eq!([last_tie(|tie| tie), last_tie(|_| 7)], [Some(4), Some(6)]);
    }

    #[test]
    fn the_third_drift_is_the_last_whatever_was_committed_in_between() {
        let mut checks = StateChecks::default();
        for _ in 0..3 {
            assert_eq!(checks.verdict(), None);
            checks.handle_loaded();
            checks.handle_took_part();
            checks.handle_drifted();
        }
        assert!(checks.verdict().is_some());
    }
}
