# A constant list in an object of an optimizer's state gives another hash after a load

Status: fixed. Storing a container from outside the state is refused, and works once it is in `extra_state` (`tests/test_torch_optimizer_objects.py`).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** A hand-written optimizer made an object with `betas=BETAS` in an entry of its `state`, and each step also set `entry["betas"] = BETAS`, where `BETAS` is a list that never changes.
A worker that had loaded the state reached the right weights, but another state than one that had not. So their hashes differ, and neither can replay the other's log. A tuple or a copy of the list avoids it.
Who found it was not recorded.

**Cause.** An entry with objects [records which places share a container](common-optimizers-are-refused.md), and that record is hashed. A load gives the object a copy of the constant, so the next step ties nothing on that worker.
The record was kept, since without it an optimizer that changes such a list ends with a wrong model and no error.

**Test.** `test_a_step_may_store_a_constant_list_that_an_object_in_the_entry_has_too` in `tests/test_torch_optimizer_objects.py`, which is expected to fail.

**Attempts.** Containers that the step's code could reach at `join` were left out of the record. That mended the test. But an optimizer that makes its lists in `__init__`, and later shares each between an entry and its object,
then got wrong weights after a load.

The second attempt recorded the names of the containers that the program had at `join`, and a load put the worker's own container back if it had the same items. That mended the test. But it gave two sound programs wrong values and no error:
- Its references to an optimizer's attributes made them look held by the program, so a tie between two of them was lost. `test_ties_in_an_optimizer_and_in_extra_state_survive_a_load` showed that, and it could be mended.
- An optimizer moved a global list into an object of its entry, and put an equal list in its place. The load tied the two. `test_a_step_may_move_a_global_list_into_an_object` now guards against that.

It also left containers from a cache, or made after `join`, as they were. It was dropped, since this bug shows as differing hashes and those were silent.
