# Trainer, Lightning, Accelerate and JAX

## The problem
Trainer and Accelerate crashed at their start, on `LOCAL_RANK` without `RANK`. Lightning trained a separate copy in each worker. All three assume a fixed group of ranks that run the same code from the first step on,
and keep counters, logs and callbacks outside the model. A worker that catches up by replay has run none of that.

This entry was written after the code, from the code and its tests. Only the options that name a commit or a figure were built.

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

## Time
TIMES
