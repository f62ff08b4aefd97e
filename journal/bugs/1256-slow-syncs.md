# Slow syncs never save a snapshot

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** A job of 64 MB on a disk that syncs 5 MB/s never took its first step.

**Cause.** A write that showed no progress for 5 s counted as a hung disk, and every further try had the same limit.

**Fix.** From the second longer silence that ends, the limit becomes twice that silence, and at most four times what it was (`transfer/patience.rs`). The same holds for the log, for commit records and for the agent's queue of writes. Smaller batches were considered, and not built: on a disk with a high fixed cost for each sync, they would lower the rate.

**Cost.** A disk that has just been slow twice, and then hangs, is noticed later. The raised limit lapses after twenty times its length.

**Test.** Scenario 1256 in tests/attacks.
