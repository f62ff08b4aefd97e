# A kept step that was unsaved when 0.2.0 was killed is not kept

Status: fixed.

- **Found by** the test of the jobs that 0.2.0 saved.
- **How it showed.** Under 0.2.0, steps 11 to 13 had overtaken the kept step 10, whose slices the store refused. Everything was then killed, with step 9 committed. The next leader went on after step 13. `status` listed step 10 neither as kept nor as missed, and it could not be exported. 0.2.0 does the same.
- **Cause.** The ledger had those steps as agreed. A starting leader keeps such steps while absent workers may have the only copy of the state, and new workers then replay them without stopping at the kept one.
- **Fix.** If no worker that has answered has the state, the leader gives up the uncommitted steps after an unsaved kept one (`drop_overtaking`). They had no receipts, and are computed again once it is saved. Whole copies have since [made that rule needless](7012-takeover-gives-up-steps-behind-a-kept-one.md).
- **Test.** `test_a_step_that_was_unsaved_at_the_kill_is_kept` in tests/test_released_features.py.
