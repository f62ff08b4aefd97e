# During a move, status blamed the store for a kept step that was on absent hosts

Status: fixed.

- **Found by** the check of the promises: `verification/promises/check.py --seed 20270801 --only kept_steps_move` broke D108 in four runs of four.
- **How it showed.** While a job moved from the disks to a store, `instep status` left one kept step out, and warned that the store lacked part of it.
- **Cause.** The step really was out of reach at that moment. Of the hosts that had one of its parts, one had come back with an empty disk, one had been killed 16 ms before, and the third was starting. So leaving it out was right, and the warning was not: it named the store whenever the job had one, although the operator's remedy is to start those hosts.
- **Fix.** The warning says "the hosts that are here lack" for a step from before the move of which no host that is heard has some part. The check is unchanged, and accepts that warning only near a fault.
- **Test.** `a_kept_step_that_a_move_has_yet_to_bring_is_said_to_be_on_absent_hosts` in crates/sim/tests/scripts/kept_steps.rs, and that run.
- **Cost.** None.
