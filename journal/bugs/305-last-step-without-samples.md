# 305: A worker was offered the last step without samples

Status: fixed.

**How it showed.** Four workers ran the README's loop with `batch=8` and `samples=100`. Rank 0 got the last four samples, and the others none. Their
mean over nothing was NaN, and the job finished with a model that was all NaN. An independent review of `17b4704` found it.

**Cause.** The samples were handed out in rank order, a full batch at a time.

**Fix.** A short last step is shared as evenly as the batches allow, with `global_batch` too, and `job.upcoming` predicts that. If fewer samples than members
are left, no attempt runs until an ordinary change of epoch has made the surplus members spares. They replay the step and finish with the others. The members that
stay are spread over the hosts. `--min-workers` counts only up to the number of samples that are left. So every member still contributes to every collective.

**Test.** `tests/test_last_step.py`, whose test of the sharing fails without the fix. Scenario 305 passes.

**Cost.** At most one more epoch at the end of a job. A host that has no member in that step fetches its results afterwards. The last step may run with fewer
members than `--min-workers`. The agent's message that opens an attempt has a new field.

**Review.** An independent review tried PyTorch's sampler with four workers, `batch` and `global_batch`, a worker killed
in the short last step, and a second run with more samples. Every member had samples, none was consumed twice, and all
ended with the same finite weights.

**Review.** Another review ran three hosts of two workers without a store, with one or two samples left for the last step, under
`advance` and `commit`, and with a host killed in that step or not. Every surviving worker finished with each sample counted once.

A later review ran one job of three workers nine times, with `samples=` of 0, 1, 12, 7 and none, and with empty tensors and `all_gather`. No sample was lost or repeated, and each run ended as `"finished"`.

**Review.** A third review ran about 470 random jobs on real processes, each twice with more samples, with kills, pauses, notices, `resize`, `evict` and takeovers in the last steps, and with `aside`, `abort` and several loops.
Every sample was counted once, and every mean was right. But if the last member had left, and the spares finished and exited while another worker was aside or between two loops, status never called the job finished.
The last sample now finishes it all the same (`test_the_last_sample_finishes_a_job_without_members_although_a_worker_is_still_aside`, which fails without that).
The review also found that spares [waited for a hung sole member](member-that-hangs-at-the-end.md).

A fourth review read that rule, found no fault, and saw its test fail without it.
