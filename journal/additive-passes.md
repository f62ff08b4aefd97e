# Passes: a survivor keeps its work under a fixed batch

Status: current.

## The problem
Under `global_batch=`, a loss gives every survivor more samples, and each computed the whole step again. With steps of 4 s and a loss every 15 s, goodput was 0.72.
[An earlier decision](fixed-batch.md) left that alone, because a second pass silently breaks loops whose tensors are not sums over samples. It named one sound way: a second pass that the program asks for. `additive=True` is that.

## The design
A *pass* is one run of the loop's body. The worker adds its passes up in shared memory, and the host sees one contribution with one weight. So the exchange, the votes, the cursor and the log are as they were.

- **The machine decides whether a sum is kept** (`protocol/worker/passes.rs` has the table). As with a carry, it decides alone and between two of the user's calls, so nothing can race with it.
- **A first pass costs nothing more.** It keeps no table of its own. When a later pass begins, the sum is read from the arena's queue, which has every signature and place.
- **A later pass is written to scratch room,** and each tensor is blended into the sum as it is published. So its rounds overlap its backward pass as usual. The blend is the host's own kernel with two contributors, which a group already used for its processes. That gives the rules for weights of zero, NaN and overflow without a second copy of them.
- **A buffer that the program still refers to is never overwritten.** The sum then moves to new room. Blending into the later pass's buffer would have been simpler, but a loop that reads its buffer after `submit`, say for a norm, would have seen the sum.
- **In a group,** the last process to write a tensor blends it, after it has combined the processes' copies. Each pass is cut among the processes by itself, so FSDP's processes still make equally many collectives.

| choice | options | why |
| --- | --- | --- |
| a later pass with other tensors | Abort the attempt, or start again on this worker alone. | Abort. Some tensors of the pass are in rounds by then, and a host can't take them back. The odd tensor is never queued, since it would lack the earlier samples and another member might be waiting for its result. |
| a hand that equals the kept samples | Offer an empty pass, hand the sum in without the loop, or drop it. | Drop it. The usual case is a carry. This one needs a hand that grows and shrinks again, and the other two would add a path that is hardly ever run. |
| the type of the sum | The tensor's, or a wider one. | The tensor's. A wider sum would need its own room and a last pass to narrow it. It would save a rounding only from the third pass on. |
| the trainers and DiLoCo | | They don't take the flag. The trainers tie every step, and DiLoCo keeps its local steps by itself. |

## What a later pass costs
One worker of four submitted 200 MiB in 50 tensors of float32, on 8 cores of a busy machine. Each row of later passes has three losses in one run.

| pass | time in `submit` |
| --- | --- |
| a first one, after the first step | 12 to 58 ms, mostly about 25 |
| a later one, blended through a partial of 4 MiB and a result of as much, as a group's copies were | 393 to 491 ms |
| a later one, blended in pieces of 32 KiB that stay in the cache | 62 to 122 ms |

A blend reads two tensors and writes one, on top of the copy into scratch room. That is two and a half times the traffic of a first pass, so little is left to gain. The bits are the same, and a group's copies now go this way too.
Nothing was measured on a real accelerator.

## The checks
The stand-in's gradient was a function of the worker and its samples, and the checker recomputed each mean to the bit. Sums of such gradients are not exact in bfloat16 from the third pass on, and a lost history can't be recomputed without knowing its passes.

So under a global batch, each sample position has a pattern, and a run of samples gives the pattern at its end less that at its start. Any passes over the same samples then have the same sum, which stays small. The checker needs neither the passes nor even shares to know a step's result.
It also checks each offer's `kept` against the worker's own history. The PyTorch stand-in is not additive, since the adapter's weighted means add up only to within rounding.

The simulator's oracle keeps each pass with its samples, weight, tensors and state, and sums the passes as if they were members. One run in 12 is additive, and all are under `--always additive`. A mean is NaN in every pass of weight zero, and in one other in 61.

| planted bug | caught by |
| --- | --- |
| `pass-offered-twice`: the loop is offered its whole hand, and that is added to the kept sum | the sweep, and the checker |
| `pass-added-twice`: the library adds a later pass to itself | the checker, as a wrong sum |
| `tied-pass-kept` | the sweep |
| `pass-outlives-a-load` | a script |

The last needed two changes. With only the rule between attempts removed, 2,500 seeds and a script of a sole survivor found nothing: a load seldom comes straight after a larger hand, since the leader orders it only once the worker has ended its step. `worker/tests/passes.rs` has that order.
