# 505: A scheduler that `join` was not given began again after a restart

Status: fixed.

**How it showed.** A scheduler for epochs was stepped in `on_apply`, as the adapter's own hint advised. After a restart it was at its first
epoch, and nothing said so. An independent review of `17b4704` found it.

**Cause.** Only what `join` is given is saved, and an optimizer does not know its schedulers.

**Fix.** `join` asks the garbage collector for the schedulers of its optimizers, and refuses one that no saved part holds or shows in its
`state_dict`. The hint now names `extra_state`. A scheduler that is no `LRScheduler`, or that is created after `join`, is not found this
way.

**Test.** `tests/test_torch_saved_state.py::test_a_scheduler_that_the_state_leaves_out_is_refused`, which fails without the fix. Scenario
505 passes.

**Cost.** One pass over the process's objects in `join`. A scheduler that is created and never used must be deleted or passed on.

**Review.** An independent review tried `SequentialLR`, `ChainedScheduler`, `SWALR`, `CyclicLR`, `OneCycleLR` and three
schedules of `transformers`, with `AveragedModel`, through a clean end and a kill. None was refused, and the weights
were those of a plain loop.
It also found that a scheduler was accepted and not saved if something only held it, such as a warm-up wrapper, or a list
in an optimizer. PyTorch's own schedulers are now saved there. The case `KeepingSchedulers` in
`tests/test_torch_resumed_state.py` fails without that.

A second review confirmed that the search found nothing after `gc.freeze()`. If an optimizer is frozen, `join` now thaws
the objects for the search and freezes them again, along with those made since.
`test_such_a_scheduler_is_found_among_the_objects_that_the_program_has_frozen` fails without that.
