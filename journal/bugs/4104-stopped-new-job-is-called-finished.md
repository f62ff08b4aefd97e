# A stopped new job was called finished

Status: fixed.

**Found by** an independent review of the fix of 4003.

**How it showed.** After `instep stop` of a job without a first snapshot, each worker warned that the job had finished, and that the hosts with its state had left.

**Cause.** That fix reused the warning for a worker that has missed a job's end.

**Fix.** A job that is over before its first step has a warning of its own.

**Cost.** None.

**Test.** Scenario 4104 in tests/attacks.
