# The simulator, and what it found

Status: current.

## The problem
Recovery has more orders of events than tests with real processes can visit, and the machines in `crates/protocol`
had never run. `crates/sim` runs the real coordinator, host and exchange on a virtual clock, with modelled shells,
workers, disks, ledger, store and links. A seed fixes the cluster, the subset of 40 kinds of fault, and every delay.

```
cargo run --profile sim -p instep-sim -- --seeds 100000      # on all cores
cargo run --profile sim -p instep-sim -- --trace 29          # one seed's story; --messages for everything
cargo run --profile sim -p instep-sim -- --everyday          # no second ledger, stray run, or rollback or change of the store
cargo run --profile sim -p instep-sim -- --faults Blackout,LedgerBack    # every run has exactly these
cargo run --profile sim -p instep-sim -- --always huge-state,reckless    # every run is of these rare kinds; also long-faults and many-steps
```
A sweep sorts its failures by their harm, from a lost step to a needless reload, and exits with an error for any of them.
A bug that it finds is pinned by [a script](scripted-scenarios.md), and never by its seed.

100,000 seeds are 5.1 million steps, 1.5 billion events, 2.3 million faults and 1.4 million virtual seconds. That takes
about three minutes on 14 threads.

## Choices
- **The oracle hears only workers,** and looks at the disks for "saved". Gradients are fresh random numbers, so a
  contribution from any other turn shows in the sum.
