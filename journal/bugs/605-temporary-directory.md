# 605: Every user could read a job's temporary directory

Status: fixed.

**How it showed.** Without `--dir`, or in a program started by itself, a second user of the machine could export the model from
the temporary directory. An independent review of `17b4704` found it.

**Cause.** The directory was made with the umask's mode, usually 0755.

**Fix.** Both are made with mode 0700, by one function, `private_directory`.

**Test.** `tests/test_logs_and_privacy.py::test_a_temporary_directory_is_private`, which fails without the fix. Scenario 605
passes.

**Cost.** None.

**Review.** An independent review ran both kinds of job under `umask 0` with another `TMPDIR`, and each directory had mode 0700. By reading, a user
who takes the embedded job's socket name first gets nothing, since the worker checks who owns the socket.
