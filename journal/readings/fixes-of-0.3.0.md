# Second readings of the tests that changed with the fixes of 0.3.0

An independent reader, who wrote none of these changes, compared each test, oracle and scenario that changed from 9aeb2be8 to 4dbbf9b3 with the one before it, by reading and without running any.
The verdicts are model-labelled. At 4dbbf9b3 these are still looser: c4e8dbfb, 93f37fae, f4937cb5 and 8a457b9e.

## Commits titled "Replace test"
| commit | test | verdict | why |
| --- | --- | --- | --- |
| c4143be6 | conda's Python, scenario 6704 | as strict | The stand-in can run twice, and removes the same function. |
| 63d8f087 | a batch that is dropped by `zero_grad` | as strict | Both programs get the upgrade step and keep their assertions. The old sharded program must now be refused. |
| e839b6db | processes with texts of their own | as strict | It expected the bug. Different texts must now be refused at equal lengths too, by name. |
| 416d97d4 | what a mix refuses | as strict | A set with `begins_at` is no longer refused, as the fix demands, and scenario 6802 checks its place. A second mix needs the upgrade step, and the same items are counted. |
| 9235eab5 | loops that read several sets | as strict | Each gets the upgrade step, and an expected failure has to pass. That step ends the demand that a resumed program need not make the sets that it has finished. |
| c4e8dbfb | several sets | **looser** | One program reads a single set, so the changelog asks nothing of it, yet it now states two. Its runs with sizes (4, 6) and (8, 2) had to pass, and must now be refused. The case with less than a batch left no longer says which items are missed. The rest is as strict, and tests/test_data_plan.py has the refusal of two sizes at a pass's start. |
| a23d8f50 | who may end as preempted | **looser** | The fix needs an excuse for a worker that slept through a stop. This one covers every worker of every host that is older than the last resume, for the rest of the run, even if that host heard the stop or started during it. It should need a host that is older than the stop, and end once that host has taken a step after the resume. |
| 38c25123 | who may leave without a verdict | **looser** | It takes over that wide excuse. The 3 s also count from the step's start, so a worker that slept may leave at once when it is told. They should count from the resume at the earliest. |
| 75226ed6 | a store's errors | as strict | The fix changes one kind, and a new row keeps the old one tested. |
| 85bf4e29 | a lone established member | as strict | It expected the tie that the fix ends. It now demands the losers and the sole voter exactly. |
| fa5c3734 | the oracle and workers on trial | **looser** in one place | A single culprit without a vote need no longer be named exactly: it may go unnamed, and others without a vote may be named. The new demand that no voter is hit could stand beside the old one. Counting only voters for a replay is what the fix demands. |
| afcd4c4b | the known issues | as strict | The same demands are made of the list in its new place. |
| cf176d16 | two open waits | as strict | Scripts take the place of two seeds, with the same waits and the same 20 s. |
| 3e0bd82c | a hung worker's hold on the log | as strict | The limit and the deletion are the same, with one more sound member. Beside a lone member that deletion is no longer demanded, as the fix requires, and a script demands a new snapshot within 120 s. |
| 93f37fae | two seeds of open bugs | **looser** | One has a new seed with the same failure. The other is deleted, as its message says, so [an open bug](../bugs/keep-hides-the-wait-for-a-second-host.md) has no test. |
| a45a283e | drifted sums, and a culprit without a vote | stricter | It meets the objections to c8e56908 and fa5c3734. A drifted worker must return its own state's sums or the sound one's, and the culprit must be named exactly. |
| 62017c43 | whose sums a new version gets | as strict | It expected the wrong answer of scenario 7705. The three timings stay, and both counts are exact. |
| 5b7e9ffb | a missed stop, and accidents within a group | stricter | It meets the objections to a23d8f50, 38c25123 and 0973cba9. The excuse needs a host that is older than the stop, and ends for a worker that has been a member since. The 3 s count from the resume. Each accident gets one restart. |

## Other commits
Those marked with * change an oracle's demand, or a test's workload or expectation, and so should have been "Replace test" commits.

| commit | test | verdict | why |
| --- | --- | --- | --- |
| c8e56908* | the simulator's evaluations | **looser** | A drifted worker may now return any sums, where it had to return its own state's. It should have to return those or the sound state's. For other workers the check is stricter, since the sums now cover the whole state. |
| fbf41b9a*, f4937cb5* | the oracle's needless reloads | **looser** | The fix needs an excuse for a lone member's replay, and the first commit allowed one for each host. The second renews it at each further report of a drift, and it never expires. So the oracle misses a member that must replay again and again. It should allow one for each disk and first lone step. |
| 8a457b9e* | a stale member in the drawn histories, which is new | **looser** | Any `StateMismatch` passes for the one message. With a batch below 6 a stale member may stay, even if it had samples. Only one without samples should be excused. |
| 0973cba9* | accidents within a group, which is new | **looser** | Both cases get two restarts in place of one, and no message says why. The case that aborts should keep one. Clearing only one layer is explained by cfb83b24. |
| dbd2a85f*, deea6580* | two new scripts | as strict | Each expects another exact answer, with its fix. |
| c9b2b8d8*, 66635062* | two new tests of groups | as strict | One now loads a snapshot. The other trades a stopped job with one mesh for one with two. |
| c8e56908, 6929fbbc, 8020342f, a99de416, 6a1d7cb9, de52dff5 | expected failures | stricter | Each now has to pass. |
| 2105e57a | two planted bugs | as strict | The quotes follow the code, and plant the same mistakes. |
| f247d605, 435f0633 | the differential test | as strict | It gains choices, and the new exclusions concern only those. |
| several | unit tests, golden files, the protocol's version, the stand-in for an accelerator | as strict | They follow new fields and calls. |

## Later commits
Another reader took these in the same way.

| commit | test | verdict | why |
| --- | --- | --- | --- |
| 6077015d | a lone member's reloads | stricter | It meets the objection to f4937cb5. A reload is excused once for each disk and first lone step. |
| f9a5bf4a | several sets, and stale members | stricter | It meets the objections to c4e8dbfb and 8a457b9e. A stale member's error is now known by its text, and not by its class. |
| 35ad5b59 | a lone member's store | **looser**, and undone | The scripts no longer covered a store that hides its room. Two of them are now expected to fail there, and all three also run with a store that tells it. |
| acb6cbc9 | scenario 7906 | **looser**, and undone | It no longer caught the refusal that it was written for. It is now expected to fail, and scenario 7920 follows the hint. |
| 3a1d5dcc | a slow store | **looser**, and undone | Twice the rate hid what reading back costs. The old rate is now [expected to fail](../bugs/reading-back-halves-a-store.md). |

The seed that 93f37fae deleted is back. It has to pass, since it no longer shows its bug.

## Scenarios
No number has left tests/attacks/guards.txt. Of 246 new scenarios, libraries and programs, all but these have the syntax trees of their originals, apart from docstrings and the order of imports.

| scenario | verdict | why |
| --- | --- | --- |
| 6101 | as strict | A lambda has become a function. |
| 6704 | as strict | See c4143be6. |
| 7608 | as strict | Its case with views of shards is now scenario 6310, unchanged, and is expected to fail as [an open bug](../bugs/6310-views-in-a-snapshot-of-0-3-0.md). |

The originals of 6501 to 6506 are about GPUs, and are not in tests/attacks.
