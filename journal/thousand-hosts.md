# A thousand hosts

Status: current.

## The problem
Cheap capacity comes as machines with one GPU, so 256 to 1,000 workers are as many hosts. `workloads/wide.toml` was run with
759261fb on 64 four-core machines, once for each size. Every result was right.

| hosts | goodput | median step, ms | last host late; last round, ms | bare TCP for that round, ms | leader, cores |
| --- | --- | --- | --- | --- | --- |
| 256 | 0.63 | 388 | 26; 56 | 32 | 0.33 |
| 512 | 0.51 | 524 | 53; 159 | 37 | 0.45 |
| 1,000 | 0.18 | 622 | 96; 219 | 141 | 0.98 |

With 1,000 hosts the second preemption stopped the job for 41 s and removed 85 healthy hosts. The leader changed 15 times with no
fault aimed at it. With default flags, 256 hosts needed 54 s and 25 epochs to gather, and used 20,000 descriptors at the store.

- One reset among 64 hosts caused 905 dials, since every host hung up all of its links. In a prototype without that, 256 starved hosts went from 0.49 and 0.12 to 0.83.
- The grid seats hosts by rank, so one join took up to 11,606 handshakes.
- Unasked pongs were 40% of a host's messages.
- The leader handled 13 messages for each host in each step, and scanned all hosts every 5 ms.

Every remedy for a fault costs handshakes, and handshakes make hosts look faulty. So overload fed itself.

## What was built
| change | where |
| --- | --- |
| Only a link that has stayed silent is dialled again. A reset is mended by one dial and the kept chunks, with no new attempt | `reduce/links/mod.rs` |
| A link's deadline starts after its handshake, and is five times what three of the host's links have lately taken, from 1 to 10 s | `reduce/links/silence.rs` |
| A host withdraws its complaint when the peer answers. Four unrelated failures blame no link. A split keeps its largest part after 10 s | `coordinator/membership/link_reports.rs` |
| Limits on silence and lateness get a slack while many hosts are late, or the leader is behind | `coordinator/shared/overload.rs` |
| Any event renews the leader's office, etcd has a thread of its own, and a standby waits longer after late pulses | `coordinator/reading.rs`, `ledger_calls.rs` |
| A sender is told unasked that its bytes arrive only while one payload takes more than a tick | `reduce/links/mod.rs` |
| A membership indexes its hosts, and the leader's tick grows from 5 ms to 40 ms at 1,000 hosts | `membership.rs`, `coordinator/mod.rs` |
| A starting job waits for a large fleet while more of it comes, for 30 s at most | `coordinator/membership/gathering.rs` |
| X25519 and P-256 in the handshake. Both libraries had chosen P-384, which took about half of all CPU time while 256 hosts dialled | `net/tls.rs` |

## All together
A quiet 32-core machine, three runs each, in turn. The wide job is wide.toml with 256 hosts for 30 s, confined to 8 cores. The main
job is lumenfold-s3.toml for 40 s. The hypervisor took much CPU time from the third pair of runs.

| | 759261fb | now |
| --- | --- | --- |
| wide: goodput | 0.44, 0.41, 0.45 | 0.56, 0.46, 0.46 |
| wide: terms, with the start | 7, 10, 7 | 1, 1, 1 |
| wide: worst stall for a vanished host, s | 4.9, 6.3, 2.4 | 1.3, 2.5, 2.1 |
| main: goodput | 0.884, 0.862, 0.623 | 0.877, 0.877, 0.764 |
| main: a joiner's admission, s | 2.0, 1.9, 1.9 | 1.2, 1.2, 1.4 |

On 8 cores that compilers were using too, the old code committed nothing for 64 s and had 15 terms. The new code got 0.31, in one
term and with nobody removed. That is one run each.

## Each change by itself
The commit 9410702d turns each change off by a variable. The simulator's `overload` scripts give each message and handshake a cost.

| turned off | what happens in the simulator |
| --- | --- |
| redialling only the failed link | one host's dead connections make the whole fleet dial, and not only its 22 connections |
| the rule for unrelated failures | a split of 8 s removes hosts, and a lasting one removes more than the smaller part |
| the slack | 64 starved hosts lose a healthy one |
| the renewal by any event, and the standby's longer wait | a leader that is behind is deposed |
| the longer gathering | the job does not begin with all of 64 hosts that keep arriving |
| the link's deadline; the fewer pongs | no script fails, since a complaint can now be withdrawn. Unit tests cover both |

