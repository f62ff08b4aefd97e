# No standby took over between two loops

Status: fixed.

**Found by** an independent review of the coordinator.

**How it showed.** A leader lost its links to most hosts during an evaluation between two loops. The second loop took no step for as long as the cut lasted.

**Cause.** A standby stayed out while `has_ended()` was true, and the end of any loop makes it so.

**Fix.** It stays out only if no further step can run. That also covers a finished job that is run again. `is_run_complete()` now names the other meaning.

**Test.** Scenario 1203.

**Cost.** None.
