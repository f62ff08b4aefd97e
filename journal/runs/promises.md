# Runs of the check of the promises, after 759261fb

An independent review, which wrote none of the runtime, made these runs. The seed was fixed beforehand. The machine had 32 cores and other work, at a load of 20 to 330. [verification.md](verification.md) has the earlier runs.

## For comparison, the first runs, on 17b4704

The seeds 1, 2 and 3 were fixed beforehand, and each was run once. The machine had 32 cores and other work, at a load of 25 to 67.
**32 of the 64 promises that the check judges are broken, and 32 held.** None was left unexercised. The other 41 of the list are not its to judge.

| seed | time | steps | receipts | epochs | faults | exports | held | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 9 min 26 s | 25,658 | 265,535 | 534 | 409 | 291 | 32 | 32 |
| 2 | 9 min 51 s | 26,138 | 285,885 | 564 | 406 | 292 | 33 | 31 |
| 3 | 9 min 29 s | 29,177 | 306,815 | 505 | 397 | 287 | 33 | 31 |
| all | | 80,973 | 858,235 | 1,603 | 1,212 | 870 | 32 | 32 |

The nine random campaigns had 63,271 of those steps and 1,091 of the faults, and broke nothing. Every break comes from a short job.

### Broken
B3, B5, B6, B8, B9, B10, B17, B18, B19, D1, D3, D4, D6, D16, D18, D21, D22, D28, D29, D37, D41, D45, D46, D51, D52, D54, D55, D58, D80, D81, D82 and D83.

instep is at fault in each. Each job broke its promises with all three seeds, unless its row says otherwise, and holds them with `--control`.
Only the first row was not known before. A number under "cause" is that of a scenario in [tests/attacks](../../tests/attacks),
and of its file in [journal/bugs](../../journal/bugs). Files and lines are those of 17b4704.

| job | what happened | promises | cause |
| --- | --- | --- | --- |
| borrowed_flush | The store loses objects while the loops flush, and the job stands still until the workers' `timeout`. The flush waits for a commit, the commit for a snapshot, and the snapshot for the workers to load the state again. | B8, D41 | **802**; `poll_committed` in `crates/protocol/src/worker/mod.rs`, lines 178 to 199 |
| one_disk_of_three | Two of three hosts pause, and the third is lost with its disk. Committed steps are lost. | B17, B19, D45 | 704 |
| lost_store | `instep store --accept-data-loss` says that it keeps every step, and the members drop the only state. | B19, D58 | 204 |
| witness_leaves | The leader sees later steps on a damaged disk, forgets them when that host leaves, and confirms them again. | B3, B17, B18, B19, D3, D4, D6, D46, D51 | 701 |
| restored_ledger | One host of three commits steps and is lost. On a restored ledger the others confirm them again. | B3, B17, B18, B19, D3, D4, D6, D37; D51 with seeds 2 and 3 | 716 |
| drift, large_drift | A member that has drifted is left alone and believed. Joiners, exports and "finished" workers have its wrong state. | B5, B17, D1, D16, D18, D21, D52 | 702 |
| borrowed_break | A borrowed state is saved at a `break`, and is trained on. | B5, B17, D1, D18, D52 | 703 |
| mistakes | A second submission under one name gets the first one's sum. | B6, B9 | 304 |
| last_samples | Three of four workers are summed in the last step without a sample. | D80 | 305 |
| export_after_break | After a `break` the export is of step 0. | D22 | 711 |
| dead_disk | `status` counts the copies on a disk that is dead. | D45 | 109 |
| slow_sample | One sample takes 2 s, and the job takes no further step. | B8 | 308 |
| slow_worker | A worker that the job needs takes 1.5 s, and the job takes no further step. | B8 | 309 |
| spare_loses_large_packets | A spare behind a wrong MTU stops all commits. | B8, D29 | 714 |
| spare_cut_off | The member can't end while its spare is cut off. | B8, D22, D29 | 706 |
| early_stop | The members stop early, and the spare waits on. | B8 | 705 |
| late_return | A host returns to a finished job under a new leader, and waits on. | B8 | 709 |
| hung_worker | A hung worker keeps its host alive after `instep stop`. | B8, D55 | 321 |
| undialable_host | A host that can't be dialled causes over an epoch a second. | B10 | 401 |
| host_without_peers | The healthy hosts are removed, and the faulty one stays. This depends on the hosts' random ids, and came only with seed 1. | D28 | 407 |
| slow_store | A worker in `commit` is removed as late, again and again. | D81 | 801 |
| commands_amid_faults | A resize fails during a takeover, an evicted host comes back, and a restarted leader lifts a stop. | D82; D54; D83 | 205; 211; 208 |
| commands_without_hosts | A job whose hosts are gone can be neither exported nor stopped. | D52, D55 | 214 |

