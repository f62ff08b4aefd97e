# Trainer, Lightning, Accelerate and JAX

Status: current.

## The problem
Trainer and Accelerate crashed at their start, on `LOCAL_RANK` without `RANK`. Lightning trained a separate copy in each worker. All three assume a fixed group of ranks that run the same code from the first step on,
and keep counters, logs and callbacks outside the model. A worker that catches up by replay has run none of that.

This entry was written after the code, from the code and its tests. Only the options that name a commit or a figure were built. What a program may ask of its ranks is in [the trainers' contract](trainers-contract.md).

## Where to attach
| option | verdict |
| --- | --- |
| A `torch.distributed` backend | The trainers would keep their fixed ranks, their samplers and their own optimizer step, which a replay can't repeat. |
| Callbacks around the stock loop | They can't take the optimizer's step or the data's position away from it. |
| **Replace the inner loop, and call the stock methods for all else** | Chosen. It needs private methods, so `make test-oldest` tests the other end of each range. transformers 5.3 and 5.4 divide by the accumulation twice, and are left out. |

Each worker is a process group of one, so the libraries start, and choose their device as usual. `_trainers/run.py` is the loop that both integrations share.

- **What follows step N runs when step N+1 is offered.** A joiner is a member by then, and all know who has rank 0. That reads the membership, so a loss makes the survivors compute the step again.
- **Callbacks' state rides in the step.** The writer submits what has changed, compressed, as one small tensor that is summed. So the log has it, and a joiner gets it without any further mechanism.
- **`job.evaluate` with one item** is how one worker saves a checkpoint while the others wait, and how another takes over if it is lost.

## A loss that ignores the number of labels
The stock Trainer tells every batch the number of labels in the whole step. A model that takes `**kwargs` is assumed to divide by it, and `LlamaForSequenceClassification` doesn't.

| option | result |
| --- | --- |
| Tell each worker's batches that worker's number, and weight the workers by it | Right for language models. An independent review found that the classifier's gradient then depended on the batches that a worker had: a loss of 1.67 on three workers, and 4.50 in one process. |
| Tell each batch its own number, and weight the batches (e7e02340) | The same on any membership, and needs no message. But it averages what the stock Trainer sums, and weights ended 0.009 apart in a test. |
| **Sum the counts over the members before the forward pass** | Chosen. It equals the stock Trainer for any loss, such as a router's auxiliary one. It costs a round of three integers, as DDP's gather does. |

That treated all ranks' batches as one accumulation. A batch is now told [the counts of an average rank](bugs/7315-mean-loss-is-summed-over-the-ranks.md).

## Time
`benchmarks/trainers/step_time.py` trains one Llama on four workers of one thread, under DDP with Gloo and then on instep, which also saves every step. These are two runs of 2826216c on a quiet machine with 32 cores,
with the three frameworks side by side on ten cores each. Times are means, in ms.

| | DDP | instep | ratio |
| --- | --- | --- | --- |
| Trainer, 0.5 million parameters | 56.3, 55.6 | 49.3, 58.7 | 0.88, 1.06 |
| Lightning | 53.5, 54.5 | 49.6, 54.4 | 0.93, 1.00 |
| Accelerate | 51.9, 50.5 | 47.5, 46.7 | 0.92, 0.93 |
| Trainer, 21 million | 2,397, 2,124 | 2,010, 2,126 | 0.84, 1.00 |
| Lightning | 2,244, 2,005 | 1,952, 2,081 | 0.87, 1.04 |
| Accelerate | 2,279, 2,096 | 1,957, 2,092 | 0.86, 1.00 |

The aim was 1.05 at most, and one of the twelve missed it. The two runs differ by more than that margin, so they show only that the two are about level. [Three later runs](runs/figures-pytorch.md) agree.

A profile of the main thread found one cost that was the integration's own. Lightning's `log` moves its metric to the device in every call, and we called it again for each metric's sum: 4.6 of 71 ms, under the profiler.
Known metrics are now updated directly, which the table includes. That change was not timed by itself. The rest is the adapter's check of the optimizer and the scheduler.

## A real model
The examples fine-tuned distilgpt2 on two workers for 30 steps. Under the Trainer the held-out loss fell to 3.70, and `instep export --weights` gave `from_pretrained` the same bits as `save_model`.
Lightning's export [at first did not load](bugs/lightning-export-has-the-modules-names.md). Its [metrics](bugs/lightning-metrics-of-one-worker.md) and [counts of batches](bugs/lightning-counts-all-workers-batches.md) were mended later too.

## Forks
An independent review forked a job with a range of samples that cut a batch. Every later step then had pieces of batches, each weighted as a whole one. Such a range is now refused.
Lightning scales an epoch's short last step, and that now follows the data's position and not the step's number, since a fork separates the two.
