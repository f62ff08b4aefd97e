# A PyTorch worker that kept its iterator aborted at its exit

Status: fixed.

**How it showed.** After the `UsageError` of scenario 509, the worker died of SIGABRT in PyTorch's `THPVariable_clear`. So did a sound program that left its loop by `break` while a global, such as a progress
bar, still referred to the iterator of `steps`. Its clean exit became a failure. Who found it was not recorded.

**Cause.** Since the fix of [511](511-sound-loops-refused.md), closing that iterator takes a checksum of every parameter. An iterator that a global or a traceback keeps is closed only as the interpreter shuts down.
Reading a tensor then fails an assertion on reference counts in PyTorch 2.16.

**Fix.** No checksums are taken once the job is closed, or while the interpreter shuts down.

**Test.** `tests/test_torch_exit.py`, whose three cases abort without the fix. The program of scenario 509 now exits with 1.

**Cost.** None.

**Review.** An independent review ran and resumed two workers that keep their iterator in a global progress bar and leave by `break`. Both runs exited with 0, and each export had the last step.
