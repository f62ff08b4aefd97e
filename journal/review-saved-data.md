# An independent review of the saved data

Status: record.

The five rules for snapshots and the log were written by several people at once. A reviewer who wrote none of them read
`coordinator/durability/`, the host's saving, copying and fetching, the transfer rules, the store and the export. Each assumption that
was found was then broken with the most ordinary fault that could break it. The sweeps had found none of what follows.

Paths are under `crates/protocol/src/coordinator/durability/` unless they name a crate. Line numbers are those before the fixes.

## What did not hold
| the assumption | where | what broke it | what happened |
| --- | --- | --- | --- |
| A record with a new snapshot needs nothing older | `mod.rs:350` | a part of the log is lost while a snapshot of an earlier step is being saved | steps were committed that the store could not rebuild, although the loss was known |
| A slice that was found stays there until the snapshot ends | `snapshots/slices.rs:143` | the store loses one while others are still being put | the job finished with a last snapshot that lacked a slice, and deleted the one before |
| Every snapshot releases the one before | `retention/holds.rs:98`, `host/mod.rs:333` | hosts restart while the job takes no step | a further snapshot of the same step each time, and none deleted: 60 to 200 MB in 8 restarts, for a state of 20 MB |
| A learner that can't download needs a new snapshot | `snapshots/mod.rs:100` | one learner is behind a firewall, below `--min-workers` | 37 snapshots of one step in 90 s, all kept |
| A deletion ends before the next listing | `retention/deleter.rs:212`, `storage`'s `directory.rs:144` | a directory in which deleting a file takes 60 ms | repeated and hedged deletions took all 64 threads. No step for 60 s, and `status` suggested leaving the store |
| Writers that move bytes share one line | `transfer/puts.rs:3` | one host of four has 1.5 MB/s to the store, with steps of 64 MB | 3 steps in 40 s, against 45. With a slower line and smaller steps, no snapshot ended in 40 s |
| The next snapshot is as large as the last | `retention/room.rs:40` | an optimizer makes its buffers in the first step | the reserve was a third of what it should be (found by reading) |
| The ledger's snapshot is the committed one | `coordinator/explain.rs:60` | an export straight after `status` | it got the snapshot before the one that was shown |

The first four were reproduced with simulator scripts (`repairs.rs`). The third, fifth and sixth were reproduced on real processes, each
with a control that passed. The last made a test fail once under load.

## The fixes
- **Only a snapshot that replaces the whole committed log excuses the check.** An older one is still committed, but by itself.
- **The last lookup of a snapshot is for all of its slices.** It costs one more request for each slice, and no further round.
- **A snapshot of the newest step gets further copies, and is not taken again** (`snapshots/recopying.rs`). The other option was to
  delete snapshots of the same step by their ids. But a host doesn't know which of them a learner is reading. With a loss every 10 s and a
  download of 16 s or more, the very learners that a waiting job needs would lose theirs. Copying keeps the id, and moves only the lost
  parts. If a copy can't be read, a new snapshot is taken as before. The disks now stay at 40 MB through the 8 restarts.
- **Errors and silence earn a learner one new snapshot for each step.** Answers that show a loss still earn any number. A growing pause
  was considered instead, but doubling from 2 s still takes 11 snapshots in the first hour.
- **One deletion is under way at a time, and each file counts as progress.** The same directory now gives 72 to 108 steps in every 10 s
  (78 to 107 in the control), on 6 threads.
- **A put that takes four times as long as half of the others did gets a second writer.** Writers that share a line end at about the same
  time, so a thin line still carries each put once. The slow host now costs 43 steps against 45.

## What held
By reading, and in sweeps of 19,200 seeds, and of 20,000 with only faults of disks, hosts and stores:
- Nothing that a record in flight names can be deleted. `proposed` covers a snapshot that is cancelled meanwhile, an id is never used
  again, and a new term treats what it can't place as unknown.
- A put that was given up can't overwrite its successor, since each has its own name.
- A store that is left for none leaves no stale measurement of free space behind.
- A takeover keeps an export's snapshot: the new leader deletes nothing before its own first snapshot, and lists the holds first.

