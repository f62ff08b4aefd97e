//! Commits by snapshot: when the log can't keep up, snapshots are saved back to back, and each commits the steps before it.
//!
//! The hosts keep the results of uncommitted steps in memory, as always, and only don't write them. So the log can go on
//! from the last commit at any moment, and takeovers and replays need no other rules. See journal/commits-by-snapshot.md.
//! `--save-every` differs in both respects: see `interval.rs`.
//!
//! The first row that applies says what saves the agreed steps:
//!
//! | case | they are saved by |
//! | --- | --- |
//! | somebody waits, and they are fewer bytes than the state | the log |
//! | a snapshot is getting on | that snapshot, or the next |
//! | one stands still, or the last was given up | the log |
//! | somebody waits | a snapshot that is ordered now |
//! | steps are running | a snapshot that is ordered with the next step |
//! | any other | the log |

mod choice;
mod interval;
mod log_rate;

use std::time::Duration;

use self::choice::{Choice, Sample};
use self::interval::SnapshotTimes;
use self::log_rate::LogRate;
use super::Snapshots;
use super::log::segments::{Intake, SegmentWriter, Written};
use super::log::window::Bounds;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::coordinator::shared::action::SaveMode;
use crate::coordinator::shared::room::Demand;
use crate::format::Format;
use crate::saved::AgreedStep;
use crate::status::{SavedBy, Saving};
use crate::{Step, Time};

/// A segment of a log that may be slow is kept this small, so that it is soon out of a snapshot's way.
const SHORT_SEGMENT: u64 = 64 << 20;
const SHORTEST_SEGMENT: u64 = 1 << 20;
/// Steps or a snapshot stand still after this long, and two typical steps, without progress.
const STANDSTILL: Duration = ms(1_000);
/// The log is written for learners that so many commits in a row have left behind.
const MOST_OVERTAKINGS: u32 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum SnapshotState {
    #[default]
    None,
    Moving,
    Troubled,
}

#[derive(Clone, Copy, Debug, Default)]
struct Facts {
    is_awaited: bool,
    is_log_smaller: bool,
    snapshot: SnapshotState,
    do_steps_run: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Next {
    Log,
    AwaitSnapshot,
    OrderSnapshot,
}

impl Facts {
    fn next(self) -> Next {
        match self.snapshot {
            _ if self.is_awaited && self.is_log_smaller => Next::Log,
            SnapshotState::Moving => Next::AwaitSnapshot,
            SnapshotState::Troubled => Next::Log,
            SnapshotState::None if self.is_awaited => Next::OrderSnapshot,
            SnapshotState::None if self.do_steps_run => Next::AwaitSnapshot,
            SnapshotState::None => Next::Log,
        }
    }
}

/// How the leader has the agreed steps saved.
#[derive(Clone, Debug)]
pub struct BySnapshot {
    choice: Choice,
    log_rate: LogRate,
    /// The id of the last snapshot that was begun, and when that was.
    begun: Option<(u64, Time)>,
    last_sample: Option<Sample>,
    snapshot_times: SnapshotTimes,
    /// How many commits by snapshot in a row have left a learner behind.
    overtakings: u32,
    /// The newest step that has had to wait for room in the window.
    blocked: Option<Step>,
    /// When a commit last made room for such a step.
    unblocked: Time,
}

impl BySnapshot {
    pub fn new(cx: &Context) -> Self {
        let choice = Choice::new(cx.now, cx.job.commit.is_unlogged);
        Self {
            choice,
            log_rate: LogRate::new(cx.now),
            begun: None,
            last_sample: None,
            snapshot_times: SnapshotTimes::default(),
            overtakings: 0,
            blocked: None,
            unblocked: cx.now,
        }
    }

    /// Whether the flag or the measurements call for snapshots.
    pub fn is_chosen(&self, cx: &Context) -> bool {
        is_possible(cx)
            && match cx.config.save {
                SaveMode::Every(_) if cx.save_interval().is_some() => true,
                SaveMode::Auto | SaveMode::Every(_) => self.choice.is_snapshots(),
                SaveMode::Log => false,
                SaveMode::Snapshots => true,
            }
    }

    /// Whether a snapshot may commit steps that are in no log.
    pub fn is_on(&self, cx: &Context) -> bool {
        has_no_log(cx) || (self.is_chosen(cx) && self.overtakings < MOST_OVERTAKINGS)
    }

    /// Whether a snapshot is to be ordered with this step, which has just been agreed.
    pub fn is_due_with(&self, cx: &Context, step: &AgreedStep) -> bool {
        if has_no_log(cx) {
            cx.job.has_unlogged_steps() && interval::are_old_within(cx, self.step_time())
        } else {
            self.is_on(cx) && !step.finishes.commit
        }
    }

    /// Whether unlogged steps have waited for their snapshot no longer than they are meant to.
    pub fn is_within_interval(&self, cx: &Context) -> bool {
        cx.save_interval().is_some_and(|interval| cx.ages.commit_lag() < interval + self.snapshot_times.usual())
    }

