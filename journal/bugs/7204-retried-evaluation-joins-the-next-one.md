# An evaluation that was tried again joined the others' next one

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** After one worker's `OSError` and retry, every worker got a mix of two splits, with no error.
- **Cause.** Calls from the same lines are told apart by their count, and a call that had failed was counted.
- **Fix.** After a call that has not returned, a later one like it may be a retry or the next evaluation, and not counting it would only swap the two mistakes. So that worker computes such calls alone until the next step.
- **Test.** Scenario 7204.
- **Cost.** That worker computes the whole evaluation, and may be removed as late meanwhile.
