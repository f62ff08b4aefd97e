# Gradients that are not finite

## The problem
One of three workers sent NaN in every step. The job skipped 295 of 300 steps, said nothing, and finished ([the bug](bugs/one-worker-sends-nan.md)).
A skipped step is normal, though: a loss scale backs off that way, and so does a job that meets a bad sample.

## Finding the source
| option | verdict |
| --- | --- |
| Each worker checks what it submits | A pass over every gradient in every step. |
| Each host checks its partial | A pass over a block that is in the cache, but on every host and in every step. |
| The PyTorch adapter looks at its own gradients after a skipped step | Free, but it does nothing for other programs, and the worker that is judged would report on itself. |
| The owner of a result says in its head that it is not finite | Chosen. The loop that divides a sum already tests that, and each element has one owner. |

Only then does each host read its members' parts of that shard again. Its vote names the members whose parts were not finite. [weights.md](weights.md) has the cost of both changes to the kernel.

## Which tensors are gradients
A metric may be NaN in every step, and the adapter averages masks with infinities in every step. Counting those would stop sound jobs, and would hide a faulty worker, since nobody's step would be finite.
So among a step's floating-point sums and means, the gradients are those named `grad/...` or `.../grad/...`, as the adapter's are. If there are none, they are those with several elements, and failing that, all.
In a tensor without such a name, minus infinity among finite numbers doesn't count.

## The rules
They are in `coordinator/step/non_finite.rs`. The numbers are reasoned, and were not fitted to a real job.

| rule | why |
| --- | --- |
| A worker gets a strike when its gradients are not finite and another member's are. It is given up at 20. | Each such step is agreed, so the next has other samples. A scale that backs off may overflow on one worker only, and the default one is down to 1 after 16 steps. Three or five strikes would remove sound workers. |
| Four other steps cancel a strike. | A count of steps in a row would miss a device that fails every other time. Without forgetting, the worker with the largest gradients would be given up for the overflows that follow each growth of the scale. |
| Some member must have been finite in the last 20 steps that gave strikes. | If many samples are bad, every worker gets strikes, and nobody stays clean. |
| After 128 such steps in a row, no further one is agreed. Its sources get a `MismatchError`. | So many halvings bring any f32 scale to 1. An error in `apply` would come with the step in the log, and each restart would use up more steps until the job was finished. |

The adapter has one more count, of 160 skipped steps (`_skips.py`). A scale below about 1e-38 has an infinite reciprocal, so every step is skipped although all parts are finite.

## Limits
- Such a step still reaches `apply`. A NumPy program that doesn't skip it has a model of NaN from the first one on. The log names the worker at once, and the error follows 128 steps later.
- A scaler has backed off 20 times before a faulty worker is gone, and grows back only at its own rate.
- A worker that fails in a fifth of its steps or fewer is named in warnings, and stays.
- The counts are in the leader's memory, and a new leader starts again.
