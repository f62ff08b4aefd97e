# A healthy survivor reloads if the other members are lost before they have hashed a step's result

Status: limit. It is partly fixed. Where no other worker comes in time, [D7 yields to D16](../../verification/promises/PROMISES.md#d7-yields-to-d16). That costs time, and never a right answer. It is the price of [the fix for a survivor's drift](drift-that-nobody-else-has-hashed.md).

**How it showed.** D7 says that losing a worker or a host makes no healthy survivor reload. If one of two workers was killed between its vote for a step and its hash of that step's result, the other
reloaded half a second later, and printed that its state "is not the job's". That followed 11 of 11 random kills with no computation in a step, 6 of 11 with 10 ms, and 3 of 35 with 100 ms.
It happened although a spare had the state, or a replacement came 0.2 s later, which made `tests/test_drill_clock.py` fail now and then. A survivor that had left by `break` got no snapshot, against D52.
Who found it was not recorded.

**Cause.** A survivor that has drifted and one that has not look the same until somebody computes the result a second time. Only the survivor was ever asked to.

**Fix.** While one member of a step with several is left and no hash of the result is saved, every worker that replays the step hashes the result and reports that, whatever its size. An equal hash confirms
the result. A different one is evidence against nobody: the survivor replays, and both are judged by that replay. The leader waits two seconds for such a worker to appear. It then waits while one is starting,
loading, replaying or hashing, until that has shown no progress for ten seconds plus an allowance for the state's size, and for ten minutes at most, or ten seconds once the survivor's loop has ended. `status` says so, and the workers' `timeout` does not run.

**What is left.** Take two jobs in which no other worker ever comes. The survivor's `apply` has gone wrong in one and not in the other, and the runtime sees the same in both. D16 demands a replay in the
first, and D7 forbids it in the second. Waiting for ever would hang both, so no rule keeps all the promises. The survivor replays, and prints that no second worker has confirmed its state. If it has left by `break`
it can't replay, so `instep export --store` fails until the job is run again. The survivor may be a member, or [a spare that has outlived them all](../when-d7-yields.md). The drill's checker counts exactly this case as a replay, and not as a violation.

If the survivor had drifted and is then lost, its sound replacement replays the log twice, since a replay that differs from the survivor's hash may itself be the wrong one.
That is the cost of [the fix for an unreported replay](replay-that-was-not-reported.md). The check of the promises shows it in the job `drifted_survivor_gets_a_notice`, and excuses only this case and the one above. Its expected failure is `the_sound_replacement_of_a_drifted_survivor_loads_the_state_once`.

A replacement that no host knows of within two seconds is not awaited, since every job without one would stand still for as long. That includes a slow program that `instep run` has not started itself:
the drill's Python stand-in once took 3.2 s to join on a busy machine. A member that was only paused, and hashed only a share of the result, is not asked for more.

**Test.** `tests/test_unwitnessed_drift.py` kills a worker inside its `apply`, and has two expected failures for what is left, which the job `sole_survivor` of the check of the promises shows too. `crates/sim/tests/scripts/unconfirmed_results.rs` has spares and replacements for two to eight
members and up to 16 GiB, with takeovers, `break`, a spare that drifts, and one that gets nowhere.

**Cost.** If nobody comes, the replay begins up to 1.5 s later than before, and a loss of saved data in that time has the survivor believed. A worker that is on its way but stuck costs ten seconds, or 40 s at 15.8 GB.
One that downloads slowly, or whose host restarts and downloads again and again, costs up to the whole ten minutes.
Every spare hashes the state once when a job shrinks to one member. The roster has one more field, and a worker gets two new messages.

**Review.** An independent review found that `instep stop` did not shorten the wait for a slow replacement. The survivor left after 30 s with no last snapshot, and without a store it was then believed, so a drifted state
became the job's. That is why the wait is short once the loop has ended (`a_stop_does_not_wait_for_a_slow_replacement_until_the_survivor_has_gone`). [A notice](drift-that-nobody-else-has-hashed.md) had that effect too, and now has the survivor save a reserve.
It also [read the replaced tests](../readings/survivor.md).

An independent review traced two further reloads to [another bug](returning-members-drop-their-state.md).
