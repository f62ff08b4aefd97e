# As root, a job filled the disk of its directory store

Status: fixed.

**How it showed.** At [the real size](../real-size.md), the store grew to 83.8 GB on a disk with about 85 GB free, and the job saw no shortage. The benchmark's guard stopped it. No step was lost.

**Cause.** For root, the free space included the file system's reserved blocks. That file system reserves 160 GB for another user, so the job believed that it had three times the room.

**Fix.** Reserved blocks never count, as was already so for the hosts' disks. Even where root may use them, they are there to keep the system running.

**Test.** None in `make test`, since it takes a file system of its own. The next run at the real size waited for room, and used 80.9 GB at most.
