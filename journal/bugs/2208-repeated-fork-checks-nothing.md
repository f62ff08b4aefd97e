# A repeated fork succeeded although its data was gone

Status: fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** A fork's store had lost its slice. The same command exited with 0, and said that the fork was there already.

**Cause.** It looked only at the commit record.

**Fix.** It reads the copy, unless the new job has replaced it, and fails if a slice is missing or damaged.

**Test.** Scenario 2208.

**Cost.** A repeated fork reads the state once.
