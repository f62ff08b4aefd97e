# An independent review of the user's loop and the end of a job

Status: record.

A reader who wrote none of it read the Python package, the worker, the host's care of its workers, the leader's winding down and
`instep recover`. Loops were then written as people write them, and compared with plain PyTorch on real processes. None of the
findings needed a fault, except that one needs a worker to join.

## Assumptions that did not hold
| assumption, and where | what broke it | result | now |
| --- | --- | --- | --- |
| Loading an optimizer leaves the program's references to it valid (`torch/_update/replica.py`). Every worker loads when it joins, which a fresh plain run never does. | A kept `param_groups[0]`, a tensor `lr`, or a wrapper that shares its base's groups | The rate never changed. A wrong model, in silence | The load refills the same objects |
| Buffers change only inside a step (`torch/_state/buffers.py`) | `model.temperature *= 0.5` after `advance` | The next step undid it. A wrong model, in silence | `UsageError`, unless steps also change that buffer |
| The buffers are those that there were at `join` | `register_buffer("centre", None)`, set in the first forward pass | No error. By reading, no replay gives the hashes | `UsageError` |
| An optimizer's parameters are fixed (`torch/_update/replica.py`) | `add_param_group` in `on_apply`, where the guard's own hint sends it | The new group was stepped on the worker's own, summed-up gradients. A wrong model, in silence | `UsageError` |
| Members that differ in what is frozen submit different tensors (`torch/_gradients/checks.py`) | `if step.number == 10: freeze()`, and one joiner | The zeros that are sent for 100 steps hid the mismatch, and the frozen layer trained to the end | The joiner gets a `UsageError` before its step is agreed |
| Every gradient is computed before `advance` (`torch/_job.py`) | `backward` after it | "Finished", and untrained, with no warning | An error if nothing was ever trained, and otherwise a warning |
| A GAN freezes its discriminator | The usual DCGAN loop, with its two `step()` calls taken out as the guard advises | By reading, the discriminator is trained on both losses | A warning |
| The loop leaves `step.samples` alone | `step.samples.pop()` for micro-batches | By reading, the worker sent zeros | It is a copy |
| A program joins once (`_job.py`) | A sweep over two rates in one `instep run` | The second model got the first's weights, took no step, and was "finished" | `UsageError` |
| A moved version counter means a change (`torch/_checks/guard.py`) | Averaged weights, swapped in and out by `load_state_dict` inside `aside` or between loops | A sound loop was refused | A checksum decides there |
| `apply` runs to its end | `sys.exit(0)` inside it, as from a handler of SIGTERM | The loop was blamed for a change, and the worker failed | It exits with 0 |
| The optimizer takes dense gradients | `SparseAdam` | An error only once a step was logged | Refused at `join`, as is L-BFGS |
| The workers that reach the loop's end are members (`coordinator/leader.rs`) | An evaluation in `aside` after the last step | The job was never recorded as finished, and `status` waited for workers | They finish it ([end-of-a-loop.md](end-of-a-loop.md)) |
| A log that can't be replayed gives wrong hashes (`host/state_checks.rs`) | An `apply` that raises an error on one logged update | Every worker died, and `instep recover` offered that very step | It offers the step before |
| A host that holds the log is applying it (`host/supply.rs`) | A worker that starts slowly | It loaded a snapshot that had been replaced, and replayed from there. Four tests of the adapter failed | The host lets that snapshot go |

## What held
- Eight schedulers, a rate that is a NumPy number, nine more optimizers, fused AdamW and a tensor rate under a scheduler: six steps of each gave
  the bits of plain PyTorch.
- One loop for each epoch, with `instep stop` inside a loop and between two; with SIGTERM between two, under the program's own handler; with an
  evaluation on one host only; and with `aside` under `--min-workers`. Every outcome and state was right.
- A drift in the last step, while that worker was aside, while the others were aside or evaluating, while another's `apply` took 4 s, and with
  only two members. Every worker finished with the same state.
- A dry run of `instep recover` between two loops lost nothing, and disturbed nothing.

