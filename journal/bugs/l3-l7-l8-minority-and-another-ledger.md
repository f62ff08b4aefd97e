# L3, L7, L8: Without a store, a restored or copied ledger lets steps be committed twice

**Status:** open. Two fixes were built and run, and each does more harm than the bug.

**How it showed.** Each case needs a job without a store, and an operator who restores or copies the ledger.

- L3. Of three hosts, one is dropped, and the others commit steps. The ledger is restored, one of those two returns with an old disk, and the other is away.
- L7. A leader is suspended and its clock stands still. A successor commits steps with three hosts of five. etcd is restored, and the first leader wakes and goes on with the other two.
- L8. A leader runs on with two hosts of five, while one on a copy of the ledger takes over the other three.

**Cause.** A starting leader needs only a quorum of the last hosts, and a running one needs only two. So the two sides need not meet, and each sees just what it would after ordinary preemptions.

**Fix.** None. Both rules were put into the coordinator, and the scripts were run with them.

| rule | closes | what it does to a job whose ledger is never touched |
| --- | --- | --- |
| A starting leader hears all of the last hosts | L3, L7, L8 and [K23](k23-minority-and-a-restored-ledger.md) | One host is lost with the leader. The job waits for an operator and replaces no copy, so two more preemptions, 10 s apart, **lose every step**. |
| Each commit needs a majority of the last hosts | L7, L8 and K23 | Three hosts of five are preempted and replaced. The job commits nothing more until an operator comes. In scenario 43, an independent review lost the job that way. |

The first harm needs no mistake by anybody, and the bug needs one. So the rules were taken out again. A job with a store is not affected.

**Test.** In `crates/sim/tests/scripts/limits.rs`, these are expected to fail: `a_dropped_host_and_one_with_an_old_disk_do_not_commit_steps_again`,
`a_leader_whose_clock_stood_still_does_not_commit_its_successors_steps_again` and `two_ledgers_on_two_sides_of_a_partition_do_not_both_commit_steps`.
`a_spot_fleet_loses_nothing_when_a_host_dies_with_the_leader` fails with the first rule, and `a_spot_fleet_loses_nothing_when_most_hosts_are_preempted_at_once` with the second.

**Cost.** None.

**Review.** An independent review ran the first rule again, now that hosts save reserves. It still closes all four cases, and still loses every step of that spot fleet. That harm comes from replacing no copy during the wait.
So one fix is left to try: the first rule, with a waiting leader that has arriving hosts copy the pieces. It would need an operator after any blackout that costs one disk, from which docs/promises.md says that the job goes on by itself.

**One more case.** In `pieces_of_steps_that_only_the_ledger_has_given_up_still_outweigh_old_disks`, let host 0 answer the starting leader and be killed before the two restored disks come. The leader forgets that host's pieces,
and begins a term without the steps, as if the host had never come. An independent review found that, and has not tried a fix. Four other orders of those events kept the steps.
