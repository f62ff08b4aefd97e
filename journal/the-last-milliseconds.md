# The main job's last milliseconds

Status: current.

## The problem
The main job gets 0.93, and the aim is 0.94, with 99% of its steps within 400 ms and all within 500. **All three aims are still missed.** This page has what was tried, so that nobody tries it again in the same way.

A goodput of 0.94 is a mean step of 319.1 ms. These parts are from time marks in one run of 40 s with three losses, on a quiet AMD EPYC with 32 cores. The marks and switches are in the commits `fd602e30` and `9e8cac9e`.

| ms in each step | what |
| --- | --- |
| 306.0 | The slowest worker's compute. |
| 3.2 | That worker begins `apply` after the first one. |
| 3.8 | Its own calls. |
| 2.1; 5.0; 1.5 | The last local sum; the last round's exchange; the votes and the release. |
| 2.9 | Losses. The job's first cost 295 ms, and the others 63 and 3. |
| 0.5 | The job's first five steps. |
| 0.0 | Joins. Snapshots were not marked, but 95% of the calm steps took at most 325 ms. |

So even a job without faults gets 0.937, and no part of a calm step is large.

## Polling in place of sleeping
A write to a socket takes about 55 µs on these virtual machines, and the guess was that most of it wakes a halted core. It was wrong. Each row is one run of 8 s without faults.

| option | median step, ms | the last exchange, ms |
| --- | --- | --- |
| As it is, two runs | 320.0, 320.3 | 4.9, 4.9 |
| The lane polls from the first worker's close, and the control thread from its vote | 320.1 | 4.5, and the workers wake 1.1 ms later |
| The lane polls until after the release, and there are four times the owners | 327.9 | 6.2 |
| A thread of the idle class spins on every core, as a bound | 348.1 | 12.9 |
| The leader writes from 16 threads in place of 6 | 320.3 | 4.6 |

Two further runs with a polling lane lost 13 to 16% of their time to other tenants, and say nothing.

## The repeated exchange
A loss is found 155 to 165 ms after the last heartbeat, and the survivors then need about 55 ms. All 32 cores are busy for that time. By a profile of 6 hosts, each host's workers take 10 ms to carry their step, its control thread 3, and its lane 22.
These are the losses for which the survivors were already waiting, in one run of 14 s for each row.

| option | all rounds have begun after, ms | `apply` begins after, ms | verdict |
| --- | --- | --- | --- |
| None of the three below | 19, 23 | 56, 83 | |
| All three | 11 to 19 | 49 to 68, median 57 | |
| All but keeping the local sums of finished stripes | 9 to 19 | 52 to 64, median 54 | Taken out again. It would hold up to 8 MiB in each lane. |
| All but giving successive rounds to successive owners | 12 to 16 | 48 to 52, median 52 | Taken out again. |
| All but carrying a step without protecting the state again | 14 to 21 | 46 to 54, median 50 | Kept. The protection was about half of the workers' part, and its cost grows with the state. **The step did not end sooner.** |
| All three, with parts of 128 KiB in place of 64 | 11 to 17 | 44 to 54, median 52 | Not built. |

24 hosts with one worker each have no local sums, and also take 49 to 61 ms. So the time is that of one lane which moves 16 MB through TLS and the kernel, and only fewer passes over those bytes would shorten it.

## medium.toml
One run of 26 s got 0.81, with a first loss that cost 300 ms. Its median calm step took 363 ms, and 44 of those lay between the last submission and the last shard. Half of the step's bytes [come at the very end](summing-ahead.md#what-is-left), so nothing in the schedule was changed.

## What the aims would need
- **The worst step** is a calm one, the silence and the repeated exchange: 320 + 160 + 55 ms, and 150 more at [a job's first loss](takeover-time.md#a-jobs-first-loss). For 500 ms, every loss must be found within about 115 ms. Healthy hosts were silent for up to 105 ms in quiet runs.
- **Asking the silent host's kernel,** by a new connection, would tell a starved process from a lost machine, and could give the first loss the short limit. It was not built, since a virtual machine that stands still answers no better than a lost one.
- **Releasing a host as soon as it has all results itself** would save about 3 ms. It was not built, since a loss in that moment would make healthy workers reload.
- **Summing ahead beside a listener** was not built either. A member would have to hold each shard back until its round can't be withdrawn, and a large round would then overflow the listener's queue.
