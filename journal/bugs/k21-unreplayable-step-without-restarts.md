# K21: `instep recover` offers a step on which `apply` raises, if workers are not restarted

Status: fixed.

**How it showed.** `apply` raises on a committed step. A host with one worker and `--restarts 0` is run three times and fails each time. `instep recover` still says that the job would go on after that step.
An independent review of `17b4704` took it from this journal's open findings or the documented limits. Who first found it was not recorded.

**Cause.** One failed replay may be an interrupt, so a host reports a step only after two. It counts them in memory, and exits before the second.

**Fix.** A host reports its first failure too, and that goes into the ledger. A failure at the same step in any other run of a host then counts as the second
(`coordinator/replays.rs`). Believing the first failure would offer to give up sound steps.

**Test.** `test_a_step_on_which_apply_always_raises_is_not_offered_to_a_worker_without_restarts` in `tests/test_recover.py`, which fails without the fix. The test after
it has a job on one machine, whose leader exits with each run.

**Cost.** The ledger has a new entry, and the roster a new field.

**Review.** An independent review found nothing to fix. On real processes, a replay failed at one step, the job went on, and a later replay failed at the same step. `instep recover` offered no loss,
since a failure counts only for the same snapshot and log. By the code, one interrupt that reaches two hosts in the same step counts as two failures, until some worker has caught up.

A later review found that such an interrupt is common, and [it no longer counts](interrupted-replay.md).
