# The step on a GPU

Status: current.

**The problem.** On one H200, a lone worker's step of a 1.3B model took 1.58 s where plain PyTorch took 0.34 s, and 13 s with a snapshot. [torch-accelerator.md](torch-accelerator.md) has that design.
A program that only moves the same bytes behind the backward pass, and hashes the state twice, takes 1.05 times plain PyTorch's step of 0.34 s, and 1.23 times one of 0.16 s. If it uploads results only
after the verdict, it takes 1.28 and 1.61 times. So early uploads are needed, and little else may be added.

All ratios here are from `benchmarks/gpu/step_ratio.py` or its first form. It drops the store's large writes, since a lone worker would have to save a whole fleet's log.

## What each change gained
A prototype had a switch for each, and added them in this order. Each figure is the median of six steps of one run, without the log's hash.

| change | the step, s |
| --- | --- |
| before, in another run | 1.58 |
| Snapshots are copied on the device, and drained in the background | 1.34, and no step of 13 s |
| The hash is one Triton kernel, which takes 3.8 ms for 15.8 GB in place of 142 | 1.02 |
| The gradients' shared memory is registered, which gives 55 GB/s in place of 15 | 0.62 |
| Results are uploaded from the registered heap | 0.54 |
| The clip's norm is the test for NaN | 0.51 |
| Results are uploaded as their rounds finish | 0.44 |
| Gradients are not cloned on the device | no gain |

## The decisions
**Previews.** A host tells each member on an accelerator of every finished round. `Handle.wait` could not serve, since it ties the step, and a tied step is computed again after every loss.
The loop sees nothing of a preview: `apply` takes the uploaded tensor if its result lies at the same address, and otherwise uploads it then. That is sound because the agent keeps a previewed round's memory until
the attempt ends or is carried, and the worker drops its uploads at just those moments. A carry also releases the memory, or each abort would hold a step's results. CPU workers get no such message.
The simulator gives two in three workers a device in a third of its runs, and checks every preview against the members' sum.

**Gradients are still cloned.** Without the clone, a write through `.data` that is undone exactly before `advance` would race with the copy, and nothing would show it. The clones are bounded by an event
and not by a blocked thread: the computing stream waits for the oldest copy, and the clone's memory then goes back to it. The loop's thread stays ahead of the device.

**Speed takes only spare memory.** Previews need as much again as the gradients, and a frozen snapshot needs its share of the state. Catching an allocation that fails is not enough, since ours would succeed and
the loop's next one fail. So both are taken only if the loop's peak leaves room, with a tenth of the device besides, and only after two steps, when that peak is known. The peak includes what instep took earlier,
so the rule errs towards taking nothing.

**One way to copy a snapshot.** Native threads read 16 MiB at a time on a stream of their own, and hash and copy it as on a CPU. If the share was cloned on the device, `apply` doesn't wait, and two threads do the
work, to leave the cores to the step. Otherwise they read the state itself, and the step's end waits as it does on a CPU. The earlier way first fetched everything into fresh host memory, which was most of the 13 s.
Those threads need the interpreter lock, and a hook that holds it can come to wait for them by handling a message. So that wait releases the lock. The prototype could deadlock there.

**The hash without a compiler** is the earlier one, in PyTorch's operations. The kernel is tried once on a known block, so a Triton that can't build it, or builds it wrongly, costs only time. Carrying PTX in the
package would need no compiler, but would be generated code that no test here can regenerate for AMD's GPUs.

**Less waiting between two passes.** The second checksums of the gradients are queued before the loop first waits for the device. The guard's samples stay on the device, so nothing waits for the optimizer
before the hash is prepared, and the large hash is prepared first.

[pinned-memory.md](pinned-memory.md) says which memory may be registered.

## How it is tested without a GPU
The simulated device of `tests/fake_accelerator.py` has a vector clock for each stream. It refuses a read or a write that is not ordered after another stream's, and memory that is freed while another stream may
use it. It also counts bytes that are not pinned, waits and allocated memory. Triton's interpreter runs the kernel.

Each of five planted mistakes fails a test: leaving out the copying stream's wait, the wait before a clone is freed, the wait for a preview, `record_stream`, or the forgetting of an aborted attempt's previews.

## On a real GPU
Every check of results passed at the first try on an H200, in a virtual machine of 16 cores whose bus carried 55 GB/s each way. The aims are 1.10 times a step of 0.34 s, and 1.5 times one of 0.16 s. `step_ratio.py --profile` prints a step's timeline.

| run of 5bb1e376, with `--profile` | mean | median | slowest | the backward pass, ms | the rest until the next forward pass, ms |
| --- | --- | --- | --- | --- | --- |
| plain PyTorch, 0.34 s | | | | 218 | 15.5 |
| the machine's first | 2.11 | 1.62 | 6.9 | 325 | 121 |
| the same job at 0.16 s | 3.95 | 3.36 | 20.5 | 379 for 101 | 113 |
| three minutes later, at 0.34 s | 1.26 | 1.18 | 1.8 | 235 | 64 |

