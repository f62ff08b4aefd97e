# The figures of wide fleets

[The figures of 0.3.0](../wide-step.md#the-final-code) have replaced these in the manual.

## Where they come from
The commit 91ffad0d, with default flags, TLS and a store. Machines with 8 cores ran 16 hosts each, and four more ran the coordinators and the store. Their network is a tunnel in user space.
Runs of wide.toml lasted 62 s, and those of huge.toml 36 s, with seeds from 3541 to 3572. Each row has all three runs.

**These were the slowest machines of six clusters.** The hypervisor took 7 to 12% of the median machine's processor time, and 54 to 67% of the worst one's in the runs of 1,000 hosts.
Bare TCP among those took 256 to 374 ms for 128 KiB, where it took 107 to 147 on the second and fourth clusters. So the column "before", which is of f3fe8c6f on the second cluster, compares machines more than code.
[Runs in turns](../thousand-hosts.md#the-fifth-cluster) compare the code.

| what | aim | reached | before | holds? |
| --- | --- | --- | --- | --- |
| wrong results; changes of leader | none | none, in 14 runs | none | yes |
| healthy workers removed | none | [1, 1 and 10, in three of 14 runs](../bugs/starved-host-removed-from-a-wide-fleet.md) | in two of nine | **no** |
| goodput, 256 hosts | 0.85 | 0.64, 0.71, 0.58 | 0.70, 0.64, 0.72 | **no** |
| goodput, 512 hosts | 0.82 | 0.46, 0.39, 0.45 | 0.63, 0.60, 0.62 | **no** |
| goodput, 1,000 hosts | 0.78 | 0.30, 0.34, 0.39 | 0.55, 0.56, 0.53 | **no** |
| or else: the median step beyond 306 ms, over bare TCP for the last round | 1.3 | 2.1, 1.7, 2.6; 1.6, 3.2, 2.2; 1.6, 1.9, 1.6 | 1.1 to 3.7 | **no** |
| the leader's cores at 1,000 hosts | under 0.3 | 0.37, 0.44, 0.24 | 0.19, 0.33, 0.22 | **in one of three** |
| its messages in a step | 1,000 | 2,123, 2,031, 1,429 | 754, 735, 826 | **no** |
| handshakes for a loss or a join at 1,000 hosts | under 200 | not told apart from other dials; the busiest second had 194, 158, 201, which fits a survey of lines | 12 to 54 | probably |
| a loss's stall, as each run's median, s | 0.5 | 0.86, 1.14, 0.68 | 0.42 | **no** |
| a join's stall, as each run's median, s | 0.05 | 0, 0.05, 0 | | within the noise |
| a cold start of 1,000 hosts | 15 s; 5 epochs | 4.6, 6.5, 5.3 s; 1 epoch | 3.3 to 4.9 s | yes |
| what the store read for it, in states | 3 | 2.2, 2.6, 1.8, with some of the run before; 1.2 in the first run | | yes |
| huge.toml with 4,096 workers: the leader's cores | under 1 | 0.23, 0.23, 0.23 | | yes |
| waves.toml on one machine: goodput | 0.85 | 0.78, 0.77, 0.83, with 15, 15 and 8% of its time stolen | | **no** |
| each group is back within, s | 4 | 5.7, 4.9, 3.7 | | **in one of three** |

| hosts | median step, ms | bare TCP for 256 KiB, about the last round, just after each run | for 128 KiB | the worst machine's stolen time, % |
| --- | --- | --- | --- | --- |
| 256 | 450, 404, 493 | 68, 59, 72 | 50, 44, 56 | 33, 19, 41 |
| 512 | 585, 727, 625 | 177, 131, 145 | 141, 112, 119 | 49, 57, 47 |
| 1,000 | 951, 807, 719 | 409, 269, 260 | 374, 256, 257 | 67, 60, 54 |

**Thirteen runs passed the checker. The third of huge.toml failed it,** as not resumed from the store: we copied its record 2.5 s into the final resume, which took 3.6 to 4.2 s in all others. Its 77 results were right.
huge.toml had goodputs of 0.52, 0.48 and 0.49. Its first commit came 3.5 to 4.2 s after the launch, and had taken 20.7 s in one run before [a fix](../bugs/first-step-of-thousands-takes-the-leaders-core.md).

**A real partition** cut 120 of 1,000 hosts off for 12 s. The job stalled for 1.8 s, just those were removed, and all were members again within 2.4 s after it healed.

**The whole pool** of 1,000 hosts vanished in another run, and was replaced 8 s later. All were members 2.7 s after their start, in one epoch and under the same leader. The store read about 10 MiB for the state of 3 MiB and the log.

## What stands in the way
[The fifth cluster](../thousand-hosts.md#the-fifth-cluster) has the traces and the profile, and what was tried against each.

**Goodput, and the ratio over bare TCP.** At 1,000 hosts, 308 ms of a calm step's 337 beyond compute are the transit of eight chunks, one after another. At 512 it is 282 of 321, and at 256 it is 133 of 147.
Each level waits for the machine that is starved most, and the table above shows the step following that machine. Restoring the wide plans gained 109 to 185 ms in each of five pairs. Choosing the best machines, and asking less for overdue chunks, gained nothing.

**A loss's stall** is its detection, and then the whole exchange again, which was 464 ms in the trace. Detection now takes 395 to 716 ms, with a median of 515, where it took 871. On this network the exchange alone uses up the aim.

**A join's stall** is below the spread of the steps, which is hundreds of ms: the medians at 256 and 512 hosts were 4 to 146 ms, and one join of huge.toml got 451. The trace puts its own cost at about 15 ms, for the larger entry.

**The leader's messages** were 660 to 830 a step with the same plans on the fifth cluster. Here steps took half as long again, and the leader had 1,400 to 3,300 messages a second, where the simulator has about 1,400.
That fits hosts on starved machines falling back from their delegates to their direct links, as do the dials in almost every second. **It was not traced,** and nothing was tried against it.

**The leader's cores.** The profile is flat, and the kernel has a fifth of it. Hashing the hosts took the tick's own function from 3.9% to 1.1%, and the search for silent hosts from 2.5% to 1.0%, but the new look-ups take 6.7%.
No gain shows in the total, which differs by half from run to run.

**waves.toml** ran on a machine with 32 cores that was to be quiet. In the two runs that missed 4 s, merely starting the whole pool's processes took 2.7 and 2.9 s, and the slowest group was the three quarters, which start beside a running job.
With under 1% stolen, ef620c71 had a goodput of 0.855, and every group back within 3.9 s, in one run. [Two waits were removed after that](../herds.md#a-trace-of-the-whole-pools-return): the whole pool is now admitted 1.0, 1.7 and 1.1 s after its last host has connected,
and it was 2.0 to 2.3 s. The final code has not run it on a machine that was really quiet. No healthy worker was removed, and the same coordinator led throughout. In the second run it began a new term, to give up a step that was lost with the pool.

**One change of leader without a fault** was seen in the first 20 minutes of a soak of ad08783e, among eight that followed faults. The machine's load was about 300, etcd was missing its own heartbeats, and the leader had not written for 1.6 s. That is [the limit below](#starved-coordinators).

## waves.toml with seed 9102
These runs are of earlier code.

| code | machine | result |
| --- | --- | --- |
| before the change to the audit | loaded | **Failed** the checker, with a goodput of 0.72: [a healthy member reloaded](../bugs/drill-fails-for-a-replay-of-lost-hashers.md). |
| after it | at a load of 335 | **Failed** as hung, without a reload. Its etcd had no leader. That looks like the limit below, and nothing was changed for it. |
| dc849196 | the quiet Zen 3 of [the final runs](figures-goodput.md#the-runs-of-dc849196), with 0.1% of its time stolen | Passed, with a goodput of 0.853 over the whole 120 s. No healthy worker was removed, and none reloaded or replayed. |

In the last, the median step took 435 ms, 99% of commits came within 0.87 s, and the runtime took 3.9 cores. Joiners were admitted after 3.7 s in the median, and 4.7 s at worst.
The longest stall was 14.3 s, and the workload leaves the job without any host for 10 s. The leader's term rose twice, although every fault is aimed at hosts. [That is fixed](../bugs/leader-changes-when-all-hosts-are-lost.md).

## Starved coordinators
Two runs on a machine whose load was already about 200, on 556ce8b2 and e796b772:

| run | what happened |
| --- | --- |
| wide.toml with 128 hosts, and everything on one core from the start | etcd answered no coordinator in 82 s, so there was no leader. |
| waves.toml, with everything moved to one core from second 5 to 70 | Nothing was committed for 42 s, and the leader changed. The three etcd members together ran for 0.06 to 0.14 s in every six, while their threads waited over 120 s for a core. |

So starvation is enough for the stall that a loaded waves.toml once showed. That run's logs were not examined, so it is not proved to have been the cause there. The second run then stood still for 67 s more, in which
the whole pool was lost, the machine's load passed 400, and the drill's store took over 10 s to answer. It went on by itself with all 172 workers and exact results, and the checker failed it for both waits.

No step can be agreed without etcd, and a leader that can't move its pulse can't be told from one that hangs. So this stays a limit. The thread that carries the pulse now has the priority of the leader's loop, and the gain of that was not measured.
