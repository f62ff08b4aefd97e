# Long sweeps of the new design

The aim is 100,000 fresh seeds of each sweep. These ranges were fixed before any of their seeds ran. Each sweep goes upwards from its first seed, and no seed is skipped or counted twice.

| options of `instep-sim` | first seed |
| --- | --- |
| none | 1,000,000,000 |
| `--everyday` | 1,001,000,000 |
| `--always snapshots` | 1,002,000,000 |
| `--always kept` | 1,003,000,000 |
| `--always kept,snapshots` | 1,004,000,000 |
| `--always frozen-states` | 1,005,000,000 |
| `--always delegates` | 1,006,000,000 |
| `--always reckless` | 1,007,000,000 |
| `--always wide` | 1,008,000,000 |
| `--always long-faults` | 1,009,000,000 |
| `--always huge-state` | 1,010,000,000 |
| `--always many-steps` | 1,011,000,000 |
| `--always ending` | 1,012,000,000 |

## What ran
**39 of 891,725 seeds failed.** The four dearest sweeps and `ending` did not reach 100,000. Each commit ran the seeds that follow those of the one before it.
`890121c0` has the code of `998ddb8e`, so only its column is of the frozen code. The times are of one core of a loaded machine, and add up to 18 hours.

| sweep | `3dbd08a5` | `b26c498e` | `ff6228e1` | `cec2ec4b` | `dc849196` | `890121c0` | all | failed | ms a seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| full | 3,500 | 58,500 | 19,500 | 3,000 | 10,000 | 5,500 | **100,000** | 6 | 57 |
| everyday | 3,500 | 58,000 | 20,000 | 3,000 | 10,000 | 5,500 | **100,000** | 3 | 57 |
| snapshots | 3,500 | 58,000 | 20,000 | 2,500 | 10,000 | 6,000 | **100,000** | 1 | 59 |
| kept | 3,500 | 58,000 | 20,000 | 2,500 | 10,000 | 6,000 | **100,000** | 7 | 59 |
| kept,snapshots | 3,500 | 58,000 | 20,000 | 2,500 | 10,000 | 6,000 | **100,000** | 4 | 62 |
| frozen-states | 3,500 | 58,000 | 20,000 | 2,500 | 10,000 | 6,000 | **100,000** | 10 | 58 |
| delegates | 3,250 | 58,250 | 20,000 | 2,500 | 10,000 | 6,000 | **100,000** | 3 | 94 |
| reckless | 3,000 | 58,500 | 20,000 | 2,500 | 10,000 | 6,000 | **100,000** | 3 | 59 |
| wide | 300 | 18,200 | 15,800 | 1,000 | 4,200 | 400 | **39,900** | 0 | 175 |
| long-faults | 300 | 2,800 | 1,000 | 100 | 500 | 300 | **5,000** | 0 | 213 |
| huge-state | 100 | 6,050 | 2,000 | 250 | 1,000 | 450 | **9,850** | 0 | 80 |
| many-steps | 50 | 1,200 | 400 | 50 | 200 | 75 | **1,975** | 2 | 598 |
| ending | 0 | 23,500 | 6,000 | 1,000 | 3,000 | 1,500 | **35,000** | 0 | 74 |

Three aimed sweeps ran on `b26c498e`. Their ranges were not written down beforehand.

| options | seeds | failed |
| --- | --- | --- |
| `--always ending --faults UnreadableObject,StoreDamage,StoreFlaky,SlowDown` | 2,000 from 1,020,000,000 | none |
| `--always ending,reckless --faults DiskLoss,PausedRestore,AcceptLoss` | 2,000 from 1,021,000,000 | none |
| `--always ending --faults UnreadableObject,PausedRestore,SecondLedger` | 3,000 from 1,022,000,000 | 1022001355 and 1022001826, [fixed](../bugs/hosts-linger-once-for-each-leader.md) |

## The failures
This table is as it was first written. [Its open and untraced seeds have since been traced, and most are fixed](../bugs/open-seeds-of-the-long-sweeps.md).
A run stops at the oracle's deadline. So where a wait is called bounded, that is by reading, unless the trace shows the exit.

