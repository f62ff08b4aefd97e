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

## The gradients
| | sharded | replicated |
| --- | --- | --- |
| who reduces | FSDP | `Reducer`, in flat buckets on a process group of its own |
| weights | They are exchanged at the first reduce-scatter, and each input is scaled by its share. Equal weights cost no pass. | Each input is scaled by its own weight, which is also summed as one more element. |
| why | Scaling by a count of tokens would overflow a reduction in float16. | A process without samples makes no backward pass. If it waited for a result meanwhile, an exchange would be a deadlock. |

The processes of a replicated model may have other gradients, or none. So the buckets that start during the backward pass are those of the parameters that had a gradient in the last step, which is the job's state. An attempt that is given up starts the rest with zeros, and waits for none.

FSDP hangs, or adds one parameter's gradient to another's, if its processes make different passes. Each forward pass of the root is therefore an exchange, and the processes compare their counts of gradients at the step's end. Both give an error that names the remedy.

**Sums in `apply`.** The design refused them, since a backend's order depends on the machine. But Muon makes six all-reduces for each matrix, and the refusal would come when the step is in the log. So an all-reduce is done as an all-gather and a sum in process order. A reduce-scatter is still refused.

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
- A block of the state with several owners crosses the bus whenever the whole state is hashed. That is up to 256 KiB for each cut array and process: by arithmetic about a quarter of a process's gradients for a 1.3B model at K = 8, and a twentieth for an 8B one. XXH3's sums for each KiB are independent, so a device could send 64 bytes in place of each.
- A snapshot of a sharded state is fetched at a meeting, and is not frozen on the device.
- A sharded job can't gain a sharded part of `extra_state`, and an unsharded job's snapshot can't be loaded into shards. The second needs only a rule for which moments are cut.
