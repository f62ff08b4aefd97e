# An independent test of delegates and early release

An independent review, which wrote neither, ran these on real processes with the harness and the judge of [the check of the promises](../../verification/promises/README.md).
The build was `9261a096`, and the machine had 32 cores at a load of 100 to 250. No run gave a wrong answer.

## Findings
| | what happened | faults needed | job |
| --- | --- | --- | --- |
| P1 | **The job waits for ever, and status advises `instep recover`, although a live worker has the state.** That worker has applied a step that is not committed, and is paused through a takeover. The ledger is old or empty, the other disks are lost, and so is the store's data. With the ledger intact the job goes on. It happened once without an early release too. | four | `only_state_and_old_ledger`, `only_state_and_empty_ledger` |
| P2 | A stopped job stays stopped after all of its coordinators are restarted, and its hosts exit with 0. The old leader's last write reaches etcd after the new ones' first read, and they take it for a live leader. A loaded machine showed it by itself. | one slow write | `late_write_after_a_stop` |
| P3 | A host's direct link to the leader is idle while it has a delegate, so a cut of it goes unnoticed. If the delegate is lost just after such a cut has healed, the host is removed, probably since TCP is still backing off. It comes back by itself, and no stall reached a second. [Since fixed](../bugs/healed-link-and-a-lost-delegate.md). | two | none |

## What held
| path | tried | result |
| --- | --- | --- |
| Delegates, among 12 hosts in three zones, with the default patience | A delegate is killed, paused, cut off, or made to stutter. It is cut from the leader in each direction, loses its large packets, or can't dial. | No other host was removed, and the longest stall was 0.63 s. |
| | Its line has 2 Mbit/s for 8 s. | The job took 9 steps in place of 110, and removed no other host. |
| | Nine hosts fall below the number for delegates, eight times. All delegates are killed, paused or cut off as `instep stop` is given. They are lost together with the leader. | Every promise held. |
| Early release | Only one or two hosts hear of a step, and the ledger doesn't. The leader is killed or paused, those hosts are paused, cut off or killed, and the rest restart or lose their disks. The same with delegates. | Every promise held. |
| Zones | A whole zone is killed, paused, cut off, or cut from one other. | Held. Afterwards 6.0 times the int32 gradients crossed between three zones, as the design says for partial sums of twice the width. |
| Lanes | A quarter of a host's connections drop every packet. | Held, and nobody was removed. |
| Others | A fork and kept steps without a store. One host is left on 759261fb, and later returns with its disk of that version. | Held. |

## The examples of 759261fb
All ran unchanged: the Python samples and commands of its README, api.md, pytorch.md and migrating.md, both examples with `compare.py`, the fleet of fleet.md on etcd and a local S3 server, and the short drill of drill.md.
Fragments were given the names that they lack. Every flag of every command still exists. The commands for benchmarks, fuzzers and campaigns, and the drill on several machines, were not run.

## Tries at breaking the last fixes
| fix | tried | result |
| --- | --- | --- |
| Children outlive a notice | `terminate`, a pool's exit and a grandchild, under fork, spawn and the fork server | Each still ends at once. |
| A stream resumes at its row group | 14 streams with filters, maps, batches, casts, concatenation and empty groups, from every third item | All gave the items of a plain read. |
| Lightning's counts and torchmetrics | Three sizes that divide neither by the accumulation nor by the step, on two workers | The sums, the mean, the accuracy and the number of steps were exact. |
| Hung members are killed once another has joined | Four members work between steps for longer than their `timeout`, and one host joins. | All four are restarted, as the manual says. Inside `job.evaluate` none is. |
| A worker is killed 20 s after a notice | The store's data is destroyed during an evaluation of 30 s, and every host gets its notice. Twice one host is lost first. | The hosts put the data back before they left. |
| P2's fix, `b96e46bd` | Five late writes. Coordinators that are restarted in turn, 0.8 to 3 s apart. | The job went on each time, and no such restart lifted the stop. |
| P1's fix, `14764bd0` | Both jobs, with a new seed | Both held. |
| A snapshot's pages are kept | 80 MB, committed by snapshot, through five losses of one or all hosts | Held. |
| Nobody replays for lost hashers | 9 to 11 of 12 hosts are lost in `apply`, with one or two workers each, and 16 or 36 MB. A survivor drifts, or the loops change the state, or neither. | All 12 jobs held, with the judge's two further excuses removed. Only a sole survivor replayed. |
| A lone replay is not repeated | `joiner_is_left_alone`, which had needed that excuse | Held without it. |

A campaign of 52 hosts with delegates, which is wide enough for a grid of two levels and for two groups, held through 25 faults.

## The review's own mistakes
The first limit on the bytes between zones was that for f32, and the job sends int32. The first form of `released_to_some` took a receipt after a takeover for an early one.
Two more forms seldom or never released a step to only some hosts, since the leader needs etcd and every host until the votes. One evaluation ran three times as long as its script allowed.
