//! A sample of the simulator's seeds. Its binary runs many more.

use instep_sim::{Fault, Mix, Verbosity, run, sweep};

const SEEDS_PER_CORE: u64 = 600;

#[test]
fn the_promises_hold_under_every_kind_of_fault() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(0..(SEEDS_PER_CORE * cores as u64).max(4_000), &Mix::Full, cores);
    let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
    assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));

    let delicate = [
        "appends that landed late",
        "appends that were fenced",
        "appends that were meant for another history",
        "chunks lost",
        "commit records that were fenced",
        "commit records whose copies were counted",
        "parts copied from other hosts",
        "parts that could not be copied",
        "compactions that were meant for another history",
        "drifts healed",
        "faults after an accepted loss",
        "faults that last over a minute",
        "hashes saved ahead of a commit",
        "hosts turned away",
        "wrong replays loaded anew",
        "workers given up for drifting",
        "ledger calls that crossed a restore",
        "mismatch errors",
        "steps given up by an operator",
        "mismatch refusals",
        "steps aborted",
        "steps replayed",
        "steps applied before their receipts",
        "reloads after steps were given up",
        "flushes that failed",
        "rounds fetched from a member's memory",
        "shards dropped on the way to a listener",
        "uncommitted steps that a listener had",
        "store requests that took effect after an error",
        "stores changed",
        "takeovers",
        "turns carried",
        "unsynced writes lost",
        "waits: data lost",
        "waits: no quorum of witnesses",
        "fault: LedgerBack",
        "fault: DiskLoss",
        "fault: NewFleet",
        "fault: PausedRestore",
        "fault: SecondLedger",
        "fault: StoreBack",
        "fault: StoreDamage",
        "fault: StrayRun",
    ];
    for what in delicate {
        assert!(summary.tally.of(what) > 0, "the sample had no {what}");
    }
}

/// Its seeds are others, since a seed that draws no rare fault gives the same run in both sweeps.
#[test]
fn the_promises_hold_under_everyday_faults() {
    const FIRST: u64 = 1_000_000;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(FIRST..FIRST + (SEEDS_PER_CORE / 4 * cores as u64).max(1_000), &Mix::Everyday, cores);
    let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
    assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));
    for fault in Fault::ALL {
        let times = summary.tally.of(&format!("fault: {fault:?}"));
        assert_eq!(times > 0, fault.is_everyday(), "the sample had {fault:?} {times} times");
    }
}

#[test]
fn a_seed_gives_the_same_run_every_time() {
    for seed in 0..40 {
        assert_eq!(
            run(seed, &Mix::Full, Verbosity::Silent).ok(),
            run(seed, &Mix::Full, Verbosity::Silent).ok(),
            "seed {seed}"
        );
    }
}

/// Each failed without its fix when it was pinned. A change to the machines or the simulator may give it another run.
#[test]
fn seeds_that_found_rare_bugs_pass() {
    let seeds = [
        (1_267, "salvage waited for dead members"),
        (1_419, "a step was agreed as a store move began"),
        (2_383, "the members died during a store move"),
        (2_458, "no member's host could save a step"),
        (2_471, "the store kept refusing the fence"),
        (2_491, "a damaged fence was deleted"),
        (2_581, "the new store of a move lost its folders"),
        (3_827, "`init` was repeated after the hosts had left"),
        (4_268, "a loss was accepted while the hosts followed another leader"),
        (11_600, "an agreed step was carried into a store without the snapshot"),
        (28_137, "an epoch's number was used again after a loss"),
        (28_681, "a learner was admitted with an unchecked replay"),
        (30_045, "a loss took away the hash that was to check a replay"),
        (84_192, "a leader woke and accepted a loss on old answers"),
        (92_621, "a closing record that was never committed outranked later steps"),
        (97_854, "another job was adopted while a host of ours was connected"),
        (149_962, "members had followed the history that was given up"),
        (2_009_126, "the only copy of a piece was not on a replica host"),
        (2_033_576, "a learner was admitted before the last step was committed"),
        (2_036_800, "`recover` reused the findings of an earlier command"),
        (2_055_506, "one term made two fences"),
    ];
    for (seed, story) in seeds {
        run(seed, &Mix::Full, Verbosity::Silent).unwrap_or_else(|failure| panic!("{story}: {failure}"));
    }
}

/// Each of these failed once, for the reason beside it.
#[test]
fn rare_faults_of_steps_that_are_saved_behind_stay_fixed() {
    let seeds = [
        (7_005_979, "steps were given up as stranded while their host was redialling"),
        (7_019_882, "no learner was admitted to save the snapshot that pending steps waited for"),
        (7_023_512, "the oracle missed a closing record that was repeated with other witnesses"),
        (7_036_991, "an evicted worker that had ignored the finish was never told to leave"),
    ];
    for (seed, reason) in seeds {
        if let Err(failure) = run(seed, &Mix::Full, Verbosity::Silent) {
            panic!("{failure}\nIt last failed because {reason}.");
        }
    }
}
