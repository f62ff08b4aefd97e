# A spare that is one step behind leaves without saving the only state

Status: fixed.

**How it showed.** `a_spare_with_a_notice_saves_a_reserve_however_the_others_go` failed with `INSTEP_SIM_PERTURB` set to 1, 3, 4 or 5.
In a job without a store, all six members lose power and their disks just after the ledger has taken the record of step 23, which the spare has not yet fetched.
The spare gets its notice at that moment. Its worker left 6 s later with the state after step 22, and no reserve was saved. **All steps were lost, where at most one had to be.**

**Cause.** The spare offered its state half a second after the notice, but the leader never looked at the offer. Its chores chose one kind of snapshot, and a
repair from the members came before a snapshot from spares. The silent members were not removed while the record waited for its witnesses, so a repair stayed due.
A repair that finds no member turns only to workers that have the newest record's step or a later one. So it ordered nothing, and kept the spare from its turn.

**Fix.** The leader asks the spares whenever a repair has begun no snapshot. That order already requires that no member can save, and that a piece is lost.
The same holds for the repair that held-back steps wait for. Only the final snapshot still excludes it, since that waits on purpose for further replays to compare.

**Not chosen.** `Sources::choose` could have fallen back on older states. But the last and the final snapshot use it too, and they must be of the newest step.

**Tests.** In `crates/sim/tests/scripts/reserve.rs`:

- `a_spare_with_a_notice_saves_its_state_although_it_is_one_step_behind`, which catches the planted bug `repair-shuts-spares-out`
- `a_spare_that_is_one_step_behind_saves_a_reserve_without_a_notice_too`, which passed before the fix too
- `members_that_were_only_paused_go_on_after_a_spare_has_saved_an_older_state`
