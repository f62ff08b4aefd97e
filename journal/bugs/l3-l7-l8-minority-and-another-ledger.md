# L3, L7, L8: Without a store, a restored or copied ledger lets steps be committed twice

Status: limit. It is open. No fix keeps the documented recoveries. Three were built and run. The last paragraph has a narrower case, which is fixed.

**How it showed.** Each case needs a job without a store, and an operator who restores or copies the ledger. A job with a store is not affected.
An independent review of `17b4704` took this from the documented limits of the promises, and counted it as a bug.

| | what happens | what looks the same to each leader, and [must go on by itself](../../docs/promises.md#what-each-setting-survives) |
| --- | --- | --- |
| L3 | Of three hosts, one is dropped, and the others commit steps. The ledger is restored, one of those two returns with an old disk, and the other is away. | One host of three is lost. Then: a blackout loses one disk of three. |
| L7 | A leader is suspended and its clock stands still. A successor commits steps with three hosts of five. etcd is restored, and the first leader wakes and goes on with the other two. | The leader is lost with two hosts of five. Then: three hosts of five go while the leader runs on. |
| L8 | A leader runs on with two hosts of five, while one on a copy of the ledger takes over the other three. | The same two cases, side by side. |

**Cause.** A starting leader needs only a quorum of the last hosts, and a running one needs only two. So the two sides need not meet.

**Why no fix is possible.** In each row one of two leaders must wait. It would then also wait in its case of the last column, in which all that it can reach is the same, bit for bit, and the absent hosts never return.
As for [K23](k23-minority-and-a-restored-ledger.md), that holds also for a restore or a copy that makes a new file, since moving a sound ledger does too. That file has the attempt.

**Attempts.**

| rule | closes | what it does to a job whose ledger is never touched |
| --- | --- | --- |
| Each commit needs a majority of the last hosts | L7, L8 and K23 | Three hosts of five are preempted and replaced. The job commits nothing more until an operator comes. In scenario 43, an independent review lost the job that way. |
| A starting leader hears all of the last hosts | all four | One host is lost with the leader. The job waits for an operator and replaces no copy, so two more preemptions, 10 s apart, **lose every step**. |
| The same, and hosts that have promised copy the needed pieces from each other during the wait | all four | That job loses no step, even when every disk is replaced in turn. But it commits nothing until an operator runs `instep recover --accept-data-loss`. |

With the third rule, the scripts of K23, L3 and L8 found no second history, and in that of L7 the successor never began. It broke two promises: that the job goes on after a blackout which loses fewer than k disks,
and that it goes on when the leader is lost with fewer than half of the hosts. So a standby would take over in vain whenever a host is preempted during the takeover.

| run with the third rule | what failed |
| --- | --- |
| the 15 nearest scenarios | 21 and 40, in which a blackout costs one disk. 43, 704 and 716 passed. |
| 587 scripts | 21, beside those four. Some can no longer set up their second history. Others are sound jobs that wait, such as `a_blackout_that_loses_fewer_than_k_disks_is_survived_however_few_hosts_are_members`. |
| 1,000 everyday seeds | 4 hung, each waiting for one more of the last hosts. |

**Test.** In `crates/sim/tests/scripts/limits.rs`, these are expected to fail: `a_dropped_host_and_one_with_an_old_disk_do_not_commit_steps_again`,
`a_leader_whose_clock_stood_still_does_not_commit_its_successors_steps_again` and `two_ledgers_on_two_sides_of_a_partition_do_not_both_commit_steps`.
`a_spot_fleet_loses_nothing_when_most_hosts_are_preempted_at_once` fails with the first rule, and `a_spot_fleet_loses_nothing_when_a_host_dies_with_the_leader` with the other two.

**Cost.** None.

**One more case** is fixed. A host with pieces of steps that the ledger had given up answered the starting leader, and left before two restored disks came. The leader forgot those pieces, and began a term without the steps.
It now remembers them for as long as it waits (`note_given_up_pieces`). `those_pieces_count_although_their_host_has_left_before_the_old_disks_come` in `crates/sim/tests/scripts/open_waits.rs` fails without that.
If the leader too is replaced before those disks come, its successor has seen nothing of that host, which is L3.
