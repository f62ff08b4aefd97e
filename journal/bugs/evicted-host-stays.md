# An evicted host stayed in the job, if one of its workers was still starting

Status: fixed.

**How it showed.** An independent tester of the operator's tools found it, with no fault. One of a host's workers was importing its libraries, or was being restarted, when `instep evict HOST` was given.
The command succeeded. That worker then joined, and the host was still a member 40 s later.

**Cause.** The leader turned a host's name into the workers that had attached by then, and neither the ledger nor the host learned that the whole host was meant.

**Fix.** The ledger's list of evictions can name all workers of one run of a host (`WorkerId::all_on`). No such worker is admitted, and the host ends the loop of each, as after a notice.
A host that is started again has another id, and may join.

**Test.** `test_an_evicted_host_leaves_although_one_of_its_workers_was_still_starting` in `tests/test_operations.py`.

**Cost.** An evicted `instep run --attach` must be started again before it serves members. An evicted host takes one more of the ledger's 2,048 places. The ledger's format is the same.

**Review.** An independent tester of the core evicted, on `7f509a9f`, a host with no attached worker, a paused host, a host that had just restarted, and one of a job that had not begun. It also killed the leader and deleted the ledger after the command.
The host left each time, and could join when it was started again. The tester found two faults of eviction on that commit, in code that this fix had not changed:
- If the last members were evicted together, they saved no last snapshot, as members with a notice do. Without a store, nothing was handed to the new hosts that were still starting, and every step went with the evicted hosts' disks, in 4 runs of 4.
- A member that had drifted in the last step, and was evicted before anybody else had hashed that step, ended as `"finished"` with its wrong state, in 7 runs of 7. The job's state was right.
