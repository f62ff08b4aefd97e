# An evicted host stayed in the job, if one of its workers was still starting

**Status:** fixed.

**How it showed.** An independent tester of the operator's tools found it, with no fault. One of a host's workers was importing its libraries, or was being restarted, when `instep evict HOST` was given.
The command succeeded. That worker then joined, and the host was still a member 40 s later.

**Cause.** The leader turned a host's name into the workers that had attached by then, and neither the ledger nor the host learned that the whole host was meant.

**Fix.** The ledger's list of evictions can name all workers of one run of a host (`WorkerId::all_on`). No such worker is admitted, and the host ends the loop of each, as after a notice.
A host that is started again has another id, and may join.

**Test.** `test_an_evicted_host_leaves_although_one_of_its_workers_was_still_starting` in `tests/test_operations.py`.

**Cost.** An evicted `instep run --attach` must be started again before it serves members. An evicted host takes one more of the ledger's 2,048 places. The ledger's format is the same.
