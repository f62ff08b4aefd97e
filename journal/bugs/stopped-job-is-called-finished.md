# A stopped job was called finished

Status: fixed.

**Found by** an independent review.

**How it showed.** After `instep stop` at step 327 of 100,000, `status` said that the job had finished, and `instep_finished` was 1.

**Cause.** One flag stood for both ends.

**Fix.** `status` has `stopped`, and the metrics have `instep_stopped`. The alert rules stay quiet for either.

**Test.** `test_stop_ends_every_worker_at_one_step_with_a_final_snapshot`, which had expected the wrong word.

**Cost.** Scripts and alert rules that took `finished` for any end must look at both.
