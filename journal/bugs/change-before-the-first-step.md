# A change between `join` and the first step was undone

Status: fixed.

**How it showed.** Every worker loaded pretrained weights into the state after `join`, and before its loop. The job logged that
their states had drifted, loaded the first state again, trained from that, and exited with 0.
Who found it was not recorded.

**Cause.** A worker that has only loaded its state takes its first hash when it is offered a step. So it never saw its own state
change, and the difference from the snapshot's hash looked like a drift.

**Fix.** As `join` returns, the worker notes the state's plain values and a checksum of each array (`_samples.py`). Its first loop
compares them, and raises the error for a changed state.

**Test.** `tests/test_change_after_join.py`, which fails without the fix.

**Cost.** Every worker reads the state twice more before its first step. Eight threads did 4 GB/s on a busy machine, so by arithmetic
a replacement with 15.8 GB of state stays out for 8 s longer.

**Review.** The first fix compared only 128 elements of each array in a resumed job, so a change to a few was still undone there. After an
independent review every join takes whole checksums, on several threads. The review also ran loops that call `model.to`, `model.train`,
`compile` or `tie_weights`, freeze a layer, seed again or make a warm-up pass after `join`. None was refused, and each ended like a plain loop.
A later review resumed jobs that evaluate or make a warm-up pass after `join`, and states with structured, empty and transposed arrays. Those held, but `join` failed in a thread
that outlives the main thread, since a thread pool takes no work then. That thread now takes the checksums itself. `test_a_thread_may_join_after_the_main_thread_has_ended` fails without that.

A further review called `aside` and `flush` before the first loop, ran a loop with `until=0`, and joined four times with one state. None was refused.
It found the same bug one loop later. A finished job was run again with a second loop, and changed a weight before that. The first loop had no step left and took no hash, so the change was undone and the run exited with 0.
A worker now hashes a state that it has only loaded or replayed when a loop ends with it (`test_a_change_after_a_loop_that_had_no_step_left_is_an_error_too`, which fails without that).
That costs such a worker one more hash of the whole state there, and one in its next step: 2 s each for 15.8 GB.

**Review.** An independent review saw that test fail on the earlier code. It changed or borrowed the state after a `break`, after a replay up to a loop's end, and among nine workers. No sound program was refused. But if the next loop had no step left either,
the check at its end took the change for a drift, and undid it. That check now compares with the hash from the earlier loop's end, and raises `UsageError` (`test_a_change_between_two_loops_that_have_no_step_left_is_an_error_too`, which fails without that).
A later review read that check for a sound program that it would refuse (a borrowed state, a replay between the loops, a drift before the first loop's end), and found none. It ran no new case.
