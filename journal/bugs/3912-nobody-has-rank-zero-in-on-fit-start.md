# Nobody has rank zero in `on_fit_start`

**Found by** an independent review of the trainers.

**How it showed.** Work under `rank_zero_only` in Lightning's `setup` or `on_fit_start` was never done.

**Cause.** Those hooks run before the worker has joined, so no worker has a rank yet.

**It is open.** No fix was finished.

**Test.** Scenario 3912 in tests/attacks is expected to fail.
