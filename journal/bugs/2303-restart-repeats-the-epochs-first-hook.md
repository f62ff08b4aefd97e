# A restart repeated what an epoch's first hook does to a buffer

Status: fixed.

- **Found by** an independent test of the trainers' fixes.
- **How it showed.** A temperature was halved five times in four epochs.
- **Cause.** A process that begins inside an epoch calls that hook, and the job's buffer has its effect already.
- **Fix.** The persistent buffers are put back after such a call.
- **Test.** Scenario 2303 in tests/attacks.
- **Cost.** They are copied once more when a worker catches up.
