# Commands fail after a stopped job's restart

Status: fixed.

**Found by** an independent review of the fix of [4008](4008-restarts-of-the-leader-lift-a-stop.md), which caused it.

**How it showed.** After all coordinators of a stopped job on etcd were restarted, `instep resize`, `stop`, `export --join` and `fork --join` failed with "no leader answered".

**Cause.** Nobody leads for 10.6 s then, and a command without `--timeout` waited 5 s for a leader, even if standbys answered.

**Fix.** While a standby answers, these commands and `instep evict` wait for a leader for 60 s. An address at which nobody answers is still reported after 5 s.

**Test.** Scenario 4105 in tests/attacks.

**Cost.** A command fails later if no standby can take over, as while etcd is down. The 10.6 s went when [only a command came to lift a stop](../stop-and-resume.md).
