# A step's change to extra state was lost in tuples, at depth, and under a second name

- **Found by** a reading of the fix for [3301](3301-cover-stays-in-the-programs-table.md). A comparison of some 60 loops with plain PyTorch confirmed it.
- **How it showed.** Under DiLoCo or with a compiled block, a step read other values than it does without instep, with no error. That took an abort, an evaluation or a restart, and often only the job's trial of `set_extra_state`.

| the extra state had | cause | fix |
| --- | --- | --- |
| a tensor or list in a tuple | The walk over the module skipped tuples. So the job wrote into the program's table, or replaced a tensor for which the loop had its own name. | It enters them, and makes a tuple anew where it must change an item. |
| one over four levels deep | The walk ended there. | Containers inside containers don't count. |
| a tensor that the loop moves into a new container | All in a replaced container counted as replaced. | The job records each part. |
| an `OrderedDict` that is only reordered | Its digest had no order. | It has. A plain dict's order is no part of any state. |
| one object in two places, which the loop also replaces | A snapshot, the protective copies or `set_extra_state` made two of it. With tensors, a replay then drifted. | A step records these ties, and they are made again after each `set_extra_state`. |

- **A refusal that went with it.** With a `set_extra_state` that copies nothing, a DiLoCo worker's two models shared the objects, so a write in `job.evaluation()` changed the job's. Each now gets copies of what the loop changes.
- **What went wrong on the way.** Protective copies that kept the module's ties refused `best = last` with a `set_extra_state` that copies in place, since it could no longer give the two different values.
- **Cost.** Only modules with extra state pay. The walk reads their nested containers in full. A state with ties has the entry `extra_state_ties`. A step that reorders an `OrderedDict` is refused if `set_extra_state` ignores the order. The time was not measured.
- **What is left.** These matter only if the loop replaces an object and later writes into it.
  - Under DiLoCo, a view of it becomes a copy. So does a second place, if `set_extra_state` copies each by itself. `test_diloco_keeps_the_ties_of_a_replaced_object` is expected to fail.
  - By reading, a name for it outside the extra state goes stale, and a step that only ties two equal containers is not saved. Nor is an object protected that lies more than four attributes from the module. These have no test.
- **Test.** tests/test_torch_extra_state_shapes.py.
