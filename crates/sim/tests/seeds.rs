//! A sample of the simulator's seeds. Its binary runs many more.

use instep_sim::{Fault, Mix, Rarity, Verbosity, run, sweep};

const SEEDS_PER_CORE: u64 = 600;
/// A smaller sample misses some of the rare events that the first test demands.
const FULL_SAMPLE: u64 = 19_200;

#[test]
fn a_bad_version_harms_no_old_worker() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(0..300, &Mix::Always(vec![Rarity::BadVersion], Box::new(Mix::Everyday)), cores);
    let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
    assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));
    assert!(summary.tally.of("states spoilt by a bad version") > 100 && summary.tally.of("mismatch errors") > 100);
}

#[test]
fn the_promises_hold_under_every_kind_of_fault() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(0..FULL_SAMPLE, &Mix::Full, cores);
    let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
    assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));

    let delicate = [
        "appends that landed late",
        "appends that were fenced",
        "appends that were meant for another history",
        "checks that nothing is held",
        "chunks lost",
        "commit records that were fenced",
        "commit records whose copies were counted",
        "parts copied from other hosts",
        "reads of unreadable objects",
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
        "writes that a full store refused",
        "watched results hashed",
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
fn the_promises_hold_while_steps_are_committed_by_snapshot() {
    const FIRST: u64 = 2_000_000;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(FIRST..FIRST + 800, &Mix::Always(vec![Rarity::Snapshots], Box::new(Mix::Full)), cores);
    let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
    assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));
    assert!(summary.tally.of("records whose steps are in no log") > 1_000);
}

#[test]
fn the_promises_hold_while_a_fleet_without_a_store_commits_by_snapshot() {
    const FIRST: u64 = 2_000_000;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(FIRST..FIRST + 400, &Mix::Always(vec![Rarity::DiskSnapshots], Box::new(Mix::Full)), cores);
    let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
    assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));
    assert!(summary.tally.of("records whose steps are in no log") > 1_000);
}

#[test]
fn the_promises_hold_without_a_log() {
    const FIRST: u64 = 4_000_000;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    for (rarities, seeds) in [(vec![Rarity::SaveEvery], 800), (vec![Rarity::SaveEvery, Rarity::Kept], 200)] {
        let mix = Mix::Always(rarities, Box::new(Mix::Full));
        // About one seed in 400 has such a reload, so the sweep goes on until it has met one.
        let has_reloaded = (0..20).map(|batch| FIRST + batch * seeds).any(|first| {
            let summary = sweep(first..first + seeds, &mix, cores);
            let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
            assert!(
                failures.is_empty(),
                "run `cargo run --profile sim -p instep-sim --` with\n{}",
                failures.join("\n")
            );
            assert!(summary.tally.of("records whose steps are in no log") > 1_000);
            summary.tally.of("reloads after steps were given up") > 0
        });
        assert!(has_reloaded);
    }
}

#[test]
fn the_promises_hold_while_steps_are_kept() {
    const FIRST: u64 = 3_000_000;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    for rarities in [vec![Rarity::Kept], vec![Rarity::Kept, Rarity::Snapshots], vec![Rarity::Overtaking]] {
        let summary = sweep(FIRST..FIRST + 400, &Mix::Always(rarities, Box::new(Mix::Full)), cores);
        let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
        assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));
        assert!(summary.tally.of("records with a kept step") > 1_000);
    }
}

#[test]
fn the_promises_hold_while_an_operator_steers() {
    const FIRST: u64 = 6_100_000;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    for other in [None, Some(Rarity::Kept), Some(Rarity::SaveEvery)] {
        let rarities = other.into_iter().chain([Rarity::Steered]).collect();
        let summary = sweep(FIRST..FIRST + 200, &Mix::Always(rarities, Box::new(Mix::Full)), cores);
        let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
        assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));
        assert!(summary.tally.of("steps kept on request") > 100 && summary.tally.of("resumes") > 30);
        assert!(summary.tally.of("hosts that left for a version") > 10);
    }
}

#[test]
fn the_promises_hold_while_planned_rounds_are_summed_ahead() {
    const FIRST: u64 = 4_000_000;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(FIRST..FIRST + 100, &Mix::Always(vec![Rarity::Planned], Box::new(Mix::Full)), cores);
    let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
    assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));
    for what in ["stripes summed ahead", "finished shards withdrawn", "half-finished shards withdrawn"] {
        assert!(summary.tally.of(what) > 0, "the sample had no {what}");
    }
}

#[test]
fn the_promises_hold_while_workers_add_up_passes() {
    const FIRST: u64 = 5_000_000;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let others: [(&[Rarity], u64); 4] =
        [(&[], 800), (&[Rarity::SaveEvery], 300), (&[Rarity::Snapshots, Rarity::Kept], 200), (&[Rarity::Planned], 40)];
    for (others, seeds) in others {
        let mix = Mix::Always([others, &[Rarity::Additive]].concat(), Box::new(Mix::Full));
        let summary = sweep(FIRST..FIRST + seeds, &mix, cores);
        let failures: Vec<String> = summary.failures.iter().take(20).map(ToString::to_string).collect();
        assert!(failures.is_empty(), "run `cargo run --profile sim -p instep-sim --` with\n{}", failures.join("\n"));
        assert!(summary.tally.of("second passes") > 0);
        assert!(summary.tally.of("changes of shares") > 0);
        for what in ["passes after the second", "turns carried"] {
            assert!(!others.is_empty() || summary.tally.of(what) > 0, "the sample had no {what}");
        }
    }
}