The same on real processes, with 128 hosts on 4 cores, gave no usable figures: other work left the job between 1 and 2.8 cores, and that decided
each result. So the gains in goodput of the single changes are not known, and those of the index and the tick were not measured at all.

## What failed
- **Redialling only what was complained of.** A small round uses only its owner's links, and the next attempt has another owner. A split of 20
  hosts then showed as one faulty host after another, and hosts of both sides were removed. So a host that suspects one peer now pings them all.
- **A slack of eight times the common delay.** The delays of a starved machine are nearly alike, so a vanished host was waited for 3 to 7 s. Yet it was too
  little for the one overloaded host of a script. It is now three times the worst delay, which counts up to five times the common one.
- **The same slack for every fleet.** The main job on one machine earned about 400 ms. The median stall for a loss went from 270 to 665 ms, and goodput from
  0.862 to 0.834. Up to 48 hosts a false removal is cheap, so those fleets go without the first 500 ms.
- Not built: a renewal by a timer on another thread, since a hung leader would keep its office.

## What is left
- **There is still a limit.** When 128 hosts, etcd and the coordinators together got only 1 to 1.5 cores, the job stood still for 20 to 60 s and began one or two
  more terms, though it removed nobody. Each of those three runs had one change turned off, which is unlikely to be the cause. They were not traced.
- A loss takes longer to find under overload: by the slack, so 10 s more at worst.

[Stable slots and zones](grid.md), [delegates](delegates.md) and [relays](failure-detector.md) came later, and have their own entries.

## On many machines
### The question
One machine with 32 cores can't give 256 hosts a core for every two, let alone 1,000, and its loopback has no backoff after a partition. So:
1. With such cores, do 256, 512 and 1,000 hosts reach goodputs of 0.85, 0.82 and 0.78, or is a step within 1.3 times bare TCP? Is nobody healthy removed?
2. Do the simulator's counts hold for real processes: the leader's messages and CPU time, the handshakes, and a cold start?
3. Does a real partition heal without a healthy removal? Do 4,096 workers run?

The smallest cluster for that has 500 cores for hosts: 64 machines with 8 cores, with control machines and a store beside them.

### The first cluster
64 machines with 8 cores ran the hosts. Their network is a tunnel in user space, and the hypervisor took 4 to 7% of the median machine's CPU time and 30 to 48% of the worst one's. Machines were
15% busy, so neither cores nor the leader were the limit. Each row is one checked run of wide.toml, of 30 to 45 s, with TLS and a store. In none was there a violation, a healthy removal or a change of leader.

| hosts | rounds at least so far apart, ms | goodput | median step, ms | last host late; exchange after it, ms | bare TCP for 128 KiB; 1 MiB, ms | leader, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 256 | 162, as it was | 0.64 | 452 | 52; 95 | 74; 161 | 0.16 |
| 256 | 60 | 0.68 | 414 | 33; 72 | | 0.16 |
| 512 | 354, as it was | 0.47 | 587 | 67; 194 | 94; 218 | 0.28 |
| 512 | 100 | 0.55 | 500 | 64; 115 | | 0.27 |
| 1,000 | 720, as it was | 0.38 | 803 | 105; 381 | 174; 285 | 0.27 |
| 1,000 | 100 | 0.49 | 587 | 97; 182 | | 0.38 |
| 1,000 | 50 | 0.43 | 658 | 98; 255 | | 0.36 |

A second run with 720 ms had a median step of 626 ms, so single runs differ by as much as these settings do. The commit e8f11a58 has the variable.

- **The rounds were too far apart.** The spacing dated from two levels of 31 peers. It put 700 KiB of the 1 MiB into a round that began at the very end of the backward pass. It is now at most 80 ms.
- **The leader had 3,400 messages a second at 1,000 hosts,** where the simulator has about 1,400. The first guess was wrong: that hosts on slow machines lost their delegates, since
  an acknowledgement had only as long as a heartbeat. It now has 100 ms more, and the count stayed. The cause was that a host ticks every 2 to 10 ms while it follows a plan, and a delegate sent a batch at each
  tick. It now waits 35 ms, which took a step from 2,369 messages to about 750.
