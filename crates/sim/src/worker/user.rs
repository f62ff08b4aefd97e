//! The user's side of a worker: its state, what it is made to do, and what has gone wrong with it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::audit::Hashes;
use instep_protocol::local::SnapshotTask;
use instep_protocol::tensor::Key;
use instep_protocol::{AttemptId, Epoch, Step, Time};

use super::State;
use super::passes::KeptSum;
use super::script::{Mistake, Move};
use crate::oracle::Pass;
use crate::scenario::{Scenario, pick};
use crate::world::{Pid, World, ms};

/// What the user does next time, other than a plain step.
#[derive(Clone, Copy, Debug)]
pub enum Whim {
    /// This many times running.
    Err(Mistake, u32),
    Dawdle(Duration),
    /// The same after its last submission. Only scripts ask for this.
    Linger(Duration),
    /// This many times running.
    Abandon(u32),
    Aside(Duration),
    /// Call `flush` after the step. Only scripts ask for this.
    Flush,
    /// Call `evaluate` the first time after the step, and take the second for each share. Only scripts ask for this.
    Evaluate(Duration, Duration),
    /// Work for the first time after the step, with an excuse for the second. Only scripts ask for this.
    WorkExcused(Duration, Duration),
    /// Leave after the step, by `break` or `sys.exit(0)`.
    Leave,
}

/// The user's side of a worker: the state, and what the loop is doing.
pub struct User {
    pub(super) pid: Pid,
    pub(super) state: State,
    /// The last result, if it is watched, and the step after it.
    pub(super) watched: Option<(Step, Hashes)>,
    /// The loop has borrowed that result, which a watch sees even if it has been put back.
    pub(super) has_written: bool,
    /// Its next `apply` goes wrong.
    pub drifts: bool,
    /// The step whose `apply` went wrong.
    pub drifted: Option<Step>,
    /// It has only replayed steps since then, that one included.
    pub(super) drifted_as_learner: bool,
    /// How often it has told its host of a state that was indeed wrong.
    pub(super) reported_drifts: u32,
    /// Its state had drifted when it was last compared with just one other, and it has not taken two steps in one epoch since.
    pub(super) was_wrong_in_tie: bool,
    /// How many calls of `apply` have gone wrong.
    pub(super) wrong_applies: u32,
    /// How many more of its replays go wrong, each in one word of one step.
    pub faulty_replays: u32,
    /// None goes wrong before this step.
    pub first_faulty_step: Step,
    /// The attempts that it was sent to replay with the hash of their result. A fault in any other could go unnoticed.
    pub(super) checkable: Vec<AttemptId>,
    /// A replay has gone wrong since the last load. Unlike a member's drift, that must be found before any attempt.
    pub(super) misreplayed: bool,
    /// Its reports of a wrong state since its last attempt that have not yet excused a load. The host may answer one
    /// after it has sent another load.
    pub(super) unanswered_reports: u32,
    /// The epochs of the first and the last step that it has computed and applied.
    pub(super) epochs: Option<RangeInclusive<Epoch>>,
    /// The attempts that it has set out to give up since it last took part in a step.
    pub(super) given_up: u32,
    /// It has been told to load the state again since it last loaded one or took part in a step.
    pub(super) is_called_drifted: bool,
    pub noticed: bool,
    /// If it leaves its loop, it does so with other weights in one block of its state.
    pub leaves_borrowed: bool,
    /// After its next step, its loop changes this block of the state for good. Only scripts set this.
    pub changes_block: Option<usize>,
    /// It gives attempts up by `abort`, and not by going on with its loop.
    pub aborts: bool,
    /// Only scripts set this.
    pub sends_nan: bool,
    pub whim: Option<Whim>,
    /// How many steps it has computed and applied.
    pub(super) steps_taken: u32,
    /// The step at which a bad version's loop ends.
    pub(super) early_end: Option<Step>,
    /// The next piece of the user's code doesn't return before this time. The process lives, and keeps its heartbeat.
    pub hangs_until: Time,
    pub(super) first_hung_load: Option<Time>,
    /// It is in the user's code, and handles no message.
    pub busy: bool,
    pub(super) step: UserStep,
    /// How often it has loaded or applied anything.
    pub(super) state_changes: u64,
    /// What the present pass is added to.
    pub(super) sum: Option<KeptSum>,
    /// Where in the arena the next slice of a snapshot goes.
    pub(super) next_place: u64,
    /// Copies that have been started in the background, and have yet to read the state.
    pub(super) copies: Vec<SnapshotTask>,
    pub(super) has_device: bool,
    pub(super) additive: bool,
    /// The rounds that the accelerator has read, and that the next `apply` will use.
    pub(super) previews: Vec<Bytes>,
    /// The true state, while the loop has put another in its place.
    pub(super) set_aside: Option<State>,
    /// The last end that the worker was told of is an early stop after this step.
    pub(super) deserted_after: Option<Step>,
}

