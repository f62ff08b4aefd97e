# A restart mixed two stages' evaluations

Status: fixed. An independent review of the clients found it.

**Cause.** A restarted worker runs finished loops with the newest state, and calls were named by line and step.

**Fix.** The end of a loop that the job has passed is part of the name.

**Test.** Scenario 1352, which also says how it showed. The cost was not measured.
