# Without a store, hosts that were lost after the loop took the model along

Status: fixed. See the last fix, at the end.

**How it showed.** An independent tester of the core let six hosts finish their loop and evaluate for 40 s inside `with`, and destroyed five of them, 6 s apart.
`instep status` said "waiting for nothing", the last host exited with 0, and `instep export` found slices missing.

**Cause.** A finished job replaced no lost copy, since its hosts were expected to exit at once, and its members' state may no longer be the job's.

**The first fix.** While such a job has members, the hosts copy what is lacking from each other (`Snapshots::repair_after_finish`). No worker is asked. The repair begins after a second, so that
an ordinary end copies nothing. If hosts have left in good order, it needs `--copies` hosts that stay: otherwise the new record would name fewer disks than the old one.

**A failed attempt.** At first this repair counted as a snapshot that members wait for. The leader then removed all members, which ended the repairs.

**A regression.** The first version also replaced the copies of hosts that had left in good order. An independent tester of the store let the programs end 2 s apart. The snapshot and the witnesses shrank to the last `--copies` hosts,
and a later run without one of them waited for `instep recover`. Those copies now count, so only a real loss starts a repair. `test_a_job_whose_programs_have_ended_seconds_apart_is_resumed_without_its_last_host` fails without that.

**Test.** `tests/test_evaluation.py`, with hosts that are killed and hosts that fall silent.

**What that left.** A lost copy was not replaced once hosts had left in good order and fewer than `--copies` stayed, and the copies of those that had left were never replaced.
An attempt without that condition passed the test. But the two hosts that stayed became the only witnesses, and a later run on three of the four disks then waited for `instep recover`. With the condition it went on by itself.

**Review.** An independent tester tried this on `31042c7f`, on real processes. The export succeeded after mixed losses, restarts and orderly exits, in three runs of three. But the fix had a cost in plain use on that commit. If the programs of a sound job exited 2 s apart,
each exit started a repair, and only the last `--copies` hosts remained witnesses. Under a new leader, a later run without one of the last two, or two of the last three, then waited for `instep recover --accept-data-loss`, in three runs of three, and in two of six with random gaps.
No step was lost. `d8fc1151` resumed by itself in three runs of three, and so did this commit if the programs exited together.

**The last fix.** On `759261fb`, five of six hosts exited with 0 and were released, and the sixth lacked the model. An orderly exit was taken to mean that the disk stays, which nothing told the operator.
The [copy handover](../last-copies.md) now replaces that repair. A host stays until each host that stays, up to `--copies`, has a copy of its parts, and the last ones say "keep this disk". Lost copies are replaced too, also after a `break` or a stop.
The new record only adds replicas, and the departing host is still one of its witnesses, so the regression above has not come back.
`test_hosts_that_exit_one_after_another_leave_the_model_with_the_last` is new, and the test that was expected to fail passes.

**Limit.** A slice whose copies are all lost without warning, within a second and the time of one copy, is gone.
