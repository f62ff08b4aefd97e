# Members that could never get the last step held up the only one that had it

Status: fixed.

**How it showed.** All members are lost, and spares take their places. One has applied the last step, most are a step behind, and that step's saved copy is lost. The job stands still for ever.
`status` advises `instep recover`, which finds that nothing is lost and changes nothing. It was seed 501063539 on `05eda2c`.
A sweep of the simulator found it.

**Cause.** The snapshot that would repair the log waits for every member. Those that are behind were removed only if a learner could take their place, or if no step could run and an older member had the state
([K16](k16-member-that-is-one-step-behind.md)). Here the members were enough for a step, and all were new. Nobody was late either, since most of them were not waiting.

**Fix.** A new member that can't get the last steps is removed whenever another member is heard and doesn't say the same. It joins again from the new snapshot.

**Test.** `spares_that_can_never_get_the_last_step_do_not_hold_up_the_one_that_has_it` in `crates/sim/tests/scripts/repairs.rs`, which fails without the fix.

**Cost.** A member that was admitted a step behind is removed after three failed downloads, so after about 0.3 s and not after a second or more. It is admitted again once it has caught up.

**Review.** An independent review played nine variations with six timings each: one, most or all of the spares behind, `--min-workers` of 1 to 3, `advance` or
`commit`, a restart of the leader, and a store that had lost the step or was only away. The job went on wherever a worker or the store had the step, and no
member was removed and admitted in a loop.
