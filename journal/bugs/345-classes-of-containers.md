# 345: A namedtuple or a Counter that `apply` had made came back as a tuple or a dict

**Status:** fixed.

**How it showed.** A resumed job raised `AttributeError` in every run, or counted wrongly and finished with wrong
weights.

**Cause.** A container got its class back only if the new process had such an object in the same place.

**Fix.** The node of a subclass of dict, list, tuple or `ndarray` describes its class (`_classes.py`). Namedtuples and
the standard classes are rebuilt anywhere. Another class is rebuilt where the state had one at `join`, and is refused as
soon as it appears elsewhere. Nothing is imported or unpickled.

**Test.** `tests/test_exact_restore.py::test_a_resumed_job_ends_like_a_plain_loop` (`classes`) and
`test_a_class_that_no_other_worker_could_make_is_refused_when_it_appears`, which fail without the fix. Scenario 345
passes.

**Cost.** The saved tree has a new key, `class`. A `load_state_dict` that changes a container's class now gets
`StateMismatch`. Each such container costs a call into Python whenever the state is read.
