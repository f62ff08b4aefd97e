//! The steps whose results come to this host as they are made, because it is a listener or has members.
//!
//! They are kept while a learner is behind them, with their descriptions, so a learner that has the state before the first
//! needs no log. A step that is still arriving is not fetched as well: on a link with little to spare, the second copy would
//! keep the learner from ever catching up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::clock::ms;
use crate::host::{Context, Listener};
use crate::saved::AgreedStep;
use crate::transfer::{Flow, STALL};
use crate::{AttemptId, Step, Time};

/// The least time without a shard after which the rest of a step is taken to be lost.
pub const PASSING: Duration = ms(50);
/// The slowest link whose gaps between shards are waited out.
const SLOWEST_BYTES_PER_MS: u64 = 1_000;
/// This much is kept for any learner, and never fewer than [`LEAST_STEPS`].
const LEAST_BYTES: u64 = 64 << 20;
const LEAST_STEPS: u64 = 4;
/// A learner that goes on from these steps is kept this many times the state. That is enough for a link with 1.25 times the
/// results' rate.
const STATES: u64 = 4;
/// What a step counts as at least, since each has buffers of its own.
const LEAST_STEP_BYTES: u64 = 64 << 10;

#[derive(Clone, Debug, Default)]
pub struct LiveSteps {
    /// The open attempt, if its shards are passed on to this host.
    listens_to: Option<AttemptId>,
    /// The bytes that have arrived of each attempt. They may come before the entry that opens it.
    arrived: BTreeMap<AttemptId, u64>,
    steps: BTreeMap<Step, LiveStep>,
    /// What the host's budget leaves for these steps and the open attempt.
    pub most_bytes: Option<u64>,
}

#[derive(Clone, Debug)]
struct LiveStep {
    step: Arc<AgreedStep>,
    /// When it was agreed, or a shard last arrived that its own were queued behind. `None` once all have arrived.
    awaited_since: Option<Time>,
}

impl LiveSteps {
    /// An attempt has begun.
    pub fn follow_record(&mut self, cx: &Context) {
        let job = &cx.job;
        if let Some(step) = job.step(job.agreed).filter(|step| Some(step.attempt) == self.listens_to) {
            let is_whole = self.arrived.get(&step.attempt).copied().unwrap_or(0) >= step.bytes();
            self.steps.insert(step.step, LiveStep { step: step.clone(), awaited_since: (!is_whole).then_some(cx.now) });
        }
        self.listens_to = job.listeners.iter().any(|host| host.id == cx.id()).then_some(job.attempt);
        let awaited = || self.steps.values().filter(|it| it.awaited_since.is_some()).map(|it| it.step.attempt);
        self.arrived.retain(|attempt, _| attempt.index >= job.attempt.index || awaited().any(|it| it == *attempt));
    }

    /// This host took part in the step.
    pub fn hold(&mut self, step: Arc<AgreedStep>) {
        self.steps.insert(step.step, LiveStep { step, awaited_since: None });
    }

    /// A shard has been passed on to this host. Returns whether that completes an agreed step.
    pub fn handle_passed(&mut self, now: Time, attempt: AttemptId, bytes: u64) -> bool {
        let arrived = self.arrived.entry(attempt).or_default();
        *arrived = arrived.saturating_add(bytes);
        let mut has_completed = false;
        for live in self.steps.values_mut().rev().take_while(|it| it.step.attempt.index >= attempt.index) {
            let is_whole = live.step.attempt == attempt && *arrived >= live.step.bytes();
            live.awaited_since = live.awaited_since.and((!is_whole).then_some(now));
            has_completed |= is_whole;
        }
        has_completed
    }

    pub fn get(&self, step: Step) -> Option<&Arc<AgreedStep>> {
        self.steps.get(&step).map(|live| &live.step)
    }

    pub fn attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.steps.values().map(|live| live.step.attempt)
    }

    /// The bytes that are here of the steps after `state`.
    pub fn bytes_after(&self, state: Step) -> u64 {
        let here = |live: &LiveStep| match live.awaited_since {
            None => live.step.bytes(),
            Some(_) => self.arrived.get(&live.step.attempt).copied().unwrap_or(0),
        };
        self.steps.range(state.next()..).map(|(_, live)| here(live)).fold(0, u64::saturating_add)
    }

    /// Whether the rest of this step is probably on its way. Downloads share the link, so they prolong the wait.
    ///
    /// Shards are passed on in order, so the rest is lost once a later step is whole. It must then be asked for at once:
    /// without a log, the members have it only until the next commit.
    pub fn is_arriving(&self, cx: &Context, step: Step) -> bool {
        let Some(LiveStep { step, awaited_since: Some(since) }) = self.steps.get(&step) else { return false };
        let gap = longest_gap(cx, step);
        let is_downloading = cx.activity.has_moved_within(Flow::Fetch, gap, cx.now);
        cx.since(*since) < if is_downloading { (8 * gap).min(STALL) } else { gap }
            && self.steps.range(step.step.next()..).all(|(_, later)| later.awaited_since.is_some())
    }

    pub fn retain(&mut self, is_kept: impl Fn(Step) -> bool) {
        self.steps.retain(|step, _| is_kept(*step));
    }

    /// Lets go of the steps that a learner with the state after `oldest` doesn't need, and of the oldest if there are too many.
    pub fn trim(&mut self, cx: &Context, oldest: Step) {
        let state_bytes = cx.job.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes);
        let for_state = if self.steps.contains_key(&oldest.next()) { state_bytes.saturating_mul(STATES) } else { 0 };
        let step_bytes = self.steps.last_key_value().map_or(0, |(_, live)| live.step.bytes());
        let most = LEAST_STEPS + for_state.max(LEAST_BYTES) / step_bytes.max(LEAST_STEP_BYTES);
        let most = most.min(self.most_bytes.map_or(most, |bytes| (bytes / step_bytes.max(1)).saturating_sub(1)));
        let last_dropped = oldest.max(Step(cx.job.agreed.0.saturating_sub(most)));
        self.steps = self.steps.split_off(&last_dropped.next());
    }
}

