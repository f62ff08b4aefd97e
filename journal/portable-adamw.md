# An AdamW with the same bits on every machine

Status: current.

## The problem
A job's log is replayed by its optimizer, so a job that crashed could go on only on machines that [round alike](rounding.md). Spot pools mix processors and GPUs, and a sharded model may come back with other shards.

## The step
python/instep/torch/_adamw/plain.py defines it. It uses only multiplication, addition, division and the square root, which IEEE 754 rounds exactly, and never a fused multiply-add. These are the further things that could differ.

| what | the rule |
| --- | --- |
| `beta ** step` comes from the C library. | The power is taken by squaring, in float64. |
| MKL's square root is inexact. | CPUs use a kernel in Rust. The plain operations take the root in float64, whose last bit can't change the float32. |
| x86 and a GPU make NaNs with different bits. | Every NaN that is stored becomes the same one. |
| A program may flush subnormal numbers to zero. | That is switched off during the call, and the kernel's threads inherit it. |
| A compiler contracts or approximates. | A test compiles the kernels for a GPU, which needs none, and allows only instructions that round to nearest and don't flush. |
| Triton 3.2 and 3.5 compile `div_rn` and `sqrt_rn` to instructions that flush, and 3.6 and 3.9 don't. An independent review found that in their PTX. | Each process compares one run of the float32 kernels with the CPU's, and takes the plain operations if they differ. Inline PTX would keep the older ones quick, but neither the interpreter nor AMD's GPUs could run it. |
| The state records where each tensor lies. | This optimizer's have their places by rule, and its count is always in host memory. |

A joiner still runs a probe on its own device, so a machine that breaks a rule is refused before it replays. That alone was not enough: a job that began under an older Triton would have learnt only at its first move that it can't move.
The old probe is not compared, even if the job has hooks or `on_apply`. It never covered what those do, and every trainer has one, so no trainer's job could have moved.

The moments of a bfloat16 parameter stay in bfloat16, as in PyTorch. Float32 moments would train better, but PyTorch's `load_state_dict` casts them back, and they would double the optimizer's memory unasked.

## The norm
| option | verdict |
| --- | --- |
| Sum in float64 in a fixed tree. | The tree would have to ignore where shards are cut, so each process would send a partial node for every level of every tensor. |
| An accumulator that is wide enough for every square | It is exact, but each element adds at a place of its own, which no vector unit does. |
| Find the largest element, and then sum in fixed point. | It reads the gradients twice, and needs two exchanges between shards. |
| **Cut each square into digits at fixed powers of two, and keep the top three.** | Chosen. It is the idea of Demmel and Nguyen's reproducible summation. One pass gives 54 integers, which shards simply add. |

Only the last was built. Each square is rounded to at most 2^-63 of the largest, in a way that depends on nothing else, and the sum is then exact. In the tests the norm is within 1e-14 of the true one.

## Speed
`benchmarks/adapter/adamw.py` times it beside PyTorch's fused optimizer and its clip, in turns. The figures are this one's time over PyTorch's, by the medians of 15 calls, on one thread of a busy EPYC.

| model, in 196 tensors | step | clip |
| --- | --- | --- |
| 25M in float32 | 1.12 and 1.13 | 1.46 |
| 25M in bfloat16 | 0.92 and 0.95 | 1.69 and 1.80 |
| 64M in float32 and in bfloat16, in 116 tensors, not tuned on | 1.08; 0.97 | 1.49; 1.77 |
| 0.2M in float32 | 0.97 | 0.37 |
| the same, with the table of addresses built in Python | 1.56 | 1.27 |

The clip is slower because its norm takes twelve vector operations for four elements, which is 0.5 ns for each.
On a GPU, one launch covers all tensors of a group. Each block finds its tensor by a binary search, and only whole, aligned blocks use wide loads.

On an H200 with PyTorch 2.11, the kernels and the plain operations had the CPU's bits in f32, bf16 and f16, and a job that was killed twice went from the GPU to the CPU and back with a plain loop's bits.

| ms, against the stock one's | step | clip | norm |
| --- | --- | --- | --- |
| 1.3B in 388 tensors, f32 | 10.10 against 11.45 | 6.98 against 5.09 | 4.14 against 1.99 |
| the same in bf16 | 6.20 against 7.72 | 6.06 against 3.61 | 4.03 against 1.60 |
| 82M in 388, f32 | 1.58 against 1.58 | 1.05 against 1.50 | 0.62 against 0.95 |
| 0.2M in 20, f32 | 0.35 against 0.15 | 0.38 against 0.25 | 0.19 against 0.13 |
With four threads the machine was too busy for a figure: PyTorch's own step varied 17-fold.

## What is left
- A tensor of `extra_state` on a GPU is recorded as lying there, so that job's log can't be replayed on a CPU. The replay is refused by its hash.
- A float64 parameter on a GPU takes the plain operations.
- A scheduler's `math.cos` is the C library's.
