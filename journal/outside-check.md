# Checking from outside

Status: record.

**The problem.** The drill's checker was written beside the runtime. A second one had to know every bit of a result of
512 workers without adding 2 GiB a step, and to know who was in a step for which nobody lived to get a receipt.

| question | set aside, on reasoning | chosen |
| --- | --- | --- |
| Was the sum right? | comparing members with each other: all may be wrong alike | a fixed pattern times 256 small numbers a try. The checker adds those, and multiplies once |
| Who was in it? | the receipt's list: that is the runtime's word, and a blackout can leave none | a roll call, summed like any tensor and replayed with the log |
| Is a joiner's state right? | survivors hash 12 MiB every step | the checker keeps the state itself, so only the joiner has to hash |

Checking 1,206 steps of 512 workers took about two minutes on one core.

## A failure that was the test's
The first campaign (`9490cae`, 1,213 faults) reported one problem: a worker raised `Unreachable`, "lost the link to this
host's agent", 20 ms before the log line of a fault that killed half the hosts. The fault sent SIGKILL to one process
after another, and on a machine with a load over 100 the worker ran in between. The error was the right answer.

Excusing that error would also have excused an agent that crashed. So the checker still fails on any error, and the
fault now stops all of a machine's processes before it kills them. Seeds, limits and the workload stayed as they were.

## A wrong guess
The first plan for real machines had one job, with a store. It passed 14 blackouts, which says little about hosts'
syncs, since the store had every step and never lost power. The second job has no store.

## The repeat's failure, also the test's
The campaign on `f8d10e6` (1,214 faults) reported, twice, in seed 5: "step 237: a try tied to epoch 44 was summed in 43".
The record shows this order. Two workers sent their roll call in epoch 43, having seen nothing of it. Two others got that
sum from `wait`. A worker was killed, which voided the attempt. The first two were carried into epoch 44, only then read
`membership`, were told 44, and committed in 44. That is what `docs/api.md` promises. The checker had applied a tie to a
sum from before it.

Now a result from `wait` may hold a try that is tied to a later epoch, unless that try saw this result itself. A tie to an
earlier epoch still fails, and so does any difference in a committed step. One rule is new: a try that reads `membership`
twice must be shown one epoch. The same records were checked again, and nothing was run a second time.

## A second reading of changed tests
By the reviewer who did the repeat, and wrote none of these.

| change | as strict as before? |
| --- | --- |
| `d1b4585`, a machine is frozen before it is killed | Yes. Any error still fails the run. An agent that dies alone is left to `tests/test_no_hangs.py` |
| `ef18a8a`, two tests pin the chunk size | Yes: it is the old default, and no assertion changed |
| `6bc3ba1`, the bound on early chunks | Still an exact count, but of twice as many, since `298e10c` doubled the room on purpose |
| `23eb73d`, the reference divides once | Yes: no tolerance changed, and the reference is closer to the exact mean |
| `5e59fef`, which narrowed `f445c2b` | Far stricter than that. It still allows a wait that was forbidden before both, and which `docs/promises.md` now lists as a limit |
| `0170f3f` and `f18b6f6`, the keepers in doubt | A little looser than `5e59fef`: any stretch of the epoch's log may excuse the wait, not only the leader's. That could hide a needless `DataLost`, but not a lost step, since accepting it must cost none |
| `e833149`, seed 24644 | The oracle was wrong, not the runtime. A void attempt replaced a step only after its last copy and the ledger were destroyed, and the loss was accepted. The oracle allows that only after a real loss |

## The check of `9fd8127`
Four things were new: a store that trails, a stricter cold start, detours, and quicker removals. They got campaigns of
their own, so that the old one keeps its seeds and its menu. `check.py` is unchanged: a job that is allowed to go back is
judged by cutting its old record at that step, and checking the new one as its sequel.

First drafts of these were wrong in four ways, all found on earlier commits. The first two corrections, and that test, are read again below.

| the draft | why it was wrong | now |
| --- | --- | --- |
| With three of the last members away, status had to say "3 of the last" | the job waited, but for the other reason that `docs/promises.md` gives: a half-written step | either will do. With one away it must say "1 of the last" |
| A process's steps only go up, also across an accepted loss | learners replayed 14 steps while the job waited, then loaded the snapshot again and replayed them again, to the right state | in that life alone, replays before a worker's first try are checked for their bits but not their order. Its whole state is checked at that try |
| A wait was watched for 3 s | a leader that may give steps up waits 5 s first, so one that did so unasked would have passed | 7 s, and a test leaves the flag on to see that it is caught |
| Short pauses amid losses would meet a brisk leader | one pause that ends makes it patient for a minute: 1 brisk removal in 86 faults | a fault that starts a new leader, loses a host in silence, then pauses another: 36 in 409 |

