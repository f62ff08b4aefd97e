# Setting an element of extra state is refused

Status: open.

- **Found by** an independent review of the newest fixes to the workers.
- **How it showed.** A DiLoCo loop with `model.mean[0] = ...` at the top of each step got `UsageError`. 0.2.0 ran it.
- **Cause.** `_LeftByAnEarlierStep.__setitem__` in python/instep/torch/_held_values.py takes any index but `...` or `:` for a read.
- **It is open.** The covers are removed, and the guard now refuses any change by the loop to such a tensor. The scenario's control, which sets all elements, is therefore refused too. See [the failed attempts](sound-programs-refused-by-new-checks.md).
- **Test.** Scenario 3306 in tests/attacks.
