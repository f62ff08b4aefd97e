# A load parted a list that an optimizer's entry held in two places

Status: fixed. Any container that an optimizer holds twice stays one (`tests/test_torch_optimizer_objects.py`).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** An independent review found it. A hand-written optimizer kept a list in an entry of its `state`, and the same list inside a tuple or a deque in that entry.
It appended under one name and read under the other. A resumed job ended with other weights than a plain loop, and no error.

**Cause.** There were two. PyTorch's load copies each container, and the code that ties them again did not look inside tuples.
And an entry with a deque, a set or a generator has to be encoded. [The library's record of shared containers](shared-dicts-and-lists.md) leaves such an entry out, and [the adapter's own](common-optimizers-are-refused.md) is kept only for entries with objects.

**Fix.** The ties are restored through tuples. That costs nothing, and the saved state is unchanged.

**Test.** `SharingInATupleWithoutAnObject` in `tests/test_torch_optimizer_objects.py` fails without the fix.

**Left.** An encoded entry's containers are parted from each other and from those of other entries. `SharingInADequeWithoutAnObject` and `SharingADequeBetweenEntries` are expected to fail. Keep such a container in one place.

**Attempt.** Every encoded entry with a shared container was given the adapter's record. That broke two sound optimizers, and was undone.
One appended a constant list to a deque in each step, and got [another hash after a load](constant-in-an-optimizers-object.md). `test_a_step_may_append_a_constant_list_to_a_deque` now guards against that.
The other shared a generator between an entry with the record and one without, and ended with wrong weights.