/// The seed that first showed journal/bugs/leaver-is-asked-about-a-later-step.md.
#[test]
fn an_evicted_worker_that_has_left_its_loop_is_released_although_later_steps_are_given_up() {
    const SEED: u64 = 902_002_502;
    if let Some(failure) = sweep(SEED..SEED + 1, &Mix::Everyday, 1).failures.first() {
        panic!("{failure}");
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

/// See journal/bugs/open-seeds-of-the-long-sweeps.md. Each cause in the runtime has a script too.
#[test]
fn the_open_seeds_of_the_long_sweeps_pass() {
    let always = |rarity| Mix::Always(vec![rarity], Box::new(Mix::Full));
    let seeds = [
        (1_003_035_844, always(Rarity::Kept)),
        (1_001_030_937, Mix::Everyday),
        (1_005_029_149, always(Rarity::FrozenStates)),
    ];
    let failures = Vec::from_iter(seeds.iter().filter_map(|(seed, mix)| run(*seed, mix, Verbosity::Silent).err()));
    assert!(failures.is_empty(), "open seeds fail: {failures:#?}");
}

/// The seed that first showed journal/bugs/joiner-behind-short-steps.md.
#[test]
fn a_joiner_gets_in_without_a_log_although_shards_are_dropped() {
    const SEED: u64 = 1_004_031_718;
    let mix = Mix::Always(vec![Rarity::Kept, Rarity::Snapshots], Box::new(Mix::Full));
    if let Some(failure) = sweep(SEED..SEED + 1, &mix, 1).failures.first() {
        panic!("{failure}");
    }
}

/// See journal/bugs/open-seeds-of-the-overtaking-sweep.md. A change of timing may hide either.
#[test]
fn the_open_seeds_of_the_overtaking_sweep_pass() {
    let seeds = [(7_414_144, vec![Rarity::Overtaking, Rarity::Ending]), (7_300_639, vec![Rarity::Overtaking])];
    let failure = |(seed, rarities)| run(seed, &Mix::Always(rarities, Box::new(Mix::Full)), Verbosity::Silent).err();
    let failures = Vec::from_iter(seeds.into_iter().filter_map(failure));
    assert!(failures.is_empty(), "open seeds fail: {failures:#?}");
}

/// The seed that first showed journal/bugs/fence-keeps-a-step-too-many.md.
#[test]
fn the_fence_after_an_accepted_loss_keeps_no_more_steps_than_it_should() {
    if let Err(failure) = run(1_312_006_635, &Mix::Always(vec![Rarity::Kept], Box::new(Mix::Full)), Verbosity::Silent) {
        panic!("{failure}");
    }
}

/// The seeds that first showed journal/bugs/unnamed-wait-for-hosts.md.
#[test]
fn an_ended_job_of_two_hosts_leaves_its_store_after_its_wait_for_a_third() {
    let seeds = [(1_310_000_241, Mix::Full), (1_302_001_857, Mix::Always(vec![Rarity::Kept], Box::new(Mix::Full)))];
    let failures = Vec::from_iter(seeds.iter().filter_map(|(seed, mix)| run(*seed, mix, Verbosity::Silent).err()));
    assert!(failures.is_empty(), "{failures:#?}");
}

fn demand_pass(seed: u64, rarities: Vec<Rarity>) {
    if let Err(failure) = run(seed, &Mix::Always(rarities, Box::new(Mix::Full)), Verbosity::Silent) {
        panic!("{failure}");
    }
}

/// This seed once showed journal/bugs/keep-hides-the-wait-for-a-second-host.md, which is still open.
#[test]
fn a_lone_host_that_is_to_keep_its_last_step_says_that_it_waits_for_a_second() {
    demand_pass(1_501_002_987, vec![Rarity::Steered]);
}

/// An open bug: journal/bugs/survivor-waits-for-a-replay-without-a-log.md. A change of timing may hide it.
#[test]
#[should_panic(expected = "waiting for a snapshot, to commit the agreed steps")]
fn a_sole_survivor_waits_for_no_replay_of_steps_that_are_in_no_log() {
    demand_pass(1_500_003_861, vec![Rarity::SaveEvery]);
}

/// An open bug: journal/bugs/move-between-two-loops-holds-joiners.md. A change of timing may hide it.
#[test]
#[should_panic(expected = "stuck after step 1, waiting for the compute")]
fn a_move_between_two_loops_counts_the_members_of_the_second() {
    demand_pass(1_508_000_750, vec![Rarity::Kept, Rarity::Snapshots]);
}

/// An open bug: journal/bugs/unnamed-wait-after-a-lost-store.md. A change of timing may hide it.
#[test]
#[should_panic(expected = "stuck after step 44, waiting for nothing")]
fn an_ended_job_that_gives_its_lost_store_up_names_its_wait_for_hosts() {
    demand_pass(1_500_013_359, vec![Rarity::SaveEvery]);
}

/// An open bug: journal/bugs/only-members-host-sees-another-store.md. A change of timing may hide it.
#[test]
#[should_panic(expected = "m0 alone holds the job up, which waits for a host that has step 5")]
fn a_joiners_host_takes_over_if_the_only_members_host_sees_another_store() {
    demand_pass(1_506_002_734, vec![Rarity::Snapshots]);
}

/// An open bug: journal/bugs/joiner-trails-very-short-steps.md. A change of timing may hide it.
#[test]
#[should_panic(expected = "never steady with all 4 workers")]
fn a_joiner_catches_up_with_hundreds_of_steps_a_second() {
    demand_pass(1_502_010_629, vec![Rarity::Additive]);
}

/// An open bug: journal/bugs/stopped-job-hides-its-lost-data.md. A change of timing may hide it.
#[test]
#[should_panic(expected = "waiting for nothing; it may wait for [DataLost, NoQuorum]")]
fn a_stopped_job_that_has_lost_every_disk_says_so() {
    demand_pass(1_501_026_856, vec![Rarity::Steered]);
}
