# Samplers with different arguments were accepted

Status: fixed. Tests: `tests/test_sampler_arguments.py`.

## What happened
The job deals out positions, and each worker's `Sampler` maps them to items. With the common `seed + rank`, or a data set that is
one item longer on one host, the workers had different maps. Of 1,024 items on two workers, about a quarter were trained twice and a quarter never,
and the job exited with 0. A resume with another seed did the same to the pass that was under way.

## The fix
`python/instep/torch/_sampling/arguments.py` compares the size, the seed and `shuffle` in two places.
- **Among members.** Each step submits an empty tensor whose name has the arguments. A difference is then an ordinary mismatch, which names the ranks
  and both samplers, and no such step is agreed. It ties no step.
- **With the job.** A second tensor carries the numbers into `apply`, which keeps them in the state. A joiner or a resumed program that has
  made no sampler with those arguments gets `StateMismatch` before it ends its first step. The state has no entry until a step has used a sampler, so older logs replay to their old hashes.

A worker that either error ends is not restarted. At first it was, and the job took about 40 s on a busy machine to fail four times in the same way.

A step counts for the sampler that yields it, and for all that were made together with the newest one. At first only one counted, and an independent test mixed in a second data set that was seeded by rank.
Counting the samplers whose `index` a step has called would refuse sound programs, since that can depend on a worker's samples.

| option | why not |
| --- | --- |
| Compare at `join` | The sampler is made afterwards. |
| Submit the numbers under `min` and `max`, and compare in `apply` | The wrong step is agreed by then, and nobody is named. |
| Never let the arguments change | A program may train on one data set and then on another. |
| Let them change when a loop has reached its `until` | A run to step 10 that is resumed with `until=20` and another seed looks the same. |
| Let them change if the process has also made the job's sampler | Chosen. A program with phases does so by itself when it is resumed. One that skips finished phases must add one line, which the error gives. |

## Limits
`Shuffle` alone knows of no job, and is not compared. Nor are the items themselves: two data sets of one size look alike.

**Review.** An independent review [tried variations](../runs/tested-wrong-models.md) on real processes.
