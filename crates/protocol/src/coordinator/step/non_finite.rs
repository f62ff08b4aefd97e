//! Gradients that are not finite: who is given up for them, and when they are an error. See journal/non-finite.md.
//!
//! One such step is agreed like any other, and `apply` may skip it. A bad sample or a loss scale that is too high
//! causes those, and no worker is to blame. A new leader starts counting again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::electorate::Electorate;
use crate::job_state::JobState;
use crate::membership::Proposal;
use crate::message::{Gradients, ToHost};
use crate::mismatch::{Mismatch, spans};
use crate::removal::RemovalCause;
use crate::{Rank, Time, WorkerId};

/// A worker is given up after this many steps in a row in which its gradients were not finite and others' were.
/// PyTorch's default loss scale falls to 1 in 16 steps, and until then it may overflow on one worker only.
const STRIKES: u32 = 20;
/// This many other steps cancel one strike, so a worker that fails in more than a fifth of the steps is found too.
const STEPS_PER_STRIKE: u32 = 4;
/// The most steps in a row that are agreed with such gradients. So many halvings bring any f32 loss scale down to 1.
const MOST_IN_A_ROW: u32 = 128;
const BETWEEN_WARNINGS: Duration = ms(10_000);

/// The members of an attempt that have not added finite gradients to it.
pub type UnusualGradients = BTreeMap<WorkerId, Gradients>;

#[derive(Clone, Debug, Default)]
pub struct NonFiniteSteps {
    /// For each worker with strikes, the steps that would cancel them all.
    suspects: BTreeMap<WorkerId, u32>,
    /// For each member, how often its gradients were finite while another's were not, since its own last failed.
    clean_steps: BTreeMap<WorkerId, u32>,
    run: Option<Run>,
    last_warning: Option<Time>,
}

/// The newest agreed steps, if none of them was finite.
#[derive(Clone, Debug)]
struct Run {
    steps: u32,
    /// A description of the first.
    start: String,
}

/// Why an attempt that every host has voted for is not agreed.
#[derive(Debug)]
pub enum Objection {
    /// These members are given up. Each comes with the text of its error.
    Faulty(Vec<(WorkerId, String)>),
    TooMany(Box<Mismatch>),
}

/// One member whose gradients are not finite in the open attempt.
struct Source<'a> {
    worker: WorkerId,
    rank: Rank,
    tensor: &'a str,
}

impl NonFiniteSteps {
    pub fn judge(&self, job: &JobState, unusual: &UnusualGradients) -> Option<Objection> {
        let sources = sources(job, unusual);
        let first = sources.first()?;
        let electorate = Electorate::of(job);
        // If the data or the model is the cause, no member stays clean for long.
        let clean = finite_members(job, unusual).filter(|worker| self.clean_steps.get(worker) >= Some(&STRIKES));
        let witness = clean.max_by_key(|worker| electorate.has_vote(*worker));
        let is_faulty = |source: &&Source| {
            self.suspects.get(&source.worker) >= Some(&(STRIKES * STEPS_PER_STRIKE))
                && witness.is_some_and(|witness| electorate.binds(witness, source.worker))
        };
        let faulty = Vec::from_iter(sources.iter().filter(is_faulty).map(|it| (it.worker, faulty_worker_error(it))));
        if !faulty.is_empty() {
            return Some(Objection::Faulty(faulty));
        }
        let Run { steps, start } = self.run.as_ref().filter(|run| run.steps >= MOST_IN_A_ROW)?;
        let message = format!(
            "the gradients have not been finite for {steps} steps in a row, so the job has learned nothing and takes \
             no further such step. First, {start}. Now, {}\nhint: look for a model that has diverged, a bad sample or \
             a faulty device. To leave a batch out, set `step.weight = 0`. If that tensor is no gradient, begin the \
             names of the gradients with \"grad/\". Then resume with `instep run --mended {}`",
            describe(job, &sources),
            job.agreed
        );
        let ranks = sources.iter().map(|source| source.rank).collect();
        Some(Objection::TooMany(Box::new(Mismatch::non_finite(job, first.tensor, ranks, message))))
    }

    /// The open attempt is about to be agreed. Returns a warning for the log, if one is due.
    pub fn handle_step(&mut self, now: Time, job: &JobState, unusual: &UnusualGradients) -> Option<String> {
        let sources = sources(job, unusual);
        if !sources.is_empty() && finite_members(job, unusual).next().is_some() {
            self.count_strikes(job, unusual, &sources);
        }
        self.suspects.retain(|_, steps| {
            *steps -= 1;
            *steps > 0
        });
        if sources.is_empty() {
            self.run = None;
            return None;
        }
        self.run.get_or_insert_with(|| Run { steps: 0, start: describe(job, &sources) }).steps += 1;
        if self.last_warning.is_some_and(|at| now < at + BETWEEN_WARNINGS) {
            return None;
        }
        self.last_warning = Some(now);
        Some(format!("warning: {}", describe(job, &sources)))
    }

