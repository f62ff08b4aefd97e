//! A host's budgets of memory and disk, and what a job needs of them. See journal/budgets.md.
//!
//! | memory | for |
//! | --- | --- |
//! | the state, once | the slices of a snapshot, or the image that a learner loads |
//! | a step for each worker | its gradients |
//! | one more step | the results of the open attempt |
//! | the rest | the results of the steps that are not committed, or that a learner has yet to apply; and slices for joiners |
//!
//! The budget is of the runtime's own buffers. It doesn't cover the workers' models.

use serde::{Deserialize, Serialize};

/// With fewer steps in the window, the time that saving takes is added to each step.
const FEWEST_WINDOW_STEPS: u64 = 3;
/// Without a store, a disk holds two snapshots and a log of this many steps. See `retention/disk_room.rs`.
const FEWEST_LOGGED_STEPS: u64 = 8;
/// Commit records, the hash archive, and the unused ends of files.
const DISK_OVERHEAD: u64 = 16 << 20;
/// An optimizer makes its buffers in its first step. With those of Adam, the state is this many times the gradients.
const GROWN_STATE: u64 = 3;
/// The names, shapes and counts that come with those buffers.
const STATE_OVERHEAD: u64 = 2_000_000;
/// Without `--memory`, the window may take this much however little is free.
const ALWAYS_FREE: u64 = 512 << 20;

/// What a host may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Budget {
    /// `--memory`.
    pub memory: Option<u64>,
    /// `--disk`.
    pub disk: Option<u64>,
    pub machine: Option<MachineMemory>,
}

/// The memory of a host's machine, or of its container if that has less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MachineMemory {
    pub total: u64,
    pub available: u64,
}

/// The sizes that a host's needs follow from.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    pub state: u64,
    /// The results of one step. `None` until the first has been summed.
    pub step: Option<u64>,
    pub workers: u64,
    /// No step has been applied yet.
    pub is_initial: bool,
}

/// So many bytes, and the results of so many steps.
struct Need {
    bytes: u64,
    steps: u64,
}

impl Sizes {
    /// With the state that is to be expected after the first step, so that an error comes before it.
    fn grown(self) -> Self {
        let step = self.step.filter(|_| self.is_initial);
        let expected = step.map_or(0, |step| step.saturating_mul(GROWN_STATE).saturating_add(STATE_OVERHEAD));
        Self { state: self.state.max(expected), ..self }
    }

    fn memory(self, window_steps: u64) -> Need {
        Need { bytes: self.state, steps: self.workers.saturating_add(1 + window_steps) }
    }

    fn disk(self) -> Need {
        Need { bytes: self.state.saturating_mul(2).saturating_add(DISK_OVERHEAD), steps: FEWEST_LOGGED_STEPS }
    }

    fn total(self, need: &Need) -> u64 {
        self.step.unwrap_or(0).saturating_mul(need.steps).saturating_add(need.bytes)
    }

    /// Says how much is needed, if that is more than `limit`.
    fn excess(self, need: &Need, limit: u64) -> Option<String> {
        let (total, state) = (megabytes(self.total(need)), megabytes(self.state));
        (self.total(need) > limit).then(|| match self.step.map(megabytes) {
            Some(step) => format!("{total} MB, for a state of up to {state} MB and steps of {step} MB"),
            None => {
                format!("{total} MB for a state of {state} MB, and {} times the gradients' size on top", need.steps)
            }
        })
    }
}

fn megabytes(bytes: u64) -> u64 {
    bytes.div_ceil(1_000_000)
}

impl Budget {
    /// The bytes that uncommitted results may take, while they take `held`. `None` if nothing is known.
    ///
    /// Without `--memory` that is half of what would otherwise be free, so hosts that share a machine leave each other room.
    pub fn room_for_results(&self, sizes: Sizes, held: u64) -> Option<u64> {
        match self.memory {
            Some(memory) => Some(memory.saturating_sub(sizes.total(&sizes.memory(0)))),
            None => {
                let free = self.machine?.available.saturating_add(held).saturating_sub(sizes.state);
                Some(ALWAYS_FREE.max(free / 2))
            }
        }
    }

    /// Why the host can't run this job, with a hint. With a store, a disk is only a cache, and may be of any size.
    pub fn shortfall(&self, sizes: Sizes, has_store: bool) -> Option<String> {
        let total = self.machine.filter(|_| self.memory.is_none()).map(|machine| machine.total);
        let check = |name: &str, limit: Option<u64>, sizes: Sizes, need: Need, hint: &str| {
            let needed = sizes.excess(&need, limit?)?;
            Some(format!("{name} is {} MB, and it needs {needed}\nhint: {hint}", limit? / 1_000_000))
        };
        let (grown, disk) = (sizes.grown(), self.disk.filter(|_| !has_store));
        check(
            "--memory",
            self.memory,
            grown,
            grown.memory(FEWEST_WINDOW_STEPS),
            "raise --memory, or run fewer workers here",
        )
        .or_else(|| {
            check("its memory", total, sizes, sizes.memory(1), "use a larger machine, or run fewer workers here")
        })
        .or_else(|| check("--disk", disk, grown, grown.disk(), "raise --disk, or give the job a store"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;
    const SIZES: Sizes = Sizes { state: 15 * GB, step: Some(5 * GB), workers: 2, is_initial: false };

    #[test]
    fn the_amount_that_an_error_names_is_enough_for_three_steps() {
        let budget = |memory| Budget { memory: Some(memory), ..Budget::default() };
        assert!(budget(45 * GB - 1).shortfall(SIZES, true).unwrap().contains("it needs 45000 MB"));
        assert_eq!(budget(45 * GB).shortfall(SIZES, true), None);
        assert_eq!(budget(45 * GB).room_for_results(SIZES, 0), Some(15 * GB));
        let fresh = Sizes { state: 5 * GB, is_initial: true, ..SIZES };
        assert!(budget(44 * GB).shortfall(fresh, true).unwrap().contains("it needs 45002 MB"));
        let early = budget(GB).shortfall(Sizes { step: None, ..SIZES }, true).unwrap();
        assert!(early.contains("15000 MB") && early.contains("6 times"), "{early}");
    }

    #[test]
    fn a_small_disk_is_an_error_only_without_a_store() {
        let budget = Budget { disk: Some(50 * GB), ..Budget::default() };
        assert!(budget.shortfall(SIZES, false).unwrap().contains("--disk is 50000 MB, and it needs 70017 MB"));
        assert_eq!(budget.shortfall(SIZES, true), None);
    }

    #[test]
    fn by_default_the_room_does_not_depend_on_how_much_of_it_is_used() {
        let budget =
            |total, available| Budget { machine: Some(MachineMemory { total, available }), ..Budget::default() };
        for held in [0, 20 * GB] {
            assert_eq!(budget(128 * GB, 95 * GB - held).room_for_results(SIZES, held), Some(40 * GB));
        }
        assert_eq!(budget(128 * GB, 0).room_for_results(SIZES, 0), Some(ALWAYS_FREE));
        assert_eq!(budget(35 * GB, 0).shortfall(SIZES, true), None);
        assert!(budget(34 * GB, 0).shortfall(SIZES, true).unwrap().contains("it needs 35000 MB"));
    }
}
