# The search for averages crashed other threads

Status: fixed.

**How it showed.** A thread that fetched data with `tuple(generator)` got `SystemError: bad argument to internal function`, 24 times in a job of 200 steps.
An independent review found it.

**Cause.** The searches for [unsaved averages](average-outside-the-state.md) and schedulers held the list of all objects while other threads ran. That list includes tuples that are still
being built, and Python can't resize a tuple to which anything else refers. Searching after every 32nd step made it frequent.

**Fix.** `objects_of` in `torch/_program/schedulers.py` makes, filters and drops the list within one call that runs no bytecode.

**Test.** `tests/test_torch_averages.py::test_the_search_does_not_disturb_a_thread_that_is_building_a_tuple`, which fails without the fix.

**Cost.** The process's other threads pause for the whole search.

**Attempts.** `itertools.tee` in place of a list that is cleared leaked. Its blocks are among the listed objects, so they formed a cycle that each search made larger.

**Review.** An independent review read the fix, looking for bytecode or a collection that could run while the list is held, and found none. It ran no new case.
