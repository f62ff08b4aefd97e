# `instep export` ran out of descriptors

Status: fixed.

**How it showed.** With many directories, the export failed with "Too many open files" under a shell's soft limit.
An independent review of `17b4704` found it.

**Cause.** It keeps every file of every directory's snapshots open, and only `run` and `coordinator` raised that limit.

**Fix.** `export` raises it too, to 65,536 or the hard limit. Under a hard limit that is too low it still fails.

**Test.** `tests/test_commands_in_scripts.py::test_export_opens_more_files_than_the_soft_limit`, which fails without the
fix.

**Cost.** None.

**Review.** An independent review exported 100 directories under six hard limits that were too low. Each export failed with "Too many open files", and
none reported success.