### Held
B1, B2, B4, B7, B11, B15, B16, D2, D5, D7, D8, D9, D10, D12, D13, D14, D20, D23, D24, D30, D31, D32, D34, D36, D39, D40, D47, D53, D56, D60, D61 and D67.

That says only that this check did not break them. Scenarios break several, by means that the check leaves out, and PROMISES.md names those.
The short jobs long_pause, short_timeout, many_vanish, full_store and store_moves broke nothing.
The self-test catches all of its 39 forgeries.

### A fourth seed
Seed 4 was run afterwards, with the checker unchanged: 35,106 steps, 320,705 receipts and 362 faults. It broke the same 32 promises, and D40, since a new leader did not say that
the store is full. It also showed two new bugs, and a second run of its campaign `wide` showed a third, which breaks D30. Among the three are these:

- A host whose large outgoing packets were lost was removed and admitted about 90 times a minute (B10).
- A leader that was cut off from the store did not hand over, and no step was taken for 60 s (D30).

So random campaigns do find things, and every new seed is worth running.

## The check and the scenarios
Each ran once, and the two ran side by side. The build was `df2c62bb` merged with `b9dc08b3`, the rules for overload. It lacks what was merged later, such as the piece map.

| command | result |
| --- | --- |
| `make promises ARGS='--seed 20270208'` | **Failed: D7 is broken,** and 76 promises held. The 78 jobs had 30,130 steps, 571 epochs, 242,449 receipts, 508 faults and 468 exports. |
| `make attacks` | All 155 scenarios passed. |

The break is one needless replay in the campaign `small`, by [a survivor that was admitted again](../bugs/readmitted-survivor-gets-no-second-opinion.md).
D7 yielded to D16 four times, once in each of `sole_survivor`, `replaying_survivor_is_lost`, `survivor_and_store_are_lost` and `drifted_survivor_gets_a_notice`.

Before that, three of those four jobs ran on `f3f8be7b` with the seed 1 to try the new judge, and broke nothing. The self-test passed 57 of its 58 lines.
The other was a mistake in a new forgery. Once corrected, it was caught on the same record.

## The reproductions of the known losses
On `e2cbcc44`, all 24 cases and controls of the six known losses passed, and seven of seven jobs that `759261fb` had saved went on.

## Tries at breaking the fixes
These ran on real processes, on builds between `2d84832f` and the one above. A disk was deleted as soon as its host had exited with 0 and without `keep this disk`. No try lost a step that a disk or a worker still had, and none gave a wrong state.

