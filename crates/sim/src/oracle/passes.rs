//! A member's passes make up its samples exactly, and each is fit to be added to the others. `sums` then checks that each
//! counts once.

use bytes::Bytes;
use instep_protocol::Step;
use instep_protocol::cursor::Samples;

use super::{Entrant, Violation, demand};
use crate::worker::name;

/// One run of a loop's body.
#[derive(Clone, Default)]
pub struct Pass {
    pub step: Step,
    /// Those that the loop was offered.
    pub samples: Samples,
    /// The one that it has set, or else its number of samples.
    pub weight: u64,
    /// By encoded signature, not by key: a key that confused two signatures would confuse the oracle too.
    pub tensors: Vec<(Vec<u8>, Bytes)>,
    /// How often the worker had loaded or applied anything before it.
    pub state_changes: u64,
    /// The loop has called `advance` or `commit`.
    pub is_finished: bool,
    pub is_aborted: bool,
    /// What it has submitted may depend on something that it saw of an attempt.
    pub tied: bool,
}

impl Pass {
    pub(super) fn tensor(&self, signature: &[u8]) -> Option<&[u8]> {
        self.tensors.iter().find(|(submitted, _)| submitted == signature).map(|(_, data)| &data[..])
    }
}

impl Entrant {
    pub(super) fn passes(&self) -> impl Iterator<Item = &Pass> {
        self.kept.iter().chain([&self.pass])
    }

    pub(super) fn check_passes(&self, step: Step) -> Result<(), Violation> {
        let who = name(&self.id);
        for pass in &self.kept {
            let is_current = (pass.step, pass.state_changes) == (step, self.pass.state_changes);
            demand!(is_current, Joiner, "{who} keeps a pass from an earlier state for step {step}");
            demand!(pass.is_finished && !pass.is_aborted, Sums, "{who} keeps a pass of step {step} that it gave up");
            demand!(!pass.tied, Epochs, "{who} keeps a pass in which it saw another attempt at step {step}");
        }
        let mut computed = Vec::from_iter(self.passes().flat_map(|pass| pass.samples.iter()));
        computed.sort_unstable();
        let is_exact = computed.iter().copied().eq(self.samples.iter());
        demand!(is_exact, Sums, "the passes of {who} over step {step} have {computed:?}, and not {:?}", self.samples);
        Ok(())
    }
}
