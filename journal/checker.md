# The checker and the stand-in

Status: current.

The problem: judge all five promises for every step of 512 workers, from what they recorded alone, while those 512
share 32 cores with the runtime. Whatever the stand-in spends on checking is taken from the goodput that it measures.
All figures here are from a 32-core machine that other work kept busy, so they compare with each other and no more.

## Checking a mean
| option | why, or why not |
| --- | --- |
| linear fingerprints of each contribution and of the result | The first plan. A mean is rounded, so it isn't linear: bf16 keeps 8 bits, and integers round down. The comparison needs a tolerance, and one wrong chunk hides in it. Not built. |
| the same, submitting with `sum` | Exact, but the division that every real job uses would go unchecked. Not built. |
| record the gradients | 2 GiB a step. |
| **gradients that follow from one number** | Chosen. |

A gradient is a pattern of 1,021 integers from -128 to 127, drawn from a hash of the worker, its samples and its state.
Each tensor repeats it from a phase of its own. These values are exact in all six types and add up exactly in any
order, so the pattern is a linear fingerprint that loses nothing. The checker adds the members' patterns, divides once,
and knows every byte of the result. It checked 14,883 receipts of 512 workers in 0.28 s, and three steps of 5.26 GB in
0.26 s. One contribution in 2,048, dropped or doubled, shows in every type.

What that gives up: a piece misplaced by a multiple of 1,021 elements fits there, and the bytes would compress well, so
these gradients must not be used to judge compression. It also fixes the rounding: one division in f32 (f64 for f64),
then one rounding to a half type. A runtime that multiplied by a reciprocal would be reported as wrong.

## The digest
Workers record a digest of each update and of their whole state after it, and NumPy must compute it too. For 4 MiB:

| sha256 | blake2b | `zlib.crc32` | dot product with 64-bit weights | column sums |
| --- | --- | --- | --- | --- |
| 2.9 ms | 5.3 ms | 1.0 ms | 0.30 ms | **0.15 ms** |

There are 16 MiB to digest in each of 1,700 worker-steps a second, so even CRC-32 would take seven cores. We sum each
block of 64 rows down its columns and mix every sum with its position. That is weaker than a real hash: errors that
cancel within one column of one block are missed. Any single wrong word is not, nor are chunks swapped by a power of two.

## Histories
Plain appends, three a step: the offer before the first `submit`, the update, and its receipt. That comes to about 120 bytes
a worker-step. A list of 512 members is 10 kB, so only about sixteen members of an epoch write it, and the rest its hash.
Nothing is synced. After a real power cut or a destroyed machine, which the checker must be told of, it recomputes the
lost contributions from the samples that no record accounts for. If the result then differs it can't tell a wrong sum
from a wrong guess, and lists the step as unchecked. Without such a fault, a missing or cut history fails the run.

A hang is 20 s, plus ten computes, plus a gradient's bytes at 25 MB/s, with no commit. Only time with no able worker or
no majority of control machines is excused, and the time after every disk and worker was lost with no store.

A worker that was never admitted used to be only a figure in the report. Now one that gets no step while it and its host
are under no fault fails the run, after a hang's time, plus 70 s, plus the state's bytes at 25 MB/s. The 70 s cover the
64 s for which a flapping host is kept out, which an overloaded machine can bring about with no fault. That is 93 s at
300 ms a step, and 302 s for `heavy.toml`. No short drill lasts so long, so the drill waits after its end until it has
seen a commit and every healthy worker as a member; a sound job ends that wait at once.

On many machines each drill keeps that watch for the whole fleet, by the schedule that all of them know. A machine that
looks late could find the others gone and wait in vain, so the time counts only if every machine gave up.

## Steps that are applied before they are saved
With `advance` an `apply` says only that a step was agreed. The checker used to take any `apply` for a commit, and kept one
account for each step number. Now one number can have several agreed steps, of which at most one is committed.

| how to tell them apart, and find each one's predecessor | verdict |
| --- | --- |
| by time | No: it compares different machines' clocks, and a paused worker applies an old step late. |
| by the digests of the states | No: a wrong state is what is being looked for, and it would show as a missing step. |
| by number and epoch | Chosen. Giving steps up starts an epoch, so the predecessor is the step before with the latest epoch that is not later. The states are then checked against that. |

The chain runs back from the latest epoch. A step on it is committed once it or a later step has a receipt, and a receipt
off it is a violation. A job that ends its steps with `commit` is held to the old rule, that every `apply` binds it.

An offer doesn't name its epoch, so a member's contribution is its last offer before its own `apply`. Workers learn an
epoch's members only from receipts, so an epoch whose steps were all given up has no list. The checker then tries those who
applied the step, and those together with all who had tried it and were not refused. If the two sets are the same, a wrong
result is a violation. If they differ and neither fits, the step is listed as unchecked.

A reload is a restore that takes an applied step out of a state: it goes back, or the step was given up. A restore that only
moves forward is how a removed worker catches up, and shows as a removal. The hosts that held a step are those of its members. A fault
of one worker is no fault of its host, whose agent still has the results. A fault excuses a worker until it has next applied a
step that it was offered, and not for some number of seconds, since a paused worker may learn of the loss much later.

