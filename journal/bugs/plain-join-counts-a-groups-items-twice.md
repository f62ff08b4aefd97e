# Without the PyTorch adapter, a group's evaluation can count each item twice

Status: open.

- **Found by** a search for other places with [that mistake](7102-evaluation-counts-items-twice.md).
- **How it showed.** Under `instep.join`, a function of `job.evaluate` that ends with `all_reduce` counts each item once for each process.
- **Cause.** Only `instep.torch` watches a program's collectives.
- **Fix.** None has been built. The watch would have to move below the adapter. Comparing the process group's count of collectives was weighed, but that can't tell a model's own from a sum of results.
- **Test.** tests/test_group_differences.py, which is expected to fail.
- **Cost.** None yet.
