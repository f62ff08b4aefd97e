# 202, 203: Each copied object opened the old store anew

Status: fixed.

**How it showed.** Moving a job out of a bucket deposed one leader after another (202). Moving it out of a share that hung used up
the coordinator's threads, and its ledger stopped (203). An independent review of `17b4704` found it.

**Cause.** Every copy built a client of its own for the old store. For a bucket that reads the system's certificates, on the
thread that carries the leader's pulse. For a directory it brings a new limit on threads.

**Fix.** The source is opened once, on another thread, and kept.

**Test.** `the_source_of_many_copies_is_opened_once` in `crates/storage/tests/storage/store.rs`, which fails without the fix.
Scenarios 202 and 203 pass.

**Cost.** None.

**Review.** An independent review moved a running job of two hosts from a bucket to a directory and back to a bucket, twice. Each move took one term,
and the job went on. It tried no source that hangs.
