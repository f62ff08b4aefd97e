# A wide step on noisy machines

Status: current.

## The problem
On 252 machines of one core, wide.toml got a goodput of 0.56, with a median step of 475 to 494 ms for 300 ms of compute. The machines were 17% busy. They lost 4% of their time to a hypervisor in the median, and 42% at worst.
[A fall since 594fb2cb](#the-fall-since-594fb2cb) is traced further down. Three remedies were proposed: fewer hops in the last round, no summing by noisy hosts, and two ways for the results. **None is in the product.** This page says what the simulator makes of the first two.

## The noise in the simulator
In `crates/sim/src/noise.rs` a machine stands still at random, for 18 ms on average, and handles its events afterwards. The machines' shares of stolen time are log-normal, with the measured median and worst.
The 18 ms were chosen beforehand, from a chunk's transit of 40 ms at p99 on [earlier machines](thousand-hosts.md#the-third-cluster). The coordinators and the store have no noise.

    cargo run --profile sim -p instep-sim --example wide_step -- --hosts 126 --quantiles 0.5 1

| median step, ms | real machines | simulated, without a limit on the lines |
| --- | --- | --- |
| 252 hosts | 479, 475, 494 | 492 |
| the 126 quietest | 397 | 371 |
| the 126 noisiest | 450 | 470 |
| 252 with almost no noise | | 319 |

## The options
Each figure is one simulated run of 60 or 100 calm steps with a last round of 256 KiB. A mean of so few is good to about 5 ms. The variables are in the commit `3ec907a9`.
The quiet hosts were placed with knowledge of their noise, so those rows are bounds.

| mean step of 252 hosts, ms | no limit on the lines | 200 MB/s for each host |
| --- | --- | --- |
| today: six owners in each circle, and eight hops | 492 | 483 |
| one circle above the second level, so six hops | 492 | |
| three owners | | 478 |
| the three quietest | 456, with six hops | |
| two owners | | 474 |
| the two quietest | 466, with six hops | 462 |
| one owner | 454 | 465 |
| the quietest | 455 | |

- **Fewer hops gain nothing.** The top levels have a dozen hosts, of which seldom one stands still. The cost is in the levels that wait for all 252.
- **The floor is about 450 ms,** which is a goodput of 0.66 before any fault. Each step waits for the slowest of all hosts at least twice: for its gradients, and for its vote. About 15 hosts stand still at any moment, and the last of them runs again after 60 ms.
- **Owning by the quiet hosts gains 20 to 35 ms at most, and simply having fewer owners gains much of that.** Fewer owners need no measure of noise and change no bit, but each moves more bytes. On earlier real machines, larger parts gained nothing.

Seating hosts by their noise needs a measure of it, a change of slots in the ledger, and new connections at each change. We did not build that for a gain of 4 to 7% that only a model has shown.
A goodput of 0.70 on such machines needs a step that doesn't wait for every host, such as one that goes on without the latest few.

## The question for real machines
On 252 noisy machines of one core, does a calm step of wide.toml get at least 15 ms shorter when a small round has one or two owners in each circle in place of six, or do their lines take the gain back?
That is `Tuning::links` of 1, 2 and 6, in turns, three runs each. Only if two owners gain is it worth running them on the quietest seats, which can be done by hand with the order in which hosts join.

## The fall since 594fb2cb
**It is not fixed, and only a part is traced.** The shared patience costs 0.012 to 0.015. In three sets of turns the whole fall was 0.04, 0.01 and 0.06.

Earlier runs in turns on 252 machines of one core gave goodputs of 0.52, 0.53 and 0.52 for about 9dd0c590, and 0.575, 0.565 and 0.555 for 594fb2cb. **Their details are lost.** They showed no proven gain for fewer owners.

The question for real machines: is the fall in the calm step or in the stalls, and which change causes it? The suspects are the shared patience, summing ahead, the watch, AWS-LC, and a lone member's borrowed tensors.
One machine can't say. It has no network and no stolen time, which make up most of this step, and 64 hosts on six cores of one at a load of 180 took over 2 s a step with either build. The checker failed one such run of 594fb2cb as hung.
Delegates begin at 192 hosts, so the fleet is again 252.

### The runs
252 hosts, three coordinators and the store each had an AMD EPYC machine of one core. The network is a tunnel in user space. The machines lost 4 to 5% of their time to a hypervisor on average.
Each run lasted 60 s, from 22 s after the launch, and the rows are in their order. **All ten passed the checker.** "Today" is 9dd0c590, built with the switches of 2845b972. A calm step is a planned one that was not repeated, by the leader's account.

| code | seed | goodput | mean calm step, ms | a vanished host is removed after, ms | healthy hosts removed | the agents' cores | the worst machine's stolen time, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| today | 7101 | 0.515 | 545 | 811, 817, 810, 811 | 0 | 10.1 | 38 |
| 594fb2cb | 7101 | 0.530 | 546 | 388, 328, 398, 415 | 1 | 9.5 | 32 |
| today, without the shared patience | 7101 | 0.425 | 671 | 415, 387, 677, 393 | 1 | 9.2 | 40 |
| the same, and without the other four suspects | 7101 | 0.445 | 570 | 381, 396, 485, 382 | 3 | 9.2 | 58 |
| 594fb2cb | 7102 | 0.530 | 538 | 390, 387, 397, 503, 397 | 2 | 9.5 | 35 |
| today | 7102 | 0.535 | 531 | 599, 614, 625, 812 | 0 | 10.1 | 40 |
| today, with no sharing within a minute of a loss | 7103 | 0.550 | 529 | 813, 584, 391, 389 | 0 | 10.3 | 31 |
| 594fb2cb | 7103 | 0.580 | 505 | 390, 397, 385, 391 | 0 | 9.7 | 34 |
| today | 7103 | 0.555 | 515 | 817, 806, 819, 557 | 0 | 10.3 | 33 |
| today, with no sharing within a minute of a loss | 7104 | 0.515 | 532 | 806, 465, 388, 398, 386 | 3, of which two before the first loss | 10.0 | 32 |

### What they show
- **The calm step was the same on these machines,** though [not on the next](#the-final-code). Its mean over the three pairs is 530 ms with either build. So summing ahead, the watch, AWS-LC and the borrowed tensors cost nothing that these runs can resolve. The agents take 6% more processor time, which is 0.002 cores each.
- **The one difference that shows is the shared patience.** Some machine stalls for over 225 ms in nearly every 30 s, so a loss is found after 740 ms on average, where 594fb2cb takes 400. Four losses a minute make that 2.3% of the time, or 0.012 of goodput.
  The three pairs differ by 0.012 on average. The earlier 0.04 did not come again here.
- **One run says little.** The first and the third have the same code for a calm step, and differ by 126 ms in it. Their stolen times are alike.
- **The sharing does what it is for.** With it, three runs removed no healthy host. The seven runs that went without it after their first loss removed eight after that loss. The last run shows its limit: hosts that were silent for 551 and 820 ms were removed while it held.

### The options
| option | verdict |
| --- | --- |
| No sharing, as in 594fb2cb | It removes about one healthy host a minute on these machines, and each costs an exchange again. |
| No sharing within a minute of a loss (cd36c8d6, with a test) | By the times above it gains about 0.01, less the false removals, which two runs can't show. It has those removals whenever hosts vanish. Reverted. |
| Within a minute of a loss, sharing at most twice the longest recent silence | Not run. The logged silences of 300 to 560 ms would again make that limit 500 to 800 ms. |
| Sharing only with hosts that have lately been late themselves | Not built. In the first run, the host that was silent for 556 ms had had no earlier silence of 200 ms as a member. |
| **Sharing always** | Kept. It costs about 0.01 under a loss every 12 s, and less with rarer losses, and the aim is that no healthy host is removed. |

### What failed
We ran two builds side by side on the same machines, so that both would have the same noise. Their six coordinators and six members of etcd saturated the three control machines, of which a third was then stolen.
Neither job got going, both changed leaders, and we ended the attempt. That is [the limit of starved coordinators](runs/figures-width.md#starved-coordinators). Such pairs need larger control machines.

### The final code
The questions: what are the goodputs of the code to be released, in three turns with 594fb2cb on 252 machines of one core, and what are they with 1,000 and 512 hosts, at a core for every two?
The manual may hold only those figures. The second takes 64 machines with 8 cores, and half of them for 512.

A further question for those machines: is the calm step slower than that of 594fb2cb when both have the same noise? Runs in turns can't say, so two jobs of 256 hosts run side by side on the 32, with control machines of four cores.

The code is bdb9b062, with default flags, TLS and a store, and the runs are as above. **Every run in these tables passed the checker,** without a reload or a change of leader.

#### 252 machines of one core
These were other machines, which lost 2 to 3% of their time on average. Some lacked AVX-512. The rows are in their order.

| code | seed | goodput | median step; mean calm step, ms | a vanished host is removed after, ms | healthy hosts removed | the agents' cores; the leader's | median commit lag, ms | the five worst machines' stolen time, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 594fb2cb | 7201 | 0.645 | 413; 445 | 391, 386, 386, 399 | 1 | 10.8; 0.18 | 439 | 29 |
| final | 7201 | 0.545 | 459; 508 | 808, 819, 822, 818 | 1, silent for 819 ms | 10.4; 0.18 | 441 | 36 |
| final | 7202 | 0.600 | 436; 472 | 805, 803, 764, 816 | 0 | 11.0; 0.12 | 441 | 29 |
| 594fb2cb | 7202 | 0.680 | 414; 429 | 382, 383, 387, 359 | 0 | 11.2; 0.17 | 437 | 27 |
| 594fb2cb | 7203 | 0.647 | 402; 431 | 510, 380, 392, 385 | 1 | 11.1; 0.11 | 437 | 29 |
| final | 7203 | 0.645 | 417; 441 | 656, 649, 661, 614 | 0 | 11.7; 0.12 | 436 | 31 |

Each run began while the last one's final resume was still using a control machine. So first commits took 8 to 25 s, and the fifth run is scored over 57 s.
Bare TCP for 256 KiB, the last round, took 58 ms afterwards (37 to 271). The final code's median step beyond 306 ms is 1.9 to 2.6 times that. **Both aims are missed,** which were a goodput of 0.70 or 1.3 times bare TCP.

**The final code lost all three pairs, by 0.06 on average.** The later removals explain 0.015. The rest is the calm step, which was longer by 63, 43 and 10 ms. In the first set the differences were -1, -7 and 10 ms.
- The calm step follows the starved machines. In an average second, 0.65, 0.40 and 0.48 machines lost over 45% of their time in the runs of 594fb2cb, and 1.13, 1.12 and 0.80 in those of the final code.
- That may not be chance. The five worst machines lost more time under the newer code in all six pairs of both sets. Its agents take 5 to 7% more processor time for the same steps, and a machine that asks for more may be refused more. **That was not tested,** and the extra time was not profiled.
- The next experiment is many short runs in turns, with the switches of 2845b972 and larger control machines. A difference of 20 ms needs about ten pairs.

#### Side by side
Two jobs of 256 hosts shared 32 machines with 8 cores, which lost 21 and 24% of their time on average.

| seed | goodput: final; 594fb2cb | mean calm step, ms | the agents' cores |
| --- | --- | --- | --- |
| 7305 | 0.370; 0.370 | 730; 731 | 10.9; 10.2 |
| 7306 | 0.370; 0.370 | 745; 746 | 10.6; 10.0 |

So no difference shows under the same noise. It is weak evidence: the jobs share each machine's tunnel, so each would slow the other, and they may have fallen into step.

#### 512 and 1,000 hosts
Each machine had 16 hosts on 8 cores, and the coordinators and the store had four cores each. **These machines were worse than those of [the last figures](runs/figures-width.md),** which lost 7 to 12% in the median. Bare TCP was not timed.

| hosts | code | seed | goodput | median step, ms | median stall at a loss, s | first commit, s | healthy hosts removed | the agents' cores; the leader's | stolen time on average; at worst, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | final | 7301 | 0.280 | 957 | 1.3 | 5.2 | 1 | 35; 0.21 | 17; 66 |
| 1,000 | final | 7302 | 0.280 | 888 | 1.3 | 7.5 | 2 | 37; 0.38 | 21; 60 |
| 512 | final | 7303 | 0.330 | 742 | 1.6 | 5.1 | 0 | 20; 0.18 | 20; 55 |
| 512 | 594fb2cb | 7303 | 0.365 | 764 | 0.7 | 4.4 | 0 | 19; 0.28 | 18; 58 |
| 512 | final | 7304 | 0.380 | 707 | 1.1 | 5.1 | 0 | 20; 0.19 | 16; 55 |

All three healthy hosts were removed for a thin line. **One [stayed out for 169 s](bugs/starved-host-removed-from-a-wide-fleet.md),** and the drill waited for it after its end.
Our next run, of 594fb2cb with 1,000 hosts, began on the same machines meanwhile. We stopped it after 45 s, and it has no figure.
