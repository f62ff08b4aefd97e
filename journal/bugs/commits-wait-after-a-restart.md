# After a restart on sound disks, commits waited for a whole new snapshot

Status: fixed.

**How it showed.** After `kill -9` of a job without a store, `status` said that "part of the log has no reachable copy", although the
workers had just loaded all of it. Nothing was committed until a new snapshot was saved. With 15.8 GB of state that took over a minute.
An independent review of `17b4704` found it.

**Cause.** A commit record names the process that synced each piece, and a restarted host is a new process. Its disk may have come back old or
damaged, so its earlier copies never counted.

**Fix.** A host verifies every piece as it opens its disk. It now compares those with the newest commit record, and says in its heartbeats
whether it has every needed piece for which the record names its disk (`host/earlier_copies.rs`). If so, its copies count towards the one
that a commit needs, and in `status`. If one piece is missing, none counts, as before. The snapshot that replaces them is still taken, but
behind the steps.

**Test.** `crates/sim/tests/scripts/restarts.rs`. Its first script holds the new snapshot back, and fails without the fix. The second takes one piece
from a disk. [The benchmark of the real size](../../journal/runs/performance.md#the-real-size-on-one-machine) times the restart.

**Cost.** A field in the heartbeat. A restarted host keeps the keys that it found until their pieces are deleted, and goes through the needed
pieces once for each commit record meanwhile: about 1,000 slices and 1,200 shards a step at the real size.

**Review.** An independent review restarted a host a second time, on an older disk, after its copies had been counted. They stopped counting, and no step was lost with a further disk
(`no_copy_counts_on_a_disk_that_is_old_at_the_second_restart`).
