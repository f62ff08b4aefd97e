# A step that a worker was told is given up gets a receipt

Status: limit. It is partly fixed. It remains for a host whose disk has failed or hangs.

**How it showed.** By reading, and then in a script. With a store, workers apply a step with `advance`, and the leader is paused before its commit record lands. A leader on a copy of the ledger gives the step up.
One host hears that, tells its worker, and loses power. The store loses the second leader's fence, and the other hosts that had followed it are away. The first leader wakes and commits the step, although that one host is back.
Who found it was not recorded.

That breaks the promise that a step which is given up has no receipt, ever. No committed step is lost and no state is wrong, since the worker has loaded the state again.

**Cause.** A host tells a worker of a *refused* step only once it has synced the fence (`host/refusals.rs`), so that it can stop the first leader later. `Host::give_up_steps` told of a *given-up* step at once.

**Fix.** That notice now waits for the sync too, and the worker's later messages wait behind it (`host/held_messages.rs`). The worker is given no state, step or attempt meanwhile.

**What is left.** The wait ends when the write fails or the disk counts as hung, since with a store a host must be able to work without its disk. If such a host then loses power, it knows no more
than one that is away, which is [L11](l11-refused-step-and-a-lost-fence.md).

**Attempts.** Waiting for the disk was built and run: the notice was held until the fence was synced, however long that took. The worker in the script below was then never told.
But two members that were paused across an ordinary takeover, and whose disks were full when they woke, were still out of the job after the script's 60 s, and nothing but a repair of the disks would have ended that wait.
That needs only one ledger and a sound store, and it breaks the promise that with a store no step waits for a host's disk. `workers_whose_step_is_given_up_rejoin_although_their_disks_have_failed` fails with that rule.

Waiting until another host has synced the fence would change nothing, so it was not built. A probe in the failing script showed that another host has done so before this one even hears of the fence.
That host is away when the first leader commits the step, and waiting for every absent host is the attempt that failed for L11.

**Test.** `nor_does_it_if_the_disk_is_slow_to_take_the_fence_and_the_power_fails_then` in `crates/sim/tests/scripts/refusals.rs` fails without the fix.
In `nor_does_it_if_that_workers_host_loses_power_at_once` the disk hangs. That one shows that the worker is told all the same, and is still expected to fail.

**Cost.** A worker whose steps are given up begins to reload, or hears that it may leave, one synced write later. If the disk hangs just then, that takes 5 to 8 s, or up to 16 s behind an earlier record that is slow.
