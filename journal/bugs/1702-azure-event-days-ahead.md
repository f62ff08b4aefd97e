# An event that Azure schedules days ahead stops the job

Status: fixed.

**Found by** an independent review of stores and clouds.

**How it showed.** A host left at every start, for the seven days before a Redeploy.

**Cause.** `NotBefore` was not read.

**Fix.** An event is a notice once it may begin within 15 minutes, by the metadata service's own clock, or if it has no date that can be read.

**Cost.** None.

**Test.** Scenario 1702 in tests/attacks.
