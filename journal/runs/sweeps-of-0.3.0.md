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

## Before the freeze
These seeds, from 1,400,000,000 on, were for finding failures. Most went to the new kinds of run, and to pairs and triples of them.

| code | sweeps | seeds | failed |
| --- | --- | --- | --- |
| `9dd0c590` | 29 | 27,600 | 4 |
| with the fix below, and the first correction | 12 | 19,050 | 3 |
| with the first three corrections | 14 | 4,200 | 0 |

The first row of the next table was known before. **One failure was the runtime's, and none lost a step.** Each seed runs to its end after its correction.

| `--always`, and the seed | reported as | what happens | state |
| --- | --- | --- | --- |
| `additive`, 7100262 | hang | A standby reads the job's only record, which is then damaged. It claims the ledger, and rightly asks for `instep recover`. The oracle forgot at a claim what a coordinator had read, and so saw no job. [An earlier reading](review-additive.md) had blamed a host with a store of its own, which played no part. | An error of the oracle, corrected, with a script. |
| `disk-snapshots,steered`, 1412000663 | broken contract | The job stops at step 172, and its ledger is restored. A starting leader answers `instep stop`, and the oracle took that ledger's step 121 for the stop's. No step followed the stop. | An error of the oracle, corrected. |
| `disk-snapshots`, 1404001006 | hang | One host is left, and an earlier witness's disk is gone, so it rightly waits for a second. The only other machine has a host that stays after its notice, for about 60 s in all. The oracle allowed for such a stay only while no worker ran. | A bounded wait. The oracle is corrected. |
| `kept,steered`, 1446001199 | lost step | `instep recover --accept-data-loss` goes back to a snapshot that only the disks still have. The store is full, and the leader deletes what was given up. The oracle looked only in the store, which could not rebuild that step before the deletion either. | An error of the oracle, corrected. |
| `save-every,steered`, 1451000213; `kept,steered`, 1446001141; `overtaking,steered,additive`, 1414000518 | growth | A starting leader rightly waits for its operator. The hosts last heard that the job was stopped, so the simulator replaces their workers again and again. Each one's pause between two loops counted as a fault, so the simulator's operator never acted. | An error of the simulator, corrected. |
| `save-every,kept,steered`, 1408000063 | hang | A departing host of a resumed job is given the same copy again and again. | [Fixed](../bugs/departing-host-of-a-resumed-job.md). |
