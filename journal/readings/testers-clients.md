# Second readings: the fixes to the Python package

An independent tester of the clients, who wrote none of these changes, read two replaced tests and tried to break the fixes from `a5b0a7f4` to `e972eb37`.
The rule is that of [first-round.md](first-round.md): the old test must have been wrong, and the new one must be as strict.

## The tests

| commit | change | verdict |
| --- | --- | --- |
| `bb62bb1c` | A first value that `apply` changes in place and copies is an error after a load | Accepted. The old test demanded a refill, but docs/api.md already said that such an array is replaced and must be looked up. The new one runs the same program, and is as strict about wrong models. It no longer demands that the job finish, so the program is refused and not mended. It passes, and fails with the package of `a5b0a7f4`. It does not start the job a third time. The tester did so by hand, and the error came again before any step was computed. |
| `7f509a9f` | The hasty worker aborts only once the tied one has begun the step | Accepted. A member that begins a step after its abort is refused nothing, so the old form demanded more than is promised. The wait makes the order under test certain, and no assertion or limit has changed. The test passed in one run. |

## The fixes

Each program ran under `instep run`, and most were compared with one plain process. "The old package" is that of `a5b0a7f4`, with the new runtime.
Where a row doesn't say otherwise there was one worker, so its hashes were compared only with those of its own log.

| commit | attacked with | result |
| --- | --- | --- |
| `d7b4cdc5` | Two workers, a layer that is frozen in every other epoch or thawed in stages, and kills of one or both | **A regression.** If the program skips its finished epochs, the restart of one worker at the third change gives a wrong model, in three runs of three. [The entry](../bugs/joiner-freezes-again.md) said that all workers had to restart. The old package is right in both cases. |
| `d9441817` | Two workers and a kill in the step that changes the flags: gradual, toggled, late, drawn by the step's number, remembered, and a GAN's | Those six are right. **A regression** in a seventh, in two runs of two: a loop that remembers its thaw loses it for good if it also changes another flag differently in each attempt. The old package keeps it. |
| `4d9e789f` | Eleven loops with several backward passes, among them sparse gradients, gradients that share memory, reentrant checkpoints, `create_graph` and clipping that changes nothing | Ten are right, the sparse one to 1.4e-6. **A loud regression:** a running mean, which multiplies the gradient by `i / (i + 1)` between passes, now needs `local_edits=True`, as docs/upgrading.md says of any edit. |
| `b82020e6` | Seven pruned models, with a stop and a kill: global, structured, made permanent and pruned again, an LSTM, and weight norm | All are right. |
| `deabe05a`, `8d6e1de0`, `4a1347f0`, `02952f48` | Fourteen optimizers and three warm-up wrappers written for this, with a restart | All are right. |
| The same | Jobs that the old package had saved, of those programs and of libraries' optimizers, schedulers and averages | Most are resumed rightly, and none wrongly. Three are refused, of the three kinds that docs/upgrading.md lists. One of those, with an attribute `_optimizer_steps`, gets a bare `AttributeError`. |
| `d034fd3e`, `7c1ae07e` | The program of the replaced test, and three ways to keep the best weights in `extra_state` | The first is refused at each restart, and the others are right. |
| `c789d137`, `007aec4a` | Two workers, a kill and a scripted model that replaces a buffer, with the sampler's steps taken by `islice`, by `next`, and by a loop that breaks and goes on | All are right. The buffer was compared too. |
| `11b34c45` | Two teachers that average an integer buffer | One is right. The other is refused, as it was by the old package. |

**Only read:** `f2aa7480`, `fefe025b`, `d32552a0`, `ca5998e0`, `56008554`, `8360e214`, `8fc0e91d` and `84b9b963`. The later runs above had them in place, but none was aimed at them.

## A later reading: the fixes up to `59f5ae8d`

Another independent tester of the clients attacked the fixes that followed, in the same way. Each program ran once under `instep run` unless a count is given.

| commit | change of a test | verdict |
| --- | --- | --- |
| `2f439aed` | Deleting the store's objects tolerates one that is already gone | Accepted. The race was in the test's own code. Every listed object is still gone, and no assertion has changed. One of the three tests that use it was run, and passed. |
| `f5cce7d8` | The coordinator is started with the store that it is to give up | Accepted for `tests/test_operations.py`. The old test demanded that a store be given up unasked, which can lose steps. The new one keeps its fault and its assertions, also checks the refusal, and passed. The simulator's three scripts were not judged. |

