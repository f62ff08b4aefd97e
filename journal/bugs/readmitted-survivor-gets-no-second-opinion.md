# A survivor that was removed and admitted again replays a result that a spare could confirm

**Status:** open. It breaks D7, and costs one replay and no data.

**How it showed.** The campaign `small` of [the check of the promises](../runs/promises.md) met it with the seed 20270208. Three members applied step 831, and two were then cut off and removed.
The third agreed step 832 alone and was cut off too, so that step was given up. Under `--max-workers 1`, one of the two came back as the only member. The third had by then replayed step 831 to the same state,
and was a spare. Still the member had to replay 89 steps, 1.6 s later. That is outside [the two cases](healthy-lone-survivor-reloads.md) in which D7 yields.

**Cause.** The leader and the hosts disagree on who is a sole survivor. The leader doubts any lone member that has computed the step (`ResultHashes::has_computed`). The hosts ask their spares for a hash only while
the job has exactly one veteran (`JobState::wants_second_opinion`), and a member that was admitted again is a newcomer. So the leader waits its two seconds for a hash that nobody is asked for. `759261fb` has the same condition.

**What was tried.** With `veteran_count() <= 1` in that condition, the script below passed in its first two timings, and the 112 other scripts about result hashes, spares and returning members passed.
No sweep was run, so the change is not made. It also makes spares hash when no member has computed the step, and a replay must never confirm itself.

**Test.** This script for `crates/sim/tests/scripts/unconfirmed_results.rs` shows the bug in its first timing. It is not in the suite yet, since in its third timing no step is given up.

```rust
#[test]
#[should_panic(expected = "the survivor has replayed")]
fn a_spare_confirms_the_result_of_a_survivor_that_was_removed_and_admitted_again() {
    Setup { store: false, copies: 2, finish: Finish::Advance, compute: ms(10), ..with_store(3) }.play(|job| {
        job.run_until_committed(5);
        job.cut_towards_host(1);
        let cut = job.cut_towards_host(2);
        job.run_until("the first is alone", |job| job.ledger().membership.len() == 1);
        job.command(Command::Resize { min_workers: None, max_workers: Some(1) });
        job.run_for(secs(1));
        let (isolation, newest) = (job.isolate_host(0), job.ledger().agreed);
        job.run_for(secs(5));
        job.end(cut);
        job.run_until("its steps are given up", |job| job.ledger().agreed < newest);
        let (pause, step) = (job.pause_worker(0, 0), job.ledger().agreed);
        job.end(isolation);
        job.run_until("the third is admitted", |job| !job.ledger().membership.is_empty());
        job.end(pause);
        job.run_until("the first has replayed the step", |job| job.applied_on(0) == [step]);
        assert!(!job.has_logged(REPLAYS), "the spare came too late");
        job.run_until_committed(step.0 + 3);
        assert!(!job.has_logged(REPLAYS), "the survivor has replayed");
    });
}
```
