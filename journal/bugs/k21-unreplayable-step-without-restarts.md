# K21: `instep recover` offers a step on which `apply` raises, if workers are not restarted

**Status:** open. Run the host once with `--restarts 2`, and `instep recover` offers the step before.

**How it showed.** `apply` raises on a committed step. A host with one worker and `--restarts 0` is run three times and fails each time. `instep recover` still says that the job would go on after that step.

**Cause.** One failed replay may be an interrupt, so a host reports a step only after two. It counts them in memory, and exits before the second.

**Fix.** None was tried. The leader should count the failures of one disk across the host's restarts. Believing the first failure would offer to give up sound steps.

**Test.** `tests/test_recover.py::test_a_step_on_which_apply_always_raises_is_not_offered_to_a_worker_without_restarts`, which is expected to fail.

**Cost.** None.
