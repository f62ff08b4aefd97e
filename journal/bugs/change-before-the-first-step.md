# A change between `join` and the first step was undone

**Status:** partly fixed. In a job that already has steps, a change to only a few elements of a large array is still undone, with no more than a line about a drift.

**How it showed.** Every worker loaded pretrained weights into the state after `join`, and before its loop. The job logged that
their states had drifted, loaded the first state again, trained from that, and exited with 0.

**Cause.** A worker that has only loaded its state takes its first hash when it is offered a step. So it never saw its own state
change, and the difference from the snapshot's hash looked like a drift.

**Fix.** As `join` returns, the worker notes the state's plain values and a checksum of each array (`_samples.py`). Its first loop
compares them, and raises the error for a changed state. If the state is that of a later step than 0, the checksums cover only up to 128
elements of each array, and the PyTorch adapter relies on its own samples.

**Test.** `tests/test_change_after_join.py`, which fails without the fix. The change to one element in a resumed job is expected to fail.

**Cost.** A worker that loads the state of step 0 reads it twice more. By arithmetic, at 2 GB/s that is 16 s for 15.8 GB. Doing so in every
join would close the rest, and would keep each replacement out for that long.
