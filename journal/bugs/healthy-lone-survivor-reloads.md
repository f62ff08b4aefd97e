# A healthy survivor reloads if the other members are lost before they have hashed a step's result

**Status:** open. It costs time, and never a right answer. It is the price of [the fix for a survivor's drift](drift-that-nobody-else-has-hashed.md).

**How it showed.** D7 says that losing a worker or a host makes no healthy survivor reload. If one of two workers is killed between its vote for a step and its hash of that step's result, the other
now reloads. It prints that its state "is not the job's", although nothing is known against it. An independent review killed one of two workers at random moments, with a store, on a busy machine:

| computation in a step | kills after which the survivor reloaded |
| --- | --- |
| none | 11 of 11 |
| 10 ms | 6 of 11 |
| 100 ms | 3 of 35 |

That is about the share of a step that the commit, `apply` and the hash take. No step is taken while the host reads the snapshot and the log and the worker replays them. In the simulator that took 165 s for a
state of 16 GiB at 100 MiB a second, although a spare had the state. With two members of the step left, nobody reloaded in scripts with up to 32 workers.

A survivor that has left by `break` at that very step can't replay it, so the step gets no snapshot. `instep export --store` then fails until the job is run again, against D52. Without a store, `--dir` can give the older snapshot, with a warning.

The check of the promises on 29b7152 recorded [five such reloads](../../docs/verification.md). In its job `one_disk_of_three` the two other workers reloaded as well, after the survivor's disk was lost.
That is [a bug of its own](returning-members-drop-their-state.md).

**Cause.** A survivor that has drifted and one that has not look the same until somebody computes the result a second time. If the job has no other worker, D16 demands the reload of the first and D7 forbids
that of the second, so no rule keeps both.

**What is left to try.** Where a spare follows the job, its hash could take the place of the reload. Today that happens only if `--min-workers` admits it at once. A spare with a large state replays without hashing, and has no way to
report a hash afterwards. Waiting for a killed worker's replacement would avoid the reload too, but it would stall every such job for the time that a program takes to start. Neither was tried.

**Test.** Two expected failures in `tests/test_unwitnessed_drift.py`. The job `sole_survivor` of the check of the promises shows it too. The campaign *rollbacks* does forbid such a reload, but its job has twelve workers.
