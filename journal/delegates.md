# Delegates

Status: current.

## The problem
[At 1,000 hosts](thousand-hosts.md) the leader handled 13 messages for each host in each step, on one thread, and used a whole core.

## The options
| option | |
| --- | --- |
| Hosts speak less often | 759261fb did that, with heartbeats up to 250 ms apart. It delays every detection, and votes and hashes can't be thinned. |
| Delegates merge reports, votes and hashes into sets of hosts | Not built. Each kind of message needs a rule for merging, one for a difference, and one for a delegate that dies with half a set. |
| **Delegates carry the messages whole, in batches** | Chosen. It is a transport below the machines (`protocol/delegation`), so no rule of the protocol knows of it, and a mismatch names its ranks as before. The leader still decodes every message. |

An [earlier trial](trade-offs.md#relays) halved the leader's load at 64 and 128 hosts, and made the step no shorter. So delegates begin at 192 hosts. That trial held
every message for up to 10 ms. Now a message that the leader needs from every host waits only for the last of its group, and others go about every 40 ms.

## How it fails
Every host keeps its direct link. Both ends number their messages and keep them until they are acknowledged, so closing a session loses and repeats nothing.
The leader closes a host's session 100 ms after a missed heartbeat, and then gives it time to answer directly. So a lost delegate is removed as soon as any host, and its group
is not. A delegate whose own link stalls is asked through [relays](failure-detector.md).

## Counts
In the simulator, with 1,000 hosts in groups of 32 (`scripts/delegates.rs`):

| | without | with |
| --- | --- | --- |
| the leader's messages in a step | about 13,000 on real machines | 711 |
| handshakes for a lost delegate | | 44 |
| handshakes for a join | | 7 |

With delegates, heartbeats could go back to 100 ms at any width. Figures from real machines are in [thousand-hosts.md](thousand-hosts.md).
