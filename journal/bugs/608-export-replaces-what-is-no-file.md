# 608: `instep export` replaced a link or a pipe by a file

Status: fixed.

**How it showed.** The link's target kept the old model, a pipe's reader got nothing, and the command exited with 0.
An independent review of `17b4704` found it.

**Cause.** The finished file was renamed over whatever `--out` named.

**Fix.** Links are followed, also to a file that doesn't exist yet. Anything but a regular file is refused before the
snapshot is read.

**Test.** `tests/test_commands_in_scripts.py::test_export_writes_through_a_link_and_refuses_a_pipe`, which fails without
the fix. Scenario 608 passes.

**Cost.** None.

**Review.** An independent review read the change, without running it, and found no fault.
