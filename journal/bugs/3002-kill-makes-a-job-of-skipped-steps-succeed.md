# A kill makes a job of skipped steps succeed

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** Steps 21 to 120 had NaN gradients. After one kill after step 100, the same command finished with 0. So did a second run on the store with an empty `--dir`.
- **Cause.** `resume` (coordinator/recovery/resume.rs) empties `non_finite` when it gives up all agreed steps, although the log has the history. Workers count only from the snapshot.
- **Fix.** A starting leader takes the history from the last logged step, or else from the snapshot, whose manifest now has it. A step that hosts have merely voted for has the earlier steps' history too.
- **Cost.** One saved field in a manifest. A snapshot of 0.2.0 has no history.
- **Test.** Scenario 3002.
