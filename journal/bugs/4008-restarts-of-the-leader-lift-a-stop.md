# Restarts of the leader lift a stop

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** The third restart in a row of a stopped job's leader lifted the stop, although two coordinators knew of it.

**Cause.** A standby that would lift a stop waited 3 s longer than usual. The others had counted each takeover as a late pulse, which adds up to 4 s.

**Fix.** It waits 10 s longer, which is 3 s more than a wrong `--store` and late pulses together.

**Test.** Scenario 4008 in tests/attacks.

**Cost.** With etcd, a stopped job goes on 7 s later after all its coordinators are restarted.
