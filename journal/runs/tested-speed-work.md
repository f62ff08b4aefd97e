# An independent test of the work on speed, groups and `--save-every`

Status: record.

An independent review, which wrote none of 993e3f0c..5bb1e376, read parts of it and tried to make it lose data or answer wrongly. It had eight shared cores, at a load of 35 to 55, and no GPU.
**It found one wrong answer and one stall, and both are fixed. No committed step was lost.**

## Found
- **A loop that discards a page of a watched state** got an ordinary error. Its workers were restarted without the change, and the job finished with exit code 0. The error is now one for a changed state (`test_workers_that_discard_a_page_of_the_state_are_not_restarted_without_that_change`).
- **[A flush without a log waited 10 s](../bugs/flush-waits-for-a-lost-hasher.md)** if a host was lost during its snapshot.

## Runs
| what | size | result |
| --- | --- | --- |
| The promises' campaigns `kept_groups` and `kept_groups_without_a_log`, seed 71: groups of 1 to 3, S3, etcd, lone members' tensors and rounded partial sums | 1,663 steps, 61 faults, 136 exports | No promise broke. |
| A PyTorch loop under FSDP with `--save-every 2`, weights by tokens, etcd and two coordinators. Hosts, processes and leaders were killed or paused, hosts got notices, and blackouts took disks. Every 25th step was kept, exported and compared with one plain process. | 563 steps | They differed by 1.7e-16 at most, in float64. No job resumed before a receipt. |
| The same with plain workers and `--save-every 3` | 1,802 steps | 1.4e-16 |
| The same with replicated groups beside a plain worker, a log, `wire_dtype=torch.bfloat16` and `round_partial_sums` | 1,307 steps | 1.9e-4, in float32 |
| Eight tensors of five types, in two zones, from lone members, a pair and a group. The set and order varied, so plans were left. Loops overwrote what they had submitted, waited, aborted, and had weights from 0 with NaN to 1e9. `apply` checked every element. | 357 steps, 22 faults | No element was wrong. |
| Thirteen loops of four members that change, move, replace or discard part of a large state, or fork, with kept steps | | Every kept step that was exported was right. One way of discarding had the fault above. |
| The differential test's groups, seed 881203, changed to have a store and `--save-every` of 0.3 or 1,000 s | 77 cases | All were the same as without instep. |
| Four short jobs of the promises, seed 72, changed to have groups and kept steps: relays to the leader and blackouts, both under `--save-every`, and two losses of the store, with a log | 1,849 steps, 18 faults | No step was lost. The judge objected once to D108: `status` left a kept step out, with a warning, until the hosts had put it back in the new store 0.2 s later. |
| Sweeps with `save-every`, alone or with `kept`, `planned`, `ending` or `wide`, under [the stricter oracle](../readings/unlogged-steps.md). They draw relays and the shortened takeover too. | 5,700 seeds | One had the stall above. |
| Sweeps with `planned,kept,delegates`, `disk-snapshots,ending` and `reckless` | 2,100 seeds | None failed. |

The scripts of the second to sixth rows were written for this review and are not in the repository.

## Read, with nothing found
- **The shortened takeover.** A scan that began before the claim can lack one record, and the fence's conditional put finds that.
- **Borrowed tensors.** `submit` copies, so only the view of a `step.buffer` can change what is sent. Writing to that after `submit` is forbidden, and is not detected.
- **Summing ahead, and rounded partial sums.** Members that disagree on the rounding have other signatures, and so get a mismatch.

## Not tried
- The loss of the log's one cached copy beside a damaged store, except as the sweeps draw it.
- The promises' job for early release, under `--save-every`. It holds its loops in their own code until their steps are committed, which that flag doesn't allow.
- Two sweeps of `save-every`, with `long-faults` and with `delegates`, were ended before their results.
- A thread that writes to the state while its worker waits for a verdict. The watch is lifted then, and no hash was taken at that time before it either.
