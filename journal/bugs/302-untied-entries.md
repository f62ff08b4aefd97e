# 302: Of two entries that once shared memory, the first by name kept it

Status: fixed.

**How it showed.** An average began as the weights themselves, and `apply` replaced it. After a resume the program's `w`
was the average, and the job finished with weights that had stopped changing. In the reverse case `apply` tied two entries, the
program referred to both old arrays by names of its own, and a load gave the entries the wrong one's memory.
An independent review of `17b4704` found it.

**Cause.** A snapshot did not say which of the two was still the program's array.

**Fix.** The state records which entries `apply` has never replaced
(`_origins.py`). Those claim their memory first, then entries that lie where they lay at this worker's `join`. If two
claims are equal, neither entry keeps the memory. Only what `apply` replaces counts, so a loop that moves the state
between steps changes no hash. When `apply` has tied two entries, they get the memory of the one that it has never
replaced. If it has replaced both, they get that of the old array to which the program has more references.

**Test.** `tests/test_exact_restore.py::test_a_resumed_job_ends_like_a_plain_loop` (`untied`, `tied_later`, `tied_later_with_two_names`), which fails
without the fix. Scenario 302 passes.

**Cost.** While any such entry is left, each `apply` looks them all up twice. For 1,200 arrays that took 2 ms, and for as
many tensors 5 ms. For an object it also means two calls of `state_dict`. The PyTorch adapter doesn't pay that. The saved
tree has a new key, `kept`.

**Review.** An independent review tried a running worker that goes back to a state in which the entries were still tied,
as it does when steps are given up. It found that the count of references decided, so that a loop which also held the
average lost its weights. An entry that lies where it lay at `join` now wins. The test is
`test_a_worker_that_goes_back_to_tied_entries_keeps_the_memory_that_it_joined_with`, which calls the load directly and
fails without that.

A second review ended, killed and resumed jobs whose `apply` unties, ties and swaps entries by turns, as arrays, as tensors and in an
object. Each ended like a plain loop.

A third review tried the same with dicts in place of arrays, and found [another bug](shared-dicts-and-lists.md). Swapped dicts, and objects whose `state_dict` copies or hands out its arrays, held.