## A second reading of those
Three tests of `ecc4f74` were changed after they had failed. An independent review compared each with the documents and
the runtime. Each time the test was wrong and the runtime right, and each replacement was weaker than it had to be.

**Either reason for waiting.** Both limits can hold at once, and `Survey::settle` names the half-written step first. No
document ranks them. But the replacement took any step's number, and a reason shown for a moment while hosts were still
answering. Now the reason must still stand after the 7 s, and its step must be one that the dropped hosts' workers ended
on. With one away it must be "1 of the last 3 member hosts", and the step must be no older than any that was applied.

**Replays in any order.** A host whose record is replaced by one that went back has its workers' states loaded again
(`give_up_states`). So `apply` sees a step twice, but no state gets it twice, which is what promise 2 is about. The
replacement excused every order, though, and a doubled or skipped replay would have been hidden by the next load. Now a
worker may go back once, before its first try. And every `apply` records the state that it lands on, which `check.py`
compares with its own state of the step before. That also covers replays before `join` returns, whose order was never checked.

**Seed 14 and one fault, for seed 2 and three,** in the test that leaves `--accept-data-loss` on. Only a survey acts on
the flag, and the first commit spends it at the latest. Seed 2's first disaster leaves the leader running, so the job
rightly waited. The test then gave the flag a second time, the coordinator refused its command line, and the run ended
as a hang; the review reproduced that. Seed 14 was lucky twice: it drew a lost ledger, and it needed the store to be
behind at the kill, which in 3 of 33 such disasters it was not. Now the test is back on seed 2 and names its disaster. The
store is down until commits wait for it, the ledger restarts or is lost, and the checker must find a step that was committed
twice. A new test covers the case that failed: a leader that has committed since it got the flag must wait.

With these, 24 disasters in 4 jobs showed no problem, and workers went back 24 times in them. One thing remains: that
test catches a job that goes on by itself, but doesn't prove the 7 s watch, since such a leader never says `MISSING`.

The sample of `disasters` on seed 2 demanded a wait even if the store happened to have every step. It now demands one after a
long outage, and otherwise that a job which goes on by itself loses no step that `status` had reported. An independent
review read that change, and asked for the last part.

## The check of commit records and `advance`
The old checker allowed one outcome for each step, and took every `apply` for a commit. With `advance` a step may be applied
and given up, so the checker had to learn which branch counts without asking the runtime.

| option | verdict |
| --- | --- |
| Check only steps that have receipts | set aside: promise 1 covers every result that was handed out |
| Order the branches by the time of day | set aside: a paused worker applies an old step late |
| The branch that ends in the newest epoch | chosen: giving steps up starts an epoch, and epochs never repeat |

In a job that never calls `advance`, every `apply` still binds, so those jobs are judged as strictly as before. The
campaign's menu gained store outages, and a ledger that goes back without a store is no longer alone in its burst. Its
seeds therefore draw other faults than they did.

