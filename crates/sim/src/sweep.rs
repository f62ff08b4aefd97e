//! Running one seed, or many side by side.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};

use crate::cluster::Cluster;
use crate::oracle::broken;
use crate::{Mix, Promise, Verbosity, Violation};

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

    fn excuse(&self) -> Option<&'static str> {
        self.0.keys().copied().find(|what| what.starts_with("excused: "))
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

/// A run that failed.
#[derive(Clone, Debug)]
pub struct Failure {
    /// With `mix`, it gives the run again.
    pub seed: u64,
    /// The faults of its sweep.
    pub mix: Mix,
    /// The first check that failed.
    pub violation: Violation,
    /// How many faults had been brought on by then.
    pub faults: u64,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, mix, violation: Violation { harm, what, .. }, faults } = self;
        write!(f, "{}--trace {seed}: {harm}: {what} (after {faults} faults)", mix.options())
    }
}

/// The outcome of a sweep.
#[derive(Debug, Default)]
pub struct Summary {
    /// Over the seeds that passed.
    pub tally: Tally,
    /// The gravest first, and then those with the fewest faults.
    pub failures: Vec<Failure>,
    /// The seeds that passed with a second history that the oracle excused, and the excuse.
    pub excused: BTreeMap<u64, &'static str>,
}

impl Summary {
    /// A line for each kind of failure, with how many runs had it and after how few faults.
    pub fn by_harm(&self) -> impl Iterator<Item = String> {
        self.failures.chunk_by(|one, next| one.violation.harm == next.violation.harm).map(|alike| {
            let (harm, fewest) = (alike[0].violation.harm, alike[0].faults);
            format!("{:>12} failed: {harm}, after {fewest} faults or more", alike.len())
        })
    }
}

/// The same seed and mix give the same run, to the last event.
pub fn run(seed: u64, mix: &Mix, verbosity: Verbosity) -> Result<Tally, Failure> {
    let mut cluster = Cluster::new(seed, mix, verbosity);
    let outcome = catch_unwind(AssertUnwindSafe(|| cluster.run())).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        broken(Promise::Contract, format!("panic: {}", text.unwrap_or_default()))
    });
    let tally = cluster.world.tally;
    match outcome {
        Ok(()) => Ok(tally),
        Err(violation) => Err(Failure { seed, mix: mix.clone(), violation, faults: tally.of("faults") }),
    }
}

/// Runs these seeds side by side.
pub fn sweep(seeds: Range<u64>, mix: &Mix, threads: usize) -> Summary {
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let mut share = Summary::default();
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|seed| *seed < seeds.end)
        {
            match run(seed, mix, Verbosity::Silent) {
                Ok(tally) => {
                    share.excused.extend(tally.excuse().map(|excuse| (seed, excuse)));
                    share.tally.merge(tally);
                }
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
            summary.excused.extend(share.excused);
        }
    });
    summary.failures.sort_by_key(|failure| (failure.violation.harm, failure.faults, failure.seed));
    summary
}
