# A job could not be resumed if its optimizer's load cleared a cache

Status: fixed. It is fixed for the optimizer's own attributes.

**How it showed.** An independent tester of the clients found it. `SaRA` of pytorch_optimizer and timm's `Kron` clear a cache in `load_state_dict` or `__setstate__`, which their steps fill.
The job trained and committed, but every later snapshot gave `StateMismatch`, so no worker could join or resume it.

**Cause.** The adapter restores a hand-written optimizer's attributes first, and calls the optimizer's own load afterwards.

**Fix.** After that load, a saved attribute is put back if it was deleted, set to or from `None`, given another number or string, or is a container with another length. An attribute that the load has added is removed.
Any other is left alone, since a load may link an attribute to the groups or entries that it has made. Loading the attributes last would break such links.

**Test.** `test_an_optimizers_own_load_may_reset_its_attributes` in `tests/test_torch_programs.py` fails without the fix.

**Cost.** Each load makes a shallow copy of the optimizer's containers. The saved state is unchanged. A load that zeroes a tensor in place, or resets something deeper, still gives `StateMismatch`.