/// A link that keeps up carries a step in a step's time, with one shard of each stripe under way at once.
fn longest_gap(cx: &Context, step: &AgreedStep) -> Duration {
    let shards = step.rounds.iter().map(|extent| u64::from(extent.shards)).sum::<u64>().max(1);
    let stripes = u64::from(Listener::stripes(&cx.job)).min(shards);
    let whole = (2 * u64::from(cx.job.typical_ms)).min(step.bytes() / SLOWEST_BYTES_PER_MS);
    ms(whole * stripes / shards).clamp(PASSING, STALL)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit::CommitRecord;
    use crate::saved::{Extent, Manifest};

    const MIB: u64 = 1 << 20;

    fn attempt(index: u64) -> AttemptId {
        AttemptId { index, hash: index }
    }

    /// A listener that has followed so many steps of 32 MiB, and has been passed nothing yet.
    fn listener(steps: u64) -> (Context, LiveSteps) {
        let (mut cx, mut live) = (Context::default(), LiveSteps::default());
        let snapshot = Some(Arc::new(Manifest { bytes: 96 * MIB, ..Manifest::default() }));
        cx.job.commit = Arc::new(CommitRecord { snapshot, ..CommitRecord::default() });
        (cx.job.listeners, cx.job.typical_ms, cx.job.attempt) = (vec![cx.info.clone()], 400, attempt(1));
        live.follow_record(&cx);
        for number in 1..=steps {
            let rounds = vec![Extent::new(32 * MIB, 0)];
            let step = AgreedStep { step: Step(number), attempt: attempt(number), rounds, ..AgreedStep::default() };
            cx.job.pending.push_back(step.into());
            (cx.job.agreed, cx.job.attempt) = (Step(number), attempt(number + 1));
            live.follow_record(&cx);
        }
        (cx, live)
    }

    #[test]
    fn a_step_is_waited_for_while_its_shards_or_those_of_earlier_steps_keep_arriving() {
        let (mut cx, mut live) = listener(2);
        for shard in 1..=8 {
            cx.now += ms(90);
            assert!(live.is_arriving(&cx, Step(1)) && live.is_arriving(&cx, Step(2)));
            assert_eq!(live.handle_passed(cx.now, attempt(1), 4 * MIB), shard == 8);
        }
        assert!(!live.is_arriving(&cx, Step(1)));
        cx.now += ms(100);
        live.handle_passed(cx.now, attempt(3), 4 * MIB);
        assert!(!live.is_arriving(&cx, Step(2)));
    }

    #[test]
    fn a_step_is_not_waited_for_once_a_later_one_is_whole() {
        let (cx, mut live) = listener(3);
        live.handle_passed(cx.now, attempt(2), 16 * MIB);
        assert!(live.is_arriving(&cx, Step(1)));
        live.handle_passed(cx.now, attempt(2), 16 * MIB);
        assert!(!live.is_arriving(&cx, Step(1)) && live.is_arriving(&cx, Step(3)));
    }

    #[test]
    fn no_more_steps_are_kept_than_the_budget_has_room_for_beside_the_open_one() {
        let (cx, mut live) = listener(9);
        live.most_bytes = Some(4 * 32 * MIB);
        live.trim(&cx, Step(0));
        assert_eq!(live.attempts().count(), 3);
    }

    #[test]
    fn many_steps_are_kept_only_for_a_learner_that_can_go_on_from_the_first() {
        for (steps, oldest, kept) in [(16, 0, 16), (17, 0, 16), (9, 7, 2), (9, 9, 0)] {
            let (cx, mut live) = listener(steps);
            live.trim(&cx, Step(oldest));
            assert_eq!(live.attempts().count(), kept);
            live.trim(&cx, Step(oldest));
            assert_eq!(live.attempts().count(), if steps == 17 { 6 } else { kept });
        }
    }
}