- **Workers run the real rules** (`protocol/worker`); only the user's loop and the memory are modelled. At first they
  were a hand copy of the library, because that blocks and maps memory. The copy had drifted: it never told its agent of
  a notice that came during `commit`, and it had no limit on failed replays. The machine's effects are calls to a trait
  and not a queue of actions, since its next decision needs their results (a hash, or an error of the user's `apply`).
- **Each run has some kinds of fault,** not all. Half the runs also bring faults on just after a save or an append.
- **A state is a few words that claim to be large,** which gives snapshots of several slices at no cost.

## What the first simulator lacked
It passed hundreds of thousands of seeds while real processes showed confirmed steps being redone. Its faults had been
chosen around the first design's assumptions, and whatever that design could not survive was not injected.

| it had | it has now |
| --- | --- |
| one witness that no fault could touch after a ledger rollback | no shield. The oracle decides afterwards whether a fork was avoidable |
| a store that was only ever slow | one that loses, damages or rolls back objects and records, and fails requests before, after or long before taking them |
| one job, one ledger, one store | a stray run on the store, a rival coordinator on an empty or copied ledger, another job's disk and store, a wrong or missing `--store`, a host without the share, and `instep store` |
| disks that were full or slow to write | also disks whose reads hang |
| faults of at most 12 s | up to 3 minutes in one run of 40. While only one machine is at fault, the others must go on |
| a bound on the record alone | 512 KiB on every append and on the messages that can grow, and states of up to 15 GiB. Gradients stay small |
| an operator who ended the run by accepting a loss | faults that begin again at that moment, and an operator who accepts a loss too early or interrupts a command |
| late ledger calls of at most 1.5 s | copies of the last calls that arrive seconds after a restore, and a restore to where a paused leader left off |

## When the oracle excuses
A fork is excused only if, at a takeover that one history builds on and the other doesn't, three things held
(`oracle/records.rs`). A fault had taken the missed record from the authority, or it was in another ledger. Nothing
that the leader had read or heard had it. And the leader had heard as many hosts as it must go on with when its
authority is sound.

| excuse | in 100,000 seeds |
| --- | --- |
| the store was rolled back, and no witness was there | 71 |
| the ledger was rolled back to before any host, and none was there | 12 |
| the ledger was rolled back, and a whole quorum was stale | 3 |
| two live ledgers and a partition | 5 |
| `init` was repeated under another `--store` | 4 |
| a second job was created in an emptied store | 24 |
| an operator accepted a loss for the other job, which an empty ledger had adopted | 64 |

### After an excuse
An excuse used to end the run, so nothing judged what the job did about its two histories. Now the run goes on (`oracle/forks.rs`).
The reported steps form a tree. Each is judged on its own branch, and each new branch needs an excuse of its own. When the job reports two
histories, the operator runs `recover`, and the job must become steady. When a second job has run, the operator removes it.

Three checks hold in every run. A host may not follow a leader that lacks a step which the host knows to be committed. A leader
that has heard of such a step may not begin a term without it. And the job may not be steady beside a host whose disk has one.

Keeping a whole oracle for each history was the other option. It would have had to be copied at a fork that is recognised only
afterwards, while the tree of applied steps was there already.

Of seeds 0 to 59,999 on `e0620a6`, 90 had ended at an excuse. With the rest of each run judged, 89 pass. In the other (32670), the store
loses only a successor's fence, and the deposed leader commits a refused attempt in that gap. Nine more failed at first through errors
of the oracle. Six looked for the attempts of the foreign job's old steps, and three held a running leader to know that another job
had been created in its emptied store.

Two things are still judged less after an excuse. Deletions are judged only for the history that was last in use. And a second
job's steps are judged, but not its takeovers.

### Waits
A wait for an operator needs a reason that `waits.rs` finds on the disks, in the stores and in the ledger, and status must
name the command. An accepted loss must keep every step that the store and the undisturbed machines could rebuild.

A job must commit a step within 20 s of its last fault. Without a store, copying 16 GB to one disk takes 12 s of that at the slowest delay that is
drawn, and about one run in 10,000 with such a state failed for it. A longer deadline would hide slow waits of every kind. So `copy_time.rs` adds
only the time that new bytes need at the modelled rate, and only while `status` says that the job waits for a snapshot. A planted bug that copies at
half that rate is caught. Bytes that arrive faster earn only the time that they have taken. The deadline for a mismatch's error is not moved.

## What the new faults found
No wrong sum. Most of these have [a script](scripted-scenarios.md); those marked * have none.

Steps lost or at risk:
| fault | what happened | the fix |
| --- | --- | --- |
| a changed store, and a second or restored ledger | A closing record raised the generation although it was never committed, and outranked later receipts | records name their last accepted loss, and only that outranks |
| a changed store | A step was agreed as the move began, so the closing record named a step in the old place | take the snapshot again |
| a store that is given up | An agreed step was committed in the new store, which lacked the snapshot | carry no step over |
| a restored ledger | A repeated `init` began a new generation of a job whose hosts had answered and left | any record that was seen shows that there is a job |
| a second ledger | `recover` gave up steps that present hosts were committing under the other leader | every host that is there must promise first |
| a leader paused across a restore | It accepted a loss on answers from before the pause | ask again, with a higher term |
| an interrupted `recover` | The next one reused its findings | they belong to one command |
| damaged records | The scrub deleted a fence that it could not place. One term made two fences | delete only what is known to be plain; raise the term |
| damaged records, then a loss | Epoch numbers repeated | skip to the next million |
| a loss; a 15 GiB state | A wrong replay entered an attempt unchecked | reload after a loss; hash on admission |
| a notice, then the last member's death | **A wrong state was saved.** A learner stopped before the step that checks its replay, and the snapshot was taken from it * | only a checked state gives a snapshot |
| another job's disk | An empty ledger adopted that job while a host of ours was connected | count connected hosts |

Jobs that stood still, or said the wrong thing:
| fault | what happened | the fix |
| --- | --- | --- |
| a changed store | Members died during the move. Learners read the new, empty store, and status reported a loss | call the move off |
| a changed store | The move stopped at its closing record if the leader stepped down just then * | any leader finishes a running command |
| an emptied store | A fence that kept failing shut out the operator's command | go back to gathering |
| a long disk fault | The only member host could not save, and no learner was admitted | admit one that can |
| lost machines | Salvage waited 15 s for dead members, and counted a copy that learners never asked for | skip the silent; ask every host |
| a restored ledger | A starting leader missed that its claim was gone *, kept a stale answer *, or read an answer to an earlier claim as a fork * | read the claim again; ask again; match the whole ballot |
| two losses in a row | A worker without its initial state was offered as the founder *, and members without the state were kept | restart the one, disband the others |

Jobs that stood still in later sweeps, each after many faults. A seed shows its failure only with the code of its day.
| seed | what happened | the fix |
| --- | --- | --- |
| 3014991 | A job was given its first store, and its only host's disk was too full to sync the closing record. A new leader adopted that record and committed in the store. The ledger was lost, and the job went on without the store from the host's old record, whose pieces had been trimmed. Later steps would have been computed again | nothing is committed in a first store until the hosts have synced its fence |
| 3071720 | The store lost the record of the initial state, and a run with another ledger made a new one. That was reported as two histories | an initial state is no committed step |
| 4057201 | `instep store --accept-data-loss` was cut short after its fence, and refused when it was repeated before the hosts had connected. The leader forgot the fence that it had read, and named the old store | remember the record, so that status names the new store |
| 3088648, 3099623 | A job was created anew after everything was lost. Then that was lost too, and a disk came back with the first job | the oracle was wrong: the leader can only wait, and the operator clears that disk |
| 4035707 | The store lost a record after the pieces of the one before had been deleted. A stray run with no ledger and no hosts went on from that older one, at the same step | none yet: see "Open". We first took it for the oracle's error |
| 4044758 | A coordinator had closed the old store and taken the new one for its own, while a leader on another ledger went on without a store | the oracle was wrong: it still took the coordinator to have the old setting |
| 5053552 | One coordinator remembered a change of the store that the ledger, the store and the host had lost. It took turns with the others, and each named the other's store | the oracle was wrong: each wait was necessary, but it began to count anew at every turn |

Wrong guesses: one stuck run looked like a lease that lapsed between fetches, and was a worker that the simulator had
sent aside for longer than it accounted for. Fences were first judged by what the leader had heard when they landed, which
can be seconds after it decided.

Each of these was broken on purpose, and 1,000 seeds were run:
| broken | seeds that failed |
| --- | --- |
| the scrub deletes objects that are still needed | 257 |
| epoch numbers are taken from the ledger alone | 152 |
| a host's writes count without the probe | 17 |
| salvage gives up everything for one missing shard | 1 |
| another job's host is not turned away | 1 |
| the quorum rule is skipped; or only its clause for a ledger that is behind | 0; 0 |

So the simulator is a weak test of the quorum rule, whose forks need several faults in one order. `crates/model` covers it, and
scripts now do too.

### Eight rare seeds
Each seed tells its story only on the commit where it failed, and each fix was shown to pass there.

| seed | what happened | the fix |
| --- | --- | --- |
| 4052015 | Two losses were accepted on copies of one ledger. The restored ledger preferred the first, whose pieces were gone, so `recover` gave up the second's 7 steps | a ledger from before a loss has no say in which history comes first |
| 5027741 | The ledger was restored to before the first members. A new coordinator gave up their step before they had dialled it again | with no members known, wait for the witnesses |
| 4021639 | A stuck witness was kept to make up `copies`. With 9 GiB of a snapshot queued, its host would have called the disk hung only after minutes | leave out a witness that is 8 s behind another, and take the snapshot from other hosts |
| 4027040 | Status asked for a working disk and not for `instep recover`, on the last answer of a member that had died | a host that is silent for 3 s is not described as being here |
| 4056380 | A host ignored the check of the store, which came before its welcome, and was asked again only after 15 s | repeat the check on a welcome |
| 5025035 | The oracle was wrong. It counted a sound copy of a damaged shard in an abandoned segment, which no record names | in a store, only the objects that the record names count |
| 7006846 | The oracle was wrong. The store, the ledger and every host had lost a term, and its epoch was used again. The oracle took the new term's own fence for a sign of the lost one | a term's own records tell it nothing about other terms' epochs |
| 5050886 | The oracle was wrong. The only holder of a step had learners alone, was in no record, and had not yet dialled the new coordinator | such a host counts as silent |

The last could be avoided by waiting 3.5 s for unknown hosts before any step is given up. That would delay the restart after
most blackouts, to spare a reload to workers that were not members yet.

### Five more rare seeds
| seed | what happened | the fix |
| --- | --- | --- |
| 7406408 of `5366b80` | A paused leader wrote a move's closing record after a leader on another ledger had committed further steps. Recovery chose those steps, which have no store, but took the new store from the waiting `instep store`. It then asked for a restart without `--store`, which changed nothing | recovery finishes a move only if the record that it goes on from names the new store |
| 7020211 of `a689309` | The oracle was wrong. It held a learner with 15 GiB of state to a member's window of 5 steps. A learner hashes as often as it can afford, and this one found its drift after 32 steps | a worker that has only replayed since it drifted also gets the steps between two such hashes |
| 7041055 of `a689309` | The oracle was wrong. A worker replayed wrongly after each of three loads, and reported each. It handled a fourth load, which had been sent earlier, before it heard that it was given up | a worker that has reported three wrong states may be given up |
| 6213553 of `35bea2e` | The oracle was wrong. One of three members had died unnoticed when another drifted. The two that were left tied, so both reloaded | a sound worker may reload if the only other member of its next step had drifted |
| 8000203 of `35bea2e` | The job's initial state was given up. One worker's flush rightly failed while it still had that state, but the oracle knew only of steps. Another's failed 11 committed steps after it had reloaded | an initial state that has been replaced fails no flush. The oracle lets a worker with no step fail one if a fence has kept nothing since its load |

### An independent review of the corrections
An independent review read each check that was changed after it had failed, and compared it with the promises. It ran nothing.
The last six rows are from a second such review, of `605f230`. The stricter forms have since been built, except the one for a
coordinator's new store, which was about the live move. The form for a replay that starts over at first failed 77 of 30,000 seeds,
through an error of its own: it noted the term of a step that was sent again before the worker had loaded the snapshot.

| change | verdict | a stricter form |
| --- | --- | --- |
| Seed 4035707: pieces that a lost record released count as destroyed | **Too wide.** The ledger named a whole snapshot of the same step, so nothing was lost, and no listed limit covers the wait. `recover` may then give up committed steps unnoticed, since it is judged by the newest record alone | Excuse it only if no record in sight can rebuild that step, and have recovery look for such a record |
| Seed 5050886: a host that no record names, and that has not dialled, is silent | **Too wide.** The excuse has no time limit. The host is healthy, and `docs/api.md` promises no reload while any host has the steps | Excuse it only within 3.5 s of the coordinator's start, and say "member host" in `docs/api.md` |
| A disk brings back the job that this one replaced | The wait is right. But any status that contains `instep ` is accepted, even advice to accept a loss | Demand the message for each case: "Stop the others" if hosts have two jobs |
| A coordinator may have taken the new store for its own | Right, but the excuse starts when the closing record is sent, even if the append fails | Start it when that record is in the ledger |
| Coordinators that take turns may name different stores | Right: each wait must still be necessary, and named by status | |
| A learner that reported a drift may load again | Right for one more load, but any number is allowed until its next attempt | Allow one more load for each report. **Built;** it catches `endless-reloads` in 149 of 1,000 seeds |
| A flush may fail for a step that was flushed before | Right: the step must have been dropped, which needs an accepted loss | |
| A term's own records tell it nothing about other terms' epochs | Right: all that it read or heard of other terms still counts | |
| In a store, only named objects count, and only if they were there at the operator's decision | Right: the scrub may delete other copies, and a leader can't read the future | |
| A step is judged as saved at its first report, and a later snapshot may replace its shards | Right, by promise 2. The snapshot must be whole, named by a record, and built on that step. A job that only commits is still judged at `apply` | |
| A drift may strike a worker that is ahead of its receipts, and becomes a faulty replay at a load | Right. A faulty replay must be found before the next attempt, which is stricter | |
| The quorum model's blackout spares no disk if the ledger is visibly behind | Right: it is the rule of `docs/promises.md`, it applies only after a rollback, and the job must go on once all hosts answer | |
| A straggler must cost 900 ms without its worst step, in place of 1 s with it | Not a weaker test: no assertion changed. The worst step is at least 100 ms, so nobody is removed sooner than before | |
| Seed 7020211: a learner's drift may go unnoticed between two of its hashes | Right: the window is promised for members, and the extra steps end when the worker takes part in one. But a learner also gets them when no member has the state, and must then hash at once | Allow them only while it follows members that have the state |
| Seed 7041055: a worker that has reported three wrong states may be given up | Right: it is the rule of `docs/promises.md`. A report counts only if the state was wrong, and three calls of `apply` must still have gone wrong | |
| Seed 6213553: a sound worker may reload after a tie of two | The old check was wrong, but the excuse is **too wide.** It also holds when a saved hash decides, or when the drifted member is a newcomer, and the sound worker must then be kept. It never expires | Excuse one load, and only if no hash was saved and both or neither were newcomers. Say in `docs/promises.md` that a tie reloads both, and counts as a drift for both. **Built;** it catches `every-pair-ties`. A tie now counts only against the one that was wrong |
| Seed 8000203: a worker with no step may fail a flush if the initial state was given up | The old check was wrong, but the excuse is **too wide.** It counts from the first load, so it outlasts a reload. The bug that was fixed with it would pass in a worker that has applied no step since | Excuse it only while the worker holds the initial state that was given up |
| Seeds 17241 and 10076847: a former member that replayed its own step may start over | Right: `docs/api.md` allows it to any worker that is catching up. As before, any term that ever began at that step excuses it | Demand a term that the worker had not heard of when it replayed the step |
| The first excuse above is withdrawn, and the second is bounded | Both are stricter, and seed 4035707 is listed as open. But the 3.5 s are measured to the leader's claim, so an early claim excuses a fence however late | Measure them to the fence |

### The last sweep
| seed of `2c36824` | what happened | the fix |
| --- | --- | --- |
| 10061541 | **A committed step was refused.** A leader on a stale ledger restarted its own recovery, and so needed no quorum. It adopted a live rival's record from the hosts, and fenced one step short of the next | a record that its ledger lacks ends a leader's trust in itself |
| 10057995 | The same as 7406408 above | |
| 17241, 10076847 | The oracle was wrong. It took a former member that had replayed its own step for one that had just computed it | the oracle records how each step was applied |
| 7037606 of `a689309` | The oracle was wrong. It looked for the job's pieces where a deposed leader's record said | it also looks where the highest record says |

## The first design
The rest of this page, up to "Open", is about the recovery that commit records replaced, and its simulator.

### Can it fail?
Each of these was broken on purpose, and 500 seeds were run.
| broken | seeds that failed | the first of them |
| --- | --- | --- |
| a tied step is carried | 244 | promise 5 |
| a host votes before its sync | 239 | promise 2 |
| a lost worker's samples are not owed | 190 | promise 2 |
| a mismatch is never pronounced | 37 | promise 4 |
| the audit always agrees | 10 | promise 3 |
| reports of an old attempt count | 9 | progress |

### Bugs
Seeds are those of the commit before each fix; any change to the machines or the simulator reshuffles them. So the rare
cold starts have scripts in `crates/protocol/tests/cold_start.rs`, the gap has one in `supply.rs`, and the rest rely on
the sweep. No wrong sum was found. Every lost step needed a ledger that had gone back.

Wrong answers, and data at risk:
| seed | what happened | the fix |
| --- | --- | --- |
| 29 | A cold leader committed a step that disks had and the store lacked, marked as stored | the store refutes it |
| 2713 | With `--copies 1` a lone drifted worker's state became the snapshot | slices have two copies |
| 12186, 8760 | A survey that heard only an empty host made the next one take a reported step for void | a newer snapshot resets that test |
| 183665, 176782 | A step whose keepers were away was dropped, though the ledger had never opened its attempt | wait for them |
| 32887, 39820, 42736 | One keeper's old disk made a reported step look unsaved | it takes most keepers; see the limits |
| 14677, 46300 | A late checkpoint landed at its position in a restored ledger, on another history | checkpoints are chained, and a survey's is read back |
| 178920 | Two surveys ended at one index, and workers were refused a step that committed | hosts refuse a fork |
| 8420 | A full disk failed the manifest and trimmed the log anyway; then the ledger was lost | trim once the manifest is safe |
| 186144 | Steps were committed while a failed manifest waited for the next probe | retry with every write |
| 260085 | A host missed a round's withdrawal with its link, and cut the next one unlike its peers | no rounds on a new link |
| 36933 | `--accept-data-loss` used an epoch's number again | skip past all that were seen |

Jobs that stood still:
| seed | what happened | the fix |
| --- | --- | --- |
| 33966, 57589, 27771 | Fetching a snapshot cleared the gap that it was fetched for, so it was never loaded | gaps stay until passed |
| 648, 986 | The leader died just after recording snapshot 0, and no disk counted as its witness | a slice does |
| 638 | Seals without a manifest passed for a new job, and every later survey ignored them | a seal beyond the next step always counts |
| 14677 | A record with a higher index beat one with more steps, and the leader stepped down for ever | steps come first |
| 178920 | A deposed leader won the hosts over, and the real one never welcomed them again | three bare pings bring a welcome |
| 683, 3233 | No snapshot was taken while the veterans' hosts were shunned | fall back on others |
| 4145 | An idle job repaired twenty times a second; a member leaving below the minimum was never released | both conditions |
| 4636 | A snapshot's order was lost with a link, and its deadline was 20 s | give up on reconnection |
| 42283, 43115 | The last snapshot waited for a worker that had left before applying its step | ask only those who will |
| 383, 2078 | The job waited without saying `DataLost` when its members were silent, or newcomers | only veterans count |
| 3262, 42572 | `--accept-data-loss` hung on a newcomer, and on a founder that had loaded a later step | ignore the one, restart the other |

The simulator's own mistakes: a pause that was extended reordered held events; users' mistakes outlived the storm, so
that progress was demanded in the middle of faults; refusals and epochs were forgiven at the moment that a ledger went
back, though news of them was still on its way; and a snapshot that only the ledger knew of made the log look spare.

### Limits of the faults
Some histories can't be told from innocent ones, so they are not injected (`nemesis/losses.rs`):
- Without a store, a ledger goes back only while one machine with the newest seal can answer.
- A run with an old ledger and an old disk loses no last copy of the newest step. Such a job can go back in silence.
- A replica drifts only among three or more members, and no other fault comes until it is healed.

Any other loss of a last copy must end in `DataLost`, and the run then goes on with `--accept-data-loss`.

`DataLost` was once also allowed with nothing lost, when the ledger had gone back and half the keepers were gone, and two
later corrections widened which keepers those were. It was allowed, too, for the rest of any run that had destroyed a
last copy. Now the oracle looks at the disks: `DataLost`, and giving steps up, are excused only while no snapshot and log
there give the newest step. A leader may instead wait *in doubt* , but only with no store,
a ledger that has lost entries and taken no commit since, and a destroyed disk of the last members. That is one disk where
it used to be half, and `--accept-data-loss` must then cost no step.

The stricter oracle failed 8 of 150,000 seeds:
| seed | what happened | the fix |
| --- | --- | --- |
| 22003, 79078, 102826, 105129, 108691 | `DataLost` for the newest snapshot, while the one before was whole | the leader asks the hosts, and names that one (`salvage.rs`) |
| 44584, 127541 | `--accept-data-loss` gave up a reported step that was fully logged, since no later seal proved it | go back from the restored record, not the ledger's |
| 132600 | `DataLost` with every shard there, since the only disk had lost the seal | a shard is a witness too |

A later sweep found one more (42736). Ending a doubt with `--accept-data-loss` made every host drop its workers' states,
though no step was given up and the log had lost a piece. Hosts now keep states whose steps all still stand.
The test for that, with real processes, failed once in eight for another reason: if the newest step was half written, the
flag went back to what the disks could rebuild, step 0, past members that had step 20. Now it gives up that step alone.

### A second reading of the corrections
Someone who had written none of them asked of each whether it excused more than the promises do.

| correction | verdict | now |
| --- | --- | --- |
| held events keep their order | right: a connection doesn't reorder | |
| mistakes end with the storm | right: those that were begun are still judged | |
| refusals, after a ledger went back | too wide: all attempts so far, even if no entry was lost | only those that a lost entry opened or voided |
| epochs, likewise | too wide: the rule was off for the rest of the run | only a membership that a lost entry made, and that applied no step |
| a snapshot that only the ledger knows | too wide: it spared disks in runs whose ledger never goes back | only in the others |
| no old ledger, old disk and last copy | too wide: it spared every piece | only those of the newest step |
| steps given up after `DataLost` | too wide: also when only an unreported seal was in doubt | only after a real loss |
| the model's forgotten refusals | right: exactly those that the ledger lost | |
| the drill's last commit | with a large gradient or a slow worker it gave up before the checker would call it a hang | it waits longer |

The sweep then failed once in 40,000 seeds (24644), and the oracle was wrong. A step's only disk and the ledger were lost,
the job said `DataLost`, and once that was accepted, an earlier attempt at the step was committed. The oracle had counted
given-up steps by number. It now counts a replaced step too, and so demands a real loss for it.

A run also fails after 5,000,000 events, since all other limits are in virtual time. The mean is about 10,700.

`cargo run --profile sim -p instep-sim -- --seeds 100000 --threads 7` then gave 0 failures in 182 s: 5.6 million steps,
1.07 billion events, and three runs above a tenth of the bound. 2,030 appends were refused for naming another history.

### A third reading
After a leader whose ledger went back began to wait for every last member, and after the exchange was retuned, an
independent review asked the same of the tests that had changed with them.

| change | verdict | now |
| --- | --- | --- |
| `DataLost`, and steps given up, need a step that no shelf can rebuild | stricter: it adds to the old condition | |
| a rewind excuses waits only until the next commit | stricter | |
| a doubt is excused if any last member's disk is gone | the intended rule, but the leader's reason was no longer read, so it could wait for a host that was there | it may count no more absent hosts than are gone |
| the test of an empty ledger, with real processes | weaker: no case was left that goes on unaided, and a passing sight of the reason would do | a case with all three hosts; the wait must last 6 s, and not be called a loss |
| `intake` in place of `min_chunk`, here and in the tests of `reduce` | as strict: the same draws, and cuts from one part to every seat | |

The review also found that nothing here ran a store that trails, or hosts that give up the writes of an attempt that is
over. Seeds from 1,000,000,000 on do, so that the earlier ones keep their runs. Such a job is held to all that one with no
store is, and the store must have every step that status says it has. That found one needless wait ([store.md](store.md)).

Seeds 100,000 to 400,000 then failed four times, each after the ledger had gone back:

| seed | what happened | the fix |
| --- | --- | --- |
| 257491, 336590 | **A reported step was computed again.** After a blackout, a dead leader's delayed pulse moved the old ledger. A standby took that for a live leader, and so took office without a survey | what moves the ledger in a standby's first 2 s proves nothing |
| 246816 | an epoch's number was used again, and a worker kept the list of members that it had for that number | hosts send the list anew after every welcome |
| 394904 | `--accept-data-loss` was spent on members that a host's record named, but that had exited | it holds until the next commit, and the leader surveys again if they all go |

## Steps that are applied before they are saved
With `advance`, "a worker has applied it" no longer means "it is committed", and the oracle had been built on that.

**The runs.** In a quarter of the seeds every worker calls `commit`, in half every worker calls `advance`, and in the rest they
mix, by worker or by step. Workers flush at random and before an aside. Where some advance, a store takes up to 150 ms
more for a request and a disk up to 100 ms, with tails. Members pass shards on to listeners, and up to a quarter are dropped.
All of this is drawn from a second generator (`finishing.rs`), so the seeds that only commit keep their clusters.

**The oracle.** The steps that workers apply form a tree, and each worker's state is a path in it (`oracle/receipts.rs`). A step
is judged as exact when it is first applied. It is judged as saved, by the old rules, when any worker first has it reported:
by a receipt, `committed()`, `flush`, the end of its loop, a snapshot, or an `apply` under `commit`. Each member is then owed
its receipt. `oracle/survivors.rs` judges each fence: it may not drop a step that a host holds, if that host has been neither
paused nor cut off for 3 s. `window.rs` bounds the window, and the waits for receipts.

Judging a step as saved when its record lands was the other option. It would have missed the first bug below, in which every
record was right.

| what happened | the fix |
| --- | --- |
| **A receipt for a step that was not saved.** A learner at step 4 had been told that step 17 was committed. An operator gave up steps 5 to 17, which it had not been given, so it wasn't told. It took the new step 5 for committed | a worker hears only of steps that it is given |
| `committed()` could pass `applied` while the state was of a history that was given up (found by reading) | it stays at the last kept step until the reload |
| The only members died silently. They were not removed, since no learner was ready, and none could be without their steps | a member that is silent for 3 s no longer counts as a holder |
| In a mixed job, a step in `commit` waited for a snapshot, the snapshot for the steps before, and those shared its segment | a step that is not agreed is saved alone |
| The last member left and waited for its commit, which waited for a snapshot from a member | workers that flush can save the snapshot |
| A learner that missed one shard waited for its commit, and with quick steps never caught up. If no member's host could write, nobody could take over | learners fetch unsaved steps from other hosts' memory, and heartbeats say which steps a host can save |
| **Healthy survivors reloaded** after a coordinator died silently and was restarted: one new host came before the others had redialled | a coordinator gives hosts 3.5 s from its start, if steps may be at stake |
| They reloaded because the ledger had one step more than the newest fence kept, and so its whole state was ignored | the steps up to the fence's count |
| With advanced steps pending, no learner was admitted to save the snapshot that they waited for | it is admitted |
| An evicted worker ignored the job's finish while its state was wrong, and was never told to leave | it is told again |
| Giving steps up undid an operator's `stop` | the job stays stopped |
| A host that was welcomed again had ignored the check of its store, and saved nothing for 15 s | the check is repeated |
| A move's closing record waited for an emptied store, and no later command could end that | one that accepts a loss can |

The oracle was wrong twice about what an operator's `recover` can rebuild. It counted pieces that a restore brought back after
the store was read, and copies in objects that no record names.

On seeds 0 to 999, which pass as they are, these planted bugs fail:

| bug | seeds | by |
| --- | --- | --- |
| `commit-when-agreed` | 485 | saved steps |
| `receipt-when-agreed` | 751 | saved steps |
| `receipt-by-step-number` | 2 | saved steps |
| `held-step-given-up` | 69 | a step is given up although a host holds it |

`receipt-by-step-number` needs a member that outlives its own given-up step, and only about one run in a hundred has a reload.

## Open
- **The full sweep's open failures since then** are listed with their commits in [sweeps.md](sweeps.md#open-failures-of-the-full-sweep).
- **Of 300,000 fresh seeds, from 20,000,000 on `605f230`, 11 fail.** Those that are closed are in [recover.md](recover.md#the-seeds). Most of the rest have only been read once:

  | seed | what happens |
  | --- | --- |
  | 20025655 | Pieces are let go that the last step needs, after a move into a store that is emptied and then given up. Fixed since: see [store-change.md](store-change.md#the-three-seeds). |
  | 20081845, 20233801 | After two ledgers and a partition, status gives a reason that no command ends. |
  | 20093412, 20104260 | An agreed step is given up although a host holds it. |
  | 20095499 | The job is never steady with all of its workers. |
  | 20123556 | A spare learner's drift outlasts the oracle's allowance. It took part in no step meanwhile. The oracle has been corrected for a learner that is behind, which is the likely cause. |
  | 20180342 | The run takes more than 5,000,000 events. |
- These are from earlier sweeps, and not fixed either:

  | seed | what happens |
  | --- | --- |
  | 10082856 of `2c36824` | An operator accepts a loss on one ledger while the hosts follow another. The fence keeps an agreed step that the hosts have since let go, and the job waits for them to save it. A host that says that it lacks a step should stop counting as its holder. |
- Not modelled: detours between hosts, a joiner with another model, several
  agents on one machine, large gradients, listings that are not atomic, and fleets above seven hosts.