| commit | attacked with | result |
| --- | --- | --- |
| `8865c4ad` | A line after `join` that repeats a flag, a later freeze or thaw in a step, skipped epochs, and kills of one or both of two workers | **A regression:** a wrong model in five runs of five, after any kill in a later epoch. The old package is right. With `d87fb528`, three cases are right. The fourth, in which all workers restart exactly at an epoch's end, is refused, so **a loud regression remains.** |
| The same | A layer that is trained in odd or in even epochs, or after a warm-up | Most cases are right. **A regression remains** for odd epochs, if all workers restart at epoch 2. The program is refused if it takes its epoch from `job.applied` (two of two). It trains a wrong model if it takes it from a scheduler (two of two, one with `d87fb528`). The README lists both, and the old package is right in both. |
| `5227fd84` | A thread that loads data with NumPy's global generator | **A regression:** a wrong model without any fault, in both programs. In one, `on_apply` drew nothing, and only took the data set's length. `b19a4e6c` undid the fix, and both are right again. |
| `830ce098` | An `OrderedDict` under 18 kinds of key or place, with and without a change of order, and a restart | **A loud regression** under the keys `1e-5` and `1e20`, which `d98f952c` has mended. NumPy integers beside tuples as keys raised `ValueError`; that case was not run again. The others are right. |
| `bc49975d` | Clipping in compiled functions with the eager backend, and for each example | **Two loud regressions:** `fullgraph=True` failed, and clipping for each example was refused. Both are right with `59f5ae8d`. |
| `9ae001c5` | A scheduler for another optimizer, and one that `on_apply` makes anew in each call | The first is right. **A loud regression remains** for the second, in two forms: it has no state to lose, but is refused while a variable holds it. |
| `e105349c`, `ca5998e0`, `8fc0e91d` | Two workers and a kill: a running mean, borrowed weights put back by `.data =`, and a hook that swaps two buffers | All are right. |
| `ed4eeaf3`, `56008554` | Two workers and a kill: an average of one layer that is saved as a module, saved as text, or not saved | The first two are right, and the third is refused. |
| `5a2c3134`, `fefe025b`, `d32552a0`, `f2aa7480` | Two workers and a kill: one optimizer that is steered by a dict's view, a bound method and a list inside a tuple, and that prints times | It is right. |

**Only read:** `08a575ff`, `84b9b963` and `8360e214`. From its code, `08a575ff` may thaw two layers instead of one if a refused step thaws a frozen layer at random. That was not tried.

## A third reading: `requires_grad`, up to `4b72f73c`

A third independent tester of the clients ran models of independent layers on two workers under `instep run`, and compared each layer with one plain process.
Each layer had its own way to freeze and thaw: up to 47 written by hand, or 150 drawn at random. The faults were a kill of one or both workers, a live joiner, and a clean end followed by a longer run. Each case ran once unless a count is given.

| commit | change of a test | verdict |
| --- | --- | --- |
| `d87fb528` | The test that a program may thaw before its first loop is expected to fail again | Accepted as the record of an open bug, and not as a fix. Its body is unchanged, and it fails with the new refusal. The new test demands that refusal, which the mark alone would not tell from a wrong model. |
| `b19a4e6c` | The test that replays draws from a global generator is expected to fail | Accepted in the same way, since the fix was undone. Its body is unchanged, and both cases fail with `StateMismatch`. |
| `d98f952c` | The key `None` is replaced by `1e-5` | Accepted, with a reservation. The assertion is unchanged, and the test fails without the fix. But the old key was not wrong, and this test no longer covers it. It still passed by hand. |

| commit | attacked with | result |
| --- | --- | --- |
| `d87fb528`, `2abe46ce`, `4b72f73c` | Programs that run every epoch's loop, or have one loop | All are right. |
| `d87fb528` | Skipped epochs, a line after `join` that repeats a flag, and a later change between two loops | **A wrong model** after a kill of one worker or both, as with the old package. [The entry](../bugs/thaw-between-loops-is-undone.md) has the details. |
| The same | Skipped epochs, and a GAN that thaws everything before each epoch | **A loud regression** after a clean end. `4b72f73c` has mended it for alternate steps. It remains if each step thaws a layer and freezes it again. |
| `4b72f73c` | Skipped epochs, a thaw before each epoch, and steps that invert the flag | A wrong model after a clean end, as with the old package. |
| `d87fb528` | 300 random layers with the epoch from a scheduler, under both packages | About twenty are wrong under both, some because they skip a line that they need. The new package mends nine. One is newly wrong: its third change between loops, which `2abe46ce` is meant to refuse. |
| `1deb773d` | Jobs that the old package had saved, with and without a log to replay | Before it, **a loud regression:** a freeze after `join` and a thaw between two loops could not be replayed, in four runs of four. With it, all are replayed, and those that run every epoch's loop are right. |

**Only read:** the code of `b19a4e6c`, `d98f952c` and `59f5ae8d`. From its code, `59f5ae8d` no longer sees an assigned gradient that is clipped and then replaced by a multiple of itself.
Loops that end by `break` were not judged, since the tester's program for them was itself unsound after a replay.
