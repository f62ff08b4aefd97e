# A step that is due to be kept is missed

Status: open.

**Found by** the simulator, in 138 of 39,000 seeds. It was known as KP2.

**How it showed.** `--keep-every` promises exactly every Nth step. If all hosts with one unsaved slice of such a step were lost, or silent for 5 s, the job went on without it.

**Cause.** Later steps were agreed while the snapshot was being written, so the hosts' memory had the only copy of that state. That was [chosen for speed](../kept-steps.md).

**Fix.** The next step is agreed only once a commit record names the snapshot, as it always was in a fleet without a store. Until then any worker can copy the state again. The code that held slices, wrote them again and gave steps up is deleted.
Records still have the list of missed steps, for jobs of 0.2.0 and for steps that an operator gives up with a store.
A leader that is started with another `--keep-every` also honours the saved policy until its own is in a record. Before, such a takeover could leave a step neither kept nor missed.

**Test.** `crates/sim/tests/scripts/owed_steps.rs` and tests/test_kept_steps.py. The simulator's oracle no longer excuses any missed step.

**Cost.** Each kept step delays the job by the time of one snapshot, less that of one step.

## Going on while the log can rebuild the step
This was worked out on paper, and is not built. Each form gives up either a kept step or the rule that no healthy survivor reloads, so the simulator's oracle would have to be loosened for it.

Once step N+1 is applied, no worker has the state after N. If the snapshot of N then fails, some worker must load the older snapshot, replay the log to N, and stop there. A new leader is such a failure, since it doesn't know the slices.

| design | a takeover, or the loss of a slice's holders, during the snapshot | what is left unsolved |
| --- | --- | --- |
| The log commits later steps, and one worker rebuilds N. | One worker reloads: a learner if there is one, or else a member. | No later snapshot may be committed until then. So N is missed if the store also loses part of that log, or if the replay fails. If the loops have ended by `break` or `instep stop`, nobody can replay, and the job loses either N or its last snapshot. |
| Nothing after N is committed, and a failure gives the later steps up. | Every worker reloads, and up to a window of steps is computed again. | The window holds six large steps, so little is gained at the real size. N is missed if the store has lost the log too. |
| Every member's host copies the whole state, and nothing after N is committed. | Nothing, if the new leader can order the slices from the hosts' memory, as 0.2.0 could. | The same window, but not under `--save-every`, where results take no room. Each host copies the whole state, and joiners wait. No promise changes. |

The last is the one to build. For the first, mark step N+1 in its entry, as unlogged steps are marked: a changed `--keep-every` otherwise looks like a step that is owed.
