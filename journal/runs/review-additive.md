# An independent review of additive jobs

Status: record.

Real processes ran on 27cac493, on three cores of a busy machine. Each row is one run. No average was wrong, no receipt repeated a sample, and no job hung.

## Pretraining under churn
A small language model in float64 had micro-batches, `step.weight` over tokens, a weight penalty, a rarely used layer, clipping, a scaler, AdamW with a schedule, and `from_tokens` behind a `DataLoader`. Some passes had no tokens, and some an infinite loss.
The hosts differed threefold in speed, and the job had a store, etcd, two coordinators and `--keep-every`. For 45 s, workers, hosts and the leader were killed, and hosts were paused. The sharded run had no penalty and used every layer.

| run | steps | later passes of a process | largest difference from one plain process |
| --- | --- | --- | --- |
| six workers | 155 | 29 | 4e-16 |
| the same with one host without the flag, and `--save-every` | 121 | 11 | 3e-16 |
| three replicated groups of two | 139 | 18 | 9e-16 |
| three sharded groups of two, with `--save-every`; all three were lost at one time | 41 | 4 | 2e-16 |

Every loss and count of tokens in the updates and in both coordinators' logs was the plain process's. So was the one kept step that was exported.

## Other runs
| run | result |
| --- | --- |
| Three resumes that add or remove the flag, with kills, aborts in a later pass, `commit`, `flush` between passes, a layer that is frozen by turns, and a short last step | It differed by 1e-16. |
| 24 MB a step in a random order, with buffers that the loop holds on to, NaN at weight zero, and kills between two tensors; plain workers, and groups | Every element was right in 1,880 calls of `apply`, after 112 later passes. No held buffer changed. |
| Four equal workers whose time is 95% or 100% fixed, with a jitter of a tenth, for 200 steps | The shares never changed. |
| 2,900 seeds of the simulator under `--always additive` | One failed, before any step. |

That seed is 7100262. A host with a store of its own wrote the job's first record there, the record was damaged, and the fleet was replaced. The leader asks for `instep recover`, and the oracle allows only a wait for `instep init`. Nobody has judged which is right.

## BatchNorm without `micro_batch`
Four workers had a global batch of 16 and a `BatchNorm1d`. One was killed. Two survivors got a later pass of one sample, on which the layer raises, so one loss ended three workers.
The manual said that nothing can check this. For BatchNorm the adapter can, and now refuses the first step in which such a layer uses its batch's statistics. A least size for passes would have hidden the error, and left gradients that depend on the losses.

## A group's port
One sharded test had failed with `EADDRINUSE`. The launcher reserved the port on 127.0.0.1, and PyTorch listens on every address. With 400 listeners on 127.0.0.2, the kernel gave 111 of 2,000 reservations one of their ports, and PyTorch's store failed on the one that was tried.
The reservation is now on every address, which gave none.
