# The PyTorch adapter

Status: current.

All numbers: PyTorch 2.16 on one shared 32-core Xeon with AVX-512, CPU only.

What the adapter saves, and what it refuses, is in [torch-closed-state.md](torch-closed-state.md). See also [changed settings](changed-settings.md) and [jobs of format 4](torch-format-4.md).

## What makes an optimizer round differently
Replay needs the same bits on every worker. We expected AdamW to differ between AVX2 and AVX-512, and
`ATEN_CPU_CAPABILITY=avx2` to be the cure. We hashed the weights after five steps, on 131 tensors of 1 to 100,031
elements and one thread. Equal letters in a column are equal bits.

| setting | AdamW f32 | AdamW bf16 | fused AdamW f32 |
| --- | --- | --- | --- |
| none (AVX-512) | a | a | a |
| `ATEN_CPU_CAPABILITY=avx2` | a | a | a |
| `ATEN_CPU_CAPABILITY=default` | b | b | b |
| `MKL_ENABLE_INSTRUCTIONS=AVX2` | c | a | a |
| `MKL_CBWR=COMPATIBLE` | d | a | a |
| the last two together | d | a | a |

So the guess was wrong: that variable changes nothing here. The difference is MKL's (we suppose its square root), and
`MKL_CBWR=COMPATIBLE` removes it among Intel's processors, though [not between those and AMD's](rounding.md). Our first plan, to compare `get_cpu_capability()`, would have passed a joiner that
differs and turned away one that doesn't. Instead the state carries a digest of three real AdamW steps by the first
worker, and a joiner compares its own when it loads. Leaving it to the runtime's hashes alone would let in a worker that
had nothing to replay, only to remove it for drifting, again and again.

The second surprise was threads. On one tensor of 1,000,003 elements, 1 and 3 threads gave different bits in f32 for SGD and
AdamW with clipping, and for Adafactor even without; bf16 was alike. A fleet with two sizes of machine would have met
that at once. Refusing such joiners would be useless, and one thread for all would be slow on a large model. So the first
worker's thread count is state, and `apply` switches to it. Two switches and two small sums took 0.2 ms.

Two more were closed by reading `Optimizer.load_state_dict`: it casts state to the parameter's type, and keeps the strides
of what it is given, while a snapshot is always contiguous. The adapter first rebuilt the loaded tensors. It now saves an optimizer by its attributes, and never calls that method.

## When a hook may submit
A submission can't be taken back, and a hook can't tell that it is the last.

| option | verdict |
| --- | --- |
| submit everything in `commit` | always right, and no overlap; kept as `overlap=False` |
| a `no_sync` context | reentrant checkpointing fires twice inside one backward, and forgetting it is an error |
| send corrections under second names | all must agree on whether there are any, which takes a wait, which forbids carrying |
| predict the count, and void the attempt when wrong | chosen |

The worker voids the attempt with `step.abort()`. At first it submitted one name twice and swallowed the error, which
[mismatch.md](mismatch.md) made impossible. The first rule was "the most firings ever seen". With a layer that only some micro-batches use, it failed
in the first run of our test model, and would fail once for each worker and each such layer. Now any variation at all
sends a parameter to `commit` for good. That model still submits 6 of its 8 live gradients during backward.
A model of experts should use `overlap=False`.

## Unused parameters and buffers
Which gradients exist is known only after the average, and asking first would tie the step. So everyone submits
everything, zeros included, plus a vector of flags under `max` that `apply` reads. Buffers work the same way, with a flag for
"changed", so that a constant is never replaced by a rounded mean of itself. The state holds shadows of the buffers,
because the runtime hashes the state in the background while the next forward pass writes to the real ones.

## Frozen parameters
`apply` reads the flags in the update and never `requires_grad`, so replicas could not drift over it. But a layer that
`on_apply` thawed was frozen again on a worker that loaded a later snapshot: a mismatch for a joiner, and after a restart
of everyone, silently another training. Replicating the flags themselves would overrule a script that is started again with
other layers frozen, and would hash what a loop toggles within a step. So the state holds only the changes since `join`.

At first those were only the changes by `on_apply`. Changes in a step and between two loops followed, with dates and a history by which a resumed process guessed which loop a line was meant for.
Each guess [made another program wrong](bugs/thaw-between-loops-is-undone.md). Now every attempt begins with the job's flags, and a change whose step can't be known is refused.

## Changes outside the step
The first check read the version counters of the optimizer's own parameters. A second optimizer in the loop changed
others, so it was not seen. Reading every parameter's counter seemed enough, until we tried: a fused AdamW leaves the counter
at zero, and so does any optimizer that writes through `.data`, as hand-written ones often do.

| check, for 400 parameters of 210 MB, on one thread | time | misses |
| --- | --- | --- |
| version counters alone | 0.02 ms | fused kernels, `.data`, NumPy, a replaced parameter |
| copy everything after `apply`, and compare | 155 ms, and twice the memory | nothing |
| counters, addresses, 16 elements of each parameter, and a moving window (chosen) | 1.6 ms after `apply`, 1.2 ms a check | one write to a few elements through `.data` |

