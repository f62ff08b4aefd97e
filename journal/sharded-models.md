# Sharded and replicated models in a group

Status: current.

## The problem
FSDP was refused, so no model above about 5B parameters could train. And on a host of 8 GPUs, every worker moved all 5.26 GB of a 1.3B model's gradients over its own bus.
[A group](group-runtime.md) is one worker with whole tensors, so what is left for the PyTorch side is to make K processes act as one. Hashes can't prove that: they compare groups with each other, and miss any mistake that all make alike.
So the judge of everything here is one plain process in float64, which takes each step on the same samples (`tests/group_training.py`).

## The state
A `DTensor` is saved as its whole array, and its node says only whether it is cut by rows. Nothing that is hashed depends on K, so groups of 1, 2 and 3 load one snapshot and export the same file.

| option | verdict |
| --- | --- |
| Turn `DTensor`s into local tensors at the adapter's edge. | It would copy containers, whose identities the state records. |
| Let the core's walk and load know them (`_state/shards.py`). | Chosen. A load slices the snapshot before it copies anything, so no process holds a whole tensor. |
| Record strides and ties of shards, as for plain tensors. | They depend on K: an axis of one row has no stride, and an empty shard overlaps nothing. So they are left out, and the model's own ties hold. |

`crates/worker/src/rows.rs` shows each process the whole state. No process needs to know the others' ranges: it hashes the blocks that are all its own, writes its bytes of any other block to shared memory, and hashes such a block if it owns its first row.
A process whose copy of a replicated value differs gets another hash than the head, so the group's one rule for drift covers both kinds of model. The check after a load compares hashes too, since fetching would copy the whole state once more.

**K is in each step, and not in the state.** The design had it among the settings, which would have made the hash depend on it. A step now submits an empty tensor whose name has K. Members that differ get a mismatch, a replay with another K is refused, and after `instep stop` there is nothing to replay, so no flag is needed.

**Blocks with several owners.** Each process fetched its bytes of them whenever the state was hashed, which is up to 256 KiB for each cut array. That cost does not shrink with K, as the gradients' share does.

| option | verdict |
| --- | --- |
| Send those bytes to one owner's device. | It puts a collective into every hash, and without NVLink that crosses the bus too. |
| Pass XXH3's accumulators from owner to owner. | Each owner waits for the last, and a small array has K of them. |
| Send the sums of each KiB. | Chosen. XXH3 adds eight sums for each KiB, which depend only on its bytes and the block's seed. So a device sends 64 bytes for it, and the owner chains them on the CPU (`crates/hash/src/rounds.rs`). Only a KiB that is cut, and a block's last, are fetched. |

Eight processes with shards of 2 MiB under AdamW, as a lone group that hashes everything twice in a step, sent 1.75 times their share of the gradients to the simulated host. They now send 1.06, and the last one 1.07, and receive 1.01. A test holds them to 1.1.
A 1.3B model's shards are 2 to 8 MiB at K = 8, so that is its worst case. The time of the sums on a GPU was not measured.

**Snapshots.** They were fetched at a meeting into the shared mirror, and copied from there into the arena. So the loop waited for the bus, and the host held the state once more.
Now each process clones its own rows on its device, as [a plain worker does](gpu-step.md), and a thread writes them straight to their places in the arena (`group/snapshot.rs`). It posts how far it has got in shared memory, and a thread of the head hashes and reports a slice once all are past it.
Rows in host memory, or on a device without room for a clone, take the same path, and that process's next `apply` waits for its own thread. A new snapshot waits for the last one's threads, so one word for each process is enough.
A test holds one process's thread while the group takes three steps, and then resumes from that snapshot. Its speed on a GPU was not measured.

## The gradients
| | sharded | replicated |
| --- | --- | --- |
| who reduces | FSDP | `Reducer`, in flat buckets on a process group of its own |
| weights | They are exchanged at the first reduce-scatter, and each input is scaled by its share. Equal weights cost no pass. | Each input is scaled by its own weight, which is also summed as one more element. |
| why | Scaling by a count of tokens would overflow a reduction in float16. | A process without samples makes no backward pass. If it waited for a result meanwhile, an exchange would be a deadlock. |

The processes of a replicated model may have other gradients, or none. So the buckets that start during the backward pass are those of the parameters that had a gradient in the last step, which is the job's state. An attempt that is given up starts the rest with zeros, and waits for none.

FSDP hangs, or adds one parameter's gradient to another's, if its processes make different passes. Each forward pass of the root is therefore an exchange, and the processes compare their counts of gradients at the step's end. Both give an error that names the remedy.

