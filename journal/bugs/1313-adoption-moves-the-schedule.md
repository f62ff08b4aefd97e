# Adopting settings moved the schedule

Status: fixed. An independent review of the clients found it.

**Cause.** The job's step was taken for the scheduler's count.

**Fix.** An unchanged scheduler keeps its own count.

**Test.** Scenario 1313, which also says how it showed. The cost was not measured.
