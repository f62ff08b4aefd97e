# An independent test of steps that overtake a kept step

Status: record.

It found no fault in [that feature](../overtaking-a-kept-step.md). It ended the two failures that were known: [one of the oracle](../bugs/oracle-takes-a-lost-copy-for-a-commit.md), and [one of the scrub](../bugs/kept-scrub-chases-new-steps.md).

## Real processes
Each run had three hosts, two coordinators, etcd and an S3 server whose large puts were delayed by 2 to 5 s. A PyTorch loop trained the model of `tests/group_training.py`, whose state has 1 MB, and every 7th to 20th step was kept.
A random fault came as soon as `status` showed an overtaken step, or else after a wait. The faults were the loss of one, two or all hosts, a leader lost with a host, a notice to one host or to all, a pause, a blackout, an outage of the store, `instep keep`, and `instep stop` with `instep resume`.

| worker | saving | `--memory` | faults | of which during an overtaking | kept steps | seen overtaken |
| --- | --- | --- | --- | --- | --- | --- |
| plain | `--save-every 5` | | 8 | 8 | 16 | 8 |
| plain | `auto` | | 7 | 7 | 9 | 7 |
| sharded group | `auto` | | 6 | 6 | 8 | 6 |
| replicated group | `--save-every 5` | 12 MB, the least that is accepted | 4 | 4 | 10 | 4 |
| plain, simulated device | `snapshots` | | 6 | 6 | 7 | 5 |
| sharded group, simulated device | `auto` | | 5 | 5 | 7 | 4 |
| seven further runs | all three | 13 and 14 MB in two | 17 | 0 | 32 | 0 |

In all 13 runs the job went on after each fault, no due step was missed, and the last commit was not behind any receipt. The weights of all 89 kept steps were exported, and were within 1e-15 of one plain process's in float64.

**The seven further runs tested only the wait.** Their proxy delayed only the puts of kept steps, and the leader judges by the last snapshot of any kind. In the one such case that we followed, that had been quick.
The two runs on the simulated device in the table delayed every large put. So a store that is slow only now and then may still hold steps up.

## The simulator
No seed of these 3,250 failed. All had `steered`. The first two rows ran before the merge of uneven shares, and the others after it.

| further rarities | seeds |
| --- | --- |
| `overtaking` | 800 |
| `overtaking,ending,frozen-states` | 800 |
| `overtaking` | 450 |
| `overtaking,save-every,ending` | 300 |
| `overtaking,snapshots,frozen-states` | 300 |
| `overtaking,delegates,planned` | 300 |
| `kept,reckless` | 300 |

Three more sweeps of 800 were ended for lack of time on a busy machine, and gave no result.

## Not tested
A large state, the memory that hosts really take, a real GPU, the optimizer's state in an export, and a change of `--keep-every` during an overtaking. Overtaking with `wide` or `long-faults` was not swept.