    fn step_time(&self) -> Duration {
        self.log_rate.typical().map_or(Duration::ZERO, |step| step.took)
    }

    pub fn bounds(&self, cx: &Context, room: Option<u64>, step: &AgreedStep) -> Bounds {
        match cx.save_interval() {
            Some(interval) => Bounds::of_log(room, step.bytes()).lasting(interval + self.snapshot_times.usual()),
            None if self.is_chosen(cx) => Bounds::of_snapshots(room),
            None => Bounds::of_log(room, step.bytes()),
        }
    }

    /// Every member's host has the results of this step.
    pub fn handle_summed(&mut self, now: Time, step: &AgreedStep) {
        self.log_rate.handle_summed(now, step.bytes());
    }

    pub fn handle_blocked(&mut self, step: Step) {
        self.blocked = Some(step);
    }

    /// Whether the next step waits for room in the window.
    pub fn is_blocking(&self, cx: &Context) -> bool {
        self.blocked > Some(cx.job.agreed)
    }

    pub fn handle_agreed(&mut self, now: Time) {
        self.log_rate.last_agreed = now;
    }

    /// `room` is what the hosts' budgets leave for results.
    pub fn handle_committed(&mut self, cx: &mut Context, before: &CommitRecord, room: Option<u64>) {
        if cx.committed.step > before.step {
            self.unblocked = self.blocked.take().map_or(self.unblocked, |_| cx.now);
        }
        let Some(snapshot) = cx.committed.snapshot.clone() else { return };
        let Some((_, began)) = self.begun.take_if(|(id, _)| *id == snapshot.id) else { return };
        self.snapshot_times.push(cx.since(began));
        if has_no_log(cx) {
            return;
        }
        if cx.committed.is_unlogged && cx.committed.step > before.step && has_learner_behind(cx) {
            self.overtakings += 1;
        }
        if self.is_chosen(cx) {
            self.measure(cx, snapshot.bytes, cx.since(began), room, Choice::handle_snapshot);
        }
    }

    fn measure(
        &mut self,
        cx: &mut Context,
        bytes: u64,
        took: Duration,
        room: Option<u64>,
        judge: fn(&mut Choice, Time, Sample, bool),
    ) {
        let Some(step) = self.log_rate.typical() else { return };
        let sample = *self.last_sample.insert(Sample { bytes, took, log_rate: step.rate() });
        // Each snapshot commits half of a full window.
        let does_gain = Bounds::of_snapshots(room).capacity(step.bytes, step.took) / 2 >= Demand::of(cx).snapshot;
        let was_chosen = self.is_chosen(cx);
        judge(&mut self.choice, cx.now, sample, does_gain);
        if self.is_chosen(cx) != was_chosen {
            cx.note(format!("steps are now committed {}", self.status(cx)));
        }
    }

    /// Returns what the log is to take, and orders a snapshot if somebody waits for one.
    /// `do_steps_pause`: none is agreed until the store has been changed.
    pub fn handle_tick(
        &mut self,
        cx: &mut Context,
        log: &mut SegmentWriter,
        snapshots: &mut Snapshots,
        room: Option<u64>,
        do_steps_pause: bool,
    ) -> Intake {
        for Written { segment, took } in log.take_written() {
            // A step in `commit` waits for its log in any case.
            if !self.is_chosen(cx) && segment.steps.iter().all(|step| !step.finishes.commit) {
                self.measure(cx, segment.bytes(), took, room, Choice::handle_segment);
            }
        }
        if let Some(id) = snapshots.taking_id().filter(|id| self.begun.is_none_or(|(known, _)| known != *id)) {
            self.begun = Some((id, cx.now));
        }
        if has_no_log(cx) {
            if cx.job.has_unlogged_steps() && !snapshots.is_taking() {
                let Facts { is_awaited, do_steps_run, .. } = self.facts(cx, log, snapshots);
                let facts = interval::Facts {
                    is_awaited: is_awaited || do_steps_pause,
                    do_steps_run,
                    is_old: interval::are_old_within(cx, Duration::ZERO),
                    is_needed_to_go_on: interval::is_needed_to_go_on(cx),
                };
                if facts.call_for_snapshot_now() {
                    snapshots.order_from_members(cx);
                }
            }
            return Intake::Everything;
        }
        if !self.is_chosen(cx) {
            return self.log_intake(cx);
        }
        if self.overtakings > 0 && !has_learner_behind(cx) {
            self.overtakings = 0;
        }
        if !self.is_on(cx) {
            return Intake::Everything;
        }
        let next = self.facts(cx, log, snapshots).next();
        if next == Next::OrderSnapshot {
            snapshots.order_from_members(cx);
        }
        let is_paused = next == Next::AwaitSnapshot || (next == Next::OrderSnapshot && snapshots.is_taking_soon(cx));
        let one_second = self.last_sample.map_or(0, |sample| sample.rate() as u64);
        if is_paused {
            Intake::Paused
        } else {
            Intake::UpTo(one_second.max(snapshots.state_bytes.clamp(SHORTEST_SEGMENT, SHORT_SEGMENT)))
        }
    }

