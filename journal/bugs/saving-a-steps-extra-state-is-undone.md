# Saving a step's change to a module's extra state lost steps, and was undone

Status: open.

- **Found by** an independent review of that change, and by a comparison of some 60 loops with plain PyTorch.
- **The attempt.** To lift the refusals of [3301](3301-cover-stays-in-the-programs-table.md) and [3306](3306-element-of-extra-state-is-refused.md), each step sent the changed values, and a replay or an abort called `set_extra_state`. The job recorded which objects the loop replaces and which it writes into.

| how it showed | cause | today |
| --- | --- | --- |
| No worker could load a snapshot with a transposed tensor from `on_apply` (4121). | The load refilled the first array, and so dropped the strides. | It loads. |
| A job of 0.2.0 with a constant slice was "another model" (4122). | The state held copies, with other strides. | It resumes. |
| `on_apply` was refused for reading a dict (4129). | The program's dict was handed to DiLoCo's outer copy. | It runs. |
| After a tuple had replaced an equal list, no replay matched. | The hash covers more than the digest that decided what was logged. | The loop is refused before that step is committed. |
| NaN from a skipped step was committed. | Only buffers had a rule for that. | Likewise. |
| One kill refused all survivors, over a counter. | They had taken unequal numbers of local steps. | Likewise. |
| Steps read wrong values from a tuple, a deep container, a reordered `OrderedDict`, or an object with two places. | Nothing protected these from `set_extra_state`. | Likewise. |

- **Why it was undone.** A repair of the last row passed 59 loops for each of three kinds of `set_extra_state`, but views and ties under DiLoCo stayed wrong. The others need the log to carry all that the hash covers, and the program's `set_extra_state` to restore it. A refusal is less bad than a job that can't be resumed.
- **What stays.** In a module with a compiled block, a load does not replace an object by an equal one (python/instep/torch/_state/references.py). Without that, a write by the program's own name missed the model in silence, which 0.2.0 did right. DiLoCo's guard also compares the order of an `OrderedDict`.
- **Cost.** 3301 and 3306 are open again. Each load of such a module walks its attributes, which under DiLoCo is once in each of the job's steps. The time was not measured.
- **What is left.**
  - In any other module, a load does part the model from the program's name, as in 0.2.0. Keeping the objects there would change the hashes of 0.2.0's steps, so it needs a rule for new jobs only. Two cases of `test_a_dict_may_also_be_a_part_of_the_jobs_extra_state` are expected to fail.
  - 0.2.0 loaded a copy of a module with a compiled block, and saved that copy's stale values. A load now gives them to the module itself (4126).
- **Test.** Scenarios 4121, 4122, 4126 and 4129 in tests/attacks, and tests/test_torch_extra_state.py.
