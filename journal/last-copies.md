# When a host with one of the last copies may exit

Status: current.

## The problem

Without a store, a job is only on its hosts' disks, and a disk often goes with its machine. Two losses were shown on real processes on `759261fb`.

| case | what happened |
| --- | --- |
| [All members get their notice](bugs/last-members-leave-with-every-copy.md), and the successor is restarting, paused or 3 s late. | The hosts exited with 0 and without a warning. Every step was lost. |
| [Five of six hosts of a finished job exit](bugs/hosts-lost-during-the-evaluation.md), and their machines are released. | The sixth lacked the model. |

The leader had a separate rule for each earlier loss: a copy of the reserve, a learner's download, a handover that was due, one that was announced, one that was interrupted and one that was inherited.
Each kept a host only once something was *under way*, so each missed the case in which it had not begun yet. A finished job had a repair of its own, which ignored hosts that left in good order.

## The rule

A departing host that has one of the last copies stays while that copy could still be handed over. The question is now what the host *has*.

- **The leader** compares each part's replicas with the hosts that stay, and frees, holds or releases each departing host (`coordinator/durability/replication/last_copies.rs`). Its only memory is when each disk's host could last have taken a copy.
- **The host** keeps the time, since each new leader would begin it again (`host/departure.rs`). After a notice it stays for 20 s even if it is released. If it hears no leader, its own commit record tells it whether it may have a last copy.
- **The exit** says so. A host that goes before its copies are replaced prints "keep this disk" with the reason. One with a notice also warns after a second, since it may be killed first, and takes that back after the handover.

`last_sources.rs`, `source_stay.rs`, `repair_after_finish` and `remains_after_finish` are gone. The handover now also repairs a job that has ended. The code is not shorter overall, since the host's side is new.

## The options

| option | result |
| --- | --- |
| Count a host that was connected within the last 10 s as a successor. | Not built. It misses a successor that has not arrived yet, which is the usual case when a pool is replaced. |
| Stay until the machine is taken. | Not built. A host can't tell a preemption from `systemctl stop`, which would then always end in a kill. |
| Stay for 20 s. | Chosen. The shortest notice of a large provider is 30 s, so the host still exits by itself. |
| Wait 40 s for every host that has just gone away. | Not built. A job that loses a machine every 10 s would always end with that wait. Without a notice, an absent host counts only if it is still connected or was there after the goodbye. |
| Exit with 1 when the disk must be kept. | Not built. That is how every job without a store ends, and schedulers would run it again. |
| Hold the host for as long as the successor lacks the *old* pieces. | Built first. A successor that could download the state but not copy pieces kept the host for 40 s after it had saved that state. A reserve with the members' hash now releases the host. |

A first repair of finished jobs had shrunk the witnesses to the last hosts, so that a later run needed an operator. The hosts of a job that has ended now remain witnesses of the record that names their copies' replacements, and stay listed as replicas.
Only hosts that hand a *running* job over after a notice are dropped from the witnesses.

## Figures

On real processes on one busy machine, one run each, with three members and a state of 1 MiB. The job went on from its last step in each.

| the successor | the old hosts exit after |
| --- | --- |
| is connected | 0.4 s |
| restarts 1 s after the notice | 3.2 s |
| first starts 3 s after it | 5.3 s |
| is paused until 15 s after it | 17.2 s |

A new host takes copies once it has a worker or has been connected for 2 s, which is most of the delay.

## What it costs

- Stopping all hosts of a fleet without a store by SIGTERM or `instep evict` takes 20 s. It takes up to 40 s if a possible successor has just gone away, or if no leader answers. `instep stop`, a job with a store and a run on one machine are as quick as before.
- A host that has pieces, and ends without a notice while no leader answers, stays for 13 s in place of 3 s.
- When the programs of a finished job end more than a second apart, the snapshot is copied to the hosts that are left, in the end all of it to the last one.
