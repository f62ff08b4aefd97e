# A survivor that was removed and admitted again replays a result that a spare could confirm

**Status:** open. It breaks D7, and costs one replay and no data.

**How it showed.** The campaign `small` of [the check of the promises](../runs/promises.md) met it with the seed 20270208. Three members applied step 831, and two were then cut off and removed.
The third agreed step 832 alone and was cut off too, so that step was given up. Under `--max-workers 1`, one of the two came back as the only member. The third had by then replayed step 831 to the same state,
and was a spare. Still the member had to replay 89 steps, 1.6 s later. That is outside [the two cases](healthy-lone-survivor-reloads.md) in which D7 yields.

**Cause.** The leader and the hosts disagree on who is a sole survivor. The leader doubts any lone member that has computed the step (`ResultHashes::has_computed`). The hosts ask their spares for a hash only while
the job has exactly one veteran (`JobState::wants_second_opinion`), and a member that was admitted again is a newcomer. So the leader waits its two seconds for a hash that nobody is asked for. `759261fb` has the same condition.

**What was tried.** With `veteran_count() <= 1` in that condition, the script below passed in its first two timings, and the 112 other scripts about result hashes, spares and returning members passed.
No sweep was run, so the change is not made. It also makes spares hash when no member has computed the step, and a replay must never confirm itself.

**Test.** The script `a_spare_confirms_the_result_of_a_survivor_that_was_removed_and_admitted_again` is expected to fail in its first timing. In its third, no step is given up, so a fix must also steady its set-up.
