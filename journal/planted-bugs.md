# Planted bugs

Status: record.

The problem: the simulator and the drills pass, and that means nothing until they are seen to fail. `make planted` puts
one bug at a time into a copy of the sources, builds it, and runs seeds 0 to 999 of the simulator, its scripted scenarios, and
one drill of 8 to 14 s. It prints what caught each bug, and fails unless every bug is caught and the code as it is passes. Its drills
need root, and `ARGS=--no-drills` leaves them out. A bug that only a script must catch gets neither a sweep nor a drill.

The bugs are replacements of text (`scripts/planted/bugs.py`). Switches in the runtime would save the builds, but would
ship with it, and patch files go stale when a neighbouring line changes. A test checks that each replacement still fits.

## The outcome before commit records
A name that ends in `-bare` is the same bug with the runtime's second line of defence removed too. The control passed all
1,000 seeds and all four drills.

| bug | what is changed | seeds that fail | what the checker says |
| --- | --- | --- | --- |
| `contribution-dropped` | a host's second worker is left out of a round's first tensor | 856, sums | promise 1: not the mean of its members |
| `contribution-twice` | the second host's partial is added twice | 809, sums | promise 1 |
| `old-chunk` | neither the agent nor the exchange looks at a chunk's attempt | 5, an honest chunk is refused | promise 1 |
| `old-chunk-bare` | and duplicates are dropped in silence | 4, sums | promise 1 |
| `commit-before-sync` | a host votes without waiting for its writes | 470, a step is reported unsaved | the job hung after a blackout |
| `no-sync` | the disk is never synced | out of its sight | the job hung, in nine runs of nine |
| `no-sync-bare` | and writes go through the page cache | out of its sight | the job hung, in both runs |
| `no-fencing` | a deposed leader takes its appends for landed, and never checks its office | 19, saved steps | **nothing** |
| `no-fencing-bare` | and hosts follow a leader that is behind them | 68, saved steps, sums, epochs | promises 1, 2, 3 and 5: a step is offered again after its receipt |
| `owed-forgotten` | a lost worker's samples are not owed | 356, the cursor | promise 2, with the samples' range |
| `joiner-behind` | a snapshot is taken for that of the next step | 727, a joiner's state | a worker failed under no fault |
| `joiner-behind-bare` | and no state is hashed | 721, a joiner's state | promises 2 and 3, naming the joiner |
| `reshape` | shapes with the same number of elements get one key | 48, not all submitted it | promise 4, naming worker and tensor |

## The outcome with commit records
Only the simulator has judged these so far, on seeds 0 to 999, and the other bugs have not been run again. In that run the
control itself failed two seeds. It passed all 1,000 on the later code that the last two rows are from.

| bug | what is changed | seeds that fail |
| --- | --- | --- |
| `commit-before-sync` | the leader waits neither for a step's parts nor for its witnesses | 763, saved steps |
| `record-before-data` | a commit record names results that are still being written | 96 of 300, on later code; saved steps |
| `commit-before-witnesses` | `Committed` is sent once the ledger has the record | 534, saved steps |
| `commit-when-agreed` | hosts hand a step to their workers as soon as it is agreed | 998, saved steps |
| `needed-object-deleted` | the scrub deletes the newest snapshot's objects too | 298, saved steps |
| `no-fencing` | as above | 103 |
| `no-fencing-bare` | as above | 132 |
| `no-quorum` | a starting leader asks for no quorum of hosts | 1, and only as a wait that no command ends |
| `no-second-listing` | a fence counts as soon as the store has taken it | **none** |

- **`no-second-listing` is not caught by a sweep.** Of 8,000 seeds 13 failed, all as waits for a quorum, which
  the bug has nothing to do with; the control was not run on those seeds. The bug needs a starting leader that is paused
  between its listing and its fence, while the old leader writes more than eight records and deletes the first of them.
