# A host said that it had copied a piece although its disk had other bytes for it

Status: fixed.

**How it showed.** An independent review found it by reading, and showed it on a disk writer alone. It was not seen in a whole job.

**Cause.** A copy is not written if the disk has a piece with its key. But a slice that is given to a second writer keeps its key, and the first writer's bytes may differ.
The manifest's hash keeps such bytes from being used, so the job would have had one copy fewer than it counted.

**Fix.** The bytes are compared, and written if they differ.

**Test.** `a_copy_replaces_other_bytes_under_its_key` in `crates/agent/src/disk_writer.rs`, which fails without the fix.

**Cost.** One comparison of bytes that were being read already.

**Review.** An independent review saw the test fail without the fix, and read the change. It did not produce the case in a whole job either.
