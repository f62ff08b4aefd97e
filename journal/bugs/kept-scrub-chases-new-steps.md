# The scrub of kept steps can chase new ones, and not come back to the old

Status: open.

**Found by** the simulator: `--always overtaking`, seed 50348, one of 4,100. A change of timing may hide it.

**How it showed.** A job kept every third step on a slow store. A slice of step 12 became unreadable five seconds after its commit, and 100 s later `status` still listed that step without a warning.

**Cause,** as read from the code. `next_in_turn` in `durability/kept/scrub.rs` goes from each kept step to the next, and begins again only after the newest. If steps are kept faster than they are read, that happens only once its step is dropped by `--keep-last`.
[Steps that go on](../overtaking-a-kept-step.md) during a kept step's snapshot make that easier to reach. Lost objects are not affected, since listings find those.

**A fix** would end each round at the step that was the newest when it began.
