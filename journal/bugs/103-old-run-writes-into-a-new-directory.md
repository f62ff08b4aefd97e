# 103: A forgotten run wrote into the next run's directory

Status: fixed.

**How it showed.** After `rm -rf run` or `mv run run.old` beside a run that was still going, the old run wrote its commit records
or its log into the directory of a new run. An export gave the wrong model, and neither job could be resumed.
An independent review of `17b4704` found it.

**Cause.** The lock was on a handle of the directory, but files were opened, renamed and deleted by path.

**Fix.** `LockedDir` does all of that relative to the locked handle, for a host's disk and for the embedded ledger. A run whose
directory was renamed goes on there. One whose directory was deleted has a failed disk for good.

**Test.** The first two tests of `crates/storage/tests/storage/ownership.rs`, which fail without the fix. Scenario 103 passes.

**Cost.** A host whose directory is deleted and created again must be restarted before it saves anything.

**Review.** An independent review read `LockedDir` and its uses in a host's disk, and found nothing there that is still written by path.
