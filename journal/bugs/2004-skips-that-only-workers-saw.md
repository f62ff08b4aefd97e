# Steps that only the workers skipped were never counted

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** Float16 sums overflowed in 390 of 400 steps, and the job finished with exit code 0, at once or when it was run again.
- **Cause.** The leader counted only steps with a member to blame, and each worker's own count was lost with the process.
- **Fix.** A member reports such a step as it ends the next, and the leader adds it to the job's saved history. A worker raises an error after 129 in a row,
  which is saved with the job.
- **Cost.** One more field in a message. The count of steps in a row still begins again at a load.
- **Test.** Scenario 2004, and the tests with `overflow` in `tests/test_non_finite.py`.
- **What failed.** Saving the error at a loop's end did not suffice, since a saved error stops only workers that want to take a step.
