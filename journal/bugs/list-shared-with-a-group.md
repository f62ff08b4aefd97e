# A list that an optimizer keeps both in a group and in an attribute became two lists

Status: fixed.

**How it showed.** A hand-written optimizer set `self.history = group["history"] = [...]`, appended by one name and read by the other. The job ended with another model than a plain loop, without a fault and without an error.
Who found it was not recorded.

**Cause.** PyTorch's load copies the groups, and `join` loads the state. The record of [shared containers](shared-dicts-and-lists.md) covered an optimizer's attributes and the entries of its `state`, but not its groups.

**Fix.** The record covers a group's dicts and lists that are attributes too, and a load puts the attribute's container back into the group (`torch/_update/replica.py`, `torch/_program/optimizers.py`).

**Test.** The case `SharingWithAGroup` in `tests/test_torch_optimizer_objects.py`, which fails without the fix.

**Cost.** None for other optimizers.
