# A notice in the last step gave the exit code of a preemption

Status: fixed.

**Found by** an independent review of the coordinator.

**How it showed.** The loop ended as `"finished"`, and the host exited with its `--exit-code-on-notice`.

**Cause.** The agent took a loop for cut short once it had told the worker to leave, even if that worker had just taken its last step.

**Fix.** Each worker writes how its latest loop has ended to its status page, and the launcher goes by that.

**Test.** Scenario 1208.

**Cost.** None.