impl User {
    pub(super) fn new(world: &mut World, pid: Pid, has_device: bool, additive: bool) -> Self {
        let state = State((0..world.scenario.words).map(|_| world.rng.u64(..)).collect());
        world.oracle.initial_states.push(state.clone());
        let faulty_replays = if world.scenario.faulty_replays { pick(&mut world.rng, &[0, 0, 1, 2, 3]) } else { 0 };
        Self {
            pid,
            state,
            watched: None,
            has_written: false,
            drifts: false,
            drifted: None,
            drifted_as_learner: false,
            reported_drifts: 0,
            was_wrong_in_tie: false,
            wrong_applies: 0,
            faulty_replays,
            first_faulty_step: Step(0),
            checkable: Vec::new(),
            misreplayed: false,
            unanswered_reports: 0,
            epochs: None,
            given_up: 0,
            is_called_drifted: false,
            noticed: false,
            leaves_borrowed: false,
            changes_block: None,
            aborts: !pid.is_multiple_of(2),
            sends_nan: false,
            whim: None,
            steps_taken: 0,
            early_end: None,
            hangs_until: Time::ZERO,
            first_hung_load: None,
            busy: false,
            step: UserStep::default(),
            state_changes: 0,
            sum: None,
            next_place: 0,
            copies: Vec::new(),
            has_device,
            additive,
            previews: Vec::new(),
            set_aside: None,
            deserted_after: None,
        }
    }

    /// Every worker of a bad version does this alike, to its state after `step`.
    pub(super) fn spoil_state(&mut self, world: &mut World, step: Step) {
        *self.state.0.last_mut().expect("a state has a word") ^= 16;
        self.drifted.get_or_insert(step);
        // A lone voter's replay decides against it as it would after a tie.
        self.was_wrong_in_tie = true;
        self.wrong_applies += 1;
        world.oracle.wrongly_applied.insert(step);
        world.count("states spoilt by a bad version");
    }

    /// It is sent a snapshot, or begins to load one. No host can tell a hang at that moment from a slow load, and one
    /// that has seen a slow load allows twice as long.
    pub(super) fn note_load(&mut self, world: &mut World) {
        if self.hangs_until > world.now {
            let slowest = ms(30_000) + ms(world.scenario.words * world.scenario.word_bytes / 20_000);
            let after_slow_load = self.first_hung_load.map_or(Duration::ZERO, |since| 2 * (world.now - since));
            self.first_hung_load.get_or_insert(world.now);
            world.learning_until = world.learning_until.max(world.now + slowest.max(after_slow_load));
        }
    }

    /// Only then may its host give it up. A worker whose state is right again must be kept, unless it has itself
    /// reported three wrong states: a load that was sent before the third report may be handled before the answer.
    /// After a tie of two, it is found to have been wrong only once it has been loaded anew.
    pub(super) fn is_wrong_for_the_third_time(&self) -> bool {
        let is_found_late = self.reported_drifts >= 3 || self.was_wrong_in_tie;
        self.wrong_applies >= 3 && (self.drifted.is_some() || self.misreplayed || is_found_late)
    }

    /// Whether it drifted while it followed the members, before this step, and has not noticed.
    pub fn has_overlooked_drift_before(&self, step: Step) -> bool {
        self.drifted_as_learner && self.unanswered_reports == 0 && self.drifted.is_some_and(|at| at < step)
    }

    /// A learner hashes its state only at the newest step. So one that is behind has yet to find its drift, and one that
    /// has just reported it may have found it late.
    pub fn may_have_put_off_hashing(&self, is_behind: bool) -> bool {
        self.drifted_as_learner && (is_behind || self.unanswered_reports > 0)
    }

    /// The last step that it may apply with its drift unnoticed. A member hashes one word in turn before each step.
    /// A learner hashes its whole state, but only a mebibyte for each millisecond that the job's steps take.
    pub fn drift_deadline(&self, scenario: &Scenario) -> Option<Step> {
        let mebibytes = (scenario.words * scenario.word_bytes) >> 20;
        let between_hashes = mebibytes / (scenario.compute.as_millis() as u64).max(1);
        let window = scenario.words + if self.drifted_as_learner { between_hashes } else { 0 };
        self.drifted.map(|at| Step(at.0 + window))
    }
}

/// The step that the user's loop is in, or was in last.
#[derive(Default)]
pub(super) struct UserStep {
    /// When it entered its present attempt.
    pub(super) since: Time,
    pub(super) attempt: AttemptId,
    pub(super) script: VecDeque<Move>,
    pub(super) advances: bool,
    pub(super) mistake: Option<Mistake>,
    /// What the script has done. The oracle gets this, and not the machine's opinion.
    pub(super) pass: Pass,
    /// The earlier passes that are in the arena.
    pub(super) kept: Vec<Pass>,
    pub(super) results: Vec<Key>,
}
