# Adopting settings took a step at the peak rate

Status: fixed. An independent review of the clients found it.

**Cause.** The constructor's rate replaced one that steps had changed.

**Fix.** Such a rate is scaled by the new first rate over the old.

**Test.** Scenario 1315, which also says how it showed. The cost was not measured.
