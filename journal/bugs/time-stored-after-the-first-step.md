# A time that an optimizer first stores after step 1

Status: refused.

- **Found by** an independent review of the closed state. [The earlier entry](duration-in-an-optimizer.md) has the history.
- **How it showed.** An optimizer noted its duration in every third step. That was hashed, so the log could not be replayed.
- **Cause.** Only the first step was taken twice.
- **Fix.** If an optimizer's code can read a clock, the state is copied before every step. A step that is this process's first to store a plain value in some place is undone and taken again. If the results differ, it is refused before it has a hash, and `local=` mends the job.
- **Cost.** That copy, for such optimizers only, which was not measured. Their hooks run twice in a few more steps. The second try waits a second if the value may be a rounded time.
- **A large state.** Above 256 MiB, only plain values and arrays of up to 1 KiB are copied before a step. After a step that stores something new, its result is copied to host memory. Two tries then begin with the old small values and the new large arrays, and the result is put back.
- **Three more cases.** An independent review of suspected losses showed that a duration over an earlier value still spoiled the log (7007). So did a time in a long array or on an accelerator, and any time on a host without the memory for a copy.
  Now a step is also repeated if it is the first to run some instruction of the optimizer's code, or to store one value over another in some place. All bytes of the two results' arrays are compared. A copy that doesn't fit in memory goes to temporary files.
  The first step's copy of a large state is no longer made on the device, where it doubled the peak (6506).
  The processes of a group agree on each repeat. At first one repeated the step alone, and hung in its collectives (7601).
- **Their cost.** Such an optimizer's own code is traced in every step, so a debugger doesn't stop there. Each new branch costs a second, once in each process.
- **Another option** was to repeat every step in which a plain value changes other than by counting. It would run the hooks twice in each step of an optimizer with a running product, and would still miss an array.
- **What no check sees.** A time that code without a branch begins to let into a long array, as by a factor that was zero, and a clock that is read by native code.
- **What was ruled out,** by reading. Comparing new values with the clocks needs no copy, but finds no duration.
- **Test.** Scenario 7007 in tests/attacks, tests/test_torch_clocks.py from `test_a_time_that_a_later_step_stores_is_refused_too` on, and the test of a large state in tests/test_device_streams.py.
