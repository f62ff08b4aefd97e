# The adapter's hot path

Status: current.

**The problem.** A PyTorch model of 400 small tensors took 2.2 to 2.8 times as long a step as under DDP, and distilgpt2 1.3 to 1.8 times. The aim was 1.0. The main job never showed this, since its stand-in is written in Rust.
A profile had no single cause: reading the state (11%), the guard (8%), checksums, `isfinite`, and making tensors of the results. Each was Python for every tensor, and the state has four tensors for each parameter.

`benchmarks/adapter/ddp.py` has the models that are named below. `instep drill --stand-in torch` puts the adapter into the main job.

## Results
[Later figures and changes](runs/figures-pytorch.md) have a file of their own. One of those does raise a threshold of `malloc`, which was rejected below.

**Two of the aims were missed:** the step is still slower than DDP's, and the main job has 0.83 where 0.92 was wanted.
These are three runs of commit c507b974 on a quiet machine with 32 cores (AMD EPYC). Up to five comparisons with DDP ran side by side there, which widens their spread. The drill ran beside the test of joins.

| what | 759261fb | now | aim |
| --- | --- | --- | --- |
| 400 small tensors, the step over DDP's (the model is `blocks`) | 2.97, 2.92, 2.22 | 1.23, 1.19, 1.11 | 1.0 |
| the same with fused AdamW | | 1.31, 1.59, 1.53 | |
| `llama` | | 1.02, 0.93; one run was cut off by its time limit | |
| `convolutions` | | 1.08, 1.11, 1.02 | |
| `wide` | | 1.12, 1.38, 1.34 | |
| `tiny` | | 1.38; two runs were cut off | |
| `distilgpt2` | 1.3 to 1.8, measured earlier | All three runs were cut off. **Under a load of 70:** 1.44, 1.40, 1.00 | 1.0 |
| goodput of lumenfold-s3.toml, with 24 hosts of one PyTorch worker, for 90 s | | 0.833, 0.819, 0.828 | 0.92 |
| a small Llama's pace with a join every 12 s, over its calm pace | a third, measured earlier | 0.98, 0.98, 0.98 | 0.85 |

The drills broke no promise, and removed or reloaded no healthy worker. Their mean step was 307 ms of compute, 16 of stragglers, 26 of commit and 11 of delivery, and a fault's median stall was 15 to 113 ms.
So the loss is in the calm step, and not in the churn. To reach 0.92, those 53 ms must become about 20. A stand-in's loop spends some 45 ms of CPU outside its compute on a loaded machine:
18 in autograd's engine and the hooks, and the rest in the work that is listed [below](#what-stands-in-the-way-of-10). It was not profiled on the quiet one.

## Each change by itself
These are CPU times of the loop's thread, for two workers, on a machine of 32 cores with a load of 60 to 190. They are larger than on a quiet one, and a difference below 1 ms is near the noise.
A change was switched off in alternate steps of one run where that is possible, and otherwise in a run beside it.

| change | model, and its step | gain |
| --- | --- | --- |
| Tensors are read through DLPack's C interface. With that, hooks, checksums, submissions, the copy of results, the test for NaN and the reading of the state are in Rust. | blocks, 94 ms without it | 42 ms |
| Clipping leaves out its multiplication by one, and PyTorch's Python around it. The bits are the same. | blocks, 52 ms; wide | 1.5 ms; 5.6 ms |
| The model's tables and attributes are compared only if a dict's version has moved. Python 3.13 has no such versions. | blocks | 1.6 ms |
| The names of the state's arrays, and the JSON of its long texts, are kept between two readings. | blocks | from 11.7% of the step to 8.9% |
| The search for averages takes its samples in Rust. | blocks | 0.4 ms |
| It follows all watched tensors in a few array operations. | the drill's stand-in, whose arrays of a parameter's shape change in every step | from 7.2 ms to 1.8 |
| Buffers are compared in Rust. | convolutions, 119 ms | 4.1 ms |
| Buffers are copied by `_foreach_copy_`. | 150 buffers | 0.03 ms a copy, alone, and none that shows in a step. It is meant to save kernels on a GPU. |
| A result of 32 MiB or more takes the memory of the worker's own gradient, if nothing else refers to that. | distilgpt2 | from 247,000 page faults a step to 193,000, as many as under DDP; about 7% |

The first row needs PyTorch 2.10. Its parts have no figures by themselves. Other tensors, such as subclasses and sparse ones, take the Python path as before.

## The search for averages
With 24 PyTorch workers, a joiner held the fleet up for about 80 ms in each of its first 16 steps, and so did the job's start. Its survey gave hundreds of pairs of samples to `is_averaging`, which makes some 150 calls of NumPy for each.
In later steps the same calls took 8 ms, on cold caches.

Both of its tests demand that the tensor's move lies nearly in one plane with its old value and the weights. That is now tested first, in Rust, with twice their tolerance, so no verdict changes.

