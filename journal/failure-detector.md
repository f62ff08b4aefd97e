# Asking before removing

Status: current.

## The problem
Two faults of the failure detector pulled in opposite directions.
- Nearly every cut of 0.8 s between a host and the leader removed that healthy host. grey.toml had 352 healthy workers removed, and goodput 0.80.
- On the main job, a trace showed survivors waiting 94 to 244 ms (median 170) between their last submission and the removal of a vanished host. [The fast timeout](patience.md)
  was meant to be 150 ms. Those waits fit a timeout near its cap of 300.

## A second way to every host
| option | |
| --- | --- |
| A longer timeout | Every real loss pays for it, and the job would stand still for the whole cut. |
| Peers vouch for a host that they hear in the all-reduce | Not built. Those bytes come from the data thread, so a hung control thread would be vouched for. And the job would still stand still, since the host's vote can't arrive. |
| A probe through peers on demand, as in SWIM | Not built. It needs a handshake at the worst moment, and also leaves the vote stuck. |
| **Relays that are dialled beforehand, and carry the host's own messages** | Chosen. It reuses the numbered sessions of [delegates](delegates.md): in a narrow job each host is its own delegate, and every delegate has dialled two others. |

The failure detector knows nothing of this. It hears a host's heartbeats or it doesn't, and only the host's control thread makes them. The rules are in `delegation/dispatcher/relays.rs`.

What failed:
- **Relaying everything for a second, as soon as a host was quiet.** In the simulator's starved fleet a host that was merely slow then got each message three times, its relays got its heartbeats, and a healthy host was removed.
  A leader that was behind found every host quiet, tripled its own load, and was deposed. Now the leader first asks with an empty parcel, relays only if the answer comes while the direct link is still stalled, and asks nobody if
  more than a quarter are quiet.
- **Taking any message after the ask for its answer.** A host with a long queue acknowledges late, so it looked stalled and answering at once, and was relayed for good. Now the answer must come through a relay
  and overtake the direct link, and a host that proves only slow has its limit doubled.
- **Counting the parcels that a relay passes on as its signs of life.** That hid the delays by which the leader knows an overload, and starved hosts were removed as late.
- **Accepting relayed messages after the session was closed.** A host that stayed cut off then seemed well for another second, while it heard nothing.

A cut of more than 4 s removed the host at first, and [no longer does](takeover-time.md#a-host-that-stays-cut-off). The simulator's scripts have relays only where they ask for them, since a script's hold picks one message off a link and can't see into a batch. Its random runs have them.

## A shorter timeout
The fast timeout applies within a minute of a loss that stayed one. It was twice the longest silence that had ended in that minute, and much counted that could never have had a member removed.

| counted before | now |
| --- | --- |
| The silences of hosts and workers that were starting or catching up | Only those of members, and any that had a member removed |
| A worker's silence, which is never under 180 ms, against hosts; and a host's against workers | Each against its own kind. A worker's is measured by its agent, which asks the kernel |
| The time that a message had waited in the leader's own queue | The silence as it was when the detector last looked. The leader's backlog is added to the limit as before, and now for twice as long as it lasted, up to 200 ms. Without that cap, a leader that woke from a pause was a slow standby, and a takeover took 2 s |
| The heartbeat's period, doubled with the rest | Only the lateness is doubled |

**That alone gained little.** On a quiet 32-core machine the main job's healthy hosts were still silent for 100 to 168 ms in every four seconds, so the limit stayed at 267 to 307 ms, and the median stall for a
vanished host was 217 ms (one run of 130 s; a paused worker was removed after 181 and 196 ms). A fixed 150 ms would have removed healthy hosts. The cause was the scheduler: 512 workers wake together, and the control thread
waits its turn among them. Four agents got each of these settings, in one job on a machine with a load of 200:

| the control thread | wait for a core at each wake-up, ms |
| --- | --- |
| as it was | 6.1 |
| a time slice of 0.1 ms, which needs no privilege | 4.9 |
| **niceness -10** | 0.8 |
| both | 0.7 |

So the agent's control thread and the coordinator's loop lower their niceness by 10 where they may.

In the other direction, a member's host that was silent for 175 ms or more gets three times that as its own limit, for 30 s and up to 800 ms. Before, it had to be removed once to earn that. The simulator's starved
fleet showed the gap: one host fell behind before enough others had for the fleet to get its slack, was silent for 258 ms, and was removed at 381 ms half a second later.
Twice was too little: its peers ping a host that is late, and in another timing its silences were 102, 209 and 430 ms in a row.

A host also sends a heartbeat as soon as one of its workers falls silent. The floor is still 150 ms, and a job that has lost nobody still waits 300 ms.

## Results
On a quiet 32-core machine, one run each:

| | before | with relays and the shorter timeout | and the control threads' priority |
| --- | --- | --- | --- |
| grey.toml: goodput; healthy workers removed | 0.80; 352 | 0.888; 0 | |
| the main job: median stall for a vanished host, ms | about 230 | 217 | 84 and 140, in two runs of 35 and 25 s with a loss every 5 to 6 s |

Two small changes followed that run, and their gains were not measured by themselves. Most of what grey.toml still lost was slow steps with its throttled host, which was removed six times: a straggler's absence was
rounded down to a power of two, and is now rounded to the nearest. And waves.toml got 0.845, and was back 4.9 s after its whole pool was replaced. A leader that has heard a ready successor for over a second no longer
doubts itself for another 700 ms.

On a machine with a load of 235 on 32 cores, the main job with a loss every 6 s removed nobody healthy, and neither did 256 hosts at a load of 150. The limit had grown to about 800 ms there.

A later run of waves.toml, on a loaded machine with seed 9102, got 0.72 and failed the checker. After three quarters of the hosts had vanished, a healthy member reloaded to replay a step whose hashers were lost,
which the checker then allowed only a sole survivor. No step was lost.
