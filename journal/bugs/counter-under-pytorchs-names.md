# An optimizer's counter was not saved if its name began like one of PyTorch's

Status: fixed.

**How it showed.** An independent tester of the clients found it. A hand-written optimizer counted its warm-up in `self._optimizer_steps`, or in `self.defaults`. A resumed job began the warm-up again, without an error.

**Cause.** The adapter left out every attribute whose name began with `_optimizer_`, `defaults` or `param_groups`, to skip PyTorch's own.

**Fix.** Only PyTorch's exact names are left out. An entry of `defaults` is saved from the first step that changes it.

**Test.** `test_a_counter_is_saved_if_it_is_in_the_defaults_or_named_like_pytorchs_hooks` in `tests/test_torch_programs.py` fails without the fix.

**Cost.** The state of such an optimizer has more in it, so a job that it began before this fix can't be resumed. That of any other is unchanged.
