# A validation before `fit` overwrites the best model

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A Lightning script calls `validate` before `fit`, and a callback saves the best model on rank 0. After a kill, the new process replaces that file with the untrained model. So it does under 0.2.0.
- **Cause.** Outside `fit`, each host's first worker has `is_global_zero`, with the first weights and the callbacks' first state.
- **Why it is open.** `validate` joins no job, and can't know that a `fit` follows. Taking rank 0 away there, as in the sanity check, would keep a script that only evaluates from writing its results. No fix has been run.
- **Test.** Scenario 4149 in tests/attacks, which is expected to fail.