    /// Only a segment that has ended shows a slow store, so none may be much larger than the last has shown to be quick.
    fn log_intake(&self, cx: &Context) -> Intake {
        let twice = |sample: Sample| sample.bytes.saturating_mul(2);
        match (self.choice.slow_segment(), self.last_sample) {
            _ if matches!(cx.config.save, SaveMode::Log | SaveMode::Snapshots) || !is_possible(cx) => {
                Intake::Everything
            }
            (Some(slow), _) => Intake::UpTo(twice(slow).min(SHORT_SEGMENT)),
            (None, Some(last)) => Intake::UpTo(twice(last).max((2.0 * last.rate()) as u64).max(SHORTEST_SEGMENT)),
            (None, None) => Intake::UpTo(SHORTEST_SEGMENT),
        }
    }

    fn facts(&self, cx: &Context, log: &SegmentWriter, snapshots: &Snapshots) -> Facts {
        let patience = STANDSTILL + 2 * self.step_time();
        let snapshot = if snapshots.has_moved_within(cx, patience) {
            SnapshotState::Moving
        } else if snapshots.is_taking() || snapshots.failures > 0 {
            SnapshotState::Troubled
        } else {
            SnapshotState::None
        };
        // A takeover has already made the receipts late.
        let is_first_of_term = Some(cx.job.commit.step) <= cx.job.commit.lineage.current().kept;
        // Joiners get a frozen state of a kept step only once that is committed.
        let is_awaited_by_joiner =
            snapshots.awaited_for_keeping(cx).is_some() && cx.fleet.heard(cx.now).any(|peer| peer.beat.lease.is_some());
        Facts {
            is_awaited: is_first_of_term || is_awaited_by_joiner || log.is_awaited() || self.is_blocking(cx),
            is_log_smaller: log.unsaved_bytes(cx.job.agreed) <= snapshots.state_bytes,
            snapshot,
            do_steps_run: cx.job.can_step() && cx.since(self.log_rate.last_agreed.max(self.unblocked)) < patience,
        }
    }

    pub fn status(&self, cx: &Context) -> Saving {
        let reason = match (cx.config.save, self.last_sample) {
            _ if let Some(interval) = cx.save_interval() => format!("--save-every is {} s", interval.as_secs_f64()),
            _ if cx.usual_save_interval().is_some() && !self.is_chosen(cx) => {
                "one member is left, and only a replay can check its steps".into()
            }
            _ if has_no_log(cx) => "the last leader had --save-every".into(),
            (SaveMode::Log, _) => "--save is `log`".into(),
            _ if !is_possible(cx) => "the job has yet to save a snapshot".into(),
            _ if self.is_chosen(cx) && !self.is_on(cx) => "a worker needs it to catch up".into(),
            (SaveMode::Snapshots, _) => "--save is `snapshots`".into(),
            (SaveMode::Every(_), _) if !self.is_chosen(cx) => "--save-every has no effect without a store".into(),
            _ if !self.is_chosen(cx) => "snapshots would be no quicker".into(),
            (_, None) => "the last leader did so".into(),
            (_, Some(sample)) => format!(
                "the log needs {:.1} MB/s, and saving gets {:.1} MB/s",
                sample.log_rate / 1e6,
                sample.rate() / 1e6
            ),
        };
        Saving { by: if self.is_on(cx) { SavedBy::Snapshots } else { SavedBy::Log }, reason }
    }
}

/// Format 4 can't describe such a commit.
pub fn is_possible(cx: &Context) -> bool {
    cx.job.format > Format::V4 && cx.job.commit.snapshot.is_some()
}

/// Whether the rules of `interval.rs` apply.
fn has_no_log(cx: &Context) -> bool {
    cx.save_interval().is_some() || cx.job.has_unlogged_steps()
}

/// Whether some host is catching up from a state before the committed one.
fn has_learner_behind(cx: &Context) -> bool {
    cx.fleet.heard(cx.now).any(|peer| peer.beat.lease.is_some_and(|state| state < cx.committed.step))
}

#[cfg(test)]
mod tests {
    use super::SnapshotState::{Moving, Troubled};
    use super::*;

    #[test]
    fn each_row_of_the_table() {
        let running = Facts { do_steps_run: true, ..Facts::default() };
        let awaited = Facts { is_awaited: true, ..running };
        let rows = [
            (Facts { is_log_smaller: true, snapshot: Moving, ..awaited }, Next::Log),
            (Facts { snapshot: Moving, ..awaited }, Next::AwaitSnapshot),
            (Facts { snapshot: Troubled, ..running }, Next::Log),
            (awaited, Next::OrderSnapshot),
            (Facts { is_log_smaller: true, ..running }, Next::AwaitSnapshot),
            (Facts::default(), Next::Log),
        ];
        for (facts, expected) in rows {
            assert_eq!(facts.next(), expected, "{facts:?}");
        }
    }
}
