# 345: A namedtuple or a Counter that `apply` had made came back as a tuple or a dict

Status: fixed.

**How it showed.** A resumed job raised `AttributeError` in every run, or counted wrongly and finished with wrong
weights. An independent review of `17b4704` found it.

**Cause.** A container got its class back only if the new process had such an object in the same place.

**Fix.** The node of a subclass of dict, list, tuple or `ndarray` describes its class (`_classes.py`). Namedtuples and
the standard classes are rebuilt anywhere. Another class is rebuilt where the state had one at `join`, and is refused as
soon as it appears elsewhere. Nothing is imported or unpickled.

**Test.** `tests/test_exact_restore.py::test_a_resumed_job_ends_like_a_plain_loop` (`classes`) and
`test_a_class_that_no_other_worker_could_make_is_refused_when_it_appears`, which fail without the fix. Scenario 345
passes.

**Cost.** The saved tree has a new key, `class`. A `load_state_dict` that changes a container's class now gets
`StateMismatch`. Each such container costs a call into Python whenever the state is read.

**Review.** An independent review tried subclasses of strings and dicts, and PyTorch's own tuples. A member of a `(str,
Enum)` came back as a plain string, so a comparison with `is` gave a wrong model. It now keeps its class, under the new
node `str`. Two refusals were new and needless: a result of `torch.linalg.eigh` in the state, and an `OrderedDict` whose
`__init__` takes arguments. The cases `strings` and `dict_with_arguments` test that, and so do `KeepingTuples` and
`KeepingMembers` in `tests/test_torch_resumed_state.py`.

A `defaultdict` with a lambda that first appeared in a step was refused too, although such a job could sometimes be
resumed before. If the lambda returns a literal, as `lambda: 1` does, the literal is now saved.
A class or a function that was made when its module was imported is saved by its name (`_names.py`).
`tests/test_late_default_dicts.py` fails without these. Any other function that a step makes is refused in that step, with
a hint, since no other process has it until it runs the same line.

A second review resumed late `defaultdict`s of a top-level function, in a plain state and in an optimizer, also after a kill. They held.
