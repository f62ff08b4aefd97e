# The hosts of a finished job waited 40 s, and nothing said why

Status: fixed. It is fixed as far as the wait was needless.

**How it showed.** Seeds 1007009731 of `--always reckless` and 1001030278 of `--everyday`. Neither job has a store, and in each a host vanishes about when the others say goodbye.

**Cause.** The last hosts stay for one that is connected and silent, since it may be paused and can then [take their copies](../last-copies.md). In the first seed, the record said that it had every piece already.
A finished job gave no reason for any wait.

**Fix.** The hosts of a finished job don't stay for a silent host that has nothing to take. For one that lacks a piece they still do, and `status` names it. At first `status` fell silent again once that host's link was dropped. The sweeps' oracle allows the 40 s only while `status` gives this reason.

**Tests.** `the_hosts_of_a_finished_job_do_not_wait_for_a_silent_one_that_has_every_piece`, which fails without the fix, and `status_names_the_silent_host_that_the_last_host_of_a_finished_job_stays_for`.
