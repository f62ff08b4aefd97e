# An `OrderedDict` in the state loses its order in a load

**Status:** open. There was no time to try a fix.

**How it showed.** An independent tester of the clients found it. `apply` used an `OrderedDict` as a queue. After a resume, "10" came before "8", so it evicted the wrong entry without an error.

**Cause.** The keys of every dict are saved in sorted order. docs/api.md says that their order is no part of the state, but it also lists `OrderedDict` as supported. A fix would change the saved state of every module.

**Test.** `test_an_ordered_dict_keeps_its_order` in `tests/test_torch_programs.py` is expected to fail.
