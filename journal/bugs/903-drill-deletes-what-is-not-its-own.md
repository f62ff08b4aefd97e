# 903: A drill replaced the user's files, or deleted another drill's disks

Status: fixed.

**How it showed.** A `workload.toml` and a `report.json` in `--out` were replaced. A second drill with the same `--data`
deleted the disks of the first. An independent review of `17b4704` found it.

**Cause.** Only folders were checked for in an `--out` without the drill's mark, and only `--out` was locked.

**Fix.** Files are refused as folders are. The folder of the disks is locked before it is cleared, and until the drill
has removed it.

**Test.** `tests/test_commands_in_scripts.py::test_a_drill_replaces_no_file_that_no_drill_made` and
`test_a_drill_leaves_the_disks_of_a_running_one_alone`, which fail without the fix. Scenario 903 passes.

**Cost.** None.

**Review.** An independent review read the change, without running it, and found no fault.
