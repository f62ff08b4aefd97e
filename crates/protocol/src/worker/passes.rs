//! When a worker keeps what it has computed for a step, although its hand has grown. See journal/additive-passes.md.
//!
//! A *pass* is one run of the loop's body. In an additive job, the worker adds its passes up, and the host gets their sum
//! as one contribution. So after a loss the loop is offered only the samples that are new to it.
//!
//! | since the pass began | the sum of the passes so far |
//! | --- | --- |
//! | The loop has ended it with `advance` or `commit`, and the same step has opened with a larger hand. | is kept |
//! | The hand lacks one of its samples, or has no other. | is dropped |
//! | The loop has seen something of the attempt, has called `abort`, or has gone on without ending it. | is dropped |
//! | An attempt is void, as after another member's `abort` or a mismatch. | is dropped |
//! | The state is loaded, replayed on or in doubt, or the worker has rested. | is dropped |

use crate::Step;
use crate::cursor::Samples;
use crate::local::{AttemptStart, ToWorker};

/// The finished passes whose sum is in the worker's shared memory, between two attempts.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct KeptPasses(Option<(Step, Samples)>);

impl KeptPasses {
    /// The loop has computed all of this attempt's samples, and has seen nothing of it.
    pub fn keep(&mut self, replaced: &AttemptStart) {
        self.0 = Some((replaced.step, replaced.samples.clone()));
    }

    pub fn forget(&mut self) {
        self.0 = None;
    }

    /// The worker handles this message between two attempts.
    pub fn note<B>(&mut self, message: &ToWorker<B>) {
        let is_void = matches!(message, ToWorker::Void { .. } | ToWorker::Forgotten(_) | ToWorker::Verify { .. });
        if is_void || matches!(message, ToWorker::Load { .. } | ToWorker::Apply { .. }) {
            self.forget();
        }
    }

    /// The samples that need no further pass in the attempt that begins.
    pub fn take_for(&mut self, next: &AttemptStart) -> Option<Samples> {
        let (step, samples) = self.0.take()?;
        let is_a_part = samples.without(&next.samples).is_empty() && samples.len() < next.samples.len();
        (step == next.step && is_a_part && !samples.is_empty()).then_some(samples)
    }
}