| one run of 46 s each, with three losses and joins, on a quiet machine | goodput | median calm step, ms | a tenth of the calm steps take over, ms |
| --- | --- | --- | --- |
| without the first test | 0.759 | 376 | 452 |
| with it | 0.805 | 367 | 375 |

A calm step's other 67 ms are 6 of jitter, 2 of waking, 8 from the last gradient to `apply`, and about 51 in the worker. By a profile on a busier machine, those have these shares:

| work | share | why it stays |
| --- | --- | --- |
| The stand-in's 30 backward passes, with the hooks and the copy | 36% | Without any hook they take 13.7 ms, and with two empty ones 15.0. |
| Flattening and hashing the state | 21% | PyTorch's storages [can't be watched](watching-the-state.md). The closing hash already runs beside the last round. |
| New tensors for the results, and the copy | 13% | Keeping them from step to step would save about 3 ms, but the search for averages would then follow 400 more tensors. It was not built. |
| The guard | 11% | As below. |
| The checks of the gradients | 8% | They could run beside the last round, but the closing hash fills that time. |

## What failed
- **Taking over a gradient's memory from 1 MiB on** had been meant as a gain, and was a large loss on a model that it had not been tried on. With tensors of 4 MiB a step had 32,000 page faults and took 186 ms,
  against 3,700 and 108 ms with the limit at 32 MiB. The likely cause is that glibc trims its heap once all gradients are freed together. From 32 MiB on it always maps new memory, so there the gain doesn't depend on luck.
  The small Llama had fewer faults with the low limit (3,600 against 6,400), and the same time.
- **Calling `empty_like` without Python around it** gained 0.1 ms, and was dropped.
- **The stand-in's backward passes** cost 19 ms a step, and the guess was that autograd's copies and checks of the given gradients were to blame. A function that hands them over as a layer does left 18 to 19 ms.
  Most is the engine's own work, in 32 calls that each follow a sleep and so find cold caches. The drill still charges all of it to the runtime.
- **The garbage collector** had 7% of one profile. A count of its runs showed one full collection in 500 steps, and 0.2 ms a step of the rest.

## What stands in the way of 1.0
With many small tensors, DDP adds little to a plain loop, and it checks nothing. The adapter's profile is now flat. These are the shares of the step of `blocks`, before the state's names and the dicts' versions were used:

| work | share | why it stays |
| --- | --- | --- |
| Reading the state twice, and hashing it | 14% | One hash is of the result. The other shows a change by the loop before the step is agreed. |
| The guard: once to remember, twice to check | 9% | It names the changed tensor at once, and sees replaced objects. Its time is cache misses on 1,600 tensors' version counters. |
| New tensors for the results, and freeing the old | 6% | An optimizer may keep a gradient. To prove that nothing refers to the old one costs about as much as a new one. |
| The checks of `apply`, of attributes and of averages | 4% | They are [the closed state](closed-state.md). |

Three ways to the figure were rejected:

| way | gain | why not |
| --- | --- | --- |
| Step a stock optimizer by another of its implementations, or on flat buckets | AdamW takes 13.1 ms here, 10.5 with `foreach` and 3.4 fused. That would about pay for the checks. | It is no gain of the runtime's: DDP's user gets it with one argument, and a GPU has it by default. Fused or flat kernels may round differently from the plain loop and from saved logs. |
| Tune `malloc` for the whole process | Not measured. distilgpt2 has 190,000 page faults a step under both. | The same holds, and it changes the program's use of memory. |
| Check only every few steps | At most the shares above | A change could reach a committed step. |

## The drill's clock
A drill's schedule began at the first commit. On a loaded machine, one worker had then imported PyTorch and the others were seconds behind, so a drill of 5 s never had its three members.
With PyTorch stand-ins, the schedule now begins once the whole first fleet has joined. Each stand-in also records when its import has ended, and counts as able from then on. All that it does afterwards is charged:
`join`'s listing of the heap, loading the state, and catching up. The first fleet's joining is not scored. Other stand-ins are scored as before.

## That it opens no way to a wrong model
These ran on commit a4e43bc4, with all of the changes above.

| check | result |
| --- | --- |
| Optimizers, schedulers and averages of seven libraries, through a snapshot, a kill and a replay | 209 of 212 resume to the bit, as before, and none differs. Kron and a dummy of transformers are refused. `SafeFP16Optimizer` has no `param_groups`, and fails with an `AttributeError`. |
| 500 random programs with aliases, on fresh seeds | none wrong, 207 refused |
| 200 random programs that freeze layers, on fresh seeds | none wrong, 31 refused, none of which runs every epoch's loop |
| Five known ways to a wrong model: Accelerate's dropped steps, changed settings, a mean over tokens, one worker's NaN, and samplers that differ | each is right, or is refused by name |
| Seven jobs that 759261fb saved | all go on |

An earlier run, on other seeds and before the last two changes, had none wrong either.
