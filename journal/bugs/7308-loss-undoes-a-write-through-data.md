# A loss undid what a trainer's hook had written to a buffer through `.data`

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** A temperature that `on_step_end` halves ended at 1.5 in place of 1, after one of two workers was killed.
- **Cause.** A second attempt begins with the job's buffers and repeats the hooks' writes. Inside an epoch those were found by their versions, which `.data` doesn't move.
- **Fix.** After the hooks, the buffers are compared with the job's by value, and a second attempt begins with those that differed.
- **Test.** Scenario 7308 in tests/attacks.
- **Cost.** One more comparison of the persistent buffers in each step. A model without any pays nothing.
