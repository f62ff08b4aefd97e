# A wide step on noisy machines

Status: current.

## The problem
On 252 machines of one core, wide.toml got a goodput of 0.56, with a median step of 475 to 494 ms for 300 ms of compute. The machines were 17% busy. They lost 4% of their time to a hypervisor in the median, and 42% at worst.
Three remedies were proposed: fewer hops in the last round, no summing by noisy hosts, and two ways for the results. **None is in the product.** This page says what the simulator makes of the first two.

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
Earlier runs in turns on 252 machines of one core gave goodputs of 0.52, 0.53 and 0.52 for about 9dd0c590, and 0.575, 0.565 and 0.555 for 594fb2cb. **Their details are lost.** They showed no proven gain for fewer owners.

The question for real machines: is the fall in the calm step or in the stalls, and which change causes it? The suspects are the shared patience, summing ahead, the watch, AWS-LC, and a lone member's borrowed tensors.
One machine can't say. It has no network and no stolen time, which make up most of this step, and 64 hosts on six cores of a busy one took over 2 s a step with either build. Delegates begin at 192 hosts, so the fleet is again 252.
