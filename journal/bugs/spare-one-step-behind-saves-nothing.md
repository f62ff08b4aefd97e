# A spare that is one step behind leaves without saving the only state

**Status:** open.

**How it showed.** `a_spare_with_a_notice_saves_a_reserve_however_the_others_go` fails with `INSTEP_SIM_PERTURB` set to 1, 3, 4 or 5. Only the first was read.
In a job without a store, all six members lose power and their disks just after the ledger has taken the record of step 23, which the spare has not yet fetched.
The spare gets its notice at that moment. Its worker leaves 6 s later with the state after step 22, and no reserve is saved. **All steps are lost, where at most one had to be.**

**Cause.** Not traced. The leader gives up a snapshot that the members were taking, and never asks the spare for one.

**Test.** `a_spare_with_a_notice_saves_its_state_although_it_is_one_step_behind` in `crates/sim/tests/scripts/reserve.rs` is expected to fail.
