# One Ctrl-C during a replay made `instep recover` offer to give up sound steps

Status: fixed.

**How it showed.** Two workers of a resumed job were replaying the same step when Ctrl-C came, or a SIGTERM whose handler raised. `instep status` then said that no worker could replay the log,
and `instep recover --accept-data-loss` would have dropped every step from there on. In a step beyond the end of the loop the interrupt was swallowed, and the loop ended as `"finished"` with an older state.
An independent review found it.

**Cause.** Whatever came out of `apply` counted as its failure. Two failures are needed because one may be an interrupt, but an interrupt reaches all workers of a host.

**Fix.** A `KeyboardInterrupt`, or anything that a signal handler has raised, ends the worker's part and is not reported. A handler is known in the traceback by the frame among its arguments.
An `apply` that calls `sys.exit` by itself has still failed.

**Test.** `tests/test_interrupted_replay.py`, whose first five cases fail without the fix.

**Cost.** A handler that deletes its arguments is recognised only if it is installed when the step begins or when it raises. Each replayed step lists the handlers. An `apply` that a watchdog's handler ends in every replay is no longer reported.

**Review.** An independent review saw those cases fail on the earlier code, and found two more. An interrupt that `apply` wrapped in an error of its own counted as a failure, and the failure of any function that takes a frame
counted as an interrupt. The chain of errors is now searched, and a handler must also take a signal's number. `test_a_wrapped_interrupt_is_one_and_a_function_that_takes_a_frame_is_no_handler` fails without that.
A second review found that a handler which had turned its number into a `signal.Signals` was no longer recognised, and that every failure counted as an interrupt in a program that joined while it handled an earlier Ctrl-C.
Both cases of `test_a_handler_may_look_its_signal_up_and_an_earlier_interrupt_is_none` fail without the fix.
A third found that a handler which begins with `del number, frame` was not recognised, so `instep recover` offered to give steps up. An installed handler whose arguments are deleted now counts, and the case `delete` fails without that.
A fourth found that this missed a `functools.partial`, an object with `__call__`, `del *args`, a handler that uninstalls itself, and one that replaces its number by the signal's name.
The cases `partial`, `object`, `delete_all`, `once` and `name` fail without the fix.
