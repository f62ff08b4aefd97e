//! A sample of the simulator's seeds. Its binary runs many more.

use instep_sim::{SECOND_SERIES, Verbosity, run, sweep};

const SEEDS_PER_CORE: u64 = 600;

#[test]
fn the_promises_hold_under_every_kind_of_fault() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(0..(SEEDS_PER_CORE * cores as u64).max(2_000), cores);
    let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
    assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));

    let delicate = [
        "appends that landed late",
        "appends that were fenced",
        "chunks lost",
        "drifts healed",
        "mismatch errors",
        "mismatch refusals",
        "steps aborted",
        "steps replayed",
        "takeovers",
        "turns carried",
        "unsynced writes lost",
        "fault: LedgerBack",
        "fault: DiskLoss",
        "fault: NewFleet",
    ];
    for what in delicate {
        assert!(summary.tally.of(what) > 0, "the sample had no {what}");
    }
}

#[test]
fn they_hold_with_a_store_that_trails_and_writes_that_are_given_up() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(SECOND_SERIES..SECOND_SERIES + 2_000, cores);
    assert!(summary.failures.is_empty(), "{}", summary.failures[0]);
    assert!(summary.tally.of("writes given up") > 0);
    for what in ["hashes saved ahead of a commit", "wrong replays loaded anew", "workers given up for drifting"] {
        assert!(summary.tally.of(what) > 0, "the sample had no {what}");
    }
}

#[test]
fn a_seed_gives_the_same_run_every_time() {
    for seed in 0..40 {
        assert_eq!(run(seed, Verbosity::Silent).ok(), run(seed, Verbosity::Silent).ok(), "seed {seed}");
    }
}

#[test]
fn seeds_that_found_rare_bugs_pass() {
    // journal/simulator.md and journal/ledger.md tell their stories.
    for seed in [128_784, 246_816, 257_491, 336_590, 394_904] {
        run(seed, Verbosity::Silent).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

#[test]
fn the_seed_of_the_stale_compaction_still_has_one() {
    assert!(sweep(128_784..128_785, 1).tally.of("compactions that were meant for another history") > 0);
}
