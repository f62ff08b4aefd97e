# Committing steps by snapshot when the log can't keep up

Status: current.

The first part was written from the code and its commits (81e1fafe, 54b52c56, c7c264bf), since the notes of the first trials were lost. Those commits' gains were not measured one by one.

**The problem.** Every step's results were logged. With a slow disk, steps of 450 ms took 1,548. At 5.26 GB and three steps a second the log needs 16 GB/s, while a snapshot of 15.8 GB every five seconds needs a fifth of that.

**The design.** Snapshots are saved back to back, and each commits all steps before it. The hosts go on holding the results of uncommitted steps in memory, and only don't write them.

| option | takeovers, disputes and the way back to the log | memory |
| --- | --- | --- |
| Drop the results, so that uncommitted steps live only in the workers' states | Each needs new rules, and a step may have to be given up. | none |
| **Hold the results** | No new rule: the log can go on from the last commit at any moment. | the steps of two snapshots' time |

Only the second was built. Its limit is that memory: where the window can't hold the steps of two snapshots, steps wait. At the real size and pace that is about 160 GB for each host, by arithmetic.

**The choice** goes by writes that have completed, so an outage is not slowness, and half a second of each is taken for latency. `choice.rs` has the rule and its hysteresis.
While a snapshot has the store, slices are not sent twice, and the scrub doesn't read what is about to be replaced.

## What failed
- **The first segments were too large.** Before any had been timed, a segment could have 64 MiB, and the second is cut before the first is judged. On a store of 1.5 MB/s it had 10.8 MB and took 13 s, so the window filled before the switch.
  In that run, every later snapshot of 1.2 s took 1.94 s, just over the threshold for returning to the log, and a drill's test failed now and then. The likely cause is a second copy of that put, which nothing cancels; that was not confirmed.
  The first segments now have 1 MiB, or one step. In one run each, on a loaded machine, the switch came after 4 s in place of 16, and snapshots took 1.22 s.
- **A snapshot that was under way at the switch** was timed from the switch, and showed 360 MB/s on that store. It is now timed from its order.

## Figures
In the simulator, on a store with a third of the log's rate, 30 s had 79 and 78 steps, against 78 and 79 on a fast store. The latest receipts came after 5.66 and 5.82 s, where two snapshots' bytes take 5.72 s.
`benchmarks/saving/slow_store.py` measures the same on real processes.

**What a large state adds to a step.** A profile of two hosts of two workers, with steps of 128 MiB and a state of three times that, was taken on a loaded machine. Against a state of 8 bytes, the workers' CPU time rose from 0.35 to 3.5 s for each GB of gradients, and the agents' from 4.4 to 5.7.
Most of the workers' part is [the state's hash](state-hash.md): the members read twelve times the gradients in each step, and half of that before the next step can begin. Copying for snapshots is about a quarter of it.
On a quiet machine with 32 cores, at 05e6758c, that step without compute took 58.9 and 61.0 ms with the small state, and 96.9 and 96.1 ms with the large one. So the state adds 58 to 65%, and **the aim of 15% is missed.** A third run hit its time limit.
[Later figures](runs/figures-bytes.md) have the slow store and the cost of a kept step.

## A fleet without a store
Such a fleet at first always logged, since its rules for copies seemed to be written for the log. So a slow disk set its pace, and heavy.toml [stood still for 17 s at a time](runs/figures-bytes.md#heavytoml).

**That fear was wrong.** A snapshot already had to have as many copies as a step before a record could name it, and the hosts hold the uncommitted results, so the log can take over at any moment. Allowing it removed a condition and an option.

One rule was added. With disks of 12 MB/s, a snapshot of 18 s took 57 s when a host joined. While that host copied it, none of its own writers was at work, which counts as a standstill and brings the log back onto the same disks. A further copy now counts as progress.
We read that cause from the trace and the code, and did not time the change by itself.

| check | result |
| --- | --- |
| `--always disk-snapshots`, also with `--everyday`, `ending,frozen-states` or `kept`: 49,000 seeds, up to 1bc139d8 | No step was lost. In two, a learner never asked for a frozen state while a spare on its host followed the job, which can happen with a store too. One was an error of the oracle. Both are fixed. |
| The same after those fixes: 16,000 seeds | None failed. |
| The simulator's scripts | Disks with a third of the log's rate: 80 and 77 steps in place of 77 and 78. Both switches; a blackout with a lost disk; every host replaced in turn. |
| The model checker | Its world never had a store, so its scenarios `by_snapshots_*` already covered this. |
| Real processes | A drill with both switches and a lost host. A kill of all hosts with a lost disk. |

Later steps still don't overtake a kept step in such a fleet.

## Why the latest receipt is late
The aim is twice the 2.96 s that a snapshot's bytes take on the slow store. The worst lag is 7.8 s on a quiet machine, and about the same at a tenth of the size and rate on a loaded one, so it isn't copying or hashing. A trace of that small drill:

| seconds after step 1 | what happens |
| --- | --- |
| 1.2 to 6.5 | The log's usual snapshot, of step 4, shares the store with two segments. They end at 2.8 and 6.0 s, and the second causes the switch. |
| 6.5 to 12.0 | The next snapshot takes 5.5 s. It commits step 5. |
| from then on | A commit comes every 3.03 to 3.06 s, or 3.3 to 3.4 when the last just missed a step. |

So the worst lag belongs to the switch. After it, the trace gives lags of 5.7 to 6.1 s.

| tried, on that small drill | worst lag with `auto`, s | with `snapshots` |
| --- | --- | --- |
| neither | 8.3 | 6.9 |
| 0e6b2f06: order the next snapshot at once, and not with the next step | 8.6 | 6.9 |
| 54f9235a: begin no segment before the last slow one is judged | 8.2, 8.1, 8.5 | |

Both are reverted. The first takes an older step, which cancels its gain. The second did not lower the worst either, against our guess. Switching after one slow segment would take an outage for slowness, and two snapshots at once would need a third copy of the state. Neither was built.
