# 341: The array of a `step.buffer` pointed into the next try's memory

Status: fixed.

**How it showed.** A thread that was still adding to the buffer of a refused step changed the sum of the next try. An
array that the loop kept turned into the next step's buffer. An independent review of `17b4704` found it.

**Cause.** Every try placed its tensors from the start of the arena.

**Fix.** The array's base object holds a lease on its range, which every slice and tensor over it keeps alive. Later
tries place their tensors around leased ranges (`crates/worker/src/places.rs`).

**Test.** `tests/test_buffers_and_limits.py::test_a_buffer_of_an_earlier_try_shares_no_memory_with_a_later_one`, which
fails without the fix. Scenario 341 passes.

**Cost.** Memory for what the program still refers to when the next step begins. A loop that keeps all of the last
step's buffers uses twice the shared memory: 10.5 GB a worker for 5.26 GB a step.

**Review.** An independent review kept a buffer through a `memoryview`, a strided view, a tensor and DLPack, and wrote to
those that allowed it in later steps. All 40 steps of one worker had the right results.
