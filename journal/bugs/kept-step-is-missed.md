# A step that is due to be kept is missed

Status: fixed.

**Found by** the simulator, in 138 of 39,000 seeds. It was known as KP2.

**How it showed.** `--keep-every` promises exactly every Nth step. If all hosts with one unsaved slice of such a step were lost, or silent for 5 s, the job went on without it.

**Cause.** Later steps were agreed while the snapshot was being written, so the hosts' memory had the only copy of that state. That was [chosen for speed](../kept-steps.md).

**Fix.** The next step is agreed only once a commit record names the snapshot, as it always was in a fleet without a store. Until then any worker can copy the state again. The code that held slices, wrote them again and gave steps up is deleted.
Records still have the list of missed steps, for jobs of 0.2.0 and for steps that an operator gives up with a store.
A leader that is started with another `--keep-every` also honours the saved policy until its own is in a record. Before, such a takeover could leave a step neither kept nor missed.

**Test.** `crates/sim/tests/scripts/owed_steps.rs` and tests/test_kept_steps.py. The simulator's oracle no longer excuses any missed step.

**Cost.** Each kept step delayed the job by the time of one snapshot, less that of one step. [Steps now go on](../overtaking-a-kept-step.md) once every member's host has a whole copy of the state in its memory.
