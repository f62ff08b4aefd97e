# A survivor's drift becomes the job's state if the others die before they apply that step

Status: fixed.

**How it showed.** The job `large_drift` of the check of the promises, on `e7223cc` with seed 20270111. One member of three flipped a bit in step 361. The other two were killed
0.1 s later, and on a busy machine had not yet applied that step. The survivor went on alone, its state went into the snapshots, and the others loaded it when they returned.
Workers ended as `"finished"` with it, and `instep export` wrote it. That breaks B5, B17, D1, D16, D18, D21 and D52. It happens on `be907a1` too.

**Cause.** The fix of [702](702-lone-member-is-believed.md) made a lone survivor replay a step only after a dispute, which takes a second hash of that step's result. Here there was none.

**Fix.** If a step had several members, one hash from a worker that computed it settles nothing: it is not saved, and no step or snapshot rests on it. A second hash, also a joiner's, ends that.
If the next step or a snapshot would otherwise go ahead, the result is treated as disputed, and the survivor replays it. Waiting until then lets the next step find a change by the loop, which a reload would drop.

The survivor's host first reads the snapshot and the whole log, since damage that nobody has noticed would make the reload destroy the only copy (scenario 42). The check is impossible if a
piece is lost or has no reachable copy, or if no byte arrives for 30 s while the store answers. An outage of the store is waited out.

A removed member used to drop its state in any dispute that left one veteran. That made a member reload after a mere pause. It is now judged by the veteran's replay, as spares are.

**When no replay is possible.** Without a store, a survivor's disk often lacks a piece. Take two jobs whose other hosts have vanished. In one the survivor is sound and they never return, so it must be believed, or every step
is lost. In the other it has drifted and they return later. Until then the two look the same, so no rule serves both. The same holds for damaged data in a store.
At first the survivor was believed, with a warning. These ways out were considered:

| rule | why it does not serve |
| --- | --- |
| Wait for the absent hosts or for `instep recover`. | This was built and run once. Both cases of scenario 42 in which five of six hosts are lost then stood still, with a sound survivor and a new host. Scenario 43 passed. The rule trades this wrong model for a wait in every such job, so it was rejected at first. It is now the rule: see below. |
| Apply the step a second time. | `apply` overwrites the state before the step, and the missing piece is what would rebuild it. Nobody knows beforehand which member will be left, so all would have to copy the whole state in every step, which doubles its memory. This was not built. |
| Let members apply the step one after another. | Some member is the first, and it may be the one that is left. |
| Go on, and compare when the hosts return. | By then steps were confirmed on the wrong state. |
| Keep every piece on every disk. | This works, and `--copies` set to the number of hosts does it (`a_drift_is_healed_without_any_other_host_of_the_step_if_every_disk_has_a_copy`). Every host then writes every step. A store does the same with one copy. |

**The operator decides.** A wait costs time and says what ends it, while a wrong model is silent. So the survivor's hash proves only a reserve, and the job waits for the saved data, for a second hash or for `instep recover --accept-data-loss`,
which says that the state is unverified and loses no step. The survivor's host keeps trying to read, so a store whose reads only stall needs no operator. The workers' `timeout` doesn't run meanwhile.
A reserve may now be in a store too, or a damaged store and a notice to the survivor would lose the job during that wait. The ledger [keeps the acceptance](../keeping-the-only-copy.md) for later leaders.
This replaced [the wait for hosts that restart](survivor-believed-although-the-hosts-return.md), with its timer and its guess at which disks were about to return.

Taking a finished trial read as proof of the saved data, even while the store or the other disks lack a piece, was tried and undone. A survivor that had left its loop was then told to replay, could not, and saved nothing.
It [now counts](../keeping-the-only-copy.md) in a job with a store, for a survivor that stays in its loop.
Where this page says "believed" below, read "its hash proves a reserve".

**A survivor whose host leaves.** Without a store, the pieces on the survivor's own host used to count as missing once that host said goodbye or was killed. So a notice or a kill during the [wait for a slow replacement](healthy-lone-survivor-reloads.md)
had the survivor believed, and its drifted hash saved. Below `--min-workers` a sound survivor with a notice stayed, but its snapshot was not copied, so the steps went with its disk.
Now a survivor is believed only while its host is heard and stays. At a notice its own hash proves its snapshot as a reserve, which other hosts copy (`Taking::is_unconfirmed`). A commit record names that snapshot only once a second hash has confirmed it.
If the host goes before the replacement has the state, the job waits for a host with the older data, or for `instep recover`, which goes on from the reserve and loses no step. That wait is the cost: a sound job used to go on by itself.
The scripts are `a_drifted_survivor_is_not_believed_because_its_host_gets_a_notice` and the four after it.

