# 508: A hand-written optimizer was saved only in part

Status: fixed. An optimizer is saved by its attributes, and a change to anything else is refused (`tests/test_torch_helpers.py`).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** After a restart, generators in a list, of NumPy, or created by the first step began again, and so did a `deque`. Lists of
float32 tensors came back in the parameter's bfloat16, so no worker could load the snapshot.
An independent review of `17b4704` found it.

**Cause.** The adapter saved only plain values, and those of PyTorch's generators that were attributes at `join`. It undid PyTorch's cast
only for the top level of each parameter's state.

**Fix.** `torch/_values.py` encodes generators of PyTorch, NumPy and Python, deques, sets, and dicts with parameters for keys, at any depth
and at every save. Generators inside other objects are found at `join`. The cast is undone at any depth.

**Test.** `tests/test_torch_saved_state.py::test_generators_deques_sets_and_lists_of_tensors_survive_a_restart`, which fails without the
fix. Scenario 508 passes.

**Cost.** The state of a hand-written optimizer is walked once more in each save. PyTorch's own optimizers are not affected.

**Review.** An independent review tried a dozen stock optimizers, which held, and hand-written ones. It found the same bug in more forms, and
mended these. `tests/test_torch_resumed_state.py` fails without that.
- A member of an enumeration was left out or became a string, which gave a wrong model.
- A dict lost its empty entries in `join`, and came back with another order or class.
- A load deleted a dict with shapes for keys.
- PyTorch could not load a namedtuple or a NumPy array in a parameter's state, so the job never resumed.

**Helper objects.** A counter inside an object without a `state_dict` was not saved, so a resumed job differed in silence. If a step
replaced `None` with such an object, the job could not resume. Saving all that an optimizer refers to would also save progress bars and each
worker's own settings. So `torch/_helpers.py` looks only into objects of the program's own classes. It saves their arrays, and every
other attribute from the first step that changes it. An object that a step has made is saved with its attributes and the name of its class.
A step that stores what no worker could make again, such as a new lambda or module, raises `UsageError`. Leaving each worker its own was
tried and undone: a step that finds `None` often resets other state too. `tests/test_torch_helpers.py` and the cases `KeepingAnObject` and
`MakingAnObjectLate` fail without this.

It costs two more walks over those attributes in each step. An attribute that both the optimizer and the loop change is now an error.

**Review.** A second independent review ran about 110 programs through an end, a kill and a late joiner. PyTorch's optimizers and schedulers, and those of
`transformers`, held. These sound programs did not, and now do. `tests/test_torch_helpers.py` fails without that.
- The optimizer held a logger that the loop used too, or that wrote dates. Classes whose names end in `Logger` or `Writer` are now left alone.
- It held a trainer with a random generator, a compiled model or a list of optimizers. The trainer's batch and generator were taken for state.
- A step kept a slice, a range, a path or a `partial`, or read a dataclass's cached property, after which the log could not be replayed.

Numbers in classes and in global variables, and tensors and generators that a closure or a trainer holds, are now saved once a step changes them. A worker
that must go back to before the first write to such a tensor raises `StateMismatch`, and is right after a restart. Still refused, with a hint, is a step that first
makes a `datetime` or a compiled function. A configuration that holds 100,000 objects of the program's classes adds seconds to every step.

A third review resumed optimizers that count steps and add up durations in globals and in their class, which held. It found that a global counter of log lines was refused,
and that global containers were not saved. Both have [a file of their own](optimizer-state-in-globals.md).
