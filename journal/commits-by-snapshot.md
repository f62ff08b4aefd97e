# Committing steps by snapshot when the log can't keep up

This was written from the code and its commits (81e1fafe, 54b52c56, c7c264bf), since the notes of the first trials were lost. Those commits' gains were not measured one by one.

**The problem.** Every step's results were logged. With a slow disk, steps of 450 ms took 1,548. At 5.26 GB and three steps a second the log needs 16 GB/s, while a snapshot of 15.8 GB every five seconds needs a fifth of that.

**The design.** Snapshots are saved back to back, and each commits all steps before it. The hosts go on holding the results of uncommitted steps in memory, and only don't write them.

| option | takeovers, disputes and the way back to the log | memory |
| --- | --- | --- |
| Drop the results, so that uncommitted steps live only in the workers' states | Each needs new rules, and a step may have to be given up. | none |
| **Hold the results** | No new rule: the log can go on from the last commit at any moment. | the steps of two snapshots' time |

Only the second was built. Its limit is that memory: where the window can't hold the steps of two snapshots, steps wait. At the real size and pace that is about 160 GB for each host, by arithmetic.
A fleet without a store always logs, since its rules for copies are written for the log. So **a slow disk there still sets the pace.** A job on one machine may switch.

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
