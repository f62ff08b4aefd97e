# A job below `--min-workers` doesn't name the command that ends its wait

Status: fixed.

**How it showed.** An independent review ran scenario 304 with the default `--restarts`: two workers on one machine, with `--min-workers 2`. One used up its
restarts. The other was still waiting a minute later, and would wait until its `timeout`, for a worker that nobody starts. Status said only
"workers: 1 of at least 2 are members, 0 are on their way". That breaks D47, by which status names the command that ends a wait.

**Cause.** `awaited_workers` in `crates/protocol/src/coordinator/explain.rs` had no hint. The check of the promises asks only for a reason there.

**Fix.** The message names `instep resize --min-workers N`, as docs/recovery.md does. The wait itself is right, since that command can still save the run.

**Test.** `tests/test_below_the_minimum.py`, which fails without the fix.

**Cost.** None.

**Review.** An independent review saw the test fail on the earlier code, and ran the command that status named. The worker that was left then finished the job.
