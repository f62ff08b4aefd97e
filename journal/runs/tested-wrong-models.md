# Tries at breaking the fixes for wrong models

An independent review, which wrote none of the runtime, varied each fault on real processes, on `b5858eb8`. Each program was compared with a plain loop, or had to end with an error that names its mistake.
[promises.md](promises.md#tries-at-breaking-the-fixes) has the same for lost steps.

| fix | variations | result |
| --- | --- | --- |
| [State that `apply` hides](../bugs/state-hidden-in-apply.md) | 36 hiding places, such as defaults, slots, iterators, generators, a cache, a module that `apply` imports, and one element of 40 MB. | 31 were refused by name. **Five gave a wrong model after a resume** (see below). |
| [A wrapped optimizer](../bugs/wrapped-optimizer-skips-steps.md) | A wrapper that skips by its own count, or by the loop's flag; Accelerate's inside it, and around it. Everything is killed once. | Two were exact, and two refused. |
| [Samplers that differ](../bugs/samplers-differ.md) | Nine: `shuffle`; seeds that differ in bit 32, or by 1 at 2^60; a resume or a restarted worker with another seed or size; `Shards` with another seed, window or lengths. | All were refused, and no item was trained twice. |
| [A mean over tokens](../bugs/mean-over-tokens.md) | Eleven, through a worker's crash, a kill and a resize: a tensor, zero, a weight that is set late, and bad numbers. | Four were within 2e-16, and five were refused. Two differ as the manual says: a step in which every weight is zero moves no momentum, and a worker that sets no weight has its number of samples. |
| [NaN from one worker](../bugs/one-worker-sends-nan.md) | Ten: infinity, every other step, one element, two workers of three, a lone worker, and others. | Eight ended with an error. **Two exited with 0** (see below). |
| [Changed settings](../bugs/changed-settings-are-ignored.md) | Sixteen: a second group, a nested scheduler, one that is added, removed or in `extra_state`, and `--adopt-settings` with the right step and with wrong ones. | Fifteen were refused by name, and the old program then went on. The adopted rate was right. |
| [Exported weights](../bugs/export-that-loads-as-random-weights.md) | Seven: tied, bfloat16, compiled as a whole or in part, T5, a ResNet in `channels_last`, and a model inside a `ModuleDict`. | Six loaded to the bit. The last has its wrapper's names, and needs `--module`. |

## What got through
- **`apply` reads the dict in which it stores entries under `update.step`.** That dict needs no `local=`, so this is a false `local=`.
- **A counter in a `queue.Queue`, a `ContextVar` or a `ctypes` value, or one that is reached through `globals()`.** The first three are state inside an installed package.
- **Three workers take turns in sending NaN.** The error came after 128 steps, as it should. But the workers were restarted, and the job exited with 0 after 61 of 300 optimizer steps.
  The adapter's author holds that to be within the rules, since the steps that were taken meanwhile were finite. It is not changed.
- **One worker's inputs are 1e25.** Its gradients are finite, and BatchNorm's running variance becomes infinite, as it does in plain PyTorch.

## Streams that resume in the middle of a file
On `aaa8408c`, 500 random streams of JSON, CSV and text were each opened at up to eight places, and compared with `datasets`. They had quoted line breaks, blank lines, byte order marks, gzip, `skiprows` and up to three filters or batched maps.
All 417 that had any item were exact.
