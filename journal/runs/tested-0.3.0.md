# An independent test of 0.3.0, where its features meet

Status: record.

It found one bug, in the first form of [the fix for rollouts](../bugs/new-version-outvotes-the-old.md), and no other loss, wrong answer or hang.
All runs had real processes on one overloaded machine. They used 9dd0c590, and later f1c1eb77. Their scripts are not kept. [The differential test](../differential.md) has its own page.

## A fleet under churn
Each run had three to five hosts of uneven and changing speeds, two coordinators, etcd, an S3 server, and `--keep-every`. The loop read an `instep.data.mix` whose weights changed twice, and about three runs in four were additive.
The PyTorch loop had AdamW, a schedule, `step.weight` and a `DataLoader`. The NumPy loop computed in integers, and sometimes borrowed its state.

The faults were kills of a process, a host, two hosts, all hosts and the leader, notices, pauses, blackouts, outages of the store, `instep evict` and `instep keep`. In some runs the store was slow, and faults waited for a step after a kept one that was not yet saved.
Halfway, the job was stopped and resumed, and at the end a kept step was forked. A sharded job had another group size in each of those three parts, from 1 to 4.

| worker | runs | with `--save-every` | faults | during an overtaking | later passes | planted drifts | exports | largest relative difference |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain PyTorch | 4 | 2 | 36 | 13 | 60 | 10 | 47 | 4e-13 |
| replicated groups | 4 | 2 | 36 | 11 | 78 | 2 | 36 | 2e-13 |
| sharded groups | 17 | 7 | 138 | 53 | 286 | 21 | 151 | 4e-12 |
| NumPy, in groups of 1 to 3 | 7 | 2 | 70 | 24 | 259 | 7 | 65 | none |

Each export's weights and moments were compared with one plain process's in float64, and a checksum of each step's items exactly. No due step was missed. None of the 16,940 receipts repeated a sample, or was beyond the last commit.
Every state that `flush` or the outcome `"finished"` had confirmed had the right checksum. One more run was cut short by a mistake of the test, which replaced the binary under it.

## Ends and edges
In 14 runs, an additive job with `samples=` ended in a short step. It was then forked with `--skip-samples`, and the fork drew its batch and its group size anew. Processes were killed in the backward pass, in a later pass, in `job.evaluate` and in the last step.
After 60 kills and 100 later passes, all 87 exports were within 2e-16 of the plain process's, and all 410 evaluations were right.

Two of seven earlier runs had differed by 2e-10. `instep.torch.AdamW` clips by a factor in float32, and the reference used the stock clip. With the same clip, both agree.

## The watch in groups
Four or five workers had one or two processes each. One drifted at a kept step, beside it, or in the last step, and up to all others were killed around that moment. All 120 runs ended, with exact exports and no false `flush`.

**With a state of 3 MB, only 5 of 60 runs had it write-protected at that step.** The likely reason is that hashing it is cheaper. With 17 MB, 39 of 60 had. So a test of the watch must look at the pages.

## AVX-512
| what | result |
| --- | --- |
| The kernel of the sums, built for AVX-512, for AVX2 and for plain x86-64 | All gave the same bits for 18,600 random sums, of every type and seven operations, with NaNs and subnormal numbers. |
| XXH3 | Its tests compare with `twox-hash`, and pass in a release build. |
| `instep.torch.AdamW` and its clip, under `ATEN_CPU_CAPABILITY` of `default`, `avx2` and `avx512` | All gave the same bits, for four types and up to 100,003 elements. The steps have the bits of the tests' model in NumPy. |

In float64, AdamW's plain operations differ from its kernel in the last bits of up to 0.43% of a large tensor's weights. They take PyTorch's square root, which [is inexact on a CPU](../portable-adamw.md). A CPU uses them only for a subclass with its own operations.

## Rollouts
One to six old workers met up to eight of a version that drifts as a member, in every step or in every eighth. The runs drew the way of saving, kept steps, `flush`, `commit`, a takeover, a stop, and a kill, pause or notice.

| commit | runs | result |
| --- | --- | --- |
| dbdcacbd | 40 | **Two failed although both old members stayed.** In one, a wrong hash was saved, and nobody could replay that step. In the other, a kept step was the new version's. In 16 more, fewer than two members that had passed were left, and the job went wrong. |
| f1c1eb77 | 143, each with two such members left | All held. 42 of them repeated those two failures' settings. |

The removal of the outvoted workers had ended their trials, so their reports could then confirm their own hash. That cause was found by reading, and only the first failure's log was read.

**The limit that remains is easy to meet in a small job.** An old member that is paused for a second returns on trial. So three old members that were paused together lost the job to five new ones.
