# Long sweeps

Status: record.

A seed shows its failure only on the commit of its sweep, since almost any change gives it another run. [The README](../docs/limitations.md) lists what is open.
The sections after the first six are history: "open" there means that a seed had not been traced at the time.

## On `005b9ed6`
100,000 seeds of each sweep ran once, in ranges that were fixed beforehand, with every fault and every check.
**Three failed in the everyday sweep, from 920,000,000, and two in the full one, from 921,000,000.** None gave a wrong answer, and the traces show no committed step that the runtime lost.
None is fixed, and [a test](bugs/failing-seeds.md) that runs them is expected to fail. None was tried on real processes or on an earlier commit.

| seed (920… are everyday) | what happens | state |
| --- | --- | --- |
| 920053667 | **Hosts don't exit.** There is no store. The only member's machine is killed after the last step is committed, and restarts. Its new worker loads that step and ends. More than 20 s later the job is not finished, and still waits for a sign of life from the dead process. | Not traced. It is not known whether the wait ends. |
| 921053277 | **A lost copy is not replaced in time.** There is no store. A member's host comes back with an old disk. Nearly 5 s later a piece of the log still has one copy, although three hosts are connected and the job takes steps. The oracle calls that a lost step, but that copy remains. | Not traced. |
| 920019314 | A finished job without a store is run again. A host whose workers have ended is told that its snapshot is being copied. The copy ends at once, but the host is still there 21 s later, and `status` gives no reason. | By reading, it leaves after 40 s. Why the leader does not dismiss it was not traced. |
| 920019250 | A finished job with 6.4 GB of state is run again. Its workers wait while the leader reads the whole snapshot from the store, and `status` gives no reason. The read had nearly ended at the oracle's limit of 20 s. | The wait is [a recorded cost](bugs/last-snapshot-damaged-by-the-store.md), which the oracle does not allow for. |
| 921041158 | A needed object is unreadable in the store. `instep recover --accept-data-loss` takes 23 s to refuse, so no loss is named in time. | Not traced. It resembles 119668602 below. |

## On `ab7adf36` and `377fcc33`
On `ab7adf36`, 50,000 seeds of each sweep ran once, in ranges that were fixed beforehand, with every fault and every check.
**None failed in the everyday sweep, from 900,000,000, and none in the full one, from 901,000,000.**

On `377fcc33`, 25,000 of each ran once. **One failed in the everyday sweep, from 902,000,000,** and none in the full one, from 903,000,000.
That was 902002502, in which [an evicted worker is never released](bugs/leaver-is-asked-about-a-later-step.md). The seed fails in the same way on `ab7adf36`.

## On `8ef3f401`
50,000 seeds of each sweep ran once, in ranges that were fixed beforehand, with every fault and every check.
**None failed in the everyday sweep, from 720,000,000, and none in the full one, from 721,000,000.** They did not find [the bug in the fix of K32](bugs/k29-k30-k32-takeovers.md), which a review did.
On `ac71cb56`, which mends that, none failed of 5,000 full seeds from 723,000,000, nor of 5,000 from 722,000,000 with `--faults SecondLedger,LedgerBack,Blackout,DiskLoss,SwapDisk,Isolate`.

Full seed 810001783 failed on `0a07411a`, with "the snapshot is 2212 steps old". By its trace nothing grows: 13 snapshots are committed in 60 s, about 1,600 steps apart, since the job takes 400 steps a second and a snapshot is due after 4 s.
The store answers in about 150 ms, and at the failure commits were 770 steps behind, which the window of 1,024 allows. The oracle's bound of 2,048 steps has no room for both. That is an error of the oracle, and it is **not corrected.**

## On `be907a1`
100,000 seeds of each sweep ran once, in ranges that were fixed beforehand, with every fault and every check.
**None failed in the everyday sweep, from 700,000,000, and one in the full one, from 701,000,000.** That was 701057100, [a repair that waits for ever](bugs/snapshot-waits-for-a-step-that-waits-for-a-flush.md), which is fixed.
On `3501e87a`, which has that fix and some later ones, none failed of 30,000 everyday seeds from 702,000,000, nor of 30,000 full ones from 703,000,000.

On `be907a1` every script was also played once with `INSTEP_SIM_TIMINGS=60`. Of 504, 476 passed and 14 failed. The other 14 were stopped after a minute of CPU time each, so they have had fewer timings.
Seven of those are in `large_spares.rs`. The failures were read in their traces, and no script was changed for them.