The bound of `instep recover` by its dry run, and the advice of `status` while bytes move, were only read. No hole was found beyond those in
[open-findings.md](open-findings.md). The rules for `timeout`, for mismatches and for workers that keep giving a step up were only read too.

## Choices
**A buffer that changes between steps.** An error for every such change would refuse the DCGAN tutorial, which samples from its generator in training
mode. Carrying the change into the next step would lose it on a refusal, and a joiner would pull the average back. So the change is dropped if
the buffer is a norm layer's or a step has changed it, and is an error otherwise.

**Freezing once.** Finding it in `apply` would cost the step. Having every frozen worker wait for the others' flags would tie every step of a GAN.
Only a worker that has missed steps can differ, so only it waits, once, and only in a job that has lately frozen something.

**A second `join`.** Refusing every one would refuse a program that joins once for each epoch. So it is refused only after a loop that has finished or ended by `break`, and with other objects.

**An `apply` that raises.** One failure may be Ctrl-C, and must not make `status` name `instep recover`. Two on one host, at the same step, count.

## A second review of the adapter
Another reader took the adapter's open findings, and then ordinary habits. The measure was the same loop in plain PyTorch or DDP, also on a joiner and
after a restart. The first two choices above were replaced, and the adapter no longer has any warning: each stood for a model that differed.

| habit | what happened | now |
| --- | --- | --- |
| A `GradScaler` that `join` was not given | Gradients 65,536 times too large | `UsageError` |
| `clip_grad_norm_` in the loop | Each worker's part was clipped, where DDP clips the average. Only the guide said so | `UsageError`, or `local_edits=True` |
| Lookahead, whose `load_state_dict` loads only the inner optimizer | A restart failed with a `KeyError`. By reading, a snapshot lacked the slow weights, and a scheduler changed groups that nothing read | Works |
| A hand-written optimizer with `self.count += 1` | A snapshot lacked the counter, and the job could not go on after a kill | Works |
| Freezing or thawing once in the loop | Lost on a restart, in silence | Works, and is an error between two steps |
| Freezing after `join`, and thawing in `on_apply` | The callback was shown the layer as thawed already, so it stayed frozen | Works |
| A forward pass in training mode between steps, or in `on_commit` | Its statistics were dropped | `UsageError`, or `job.evaluation()` |
| A GAN that doesn't freeze; a late `backward`; going on without `advance` | Warnings | `UsageError` |
| A GAN that clears every gradient before each loss, as StarGAN does | The discriminator's own gradient was dropped, in silence | `UsageError`, or `shared_losses=True` |
| A module that keeps its input as a buffer | Resetting the buffer overwrote the data set | Works |
| An integer buffer that goes down, and a worker with no samples | That worker's old value won the maximum | Works |
| A rate that is a `numpy.float32`, set in the loop | The guard didn't see it | `UsageError` |
| A buffer that changes its shape; a `step` that needs arguments; a scaler with f16 parameters | By reading, an error only in `apply`, with the step in the log | `UsageError` before that |

These held, bit for bit, through a restart from a snapshot, a replay and a join: accumulation, checkpointing, tied weights, BatchNorm, `zero_grad` at the
top of the step, `torch.compile` (with `aot_eager`), averaged weights, `ReduceLROnPlateau` in `on_apply`, and freezing between epochs.

**Freezing once.** No worker can tell "once" from "in every step", since setting a flag again leaves no trace.

| option | verdict |
| --- | --- |
| A joiner compares its flags with the members' (the earlier rule) | After a restart of all there is nobody to compare with. It also tied a step |
| Reset the flags in each step, like the buffers | A freeze would last one step, in silence |
| Save the flags that each step began with | Wrong for the one step after each change, which is where a planned stop is likely to be |
| Submit each step's changes, and keep them in the state (chosen) | It costs no further tensor and no wait. A change after `advance` is in no step, so it must be an error |

That error also refuses a GAN that thaws after `advance` in every step, which used to be right. One could learn which flags a loop puts back, but a restart
just after the first such step would still have to guess. Moving that line above `advance` changes nothing else, so we took the error.
A line between two loops is run by a joiner too, but late, after it has loaded later changes. So each change carries its step, and the later one in the program wins.