| fix | variations | result |
| --- | --- | --- |
| Damage outlasts the leader | After the damage is found, the ledger is lost, or everything is killed. | Both held. |
| The store is verified | `instep stop`; hosts that exit in turn; an emptied bucket; lost or damaged records; 403; a leader that restarts; notices during and after the loop; one machine without `--dir`. | **One fault:** without `--dir`, the host said `keep this disk` and deleted that directory. `5c10ba7d` is its fix. With all records damaged, the hosts exit with 1, and the next run waits for `instep recover`. The other eight held. |
| `instep init` needs a store | A leader on `0.0.0.0` or `[::]` that is reached by loopback; `INSTEP_NO_STORE` empty, `0` or `false`. | All were refused. |
| Last copies | Evictions; a successor that gets a notice or dies; no leader; no successor; notices in turn; one copy; a signal to the whole group; four ways to end a job. | All 15 held. If the hosts of a job that has ended exit in turn and only the last disk is kept, the export works, but a further run needs `instep recover`, which costs no step. |
| A spare's snapshot | A blackout and a second restart; a notice. | Both held. |
| A survivor with a full disk | The store loses its objects too; the survivor gets a notice during its replay. | Both held, in a second run. |
| Format 5 | A lost ledger; two lost disks; a move to S3 first; hosts or the coordinator upgraded first; the old release started again, with and without a store; an old emergency snapshot. | All eight held. |
| Overload and links, with 10 or 12 hosts | Five cut pairs; halves that lose large packets; a zone cut one way; no links at all; a pause after all hosts have stuttered; a leader that stutters and then hangs. | None hung. The longest stalls were 0.9, 19.3, 11.1, 11.0, 5.3 and 1.4 s, in that order. The halves took 8 epochs in a minute, and 20 in their first run. |

Some first runs failed by the review's own mistakes. One deleted the store's folder `data`, for which the job rightly waits. In one, a rebuild replaced the program, so the successors could not talk to the leader and the job was lost.
The six for overload stopped halfway at an error in their script.

## A repeat on 6b0553f0
An author of the runtime ran the unchanged check once more, with the new seed 20270209. All 77 promises held. The 78 jobs had 34,009 steps, 617 epochs, 290,306 receipts, 538 faults and 520 exports.
The break of D7 above is not fixed, and this seed did not meet it.

## The new paths
An independent review, which wrote none of the runtime, added D92 to D111 to the list, and 30 jobs to the check ([paths.py](../../verification/promises/paths.py)). A job counts only if its record shows that it took its path.
The three seeds were fixed beforehand, and each ran once. The machine had 32 cores and other work, at a load of 40 to 220. The migrations ran against a built `759261fb`. The self-test passes all of its 66 lines.

| seed | build | jobs | steps | receipts | faults | promises | jobs that did not show their path |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20270301 | `f9ac9d8b` | 99 | 44,154 | 355,302 | 923 | 87 held, **4 broken,** 2 not exercised | 3 |
| 20270302 | `0921ad58` | 106 | 53,513 | 402,198 | 1,043 | 95 held, **1 broken** | 1 |
| 20270303 | `64042069` | 108 | 54,714 | 374,648 | 1,109 | all 97 held | 0 |

