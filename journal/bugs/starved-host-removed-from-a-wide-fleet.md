# On starved machines, a wide fleet sometimes removes a healthy host

Status: open. A removal for silence is an expected failure in `crates/sim/tests/scripts/overload.rs`, where a pause stands for the starvation. One for a thin line has shown only on a cluster. No step is lost, and the host comes back by itself.

**How it shows.** In three of [14 runs](../runs/figures-width.md) with 256 to 1,000 hosts, on machines of which the worst lost 44 to 67% of its processor time:

| removed as | how often | what was seen |
| --- | --- | --- |
| having a thin line | ten times, in two runs | They measured 13 to 36 Mbit/s, and most hosts over 320. The one machine that we looked at was losing 70% of its time then, and its network is a tunnel that needs that time. They stayed out for 6 s or more. |
| silent | twice, for 400 and 422 ms | Each had been a member for 4 to 10 s, and was back within 2 s. The one machine that we looked at was losing 70% of its time. |

**Cause.** Those lines were thin and those hosts silent, by the runtime's own rules. But the starvation moves to another machine within seconds or minutes, so a removal gains nothing.

**What was tried.** Since 89f5b3f4 a wide fleet judges a removal by the next slowest line. In the runs of 1,000 hosts, six surveys then named a host and kept it, and one removed a host.
The removals for silence may be the price of 26473299, which took about 400 ms off a loss's stall: before it, nearly every host had earned 800 ms of patience in the job's first step. No earlier wide run is known to have had one.

**Patience is now shared.** A host that was silent for 175 ms or more earned up to 800 ms, but only for itself, and the next stall is another machine's. Among more than 48 hosts, every host now has that patience for 30 s.
A real loss in that time costs up to 0.5 s more. The first stall of a calm fleet still removes its host, since nothing tells it from a loss. The script before the expected failure shows the rule. Thin lines are as they were.
[On 252 real machines](../wide-step.md#what-they-show) it made such removals rarer but did not end them, and cost about 0.01 of goodput.

**A removal for a thin line can last for minutes.** In [two runs of bdb9b062 with 1,000 hosts](../wide-step.md#512-and-1000-hosts), three healthy hosts were removed for one. The first had measured 38 Mbit/s, and had to show 174, which was half the median line.
It showed 145 when we looked, and came back after 169 s. A second job loaded the machines for 45 s of those. The absence is capped at ten minutes.
The checker passed that run only because its 60 s ended 71 s into the wait, and the host was back before the drill gave up. It allows 93 s, so a longer run could have failed.

`--patience` prevents both kinds, and makes each real loss cost that long.
