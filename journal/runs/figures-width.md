# The figures of wide fleets

## Where they come from
Unless a row says otherwise: the commit 406bb58f, default flags, TLS and a store, on 64 machines with 8 cores, and four more for the coordinators and the store. Their network is a tunnel in user space, and the hypervisor took
3 to 10% of all processor time, and 14 to 51% of the worst machine's. Runs of wide.toml lasted 45 s at 1,000 hosts and 40 s below, with the seeds 3501 to 3507. So its `pause` never fell due.

**The final commit has not run wide.** 406bb58f had [a change to wide plans](../thousand-hosts.md#the-third-cluster) that 77e80629 took back. The column "before" is of f3fe8c6f, whose plans are the final ones, on other machines of the same kind and in runs of 62 s.

| what | aim | reached | before | holds? |
| --- | --- | --- | --- | --- |
| violations; healthy workers removed; changes of leader | none | none, in eight runs | removals in two of nine | yes |
| goodput, 256 hosts (two runs) | 0.85 | 0.72, 0.74 | 0.70, 0.64, 0.72 | **no** |
| goodput, 512 hosts (two runs) | 0.82 | 0.61, 0.50 | 0.63, 0.60, 0.62 | **no** |
| goodput, 1,000 hosts | 0.78 | 0.47, 0.49, 0.45 | 0.55, 0.56, 0.53 | **no, and worse** |
| or else: the median step beyond 306 ms, over bare TCP for 128 KiB | 1.3 | 2.1, 1.5; 2.2, 5.1; 2.6, 2.0, 2.1 | 1.1 to 3.7 | **no** |
| the leader's cores at 1,000 hosts | under 0.3 | 0.30, 0.33, 0.20 | 0.19, 0.33, 0.22 | **in one of three** |
| its messages in a step | 1,000 | 831, 780, 840 | 754, 735, 826 | yes |
| handshakes for a loss or a join at 1,000 hosts | under 200 | 15 to 54 | 12 to 54 | yes |
| a loss's stall, as each run's median, s | 0.5 | 0.87, 0.57, 0.75 | 0.42 | **no** |
| a join's stall, s | 0.05 | 0.27, 0.44, 0.39 | 0.03 to 0.7 | **not shown** |
| a cold start of 1,000 hosts | 15 s; 5 epochs | 2.5, 2.8, 4.1, 4.6 s; 1 epoch | 3.3 to 4.9 s | yes |
| what the store serves for it | 3 states | not measured again | 2.7 at most, on the first cluster | yes, then |
| waves.toml on one machine: goodput; a group is back | 0.85; 4 s | 0.853; 4.7 s, in [one run](#wavestoml-with-seed-9102) | 0.843; 4.8 s, on an earlier commit | narrowly; **no** |
| huge.toml with 4,096 workers: the leader's cores | under 1 | not run again | 0.17, on the first cluster | yes, then |

| hosts | median step, ms | bare TCP for 128 KiB, just after each run | for 256 KiB, the last round of these plans |
| --- | --- | --- | --- |
| 256 | 383, 365 | 37, 40 | 35, 43 |
| 512 | 423, 601 | 54, 58 | 63, 72 |
| 1,000 | 581, 575, 567 | 107, 137, 126 | 121, 172, not timed |

**A real partition** cut 120 of 1,000 hosts off for 12 s, in the eighth run. The job stalled for 1.2 s, just those were removed, and all were members again 2.6 s after it healed. Goodput was 0.46, and the leader had 1,159 messages a step.

**Surveys of lines** ran three times in each of the three runs of 1,000 hosts. Each took about 190 handshakes, where it had taken 3,000, and none named a host.

## What stands in the way
**Goodput, and the ratio over bare TCP.** [A trace of every chunk among 256 hosts](../thousand-hosts.md#the-third-cluster) puts 128 to 138 ms of a calm step's 140 to 153 ms beyond compute in the transit of six chunks, one after another.
Hosts take 1 to 4 ms on that path, and the way to the leader and back 9 to 17. Each level waits for the machine that the hypervisor starves most. That entry has nine things that were tried. Only one gained, and it was taken back. 512 and 1,000 hosts were not traced.

**1,000 hosts were about 70 ms a step slower than before, and the cause is not known.** Stolen time and bare TCP were alike. It may be the change to the plans, another change, or the machines.
The last runs of 256 and 512 hosts were given up for runs in turn with and without the change. Those, and one of huge.toml, never began, since our script failed to start the store again. The change was reverted on suspicion alone.

**A loss's stall.** In the first run the leader's log has hosts removed after 873, 873 and 430 ms of silence, so detection is most of it. 800 ms is the patience that a host earns by a long silence that ended, and starved machines have those.
Nothing was tried against it, since that patience is what keeps their healthy hosts in.

**A join's stall** is taken as the longest step within six seconds, less the median. On these machines that is mostly noise, or a loss nearby. No trace separates them.

**The leader's cores** were not profiled. They vary by half between runs with the same number of messages.

**waves.toml has no trace on real processes.** In the simulator the whole pool's return was mostly two waits of the leader, and [both were removed](../herds.md) after the run that got 4.8 s. Its script now has each group back within 4 s, but real processes gained almost nothing.

## waves.toml with seed 9102
| code | machine | result |
| --- | --- | --- |
| before the change to the audit | loaded | **Failed** the checker, with a goodput of 0.72: [a healthy member reloaded](../bugs/drill-fails-for-a-replay-of-lost-hashers.md). |
| after it | at a load of 335 | **Failed** as hung, without a reload. Its etcd had no leader. That looks like the limit below, and nothing was changed for it. |
| dc849196 | the quiet Zen 3 of [the final runs](figures-goodput.md#the-final-runs), with 0.1% of its time stolen | Passed, with a goodput of 0.853 over the whole 120 s. No healthy worker was removed, and none reloaded or replayed. |

In the last, the median step took 435 ms, 99% of commits came within 0.87 s, and the runtime took 3.9 cores. Joiners were admitted after 3.7 s in the median, and 4.7 s at worst.
The longest stall was 14.3 s, and the workload leaves the job without any host for 10 s. The leader's term rose twice, although every fault is aimed at hosts. The logs were not kept, so that was not examined.

## Starved coordinators
Two runs on a machine whose load was already about 200, on 556ce8b2 and e796b772:

| run | what happened |
| --- | --- |
| wide.toml with 128 hosts, and everything on one core from the start | etcd answered no coordinator in 82 s, so there was no leader. |
| waves.toml, with everything moved to one core from second 5 to 70 | Nothing was committed for 42 s, and the leader changed. The three etcd members together ran for 0.06 to 0.14 s in every six, while their threads waited over 120 s for a core. |

So starvation is enough for the stall that a loaded waves.toml once showed. That run's logs were not examined, so it is not proved to have been the cause there. The second run then stood still for 67 s more, in which
the whole pool was lost, the machine's load passed 400, and the drill's store took over 10 s to answer. It went on by itself with all 172 workers and exact results, and the checker failed it for both waits.

No step can be agreed without etcd, and a leader that can't move its pulse can't be told from one that hangs. So this stays a limit. The thread that carries the pulse now has the priority of the leader's loop, and the gain of that was not measured.
