# After a restart, a callback's evaluation reached no other callback

Status: fixed.

- **Found by** an independent test of the trainers' fixes.
- **How it showed.** A reporter lacked that evaluation.
- **Cause.** The fix for 1405 called each callback with the handler's list cut down to it.
- **Fix.** It wraps each callback's method, and leaves the list whole.
- **Test.** Scenario 2307 in tests/attacks.
- **Cost.** None.
