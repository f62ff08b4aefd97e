# Second readings: a second worker's hash in place of a survivor's replay

An independent review, which wrote none of the code, judged the tests that [this fix](../bugs/healthy-lone-survivor-reloads.md) replaced, and two changes to the check of the promises. The rule is that of
[first-round.md](first-round.md): the old test must have been wrong, and the new one must be as strict.

| commit | change | verdict |
| --- | --- | --- |
| `edc2d86b` | The drill's checker counts a sole survivor's replay apart from reloads | Accepted. With no other worker, the old rule could be met only by breaking D16, and a kill met that case at random. The new one still catches the failure that led to it: it flagged all 8 records of `9b1c4605` with a replacement after 0.2 s. But it is **somewhat wider** than the impossible case, as is described below |
| `04d9a170` | A replacement counts once it has joined, and not once it is started | Accepted. No host can know of a program that it has not launched until that joins. Those 8 records were judged by this form |
| `dff58d43` | The oracle and the model excuse the replay only after the wait | Accepted. Each new condition implies the old one |
| `df72b0bc` | A survivor that joiners contradict may replay for either cause | Accepted. The script still demands one healed drift, and now forbids both lines of the log without a drift. But three other scripts forbade only the first line, and would have missed a replay that is logged as a dispute. They are **tightened** to forbid both |
| `4f7757d9` | `last_host_gets_a_store` restarts the leader before `instep store` | Accepted. In the first form the command gave up with an error, changed nothing, and named `instep recover`. D61 says what holds once it has returned or been interrupted, and [promises.md](../../docs/promises.md#copies-without-a-store) lists what ends the wait for a second host, without this command. So the job was wrong. But recovery.md did not mention that wait, and now does |
| `4f7757d9` | Three jobs with a sole survivor begin on one host | Accepted. No demand is changed, and the other disks now lack the first snapshot, so the loss of the store's data does more harm than before |

## What the checker excuses beyond the impossible case
A history does not show whether a hash has reached the leader. So the checker excuses the replay if the other members were lost within 0.5 s of their `apply`, which with short steps is every kill. It also excuses it
if a replacement joins after one second, although the leader waits for two. Without those margins a busy machine would give random verdicts. The scripts `nobody_replays_if_the_other_member_has_reported_or_leaves_with_a_notice`
and `so_does_the_hash_of_a_replacement_that_comes_soon_however_long_it_then_downloads` check those cases exactly.

A false violation now takes a leader or a joined replacement that stands still for about a second, or a hash that is held up for 0.5 s. None came in 150 drills of two workers with steps of 1 ms on an overloaded machine, with a replacement after 0.2, 1 or 1.6 s or never.

A later review of `a5b0a7f4` stopped processes for 1, 1.5 or 2.5 s, within 0.5 s of the kill, in 54 such drills. None failed when the leader or all processes were stopped, since a stopped process does not count that time.
When only the replacement's host was stopped, 3 of the 6 drills with 2.5 s failed, and none of the 12 with less. `tests/test_drill_clock.py` passed its three drills 30 times of 30, at a load of 30 to 95.
