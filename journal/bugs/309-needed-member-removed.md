# 309: A late member was removed although the job could not go on without it

Status: fixed.

**How it showed.** With `--min-workers 4`, one of four workers slowed to 1.5 s a step. It was removed after 1 s, again and again, and no
step was taken until the workers' `timeout`. An independent review of `17b4704` found it.

**Cause.** The rule for late members lacked the test that the rule for stuck members had.

**Fix.** Both rules now remove nobody if the rest and the ready learners would be too few.

**Test.** `a_late_member_stays_if_the_job_cannot_go_on_without_it` in `crates/sim/tests/scripts/lateness.rs`, which fails without the fix.
Scenario 309 passes.

**Cost.** None.

**Review.** An independent review hung a needed member in the simulator. A new host replaced it, also after the snapshot was lost. But after `instep stop` it stayed
for ever, and the last snapshot waited for its hash, since only a running step finds a member late. Now a member that is still in its loop is removed once the others
have waited for it for 10 s, or three typical steps or `--patience` if that is longer (`a_hung_member_that_the_job_needed_does_not_keep_a_stop_from_its_last_snapshot`).

**Review.** A second review gave a notice to a member that was waiting for the hung one. It never left, since nothing ended the attempt any more, and failed at its `timeout`. A late member is now removed in any case
once a member with a notice has waited for it for 3 s and three typical steps. A worker also reports its own notice while it is in `wait`. `nor_does_it_keep_a_member_from_obeying_its_notice` in `lateness.rs`
and the last test of `tests/test_hung_member.py` fail without that. The same review found that [a member which hangs at the end of the loop](member-that-hangs-at-the-end.md) was never removed.
