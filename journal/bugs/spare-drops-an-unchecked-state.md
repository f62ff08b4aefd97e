# A spare that was left alone dropped the only state, because it had not hashed it lately

Status: fixed.

**How it showed.** In the simulator, with a state of 1 GiB and no store. Every member was lost with its disk, and a spare was left. It dropped its state at once and could load no other, so every committed step was lost.
The scripts of [the reserve](no-reserve-in-four-cases.md) had a state so small that a spare hashes it at every step.
Who found it was not recorded.

**Cause.** A spare hashes a large state only now and then. If the last members go and no saved hash can check it, it loads the state again. The leader knew the members' hash, but a lone host can commit no record that would save it.

**Fix.** Without a store, a spare replays a step that it would not hash only once the hash of that step's result is saved (`StateChecks::last_to_replay`), so its state can always be checked.
When the members are gone, it replays the newest step and is compared with the hash that is saved in it. Under a starting leader it saves the step before, and the newest step's results beside it.
If a new leader gives up the step that has the hash, the spare is compared before the hash is forgotten.

**Test.** In `crates/sim/tests/scripts/reserve.rs`, `so_does_one_whose_members_never_reported_the_hash_of_their_last_result` and `a_spare_with_a_large_state_keeps_every_step_whenever_the_wave_comes`, which fail without the fix.
`a_last_spare_that_has_drifted_unnoticed_saves_no_reserve` shows that a wrong state is still not saved.

**Cost.** Without a store, a spare whose state is too large to hash in every step stays one step behind. Its host keeps that step's results in memory, and taking a member's place costs one more `apply`.

**Attempts that failed.** At first the leader only sent the members' hash to the hosts once no member was left, as it still does. That is not enough, since nobody has the hash between the agreement of a step
and the members' reports, and nor does a leader that has restarted.

**Review.** An independent review of that first fix varied the moment of the wave, `commit` and `advance`, a notice and a restart of the leader, and wrote the present fix. A second review tried a spare
with 15 GiB that was needed for `--min-workers`, took over from members with notice, had drifted, or was left alone at a stop or at a loop's last step (`crates/sim/tests/scripts/large_spares.rs`). No step was lost, and nothing hung.
