# Runs of the checks up to 759261fb

Every run up to the first release, the failed ones too. [docs/verification.md](../../docs/verification.md) says how to run the checks today.

## The check of the promises
[A frozen list](../../verification/promises/PROMISES.md) says what instep promises. [The check](../../verification/promises/README.md) runs jobs whose
machines fail under load, and holds what their clients sent and got back against that list. Both are the work of independent reviews that wrote
none of the runtime. `make promises ARGS='--seed N'` repeats it, as root, in about ten minutes.

These are its runs, the failed and the partial ones too. No run was repeated to get a pass. All were on one machine of 32 cores that had other work, at a load of
25 to 67 for the seeds 1 to 3, of about 90 to 270 for the whole runs of 20270105 and 20270106, of about 40 to 115 for 20270107, of about 50 to 245 for 20270108, of about 35 to 120 for 20270109, of about 25 to 140 for 20270110 and 20270111, of about 35 to 195 for 20270112 to 20270114, and of about 30 to 195 for the runs from `9b1c4605` on. A number in the last column is that of a scenario in
[tests/attacks](../../tests/attacks) and, once it is fixed, of a file in [journal/bugs](../bugs).

| commit | seed | jobs | steps | receipts | faults | held | broken | what was broken, and by which bugs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `17b4704` | 1 | all 32 | 25,658 | 265,535 | 409 | 32 | **32** | B3, B5, B6, B8, B9, B10, B17, B18, B19, D1, D3, D4, D6, D16, D18, D21, D22, D28, D29, D37, D41, D45, D46, D51, D52, D54, D55, D58, D80, D81, D82 and D83. [The results](promises.md#for-comparison-the-first-runs-on-17b4704) have the causes, of which 802 was new. |
| `17b4704` | 2 | all 32 | 26,138 | 285,885 | 406 | 33 | **31** | The same, but for D28. |
| `17b4704` | 3 | all 32 | 29,177 | 306,815 | 397 | 33 | **31** | The same, but for D28. |
| `17b4704` | 4 | all 32 | 35,106 | 320,705 | 362 | 31 | **33** | Those of seed 1, and D40: a new leader did not say that the store is full. It showed two new bugs. One is a storm of epochs while a host's large packets are lost. |
| `17b4704` | 4 | `wide` | not kept | | | | | That storm (B10), and a new bug: [a leader without its store did not hand over](../bugs/handover-during-a-listing.md) (D30). |
| `17b4704` | not kept | `mistakes`, 333 times | not kept | | | | | Two runs showed a new bug: [status gave the samples of a step that was not committed](../bugs/status-samples-of-an-uncommitted-step.md) (D51). |
| `27a7a84` | 20270105 | all 32 | 24,335 | 242,464 | 443 | 38 | **26** | B3, B5, B8, B10, B17, B18, B19, D1, D3, D4, D6, D16, D18, D21, D22, D28, D29, D37, D41, D45, D52, D54, D55, D81, D82 and D83. By 109, 205, 208, 211, 214, 308, 309, 401, 407, 702 to 706, 709, 711, 714, 716, 801 and 802. |
| `17b4704` | 20270105 | drafts of 12 new jobs | 3,325 | 4,894 | 11 | 23 | **21** | B3, B8, B9, B10, B17, B18, B19, D3, D4, D6, D22, D24, D28, D30, D41, D51, D52, D58, D60, D63 and D82. By 206, 210, 323, 326, 342, 347, 409, 602 and that storm. Three drafts missed their bugs; one was dropped, and two were changed. |
| `17b4704` | 20270105 | those two | 349 | 698 | 2 | 24 | **7** | B3, B8, B17, B19, D16, D24 and D85, by 303. `deposed_leader` missed its bug again, and was changed. |
| `17b4704` | 20270105 | `deposed_leader` | 305 | 610 | 1 | 26 | **2** | B17 and D51, by 411. |
| `27a7a84` | 20270105 | the 11 new jobs, with `--control` | 1,787 | 4,611 | 8 | 41 | 0 | |
| `27a7a84` | 20270105 | `deposed_leader` after its change, with `--control` | 926 | 1,852 | 1 | 28 | 0 | |
| `27a7a84` | 20270105 | the 11 new jobs | 1,198 | 3,000 | 11 | 33 | **9** | B3, B8, B10, B17, B19, D16, D24, D30 and D85. By 303, 409 and that storm. |
| `cf3178e` | 20270106 | all 43 | 28,898 | 267,672 | 449 | 46 | **20** | B3, B5, B8, B10, B17, B19, D1, D16, D18, D21, D22, D24, D28, D41, D52, D54, D55, D81, D82 and D85. By 205, 211, 214, 303, 308, 309, 401, 407, 702, 703, 705, 709, 711, 801, 802 and that storm. |
| `0a7cdef` | 20270106 | the 4 jobs for 205, 214, 705 and 709 | 848 | 1,766 | 8 | 38 | **1** | D54, by 211. |
| `1f71001` | 20270107 | all 43 | 33,800 | 356,449 | 446 | 65 | **1** | D28, by a new bug: [links that were just mended count against the healthy hosts](../bugs/mended-links-count-against-healthy-hosts.md). |
| with that fix, `1585a4b` | 20270107 | `host_without_peers`, run by the fix's author | 538 | 1,660 | 4 | | 0 | |
| `05eda2c` | 20270108 | all 43 | 28,031 | 241,649 | 461 | 66 | 0 | |
| `05eda2c` | 20270108 | drafts of 8 new jobs | 744 | 1,195 | 20 | 29 | **8** | B3, B8, B17, B19, D4, D6, D22 and D41. By three known issues, [the last host](../bugs/no-reserve-after-a-restart-or-a-notice.md), [paused members](../bugs/paused-members-drop-the-only-state.md) and [705](../bugs/705-709-712-the-end-of-a-job.md), and by a new bug: [a loop that ends one step short](../bugs/finished-one-step-short.md). |
| `05eda2c` | 20270108 | a ninth, `change_at_the_end` | 40 | 80 | 0 | 23 | **1** | D21, by a new bug: [an entry that is replaced after the last step](../bugs/entry-replaced-after-the-last-step.md). |
| `05eda2c` | 20270108 | those 9, with `--control` | 1,970 | 9,945 | 17 | 35 | **1** | B19, by an error of the two jobs for the last host. Their control left the other hosts running, and took those hosts' receipts for repeated ones. Both were changed. |
| `05eda2c` | 20270108 | those two after the change, with `--control` | 1,536 | 9,216 | 4 | 29 | 0 | |
| `05eda2c` | 20270108 | those two after the change | 20 | 160 | 4 | 23 | **6** | B3, B17, B19, D4, D6 and D51, by the known issue of the last host. |
| `8514a08` | 20270108 | the 2 jobs for the new bugs, after their fixes | 47 | 108 | 1 | 30 | 0 | |
| `4b39280` | 20270108 | `last_host_and_new_leader` and `paused_and_new_leader`, after their fixes | 167 | 334 | 7 | 31 | 0 | |
| `d58acdc` | 20270108 | the same two, after further changes to the reserve | 171 | 372 | 7 | 30 | 0 | |
| `a3908e1` | 20270109 | all 52 | 29,336 | 295,129 | 451 | 61 | **5** | B3, B8, B17, B19 and D85, all in `loop_changes_state`, which [restarted a refused program without `--mended`](../bugs/check-restarts-a-refused-program.md). That job was replaced. |
| `a3908e1` | 20270109 | `loop_changes_state` after its replacement | 54 | 104 | 1 | 30 | 0 | |
| `a3908e1` | 20270109 | the same, with `--control` | 68 | 136 | 1 | 28 | 0 | |
| `be907a1` | 20270110 | all 52 | 28,043 | 267,240 | 488 | 66 | 0 | |
| `be907a1` | 20270110 | 13 new jobs, for an operator's procedures and PyTorch | 2,907 | 9,710 | 49 | 57 | 0 | |
| `be907a1` | 20270110 | those 13, with `--control` | 2,283 | 9,055 | 19 | 54 | **2** | B8 and D43, by an error of the control of `second_run`, which killed the S3 server with the first run. It was changed. |
| `be907a1` | 20270110 | that control after the change | 395 | 790 | 1 | 29 | 0 | |
| `e7223cc` | 20270111 | the 62 short jobs | 11,533 | 32,635 | 124 | 64 | **7** | B5, B17, D1, D16, D18, D21 and D52, all in `large_drift`: [a drift that nobody else had hashed became the job's state](../bugs/drift-that-nobody-else-has-hashed.md). `be907a1` has that bug too. |
| `8ef3f40` | 20270112 | all 65 | 30,616 | 273,273 | 495 | 77 | 0 | |
| `8ef3f40` | 20270113 | all 32 of the check as it was first written | 21,542 | 232,002 | 400 | 64 | 0 | |
| `29b7152` | 20270114 | all 65, with `--minutes 6 --jobs 9` | 24,379 | 166,733 | 365 | 77 | 0 | None that the check judges. Its record shows the break of D7 that is described below. |
| `9b1c4605` | 20270115 | all 65 | 30,116 | 276,669 | 441 | 77 | 0 | Its record was judged again once the judge knew D7's second sentence, and has no reload of a healthy survivor. |
| `9b1c4605` | 20270114 | `one_disk_of_three`, 19 times | 312 | 819 | 38 | 29 or 30 | **1** | D7, in one run, when the records were judged again. By the known issue of [the sole survivor](../bugs/healthy-lone-survivor-reloads.md), and by a new bug: [returning members](../bugs/returning-members-drop-their-state.md). |
| `9b1c4605` | 20270115 | drafts of 2 jobs for that bug | 71 | 207 | 5 | 28 | **4** | B8, B19, D7 and D28, by the same two bugs. |
| `9b1c4605` | 20270115 | those 2, with `--control` | 73 | 206 | 5 | 31 | 0 | |
| `9b1c4605` | 20270115 | 9 new jobs, those 2 among them | 1,728 | 4,507 | 14 | 28 | **9** | D7, by the same two bugs. B5, B17, D1, D7, D16, D18, D21 and D52, by the known issue of [a drift without a store](../bugs/drift-that-nobody-else-has-hashed.md). D61, by an error of `last_host_gets_a_store` that is described below. |
| `9b1c4605` | 20270115 | those 9, with `--control` | 1,607 | 4,372 | 12 | 34 | **1** | D61, by the same error. |
| `9b1c4605` | 20270115 | the 4 that were then changed | 1,248 | 2,245 | 8 | 34 | **4** | B8, B19, D7 and D28, by the sole survivor and the returning members. |
| `9b1c4605` | 20270115 | those 4, with `--control` | 1,283 | 2,252 | 7 | 35 | 0 | |
| `9b1c4605` | 20270114 | `small`, with `--minutes 6` | 6,019 | 11,864 | 44 | 48 | 0 | |
| `9b1c4605` | 20270116 | the same | 2,504 | 5,743 | 61 | 46 | **1** | D7, by three replays of a sole survivor. The leader's log gives that cause for each. |
| `42b4f1da` | 20270115 | the 5 jobs with a sole survivor | 1,455 | 3,686 | 8 | 25 | **11** | B5, B8, B17, B19, D1, D7, D16, D18, D21, D28 and D52, by the sole survivor, the returning members and the drift without a store. |
| `b1ff6101` | 20270116 | all 74, with `--minutes 8 --jobs 8` | 24,600 | 210,260 | 456 | 69 | **8** | D7, by [the sole survivor](../bugs/healthy-lone-survivor-reloads.md). B5, B17, D1, D16, D18, D21 and D52, by [the drift without a store](../bugs/drift-that-nobody-else-has-hashed.md). Both are known issues. |
| `ab7adf36` | 20270117 | all 74 | 31,655 | 301,761 | 456 | 69 | **8** | The same eight, by the same two known issues. |
| `377fcc33` | 20270118 | all 74, with `--minutes 5 --jobs 10` | 24,988 | 198,989 | 262 | 69 | **8** | The same. |
| `a5b0a7f4` | 20270119 | all 74 | 36,773 | 330,523 | 498 | 69 | **8** | The same. |
| `a5b0a7f4` | 20270119 | drafts of 4 new jobs | 617 | 1,655 | 15 | 35 | **2** | B8 and B19, in `survivor_gets_a_notice`: [the host left with the only copy](../bugs/reserve-ends-the-stay.md). The drafts for a drift and for an eviction missed their bugs, and were changed. |
| `a5b0a7f4` | 20270119 | 6 further drafts, one run each | 1,383 | 2,489 | 20 | 28 to 35 | **10** | B5, B17, B18, D1, D16, D18, D21 and D52, by [a drifted survivor with a notice](../bugs/drift-that-nobody-else-has-hashed.md). B8 and D54, in one of four drafts, by [an evicted worker that is never released](../bugs/leaver-is-asked-about-a-later-step.md). |
| `a5b0a7f4` | 20270119 | the 4 new jobs, with `--control` | 917 | 2,480 | 13 | 36 | 0 | |
| `a5b0a7f4` | 20270119 | the 4 new jobs | 657 | 1,707 | 15 | 28 | **10** | B8 and B19, by the host that left. B5, B17, B18, D1, D16, D18, D21 and D52, by the drifted survivor. |
| `a5b0a7f4` | 20270119 | `evicted_amid_unsaved_steps`, 4 times | 1,370 | 1,485 | 12 | 28 or 30 | **2** | B8 and D54, in two runs, by the evicted worker. |
| `81625775` | 20270120 | all 78 | 32,255 | 282,611 | 524 | 67 | **10** | D7, by [the sole survivor](../bugs/healthy-lone-survivor-reloads.md). B5, B17, D1, D16, D18, D21 and D52, by [the drift without a store](../bugs/drift-that-nobody-else-has-hashed.md). B8 and B19, by [the host that left with the only copy](../bugs/reserve-ends-the-stay.md). All three were known issues. |
| with the fixes of [an unreported replay](../bugs/replay-that-was-not-reported.md) and of [hosts that return](../bugs/survivor-believed-although-the-hosts-return.md) | 20270119 | `drifted_survivor_gets_a_notice`, `survivor_gets_a_notice_below_the_minimum` and `sole_survivor_drifts_without_a_store`, one run each | 810 | 3,120 | 9 | 36 | **1** | D7, in the first job: the replacement's replay differed from the lost survivor's hash, so it replayed again. No job ended with a wrong model. |
| with a first fix for [the last host](../bugs/last-host-leaves-during-a-copy.md), run by its author | 20270119 | the 3 jobs of a survivor with a notice | 814 | 2,274 | 12 | 35 | 0 | |
| the same | 20270119 | `evicted_amid_unsaved_steps`, 4 times | 268 | 359 | 12 | 30 | 0 | |
| with a second version of that fix | 20270119 | the 3 jobs of a survivor with a notice | 800 | 2,240 | 12 | 34 | **1** | D56, in two jobs, by that version: the host stayed for 40 s after the learner had the state. That was changed. |
| with its last version | 20270119 | those 3 and `evicted_amid_unsaved_steps` | 884 | 2,374 | 15 | 37 | 0 | |
| `005b9ed6` | 20270121 | all 78, with `--jobs 7` | 28,692 | 214,117 | 515 | 76 | **1** | D7, in five jobs, by the known issue of [the sole survivor](../bugs/healthy-lone-survivor-reloads.md). |
| `005b9ed6` | 20270122 | the same | 30,464 | 220,617 | 537 | 76 | **1** | The same. |
| `005b9ed6` | 20270123 | the same | 28,302 | 237,804 | 477 | 76 | **1** | The same. |

On `27a7a84`, `cf3178e` and `0a7cdef`, every break came from a known bug that was not yet fixed in that commit, and the random campaigns broke nothing.
On `1f71001`, no answer was wrong and no saved step was lost, and 42 of the 43 jobs broke nothing, the campaigns among them. In `host_without_peers`, three healthy
hosts were removed for a faulty one, which went on alone. The simulator shows the same, so the load was not the cause. That case is fixed, and a neighbouring one is a known issue.
On `05eda2c` the 43 jobs broke nothing. Nine were then added for newer bugs, and five of those broke promises there.
On `a3908e1`, 51 of the 52 jobs broke nothing, the campaigns among them. The other met a wait that the fix of 501 has added on purpose: after a loop has changed the state, the job goes on only
with `--mended`. No answer was wrong and no step was lost.
On `be907a1` the 52 jobs broke nothing, and nor did 13 new ones. The check asks only for a reason when a job is below `--min-workers`, and so misses
[a break of D47](../bugs/too-few-workers-and-no-command.md) that a variation of a scenario showed.
On `e7223cc`, one short job of 62 ended with a wrong model, since its kills came a moment earlier in the step than in the runs before.
On `8ef3f40` no job broke anything, the campaigns among them. **One promise is broken there all the same.** The check then judged only the first sentence of D7, and the fix of that drift breaks the second:
[a healthy survivor reloads](../bugs/healthy-lone-survivor-reloads.md) if the other members die before they have hashed a step's result. A test with two workers showed that in six runs of six, and passed in its one run on `be907a1`.
The records of the 97 jobs on `8ef3f40` have no such reload. Those on `29b7152` have five, each of which rebuilt the state that the worker already had. Two were in the campaign `small`. In `one_disk_of_three` all three workers reloaded:
one when the other two were paused, and those two after the first one's disk was lost. The logs were not kept.
On `9b1c4605` the 65 jobs broke nothing. The three reloads of `one_disk_of_three` came again in one run of 19, and the last two were traced to [a bug of their own](../bugs/returning-members-drop-their-state.md), which can also lose committed steps.
Nine jobs were then added, and four of them break promises there: `sole_survivor`, `replaying_survivor_is_lost`, `survivor_and_store_are_lost` and `sole_survivor_drifts_without_a_store`.
Two of the nine were changed after their first run. `survivor_and_store_are_lost` lost no step if a paused host's disk happened to have the saved data, so the three jobs with its set-up and a store now begin on one host.
`last_host_gets_a_store` demanded that `instep store` ends a running leader's wait for a second host. No promise says so, and the command names `instep recover`, which does. The job now restarts the leader, as in [its bug](../bugs/store-command-returns-too-early.md).
On `b1ff6101` the returning members kept their states, and 70 of the 74 jobs broke nothing, the campaigns among them. In three, a sole survivor replayed a step. **The fourth ended with a wrong model:**
in `sole_survivor_drifts_without_a_store`, one host of six drifts as the other five are killed, and is believed because its disk lacks part of the log.
On `ab7adf36` and on `377fcc33` the same four jobs broke the same promises, **that wrong model included,** and the other 70 broke nothing.
So it was on `a5b0a7f4`. Four jobs were then added, and three of them break promises there. **`drifted_survivor_gets_a_notice` ends with a wrong model, and `survivor_gets_a_notice` loses every step:** its host exits with 0,
13 s after the notice, while the only other host is still downloading from it. In the control, whose last result is confirmed, that host stays until the copy is complete. `evicted_amid_unsaved_steps` meets its bug in about half of its runs.
`survivor_gets_a_notice_below_the_minimum` does not show the missing snapshot of its bug, since the host stays until the new one has the state, and no promise says how soon a snapshot is saved.
On `81625775` the drifted survivor with a notice and the evicted worker broke nothing in their one run, and nor did the campaigns. Five jobs of 78 broke promises. **`sole_survivor_drifts_without_a_store` still ended with a wrong model, and `survivor_gets_a_notice` still lost every step.**
On `005b9ed6` the three seeds were fixed beforehand and ran side by side, at a load of about 35 to 240. No job ended with a wrong model or lost a step, and 73 of the 78 broke nothing in each run. In the campaign `small` and in three short jobs,
a sole survivor replayed a step. In `drifted_survivor_gets_a_notice` the sound replacement loaded the state a second time. The judge does not mark that as known, but the README lists it. The fix `a3e4464c` came after these runs.
The judge's self-test caught all 39 forgeries on `17b4704`, and on `27a7a84` and `05eda2c` with the new jobs added. On `be907a1` it caught all of 41, and on `9b1c4605` all of what are now 46. Two runs before that one gave no verdict: one was stopped because a new forgery was too slow, and one could not start because its files were being rewritten. The runs of `--control` on `17b4704` broke nothing, and their counts were not kept.

## The scenarios
`make attacks` runs the 155 scenarios of [tests/attacks](../../tests/attacks), each of which has shown a bug or guards against a fix that lost data. Each was run once on `152c543`, and all passed.
All 155 were run once on `a3908e1`, at a load of about 35 to 120, and passed.
All 155 were run once on `8ef3f40`, at a load of about 45 to 195, and passed. They also passed once on `29b7152`, 15 at a time. None was skipped.
All 155 were run once on `ab7adf36`, eight at a time and at a load of about 50 to 195, and passed. None was skipped.
All 155 were run once on `6d9740dc`, five at a time and at a load of about 15 to 140, and passed.
All 155 were run once on `005b9ed6`, eight at a time and at a load of about 35 to 240, and passed. They also passed once there with `--control`, twelve at a time and at a load of about 80 to 135. None was skipped.
On `005b9ed6` the job of the real size passed with one worker. **[Five of 200,000 seeds of the simulator failed](../sweeps.md#on-005b9ed6) there,** none of them with a wrong answer.
All 155 were run once with `--control` on `9b1c4605`, five at a time, and passed. None was skipped.
All 155 were run once with `--control` on `05eda2c`, at a load of about 40 to 160, and passed. [200,000 seeds of the simulator](../sweeps.md) have run since those fixes. So have the drill of `heavy.toml` and
[a job of the real size on one machine](performance.md#the-real-size-on-one-machine). On `be907a1` the whole drills of `lumenfold-s3.toml` and `grey.toml` had [no violation](performance.md#the-verdicts-of-a-drill).
On `8162577` the job of the real size, with one worker, and the whole drills of `heavy.toml` and `grey.toml` were run again, and passed.
On `e19c57c` a drill of `heavy.toml` [on tight disks](performance.md#heavy-and-its-disks) was stopped before its verdict, since the machine ran short of disk.

On `05eda2c` an independent review also ran about 490 variations of the scenarios for wrong models and lost steps, with other numbers of workers and hosts, a store or none, `advance` or `commit`,
and the first or the last step. They showed four new bugs: [110](../bugs/finished-one-step-short.md) under `commit`, [303](../bugs/entry-replaced-after-the-last-step.md) in the last step,
[509](../bugs/restart-hides-the-error-for-a-gan.md) with restarts, and [513](../bugs/513-failed-first-attempt-is-kept.md) in a fleet. One of 503 showed [a limit](../bugs/change-just-before-a-kill.md), and some of 709 and 716 reached known issues.
Three more failed their scenario's test within what the documents allow: a store that is silent for 15 s is given up by `--accept-data-loss` (210), a state that is changed after a `break` gets no
snapshot, so the export is of an older step (711), and `flush` returns `True` for an old step in a worker that is preempted while it catches up (322).
About 360 variations were run on `8514a08`, and showed nothing new. About 220 on `5f58f51` showed that a fix had caused [a new bug](../bugs/drift-taken-for-a-change.md).

On `be907a1` an independent review ran 1,068 more: 64 runs of scenarios with other settings, 554 drawn variations of 14 scenarios, 150 jobs of five runs with changing layouts and endings, and 300 with one fault at
a first or last step. They had 1 to 17 workers, up to 8 hosts, and states of up to 40 MiB. None gave a wrong model or lost a step. One met the known wait of 705, one showed [a wait that names no command](../bugs/too-few-workers-and-no-command.md),
and four did not fit their scenario's set-up, so 411 was not varied. About 1,100 sums and means of extreme numbers showed that [a floating-point sum can overflow midway](../bugs/float-sum-overflows-midway.md).
Of 174 variations on `e7223cc`, two failed, both on known issues: that wait of 705, and [a drift among eight members that is taken for a change](../bugs/drift-taken-for-a-change.md).

An independent tester of the core ran a load script and a checker of its own, on jobs of 1 to 5 hosts and one of 51, with and without a store: 103 jobs on `81625775` and 16 on `e19c57cb`.
The 116 whose counts were kept had 37,525 steps, 122,363 receipts and 4,565 faults. These included reset connections, syncs that hang or fail, and an operator's commands amid other faults. No sum, state or cursor was wrong, and no committed step was lost.
Three times a host that came after an early stop was still waiting 25 s later, as in [705](../bugs/705-709-712-the-end-of-a-job.md). A host that is started while its disk fails every sync exits with 1.
**Three scenarios that were written from the code lost every step on `81625775`,** each with a control that did not:
- Without a store, all members' hosts got a notice while their replacements were connected and still starting their programs. They left without handing a copy over, in three runs of three.
- The store lost the last snapshot while the program evaluated after its loop. Neither the members nor a second run replaced it, in three runs of three.
- Without a store, hosts were lost one by one during such an evaluation, and no copy was replaced. The job exited with 0 and could not be exported, in two runs of two with five hosts of six lost, and in one of two with four.

On `a744dcd5`, after its fix, the first scenario lost nothing in four runs, one of them with a takeover. **It still lost committed steps if the hosts were evicted instead, in three runs of three, or if the only coordinator was down
for 3 s as they left, in two of two.** The other two scenarios failed there as before, in one run each. Two more jobs of the load script showed no problem.
All four were fixed afterwards, and held in one more run each: [the handover](../bugs/handover-ends-early.md), [the lost snapshot](../bugs/last-snapshot-lost-by-the-store.md) and [the lost hosts](../bugs/hosts-lost-during-the-evaluation.md).

## The earlier campaigns
The rest of this page is about the other programs in `verification/`.

What instep promises, how each promise was attacked, and what came of it. The list and the check are the work of independent
reviews. They use only the Python API and the `instep` command, and share nothing with the drill's checker. The latest review to extend the check wrote
none of the runtime but the fixes of [its own two findings](#what-was-found). The last run was by one that wrote none of it. They were last run whole on **`6213776`**, on real processes, and describe the rules of that commit. Each job
ran on one overloaded machine of eight cores.

Only `safeguards` has been run since, once, on `be907a1` with `S=40960`. Its 16 jobs had 72 attacks, 3,710 steps and 16,696 receipts, and no problem.

The whole was run once, with `S=36864`, which was chosen beforehand. **Four jobs of 68 failed to start,** because the test machine's disk was full and their etcd died. They were not run again, so `safeguards` lacks
four of its sixteen combinations on this commit. **In the other 64, no wrong result was given, no saved step was lost or redone unless an operator accepted that, and no job hung.**
A reading of the same commit found [a loss of committed steps](../bugs/701-715-later-pieces.md) that none of these attacks reaches, and that has since been fixed.

| run | jobs | faults | steps | receipts | applied, then given up | whole states | jobs that failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `rollbacks`: attacks on the ledger, the store and the disks | 8 | 72 | 5,476 | 55,564 | 137 | 3,785 | 0 |
| `campaign`: random bursts of faults | 16 | 662 | 2,321 | 18,994 | 5 | 2,246 | 0 |
| `disasters`: losses after which a job may have to wait | 8 | 24 | 482 | 4,756 | 13 | 613 | 0 |
| `impatience`: short pauses and slow workers | 4 | 106 | 595 | 11,753 | 1 | 1,222 | 0 |
| `saved_data`: snapshots, copies and the end of a job | 16 | 120 attacks, with 225 faults in bursts | 11,360 | 45,883 | 53 | 3,170 | 0 |
| `safeguards`: borrowed states, dry runs, fences and other jobs' data | 16 | 54 attacks | 3,052 | 12,980 | 24 | 1,040 | **4**, at `instep init` |

The last two also compared 878 exports, and the states of 241 finished workers, with the checker's own. These runs came before, on the way to that commit, and **three of the five whole checks had a failure**:

| version | runs | result |
| --- | --- | --- |
| `a014f94` | all six, `S=16384` | one job of 68 hung, in `safeguards`: the second finding. Three jobs of that campaign's draft had passed |
| with its fixes | `safeguards`, `S=16384` | no problem. [The journal](../snapshot-proof.md#spares-that-break-in-turn) has the runs of that attack alone |
| `24cf2c0` | all six, `S=20480` | one job of `safeguards` saved a wrong state: the first finding. In one of `saved_data` the check itself crashed |
| `9f1827e` | all six, `S=24576` | no problem |
| `7505487` | all six, `S=28672` | one job of `rollbacks` waited, as [a stated limit](../../docs/promises.md#where-the-job-waits) allows, where the attack demands that it go on. Neither was changed, so this can recur |
| `0c96217` | all six, `S=32768` | no problem |

The review before it had these runs:

| version | runs | result |
| --- | --- | --- |
| `1a7be90` | the first four, `S=4096` | 869 faults, no problem |
| about `1a7be90` | `saved_data` as a draft: seeds 1 and 14, then 4160 to 4175 | two findings, and two errors of the draft. One of those lost the results of the 16 jobs |
| with two fixes | `saved_data`, seeds 4160 to 4175 | one job of 16 failed, on its third finding |
| with all three | `saved_data`, seeds 4168 to 4175; `rollbacks` and `campaign`, `S=4224` | one job of 8 failed, on an error of the check; 733 faults, no problem |
| `aa33e57` | the first five, `S=8192` | no problem |
| `fe7a2dc`, which fixes a wrong snapshot that the simulator found | the first five, `S=12288`, by the author of that fix | no problem |

The simulator still has [rare seeds that fail](../sweeps.md), and [other findings are open](../open-findings.md).

[The journal](../outside-check.md) has the checkers' own errors. Other attacks have pages of their own:
[hostile input and the soak](hardening.md), the [simulator](../simulator.md),
[model checking](../model-checking.md) and [planted bugs](../planted-bugs.md).

## Repeating it
```sh
make build tools s3-server && export PATH=$PWD/.tools/bin:$PWD/.venv/bin:$PATH
S=512   # any multiple of 16; take a new one each time, and a new --out
python -m verification.rollbacks  --out out/rollbacks  --seed $((S - 8))  --jobs 8  --parallel 8
python -m verification.campaign   --out out/campaign   --seed $S          --jobs 16 --parallel 8 --faults 40
python -m verification.disasters  --out out/disasters  --seed $((S + 20)) --jobs 8  --parallel 8 --faults 3
python -m verification.impatience --out out/impatience --seed $((S + 40)) --jobs 4  --faults 25
python -m verification.saved_data --out out/saved_data --seed $((S + 64)) --jobs 16 --parallel 8
python -m verification.safeguards --out out/safeguards --seed $((S + 96)) --jobs 16 --parallel 8
```
That takes about 17 minutes on eight cores, after the build, and `saved_data` leaves 11 GB. Each command prints its problems and its counts, and exits
with 1 if it found any. A seed fixes the faults and not their timing. `make test` runs a sample of each.

A job has six hosts of two workers, or of four in `impatience`. In `saved_data` and `safeguards` it has one to six hosts, and mostly hot spares. Its seed chooses one coordinator or three on etcd; no
store, `file://` or `s3://`; and a loop that only calls `commit`, or one that mixes `advance`, `commit`, `flush` and
`aside`. Sixteen seeds in a row give every combination.

## The method
[`verification/worker.py`](../../verification/worker.py) writes down each try before it submits, and everything that it gets
back. Its gradients depend on who it is, its try, its samples and its state, and are small whole numbers, so their sums
are exact in any order. Each result also has a roll call of the tries that went into it.

The worker is meant to be awkward. It submits in a new order every step, in six types and with all five operations. Its
tensors change shapes, types or names every 40 steps. Some workers call `wait` or read `membership`, and in one step of
60 one rank makes a mistake. Its state starts different in every process, and grows at step 1.

With `advance`, the steps that were applied form a tree. [`check.py`](../../verification/check.py) trains every branch again
from what was sent, and compares. [`history.py`](../../verification/history.py) takes the branch that ends in the newest
epoch as the job's history, and requires everything that was called saved to lie on it.

In `saved_data` the loop also borrows the state, changing it for a moment, and it can be told to hang in `apply` or to end at a
given step. Each file that `instep export` writes goes into the record, as does each worker's state at its loop's end. States are compared by a CRC-32 of each array.

The checker can fail. `tests/test_verification*.py` forge 28 kinds of wrong event into real records, and 22 into a history with
`advance`. Two real jobs that lose steps are caught too, and four attacks of `saved_data` and five of `safeguards` fail on the version before the rules that they test.

## The promises
| promised | checked by |
| --- | --- |
| **1.** One contribution from each member of the epoch | a result's roll call is the epoch's list of members |
| The same bits for all, also in a step that is refused or given up | each update, and each result of `wait`, is the checker's own |
| **2.** A step with a receipt is never redone, nor given another receipt | all receipts lie on one chain, through every fault below |
| No step or sample is applied twice or skipped | each update lands on the state of the step before; each cursor is exactly the samples summed |
| `commit` applies only saved steps, and never guesses | what it applies is on the chain; no refused try is in a saved step |
| Receipts come in order, once, and for each saved step that a worker applied as a member | each worker's own order; none is missing at a later receipt, `flush` or `aside` |
| `job.committed` and `flush` tell the truth | what they call saved is on the chain; `flush` fails only if something was given up |
| `instep status` speaks only of committed steps | no contribution to such a step was begun after it said so |
| A step that is given up is followed by a reload, and nothing else is | no try is summed on another state; a worker goes back only from a step that was never saved, or as a learner while steps are being given up |
| Losing a worker, a host, the leader or the ledger makes no survivor reload | each is lost in turn |
| Unsaved steps go on for 10 s at most | the store is down for 14 s. No receipt comes, and status names the store |
| **3.** A joiner has the survivors' state | every byte, at a worker's first step after it catches up, and for all every 32 steps |
| **4.** A mismatch is never summed, and is raised only on the culprit | each error has the step, epoch, rank, tensor and kind of a real mistake |
| **5.** Epochs are never mixed, and never repeat | an epoch has one list of members; a tied try is summed only in its own epoch |
| `job.worker` is never reused, and no healthy worker fails | any error fails the run, except the forgotten verdict that [api.md](../../docs/api.md#errors) allows after a lost ledger. No worker raised that, or another error |
| The job goes on by itself where [the tables](../../docs/promises.md#what-each-setting-survives) say so | a new receipt within 60 s of each fault's end. The slowest after a burst took 11.5 s |
| Otherwise it waits, and says why | status gives the reason, and still does 4 or 7 s later (47 waits in `rollbacks` and `disasters`). In 16 of `saved_data` it only had to give it |
| Nothing goes back without `--accept-data-loss`, and then only as far as `instep recover` said | the job is the exact sequel of its old history at that step (5 losses accepted in `disasters`, and 8 in `saved_data`) |
| `survives` in status is true | disks are taken away only when it says that they may go |
| `instep init` refuses a job that it can see, and `instep recover` costs nothing if nothing is lost | both are given to a healthy job, and `init` again on an empty ledger |
| After `instep store`, the new store is enough | the old store, the ledger and every disk are destroyed as soon as the command returns |
| A second run on the store is kept out, and fences the first once that stands still | the first is paused, and wakes up while the second commits |
| A snapshot is the result of its step, and `export` speaks only of committed steps | each export, by `--join`, `--store` or `--dir`, has the checker's state and cursor of a step on the chain. It may fail amid faults, and not at rest |
| A job that has finished or was stopped has a snapshot of its last step, or makes one when it is run again | with no host running, the export is of that step. Also after a blackout at the last step |
| `job.outcome` is true | `"finished"` only at `until`, with the checker's state and every receipt; `"preempted"` only after a notice; `"stopped"` only after `instep stop`, or without a store for a host that missed the end. Every host exits with 0 |
| Spares keep copies, and a small fleet has one on each host | a blackout loses k - 1 disks, the members' first, and the job goes on. When it leaves one copy, the job waits, and `recover` costs no step |
| Only progress holds data | a member and a learner hang. Status calls them stalled, the store has no more than two snapshots and 10 s of steps, and they come back |
| A slow store or SlowDown is never called a loss | no status or log names `--accept-data-loss` in 24 s of a throttled restore. Giving that command anyway costs no step |
| A full store makes the job wait, and say so | every put is refused, and then every host is lost |
| `recover` gives up no more than its dry run printed | every object is taken away after the dry run. The command must fail, or the job go on from the printed step |
| `instep store` may be interrupted, and works to and from `--none` | it is killed and run again. The old place is destroyed as soon as it returns |
| The dry run binds `--accept-data-loss` after the ledger is lost, and from another machine | every object and every host is lost after the dry run, with the ledger or the operator's file. The command must refuse |
| The store keeps the previous snapshot until a disk has recorded the newest | no disk can save a commit record. 5 s after a snapshot, the store's earlier records must still give an export with the right state |
| A state that is borrowed at a `flush` or a `break` is in no snapshot | every loop changes the same single element before each `flush`, or before it breaks. Exports and restarted workers have the checker's state, and every host exits with 0 |
| Another job's directory is left as it is | a host is started on one: intact, without its commit record, and without its `job-ID` too. It must fail with the documented message, and change no byte of that job's files |
| A damaged fence is replaced, and never written over | a bit flips in the older commit records. A new term begins, new hosts can use the store, and the store alone is enough |

## The faults
| run | faults |
| --- | --- |
| `campaign` | Bursts of up to six, so most hit a job that is still recovering. Workers, hosts, agents, leaders and control machines are killed, paused or given notice. Disks come back old or empty, as does the whole ledger. An etcd member rejoins as a learner. Every host is lost, the store fails or hangs, and everything is killed at once. |
| `impatience` | The same, with pauses of 150 to 400 ms and workers that turn slow. |
| `disasters` | Every host is lost, after a store outage or a takeover, with or without the ledger, and sometimes with the store's last steps. Without a store, the ledger goes back while the last members are away or lose a disk. |
| `rollbacks` | An old ledger meets three stale hosts that were killed, paused or restored. The ledger goes back three times in a row. A blackout loses two disks. Objects and commit records are deleted, cut short or changed, or the store comes back old, with or without a takeover or a blackout; the store alone must then be enough again. A paused host wakes up with steps that were given up. |
| `saved_data` | Each job goes through those of the nine rows from "A snapshot is the result of its step" on that apply to it, in a random order. One of them is a dozen faults from `campaign`, with exports all the while. |
| `safeguards` | The same jobs go through those of the last five rows that apply to them. |

## What was found
The first two are from the latest review, and the rest from earlier ones.

| finding | state |
| --- | --- |
| Members left by `break` one after another, with a borrowed state. The first ones' hosts said goodbye, so the last member's state was taken for the only copy, saved, and trained on. | Fixed, and [later](../bugs/703-711-snapshot-after-a-break.md) also where those hosts have gone or a commit waits for that snapshot. |
| Without a store, spares that each took a step and left by `break` with a borrowed state saved no snapshot, and a later one waited for ever. | Fixed: 19 of 32 such jobs hung before, and none of 32 after. |
| `recover --accept-data-loss` counted on a state that only learners had, printed its step, and then made them drop it. It took a second loss after the dry run. | Fixed. |
| A spare that was paused while the job finished was admitted when it woke up, and waited for ever. | Fixed. |
| A learner replayed the log twice when an unsaved step was given up. | Fixed. |
| Every host is lost with unsaved steps while the leader lives. New learners replay the committed log, and when the unsaved steps are given up they load the snapshot and replay it again. Their state is right, but the API let `apply` see a step twice only in a worker that had applied steps that were given up. | [api.md](../../docs/api.md#updates-and-receipts) allows it, and so does the checker. A learner now keeps its state if its host has a hash to check it by. |
| A job hung after a takeover under `advance`, waiting for a snapshot to replace a damaged object. | Seen once, on `c1a79df`. It has not recurred in over 50 more damaged stores on later commits. |
| `job.committed` kept its old value after an accepted loss, and so called new steps saved. | Fixed. The same seeds pass. |
| Workers that were paused for seconds raised `Unreachable` at once if the ledger had gone back, or a second run had used the store. | Fixed where the verdict can be known, and documented otherwise. |

## What was not checked
- **Real machines.** The earlier runs on 32 VMs, with power loss, cut links, full disks and wrong clocks, were of `9fd8127`,
  before recovery was rewritten. They say nothing about this version. Here a blackout is `kill -9`, which loses no write
  that was not synced, and a pause stands in for a cut.
- **Real sizes and long histories:** more than 24 workers, a state of more than 3 MiB, jobs of more than about a thousand steps, the window's bound of
  512 MiB, GPUs, and a cloud's store.
- **`instep run` on one machine, any `--copies` but 3, and the [stated limits](../../docs/promises.md#the-limits).**
- **Every snapshot.** Only those that an export or a joiner happened to read are compared. The room that hosts' disks take is not measured.
- **Rounding.** Sums here are exact, so a summation order that varies would not show. A result that differs between
  members would.
- **Left to `tests/`:** PyTorch, `buffer`, `broadcast`, `all_gather`, `upcoming`, `abort`, `samples=`, `timeout`, a replica that
  drifts, a log that can't be replayed, full, late or hung disks, an unreadable object, a slow export's hold, a thin line, TLS,
  `resize` and `evict`.
- **Left to the simulator and `tests/`, of the newest rules:** the wait of a snapshot for a host that is cut off, the check of a restarted host's copies, a fence that the store
  loses under two leaders, a disk that has lost its commit record, members that dispute a result's hash, a borrowed state of more than 8 MiB a member, and the dry run of `instep store`.
- **Speed.** The README's figures are those of [performance.md](performance.md).