These three are in `crates/check/tests/violations/advance.rs`, on synthetic histories, each beside the right history that passes.

| planted | reported |
| --- | --- |
| a receipt when the step is agreed | promise 2, after the final resume: committed twice, or lost, naming who got the receipt |
| a step aborted although a survivor holds it | progress: the worker that had to reload, and one whose host held the step |
| a receipt by step number | promise 2: committed twice, or a receipt for what the worker had not computed and applied |

When the fleet is destroyed for the final resume, no history has its closing record, which used to show that it was not cut.
A cut history of a member still fails, since its offers for the later steps are missing.

## Where a step's time goes
The phases used to be differences between marks of different workers, such as the median worker's last submission and the first
`apply` anywhere. Across machines that adds their clocks' error to phases of a few milliseconds. Now each worker cuts the time between two of its own
`apply` calls, and only durations are compared. All members are released at about the same time, so the one that waited least
was the last to be ready; its wait is the commit phase, and its host is charged with the median worker's extra wait. A step that no worker
saw together with the one before, as after a blackout, has no phases. Stalls and commit lag still span machines, by their definitions.

## Bugs planted in the real runtime
Each was put in by hand and run for 5 s with 16 workers, a pause, a killed host and a reshape. With none, the run passed.

| planted | reported |
| --- | --- |
| one worker left out of one tensor, once | promise 1: the result is not the mean of its 12 members |
| one worker counted twice in one tensor, once | promise 1: the result is not the mean of its 16 members |
| gradients carried into an epoch that dealt other samples | promise 2: a receipt for samples it had not computed |
| owed samples forgotten | promise 2: the cursor passed samples that nobody computed, with their ranges |
| a joiner skips one replayed step, and the runtime's own audit is off | promises 2 and 3, naming the joiner |
| a reshape let through | promise 4, naming the worker and the tensor |

A receipt lost in a crash and two commits of one step were tried on synthetic histories only (`crates/check/tests`).

## The stand-in's cost
Tensors are views of one repeating buffer for each type, so generating 4 MiB takes 9 µs. `submit` still copies every byte.
`apply` digests the update, stirs it into all of the state and digests that, in one sweep.

| | Rust | Python |
| --- | --- | --- |
| generate and apply 400 tiny tensors | 34 µs | 103 µs |
| the same for 4 MiB, with 12 MiB of state, one process alone (Rust before prefetching) | 1.5 ms | 1.6 ms |
| all of a worker's CPU for one step among 512, the library included | 5 to 6 ms | 9 ms |

We expected the sweep to run at the speed of memory. But it was 53% of a worker's profile, and with 60 states taking
turns it took 2.3 ms: it was waiting for each line. Going a line at a time gave 1.8 ms, and prefetching 1, 2, 4 and 8 KiB
ahead gave 1.6, 1.4, 1.25 and 1.26 ms.

Side by side at 64 workers each, with no core idle, both stand-ins scored 0.825 in 20 s. At 512 they have not been
compared on a quiet machine. Python's 9 ms would be about 15 cores there, so it needs the machine to itself.

**Giving way.** A commit wakes 512 processes for 32 cores. Real workers have their own, and would all start their
compute at once. So `apply` notes the time and sleeps for 2 to 10% of the compute (30 ms at most) before its sweep. With
it, the last of 512 began `apply` 3 to 7 ms after the first, though the sweeps went on for 94 to 140 ms. The sleep is
part of `compute_ms`, like the sweep. We did not measure without it.

**A wrong guess.** To keep a runtime from hiding a late offer inside the compute, the clock first started anew if the
offer came more than a forward pass after `apply`. But a worker can queue that long for a core. One or two in a hundred Python
workers then computed twice, and every step took 650 ms. The clock then started anew only after a wait longer than the
whole compute. That was wrong the other way: any shorter wait after `apply` counted as compute, so a runtime could have saved a step
there at no cost to its goodput. Now the clock neither runs on nor starts anew. It is credited with the time in `apply`, and stops for every
call to the runtime, `submit` included. Goodput is therefore a little lower than in earlier figures, for the same runtime.

**That clock charged the runtime for the stand-ins' own queue.** The calm job fell from 0.92 to 0.76, with steps of 383 to 393 ms.
The median worker took 0.3 ms from the end of `apply` to its next offer, but the last to be ready took 79 to 89 ms. It had been
preempted there, and waited for a core behind the other stand-ins' `apply`. We first blamed preemption in `submit`, but letting
the clock run there changed nothing; nor did `commit`, `--no-tls` or leaving out the standing plan. Now a thread's time in the
kernel's run queue counts as compute wherever it falls, and steps take 321 to 323 ms. Running or blocking in the runtime is still
charged to it. The limit is that a runtime which used up the cores would lengthen that queue, and be partly excused; the report
shows its CPU for that reason.

**`wait_order`** needs others who wait, and no order could reach them all for the same step. So in a workload that has
that fault, everybody always waits for its last tensor but one. That ties the end of each step to its epoch, and it lets
the checker judge results that were handed over before a commit. Other workloads never look at the membership.
