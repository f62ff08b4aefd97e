# Proving a snapshot, and saving one while hosts are lost

Status: current.

## What was wrong
An independent review found five faults, each with real processes.

| what happened | why |
| --- | --- |
| A loop swapped averaged weights in to evaluate them, and put the true ones back. The job resumed from the average. | Slices were copied in the background, and compared with no hash of the step's result. |
| The only host that could write to the store had a worker that drifted. The worker was removed, and its snapshot was kept. | Copies of a slice were compared only with each other, and there was one. |
| One host's share was remounted from a copy. The last whole snapshot was deleted in favour of one that the leader's store lacked. | A host's word that a slice was saved was enough. |
| With a host lost every 2.5 s and snapshots that took 2.7 s, none was ever saved. | The loss of any writer gave the whole snapshot up. |
| Two seconds of SlowDown after the last step left a finished job that exported its untrained state, however often it was run again. | The last snapshot was given up after three failures, and only members could save one. |

A bit that flipped in the last step was charged to nobody either, and its worker ended as finished.

## The proof
Slices are cut on the audit's blocks of 256 KiB. The hash of a state is the sum of its blocks' hashes, so the slices' sums add up
to it. They are taken from the copied bytes. The rule is one table, in `durability/proof.rs`.

The question was what to compare that sum with.

| option | verdict |
| --- | --- |
| a second copy of each slice, as before | Both are wrong alike when every worker borrows the weights, and there may be only one writer. |
| only the hash that the next step saves | It is right, and free. But the last step has no next one, and a step that waits for a repair can't be agreed before it. |
| hash after every `apply`, with the loop held | One pass over a lone worker's state in every step: 130 ms for each GiB, by [the earlier measurement](state-hash.md). |
| hash with the loop held, in the snapshot's step alone | Chosen. The next step's hash is used when it comes first. |

Every member hashes, also those whose hosts can't write. The share is the one that it would hash for the next step, which then uses
the same result, so nothing is hashed twice. It is only no longer hidden behind the computation. By arithmetic, at 8 GB/s a core
and 15.8 GB of state, a member of 256 reads 185 MB with its window, which takes 23 ms once a minute. A lone worker would wait 2 s.

The copy stays in the background, since most loops borrow nothing. After a snapshot has failed its proof, the loop waits for the
copy too, for the rest of the leader's term. A loop that borrows in every step would otherwise waste every other snapshot.

The manifest keeps the proved hash. Members that start from a snapshot are now compared with it, where the audit used to make an
exception for that step. That removed the exception, the second worker that hashed each slice of a lone host, and the audit that
two differing copies set off. Two copies are still compared, since each of them may later be read.

With a store, the leader looks each object up, with its size, before a record names it. It reads the first byte and not the
bucket's listing, so that a slow listing doesn't hold snapshots up. The answer to a HEAD can't tell a missing object from a missing bucket.
A lookup that gives only errors is repeated for 5 s before its objects are written again, or for 1 s if the store answers other requests in between.
One unreadable object had otherwise held all commits for those 5 s.

## When a writer is lost
The state moves on, so only a host that copied a slice in time can save it.

| option | verdict |
| --- | --- |
| another host reads the slice from a replica's disk | With a store the disk is a cache, and is skipped beyond 2 GiB of backlog. That is just when the state is large. |
| every holder keeps its slices in memory until the snapshot ends | Chosen. Among 64 hosts with three holders, that is 740 MB each, which they needed anyway until their disks had it. |

A put that is given to another holder writes a new object, and the manifest lists those. With one name, a put that was given up
could land later over the good one, and by then the worker may have reused the memory that it reads from.

There is no deadline while a write is under way at a host that is heard, since the host fails a write that stops moving. A
snapshot is given up when a slice has no holder left, or when nothing is being written and nothing has moved for 10 s.

At 15.8 GB and 1 GB/s, a snapshot takes 16 s, in which one or two hosts are lost. It takes the loss of all three holders of a slice
to cost the snapshot. At 100 MB/s, 16 of 64 hosts are lost meanwhile, and slices are placed on at most 64 sets of neighbours.
All three of some set are then lost in about half of the snapshots, and that matters only if they had slices left to put.

## The last step
Its snapshot is ordered when the step is agreed, in place of any that is under way. Every member hashes its whole state and copies
its slices right after `apply`. Shares would not do: among six members, each looks at a third of the state. A member that differs
is told so before it is released, and its loop goes on to load the state again.

The job finishes only once that snapshot is committed. Workers that have had their notice don't stay for one that keeps failing,
and the others leave with a warning after `timeout`. When the job is run again, nobody may ever become a member. So a worker whose
loop ends at the newest step stays until that step has a snapshot.

After a `break`, nothing says that the step was the last until the user's code has run on. That case is [below](#a-state-that-is-borrowed-at-a-flush-or-a-break).

## What went wrong on the way
- We refuted a snapshot as soon as two copies of a slice differed. In the last step that came before the hashes that name the
  drifted worker, so the snapshot was taken again for ever. The sweeps passed, and the run with real processes did not.
- Comparing members with snapshot 0 turned a loop that changed a weight during step 1 into three drifts, in place of the
  adapter's clear error. The first hash after a load is now taken before the loop runs.
- In a second run, the first worker to finish its replay was believed by itself when the last step had no saved hash. We found
  that while writing a script for something else. The last snapshot now waits up to 3 s for the other replays.