- **The test for thin lines runs in a wide job that has none,** since its exchange is always slow. Bursts of about 3 handshakes a host, 6 to 17 s apart, fit that.
- **A cold start** of 1,000 hosts took 3.2 to 5.6 s from the launch, in one epoch, in each of four runs. By then the store had sent at most 8 MiB, and the state has 3.
- **A real partition** cut 128 of 1,000 hosts off for 12 s. The job stalled for 1.1 s, and just those were removed. All were members again within 3.3 s after it healed.
- **huge.toml with 256 hosts,** which is 4,096 workers, had goodput 0.67, a median step of 395 ms, and a leader at 0.17 core.

### The second cluster
The question: with those two changes, what are the medians and the worst of three runs at each size, and does the leader come down to 1,000 messages a step? The first cluster showed that single runs can't say.

The same kind of machines, the commit f3fe8c6f, default flags, and three checked runs of 62 s on fresh seeds. Bare TCP (two levels, 128 KiB, where the last round has about 100) was timed just before each run.

| hosts | goodput | median step, ms | bare TCP, ms | step beyond 306 ms, over bare TCP | the leader's cores | its messages in a step | healthy workers removed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 256 | 0.70, 0.64, 0.72 | 410, 454, 402 | 51, 50, 39 | 2.0, 3.0, 2.5 | 0.21, 0.21, 0.21 | 176, 182, 170 | 0, 0, 0 |
| 512 | 0.63, 0.60, 0.62 | 453, 478, 464 | 54, 47, 139 | 2.7, 3.7, 1.1 | 0.26, 0.24, 0.23 | 341, 361, 347 | 0, 2, 0 |
| 1,000 | 0.55, 0.56, 0.53 | 508, 471, 510 | 140, 147, 140 | 1.4, 1.1, 1.5 | 0.19, 0.33, 0.22 | 754, 735, 826 | 0, 0, 8 |

There was no violation, reload or change of leader. One earlier run of each size, without the 35 ms between batches, got 0.66, 0.61 and 0.47.
At 1,000 hosts, a cold start took 3.3 to 4.9 s and one epoch, and a loss or a join 12 to 54 handshakes. A loss stalled the job for 0.19 to 1.0 s, with a median of 0.42. A join can't be told from the
noise: the longest of the steps around one was 0.03 to 0.7 s over the median.

### What stands in the way
**Goodput misses 0.85, 0.82 and 0.78, and most runs miss 1.3 times bare TCP.** By the leader's account, a step's time beyond compute has two parts:

| hosts | until the last host has submitted, ms | from then to the last vote, ms |
| --- | --- | --- |
| 256 | 39 to 45 | 53 to 92 |
| 512 | 43 to 62 | 84 to 121 |
| 1,000 | 63 to 80 | 90 to 134 |

The second part is near bare TCP. The first is the entry's way down through a delegate, the reports' way up, and the worst machine, which lost 18 to 58% of its CPU time to the hypervisor. Bare TCP has none of that.
The trace does not split it further. Nothing was tried against it, and these networks say little about real ones.

- **Healthy hosts were removed in two of the nine runs,** both times as having a [thin line](thin-lines.md): they measured 18 and 26 Mbit/s, and most hosts 199 and 225. Each survey also costs 3,000 handshakes at 1,000 hosts.
- In the earlier run with 1,000 hosts, one healthy host was removed as gone in the second step, and was back after 1.3 s. Its process had not ended, so its link to the leader had closed. Why is not known.
- A run's first loss at 1,000 hosts was found only after 870 ms. That fits the patience that a host earns by a long silence, which lasts for 30 s after a busy start. Later ones took 350 to 430 ms.
- Rounds that are 80 ms apart had also made the leader ask all hosts about a mismatch after 330 ms. That was undone after these runs.
- The report's counts for each step had included the cold start, which doubled them. Those above are from the samples within the run, as the report's now are.

### The third cluster
The question: of the 100 to 200 ms that a calm wide step takes beyond its compute, how much is chunks in transit, how much is spent in hosts, and how much on the way to and from the leader?
And do fewer levels, fewer chunks or another congestion control shorten it? On one machine a chunk's transit takes no time, so only a network can say.
The smallest fleet with the miss is 256 hosts, at a core for every two: 16 machines with 8 cores, and four small ones for the coordinators and the store.

The commit b17cb5e5 notes every chunk's departure and arrival, and its `benchmarks/wide_trace.py` aligns the clocks and walks back from the last host to have its results. These are means over 10 to 12 calm steps of three runs with default settings:

