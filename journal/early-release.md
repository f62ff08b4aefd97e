# Releasing a step before the ledger has it

Status: current.

## The problem
Every step waited for the ledger to take its `Agree` entry. On a quiet machine with 32 cores, an append to three etcd members takes 6 ms under the main job's load, and 113 ms at the 99th percentile.

## The options
| option | verdict |
| --- | --- |
| Tell the hosts, and leave the rest as it is | An earlier prototype did, and committed a step twice. |
| Drop the votes too | A new leader could not know that every host has the results. |
| Let several steps be ahead of the ledger | It would hide an append that takes longer than a step, which is rare, and every rule below would need a list. |
| **One step ahead, under the rules below** | Chosen. |

## The rules
| rule | where |
| --- | --- |
| The job has a store. Otherwise a host that is ahead of the ledger would look like a rollback. | `early_release.rs` |
| Only an `Agree` without a change of membership goes early, and not for a step that anybody ends with `commit`, or that ends a loop. | `early_release.rs` |
| The leader decides nothing more until the ledger has answered. So commits, receipts and deletions come after the append, whether the log or a snapshot saves the step. | `coordinator/mod.rs` |
| A new leader collects the hosts' promises, and adopts a released step that any of them has. | `recovery/resume.rs` |
| If no host that has answered has a worker with the committed state, the open attempt stays *undecided*. A host that has voted for it makes the leader start again, so the job's only state is never dropped. | `recovery/released.rs` |
| A leader whose early entry is refused forgets its state, and reads the ledger from the start. | `Coordinator::handle_appended` |

`crates/model/src/release.rs` checks these in every interleaving of up to four terms, and fails without any one of five rules. `crates/sim/tests/scripts/early_release.rs` plays them on the real machines,
and the sweeps' oracle checks each early release.

## What it gains, and what it costs
On that machine the median step of calm.toml with a store takes 320.0 ms, and 322.6 ms with only this change switched off, in single runs of 12 s. Those runs are too short to show the slow appends.
In medium.toml the difference is lost in the noise.

A host that alone has heard of a step, and is then paused or cut off throughout the takeover, reloads. Before, it would not have applied that step.
That host is one of those that were lost, so [promise D7 does not cover it](when-d7-yields.md). A healthy one [is waited for](bugs/released-step-on-a-late-host.md).
