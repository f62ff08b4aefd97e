# After `instep keep`, a lone host's wait for a second is not named

Status: open. The wait is right, and no step is lost.

- **Found by** the simulator, on `bdb9b062`: `--always steered --trace 1501002987`.
- **How it showed.** One of two hosts of a finished job without a store vanishes. The job is stopped, asked to keep its last step, and resumed. It takes no step, and `status` says that it waits for "a snapshot of step 1, to keep it". That snapshot exists. With a longer deadline, the job goes on as soon as the other host returns.
- **Cause.** This was read, and not tested. No record is begun with one witness, and the wait for a second host is named only while something is on its way to a commit (`Durability::has_work`). A step that is owed doesn't count as that.
- **Fix.** None was tried, since the code was frozen.
- **Test.** None. The new rules for versions changed the course of that seed, and 36,000 further steered runs did not show the bug. Two scripts that killed both hosts and started one did not show it.