**Sums in `apply`.** The design refused them, since a backend's order depends on the machine. But Muon makes six all-reduces for each matrix, and the refusal would come when the step is in the log. So every sum, mean or product is done as an all-gather and a reduction in process order, also for a reduce-scatter. Only NCCL's sum with a factor is refused.

**Random numbers in `apply`.** A draw for a shard should differ between processes, and a draw for a decision must not. The two are the same call, so both are refused.
That can't come before the step's gradients are in the log, since only `apply` shows the draw, and it runs on agreed gradients. A rehearsal at `join` would call the program's callbacks with invented results, and would miss a later draw.
But the log has only gradients, which are right. The error comes before the noisy state is hashed, saved or trained on. A test resumes such a job with the mended program, and every step equals the plain process's.

**An exception inside a pass.** FSDP then still takes itself to be in the pass, and keeps gathered parameters in the model. So after `abort` the guard reported that parameters had been replaced. The adapter now calls `reset_iter_state` itself, and refuses a step that goes on without `abort`, since that call drops gradients.
If only one process has the exception and catches it, the others wait in a collective until the group is removed as late and killed.

**Two differences that were no bugs.** An independent review found both by comparing with the plain process.

| program | its difference | why | the test |
| --- | --- | --- | --- |
| `torch.optim.Muon` | 3e-3 | It iterates in bfloat16, whatever the weights' type, and shards round otherwise. Under FSDP without instep, one step of a small model differed from the unsharded one by 2e-2 of its length. | The same iteration in float64 agrees to 1e-8. |
| `set_reduce_scatter_unused_params` | 1e-2 | FSDP then gives an unused parameter zeros in place of no gradient, as it is asked to, and AdamW steps it. | With those zeros, the plain process agrees to 1e-8. |

## The traps, planted
Each was planted by itself in a copy of the package, and the tests were run.

| planted | what failed |
| --- | --- |
| FSDP, or the reducer, weighs the processes equally | the weights after step 1 |
| a weight of zero is multiplied in, and a NaN stays | the weights after a step with such a process |
| the root is not resharded after an evaluation | the guard finds other parameters than the job's |
| the norm counts a replicated gradient in every process | the weights after step 1 |
| a process without gradients leaves its bucket unwritten | the weights after the short last step |
| an empty shard is not submitted | the group names the tensor and the process |
| a process that only repeats samples counts | the weights after the short last step |
| random numbers are allowed in `apply` | the test of that refusal |
| no check before FSDP adds to a gradient | the test of an edit between two passes |
| each process judges by itself whether the gradient is finite | one skips the optimizer, and the group fails |
| gradients that FSDP held back survive an abort | the weights after the repeated step |

Two were not caught at first. The short step had three samples for three processes, so none repeated any, and it now has two. And a mean over no tokens gave a gradient of zeros, so the tests' loss now gives NaN there, and one recipe has a batch of one.
The trap of a paused process belongs to [the group's runtime](group-runtime.md).

## Speed
Two groups of four were timed against PyTorch's hybrid sharding on Gloo, on ten cores of a quiet AMD EPYC, with `benchmarks/adapter/ddp.py`. Two other comparisons ran on other cores meanwhile.

| model | PyTorch, ms | instep, ms | ratio |
| --- | --- | --- | --- |
| `wide`, sharded | 797, 835 | 815, 781 | 1.02, 0.94 |

A third turn of it, and all three of `llama`, ran out of the 130 s that they were given. One turn of `llama` on a machine with two runnable threads for each core gave 1.21.
Later, 169f3958 ran `llama` with `--steps 20`, alone on all 32 cores of such a machine. In three runs, each with PyTorch first, PyTorch took 864, 875 and 862 ms, and instep 798, 856 and 837. The ratios are 0.92, 0.98 and 0.97.
On the simulated device, each process of two moves at most 0.55 of a 64 MiB gradient each way, sharded or replicated, and no use of memory races between streams.

A profile of 400 sharded parameters under AdamW showed the description of the `DTensor`s as the largest cost, at 2,520 calls of Python in a step. The native walk now keeps each for as long as the tensor has the same `_spec`. `detach` and `empty_like` took 57 µs each on a `DTensor`, and `from_local` 112 µs, so the step calls none of them. These figures are from a busy machine.

## What is left
- The five cases of `tests/gpu/sharded.py` passed on one H200 with PyTorch 2.11, with one process on NCCL and two on Gloo. Besides that, only PyTorch 2.16 has run it, and `_groups/fsdp.py` reads private attributes.
- A sharded job can't gain a sharded part of `extra_state`, and an unsharded job's snapshot can't be loaded into shards. The second needs only a rule for which moments are cut.
