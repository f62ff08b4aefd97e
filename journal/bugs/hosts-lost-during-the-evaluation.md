# Without a store, hosts that were lost after the loop took the model along

**Status:** fixed.

**How it showed.** An independent tester of the core let six hosts finish their loop and evaluate for 40 s inside `with`, and destroyed five of them, 6 s apart.
`instep status` said "waiting for nothing", the last host exited with 0, and `instep export` found slices missing.

**Cause.** A finished job replaced no lost copy, since its hosts were expected to exit at once, and its members' state may no longer be the job's.

**Fix.** While such a job has members, the hosts copy what is lacking from each other (`Snapshots::repair_after_finish`). No worker is asked. The repair begins after a second, so that
an ordinary end copies nothing. If hosts have left in good order, it needs `--copies` hosts that stay: otherwise the new record would name fewer disks than the old one.

**A failed attempt.** At first this repair counted as a snapshot that members wait for. The leader then removed all members, which ended the repairs.

**Test.** `tests/test_evaluation.py`, with hosts that are killed and hosts that fall silent.

**Cost.** If hosts exit more than a second apart, those that stay may be given further copies of the snapshot, and become its witnesses.

**Limits.** A slice whose copies are all lost within that second and the time of one copy is gone, although the members have a state. A job without members replaces no copy, as before.

**Review.** An independent tester tried this on `31042c7f`, on real processes. The export succeeded after mixed losses, restarts and orderly exits, in three runs of three. But the fix had a cost in plain use on that commit. If the programs of a sound job exited 2 s apart,
each exit started a repair, and only the last `--copies` hosts remained witnesses. Under a new leader, a later run without one of the last two, or two of the last three, then waited for `instep recover --accept-data-loss`, in three runs of three, and in two of six with random gaps.
No step was lost. `d8fc1151` resumed by itself in three runs of three, and so did this commit if the programs exited together.
