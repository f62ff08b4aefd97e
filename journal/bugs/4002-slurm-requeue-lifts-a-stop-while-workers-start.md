# A Slurm requeue lifts a stop while the workers start

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** A requeue long after a successful `instep stop` trained on, if no worker had joined meanwhile.

**Cause.** The script asks for `stopped`, which [was false](4001-stop-without-members-is-never-reported.md).

**Fix.** That of 4001.

**Test.** Scenario 4002 in tests/attacks.

**Cost.** None.