- **`no-quorum` is seldom caught.** Of 8,000 seeds 30 failed, and 10 of those broke a promise. A leader also gives connected
  hosts 250 ms to answer, which is usually enough. The model of the real machines finds the lost step in five moves.

## Bugs that only scripts catch
An independent review planted five bugs in recovery that 20,000 seeds each did not find. Each needs several faults in one order,
so [a script](scripted-scenarios.md) now brings that order about. So do scripts for the two bugs above, and for a second pair of weakened quorums.

| bug | what is changed | what the script does |
| --- | --- | --- |
| `no-veto` | a host follows a leader with a higher record, although that lacks its committed steps | a witness of another history returns |
| `highest-step-hides-fork` | of two histories, the one with more steps is chosen | the same |
| `promise-forgotten` | a host that restarts ignores the promise on its disk | it restarts between its promise to a rival and that rival's fence, and meets the first leader |
| `quorum-trusts-old-ledger` | a ledger that is known to be behind needs only the usual quorum | one of three hosts commits alone, and the ledger is lost |
| `quorum-one-short`, `no-quorum` | k hosts may be away, or all | two of three commit, and the third returns with an old ledger |
| `quorum-by-copies-alone` | k is `--copies`, also where that is over half | one of two commits, and the other returns with an old ledger |
| `quorum-of-restarted-hosts` | any majority is enough | two of five commit, and the other three restart with an old ledger |
| `no-second-listing` | a fence counts although later records exist | a stray run's fence is held until its number has been used and deleted |

The rest of `scripts/planted/scripted.py` switches off the fixes of bugs that sweeps once found.

## What masks what
- **Fencing.** In the drill, the leader that wakes is told by the first host's greeting that it lacks steps, and steps down,
  so no worker sees anything. The simulator finds orders of events in which that is not enough.
- **A joiner behind** is stopped by the hashes that replay checks. It gets `StateMismatch` and never a wrong step, so the
  checker reports only that a healthy worker failed.
- **An old chunk** makes the true one a duplicate, which can void the attempt, but the step often commits first. Result
  digests are no defence: the owner sends the same wrong sum to everyone.
- **A lost step** makes the runtime wait rather than compute it again, so the checker sees a hang and not promise 2.

## What was missed at first
| who | missed | why, and what changed |
| --- | --- | --- |
| simulator | `old-chunk`: 0 seeds | Its own shell dropped old chunks, so the real exchange never saw one. Now it hands them over. |
| simulator | `reshape`: 3 seeds, and only as stuck jobs | The oracle told tensors apart by the runtime's keys, and so shared the bug. Now it compares whole signatures. |
| drill | `no-sync`, in one run of two | Its devices had no cache, so a direct write needed no sync. [Now they have](drill-faults.md). |
| drill | any hang that began in its last 20 s (found by reading) | That covered every short drill, and the blackout of `make demo`. It now waits for one more commit after its end. |

## What is still weak
- **`commit-before-sync`** is exposed for milliseconds, so its drill first fills every disk and then cuts the power.
- **`old-chunk`** needs a link that holds chunks back while a worker dies. Its drill does that nine times, and few seeds do.

One bug was dropped. With the ledger's hash chain removed as well as fencing, the simulator gave no verdict and took 50 GB
in two minutes. It has no bound on a run's events, so the script limits its memory.

## The first run of all bugs
On `d5c2965`, without the drills, the control passed and 143 of 145 bugs were caught by what should catch them. That took 50 minutes on a busy machine.
In both other cases a later fix had taken the sting out of a script, which nobody had noticed:

| bug | why its script passed | now |
| --- | --- | --- |
| `unchecked-replay-kept` | A host now also checks a state before it offers a step, so the bug only costs a reload. | It is `unchecked-replay-reloaded`, and the script that counts loads catches it. |
| `silent-hasher-kept` | A snapshot stops waiting for a member that has been silent for 3 s. | A script with four members and a large state catches it. |

