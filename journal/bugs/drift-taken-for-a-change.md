# A member that has drifted and is left alone is blamed for a change by its loop

**Status:** open.

**How it showed.** An independent review varied [scenario 702](702-lone-member-is-believed.md) so that only one element goes wrong in one member's `apply`, among four. The other three were killed.
The survivor got the `UsageError` for a state that was changed outside `apply`, its host exited with 3, and the job waited for `instep run --mended`, although the program was sound.
No wrong step was committed. On `05eda2c` the member loaded the state again and finished. That breaks D24.

**Cause.** `Audit::find_unseen_change` in `crates/protocol/src/audit.rs`, which came with `02cc78e`. If all veterans have one state that differs from the result's hash, and none has seen its own
share change, it takes that for a change by the loops. A lone veteran that has drifted in a block that only others hashed looks the same.

**Fix.** None yet.

**Test.** `tests/test_lone_drift.py`, which is expected to fail.
