# Gradients that are not finite

Status: current.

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

The adapter has one more count, of 160 skipped steps (`_skips.py`). A scale below about 1e-38 has an infinite reciprocal, so every step is skipped although all parts are finite. A loop that ends with such a scale gets an error too.

## An `apply` that doesn't skip, and a job that ends early
Those rules left two wrong answers. A NumPy `apply` that doesn't skip got a model of NaN from a faulty worker's first step. And a job that ended before its 128th bad step in a row, or in which every tenth step was sound, exited with 0.
Both need every worker and every replay to know which steps were bad. So each agreed step carries a bit for each of the last 64 (`protocol/non_finite.rs`). Steps of 759261fb have none, and replay as they did.

| option for `apply` | verdict |
| --- | --- |
| Don't call it for such a step | A program with a loss scale of its own would never back off. |
| Leave the bad parts out of the sum | It breaks promise 1, and hides overflows from a scaler. |
| Raise an error if the state becomes NaN | One bad sample would stop the job. |
| Copy the state, call it, and put the state back if the gradients got into it | Chosen (`worker/non_finite`). Sound steps pay nothing. A bad one costs a copy of the state and four passes over it. The PyTorch adapter skips by itself, and does the same [only around `on_apply`](bugs/7309-on-apply-lets-a-nan-in.md). |

| option for the end | verdict |
| --- | --- |
| The leader refuses the loop's last step | It can't tell whether a scaler is still backing off, so it would have to excuse every short job, or stop sound ones for good. |
| Each worker raises an error in place of finishing, if three quarters of the last 64 steps were bad | Chosen. A `GradScaler` excuses any number while its scale is 1 or more. An `apply` that changes the state harmlessly may have a scale, and is excused 32. Any other is excused 3. |

## Which `apply` is undone
Until 594fb2cb, the worker guessed from the sizes of arrays whether a new NaN was a spoilt weight or a recorded norm. Six fixes of that guess each made another case wrong.
In the end, [NaN in a bias](bugs/nan-in-a-bias-of-one-element.md) and [a recorded norm beside moved averages](bugs/3305-lower-loss-scale-is-undone.md) changed the state in the same way, so no guess could be right for both.

| option | verdict |
| --- | --- |
| A better guess | Those two programs show that there is none. |
| Undo every step that adds such a number | A program could not both keep its norms and lower its loss scale. |
| The same, except in the entries that `join(records=)` names | Chosen (`UndoRule::ByEntries`). A forgotten record gets a warning with its name. |

The warning makes the user add a record between two runs. If a replay asked the program, it would then keep a step that the members had undone, and the log could not be replayed.
So each step carries its records, as the names of hidden tensors. Members that name different ones get a mismatch, and a program without records submits nothing more. Keeping them in the state would have needed a step to change them.

The orders of `instep.data` are in the state too, and an undone step keeps those, since its items are consumed.

The old guesses are in `non_finite/released.rs`, and replay only the steps that name them. The watch for a recorded number that later ruins an array is gone. It was a guess too, which [stopped sound jobs](bugs/2602-cleared-record-is-taken-for-ruin.md), and a number that is not named can no longer stay.

## Limits
- An update that depends on a record can spoil the model in a step whose gradients are finite. Like a false `local=`, that is not checked.
- A worker that only loads the last snapshot has not seen what its `apply` does, so it grants no excuse ([why](bugs/second-run-excuses-skipped-steps.md)).
- A `sum` of finite parts that is too large for its type is infinite, as the manual says. [The workers count it](bugs/2004-skips-that-only-workers-saw.md).
- A scaler has backed off 20 times before a faulty worker is gone, and grows back only at its own rate.
- A worker that fails in a fifth of its steps or fewer is named in warnings, and stays.
- The counts are in the leader's memory, and a new leader starts again.
