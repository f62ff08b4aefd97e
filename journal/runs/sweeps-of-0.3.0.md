# Sweeps of 0.3.0

## The ranges
The aim is 20,000 fresh seeds of each sweep, on the frozen code. These ranges were fixed before any of their seeds ran. Each sweep goes upwards from its first seed, and no seed is skipped or counted twice.
If time is short, the new and cheap sweeps come first.

| options of `instep-sim` | first seed |
| --- | --- |
| `--always save-every` | 1,500,000,000 |
| `--always steered` | 1,501,000,000 |
| `--always additive` | 1,502,000,000 |
| `--always disk-snapshots` | 1,503,000,000 |
| none | 1,504,000,000 |
| `--everyday` | 1,505,000,000 |
| `--always snapshots` | 1,506,000,000 |
| `--always kept` | 1,507,000,000 |
| `--always kept,snapshots` | 1,508,000,000 |
| `--always frozen-states` | 1,509,000,000 |
| `--always reckless` | 1,510,000,000 |
| `--always ending` | 1,511,000,000 |
| `--always huge-state` | 1,512,000,000 |
| `--always delegates` | 1,513,000,000 |
| `--always overtaking` | 1,514,000,000 |
| `--always wide` | 1,515,000,000 |
| `--always planned` | 1,516,000,000 |
| `--always long-faults` | 1,517,000,000 |
| `--always many-steps` | 1,518,000,000 |

Shares change in the runs of `additive`. The simulator has no groups, since a group is one worker to the protocol.

## On the frozen code
**18 of 226,140 seeds failed on `bdb9b062`, and only ten of the 19 sweeps reached 20,000.** The first 141,640 ran beside other work, and had four hours of processor time. The whole aim needs about 20.
The times are of those seeds, on one core of that loaded machine. The other 84,500 continued seven of the ranges, beside the test suite.

| sweep | seeds | failed | ms a seed |
| --- | --- | --- | --- |
| save-every | 20,000 | 3 | 92 |
| steered | 20,000 | 6 | 91 |
| additive | 20,000 | 1 | 104 |
| disk-snapshots | 20,000 | 0 | 90 |
| full | 20,000 | 0 | 87 |
| everyday | 20,000 | 1 | 95 |
| snapshots | 20,000 | 3 | 89 |
| kept | 20,000 | 2 | 95 |
| kept,snapshots | 20,000 | 2 | 95 |
| frozen-states | 20,000 | 0 | 88 |
| reckless | 8,000 | 0 | 94 |
| ending | 5,000 | 0 | 115 |
| huge-state | 5,000 | 0 | 114 |
| delegates | 4,000 | 0 | 145 |
| overtaking | 2,000 | 0 | 193 |
| wide | 700 | 0 | 263 |
| planned | 600 | 0 | 328 |
| long-faults | 600 | 0 | 400 |
| many-steps | 240 | 0 | 1,091 |

No failure lost a committed step or gave a wrong answer. Eleven are the runtime's, from ten causes, and stay open. Where a wait is said to end, the run was repeated with a longer deadline.

