//! How a group's samples are cut among its processes.
//!
//! Each gets a run of them, in process order. The processes of a sharded model must also make equally many passes,
//! since each pass has collectives. So if the samples don't suffice for that, the last processes are *padding*: they
//! repeat the samples of process 0, and count for nothing.

use std::ops::Range;

use instep_protocol::cursor::Samples;

#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub processes: usize,
    /// The samples of one pass. Without it, a process makes one pass over all that it has.
    pub micro_batch: Option<u64>,
    pub is_sharded: bool,
}

impl Cut {
    /// How many processes are no padding in a step with so many samples.
    pub fn counted(&self, total: u64) -> usize {
        if !self.is_sharded {
            return self.processes;
        }
        let passes = |samples: u64| samples.div_ceil(self.micro_batch.unwrap_or(u64::MAX));
        let is_even = |runs: &usize| passes(total / *runs as u64) == passes(total.div_ceil(*runs as u64));
        (1..=self.processes).rev().find(is_even).unwrap_or(1)
    }

    /// Which of so many samples count as this process's own.
    pub fn run(&self, total: u64, process: usize) -> Range<u64> {
        let runs = self.counted(total) as u64;
        let unit = self.micro_batch.filter(|_| !self.is_sharded).unwrap_or(1);
        let units = total.div_ceil(unit);
        let edge = |run: u64| (units / runs * run + run.min(units % runs)).saturating_mul(unit).min(total);
        edge(process as u64)..edge(process as u64 + 1)
    }

    pub fn own(&self, samples: &Samples, process: usize) -> Samples {
        let (run, mut passed) = (self.run(samples.len(), process), 0);
        let clip = |range: &Range<u64>| {
            let (first, len) = (passed, range.end - range.start);
            passed += len;
            let position = |index: u64| range.start + index.saturating_sub(first).min(len);
            position(run.start)..position(run.end)
        };
        samples.ranges().iter().map(clip).collect()
    }

    /// The samples that the process computes on.
    pub fn dealt(&self, samples: &Samples, process: usize) -> Samples {
        self.own(samples, if process < self.counted(samples.len()) { process } else { 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cuts() -> impl Iterator<Item = (Cut, Samples)> {
        let cuts = (2..=5).flat_map(|processes| {
            let with = move |micro_batch| [false, true].map(|is_sharded| Cut { processes, micro_batch, is_sharded });
            [None, Some(1), Some(2), Some(3)].into_iter().flat_map(with)
        });
        let samples = |total: u64| Samples::from_iter([3..3 + total / 3, 100..100 + total - total / 3]);
        cuts.flat_map(move |cut| (0..40).map(move |total| (cut, samples(total))))
    }

    #[test]
    fn every_sample_counts_once_and_in_order() {
        for (cut, samples) in cuts() {
            let runs = Vec::from_iter((0..cut.processes).map(|process| cut.own(&samples, process)));
            assert!(runs.iter().flat_map(Samples::iter).eq(samples.iter()), "{cut:?} {samples:?}");
        }
    }

    #[test]
    fn the_processes_of_a_sharded_model_make_equally_many_passes() {
        for (cut, samples) in cuts().filter(|(cut, _)| cut.is_sharded) {
            let passes = |process| cut.dealt(&samples, process).len().div_ceil(cut.micro_batch.unwrap_or(u64::MAX));
            assert!((0..cut.processes).all(|process| passes(process) == passes(0)), "{cut:?} {samples:?}");
        }
    }

    #[test]
    fn a_full_step_is_cut_into_equal_batches() {
        for (cut, samples) in cuts() {
            if samples.len().is_multiple_of(cut.processes as u64 * cut.micro_batch.unwrap_or(1)) {
                let batch = samples.len() / cut.processes as u64;
                assert!((0..cut.processes).all(|process| cut.own(&samples, process).len() == batch));
            }
        }
    }

    #[test]
    fn a_replicated_model_gets_whole_micro_batches_and_no_padding() {
        let cut = Cut { processes: 4, micro_batch: Some(3), is_sharded: false };
        let dealt = [0, 1, 2, 3].map(|process| cut.dealt(&Samples::from(0..7), process));
        assert_eq!(dealt, [0..3, 3..6, 6..7, 7..7].map(Samples::from));
    }
}
