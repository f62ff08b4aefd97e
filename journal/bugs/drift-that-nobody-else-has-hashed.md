# A survivor's drift becomes the job's state if the others die before they apply that step

**Status:** partly fixed. It is left only where the saved data can't rebuild the state, so that the survivor may have the only copy. One case of that has a fix left to try.

**How it showed.** The job `large_drift` of the check of the promises, on `e7223cc` with seed 20270111. One member of three flipped a bit in step 361. The other two were killed
0.1 s later, and on a busy machine had not yet applied that step. The survivor went on alone, its state went into the snapshots, and the others loaded it when they returned.
Workers ended as `"finished"` with it, and `instep export` wrote it. That breaks B5, B17, D1, D16, D18, D21 and D52. It happens on `be907a1` too.

**Cause.** The fix of [702](702-lone-member-is-believed.md) made a lone survivor replay a step only after a dispute, which takes a second hash of that step's result. Here there was none.

**Fix.** If a step had several members, one hash from a worker that computed it settles nothing: it is not saved, and no step or snapshot rests on it. A second hash, also a joiner's, ends that.
If the next step or a snapshot would otherwise go ahead, the result is treated as disputed, and the survivor replays it. Waiting until then lets the next step find a change by the loop, which a reload would drop.

The survivor's host first reads the snapshot and the whole log, since damage that nobody has noticed would make the reload destroy the only copy (scenario 42). The survivor is believed, with a warning, if a
piece is lost or has no reachable copy, or if no byte arrives for 30 s while the store answers. An outage of the store is waited out.

A removed member used to drop its state in any dispute that left one veteran. That made a member reload after a mere pause. It is now judged by the veteran's replay, as spares are.

**What is left.** Without a store, a survivor's disk often lacks a piece. Take two jobs whose other hosts have vanished. In one the survivor is sound and they never return, so it must be believed, or every step
is lost; scenario 42 demands that this job goes on by itself. In the other it has drifted and they return later. Until then the two look the same, so no rule serves both. The same holds for damaged data in a store.

**A fix left to try.** That argument does not cover a member that returns before anything is committed. Of six hosts without a store, one drifts, one is paused, and four are killed. The survivor is believed, and
the paused member wakes 0.3 s later with the right state. Its host becomes the second disk for the survivor's drifted snapshot, which is committed 1.8 s later, although the two hashes differ.
`is_one_hash_enough` in `coordinator/result_hash.rs` stays set for that step. Until the survivor's hash is saved, the leader could compare it with that of any returning worker that has the step's result.
A difference is then a dispute, and both workers must keep their states until a replay or an operator decides. This has not been tried.

**Test.** `tests/test_unwitnessed_drift.py`, and `crates/sim/tests/scripts/unconfirmed_results.rs` for two to eight members, pauses, takeovers, joiners, the last step, `break` and unreadable data.
Its scripts with hosts that are away, and with a paused member that wakes, are expected to fail.

**Cost.** Nothing while two of a step's members remain, or if the others have reported their hashes, as those with a notice do. Otherwise [a wait for another worker's hash](healthy-lone-survivor-reloads.md) and one more read of the log, and if nobody confirms the result, one restore and the next step's
computation. A spare with a large state that `--min-workers` needs just then, and whose hash differs, waits 10 s for a saved hash, and reloads.
A survivor that has left by `break` can't replay, so an unconfirmed step gets no snapshot. A program whose log can't be replayed now stops at this point, where its survivor used to go on.
A sound survivor's reload [breaks the second sentence of D7](healthy-lone-survivor-reloads.md), and D16 can't hold without it. There are two new messages, and a retry has a new cause.

**Attempts that failed.** Comparing that spare with the survivor's unsaved hash ended its wait, but a sound spare was then charged with the survivor's drift. That was undone.

**Review.** An independent review found three faults in the fix. If the survivor or its host was lost during the read, a snapshot waited for ever and kept any other from being taken, so the job never finished. The read now
outlasts the worker, and the snapshot is given up with the host. The workers' `timeout` ran during the read, and no longer does while bytes arrive. Both have scripts. The third is [a log that is lost during the replay](log-lost-during-a-replay.md).
It also [read the three replaced tests](../second-readings-unconfirmed.md).
