# A member that has drifted and is left alone is blamed for a change by its loop

**Status:** partly fixed. The drift is healed again, and the opposite mistake is left.

**How it showed.** An independent review varied [scenario 702](702-lone-member-is-believed.md) so that only one element goes wrong in one member's `apply`, among four. The other three were killed.
The survivor got the `UsageError` for a state that was changed outside `apply`, its host exited with 3, and the job waited for `instep run --mended`, although the program was sound.
No wrong step was committed. On `05eda2c` the member loaded the state again and finished. That breaks D24.

**Cause.** `Audit::find_unseen_change` in `crates/protocol/src/audit.rs`, which came with `02cc78e`. If all veterans have one state that differs from the result's hash, and none has seen its own
share change, it takes that for a change by the loops. A lone veteran that has drifted in a block that only others hashed looks the same.

**Fix.** The error takes two veterans with the same state. A lone one loads the state again, unless it has seen its own share change.

**What is left.** If all members but one are lost in the very step in which the loops change a part that the survivor has not hashed, it loads the state again and trains on without the change.
The log stays replayable. Giving it the error was tried, and caused this bug. A fix is left to try: every member could hash the whole result, at 2 s a step for 15.8 GB.

**Test.** `tests/test_lone_drift.py`, which fails without the fix. `test_a_change_outside_the_share_of_the_only_survivor_is_an_error_too` in `tests/test_changed_state.py` is expected to fail.