| on the critical path, ms | | | |
| --- | --- | --- | --- |
| the entry reaches that host, after the first | 4 | 5 | 9 |
| its compute, until it starts the round | 301 | 297 | 297 |
| **six chunks in transit, one after another** | **128** | **138** | **135** |
| summing and passing on, in all hosts on the way | 1 | 2 | 4 |
| the last vote goes up through a delegate, and the next entry comes down | 6 | 5 | 8 |
| the step | 440 | 446 | 453 |

**So the guess above was wrong.** The last host has submitted 16 to 22 ms after the median one. It looked 40 ms late to the leader because its report travels with the last rounds' chunks, and that is off the path.
A chunk between machines takes 3 ms in the median and 40 ms at p99, against 0.2 and 4 within a machine. In one run a chunk to the worst machine took 17 ms in the median, and to most others 2.3.
Each machine moves 31 MiB a step each way through a tunnel in user space, and every level waits for the slowest. In all 24 runs some machine lost 20 to 59% of its processor time to the hypervisor, seldom the same one.

What was tried, as the median step of a calm run of 9 s. Seven runs with default settings had 389 to 443 ms, so one run says little.

| change | ms | verdict |
| --- | --- | --- |
| CUBIC in place of BBR | 487, 459 | worse |
| one circle of up to 36 above the second level, which saves two hops | 447 | none |
| parts four times as large: 22 chunks a step for a host, in place of 50 | 442 | none |
| almost no requests for overdue chunks | 390 | none: a host sends under one in two steps anyway |
| rounds 40 ms apart | 457 | none |
| the last 40 ms of tensors in one round | 461 | none |
| **rounds 50 ms apart, and the last 25 ms in one round** | 391, 370, 418, 392, 356 | taken (e796b772), and then reverted. Default runs in turn with these had 443, 434, 431, 408, 407 |
| that, with parts twice as large | 453 | none |
| that, with the wide circle and the parts four times as large | 447, 369, 521, 415 | none |

The trace gave the reason for the one that gained. The last round but one, of 290 KiB, was meant to begin 15 ms before the end. But a round waits for its latest host, and some host always has one of those tensors last.
So 400 KiB in two rounds began at the very end, where now 250 KiB in one do. It won all five pairs, by 39 ms on average. **Much of that may be luck:** the step follows the worst machine's stolen time, from 356 ms at 20% to 521 ms at 59%,
and between runs with equal theft the gain was 14 and 42 ms. With it, 1,000 hosts then took 567 to 581 ms a step, where they had taken 471 to 510. That it was the cause is not shown, but the first cluster also had them slower with rounds 50 ms apart. So 77e80629 reverts it.

Bare TCP took 31 and 50 ms for 128 KiB, 45 ms for 400 KiB, and 99 and 132 ms for 1 MiB, on machines that did nothing else.

Not built: seating the hosts of one machine in one circle would keep five sixths of the bytes off the network. It would gain much here and nothing in the fleet that wide.toml stands for, where each host is a machine.

### The fourth cluster
The question: with surveys that sample, the fix for [a replaced link](bugs/replaced-link-taken-for-an-exit.md) and the new plan, is nobody healthy removed in three runs of each size, also after a real partition, and what are the figures?
The removals showed only at 512 and 1,000 hosts on starved machines, and a core for every two of 1,000 hosts takes 64 machines with 8 cores. [runs/figures-width.md](runs/figures-width.md) has the answer.

### The fifth cluster
The questions, none of which one machine can answer, since it has neither a core for every two of 1,000 hosts nor a network:
1. Did 1,000 hosts fall from 0.55 to 0.47 by the code or by the machines? That takes f3fe8c6f, today's code and the reverted plans in turns, on the same machines.
2. Where does a step's time go among 512 and 1,000 hosts, and that of a loss and of a join? Does less patience shorten a loss's stall without removing healthy hosts?
3. What does the leader of 1,000 hosts spend its processor time on?

The smallest cluster for 1,000 hosts is again 64 machines with 8 cores, and four for the coordinators and the store.
The commit b449f488 has the probes and the variables. These machines were the worst so far: in every run one lost 35 to 64% of its processor time, and bare TCP among 1,000 took 199 ms for 128 KiB.

**1. The fall from 0.55 to 0.47 was not the plans, and the machines alone can cause more.** These are median steps of calm runs of 12 s with 1,000 hosts, in turns, in ms:

