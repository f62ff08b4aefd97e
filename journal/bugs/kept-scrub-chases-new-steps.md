# The scrub of kept steps can chase new ones, and not come back to the old

Status: fixed.

**Found by** the simulator: `--always overtaking`, seed 50348, one of 4,100. A change of timing may hide it.

**How it showed.** A job kept every third step on a slow store. A slice of step 12 became unreadable five seconds after its commit, and 100 s later `status` still listed that step without a warning.

**Cause.** `next_in_turn` in `durability/kept/scrub.rs` went from each kept step to the next, and began again only after the newest. If steps were kept faster than they were read, that happened only once its step is dropped by `--keep-last`.
[Steps that go on](../overtaking-a-kept-step.md) during a kept step's snapshot make that easier to reach. Lost objects are not affected, since listings find those.

**Fix.** Each round ends at the step that was the newest when it began. So every slice is read within two rounds, and a round takes as long as reading all kept steps does.

**Test.** `an_old_step_is_read_again_although_steps_are_kept_faster_than_they_are_read`.