In a script, `instep store` got a job out of a store that had no room for another snapshot.

A wrong guess: the first try at a slow host, with 50 kB/s and parts of 2 MB, did no harm. Such a put looks silent and is doubled.
Only a line that is fast enough to be seen moving held the job up.

What is left is in [open-findings.md](open-findings.md#waits-and-lost-time).

## A second review
Another independent review read what had changed since `d5c2965`: the fallback in the store, the disks' labels, the wait for a holder, the check of a
restarted host's slices, damaged fences, the operator's copy of a dry run, lost fences, the limit of 512 segments, and borrowed states.
It found no lost step and no wrong answer. It found three ways in which a new rule stopped a job or filled a disk.

| the assumption | where | what broke it | what happened | control |
| --- | --- | --- | --- | --- |
| No step waits for a snapshot that waits for a holder | `copies.rs`, `awaited_holder` | all hosts restart, and a spare then can't reach the members (script) | no copy counts after a restart, so commits waited for the snapshot, and the snapshot for the spare. No step in 90 s, and the wait had no end | without the restart, steps go on |
| Three tries at a last snapshot take under a second | `coordinator/leader.rs`, `wind_down` | no fault: a `break` in the plain API, with a state of 200 MiB (real processes) | each try copied and wrote the state, and the slices stayed: 637 MiB on the disk, of which 200 are of use. At 15.8 GB that is up to 47 GB for nothing | `until=` leaves two sound snapshots, 401 MiB |
| A dry run that can't be saved leaves no file | `cli`'s `forecasts.rs` | the operator's disk is full (real processes) | an empty file stayed, and `--accept-data-loss` failed with "repeat it". Repeating it left the same file | with room, the loss is accepted |

### The fixes
- **A snapshot that steps wait for waits 30 s for a holder, and no longer.** A running job would have committed steps without that holder by then, with
  the same result. The other option was to count a restarted host's copies, but its disk may have come back old. A job that has no step to take still
  waits, since it gains nothing by deleting the spare's copies.
- **Members that have all left make one try.** The further tries only gave the earlier hash time to arrive, so the one try now waits 0.6 s for it, which is
  as long as the pauses between the three were. Making no try would need the leader to know beforehand that no such hash is on its way.
- **A dry run that can't be written removes the file.** The ledger still binds the command, as the warning says.

### What was judged, and left
- **A spare that is cut off for over 30 s, or was silent for over 3 s, deletes its older copies.** No committed step is lost by that: the hosts that count have
  all of them, and `survives` says how many copies there are. It takes a further lost disk, and once one step is committed without the spare, that disk
  would cost committed steps whatever the spare had kept. What is given up is an older state to recover to.
- **After a permanent cut that follows the last commit, workers wait for their `timeout`.** The choice is between a last snapshot with one copy, which deletes
  a log that has two, and no last snapshot. The wait keeps both possible, `status` names the host to stop, and the log has every step. It costs time only.
- **With a store, a refusal waits for the host's disk.** When the leader died and all three disks had stalled, the job took up to 5.7 s to commit six more steps, in 3 of 40
  timings. With one stalled disk or none it took 2.9 s at most. The wait guards against a lost fence, so it stays, and docs/promises.md now lists it.

### What held
In scripts: a damaged fence with two of three hosts gone; a spare that is killed, loses power, has its notice or hangs its disk at the last step; a member or the leader
that dies within 100 ms of the last step, with a large state, with and without a store (120 runs); and a new fleet on a store that is nearly full. On real
processes: `instep stop` with a large state, and a second run that saves the snapshot which a `break` had not. Labels, lost fences and the limit of 512 segments were only read.

## Two old findings that no longer show
Both were tried in scripts on `be907a1`, and have left [open-findings.md](open-findings.md).
- Seed 103053 on `195b9e5` ordered a repair again and again from members that had lost their states after an accepted loss. In 16 runs an emptied store was given up, and the
  workers or all hosts were lost within 10 ms. The job went on from the disks, or named the missing piece and `instep recover`.
- Agreed steps were thought to wait for a spare that is cut off after all hosts have restarted, if the members then leave. In 32 runs they ended their loops or had a notice, and no step was left waiting.
