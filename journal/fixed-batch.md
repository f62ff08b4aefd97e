# A loss under a fixed global batch

Status: current.

This is about loops without `additive=True`. With that flag, survivors now [add a second pass](additive-passes.md).

## The problem
With `batch=`, survivors carry their gradients past a loss, and the lost samples are owed to the next step. With `global_batch=`, the step must still have all its samples.
So the survivors' shares grow, nothing is carried, and they compute the whole step again. The idea was to keep their gradients, offer each the step once more with only its part of the lost samples,
and add the two passes up by their weights.

## Why it is not the default
The runtime sees tensors, and not how they depend on the samples. Two passes can be added up only if each tensor is a sum or a mean over the samples, and the manual promises no such thing of a loop.

| a loop that the manual allows | what two passes would give |
| --- | --- |
| `step.submit("n", 1, "sum")`, the manual's replacement for `dist.all_reduce`, to count the members or add a term once for each | 2 for each survivor |
| The README's first loop, which submits with the default op, `mean` over members | Undefined. If the passes count alike, the one or two added samples weigh as much as a member's 32. If they count by samples, that is `sample_mean`, which the loop didn't ask for, and wrong for a tensor that is no mean over samples. |
| A contrastive loss, or any other over a worker's whole batch; BatchNorm | The gradient of two batches, one of them with one or two samples. BatchNorm1d raises an error on one sample. |
| A loop that keeps something for `on_commit` under `step.number`, and takes `receipt.samples` for the samples that it last saw | The receipt has samples of both passes, and the note is of the second alone. |
| `step.weight`, which "is set before the first submission" | Two weights for one member. |

The first three train wrongly and in silence. Promise 1 also says that a result has exactly one contribution from each member, and the checker recomputes results bit for bit on that basis.

## The options
| option | verdict |
| --- | --- |
| A second pass for every loop | Breaks the loops above. |
| A second pass only if every tensor is `sample_mean` | Such a loop already accepts any division of the samples among members, so the first two rows fall away. The others stay. The benchmark's stand-in and the README's loop use `mean`, and would gain nothing. |
| Let this step be short by the lost samples, and the next be longer | That is what `batch=` does, and the batch is no longer fixed. |
| Deal the lost samples to fewer survivors | Everybody waits for the slowest, and that one has then more to compute. |
| A second pass that a program asks for | Sound. With `micro_batch=` a survivor already keeps its samples and gets whole micro-batches on top, and DiLoCo uses that to keep its local steps. A loop that accumulates micro-batches could keep its own sum in the same way, with no new rule in the runtime. Not built for the PyTorch adapter. |
| **Compute the step again** | Kept. |

## What it costs
A loss costs one step's compute more than under `batch=`. In fixed-batch.toml that is 0.3 s for a host every 12.5 s and for a pause every 52 s, or 3% (arithmetic).
A second pass would not win all of it, since it is a whole backward pass and a second copy of every gradient, however few its samples.

One run of 120 s on a quiet machine with 32 cores had a goodput of 0.886, with nine lost hosts and two pauses. A loss stalled the job for 330 ms (median; the worst was 591), and a pause for 393 ms.
