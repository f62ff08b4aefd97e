# Second readings: three replaced tests and the judge, since be907a1

An independent review, which wrote none of these changes, read them. It also read every line that another commit from `be907a1` to `0a07411` removes from `tests`, the simulator or `verification/`.

| commit | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `548780f`, the same faulty worker is restarted | Yes. For the first index it made four workers give up in turn, for which docs/api.md promises the error. | It had a gap: nothing was checked after the last restart. That is **tightened.** It has 8 restarts in place of 20, where three would show the bug. The scripts pass without the fix, as their author says, so only the unit test guards that. |
| `de94ac3`, a stray run begins a job anew | Yes. That is documented for a job without a step. | Yes. The excuse needs a stray run's fence, a newest record of step 0 and no reported step. It then lasts for the whole run, like the one for an accepted loss, but covers only the worker's error. A fence that drops steps is judged as before. |
| `161d126`, a late fence in a store that was emptied twice | Yes. Nothing could tell that leader of the other job. | Yes. It needs an emptied store without any record, a put for the sender's own job, and another job with that store in the ledger. A put beside a record is judged as before. |
| `d9ace87`, the judge excuses an accepted loss | Yes. It knew of no loss that an operator may accept. | It was **weaker:** it went by when a step was applied, so a receipt, a flush or an export of a given-up step was excused even after the loss. A forged record passed. It is **tightened** to what was said before the loss, and that forgery is in the self-test. The step comes from the dry run, but both jobs check it against what they know to be saved. |

The three changes to the simulator were judged by reading, and the judge by forgery. No control that existed on `be907a1` has changed in that range.

## Commits with another subject
| commit | change | verdict |
| --- | --- | --- |
| `2725515` | Three scripts, all added since `be907a1`, get another set-up | One gets steady steps, with the same demand. One has a spare drift in place of a member, with the same demand. One **lost a check,** that the worker with notice has left within 25 s, and only ran for that time. The check is **back,** and passes. |
| `d3cb587`, `66c11cf`, `770a641` | Scripts catch planted bugs again | They add scripts and assertions. No limit, workload or seed has changed. |
| `cfd61ed`, `69c8f0a`, `0c67928`, `5c698e3` | Tests get a helper, an argument or further cases | The old cases keep their sizes, limits and assertions. |
| `5bfb1a2`, `925d67e` | The simulator follows a new field | No check has changed. |

All others only add tests, or remove the mark of an expected failure.

## Two later changes
Another independent review, which wrote neither, read these.

| commit | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `e22da2af`, a piece that the ledger names | Yes. It demanded the needless wait of K32. | It was **weaker.** It also left those pieces out if the fence that gave their steps up was never committed, and so shared [the runtime's mistake](../bugs/k29-k30-k32-takeovers.md). It is **tightened:** they count while a witness that has answered lacks the ledger's fence. No run has shown the difference, since the oracle excuses that bug's fork either way, by reading for the sake of the uncommitted fence. Only the script's own assertion guards it. |
| `a6785f3c`, the unit test's block of epochs | Yes, as a result of the fix: a block of a million has no room for a random place. | Not quite. It compared the constant with itself, and took the start of the block for the furthest that a damaged fence can have skipped. It is **tightened** to the documented 10^13, and to the furthest place. |
