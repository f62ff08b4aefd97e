# A slow joiner's second try was forgotten while it loaded

Status: fixed.

**How it showed.** tests/test_slow_joiner.py failed in one of three runs of CI, with three loads where two are allowed. With six copies at a time on an overloaded machine, 9dd0c590 failed in 2 of 19 runs.
We logged the leader's view at each change, and both failures had the same course.

**Cause.** The leader remembers a learner whose hold [a shortage of room has dropped](joiner-stays-out-at-the-real-size.md), and makes steps wait for it at the next shortage. It forgot the learner once its host had no lease and had reached the step of that shortage.
But a host reports what its worker has been *sent*, and has no lease while that includes every committed step. Steps stand still for the snapshot that ends a shortage. So a worker that was sent this snapshot within a step or two counted as caught up
at the very start of its load. The next shortage took it for a new learner, and dropped its hold again. One joiner was forgotten three times in a row.

**Fix.** A host is catching up while it has a lease, or while its roster has a worker that is still coming. That one rule says both who is remembered at a shortage and when it is forgotten.
Steps still wait only for a lease, so only for a learner that makes progress.

| option | against |
| --- | --- |
| Wait at the first shortage, and remember nothing | With joiners that keep arriving, there is always a lease, and the wait would have no end. The remembered set doesn't grow during a wait. |
| Keep the lease while the worker loads | The lease also decides when hosts may exit and which copies are the last, so that changes far more. |
| Let a lease that returns during a shortage begin the wait | A worker that crashes in each load could then hold the job up for good. |

**Cost.** A host whose worker was only starting during a shortage is waited for on its first try.

**What is left.** The wait needs the lease at the moment when room becomes short. A shortage that begins before the first step after the joiner's snapshot is committed still drops the hold. We found that by reading, and no run has shown it.

**Tests.** `a_second_try_lasts_until_the_worker_has_caught_up_even_if_its_host_needs_nothing_for_a_while`, and tests/test_slow_joiner.py, which is unchanged. It then passed 122 of 122 runs, five or six at a time on the same machine.
