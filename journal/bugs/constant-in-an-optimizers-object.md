# A constant list in an object of an optimizer's state gives another hash after a load

**Status:** open.

**How it showed.** A hand-written optimizer made an object with `betas=BETAS` in an entry of its `state`, and each step also set `entry["betas"] = BETAS`, where `BETAS` is a list that never changes.
A worker that had loaded the state reached the right weights, but another state than one that had not. So their hashes differ, and neither can replay the other's log. A tuple or a copy of the list avoids it.

**Cause.** An entry with objects [records which places share a container](common-optimizers-are-refused.md), and that record is hashed. A load gives the object a copy of the constant, so the next step ties nothing on that worker.
The record was kept, since without it an optimizer that changes such a list ends with a wrong model and no error.

**Test.** `test_a_step_may_store_a_constant_list_that_an_object_in_the_entry_has_too` in `tests/test_torch_optimizer_objects.py`, which is expected to fail.

**Attempts.** Containers that the step's code could reach at `join` were left out of the record. That mended the test. But an optimizer that makes its lists in `__init__`, and later shares each between an entry and its object,
then got wrong weights after a load. What is left to try is a load that puts the program's own container back, as for [other shared containers](shared-dicts-and-lists.md).