So the whole run is needed after changes to the rules, and running each bug once when it is added is not enough.

## Bugs that the scripts had stopped catching
On `b35971f` no script failed with the first three of these. On `be907a1` each of the 159 bugs that name a script was built and played against that script, and 11 more had gone unnoticed.
In each case a later rule had taken over, so that the bug now only costs time or a copy, or needs a further fault. Each is caught again, and no rule was found to be redundant.

| bug | what had masked it | what the script now looks at |
| --- | --- | --- |
| `no-hash-without-members` | A state is checked or loaded again before an offer. | The number of loads. |
| `no-hash-on-admission` | The same check. | The next step doesn't wait for a saved hash. |
| `unchecked-replay-reloaded` | A commit record has the hash of an advanced step's result. | The last committed step ended with `commit`, so its record has none. |
| `unchecked-learner-succeeds` | A learner reloads after waiting 10 s for a hash. | It reloads sooner. |
| `other-job-adopted` | A later check of recovery waits too. | The reason in `status`. |
| `only-replicas-asked` | The hosts pass each step on as a snapshot. | The number of loads. |
| `no-room-for-fence` | The fillers make room. | They are used up first. |
| `move-waits-for-a-silent-host` | A host counts as vanished after 10 s. | The move ends sooner. |
| `cut-off-by-an-old-report` | No step is committed with a single copy. | The third copy. |
| `straggler-for-committing` | A member that is seen to wait for a commit is not late. | The commit ends before most members have finished. |
| `silent-hasher-kept` | The members' reports of the result prove the snapshot. | The silent members have made none. |
| `last-step-in-shares` | The members' reports of the result show the drift. | Only that whole hashes are ordered. No script shows harm from shares. |
| `borrowed-state-believed`, `majority-ties-in-a-snapshot` | The members' reports of the result, by reading. | Other scripts did catch them, and are now named. |

On `27255156` all 159 were then caught by their scripts. On that commit or shortly before it, the 32 bugs that a sweep must catch each failed one of seeds 0 to 999, and the two that only a drill can catch compiled.
`too-few-witnesses` first failed at seed 907 and `receipt-by-step-number` at 579, so a change that gives the seeds other runs may let them through.
Each bug was built without optimisation and given only its own script or the sweep. `make planted` itself and its drills were not run.

## The first whole run
`make planted` did not build at all, since the drill embeds `workloads/`, which the copy lacked. It also played every script for each bug that no script must catch, and swept the control four times.
Now a bug gets only the programs that judge it, a lone script is built without optimisation, and a sweep ends after 100 seeds if one has failed.

On `6b4d6a74` it then took 154 minutes of processor time, and 98 minutes on a loaded machine. **The four controls passed, and 194 of 201 bugs were caught.** `too-few-witnesses` was caught by only one seed of 1,000.

| bug that was missed | why | what was done |
| --- | --- | --- |
| `receipt-by-step-number` | No seed of 1,000 shows it. | It is left to a script that already caught it. |
| `borrowed-state-believed` | Its script has one survivor, and passed with the bug. | A new script has two, and the oracle finds the wrong snapshot. |
| `change-is-done-before-the-snapshot` | Nothing in its script held the snapshot up. | A new script does. |
| `no-hash-without-members` | The wish for a second opinion asks for the same hash. | The bug removes that too. |
| `lost-fence-not-skipped` | The random skip of epochs hides it. | The bug removes that too. |
| `needed-object-deleted` | The snapshot is also wanted as the ledger's, so nothing was deleted. | The bug is now in the rule that deletes. |
| `lost-copies-not-replaced` | Its text still fitted, and no longer compiled. | The text is mended. |

On `f56cd746`, six of those seven were caught, and so were the four bugs that were new or changed since the whole run. That run was stopped before `lost-copies-not-replaced`.
Planted by hand together with two others, it made 5 of 200 seeds fail with a lost step. All 204 bugs still fit the text of `998ddb8e`.
