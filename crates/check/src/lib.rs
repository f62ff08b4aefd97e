//! The checker. It judges the five promises, and that the job never hung, from the [`history`] that each worker wrote of
//! what it sent and got back. It never asks the runtime anything, and depends on none of its crates.
//!
//! A worker's gradients follow from one recorded number by a [`recipe`], so the checker can work out every byte of
//! every result, and compare its [`digest`] with what the workers got.

mod chain;
pub mod digest;
pub mod history;
pub mod recipe;
mod rules;
mod run;
mod samples;
mod timeline;
mod verdict;

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use history::History;
pub use timeline::{Commit, Phases, Straggler, Timeline};
pub use verdict::{Coverage, Promise, Verdict, Violation};

/// What was done to the job. It can excuse a silence or a missing record, never a wrong answer.
#[derive(Clone, Debug, Default)]
pub struct Circumstances {
    /// When the run was over, if whoever ran it said so.
    pub ended_us: Option<u64>,
    /// If the job was left running after that, and didn't commit again or take everyone in: until when.
    pub watched_us: Option<u64>,
    /// Labels of workers that a fault ended, or still held at the end. Their histories may just stop.
    pub stopped: HashSet<String>,
    /// Labels of workers whose machines really lost power, so that their last records may be gone.
    pub unsynced: HashSet<String>,
    /// Whole histories may be gone, with a machine or its unsynced writes.
    pub histories_lost: bool,
    /// Times when no runtime could have committed a step. They don't overlap.
    pub halts: Vec<Range<u64>>,
    /// The greatest factor by which a worker was slowed.
    pub slowdown: f64,
    /// By label, the times in which nothing kept a worker from being a member.
    pub healthy: BTreeMap<String, Vec<Range<u64>>>,
    /// What a joiner has to load.
    pub state_bytes: u64,
    /// By label, for the workers of which it is known.
    pub faults: BTreeMap<String, FaultTimes>,
    /// When every host and the ledger were destroyed, after the end. Histories just stop there.
    pub destroyed_us: Option<u64>,
    /// The label of the worker that was then to resume the job from its store alone.
    pub resumed_by: Option<String>,
}

/// When one worker was under a fault.
#[derive(Clone, Debug, Default)]
pub struct FaultTimes {
    /// Faults that hit the worker alone.
    pub own: Vec<Range<u64>>,
    pub of_host: Vec<Range<u64>>,
}

impl FaultTimes {
    fn hit_host(&self, time: &Range<u64>) -> bool {
        self.of_host.iter().any(|fault| overlap(fault, time))
    }

    fn hit_worker(&self, time: &Range<u64>) -> bool {
        self.hit_host(time) || self.own.iter().any(|fault| overlap(fault, time))
    }
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start <= other.end && other.start <= one.end
}

/// How much longer than for a commit a healthy worker may wait to be let in: 70 s, since a runtime may keep a host out
/// for a minute that overload made it drop again and again, and the state's bytes at 25 MB/s.
pub fn admission_us(state_bytes: u64) -> u64 {
    70_000_000 + state_bytes / 25
}

/// Judges one run of one job.
pub fn check(histories: &[History], circumstances: &Circumstances) -> Verdict {
    let mut verdict = Verdict::default();
    let Some(run) = run::Run::index(histories, circumstances, &mut verdict) else { return verdict };
    rules::agreement::check(&run, &mut verdict);
    rules::conduct::check(&run, &mut verdict);
    rules::passes::check(&run, &mut verdict);
    let reloads = rules::reloads::check(&run, &mut verdict);
    let contributions = rules::cursor::check(&run, &mut verdict);
    rules::sums::check(&run, &contributions, &mut verdict);
    rules::mismatch::check(&run, &mut verdict);
    rules::progress::check(&run, &mut verdict);
    rules::admission::check(&run, &mut verdict);
    verdict.timeline = Timeline::of(&run, &contributions, reloads);
    verdict.violations.sort_by_key(|violation| violation.step.unwrap_or(u64::MAX));
    verdict
}
