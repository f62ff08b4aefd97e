# 204: Giving a store up destroyed the members' state

Status: fixed.

**How it showed.** A job that used `advance` lost its store, and the operator ran `instep store URL --accept-data-loss` while the
members were running. The command said that nothing was lost. Every member then dropped its state, to load a snapshot that had
gone with the store. An independent review of `17b4704` found it.

**Cause.** The new term dropped all agreed steps, since none may be committed before the new place has a snapshot. The members had
applied those steps. The forecast counted a worker that was ahead as having the committed state.

**Fix.** The new term keeps the agreed steps up to the last that workers have applied, and commits them together with the new
snapshot. If some members ended such a step with `commit` and others with `advance`, all are removed and admitted again, since
those that wait could not take part in the snapshot. The forecast counts a worker that is ahead only if its steps are kept.

**Test.** `members_that_are_ahead_of_the_commits_keep_their_state_when_the_store_is_given_up` in
`crates/sim/tests/scripts/lost_store.rs`, which fails without the fix. Scenario 204 passes.

**Cost.** None.

**Review.** An independent review tried, in the simulator, two restarts of the leader before the new snapshot, with `advance`, `commit` and both, and
the members kept their state. It then paused every member in that window, and found that [they dropped it](paused-members-drop-the-only-state.md).