| seeds | reported as | what happens | state |
| --- | --- | --- | --- |
| 1003035844 | lost step | After an excused second history, `instep recover --accept-data-loss` gives up a step that could be rebuilt. | **[Open](../bugs/open-seeds-of-the-long-sweeps.md).** |
| 1001030937, 1005029149 | needless reload | A lone worker replays once more. | **[Open](../bugs/open-seeds-of-the-long-sweeps.md).** |
| 1004031718 | hang | A joiner never catches up. | **[Open](../bugs/joiner-behind-short-steps.md).** |
| 1005019601, 1005032094 | hang | The job waits for a witness that is there. | [Fixed](../bugs/leaving-host-is-no-witness-again.md). The second was not traced, and passes since. |
| 1007009731, 1011000903 | hang | A finished job's host stays. | [Fixed](../bugs/last-hosts-wait-for-a-silent-one.md). The cause of the second was not found, and it passes since. |
| 1001052831 | hang | Hosts linger for a damaged store. | Not traced. It passes since [that fix](../bugs/hosts-linger-once-for-each-leader.md). |
| 1000009293, 1004038305 | needless reload | A job of one worker replays twice. | [Fixed](../bugs/lone-replay-of-a-forgotten-epoch.md). |
| 1005016426 | wrong answer | `instep recover` goes on from a reserve of two agreed steps that a takeover had dropped. The oracle knew no state after them. | An error of the oracle, corrected. The state then passes its check. |
| 1003027005, 1003055018 | lost step | A kept step is released by the job's own policy. The oracle went by a deposed leader's fence of a higher generation. | An error of the oracle, corrected. |
| 1005037064 | lost step | With `--copies 1`, below `--min-workers`, a slice's only copy is on a host that has a notice and still runs. Nothing is lost when the run stops. | The oracle counts only hosts that stay, and its complaint is that no copy was made within its deadline. A joiner loaded that snapshot afterwards, and four workers have its state. The host is kept by a resting worker, and the run ends before it leaves, so its handover was not seen. It passes on `ff6228e1`, perhaps only by its timing. |
| 1003025170, 1000037985, 1005053729, 1000054663, 1000062157, 1005095824 | hang | The ledger goes back, and up to 10 s pass before the next claim. A second wait follows, and the two pass the oracle's deadline. | Bounded waits. |
| 1011001296, 1006084224, 1005085946 | hang | Hosts of a finished job wait 10 s for a leader, and then linger 10 s for an unreadable object. | Bounded waits. |
| 1000012831, 1003047219, 1003057883, 1004060276, 1005078918 | hang | A worker that was told to leave hangs for 45 s. Its host has a last copy, and stays for 20 s after that worker has gone. The oracle counts from the notice. | A bounded wait. |
| 1001030278 | hang | The last host stays 40 s for a silent one. | [A bounded wait](../bugs/last-hosts-wait-for-a-silent-one.md), which `status` now names. |
| 1006025456, 1002053260 | hang | Among 16 or 17 workers, the simulator's own slow steps keep one or another out. Steps go on. | No hang. |
| 1004037241 | hang | Steps go on with all five members, and the oracle never calls that steady. One spare is still a learner. | The cause was not found. |
| 1007031220 | growth | At 400 steps a second the snapshot is 2,269 steps old. | Like [810001783](../sweeps.md), where the oracle's bound is too tight. Not traced further. |
| 1000020676 | hang | After an excused second history, a finished job is run again and again. | Like [172505070](../bugs/k31-k34-k37-seeds-that-were-not-traced.md), an error of the oracle. |
| 1005031374, 1007049893 | hang | The job names what the operator must do, and the simulator's operator does something else or nothing. | Probably errors of the simulator. Not traced further. |
| 1003062758, 1006092065 | hang | The ledger goes back, and 7 s pass before the next claim. `instep recover` is still checking the pieces at the deadline. | Whether that check ends was not traced. |

## The fuzzers
On `d9af6175`, each of the 24 targets ran for 80 s under libFuzzer, from a new corpus and a random seed. **None failed.** The machine was loaded, and a target that runs a whole job got through few inputs: `state-tree` 942,101, `links` 1,256,848, `messages` 657,861, `delegated` 1,992, `format-4` 825,880, `format-5` 482,200, `image` 1,321,609, `chunks` 346,519, `to-host` 3,055, `to-leader` 2,691, `socket` 3,094, `queue` 3,129, `segment` 35,075, `saved` 2,970, `slots` 5,475, `ledger` 3,995, `write-count` 5,073, `stored-record` 5,597, `object` 12,510, `names` 10,341, `chunk-reference` 832,308, `workload` 330,131, `frames` 311,958, `handshake` 84,664.
`delegated` then had 9 minutes and 2,934 inputs more, and passed.

