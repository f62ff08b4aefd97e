# An independent review of the user's loop and the end of a job

A reader who wrote none of it read the Python package, the worker, the host's care of its workers, the leader's winding down and
`instep recover`. Loops were then written as people write them, and compared with plain PyTorch on real processes. None of the
findings needed a fault, except that one needs a worker to join.

## Assumptions that did not hold
| assumption, and where | what broke it | result | now |
| --- | --- | --- | --- |
| Loading an optimizer leaves the program's references to it valid (`torch/_training.py`). Every worker loads when it joins, which a fresh plain run never does. | A kept `param_groups[0]`, a tensor `lr`, or a wrapper that shares its base's groups | The rate never changed. A wrong model, in silence | The load refills the same objects |
| Buffers change only inside a step (`torch/_buffers.py`) | `model.temperature *= 0.5` after `advance` | The next step undid it. A wrong model, in silence | `UsageError`, unless steps also change that buffer |
| The buffers are those that there were at `join` | `register_buffer("centre", None)`, set in the first forward pass | No error. By reading, no replay gives the hashes | `UsageError` |
| An optimizer's parameters are fixed (`torch/_training.py`) | `add_param_group` in `on_apply`, where the guard's own hint sends it | The new group was stepped on the worker's own, summed-up gradients. A wrong model, in silence | `UsageError` |
| Members that differ in what is frozen submit different tensors (`torch/_gradients.py`) | `if step.number == 10: freeze()`, and one joiner | The zeros that are sent for 100 steps hid the mismatch, and the frozen layer trained to the end | The joiner gets a `UsageError` before its step is agreed |
| Every gradient is computed before `advance` (`torch/_job.py`) | `backward` after it | "Finished", and untrained, with no warning | An error if nothing was ever trained, and otherwise a warning |
| A GAN freezes its discriminator | The usual DCGAN loop, with its two `step()` calls taken out as the guard advises | By reading, the discriminator is trained on both losses | A warning |
| The loop leaves `step.samples` alone | `step.samples.pop()` for micro-batches | By reading, the worker sent zeros | It is a copy |
| A program joins once (`_job.py`) | A sweep over two rates in one `instep run` | The second model got the first's weights, took no step, and was "finished" | `UsageError` |
| A moved version counter means a change (`torch/_guard.py`) | Averaged weights, swapped in and out by `load_state_dict` inside `aside` or between loops | A sound loop was refused | A checksum decides there |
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
