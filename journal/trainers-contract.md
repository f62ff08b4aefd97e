# A small contract for the trainers, in place of imitated ranks

Status: current.

## The problem
The Trainer and Lightning assume a fixed group of ranks. [Their integrations](trainers.md) imitated that group one habit at a time, and grew from 1,730 lines to 4,779.
Each independent review still found programs that got a wrong answer in silence, and many came from an earlier fix. The README listed 22 such entries, with three causes.

| cause | example |
| --- | --- |
| `reduce`, `all_gather` and `world_size` pretended to be DDP's. | `world_size` was 1 before a sum and 2 after it ([4224](bugs/4224-sum-of-shares-is-no-mean.md)). |
| Hooks ran before the job had said who writes. | Each new process ran the sanity check with the first weights, and a callback saved those as the best ([4144](bugs/4144-sanity-check-has-no-rank-zero.md)). |
| A step's only batch was split if its loss looked like a mean. | Mixup, unmasked padding and a logged count all passed for means ([3902](bugs/3902-split-batch-is-padded-otherwise.md), [3914](bugs/3914-split-batch-halves-a-logged-count.md)). |

## Why not real ranks
The obvious cure is to stop pretending. A prototype gave Lightning a `torch.distributed` backend on the job's collectives, with true ranks and DDP's own code above it. A killed worker was replaced, so the number of ranks never changed.
One script with one habit at a time then ran under each design, on two workers unless the row says otherwise. An epoch has 48 samples. Wrong answers are bold.

| the script | DDP, no fault | 594fb2cb | real ranks | the contract |
| --- | --- | --- | --- | --- |
| adds up `1 / world_size` | 1 | **2**, and then fails | 1 | refused |
| adds up each rank's count of an epoch, through a kill | 48 | **40** | **40** | refused |
| logs that count with `self.log`, through a kill | 48 | 48 | not run | 48 |
| adds up ones after each of a step's three backward passes | 3 | **1 and 2** | **2**, and then fails | refused |
| broadcasts a choice at an epoch's start, through a kill | the choice | **`None`** on some | fails | refused |
| broadcasts a score in the sanity check | the score | **`None`** on some | fails | the score |
| moves an average in `on_train_batch_end`, on one worker | 0.9148 | **0.9988** | **0.9988** | refused |
| moves it in `on_apply`, on one worker, through a kill | 0.9148 | has none | has none | 0.9148 |

Real ranks mend only what depends on `world_size`. The rest fails for two reasons that no backend can change. A rank's Python variables die with its process, so the replacement's count starts at zero. And a joiner calls its first hooks when the others are long past theirs.
Virtual ranks, with a copy of the trainer for each, would mend the fourth row. They would still lose the count in the second, so they were not built.

## The contract
[The manual](../docs/trainers.md) has its details.

1. **A value from training crosses workers only in a step.** The step is the one thing that is saved and replayed. `world_size` is 1, and one table answers every call of a collective.
2. **Before the job, a process is alone.** The sanity check moved into the job, where there is a writer.
3. **Workers get whole batches.** Nothing reads the loss's graph any more. The price is idle workers under the default `global_batch`, and they say so.

A refusal in a job is raised as a mistake of the program. As a plain error it ended only the workers that had a batch, and an idle one waited for `--min-workers` for ever.

## Three holes that the first version left
### A count from training, added up in a validation's hook
The first version let `reduce` return its argument in an evaluation, where each worker has all of the data. But a hook of the validation may add up a count from training, and got one worker's 24 for 48.

| option | verdict |
| --- | --- |
| Compare the workers' values, and refuse if they differ. | Both have 24. A validation on a GPU may also differ in its last bits. Not built. |
| Allow the call only in the hooks where validations usually sum up. | That guesses what the number counts. Not built. |
| **Refuse `reduce` in any process that has joined a job.** | Chosen. Where it was right it did nothing, so the upgrade is to delete it. |

A sum with `sync_dist` in an evaluation's first and last hooks is the same call by another name, and is refused too. `all_gather` can't simply be deleted, since it may change a shape. So it stays, once `gather_dim=` has said that its values are the evaluation's own.

### An average that a batch moves
A worker with two ranks' batches called `on_train_batch_start` twice in a step, so a teacher moved twice as fast on one worker as on two.

| option | verdict |
| --- | --- |
| Refuse a changed buffer in that hook, as in `on_train_batch_end`. | It would refuse a hook that only sets a buffer from the step's number. And the obvious way round it, moving the line into `training_step`, has the same bug. Not built. |
| Refuse a buffer that a worker's second batch changes again. | With one batch for each worker nothing shows, so the refusal would come at a resize. Not built. |
| **Begin each batch with the step's buffers, and combine the results as the job combines the workers'.** | Chosen. It covers every hook, the forward pass and the Trainer, and gives DDP's answer on any number of workers. The script above with its average in that hook ends with 0.9583 under DDP, on one worker and on two. |

