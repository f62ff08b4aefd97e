# A snapshot was given up while a worker was still copying it

Status: fixed.

**How it showed.** With 15.8 GB of state on one busy machine, the first snapshot was given up after 10 s and again after 20 s, since "workers
have not copied or hashed the state". The copy took about 35 s. Each try began anew, and kept its 15.8 GB of shared memory.
An independent review of `17b4704` found it.

**Cause.** A worker reported its slices only once it had copied all of them. Until then the leader saw no progress, and the host wrote nothing.

**Fix.** A worker reports the slices that it has copied four times a second. The host saves and frees them meanwhile, and the leader takes each
report for progress. Hashing still shows none, so the leader's wait has half a second more for each GB of state.

**Test.** `a_copy_that_takes_long_is_reported_in_batches_and_a_quick_one_at_once` in `worker/src/chores.rs`, and
`slices_are_saved_batch_by_batch_as_long_as_they_come_in_the_order_asked_for` in `host/saving.rs`, which fails without the fix. No quick
test makes a real copy last 10 s. [The benchmark of the real size](../../journal/runs/performance.md#the-real-size-on-one-machine) does.

**Cost.** A snapshot waits 7.5 s longer for a worker that hangs, at the real size. A copy that takes under a quarter of a second sends no further message.

**Review.** An independent review read how batches are checked, placed and put together, and found nothing. It ran no script of its own.
