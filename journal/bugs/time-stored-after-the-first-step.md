# A time that an optimizer first stores after step 1

Status: open.

- **Found by** an independent review of the closed state. [The earlier entry](duration-in-an-optimizer.md) has the history.
- **How it showed.** An optimizer noted its duration in every third step. That was hashed, so the log could not be replayed.
- **Cause.** Only the first step was taken twice.
- **Fix.** If an optimizer's code can read a clock, the state is copied before every step. A step that is this process's first to store a plain value in some place is undone and taken again. If the results differ, it is refused before it has a hash, and `local=` mends the job.
- **Cost.** That copy, for such optimizers only, which was not measured. Their hooks run twice in a few more steps. The second try waits a second if the value may be a rounded time.
- **A large state.** Above 256 MiB, only plain values and arrays of up to 1 KiB are copied before a step. After a step that stores something new, its result is copied to host memory. Two tries then begin with the old small values and the new large arrays, and the result is put back.
- **What is left.** That copy is not made if the host's workers would need over half of its free memory, since a job that fits today must still fit. A time is also missed in an array of over 1 KiB or on an accelerator, or in a place where an earlier step stored something else.
- **What was ruled out,** by reading. Comparing new values with the clocks needs no copy, but finds no duration.
- **Test.** `test_a_time_that_a_later_step_stores_is_refused_too` in tests/test_torch_clocks.py, and the three tests after it. A long array is an expected failure there.
