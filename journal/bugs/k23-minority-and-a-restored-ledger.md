# K23: Steps that a minority committed are committed again after the ledger is restored

Status: limit. It is fixed for a minority of one host ([716](704-716-one-copy.md)). Open for two or more, where no fix keeps the documented recoveries.

**How it showed.** Without a store, three hosts of five are killed. The other two commit steps, and are lost with their disks. The ledger is restored to
the very step at which the three left, and they return. They are a quorum, so the job goes on and commits those steps a second time.
An independent review of `17b4704` took it from this journal's open findings or the documented limits. Who first found it was not recorded.

**Cause.** A running leader needs no majority, and a starting one doesn't need every host.

**Why no fix is possible.** Steps are committed at two moments, and at each of them everything that the leader can reach is the same, bit for bit, as in a case from which [the job must go on by itself](../../docs/promises.md#what-each-setting-survives).

| the moment | what looks the same |
| --- | --- |
| The two hosts commit without the three. | Three hosts have gone for good, while the leader and two members run on. |
| The three commit without the two. | A blackout has lost two disks of five, which is fewer than k. |

A rule must wait at one of the two moments, and so breaks that row's promise. This holds for a restore that leaves no trace, such as that of a volume. One that makes a new file can't be told from
a ledger that was moved, as the last attempt below shows.

**Attempts.** Both waits were built and run, the second also for a ledger in a new file alone.

- *A majority for every commit.* After an ordinary wave of preemptions the job waits for an operator while the survivors' memory is the only whole
  copy, and the next preemptions then lose it (scenario 43). That needs no restored ledger.
- *A starting leader that hears all of the last hosts,* also with lost copies replaced during its wait. It [closes this bug](l3-l7-l8-minority-and-another-ledger.md), but needs an operator after every blackout
  that costs one disk, and whenever a host is lost with the leader (scenarios 21 and 40).
- *That wait only if the ledger is in a new file.* The sign was measured on ext4, and then given to the leader in the simulator.

  | what is done to the ledger | inode | time of creation |
  | --- | --- | --- |
  | restored by `cp` over the file, or over its directory | the same | the same |
  | restored by `tar x`, or by `rm -r` and `cp -a` | the same, since it was used again | new |
  | restored by renaming a backup | new | new |
  | not restored, and renamed | the same | the same |
  | not restored, and moved to another file system | new | new |

  With the sign, this bug's script waits for the two hosts. Without it, as after `cp`, it has two histories as before. A sound ledger that is moved gives the sign too. When one host of three was lost with the leader and the ledger
  was moved, the job waited for an operator, and two more preemptions, 5 s apart, **lost every step**. Without the rule it lost none and never waited. Replacing copies during the wait would save those steps, and leave the wait.
  No finer sign can help: a current copy and a backup from the moment at which the three left have the same bytes, and the same commands put them in place. The first is [promised to go on](../../docs/promises.md#where-the-job-goes-on),
  and is the very history that L8 looks like. L7 needs etcd, whose files no coordinator sees.

A job with a store is not affected, and neither is one whose ledger is never restored.

**Test.** `steps_that_two_hosts_of_five_have_committed_are_not_committed_again_from_a_restored_ledger` in `crates/sim/tests/scripts/lone_disk.rs`, which is expected to fail.

**Cost.** None.
