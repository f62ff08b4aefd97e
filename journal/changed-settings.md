# A program that is started again with other settings

Status: current.

**The problem.** A load replaced the program's learning rate and schedule by the job's, in silence. A restart that asked for 0.001 rose to 0.0099 ([the bug](bugs/changed-settings-are-ignored.md)).

## What is compared
| option | verdict |
| --- | --- |
| The program's values with the job's current ones | A scheduler or `on_apply` changes the rate, so every resume would be refused. |
| Only attributes named like a constructor's arguments | It misses `self.warmup = steps`, and a group's own decay. |
| The program's values with those that the first worker had at `join` (chosen) | A program that loads a checkpoint of its own has current values there. For it, `defaults`, `initial_lr`, the constructor's names and [the groups' entries](bugs/1311-settings-after-a-checkpoint.md) count. |

The numbers in a scheduler's `functools.partial` count too, since every schedule of transformers is one. Those in a lambda's closure don't: the transformer example is run again with more steps, and its new
schedule takes effect, as it always has.

The comparison is made when the worker is offered its first step, and not in `join`. That returns with the newest snapshot, and the log after it may have an adoption.

## Adopting them
| question | options | chosen |
| --- | --- | --- |
| How is the change committed? | A second snapshot of the same step, with another hash, needs new rules in recovery. An [amendment](torch-closed-state.md) needs none. | The amendment. A kill before the next step adopts nothing, and the same command works again. |
| Which rate does the next step have? | The program's is that of step 0. Closed forms exist for only some schedulers, and round differently. | The new schedulers are stepped as often as the job's were. |

The loop must see the new rate at the top of that step, while snapshots and hashes must still have the old state. So the adapter holds the old state's text until the step is applied.

Reductions by a `ReduceLROnPlateau` are lost if the rate or another scheduler is adopted. `amsgrad` and the like are refused: the optimizer would fail in a step that is already in the log.
