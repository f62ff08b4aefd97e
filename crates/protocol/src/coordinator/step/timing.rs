//! How long the recent steps took, for `instep status`, for timelines and for the time limits of later steps.

use std::collections::VecDeque;
use std::sync::Arc;

use super::negotiation::Negotiation;
use crate::coordinator::{Action, Context};
use crate::electorate::Electorate;
use crate::message::ToHost;
use crate::saved::AgreedStep;
use crate::scalars::Collector;
use crate::status::StepTimes;
use crate::trace::{Trace, Traces};
use crate::{Time, trace};

/// Steps whose times are kept for `instep status`.
const RECENT_STEPS: usize = 64;
/// The typical step is the median of the last few, and unknown before there are three.
const TYPICAL_OF: (usize, usize) = (3, 15);

#[derive(Clone, Debug)]
pub struct Timing {
    /// When the last step was agreed, or the term began.
    pub last_agreed: Time,
    pub steps: VecDeque<StepTimes>,
    pub traces: Traces,
    pub scalars: Collector,
}

impl Timing {
    pub fn new(now: Time) -> Self {
        Self { last_agreed: now, steps: VecDeque::new(), traces: Traces::default(), scalars: Collector::default() }
    }

    /// Takes the traces that a host has kept for an earlier leader.
    pub fn handle_traces(&mut self, cx: &Context, copies: Traces) {
        self.traces.merge(copies, cx.job.agreed);
    }

    pub fn typical_ms(&self, cx: &Context) -> u32 {
        let last_attempt = |step: &StepTimes| step.compute_ms + step.straggle_ms + step.exchange_ms + step.ledger_ms;
        let recent = || self.steps.iter().rev().take(TYPICAL_OF.1);
        let typical = if cx.job.is_additive() {
            // The last attempt at a repeated step has only a part of the work. Such steps count, whole, only if few others are left.
            median(recent().filter(|step| step.void_ms == 0.0).map(last_attempt))
                .or_else(|| median(recent().map(|step| step.void_ms + last_attempt(step))))
        } else {
            median(recent().map(last_attempt))
        };
        // Non-voters that skip their work must not shorten the voters' time limits.
        let least = if Electorate::of(&cx.job).has_non_voters() { cx.job.typical_ms } else { 0 };
        typical.unwrap_or(cx.job.typical_ms).max(least)
    }

    pub fn handle_agreed(&mut self, cx: &mut Context, step: &AgreedStep, negotiation: Option<&mut Negotiation>) {
        let before = std::mem::replace(&mut self.last_agreed, cx.now);
        let Some(negotiation) = negotiation else { return };
        let (planned, trace) = (negotiation.is_planned(), negotiation.take_trace());
        let Negotiation { samples, membership, .. } = &*negotiation;
        cx.fleet.new_links.handle_step(membership.clone());
        let times = Trace { step: step.step, began: before, committed: cx.now, ..trace };
        let (Some(&(_, first)), Some(&(straggler, last)), Some(&(_, voted))) =
            (times.closed.first(), times.closed.last(), times.voted.last())
        else {
            return;
        };
        let between = |from: Time, to: Time| to.saturating_sub(from).as_secs_f64() * 1e3;
        self.steps.push_back(StepTimes {
            step: step.step,
            samples: *samples,
            members: membership.len() as u32,
            able: cx.able().max(membership.len() as u32),
            rounds: step.rounds.len() as u32,
            planned,
            at_ms: between(Time::ZERO, cx.now),
            void_ms: between(before, times.opened),
            compute_ms: between(times.opened, first),
            straggle_ms: between(first, last),
            exchange_ms: between(last, voted),
            ledger_ms: between(voted, cx.now),
            straggler: cx.fleet.name(straggler),
        });
        self.steps.drain(..self.steps.len().saturating_sub(RECENT_STEPS));
        let trace = Arc::new(times);
        // On one machine, no host outlives the leader.
        if !cx.config.embedded {
            let keepers = membership.hosts.iter().take(trace::COPIES).map(|crew| crew.host.id);
            cx.out.push_back(Action::Send(keepers.collect(), ToHost::Trace(trace.clone())));
        }
        self.traces.push(trace, membership.clone());
    }
}

/// In whole milliseconds, if there are enough times.
fn median(times_ms: impl Iterator<Item = f64>) -> Option<u32> {
    let mut times = Vec::from_iter(times_ms.map(|time| time.ceil() as u32));
    times.sort_unstable();
    (times.len() >= TYPICAL_OF.0).then(|| times[times.len() / 2].max(1))
}
