# A loop's change was taken for a drift, and undone in silence

Status: fixed. It came with [one whole hash a host](../audit-off-the-path.md), and was in no release.

**How it showed.** `test_a_change_is_an_error_although_no_survivor_has_hashed_the_whole_result` in `tests/test_changed_state.py` failed. Every script of the simulator had passed, and we had not run that file.

**Cause.** A member chose between waiting and hashing the whole result by its newest share. After a loss left few members, the choice changed, and it hashed a state that its loop had already had. That hash then vouched for the change.

**Fix.** It chooses by the share that it hashed right after `apply`, which never changes.
