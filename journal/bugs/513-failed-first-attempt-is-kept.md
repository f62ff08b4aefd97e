# 513: The initial state of a failed first run replaced that of the mended program

**Status:** partly fixed. It is fixed for a run on one machine, and open for a fleet, which keeps its first state on purpose and doesn't say so.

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

**Open.** A later review ran the scenario under a coordinator, with one host and with two, with a store and without. The mended program trained from the old weights with the
old rate, got neither a warning nor an error, and exited with 0. `test_a_fleet_does_not_train_a_mended_program_from_the_state_of_its_failed_first_try` is expected to fail.