| script (its first words) | what happens in that timing | verdict |
| --- | --- | --- |
| `among_three_hosts_a_cut_just_as`, `without_a_store_a_cut_just_as` | The host that is cut off ends as the only member, and the healthy two stay out. | The bugs [407](bugs/407-healthy-hosts-removed-for-a-faulty-one.md) and [mended links](bugs/mended-links-count-against-healthy-hosts.md). |
| `a_job_is_finished_by_workers_that_are_aside` | The simulator restarts the hosts that have left, and `status` names a loss for a millisecond. | A [small finding](open-findings.md#commands-and-messages). |
| `a_lost_copy_is_replaced_on_a_spare`, `a_spare_that_is_cut_off_keeps`, `a_full_store_lets_the_fallback_go`, `among_three_members_no_healthy_host`, `a_learner_that_is_admitted_between` | Some of the simulator's random slow steps use up the script's time, or get a member removed. | The script depends on its timing. |
| `a_last_snapshot_with_one_copy` | The member's host is restarted before the spare has exited. The spare has said goodbye, so the new run saves a single copy, as it may. | The same. |
| `recover_searches_a_host_that_connects_late`, `a_job_that_is_adopted_again_after` | One more step is committed before the script looks, or cuts the power. | The same. |
| `another_job_is_adopted_once` | The full disk fails a write before it has become a witness. | The same. |
| `a_finished_job_is_not_judged` | The stray run never puts the fourth record that the script waits for. | Probably the same. It was not traced further. |
| `slow_down_is_answered` | The store refuses 81 requests, where the script allows 79. | The script depends on its timing. |

## After the fixes that followed `17b4704`
100,000 seeds of each sweep ran once on `05eda2c`, in ranges that were fixed beforehand, with every fault and every check. A seed took 31 ms of one core on average.
**10 failed in the everyday sweep, from 500,000,000, and 16 in the full one, from 501,000,000.** All were traced. None was a lost step or a wrong answer of the runtime.

| seeds (500… are everyday) | what happens | state |
| --- | --- | --- |
| 500022829, 501017670 and 14 more | After two accepted losses, every new initial state is rejected. | [Fixed](bugs/hash-of-a-lost-initial-state.md). |
| 501063539 | New members that can't get the last step keep the only one that has it from saving it. | [Fixed](bugs/stranded-members-hold-up-the-repair.md). |
| 501037179 | A sound member loads the state again after two takeovers. | [Fixed](bugs/reload-for-a-check-that-was-done.md). |
| 500083518, 501029522, 501053278 | The status of a full store advises accepting a loss while bytes move. | [Fixed](bugs/loss-advised-while-bytes-move.md). |
| 500036716 | `instep recover` is still searching after 20 s. | [Open](bugs/recover-after-a-lost-ledger-is-slow.md). |
| 500017659, 501036465, 501049009 | A job of two hosts waits for the second, as it [must](bugs/704-716-one-copy.md). | An error of the oracle, corrected. |
| 501073957 | Reported as a second history. The store has lost its newest records, and the ledger and all hosts are gone, which is [L9](bugs/l5-l9-l10-l12-l15-no-evidence-is-left.md). The oracle took another job's record for evidence. | An error of the oracle, corrected. |

Further fresh seeds ran after those corrections, while other fixes were landing. The last of these commits has not had 100,000 of each.

| commit | seeds | failures |
| --- | --- | --- |
| `05eda2c` with the first fixes | 50,000 with `--always`, from 503,000,000; 62,000 aimed at five sets of faults, from 504,000,000 | 4: [a host with notice](bugs/host-with-notice-stays-for-each-leader.md) and [a minute's wait on one machine](bugs/gathering-waits-for-a-commit.md), both fixed, and two of [K33](bugs/k33-needless-reloads.md) |
| `1f5021c` | 50,000 everyday from 505,000,000, and 50,000 full from 506,000,000 | 506023276, which is that minute's wait |
| `f18e309` | 50,000 of each, from 507,000,000 and 508,000,000 | none |
| `cd04b98` | 50,000 of each, from 509,000,000 and 510,000,000 | 510039786. An earlier job's fence lands late in an emptied store. The leader rightly asks for the right store or ledger, and the oracle expected another wait. That is corrected, with a script. |
| `f94d6d0` | 20,000 of each, from 511,000,000 and 512,000,000 | none |
| `b35971f` | 85,000 of each, from 600,000,000 and 601,000,000; 5,000 everyday with `--always huge-state`, from 602,000,000 | 601023375. A stray run begins a job anew that has committed no step, so the first run's workers must restart, which the oracle didn't excuse. That is corrected, with a script. 601079661. A worker is given up for three drifts after only two wrong replays. By its trace, a wrong hash for a snapshot was counted after it had loaded the state again. That is [open](bugs/one-wrong-replay-counts-twice.md). |
| `a0becfc` with the fix of `a039e24` | 60,000 of each, from 600,500,000 and 601,500,000 | 601510843. **[A refused step was committed](bugs/check-refuses-an-ended-step.md).** That is fixed, and the seed passes. |
| `dfe687d` with that fix | 5,000 full, from 603,000,000 | none |

## Earlier runs whose ranges were fixed beforehand
The aim is 300,000 everyday seeds with no failure, and 300,000 of the full sweep with no grave one. Each range was run once, and had not been used
before. Each run after the first followed a change to the runtime. **The everyday sweep has met the aim since `24cf2c05`. The full sweep has not done so reliably.**

| commit | everyday sweep | full sweep | of those, reported as grave |
| --- | --- | --- | --- |
| `aa33e57` | 2 of 300,000 from 90,000,000 | 6 of 300,000 from 91,000,000 | 2 |
| `fe7a2dc` | 5 of 300,000 from 92,000,000 | 4 of 300,000 from 93,000,000 | 1 |
| `24cf2c05` | none of 300,000 from 150,000,000 | 1 of 300,000 from 151,000,000 | none |
| `9f1827e1` | none of 300,000 from 160,000,000 | 3 of 300,000 from 161,000,000 | none |
| `7505487f` | none of 300,000 from 170,000,000 | 2 of 300,000 from 171,000,000 | 1 |
| `0c96217f` | none of 300,000 from 180,000,000 | 5 of 300,000 from 181,000,000 | 2 |
| `62137768` | none of 300,000 from 190,000,000 | 2 of 300,000 from 191,000,000 | 1 |

The failures of the last five, all in the full sweep:

| seed | commit | what happens | state |
| --- | --- | --- | --- |
| 171126919 | `7505487f` | **A receipt is given for a step whose objects were deleted.** The store and the ledger lost the step's record. A leader on a second ledger found the store full and deleted the objects, and the first leader then went on from that record. | Fixed by `91351afd`, with a script, and so is [its relative for snapshots](bugs/k25-deleted-snapshot-is-adopted.md). |
| 181157318 | `0c96217f` | **Reported as a wrong answer.** Two coordinators carry out one `instep recover`, and the second's fence lands 18 steps later, in a restored ledger. The job keeps those steps. By reading, the worker's state is right, and the oracle has wrongly dropped them. | [An error of the oracle](bugs/k27-one-command-two-leaders.md), corrected. |
| 181024938 | `0c96217f` | **Reported as a second history.** The first leader is paused before any host arrives. The job gets a store and goes on, its hosts are replaced, and the ledger is restored to where that leader left it. By reading it is the limit "a new job's first host arrives", which the oracle excuses only if the missed record was in a ledger. That leader also writes 70 empty records in 0.1 s. | See [L6](bugs/l6-ledger-from-before-the-first-host.md). |
| 161039549, 161216475 | `9f1827e1` | A step is given up although a host holds it. | [Fixed since](bugs/k33-needless-reloads.md), with a script. |
| 181264987 | `0c96217f` | The same. | [Fixed since](bugs/k33-needless-reloads.md), with a script. |
| 161115717 | `9f1827e1` | A worker reloads needlessly. | [Fixed since](bugs/k33-needless-reloads.md), with a script. |
| 151154670 | `24cf2c05` | Below `--min-workers`, learners can't fetch the log for 100 s, and the job is never steady. | [Fixed](bugs/k16-member-that-is-one-step-behind.md). |
| 171266426 | `7505487f` | The job waits for a snapshot of which half is written. | [No bug of the runtime](bugs/k31-k34-k37-seeds-that-were-not-traced.md). |
| 181139902, 181134530 | `0c96217f` | After an excused fork the job waits for another store, or for its last hosts, where the oracle expects two histories. | [No bug of the runtime](bugs/k31-k34-k37-seeds-that-were-not-traced.md). |
| 191261068 | `62137768` | **Reported as a second history.** Both hosts get old or empty disks, and a leader starts on a copy of the ledger from before any host. It commits step 1 again. It looks like the same limit, but why the oracle gives no excuse is not known. | See [L6](bugs/l6-ledger-from-before-the-first-host.md). |
| 191132990 | `62137768` | The job is never steady with all of its workers, after six faults. | [No bug of the runtime](bugs/k31-k34-k37-seeds-that-were-not-traced.md). |

The sweeps for development around those runs had three more failures: `--everyday --always huge-state --trace 139709464` on `7e7a0a0b`, where `recover` checks
a huge state for too long; 135744579 on a build from before `e810e995`, which waits for a snapshot of 2.3 GB; and 172505070 on `0c96217f` with `--always reckless --faults
DiskLoss,LedgerBack,Blackout,SwapDisk,KillMachine`, where a finished job on one machine is run again and again, by [an error of the oracle](bugs/k31-k34-k37-seeds-that-were-not-traced.md).

The failures of the first two:

| seed | commit | what happens | state |
| --- | --- | --- | --- |
| 90212559 (everyday), 91176183 | `aa33e57` | **A wrong state is saved.** A learner had replayed a step wrongly, and waited for a commit. Its host asked it to check its state, and counted that as done. The worker left the request in its inbox, and took a snapshot. | Fixed by `fe7a2dc`. Its test is of the worker's rules alone, and both seeds pass with it. |
| 93262969 | `fe7a2dc` | **A snapshot is committed with one copy,** although a second host is sound, and the older snapshot is released. The only member's host is cut off in one direction. No step is lost in that run, but one lost disk would lose them all. An aimed sweep had shown this once before, with two faults. | [Fixed](copies.md#a-snapshot-and-a-host-that-is-out-of-reach), with scripts. |
| 91076915 | `aa33e57` | **Reported as a second history.** A coordinator with an empty ledger and another job's store is killed and corrected, and its fence lands 28 ms later. The oracle judged that fence by the job that the new coordinator had created meanwhile. | An error of the oracle, corrected. It now goes by the ledger as it was when the fence was made. The script is in `other_jobs.rs`. |
| 90281580 (everyday) | `aa33e57` | The job waits for silent members, where the oracle expects it to name a loss. | [Fixed](#waits-for-repairs-and-lost-data). |
| 92103024, 92040997 (everyday) | `fe7a2dc` | The job waits for a sign of life from members. | Fixed: [the first](#waits-for-repairs-and-lost-data) and [the second](#the-last-round). |
| 92072842 (everyday) | `fe7a2dc` | One host holds up a job that waits for a repair. | [Fixed](#waits-for-repairs-and-lost-data). |
| 92118745 (everyday) | `fe7a2dc` | A step is given up although a host holds it. | [Fixed](#the-last-round). |
| 92198673 (everyday) | `fe7a2dc` | The wrong one of two members is named for a mismatch. The other had just exited, and its host had forgotten its seniority. | Fixed ([mismatch.md](mismatch.md)). |
| 91159474, 91141429 | `aa33e57` | The job waits for an emptied store at step 0, where the oracle expects a wait for a job. | [The oracle's error](#the-last-round-of-the-full-sweep). |
| 91027895, 91185924 | `aa33e57` | The job waits for a damaged commit record. | [The oracle's errors](#the-last-round-of-the-full-sweep). The second is open. |
| 93039640 | `fe7a2dc` | The snapshot gets 2,234 steps old. | [Fixed](#the-last-round-of-the-full-sweep). |
| 93080646 | `fe7a2dc` | The job is never steady with all of its workers. | [Fixed](#the-last-round-of-the-full-sweep). |
| 93132072 | `fe7a2dc` | The job waits for another leader to stop, after an excused fork. | [The oracle's error](#the-last-round-of-the-full-sweep). |

## The everyday sweep
`instep-sim --everyday` leaves out second ledgers, stray runs, rollbacks of the store and changes of the store. The aim is 300,000 fresh
seeds with no failure. On 5aff71a about one seed in 22,000 failed. The first seed of each row below was followed to its cause. Some
of the others are listed there only because they have the same message and pass with the fix. Seeds are reshuffled by almost any change, so a seed shows its failure only on the commit of its sweep.

### The sweeps
"Before X" is a build of the changes that then landed as X, on the main branch of some minutes earlier.

| commit | seeds | failures |
| --- | --- | --- |
| 5aff71a | 200,000 from 71,000,000 | 7 |
| 5aff71a | 75,000 each from 73,000,000, 73,100,000, 73,300,000 and 73,400,000 | 16 |
| before 87e5f57 | 100,000 each from 73,500,000, 73,600,000, 73,800,000 and 73,900,000 | 18 |
| before 89cf597, without its last two changes to the simulator | 90,000 each from 74,000,000, 74,100,000, 74,300,000 and 74,400,000 | 3 |
| 89cf597 | 90,000 each from 75,000,000, 75,200,000, 75,600,000 and 75,800,000 | 6 |
| 5ca7879, with the changes marked * | 90,000 each from 75,090,000, 75,290,000, 75,690,000 and 75,890,000 | 3 |
| the same | 90,000 each from 76,000,000 and 76,600,000, 60,000 from 76,800,000, and 30,000 from 76,200,000 | 4 |
| before a796196, in two builds | 30,000 from 76,860,000, and 60,000 from 77,000,000 | 1 |
| a796196 | 40,000 each from 78,000,000, 78,100,000 and 78,400,000 | 0 |

Since 89cf597, 14 of 1,200,000 seeds have failed, and 7 of those have been fixed or corrected. The other 7 are at the end of this
section, with an earlier one. So about one seed in 170,000 should still be expected to fail.

### What was wrong with the system
Each has a script in `crates/sim/tests/scripts` that fails without its fix, unless the row says otherwise.

| seeds | cause | fix |
| --- | --- | --- |
| 71027365 | A learner tried a log with a gap and a lost snapshot in turn, and downloaded the same steps each time. That counted as progress, so `status` never said for long that data was lost. | The steps that have arrived are kept. |
| 71004975, 73322995, and with the next row 73402424, 73041894, 73333888 | A host got an unsaved step just after it had told a starting leader what it held. A learner applied it, and the leader gave it up. | The step is held back until the host hears from a leader. |
| 71181154 | A starting leader waited only for the newest record's witnesses. A learner's host whose disk was full was none. | It also waits for listeners, for hosts that have just been removed, and for the witnesses of the ledger's record. |
| 75621352 * | A leader that woke from a pause gave steps up before a learner that no record named had dialled again. | Unless its process has just started, it waits a second. |
| 71183546, 73023677 | A host of a finished job stayed 10 s for learners that needed what nobody had. | It leaves. |
| 71008219, 73422367 | The same, for a record that waited for lost witnesses. | Fixed by d2d9eaf. |
| 71147221 | A worker that had been late once was barred as a straggler for any one slow step in the next 30 s. | Only its first step after a return counts by itself ([patience.md](patience.md)). |
| 73415138 | Members that call `commit` begin each step later than members that call `advance`, and were removed as stragglers. | Nobody is judged after a step with both. So such a job now also keeps its real stragglers. |
| 73056894, 73345845, 73652571, 73684787, 73949833, 73844673, 73850261, 73883166 | A spare had reported that it could not reach a paused host. When that host returned, the old report made the spare count as cut off, and **a step was committed without its copy**. | A report counts only once the other host has been heard for a second. |
| 73433295 | A learner with notice waited for a commit without telling its host. It was admitted, and asked for a snapshot of a step that it would never apply. | It tells its host. |
| 73625496 | A stop was undone, since the leader stepped down before the ledger had acknowledged it. | The stop is remembered from the moment of the command. |
| 73912698 | `instep recover` tried each unreadable object for 5 s, in several rounds. | After one read has failed for good, no other is repeated. |
| 73893316 * | A commit waited for a repair, the repair left a drift to the next step, and the members waited in `flush` for the commit. | A repair that commits wait for judges the members' hashes itself. |
| 75228429 * | A member had drifted outside the blocks that it hashed, so it spoiled every repair and was never found. | A snapshot that is refuted although the loop was held makes all members hash everything. |
| 75062788 | A learner with a large state skipped its hash in the job's last step, and reached the end of its loop with a wrong state. | It always hashes there. This has a unit test and no script. |
| 75070011 | On one machine, the only worker with the state waited a minute for others that could get none. Each `instep recover` began the minute again. | It is admitted after 3 s. |
| 75944689, 75379351 | `status` said that the log could not be replayed while another worker was downloading it. | It says so only when no learner is downloading. This has only its seeds: the script that was tried passed without the fix. |
| 76633631 | **Committed steps were lost.** A snapshot's record was lost by the store and the ledger before any host had synced it, and what it released was already deleted. | Deleting waits for a disk ([retention.md](retention.md#deleting)). |
| 76841290 | A host's queued orders to copy a 3 GB snapshot named a source that had died. They failed a few at a time, after 3 s each, while commits waited. | The first failure hands back all that have no other source. |

### What was wrong with the simulator
| seeds | cause | correction |
| --- | --- | --- |
| 71181189, 73327395 | The operator watches a wait for 4 s before acting, and the 20 s ran out meanwhile. | A job that named a necessary wait in time passes for as long as it keeps naming it. |
| 73163352, 73358440, 73834763, 73897474, 74442968 | A cut, a pause or a hung disk of any length lost a copy's request, which then failed after 3 s. | The request is delayed, as on a connection. |
| 73818203, 73600300 | A learner reported old steps after their members had died. So the job was called steady, or its last member was made to drift. | Both need all members to be running. |
| 73969254, 74179235 * | The oracle was sure of who must be blamed, where the rule of seniority applied. | It makes the same exception as elsewhere. |
| 74370101 * | A drift and a wrong replay flipped the same bit, which left a sound state. | They flip different bits. |
| 75836816 | A second job was created on an emptied ledger, which was emptied again and adopted the first. The oracle went on following the second. | It follows the job of the newest fence. |
| 73373711 | A loss was accepted, the ledger was rolled back and took further steps, and the one disk with the loss returned. The job stopped, although the loss had no step of its own. That is right: the leader would see the same if those steps had come first, and the operator had given them up as absent hosts'. | The oracle allows that wait, if the ledger's term could not know of the loss. |
| 75174696 | The other members left between a drift's injection and the step that it struck, and a lone member's drift is a documented limit. | The drift waits until the worker has taken a step with another member. |
| 76004073 | A snapshot found a tie between two members, and both rightly loaded the state again. The oracle knew only of ties that a step finds. | It knows of both. |
| 103525741, with `--faults Drift,Dawdle,Aside,Mistake` | After an epoch that no worker saw, the oracle allowed that any one host's members had stayed, but not that only some of them had. The rule of seniority had applied. | It allows that too. |
| 75241166 | An empty set of witnesses counted as a quorum of a job that no disk held. | A disk must hold it. |
| 73053509, 73509529, 73531798, 73813582, 73813518, 73022456 | Errors of the oracle that the full sweep had found too. These seeds pass on 89cf597, and were not studied one by one. | |

### The last round
These sweeps followed the two runs whose ranges were fixed beforehand.

| commit | seeds | failures |
| --- | --- | --- |
| d5c2965 | 400,000 from 94,000,000 | 0 |
| d5c2965 | 600,000 from 104,000,000 | 5 |
| before 923718a | 725,000 from 105,000,000 | 5 |
| e825fc5 | 100,000 from 106,100,000 | 0 |
| e825fc5 | 249,000 from 109,000,000, aimed: each 3,000 had five of eighteen harsh everyday faults | 2 |
| before be35089 | 120,000 from 109,300,000, aimed: each 3,000 had four of 28 everyday faults | 1 |
| be35089 | 125,000 from 106,200,000, and 150,000 from 106,500,000 | 3 |
| b94b2a07, with the correction for 109311428 | 118,000 from 109,600,000, aimed in the same way | 0 |
| before 62770acd | 200,000 from 107,000,000, and 250,000 from 107,400,000 | 5 |
| e839f118 | 275,000 from 108,000,000 | 0 |
| a5c74dc3, with the correction for 107536574 | 25,000 from 108,600,000 | 0 |
| the same, with the fix for 107172973 | 75,000 from 108,800,000, and 100,000 from 108,900,000 | 0 |

Each fix has a script that fails without it, unless the row says otherwise.

| seeds | cause | fix |
| --- | --- | --- |
| 92040997 | A member that has given its step up counts as computing. So nobody seemed to wait for a silent host, which was never removed, and the retry waited for it. | A retry that is due counts as someone waiting. |
| 92118745 | A leader with an empty ledger knew no membership. It took the record's witnesses for all members, and gave up steps that another host held, which was still redialling. | If it knows no membership, it waits out the 3.5 s. |
| 104277635 | Before a job's first witnesses, a starting leader waits for every connected host that holds the job. A member that had lost power stayed connected for ever. | After 10 s of silence it counts as away, as any other host does. |
| 104325676 | A job was created twice by one `init`, in a ledger that was lost in between. A host with the first initial state returned, and the leader went on with the epoch numbers that this host had seen. | The host refuses a term that has reserved no later numbers, and the next term skips them. |
| 104180976, 105507721 | A coordinator died after putting its fence, and 48 more claims followed. The ledger kept 16, so the fence looked like a stranger's, and the job waited 10 s. | It keeps 256. |
| 105329105 | A learner with notice had begun to flush, and was admitted by its old roster. It applied nothing more until the commit, which waited for a snapshot of the newest step from it. | Such a member steps aside. |
| 105160138 | As in 71027365, but it was the steps after the lost snapshot that were downloaded again and again. | They are kept too. This has a unit test and no script. |
| 105164097 | The link of the only holder of a step closed after a starting leader's second of patience, and the step was given up at once. | The second begins again. |
| 109115663 | An error of the oracle. A stale quorum, which is a listed limit, first showed as the refusal of a committed step. | A refusal may be the first sign of such a fork. |
| 106545867 | A removed worker was still in a flush, and its host sent it later steps. Those were given up, and it had to reload although it had applied none. | A worker in a flush is sent no steps. |
| 106525057 | Each new term counted the silence of every link from zero. So two recoveries in a row each waited 10 s for the same dead host. | A host that has been silent for 3 s stays silent. |
| 106579085 | Rare slow steps had a worker barred again and again. | Fixed by 2bfbb6b. |
| 105129261 | An error of the oracle. The store lost the newest records, and the ledger and the host were lost too, which is a listed limit. | By reading, 33268d3 corrects it. The seed was not run with that. |
| 109311428 | An error of the oracle. A finished job was adopted again after a second job had had steps, and the oracle waited for the second to finish. | It goes back to the first job's steps. |
| 107172973 | Only a host that could not write to the store had an unsaved step. A host that could was admitted before it had fetched that step, and only learners' hosts fetched it. | Members' hosts fetch it too. |
| 107632883 | A drifted worker was checked at the end of its loop while it was already loading the state again, and so loaded it twice. | By reading, 871b3c38 fixes it. The seed was not run with that. |
| 107536574 | An error of the oracle. A host was paused for 91 s while its worker hung in a load, and the oracle counted that pause against the time allowed for the load. | That time stands still in a pause, as the host's clock does. |
| 104078654, 104325046 | An error of the oracle. It took the last fence before an initial state was loaded for the term that had saved it. | It notes that term. |

### After the last round
None is left of the seeds that failed up to `a796196`. These three were still open. Each fails on its own commit, and passes there with its fix.

| seed | cause | fix |
| --- | --- | --- |
| 107149041 | The cause of 92198673: a member had just exited, and its host had forgotten its seniority. The build was made without that fix. | ea881e7b |
| 107136045 | A deposed leader wrote two records to a restored ledger, and a loss was then accepted on its successor's history. The ledger was restored again, to those records. They were numbered above that successor's fence, so the loss looked as if it was decided on another ledger, and the job stopped with two histories. | Such records contradict the loss only if they have a step that the successor didn't keep. It has a unit test, and no script. |
| 109073229 (`--faults Aside,Abandon,AcceptLoss,NoticeMachine,DiskLoss`) | Members that waited in `flush` for a slow store were removed as late, again and again. | [That wait is no lateness](patience.md#a-member-that-waits-in-flush). |

| commit | seeds | failures |
| --- | --- | --- |
| adf47a5d | 70,000 everyday seeds each from 125,000,000, 125,100,000, 126,000,000, 126,100,000 and 127,000,000 | 0 |
| e810e995, with these fixes | 70,000 everyday seeds each from 125,500,000, 125,600,000, 126,500,000, 126,600,000, 127,500,000 and 127,600,000; the full sweep, 19,200 from 0 | 0 |
| 3e32a2b1 | 70,000 everyday seeds each from 128,500,000, 128,600,000, 129,000,000 and 129,100,000, and 60,000 from 128,200,000 | 1: 129146849, [an error of the oracle](bugs/k31-k34-k37-seeds-that-were-not-traced.md) |
| 3e32a2b1 | everyday seeds with `--always huge-state`, 10,000 from 128,000,000; with `--always long-faults,reckless`, 15,000 from 128,100,000 | 0 |

Runs that were stopped for a newer build gave no result, and are not counted.

### Waits for repairs and lost data
These sweeps ran beside those of the last round.

| commit | seeds | failures |
| --- | --- | --- |
| d5c2965 | 70,000 each from 110,000,000, 110,100,000 and 110,200,000 | 0 |
| before 45728ef, a first build | 70,000 from 110,300,000; aimed at damaged stores and disks, 60,000 each from 110,400,000 and 110,500,000 | 0 |
| before 45728ef | 500,000 from 110,600,000 | 3 |
| 90697d0 | 300,000 from 112,000,000 | 1 |
| before a014f945 | 200,000 from 112,500,000, and 100,000 from 112,800,000; aimed at `recover`, 40,000 from 112,700,000 | 0 |
| a014f945, with a first form of the fix for 112436337 | 60,000 from 113,100,000 | 0 |

Two of the first three seeds that were traced here came from rare kinds of run. So further sweeps used a build in which such a kind is common,
by changing its odds in `Scenario::draw`. Their seeds, marked with a star below, need that change too, which has since become `--always`. Runs with a huge state failed at
least ten times as often as others, and showed a wrong answer that no plain sweep had.

| commit | every run has | seeds | failures |
| --- | --- | --- | --- |
| 45728ef | a state of 3 to 16 GB (usually 1 in 500), and half lose disks recklessly (1 in 4) | 10,000 from 111,100,000 | 3 |
| 45728ef | faults of minutes (1 in 40), half reckless | 20,000 from 111,200,000, and 70,000 from 111,500,000 | 1 |
| 45728ef | steps of 1 ms (1 in 100), half reckless | 1,500 from 111,400,000, and 15,000 from 111,410,000 | 1 |
| 45728ef | reckless losses, and 13 s to resume in place of 20 | 30,000 from 111,300,000 | 28 near misses, mostly a takeover wait and then `recover` |
| 6abd1de | 16 s to resume, half reckless | 100,000 from 111,600,000 | 5, of which 1 fails at 20 s too |
| 6abd1de | a huge state | 30,000 from 111,700,000 | 8 |
| before 90697d0 | reckless losses | 100,000 from 111,800,000 | 0 |
| 90697d0 | a huge state | 40,000 from 111,900,000 | 2 |
| 90697d0 | faults of minutes | 30,000 from 112,300,000 | 0 |
| before a014f945 | a huge state | 40,000 from 112,400,000 | 5 |
| a014f945, with a first form of the fix for 112436337 | a huge state | 15,000 from 112,900,000, and 20,000 from 113,000,000 | 4 |

Each cause has a script that fails without its fix.

| seeds | cause | fix |
| --- | --- | --- |
| 76856302 on 5ca7879; 90281580 on aa33e57; 92103024 on fe7a2dc | One worker had reached a lost step, and its host then paused all downloads for up to 0.5 s after each try. Another worker there could replay only one window of steps in each pause, about 12 steps a second. Bytes kept moving, so `status` did not name the loss for 20 s. | Only a step that has failed waits for the pause. |
| 92072842 on fe7a2dc | Commits waited for a snapshot, and the only member's disk hung. A learner on the other host waited in `flush` with a state that it could have saved. But its host had sent it later steps, and so counted that state as unchecked. | A waiting worker may save a snapshot whenever its step has a saved hash, since the snapshot is compared with that hash anyway. |
| 76889506 on a796196 | The message suggested lost data, but a member had the state. Its snapshot could not be proved without the hashes of members that had vanished. Those were never removed, since the live member waited in `flush` and so nobody waited for them in a step. | Silent members are removed while commits are held back. |
| 111064579 | **A second history.** A leader was paused before its first witnesses had answered, so it had no committed set to check when it woke. The ledger was restored and every host replaced, and it committed step 1 again. | It checks the witnesses that the ledger names, as a new leader would. |
| 112061715 | **`recover` gave up steps that connected hosts had.** It asked hosts for their pieces only in its first 3 s, and not while it waited for a promise. | Every disk that is there when it decides is searched, each only once after those 3 s. |
| 111727790 *, 111908430 * | **A learner computed a step from a wrong state,** although that step could not have been agreed. It had followed without hashing, and was admitted before the newest result's hash was saved. | It waits for that hash, which the members report within half a second of hashing. If they disagree there is none, and it reloads after 10 s. |
| 112436337 * | That wait ran out needlessly. The wrong hash of a member that had been removed kept the result's hash from being saved. | The veterans' hashes alone may confirm it, and they are judged again when someone is admitted. Judging them at every change of members wrote needless records. |
| 111032371 | Members had begun a second loop and needed a worker that could get no state. The ledger still called the job finished, so nothing was repaired and `status` named nothing. | 6a448d3 repairs it, and `status` now names the wait. |
| 111513717 * | A disk had hung on its promise for 18 s of a recovery, and was then waited for once more as a witness. | A promise counts as a write in the disk's health. |
| 111659138 * | An error of the oracle. A stray copy of a claim landed 9 s after the ledger's fault had ended, and the takeover wait began again. | The fault lasts until such a claim has landed. |
| 111103118 * | By its trace, the cause of 76841290. | a0c147d. The seed was not run with that. |
| 1004729 on ea5f750 | By its trace, the cause of 75228429: a member drifted, and every repair was refuted. | The seed was not run with that fix. |

For the unchecked learner, reloading at once would have been simpler. But a spare usually takes a dead member's place in just this way, and
the job would then wait for 15.8 GB to be loaded at many of its losses.

These were left open at that point, and [the next section](#rare-kinds-of-run) has most of their causes: 111104414 *, 111105013 *, 111913086 *, 112435874 * and 111411831 *.
The last two sweeps with a huge state also had seven hangs: 112419205, 112412871, 112416062, 112908933, 113000141, 113016255 and 113016338.
By their last lines, all but the last were still saving that state or had just done so. Seven hangs with a huge state on 6abd1de (111700903,
111708811, 111709166, 111715078, 111719765, 111722104, 111722712) were not traced. 111075616, a snapshot with too few copies, was found
before 8d763c0 and was not traced either.

For 76889506, giving the unproved snapshot up at once was tried too. It made the script fail, probably because the silent members
were then wanted gone only for the moments in which a snapshot was being taken. It was dropped, and their removal no longer depends on that.

### Rare kinds of run
`--always` makes every run one of the rare kinds. On 3443dc43 it repeats the starred seeds with a huge state that were tried: 111913086, 112435874
and the last seven hangs above. Six of those hangs pass since the oracle allows [the time that a snapshot's bytes need](simulator.md#waits).

| commit | `--always` | faults | seeds | failures |
| --- | --- | --- | --- | --- |
| 3443dc43 | `huge-state` | everyday | 50,000 from 130,000,000 | 6 hangs, which pass with that correction; 1 needless reload |
| 3443dc43 | `huge-state,reckless` | all | 60,000 from 130,100,000 | 17 hangs, of which 10 pass with it |
| 3443dc43 | `many-steps` | everyday | 3,000 each from 130,200,000 and 130,210,000 | 0 |
| 3443dc43 | `long-faults,reckless` | all | 10,000 each from 130,300,000 and 130,310,000 | 0 |
| before d769cbb4 | `many-steps` | all | 4,000 from 131,200,000 | 0 |
| before d769cbb4 | `long-faults,huge-state` | everyday | 6,000 from 131,300,000 | 1 needless reload (131300355, not traced) |
| before d769cbb4 | `huge-state` | four sets of five, aimed at learners | 6,000 each from 131,000,000, 131,010,000, 131,020,000 and 131,030,000 | 1 wrong answer |
| d769cbb4 | `huge-state` | four sets with `Drift` | 5,000 each from 132,000,000, 132,010,000, 132,020,000 and 132,030,000 | 0 |
| before dab214f5 | `huge-state` | two sets with `Drift` | 8,000 each from 133,000,000 and 133,200,000 | 0 |
| before dab214f5 | `huge-state` | everyday | 15,000 from 133,100,000 | 0 |
| dab214f5 | `huge-state,reckless` | everyday | 12,000 from 134,000,000 | 0 |
| dab214f5 | `many-steps` | everyday | 3,000 from 134,100,000 | 0 |

| seeds | cause | state |
| --- | --- | --- |
| 131001304, with `--faults Drift,KillWorker,NoticeWorker,Evict,Aside` | **A spare's loop ended with a wrong state.** It had replayed the newest step without hashing, and a stop then came between two steps. Its last check was still to come, but only after the last snapshot, and a worker that can't reach the job leaves without it. | Fixed, with a script: it is checked before it is told of the stop, as it is before a step. |
| 112435874, and by its trace 130010573 | All members with the state left their loops without having hashed the newest result, just as a learner was admitted. The learner waits for a saved hash, and their last snapshot waits for the hash of the learner's first step. After 10 s the learner reloads, which ends the wait. | Open. The reload is needed, but could begin at once. The learner's host doesn't know that those members have left their loops. |
| 111411831 | By reading: each term counts the snapshot's age from its own start, and none lasted the 4 s. The bound on the record's size still began a snapshot, too late for the oracle's 2,048 steps. | Open. |
| 111913086 | Spares wait for the last snapshot of members that have left. `status` names no snapshot then, so the oracle allows no time for it. | Open. |
| 113000141 | A mismatch's error had not come after 8.5 s, while the job waited for a large snapshot. | [An error of the oracle](bugs/k31-k34-k37-seeds-that-were-not-traced.md), corrected. |
| 130103872; by their last lines 130147262 and 130149646 | `instep recover` reads a store of up to 16 GB, 16 objects at a time, for longer than the oracle allows. | Open. The oracle allows no time for reading. |
| 130122720, 130108761, 130127284 | Large copies that earn no time: of a first snapshot that is taken again, of one while steps are still being agreed, and from a store that is being left. | Open. None was run on to see whether it ends. |
| 130127413 | A late fence of another job lands in an emptied store. The job asks for the right store, and the oracle expects another wait. | Open. |

## The full sweep
Every run is listed. "Grave" is a lost step, wrong answer, second history, refused attempt that is committed, reused epoch or false `flush`,
as the oracle reports it. No run has had a hang after a single fault. A commit with "+" had fixes that were not on `main` yet, so its seeds
may not give the same runs on any commit there.

| commit | seeds | grave | hangs | needless reloads | other |
| --- | --- | --- | --- | --- | --- |
| `5aff71a` | 200,000 from 72,000,000 | 6 | 4 | 2 | |
| `5aff71a` | 300,000 from 80,000,000 | 3 | 14 | 2 | 1 wrong error, 1 unbounded |
| `9fc26c2`+ | 19,200 from 0 | | | | |
| `9fc26c2`+ | 100,000 from 80,300,000 | 1 | 3 | | 2 wrong errors |
| `bf49ea7`+ | 180,000 from 80,400,000 | 3 | 2 | | |
| `a76cc81` | 19,200 from 0, and 180,000 from 80,600,000 | | 1 | 1 | |
| `b18b6c6`+ | 19,200 from 0, and 80,000 from 80,800,000 | | 3 | | |
| `b03f772` | 120,000 from 82,000,000, and 80,000 from 82,200,000 | 1 | 2 | | |
| `1864c1f` | 60,000 from 82,400,000, and 80,000 from 82,500,000 | 2 | 1 | | |

Aimed sweeps give every run the same few faults, which makes these failures several times as frequent.

| commit | seeds | `--faults` | grave | others |
| --- | --- | --- | --- | --- |
| `5aff71a` | 40,000 from 81,000,000 | A: `StrayRun,SecondLedger,StoreBack,LedgerBack,StoreDamage,PausedRestore,AcceptLoss,SlowDown,KillMachine,StoreFlaky` | 4 | 2 |
| `9fc26c2`+ | 40,000 from 81,100,000 | B: `StrayRun,StoreBack,StoreDamage,AcceptLoss,StoreFlaky,NewFleet,PauseCoordinator,KillCoordinator,StoreFull` | | 2 |
| `9fc26c2`+ | 60,000 from 81,200,000 | A | 2 | 4 |
| `bf49ea7`+ | 50,000 from 81,300,000 | C: `SwapDisk,AcceptLoss,LedgerBack,NewFleet,SecondLedger,PausedRestore,DiskLoss,Blackout,ChangeStore,Isolate,DiskFull` | 2 | 3 |
| `b03f772` | 40,000 from 81,400,000 | D: `StrayRun,SecondLedger,StoreBack,LedgerBack,StoreDamage,PausedRestore,AcceptLoss,Blackout,KillCoordinator,ChangeStore,Isolate` | | 1 |

The rule on [refusals after a lost fence](shared-store.md#two-live-leaders-and-a-lost-fence) was swept with
E: `SecondLedger,StoreBack,LedgerBack,PausedRestore,Isolate,KillMachine,NewFleet,SwapDisk,AcceptLoss,DiskHung`, and with F, which has `PauseCoordinator` after
`PausedRestore` and no `DiskHung`. The builds were near `6a2d753`, and the first two were made before it landed.

| build | seeds | failures |
| --- | --- | --- |
| first | 19,200 from 0 | 13472 waits for a lost shard, although the oracle finds no need. Open. |
| first | 40,000 from 102,000,000 (D) | 102026126 waits for an emptied store at step 0. Not read. |
| first | 30,000 from 102,100,000 (E) | 102117476 is like 73373711, and has a script beside that one's. |
| second | 19,200 from 0, and 40,000 everyday seeds from 102,300,000 | none |
| second | 60,000 from 102,200,000 (E) | **102217788** is a second history, which `ab523cf3` has since fixed. 102221668 waits for a lost shard. Open. |
| third | 19,200 from 0 | none |
| third | 60,000 from 102,400,000 (F) | **102427794 and 102440236** give up steps that can be rebuilt. In both, a rival's later term has overtaken the loss, as in the seeds that `110b190` and `880d496` answer. They pass after those, perhaps only by chance. In 102436591 a leader that wakes reports two real histories, and the oracle finds no excuse for the wait. Open. |

### Failures of the system
[shared-store.md](shared-store.md) has the reasons. Each has a script in `shared_store.rs` or `takeovers.rs` that fails without its fix.

| seed | cause | fixed by |
| --- | --- | --- |
| 220678 on `b3fd42b`; 81033649 (A) | A stray run had fenced below the store's newest record, and both leaders used epoch 200. | `65e57b8` |
| 4135, before `c3fc4e1` | A fence was put again after hosts had told of later steps. | `65e57b8` |
| 213710 on `b3fd42b`; 80337567 | Another job's record was deleted with a run of ours. | `10c7eda`, `a35214f` |
| 81255598 (A) | Epochs did not skip past a fence that was lost below a damaged record. | `a76cc81` |
| 82519446 on `1864c1f` | A fence was made from an old listing while the next, which had shown another job, still read the record before the newest. | `d062c81` |
| 80450568 | An agreed step was committed after the other history had deleted our snapshot. | `1d7a4a2` |

One more involves no store. In 82103780 a learner with a large state replayed the newest step wrongly without hashing, was then admitted, and was
offered a step. That step could not have been agreed. Its host now has the state checked before the offer, and the script is in `membership.rs`.

### Errors of the oracle
Each has a script in `no_harm.rs`, `shared_store.rs` or `recover.rs` that fails without the correction.

| seed | why the run did no harm |
| --- | --- |
| 72126115, 80068471, 80042503; 81036134, 81022969, 81006337 (A) | A job was created in an emptied store, which is a listed limit, after our leader had last looked. |
| 80117629 | A new job's leader woke to a restored ledger and a first host, which is a listed limit. |
| 72112858 | `recover` gave up the second of two histories, as it says, and kept only its initial state. |
| 72123243 | A fault took the copy that the record names, and the leader deleted a spare one that nothing names. |
| 72073976 | A state of 16 GB was still being copied after 3 s. |
| 72119994 | A learner that was behind found its drift at the newest step. |
| 80525106 | `flush` returned `False` for another history's initial state. |
| 72097377, 80136720; 81250693, 81237635 (A) | A leader with an empty ledger turned hosts away by the job that it had read, and the store had changed since. |
| 81212501 (A) | A finished job was compared with the steps of a stray run's job. |
| 81343797 (C) | A disk had lost its record and was given to another job, and its host restarted before it trimmed. |
| 81342638 (C) | Only a process that had ended had known of our job. |
| none | `recover` gave up steps that could not be replayed. |

Two more were not replayed with their fix. In 72011856 a learner's loop ended with a state that it had not hashed, which `7653563` has since
forbidden. In 80432517 the oracle took a job whose members had died for steady, and it now asks whether they run.

### Open failures of the full sweep
These older seeds were sorted by their messages, and most were never traced. [The last round](#the-last-round-of-the-full-sweep) found and closed
at least one cause for each message in the first three rows, and for a job that is never steady. That doesn't show that these seeds had those causes.

| what happens | seeds |
| --- | --- |
| The job waits for a lost shard of the log, although the oracle finds no need or a need of another kind. | `5aff71a`: 72050786, 80075456, 80110932, 80180291, 81005477 (A), 81002014 (A). `9fc26c2`+: 80320557, 80328187, 81243896 (A). `bf49ea7`+: 81344808 (C). `b18b6c6`+: 80865612. `b03f772`: 82217527 (a slice), 81405851 (D). `1864c1f`: 82529215 |
| The job waits for an emptied store at step 0, where the oracle expects a wait for a job. | `5aff71a`: 72051255, 80009096, 80062344. `9fc26c2`+: 81111452 (B), 81207565 (A) |
| The job waits for a coordinator with its store. | `5aff71a`: 72194561, 80092945, 80168702. `bf49ea7`+: 80441293. `a76cc81`: 80732638. `b18b6c6`+: 80829998 |
| The job stands still and names nothing. | `5aff71a`: 80033080, 80089480 |
| The job waits for something else. | `5aff71a`: 80197519 (two histories). `9fc26c2`+: 81124705 (B; no command ends it). `bf49ea7`+: 80446046 (a snapshot), 81319158 (C; a host). `b03f772`: 82224583 (a host with an agreed step) |
| The job is never steady with all of its workers. | `5aff71a`: 80102132, 80240939, 80205433. `9fc26c2`+: 80300896 |
| A worker reloads needlessly. | `5aff71a`: 72061922, 72167369, 80085030, 80166875. `bf49ea7`+: 81321448 (C). `a76cc81`: 80775180 |
| The oracle objects to a mismatch's error. | `5aff71a`: 80091294. `9fc26c2`+: 80321724, 80397654 |
| The run takes more than 5,000,000 events. | `5aff71a`: 80287739 |
| A worker gets no error for a mismatch in time. | `b18b6c6`+: 80825957 |

## The last round of the full sweep
"Random mixes" give each block of 2,500 seeds two to four kinds of fault that destroy data or are an operator's mistake, and up to three
others. They found more kinds of failure than mixes A to D. A commit with "+" is that commit of `main` with some of the fixes below.

| commit | seeds | faults | grave | others |
| --- | --- | --- | --- | --- |
| `d5c2965` | 320,000 from 117,000,000 | all | 1 | 5 |
| `d5c2965` | 40,000 each from 116,000,000, 116,300,000, 116,100,000 and 116,200,000 | A, B, C, D | 3 | 6 |
| `d5c2965` | 40,000 from 118,000,000 | eight mixes of two to five kinds | 2 | |
| `d5c2965` | 130,000 from 118,100,000, and 250,000 from 119,000,000 | random mixes | 3 | 5 |
| `45728ef`+ | 150,000 from 119,300,000 | random mixes | | 2 |
| `6abd1de`+ | 270,000 from 117,400,000 | all | 2 | 2 |
| `6abd1de`+ | 172,500 from 119,500,000 | random mixes | 2 | 8 |
| `b94b2a0` | 207,500 from 120,000,000 | random mixes | 1 | |
| `25bbad0`+ | 140,000 from 121,100,000 | all | | 1 |
| `25bbad0`+ | 15,000 from 121,000,000 | `NewFleet,WrongStore,LedgerBack,StrayRun,ThinLine` | | |
| `25bbad0`+ | 150,000 from 118,500,000 | random mixes | 1 | |
| `e839f11` | 240,000 from 121,400,000 | all | | |
| `e839f11` | 40,000 each from 120,400,000, 120,700,000, 120,500,000 and 120,600,000 | A, B, C, D | | 2 |
| `e839f11` | 30,000 from 120,800,000 | `StrayRun,StoreDamage` | 3 | |
| `a5c74dc`+ | the first 20,000 of those, with the fix for two of the three | `StrayRun,StoreDamage` | 1 | |

The 19,200 seeds from 0 passed on `45728ef`+, `6abd1de`+, `b94b2a0`, `25bbad0`+ and `a5c74dc`+.

### What the last round found in the system
Each has a script that fails without its fix.

| seeds | cause | fix |
| --- | --- | --- |
| 116016544, 116109159, 116006522 | **Committed steps were given up.** The hosts went over to a rival just before a loss's fence, which then outranked what they committed there. | [A loss spares those steps](recover.md#a-loss-that-a-rival-overtakes). |
| 118011596 | **Another job's fence was overwritten** by the repair of a damaged one. | [No record is overwritten](shared-store.md#a-fence-that-is-damaged). |
| 120808235, 120815622 | **Another job's store was fenced.** The leader had read that job's record and waited, but went on once the record was damaged. | It keeps waiting. |
| 117278102, 101105577 | **A hang after one lost disk.** A finished job's snapshot was not repaired, although its members were in a second loop and waited for joiners that needed it. | It is repaired once a member is in a loop. |
| 117448046 | **A lost copy was not replaced in 3 s.** Earlier failures had made the pause between snapshots 2 s, and it was taken again after the loop had spoilt one. | That failure has a known remedy, so the pause starts afresh. |
| 117098386 | A joiner was admitted while it was behind, and its first loop ended before the newest step. The job waited 30 s for its snapshot of that step. | It steps aside. |
| 93080646, 117090177 | A worker with a rare slow step was kept out for a minute at a time. | [Lateness is forgiven](patience.md#a-member-that-is-late-now-and-then). |
| 93039640, 117307837 | The lookup of a new object that gave only errors held all commits for 5 s. | It is written again after 1 s if the store answers other requests. |
| 117583613, 119520692 | `instep store --none` waited for an unreadable slice of a large snapshot, which the scrub would have reached only much later. | The scrub reads next what a host can't copy. |

Two more were not replayed with a fix. 117617781 committed a refused attempt, and is the first seed to show [two live leaders and a lost
fence](shared-store.md#two-live-leaders-and-a-lost-fence), on a build from before that rule. 118181350 had a false `flush` for another history's
initial state, on a build from before the oracle's correction for that.

### What the last round found in the oracle
Each has a script that fails without its correction.

| seeds | why the run did no harm |
| --- | --- |
| 118013918, 118189140, 119003208 | A finished job was judged by the steps of the other side of an excused fork. |
| 117253229 | A paused leader heard late that it had created the job. The oracle then erased the steps of the terms that had begun since. |
| 116334302 | Another job's leader put a record into an emptied store after `init` had listed it, which is a listed limit. |
| 119645378, 120090326, and probably 119646381 | The simulator itself had emptied the store of a stray run's job, without telling the oracle. |
| 116008303, 116115208; by their traces also 80075456 and 80110932 | The job rightly waited for the log, which a snapshot had released. Every record of that snapshot was then lost or given up. |
| 116038554, 116216300, 116222006, 91159474, 91141429, 80009096 | The leader had seen another job in a store that was then emptied, and rightly asked whether it was mounted. |
| 80092945; by their messages also 119080054, 119081946 and 119125101 | Of two histories `instep recover` kept the ledger's, which needed a coordinator with another store. |
| 91027895 | The damaged record had the highest number, but was a late put of an earlier term. |
| 93132072 | A put that the store had failed landed 10 s later, and rightly began the takeover wait again. |
| 119509003 | A restarted host brought a rival its own record, which the oracle took for evidence of the step that the rival had missed. |

### What the last round left open
| seed | commit | `--faults` | what happens |
| --- | --- | --- | --- |
| 118547765 | `e839f11` | `StoreBack,WrongStore,LedgerBack,ChangeStore,StoreDown,DiskHung` | **Grave: an epoch number is used twice.** Two accepted losses skipped to the same epoch, although the hosts' promises told of the first one's term. Fixed, with a script in `store_change.rs`. |
| 120818298 | `e839f11` | `StrayRun,StoreDamage` | **Grave: another job's store is fenced.** The only record in the leader's last listing is damaged, and the other job's next record lands just before the fence. The leader had never been able to read that job's records. [Fixed](bugs/k28-store-without-a-readable-record.md). |
| 120731237; 120605855 | `e839f11` | B; D | The job waits for an emptied store at step 0; and for a damaged record. Not traced. |
| 117257531 | `d5c2965` | | A leader waits 10 s for a stranger's records to stand still, and then hands over to a standby, which waits as long again. |
| 91185924 | `d5c2965` | | The leader waits for a damaged record. It had been sent that record earlier, in answer to a request that it had abandoned, and the oracle counts that as known. |
| 119179182 | `d5c2965` | `StoreDamage,SecondLedger,ChangeStore` | The job rightly asks for another `--store`. By reading, the simulator forgets too soon that the process has changed its own. |
| 119312327 | `45728ef`+ | `SwapDisk,StoreDamage,Drift,PauseMachine` | The first snapshot, of 9.7 GB, is not saved within 20 s. Not traced. |
| 119360705 | `45728ef`+ | `PausedRestore,StoreDamage,DiskLoss,StoreDown,DiskFull` | The ledger is restored to before a loss, on a branch with later record numbers. The loss then looks as if it had been decided elsewhere, and the job reports two histories. |
| 119594663 | `6abd1de`+ | `SecondLedger,StoreBack,AcceptLoss,NewFleet,PauseMachine,Mistake` | A loss keeps an agreed step that a rival has committed. Its only host no longer has the results, and the job waits without naming a command. It still failed on `a5b0a7f4`, and [has been fixed since](bugs/kept-steps-that-a-rival-has-committed.md). |
| 119570882 | `6abd1de`+ | `RemountedStore,DiskLoss,PausedRestore,UnreadableObject,PauseWorker,Abandon` | A repair waits for workers that don't copy the state. Not traced. |
| 121109765 | `25bbad0`+ | | The same, after the only member had applied a rival's step that was then given up. |
| 119646090 | `6abd1de`+ | `NewFleet,WrongStore,LedgerBack,StrayRun,ThinLine` | The job has finished on one side of an excused fork, and the oracle waits for the other. |
| 119648209 | `6abd1de`+ | `NewFleet,StoreBack,SwapDisk,LedgerBack,Isolate,Blackout,Aside` | The job waits for a host, where the oracle expects a wait for a job. Not traced. |
| 119668602 | `6abd1de`+ | `SecondLedger,WrongStore,UnreadableObject` | `instep recover` takes 20 s to refuse, and no loss is named in time. |
| 117496124; 119664163 | `6abd1de`+ | none; `WrongStore,ChangeStore,PausedRestore,Drift` | A worker reloads needlessly: after a hang of 45 s; and just after it has loaded for a drift. Not traced. |
