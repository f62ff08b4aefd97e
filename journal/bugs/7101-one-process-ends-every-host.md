# One process of a sharded group ended every host

Status: fixed.

- **Found by** an independent test of groups under faults.
- **How it showed.** One process left the job after an `OSError` or in a handler of SIGTERM. Its peer began a forward pass, and all hosts exited with 3 and asked for `--mended`.
- **Cause.** A difference between the passes of two processes was reported as a mistake that all members make.
- **Fix.** It is an ordinary `UsageError`, so only that group is started again. The same holds for other parameters in a pass, for gradients that only some processes clear, and for a pass that an exception has ended. Each is found before the step is handed in, so a restart hides nothing.
- **Test.** Scenario 7101 in tests/attacks, and tests/test_group_differences.py.
- **Cost.** A program that always makes such a mistake uses up its restarts and exits with 1, where it exited with 3 at once.