AdamW's own step on that model takes 323 ms. The check runs before the commit and again when the loop goes on, because a
change after the last commit would otherwise be saved in the last snapshot.

## Habits from plain PyTorch
An independent review wrote loops as people do, and found three that raised no error. A GAN's discriminator never trained. And
two jobs committed steps that no replay could reproduce: one had left `scheduler.step()` in the loop, and one had `advance` inside
`torch.autocast`. All members did the same, so their hashes agreed. We took each as a sample of a class, and looked for the rest.

**What `apply` depends on.** Besides autocast, we found inference mode, the default type, the precision of matrix products and the
random number generators.

| option | verdict |
| --- | --- |
| Run `apply` on a thread of its own, which starts with no context | Set aside, on reasoning. It covers only what is local to a thread, loses the current device, and starts a second pool of OpenMP threads |
| Raise an error if the loop is inside a context | Set aside: `advance` inside `autocast` is reasonable, and can simply work |
| Leave each context, and make each setting the job's (chosen) | A new kind of context needs a new line. The contexts are left in the plain API too, since its state may be PyTorch's |

The seed of a step's random numbers includes the first worker's own seed. With the step's number alone, every run of an optimizer
that adds noise would have added the same noise.

**Which gradients are sent.** A gradient was sent if its parameter had `requires_grad` at `advance`. Sending every gradient that
exists mends the GAN, but not its last step: a worker with no samples has no gradient and still has the discriminator frozen, so it
got a `MismatchError`.

| option | verdict |
| --- | --- |
| Always send every parameter of the optimizer | A frozen backbone would cost its whole size in every step |
| Each worker goes on sending what it has ever sent | A joiner doesn't know what the others have sent, if the two halves are trained in turn |
| The state has the last step in which each parameter had a gradient, and all send those of the last 100 steps (chosen) | A parameter that is frozen for good costs its zeros for 100 more steps |

**The guard** now covers every part of the state. An average of the weights that is given as `extra_state` and updated in the loop
had the same effect as the scheduler, and so had `scaler.unscale_`. A check takes 1.8 ms on the model above, and 7.5 ms with such an average.
Merely reading `optimizer.state[parameter]` adds an entry to it, so empty entries are left out of the saved state.

**Edits through `.data`.** `p.grad.data.clamp_()` is in many tutorials. It was applied in a worker's first step, and was ignored from
then on, because the gradient had already been sent. The guide listed that as a limit. Now a checksum is compared.

| check, for 400 gradients of 210 MB, on one thread of a busy machine | time | misses |
| --- | --- | --- |
| a copy, compared at `advance` | 121 ms, and the memory | nothing |
| a wrapping sum of the bits | not timed | by arithmetic: a change of sign or a doubling, if the length is a multiple of 512 |
| the norm and the sum (chosen) | 48 ms at the hook, and 48 ms at `advance` | an edit that changes neither in 32-bit arithmetic, such as a new sign for a gradient whose sum is zero |

AdamW's step took 309 ms in that run. `overlap=False` needs no checksum.

**Borrowed weights.** A loop may copy averaged weights into the model, evaluate, and copy the real ones back. The hash of each step's
result was taken in the background, so at the top of a step it could be of the borrowed weights. Members then seemed to drift, and a lone
member saved a hash that no replay could match. Proving snapshots doesn't help with that. The adapter now declares `borrows_state`, and its
hashes are taken before the step is offered. That adds one pass over a member's share to each step, at about 8 GB/s: by arithmetic 15 ms
for 15.8 GB among 512 workers, and for a lone worker a quarter of AdamW's own step. The plain API keeps the background hash unless asked, since
there the pass may be as long as the whole step.

## The loader
A `DataLoader` can't un-order a batch. Restarting it at each resize forks its processes again, so the sampler instead
remembers what it ordered, and drains the batches that turn out wrong.

## How close to one process
The example's 600 steps, through a kill, two joins, a pause and a `kill -9` of everything, took the loss from 5.461 to
1.363 and never differed from one plain process by more than 4.2e-5, in either of two runs. Plain PyTorch on one thread and on three
differs from itself by 5.5e-5. The tests compare each step from the job's own previous state instead, so that rounding can't
pile up and the bound can be tight (1e-7 of the step's change, in f64).

On `05eda2c`, one run differed by 1.2e-4. To see whether that is rounding, the same run was made once in float64. That takes
`model.double()`, a float64 zero for the loss of a worker without samples, and replacements for the norm and the loss of `transformers`, which
both cast to float32. With the same faults, the largest difference was 4.0e-15.

## Whether the tests can fail
We broke the adapter in seven ways. An unweighted mean, zeros for unused parameters, no redo and an unchecked prefetch were
caught. No thread switch, contiguous moments and no shadows were not: the small models happened to round alike, and
the background hash never met a changed buffer. Each of the three now has a direct assertion. The first version
of the run also let its joiner replay from step 0, so no worker ever loaded Adam's moments; a second joiner now waits for a snapshot.
