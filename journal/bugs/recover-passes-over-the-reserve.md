# `instep recover` passes over the reserve for a state that is only in memory

Status: fixed.

**How it showed.** An independent review of [the fix for a removed member](removed-member-saves-no-reserve.md) met it in the simulator. It shows without that fix too. In a job without a store, five of six hosts were lost with
their disks, and step 32 with them. The last host's worker had step 31 and a notice, and saved a [reserve](no-reserve-after-a-restart-or-a-notice.md) of it. `instep recover --accept-data-loss` said that the job goes on after step 31.
The worker then obeyed its notice, and the job waited for the lost log of the steps before. A second `recover` gave up steps 1 to 31, although the ledger still named the reserve and its disk was there.

**Cause.** This is from the trace and from reading. `salvage` in `coordinator/recovery/accept.rs` took the reserve only if it kept more steps than a worker had in memory. At a tie, the new fence named the old snapshot, whose log was gone.
That fence begins a new generation, and `Reserve::in_place_of` refuses a reserve of an older one. So the only usable state is the worker's, until another snapshot is saved.

**Fix.** If steps are given up, the fence names the reserve whenever more can be rebuilt from it than from the other saved data. A later state in a worker's memory is still kept.

**Cost.** None is known.

**Test.** `the_step_that_recover_has_kept_outlasts_a_worker_with_a_notice` in `crates/sim/tests/scripts/reserve.rs`, which fails without the fix. Nothing was lost in scripts where the last host had the newest committed step and was killed just after `recover` had returned.

**Review.** An independent review read the fix, and cut the power of every machine 0, 20 and 300 ms after `recover` had returned. The job went on from the reserve without another command
(`the_step_that_recover_has_kept_outlasts_a_blackout`, which fails without the fix). It found no bug. It did not try a damaged reserve, a reserve that is older than the worker's state, or real processes.

**A second review** killed the host at nine moments of a `recover`, with `commit` and with `advance`. It found that [the reserve was still lost](recover-voids-the-reserve.md) if the worker had the newest step.
