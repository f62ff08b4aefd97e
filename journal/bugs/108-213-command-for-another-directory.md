# 108, 213: A command with `--dir` reached another directory's job

Status: fixed.

**How it showed.** `instep stop --dir` on a copy of a directory stopped the original. On a finished run, it stopped the
job that had since been given the same port. An independent review of `17b4704` found it.

**Cause.** The address in the directory's file `coordinator` was dialled, whether or not its writer still ran there.

**Fix.** The coordinator keeps that file locked. A command uses the address only while both the file and the directory's
ledger are locked (`crates/cli/src/local_job.rs`).

**Test.** `tests/test_wrong_addresses.py::test_a_command_for_a_copy_of_a_directory_does_not_reach_the_original`, which
fails without the fix. Scenarios 108 and 213 pass.

**Cost.** None.

**Review.** An independent review read the change, and found no fault. It ran no further case.