    fn count_strikes(&mut self, job: &JobState, unusual: &UnusualGradients, sources: &[Source]) {
        for source in sources {
            // One is taken off again for this very step.
            *self.suspects.entry(source.worker).or_default() += STEPS_PER_STRIKE + 1;
        }
        let before = std::mem::take(&mut self.clean_steps);
        for worker in job.membership.workers() {
            let steps = before.get(&worker).copied().unwrap_or(0);
            let steps = match unusual.get(&worker) {
                None => steps + 1,
                Some(Gradients::Weightless | Gradients::AfterSkip) => steps,
                Some(Gradients::NonFinite { .. }) => 0,
            };
            self.clean_steps.insert(worker, steps);
        }
    }
}

/// Tells the hosts of the faulty workers, and returns their removal. The others carry their gradients through it.
pub fn give_up(cx: &mut Context, faulty: Vec<(WorkerId, String)>) -> Proposal {
    let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
    for (worker, error) in faulty {
        proposal.remove(worker, RemovalCause::NonFinite);
        proposal
            .because(format!("{} kept sending gradients that were not finite", cx.job.membership.whereabouts(worker)));
        cx.send(worker.host, ToHost::Faulty(worker.serial, error));
    }
    proposal
}

/// The members on trial that have added no finite gradients to the open attempt.
pub fn untested(job: &JobState, unusual: &UnusualGradients) -> BTreeSet<WorkerId> {
    unusual.keys().copied().filter(|worker| job.is_on_trial(*worker)).collect()
}

fn finite_members(job: &JobState, unusual: &UnusualGradients) -> impl Iterator<Item = WorkerId> {
    job.membership.workers().filter(|worker| !unusual.contains_key(worker))
}

fn sources<'a>(job: &JobState, unusual: &'a UnusualGradients) -> Vec<Source<'a>> {
    if unusual.is_empty() {
        return Vec::new();
    }
    let source = |(worker, rank)| match unusual.get(&worker)? {
        Gradients::NonFinite { tensor } => Some(Source { worker, rank: Rank(rank), tensor }),
        Gradients::Weightless | Gradients::AfterSkip => None,
    };
    job.membership.workers().zip(0..).filter_map(source).collect()
}

/// There must be at least one source.
fn describe(job: &JobState, sources: &[Source]) -> String {
    let Source { worker, rank, tensor } = sources[0];
    let (step, place) = (job.agreed.next(), job.membership.whereabouts(worker));
    let samples = job.assignment.by_rank[rank.0 as usize].ranges();
    let others = Vec::from_iter(sources[1..].iter().map(|source| source.rank));
    let others = match others[..] {
        [] => String::new(),
        [rank] => format!(", nor were the gradients of rank {rank}"),
        _ => format!(", nor were the gradients of ranks {}", spans(&others)),
    };
    format!("in step {step}, {tensor:?} was not finite on rank {rank} ({place}) with the samples {samples:?}{others}")
}

fn faulty_worker_error(source: &Source) -> String {
    format!(
        "this worker's gradients, such as {:?}, were not finite in at least {STRIKES} steps in which other workers' \
         were, so the job goes on without it\nhint: check this worker's device, and its copy of the data",
        source.tensor
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mismatch::tests::record;

    /// Repeats these steps until there is an objection. Each has a letter for each member: `x` is not finite, `0` has
    /// no weight, and `.` is finite. Returns the number of agreed steps, and the ranks that are given up.
    fn play(steps: &[&str]) -> Option<(usize, Vec<u32>)> {
        let (mut known, mut job) = (NonFiniteSteps::default(), record(&"A".repeat(steps[0].len())));
        job.assignment.by_rank.resize(steps[0].len(), Default::default());
        for (agreed, step) in steps.iter().cycle().take(2_000).enumerate() {
            let gradients = |(worker, letter)| match letter {
                'x' => Some((worker, Gradients::NonFinite { tensor: "w".into() })),
                '0' => Some((worker, Gradients::Weightless)),
                _ => None,
            };
            let unusual = job.membership.workers().zip(step.chars()).filter_map(gradients).collect();
            match known.judge(&job, &unusual) {
                Some(Objection::Faulty(all)) => return Some((agreed, all.iter().map(|it| it.0.host.disk).collect())),
                Some(Objection::TooMany(_)) => return Some((agreed, Vec::new())),
                None => _ = known.handle_step(Time::ZERO, &job, &unusual),
            }
        }
        None
    }

    #[test]
    fn every_worker_that_keeps_failing_beside_a_sound_one_is_given_up() {
        assert_eq!(play(&["..x"]), Some((20, vec![2])));
        assert_eq!(play(&["x.x"]), Some((20, vec![0, 2])));
        assert_eq!(play(&["..x", "..."]), Some((54, vec![2])));
        assert_eq!(play(&["..x", ".x."]), Some((54, vec![2])));
        assert_eq!(play(&[".x", "0x"]), Some((54, vec![1])));
    }

    #[test]
    fn nobody_is_given_up_for_bad_samples_or_a_loss_scale() {
        assert_eq!(play(&["x..", ".x.", "..x", "..."]), None);
        assert_eq!(play(&["x.", "..", "..", "..", ".."]), None);
        assert_eq!(play(&[&["xx"; 100][..], &["x."; 20], &[".."; 100]].concat()), None);
    }

    #[test]
    fn too_many_steps_in_a_row_are_an_error_whatever_the_source() {
        for steps in [&["x"][..], &["xxx"], &["x0"], &["x..", ".x.", "..x"]] {
            assert_eq!(play(steps), Some((128, vec![])), "{steps:?}");
        }
    }
}