- **In the first,** R6 broke B8, B10 and D29, in `small` and `host_loses_large_packets`. D7 broke in `hashers_are_lost_after_a_drift`, by a tie that is [by design](../readings/new-paths.md#changes-to-the-check-of-the-promises).
  The status did not yet show zones and delegates, so two campaigns could not show that they had them.
- **In the second,** R8 broke D7, in `joiner_is_left_alone`.
- **In both of those,** `joins_from_memory` did not take its path. It read its store as files, past the thin line that was to make the log slow. `joins_without_a_log` did take it.

The third run lacks `ffcb9048`, which changed a rule for commits after a store is given up. So on `c5bd5d01`, 14 short jobs for stores, recovery and the migration ran with the same seed, and so did `small` and `disks`, with `--minutes 2`.
They had 104 faults, and broke nothing. Neither did `large_pytorch`, run once with a tensor of 36 MB. Its usual 12 MB are too few for a result to reuse a gradient's memory.

**D7 now yields in four cases, where 759261fb had two.** The replay for lost hashers and the repeat of a lone replay each cost one worker a reload, and no data. The third run needed each once. No run lost a committed step or gave a wrong answer.

On `4aaa721f`, all 155 scenarios of `make attacks` passed. On `f9ac9d8b`, the six reproductions of lost steps passed, and three of the four for fleets. The fourth, a host with a thin line, failed at 0.58 steps a second.
It passed on `4aaa721f`, which has its fix, at 2.93 of 3.00.

### Findings
All are fixed, except that R5 is only documented. Each fix was checked with the program that had shown the fault.

| | what happened | found by |
| --- | --- | --- |
| R1 | With accumulation and a loss that ignores `num_items_in_batch`, as Llama's classifier does, the Trainer's gradient depended on the number of workers. Three logged a loss of 1.67, and one process 4.50. | 18 variations against the stock trainers |
| R2 | `from_huggingface(stream.skip(40))` gave 30 of the 40 items that `stream.take(40)` held out. `take` and `interleave_datasets` gave other items too. | reading |
| R3 | Under `local_steps=`, a loop that kept `optimizer.step()` or `scheduler.step()` took each twice. | reading |
| R4 | A Mixtral with its router's loss was refused for a flag that transformers sets. | the variations |
| R5 | A torchmetrics object, or a maximum, that `training_step` logs is of one worker alone. | the variations |
| R6 | With lanes, a host that lost its large packets stopped the job for over a minute, and was not removed. | an old job of the check |
| R7 | On a fork that skipped a part of a batch, the trainers cut every later batch, and gave each piece a whole batch's weight. | a trainer on a fork |
| R8 | A joiner from memory became a member before its frozen step was committed. When the others were lost, it dropped 34 agreed steps. No receipt was lost. | the second reading of `9a61f58f`, which had taught the oracle to excuse it |
| R9 | With `start_step=`, a run on one machine that crashed before its first step kept its state, so the mended program trained on the wrong checkpoint. | reading |
| R10 | With `start_step=` and `local_steps=`, a scheduler that was loaded from the checkpoint was stepped through its past again. | reading |

### The review's own mistakes
Short trials with the seed 7 came before each run. In those, one job emptied the store itself, one waited for a receipt that only the next call could bring, and one ran on a stale build.
One state had a single block, so no hasher was missed, and one cut outlasted the 4 s for which a host is relayed. The judge took samples that a fork had yet to skip for owed ones, and a host that is its own delegate for one that has a delegate.

## The last runs
Four seeds were fixed before any of these runs, and each runs once: 20270400 for an early run on `9261a096`, and 20270401, 20270402 and 20270403 for the final code.

The early run held all 97 promises, at a load of 100 to 250 on 32 cores. Its 108 jobs had 51,859 steps, 1,123 epochs, 372,565 receipts, 1,065 faults and 1,135 exports, and each showed its path.
D7 yielded ten times: five for a sole survivor, three for the replacement of one, one for lost hashers and one for a lone replay.
It took 30 minutes, since the check trained its own reference for `large_pytorch` on 32 threads of that machine. It now uses one.
[The attacks that followed](tested-delegates-and-early-release.md) found faults that it had missed, and became the jobs of [aimed.py](../../verification/promises/aimed.py).

### On the final code
These ran on `998ddb8e`, side by side with each other and with builds and sweeps, at a load of 67 to 363 on 32 cores. The judge excused only the two reloads of [D7](../../verification/promises/PROMISES.md#d7-yields-to-d16).
**No run lost a committed step or gave a wrong answer. But none of the three seeds exited with 0, and six scenarios and two reproductions failed.**

| seed | jobs | steps | receipts | faults | exports | promises | exit code |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20270401 | 129 | 53,257 | 344,258 | 1,026 | 1,644 | all 100 held | 2 |
| 20270402 | 129 | 54,882 | 332,383 | 1,021 | 1,646 | all 100 held | 2 |
| 20270403 | 129 | 51,579 | 328,304 | 959 | 1,583 | 99 held, **D24 broken** | 1 |

- **D24 was broken by the review.** A host of `small` got a SIGTERM that no fault had sent, in the second in which the review signalled a stale list of process ids. That job then held, alone, with the same seed and 53 faults.
- **In all three, `joins_from_memory` did not take its path.** In the run that was examined it took about two steps a second, so the log was probably the quicker way. Four or five other jobs did join from memory. Alone, with 20270401, it took the path and held.

The self-test passed. So did the six reproductions of lost steps, four of the five of wrong models, three of the four for fleets, the jobs that 759261fb had saved, and that version's examples. Of the 155 scenarios, **149 passed.**
Each failure ran again, unchanged, at a load of 70 to 140, to see whether it needs the load. That does not undo it.

| failed | how | at the lower load |
| --- | --- | --- |
| 714 | **No step was committed for 60 s.** Only one member's host still counted, the spare could not fetch from it, and status named `instep evict spare`. That looks like [an open bug](../bugs/sole-member-that-nobody-reaches.md), but its logs were not kept. | passed |
| 710 | A joiner had read 118 MB of a state of 100 MB, and had taken no step in 130 s. The cause is not known. | passed |
| 501, 514 | PyTorch programs did not end in 80 and 150 s. | passed |
| 29, 707 | Their set-up ran out of time. 29 did so twice. | passed |
| changed settings; a notice to every process | Their set-up with PyTorch ran out of time. The first did so twice. | passed |

Before that, on `cf4b4638`, the first 99 scenarios and 14 of the 16 reproductions passed at a load of about 80. That run was stopped for the final code, and nothing in it had failed.

## Why those runs were not clean
An independent review traced the failures on `b5858eb8`. To starve a scenario, it ran all of it on one core, beside up to 40 busy loops.

**`joins_from_memory` was wrong, and the runtime right.** A host fetches the snapshot while its worker starts. Where Python took over 2 s, the host had all 48 MB before the worker asked, and 56 MB of log were then the shorter way.
The joiner's line is now thin until its worker has started. On one core the old job took its path in none of five joins, and the new one in four.

**714 was wrong too, and stuck for good.** It spoiled every connection that was opened after the spare had started. So once a member had been silent for 300 ms and dialled again, no two hosts could exchange a piece, and one host alone commits nothing.
Starving it did not show that in two runs. Pausing a member for 3 s gave nearly the same message. The scenario now spoils only the spare's path, and has that pause too.
Its first draft broke the members' link for a moment, and so **found a real hang:** the spare that could not fetch was admitted, and the job then waited for its disk.

**710 has two causes, and both are the runtime's.**

| set-up | what happened |
| --- | --- |
| Three busy loops | It passed. |
| Twelve, from the 30th second | It failed, after 139 MB. In a traced run the starved store fell silent, and the learner began again from nothing, twice. In the end that store answered no request in time, and no step was committed for three minutes. |
| No busy loop, and a line that is silent for 12 s | The learner went on where it was. But at step 3,078, with 95 MB in hand, it began again: the held log had become too long to describe in a commit record. |

So a download that lasts for more than about 3,000 small steps never ended, and the scenario had passed only because its job takes fewer than 34 steps a second. With a download of 170 s it failed, and so did `759261fb`.
The other four scenarios ran out of time while PyTorch started or while they were set up. They were not traced further.
The hang and the first cause of 710 are fixed since, the latter for jobs with a store, and the download of 170 s now ends. A store that is silent for long still costs a learner its download.

## The paths that were added after b5858eb8
Each was tried as it was merged, with the seed 20270500 and at a load of 140 to 260. The jobs of [saving.py](../../verification/promises/saving.py) broke nothing.

- **Kept steps.** Of seven faults while one was unwritten, the kill and the pause of four hosts of five each had it missed, as the [weaker promise](../../verification/promises/PROMISES.md#d108-and-d8-were-weakened) allows.
- **`--memory 85MB`.** Through 13 faults each, the hosts of three jobs peaked at 48 to 64 MB of shared memory.
- **Notices.** A lone member in a lock, a socket's read, a slow poll or SIGSTOP was killed after 20 s, and the job resumed exactly. One that slept for 30 s was spared. **A healthy one that waited for a sleeping child was killed,** which is the documented price.
- **A first hash that served all members** (`71e9ccda`) broke two jobs, and was reverted for it. In `hashers_large_drift`, healthy workers got an error and the job waited for `--mended`.
  In `hashers_change_undoes_a_drift`, over a hundred steps were committed on a changed state.

The review's own mistakes: one job slowed its store through a relay that its cuts then missed, one restarted a coordinator with the old store, and one let a member hang in a sleep, for which D115 yields.

On `b5858eb8`, all eleven reproductions of lost steps and wrong models passed. Of 500 fresh programs with aliases, 291 resumed exactly and 208 were refused; one ran out of its 10 s on spare processor time. Of 200 that freeze layers, 157 were exact and 43 refused.

## The runs on 91ffad0d
The first three seeds were fixed before any of this work, and the fourth while they ran. Each ran once, on 30 cores. **No run lost a committed step or gave a wrong answer. But one seed, three scenarios, the survey and both fuzzers failed.**

| seed | load | steps | receipts | faults | exports | promises | `make promises` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20270501 | 100 to 374 | 62,458 | 403,227 | 1,303 | 1,696 | all 102 held | passed |
| 20270502 | the same | 64,631 | 404,241 | 1,306 | 1,685 | 99 held; **D7, D95 and D98 broken** | **failed** |
| 20270503 | the same | 66,425 | 431,318 | 1,287 | 1,709 | all 102 held | passed |
| 20270504 | 62 to 177 | 81,460 | 555,713 | 1,484 | 1,675 | all 102 held | passed |

Each had 142 jobs, and every job took its path. The load was meant to stay under 40. But the review ran the three seeds side by side, and let the survey spin on 30 threads.

**The break was the judge's.** In `delegates_without_a_store`, a cut of the leader's side took two of three members away, 30 ms after a step. The third replayed it, which is D7's first case.
The judge knew a host as lost only if a fault named it. Corrected, it finds nothing broken in that same record. The fourth seed had the corrected judge, whose self-test passes all of its 71 lines.

**`make attacks` passed 152 of 155** beside the three seeds. Its runner was paused twice, so that it began no scenario at the highest load. A second whole run, beside the fourth seed, passed all 155. That does not undo the first.

| failed | what its logs show |
| --- | --- |
| 29 | Its set-up did not reach 1,500 steps in 180 s. |
| 401 | There was no storm, but only 63 steps where 73 are needed. |
| 501 | The error was right each time, but four starts of PyTorch took over 80 s. |

**The survey and the fuzzers found a regression.** Since `0307f140`, each `join` kept 256 GiB of addresses, so a process got `HostError` after about 300 joins. Scenario 514 has only 200.
The survey resumed 109 cases in one process, and 209 in four. The fuzzers lost 345 of their 700 programs so, and in further processes none of those was wrong.

All 15 reproductions of lost steps, wrong models and fleets passed. So did the seven jobs that 759261fb had saved, and that version's examples. Under churn, PyTorch workers kept 1.02, 0.98 and 0.99 of their calm pace, on the loaded machine.

### On the fix for that regression
With `ca45a778`, a `join` keeps 256 MiB of addresses. In one process each, the survey resumed 209 cases, and the fuzzers found nothing wrong in 700 fresh programs: 444 were exact, and 256 refused.
Scenario 514 and two jobs with a tight `--memory` passed. The other scenarios and the reproductions were not run again.
On `d6eaad75`, which has that fix, the seven released jobs went on. A fifth seed, 20270505, held all 102 promises there, in 142 jobs with 77,940 steps and 1,414 faults.

## After the judge lost its excuses for kept steps
On `f83dbed0`, seed 21 ran the seven jobs `kept`, `kept_step_is_unwritten`, `kept_steps_are_lost`, `fork`, `kept_steps_move`, `kept_without_a_log` and `kept_without_a_store`.
They broke nothing in 198 faults and 337 exports of kept steps. The whole check was not run.

An independent review of the core ran 200 jobs of its own on `3bd73c1c`, with seeds 7000 to 7199, and judged 80 promises, several only in part. In 24,432 committed steps and 1,725 faults and commands, it found no lost step and no wrong result.
Its judge flagged 39 jobs, all of which changed the state on purpose. Those that were traced follow the manual, but not all were traced.

## The run on e2c23521
An independent review ran the seed 20270110, which was fixed beforehand, once, with `--minutes 6 --jobs 6`. It took 26 minutes beside a whole run of the tests, at a load of 50 to 97 on 32 cores.
The three jobs that need 759261fb ran beside it with the same seed. **No committed step was lost, and no worker got a wrong result. But six jobs failed.** Every job ran to a verdict, and no failure is put down to the load.

| jobs | epochs | receipts | faults | exports | promises |
| --- | --- | --- | --- | --- | --- |
| 142 | 1,286 | 394,757 | 1,087 | 1,471 | 96 held; **B8, D24, D41, D101, D108 and D111 broken** |

D7 yielded twelve times: nine for a sole survivor, and three for the replacement of one.

**`kept_steps_move` broke D108, which has [since been fixed](../keeping-the-only-copy.md#kept-steps-during-a-move).** The job moved from the disks to a store at step 321. The new term logged five objects as lost in that store, and three answers of status within 0.3 s listed 0, 1 and 15 of the 16 kept steps.
They warned that the store lacked a part of the others. The disks had them all, and the hosts were just copying them. All 16 were listed again afterwards, and the job went on after every disk was then emptied.
The judge was not changed, and the job was not run again. Whether 594fb2cb does the same was not tried.

**The three jobs of `only_state_is_ahead` broke B8, D41 and D101.** Each leaves one member with a step that nobody else has hashed, and spoils the store. That member [is no longer believed](../bugs/drift-that-nobody-else-has-hashed.md), so no step came for 60 s.
The jobs now run `instep recover`, demand that it offers the state as unverified, and allow it no loss. All three then took that path and held, with 4,646 receipts and 27 faults.
In the failed runs, status named the right command, but gave a missing shard of the log as the reason, and not the message that the manual has for this wait.

**The two jobs of `begins_at_a_checkpoint` broke B8, D24 and D111.** Their workers have random initial states, and every host was killed before the first step. Each later worker then got `StateMismatch`, as the changelog says.
The hosts that those kills restart now have `--mended 0`. Both then held, with 1,664 receipts and 12 faults. In at least one of them the first kill came after the first step, so that run says little about the flag.
In the failed runs, status spoke of "step 1", although the jobs began with step 1,235.

The self-test passed its 71 lines before and after the change to `begins_at_a_checkpoint`. The judge is unchanged. No worker that had drifted got `True` from a `flush`, but the check hardly tries that, so D202 rests on its own tests.

## The run on 1e78acee
It is the first with groups, `--save-every`, rounded partial sums and the watch. The seed 20270210 ran once, in two calls side by side, at a load of up to 113 on 32 cores.
The first call had the first eleven campaigns at their full length. It was ended after them, so it printed only a verdict for each job. The second had the other jobs, with `--minutes 4`.

| call | jobs | receipts | faults | result |
| --- | --- | --- | --- | --- |
| campaigns | 11 | 437,340 | 1,055 | None broke a promise. |
| the others | 137 | 198,496 | 629 | 96 promises held, four were not exercised, and **B8 was broken** |

B8 was broken by the check's own worker, in the three jobs that begin under 759261fb. It had begun to read `WORLD_SIZE`, which that release doesn't set, and so never joined. With that mended, the three held, with 4,781 receipts and 17 faults.

The differential test ran beside it with the seed 270110, and 332 of its 333 cases matched. The other was [a sound resume that is refused](../bugs/tensor-rate-after-a-checkpoint.md).

## The rehearsal for 0.3.0
The seed 20270601 ran once on 9dd0c590, with `--minutes 4 --jobs 10`, in 21 minutes at a load of 35 to 220 on 32 cores. Its 151 jobs had 68,144 steps, 359,127 receipts, 1,038 faults and 1,706 exports.
It held 101 promises. **`kept_step_is_unwritten` broke D108, by the job's own mistake.** It still demanded that no step is applied after an unwritten kept step, and steps [may now overtake one](../overtaking-a-kept-step.md).
Every kept step was there at its end. The job now demands that no later step has a receipt before the kept one can be exported, and held with the same seed.

The list then lacked the promises of groups, shares, `--save-every`, overtaking and the new commands, which became D221 to D243. Twenty jobs were added for them. Their first runs found three mistakes of their own, and none of instep's.

| what failed | why |
| --- | --- |
| A group's kept samples came twice. | The new worker joined `step.kept` over its processes. Unlike `step.samples`, it is the whole group's. |
| A share of 28 samples, out of 64 among five members in micro-batches of 2, was over twice the even share. | The new judge rounded after doubling. The even shares are 12 and 14, so 28 is allowed. |
| A campaign had no step with a kept pass. | Its seven faults had removed no member in a step. Only the two jobs that aim at passes now demand one. |

A twenty-first job, `rollout_that_drifts_as_the_majority`, shows [the bug that was then open](../bugs/new-version-outvotes-the-old.md): on 9dd0c590 it broke D7 and D24 within 9 s. It held with that bug's fix.

## The runs for 0.3.0
These seeds were fixed before the code was frozen: **20270701, 20270702 and 20270703.** Each is to run once, whole, with `--minutes 6 --jobs 10`, side by side.

They ran on bdb9b062, with the three jobs that need 759261fb, and took about 40 minutes. **No committed or kept step was lost, no result was wrong, and no job hung. One job of 516 broke D108.** Every job ran to its end and took its paths.

| seed | jobs | steps | epochs | receipts | faults | exports | promises | replays in which D7 yielded |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20270701 | 172 | 79,651 | 2,073 | 382,064 | 1,472 | 2,606 | all 112 held | 12 |
| 20270702 | 172 | 83,904 | 1,968 | 403,949 | 1,414 | 2,568 | 111 held; **D108 broken** | 10 |
| 20270703 | 172 | 83,689 | 2,007 | 403,767 | 1,358 | 2,637 | all 112 held | 13 |

Thirty jobs at once took the load to 430 on 32 cores. So after eleven minutes the three checks took turns at starting jobs, and the load was then 70 to 190. No running job was paused for that.
The campaigns ran in the first part, so each had fewer steps and faults than on a quiet machine.

| the new paths, in all three | signs |
| --- | --- |
| committed steps with a group | 60,758 |
| steps with uneven shares | 10,499 |
| steps with a kept pass | 164 |
| commits under `--save-every` | 2,189 |
| faults while steps had overtaken a kept step | 42 |
| steps that `instep keep` printed | 258 |
| hosts that a rollout replaced | 90 |

**`kept_steps_move` broke D108 with 20270702, by [a bug that has been fixed since](../bugs/kept-steps-unlisted-after-their-holder-returns.md).** The job had three copies on four hosts, and two of those had lost their disks in the last 6 s. A third was killed and restarted just as the job moved to a store.
Eleven answers of status, within 1.2 s, left out up to 8 of 25 kept steps, and warned that the store lacked a part of them. Ten of those answers came when that host was listed again. The hosts then put all steps into the store.
Every disk was emptied 4 s later, and all 44 kept steps were exported at the end. The judge was not changed, and the job was not run again.

The first of those answers was right, since the steps could not be had without that host. The judge would have flagged it too, because it excuses an absent holder only in a job without a store.

After the fix, `kept_steps_move` alone ran with 20270702, 20270711 and 20270712, and broke nothing. A seed doesn't fix the timing, so the evidence for the fix is its script.
