# A sum of shares is no mean

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** Two calls of `reduce(x / world_size, "sum")` in one hook gave 2 and then 1, where 0.2.0 gives 1.
- **Cause.** `reduce` adds up the workers' values, but `world_size` is 1 until the hook's first sum.
- **Fix.** None was tried. A `world_size` that always counted the workers would make data and schedules depend on them.
- **Test.** Scenario 4224 in tests/attacks is expected to fail.
