//! Which results the workers watch, in place of hashing them at once. A real worker may do either in any step.

use fastrand::Rng;
use instep_protocol::Step;

use crate::world::Pid;

#[derive(Clone, Copy, Debug)]
pub enum Watching {
    All,
    None,
    Half { seed: u64 },
}

impl Watching {
    /// It takes nothing from the run's random numbers, and a script's first timings get each kind in turn.
    pub fn draw(seed: u64) -> Self {
        [Self::All, Self::None, Self::Half { seed }][(seed % 3) as usize]
    }

    pub fn includes(self, pid: Pid, step: Step) -> bool {
        match self {
            Self::All => true,
            Self::None => false,
            Self::Half { seed } => Rng::with_seed(seed ^ ((pid as u64) << 32) ^ step.0).bool(),
        }
    }
}