**A member that returns in time.** That argument does not cover a paused member that wakes before anything is committed. Its host used to become the second disk for the drifted snapshot.
Now the survivor's hash proves only a reserve while the host of a former member is heard and has not answered, and that host has its workers hash the whole result (`coordinator/returning_members.rs`).
A spare that can replay the step is awaited too. While the disks lack a piece, the hash is not saved and no step is agreed before the new snapshot. If two hashes differ, no dispute is opened, since it would make the survivor drop its state.
Both keep theirs, and a reserve is saved, until a third worker's hash makes a majority, the saved data can be read again, or an operator stops one host and runs `instep recover`.
A sound survivor with a drifted member looks the same as the reverse, so it waits too. The hashes that differ go into the ledger (`Record::contest`), so they outlast the leader and both hosts.
The entry for a dispute can't serve, since hosts act on it. Nobody is awaited once a second worker has the survivor's hash, and neither is a worker in a `flush`, whose loop may have borrowed the state.

**Test.** `tests/test_unwitnessed_drift.py`, and `crates/sim/tests/scripts/unconfirmed_results.rs` for two to eight members, pauses, takeovers, joiners, the last step, `break` and unreadable data.
Its last seventeen scripts are of members that return, and of a spare.

**Cost.** Nothing while two of a step's members remain, or if the others have reported their hashes, as those with a notice do. Otherwise [a wait for another worker's hash](healthy-lone-survivor-reloads.md) and one more read of the log, and if nobody confirms the result, one restore and the next step's
computation. A spare with a large state that `--min-workers` needs just then, and whose hash differs, waits 10 s for a saved hash, and reloads.
A survivor that has left by `break` can't replay, so an unconfirmed step gets no snapshot. A program whose log can't be replayed now stops at this point, where its survivor used to go on.
A sound survivor's reload [breaks the second sentence of D7](healthy-lone-survivor-reloads.md), and D16 can't hold without it. A former member that hangs delays a believed survivor's commit by 10 s and more, and so does a spare that hangs. Without a store, a takeover in that time waits for the absent hosts, and a disk that fills up costs the snapshot. There are five new messages, a new entry, a heartbeat has one more field, and a retry has a new cause.

**Attempts that failed.** Comparing that spare with the survivor's unsaved hash ended its wait, but a sound spare was then charged with the survivor's drift. That was undone.
Counting a returning member's whole hash among those from before the loop gave the survivor the error for a changed state, so the two kinds are kept apart.

A member's notice was made to end the wait for a replacement, so that the survivor replayed the step within two seconds. In the simulator, with 16 GiB and no store, that healed the drift and the expected failure passed.
But the replay discards the survivor's state and its snapshot. When the replay was held up until the machine and its disk were taken, and the replacement's download was held up too, a sound job lost all its steps.
Without the change, the same job went on from the survivor's snapshot, which had been copied to the replacement's host. A survivor is far more often sound than not, so the change was not kept.
It also did not help if the notice came while the survivor's host was still reading the saved data. Under `--min-workers 2` the survivor left without replaying, and its step got no snapshot.

**Review.** An independent review found three faults in the fix. If the survivor or its host was lost during the read, a snapshot waited for ever and kept any other from being taken, so the job never finished. The read now
outlasts the worker, and the snapshot is given up with the host. The workers' `timeout` ran during the read, and no longer does while bytes arrive. Both have scripts. The third is [a log that is lost during the replay](log-lost-during-a-replay.md).
It also [read the three replaced tests](../readings/unconfirmed.md).
A second review compared 400 simulated jobs without drift, with and without the wait for returning members. It found the two needless waits above, of 10 to 20 s, and no lost step.
It also [read two changed tests](../readings/believed.md). Six jobs on real processes, run by hand, ended with the right state: a paused host returned, with a drift on either side or none, at the last step or before it.
A third review found [three ways in which a new leader missed a contest](contest-missed-by-a-new-leader.md).

**Review of the fix for a host that leaves.** An independent tester of the core ran 110 random jobs of two to six hosts on real processes, on `7f509a9f`. One host applied a step, with or without a drift, and the others were killed or paused.
Before or while they returned, the survivor got a notice, or was killed, paused or evicted, or the leader was killed. No job lost a step or stood still. Five jobs had a wrong state somewhere.
One or two met [a gap in a later fix](survivor-believed-although-the-hosts-return.md), and in one the second host came more than 5 s after the first. In two, [an evicted survivor](evicted-host-stays.md) ended with its own wrong state.
The tester also [read the changed tests](../readings/testers-core.md).
