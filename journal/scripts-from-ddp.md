# Scripts from DDP

Status: current.

The launcher gives each worker torchrun's variables for a group of one, since Accelerate and the Trainer fail on `LOCAL_RANK` alone. An independent review showed three ways in which that misleads a script, all in silence.
A leftover `all_reduce` counted 4 of a step's 8 samples (5302). Seeding by `RANK` gave two workers the same 50 batches (5303). And a model whose columns were split over two workers had the second's overwritten at `join`.

## The rank
**A program that has asked for its rank must read its samples** (python/instep/_checks/rank.py). If a step ends and no step of this process has read them, it is refused.

| option | why not |
| --- | --- |
| Leave `RANK` unset. | `os.environ.get("RANK", 0)` still gives 0, and so does nanoGPT's branch for a single process. Every script that calls `init_process_group` or makes an `Accelerator` on a GPU would fail. |
| Give each worker another `RANK`. | A group of one can't have rank 3. A restarted worker would still draw its first batches again. |
| Refuse members that send identical gradients three times. | It was the first plan. It misses a fleet whose workers join at different steps, since each is then at another place in the same sequence. It misses dropout with different seeds, and needs a tolerance for a GPU's atomics. It commits three steps first. |
| Compare the members' inputs. | It needs hooks in a forward pass that may be compiled, and equal inputs may have different labels. |
| Refuse every loop that ignores its samples. | A benchmark on a constant batch does so rightly. |

These options were reasoned about, and not built. The chosen rule needs no other worker, so it refuses a job of one worker in step 1, long before the first resize. It costs a program that reads its rank only for its logs, and draws unseeded random batches: that must stop reading it.

`len(step.samples)` is not a use, because a script that is half converted takes its batch size from it. So after the rank has been asked for, and until the first use, `step.samples` is a subclass of `list` that notes every other call.
A rank is asked for through `RANK`, a process group, or Accelerate's `process_index`. PyTorch and the trainers read it whatever the program does, so their reads count only where they choose data by it, as `DistributedSampler` does.

[Every interpreter of a worker is watched from its start](gaps-in-the-checks.md#the-rank), but a shell script is not. Nor does the rule see a program that logs its samples and trains on others. pyarrow reads a list's memory without any call, so a sound program that gives it `step.samples` is refused, and the hint says to copy them.

## Collectives
**While a PyTorch program is in a job, its own collectives that move data are refused** (python/instep/torch/_checks/process_groups.py). A group of one is right where each worker has everything, so they are allowed in an evaluation and in the optimizer's step.

- Refusing them only before `advance` would leave the commonest case, a loss or a count of tokens that is summed for the log after the step.
- Replacing the functions of `torch.distributed` would miss `from torch.distributed import all_reduce`, the functional collectives and compiled code. All of those end in an operator of `c10d`, so the check is a kernel on those operators.
- Accelerate without a process group calls no operator. Its functions all ask for `PartialState`, which is watched too.
- Making them real was tried for [Accelerate's `gather`](bugs/accelerates-gather.md), and made correct programs wrong.
- `DistributedDataParallel`, `torchmetrics`, distributed checkpoints and the trainers call collectives that the program has not written, and behave as they do without a group. They are told apart by the calling module.

A process group of several workers and `SyncBatchNorm` are refused at `join`. Code behind `if world_size > 1` never runs, and is not seen.

## Workers of several processes
If a worker becomes a group of processes, `check_is_one_process` compares with that group's size, and `Collectives.watch` is left out. The rule for the rank holds as it is, since a rank within a group chooses no data either.
