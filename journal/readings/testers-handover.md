# Second readings: the handover, a spare's last step, and returning members

An independent tester, who wrote none of these changes, read them and tried to break them on real processes. None of these commits replaces a test.
In the handovers, a disk was deleted only after its host had exited by itself. Most runs were made once, on a busy machine.

| commit | attacked with | result |
| --- | --- | --- |
| `962d6639`, `31042c7f` | 54 generated runs with one to four leaving hosts, one to three successors and copies, workers that die at their notice, a second handover, pauses and restarts, and then a takeover, a blackout or a lost ledger | No wrong state. **Steps were lost in 2 runs,** in which the successors were killed 0.1 s after the notice and restarted within 3 s. One of these repeated in 2 of 6 runs. |
| the same | A copy of 21 s, during which the successor, the sources or the leader are paused for up to 30 s or restarted, or the sources are cut off | It held in 14 runs. **Every step was lost in 3 of 3 runs** in which the coordinator restarted and the successor was 5 s late. `8c667d6e` addresses that. |
| the same | The end of a job, `instep stop`, and a notice for every host, beside a spare and a host whose program is still starting | No regression. The members' hosts exited within a second. |
| `e627213d` | A spare that drifts in the last step, and gets a notice or is evicted before the members have saved a hash | **The fix did not work for a state of 16 MB or less.** The spare ended as `"finished"` with the wrong state in 8 runs. `is_checked_at` holds once the state *before* the step has been hashed, and only a very large state skips that. The script has 16 GB. |
| `636d8caa` | The same, and an evicted member that has drifted | It held with two members (3 runs) and for the evicted member (2 runs). **With one member and a spare, the spare still ended as `"finished"` with the wrong state,** in 3 of 3 runs. Without a notice it was right. |
| `a0ec1ae1` | Eight hosts of which the first to return has no piece, also with a takeover, and 12 generated runs | It held in all 15. |
| `8f9f7144` | A spare that is cut off and 6 to 10 steps behind when a member is killed or leaves | `instep recover` offered the spare's state in 4 of 4 runs. |
| `8c667d6e`, `fea10c2f` | A takeover with a late successor, a coordinator that dies at the notice, the eviction of the last members, also with one of them paused, `instep stop` and the end of a job | These held, in one or two runs each. A successor that restarts just before the notice is still not waited for. |

**Failed runs that were the tester's own.** Eleven of the first 30 generated runs were at first counted as failures. Two expected an export to include the log, and nine waited for a leader that needed `instep recover`.
Their seeds were run again once the script allowed for that, two of them with other faults, and all held. Three later runs lost their steps because the script restarted only one of two successors. With both, four runs of four held.

**A cost.** The hosts that have left remain witnesses. If the coordinator restarts before a successor's worker has joined, the job often waits for `instep recover --accept-data-loss`, although that command then loses nothing.

**Not explained.** After a pause or a restart of a few seconds, the copy of 21 s took up to 82 s. That is longer than many notices.

## The last fixes

Another independent tester ran `a3e4464c` on real processes, for about five minutes on a very busy machine. Each case ran once unless a count is given.

| commit | attacked with | result |
| --- | --- | --- |
| `a3e4464c` | A spare that drifts in the last step and gets a notice or is evicted, beside one member or two, with and without a store, and after a resume | It ended as `"preempted"` in 5 runs. Without a notice it reloaded, and finished with the right state. |
| the same | The case that first showed the bug: no store, the single member is killed in its last `apply`, and the spare's notice comes 50 ms later | **The spare still ended as `"finished"` with the wrong state.** It had been admitted before its notice, and no member had reported a hash. That is the case that [L16](../bugs/l16-result-of-the-last-step.md) leaves open, so the fix does not cover it. |
| the same | Sound single members and spares, with a notice in the last step or none, also after a resume | The member ended as `"finished"` in all 6 runs. The spare ended as `"preempted"` in two, in which both had a notice and the member was slow. |
| `0ae2c4cf`, `63ced5bc` | 17 runs in which a spare is cut off, a member is killed, and the others are lost with their disks 0.3 to 4 s later | In 12 the job went on from the spare's state, and in two it lost nothing. **In three, every step was given up,** which is [a new bug](../bugs/no-reserve-after-a-lone-member.md) in code that these commits did not change, if its cause was read rightly. |
| `8c667d6e`, `fea10c2f` | A coordinator that is killed just after the notices (2 runs), and the eviction of the last members, also with one paused or with a spare that stays (3 runs) | All held. |
| `a4c9476f` | A finished job that is run again after its store's data was overwritten (twice) or deleted (4 times) | The store was repaired each time, and the export had the last step. |

**What these runs do not show.** The spare was no member when the others were lost, so the very case of `0ae2c4cf` has still run only in the simulator.
Two runs were to make that spare drift, but the fault never struck. `05e1dbdf` was only read, and so was the part of `a4c9476f` that puts the log back.

**A failed run that was the tester's own.** The last script went on to delete the store's records too. The leader then waited and named the command to run, as it should. The script did not run that command, and was ended at its time limit.