Three checks were changed after they had failed. An independent review has since [read all three](readings/first-round.md#older-changes).

| the draft | why it was wrong | now |
| --- | --- | --- |
| The store was damaged at any time, and the job had to go on | Seed 307 wiped every disk, resumed from the store, and three steps later damaged the snapshot and killed every process. No host had ever written that snapshot, so its only copy was gone. The job waited and said why, which is right | the damage comes after the present hosts have saved a snapshot. The demands are the same |
| Any error in a worker fails the run | It was right by the documents of the day, and found a fault that was then fixed. `docs/api.md` now allows `Unreachable` for a verdict that was lost with the ledger | that error alone is allowed, for the step of the worker's last try, and only if the ledger was lost during that try. No later run has needed the exception |
| A worker goes back only from a step that was given up | It too was right by the documents of the day. `docs/api.md` now lets a learner start over when steps are given up | allowed before a worker's first try, between the first `apply` of a step that is given up and that of its replacement. The records of the four jobs that had failed were checked again |

A wrong guess: damage to every object followed by a takeover would reproduce the hang of seed 331. It passed 24 times in 24,
on a later commit.

## The check of snapshots, copies and endings
**The problem.** The rules for snapshots, copies, holds, transfers and the end of a loop were new, and the check reached none of them. A
wrong snapshot showed only if a worker happened to load it. Every job had six hosts and no spare, and no loop ever ended.
They got a campaign of their own, `saved_data`, so the other four keep their menus and seeds.

| question | set aside | chosen |
| --- | --- | --- |
| Is every snapshot right? | reading the store's objects: that needs the runtime's formats | `instep export`, five times a second at most during bursts of faults. Its state and cursor go into the record, and the checker compares them with its own. The loop borrows the state in three steps of ten, so a copy that is made at the wrong moment is wrong |
| Is `"finished"` true? | comparing the workers with each other | each worker records its whole state at its loop's end, and that is judged like an export |
| Are there enough copies? | believing `copies` in status | a blackout that empties as many disks as the table allows, the members' first. Then one that leaves a single copy, after which `recover` must cost no step |
| Does the store stay bounded? | the documented bound of 512 MiB: at 1 MiB a step, half a minute of leaking would pass | two snapshots and 10 s of steps, after a worker has hung for 16 s |

**Can these checks fail?** Ten forged exports and outcomes are caught in `make test`. The attacks were also run once on `41f3ca2`, which has none of the
new rules. For that, `borrows_state` and the demand for the word `stalled` were taken out, since it has neither.

| attack | on `41f3ca2` |
| --- | --- |
| hung workers | fails: the store has 174 MB, and needs 69 |
| a throttled restore | fails: status speaks of a loss |
| a blackout, with three hosts and members on one | fails: there are only two copies. Workers also failed with `StateMismatch` |
| a host is away at the end, without a store | fails: it never exits |
| the same with a store; a blackout at the last step; exports amid faults; two hosts and a blackout; more is lost after the dry run | pass. The last of these found the first fault below. `stop`, the full store and the change of store were not tried there |

**What it found.** The four older campaigns passed on `1a7be90` with `S=4096` (869 faults). The new one found three faults. Each has a script in the
simulator that fails without its fix. The reviewer wrote these fixes.

| finding | cause | fix |
| --- | --- | --- |
| `recover --accept-data-loss` printed "goes on after step 606", and the job then had no state at all. | Learners had replayed up to a gap in the log, and the rest of the log was lost after the dry run. The command counted their memory. Its own fence then made them load again, since the step that was to check their replay was given up. | `0c117f8`: they compare their state with the hash that was saved with that step. Not counting their memory was set aside: the command would then refuse, rightly, but offer only the very beginning while eight workers had step 606. |
| A spare's host was paused while the job finished. It woke up and waited for ever. | The leader admitted its workers on the roster from before the pause. That started the job again, with members that could not get the state. | `a8ecf74`: a finished job admits only workers that have its last step. The first script passed without the fix, since in the simulator the host read of the end before the leader heard from it. It now holds that news back. |
| A learner replayed four steps twice, although no step that anyone had applied was given up. | The only host was killed between the agreement on a step and its `apply`. `docs/api.md` allows the second replay, but the checker can't see such a step. | `b93fcbe`: the learner compares with that step's hash, which its host still has. The checker is unchanged. |

The draft of the campaign was wrong twice. It waited for status to list every host before it accepted a loss, but a leader that is still recovering
lists none. It now waits 3 s. And it crashed when a long replay had pushed every receipt out of the part of the record that it polls, which lost the
results of its first run of 16 jobs. The second finding was read from that run's logs. The same seeds, 4160 to 4175, were then run with the first two fixes, and gave the third finding.

With the third fix, seeds 4168 to 4175 showed one more error of the check. A worker hung within the 10 ms to which times are rounded, was taken for one of before the
attack, and was awaited in vain. The time is no longer looked at. No demand on the job changed, and the change has had
[a second reading](readings/first-round.md).

A learner that hangs in its first step after a load is called stalled only after 30 s, not 5. That is meant, and `docs/fleet.md` now says so.

**The repeat.** After the last fixes, all five campaigns were run once on `aa33e57`, with seeds that were fixed beforehand. All 52 jobs passed;
[docs/verification.md](../journal/runs/verification.md) has the counts. The slowest recovery after a burst was 17 s, where the check of `605f230` had 5.7. That was on another
machine, and these had a load of up to 80 on eight cores in the earlier runs. We did not look for the cause.

## The check of the newer safeguards
**The problem.** Five rules were new since the last check, and none of its attacks reached them. They got a campaign of their own, `safeguards`, on the jobs of
`saved_data`. No existing check was changed. The reviewer had written none of the runtime.

| question | set aside | chosen |
| --- | --- | --- |
| Does the previous snapshot stay? | rolling the job's own store back: with no disk as a witness that is a stated limit, and the job would redo steps | a directory stands in place of each disk's commit record, so none can be saved. Once a snapshot is committed, earlier states of the store's records are put back in turn, and `instep export` must give the snapshot before it |
| Does the dry run bind? | the attack in `saved_data`: learners still have the printed step, and both places still have the dry run | every host is lost too, with either the ledger or the operator's file. The command must then refuse |
| Is a borrowed state saved? | inverting the weights, as the loop already does: a sample of the state notices that | every loop changes the same single element |
| Which record is the fence? | reading records: that needs their format | a bit flips in all but the newest two |

**Can these checks fail?** Each attack was run once on `d5c2965`, which has none of these rules, with seed 2.

| attack | on `d5c2965` |
| --- | --- |
| a `break` with a borrowed state | fails: workers are offered a step with a wrong state |
| another job's directory | fails: without its commit record the host is not turned away, and the other job's log and snapshot are changed |
| the dry run | fails: all 28 committed steps are given up |
| no disk has the newest record | fails: a slice of the previous snapshot is missing |
| a damaged fence | fails: it is written over |
| a `flush` with a borrowed state | passes. Steps go on, so the next step's hash proves each snapshot on either version. This attack has not been shown able to fail |

**What it found.** The five older campaigns passed on `a014f94` with `S=16384`. In `safeguards`, one job of 16 hung, seed 16489. Its loops had left by `break` with a borrowed state, and the last waited for a snapshot.
[The causes and the fixes](snapshot-proof.md#spares-that-break-in-turn) are with that rule. The reviewer wrote both fixes, and each has a script in the simulator that fails without it. The attack is unchanged.

Two workers in `rollbacks`, seed 16380, raised `Unreachable` for a forgotten verdict. Their host was paused during step 25, and the ledger was restored before it woke up. That is the one error that
`docs/api.md` allows, and the first run that needed the checker's exception for it.

**The repeats.** Each had seeds that were fixed beforehand, and was run once. [docs/verification.md](../journal/runs/verification.md) lists them all.

The first, on `24cf2c0`, found a wrong answer. In `safeguards`, seed 20577, a state that the loops had borrowed at a `break` was saved, exported and trained on, with no fault and every disk intact.
[The cause and the fix](snapshot-proof.md#members-that-break-one-after-another) are with that rule, and the reviewer wrote the fix. Real processes rarely meet this case: 64 such endings on that commit did not show it again,
so the evidence for the fix is a script in the simulator that fails without it. In 64 endings with the fix, three had no earlier hash, and each gave the snapshot up.

In the same repeat, the check itself crashed in `saved_data`, seed 20545, before that job's first attack had begun. It put a file in the folder of a spare whose worker had not yet made that folder. It now makes the folder, and no demand changed.

The second repeat, on `9f1827e`, passed. Eight workers in `rollbacks` raised the allowed `Unreachable`, each after a pause during which the ledger was restored. The quorum rule was then changed once more, so there was a third.

In the third, on `7505487`, one job of `rollbacks` failed, seed 28670. Everything was killed, and the attack then damaged the store's newest commit record. The new leader found no copy of that record on a host or in the ledger,
so the job waited and said why. The newest receipt was of step 89, which status also called committed. That is a [listed wait](../docs/promises.md#where-the-job-waits): the leader dies just after putting a record,
which is then damaged, and every host restarts. The attack demands that the job go on, so in that short window it demands more than the documents promise. That no disk had the record is the runtime's word; we did not read the disks.
That seed was not run again. The attack has since been replaced by one that accepts this wait, and demands that `instep recover` then costs no step.

Two more rules were changed after that, for other reasons. The fourth repeat, on `0c96217`, passed. Four workers in `rollbacks` raised the allowed `Unreachable`.

The quorum rule then changed twice more. The fifth repeat, on `6213776` with `S=36864`, was run by a further independent review. Five campaigns passed, and **four jobs of `safeguards` failed**:
seeds 36961, 36963, 36965 and 36967. The mistake was the reviewer's, who started that campaign with 558 MB free and removed the earlier runs' outputs only afterwards. The disk was full for up to a minute.
In each of the four, etcd died in its first seconds with "no space left on device", and `instep init` gave up after 60 s without a leader. No step had been taken. They were not run again.
Two jobs with a single coordinator could not append to their ledgers in that minute. They kept trying, and passed.
