# An optimizer's state in global containers was not saved

Status: fixed. A step that changes a global, a closure, a class or a helper is refused until `extra_state` or `local` names it
(`test_without_its_upgrade_it_is_refused_in_the_first_step` in `tests/test_torch_outside_state.py`). No check sees the global variables of an installed package.
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** A hand-written optimizer counted in a global dict, and a resumed job differed in silence ([508](508-optimizer-saved-in-part.md)). And a program
whose step and loop both called a function that numbers log lines was refused. An independent review found it.

**Cause.** That a step changes a value doesn't say whether it is state, a statistic or a cache. The adapter took every such number for state, and no container.

**Fix.** At `join`, `torch/_reach.py` finds the program's code that a step can reach, and `_flows.py` reads its source. A value *steers* unless it is only printed, logged, or used to compute others that don't steer.
A container, an array, a generator or an object's number that steers, in a global variable, a class or a closure, is saved from the first step that changes it. A dict is saved entry by entry,
so its other entries stay each worker's own. A new entry is taken for a cache's, unless its key is a parameter or it is computed from its old value. A global number that the whole program only reports is left alone.

**Test.** `tests/test_torch_outside_state.py`, and the case `global_container`, fail without the fix. They include statistics and caches that the loop changes too. Hand-written Lion, Muon,
Shampoo, SAM and Lookahead with loggers, progress bars and caches, and the Adafactor of `transformers`, were run by hand, and saved the same state as before.

**Cost.** If the loop also changes such a value, that is now an error. A global workspace that a step overwrites and then reads is saved, and must be the same on every worker.

**What is left.** These are not saved: another library's objects, loggers, flags, a dict's entry that is written once under another key than a parameter,
and a container with more than 1,000 items at `join`, or a NumPy array with more than 65,536, that the source doesn't show the step changing. `InALibrarysObject` is expected to fail. A counter that both the step and the loop raise is still
refused if any code returns it or passes it on, so `test_a_step_and_the_loop_may_call_one_function_that_counts_its_calls` is expected to fail too.

**Attempts.** Watching every attribute of a class took lazily filled caches for state. A general check was then tried: in each of the first three steps, save, step, load, step again, and compare.
It refused an optimizer that divides by a progress bar's count, but passed one that halves its rate when that count reaches 1,000. In sound programs it doubled the bar's count and the lines of a log file.
It also needs a second copy of the state, 15.8 GB a worker. It was not kept.
Saving each kind of place was tried too, and each broke a sound program:

| what was saved once a step changed it | what happened |
| --- | --- |
| the attributes of libraries' objects | `InALibrarysObject` was mended, but `KeepingStatistics`, which only shows a progress bar, got another state on each worker. |
| those of loggers | An optimizer in `tests/test_torch_helpers.py` that shares a logger with the loop was refused. |
| the arguments of a `functools.partial` that the step calls | A dict that was read that way was mended, but a program was refused whose step passes its statistics on that way, and whose loop clears them. |
| flags | After a load, `FillingCaches` took its setup for done, and failed with `KeyError`. |
| a dict's entries that are written once | The state of `FillingCaches` depended on whether the worker's loop or its step had filled the cache. |

**Why no check can do it.** That optimizer and one that only shows the bar make the same changes, and give the same results until the count is reached. One must be refused, and the other not.
In a job whose workers are restarted before that, it is never reached. The same holds for a counter that the loop raises too.
docs/pytorch.md says "A hand-written optimizer must keep no state inside another library's objects or a logger", and rules out flags and such entries as well.

**Review.** An independent review ran about 25 more optimizers, with `torch.compile`, decorators, ranks that differ and no source. It found [wrong models and refused programs](misread-optimizer-source.md), and mended them.
A job of be907a1 is refused, with a stock optimizer or such a one, since the saved format has been raised.
A second review made default arguments count like global variables. `CountingInADefault` and `WithStateInDefaults` in `tests/test_torch_look_alikes.py` fail without that, and a cache in a default stays each worker's own.
A third found that a tensor, an array or a long list was lost in a restart if the step read it as a default argument and updated it as a global variable. An array that is updated is now saved under each of its names.
`test_an_array_may_be_read_as_a_default_and_updated_as_a_global` fails without that.
A dict that steers only through its bound `get` now counts too, and `ReadingThroughGet` fails without that. One that is read only through a `functools.partial` is still not saved, so `ReadingThroughAPartial` is expected to fail.
A fourth independent review found that a dict which steers through another bound method, as after `rates = TABLE.values`, was lost in a restart. The other methods that read a container now count too, and `ReadingThroughValues` fails without that.
A view that was made before `join`, such as `TABLE.values()`, now counts for its dict, which the garbage collector names. `ReadingThroughAView` fails without that.
