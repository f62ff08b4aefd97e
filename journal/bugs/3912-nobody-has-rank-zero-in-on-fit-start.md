# Nobody has rank zero in `on_fit_start`

Status: fixed.

**Found by** an independent review of the trainers.

**How it showed.** Work under `rank_zero_only` in Lightning's `setup` or `on_fit_start` was never done.

**Cause.** Those hooks run before the worker has joined, so no worker has a rank yet.

**Fix.** Under [the trainers' contract](../trainers-contract.md), every process has rank 0 before the job. What it logs there waits for the writer of a new job.

**Cost.** Such work runs in each new process, so it must be repeatable.

**Test.** Scenario 3912 in tests/attacks.