| `--always`, and the seed | reported as | what happens | state |
| --- | --- | --- | --- |
| `snapshots`, 1506002734 | hang | The only members' host sees another store. Commits stand still for as long, although a learners' host could write. | **[Open](../bugs/only-members-host-sees-another-store.md).** |
| `snapshots`, 1506018792 | hang | No member is left, and the store loses part of the snapshot. Joiners with an uncommitted state wait for a commit, which waits for a snapshot. | **[Open](../bugs/joiners-and-a-damaged-store-wait-for-each-other.md).** |
| `kept`, 1507007373 | hang | A rescue snapshot of an old step never ends once the lost host is back, so that of a kept step never begins. | **[Open](../bugs/rescue-snapshot-blocks-a-kept-step.md).** |
| `steered`, 1501012745 | hang | A stopped job has lost every disk. `instep resume` doesn't end, and `status` names no wait. | **[Open](../bugs/stopped-job-hides-its-lost-data.md).** |
| `additive`, 1502010629 | hang | At about 280 steps a second, two learners stay some 600 steps behind for 100 s. The members go on. | **[Open](../bugs/joiner-trails-very-short-steps.md).** |
| `save-every`, 1500003861 and 1500015549 | hang | After a takeover wait, a sole survivor waits 12 s for a replay that can't come. The wait ends. | [Open](../bugs/survivor-waits-for-a-replay-without-a-log.md). |
| `kept,snapshots`, 1508000750 | hang | A move between two loops holds the joiners for 20 s. The wait ends. | [Open](../bugs/move-between-two-loops-holds-joiners.md). |
| `save-every`, 1500013359 | hang | An ended job rightly waits 20 s for a third host, and doesn't say so. The wait ends. | [Open](../bugs/unnamed-wait-after-a-lost-store.md). |
| `steered`, 1501002987 | hang | A lone host rightly waits for a second, and `status` names another wait. It ends when that host returns. | [Open](../bugs/keep-hides-the-wait-for-a-second-host.md). |
| `steered`, 1501003453 | lost step | A withdrawn request to keep a step stays in the record. Nobody was told that the step is kept. | [Open](../bugs/withdrawn-request-to-keep-stays.md). |
| `kept,snapshots`, 1508000246 | lost step | An accepted loss brings back the displaced kept step 6, which a disk still has, and not step 9, which nobody has. `--keep-last` had deleted both. | An error of the oracle, corrected. |
| `steered`, 1501011452 and 1501019401 | wrong receipt | A worker that rested at a stop goes on with its loop after a resume. The oracle took it for one that had left. | An error of the oracle, corrected. |
| `steered`, 1501019578 | lost step | Seven kept steps have an unreadable slice. The scrub spends 8 s on each and puts it back, but the simulated store keeps those names unreadable, so each round is as slow. The newest is not in the first round, and its turn in the second would come 4 s after the deadline. | Damage that the scrub had not reached. The repair of that step was not seen. The oracle is not corrected, and there is no test. |
| `snapshots`, 1506004767 | hang | The ledger and the store go back during a move. Leaders take turns, and rightly name the job's store. The simulator's operator acts 3 s after the deadline, and the run then passes. | An error of the simulator, like [1003025170](../bugs/open-seeds-of-the-long-sweeps.md). Why it acts so late was not traced. It is not corrected, and there is no test. |
| `kept`, 1507013604 | needless reload | Step 19 is committed, 21 is agreed, and 20 is to be kept. Every worker that had applied them is dead, and their successors have only loaded step 18. A new leader gives step 21 up although a host has its results, so that they stop at 20 and save it. No living worker had step 21. | The runtime does this on purpose (`drop_overtaking`), and the oracle lacks that rule. The run ends at that fence, so the rest was not seen. The oracle is not corrected, and this seed has no test. |
| `--everyday` alone, 1505012490 | hang | Of 16 workers, two are three to ten times as slow as most others, and shares stay even since some are not additive. They are removed as stragglers six times, as the manual says. The job commits 594 steps. | An error of the oracle, which demands that all 16 stay members. It is not corrected, and there is no test. |

Two more seeds of `steered` were found in a review of rollouts, and pass now. 30003097 never ended, like 1451000213 below, and passed once that was corrected. In 31001657, the simulator's operator sent `instep require` once, to a leader that was still starting, and then started hosts of that version for ever. It now repeats the command.

## Before the freeze
These seeds, from 1,400,000,000 on, were for finding failures. Most went to the new kinds of run, and to pairs and triples of them.

| code | sweeps | seeds | failed |
| --- | --- | --- | --- |
| `9dd0c590` | 29 | 27,600 | 4 |
| with the fix below, and the first correction | 12 | 19,050 | 3 |
| with the first three corrections | 14 | 4,200 | 0 |
| with all five | 14 | 12,000 | 0 |
| the same, with the fix of rollouts | 6 | 3,300 | 0 |

The first row of the next table was known before. **One failure was the runtime's, and none lost a step.** Each seed runs to its end after its correction.

| `--always`, and the seed | reported as | what happens | state |
| --- | --- | --- | --- |
| `additive`, 7100262 | hang | A standby reads the job's only record, which is then damaged. It claims the ledger, and rightly asks for `instep recover`. The oracle forgot at a claim what a coordinator had read, and so saw no job. [An earlier reading](review-additive.md) had blamed a host with a store of its own, which played no part. | An error of the oracle, corrected, with a script. |
| `disk-snapshots,steered`, 1412000663 | broken contract | The job stops at step 172, and its ledger is restored. A starting leader answers `instep stop`, and the oracle took that ledger's step 121 for the stop's. No step followed the stop. | An error of the oracle, corrected. |
| `disk-snapshots`, 1404001006 | hang | One host is left, and an earlier witness's disk is gone, so it rightly waits for a second. The only other machine has a host that stays after its notice, for about 60 s in all. The oracle allowed for such a stay only while no worker ran. | A bounded wait. The oracle is corrected. |
| `kept,steered`, 1446001199 | lost step | `instep recover --accept-data-loss` goes back to a snapshot that only the disks still have. The store is full, and the leader deletes what was given up. The oracle looked only in the store, which could not rebuild that step before the deletion either. | An error of the oracle, corrected. |
| `save-every,steered`, 1451000213; `kept,steered`, 1446001141; `overtaking,steered,additive`, 1414000518 | growth | A starting leader rightly waits for its operator. The hosts last heard that the job was stopped, so the simulator replaces their workers again and again. Each one's pause between two loops counted as a fault, so the simulator's operator never acted. | An error of the simulator, corrected. |
| `save-every,kept,steered`, 1408000063 | hang | A departing host of a resumed job is given the same copy again and again. | [Fixed](../bugs/departing-host-of-a-resumed-job.md). |
