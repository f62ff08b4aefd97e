# K23: Steps that a minority committed are committed again after the ledger is restored

**Status:** fixed for a minority of one host ([716](704-716-one-copy.md)). Open for two or more, where no fix keeps the documented recoveries.

**How it showed.** Without a store, three hosts of five are killed. The other two commit steps, and are lost with their disks. The ledger is restored to
the very step at which the three left, and they return. They are a quorum, so the job goes on and commits those steps a second time.

**Cause.** A running leader needs no majority, and a starting one doesn't need every host.

**Why no fix is possible.** Steps are committed at two moments, and at each of them everything that the leader can reach is the same, bit for bit, as in a case from which [the job must go on by itself](../../docs/promises.md#what-each-setting-survives).

| the moment | what looks the same |
| --- | --- |
| The two hosts commit without the three. | Three hosts have gone for good, while the leader and two members run on. |
| The three commit without the two. | A blackout has lost two disks of five, which is fewer than k. |

A rule must wait at one of the two moments, and so breaks that row's promise. This holds for a restore that leaves no trace, such as that of a volume. One that makes a new file could be noticed by
the file's inode, which has not been tried, and would leave this case as it is.

**Attempts.** Both waits were built and run.

- *A majority for every commit.* After an ordinary wave of preemptions the job waits for an operator while the survivors' memory is the only whole
  copy, and the next preemptions then lose it (scenario 43). That needs no restored ledger.
- *A starting leader that hears all of the last hosts,* also with lost copies replaced during its wait. It [closes this bug](l3-l7-l8-minority-and-another-ledger.md), but needs an operator after every blackout
  that costs one disk, and whenever a host is lost with the leader (scenarios 21 and 40).

A job with a store is not affected, and neither is one whose ledger is never restored.

**Test.** `steps_that_two_hosts_of_five_have_committed_are_not_committed_again_from_a_restored_ledger` in `crates/sim/tests/scripts/lone_disk.rs`, which is expected to fail.

**Cost.** None.
