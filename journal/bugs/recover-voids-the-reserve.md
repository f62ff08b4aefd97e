# `instep recover` made the reserve useless while a worker had the only other state

Status: fixed.

**How it showed.** In a job without a store, four of five hosts were lost. The last had saved a [reserve](no-reserve-after-a-restart-or-a-notice.md) of the newest step, and its worker had that
step in memory. `instep recover --accept-data-loss` went on from the worker, and the host was killed before the next snapshot was saved. It came back with its disk, and a second `recover` gave up all
406 committed steps. With the kill 8 s later, nothing was lost. That was on real processes. At 15.8 GB the gap is as long as a snapshot takes.
An independent review found it.

**Cause.** Giving up the absent hosts begins a new generation, and a reserve counts only in its own. [The earlier fix](recover-passes-over-the-reserve.md) has the fence name the reserve,
but only if steps are given up. With the newest step in memory, `recover` looks at no saved data.

**Fix.** A fence carries the reserve into its generation, if it is on the fence's history and the new term keeps its step (`recovery/fence.rs`). A reserve with steps that are given up stays useless.
A reserve of a step that the commit record has now counts in any generation, since its attempt shows the history. That covers a ledger which is restored to before the fence.

**Test.** `the_reserve_outlasts_a_recovery_that_has_gone_on_from_the_workers_memory` and `the_reserve_outlasts_that_recovery_in_a_ledger_from_before_it` in `crates/sim/tests/scripts/reserve.rs`,
each of which fails without its part. In 320 further simulated runs, three recoveries in a row were cut short by a kill of the worker, the host or the leader, by a blackout, or by a restored ledger. None lost a step. Nor did the case on real processes.

**Cost.** None is known. After such a kill the job waits for a second `instep recover`, which costs no step.

**Review.** An independent review saw both tests fail without the fix. It then played some 4,000 simulated runs in which a lone host met up to seven of these: a dry run, an accepted loss, a move to a store, a stop, a notice, a new host,
a kill of its worker, of itself or of the leader, a blackout, and a lost or restored ledger. The fix held, but the reserve was [lost with the ledger](reserve-lost-with-the-ledger.md) and [replaced by an older state](older-state-replaces-the-reserve.md).
Both are fixed. On real processes, 88 jobs each went through seven random operations, among them waves, recoveries, moves, stops, a larger `until` and new machines, and lost no step.