**Buffers between steps.** Carrying statistics into the next step would match plain PyTorch for one worker, but a joiner would dilute the reset of a codebook.
An error with `job.evaluation()` as the way out also removed the rule that learnt which buffers are statistics.

**Clipping in the loop.** Only edits that are not linear differ from DDP, but an edit's kind can't be seen. Wrapping PyTorch's clipping functions would miss
hand-written ones. Raising only with several members would let a program pass on a laptop and fail on the fleet. So every edit but clearing is an error.

**Wrappers.** Finding state that `state_dict` omits by a trial step would need a copy of the optimizer, and finding it in `apply` would cost the step. Saving the
attributes needs neither. A wrapper's own `state_dict` is not used, since some omit the slow weights and some key them by `id()`.

## A third review: correct loops that were refused
A reader who wrote none of it tried the second review's errors on correct loops. Each was run on real processes beside plain PyTorch, with two refused steps.
The same loop without the habit was the control (`tests/test_torch_sound_loops.py`). Several of the errors came only in the middle of a job, and again after each restart.

| habit | what happened | now |
| --- | --- | --- |
| Freezing or thawing once after `backward`, and that step is refused | The second attempt began with the new flag, and had other gradients. **A wrong model, in silence** | The change is put off until the end of the second attempt |
| Clipping through `.data`, when the gradient waits for `advance` | Each worker's own was clipped. **A wrong model, in silence** | `UsageError` |
| A wrapper with a scheduler of its own, or a dict keyed by `id(parameter)` | The job failed. By reading, the scheduler was not saved | Works |
| Sampling in training mode between steps, as in the DCGAN tutorial; `update_bn` between loops | `UsageError` | The next step begins with those statistics |
| `clip_grad_norm_(parameters, inf)`, to log the norm | `UsageError` | Works |
| Dividing accumulated gradients by the number of micro-batches | `UsageError` | Works |
| `except: continue` after a `backward` | `UsageError` | The step is tried again |
| An evaluation that needs gradients, such as an adversarial one | `UsageError` | Works after `model.eval()` |
| A head with its own optimizer that only some steps train | It was taken for a GAN | Works |

With these fixes, one job gave the bits of plain PyTorch on two workers, also after a restart. It had a Llama with dynamic rotary caches, checkpointing, autocast,
a `GradScaler`, a GAN that trains its generator first, evaluation in inference mode, and other weights loaded after the loop.
The host's requests to compare a state, and the rule for borrowed states, were only read. No hole was found.

**Statistics between steps.** The second review feared that a joiner would dilute a change. That matters for a codebook or a temperature, which stay errors.
The statistics of normalisation are estimates that depend on the membership anyway. Dropping the change was the other option, but it differs from plain PyTorch even for one worker.

**Edits are judged by their values.** If clipping changes no worker's gradient, it would not have changed their average either, since a norm is convex. So the
step is exact. The price is that clipping which bites late is refused late. Wrapping PyTorch's private clipping function would have been early, but would miss hand-written ones.

**Thawing after `advance` stays an error.** A worker that begins just after the first such step can't know whether the line exists. Refusing that step once, to watch
what the loop does next, fails for `if step.advance():`. The error comes in the first such step.

**The cost.** The loop's thread took this many milliseconds of CPU for a step of 400 tiny tensors, with `on_commit`. They are medians of 40 steps on a busy machine, so differences of a tenth are noise.

| model | before the second review | after it | now |
| --- | --- | --- | --- |
| one optimizer | 41 | 38 | 42 |
| two optimizers, and 300 buffers | 59 | 74 | 68 |
| two optimizers, four micro-batches | 62 | 71 | 61 |
| four micro-batches, `overlap=False` | 51 | 55 | 58 |

Looking each buffer up with `get_buffer` was a quarter of the adapter's time in the second row's profile, so the adapter now walks the path itself. The last row now pays for checksums.