These decoders were new since `759261fb`, and had no target:

| decoder | its target now |
| --- | --- |
| the delegates' parcels and batches; evaluations and scalars; the messages of kept steps and of commits by snapshot | `delegated`, and `messages` |
| what hosts say about their links, and their requests for pieces | `links`, and `messages` |
| a ledger's item with its format's number | `format-4` and `format-5` |
| the start of a state, as a streaming export reads it | `image` |
| a Python state's tree, in which `export --weights` finds the model | `state-tree` |

The answers of metadata services and of the clouds' APIs go through derived decoders of JSON and XML, and are not fuzzed. The messages of a join from memory are only decoded: no fuzzed job is set up to have one.

## Planted bugs
[The first whole run of `make planted`](../planted-bugs.md#the-first-whole-run) has its own entry.

## Later commits
**Four sweeps are still short of 100,000, and so are the two new ones,** which begin at 1,013,000,000 and 1,014,000,000. With `ending`, the four needed 28 hours of processor time, and ran only on what a loaded machine left over.
The simulator's profile is flat, with no function above 7%. With mimalloc, one loaded run was 9% slower and another 13% quicker, so it was not kept.

| sweep | `b5858eb8` | `df53f25b` | `9623e04d` | `b430715e` | `ad08783e` | `91ffad0d`, frozen | with all earlier ones |
| --- | --- | --- | --- | --- | --- | --- | --- |
| full | 0 | 0 | 0 | 500 | 900 | 1,600 | **103,000** |
| everyday | 0 | 0 | 0 | 0 | 0 | 1,600 | **101,600** |
| snapshots | 0 | 0 | 0 | 0 | 0 | 1,600 | **101,600** |
| kept | 0 | 0 | 0 | 600 | 900 | 1,600 | **103,100** |
| kept,snapshots | 0 | 0 | 0 | 300 | 500 | 1,600 | **102,400** |
| frozen-states | 0 | 0 | 0 | 0 | 0 | 1,600 | **101,600** |
| delegates | 0 | 0 | 0 | 0 | 0 | 1,600 | **101,600** |
| reckless | 0 | 0 | 0 | 0 | 0 | 1,600 | **101,600** |
| wide | 0 | 0 | 0 | 0 | 0 | 1,000 | **40,900** |
| long-faults | 0 | 0 | 0 | 0 | 0 | 1,000 | **6,000** |
| huge-state | 0 | 0 | 0 | 0 | 0 | 19,200 | **29,050** |
| many-steps | 0 | 0 | 0 | 0 | 0 | 500 | **2,475** |
| ending | 38,600 | 6,100 | 3,200 | 0 | 0 | 17,100 | **100,000** |
| disk-snapshots | 0 | 0 | 0 | 0 | 1,400 | 5,000 | **6,400** |
| overtaking | 0 | 0 | 0 | 800 | 1,300 | 3,000 | **5,100** |

Five of these 114,700 seeds failed. Four are of `ending` on `b5858eb8`, and [pass now](../bugs/open-seeds-of-the-long-sweeps.md).
On the frozen code, 1010022040 of `huge-state` leaves its store, and has written 940 of the 1,174 MB of its next snapshot at the deadline. It had spent 14 s on copying the same state to the disks, for which the oracle allows no time. It was not run further, and has no test.

| check | outcome |
| --- | --- |
| The fuzzers of changed decoders, 60 s each | `format-4` and `format-5` passed, with 460,452 and 269,730 inputs. **Six others could not start:** `messages`, `delegated`, `to-host`, `to-leader`, `saved` and `socket`. Their unedited job stalls at a kept step on `91ffad0d`, since their store gave a kept slice no size. `df833de7` mends that, and their fixed seeds pass. They were not fuzzed again. |
| `make planted`, 14 bugs, without drills | 13 were caught, among them `lost-copies-not-replaced`. Two of those needed their new scripts mended, which had passed without the fixes. **`change-is-done-before-the-snapshot` is missed,** for an unknown reason. |
| `make perturbed` | Numbers 2 and 3 ran whole on `df53f25b`, and 15 scripts were made to pass under all twelve. Eight of them only by keeping their latency and pace (`fixed_pace`). **Six still fail:** one in `links` and one in `removed_member`, and under number 1 on the frozen code one each in `non_finite`, `migration`, `notice` and `overload`. The other nine numbers did not run whole. |
