# A sum of shares is no mean

Status: refused.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** Two calls of `reduce(x / world_size, "sum")` in one hook gave 2 and then 1, where 0.2.0 gives 1.
- **Cause.** `reduce` adds up the workers' values, but `world_size` is 1 until the hook's first sum.
- **Fix.** Under [the trainers' contract](../trainers-contract.md), the sum is refused, and `world_size` is always 1. One that counted the workers would make data and schedules depend on them.
- **Test.** Scenario 4224 in tests/attacks.