| code | | | | | | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| today's | 777 | 778 | 795 | 744 | 727 | |
| f3fe8c6f, which had 471 to 510 on the second cluster | 765 | 725 | 654 | | | It is about 200 ms slower here than there. It beat today's code by 12 to 141 ms, but had less stolen time in each pair: 41 to 49% against 53 to 64%. |
| **today's, with the reverted plans** | 623 | 669 | 664 | 568 | 542 | It won all five pairs, by 109 to 185 ms. So the revert was wrong, and aa06c510 restores them. |
| today's, with one circle above the second level | 536 | 759 | 528 | | | It saves two hops, and won too. Not taken: its 36 roots would send 1.4 times the bytes of other hosts, which a large step would wait for. |

Three pairs can't rule out that other changes since f3fe8c6f cost some tens of ms.

**2. Traces.** Means on the critical path, in ms, from one run of 30 s at each size with a loss every 4 to 5 s. They are without the restored plans.

| hosts | attempts | the entry's way down | compute | **chunks in transit** | in hosts | vote to next entry | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 256 | 43 calm | 4 | 298 | **133**, in 6 hops | 3 | 6 | 445 |
| 512 | 25 calm | 5 | 296 | **282**, in 7.5 | 5 | 29 | 617 |
| 1,000 | 20 calm | 8 | 294 | **308**, in 7.8 | 11 | 10 | 631 |
| 1,000 | 5 that admit a host | 6 | 306 | 283 | 4 | 19 | 618 |
| 1,000 | 4 first ones of a joiner | 13 | 309 | 260 | 23 | 15 | 620 |
| 1,000 | 6 repeated after a loss | 19 | 5 | 405 | 25 | 10 | 464 |

At 1,000 hosts a chunk between machines took 3.3 ms in the median and 60 at p99, and within a machine 0.2 and 6. Each level waits for its slowest of thousands.
Two more things were tried against that. Almost no requests for overdue chunks gave median steps of 650, 544 and 639 ms, against 719, 514 and 531. And 512 hosts on the 32 machines that had lost the least time so far
took 536 ms, against 537 on the other 32 at the same moment: one of the chosen ones then lost 55%.

**A join** makes no step longer that can be seen in a spread of 490 to 980 ms. Its own cost is the new membership's entry, which reaches the last host after 41 ms, where another takes 26.
The drill's 0.27 to 0.44 s had been the longest of a dozen steps. Its report now has `join_stall_ms`, from the two steps that admit the host.

**A loss** costs its detection, and then the whole exchange again, which is 464 ms here and nearly all transit. Detection took 430 ms, or 870 for a host that had earned the most patience. Most hosts had:
in 30 s only eight silences passed 175 ms, so they had earned it in the job's first step, when all were late together. Three pairs of runs with five losses each:

| | losses found with earned patience | median time to removal, ms | each run's median stall, ms | healthy hosts removed as silent |
| --- | --- | --- | --- | --- |
| before | 12 of 15 | 871 | 1,053, 1,180, 1,105 | 0 |
| **a silence counts less half the fleet's slack, and less the longer heartbeat** (26473299) | 0 of 15 | 433 | 621, 601, 766 | 0 |

The second row also had the fewer requests for overdue chunks, which don't touch detection. The 430 ms were a limit of 375, the next tick, and one more tick of 40 ms for a lull of 5. That last one is now 5 ms (cc56636d).

**3. The leader's profile** at 1,000 hosts, over 10 s in which it used 0.23 core, is flat. The kernel has 21% and `malloc` and `memmove` 12%. The largest part of its own is the ticks, which look each member up in a B-tree
several times: about 20% in seven functions, of which none has over 4%. The hosts are now hashed too (59385f2f). The same code used 0.19 to 0.33 core from run to run, with the leader on different machines.

**Also found:** [the first step of 4,096 workers took the leader's whole core](bugs/first-step-of-thousands-takes-the-leaders-core.md). And in three of 28 checked runs, one or two hosts were removed for a thin line:
they measured 33 to 41 Mbit/s, and most hosts 345. The removal was judged to pay as if all others had the median line. Among more than 48 hosts it is now judged by the next slowest (89f5b3f4). The other lines were not logged, so it is not known whether that would have kept them.

### The sixth cluster
The question: with those changes, what are the final code's figures in three runs of each size, do 4,096 workers keep their leader through the first step, and do 1,000 hosts get over a real partition and the loss of the whole pool?
It begins with 64 machines with 8 cores for hosts, and halves them for 512 and again for 256. [runs/figures-width.md](runs/figures-width.md) has the answer.
