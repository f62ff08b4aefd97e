# Hosts take the last copies away and exit with 0

Status: fixed.

**Found by** an independent review of saved data. It was also known as KL2.

**How it showed.** All hosts of a job without a store got a notice, printed `keep this disk` and exited with 0. A scheduler released their machines, and every step was lost.

**Cause.** That reason to keep a disk ended only in a warning.

**Fix.** A fleet's host that leaves an unfinished job after a notice, with one of the last copies, exits with 1. With `--exit-code-on-notice N` it exits with N as before, since that is no success and schedulers use it to start the host again. A lone machine and a finished fleet still exit with 0.

**Test.** Scenario 1253 in tests/attacks.

**Cost.** A script that stops such a fleet with SIGTERM sees the new exit code. The bytes are still lost if the machines are taken anyway.