An accumulation's batches follow each other under the stock trainers, which they can't do on several workers. So there a changed buffer is refused. BatchNorm's statistics are exempt, since training doesn't read them, and refusing them would refuse most vision models.
A worker with several batches now compares its buffers after each, and copies those that changed. That cost was not measured. A model without persistent buffers, such as a Llama, pays nothing.

### A callback that asks for its rank, and keeps state
A Trainer's reporter opens its output in `on_train_begin`, on rank 0 alone, so a new writer must call that hook again. The call also resets whatever else the hook sets up.
[Putting attributes back](bugs/3913-new-writer-begins-its-callbacks-again.md) had been tried, and restored callbacks by half.

| option | verdict |
| --- | --- |
| Never repeat the hook. | The new writer has no TensorBoard and no progress bar. |
| Refuse every callback that asks for its rank there, unless it is an `ExportableState`. | Simple, but most such callbacks only open a file. Not built. |
| **Repeat it for those that asked, and refuse one whose unexported attributes change later.** | Chosen. It is checked on every worker, so a first run on one worker shows it. `local=` names what may begin again. |

The first version noted a comparison of the rank, and so missed a hook that only stores it. A read counts now. The repeated hook also sees the attributes as they were before its first call, since the stock integrations note on any rank that they are set up.

## Two more wrong answers
The test of a new writer showed that a joiner's `on_train_begin` froze a layer again, which the job had long thawed, and the next step spread that to all. A buffer that `on_train_start` sets was overwritten likewise.
Both are the job's state, so whatever a later process's first hooks do to them is now undone.

If the writer died just before a program's `broadcast`, another worker's value took its place, and that is usually a placeholder. The survivors now fail, and their next processes repeat the step's end with a writer. It costs a restart in a rare moment.

## How it was checked
- Jobs of 0.2.0 and of 594fb2cb that were splitting their batch were killed in step 11 of 12, under both trainers. All went on to the weights of a new job, with the old batch size and with half of it.
- The two examples, on a tiny model without dropout and with one of two workers killed, ended within 1e-7 of two ranks of DDP.
- The differential test drew 111 cases for the two trainers with seed 325293, and 110 equalled the stock training. In the other, [a worker came after an early stop](bugs/joiner-after-an-early-stop.md) and waited, which is an older bug.

## What an independent review then found
| the script | what happened | the rule now |
| --- | --- | --- |
| broadcasts in `on_validation_end`, and loses a worker in the next step | Each replacement failed with "rank 0 was lost", until no restart was left. A process without a batch wraps its hooks, which changed the call's name. The leader also forgets a value once its writer is lost. | The wrapper is no part of the name, and members offer their broadcasts again to each new membership. |
| moves a buffer in `on_before_zero_grad` | A worker with four ranks' batches moved it by a quarter. | The later batches repeat the first one's move. Calling the hook for each would move an average in a variable four times. |
| keeps a mean of the data in a buffer, under the Trainer | Three batches on two workers gave 0.47 for 0.33. | A worker's weight is its number of batches, as under Lightning. |
| has `validate_first` and `EarlyStopping` | A good baseline stopped it at step 4 of 12. | Monitoring callbacks don't see that validation. |
| moves its average to `on_apply`, in a job that 594fb2cb had saved | The replay ran the new function, and got `StateMismatch`. | Each step says whether it had one. |
| is due to save while `flush` returns `False` | The save was skipped in silence, and the callback kept the missing file as its best. | The save waits. |

For the last, four options were weighed.

| option | verdict |
| --- | --- |
| Save the unconfirmed state. | It may be a drifted one. Not built. |
| Fail, so that the next process repeats the step's end. | A sole survivor may hold the only state. Chosen only for a finished job. |
| Try again at each attempt at the next step. | Built first. It is enough after an early stop, but a real survivor's `flush` stayed `False` even after its replay. |
| **Also keep drafts, and publish them if the next step confirms the state without a load.** | Chosen. |

## What is left
- If the writer is lost between that next step and the renaming of its drafts, the checkpoint is missing, since nothing can confirm a lost worker's draft. The step carries a warning, which the next writer gives. The trainers then [go back to their earlier best](gaps-in-the-checks.md#a-checkpoint-that-is-left-out).
- A variable or a callback's attribute that a batch's hook updates counts one process's batches. Nothing tells it from one that is meant to.
- [3905](bugs/3905-train-mode-from-a-first-hook-is-refused.md) and [4225](bugs/4225-wrapped-training-step-refuses-a-callback.md) are needless refusals with another cause, and are still open.
