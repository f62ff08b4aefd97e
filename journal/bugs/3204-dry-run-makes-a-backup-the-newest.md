# A dry run makes a backup the newest

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** After `instep recover --dir` on a backup of step 30, an export from the backup and the job's directory wrote step 30 instead of 100, with exit code 0 and no warning.

**Cause.** The dry run writes a fence of a later term (crates/cli/src/decide.rs, as in 3203). `look_at` (saved_data/mod.rs) believes the highest id, and ignores another record's committed steps.

**Fix.** The dry run writes no fence. A backup on which a job was merely started has one too, so an export or a fork now believes the newest record that lacks no committed step of another. If there is none, it refuses to choose between the two histories.

**Test.** Scenario 3204 in tests/attacks, and `test_a_backup_that_was_run_does_not_pass_for_the_newest_state` in tests/test_fork.py.

**Cost.** An export or a fork from sources with two histories fails until it is given those of only one.