- We removed a drifted worker by an epoch even if it was no member. The leader then ignored its host's candidates for ever.
  A long sweep found it.
- The audit took every worker that was no newcomer for a veteran, which gave one outside the membership more weight than two members.
- Below `--min-workers` no step waits for anybody, so a member that had died in silence was never removed, and a repair waited for
  its hash. A snapshot now counts as somebody waiting.

## Whether the tests can fail
The oracle compares every snapshot that a record names with the true state of its step, and in two runs of seven the loop borrows
the state after every step. With the proof switched off, 101 of 1,000 seeds fail with a wrong answer. Each script in
`crates/sim/tests/scripts/snapshots.rs` has a planted bug that it catches.

## A state that is borrowed at a `flush` or a `break`
This section is history. Every result is now hashed before the loop gets it, and [no snapshot is taken on trust](bugs/703-711-snapshot-after-a-break.md).

A loop that stops early on averaged weights leaves with those in the state. Nobody has hashed the last step's result by then, so if
all members have borrowed alike, their hashes agree and the wrong snapshot is proved.

| option | why not |
| --- | --- |
| Hash each result before `advance` returns | It is exact, but puts the audit on the step's path: 2 s for a lone worker with 15.8 GB. |
| Begin that hash in the background | It races with the loop, and so proves nothing. |
| Take no snapshot after a `break`, and none during a `flush` | Every early stop would leave a log to replay, and a repair that a flush waits for could never be made. |
| Take a fingerprint before `advance` returns, and compare it before the state is given to a snapshot | Chosen at first. It reads 256 KiB, and 256 bytes of each array, so it missed a change to a few elements. |

The fingerprint is of the arrays as `apply` left them, and the next audit reads the same ones. So an entry that the loop has only replaced
doesn't reach the snapshot at all. A flush with a changed state puts the snapshot's work off and warns. An error there would end
every worker for a repair that usually holds nothing up.

### Believing no sample
With real processes, two workers changed one byte of 16 MiB before a `break`, and that state was proved and saved. Passing the fingerprint had
been taken for proof. Now a worker marks the hashes that it takes in a `flush` or after a `break`. They are compared as before, but they
can't stand in for the step's hash (`durability/proof.rs`). That hash has to come from before the loop got the state.

| option | verdict |
| --- | --- |
| Every member hashes its share before `advance` returns | By arithmetic, 23 ms of a 333 ms step among 256 members at 15.8 GB, and 2 s for a lone worker. |
| The same, only where it is nearly free | Chosen. A share of up to 8 MiB takes about 1 ms. A loop with `borrows_state`, and so every PyTorch loop, already waited for these hashes before its next step, and now waits for them a moment earlier. |
| After a `break`, load the last snapshot and replay the log | It would overwrite weights that the program loaded on purpose, and call `apply` again during `close`. |
| Otherwise take no snapshot after a `break` | Chosen. The log has every step, and the members leave after one try. At first they made three, and [each wrote the state](review-saved-data.md#a-second-review). |
| Otherwise let a repair wait, too | The loops wait in `flush` for that repair, so no better hash can come. At their `timeout` a program that borrowed nothing would lose committed steps. |

So a repair that nothing else can make still takes the state on trust, with a warning. Only a hash of the whole state by every member in every step would close that
case, since the members that hashed some share may be among the lost. The fingerprint stays for it, as a reason to refuse. The two hashes of the whole state at a
`break` and at `close` are gone, since the step's hash now does their work.

### Members that break one after another
The [check from outside](outside-check.md#the-check-of-the-newer-safeguards) then got a wrong state saved with no fault at all. Eight members of a job without a store left by `break` within 200 ms.
The first ones' hosts said goodbye, and such a host's copies don't count, so the job seemed to have only the last member's state. The leader took that on trust, and the right spares were
called drifted. The disks of hosts that are still heard now count for this one question (`copies::are_on_heard_disks`), so the job ends without that snapshot.

The price: if those hosts are being preempted, their disks go, and the snapshot might have saved the steps on the last member's disk. We chose the log, which is known to be right.
Once they have exited, the leader can't tell them from lost ones, and that was listed as a limit.

### Spares that break in turn
The [check from outside](outside-check.md#the-check-of-the-newer-safeguards) had every loop change one element and `break`, in a job with
two members, ten spares and no store. Each pair of spares was admitted, took one step and left in the same way, so no snapshot passed its proof. Their hosts
left with the log. A later pair's step then waited for a snapshot, for ever. Nothing wrong was saved, and the log was still on the disks of the hosts that had left.

| change | jobs that hung, of 32 with three such endings each |
| --- | --- |
| None | 19 |
| A repair that fails with the loop held, while commits wait for it, is taken again with whole hashes | 21 |
| Also, members that are all new take the failed snapshot at once, before their first step | 0 |

The first change mends the job that was seen first, in which a spare had the right state. Each failure had asked the next step to find who had drifted, and that step waited for
the repair. We guessed that this was all, but most jobs had used up their spares by then. The new members had the right state when they were admitted,
and the pause after a failed snapshot kept them from saving it. Holding their first step until the snapshot is committed would be certain, and was set aside: new steps don't wait for
a lost copy to be replaced. At 15.8 GB the second change costs the new members one whole hash and one copy with the loop held, and only after a snapshot has failed.
