# What the leader is told, and how it proves a mismatch

Status: current.

## The problem
512 workers x 400 tensors x 3 steps is 614,000 readiness reports a second, and a mismatch must still name its ranks
within a second.

## Readiness
| option | the leader's work | outcome |
| --- | --- | --- |
| A message for each tensor of each worker | workers x tensors | built to see where it chokes: [trade-offs.md](trade-offs.md) |
| **Each host reports the keys that all its workers have, in batches** | hosts x tensors, in a few messages a step | 0.12 to 0.16 core on the main job; 8 million reports a second on 0.34 core |
| Relays that merge reports up a tree | fewer messages | built later: half the leader's load and no shorter step, so removed ([trade-offs.md](trade-offs.md#relays)) |

The starting design expected relays beyond a hundred hosts, from 58 µs a message. We instead let larger fleets speak less
often (`Cadence`), and measured 0.10 to 0.12 core on the leader with 192 one-worker VMs. By proportion that is about half
a core at 1,000, and less with the slower cadence, so relays and their failure modes weren't worth having. The price is
patience: with heartbeats 250 ms apart, a silent host is removed after 0.6 s, not 0.3. Above 192 machines this is
arithmetic, not measurement.

## Mismatches
Reports by whole hosts can't name a rank. We could have sent more all the time, or watched for conflicts in what is
sent. But an error can only be given to a worker that is waiting, so nothing is lost by asking only once someone has
waited 250 ms: the leader then collects each member's keys and posture, and `mismatch.rs` judges them. Hosts that see a
contradiction among their own workers, and a step that all have closed with different tensors, skip the wait.

Hosts answer at different moments, so the testimony is no snapshot. It needn't be: a submission and a `commit` are never
taken back, and a wait can't end before its tensor is submitted by all, so whatever the pieces prove together is true.

A proof is held back briefly while members are still computing. Without that, the first two workers to arrive are a tie,
and the right one is blamed along with the wrong one.
