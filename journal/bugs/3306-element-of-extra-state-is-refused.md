# Setting an element of extra state is refused

- **Found by** an independent review of the newest fixes to the workers.
- **How it showed.** A DiLoCo loop with `model.mean[0] = ...` at the top of each step got `UsageError`. 0.2.0 ran it.
- **Cause.** `_LeftByAnEarlierStep.__setitem__` in python/instep/torch/_held_values.py takes any index but `...` or `:` for a read.
- **Fix.** The covers are removed, and the step's change is saved, as in [3301](3301-cover-stays-in-the-programs-table.md), which has the cost.
- **Test.** Scenario 3306 in tests/attacks.
