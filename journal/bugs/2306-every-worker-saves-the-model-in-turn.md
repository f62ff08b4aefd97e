# With an override of `_save`, every worker saved the model in turn

Status: fixed.

- **Found by** an independent test of the trainers' fixes.
- **How it showed.** Each wrote it again after 10 to 20 s.
- **Cause.** The fix for 1411 watched only training_args.bin, which the override did not write.
- **Fix.** With such an override, the workers watch for any new file of weights.
- **Test.** Scenario 2306 in tests/attacks.
- **Cost.** A file with an unusual suffix is still written by each worker in turn.
