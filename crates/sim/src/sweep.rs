//! Running one seed, or many side by side.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::cluster::Cluster;
use crate::{Promise, Verbosity, Violation};

/// How often each kind of thing happened, which shows that a pass was not for want of trying.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    pub fn add(&mut self, what: &'static str, times: u64) {
        *self.0.entry(what).or_default() += times;
    }

    pub fn of(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(what, times)| self.add(what, times));
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(what, times)| writeln!(f, "{times:>12} {what}"))
    }
}

#[derive(Clone, Debug)]
pub struct Failure {
    pub seed: u64,
    pub violation: Violation,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "--trace {}: {:?}: {}", self.seed, self.violation.promise, self.violation.what)
    }
}

#[derive(Debug, Default)]
pub struct Summary {
    /// Over the seeds that passed.
    pub tally: Tally,
    /// By seed.
    pub failures: Vec<Failure>,
}

/// The same seed gives the same run, to the last event.
pub fn run(seed: u64, verbosity: Verbosity) -> Result<Tally, Failure> {
    let outcome = catch_unwind(|| Cluster::new(seed, verbosity).run()).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Violation {
            promise: Promise::Contract,
            what: format!("panic: {} (after 0 faults)", text.unwrap_or_default()),
        })
    });
    outcome.map_err(|violation| Failure { seed, violation })
}

pub fn sweep(seeds: Range<u64>, threads: usize) -> Summary {
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let mut share = Summary::default();
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|seed| *seed < seeds.end)
        {
            match run(seed, Verbosity::Silent) {
                Ok(tally) => share.tally.merge(tally),
                Err(failure) => share.failures.push(failure),
            }
        }
        share
    };
    let mut summary = Summary::default();
    std::thread::scope(|scope| {
        for thread in (0..threads.max(1)).map(|_| scope.spawn(work)).collect::<Vec<_>>() {
            let share = thread.join().expect("a run's panic is caught");
            summary.tally.merge(share.tally);
            summary.failures.extend(share.failures);
        }
    });
    summary.failures.sort_by_key(|failure| failure.seed);
    summary
}
