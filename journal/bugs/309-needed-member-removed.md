# 309: A late member was removed although the job could not go on without it

**Status:** fixed.

**How it showed.** With `--min-workers 4`, one of four workers slowed to 1.5 s a step. It was removed after 1 s, again and again, and no
step was taken until the workers' `timeout`.

**Cause.** The rule for late members lacked the test that the rule for stuck members had.

**Fix.** Both rules now remove nobody if the rest and the ready learners would be too few.

**Test.** `a_late_member_stays_if_the_job_cannot_go_on_without_it` in `crates/sim/tests/scripts/lateness.rs`, which fails without the fix.
Scenario 309 passes.

**Cost.** None.

**Review.** An independent review hung a needed member in the simulator. A new host replaced it, also after the snapshot was lost. But after `instep stop` it stayed
for ever, and the last snapshot waited for its hash, since only a running step finds a member late. Now a member that is still in its loop is removed once the others
have waited for it for 10 s, or three typical steps or `--patience` if that is longer (`a_hung_member_that_the_job_needed_does_not_keep_a_stop_from_its_last_snapshot`).
