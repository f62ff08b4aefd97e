# Keeping bfloat16 narrow between hosts

Status: current.

## The problem
A host of several workers sends its partial sums of bfloat16 as f32, so that a result is rounded only once. Its link then carries 3 G in place of 2 G, and the real job is limited by its links.

## The options
| option | verdict |
| --- | --- |
| Always round | It changes every saved job's future bits, and sums that cancel between hosts lose digits. So it is a choice. |
| A flag on each chunk | A prototype did that. It decided for each stripe, so in a step of mixed types the bits depended on how rounds were cut. |
| A field in `Signature` | Signatures are saved in the log, in an encoding that can't take a new field. |
| **Two more operations,** `RoundedMean` and `RoundedSampleMean` | Chosen. Old logs read as before, the layout of partials follows from the kernel as ever, and members that differ are an ordinary mismatch. |
| Round only a host's sum, and keep a grid's upper levels wide | The busiest link would carry 2.3 G and not 2.14, and a partial's size would depend on its level. Every level rounds. |
| The same for float16 | A partial is scaled down by the number of samples, and would underflow. |

The option is the job's, and the worker's library puts it into each bfloat16 mean. So no adapter needs to know of it. A group combines its processes' copies without rounding, since those are sent nowhere.

Partials that are rounded up can add up to more than the greatest bfloat16. So they are scaled by another half, and a finite sum's mean is clamped. The prototype had failed the test of the most extreme floats.

## The error
It is the distance from the exact mean over that mean's length, in %, from a NumPy model with normal noise on a common signal.

| hosts, and workers on each | rounded once | rounded at every level: noise as strong as the signal | noise 30 times as strong |
| --- | --- | --- | --- |
| 4 of 2 | 0.17 | 0.19 | 0.24 |
| 32 of 8 | 0.17 | 0.17 | 0.22 |
| 64 of 8, in a grid | 0.17 | 0.23 | 0.30 |
| 512 of 1, in a grid | 0.17 | 0.21 | 0.32 |

## Loss curves
`python -m large_steps.loss_curves` trains a small transformer on bytes, with four hosts of two workers. This is the held-out loss. **Only one seed ran all three ways,** and no large model or wide fleet was trained.

| gradients | step 200 | 400 | 600 | 800 |
| --- | --- | --- | --- | --- |
| f32 | 2.4968 | 2.2495 | 1.9996 | 1.8289 |
| bfloat16 | 2.4968 | 2.2502 | 2.0012 | 1.8311 |
| bfloat16, with rounded partial sums | 2.4969 | 2.2502 | 1.9993 | 1.8297 |
| f32, another seed, which also holds out other text | 2.4575 | 2.1564 | 1.9244 | 1.7642 |

## The gain
128 MiB of bfloat16 among four hosts of two workers, on eight cores of a Zen 3 over loopback, took 358, 325 and 373 ms, and 253, 233 and 237 with the option. An agent's core-seconds for each GB fell from 4.7 to 3.0.
Hosts of one worker gain nothing outside a grid, since they send their tensors as they are. With the option they round them once more, and can't send them from the arena.
