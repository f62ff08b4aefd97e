# 513: The initial state of a failed first run replaced that of the mended program

**Status:** partly fixed. It is open for a fleet whose first try ends without a failure that a launcher sees.

**How it showed.** A first run died in its first forward pass. The user mended the script, changed the learning rate or the pretrained weights, and ran the same command
again. The job trained from the old weights with the old rate, and exited with 0.

**Cause.** The first run had saved the snapshot of step 0, and the job was resumed from it as from any other.

**Fix.** A starting `instep run` without a coordinator drops that snapshot, by the same fence as `instep recover` uses, and says so. It does that only if the job was created by such
a run, no record in sight has a step, and the job has not finished. The record must be in the store, or else both in the ledger and on the host's disk. In a fleet the first worker
may be the only one that had the pretrained weights, so its state is never dropped.

**Test.** `tests/test_first_try.py::test_a_run_after_failed_first_tries_begins_with_its_own_state`, which fails without the fix. Scenario 513 passes.

**Cost.** The initial state is saved again. The job begins a new generation, so its epochs are numbered from the next million.

**Review.** An independent review ran a job with `until=0`, as one does to put pretrained weights into a store, and then trained
on it. With `--store` and a new directory the second run dropped those weights, since only the lost ledger said that the job had
finished. Such a job now saves the hash of its result in one more commit record, and a record that has one is never dropped.
`test_a_run_that_has_finished_without_a_step_is_no_failed_try` tests that. By reading, a rolled-back store loses no committed step
while the ledger or the disk has a later record.

**On a fleet.** A later review ran the scenario under a coordinator, and the mended program trained from the old state there. Now a launcher reports a worker that fails before step 1,
unless it was killed for the first time or its host has notice. That is saved like [a changed state](501-restart-hides-a-usage-error.md) after step 0. Step 1 then needs a member
on a host that was there before the failure, whose first worker has the saved state as its own, or that has `--mended 0`. Without such a host, `join` raises `StateMismatch`, and says how
to go on and how to begin anew (`host/workers/first_try.rs`). Nothing is deleted. `tests/test_first_try_on_a_fleet.py` and the last test in `tests/test_first_try.py` test it.

Refusing every other state while the job has neither a step nor a member would be simpler, but would stop a sound job whose first host is preempted. The rule costs this much: after a failure
and the loss of all hosts of that time, an unchanged program with a random initial state needs the flag too. Each later host hashes its own state once.

An independent review of this rule ran a program with a random state that failed through all its restarts. On a fleet the next run was refused with the hint, `--mended 0` finished the job, and a later run needed no flag.
On one machine, with a store and without, the next run needed none either.

**Open.** A first try that is killed or stopped by hand before any worker has failed is not recorded, and neither is the failure of a worker under `--attach`, which no launcher judges. A kill or a notice
can't be told from a preemption. `test_a_mended_program_does_not_train_from_the_state_of_a_first_try_that_hung` shows it for Ctrl-C, and is expected to fail.
