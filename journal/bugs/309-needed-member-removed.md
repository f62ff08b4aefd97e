# 309: A late member was removed although the job could not go on without it

**Status:** fixed.

**How it showed.** With `--min-workers 4`, one of four workers slowed to 1.5 s a step. It was removed after 1 s, again and again, and no
step was taken until the workers' `timeout`.

**Cause.** The rule for late members lacked the test that the rule for stuck members had.

**Fix.** Both rules now remove nobody if the rest and the ready learners would be too few.

**Test.** `a_late_member_stays_if_the_job_cannot_go_on_without_it` in `crates/sim/tests/scripts/lateness.rs`, which fails without the fix.
Scenario 309 passes.

**Cost.** None.
