//! A host's budgets of memory and disk, and what a job needs of them. See journal/budgets.md.
//!
//! | memory | for |
//! | --- | --- |
//! | the state, twice | the slices of a snapshot, and the image that a learner loads meanwhile |
//! | three steps for each worker | its gradients, the step that it applies, and the next one of a replay |
//! | one more step | the results of the open attempt |
//! | the window, of three steps at least | the results that are not committed, or that a learner has yet to apply; and slices for joiners |
//! | three [extras](Budget::extra), if there is room | reading further ahead in a replay; steps for a herd's followers; writes to a disk that is a cache |
//!
//! The budget is of the runtime's own buffers. It doesn't cover the workers' models.

use serde::{Deserialize, Serialize};

/// With fewer steps in the window, the time that saving takes is added to each step.
const FEWEST_WINDOW_STEPS: u64 = 3;
const STEPS_PER_WORKER: u64 = 3;
const EXTRAS: u64 = 3;
/// No extra has a use for more.
const LARGEST_EXTRA: u64 = 2 << 30;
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
    /// The most workers that it has had at once. One that is being started again will need its room back.
    pub most_workers: u64,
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

/// How the job saves its steps.
#[derive(Clone, Copy, Debug)]
pub struct Saving {
    /// A disk is then only a cache, and may be of any size.
    pub has_store: bool,
    /// `--save snapshots` or `--save-every`. Joiners then depend on slices from the members' memory.
    pub has_no_log: bool,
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
        let steps = self.workers.saturating_mul(STEPS_PER_WORKER).saturating_add(1 + window_steps);
        Need { bytes: self.state.saturating_mul(2), steps }
    }

    /// What a job takes even if no worker ever catches up, and every step waits for the commit of the last.
    fn bare_memory(self) -> Need {
        Need { bytes: self.state, steps: self.workers.saturating_add(2) }
    }

    fn disk(self) -> Need {
        Need { bytes: self.state.saturating_mul(2).saturating_add(DISK_OVERHEAD), steps: FEWEST_LOGGED_STEPS }
    }

    /// The smallest `--disk` that a job without a store accepts.
    pub fn least_disk(self) -> u64 {
        self.total(&self.disk())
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
        match self.unreserved(sizes) {
            Some(bytes) => Some(bytes - EXTRAS * self.extra(sizes)?),
            None => {
                let free = self.machine?.available.saturating_add(held).saturating_sub(sizes.state);
                Some(ALWAYS_FREE.max(free / 2))
            }
        }
    }

    /// What `--memory` leaves for the window and the extras.
    fn unreserved(&self, sizes: Sizes) -> Option<u64> {
        let sizes = Sizes { workers: sizes.workers.max(self.most_workers), ..sizes };
        Some(self.memory?.saturating_sub(sizes.total(&sizes.memory(0))))
    }

    /// The bytes for each of the things that only save time. `None` without `--memory`.
    ///
    /// They share half of what is left once the window has room for a joiner's copy of the state.
    pub fn extra(&self, sizes: Sizes) -> Option<u64> {
        let window = sizes.total(&Need { bytes: sizes.state, steps: FEWEST_WINDOW_STEPS });
        Some(LARGEST_EXTRA.min(self.unreserved(sizes)?.saturating_sub(window) / 2 / EXTRAS))
    }

    /// Why the host can't run this job, with a hint.
    pub fn shortfall(&self, sizes: Sizes, saving: Saving) -> Option<String> {
        let total = self.machine.filter(|_| self.memory.is_none()).map(|machine| machine.total);
        let check = |name: &str, limit: Option<u64>, sizes: Sizes, need: Need, hint: &str| {
            let needed = sizes.excess(&need, limit?)?;
            Some(format!("{name} is {} MB, and it needs {needed}\nhint: {hint}", limit? / 1_000_000))
        };
        let (grown, disk) = (sizes.grown(), self.disk.filter(|_| !saving.has_store));
        let mut need = grown.memory(FEWEST_WINDOW_STEPS);
        if saving.has_no_log {
            need.bytes = need.bytes.saturating_add(grown.state);
        }
        check("--memory", self.memory, grown, need, "raise --memory, or run fewer workers here")
            .or_else(|| {
                check(
                    "its memory",
                    total,
                    sizes,
                    sizes.bare_memory(),
                    "use a larger machine, or run fewer workers here",
                )
            })
            .or_else(|| check("--disk", disk, grown, grown.disk(), "raise --disk, or give the job a store"))
    }

    /// What its disk would lack if the job had no store.
    pub fn lack_without_store(&self, sizes: Sizes) -> Option<String> {
        let (limit, grown) = (self.disk?, sizes.grown());
        Some(format!("--disk is {} MB, and it needs {}", limit / 1_000_000, grown.excess(&grown.disk(), limit)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;
    const SIZES: Sizes = Sizes { state: 15 * GB, step: Some(5 * GB), workers: 2, is_initial: false };
    const STORE: Saving = Saving { has_store: true, has_no_log: false };

    #[test]
    fn the_amount_that_an_error_names_is_enough_for_three_steps() {
        let budget = |memory| Budget { memory: Some(memory), ..Budget::default() };
        assert!(budget(80 * GB - 1).shortfall(SIZES, STORE).unwrap().contains("it needs 80000 MB"));
        assert_eq!(budget(80 * GB).shortfall(SIZES, STORE), None);
        assert_eq!(budget(80 * GB).room_for_results(SIZES, 0), Some(15 * GB));
        let fresh = Sizes { state: 5 * GB, is_initial: true, ..SIZES };
        assert!(budget(79 * GB).shortfall(fresh, STORE).unwrap().contains("it needs 80004 MB"));
        let early = budget(GB).shortfall(Sizes { step: None, ..SIZES }, STORE).unwrap();
        assert!(early.contains("30000 MB") && early.contains("10 times"), "{early}");
        let without_log = budget(80 * GB).shortfall(SIZES, Saving { has_no_log: true, ..STORE });
        assert!(without_log.unwrap().contains("it needs 95000 MB"));
    }

    #[test]
    fn the_window_and_the_extras_share_what_is_not_reserved_even_while_a_worker_is_away() {
        for (memory, window, extra) in [(80, 15, 0), (95, 30, 0), (101, 33, 1)] {
            let budget = Budget { memory: Some(memory * GB), most_workers: 2, ..Budget::default() };
            for sizes in [SIZES, Sizes { workers: 1, ..SIZES }] {
                assert_eq!(budget.room_for_results(sizes, 0), Some(window * GB));
                assert_eq!(budget.extra(sizes), Some(extra * GB));
            }
        }
    }

    #[test]
    fn a_small_disk_is_an_error_only_without_a_store() {
        let budget = Budget { disk: Some(50 * GB), ..Budget::default() };
        assert!(
            budget
                .shortfall(SIZES, Saving { has_store: false, ..STORE })
                .unwrap()
                .contains("--disk is 50000 MB, and it needs 70017 MB")
        );
        assert_eq!(budget.shortfall(SIZES, STORE), None);
    }

    #[test]
    fn by_default_the_room_does_not_depend_on_how_much_of_it_is_used() {
        let budget =
            |total, available| Budget { machine: Some(MachineMemory { total, available }), ..Budget::default() };
        for held in [0, 20 * GB] {
            assert_eq!(budget(128 * GB, 95 * GB - held).room_for_results(SIZES, held), Some(40 * GB));
        }
        assert_eq!(budget(128 * GB, 0).room_for_results(SIZES, 0), Some(ALWAYS_FREE));
        assert_eq!(budget(35 * GB, 0).shortfall(SIZES, STORE), None);
        assert!(budget(34 * GB, 0).shortfall(SIZES, STORE).unwrap().contains("it needs 35000 MB"));
    }
}
