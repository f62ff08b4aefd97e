# A directory store deleted more slowly than a large job wrote

Status: fixed.

**How it showed.** At [the real size](../real-size.md), a store with 86 GB stayed between 64 and 80 GB full, although the job needed about 40. Every step waited for room, and took 35 s in place of 6.
When the job was killed and its writes stopped, the next leader deleted 47 GB within 16 s. No step was lost.

**Cause.** Each host puts up to 48 objects at once, and the leader deleted one at a time. A shortage of room also brings a snapshot, which adds to what must be deleted.
A test program on ext4 deleted 48 files of 16 MiB while 16 threads wrote such files, twice each:

| deleting threads | seconds | files written meanwhile |
| --- | --- | --- |
| one | 1.12, 0.95 | 69, 66 |
| sixteen | 0.43, 0.22 | 30, 15 |

**Fix.** A deletion is shared among up to 32 threads. [A store whose deletions are slow all the same](store-that-deletes-slowly.md) is another matter.

**Test.** `many_files_are_deleted_side_by_side_and_one_that_stays_keeps_no_other` in `crates/storage/src/store/directory.rs`.
