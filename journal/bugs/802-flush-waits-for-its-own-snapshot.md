# 802: A flush waited for a snapshot that waited for the flush

Status: fixed.

**How it showed.** The store lost its snapshot while two workers were in `flush`. One had drifted, or both had an element borrowed. The job stood still until their
`timeout`, although the hosts' disks had everything. An independent review of `17b4704` found it.

**Cause.** The commit waited for a new snapshot, and that waited for the members to load the state again. A worker in `flush` loads nothing until the commit.

**Fix.** A `flush` returns `False` at once if the worker must load the state again, and the wait at the end of a loop gives way to that load. Receipts that are still
owed come later.

It also returns `False`, and keeps its state, if the commit waits for a snapshot that it can't give: nothing proves the state, or the loop has it borrowed. The next
snapshot is then taken right after the next `apply`. If no worker at all has the result's hash during a flush, they are not called drifted the first time, since
theirs may be the only copies and the loops may put them right.

`close` still waits for its commit until `timeout`, since its loop will not come back. A sound state can be
[proved even if the other members are lost](703-711-snapshot-after-a-break.md). With a changed one, only the saved data's return or an operator can help.

**Test.** `members_that_must_load_the_state_again_do_not_stay_in_a_flush_that_waits_for_their_snapshot` in `crates/sim/tests/scripts/result_hashes.rs`, which fails
without the fix. Two tests in `crates/protocol/src/worker/tests/advance.rs`, have the other cases. Scenario 802 passes.

**Cost.** `flush` can return `False` although no step was given up. There is one new message.

**Review.** An independent review lost the snapshot in the simulator while one to four members were in `flush`, in `aside`, at the end of a loop or stopped, with and
without a drift, and with and without the loss of the other members' hashes. The store was repaired each time.
