# Forks, and starting from a checkpoint

Status: current.

**The problem.** A run must be able to go back to a kept step, often without the samples that caused a spike. And a team that has a checkpoint must be able to go on from it, with its step number and its place in the data.

## A fork is a new job
Going back in place would give up committed steps, whose receipts a user may have acted on, and every old disk and ledger would then be a second history. A new job has a new id, so old hosts are turned away by the existing rules, and the old job can still be compared with it.

`instep fork` writes the slices, and then one commit record: the fence of a term that no leader has held. A leader takes that up as it would after a lost ledger, so recovery has one new rule only: nobody waits for that record's leader.

| question | choice | the other option |
| --- | --- | --- |
| How is an interrupted fork recognized? | The copy's snapshot id follows from the source, and a later try adopts the job id of the slices that it finds. | A job id that follows from the source would give two forks of one step the same id, and their hosts could mix. |
| What does a repeat do after success? | The record names its origin, so the same command succeeds again, and any other is refused. | An error, which a script can't tell from a wrong place. |
| Are the bytes copied by the store itself? | No. Each object's header names its snapshot, and the source may be a disk or another cloud. | A copy within the store would spare the operator's link. |

## Skipped samples
They are a third set in the cursor. `take` jumps over them, and `consume`, which makes the samples that a carried hand jumps over owed, leaves them out.
Only moving `next` would allow a single range, right at the cursor. Samples that the state has been trained on can't be skipped: the command warns of some, and refuses if it is all.

## Reading a directory
Opening a host's directory checksummed all of it, so an export of 2 GiB read 6 GiB ([streaming-export.md](streaming-export.md)). Both commands now follow the headers alone, since each slice is verified when it is read.
A damaged header hides the pieces behind it, so if a slice is missing, the directories are read in full and the command tries again.

`benchmarks/saving/large_state.py` with a state of 4 GB, on a quiet machine with 32 cores, in two runs. The page cache was not dropped.

| | seconds | peak memory, MiB |
| --- | --- | --- |
| export | 1.5, 1.4 | 193 |
| fork | 3.0, 2.6 | 182 |
| `cat` into `dd`, with a sync | 6.6, 7.0 | 41 |

With 15.8 GB, in one run of a8f1f2e8 on such a machine. Each source was first dropped from the page cache. The store is the tests' S3 server, on the same disk.

| | seconds | CPU, s | peak memory, MiB |
| --- | --- | --- | --- |
| `cp` and `sync` | 24.1 | 5.8 | 42 |
| fork, disk to disk | 30.4 | 12.8 | 165 |
| export of that fork, with every byte compared | 25.2 | 17.6 | 193 |
| fork, disk to S3 | 24.4 | 31.2 | 168 |
| fork, S3 to S3 | 123.1 | 74.4 | 189 |
| export from S3 | did not end within the run's 380 s | | |

So **no byte in the store was compared at this size,** and the plain copies with `curl` did not run. An earlier run was lost to a limit of 200 s.
The server's reads are probably what is slow: the machine used 1,405 s of CPU, and the commands above 142 s. At 0.2 GB, with an unoptimized server on a loaded machine, the export took 2.1 s and `curl` 1.8 s. That was not profiled.
The fork to a disk takes 26% longer than `cp`. It waits until each slice is synced, where `cp` syncs once, but that was not shown to be the cause, and nothing was tried against it.

## Starting from a checkpoint
The program loads its checkpoint as it always has, and gives `join` the two numbers that the state doesn't hold: `start_step` and `start_cursor`. The founder's snapshot is then of that step. A job that exists ignores both, so a restart needs no other program.

| option | why not |
| --- | --- |
| A command that imports a file | It would have to know every format, and could not make an optimizer's state without the program. |
| An offset that only the library adds | `status`, `--keep-every` and `export` would show other step numbers than the loop. |

At first such a state counted as a committed step. An independent review showed that a program which crashed at once, and was then given another checkpoint, trained on from the first one.
Now the commit record has the step at which the job began, and the rules for a failed first try go by that. The simulator has neither forks nor such a start, since its oracles count from step 0. Both are tested on real processes only.
