# Herds: many hosts that need the state at once

Status: current.

## The problem
Every learner's host read the snapshot and the log for itself, from the replica hosts or the store. On a cluster, 256 hosts that started together used 20,000 descriptors at the store, and crashed it.
The job began with the first host and the others chased it, which took 54 s and 25 epochs. In waves.toml a group needed 19 s to come back, and goodput was 0.66.

## The options
These were weighed by reasoning. Only the chosen ones were built.

| option | verdict |
| --- | --- |
| Limit each host's requests, and nothing else | The store still serves a state for each host: 16 TB at the real size. The limit is kept: 16 requests for all of a host's downloads. |
| A swarm, in which hosts tell each other which pieces they have | It needs gossip and many connections, which are what a starting fleet is short of. |
| One chain, or a tree with one parent | A lost or slow parent stops all below it. |
| The leader sends the state | It would carry tensor bytes. |
| **The leader gives each host two earlier hosts as relays** | Chosen. A relay has four followers at most, so a piece reaches 1,000 hosts in twelve hops at most, and the pieces follow each other down. |

## The rules
- The first hosts are roots, which read the replica hosts. There is one root if some slice is only in the store.
- A request for a piece that the relay is still getting is held. A host waits only for lower tickets, so no two wait for each other.
- The list is advice. Every piece is checked, and after the relays come the replica hosts and the store.
- A host keeps the snapshot for later ones for 15 s, if it is small or no step runs.
- An idle job waits for hosts that are still arriving: 3 s for every eight hosts and 30 s at most, and only while more come (`gathering.rs`).

## What went wrong
- **Every download first asked the leader for relays,** which cost a lone joiner a round trip and made it depend on the leader. The welcome now says whether there is a herd.
- **A root knew only the members' addresses,** so it read the store although other hosts had the snapshot on their disks.
- **A dead relay was waited for at every step of the log,** for 2 s each time, and a fresh seed reported a hang. The agent already asked a silent host last, but that rule was in its shell, where the simulator doesn't run it.
  Both now use `SilentSources`.

## Measured
In the simulator (`scripts/herds.rs`), 1,000 hosts that replace an emptied pool are members within 15 s and five epochs, and the store serves less than three states. Of 32 hosts with steps of 0.55 s,
a quarter, three quarters and all are back after 1.5, 2.6 and 2.8 s. In the last case most of that is waiting: the leader removes silent members only once a learner has been ready for three steps' time,
and then doubts itself for 0.7 s.
A learner now relieves members at once if all have long been silent. With that, and other changes that came meanwhile, those times are 1.5, 1.9 and 2.2 s.

waves.toml, one run on a quiet machine with 32 cores, before that change:

| | 759261fb | now | the aim |
| --- | --- | --- | --- |
| goodput | 0.66 | 0.843 | 0.85 |
| three quarters are back after | | 2.6 s | 4 s |
| the whole pool is back after | up to 19 s | 4.8 s | 4 s |

A run on a machine whose load was 190 ended with the drill's report of a hang: no commit for 24 s, after steps of 3 to 9 s, while etcd missed its heartbeats. We take that for starvation, and have not shown it.

## A trace of the whole pool's return
waves.toml's last group took up to 4.7 s on real processes, and 2.2 s in the simulator. The leader's logs of six runs on a quiet machine with 32 cores, and a log of every fetch (b449f488), gave the parts:

| part | time | what was done |
| --- | --- | --- |
| One machine starts 96 agents and 172 workers, until the last has connected | 0.8 to 1.8 s | Nothing. |
| The job waits for further hosts after the last has connected | 2 s, and it was the last wait in five of the six runs | It is 0.2 s once just as many workers are ready as the job has lately had at most (725bc274). |
| Meanwhile the root downloads. It asked each piece's three lost replica hosts before the store | 0.35 to 0.45 s for each piece, eight at a time. In the two full runs the first learner was ready 3.6 and 3.7 s after the first host had connected | The leader tells a root which hosts it doesn't hear, and those are asked last (e7270ec4). |

The simulator had shown neither: its lost replica hosts fail at once, and its script has 32 hosts. [runs/figures-width.md](runs/figures-width.md) has the result of both changes together. They were not timed apart.