The two runs had the same code. In the first, even plain Python took twice as long, such as 2.3 ms for `Guard.check` in place of 1.0, and its slowest steps were those in which the heap grew. That machine gets each page from its hypervisor at the first touch, which is the likely cause, and is not proved.
In the second, calm steps took 388 to 398 ms, and those beside a snapshot's drain up to 616.

## The host's side, without a GPU
These are from 9dd0c590, on two cores of a busy machine, so only their proportions count.

**The slow steps are those in which the heap grows.** A lone worker handed over 0.54 GB of filled buffers in each of 60 steps, with the log's writes dropped, in three runs.
The heap grew by a step's worth in 8 of the 180 steps, and those took 0.90 to 2.16 s. No other step took over 0.34 s, and the runs' late medians were 0.21 to 0.22 s.
The heap grows whenever more steps wait to be saved than ever before, which was as late as step 37. It keeps up to nine steps' worth, so a job pays this at most nine times. One such step can still add a tenth to the mean of a benchmark's 40.
To touch all those pages in advance would take 47 GB at the real size, where these runs needed only two or three steps' worth, so that was not tried.

**Saving costs the agent as much as summing.** In calm steps the lanes took 0.21 to 0.24 core-seconds for each GB, and the other threads 0.19 to 0.24. Those copy and hash the log even when its writes are dropped.
So a lone worker's benchmark charges one host with a whole fleet's saving, and the lanes are not the only threads that compete with the loop.

**The adapter's Python is a small part.** With the model's 388 tensors at a width of 32 on a CPU, the loop's thread spent 1.6 ms on ending a step, 1.8 on `Guard.remember` and 1.4 on `state_dict`, by the median of 118 steps.
The search for unsaved averages adds 8 to 24 ms to each of the first 16 steps, and 12 to 18 ms to every 32nd. That is 0.6 ms a step.

## What is left

**Between two passes** the prototype had 76 ms, and plain PyTorch has 16. By arithmetic from its profile, these remain.

| part | ms | what could remove it |
| --- | --- | --- |
| the clip and the optimizer | 16 | |
| the tied embedding of 412 MB, which is ready last: to the host, through the agent, and back | 7.5, about 12, 7.5 | Previews of a round's finished shards would hide the last part. The worker would need the round's table, which is written last. In a fleet the network takes far longer than that. |
| the whole hash after `apply` | 4 | Nothing but a weaker rule. The second hash runs while the agent sums. |
| Python, from that hash to the next forward pass | about 4 | |

With 6 ms for the clones and checksums in the backward pass, that predicts 1.12 and not 1.10.

**Short steps.** With four sequences, the prototype's loop took 315 ms to launch a backward pass that the device computes in 100. So the device waited for the hooks, and not for the bus or the results.
No hook waits for the agent. But the agent needed all 16 cores for 0.19 s to copy a lone worker's 5.26 GB into results, and three of the worker's threads competed with it and for the interpreter lock.
There is now one such thread besides the hooks', which sleeps on its events and leaves previews to the hooks while they run. That explanation is not proved: on a CPU, a second Python thread and busy cores
made 5,800 small operations take only 15 ms in place of 6. In any case the agent's 0.19 s is a floor for a lone worker's backward pass. The next thing to try is a lower priority for the lanes.

## Variants that have not run on a GPU
No GPU could be had after 5bb1e376, so no default has changed for speed, and the aims are still missed. `benchmarks/gpu/variants.py`, in commit 94adff8c, takes these in turns within one job.
It tells calm steps from those with a snapshot's drain or a growing heap, and prints how long each kind of thread waited for a core. It has been tried only on a CPU, at a tiny size.

| variant | what it would show | what speaks against it as a default |
| --- | --- | --- |
| `idle`, `nice`: a lower priority for the lanes, the saving and the drain | whether they starve the loop's threads | Data loaders would then starve the all-reduce. |
| `saving`: the same, but not for the lanes | whether saving alone does | More steps would wait to be saved, and the heap would grow. |
| `slice`: short time slices for the worker's threads, as in a group | whether prompt waking is enough | It needs Linux 6.12. |
| `apart`, `eight`: three cores for the worker, or eight for the lanes | whether fewer lanes cost less than they free | It depends on the machine. |
| `pause`: no drain while gradients are on their way | what the drain takes from the bus and the cores | Snapshots take longer. |
| `lean`: buckets of 96 MiB | what events and the interpreter lock cost | The first results come later. |
| `nosum`: no checksums of gradients | the most that a fused checksum could gain | It drops a check, so it is only for measuring. |

## Known risks
- A program that captures a CUDA graph in the middle of training, in the default global mode, fails if a snapshot is being drained just then. A data loader's pinning thread has the same effect.
- `torch.cuda.set_per_process_memory_fraction` is not counted against spare memory.
