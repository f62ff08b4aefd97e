# A restart after a move lifts a stop

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** After `instep stop` and `instep store`, a leader that was restarted with the new `--store` often lifted the stop, although both standbys ran on.

**Cause.** A standby that would lift a stop waited 3 s longer than usual. So did those with the old `--store`, and the jitter decided.

**Fix.** That of [4008](4008-restarts-of-the-leader-lift-a-stop.md).

**Test.** Scenario 4007 in tests/attacks.

**Cost.** A standby with the old `--store` then leads, and says that it must be restarted.
