# After a stop without hosts, export wrote an old step

Status: fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** `instep stop && instep export` exited with 0, and wrote step 0 of 53.

**Cause.** The leader's answer did not say that the job was stopped. The store got no record of the end while a step was only agreed, as a kill usually leaves one.

**Fix.** Both now say so, and `instep stop` waits for that record. The export fails unless it has `--allow-older`, which now works with `--join` too.

**Test.** Scenario 2204.

**Cost.** None.
