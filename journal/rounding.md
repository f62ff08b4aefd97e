# What decides the rounding of `apply`

Status: current.

## The problem
The manual said that `ATEN_CPU_CAPABILITY=avx2` and `MKL_CBWR=COMPATIBLE` make any two processors round alike. That had been [measured on one Xeon](torch-adapter.md).
Then 13 tests of released jobs, whose archives were made on an AMD EPYC under those settings, failed on a Xeon with `StateMismatch`.

## What differs
We hashed `torch.sqrt` of 20,000 floats, `exp`, a product of matrices, and three AdamW steps, with PyTorch 2.16. Equal letters in a column are equal bits.
**No real Intel processor ran.** The Intel rows are `qemu-x86_64 -cpu Haswell`, which shows MKL Intel's name, and has approximate instructions of its own.

| processor | `MKL_CBWR` | inexact roots | `sqrt` | AdamW | `exp` | product | fused AdamW |
| --- | --- | --- | --- | --- | --- | --- | --- |
| EPYC | none, or `AVX2` | 18% | a | a | a | a | a |
| EPYC | `COMPATIBLE` | 18% | a | a | a | b | a |
| emulated Intel | none, or `AVX2` | 0 | b | b | b | c | a |
| emulated Intel | `COMPATIBLE` | 17% | c | c | a | b | a |

A review on a real Xeon had found 19% of inexact roots under `COMPATIBLE`, and none under `AVX2`, which agrees.
So MKL gives AMD its generic code whatever is set, and that code's root depends on the processor. We suppose that it refines `rsqrtps`, whose bits each maker chooses.
No value of `MKL_CBWR` can help. Our first guess, to advise `AVX2`, would have been wrong too.

## The options
| option | verdict |
| --- | --- |
| Replace `sqrt` inside `apply` by an exact one | A job on CPUs would no longer have plain PyTorch's bits, and every operator would pay for a Python mode. |
| Say that the two makers can't be mixed | True, but needless for the optimizers that most jobs use. |
| Advise `fused=True`, and probe with that | Chosen. Its kernel is PyTorch's own, and takes the exact root. |

The old probe would have turned away a fused joiner for a root that it never takes. So a job whose step runs only stock fused optimizers saves a second probe, and a joiner with such a step compares that.
A hook or an `on_apply` may call anything, and keeps the old probe. A job whose weights are on GPUs is probed there, so its CPUs never mattered.

## Compiled code
A compiled `optimizer.step` [left a log that nobody could replay](bugs/5202-compiled-optimizer-cannot-be-replayed.md). Whether compiled code runs depends on the process: on its count of recompilations, its caches and its compiler.

| option | verdict |
| --- | --- |
| Refuse a compiled `optimizer.step` | It misses a function that is compiled inside the optimizer, as in Muon, or in `on_apply`. |
| Make "is compiled" part of the job, and forbid falling back | A scheduler would recompile in every step, and the tuning of kernels would still differ between machines. |
| Run `apply` under `torch.compiler.set_stance("force_eager")` | Chosen. It covers every compiled function, wherever it is. |

A stance can't be set inside a compiled function, and a loop may call `commit` from one, so `apply` is also wrapped in `torch.compiler.disable`. TorchScript's optimizer is off too, since it fuses a function from its third call on. That can't undo a plan which the loop has already made for the same function.

Each new step has the tensor `torch/uncompiled`. A step without it is an earlier release's, and may have run compiled, so it is replayed as the program has it. A flag in the state could not say at which step the change came.

**The cost.** These are medians of 11 AdamW steps on 20 tensors with 10 million floats in all, in processor time on one thread of a busy EPYC.

| optimizer | ms |
| --- | --- |
| compiled, with `foreach=True` | 30 |
| the same, as `apply` now runs it | 78 |
| the default on a CPU | 35 |
| `fused=True` | 9 |

On one H200, with 1.3 billion parameters in 388 tensors and PyTorch 2.11, AdamW's step took 12.2 ms compiled, 31.3 ms uncompiled and 12.2 ms fused, each the median of one run. Compiling it took 109 s, and the forward and backward passes 156 ms.

So a program that compiled a stock optimizer does better with `fused=True`. One with a compiled optimizer of its own pays in full. Switching the stance takes 13 µs in each step of every job.

## The tests of released jobs
| option | verdict |
| --- | --- |
| Skip them on other processors | Half of all machines would not test the upgrade. |
| Save them again with a fused optimizer | The unfused one is what users' jobs have. |
| A set for each probe, made by the release itself | Chosen (`tests/released_archives.py`). |

The repository has the EPYC's set. Any other probe, which a new PyTorch may bring too, makes its set once, and keeps it beside the release's build.
`ATEN_CPU_CAPABILITY=avx2 pytest tests/test_released_*.py` takes that path on any machine, and one test always does.
