# A survivor that was removed and admitted again replays a result that a spare could confirm

Status: fixed. It broke D7, and cost one replay and no data.

**How it showed.** The campaign `small` of [the check of the promises](../runs/promises.md) met it with the seed 20270208. Three members applied step 831, and two were then cut off and removed.
The third agreed step 832 alone and was cut off too, so that step was given up. Under `--max-workers 1`, one of the two came back as the only member. The third had by then replayed step 831 to the same state,
and was a spare. Still the member had to replay 89 steps, 1.6 s later. That is outside [the two cases](healthy-lone-survivor-reloads.md) in which D7 yields.

**Cause.** The leader and the hosts disagree on who is a sole survivor. The leader doubts any lone member that has computed the step (`ResultHashes::has_computed`). The hosts ask their spares for a hash only while
the job has exactly one veteran (`JobState::wants_second_opinion`), and a member that was admitted again is a newcomer. So the leader waits its two seconds for a hash that nobody is asked for. `759261fb` has the same condition.

**Fix.** Hosts ask their spares while the job has one veteran at most. The member that was admitted again may itself have replayed the step as a spare, so each reported replay now names its worker,
and only another worker's replay confirms the hash that a sole voter gives later. The same hashes spare [a lone replay](l16-result-of-the-last-step.md) its repetition.

**Test.** `a_spare_confirms_the_result_of_a_survivor_that_was_removed_and_admitted_again` fails without the fix. In its third timing the cuts came after the votes, so that no step was given up. They now come early in a fresh step.
